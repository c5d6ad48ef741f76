//! The salvage that ends a random run. What it finds goes into the history, as a read of every object.

use super::dice::Dice;
use crate::World;
use crate::clients::{Clients, Job, id_of};
use fastrand::Rng;
use harbor_core::salvage::{Doubt, Salvaged};
use harbor_core::{NodeId, Time, Value};

/// While the promises hold, the disks alone have every acknowledged write.
pub(super) fn check_whole(world: &World<Job>, clients: &mut Clients, living: &[NodeId], objects: u32) {
    let salvaged = world.salvage(&world.save_disks(living), Vec::new()).expect("the cluster has served");
    assert!(salvaged.findings.gaps.is_empty(), "a salvage finds gaps: {:?}", salvaged.findings);
    assert!(!salvaged.findings.doubts.contains(&Doubt::OtherBranch), "one history: {:?}", salvaged.findings);
    reveal(world, clients, &salvaged, objects, world.now());
}

/// With too many disks lost, it must not claim to be complete. Without a gap, it is a state that the cluster was in.
pub(super) fn check_partial(
    world: &World<Job>,
    clients: &mut Clients,
    living: &[NodeId],
    objects: u32,
    rng: &mut Rng,
) {
    let count = if rng.bool() { living.len() } else { rng.usize(1..=living.len()) };
    let nodes = rng.some(living, count);
    let tables = if rng.bool() { world.save_tables(&nodes) } else { Vec::new() };
    let Some(salvaged) = world.salvage(&world.save_disks(&nodes), tables) else { return };
    let is_loaded = (0..objects).all(|object| find(&salvaged, object).is_some());
    if salvaged.findings.is_complete() {
        reveal(world, clients, &salvaged, objects, world.now());
    } else if salvaged.findings.gaps.is_empty() && is_loaded {
        reveal(world, clients, &salvaged, objects, Time(0));
    }
}

/// Enters that this was the state at some moment `since` then.
fn reveal(world: &World<Job>, clients: &mut Clients, salvaged: &Salvaged, objects: u32, since: Time) {
    let (since, now) = (clients.micros(since), clients.micros(world.now()));
    let seen =
        clients.read_all(NodeId(0), 0..objects, since, |object| find(salvaged, object).unwrap_or_default());
    clients.note_revealed(since, now, &seen);
}

fn find(salvaged: &Salvaged, object: u32) -> Option<Value> {
    let place = salvaged.objects.binary_search_by_key(&id_of(object), |(id, _)| *id).ok()?;
    Some(salvaged.objects[place].1.clone())
}
