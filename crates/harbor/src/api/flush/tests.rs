mod open_bugs;

use super::*;

fn with_keys() -> (Harbor, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path()).unwrap();
    harbor.atomically(|tx| tx.set_raw("north", "Aurora").and(tx.set_raw("south", "Borealis"))).unwrap();
    (harbor, dir)
}

/// Transactions are held up from now on.
fn about_to_commit(harbor: &Harbor) -> Marker {
    close(harbor, &Cancel::new()).inspect(|_| announce(harbor).unwrap()).unwrap()
}

fn go_through_with(harbor: &Harbor, closing: Marker) {
    _ = finish(harbor, commit(harbor, closing, Flushed::Keys, &Cancel::new(), || Ok(())).unwrap());
}

fn half_done(harbor: &Harbor) -> Marker {
    let flushing = commit(harbor, about_to_commit(harbor), Flushed::Keys, &Cancel::new(), || Ok(())).unwrap();
    Marker::transaction(harbor, Mode::Read)
        .run(move |tx| delete(tx, flushing, Key::plain(&"north")))
        .unwrap();
    flushing
}

fn wait_until_held(harbor: &Harbor) {
    let began = std::time::Instant::now();
    while !harbor.node().restore_check.holds_any() {
        assert!(began.elapsed().as_secs() < 60);
        std::thread::yield_now();
    }
}

#[test]
fn transactions_go_on_while_a_flush_removes_keys_and_it_spares_what_they_write() {
    let (harbor, _dir) = with_keys();
    let crane = |number: u32| crate::Map::<u32, String>::new(format!("crane {number}"));
    let fill = move |tx: &mut Tx, number, keys: std::ops::Range<u32>| {
        keys.into_iter().try_for_each(|key| crane(number).insert(tx, &key, &"cargo".repeat(40)).map(drop))
    };
    harbor
        .atomically(move |tx| fill(tx, 1, 0..500).and(fill(tx, 2, 0..500)).and(tx.set_raw("east", "old")))
        .unwrap();
    harbor.admin().watch("").unwrap();
    let mut commits = harbor.changes("", harbor.feed_position().unwrap());
    let flushing = half_done(&harbor);
    let seen = harbor.atomically(move |tx| {
        let seen = (tx.get_raw("south")?, crane(1).len(tx)?, read_any_marker(tx)?);
        fill(tx, 1, 500..900).and(tx.set_raw("south", "new")).map(|()| seen)
    });
    assert_eq!(seen.unwrap(), (None, 0, Some(flushing)));
    let state = move |tx: &mut Tx| {
        Ok((
            tx.get_raw("south")?.is_some(),
            tx.get_raw("east")?.is_some(),
            crane(1).len(tx)?,
            crane(2).len(tx)?,
        ))
    };
    assert_eq!(harbor.atomically(state).unwrap(), (true, false, 400, 0));
    _ = finish(&harbor, flushing);
    assert_eq!((harbor.atomically(state).unwrap(), harbor.count_keys().unwrap()), ((true, false, 400, 0), 2));
    harbor.atomically(|tx| tx.set_raw("west", "last")).unwrap();
    let mut next_keys = || {
        let changes = commits.next().unwrap().unwrap().changes;
        std::collections::BTreeSet::from_iter(changes.iter().map(|it| it.key().unwrap_or(b"all").to_vec()))
    };
    for keys in [&["all"][..], &["crane 1", "south"], &["west"]] {
        assert!(next_keys().iter().eq(keys.iter().map(|key| key.as_bytes())));
    }
    flush(&harbor, Flushed::Keys, &Cancel::new(), || Ok(())).unwrap();
    assert_eq!(harbor.count_keys().unwrap(), 0, "one flush spares what another did");
}

/// Commits a flush whose salt is not left to chance.
fn flushing_with_salt(harbor: &Harbor, salt: u64) -> Marker {
    let closing = about_to_commit(harbor);
    let salted = Marker::transaction(harbor, Mode::Write).run(move |tx| Marker { salt, ..closing }.write(tx));
    commit(harbor, salted.unwrap(), Flushed::Keys, &Cancel::new(), || Ok(())).unwrap()
}

fn marked(mark: [u8; 8]) -> Option<(Envelope, &'static [u8])> {
    Some((Envelope { mark: Some(mark), ..Envelope::default() }, b"Cygnus"))
}

#[test]
fn a_flush_spares_no_key_for_its_mark_and_leaves_a_new_mark_whole() {
    let (harbor, _dir) = with_keys();
    harbor.atomically(|tx| tx.set_stored("east", marked([255; 8]))).unwrap();
    let flushing = flushing_with_salt(&harbor, u64::MAX);
    assert_eq!(harbor.atomically(|tx| tx.get_raw("east")).unwrap(), None);
    harbor.atomically(|tx| tx.set_stored("west", marked([7; 8]))).unwrap();
    finish(&harbor, flushing).unwrap();
    let left = harbor.scan(0, 100).unwrap().entries.into_iter().map(|it| (it.key, it.envelope.mark));
    assert_eq!(Vec::from_iter(left), [(b"west".to_vec(), Some([7; 8]))]);
}

#[test]
fn a_flush_spares_nothing_that_the_last_did_though_they_draw_one_salt_and_the_clock_goes_back() {
    let (harbor, _dir) = with_keys();
    let ahead = (FlushTime::MAX / 2).to_le_bytes();
    harbor.atomically(move |tx| tx.write(LAST_FLUSH, Some((Envelope::default(), &ahead)))).unwrap();
    let times = ["east", "west"].map(|key| {
        let flushing = flushing_with_salt(&harbor, 7);
        harbor.atomically(move |tx| tx.set_raw(key, "new")).unwrap();
        finish(&harbor, flushing).unwrap();
        assert_eq!(harbor.count_keys().unwrap(), 1);
        flushing.time - FlushTime::MAX / 2
    });
    assert_eq!(times, [1, 2]);
}

#[test]
fn a_flush_that_has_committed_is_finished_after_a_crash() {
    let (harbor, dir) = with_keys();
    half_done(&harbor);
    harbor.halt();
    drop(harbor);
    let harbor = Harbor::open(dir.path()).unwrap();
    assert_eq!(harbor.atomically(|tx| tx.get_raw("south")).unwrap(), None);
}

#[test]
fn the_flush_of_a_database_is_finished_after_a_crash_and_spares_the_others() {
    let ((harbor, dir), databases) = (with_keys(), [1, 2].map(|number| Database::new(number).unwrap()));
    let store = move |tx: &mut Tx, database: Database| {
        tx.set_stored(database.stored_name("south".into()), Some((Default::default(), b"Cygnus")))
    };
    harbor.atomically(move |tx| databases.into_iter().try_for_each(|database| store(tx, database))).unwrap();
    let closing = close(&harbor, &Cancel::new()).unwrap();
    announce(&harbor).unwrap();
    commit(&harbor, closing, Flushed::Database(databases[0]), &Cancel::new(), || Ok(())).unwrap();
    harbor.halt();
    drop(harbor);
    let harbor = Harbor::open(dir.path()).unwrap();
    let count = |database| harbor.internal().snapshot_of(database).flat_map(Result::unwrap).count();
    assert_eq!([Database::SHARED, databases[0], databases[1]].map(count), [2, 0, 1]);
}

#[test]
fn listings_wait_for_a_flush_that_was_left_and_its_late_steps_delete_nothing() {
    let (harbor, _dir) = with_keys();
    let flushing = half_done(&harbor);
    let reader = harbor.transaction().reads(["south"]).run_async(|tx| tx.get_raw("south"));
    assert_eq!(harbor.scan(0, 100).unwrap().entries, []);
    assert_eq!(reader.wait().unwrap(), None);
    harbor.atomically(|tx| tx.set_raw("south", "new")).unwrap();
    assert!(finish(&harbor, flushing).is_err());
    assert_eq!(harbor.count_keys().unwrap(), 1);
}

#[test]
fn a_flush_that_was_left_before_its_commit_is_an_outage_and_then_never_happens() {
    let (harbor, _dir) = with_keys();
    let closing = close(&harbor, &Cancel::new()).unwrap();
    announce(&harbor).unwrap();
    let reader = harbor.transaction().run_async(|tx| tx.get_raw("south"));
    wait_until_held(&harbor);
    assert!(!harbor.internal().is_in_touch());
    assert!(reader.wait().unwrap().is_some());
    assert!(commit(&harbor, closing, Flushed::Keys, &Cancel::new(), || Ok(())).is_err());
    assert_eq!(harbor.count_keys().unwrap(), 2);
}

#[test]
fn the_outage_ends_with_the_flush_though_a_transaction_waits_on() {
    let (harbor, _dir) = with_keys();
    let (closing, (tell, has_run)) = (about_to_commit(&harbor), std::sync::mpsc::channel());
    let _worker = harbor.transaction().run_async(move |tx| {
        _ = tell.send(());
        tx.get_raw("job")?.map_or_else(|| tx.retry(), Ok)
    });
    wait_until_held(&harbor);
    go_through_with(&harbor, closing);
    has_run.recv().unwrap();
    assert!(!harbor.node().restore_check.holds_any());
}

fn write(harbor: &Harbor, key: String) -> crate::Pending<()> {
    harbor.transaction().writes([&key]).run_async(move |tx| tx.set_raw(&key, "new"))
}

fn wait_until_suspended(harbor: &Harbor, count: usize) {
    let began = std::time::Instant::now();
    while harbor.runtime().status().waiting_txns < count {
        assert!(began.elapsed().as_secs() < 60);
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

#[test]
fn a_node_that_stops_in_a_flush_ends_its_open_transactions() {
    let (harbor, _dir) = with_keys();
    half_done(&harbor);
    let writes = Vec::from_iter((0..20).map(|number| write(&harbor, format!("berth {number}"))));
    harbor.shutdown().unwrap();
    writes.into_iter().for_each(|write| write.wait().unwrap());
}

fn marker(harbor: &Harbor) -> Option<Marker> {
    Marker::transaction(harbor, Mode::Read).run(read_any_marker).unwrap()
}

#[test]
fn a_node_that_stops_ends_its_own_flush_first() {
    for has_committed in [false, true] {
        let (harbor, _dir) = with_keys();
        for hundred in 0..50 {
            let keys = Vec::from_iter((0..100).map(|number| format!("{hundred}/{number}")));
            let transaction = harbor.transaction().writes(&keys);
            transaction.run(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, "old"))).unwrap();
        }
        let flushed = std::thread::scope(|scope| {
            let view = || harbor.runtime().view().map(|view| view.id);
            let first = view();
            let flushing = scope.spawn(|| flush(&harbor, Flushed::Keys, &Cancel::new(), || Ok(())));
            let is_due = || match has_committed {
                true => marker(&harbor).is_some_and(|it| it.phase == Phase::Flushing),
                false => view() > first,
            };
            while !is_due() && !flushing.is_finished() {}
            harbor.shutdown().unwrap();
            flushing.join().unwrap()
        });
        // `open` would wait until the root has ended it.
        let harbor = Harbor::start_without_http(harbor.config().clone(), harbor.id()).unwrap();
        harbor.wait_until_serving(std::time::Duration::from_secs(60)).unwrap();
        assert_eq!(marker(&harbor), None, "it is left to the root");
        assert_eq!(harbor.count_keys().unwrap(), if flushed.is_ok() { 0 } else { 5002 });
    }
}

#[test]
fn a_root_that_stops_calls_off_a_flush_that_was_left_before_its_commit() {
    let (harbor, _dir) = with_keys();
    close(&harbor, &Cancel::new()).unwrap();
    announce(&harbor).unwrap();
    let write = write(&harbor, "east".into());
    wait_until_held(&harbor);
    harbor.shutdown().unwrap();
    write.wait().unwrap();
}

#[test]
fn a_write_that_a_flush_holds_up_goes_on_though_it_is_dropped_or_cancelled() {
    let (harbor, _dir) = with_keys();
    let closing = about_to_commit(&harbor);
    let (dropped, cancelled) = (write(&harbor, "east".into()), write(&harbor, "west".into()));
    wait_until_suspended(&harbor, 2);
    drop(dropped);
    cancelled.cancel();
    go_through_with(&harbor, closing);
    cancelled.wait().unwrap();
    let patient = harbor.transaction().timeout(std::time::Duration::from_secs(60));
    patient.run(|tx| tx.get_raw("east")?.map_or_else(|| tx.retry(), Ok)).unwrap();
}

#[test]
fn those_who_are_held_up_go_on_though_the_first_has_left() {
    let ((harbor, _dir), cancel) = (with_keys(), Cancel::new());
    let closing = about_to_commit(&harbor);
    let first = harbor.transaction().withdraw_with(&cancel).run_async(|tx| tx.get_raw("south"));
    wait_until_suspended(&harbor, 1);
    let second = write(&harbor, "east".into());
    wait_until_suspended(&harbor, 2);
    cancel.cancel();
    assert!(matches!(first.wait(), Err(Error::Cancelled)));
    go_through_with(&harbor, closing);
    second.wait().unwrap();
}

#[test]
fn a_guest_s_backlog_in_a_flush_takes_none_of_the_room_of_waiters() {
    let (dir, id) = (tempfile::tempdir().unwrap(), crate::NodeId(0));
    let host = format!("127.{}.{}.2", fastrand::u8(1..), fastrand::u8(..));
    let (peer, guest) = (Some(format!("{host}:7100")), Some(format!("{host}:8100")));
    let node = crate::NodeConfig { peer, guest, ..crate::NodeConfig::new(id, dir.path().to_owned()) };
    let mut config = crate::Config::new(vec![node]);
    config.test_cluster = true;
    let harbor = Harbor::start(config, id).unwrap();
    harbor.wait_until_serving(std::time::Duration::from_secs(60)).unwrap();
    let guest = Harbor::connect(&format!("harbor://{host}:8100")).unwrap();
    // The root ends it after 8 s or more.
    close(&harbor, &Cancel::new()).unwrap();
    announce(&harbor).unwrap();
    let writes = Vec::from_iter((0..220).map(|number| {
        let keys = (0..1000).map(|key| format!("{number}/{key}"));
        guest.transaction().writes(keys).run_async(move |tx| tx.set_raw(format!("{number}/0"), "new"))
    }));
    writes.into_iter().for_each(|write| write.wait().unwrap());
}

#[test]
fn a_flush_waits_for_another() {
    let (harbor, _dir) = with_keys();
    half_done(&harbor);
    flush(&harbor, Flushed::Keys, &Cancel::new(), || Ok(())).unwrap();
    assert_eq!(harbor.count_keys().unwrap(), 0);
}

#[test]
fn a_flush_that_waits_for_another_is_in_an_outage_and_can_be_given_up() {
    let ((harbor, _dir), cancel) = (with_keys(), Cancel::new());
    close(&harbor, &Cancel::new()).unwrap();
    announce(&harbor).unwrap();
    std::thread::scope(|scope| {
        let second = scope.spawn(|| flush(&harbor, Flushed::Keys, &cancel, || Ok(())));
        while !harbor.node().restore_check.holds_any() && !second.is_finished() {
            std::thread::yield_now();
        }
        cancel.cancel();
        assert!(second.join().unwrap().is_err());
    });
    assert_eq!(harbor.count_keys().unwrap(), 2);
}

#[test]
fn pinned_transactions_go_on_after_some_have_waited_for_a_flush() {
    let (harbor, _dir) = with_keys();
    let closing = about_to_commit(&harbor);
    let (tell, told) = std::sync::mpsc::channel();
    let submit = || {
        let tell = tell.clone();
        harbor.transaction().pinned().submit(|tx| tx.get_raw("south"), move |read, _| _ = tell.send(read))
    };
    let outcome = || told.recv_timeout(std::time::Duration::from_secs(30)).unwrap().unwrap();
    submit();
    submit();
    wait_until_held(&harbor);
    go_through_with(&harbor, closing);
    assert_eq!([outcome(), outcome()], [None, None]);
    submit();
    assert_eq!(outcome(), None);
}
