//! Keys that Redis clients and the Rust library share.

use crate::cluster::{Cluster, eventually};
use harbor::{Entry, Error, Harbor, Object, Snapshot};

fn get(harbor: &Harbor, key: &'static str) -> Option<Vec<u8>> {
    harbor.atomically(move |tx| tx.get_raw(key)).unwrap().map(|bytes| bytes.to_vec())
}

fn set(harbor: &Harbor, key: &'static str, value: &'static [u8]) {
    harbor.atomically(move |tx| tx.set_raw(key, value)).unwrap();
}

fn delete(harbor: &Harbor, key: &'static str) -> bool {
    harbor.atomically(move |tx| tx.delete_raw(key)).unwrap()
}

fn entries(snapshot: Snapshot) -> Vec<Entry> {
    let mut entries = snapshot.collect::<harbor::Result<Vec<_>>>().unwrap().concat();
    entries.sort_by(|a, b| a.key.cmp(&b.key));
    entries
}

fn keys(entries: Vec<Entry>) -> Vec<String> {
    entries.into_iter().map(|entry| String::from_utf8(entry.key).unwrap()).collect()
}

#[test]
fn no_bytes_pass_for_a_header() {
    let cluster = Cluster::start(1);
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    // A header that was once kept in the value, and one as it lies in a bucket. Both say "long expired".
    for forgery in [&b"\xffR\x01\x00markmark\x01\0\0\0\0\0\0\0"[..], b"\x00\x00\x01\x02\x01markmark\x01x"] {
        set(harbor, "container", forgery);
        client
            .converse(&format!("DBSIZE -> :1\nTTL container -> :-1\nSTRLEN container -> :{}", forgery.len()));
        assert_eq!(get(harbor, "container").unwrap(), forgery);
    }
}

#[test]
fn the_library_sees_no_placeholder() {
    let cluster = Cluster::start(1);
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    client.ask("WATCH berth");
    assert_eq!(cluster.objects(), 1);
    assert_eq!(get(harbor, "berth"), None);
    assert_eq!(harbor.atomically(|tx| tx.get(&Object::<i64>::new("berth"))).unwrap(), None);
    assert!(harbor.scan(0, 100).unwrap().entries.is_empty());
    assert!(entries(harbor.snapshot()).is_empty() && entries(harbor.backup()).is_empty());
    assert!(!delete(harbor, "berth"));
    assert_eq!(client.exec(&["SET berth x"]), "*[+OK]", "deleting a missing key is no write");
}

#[test]
fn the_library_sees_no_expired_key_and_deletes_one_that_it_meets() {
    let cluster = Cluster::start(1);
    let harbor = &cluster.nodes[0];
    cluster.client(0).pipeline(&["SET brief x PX 50", "SET long x EX 1000"]);
    eventually("it expires", || keys(entries(harbor.snapshot())) == ["long"]);
    assert!(harbor.scan(0, 100).unwrap().entries.iter().all(|entry| entry.key == b"long"));
    assert_eq!((get(harbor, "brief"), get(harbor, "long")), (None, Some(b"x".into())));
    assert_eq!(cluster.objects(), 1);
}

#[test]
fn no_key_expires_in_the_middle_of_a_run() {
    let cluster = Cluster::start(1);
    cluster.client(0).ask("SET lease x PX 150");
    let twice = cluster.nodes[0].transaction().writes(["lease"]).run(|tx| {
        let first = tx.get_raw("lease")?;
        std::thread::sleep(std::time::Duration::from_millis(170));
        Ok(first == tx.get_raw("lease")?)
    });
    assert!(twice.unwrap());
}

#[test]
fn a_write_by_the_library_ends_an_expiry() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.ask("SET ship Aurora EX 1000");
    set(&cluster.nodes[0], "ship", b"Borealis");
    client.converse("TTL ship -> :-1\nGET ship -> \"Borealis\"");
}

#[test]
fn a_watch_notices_every_write_by_the_library() {
    let cluster = Cluster::start(3);
    let harbor = &cluster.nodes[0];
    let changes: [(&str, &dyn Fn()); 3] = [
        ("the same value", &|| set(harbor, "ship", b"Aurora")),
        ("there and back", &|| {
            [&b"Borealis"[..], b"Aurora"].into_iter().for_each(|to| set(harbor, "ship", to))
        }),
        ("deleted and made again", &|| (delete(harbor, "ship"), set(harbor, "ship", b"Aurora")).1),
    ];
    // A node each: after a failure, it would give the next `WATCH` a turn.
    for (node, (what, change)) in changes.into_iter().enumerate() {
        let mut client = cluster.client(node);
        set(harbor, "ship", b"Aurora");
        client.ask("WATCH ship");
        change();
        assert_eq!(client.exec(&["SET noted 1"]), "*-1", "{what}");
    }
    let mut client = cluster.client(1);
    client.ask("WATCH lock");
    set(harbor, "lock", b"taken");
    delete(harbor, "lock");
    assert_eq!(client.exec(&["SET noted 1"]), "*-1", "made and deleted again");
}

#[test]
fn watchers_of_a_value_of_the_library_disturb_neither_it_nor_each_other() {
    let cluster = Cluster::start(1);
    let (harbor, mut clients) = (&cluster.nodes[0], [cluster.client(0), cluster.client(0)]);
    let route = Object::<Vec<String>>::new("route");
    let read = route.clone();
    harbor.atomically(move |tx| tx.set(&route, &vec!["Oslo".into()])).unwrap();
    clients.iter_mut().for_each(|client| client.converse("WATCH route -> +OK"));
    assert_eq!(harbor.atomically(move |tx| tx.get(&read)).unwrap().unwrap(), ["Oslo"]);
    clients.iter_mut().for_each(|client| assert_eq!(client.exec(&["SET noted 1"]), "*[+OK]"));
}

#[test]
fn strings_integers_and_bytes_read_the_same_on_both_sides() {
    let cluster = Cluster::start(1);
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    let write = |tx: &mut harbor::Tx| {
        tx.set(&Object::new("alice"), &70i64)?;
        tx.set(&Object::new("ship"), &"Aurora".to_owned())?;
        tx.set(&Object::new("seal"), &vec![b'a', b'b'])
    };
    harbor.atomically(write).unwrap();
    client.converse(
        r#"GET alice -> "70"
        TYPE alice -> +string
        INCRBY alice -100 -> :-30
        GET ship -> "Aurora"
        APPEND ship ! -> :7
        GET seal -> "ab"
        SET bob 5 -> +OK"#,
    );
    client.call(&[&b"SET"[..], b"seal", b"\0\xff"]);
    let read = |tx: &mut harbor::Tx| {
        let numbers = (tx.get(&Object::new("alice"))?, tx.get(&Object::new("bob"))?);
        Ok((numbers, tx.get(&Object::new("ship"))?, tx.get(&Object::new("seal"))?))
    };
    let expected = ((Some(-30i64), Some(5u8)), Some("Aurora!".to_owned()), Some(vec![0u8, 255]));
    assert_eq!(harbor.atomically(read).unwrap(), expected);
    assert_eq!(get(harbor, "bob").unwrap(), b"5");
}

#[test]
fn each_side_refuses_the_kinds_that_it_cannot_read() {
    let cluster = Cluster::start(1);
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    client.ask("RPUSH queue a");
    assert!(matches!(harbor.atomically(|tx| tx.get_raw("queue")), Err(Error::Encoding { .. })));
    let as_strings = harbor.atomically(|tx| tx.get(&Object::<Vec<String>>::new("queue")));
    assert!(matches!(as_strings, Err(Error::Encoding { .. })));

    harbor.atomically(|tx| tx.set(&Object::new("place"), &(1.5, true))).unwrap();
    assert!(client.ask("GET place").starts_with("-WRONGTYPE"));
    client.converse("TYPE place -> +object\nRENAME place moved -> +OK\nEXPIRE moved 1000 -> :1");
    assert_eq!(harbor.atomically(|tx| tx.get(&Object::new("moved"))).unwrap(), Some((1.5, true)));
}

#[test]
fn a_restore_brings_back_every_envelope() {
    let (old, new) = (Cluster::start(1), Cluster::start(1));
    old.client(0).pipeline(&["RPUSH list a", "HSET hash a b", "INCR number", "SET text x EXAT 9999999999"]);
    old.nodes[0].atomically(|tx| tx.set(&Object::new("typed"), &1.5)).unwrap();
    let restore = new.nodes[0].restore(1);
    restore.begin().unwrap();
    restore.write(entries(old.nodes[0].backup())).unwrap();
    restore.finish().unwrap();
    assert_eq!(entries(new.nodes[0].backup()), entries(old.nodes[0].backup()));
    new.client(0).converse("LPOP list -> \"a\"\nHGET hash a -> \"b\"\nEXPIRETIME text -> :9999999999");
}
