//! A value of every kind that Harbor stores, small and large.
//!
//! The backups in `formats/` hold these, so what is here must stay. A new kind is checked only from its format on.

use super::{connect, eventually};
use harbor::{Format, Harbor, Index, Kind, Map, Object, Queue, Stream, StreamId, Table};
use redis::cmd;
use std::collections::{BTreeMap, BTreeSet};

/// The start of their keys.
pub struct Samples(pub &'static str);

/// Large enough for a collection to be split.
const SIZES: [usize; 2] = [3, 400];
const DATABASES: [usize; 2] = [1, 15];
const EXPIRES_MS: i64 = 99_000_000_000_000;

type Ship = (String, Option<f64>, BTreeMap<u8, Vec<i64>>);
type Schedule = Map<(i64, String), Ship>;

fn ship() -> Ship {
    ("Aurora".into(), Some(12.5), BTreeMap::from([(7, vec![-1, 1 << 40])]))
}

fn items(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("container {number:030}")).collect()
}

#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
struct Call {
    ship: String,
    draught: f64,
    due: String,
}

fn calls() -> Vec<((i64, String), Call)> {
    let call = |n, ship: &str| Call {
        ship: ship.into(),
        draught: n as f64 / 4.0,
        due: "2030-01-31T12:00:00Z".into(),
    };
    (-200..).zip(items(SIZES[1])).map(|(n, ship)| ((n, ship.clone()), call(n, &ship))).collect()
}

fn numbered(count: usize) -> BTreeMap<String, usize> {
    items(count).into_iter().zip(0..).collect()
}

impl Samples {
    fn key(&self, name: impl std::fmt::Display) -> String {
        format!("{}:{name}", self.0)
    }

    pub fn write(address: &str, prefix: &'static str) -> Samples {
        let (samples, mut all) = (Samples(prefix), redis::pipe());
        all.cmd("SET").arg(samples.key("text")).arg("Aurora").arg("PXAT").arg(EXPIRES_MS);
        all.incr(samples.key("number"), -42);
        for size in SIZES {
            all.rpush(samples.key(format!("list {size}")), items(size));
            all.cmd("HSET").arg(samples.key(format!("hash {size}"))).arg(numbered(size));
            all.sadd(samples.key(format!("set {size}")), items(size));
            let scored = Vec::from_iter((-2..).map(|score| f64::from(score) / 2.0).zip(items(size)));
            all.zadd_multiple(samples.key(format!("sorted set {size}")), &scored);
        }
        all.exec(&mut connect(address).unwrap()).unwrap();
        samples
    }

    #[track_caller]
    pub fn check(&self, address: &str) {
        fn ask<T: redis::FromRedisValue>(address: &str, command: &redis::Cmd) -> T {
            T::from_redis_value(&eventually(|| command.query(&mut connect(address)?))).unwrap()
        }
        assert_eq!(ask::<String>(address, cmd("GET").arg(self.key("text"))), "Aurora");
        assert_eq!(ask::<i64>(address, cmd("PEXPIRETIME").arg(self.key("text"))), EXPIRES_MS);
        assert_eq!(ask::<i64>(address, cmd("GET").arg(self.key("number"))), -42);
        for size in SIZES {
            let key = |kind| self.key(format!("{kind} {size}"));
            assert_eq!(
                ask::<Vec<String>>(address, cmd("LRANGE").arg(key("list")).arg(0).arg(-1)),
                items(size)
            );
            assert_eq!(ask::<BTreeMap<_, _>>(address, cmd("HGETALL").arg(key("hash"))), numbered(size));
            assert_eq!(
                ask::<BTreeSet<_>>(address, cmd("SMEMBERS").arg(key("set"))),
                BTreeSet::from_iter(items(size))
            );
            let from_zero =
                ask::<Vec<String>>(address, cmd("ZRANGEBYSCORE").arg(key("sorted set")).arg(0).arg("+inf"));
            assert_eq!(from_zero, items(size)[2..]);
        }
    }

    /// From format 31 on. The keys are those of database 0, with other values.
    pub fn write_in_databases(&self, address: &str) {
        let mut all = redis::pipe();
        for database in DATABASES {
            all.cmd("SELECT").arg(database).set(self.key("text"), database);
            all.rpush(self.key(format!("list {}", SIZES[1])), items(SIZES[1] + database));
        }
        all.exec(&mut connect(address).unwrap()).unwrap();
    }

    pub fn check_in_databases(&self, address: &str) {
        for database in DATABASES {
            let mut all = redis::pipe();
            all.cmd("SELECT").arg(database).ignore().cmd("DBSIZE").get(self.key("text"));
            all.lrange(self.key(format!("list {}", SIZES[1])), 0, -1);
            let found: (usize, usize, Vec<String>) = all.query(&mut connect(address).unwrap()).unwrap();
            assert_eq!(found, (2, database, items(SIZES[1] + database)));
        }
    }

    fn typed(&self, size: usize) -> (Object<Ship>, Queue<Ship>, Schedule) {
        let key = |kind| self.key(format!("{kind} {size}"));
        (Object::new(key("ship")), Queue::new(key("queue")), Map::new(key("map")))
    }

    /// Its name ends as those of the large ones do, since its root holds a random seed.
    fn table(&self) -> Table<(i64, String), Call> {
        Table::new(self.key(format!("table {}", SIZES[1])))
            .with_index(Index::new("by ship", ["ship"]).unique())
            .with_index(Index::new("by draught", ["draught", "due"]).time("due").rising())
    }

    /// It has entries, trimmed ones and pending ones in its tree, and others in its root. Its ids differ each time.
    fn stream(&self) -> Stream<String> {
        Stream::new(self.key(format!("stream {}", SIZES[1])))
    }

    fn check_stream(&self, harbor: &Harbor) {
        let (stream, group) = (self.stream(), self.stream().group("cranes"));
        let found = harbor.atomically(move |tx| {
            Ok((stream.range(tx, .., usize::MAX)?, group.pending(tx, .., usize::MAX)?, group.consumers(tx)?))
        });
        let (entries, pending, consumers) = found.unwrap();
        let (ids, found): (Vec<StreamId>, Vec<_>) = entries.into_iter().unzip();
        assert_eq!(found, [&items(2 * SIZES[1])[3..], &["last".into()]].concat());
        assert!(pending[3..].iter().map(|it| it.id).eq(ids[..SIZES[1] - 1].iter().copied()));
        assert!(
            consumers
                .iter()
                .map(|it| (&it.name[..], it.pending))
                .eq([("north".repeat(20).as_bytes(), 400), (b"south", 2)])
        );
    }

    pub fn write_typed(&self, harbor: &Harbor) {
        let table = self.table();
        harbor.atomically(move |tx| table.extend(tx, calls())).unwrap();
        let (stream, group) = (self.stream(), self.stream().group("cranes"));
        let fill = move |tx: &mut harbor::Tx| {
            stream.extend(tx, items(2 * SIZES[1]))?;
            group.read(tx, "north".repeat(20), SIZES[1])?;
            group.read(tx, "south", 2)?;
            stream.trim_to(tx, 2 * SIZES[1] - 3).and(stream.add(tx, &"last".into()))
        };
        harbor.atomically(fill).unwrap();
        for size in SIZES {
            let (object, queue, map) = self.typed(size);
            let written = harbor.atomically(move |tx| {
                for key in (-200..).zip(items(size)) {
                    queue.push_back(tx, &ship())?;
                    map.insert(tx, &key, &ship())?;
                }
                tx.set(&object, &ship())
            });
            written.unwrap();
        }
        let bytes = Object::new(self.key("bytes"));
        harbor.atomically(move |tx| tx.set(&bytes, &vec![0u8, 255])).unwrap();
    }

    pub fn check_typed(&self, harbor: &Harbor, format: Format) {
        if format >= Format(31) {
            self.check_stream(harbor);
            let table = self.table();
            let found = harbor.atomically(move |tx| {
                let (last, call) = calls().pop().unwrap();
                // These find their entries only if they are still computed as they were.
                let by_ship = table.by("by ship").equal(&call.ship).keys(tx)?;
                let by_draught = table.by("by draught").equal(call.draught).equal(&call.due).keys(tx)?;
                assert_eq!([by_ship, by_draught], [[last.clone()], [last]]);
                Ok([table.range(..).rows(tx)?, table.by("by draught").rows(tx)?])
            });
            assert_eq!(found.unwrap(), [calls(), calls()]);
        }
        if format >= Format(28) {
            let bytes = Object::new(self.key("bytes"));
            assert_eq!(harbor.atomically(move |tx| tx.get(&bytes)).unwrap(), Some(vec![0u16, 255]));
        }
        for size in SIZES {
            let (object, queue, map) = self.typed(size);
            let found = harbor
                .atomically(move |tx| Ok((tx.get(&object)?, queue.range(tx, ..)?, map.range(tx, .., 1000)?)));
            let entries = (-200..).zip(items(size)).map(|key| (key, ship()));
            assert_eq!(found.unwrap(), (Some(ship()), vec![ship(); size], entries.collect()));
        }
    }

    /// As they are stored. The large ones are left out, since their parts have random names.
    pub fn bytes_in(harbor: &Harbor) -> BTreeMap<String, (Kind, Vec<u8>)> {
        let entries = harbor.admin().backup().flat_map(Result::unwrap).filter(|entry| !entry.hidden);
        let named =
            entries.map(|entry| (entry.key.escape_ascii().to_string(), (entry.envelope.kind, entry.value)));
        named.filter(|(key, _)| !key.ends_with(&SIZES[1].to_string())).collect()
    }
}
