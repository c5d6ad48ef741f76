//! What the published limits allow, and what a full cluster still does.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::watch::BOUND;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

fn call(client: &mut Client, command: &str, rest: impl IntoIterator<Item = String>) -> String {
    client.call(&Vec::from_iter(command.split(' ').map(String::from).chain(rest)))
}

#[track_caller]
fn assert_is_served(reply: String) {
    assert!(!reply.starts_with('-'), "it is refused: {reply}");
}

#[test]
fn a_full_cluster_refuses_nothing_that_adds_no_data() {
    let (_cluster, mut client) = full_cluster(|client| {
        assert_eq!(call(client, "SADD set", (0..5000).map(|number| number.to_string())), ":5000");
        client.converse("MSET lock 1 old 1 -> +OK");
    });
    (0..100).for_each(|number| assert_is_served(client.ask(&format!("SREM set {}", number * 50))));
    assert_is_served(client.call(&["EVAL_RO", "return redis.call('GET', KEYS[1])", "1", "lock"]));
    assert_is_served(client.call(&["EVAL", "return redis.call('DEL', KEYS[1])", "1", "lock"]));
    assert_is_served(client.ask("EXPIRE old 1000"));
    assert_is_served(client.ask("WATCH missing set"));
    client.converse(
        "UNWATCH -> +OK \n APPEND old x -> -OOM... \n SADD set new -> -OOM... \n SET new 1 -> -OOM...",
    );
    assert!(client.call(&["EVAL", "return redis.call('SET', KEYS[1], 1)", "1", "new"]).starts_with("-OOM"));
}

/// Each item is alone in its leaf.
#[test]
fn a_full_cluster_lets_large_items_be_removed_or_shrunk() {
    let item = |number: usize| format!("{number:020000}");
    let (_cluster, mut client) = full_cluster(|client| {
        assert_eq!(call(client, "RPUSH jobs", (0..30).map(item)), ":30");
    });
    assert_eq!(call(&mut client, "LREM jobs 1", [item(15)]), ":1");
    assert_eq!(call(&mut client, "LSET jobs 10", ["x".repeat(1000)]), "+OK");
    assert!(call(&mut client, "LSET jobs 20", ["x".repeat(30_000)]).starts_with("-OOM"));
    client.converse("LLEN jobs -> :29");
}

/// In each command, `#` stands for the number of the attempt.
#[test]
fn a_watch_loop_keeps_its_turn_in_a_full_cluster() {
    assert_bounded_when_full([&["INCR", "b"], &["EVAL_RO", "return #", "0"], &["WATCH", "k#"]]);
}

#[test]
fn a_watch_loop_keeps_its_bound_though_a_command_is_refused_for_memory() {
    let script = "redis.call('INCR', 'b') return redis.call('SET', 'new', 1)";
    assert_bounded_when_full([&["SET", "new", "1"], &["COPY", "hot", "new"], &["EVAL", script, "0"]]);
}

/// A failed `EXEC` earns the turn. What is refused leaves no trace in it, and takes no neighbour with it.
#[test]
fn a_turn_goes_on_without_the_writes_that_were_refused() {
    let (_cluster, mut client) = full_cluster(|client| client.converse("MSET hot 100 b 100 -> +OK"));
    client.converse("WATCH hot -> +OK\nINCR hot -> :101");
    assert_eq!(client.exec(&["INCR hot", "INCR b"]), "*-1");
    client.converse("WATCH hot -> +OK");
    let replies = client.pipeline(&["INCR b", "APPEND b 0000", "APPEND hot 0000", "INCR b"]);
    assert_eq!(Vec::from_iter(replies.iter().map(|reply| &reply[..4])), [":101", "-OOM", "-OOM", ":102"]);
    assert_ne!(client.exec(&["INCR hot"]), "*-1");
    client.converse("INCR hot -> :103\nINCR b -> :103");
}

/// For loops that send one of these commands before each `MULTI`, beside a busy writer.
fn assert_bounded_when_full(commands: [&[&str]; 3]) {
    let (cluster, _) = full_cluster(|client| client.converse("MSET hot 1000000000 b 100 -> +OK"));
    let (mut writer, is_over) = (cluster.client(0), AtomicBool::new(false));
    let failures = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                writer.ask("INCR hot");
            }
        });
        scopeguard::defer!(is_over.store(true, SeqCst));
        commands.map(|command| {
            let mut client = cluster.client(0);
            let fails = |attempt: &usize| {
                let words =
                    Vec::from_iter(command.iter().map(|word| word.replace('#', &attempt.to_string())));
                client.ask("WATCH hot");
                client.call(&Vec::from_iter(words.iter().map(String::as_str)));
                std::thread::sleep(std::time::Duration::from_millis(50));
                client.exec(&["INCR hot"]) == "*-1"
            };
            (0..=BOUND).take_while(fails).count()
        })
    });
    assert!(failures.iter().all(|&failures| failures <= BOUND), "it lost {failures:?} times");
}

fn full_cluster(set_up: impl FnOnce(&mut Client)) -> (Cluster, Client) {
    let cluster = Cluster::start_with(1, |config, _| config.settings.memory_limit_mb = Some(2));
    let mut client = cluster.client(0);
    set_up(&mut client);
    let mut ballast = (0..).map(|number| format!("SETRANGE ballast{number} 1000000 x"));
    eventually("it is full", || client.ask(&ballast.next().unwrap()).starts_with("-OOM"));
    (cluster, client)
}

#[test]
fn a_full_cluster_runs_every_script_and_keeps_only_so_many() {
    let (_cluster, mut client) = full_cluster(|_| {});
    let script = |number, code| format!("{code} -- {number} {}", "x".repeat(100_000));
    // One that is refused uses up nothing.
    for number in 0..60 {
        let reply = client.call(&["EVAL", &script(number, "redis.call('SET', 'new', 1)"), "0"]);
        assert!(reply.starts_with("-OOM"), "{reply}");
    }
    for number in 0..60 {
        let source = script(number, "return 1");
        assert_eq!(client.call(&["EVAL", &source, "0"]), ":1");
        let again = client.call(&["EVALSHA", &sha1_smol::Sha1::from(source).hexdigest(), "0"]);
        assert!(again.starts_with(if number < 41 { ":1" } else { "-NOSCRIPT" }), "{number}: {again}");
    }
    assert!(client.call(&["EVAL", &script(0, "redis.call('SET', 'new', 2)"), "0"]).starts_with("-OOM"));
    assert_eq!(client.call(&["EVAL", &script(0, "return redis.call('DEL', 'ballast0')"), "0"]), ":1");
}

/// Each of these could be repeated for ever.
#[test]
fn bookkeeping_does_not_turn_into_data_in_a_full_cluster() {
    let (_cluster, mut client) = full_cluster(|client| {
        client.converse("MSET old 1 other 1 -> +OK");
        assert_eq!(call(client, "SADD set", (0..5000).map(|number| number.to_string())), ":5000");
        assert_eq!(call(client, "RPUSH list", (0..5000).map(|number| number.to_string())), ":5000");
    });
    client.converse("EXPIRE old 1000 -> :1 \n SET old 1234 -> -OOM... \n SET old 2 -> +OK");
    client.converse("EXPIRE old 1000 -> :1 \n RENAME old new -> +OK \n PERSIST new -> :1");
    client.converse("WATCH missing -> +OK \n UNWATCH -> +OK \n SET missing 1 -> -OOM...");
    (0..400).for_each(|_| assert_is_served(client.ask("LPOP list 10")));
    client.converse("DEL set -> :1 \n DEL list -> :1");
}

#[test]
fn the_oldest_part_of_a_large_sorted_set_can_be_trimmed() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    // In the order of their entries by name, which loads quickest. Every fifth is old, and has such a leaf to itself.
    let mut names = Vec::from_iter((0..50_000).map(|number| format!("{number:0250}")));
    names.sort_by_cached_key(|name| crc32fast::hash(name.as_bytes()));
    let scores = (0..).map(|place| if place % 5 == 0 { place - 50_000 } else { place });
    let words = Vec::from_iter(scores.zip(names).flat_map(|(score, name)| [score.to_string(), name]));
    for some in words.chunks(200) {
        assert_eq!(call(&mut client, "ZADD window", some.to_vec()), ":100");
    }
    assert_is_served(client.ask("ZREMRANGEBYSCORE window -inf 0"));
}

/// Of many members, and of a few large ones.
#[test]
fn a_sorted_set_can_be_trimmed_by_more_than_a_transaction_may_read() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    for (members, bytes) in [(400, 100_000), (200, 200_000)] {
        for number in 0..=members {
            let words = [number.to_string(), format!("{number}{}", "x".repeat(bytes))];
            assert_eq!(call(&mut client, "ZADD window", words), ":1");
        }
        client.converse(&format!("ZREMRANGEBYRANK window 0 -2 -> :{members} \n ZCARD window -> :1"));
        client.converse("DEL window -> :1");
    }
}

/// Its names stay for a while, and no command may show them.
#[test]
fn a_range_of_any_size_is_removed_from_a_sorted_set() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let name = |number: usize| format!("{number:03000}");
    for some in Vec::from_iter(0..6000).chunks(50) {
        let words = some.iter().flat_map(|&number| [number.to_string(), name(number)]);
        assert_eq!(call(&mut client, "ZADD window", words), ":50");
    }
    client.converse("EXPIRE window 1000 -> :1 \n ZREMRANGEBYRANK window 1000 3999 -> :3000");
    client.converse("ZREMRANGEBYSCORE window -inf (5999 -> :2999 \n ZCARD window -> :1");
    let mut ask = |command: &str, number| call(&mut client, command, [name(number)]);
    assert_eq!(ask("ZSCORE window", 2000), ask("ZSCORE missing", 2000));
    assert_eq!(ask("ZREM window", 2000), ":0");
    assert_eq!([ask("ZADD window 2001", 2001), ask("ZADD window NX 7", 2002)], [":1", ":1"]);
    assert_eq!([ask("ZRANK window", 2002), ask("ZRANK window", 2001)], [":0", ":1"]);
    client.converse("ZCARD window -> :3 \n COPY window copy -> :1 \n ZCARD copy -> :3 \n PERSIST copy -> :1");
    // The copy has no stale names, which nobody would collect. So one short page has all of it.
    let scans = ["ZSCAN window 0 COUNT 10000", "ZSCAN copy 0 COUNT 10"];
    for command in scans.into_iter().chain(["ZRANDMEMBER window 10", "ZRANGE copy 0 -1"]) {
        assert_eq!(client.ask(command).len() / 3000, 3, "{command}");
    }
    assert_eq!(call(&mut client, "ZREM window", [2001, 2002, 5999].map(name)), ":3");
    client.converse("EXISTS window -> :0");
}

#[test]
fn a_sorted_set_of_many_members_is_stored_and_copied_after_a_long_trim() {
    // It tests sizes. On a busy machine, a build for tests takes about the usual time limit.
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(20_000.0));
    let mut client = cluster.client(0);
    for piece in 0..120 {
        let numbers = piece * 4000..(piece + 1) * 4000;
        let words = numbers.flat_map(|number: usize| [number.to_string(), format!("{number:07}")]);
        assert_eq!(call(&mut client, &format!("ZADD {piece}"), words), ":4000");
    }
    assert_eq!(
        call(&mut client, "ZUNIONSTORE window 120", (0..120).map(|piece| piece.to_string())),
        ":480000"
    );
    client.converse("ZREMRANGEBYRANK window 0 999 -> :1000 \n COPY window copy -> :1");
    client.converse("ZRANGESTORE copy window 0 -1 -> :479000 \n ZRANK copy 0001007 -> :7");
}

#[test]
fn a_script_and_a_token_leave_room_for_ten_thousand_keys() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let keys = || (0..10_000).map(|number| format!("k{number}"));
    assert_is_served(call(&mut client, "ONCE token MSET", keys().flat_map(|key| [key, "1".into()])));
    let script =
        ["ONCE", "again", "EVAL", "for _, key in ipairs(KEYS) do redis.call('INCR', key) end", "10000"];
    assert_is_served(client.call(&Vec::from_iter(script.map(String::from).into_iter().chain(keys()))));
    let more = keys().chain(["more".into()]).flat_map(|key| [key, "1".into()]);
    assert!(call(&mut client, "ONCE third MSET", more).contains("over a size limit"));
}

#[test]
fn the_largest_item_fits_in_every_kind_of_collection() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let item = || "x".repeat((1 << 20) - 320 - 1);
    assert_is_served(call(&mut client, "RPUSH l", [item()]));
    assert_is_served(call(&mut client, "SADD s", [item()]));
    assert_is_served(call(&mut client, "ZADD z 1", [item()]));
}

#[test]
fn one_command_reads_twelve_megabytes_of_small_members() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    // In the order in which they are stored, which loads quickest.
    let mut members = Vec::from_iter((0..600_000).map(|number| format!("{number:020}")));
    members.sort_by_cached_key(|member| crc32fast::hash(member.as_bytes()));
    for some in members.chunks(2000) {
        assert_eq!(call(&mut client, "SADD set", some.to_vec()), ":2000");
    }
    assert_is_served(client.ask("SMEMBERS set"));
}

/// With their framing, the copy's are more than 16 MiB. And the reply has more items than fit in 64 MiB of memory.
#[test]
fn one_command_copies_fifteen_megabytes_of_small_items_and_another_reads_thirty() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let push_half = |client: &mut Client| {
        (0..300).for_each(|_| assert_is_served(call(client, "RPUSH list", vec!["0123456789".into(); 5000])))
    };
    push_half(&mut client);
    client.converse("COPY list copy -> :1 \n LLEN copy -> :1500000");
    push_half(&mut client);
    assert_eq!(client.ask("LRANGE list 0 -1").matches("0123456789").count(), 3_000_000);
}

/// Neither its stamp nor its token takes room from the reply.
#[test]
fn a_token_keeps_the_largest_reply() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    for token in ["t".to_string(), "t".repeat(255)] {
        // The most that one object holds, and more.
        let one = (1 << 20) - 85 - token.len();
        for (nth, most) in [one, one + 1, 1 << 20].into_iter().enumerate() {
            let token = format!("{token}{nth}");
            let script = "return string.rep('ab', ARGV[1]):sub(1, ARGV[1])";
            let mut read =
                |bytes: usize| client.call(&["ONCE", &token, "EVAL", script, "0", &bytes.to_string()]);
            assert!(read(2 << 20).contains("size limit"));
            let reply = read(most);
            assert_is_served(reply.clone());
            assert!(reply.len() >= most && read(1) == reply, "the repeat has another reply");
        }
    }
}

/// Each member is in another leaf. With larger leaves, this would write more than a transaction may.
#[test]
fn one_command_removes_nine_thousand_scattered_members() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    let mut members = Vec::from_iter((0..180_000).map(|number| format!("{number:0100}")));
    members.sort_by_cached_key(|member| crc32fast::hash(member.as_bytes()));
    for some in members.chunks(500) {
        assert_eq!(call(&mut client, "SADD set", some.to_vec()), ":500");
    }
    assert_eq!(call(&mut client, "SREM set", members.into_iter().step_by(20)), ":9000");
}

#[test]
fn a_client_that_reads_steadily_gets_every_reply_before_its_quit() {
    let cluster = Cluster::start(1);
    let mut client = cluster.client(0);
    client.call(&["SET", "manifest", &"x".repeat(1_000_000)]);
    client.send(&["GET manifest\r\n".repeat(60), "QUIT\r\n".into()].concat().into_bytes());
    for _ in 0..60 {
        assert!(client.reply().len() > 1_000_000);
        std::thread::sleep(std::time::Duration::from_millis(250));
    }
    assert_eq!(client.reply(), "+OK");
}

#[test]
fn a_command_in_a_watch_turn_may_use_as_many_keys_as_any_other() {
    let cluster = Cluster::start(1);
    let (mut client, mut rival) = (cluster.client(0), cluster.client(0));
    let keys = |count| (0..count).map(|number| format!("k{number}"));
    for count in [10_050, 10_001, 10_000] {
        client.converse("SET k7 1 -> +OK \n WATCH hot -> +OK");
        rival.ask("INCR hot");
        assert_eq!(client.exec(&["INCR hot"]), "*-1");
        client.ask("WATCH hot");
        let reply = call(&mut client, "DEL", keys(count));
        assert_eq!(reply.contains("over a size limit"), count > 10_000, "{count} keys: {reply}");
        client.ask("UNWATCH");
        assert_eq!(client.ask("EXISTS k7") == ":1", count > 10_000);
    }
}
