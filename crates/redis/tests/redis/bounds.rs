//! Commands with their longest and most repeated arguments take bounded memory, and hold nobody up.

use crate::client::{Client, encode};
use crate::cluster::{Cluster, eventually};
use harbor::{Index, Table};
use std::collections::BTreeMap;
use std::io::{BufRead, Read};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// A request has a few megabytes. Whatever multiplies two of its measures takes gigabytes, or minutes.
const LONG: usize = 100_000;
const REPEATS: usize = 30_000;
const MOST_MIB: usize = 1200;
const LONGEST_WAIT: Duration = Duration::from_secs(8);

/// `{...}` is repeated, with each number in place of `#`. `G` and `C` are the long names of a group and a consumer, `L` is
/// another, and `P` a pattern that nearly matches it at each place.
const READS: &[&str] = &[
    "XREAD STREAMS {moves} {0}",
    "XREAD STREAMS {many} {0}",
    "XREAD BLOCK 50 STREAMS {moves} {99999999999999}",
    "XREAD {COUNT 1} STREAMS moves 0",
    "EVAL_RO return(redis.call('xread',unpack(ARGV,1,7001))) 0 STREAMS {moves} {0}",
    "XRANGE many - + {COUNT 9999999}",
    "XPENDING many few - + 9999999",
    "XINFO STREAM many FULL COUNT 0",
    "XINFO GROUPS moves",
    "XINFO CONSUMERS moves G",
    "TABLE.RANGE yard BY block {EQUAL #}",
    "TABLE.RANGE yard {LIMIT 9999999}",
    "KEYS P",
    "SCAN 0 MATCH P COUNT 9999",
    "HSCAN hash 0 MATCH P COUNT 9999",
    "PUBSUB CHANNELS P",
    "PUBSUB CHANNELS",
    "PUBSUB NUMSUB L {news#}",
    "PUBSUB NUMPAT",
    "SUBSCRIBE {news#}",
    "PSUBSCRIBE {*[^#]*}",
    "UNSUBSCRIBE {news#}",
];
const WRITES: &[&str] = &[
    "XACK moves G {1-#}",
    "XACK moves few {1-1}",
    "XCLAIM moves few worker 0 {1-1} JUSTID",
    "XCLAIM many few C 0 {1-#} FORCE JUSTID",
    "XCLAIM moves few worker 0 {1-2} FORCE",
    "XAUTOCLAIM many few C 0 0 COUNT 9999999",
    "XREADGROUP GROUP fresh C STREAMS many >",
    "XREADGROUP GROUP G worker STREAMS many >",
    "XREADGROUP GROUP all worker STREAMS {moves} {0}",
    "XDEL moves {2-#}",
    "XADD moves * {# #}",
    "PUBLISH L L",
    "BLPOP {jobs} 0.05",
];

fn words(line: &str, repeats: usize) -> Vec<String> {
    let word = |word: &str, number: usize| match word {
        "G" | "C" => word.repeat(LONG),
        "L" => "a".repeat(8 * LONG),
        "P" => format!("*{}?b*", "a".repeat(1000)),
        _ => word.replace('#', &number.to_string()),
    };
    let stretches = line.split(['{', '}']).enumerate();
    let times =
        |(at, stretch)| (1..=if at % 2 == 1 { repeats } else { 1 }).map(move |number| (stretch, number));
    let stretches = stretches.flat_map(times);
    stretches
        .flat_map(|(it, number): (&str, _)| it.split_whitespace().map(move |it| word(it, number)))
        .collect()
}

/// Reads all that comes, and keeps none of it.
fn finish(client: &mut Client, words: &[String]) {
    client.send(&[encode(words), encode(&["PING", "that is all"])].concat());
    assert!(client.0.by_ref().split(b'\n').any(|line| line.unwrap() == b"that is all\r"));
}

fn populate(client: &mut Client) {
    let mut must = |line: &str| assert!(!client.call(&words(line, 1)).starts_with('-'), "{line}");
    (1..=10).for_each(|number| must(&format!("XADD moves 1-{number} note G")));
    (0..40).for_each(|number| must(&format!("HSET hash {}{number} 1", "a".repeat(8 * LONG / 4))));
    (0..20).for_each(|number| must(&format!("SET {}{number} 1", "a".repeat(8 * LONG))));
    ["moves G", "moves few", "moves all", "many G", "many few", "many fresh"]
        .iter()
        .for_each(|it| must(&format!("XGROUP CREATE {it} 0 MKSTREAM")));
    must("XREADGROUP GROUP G worker COUNT 1 STREAMS moves >");
    must("XREADGROUP GROUP few C COUNT 1 STREAMS moves >");
    must("XREADGROUP GROUP all worker STREAMS moves >");
    client.pipeline(&Vec::from_iter((1..=REPEATS).map(|number| format!("XADD many 1-{number} a b"))));
    client.ask("XREADGROUP GROUP few worker STREAMS many >");
}

fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// It runs again in a process of its own, whose memory is then the node's.
fn try_all(test: &str, user: &str, lines: &[&[&str]]) {
    if std::env::var_os("HARBOR_TEST_IS_ALONE").is_none() {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output =
            again.args(["--exact", test, "--nocapture"]).env("HARBOR_TEST_IS_ALONE", "1").output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        return assert!(output.status.success() && text.contains("1 passed"), "{text}");
    }
    let cluster = Cluster::start_with(1, |config, _| config.users = crate::security::users());
    let connect = |name: &str| {
        let mut client = cluster.client(0);
        client.converse(&format!("AUTH {name} {name}-secret -> +OK"));
        client
    };
    populate(&mut connect("default"));
    let yard = Table::<u32, BTreeMap<String, u32>>::new("yard").with_index(Index::new("block", ["block"]));
    let rows = (0..3000).map(|key| (key, BTreeMap::from([("block".into(), key % 7)])));
    cluster.nodes[0]
        .atomically(move |tx| rows.clone().try_for_each(|(key, row)| yard.insert(tx, &key, &row).map(drop)))
        .unwrap();
    let mut listener = connect(user);
    (0..20)
        .for_each(|number| _ = listener.call(&["SUBSCRIBE", &format!("{}{number}", "a".repeat(8 * LONG))]));
    let (mut dice, mut lines) = (fastrand::Rng::with_seed(3103), lines.concat());
    dice.shuffle(&mut lines);
    let (has_ended, longest_ms) = (AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        scopeguard::defer!(has_ended.store(true, SeqCst));
        scope.spawn(|| {
            let mut bystander = connect("default");
            while !has_ended.load(SeqCst) {
                let began = Instant::now();
                bystander.ask("INCR fees");
                longest_ms.fetch_max(began.elapsed().as_millis() as u64, SeqCst);
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        scope.spawn(|| {
            while !has_ended.load(SeqCst) {
                if peak_mib() > MOST_MIB {
                    eprintln!("it has taken {} MiB", peak_mib());
                    std::process::exit(1);
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        for line in lines {
            let repeats = if line.starts_with("EVAL") { 3500 } else { dice.usize(REPEATS * 3 / 4..=REPEATS) };
            let began = Instant::now();
            eprint!("{line}: ");
            finish(&mut connect(user), &words(line, repeats));
            let longest = Duration::from_millis(longest_ms.swap(0, SeqCst));
            eprintln!("{:.1?}, {} MiB so far, another waited {longest:?}", began.elapsed(), peak_mib());
            assert!(longest < LONGEST_WAIT);
        }
    });
    assert!(Duration::from_millis(longest_ms.into_inner()) < LONGEST_WAIT && peak_mib() <= MOST_MIB);
}

#[test]
fn bug_3105_no_command_of_a_read_only_user_swells_or_stalls_a_node() {
    let test = "bounds::bug_3105_no_command_of_a_read_only_user_swells_or_stalls_a_node";
    try_all(test, "viewer", &[READS, WRITES]);
}

#[test]
fn bug_3109_no_command_of_a_writer_swells_or_stalls_a_node() {
    let test = "bounds::bug_3109_no_command_of_a_writer_swells_or_stalls_a_node";
    try_all(test, "default", &[READS, WRITES]);
}

#[test]
fn bug_3104_the_names_of_channels_keep_to_the_limits() {
    let cluster = Cluster::start(2);
    let mut listeners = [(); 6].map(|()| cluster.client(1));
    for (number, listener) in (0..6).zip(&mut listeners) {
        (0..12).for_each(|other| {
            _ = listener.call(&["SUBSCRIBE", &format!("{}{number}.{other}", "a".repeat(1_000_000))])
        });
    }
    let mut asker = cluster.client(0);
    assert!(asker.call(&["SUBSCRIBE", &"a".repeat(2 << 20)]).contains("size limit of 1 MiB"));
    asker.converse("PUBSUB CHANNELS -> -ERR the reply would be over the limit...");
    assert_eq!(asker.ask("PUBSUB CHANNELS *5.11").len(), 1_000_009);
}

#[test]
fn bug_3108_a_message_to_many_patterns_waits_for_its_own_reader_alone() {
    let cluster = Cluster::start(1);
    let [mut greedy, mut other] = [0, 0].map(|node| cluster.client(node));
    finish(&mut greedy, &words("PSUBSCRIBE {[^#]*}", 40_000));
    other.ask("SUBSCRIBE news");
    cluster.nodes[0].atomically(|tx| tx.publish("news", &Vec::from_iter(0..5000))).unwrap();
    let began = Instant::now();
    assert!(other.reply().ends_with("4999]\"]"));
    cluster.client(0).converse("INCR fees -> :1");
    assert!(began.elapsed() < LONGEST_WAIT);
    // Its 900 MB would have been over the limit, had they all been made at once.
    (0..3000).for_each(|_| assert!(greedy.reply().ends_with("4999]\"]")));
}

#[test]
fn bug_3106_a_reader_that_is_long_to_run_is_not_woken_into_a_turn() {
    let cluster = Cluster::start(1);
    let (mut reader, mut client) = (cluster.client(0), cluster.client(0));
    client.ask("XADD moves 1 a b");
    reader.send(&encode(&words("XREAD BLOCK 0 STREAMS {moves} {99}", 70_000)));
    eventually("it waits", || client.ask("INFO clients").contains("blocked_clients:1"));
    for id in 2..40 {
        client.ask(&format!("XADD moves {id} a b"));
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(cluster.nodes[0].internal().counters().waiters_woken, 0);
    client.ask("XADD moves 100 a b");
    assert_eq!(reader.reply().matches("100-0").count(), 70_000);
}

#[test]
fn bug_3107_those_who_find_no_room_to_wait_hold_nothing_and_are_served_all_the_same() {
    let cluster = Cluster::start(1);
    let (mut client, mut workers) = (cluster.client(0), [(); 9].map(|()| cluster.client(0)));
    let waiters = || cluster.nodes[0].internal().status().waiting_txns;
    for (number, worker) in workers.iter_mut().enumerate() {
        worker.send(&encode(&words(&format!("BLPOP {{jobs{number}.#}} 0"), 8500)));
    }
    eventually("those wait for whom there is room", || waiters() >= 7);
    eventually("all have come", || client.ask("INFO clients").contains("blocked_clients:9"));
    std::thread::sleep(Duration::from_secs(2));
    assert!(waiters() <= 7);
    (0..9).for_each(|number| _ = client.ask(&format!("RPUSH jobs{number}.77 Aurora")));
    workers.iter_mut().for_each(|worker| assert!(worker.reply().ends_with("\"Aurora\"]")));
}
