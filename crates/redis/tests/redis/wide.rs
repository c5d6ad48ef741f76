//! Many writes to a large set, sorted set or hash in one transaction: by one command, a pipeline or a script.

use crate::client::{Client, strings};
use crate::cluster::Cluster;
use crate::tools::RealRedis;
use fastrand::Rng;
use harbor_core::Rare;
use std::collections::BTreeSet;

/// A rate limiter, which keeps the calls of the last `ARGV[2]` ticks.
const WINDOW: &str = "redis.call('zremrangebyscore', KEYS[1], 0, ARGV[1] - ARGV[2])
    redis.call('zadd', KEYS[1], ARGV[1], ARGV[3])
    return redis.call('zcard', KEYS[1])";

#[test]
fn wide_commands_give_what_they_do_in_redis() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start_with(3, |config, _| config.settings.body_limit_ms = Some(600_000.0));
    let (mut theirs, mut ours) = (Client::connect(redis.address), [0, 1, 2].map(|node| cluster.client(node)));
    let mut rng = Rng::with_seed(std::env::var("HARBOR_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let templates = Vec::from_iter(
        "zadd z PAIRS; zadd z PAIRS; zadd z nx PAIRS; zadd z xx ch PAIRS; zadd z gt ch PAIRS; zrem z MS; zincrby z 2 M; \
         zremrangebyscore z S S; zpopmin z N; zpopmax z N; zmscore z MS; zrank z M; zcard z; copy z y replace; rename y z; \
         sadd s MS; sadd s MS; srem s MS; smismember s MS; scard s; hset h PAIRS; hdel h SS; hmget h SS; hlen h"
            .split("; "),
    );
    for padding in [0, 70, 700] {
        for step in 0..60 {
            let mut lines = Vec::new();
            for _ in 0..8 {
                let (template, count) = (rng.choice(&templates).unwrap(), [1, 2, 40, 600][rng.usize(..4)]);
                let pattern = template.replace("PAIRS", &"S M ".repeat(count));
                let pattern = pattern.replace("MS", &"M ".repeat(count)).replace("SS", &"S ".repeat(count));
                let words = pattern.split_whitespace().map(|word| match word {
                    "M" => format!("{:0padding$}", rng.u16(..4000)),
                    "S" => rng.u16(..2000).to_string(),
                    "N" => count.to_string(),
                    literal => literal.into(),
                });
                lines.push(Vec::from_iter(words).join(" "));
            }
            let replies = std::iter::zip(ours[step % 3].pipeline(&lines), theirs.pipeline(&lines));
            for (line, (ours, theirs)) in lines.iter().zip(replies) {
                assert!(
                    ours == theirs,
                    "step {step}: {line:.80} gave {ours:.200}, and in Redis {theirs:.200}"
                );
            }
        }
        for tick in 0..700 {
            let words = ["EVAL", WINDOW, "1", "w", &tick.to_string(), "400", &format!("{tick:0padding$}")];
            assert_eq!(ours[tick / 20 % 3].call(&words), theirs.call(&words));
        }
        let members = |client: &mut Client| BTreeSet::from_iter(strings(&client.ask("smembers s")));
        assert!(members(&mut ours[0]) == members(&mut theirs));
        let last = ["zrange z 0 -1 withscores", "zrange w 0 -1 withscores", "del z y s h w"];
        assert!(ours[0].pipeline(&last) == theirs.pipeline(&last));
    }
}

#[test]
fn the_splits_of_a_transaction_share_one_trip() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(600_000.0));
    let mut client = cluster.client(0);
    let trips = || cluster.nodes[0].internal().counters().times(Rare::BodyAsksForMoreObjects);
    for (command, times) in [("zadd z", 2), ("sadd s", 1), ("hset h", 2)] {
        // The second splits every leaf that the first has made.
        for numbers in [0..20_000, 20_000..40_000] {
            let (before, words) =
                (trips(), String::from_iter(numbers.map(|it| format!(" {it}").repeat(times))));
            assert_eq!(client.call(&Vec::from_iter(format!("{command}{words}").split(' '))), ":20000");
            assert!(trips() - before < 15, "{command} took {} trips", trips() - before);
        }
    }
    let (before, script) =
        (trips(), "for n = 1, 500 do redis.call('rpush', KEYS[1], string.rep('x', 1000)) end");
    (0..2).for_each(|_| _ = client.call(&["EVAL", script, "1", "list"]));
    assert!(trips() - before < 15, "the scripts took {} trips", trips() - before);
    client.converse("LLEN list -> :1000");
}
