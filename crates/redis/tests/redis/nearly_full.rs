//! A cluster at its memory limit: workers go on, and waste takes no room.

use crate::client::Client;
use crate::cluster::Cluster;

pub fn limited(limit_mb: u64) -> (Cluster, Client) {
    let cluster = Cluster::start_with(1, |config, _| config.settings.memory_limit_mb = Some(limit_mb));
    let client = cluster.client(0);
    (cluster, client)
}

pub fn fill(client: &mut Client) -> usize {
    let is_refused =
        |number: &usize| client.ask(&format!("SETRANGE ballast{number} 500000 x")).starts_with("-OOM");
    (0..100).find(is_refused).expect("the limit refuses a write")
}

#[test]
fn a_worker_that_notes_a_lease_drains_a_full_queue() {
    let (_cluster, mut client) = limited(2);
    assert_eq!(client.ask(&format!("RPUSH jobs{}", " job".repeat(21))), ":21");
    fill(&mut client);
    let take = "redis.call('LPOP', 'jobs') return redis.call('HSET', 'leases', ARGV[1], 'the first crane')";
    for number in 0..10 {
        assert_eq!(client.call(&["EVAL", take, "0", &number.to_string()]), ":1");
        assert_eq!(client.exec(&[&format!("SET lease{number} crane"), "RPOP jobs"]), "*[+OK, \"job\"]");
    }
    let replies = client.pipeline(&[&format!("SET neighbour {}", "x".repeat(100)), "LPOP jobs"]);
    assert!(replies[0].starts_with("-OOM") && replies[1] == "\"job\"", "{replies:?}");
    assert!(client.call(&["EVAL", take, "0", "none"]).starts_with("-OOM"), "it has removed nothing");
}

#[test]
fn workers_stop_at_the_ceiling_and_deleting_does_not() {
    let (_cluster, mut client) = limited(2);
    assert_eq!(client.ask(&format!("RPUSH jobs{}", " job".repeat(100))), ":100");
    let take = "redis.call('LPOP', 'jobs') return redis.call('SETRANGE', KEYS[1], 1000000, 'x')";
    let is_refused =
        |number: &usize| client.call(&["EVAL", take, "1", &number.to_string()]).starts_with("-OOM");
    let taken = (0..100).find(is_refused).expect("the ceiling refuses a worker");
    // It is at 34 MiB, and the news may be some commits late.
    assert!((36..50).contains(&taken), "{taken}");
    client.converse(&format!("LLEN jobs -> :{} \n DEL 0 -> :1", 100 - taken));
}

#[test]
fn dropped_collections_take_no_room() {
    let (_cluster, mut client) = limited(2);
    let push = format!("RPUSH list{}", format!(" {}", "x".repeat(1000)).repeat(1500));
    for drop in ["DEL list", "LTRIM list 1 0"].repeat(5) {
        assert_eq!(client.ask(&push), ":1500");
        assert_eq!(client.ask("RPUSH list x"), ":1501");
        assert!(!client.ask(drop).starts_with('-'));
    }
}

#[test]
fn expired_keys_take_no_room() {
    let (_cluster, mut client) = limited(2);
    for round in 0..3 {
        let expire =
            Vec::from_iter((0..fill(&mut client)).map(|number| format!("PEXPIRE ballast{number} 100")));
        client.exec(&Vec::from_iter(expire.iter().map(String::as_str)));
        std::thread::sleep(std::time::Duration::from_millis(110));
        assert_eq!(client.ask(&format!("SET new{round} 1")), "+OK");
    }
}
