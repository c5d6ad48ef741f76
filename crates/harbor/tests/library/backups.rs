//! Backup files, saved and restored by a program that embeds Harbor.

use crate::{Cluster, add, eventually, one_node, read};
use harbor::backup::{Contents, Draft, Obstacle, RestoreMode, verify};
use harbor::{Entry, Envelope, Error, Harbor, Queue, Tx};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, RwLock, mpsc};

#[test]
fn a_backup_of_three_nodes_is_restored_into_one_only_if_that_is_empty_or_may_be_overwritten() {
    let (old, new) = (Cluster::start(3, |_, _| {}), one_node());
    let (file, node) = (old.dir.path().join("backup"), &new.nodes[0]);
    // More than one frame holds.
    for part in 0..3 {
        let fill = move |tx: &mut harbor::Tx| {
            (0..500).try_for_each(|n| add(tx, &format!("{part}/{n}"), n).map(drop))
        };
        old.nodes[0].transaction().writes((0..500).map(|n| format!("{part}/{n}"))).run(fill).unwrap();
    }
    let saved = old.nodes[1].admin().save_backup(&file).unwrap();
    assert_eq!((saved.keys, verify(&file).unwrap()), (1500, saved));

    node.atomically(|tx| add(tx, "crane", 7)).unwrap();
    let refusal = node.admin().restore_backup(&file, false).unwrap_err();
    assert!(refusal.to_string().contains("already holds keys"), "{refusal}");
    assert_eq!(read(node, "2/499"), None);

    assert_eq!(node.admin().restore_backup(&file, true).unwrap(), saved);
    assert_eq!(["0/1", "2/499", "crane"].map(|key| read(node, key)), [Some(1), Some(499), Some(7)]);

    old.nodes[2].atomically(|tx| add(tx, "0/1", 7)).unwrap();
    assert_eq!(old.nodes[0].admin().restore_backup(&file, true).unwrap(), saved);
    assert_eq!(read(&old.nodes[2], "0/1"), Some(1));
}

#[test]
fn an_exact_restore_undoes_all_since_the_backup_with_its_tokens() {
    let cluster = Cluster::start(3, |_, _| {});
    let (file, node) = (cluster.dir.path().join("backup"), &cluster.nodes[0]);
    let push = |queue: &'static str| {
        node.atomically(move |tx| (0..5000).try_for_each(|n| Queue::<u32>::new(queue).push_back(tx, &n)))
            .unwrap()
    };
    let once = |token: &'static str| node.transaction().token(token).run(|tx| add(tx, "paid", 1)).unwrap();
    push("ships");
    let first = once("monday");
    node.admin().save_backup(&file).unwrap();
    push("ships");
    push("barges");
    once("tuesday");
    node.atomically(|tx| add(tx, "crane", 7)).unwrap();
    assert_eq!(node.admin().restore_backup_as(&file, RestoreMode::Overwrite).unwrap().kept_keys, 2);

    assert_eq!(cluster.nodes[1].admin().restore_backup_as(&file, RestoreMode::Exact).unwrap().kept_keys, 0);
    assert_eq!(cluster.nodes[2].snapshot().flat_map(Result::unwrap).count(), 2);
    let drain = |tx: &mut Tx| (0..5001).map(|_| Queue::<u32>::new("ships").pop_front(tx)).collect();
    let ships: Vec<Option<u32>> = node.atomically(drain).unwrap();
    assert_eq!(ships, Vec::from_iter((0..5000).map(Some).chain([None])));
    assert_eq!((once("monday"), read(node, "paid")), (first, Some(1)));
    once("tuesday");
    assert_eq!(read(node, "paid"), Some(2), "the token has outlived its write");
}

#[test]
fn nothing_is_restored_from_a_file_that_was_replaced_after_it_was_checked() {
    let (old, new, dir) = (one_node(), one_node(), tempfile::tempdir().unwrap());
    let (old, new) = (&old.nodes[0], &new.nodes[0]);
    let [nightly, copy] = ["nightly", "copy"].map(|name| dir.path().join(name));
    old.atomically(|tx| add(tx, "ship:1", 7)).unwrap();
    let saved = old.admin().save_backup(&nightly).unwrap();
    std::fs::copy(&nightly, &copy).unwrap();
    let restore = new.admin().restore(saved.id);
    restore.begin().unwrap();

    old.atomically(|tx| add(tx, "ship:2", 7)).unwrap();
    old.admin().save_backup(&nightly).unwrap();
    assert!(restore.load(&nightly).unwrap_err().to_string().contains("replaced"));
    new.admin().restore_backup(&copy, false).unwrap();
    assert_eq!(["ship:1", "ship:2"].map(|key| read(new, key)), [Some(7), None]);
}

#[test]
fn a_backup_that_fails_leaves_the_last_one_and_nothing_else() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let (file, node) = (dir.path().join("backup"), &cluster.nodes[0]);
    node.atomically(|tx| add(tx, "crane", 7)).unwrap();
    let saved = node.admin().save_backup(&file).unwrap();

    node.halt();
    assert!(node.admin().save_backup(&file).is_err());
    let mut draft = Draft::create(&file).unwrap();
    assert!(node.admin().write_backup(|bytes| draft.append(&bytes)).is_err());
    assert!(matches!(draft.commit(), Err(Error::BackupInterrupted(_))));

    assert_eq!(verify(&file).unwrap(), saved);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_stalled_backup_neither_damages_nor_replaces_a_later_one() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let (file, node) = (dir.path().join("backup"), &cluster.nodes[0]);
    let (mut stalled, mut bytes) = (Draft::create(&file).unwrap(), Vec::new());
    node.admin()
        .write_backup(|more| {
            bytes.extend(more);
            Ok(())
        })
        .unwrap();

    node.atomically(|tx| add(tx, "crane", 7)).unwrap();
    let saved = node.admin().save_backup(&file).unwrap();
    stalled.append(&bytes).unwrap();
    assert!(stalled.commit().is_err());
    assert_eq!(verify(&file).unwrap(), saved);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_restore_shuts_out_the_clients_of_nodes_that_nobody_told() {
    let cluster = Cluster::start(3, |_, _| {});
    cluster.nodes.iter().for_each(|node| assert_eq!(read(node, "crane"), None));
    let restore = cluster.nodes[0].admin().restore(1);
    restore.begin().unwrap();
    for node in &cluster.nodes {
        assert!(matches!(node.atomically(|tx| add(tx, "crane", 1)), Err(Error::Restoring)));
        assert!(matches!(node.scan(0, 10), Err(Error::Restoring)));
    }
    restore.finish().unwrap();
    cluster.nodes.iter().for_each(|node| assert_eq!(read(node, "crane"), None));
}

/// Takes `step` in a run that began before a restore, once that has written "berth". Returns whether the step succeeded.
fn step_in_mid_restore(step: fn(&mut Tx) -> harbor::Result<()>) -> bool {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, (tell, told)) = (&cluster.nodes[0], mpsc::channel());
    assert_eq!(read(node, "crane"), None);
    let (gate, succeeded) = (Arc::new(RwLock::new(())), Arc::new(AtomicBool::new(false)));
    let (closed, in_body, noted) = (gate.write().unwrap(), gate.clone(), succeeded.clone());
    let pending = node.transaction().writes(["crane"]).run_async(move |tx| {
        add(tx, "crane", 1)?;
        _ = tell.send(());
        drop(in_body.read());
        step(tx).map(|()| noted.store(true, SeqCst))
    });
    told.recv().unwrap();
    let restore = node.admin().restore(1);
    let berth =
        Entry { key: "berth".into(), value: "1".into(), envelope: Envelope::default(), hidden: false };
    restore.begin().and_then(|()| restore.write(vec![berth])).and_then(|()| restore.end_tokens()).unwrap();
    drop(closed);
    assert!(matches!(pending.wait(), Err(Error::Restoring)));
    restore.finish().unwrap();
    assert_eq!(read(node, "crane"), None, "a write was committed in mid-restore");
    succeeded.load(SeqCst)
}

#[test]
fn a_run_that_began_before_a_restore_discovers_nothing_of_it() {
    assert!(!step_in_mid_restore(|tx| tx.get_raw("berth").map(drop)));
}

#[test]
fn a_run_that_began_before_a_restore_neither_confirms_nor_commits_early_during_it() {
    assert!(!step_in_mid_restore(Tx::commit_retaining));
    assert!(!step_in_mid_restore(Tx::confirm));
}

#[test]
fn a_run_that_had_ended_and_was_waiting_for_its_key_does_not_commit_during_a_restore() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, (tell, told)) = (&cluster.nodes[0], mpsc::channel());
    assert_eq!(read(node, "crane"), None);
    let (gate, shared) = (Arc::new(RwLock::new(())), || node.transaction().reads(["crane"]).lock_reads());
    let (closed, in_body) = (gate.write().unwrap(), gate.clone());
    let reader = shared().run_async(move |tx| {
        _ = tell.send(());
        drop(in_body.read());
        tx.get_raw("crane").map(drop)
    });
    told.recv().unwrap();
    let strays = || node.internal().counters().rare.get("member: a body asks for more objects").copied();
    let (before, writer) = (strays(), shared().run_async(|tx| add(tx, "crane", 1)));
    eventually(|| strays() != before);
    let restore = node.admin().restore(1);
    restore.begin().unwrap();
    drop(closed);
    assert!(matches!(reader.wait(), Err(Error::Restoring)));
    assert!(matches!(writer.wait(), Err(Error::Restoring)), "a write was committed in mid-restore");
    restore.finish().unwrap();
    assert_eq!(read(node, "crane"), None);
}

#[test]
fn a_restore_that_has_begun_may_go_on_though_there_is_less_room_now() {
    let cluster = Cluster::start(1, |config, _| config.settings.memory_limit_mb = Some(4));
    let (admin, contents) = (cluster.nodes[0].admin(), Contents { bytes: 5 << 20, ..Contents::default() });
    admin.restore(1).begin().unwrap();
    for overwrite in [false, true] {
        let obstacle = |id| admin.restore(id).obstacle(contents, overwrite).unwrap();
        assert_eq!(obstacle(1), None);
        assert!(matches!(obstacle(2), Some(Obstacle::MemoryLimit { .. })));
    }
}

#[test]
fn bug_4121_a_backup_of_short_keys_is_weighed_as_the_memory_limit_counts_them() {
    let (old, new) = (one_node(), Cluster::start(1, |config, _| config.settings.memory_limit_mb = Some(1)));
    for first in (0..60_000).step_by(5000) {
        let keys = Vec::from_iter((first..first + 5000).map(|number| format!("seen:{number:07}")));
        let write = old.nodes[0].transaction().writes(&keys);
        write.run(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, "1"))).unwrap();
    }
    let file = old.dir.path().join("backup");
    assert!(old.nodes[0].admin().save_backup(&file).unwrap().bytes < 1 << 20);
    let refusal = new.nodes[0].admin().restore_backup(&file, false).unwrap_err();
    assert!(refusal.to_string().contains("memory_limit_mb"), "{refusal}");
}

#[test]
fn the_scripts_and_tokens_of_redis_do_not_count_as_keys() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let (node, file) = (&cluster.nodes[0], dir.path().join("backup"));
    node.atomically(|tx| tx.set_raw(b"\xffharbor:script:0", "return 1")).unwrap();
    let contents = node.admin().save_backup(&file).unwrap();
    let obstacle = node.admin().restore(contents.id).obstacle(contents, false).unwrap();
    assert_eq!((obstacle, contents.keys), (None, 0));
}

fn entries(node: &Harbor) -> Vec<Entry> {
    node.admin().backup().flat_map(Result::unwrap).collect()
}

#[test]
fn a_key_that_had_expired_before_a_backup_replaces_nothing() {
    let (cluster, queue) = (one_node(), Queue::<u32>::new("ships"));
    let node = &cluster.nodes[0];
    let fill = move |tx: &mut Tx| {
        (0..5000).try_for_each(|ship| queue.push_back(tx, &ship))?;
        tx.set_raw("lease", "old")
    };
    // The sweeper may delete them first. It then rests for seconds.
    let backup = std::iter::repeat_with(|| {
        node.atomically(fill.clone()).unwrap();
        let expire = |tx: &mut Tx, key| {
            let (envelope, value) = tx.get_stored(key)?.unwrap();
            tx.set_stored(key, Some((Envelope { expires: Some(1), ..envelope }, &value)))
        };
        node.atomically(move |tx| expire(tx, "ships").and(expire(tx, "lease"))).unwrap();
        entries(node)
    })
    .find(|backup| backup.iter().filter(|entry| !entry.hidden).count() == 2)
    .unwrap();

    node.atomically(|tx| tx.set_raw("ships", "new").and(tx.set_raw("lease", "new"))).unwrap();
    let restore = node.admin().restore(1);
    restore.begin().and_then(|()| restore.write(backup)).and_then(|()| restore.finish()).unwrap();
    for key in ["ships", "lease"] {
        assert_eq!(node.atomically(move |tx| tx.get_raw(key)).unwrap().as_deref(), Some(&b"new"[..]));
    }
    eventually(|| entries(node).len() == 2);
}

#[test]
fn a_restore_that_is_given_up_leaves_each_collection_whole_and_no_stray_part() {
    let (cluster, queue) = (one_node(), Queue::<u32>::new("ships"));
    let (node, for_push) = (&cluster.nodes[0], queue.clone());
    node.atomically(move |tx| (0..5000).try_for_each(|ship| for_push.push_back(tx, &ship))).unwrap();
    let (backup, length) = (entries(node), || {
        let queue = queue.clone();
        node.atomically(move |tx| queue.range(tx, ..)).unwrap().len()
    });
    // The root, and every other part.
    let half = backup.iter().zip(0..).filter(|(entry, place)| !entry.hidden || place % 2 == 0);
    let half = Vec::from_iter(half.map(|(entry, _)| entry.clone()));

    for is_replaced in [false, true] {
        let (restore, other) = (node.admin().restore(1), node.admin().restore(2));
        restore
            .begin()
            .and_then(|()| restore.write(half.clone()))
            .and_then(|()| restore.end_tokens())
            .unwrap();
        match is_replaced {
            true => other.begin().and_then(|()| other.finish()).unwrap(),
            false => assert!(node.admin().abort_restore().unwrap()),
        }
        assert!(matches!(restore.finish(), Err(Error::RestoreEnded)));
        assert_eq!((length(), entries(node).len()), (5000, backup.len()));
    }
    node.atomically(|tx| tx.delete_raw("ships")).unwrap();
    eventually(|| entries(node).is_empty());
}

/// Its receipt may be in the part of the backup that has yet to come.
#[test]
fn a_token_is_not_called_unused_in_mid_restore() {
    let (cluster, keys) = (one_node(), Vec::from_iter((0..70).map(|key| [key])));
    let node = &cluster.nodes[0];
    keys.iter().for_each(|&key| node.atomically(move |tx| tx.set_raw(key, vec![0; 1_000_000])).unwrap());
    let repeat = || node.transaction().writes(&keys).token("booking").run(|tx| add(tx, "crane", 1));
    assert!(matches!(repeat(), Err(Error::Failed(harbor::Failure::TooLarge))));
    node.admin().restore(1).begin().unwrap();
    assert!(matches!(repeat(), Err(Error::Restoring)));
}

#[test]
fn a_key_that_has_expired_since_a_backup_replaces_nothing() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    node.atomically(|tx| add(tx, "lease", 2)).unwrap();
    let envelope = Envelope { expires: Some(1), ..Envelope::default() };
    let lease = Entry { key: "lease".into(), value: "1".into(), envelope, hidden: false };
    let restore = node.admin().restore(1);
    restore.begin().and_then(|()| restore.write(vec![lease])).and_then(|()| restore.finish()).unwrap();
    assert_eq!(read(node, "lease"), Some(2));
}

/// Format 29 marked a key so if it had expired by the clock of the backup's node.
#[test]
fn a_key_that_only_a_fast_clock_took_for_expired_is_restored() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    node.atomically(|tx| add(tx, "lease", 2)).unwrap();
    let unmarked = Envelope { expires: Some(1 << 60), ..Envelope::default() };
    let envelope = Envelope { mark: Some(*b"\0expired"), ..unmarked };
    let lease = Entry { key: "lease".into(), value: "1".into(), envelope, hidden: false };
    let restore = node.admin().restore(1);
    restore.begin().and_then(|()| restore.write(vec![lease])).and_then(|()| restore.finish()).unwrap();
    let (envelope, value) = node.atomically(|tx| tx.get_stored("lease")).unwrap().unwrap();
    assert_eq!((envelope, &value[..]), (unmarked, &b"1"[..]));
}

#[test]
fn a_backup_to_a_link_is_saved_where_that_leads() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let [link, middle, folder] = ["latest", "nightly", "vault"].map(|name| dir.path().join(name));
    std::fs::create_dir(&folder).unwrap();
    std::os::unix::fs::symlink("nightly", &link).unwrap();
    std::os::unix::fs::symlink("vault/backup", &middle).unwrap();
    // At first it leads to nothing.
    for key in ["crane", "berth"] {
        cluster.nodes[0].atomically(move |tx| add(tx, key, 7)).unwrap();
        let saved = cluster.nodes[0].admin().save_backup(&link).unwrap();
        assert_eq!(verify(folder.join("backup")).unwrap(), saved);
        assert!(link.is_symlink() && middle.is_symlink());
    }
}

#[test]
fn a_backup_replaces_only_a_plain_file() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let [socket, link, circle] = ["socket", "link", "circle"].map(|name| dir.path().join(name));
    std::os::unix::net::UnixListener::bind(&socket).unwrap();
    std::os::unix::fs::symlink(&socket, &link).unwrap();
    std::os::unix::fs::symlink(&circle, &circle).unwrap();
    for target in [socket, link, circle] {
        assert!(cluster.nodes[0].admin().save_backup(&target).is_err());
        assert!(!target.is_file());
    }
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 3);
}

/// A hub cannot refuse these, for each is a sound bucket.
#[test]
fn no_value_that_a_guest_can_store_outgrows_its_object_in_a_restore() {
    let entry = |key: &[u8], envelope, value, hidden| Entry { key: key.into(), value, envelope, hidden };
    let list = Envelope { kind: harbor::Kind::List, ..Envelope::default() };
    let unpadded_root = entry(&vec![7; (1 << 20) - 32], list, vec![0xff; 9], false);
    // Their number as a varint, and then each with its digest, and no expiry, kind or result.
    let receipts = (0..28_672_u32).flat_map(|number| [&number.to_le_bytes()[..], &[0; 31]].concat());
    let receipts = [0x80, 0xe0, 0x01].into_iter().chain(receipts).collect();
    let unstamped_receipts = entry(&[7; 4], Envelope::default(), receipts, true);
    let failed = [unpadded_root, unstamped_receipts].map(|entry| {
        let cluster = one_node();
        let restore = cluster.nodes[0].admin().restore(1);
        restore.begin().unwrap();
        (0..2).try_for_each(|_| restore.write(vec![entry.clone()])).and_then(|()| restore.finish()).is_err()
    });
    assert_eq!(failed, [false; 2]);
}

#[test]
fn the_tokens_that_an_aborted_restore_has_left_are_part_of_another_backup() {
    let (old, new, dir) = (one_node(), one_node(), tempfile::tempdir().unwrap());
    let (old, new, monday) = (&old.nodes[0], &new.nodes[0], dir.path().join("monday"));
    let contents = old.admin().save_backup(&monday).unwrap();
    old.transaction().token("invoice").run(|tx| add(tx, "balance", 10)).unwrap();
    let obstacle = || new.admin().restore(contents.id).obstacle(contents, false).unwrap();
    for writes_the_token in [false, true] {
        let (restore, mut tuesday) = (new.admin().restore(1), entries(old));
        tuesday.retain(|entry| entry.hidden && writes_the_token);
        restore.begin().and_then(|()| restore.write(tuesday)).unwrap();
        new.admin().abort_restore().unwrap();
        assert_eq!(obstacle(), writes_the_token.then_some(Obstacle::AnotherRestore));
    }
    new.admin().restore_backup(&monday, true).unwrap();
    assert_eq!(obstacle(), Some(Obstacle::AnotherRestore), "the token is still there");
}

#[test]
fn the_tokens_that_a_finished_restore_has_left_are_part_of_another_backup() {
    let (old, new, dir) = (one_node(), one_node(), tempfile::tempdir().unwrap());
    let (old, new, file) = (&old.nodes[0], &new.nodes[0], dir.path().join("backup"));
    let monday = old.admin().save_backup(&file).unwrap();
    old.transaction().token("invoice").run(|tx| add(tx, "balance", 10)).unwrap();
    let tuesday = old.admin().save_backup(&file).unwrap();
    new.admin().restore_backup(&file, false).unwrap();
    new.atomically(|tx| tx.set_stored("balance", None)).unwrap();
    let obstacles = [monday, tuesday].map(|it| new.admin().restore(it.id).obstacle(it, false).unwrap());
    assert_eq!(obstacles, [Some(Obstacle::AnotherRestore), None]);
}

#[test]
fn backups_whose_values_carry_their_own_checksums_have_different_ids() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let [monday, tuesday] = [b"mon", b"tue"].map(|day| {
        let record = [&day[..], &crc32fast::hash(day).to_le_bytes()].concat();
        cluster.nodes[0].atomically(move |tx| tx.set_raw("berth", &record)).unwrap();
        cluster.nodes[0].admin().save_backup(dir.path().join("backup")).unwrap().id
    });
    assert_ne!(monday, tuesday);
}

#[test]
fn a_token_that_is_acknowledged_after_an_aborted_restore_has_its_write() {
    let (old, new) = (one_node(), one_node());
    let (old, new) = (&old.nodes[0], &new.nodes[0]);
    let pay = |node: &Harbor| node.transaction().token("invoice").run(|tx| add(tx, "balance", 10));
    pay(old).unwrap();
    let (restore, mut receipts) = (new.admin().restore(1), entries(old));
    receipts.retain(|entry| entry.hidden);
    restore.begin().and_then(|()| restore.write(receipts)).unwrap();
    new.admin().abort_restore().unwrap();
    let is_lost = pay(new).is_ok() && read(new, "balance").is_none();
    assert!(!is_lost, "the payment is lost");
}

#[test]
fn a_token_whose_write_an_aborted_restore_has_left_is_not_said_to_have_changed_nothing() {
    let (old, new) = (one_node(), one_node());
    let (old, new) = (&old.nodes[0], &new.nodes[0]);
    let pay = |node: &Harbor| node.transaction().token("invoice").run(|tx| add(tx, "balance", 10));
    pay(old).unwrap();
    let restore = new.admin().restore(1);
    restore.begin().and_then(|()| restore.write(entries(old))).and_then(|()| restore.end_tokens()).unwrap();
    new.admin().abort_restore().unwrap();
    let error = pay(new).unwrap_err();
    assert_eq!(read(new, "balance"), read(old, "balance"));
    assert!(error.is_unknown(), "{error:?}");
}

#[test]
fn a_programs_own_restore_leaves_no_write_without_its_token_whenever_it_is_aborted() {
    let old = one_node();
    let pay = |node: &Harbor| node.transaction().token("invoice").run(|tx| add(tx, "balance", 10));
    pay(&old.nodes[0]).unwrap();
    let (tokens, keys): (Vec<_>, Vec<_>) = entries(&old.nodes[0]).into_iter().partition(|entry| entry.hidden);
    for steps in 1..=3 {
        let new = one_node();
        let (new, restore) = (&new.nodes[0], new.nodes[0].admin().restore(1));
        restore.begin().unwrap();
        [&keys, &tokens].into_iter().take(steps).for_each(|page| restore.write(page.clone()).unwrap());
        if steps == 3 {
            restore.end_tokens().unwrap();
        }
        new.admin().abort_restore().unwrap();
        _ = pay(new);
        assert_eq!(read(new, "balance"), (steps != 2).then_some(10), "after {steps} steps");
    }
}

#[test]
fn a_restore_does_not_finish_without_the_keys_that_another_handle_has_held_back() {
    let cluster = one_node();
    let page = |key: &str| {
        vec![Entry { key: key.into(), value: "1".into(), envelope: Envelope::default(), hidden: false }]
    };
    let (node, [first, second]) = (&cluster.nodes[0], [(); 2].map(|()| cluster.nodes[0].admin().restore(1)));
    first.begin().and_then(|()| first.write(page("berth"))).unwrap();
    drop(first);
    second.begin().and_then(|()| second.write(page("crane"))).unwrap();
    assert!(matches!(second.finish(), Err(Error::Backup(_))));
    second.write(page("berth")).and_then(|()| second.finish()).unwrap();
    assert_eq!(["berth", "crane"].map(|key| read(node, key)), [Some(1); 2]);
}

#[test]
fn the_parts_of_a_dropped_collection_neither_count_in_a_backup_nor_are_restored() {
    let (old, new, dir) = (one_node(), one_node(), tempfile::tempdir().unwrap());
    let (old, new, file) = (&old.nodes[0], &new.nodes[0], dir.path().join("backup"));
    let queue = |name| Queue::<String>::new(name);
    let fill = |name, length| {
        old.atomically(move |tx| {
            (0..length).try_for_each(|n| queue(name).push_back(tx, &format!("{n:01000}")))
        })
    };
    let size = |entries: Vec<Entry>| entries.iter().map(Entry::size).sum::<u64>();
    fill("trucks", 50).unwrap();
    // The collector may come first.
    let bytes = loop {
        fill("ships", 2000).and(old.atomically(move |tx| queue("ships").clear(tx))).unwrap();
        let bytes = old.admin().save_backup(&file).unwrap().bytes;
        if file.metadata().unwrap().len() > 1_000_000 {
            break bytes;
        }
    };
    assert!((50_000..100_000).contains(&bytes), "it counts {bytes} bytes");
    new.admin().restore_backup(&file, false).unwrap();
    assert!(size(entries(new)) < 100_000);
    assert_eq!(new.atomically(move |tx| queue("trucks").range(tx, ..)).unwrap().len(), 50);
}

/// Roots and tokens' results wait for `finish`, even after `end_tokens`.
#[test]
fn a_restore_does_not_finish_without_the_collections_or_results_that_another_handle_has() {
    for has_queue in [true, false] {
        let (old, new) = (one_node(), one_node());
        let (old, new) = (&old.nodes[0], &new.nodes[0]);
        let push = |tx: &mut Tx| {
            let queue = Queue::<u32>::new("ships");
            (0..5000).try_for_each(|ship| queue.push_back(tx, &ship))
        };
        match has_queue {
            true => old.atomically(push).unwrap(),
            false => old.transaction().token("invoice").run(|_| Ok(())).unwrap(),
        }
        let [first, second] = [(); 2].map(|()| new.admin().restore(1));
        first.begin().and_then(|()| first.write(entries(old))).and_then(|()| first.end_tokens()).unwrap();
        second.begin().and_then(|()| second.end_tokens()).unwrap();
        assert!(matches!(second.finish(), Err(Error::Backup(_))), "it finished with part of the backup");
        second.write(entries(old)).and_then(|()| second.finish()).unwrap();
        match has_queue {
            true => assert_eq!(new.atomically(|tx| Queue::<u32>::new("ships").len(tx)).unwrap(), 5000),
            false => new.transaction().token("invoice").run(|_| Err(Error::abort("it ran"))).unwrap(),
        }
    }
}
