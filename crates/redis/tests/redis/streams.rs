//! Streams, where Redis cannot say what is right: waiting, other nodes, the library, the feed, and size.

use crate::blocking::{await_waiters, begin};
use crate::client::{number, strings};
use crate::clocks::three_days_ahead;
use crate::cluster::{Cluster, eventually};
use crate::tampered::say;
use harbor::collections::AnyKey;
use harbor::feed::{Change, Edit};
use harbor::{Stream, StreamId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Move {
    container: String,
    tier: u8,
    reefer: Option<bool>,
    path: Vec<u32>,
}

fn id(reply: &str) -> StreamId {
    strings(reply)[0].parse().unwrap()
}

#[test]
fn a_reader_is_woken_through_another_node_and_its_dollar_stays_put() {
    let cluster = Cluster::start(3);
    let mut producer = cluster.client(0);
    producer.converse("XADD s 1 a 1 -> \"1-0\"\n XGROUP CREATE s g $ -> +OK");
    for (read, writes, reply) in [
        ("XREAD BLOCK 0 STREAMS t s $ $", &["XADD s 2 a 2"][..], r#"*[*["s", *[*["2-0", *["a", "2"]]]]]"#),
        ("XREAD BLOCK 0 STREAMS t $", &["XADD t 1 b 1"], r#"*[*["t", *[*["1-0", *["b", "1"]]]]]"#),
        (
            "XREAD BLOCK 900000 STREAMS s 3",
            &["XGROUP SETID s g 4", "XADD s 3 a 3", "XADD s 4 a 4"],
            r#"*[*["s", *[*["4-0""#,
        ),
        (
            "XREADGROUP GROUP g c BLOCK 0 STREAMS s >",
            &["XADD s 5 a 5"],
            r#"*[*["s", *[*["5-0", *["a", "5"]]]]]"#,
        ),
        ("XREADGROUP GROUP g c BLOCK 0 STREAMS s >", &["XGROUP DESTROY s g"], "-NOGROUP "),
    ] {
        let mut reader = begin(&cluster, 1, read);
        await_waiters(&cluster, 1);
        producer.exec(writes);
        let got = reader.reply();
        assert!(got.starts_with(reply), "{read}: {got}");
    }
    producer.converse("XREAD BLOCK 20 STREAMS s $ -> *-1\n SET text a -> +OK\n XREAD BLOCK 0 STREAMS text $ -> -WRONGTYPE...");
    assert_eq!(producer.exec(&["XREAD BLOCK 0 STREAMS s $"]), "*[*-1]");
}

#[test]
fn ids_rise_though_a_clock_is_ahead() {
    let cluster = Cluster::start(1);
    let (mut client, mut ahead) = (cluster.client(0), three_days_ahead(&cluster));
    let first = id(&client.ask("XADD s * a 1"));
    say(&mut ahead, "XADD s * a 2");
    let (second, third) = (id(&client.ask("XREVRANGE s + - COUNT 1")), id(&client.ask("XADD s * a 3")));
    assert!(second.millis > first.millis + 1_000_000 && second.next() == Some(third));
}

#[test]
fn workers_on_all_nodes_share_each_job_out_once_and_the_memory_comes_back() {
    let (cluster, (producers, each)) = (Cluster::start(3), (12, 250));
    cluster.client(0).converse("XGROUP CREATE jobs g 0 MKSTREAM -> +OK");
    std::thread::scope(|scope| {
        for producer in 0..producers {
            let mut client = cluster.client(producer);
            scope.spawn(move || {
                (0..each).for_each(|job| _ = client.ask(&format!("XADD jobs * n {producer}/{job:0>90}")))
            });
        }
        for worker in 0..6 {
            let mut client = cluster.client(worker);
            scope.spawn(move || {
                while number(&client.ask("SCARD done")) < (producers * each) as i64 {
                    let reply =
                        client.ask(&format!("XREADGROUP GROUP g {worker} COUNT 7 BLOCK 50 STREAMS jobs >"));
                    for entry in strings(&reply).get(1..).unwrap_or_default().chunks(3) {
                        let finish = [format!("XACK jobs g {}", entry[0]), format!("SADD done {}", entry[2])];
                        assert_eq!(client.exec(&finish.each_ref().map(String::as_str)), "*[:1, :1]");
                    }
                }
            });
        }
    });
    let mut client = cluster.client(1);
    client.converse(
        "XLEN jobs -> :3000\n XPENDING jobs g -> *[:0...\n DEL done -> :1\n XTRIM jobs MAXLEN 0 -> :3000",
    );
    let parts =
        || cluster.nodes[0].admin().backup().flat_map(Result::unwrap).filter(|it| it.key.len() == 16).count();
    eventually("the parts are collected", || parts() == 0);
}

#[test]
fn a_typed_stream_is_redis_s_stream() {
    let cluster = Cluster::start(2);
    let (node, mut client, moves) = (&cluster.nodes[0], cluster.client(1), Stream::<Move>::new("moves"));
    let lift = Move { container: "007".into(), tier: 3, reefer: None, path: vec![1, 2] };
    let (stream, item) = (moves.clone(), lift.clone());
    let first = node.atomically(move |tx| stream.add(tx, &item)).unwrap();
    let fields = strings(&client.ask("XRANGE moves - +"));
    assert_eq!(fields, [&first.to_string(), "container", "007", "tier", "3", "path", "[1,2]"]);

    let cranes = moves.group("cranes");
    let take = |limit| {
        let cranes = cranes.clone();
        node.transaction().run_async(move |tx| cranes.take(tx, "north", limit))
    };
    assert_eq!(take(5).wait().unwrap(), [(first, lift.clone())]);
    let waiting = take(5);
    await_waiters(&cluster, 1);
    let second = id(&client.ask("XADD moves * tier 3 path [1,2] container 007 reefer true"));
    assert_eq!(waiting.wait().unwrap(), [(second, Move { reefer: Some(true), ..lift })]);

    // An entry that does not fit is named, and stays undelivered.
    let misfit = id(&client.ask("XADD moves * container A tier 300 path []"));
    let error = take(1).wait().unwrap_err().to_string();
    assert!(error.contains(&misfit.to_string()) && error.contains("tier"), "{error}");
    client.converse(&format!("XPENDING moves cranes -> *[:2...\n XACK moves cranes {first} -> :1"));
    let finish = move |tx: &mut harbor::Tx| {
        assert_eq!(cranes.claim(tx, "south", Duration::from_secs(3600), 9)?, []);
        let claimed = cranes.claim(tx, "south", Duration::ZERO, 9)?;
        assert!(
            cranes
                .pending(tx, .., 9)?
                .iter()
                .map(|it| (&it.consumer[..], it.deliveries))
                .eq([(&b"south"[..], 2)])
        );
        assert_eq!((moves.remove(tx, [misfit])?, moves.trim_before(tx, second)?, moves.len(tx)?), (1, 1, 1));
        cranes.acknowledge(tx, claimed.into_iter().map(|(id, _)| id))
    };
    assert_eq!(node.atomically(finish).unwrap(), 1);

    client.converse("XADD numbers 1 value 7 -> \"1-0\"");
    let numbers = Stream::<u32>::new("numbers");
    let all = node.atomically(move |tx| numbers.add(tx, &8).and(numbers.range_rev(tx, .., 9))).unwrap();
    assert!(all.iter().map(|it| it.1).eq([8, 7]));
    assert_eq!(strings(&client.ask("XREVRANGE numbers + - COUNT 1"))[1..], ["value", "8"]);
}

#[test]
fn a_copy_that_follows_the_feed_has_the_same_entries() {
    let cluster = Cluster::start(2);
    let (node, mut client) = (&cluster.nodes[0], cluster.client(1));
    let add = |options: &str, count| vec![format!("XADD s {options}* job {:0>100}", 7); count];
    client.pipeline(&add("", 400));
    node.admin().watch("s").unwrap();
    let snapshot = node.snapshot_of("s").unwrap();
    let commits = node.changes("s", snapshot.position());
    let changes = snapshot.flat_map(Result::unwrap).chain(commits.flat_map(|commit| commit.unwrap().changes));

    (add("MAXLEN 300 ", 200).iter()).for_each(|line| drop(client.ask(line)));
    let ids = Vec::from_iter(strings(&client.ask("XRANGE s - +")).into_iter().step_by(3));
    client.exec(&[
        "XGROUP CREATE s g 0",
        "XREADGROUP GROUP g c STREAMS s >",
        &format!("XDEL s {} {}", ids[150], ids[299]),
    ]);
    client.exec(&[&format!("XTRIM s MINID {}", ids[120]), "XADD s * a 1"]);
    client.ask("SET stop 1");

    let mut copy = BTreeSet::<StreamId>::new();
    for change in changes.take_while(|change| change.key() != Some(b"stop")) {
        let Change::Edited { edits, .. } = change else { panic!("{change:?}") };
        for edit in edits {
            match edit {
                Edit::Put { key: AnyKey::Text(id), .. } => assert!(copy.insert(id.parse().unwrap())),
                Edit::Remove { key: AnyKey::Text(id) } => assert!(copy.remove(&id.parse().unwrap())),
                Edit::Splice { removed, .. } => (0..removed).for_each(|_| _ = copy.pop_first()),
                other => panic!("{other:?}"),
            }
        }
    }
    let left = strings(&client.ask("XRANGE s - +")).into_iter().step_by(3);
    assert!(copy.len() == 179 && copy.iter().map(StreamId::to_string).eq(left));
}

#[test]
fn an_entry_may_fill_an_object_and_no_more() {
    let cluster = Cluster::start(1);
    let (mut client, large) = (cluster.client(0), "x".repeat((1 << 20) - 400));
    (1..=3).for_each(|time| {
        assert_eq!(client.ask(&format!("XADD s {time} a {large}")), format!("\"{time}-0\""))
    });
    assert!(client.ask(&format!("XADD s * a {large} b {large}")).contains("size limit"));
    assert_eq!(strings(&client.ask("XRANGE s - +")).iter().filter(|it| **it == large).count(), 3);
}
