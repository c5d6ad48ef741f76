//! Clients of one list, one hash and one sorted set, which keep growing out of their roots and shrinking back.
//!
//! Each block counts itself on the *lanes* that it writes, and reads the counts of those that it only reads. The list and the sorted set
//! are one lane each, and the hash's fields are dealt to several, so that its writers do run side by side. Every block has a
//! token, and is sent until it is answered. So the counts give the order, and [`replay`] checks each reply in it.
//!
//! The garbage collector's own body runs among them. At the end they delete the keys, and no part may be left.
//! In some seeds the same clients also use a [`table`], or a [`stream`].

mod replay;
mod stream;
mod table;

use super::connection::{RedisConnection, Reply};
use super::runtime::Handle;
use crate::ms;
use crate::random::dice::Dice;
use fastrand::Rng;
use replay::{Block, HASH_LANES, LIST_LANE, SORTED_LANE};
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use table::Yard;

/// More than any object here holds.
pub const LARGEST_PART: usize = 40 << 10;
/// The sorted set's members are among so many names.
const NAMES: usize = 600;
/// A trim of more members leaves stale names to the collector.
const SHORT_TRIM: usize = 256;

pub(super) struct Large {
    runtime: Handle,
    rng: RefCell<Rng>,
    /// Of an item or a value, and how many fields there are in a lane.
    item_bytes: usize,
    fields: usize,
    clients: usize,
    /// The other seeds draw what they did before there was one.
    has_sorted_set: bool,
    yard: Option<Yard>,
    streams: Vec<harbor::Stream<String>>,
    actions: Cell<u32>,
    at_work: Cell<usize>,
    /// Numbers each item, token and moment.
    serial: Cell<u64>,
    blocks: RefCell<Vec<Block>>,
    rare: RefCell<Vec<&'static str>>,
}

impl Large {
    pub fn new(runtime: Handle, seed: u64, mut rng: Rng) -> Rc<Large> {
        Rc::new(Large {
            runtime,
            item_bytes: rng.pick(&[30, 300, 900]),
            fields: rng.pick(&[40, 100]),
            clients: rng.pick(&[2, 4, 8]),
            has_sorted_set: seed % 500 >= 200,
            yard: (seed % 500 >= 300).then(|| Yard::new(&mut rng, seed % 500 >= 400)),
            streams: if (500..600).contains(&(seed % 1000)) { stream::handles() } else { Vec::new() },
            rng: rng.into(),
            actions: 0.into(),
            at_work: 0.into(),
            serial: 0.into(),
            blocks: RefCell::default(),
            rare: RefCell::default(),
        })
    }

    pub fn add_actions(self: &Rc<Large>, actions: u32) {
        self.actions.set(self.actions.get().max(actions));
        for _ in self.at_work.get()..self.clients {
            self.spawn(async |large, mut rng| {
                while let Some(left) = large.actions.get().checked_sub(1) {
                    large.actions.set(left);
                    large.act(&mut rng).await;
                    if large.has_sorted_set && rng.u32(..4) == 0 {
                        large.act_on_sorted_set(&mut rng).await;
                    }
                    if let Some(yard) = &large.yard {
                        large.act_on_table(yard, &mut rng).await;
                    }
                    if !large.streams.is_empty() {
                        large.act_on_stream(&mut rng).await;
                    }
                }
            });
        }
    }

    pub fn begin_census(self: &Rc<Large>) {
        self.spawn(async |large, mut rng| {
            let reads = ["LRANGE list 0 -1", "HGETALL hash", "HLEN hash", "ZRANGE sorted 0 -1"];
            let commands = reads.into_iter().chain(["DEL list", "DEL hash", "DEL sorted"]).map(String::from);
            large.commit(&mut rng, None, commands.collect(), 0..SORTED_LANE + 1, true).await;
            if let Some(yard) = &large.yard {
                large.take_census_of_table(yard, &mut rng).await;
            }
            if !large.streams.is_empty() {
                large.take_census_of_stream(&mut rng).await;
            }
            while large.collect_garbage(&mut rng).await != Some(false) {}
        });
    }

    pub fn actions_left(&self) -> usize {
        self.actions.get() as usize + self.at_work.get()
    }

    pub fn is_idle(&self) -> bool {
        self.at_work.get() == 0
    }

    /// Panics unless the replies fit the order. Returns the rare cases that were met.
    pub fn check(&self) -> Vec<&'static str> {
        replay::check(&self.blocks.borrow());
        self.rare.take()
    }

    fn spawn(self: &Rc<Large>, work: impl AsyncFnOnce(&Rc<Large>, Rng) + 'static) {
        let (large, rng) = (self.clone(), self.rng.borrow_mut().fork());
        self.at_work.set(self.at_work.get() + 1);
        self.runtime.spawn(async move {
            work(&large, rng).await;
            large.at_work.set(large.at_work.get() - 1);
        });
    }

    async fn act(&self, rng: &mut Rng) {
        let (lane, most) = (rng.usize(HASH_LANES), 8000 / self.item_bytes + 2);
        let (count, index) = (rng.usize(1..most), rng.isize(-2 * most as isize..2 * most as isize));
        let (side, item) = (rng.pick(&["L", "R"]), || format!("{:01$}", self.fresh(), self.item_bytes));
        let items = Vec::from_iter((0..count).map(|_| item())).join(" ");
        let fields = Vec::from_iter(
            (0..rng.usize(1..self.fields / 2)).map(|_| format!("{lane}:{}", rng.usize(..self.fields))),
        );
        let assign = format!(
            "HSET hash {}",
            Vec::from_iter(fields.iter().map(|field| format!("{field} {}", item()))).join(" ")
        );
        let (fields, list, own) = (fields.join(" "), LIST_LANE..LIST_LANE + 1, lane..lane + 1);
        let moved = |key| [format!("COPY {key} {key}2"), format!("RENAME {key}2 {key}")];
        let (commands, lanes, writes) = match rng.u32(..40) {
            0..7 => (vec![format!("{side}PUSH list {items}")], list, true),
            7..11 => (vec![format!("{side}POP list {count}")], list, true),
            11 => (vec![format!("LTRIM list {index} {}", index + 3 * count as isize)], list, true),
            12 => ([[format!("RPUSH list {items}")].as_slice(), &moved("list")].concat(), list, true),
            13 => (vec!["DEL list".into(), format!("LPUSH list {items}")], list, true),
            14..17 => (vec![format!("LRANGE list {index} {}", index + 5), "LLEN list".into()], list, false),
            17..25 => (vec![assign], own, true),
            // Each of these blocks writes the hash, so that a watcher must see it.
            25..29 => (vec![format!("HSET hash {lane}:0 0"), format!("HDEL hash {fields}")], own, true),
            29..32 => (vec![format!("HMGET hash {fields}")], own, false),
            32 | 33 => (vec![rng.pick(&["HLEN hash", "HGETALL hash"]).into()], HASH_LANES, false),
            34 if rng.bool() => ([[assign].as_slice(), &moved("hash")].concat(), HASH_LANES, true),
            34 => (vec!["DEL hash".into(), assign], HASH_LANES, true),
            35..38 => return self.watch(rng, assign).await,
            _ => {
                self.collect_garbage(rng).await;
                return;
            }
        };
        self.commit(rng, None, commands, lanes, writes).await;
    }

    async fn act_on_sorted_set(&self, rng: &mut Rng) {
        let names = rng.choose_multiple(0..NAMES, 40);
        let some = String::from_iter(names.iter().map(|name| format!(" m{name}")));
        let add = |rng: &mut Rng, names: Vec<usize>| {
            let pairs = names.iter().map(|name| format!(" {} m{name}", rng.usize(..NAMES)));
            format!("ZADD sorted{}", String::from_iter(pairs))
        };
        let (first, many) = (rng.usize(..100), rng.choose_multiple(0..NAMES, 400));
        let trim = format!("ZREMRANGEBYRANK sorted {first} {}", first + SHORT_TRIM + rng.usize(..100));
        let (commands, writes) = match rng.u32(..16) {
            0..4 => (vec![add(rng, many), trim], true),
            4..6 => (vec![add(rng, names)], true),
            6..8 => (vec![format!("ZREM sorted{some}")], true),
            8 => (vec![add(rng, names), "COPY sorted sorted2".into(), "RENAME sorted2 sorted".into()], true),
            9 => (vec!["DEL sorted".into()], true),
            10..13 => (vec![format!("ZMSCORE sorted{some}"), "ZCARD sorted".into()], false),
            _ => {
                self.collect_garbage(rng).await;
                return;
            }
        };
        self.commit(rng, None, commands, SORTED_LANE..SORTED_LANE + 1, writes).await;
    }

    /// The counts are not watched. If the block commits, they must be as they were after the `WATCH`.
    async fn watch(&self, rng: &mut Rng, command: String) {
        let lines = Vec::from_iter(
            ["WATCH hash".into()].into_iter().chain(HASH_LANES.map(|lane| format!("GET lane{lane}"))),
        );
        let Some((connection, replies)) = self.ask(rng, None, &lines).await else { return };
        if replies.iter().any(Reply::is_refusal) {
            return;
        }
        match self.commit(rng, Some(connection), vec![command], HASH_LANES, true).await {
            Some(counts) => {
                let watched = Vec::from_iter(replies[1..].iter().map(count_in));
                assert_eq!(counts, watched, "an EXEC missed a write to a part of the hash that it watched");
            }
            None => self.rare.borrow_mut().push("collections: an EXEC fails or is sent again"),
        }
    }

    /// Returns the counts that it found, if it ran on the connection that it was given.
    async fn commit(
        &self,
        rng: &mut Rng,
        mut connection: Option<RedisConnection>,
        commands: Vec<String>,
        lanes: Range<usize>,
        writes: bool,
    ) -> Option<Vec<u64>> {
        let (sent, mut is_first) = (self.fresh(), true);
        let mut lines = vec!["MULTI".to_owned()];
        lines.extend(lanes.clone().map(|lane| format!("{} lane{lane}", if writes { "INCR" } else { "GET" })));
        lines.extend(
            commands
                .iter()
                .cloned()
                .chain(writes.then(|| format!("ONCE large-{sent}")))
                .chain(["EXEC".into()]),
        );
        let mut replies = loop {
            match self.ask(rng, connection.take(), &lines).await.and_then(|(_, mut replies)| replies.pop()) {
                Some(Reply::Array(replies)) => break replies,
                Some(Reply::Nil) => return None,
                _ => self.runtime.sleep(rng.span(ms(5)..=ms(200))).await,
            }
            is_first = false;
        };
        let counts =
            Vec::from_iter(replies.drain(..lanes.len()).map(|reply| count_in(&reply) - u64::from(writes)));
        let (found, answered) = (lanes.zip(counts.clone()).collect(), self.fresh());
        self.blocks.borrow_mut().push(Block { found, writes, commands, replies, sent, answered });
        is_first.then_some(counts)
    }

    async fn ask(
        &self,
        rng: &mut Rng,
        connection: Option<RedisConnection>,
        lines: &[String],
    ) -> Option<(RedisConnection, Vec<Reply>)> {
        let connection = connection.or_else(|| self.runtime.any_server(rng).map(RedisConnection::new))?;
        connection.ask(&self.runtime, lines, None).await
    }

    /// Whether there was any, if that is known.
    async fn collect_garbage(&self, rng: &mut Rng) -> Option<bool> {
        let found = self.runtime.collect_garbage(rng).await;
        self.rare.borrow_mut().extend((found == Some(true)).then_some("collections: garbage is collected"));
        found
    }

    fn fresh(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }
}

fn count_in(reply: &Reply) -> u64 {
    match reply {
        Reply::Text(count) => count.parse().expect("a lane holds a count"),
        _ => 0,
    }
}
