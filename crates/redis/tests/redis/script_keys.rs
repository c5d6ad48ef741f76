//! `KEYS` in a script, which is part of the script's transaction.

use crate::client::number;
use crate::cluster::Cluster;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

#[test]
fn a_script_lists_its_database_with_its_own_writes() {
    let cluster = Cluster::start(3);
    let mut client = cluster.client(1);
    client.pipeline(&["MSET a:1 1 a:2 2 b 3", "SET a:3 3 PXAT 1", "WATCH a:4", "UNWATCH", "COPY b a:5 DB 1"]);
    let script = "redis.call('del', 'a:1') redis.call('sadd', 'a:6', 1)
        local found = {redis.call('keys', 'a:*'), redis.call('keys', '[b-c]')}
        redis.call('select', 1) found[3] = redis.call('keys', '*') return found";
    let all = r#"*[*["a:2", "a:6"], *["b"], *["a:5"]]"#;
    assert_eq!(client.call(&["ONCE", "token", "EVAL", script, "0"]), all);

    let count = "EVAL return#redis.call('keys','a*') 0";
    assert_eq!(client.pipeline(&["SET a:7 7", count, "DEL a:7"]), ["+OK", ":3", ":1"]);
    // The second attempt has a turn.
    for (write, reply) in [("SET b 4", "*-1"), ("GET b", "*[+OK, :3]")] {
        client.ask("WATCH b");
        cluster.client(2).ask(write);
        assert_eq!(client.exec(&["SET a:8 8", count]), reply);
    }
    client
        .converse("EVAL redis.call('del','b');redis.call('keys','b');error() 0 -> -ERR...\n EXISTS b -> :1");
}

#[test]
fn no_key_is_made_between_a_script_s_listing_and_its_commit() {
    const LOCK: &str =
        "if #redis.call('keys', 'lock:*') > 0 then return 0 end return redis.call('incr', KEYS[1])";
    const COMPARE: &str = "return #redis.call('keys', 'item:*') - (redis.call('get', 'items') or 0)";
    let (cluster, is_over) = (Cluster::start(3), AtomicBool::new(false));
    let outcomes = std::thread::scope(|scope| {
        let (mut writer, is_over) = (cluster.client(0), &is_over);
        scope.spawn(move || {
            for item in (0..).take_while(|_| !is_over.load(SeqCst)) {
                assert!(writer.exec(&[&format!("SET item:{item} 1"), "INCR items"]).starts_with("*[+OK"));
            }
        });
        let rivals = [0, 1, 2].map(|node| {
            let mut client = cluster.client(node);
            scope.spawn(move || {
                let won = number(&client.call(&["EVAL", LOCK, "1", &format!("lock:{node}")]));
                (won, number(&client.call(&["EVAL", COMPARE, "0"])))
            })
        });
        let outcomes = rivals.map(|rival| rival.join());
        is_over.store(true, SeqCst);
        outcomes.map(Result::unwrap)
    });
    assert_eq!(outcomes.iter().map(|(won, _)| won).sum::<i64>(), 1);
    assert!(outcomes.iter().all(|&(_, unexplained)| unexplained == 0), "{outcomes:?}");
}
