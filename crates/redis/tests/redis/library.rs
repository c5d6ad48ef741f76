//! Keys that Redis clients and the Rust library share.

use crate::client::number;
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
    assert!(entries(harbor.snapshot()).is_empty() && entries(harbor.admin().backup()).is_empty());
    assert!(!delete(harbor, "berth"));
    assert_eq!(client.exec(&["SET berth x"]), "*[+OK]", "deleting a missing key is no write");
}

#[test]
fn only_a_backup_lists_scripts_and_receipts() {
    let cluster = Cluster::start(1);
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    client.ask("SCRIPT LOAD return(1)");
    assert_eq!(client.ask("ONCE receipt INCR fees"), ":1");
    assert_eq!(keys(harbor.scan(0, 100).unwrap().entries), ["fees"]);
    assert_eq!(keys(entries(harbor.snapshot())), ["fees"]);
    let is_reserved = |entry: &&harbor::Entry| entry.key.starts_with(harbor::internal::REDIS_RESERVED);
    assert_eq!(entries(harbor.admin().backup()).iter().filter(is_reserved).count(), 2);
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
fn a_body_that_fails_still_deletes_the_expired_key_that_it_met() {
    let cluster = Cluster::start(1);
    cluster.client(0).ask("SET session x PX 50");
    let resume = |tx: &mut harbor::Tx| {
        tx.set_raw("visited", "yes")?;
        tx.get_raw("session")?.ok_or_else(|| Error::abort("no such session"))?;
        tx.delete_raw("visited")
    };
    eventually("it expires", || cluster.nodes[0].atomically(resume).is_err());
    assert_eq!(cluster.objects(), 0);
}

#[test]
fn a_body_that_fails_deletes_an_expired_key_that_it_had_written_again() {
    let cluster = Cluster::start(1);
    let renew = |tx: &mut harbor::Tx| {
        if tx.get_raw("session")?.is_some() {
            return Ok(());
        }
        tx.set_raw("session", "y")?;
        tx.rollback_to(tx.savepoint());
        Err(Error::abort("it had expired"))
    };
    cluster.client(0).ask("SET session x PX 50");
    eventually("it expires", || cluster.nodes[0].atomically(renew).is_err());
    assert_eq!(cluster.objects(), 0);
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
fn a_read_only_user_s_watch_notices_writes_by_the_library() {
    let cluster = Cluster::start_with(1, |config, _| config.users = crate::security::users());
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    client.converse("AUTH viewer viewer-secret -> +OK\nWATCH ship -> +OK");
    set(harbor, "ship", b"Aurora");
    assert_eq!(client.exec(&["PING"]), "*-1", "made");
    client.ask("WATCH ship");
    assert_eq!(client.exec(&["PING"]), "*[+PONG]", "left alone");
    client.ask("WATCH ship");
    set(harbor, "ship", b"Aurora");
    assert_eq!(client.exec(&["PING"]), "*-1", "written again");
}

#[test]
fn bodies_commands_and_watch_loops_share_a_counter() {
    const EACH: usize = 40;
    let cluster = Cluster::start(3);
    let add = |tx: &mut harbor::Tx| {
        let counter = Object::<i64>::new("counter");
        let sum = tx.get(&counter)?.unwrap_or(0) + 1;
        tx.set(&counter, &sum).map(|()| sum)
    };
    let watch_loop = |client: &mut crate::client::Client| {
        let mut attempt = || {
            client.ask("WATCH counter");
            let sum = client.ask("GET counter").trim_matches('"').parse::<i64>().unwrap() + 1;
            (client.exec(&[&format!("SET counter {sum}")]) == "*[+OK]").then_some(sum)
        };
        (0..=crate::watch::BOUND).find_map(|_| attempt()).expect("the loop ends within its bound")
    };
    cluster.client(0).ask("SET counter 0");
    let mut sums: Vec<i64> = std::thread::scope(|scope| {
        let workers = Vec::from_iter((0..9).map(|worker| {
            let (harbor, mut client) = (&cluster.nodes[worker % 3], cluster.client(worker));
            let step = move |_| match worker / 3 {
                0 => harbor.atomically(add).unwrap(),
                1 => number(&client.ask("INCR counter")),
                _ => watch_loop(&mut client),
            };
            scope.spawn(|| Vec::from_iter((0..EACH).map(step)))
        }));
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    sums.sort_unstable();
    assert!(sums.into_iter().eq(1..=9 * EACH as i64));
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
    let restore = new.nodes[0].admin().restore(1);
    restore.begin().unwrap();
    restore.write(entries(old.nodes[0].admin().backup())).and_then(|()| restore.end_tokens()).unwrap();
    restore.finish().unwrap();
    assert_eq!(entries(new.nodes[0].admin().backup()), entries(old.nodes[0].admin().backup()));
    new.client(0).converse("LPOP list -> \"a\"\nHGET hash a -> \"b\"\nEXPIRETIME text -> :9999999999");
}

#[test]
fn a_restore_gives_no_reply_of_a_token_that_may_be_the_earlier_one() {
    let new = Cluster::start(1);
    // The stamps of two nodes do not tell which use is the later.
    for node in 0..2 {
        let old = Cluster::start(2);
        old.client(node).pipeline(&[&format!("ONCE nightly INCRBY fees {}", node + 1), "ONCE same SET a b"]);
        let dir = tempfile::tempdir().unwrap();
        old.nodes[0].admin().save_backup(dir.path().join("backup")).unwrap();
        new.nodes[0].admin().restore_backup(dir.path().join("backup"), true).unwrap();
    }
    new.client(0).converse(
        "ONCE nightly INCRBY fees 2 -> -ERR this token was used, but its receipt is unreadable
         GET fees -> \"2\"
         ONCE same SET a c -> +OK
         GET a -> \"b\"",
    );
}

#[test]
fn a_restore_keeps_the_reply_of_a_token_that_was_used_again_at_another_node() {
    let (cluster, dir) = (Cluster::start(2), tempfile::tempdir().unwrap());
    let (harbor, file) = (&cluster.nodes[0], dir.path().join("backup"));
    cluster.client(0).converse("ONCE nightly INCRBY fees 1 -> :1");
    harbor.admin().save_backup(&file).unwrap();
    // As the sweeper does, once its time is up.
    harbor
        .atomically(|tx| tx.set_stored([harbor::internal::REDIS_RECEIPTS, b"nightly"].concat(), None))
        .unwrap();
    cluster.client(1).converse("ONCE nightly INCRBY fees 2 -> :3");
    harbor.admin().restore_backup(&file, true).unwrap();
    cluster.client(0).converse("ONCE nightly INCRBY fees 5 -> :3");
}

#[test]
fn a_token_of_an_aborted_restore_is_neither_acknowledged_nor_applied() {
    let (old, new) = (Cluster::start(1), Cluster::start(1));
    old.client(0).converse("ONCE invoice INCR fees -> :1");
    let restore = new.nodes[0].admin().restore(1);
    restore.begin().and_then(|()| restore.write(entries(old.nodes[0].admin().backup()))).unwrap();
    restore.end_tokens().unwrap();
    new.nodes[0].admin().abort_restore().unwrap();
    new.client(0).converse(
        "ONCE invoice INCR fees -> -ERR this token comes from a restore that was not finished, so its writes may be missing
         GET fees -> \"1\"",
    );
}

#[test]
fn a_restore_shortens_no_script_s_life() {
    let cluster = Cluster::start(1);
    let (harbor, mut client) = (&cluster.nodes[0], cluster.client(0));
    let expiry = |backup: &[Entry]| Vec::from_iter(backup.iter().map(|entry| entry.envelope.expires));
    let restored = |backup: &[Entry]| {
        let restore = harbor.admin().restore(1);
        restore.begin().and_then(|()| restore.write(backup.into())).and_then(|()| restore.finish()).unwrap();
        expiry(&entries(harbor.admin().backup()))
    };
    client.converse("EVAL return(1) 0 -> :1");
    let run = entries(harbor.admin().backup());
    let mut long_ago = run.clone();
    long_ago[0].envelope.expires = Some(1);
    assert_eq!(restored(&long_ago), expiry(&run));
    long_ago[0].envelope.expires = None;
    assert_eq!(restored(&long_ago), [None]);
    assert_eq!(restored(&run), [None]);
}

#[test]
fn a_watch_notices_a_write_that_a_restore_has_undone() {
    let cluster = Cluster::start(1);
    let (harbor, mut watcher, mut writer) = (&cluster.nodes[0], cluster.client(0), cluster.client(0));
    writer.converse("SET balance 100 -> +OK");
    let backup = entries(harbor.admin().backup());
    watcher.converse("WATCH balance -> +OK");
    writer.converse("SET balance 900 -> +OK");
    watcher.converse("GET balance -> \"900\"");
    let restore = harbor.admin().restore(1);
    restore.begin().and_then(|()| restore.write(backup)).and_then(|()| restore.finish()).unwrap();
    assert_eq!(watcher.exec(&["SET balance 870"]), "*-1");
}

#[test]
fn no_client_takes_the_place_of_a_stream_that_the_program_has_closed() {
    for port in ["redis", "http"] {
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.args(["--exact", "--ignored", "library::close_a_stream_and_call"]).env("PORT_TO_CALL", port);
        let output = child.output().unwrap();
        assert!(output.status.success(), "{port}: {}", String::from_utf8_lossy(&output.stdout));
    }
}

#[test]
#[ignore = "it is a process that another test starts"]
fn close_a_stream_and_call() {
    use rustix::net::{AddressFamily, SocketType, connect, socket};
    use std::io::{Read, Write};
    use std::os::fd::{FromRawFd, OwnedFd};

    let Ok(port) = std::env::var("PORT_TO_CALL") else { return };
    let dir = tempfile::tempdir().unwrap();
    let harbor = harbor::Harbor::open(dir.path()).unwrap();
    let [redis, http] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let address = if port == "redis" { &redis } else { &http }.local_addr().unwrap();
    let _server = harbor_redis::serve_on(&harbor, redis).unwrap();
    let (runtime, endpoint) =
        (harbor::http::runtime().unwrap(), harbor::http::server::Endpoint::new(harbor, None).unwrap());
    std::thread::spawn(move || runtime.block_on(endpoint.serve(http)));
    let call = |socket: OwnedFd| {
        connect(&socket, &address).unwrap();
        let mut stream = std::net::TcpStream::from(socket);
        stream
            .write_all(if port == "redis" { b"PING\r\n" } else { b"GET /health HTTP/1.1\r\n\r\n" })
            .unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let [first, second] = [(); 2].map(|()| socket(AddressFamily::INET, SocketType::STREAM, None).unwrap());
    let _first = call(first);
    // SAFETY: nothing in this process reads its standard input.
    drop(unsafe { OwnedFd::from_raw_fd(0) });
    let _second = call(second);
    // It need not be `/dev/null` yet: the node may have had the number for a moment, to read a file in `/proc`.
    let stream = std::fs::read_link("/proc/self/fd/0").unwrap_or_default();
    assert!(!stream.to_string_lossy().starts_with("socket:"), "a client has the standard input");
}
