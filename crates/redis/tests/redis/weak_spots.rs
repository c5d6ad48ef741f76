//! Where one client could do more to others than it should.

use crate::client::encode;
use crate::cluster::Cluster;
use crate::tampered;
use harbor::config::{Role, User};
use harbor_known_bugs::expect_failure;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

#[test]
fn no_reader_sees_half_of_a_flushall() {
    let cluster = Cluster::start(1);
    let (mut admin, mut reader) = (cluster.client(0), cluster.client(0));
    let keys = Vec::from_iter((0..8000).map(|number| format!("crate:{number}")));
    assert_eq!(admin.ask(&format!("MSET {} full", keys.join(" full "))), "+OK");
    let (some, end) = (format!("MGET {}", keys[..50].join(" ")), Instant::now() + Duration::from_secs(15));
    admin.send(&encode(&["FLUSHALL"]));
    let mut left = 50;
    while left == 50 && Instant::now() < end {
        left = reader.ask(&some).matches("\"full\"").count();
    }
    admin.reply();
    assert_eq!(left, 0, "{left} of 50 were left");
}

#[test]
fn no_reader_sees_half_of_a_script_flush() {
    let cluster = Cluster::start(1);
    let (mut admin, mut reader) = (cluster.client(0), cluster.client(0));
    admin.ask("SET berth Aurora");
    let digests =
        admin.pipeline(&Vec::from_iter((0..8000).map(|number| format!("SCRIPT LOAD return({number})"))));
    let some = format!("SCRIPT EXISTS {}", digests[..50].join(" ").replace('"', ""));
    admin.send(&encode(&["SCRIPT", "FLUSH"]));
    let left = std::iter::repeat_with(|| reader.ask(&some).matches(":1").count()).find(|&left| left < 50);
    assert_eq!((left, &admin.reply()[..]), (Some(0), "+OK"));
    reader.converse("EXISTS berth -> :1");
}

#[test]
fn a_script_of_slow_instructions_is_stopped_soon_after_its_second() {
    let cluster = Cluster::start(1);
    // Lua compares such a string piece by piece, from one zero to the next.
    let script =
        r#"EVAL_RO "local z = string.rep(string.rep(string.char(0), 4096), 4096) repeat until COMPARE" 0"#;
    let script = script.replace("COMPARE", &["z < z"; 200].join(" or "));
    let longest = Arc::<AtomicU64>::default();
    let noted = longest.clone();
    let mut session = tampered::session(&cluster, move |body, done| {
        let noted = noted.clone();
        let timed = move |tx: &mut harbor::Tx| {
            let returned = body(tx);
            noted.fetch_max(tx.handle().processor_time().as_millis() as u64, SeqCst);
            returned
        };
        Some((Box::new(timed), done))
    });
    let reply = tampered::say(&mut session, &script);
    assert!(reply.contains("time limit"), "{reply}");
    assert!(longest.load(SeqCst) < 2000, "it computed for {longest:?} ms");
}

#[test]
fn the_watch_loop_of_a_read_only_user_delays_no_writer() {
    let users = [("viewer", Role::ReadOnly), ("admin", Role::Admin)];
    let cluster = Cluster::start_with(1, |config, _| {
        config.users = users.map(|(name, role)| User::new(name, "sesame", role)).into();
    });
    let [mut viewer, mut writer] = users.map(|(name, _)| {
        let mut client = cluster.client(0);
        assert_eq!(client.call(&["AUTH", name, "sesame"]), "+OK");
        client
    });
    let attempt = |_| {
        viewer.ask("WATCH berth");
        let start = Instant::now();
        writer.ask("INCR berth");
        let waited = start.elapsed();
        viewer.exec(&["GET berth"]);
        waited
    };
    let waited = (0..3).map(attempt).max().unwrap();
    expect_failure(1215, "it waited", || assert!(waited < Duration::from_millis(80), "it waited {waited:?}"));
}
