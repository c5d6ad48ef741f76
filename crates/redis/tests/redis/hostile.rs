//! A client that misbehaves harms only itself.

use crate::client::encode;
use crate::cluster::{Cluster, eventually};

#[test]
fn a_malformed_request_ends_its_connection_after_those_before_it() {
    let cluster = Cluster::start(1);
    for rubbish in [&b"*1\r\n*1\r\n"[..], b"*99999999999\r\n", b"*1\r\n$999999999\r\n", b"\"\n"] {
        let mut client = cluster.client(0);
        client.send(&[b"INCR before\r\n", rubbish, b"INCR after\r\n"].concat());
        assert!(client.reply().starts_with(':'));
        assert!(client.reply().starts_with("-ERR Protocol error"));
        assert_eq!(client.reply(), "closed");
    }
    assert_eq!(cluster.client(0).ask("MGET before after"), "*[\"4\", $-1]");
}

#[test]
fn a_browser_cannot_be_made_to_give_commands() {
    let cluster = Cluster::start(1);
    let mut browser = cluster.client(0);
    browser.send(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET planted 1\r\n");
    assert_eq!(browser.reply(), "closed");
    assert_eq!(cluster.client(0).ask("DBSIZE"), ":0");
}

#[test]
fn small_requests_cannot_ask_for_huge_replies_or_values() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.converse(&format!(
        r"SETRANGE big 1000000 x            -> :1000001
          SETRANGE big 500000000 x          -> -ERR the key and its value would exceed...
          MGET{}                            -> -ERR the reply would be over the limit...
          LCS big big                       -> -ERR the strings are too long...
          HSET hash a 1                     -> :1
          HRANDFIELD hash -999999999999     -> -ERR the reply would be over the limit...
          SET {} 1                          -> +OK
          KEYS {}b                          -> *[]",
        " big".repeat(100),
        "a".repeat(100),
        "a*".repeat(50),
    ));
    assert!(client.exec(&["GET big"; 100]).starts_with("-ERR the reply would be over the limit"));
    assert!(client.call(&[&b"GET"[..], b"\xffharbor:script:0"]).contains("reserved"));
}

#[test]
fn more_large_replies_than_a_node_has_room_for_all_come_in_the_end() {
    let cluster = Cluster::start(1);
    cluster.client(0).call(&["SET", "big", &"x".repeat(1_000_000)]);
    let greedy = format!("MGET{}", " big".repeat(50));
    std::thread::scope(|scope| {
        for mut client in [(); 16].map(|()| cluster.client(0)) {
            let greedy = &greedy;
            scope.spawn(move || assert!(client.exec(&["INCR runs", greedy]).len() > 50_000_000));
        }
    });
    assert_eq!(cluster.client(0).ask("GET runs"), "\"16\"");
}

#[test]
fn an_endless_block_is_refused() {
    let cluster = Cluster::start(1);
    let line = format!("SET key {}", "x".repeat(1_000_000));
    assert!(cluster.client(0).exec(&[&line[..]; 40]).starts_with("-EXECABORT"));
}

#[test]
fn a_client_that_never_reads_is_dropped_and_holds_nothing_up() {
    let cluster = Cluster::start(1);
    let (mut deaf, mut other) = (cluster.client(0), cluster.client(0));
    deaf.ask("SETRANGE big 1000000 x");
    deaf.send(&encode(&["GET", "big"]).repeat(2000));
    eventually("it is dropped", || {
        assert_eq!(other.ask("SETRANGE big 0 y"), ":1000001");
        other.ask("INFO clients").contains(r"connected_clients:1\r")
    });
}
