//! Lists and hashes that are too large for one object, or for one transaction.

use crate::client::{Client, number, strings};
use crate::cluster::{Cluster, eventually};
use crate::security::users;
use crate::tools::RealRedis;
use fastrand::Rng;
use harbor_core::Rare;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

/// Each item, or field, is its number. It, or its value, is padded to so many bytes.
fn fill(client: &mut Client, key: &str, numbers: Range<usize>, bytes: usize) {
    for some in Vec::from_iter(numbers).chunks(1000) {
        let is_list = key.starts_with("list");
        let mut words = vec![if is_list { "RPUSH" } else { "HSET" }.to_owned(), key.into()];
        for number in some {
            words.extend(
                (!is_list).then(|| number.to_string()).into_iter().chain([format!("{number:0bytes$}")]),
            );
        }
        assert!(client.call(&words).starts_with(':'));
    }
}

/// Only a backup shows them.
fn parts(cluster: &Cluster) -> usize {
    cluster.nodes[0].admin().backup().flat_map(Result::unwrap).filter(|entry| entry.hidden).count()
}

#[test]
fn random_commands_give_what_they_do_in_redis() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(3);
    let (mut theirs, mut ours) = (Client::connect(redis.address), [0, 1, 2].map(|node| cluster.client(node)));
    let mut rng = Rng::with_seed(std::env::var("HARBOR_SEED").map_or(1, |seed| seed.parse().unwrap()));
    for step in 0..400 {
        let most = if step / 100 % 2 == 0 { [100, 10] } else { [10, 200] };
        let mut word = |template: &str| match template {
            "L" | "H" => format!("{template}{}", rng.u8(..2)),
            "I" => (rng.i32(-2000..2000) >> rng.u8(..10)).to_string(),
            "V" => format!("{:0100}", rng.u8(..50)),
            "F" => rng.u16(..600).to_string(),
            "VS" => {
                Vec::from_iter((0..=rng.usize(..most[0])).map(|_| format!("{:0100}", rng.u8(..50)))).join(" ")
            }
            "PAIRS" => {
                Vec::from_iter((0..=rng.usize(..most[0])).map(|_| format!("{} {:050}", rng.u16(..600), step)))
                    .join(" ")
            }
            "FS" => Vec::from_iter((0..=rng.usize(..most[1])).map(|_| rng.u16(..600).to_string())).join(" "),
            "N" => rng.usize(..most[1]).to_string(),
            "E" => ["left", "right"][rng.usize(..2)].into(),
            literal => literal.into(),
        };
        let templates = "lpush L VS; rpush L VS; lpop L N; rpop L N; lrange L I I; lindex L I; lset L I V; lrem L I V; \
            linsert L before V V; linsert L after V x; lmove L L E E; lpos L V rank -2 count N; lpos L V maxlen N; llen L; \
            ltrim L 3 -4; hset H PAIRS; hdel H FS; hmget H FS; hlen H; hsetnx H F 1; hincrby H F I; hexists H F; \
            ltrim L I I; copy L L replace; copy H H replace; rename L L; rename H H; lrange L 0 -1";
        let lines = templates.split("; ").take(if step % 50 == 49 { usize::MAX } else { 22 });
        let lines =
            Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(' ').map(&mut word)).join(" ")));
        let replies = std::iter::zip(ours[step % 3].pipeline(&lines), theirs.pipeline(&lines));
        for (line, (ours, theirs)) in lines.iter().zip(replies) {
            assert!(ours == theirs, "step {step}: {line:.80} gave {ours:.200}, and in Redis {theirs:.200}");
        }
    }
    for key in ["H0", "H1"] {
        let pairs = |client: &mut Client| {
            BTreeSet::from_iter(strings(&client.call(&["HGETALL", key])).chunks(2).map(Vec::from))
        };
        assert_eq!(pairs(&mut ours[0]), pairs(&mut theirs));
    }
}

#[test]
fn a_list_that_no_transaction_could_read_is_renamed_trimmed_and_deleted() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    fill(&mut client, "list", 0..90_000, 900);
    assert!(parts(&cluster) > 10_000);
    client.converse(
        "LRANGE list 0 -1       -> -ERR...
         COPY list copy         -> -ERR...
         RENAME list list2      -> +OK
         LLEN list2             -> :90000
         DBSIZE                 -> :1
         SCAN 0 COUNT 100000    -> *[...
         KEYS *                 -> *[\"list2\"]",
    );
    assert_eq!(number(&client.ask("LINDEX list2 45678")), 45_678);
    client.converse("LTRIM list2 60000 60999 -> +OK \n LLEN list2 -> :1000");
    eventually("what was trimmed is gone", || parts(&cluster) < 500);
    assert!(strings(&client.ask("LRANGE list2 0 -1")).iter().map(|item| number(item)).eq(60_000..61_000));
    client.converse("DEL list2 -> :1");
    eventually("all is gone", || parts(&cluster) == 0);
}

#[test]
fn every_way_of_losing_a_key_frees_its_parts() {
    let cluster = Cluster::start(3);
    let mut client = cluster.client(1);
    for key in ["set", "renamed-over", "copied-over", "expired", "expired-at-once", "kept"] {
        fill(&mut client, key, 0..500, 100);
    }
    let one = parts(&cluster) / 6;
    client.converse(
        "SET set plain                   -> +OK
         COPY set copied-over REPLACE    -> :1
         RENAME set renamed-over         -> +OK
         PEXPIRE expired 1               -> :1
         PEXPIRE expired-at-once -1      -> :1",
    );
    // One that a script makes and takes back, one that it makes and deletes, and a deletion that it takes back.
    let grow = "for n = 1, 500 do redis.call('rpush', 'brief', string.rep('x', 100)) end ";
    assert!(
        client.call(&["EVAL", &format!("{grow} redis.call('del', 'kept') error()"), "0"]).starts_with('-')
    );
    assert_eq!(client.call(&["EVAL", &format!("{grow} return redis.call('del', 'brief')"), "0"]), ":1");
    eventually("one hash is left", || parts(&cluster) < one * 3 / 2);
    assert_eq!(strings(&client.ask("HGETALL kept")).len(), 1000);
    client.converse("FLUSHALL -> +OK");
    eventually("all is gone", || parts(&cluster) == 0);
}

/// Each of its steps waits among all who drop a collection, so with a step for every few it would fall behind for good.
#[test]
fn the_collector_frees_many_collections_in_a_step_but_also_parts_of_the_largest_size() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    (0..1000).for_each(|number| fill(&mut client, &format!("hash{number}"), 0..130, 16));
    let commits = || cluster.nodes[0].internal().counters().committed;
    let before = commits();
    client.converse("FLUSHALL -> +OK");
    eventually("all is gone", || parts(&cluster) == 0);
    assert!(commits() - before < 100, "{} transactions", commits() - before);

    (0..120).for_each(|_| assert!(client.call(&["RPUSH", "list", &"x".repeat(1_000_000)]).starts_with(':')));
    client.converse("DEL list -> :1");
    eventually("all is gone", || parts(&cluster) == 0);
}

/// Each trip asks for all the objects so far, so one for each split would take minutes for the largest.
#[test]
fn a_command_that_makes_a_large_one_takes_few_trips() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let members = (0..20_000).map(|number| number.to_string());
    let words = Vec::from_iter(["SADD".into(), "set".into()].into_iter().chain(members));
    assert_eq!(client.call(&words), ":20000");
    client.converse("ZUNIONSTORE sorted 1 set -> :20000");
    let trips = cluster.nodes[0].internal().counters().times(Rare::BodyAsksForMoreObjects);
    assert!(trips < 20, "{trips} trips");
    client
        .converse("SCARD set -> :20000 \n ZRANK sorted 9999 -> :19999 \n ZINTERCARD 2 set sorted -> :20000");
}

#[test]
fn a_watcher_sees_any_write_within_even_if_it_may_only_read() {
    let cluster = Cluster::start_with(3, |config, _| config.users = users());
    let [mut writer, mut watcher, mut viewer] = [0, 1, 2].map(|node| cluster.client(node));
    [&mut writer, &mut watcher].into_iter().for_each(|client| client.converse("AUTH default-secret -> +OK"));
    viewer.converse("AUTH viewer viewer-secret -> +OK");
    fill(&mut writer, "hash", 0..2000, 10);
    fill(&mut writer, "list", 0..2000, 10);
    let queue = harbor::Queue::<String>::new("list");
    for client in [&mut watcher, &mut viewer] {
        for (change, is_write) in [
            ("HSET hash 7 x", true),
            ("HSET hash 7 x", true),
            ("HDEL hash missing", false),
            ("LSET list 1000 x", true),
            ("RPUSH list x", true),
            ("LRANGE list 500 505", false),
            ("by the library", true),
        ] {
            client.converse("WATCH hash list -> +OK");
            if change == "by the library" {
                let queue = queue.clone();
                cluster.nodes[0].atomically(move |tx| queue.push_back(tx, &"Aurora".into())).unwrap();
            } else {
                assert!(!writer.ask(change).starts_with('-'));
            }
            assert_eq!(client.exec(&["HLEN hash"]), if is_write { "*-1" } else { "*[:2000]" }, "{change}");
            // After a failure, the next loop holds its keys.
            client.pipeline(&["WATCH hash list", "MULTI", "EXEC"]);
        }
    }
    viewer.converse("LINDEX list -1 -> \"Aurora\" \n HGET hash 7 -> \"x\" \n HSET hash 7 y -> -NOPERM...");
}

#[test]
fn a_block_may_touch_the_same_parts_any_number_of_times() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    fill(&mut client, "list", 0..2000, 10);
    assert!(client.exec(&["LPUSH list x"; 12_000]).ends_with(":14000]"));
}

#[test]
fn a_full_cluster_lets_them_shrink_and_go() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.memory_limit_mb = Some(2));
    let mut client = cluster.client(0);
    fill(&mut client, "list", 0..10_000, 100);
    fill(&mut client, "hash", 0..5000, 100);
    let mut ballast = (0..).map(|number| format!("SETRANGE ballast{number} 1000000 x"));
    eventually("it is full", || client.ask(&ballast.next().unwrap()).starts_with("-OOM"));
    client.converse("RPUSH list x -> -OOM... \n HSET hash new x -> -OOM...");
    for number in 0..300 {
        client.converse(&format!("HDEL hash {number} -> :1 \n LPOP list -> \"{number:0100}\""));
    }
    client.converse("LTRIM list 5 3000 -> +OK \n DEL hash -> :1 \n DEL list -> :1");
    eventually("all is gone", || parts(&cluster) == 0);
}

#[test]
fn a_full_cluster_takes_what_first_grows_a_collection_beyond_its_root_and_then_shrinks_it() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.memory_limit_mb = Some(2));
    let mut client = cluster.client(0);
    fill(&mut client, "hash", 0..128, 100);
    fill(&mut client, "list", 0..70, 100);
    let mut ballast = (0..).map(|number| format!("SETRANGE ballast{number} 1000000 x"));
    eventually("it is full", || client.ask(&ballast.next().unwrap()).starts_with("-OOM"));
    client.converse("HSET hash new x -> -OOM... \n HSET hash new x 1 y -> :1 \n HLEN hash -> :129");
    assert_eq!(client.exec(&["HSET hash newer x", "HSET hash 2 y"]), "*[:1, :0]");
    let push = format!("RPUSH list {}", "x".repeat(5000));
    assert_eq!(client.exec(&[&push, "LSET list -1 x", "LSET list 0 x"]), "*[:71, +OK, +OK]");
}

#[test]
fn reads_run_on_snapshots_once_the_node_knows_the_way() {
    let cluster = Cluster::start(3);
    let (mut writer, mut reader) = (cluster.client(0), cluster.client(1));
    fill(&mut writer, "hash", 0..20_000, 10);
    fill(&mut writer, "list", 0..20_000, 10);
    let snapshots = || cluster.nodes[1].internal().counters().snapshot_commits;
    for command in
        ["HGET hash 7", "HMGET hash 7 8 9", "HLEN hash", "LLEN list", "LRANGE list 0 9", "LINDEX list -1"]
    {
        let (first, before) = (reader.ask(command), snapshots());
        (0..10).for_each(|_| assert_eq!(reader.ask(command), first));
        assert!(snapshots() >= before + 10, "{command} took turns");
    }
}

#[test]
fn a_scan_finds_each_field_that_stays_and_samples_are_fair() {
    let cluster = Cluster::start(3);
    let mut clients = [0, 1, 2].map(|node| cluster.client(node));
    fill(&mut clients[0], "hash", 0..5000, 10);
    let (mut cursor, mut found, mut pages) = ("0".to_owned(), Vec::new(), 0);
    while pages == 0 || cursor != "0" {
        let page = strings(&clients[pages % 3].ask(&format!("HSCAN hash {cursor} COUNT 100")));
        found.extend(page[1..].iter().step_by(2).map(|field| number(field)).filter(|&field| field < 5000));
        (cursor, pages) = (page[0].clone(), pages + 1);
        fill(&mut clients[0], "hash", 5000 + 50 * pages..5050 + 50 * pages, 10);
    }
    found.sort_unstable();
    assert!(found.into_iter().eq(0..5000) && pages > 50);

    fill(&mut clients[0], "hash2", 0..400, 10);
    let mut draw = |count: i32| strings(&clients[1].ask(&format!("HRANDFIELD hash2 {count}")));
    assert_eq!([20, 100, 999].map(|count| BTreeSet::from_iter(draw(count)).len()), [20, 100, 400]);
    assert_eq!(draw(-999).len(), 999);
    assert_eq!(BTreeSet::from_iter((0..400).flat_map(|_| draw(25))).len(), 400);
}

#[test]
fn what_a_node_remembers_of_lists_puts_no_command_over_a_limit() {
    let cluster = Cluster::start(1);
    let (mut client, item) = (cluster.client(0), "x".repeat(900_000));
    let keys = Vec::from_iter((0..40).map(|number| format!("list{number}")));
    for key in &keys {
        assert_eq!([client.call(&["RPUSH", key, &item, &item]), client.call(&["LLEN", key])], [":2", ":2"]);
    }
    assert_eq!(client.ask(&format!("EXISTS {}", keys.join(" "))), ":40");
}

#[test]
fn a_search_of_a_list_reads_little_beyond_what_it_finds() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    // Small items first, which say nothing of those that follow.
    fill(&mut client, "list", 0..160, 1);
    (0..8).for_each(|round| fill(&mut client, "list", 1000 + 10 * round..1010 + 10 * round, 60_000));
    (0..70).for_each(|_| drop(client.call(&["RPUSH", "list", &"x".repeat(1_000_000)])));
    let wanted = format!("{:060000}", 1005);
    assert_eq!(client.call(&["LPOS", "list", &wanted]), ":165");
    assert_eq!(client.call(&["LREM", "list", "1", &wanted]), ":1");
}

#[test]
fn a_collection_can_be_emptied_under_a_key_too_long_to_hold_its_last_item() {
    let cluster = Cluster::start(1);
    let (mut client, item, key) = (cluster.client(0), "v".repeat((1 << 20) - 330), "k".repeat(400));
    for pops in [["LPOP", "LPOP"], ["LPOP", "RPOP"], ["RPOP", "LPOP"], ["RPOP", "RPOP"]] {
        client.call(&["RPUSH", "list", &item, &item]);
        client.call(&["RENAME", "list", &key]);
        for (pop, left) in pops.into_iter().zip([":1", ":0"]) {
            assert_eq!(client.call(&[pop, &key]).len(), item.len() + 2);
            assert_eq!(client.call(&["LLEN", &key]), left);
        }
    }
    client.call(&["HSET", "hash", "a", &item, "b", &item]);
    client.call(&["RENAME", "hash", &key]);
    client.converse(&format!(
        "HDEL {key} a -> :1\nHLEN {key} -> :1\nHRANDFIELD {key} -> \"b\"\nHDEL {key} b -> :1\nDBSIZE -> :0"
    ));
    assert_eq!(parts(&cluster), 0);
}

#[test]
fn members_of_a_sorted_set_may_differ_only_at_their_ends() {
    let cluster = Cluster::start(1);
    let (mut client, mut rng, mut model) = (cluster.client(0), Rng::with_seed(1), BTreeSet::new());
    let prefix = "j".repeat(140_000);
    client.ask("ZADD set 1 a 1 z");
    for _ in 0..150 {
        let end = format!("{:02}", rng.u8(..30));
        let member = format!("{prefix}{end}");
        if rng.u8(..3) == 0 {
            assert_eq!(number(&client.call(&["ZREM", "set", &member])), i64::from(model.remove(&end)));
        } else {
            assert_eq!(
                number(&client.call(&["ZADD", "set", "1", &member])),
                i64::from(model.insert(end.clone()))
            );
            assert_eq!(number(&client.call(&["ZRANK", "set", &member])), model.range(..=end).count() as i64);
        }
    }
    let members = strings(&client.ask("ZRANGE set 1 -2"));
    assert_eq!(Vec::from_iter(members.iter().map(|member| &member[prefix.len()..])), Vec::from_iter(&model));
}

#[test]
fn random_members_come_evenly_after_most_were_scanned_and_removed() {
    let cluster = Cluster::start(1);
    let (mut client, mut cursor) = (cluster.client(0), "0".to_owned());
    client.ask(&format!("SADD set {}", Vec::from_iter((0..20_000).map(|n| format!("member:{n}"))).join(" ")));
    while number(&client.ask("SCARD set")) > 2000 {
        let mut page = strings(&client.ask(&format!("SSCAN set {cursor} COUNT 100")));
        cursor = page.remove(0);
        client.ask(&format!("SREM set {}", page.join(" ")));
    }
    // Even draws would give about 1,250.
    let different = BTreeSet::from_iter(client.pipeline(&["SRANDMEMBER set"; 2000])).len();
    assert!(different > 900, "only {different} different members");
}

/// The turn of a `WATCH` loop leaves each collection overfull, with no room for such a name.
#[test]
fn a_collection_whose_split_was_put_off_can_have_as_long_a_name_as_any() {
    let cluster = Cluster::start(1);
    let (mut client, mut rival) = (cluster.client(0), cluster.client(0));
    let kinds = [("RPUSH", "LLEN"), ("SADD", "SCARD"), ("HSET", "HLEN"), ("ZADD", "ZCARD")];
    for (number, (add, count)) in kinds.into_iter().enumerate() {
        let items = (0..120).map(|n| match add {
            "RPUSH" | "SADD" => format!("{n:01000}"),
            "HSET" => format!("{n} {n:01000}"),
            _ => format!("{n} {n:0500}"),
        });
        client.ask("WATCH berths");
        rival.ask("SET berths 1");
        rival.ask("DEL berths");
        assert_eq!(client.exec(&[&format!("{add} berths 1 1")]), "*-1");
        client.ask("WATCH berths");
        assert_eq!(client.exec(&[&format!("{add} berths {}", Vec::from_iter(items).join(" "))]), "*[:120]");
        client.ask("EXPIRE berths 10000");
        let [copy, moved] = ["c", "m"].map(|letter| format!("{number}{}", letter.repeat(950_000)));
        assert_eq!(client.call(&["COPY", "berths", &copy]), ":1", "{add}");
        assert_eq!(client.call(&["RENAME", "berths", &moved]), "+OK", "{add}");
        for key in [&copy, &moved] {
            assert_eq!(client.call(&[count, key]), ":120");
            assert!(client.call(&["TTL", key]).len() > ":-1".len());
            assert_eq!(client.call(&["DEL", key]), ":1");
        }
    }
    eventually("all is gone", || parts(&cluster) == 0);
}

/// Whether a script, which returns the field 7 of a large hash, is answered while a writer holds that.
fn is_answered_beside_a_writer(script: &'static str) -> bool {
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(600_000.0));
    let mut client = cluster.client(0);
    fill(&mut client, "hash", 0..2000, 10);
    client.call(&["SCRIPT", "LOAD", script]);
    let ((tell, told), gate) = (mpsc::channel(), Arc::new(RwLock::new(())));
    let (closed, has_begun, for_body) = (gate.write().unwrap(), tell.clone(), gate.clone());
    let body = move |_: &mut harbor::Tx| Ok((has_begun.send(()).is_ok(), for_body.read().is_ok()));
    let writer = cluster.nodes[0].transaction().writes(["hash"]).run_async(body);
    told.recv().unwrap();
    client.converse("HGET hash 7 -> \"0000000007\"");
    let reader = std::thread::spawn(move || (client.call(&["EVAL_RO", script, "1", "hash"]), tell.send(())));
    let answered = told.recv_timeout(Duration::from_secs(5));
    drop(closed);
    writer.wait().unwrap();
    assert_eq!(reader.join().unwrap().0, "\"0000000007\"");
    answered.is_ok()
}

#[test]
fn a_script_that_reads_a_large_hash_waits_for_no_writer() {
    assert!(is_answered_beside_a_writer("return redis.call('hget', KEYS[1], '7')"));
    assert!(is_answered_beside_a_writer(
        "for i = 1, 8 do redis.call('hget', KEYS[1], i * 100) end redis.call('hlen', KEYS[1]) \
        redis.call('hscan', KEYS[1], 0) return redis.call('hmget', KEYS[1], 7, 70, 700)[1]"
    ));
}

#[test]
fn a_script_that_reads_thousands_of_fields_one_by_one_waits_for_no_writer() {
    let script =
        "for i = 1, 2000 do redis.call('hget', KEYS[1], i) end return redis.call('hget', KEYS[1], '7')";
    assert!(is_answered_beside_a_writer(script), "it waits for the writer");
}

#[test]
fn names_with_one_checksum_may_differ_only_at_their_ends() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    // The two words have one CRC, by which names are ordered first.
    let [a, b] = ["plumless", "buckeroo"].map(|end| "p".repeat(140_000) + end);
    assert_eq!(client.call(&["HSET", "hash", &a, "1", &b, "2"]), ":2");
    assert_eq!(client.call(&["HMGET", "hash", &b, &a]), "*[\"2\", \"1\"]");
    assert_eq!(client.call(&["SADD", "set", &a, &b]), ":2");
    assert_eq!(client.call(&["SREM", "set", &a]), ":1");
    assert_eq!(client.call(&["SMISMEMBER", "set", &a, &b]), "*[:0, :1]");
}

#[test]
fn a_hash_can_be_scanned_though_all_its_names_have_one_checksum() {
    let cluster = Cluster::start(1);
    let (mut client, value) = (cluster.client(0), "x".repeat(1_000_000));
    for number in 0..70 {
        let name = String::from_iter((0..7).map(|bit| ["plumless", "buckeroo"][number >> bit & 1]));
        assert_eq!(client.call(&["HSET", "hash", &name, &value]), ":1");
    }
    let page = client.ask("HSCAN hash 0 COUNT 1");
    harbor_known_bugs::expect_failure(233, "over a size limit", || assert!(page.starts_with('*'), "{page}"));
}
