//! The order of an index, as a Rust program and a Redis client see it. `python/tests/test_table_order.py` is its twin.

use crate::support::{Cluster, eventually};
use chrono::{DateTime, FixedOffset, NaiveDate, Utc};
use harbor::collections::{Element, OrderedKey};
use harbor::{Error, Harbor, Index, OtherFields, Result, Table, Tx};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;

type Time = DateTime<FixedOffset>;

trait Field: Serialize + DeserializeOwned + PartialOrd + Clone + Debug + Send + Sync + 'static {}
impl<T: Serialize + DeserializeOwned + PartialOrd + Clone + Debug + Send + Sync + 'static> Field for T {}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Plain<T> {
    it: T,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Rolling<T> {
    it: T,
    #[serde(flatten)]
    other: OtherFields,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Flattened<T> {
    #[serde(flatten)]
    inner: Plain<T>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged<T> {
    One { it: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged<T> {
    One { it: T },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
struct Transparent<T>(T);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct With {
    #[serde(deserialize_with = "parsed")]
    it: Time,
}

fn parsed<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Time, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

struct Parties {
    guest: Harbor,
    cluster: Cluster,
}

impl Parties {
    fn of(cluster: Cluster) -> Parties {
        let url = format!("harbor://{}", cluster.nodes()[0]["guest"].as_str().unwrap());
        Parties { guest: eventually(|| Harbor::connect(&url)), cluster }
    }

    fn on<K: OrderedKey + 'static, R: Element + 'static, T: Send + 'static>(
        &self,
        table: &Table<K, R>,
        body: impl Fn(&Table<K, R>, &mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let table = table.clone();
        self.guest.atomically(move |tx| body(&table, tx))
    }

    /// The keys that `TABLE.RANGE` gives.
    fn range(&self, words: &[&str]) -> Result<Vec<u32>, String> {
        let client = redis::Client::open(format!("redis://{}", self.cluster.resp_address(0))).unwrap();
        let pairs = redis::cmd("TABLE.RANGE").arg(words).query(&mut client.get_connection().unwrap());
        let pairs: Vec<(u32, String)> = pairs.map_err(|error| error.to_string())?;
        Ok(pairs.into_iter().map(|(key, _)| key).collect())
    }

    fn must_sort_everywhere<T: Field>(&self, values: Vec<T>) {
        let other = OtherFields::default;
        self.must_sort_in_sight(&values);
        self.must_sort(&values, "it", |it| Flattened { inner: Plain { it } });
        self.must_sort(&values, "it.it", move |it| Rolling { it: Tagged::One { it }, other: other() });
        self.must_sort(&values, "it", |it| Untagged::One { it });
    }

    fn must_sort_in_sight<T: Field>(&self, values: &[T]) {
        let other = OtherFields::default;
        self.must_sort(values, "it", |it| Plain { it: Transparent(it) });
        self.must_sort(values, "it.it", move |it| Plain { it: Some(Rolling { it, other: other() }) });
    }

    fn must_sort<T: Field, R: Element + 'static>(
        &self,
        values: &[T],
        path: &str,
        row: impl Fn(T) -> R + Copy + Send + Sync + 'static,
    ) {
        let (name, all) = (std::any::type_name::<R>(), values.to_vec());
        let table = Table::<u32, R>::new(name).with_index(Index::new("by", [path]));
        self.on(&table, move |table, tx| table.extend(tx, (0..).zip(all.iter().cloned().map(row)))).unwrap();
        let mut sorted = Vec::from_iter((0_u32..).zip(values));
        sorted.sort_by(|a, b| a.1.partial_cmp(b.1).unwrap());
        let keys = |wanted: &dyn Fn(&T) -> bool| {
            Vec::from_iter(sorted.iter().filter(|it| wanted(it.1)).map(|it| it.0))
        };
        let paged = self.on(&table, |table, tx| {
            let (mut keys, mut page) = (Vec::new(), table.by("by").limit(7).rows(tx)?);
            while let Some((key, row)) = page.last() {
                keys.extend(page.iter().map(|it| it.0));
                page = table.by("by").limit(7).after(key, row).rows(tx)?;
            }
            Ok(keys)
        });
        assert_eq!(paged.unwrap(), keys(&|_| true), "{name}");
        assert_eq!(self.range(&[name, "BY", "by"]), Ok(keys(&|_| true)), "{name}");
        for bound in &values[..4] {
            let (own, json) = (bound.clone(), serde_json::to_string(bound).unwrap());
            let found = self.on(&table, move |table, tx| {
                Ok([table.by("by").equal(&own).keys(tx)?, table.by("by").range(own.clone()..).keys(tx)?])
            });
            let expected = [keys(&|it| it == bound), keys(&|it| it >= bound)];
            assert_eq!(found.unwrap(), expected, "{name} {json}");
            let found = ["EQUAL", "FROM"].map(|word| self.range(&[name, "BY", "by", word, &json]).unwrap());
            assert_eq!(found, expected, "{name} {json}");
        }
    }
}

fn time(text: &str) -> Time {
    text.parse().unwrap()
}

/// Many are equal, in different zones.
fn draw_time(rng: &mut fastrand::Rng) -> Time {
    let time = time("2030-01-31T12:00:00Z") + chrono::Duration::milliseconds(500 * rng.i64(-6..6));
    time.with_timezone(&FixedOffset::east_opt(1800 * rng.i32(-26..26)).unwrap())
}

fn drawn<T>(mut draw: impl FnMut(&mut fastrand::Rng) -> T) -> Vec<T> {
    let mut rng = fastrand::Rng::with_seed(1);
    (0..40).map(|_| draw(&mut rng)).collect()
}

#[test]
fn bug_3051_each_type_sorts_as_its_values_do_wherever_it_lies() {
    let parties = Parties::of(Cluster::up("--nodes 1"));
    let days = [NaiveDate::MAX, NaiveDate::MIN, time("2030-01-31T12:00:00Z").date_naive()];
    let years =
        [-10_001, -2, -1, 0, 999, 2031, 9999, 10_000].map(|it| NaiveDate::from_yo_opt(it, 9).unwrap());
    parties.must_sort_everywhere([&days[..], &years].concat());
    parties.must_sort_everywhere(drawn(draw_time));
    parties.must_sort_everywhere(drawn(|rng| rng.bool().then(|| draw_time(rng).to_utc())));
    parties.must_sort_everywhere(drawn(|rng| (rng.bool(), draw_time(rng).naive_local())));
    parties.must_sort_everywhere(drawn(|rng| Vec::from_iter((0..rng.u8(..3)).map(|_| draw_time(rng)))));
    parties.must_sort_everywhere(drawn(|rng| {
        let text = String::from_iter((0..rng.u8(..3)).map(|_| ['\0', '+', '2', 'é'][rng.usize(..4)]));
        (text, rng.i64(..) >> rng.u8(..64), rng.f64() - 0.5)
    }));
    parties.must_sort(&drawn(draw_time), "it", |it| With { it });
    // A string stays one, whatever it looks like.
    parties.must_sort_in_sight(&drawn(|rng| draw_time(rng).to_rfc3339()));
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Call {
    due: DateTime<Utc>,
    slot: Time,
    #[serde(flatten)]
    other: OtherFields,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Lease {
    until: NaiveDate,
    holder: String,
}

/// `formats/directories/spoil.rs` has their rows.
#[test]
fn indexes_that_format_31_left_in_the_wrong_order_give_no_wrong_answer_and_are_built_again() {
    let (cluster, _) = Cluster::old("31-spoiled");
    cluster.run("cluster up");
    let parties = Parties::of(cluster);
    let is_refused =
        |found: Result<Vec<u32>, String>| found.unwrap_err().contains("as text. Call `build_indexes`");
    let calls = Table::<u32, Call>::new("calls")
        .with_index(Index::new("by due", ["due"]))
        .with_index(Index::new("by slot", ["slot"]).unique());
    let by =
        |index| parties.on(&calls, move |calls, tx| calls.by(index).keys(tx)).map_err(|it| it.to_string());
    let insert = |key, slot| {
        let row = move || Call { due: time(slot).to_utc(), slot: time(slot), ..Call::default() };
        parties.on(&calls, move |calls, tx| calls.insert(tx, &key, &row()))
    };
    assert!(is_refused(by("by due")) && is_refused(parties.range(&["calls", "BY", "by due"])));
    assert!(is_refused(parties.range(&["calls", "BY", "by slot", "EQUAL", r#""2030-01-31T11:00:00Z""#])));
    assert_eq!(parties.range(&["calls"]), Ok(vec![1, 2, 3]));
    insert(4, "2030-01-31T08:00:00-05:00").unwrap();

    let built = parties.guest.build_indexes(&calls);
    assert!(matches!(&built, Err(Error::Duplicate { rows, .. }) if rows == "2 and 3"), "{built:?}");
    assert_eq!(by("by due"), Ok(vec![1, 2, 3, 4]));
    assert!(is_refused(by("by slot")));
    insert(3, "2030-01-31T13:00:01+01:00").unwrap();
    parties.guest.build_indexes(&calls).unwrap();
    assert_eq!(
        [by("by slot"), parties.range(&["calls", "BY", "by slot"])],
        [(); 2].map(|()| Ok(vec![1, 2, 3, 4]))
    );
    assert!(matches!(insert(5, "2030-01-31T11:00:00Z"), Err(Error::Duplicate { .. })));

    let leases = Table::<u32, Lease>::new("leases").with_index(Index::new("by end", ["until"]));
    let ends = |word| parties.range(&["leases", "BY", "by end", word, r#""2031-01-01""#]);
    assert!(is_refused(ends("FROM")) && is_refused(ends("BELOW")));
    // With no far date, its order is right.
    let lease = parties.on(&leases, |leases, tx| leases.remove(tx, &3)).unwrap().unwrap();
    assert_eq!(ends("FROM"), Ok(vec![2]));
    parties.on(&leases, move |leases, tx| leases.insert(tx, &3, &lease)).unwrap();
    parties.guest.build_indexes(&leases).unwrap();
    assert_eq!([ends("BELOW"), ends("FROM")], [Ok(vec![1]), Ok(vec![2, 3])]);
}
