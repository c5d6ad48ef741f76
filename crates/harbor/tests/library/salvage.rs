//! Salvaging through the library.

use crate::Cluster;
use harbor::{Error, Harbor, Map, Queue};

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
