//! The features through the Redis protocol. Harbor and Redis get the same commands, but for those that only one has.

use crate::orders::{Order, PER_OWNER, order, orders, rows, rows_of};
use crate::timing::{BATCH, SETTLE, key, repeat, scattered, text, time};
use anyhow::Result;
use redis::{Client, Commands, Connection, cmd};
use std::collections::{HashMap, HashSet};
use std::time::Instant;

pub fn run(url: &str, group: &str, n: u64) -> Result<()> {
    let client = Client::open(url)?;
    let server = &mut client.get_connection()?;
    match group {
        "keys" => all_keys(server, n).and_then(|()| few_keys(server, n)),
        "values" => values(server, n),
        "undeclared" => undeclared(server, n),
        "waiting" => waiting(server, &client, n / 100),
        "queue" => list(server, n),
        "map" => sorted_set(server, n),
        "hash" => hash(server, n),
        "set" => set(server, n),
        "table" if knows(server, "TABLE.GET") => table(server, n),
        "table" => table_by_hand(server, n),
        "stream" => stream(server, n),
        "feed" if knows(server, "CHANGES") => feed(server, n),
        "feed" => Ok(()),
        _ => anyhow::bail!("the protocol has no group {group}"),
    }
}

fn knows(server: &mut Connection, command: &str) -> bool {
    !cmd(command).exec(server).is_err_and(|error| error.to_string().contains("unknown command"))
}

fn write_keys(server: &mut Connection, n: u64, plus: u64) -> Result<()> {
    Ok(cmd("MSET").arg(Vec::from_iter((0..n).map(|at| (key(at), at + plus)))).exec(server)?)
}

fn all_keys(server: &mut Connection, n: u64) -> Result<()> {
    let keys = Vec::from_iter((0..n).map(key));
    time("Write n keys at once", |round| write_keys(server, n, round), drop)?;
    write_keys(server, n, 0)?;
    time("Read n keys at once", |_| server.mget(&keys), |_| Vec::from_iter(0..n))?;
    let scan = |_| {
        let (mut next, mut found) = (Some(0), 0);
        while let Some(cursor) = next {
            let (cursor, page): (u64, Vec<String>) =
                cmd("SCAN").arg((cursor, "COUNT", 4096)).query(server)?;
            (next, found) = ((cursor != 0).then_some(cursor), found + page.len() as u64);
        }
        anyhow::Ok(found)
    };
    time("Scan n keys", scan, |_| n)?;
    time("List n keys in one state", |_| server.keys("*").map(|keys: Vec<String>| keys.len() as u64), |_| n)?;
    if knows(server, "SAVE") {
        time("Back up n keys", |_| cmd("SAVE").exec(server), drop)?;
    }
    time("Count n keys", |_| cmd("DBSIZE").query(server), |_| n)
}

fn few_keys(server: &mut Connection, n: u64) -> Result<()> {
    let count = |round| round as i64 + 1;
    time("Read one key of n", |round| server.get(key(round % n)), |round| round % n)?;
    time("Add to a counter", |_| server.incr("count", 1), count)?;
    let both = |_| {
        let mut read = redis::pipe();
        read.cmd("WATCH").arg(("from", "to")).ignore().get("from").get("to");
        let (from, to): (Option<i64>, Option<i64>) = read.query(server)?;
        let (from, to) = (from.unwrap_or(0) - 1, to.unwrap_or(0) + 1);
        let done: Option<()> = redis::pipe().atomic().set("from", from).set("to", to).query(server)?;
        anyhow::Ok(done.map(|()| (from, to)))
    };
    time("Read and write two keys", both, |round| Some((-count(round), count(round))))?;
    let add: String =
        cmd("SCRIPT").arg(("LOAD", "return redis.call('INCRBY', KEYS[1], ARGV[1])")).query(server)?;
    time("Call a procedure or script", |_| cmd("EVALSHA").arg((&add, 1, "called", 1)).query(server), count)?;
    if knows(server, "ONCE") {
        let once = |_| cmd("ONCE").arg((fastrand::u128(..).to_string(), "INCR", "once")).query(server);
        time("Add with a token", once, count)?;
    }
    time("Set with an expiry", |round| server.set_ex(key(round % n), round, 3600), |_| true)?;
    let mut batch = redis::pipe();
    (0..BATCH).for_each(|_| _ = batch.incr("hot", 1));
    let hot = |_| {
        (0..n / BATCH as u64).try_fold(0, |_, _| batch.query(server).map(|sums: Vec<i64>| sums[BATCH - 1]))
    };
    time("Add n times, 100 in flight", hot, |round| count(round) * n as i64)
}

fn values(server: &mut Connection, n: u64) -> Result<()> {
    time("Write 10n bytes", |round| server.set("value", text(n, round)), drop)?;
    () = server.set("value", text(n, 0))?;
    time("Read 10n bytes", |_| server.get("value"), |_| text(n, 0))
}

fn undeclared(server: &mut Connection, n: u64) -> Result<()> {
    write_keys(server, n, 0)?;
    let read =
        "local sum = 0 for at = 0, ARGV[1] - 1 do sum = sum + redis.call('GET', 'key:' .. at) end return sum";
    time("Read n undeclared keys", |_| cmd("EVAL").arg((read, 0, n)).query(server), |_| (0..n).sum::<u64>())?;
    let write = "for at = 0, ARGV[1] - 1 do redis.call('SET', 'key:' .. at, at + ARGV[2]) end
        return redis.call('GET', 'key:' .. ARGV[1] - 1)";
    let write = |round| cmd("EVAL").arg((write, 0, n, round + 1)).query(server);
    time("Write n undeclared keys", write, |round| n + round)
}

fn waiting(server: &mut Connection, client: &Client, waiters: u64) -> Result<()> {
    let mut others = (0..waiters).map(|_| client.get_connection()).collect::<Result<Vec<_>, _>>()?;
    let take = cmd("BLPOP").arg(("jobs", 0)).get_packed_command();
    repeat("Hand items to n/100 waiters", |_| {
        others.iter_mut().try_for_each(|other| other.send_packed_command(&take))?;
        std::thread::sleep(SETTLE);
        let began = Instant::now();
        () = server.rpush("jobs", Vec::from_iter(0..waiters))?;
        let taken =
            |other: &mut Connection| Ok(redis::from_redis_value::<(String, u64)>(&other.recv_response()?)?.1);
        assert_eq!(others.iter_mut().map(taken).sum::<Result<u64>>()?, (0..waiters).sum::<u64>());
        Ok(began.elapsed())
    })?;
    others.iter_mut().try_for_each(|other| cmd("SUBSCRIBE").arg("news").exec(other))?;
    let hear = |other: &mut Connection| {
        Ok(redis::from_redis_value::<(String, String, u64)>(&other.recv_response()?)?.2)
    };
    let tell = |round| {
        cmd("PUBLISH").arg(("news", round)).exec(server)?;
        others.iter_mut().map(hear).collect::<Result<Vec<_>>>()
    };
    time("Send a message to n/100 subscribers", tell, |round| vec![round; waiters as usize])?;
    others.truncate(1);
    let flood = |_| {
        for first in (0..waiters * 100).step_by(BATCH) {
            let mut batch = redis::pipe();
            (first..first + BATCH as u64).for_each(|number| _ = batch.publish("news", number));
            batch.exec(server)?;
        }
        (0..waiters * 100).map(|_| hear(&mut others[0])).collect::<Result<Vec<_>>>()
    };
    time("Send n messages to one subscriber", flood, |_| Vec::from_iter(0..waiters * 100))
}

/// Times the loading of a new collection. `words` are an item's arguments.
fn load<W: redis::ToRedisArgs>(
    server: &mut Connection,
    feature: &str,
    command: &str,
    items: &[u64],
    words: impl Fn(u64) -> W,
) -> Result<()> {
    let load = |round| {
        items.chunks(BATCH).try_for_each(|batch| {
            cmd(command)
                .arg(key(round))
                .arg(Vec::from_iter(batch.iter().map(|&item| words(item))))
                .exec(server)
        })
    };
    time(feature, load, drop)
}

fn list(server: &mut Connection, n: u64) -> Result<()> {
    let items = Vec::from_iter(0..n);
    load(server, "Queue: load n", "RPUSH", &items, |item| item)?;
    time("Queue: read all n", |_| server.lrange(key(0), 0, -1), |_| items.clone())?;
    let turn = |round| server.rpush(key(0), n + round).and_then(|()| server.lpop(key(0), None));
    time("Queue: push, then pop", turn, Some)
}

/// A map's key is a score here, and its value a member.
fn sorted_set(server: &mut Connection, n: u64) -> Result<()> {
    let order = scattered(n);
    let place = |round: u64| order[(round % n) as usize].min(n - 10);
    let entries = |first, count| Vec::from_iter((first..first + count).map(|at: u64| (at, 2 * at)));
    load(server, "Map: load n", "ZADD", &order, |at| (2 * at, at))?;
    let load_singly = |round| {
        order.chunks(BATCH).try_for_each(|batch| {
            let mut pipeline = redis::pipe();
            batch.iter().for_each(|at| _ = pipeline.zadd(format!("singly:{round}"), at, 2 * at));
            pipeline.exec(server)
        })
    };
    time("Map: load n, a call for each", load_singly, drop)?;
    time("Map: read all n", |_| server.zrange_withscores(key(0), 0, -1), |_| entries(0, n))?;
    let range = |round| server.zrangebyscore_limit_withscores(key(0), 2 * place(round), "+inf", 0, 10);
    time("Map: read a range of 10", range, |round| entries(place(round), 10))?;
    time("Map: read one", |round| server.zscore(key(0), place(round)), |round| 2 * place(round))?;
    let turn =
        |round| server.zadd(key(0), "new", 2 * place(round) + 1).and_then(|()| server.zrem(key(0), "new"));
    time("Map: add, then remove", turn, |_| 1)
}

fn hash(server: &mut Connection, n: u64) -> Result<()> {
    load(server, "Hash: load n", "HSET", &scattered(n), |at| (at, at))?;
    let all = |_| (0..n).zip(0..n).collect::<HashMap<_, _>>();
    time("Hash: read all n", |_| server.hgetall(key(0)), all)?;
    let turn = |round| server.hset(key(0), n + round, 0).and_then(|()| server.hdel(key(0), n + round));
    time("Hash: add, then remove", turn, |_| 1)
}

fn set(server: &mut Connection, n: u64) -> Result<()> {
    load(server, "Set: load n", "SADD", &scattered(n), |member| member)?;
    time("Set: read all n", |_| server.smembers(key(0)), |_| (0..n).collect::<HashSet<_>>())?;
    let turn = |round| server.sadd(key(0), n + round).and_then(|()| server.srem(key(0), n + round));
    time("Set: add, then remove", turn, |_| 1)
}

fn json(key: u64) -> String {
    serde_json::to_string(&order(key)).expect("it has only numbers")
}

fn parsed(rows: Vec<(u64, String)>) -> Result<Vec<(u64, Order)>> {
    rows.into_iter().map(|(key, row)| Ok((key, serde_json::from_str(&row)?))).collect()
}

fn table(server: &mut Connection, n: u64) -> Result<()> {
    let (keys, owners) = (scattered(n), n / PER_OWNER);
    let guest = harbor::Harbor::connect(&std::env::var("HARBOR_URL")?)?;
    repeat("Table: load n", |round| {
        guest.build_indexes(&orders(&key(round)))?;
        let began = Instant::now();
        for batch in keys.chunks(BATCH) {
            let mut block = redis::pipe();
            batch.iter().for_each(|&at| _ = block.cmd("TABLE.SET").arg((key(round), at, json(at))));
            block.atomic().exec(server)?;
        }
        Ok(began.elapsed())
    })?;
    time("Table: read all n", |_| parsed(cmd("TABLE.RANGE").arg(key(0)).query(server)?), |_| rows(0..n))?;
    let owned = |round| {
        parsed(cmd("TABLE.RANGE").arg((key(0), "BY", "by owner", "EQUAL", round % owners)).query(server)?)
    };
    time("Table: read 10 by an index", owned, |round| rows_of(round % owners))?;
    let get = |round| {
        let row: String = cmd("TABLE.GET").arg((key(0), round % n)).query(server)?;
        anyhow::Ok(serde_json::from_str(&row)?)
    };
    time("Table: read one", get, |round| order(round % n))?;
    let turn = |round| {
        cmd("TABLE.SET").arg((key(0), n + round, json(n + round))).exec(server)?;
        cmd("TABLE.DEL").arg((key(0), n + round)).query(server)
    };
    time("Table: add, then remove", turn, |_| 1)
}

/// For Redis: a hash of rows, and a sorted set for the keys and for each index.
fn table_by_hand(server: &mut Connection, n: u64) -> Result<()> {
    let (keys, owners) = (scattered(n), n / PER_OWNER);
    let scores = |at| [("id", at), ("owner", order(at).owner), ("due", order(at).due)];
    let add = |server: &mut Connection, table: u64, batch: &[u64]| {
        let mut block = redis::pipe();
        block.atomic().hset_multiple(key(table), &Vec::from_iter(batch.iter().map(|&at| (at, json(at)))));
        for (nth, (index, _)) in scores(0).into_iter().enumerate() {
            let entries = Vec::from_iter(batch.iter().map(|&at| (scores(at)[nth].1, at)));
            block.zadd_multiple(format!("{index}:{table}"), &entries);
        }
        block.exec(server)
    };
    time("Table: load n", |round| keys.chunks(BATCH).try_for_each(|batch| add(server, round, batch)), drop)?;
    let query = "local rows = {}
        for _, key in ipairs(redis.call('ZRANGEBYSCORE', KEYS[2], ARGV[1], ARGV[2])) do
            table.insert(rows, key) table.insert(rows, redis.call('HGET', KEYS[1], key))
        end
        return rows";
    let query: String = cmd("SCRIPT").arg(("LOAD", query)).query(server)?;
    let mut select = |index: &str, least: u64, most: u64| {
        parsed(cmd("EVALSHA").arg((&query, 2, key(0), index, least, most)).query(server)?)
    };
    time("Table: read all n", |_| select("id:0", 0, n), |_| rows(0..n))?;
    // Members of one score sort as text, which is by number here: an owner's keys are equally long.
    let owned = |round| select("owner:0", round % owners, round % owners);
    time("Table: read 10 by an index", owned, |round| rows_of(round % owners))?;
    let get = |round| anyhow::Ok(serde_json::from_str(&server.hget::<_, _, String>(key(0), round % n)?)?);
    time("Table: read one", get, |round| order(round % n))?;
    let turn = |round| {
        add(server, 0, &[n + round])?;
        let mut block = redis::pipe();
        block.atomic().hdel(key(0), n + round);
        scores(0).into_iter().for_each(|(index, _)| _ = block.zrem(format!("{index}:0"), n + round));
        block.query(server)
    };
    time("Table: add, then remove", turn, |_| [1; 4])
}

/// Each has its id, and one field with its value.
type StreamEntries = Vec<(String, (String, u64))>;

fn stream_entries(entries: Vec<redis::Value>) -> Result<StreamEntries> {
    Ok(entries.iter().map(redis::from_redis_value).collect::<Result<_, _>>()?)
}

fn stream(server: &mut Connection, n: u64) -> Result<()> {
    let items = Vec::from_iter(0..n);
    let load = |round| {
        items.chunks(BATCH).try_for_each(|batch| {
            let mut pipeline = redis::pipe();
            batch.iter().for_each(|item| _ = pipeline.cmd("XADD").arg((key(round), "*", "item", item)));
            pipeline.exec(server)
        })
    };
    time("Stream: load n", load, drop)?;
    let all = |_| {
        let entries = stream_entries(cmd("XRANGE").arg((key(0), "-", "+")).query(server)?)?;
        anyhow::Ok(Vec::from_iter(entries.into_iter().map(|(_, (_, item))| item)))
    };
    time("Stream: read all n", all, |_| items.clone())?;
    cmd("XGROUP").arg(("CREATE", key(0), "workers", 0)).exec(server)?;
    let turn = |round| {
        cmd("XADD").arg((key(0), "*", "item", n + round)).exec(server)?;
        let words = ("GROUP", "workers", "worker", "COUNT", 1, "STREAMS", key(0), ">");
        let ((_, entries),): ((String, _),) = cmd("XREADGROUP").arg(words).query(server)?;
        let (id, (_, item)) = stream_entries(entries)?.remove(0);
        anyhow::Ok((item, cmd("XACK").arg((key(0), "workers", id)).query(server)?))
    };
    time("Stream: add, deliver, acknowledge", turn, |round| (round, 1))
}

/// The keys that the next commits have changed, and the position after those.
fn changes(server: &mut Connection, after: &str) -> Result<(Vec<String>, String)> {
    #[derive(serde::Deserialize)]
    struct Commit {
        changes: Vec<Change>,
    }
    #[derive(serde::Deserialize)]
    struct Change {
        key: String,
    }
    let (position, lines): (String, Vec<String>) = cmd("CHANGES").arg(("key:", after)).query(server)?;
    let mut keys = Vec::new();
    for line in lines {
        keys.extend(serde_json::from_str::<Commit>(&line)?.changes.into_iter().map(|change| change.key));
    }
    Ok((keys, position))
}

fn feed(server: &mut Connection, n: u64) -> Result<()> {
    let (_, start) = changes(server, "$")?;
    for batch in Vec::from_iter((0..n).map(|at| (key(at), at))).chunks(BATCH) {
        cmd("MSET").arg(batch).exec(server)?;
    }
    let mut position = start.clone();
    let all = |_| {
        let (mut count, mut keys);
        (count, position) = (0, start.clone());
        while count < n {
            (keys, position) = changes(server, &position)?;
            count += keys.len() as u64;
        }
        anyhow::Ok(count)
    };
    time("Feed: read n changes", all, |_| n)?;
    let change = |round| {
        () = server.set(key(round % n), n + round)?;
        let keys;
        (keys, position) = changes(server, &position)?;
        anyhow::Ok(keys)
    };
    time("Feed: write, then read the change", change, |round| vec![key(round % n)])
}
