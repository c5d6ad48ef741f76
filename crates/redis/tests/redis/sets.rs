//! What `against_redis.rs` cannot compare: scans of large sets and sorted sets, and members drawn at random.

use crate::client::{Client, number, strings};
use crate::cluster::Cluster;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// In the sorted set, each member's score is itself.
fn add(client: &mut Client, members: Range<usize>) {
    let list = |times| String::from_iter(members.clone().map(|member| format!(" {member}").repeat(times)));
    let replies = client.pipeline(&[format!("SADD set{}", list(1)), format!("ZADD sorted{}", list(2))]);
    assert!(replies.iter().all(|reply| reply.starts_with(':')), "{replies:?}");
}

fn numbers(reply: &str) -> Vec<usize> {
    strings(reply).iter().map(|text| number(text) as usize).collect()
}

#[test]
fn a_scan_returns_every_member_that_stays_while_others_come_and_go() {
    let cluster = Cluster::start(3);
    let mut clients = [0, 1, 2].map(|node| cluster.client(node));
    add(&mut clients[0], 0..3000);
    for (scan, remove) in [("SSCAN set", "SREM set"), ("ZSCAN sorted", "ZREM sorted")] {
        let (mut cursor, mut found, mut pages) = (0, BTreeSet::<usize>::new(), 0);
        while cursor != 0 || pages == 0 {
            let page = numbers(&clients[pages % 3].ask(&format!("{scan} {cursor} COUNT 100")));
            (cursor, pages) = (page[0], pages + 1);
            found.extend(&page[1..]);
            add(&mut clients[0], 10_000 + 20 * pages..10_020 + 20 * pages);
            let doomed = String::from_iter(
                page[1..].iter().filter(|&member| member % 2 == 0).map(|it| format!(" {it}")),
            );
            clients[1].ask(&format!("{remove} none{doomed}"));
        }
        assert!(pages > 20 && (0..3000).all(|member| found.contains(&member)), "{scan} took {pages} pages");
    }
}

#[test]
fn random_members_are_members_and_none_is_favoured() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    for size in [10, 2000] {
        add(&mut client, 0..size);
        for draw in ["SRANDMEMBER set", "ZRANDMEMBER sorted"] {
            for count in [1, 7, size / 2, size + 1] {
                let drawn = numbers(&client.ask(&format!("{draw} {count}")));
                let distinct = BTreeSet::from_iter(drawn.iter().filter(|&&member| member < size));
                assert_eq!((drawn.len(), distinct.len()), (count.min(size), count.min(size)));
            }
            let singly = client.pipeline(&vec![draw; 2000]).concat();
            for drawn in [numbers(&singly), numbers(&client.ask(&format!("{draw} -2000")))] {
                let mut tenths = BTreeMap::<usize, usize>::new();
                drawn.iter().for_each(|member| *tenths.entry(member * 10 / size).or_default() += 1);
                // 200 are expected, give or take 13.
                assert!(
                    tenths.len() == 10 && tenths.values().all(|hits| (100..300).contains(hits)),
                    "{tenths:?}"
                );
            }
        }
        let pairs = numbers(&client.ask("ZRANDMEMBER sorted -5 WITHSCORES"));
        assert!(pairs.len() == 10 && pairs.chunks(2).all(|pair| pair[0] == pair[1]));
    }
    let mut popped =
        numbers(&client.pipeline(&["SPOP set", "SPOP set 30", "SPOP set 1000", "SPOP set 1000"]).concat());
    popped.sort_unstable();
    assert_eq!((popped, client.ask("EXISTS set")), (Vec::from_iter(0..2000), ":0".into()));
}

/// The set is larger than a transaction may read.
#[test]
fn many_large_members_can_be_drawn_and_popped() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(600_000.0));
    let mut client = cluster.client(0);
    for number in 0..700 {
        assert_eq!(client.call(&["SADD", "set", &format!("{number:03}{}", "x".repeat(100_000))]), ":1");
    }
    for command in ["SRANDMEMBER", "SPOP"] {
        let reply = client.ask(&format!("{command} set 100"));
        assert!(!reply.starts_with('-'), "{reply}");
        assert_eq!(BTreeSet::from_iter(strings(&reply)).len(), 100);
    }
    client.converse("SCARD set -> :600");
}
