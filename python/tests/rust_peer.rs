//! The Rust half of three tests, in the data directory that it is given.
//!
//! For `test_values.py` it checks the values that Python has stored, and stores the same under other keys. With `seats`,
//! for `test_upgrades.py`, it is in turn an older program and a newer one. With `redis`, for `test_json.py`, it is given
//! a cluster file, and serves Redis clients at the address that it prints.

use harbor::{Harbor, Map, Object, Queue, Result, Tx};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Cargo {
    Dry,
    Chilled,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Ship {
    name: String,
    draught: f64,
    cargo: Cargo,
    calls: Vec<(u32, String)>,
    pilot: Option<String>,
}

fn exchange<T>(tx: &mut Tx, name: &str, value: T) -> Result<()>
where
    T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug,
{
    let (theirs, ours) = (format!("python:{name}"), format!("rust:{name}"));
    assert_eq!(tx.get(&Object::<T>::new(&theirs))?.as_ref(), Some(&value), "{name}");
    tx.set(&Object::new(&ours), &value)?;
    // A Redis client must see the same too.
    assert_eq!(tx.get_raw(&theirs).ok(), tx.get_raw(&ours).ok(), "{name}");
    assert_eq!(Queue::<T>::new(theirs + ":queue").pop_front(tx)?.as_ref(), Some(&value), "{name}");
    Queue::new(ours + ":queue").push_back(tx, &value)
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct NarrowSeat {
    row: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct OlderSeat {
    row: u32,
    #[serde(flatten)]
    other: harbor::OtherFields,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct NewerSeat {
    row: u32,
    meal: Option<String>,
}

fn move_seats(tx: &mut Tx) -> Result<()> {
    assert!(tx.get(&Object::<NarrowSeat>::new("by newer python")).is_err());
    let older = Object::<OlderSeat>::new("by newer python");
    let seat = tx.get(&older)?.expect("Python has stored it");
    tx.set(&older, &OlderSeat { row: seat.row + 1, ..seat })?;
    let newer = Object::<NewerSeat>::new("by older python");
    let seat = tx.get(&newer)?.expect("Python has stored it");
    tx.set(&newer, &NewerSeat { meal: Some("fish".into()), ..seat })
}

fn serve_redis(file: &str) -> Result<()> {
    let harbor = Harbor::start(harbor::Config::load(file)?, harbor::NodeId(0))?;
    harbor.wait_until_serving(std::time::Duration::from_secs(120))?;
    harbor.admin().watch("yard:")?;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").expect("a port is free");
    let server = harbor_redis::serve_on(&harbor, listener).expect("it serves");
    println!("{}", server.address());
    std::io::stdin().lines().for_each(drop);
    Ok(())
}

fn main() -> Result<()> {
    let path = std::env::args().nth(1).expect("a data directory");
    if std::env::args().nth(2).as_deref() == Some("redis") {
        return serve_redis(&path);
    }
    let harbor = Harbor::open(path)?;
    if std::env::args().nth(2).as_deref() == Some("seats") {
        return harbor.atomically(move_seats);
    }
    harbor.atomically(|tx| {
        let calls = vec![(14, "Bergen".into())];
        exchange(
            tx,
            "ship",
            Ship { name: "Aurora".into(), draught: 11.3, cargo: Cargo::Chilled, calls, pilot: None },
        )?;
        exchange(tx, "cargo", Cargo::Dry)?;
        exchange(tx, "int", -7i32)?;
        exchange(tx, "huge", u128::MAX)?;
        exchange(tx, "float", 2.0f64)?;
        exchange(tx, "bool", true)?;
        exchange(tx, "none", None::<u8>)?;
        exchange(tx, "text", "Tromsø".to_owned())?;
        exchange(tx, "digits", "7".to_owned())?;
        exchange(tx, "bytes", b"abc".to_vec())?;
        exchange(tx, "binary", vec![0u8, 255])?;
        exchange(tx, "list", vec![1u32, 2])?;
        exchange(tx, "set", BTreeSet::from([300u32]))?;
        exchange(tx, "dict", BTreeMap::from([(1u8, (0.5f32, i128::MIN))]))?;
        let map = Map::<(i64, String, Vec<u8>, bool), u8>::new("map");
        assert_eq!(map.pop_first(tx)?, Some(((-1, "a".into(), vec![0], true), 1)));
        map.insert(tx, &(1, "b".into(), vec![255], false), &2).map(drop)
    })
}
