//! What a table and a map cost beside plain keys, with many writers. `journal/tables.md` has the figures.
//!
//!     table_figures URL ROWS SECONDS WRITERS CASE...
//!
//! It loads so many rows, and runs each case in turn. Four guests share the writers, and no transaction declares a key.
//!
//! | Case | Each transaction |
//! |---|---|
//! | `key` | Sets a plain key to a row |
//! | `change-key` | Reads a plain key, and changes a field |
//! | `insert` | Adds a row to a table with an index by owner, and a rising one by time |
//! | `update`, `move` | Reads a row, and changes a field that no index has; or its owner |
//! | `range`, `newest` | Reads 100 rows of one owner; or the newest 100. There is one reader |
//! | `map-insert`, `map-append`, `map-move` | Adds a random key to a map; or one that rises; or removes one and adds one |

use harbor::{Harbor, Index, Map, Object, Result, Table, Tx};
use serde::{Deserialize, Serialize};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

const GUESTS: usize = 4;
const BATCH: u64 = 5000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Order {
    owner: u64,
    at: u64,
    cents: u64,
}

/// One guest's handles.
#[derive(Clone)]
struct Data {
    orders: Table<u64, Order>,
    map: Map<u64, u64>,
    rows: u64,
}

fn scattered(n: u64) -> u64 {
    n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1
}

impl Data {
    fn new(run: u32, rows: u64) -> Data {
        let orders = Table::new(format!("orders/{run}"))
            .with_index(Index::new("by owner", ["owner"]))
            .with_index(Index::new("by time", ["at"]).rising());
        Data { orders, map: Map::new(format!("map/{run}")), rows }
    }

    fn order(&self) -> Order {
        let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        Order { owner: fastrand::u64(..self.rows.div_ceil(200)), at, cents: fastrand::u64(..) }
    }

    fn load(&self, guest: &Harbor, cases: &[String]) -> Result<()> {
        let mut keys = Vec::from_iter((0..self.rows).map(scattered));
        keys.sort_unstable();
        for batch in keys.chunks(BATCH as usize) {
            let rows = Vec::from_iter(batch.iter().map(|&key| (key, self.order())));
            let (data, has_map) = (self.clone(), cases.iter().any(|case| case.starts_with("map")));
            guest.atomically(move |tx| {
                data.map.extend(tx, rows.iter().filter(|_| has_map).map(|(key, _)| (*key, 0)))?;
                data.orders.extend(tx, &rows)
            })?;
        }
        Ok(())
    }

    fn body(&self, case: &str) -> impl Fn(&mut Tx) -> Result<()> + use<> {
        let (Data { orders, map, .. }, order, case) = (self.clone(), self.order(), case.to_owned());
        let (old, new) = (scattered(fastrand::u64(..self.rows)), fastrand::u64(..) >> 1);
        let object = Object::new(format!("order:{old}"));
        move |tx| match &case[..] {
            "key" => tx.set(&object, &order),
            "change-key" => {
                let was = tx.get_for_update(&object)?.unwrap_or(order.clone());
                tx.set(&object, &Order { cents: order.cents, ..was })
            }
            "insert" => orders.insert(tx, &new, &order).map(drop),
            "update" | "move" => {
                let mut row = orders.get_for_update(tx, &old)?.expect("it was loaded");
                if case == "move" {
                    row.owner = order.owner
                } else {
                    row.cents = order.cents
                }
                orders.insert(tx, &old, &row).map(drop)
            }
            "range" | "newest" => {
                let select = if case == "range" {
                    orders.by("by owner").equal(order.owner)
                } else {
                    orders.by("by time").rev()
                };
                select.limit(100).rows(tx).map(|rows| assert_eq!(rows.len(), 100))
            }
            "map-insert" => map.insert(tx, &new, &0).map(drop),
            "map-append" => map.insert(tx, &(1 << 63 | order.at << 8 | new & 255), &0).map(drop),
            "map-move" => map.remove(tx, &old).and_then(|_| map.insert(tx, &new, &0)).map(drop),
            _ => panic!("there is no case {case}"),
        }
    }
}

fn measure(guests: &[(Harbor, Data)], case: &str, writers: usize, span: Duration) {
    let (done, results) = mpsc::channel();
    let only_reads = matches!(case, "range" | "newest");
    let submit = |writer: usize| {
        let ((guest, data), done, began) = (&guests[writer % GUESTS], done.clone(), Instant::now());
        let transaction = guest.transaction().reads(only_reads.then_some(&data.orders));
        transaction.submit(data.body(case), move |result, trace| {
            _ = done.send((writer, result, trace.retries, began.elapsed()))
        });
    };
    let mut open = if only_reads { 1 } else { writers };
    (0..open).for_each(submit);
    let (began, warm, mut waits, mut retries) = (Instant::now(), span / 4, Vec::new(), 0.0);
    while open > 0 {
        let (writer, result, lost, waited) = results.recv().unwrap();
        result.unwrap();
        if (warm..warm + span).contains(&began.elapsed()) {
            waits.push(waited);
            retries += f64::from(lost);
        }
        if began.elapsed() < warm + span { submit(writer) } else { open -= 1 }
    }
    waits.sort();
    let ms = |percent: usize| {
        waits.get(waits.len() * percent / 100).map_or(f64::NAN, |wait| wait.as_secs_f64() * 1e3)
    };
    let (rate, retries) = (waits.len() as f64 / span.as_secs_f64(), retries / waits.len() as f64);
    println!(
        "{case:11} {rate:7.0} a second, p50 {:6.1} ms, p99 {:7.1} ms, {retries:.3} retries each",
        ms(50),
        ms(99)
    );
}

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [url, rows, seconds, writers, cases @ ..] = &args[..] else {
        panic!("table_figures URL ROWS SECONDS WRITERS CASE...")
    };
    let (run, rows, began) = (fastrand::u32(..), rows.parse().unwrap(), Instant::now());
    let guests =
        (0..GUESTS).map(|_| Ok((Harbor::connect(url)?, Data::new(run, rows)))).collect::<Result<Vec<_>>>()?;
    guests[0].1.load(&guests[0].0, cases)?;
    println!("loaded {rows} rows in {:.1} s", began.elapsed().as_secs_f64());
    for case in cases {
        measure(&guests, case, writers.parse().unwrap(), Duration::from_secs_f64(seconds.parse().unwrap()));
    }
    Ok(())
}
