//! A port, planned by several processes at once. Ships wait for a berth, cranes wait for containers, and a ship sails
//! when its last one is in the yard. Nobody polls or takes a lock, and no container is ever lost or in two places.
//!
//! ```sh
//! cargo run --example port_planning                                         # alone, in a temporary folder
//! cargo run --example port_planning -- cluster.toml ID [SHIPS [CRANES]]     # as node ID of a cluster
//! ```
//!
//! `python/examples/port_planning.py` is the same program, and the two can plan one port together.

use harbor::{Cancel, Config, Error, Harbor, Map, NodeId, Object, Queue, Result, Tx};
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::time::Duration;

const BERTHS: std::ops::Range<u32> = 7..9;
const CONTAINERS_A_SHIP: u32 = 10;

/// What lies at a berth. A free berth is a missing object.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Ship {
    name: String,
    aboard: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Container {
    ship: String,
    number: u32,
    berth: u32,
    /// The hour at which a lorry comes for it.
    due: u32,
}

static CHILLED: LazyLock<Queue<Container>> = LazyLock::new(|| Queue::new("lifts:chilled"));
static DRY: LazyLock<Queue<Container>> = LazyLock::new(|| Queue::new("lifts:dry"));
/// From a container's hour, ship and number, to the crane that lifted it.
static YARD: LazyLock<Map<(u32, String, u32), String>> = LazyLock::new(|| Map::new("yard"));

fn berth(number: u32) -> Object<Ship> {
    Object::new(format!("berth:{number}"))
}

/// Takes the first free berth, and gives the cranes their work. With none free, it waits.
fn moor(tx: &mut Tx, name: &str) -> Result<u32> {
    for at in BERTHS {
        if tx.get(&berth(at))?.is_none() {
            tx.set(&berth(at), &Ship { name: name.into(), aboard: CONTAINERS_A_SHIP })?;
            for number in 0..CONTAINERS_A_SHIP {
                let lifts = if number % 3 == 0 { &CHILLED } else { &DRY };
                lifts.push_back(tx, &Container { ship: name.into(), number, berth: at, due: 8 + number })?;
            }
            return Ok(at);
        }
    }
    tx.retry()
}

/// Frees the berth, once the ship is empty.
fn sail(tx: &mut Tx, at: u32) -> Result<()> {
    match tx.get(&berth(at))? {
        Some(ship) if ship.aboard > 0 => tx.retry(),
        _ => tx.delete(&berth(at)).map(drop),
    }
}

/// Moves one container from its ship to the yard, a chilled one if there is any. With none at all, it waits.
fn lift(tx: &mut Tx, crane: &str) -> Result<()> {
    let container = tx.or_else(|tx| CHILLED.take_front(tx), |tx| DRY.take_front(tx))?;
    // An error undoes the pop with the rest.
    let ship = tx.get(&berth(container.berth))?.filter(|ship| ship.name == container.ship);
    let ship = ship.ok_or_else(|| Error::abort("the container's ship has gone"))?;
    tx.set(&berth(container.berth), &Ship { aboard: ship.aboard - 1, ..ship })?;
    YARD.insert(tx, &(container.due, container.ship, container.number), &crane.into()).map(drop)
}

fn run_ship(port: &Harbor, name: String) -> Result<()> {
    // The keys that are known ahead are declared, so they come in one trip. A body may use others too.
    let mooring = port.transaction().writes(BERTHS.map(berth)).writes([&*CHILLED, &*DRY]);
    let ship = name.clone();
    let at = mooring.run(move |tx| moor(tx, &ship))?;
    port.transaction().writes([berth(at)]).run(move |tx| sail(tx, at))?;
    println!("{name} was unloaded at berth:{at}");
    Ok(())
}

fn run_crane(port: &Harbor, name: String, closing: &Cancel) -> Result<()> {
    loop {
        let name = name.clone();
        match port
            .transaction()
            .writes([&*CHILLED, &*DRY])
            .cancel_with(closing)
            .run(move |tx| lift(tx, &name))
        {
            Err(Error::Cancelled) => return Ok(()),
            lifted => lifted?,
        }
    }
}

fn run_ships(port: &Harbor, count: u32) -> Result<()> {
    std::thread::scope(|scope| {
        let names = (0..count).map(|number| format!("ship:{}.{number}", port.id()));
        let ships: Vec<_> = names.map(|name| scope.spawn(move || run_ship(port, name))).collect();
        ships.into_iter().try_for_each(|ship| ship.join().expect("a ship panicked"))
    })?;
    let due =
        port.atomically(|tx| YARD.range(tx, (14, String::new(), 0)..(16, String::new(), 0), usize::MAX))?;
    println!("done: {} containers in the yard are due from 14:00 to 16:00", due.len());
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let count = |index: usize, default: u32| arguments.get(index).map_or(Ok(default), |count| count.parse());
    let (ships, cranes, dir) = (count(2, 6)?, count(3, 2)?, tempfile::tempdir()?);
    let port = match &arguments[..] {
        [] => Harbor::open(dir.path())?,
        [file, id, ..] => Harbor::start(Config::load(file)?, NodeId(id.parse()?))?,
        _ => return Err("usage: port_planning [CLUSTER_FILE ID [SHIPS [CRANES]]]".into()),
    };
    port.wait_until_serving(Duration::from_secs(600))?;

    let (port, closing) = (&port, &Cancel::new());
    std::thread::scope(|scope| {
        let names = (0..cranes).map(|number| format!("crane:{}.{number}", port.id()));
        let cranes: Vec<_> = names.map(|name| scope.spawn(move || run_crane(port, name, closing))).collect();
        let planned = run_ships(port, ships);
        if planned.is_ok() && !arguments.is_empty() {
            eprintln!("The other planners may still need this node and its cranes. Enter stops it.");
            std::io::stdin().lines().next();
        }
        closing.cancel();
        cranes.into_iter().try_for_each(|crane| crane.join().expect("a crane panicked")).and(planned)
    })?;
    Ok(port.shutdown()?)
}
