//! Salvaging through the library.

use crate::Cluster;
use harbor::{Error, Harbor, Map, Queue};
use std::path::Path;

#[test]
fn tables_that_the_library_has_saved_are_salvaged_only_by_consent() {
    let cluster = Cluster::start(3, |_, _| {});
    cluster.nodes[0].atomically(|tx| tx.set_raw("berth/1", "Aurora")).unwrap();
    // A snapshot is answered by the home, which then has that write.
    cluster.nodes[0].snapshot().for_each(|page| drop(page.unwrap()));
    let file_of = |node: &Harbor| cluster.dir.path().join(format!("{}.tables", node.id()));
    let holders =
        Vec::from_iter(cluster.nodes.iter().filter(|node| node.admin().save_tables(file_of(node)).unwrap()));
    assert_eq!(cluster.nodes.iter().filter(|node| file_of(node).exists()).count(), holders.len());
    assert!(holders[0].admin().save_tables(file_of(holders[0])).is_err(), "a file of tables was replaced");

    let salvage = harbor::salvage(&cluster.config, holders.into_iter().map(file_of)).unwrap();
    let file = cluster.dir.path().join("salvaged");
    assert!(matches!(salvage.save(&file, false), Err(Error::Backup(_))) && !file.exists());
    assert_eq!(salvage.save(&file, true).unwrap().keys, 1);
}

#[test]
fn a_cluster_that_died_in_a_restore_gives_what_it_had_and_is_not_complete() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name| dir.path().join(name);
    let (old, (cranes, ships)) =
        (Harbor::open(path("old")).unwrap(), (Map::<u32, u32>::new("cranes"), Queue::<u32>::new("ships")));
    let (map, queue) = (cranes.clone(), ships.clone());
    old.atomically(move |tx| (0..9000).try_for_each(|n| map.insert(tx, &n, &n).and(queue.push_back(tx, &n))))
        .unwrap();
    // What is dropped must stay so, whether the collector has come to it or not.
    let queue = ships.clone();
    old.atomically(move |tx| {
        queue.clear(tx).and_then(|()| (0..5000).try_for_each(|n| queue.push_front(tx, &n)))
    })
    .unwrap();
    old.admin().restore(1).begin().unwrap();
    let config = old.config().clone();
    old.shutdown().unwrap();

    let salvage = harbor::salvage(&config, [path("old")]).unwrap();
    assert!(salvage.was_restoring && !salvage.is_complete() && salvage.damaged_collections.is_empty());
    assert!(!salvage.restore_may_have_ended && salvage.keyless_collections.is_empty());
    salvage.save(path("salvaged"), true).unwrap();
    let new = Harbor::open(path("new")).unwrap();
    new.admin().restore_backup(path("salvaged"), false).unwrap();
    let found = new
        .atomically(move |tx| Ok((cranes.len(tx)?, cranes.range(tx, .., usize::MAX)?, ships.range(tx, ..)?)));
    let (len, entries, items) = found.unwrap();
    assert!(len == 9000 && entries.into_iter().eq((0..9000).map(|n| (n, n))));
    assert!(items.into_iter().eq((0..5000).rev()));
}

#[test]
fn a_stream_is_built_anew_with_its_group() {
    let dir = tempfile::tempdir().unwrap();
    let (path, moves) = (|name| dir.path().join(name), || harbor::Stream::<u32>::new("moves"));
    let old = Harbor::open(path("old")).unwrap();
    old.atomically(move |tx| {
        moves().extend(tx, 0..9000)?;
        moves().group("cranes").read(tx, "north", 2000).and(moves().trim_to(tx, 8990))
    })
    .unwrap();
    let all = move |tx: &mut harbor::Tx| {
        let pending = moves().group("cranes").pending(tx, .., usize::MAX)?;
        Ok((moves().range(tx, .., usize::MAX)?, moves().groups(tx)?, pending, moves().last_id(tx)?))
    };
    let (before, config) = (old.atomically(all).unwrap(), old.config().clone());
    // An unfinished restore has every collection built anew.
    old.admin().restore(1).begin().unwrap();
    old.shutdown().unwrap();

    let salvage = harbor::salvage(&config, [path("old")]).unwrap();
    assert!(salvage.damaged_collections.is_empty() && salvage.keyless_collections.is_empty());
    salvage.save(path("salvaged"), true).unwrap();
    let new = Harbor::open(path("new")).unwrap();
    new.admin().restore_backup(path("salvaged"), false).unwrap();
    assert!(before.0.len() == 8990 && new.atomically(all).unwrap() == before);
}

#[test]
fn a_collection_whose_key_has_no_room_for_its_largest_item_is_salvaged() {
    let (key, large) = ("berth".repeat(1000), "x".repeat((1 << 20) - 400));
    // An unfinished restore has every collection built anew.
    for (is_rebuilt, keeps_small) in [(false, true), (true, true), (true, false)] {
        let dir = tempfile::tempdir().unwrap();
        let path = |name| dir.path().join(name);
        let (old, renamed) = (Harbor::open(path("old")).unwrap(), Queue::<String>::new(&key));
        let mut items = vec![large.clone(), "last".to_owned()];
        for item in items.clone() {
            old.atomically(move |tx| Queue::new("jobs").push_back(tx, &item)).unwrap();
        }
        let to = key.clone();
        old.atomically(move |tx| {
            let (envelope, root) = tx.get_stored("jobs")?.unwrap();
            tx.set_stored(&to, Some((envelope, &root))).and(tx.set_stored("jobs", None))
        })
        .unwrap();
        if !keeps_small {
            let queue = renamed.clone();
            assert_eq!(old.atomically(move |tx| queue.pop_back(tx)).unwrap(), items.pop());
        }
        if is_rebuilt {
            old.admin().restore(1).begin().unwrap();
        }
        let config = old.config().clone();
        old.shutdown().unwrap();

        let salvage = harbor::salvage(&config, [path("old")]).unwrap();
        assert!(salvage.damaged_collections.is_empty(), "with {} items", items.len());
        assert_eq!(salvage.is_complete(), !is_rebuilt, "{:?}", salvage.findings);
        salvage.save(path("salvaged"), is_rebuilt).unwrap();
        let new = Harbor::open(path("new")).unwrap();
        new.admin().restore_backup(path("salvaged"), false).unwrap();
        assert!(new.atomically(move |tx| renamed.range(tx, ..)).unwrap() == items);
    }
}

/// A pipe stands for a file that is too large to read: it has no end while the test holds it open.
#[test]
fn a_file_that_holds_no_tables_is_refused_by_its_first_line() {
    use std::io::Write;
    let dir = tempfile::tempdir().unwrap();
    let (config, pipe) = (crate::describe(1, &dir), dir.path().join("pipe"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut open = std::fs::File::options().read(true).write(true).open(&pipe).unwrap();
    open.write_all(&[b'x'; 1000]).unwrap();
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::spawn(move || tell.send(harbor::salvage(&config, [pipe]).map(drop)).is_ok());
    let refusal = told.recv_timeout(crate::TIMEOUT).expect("it reads on").unwrap_err();
    assert!(refusal.to_string().contains("no file of tables"), "{refusal}");
}

/// A directory is copied between `before` and `after`. Then its log is trimmed, and gets a gap that costs no other key.
/// Returns a new cluster with the salvage of both, in which no collection may be called damaged.
fn salvaged_with_an_old_copy(dir: &Path, before: impl Fn(&Harbor), after: impl Fn(&Harbor)) -> Harbor {
    const DOOMED: &[u8] = b"the record that is damaged";
    let path = |name| dir.join(name);
    let files = || std::fs::read_dir(path("old")).unwrap().map(|file| file.unwrap().path());
    let old = Harbor::open(path("old")).unwrap();
    before(&old);
    old.shutdown().unwrap();
    std::fs::create_dir(path("copy")).unwrap();
    files().for_each(|file| _ = std::fs::copy(&file, path("copy").join(file.file_name().unwrap())).unwrap());

    let old = Harbor::open(path("old")).unwrap();
    after(&old);
    (0..300).for_each(|_| old.atomically(|tx| tx.set_raw("traffic", vec![7; 100_000])).unwrap());
    let notes = Vec::from_iter((0..20).map(|n| [DOOMED, &[n]].concat()));
    notes.iter().cloned().for_each(|note| old.atomically(move |tx| tx.set_raw("note", &note)).unwrap());
    let config = old.config().clone();
    old.shutdown().unwrap();

    // A record may carry a piece of the checkpoint too.
    let keys = |salvage: &harbor::backup::Salvage| {
        let keys = salvage.save(path("counted"), true).unwrap().keys;
        std::fs::remove_file(path("counted")).map(|()| keys).unwrap()
    };
    let all = keys(&harbor::salvage(&config, [path("old")]).unwrap());
    let sound = Vec::from_iter(files().map(|file| (std::fs::read(&file).unwrap(), file)));
    let is_harmless = |note: &Vec<u8>| {
        for (bytes, file) in &sound {
            let mut damaged = bytes.clone();
            (0..bytes.len()).filter(|&at| bytes[at..].starts_with(note)).for_each(|at| damaged[at] ^= 1);
            std::fs::write(file, damaged).unwrap();
        }
        let alone = harbor::salvage(&config, [path("old")]).unwrap();
        !alone.findings.gaps.is_empty() && alone.damaged_collections.is_empty() && keys(&alone) == all
    };
    assert!(notes.iter().any(is_harmless));

    let salvage = harbor::salvage(&config, [path("old"), path("copy")]).unwrap();
    assert!(salvage.damaged_collections.is_empty());
    salvage.save(path("salvaged"), true).unwrap();
    let new = Harbor::open(path("new")).unwrap();
    new.admin().restore_backup(path("salvaged"), false).unwrap();
    new
}

#[test]
fn an_old_copy_changes_nothing_in_a_map_that_a_newer_disk_has_whole() {
    let (dir, stacks) = (tempfile::tempdir().unwrap(), || Map::<u32, u32>::new("stacks"));
    let fill = |node: &Harbor, len, day| {
        node.atomically(move |tx| (0..len).try_for_each(|n| stacks().insert(tx, &n, &day).map(drop))).unwrap()
    };
    let refill = |node: &Harbor| {
        node.atomically(move |tx| (2000..9000).try_for_each(|n| stacks().remove(tx, &n).map(drop))).unwrap();
        fill(node, 8000, 2);
    };
    let new = salvaged_with_an_old_copy(dir.path(), |node| fill(node, 9000, 1), refill);
    let found = new.atomically(move |tx| stacks().range(tx, .., usize::MAX)).unwrap();
    assert!(found.into_iter().eq((0..8000).map(|n| (n, 2))));
}

#[test]
fn an_old_copy_leaves_a_renamed_collection_under_its_new_key() {
    let dir = tempfile::tempdir().unwrap();
    // Both ways, so that the order of the keys decides nothing.
    for (from, to) in [("draft", "plan"), ("plan", "draft")] {
        let fill = |node: &Harbor| {
            node.atomically(move |tx| (0..9000).try_for_each(|n| Queue::<u32>::new(from).push_back(tx, &n)))
                .unwrap()
        };
        let rename = |node: &Harbor| {
            let renamed = node.atomically(move |tx| {
                let (envelope, root) = tx.get_stored(from)?.unwrap();
                tx.set_stored(to, Some((envelope, &root))).and(tx.set_stored(from, None))
            });
            renamed.unwrap();
        };
        let new = salvaged_with_an_old_copy(&dir.path().join(from), fill, rename);
        let items = |key| new.atomically(move |tx| Queue::<u32>::new(key).range(tx, ..)).unwrap();
        assert!(items(to).into_iter().eq(0..9000) && items(from).is_empty());
    }
}

#[test]
fn a_restore_whose_end_is_lost_is_not_called_unfinished() {
    let dir = tempfile::tempdir().unwrap();
    let old = dir.path().join("old");
    let node = Harbor::open(&old).unwrap();
    let config = node.config().clone();
    let restore = node.admin().restore(1);
    restore.begin().and_then(|()| restore.finish()).unwrap();
    drop(restore);
    node.atomically(|tx| tx.set_raw("berth/1", "Aurora")).unwrap();
    node.shutdown().unwrap();
    let files = Vec::from_iter(
        std::fs::read_dir(&config.nodes[0].data_dir)
            .unwrap()
            .map(|it| it.unwrap().path())
            .filter(|it| it.is_file())
            .map(|file| (std::fs::read(&file).unwrap(), file)),
    );
    // Each record in turn is damaged.
    let mut verdicts = Vec::new();
    for (bytes, file) in files.iter().filter(|(_, file)| file.to_string_lossy().contains("segment")) {
        for page in
            (0..bytes.len()).step_by(4096).filter(|&at| bytes[at..].iter().take(64).any(|&it| it != 0))
        {
            let mut damaged = bytes.clone();
            damaged[page + 60] ^= 1;
            std::fs::write(file, damaged).unwrap();
            verdicts.extend(
                harbor::salvage(&config, [&old]).map(|it| (it.was_restoring, it.restore_may_have_ended)),
            );
        }
        std::fs::write(file, bytes).unwrap();
    }
    assert!(verdicts.contains(&(true, true)) && !verdicts.contains(&(true, false)), "{verdicts:?}");
}

/// The queue `key` and one named `idle` have two items each. Then `key` grows large, and its first item is popped.
/// The record of its growth is lost, and so is that of its deletion, if any. Returns the salvage, and a cluster with it.
fn salvaged_without_a_growth(
    dir: &Path,
    key: &'static str,
    deletes: bool,
) -> (harbor::backup::Salvage, Harbor) {
    const DOOMED: &[u8] = b"the record that is damaged";
    let (old, queue) = (Harbor::open(dir.join("old")).unwrap(), move || Queue::<u32>::new(key));
    for key in [key, "idle"] {
        old.atomically(move |tx| (0..2).try_for_each(|n| Queue::<u32>::new(key).push_back(tx, &n))).unwrap();
    }
    old.atomically(move |tx| {
        (2..9000).try_for_each(|n| queue().push_back(tx, &n)).and(tx.set_raw("note", DOOMED))
    })
    .unwrap();
    assert_eq!(old.atomically(move |tx| queue().pop_front(tx)).unwrap(), Some(0));
    if deletes {
        old.atomically(move |tx| queue().clear(tx).and(tx.set_raw("second note", DOOMED))).unwrap();
        while old.atomically(harbor::internal::simulation::collect_garbage).unwrap() {}
    }
    (0..3).for_each(|n| old.atomically(move |tx| tx.set_raw("later", [n])).unwrap());
    let config = old.config().clone();
    old.shutdown().unwrap();
    for file in std::fs::read_dir(dir.join("old")).unwrap().map(|file| file.unwrap().path()) {
        let mut bytes = std::fs::read(&file).unwrap();
        let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(DOOMED)));
        places.into_iter().for_each(|at| bytes[at] ^= 1);
        std::fs::write(file, bytes).unwrap();
    }
    let salvage = harbor::salvage(&config, [dir.join("old")]).unwrap();
    assert_eq!(salvage.findings.gaps.len(), 1 + usize::from(deletes));
    salvage.save(dir.join("salvaged"), true).unwrap();
    let new = Harbor::open(dir.join("new")).unwrap();
    new.admin().restore_backup(dir.join("salvaged"), false).unwrap();
    (salvage, new)
}

fn queue_items(node: &Harbor, key: &'static str) -> Vec<u32> {
    node.atomically(move |tx| Queue::<u32>::new(key).range(tx, ..)).unwrap()
}

#[test]
fn a_popped_item_is_set_aside_though_the_collector_has_freed_its_queue() {
    let dir = tempfile::tempdir().unwrap();
    let (salvage, new) = salvaged_without_a_growth(dir.path(), "jobs", true);
    assert!(queue_items(&new, "jobs").is_empty(), "it is back");
    assert!(queue_items(&new, "lost+found/1") == [0, 1] && queue_items(&new, "idle") == [0, 1]);
    assert!(salvage.damaged_collections == [b"jobs"] && salvage.doubtful_collections.is_empty());
}

/// The parts of the empty key do not name it, just as those of an earlier release do not.
#[test]
fn a_popped_item_is_set_aside_though_its_queue_does_not_name_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let (salvage, new) = salvaged_without_a_growth(dir.path(), "", false);
    assert!(queue_items(&new, "").is_empty(), "it is back");
    assert_eq!(salvage.doubtful_collections, [&b""[..], b"idle"]);
    assert_eq!(queue_items(&new, "lost+found/doubtful/"), [0, 1]);
    assert_eq!(queue_items(&new, "lost+found/doubtful/idle"), [0, 1]);
}
