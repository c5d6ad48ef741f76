//! Four planners share one port. Each berths ships, queues their containers on the berth's crane, and has the
//! crane stack them in the yard. No planner takes a lock, and no container is ever lost or in two places.
//!
//! Run it with `cargo run --example port_planning`.

use harbor::{Error, Harbor, Object, Result, Tx};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const PLANNERS: u32 = 4;
const SHIPS_EACH: u32 = 3;
const CONTAINERS_A_SHIP: u32 = 10;
const BERTHS: u32 = 2;
const STACKS: u32 = 30;
const STACK_HEIGHT: usize = 5;

#[derive(Clone, Serialize, Deserialize)]
struct Container {
    ship: u32,
    number: u32,
}

/// The ship that lies there. An absent object is a free berth.
fn berth(number: u32) -> Object<u32> {
    Object::new(format!("berth/{number}"))
}

fn crane_queue(berth: u32) -> Object<VecDeque<Container>> {
    Object::new(format!("crane/{berth}"))
}

fn stack(number: u32) -> Object<Vec<Container>> {
    Object::new(format!("stack/{number}"))
}

/// The keys are known ahead, so they are declared, and the body runs once however many planners compete.
fn moor(port: &Harbor, ship: u32, at: u32) -> Result<bool> {
    let (berth, crane) = (berth(at), crane_queue(at));
    port.transaction().writes([berth.key(), crane.key()]).run(move |tx| {
        if tx.get(&berth)?.is_some() {
            return Ok(false);
        }
        tx.set(&berth, &ship)?;
        tx.set(&crane, &(0..CONTAINERS_A_SHIP).map(|number| Container { ship, number }).collect())?;
        Ok(true)
    })
}

/// Which stack has room depends on what the body reads, so it discovers them. Returns whether any work is left.
fn lift_one(tx: &mut Tx, at: u32) -> Result<bool> {
    let mut queue = tx.get_for_update(&crane_queue(at))?.unwrap_or_default();
    let Some(container) = queue.pop_front() else {
        tx.delete(&berth(at))?;
        return Ok(false);
    };
    tx.set(&crane_queue(at), &queue)?;
    for place in (0..STACKS).map(|step| stack((container.ship * 7 + step) % STACKS)) {
        let mut pile = tx.get(&place)?.unwrap_or_default();
        if pile.len() < STACK_HEIGHT {
            pile.push(container);
            tx.set(&place, &pile)?;
            return Ok(true);
        }
    }
    // The write to the queue is undone with the rest: the container stays on the crane.
    Err(Error::abort("the yard is full"))
}

fn plan(port: &Harbor, planner: u32) -> Result<()> {
    for ship in planner * SHIPS_EACH..(planner + 1) * SHIPS_EACH {
        let mut at = ship % BERTHS;
        while !moor(port, ship, at)? {
            at = (at + 1) % BERTHS;
        }
        while port.atomically(move |tx| lift_one(tx, at))? {}
        println!("planner {planner} has unloaded ship {ship} at berth {at}");
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = tempfile::tempdir()?;
    let port = Harbor::open(dir.path())?;
    std::thread::scope(|scope| {
        let port = &port;
        let planners: Vec<_> =
            (0..PLANNERS).map(|planner| scope.spawn(move || plan(port, planner))).collect();
        planners.into_iter().try_for_each(|planner| planner.join().expect("a planner panicked"))
    })?;

    // All that was acknowledged is on the disk.
    drop(port);
    let port = Harbor::open(dir.path())?;
    let stacked = port.transaction().reads((0..STACKS).map(stack)).run(|tx| {
        (0..STACKS)
            .map(|number| Ok(tx.get(&stack(number))?.map_or(0, |pile| pile.len())))
            .sum::<Result<usize>>()
    })?;
    assert_eq!(stacked as u32, PLANNERS * SHIPS_EACH * CONTAINERS_A_SHIP);
    println!("after a restart, all {stacked} containers are in the yard");
    Ok(())
}
