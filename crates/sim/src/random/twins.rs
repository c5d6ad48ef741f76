//! Plays an operator who starts a stand-in for a node that has only frozen, and all that may follow.
//!
//! The two machines take turns under the name, until one is killed or stops itself. All that time the node
//! counts against the budget of faults, as one that has lost its disk.

use super::dice::Dice;
use super::membership::Nodes;
use crate::{Body, Files, World, ms};
use fastrand::Rng;
use harbor_core::trouble::Halt;
use harbor_core::{Lane, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct Twins {
    rng: Rng,
    suspect_after: Duration,
    pairs: BTreeMap<NodeId, Pair>,
    /// The twin that is left may have been replaced and not know it yet. Each with the time since which there
    /// has been no other fault.
    in_doubt: BTreeMap<NodeId, Time>,
    /// When each last lost its twin. No process that has started since can have been replaced.
    parted_at: BTreeMap<NodeId, Time>,
}

struct Pair {
    next_step: Time,
    swaps_left: u32,
}

impl Twins {
    pub fn new(rng: Rng, suspect_after: Duration) -> Twins {
        let (pairs, in_doubt, parted_at) = Default::default();
        Twins { rng, suspect_after, pairs, in_doubt, parted_at }
    }

    /// The nodes that cannot be counted on, whatever they say of themselves.
    pub fn nodes(&self) -> Nodes {
        self.pairs.keys().chain(self.in_doubt.keys()).copied().collect()
    }

    pub fn next_step(&self) -> Time {
        self.pairs.values().map(|pair| pair.next_step).min().unwrap_or(Time::NEVER)
    }

    /// The stand-in's disk is empty, a copy of the frozen one, or the `old` one.
    pub fn start_stand_in(&mut self, world: &mut World<impl Body>, id: NodeId, old: &Files) {
        if self.pairs.contains_key(&id) {
            return;
        }
        let files = self.rng.pick(&[Files::default(), world.save_disk(id), old.clone()]);
        world.start_stand_in(id, files);
        let swaps_left = if self.rng.bool() { 0 } else { self.rng.scale(1..=20) as u32 };
        let next_step = world.now() + self.rng.span(self.suspect_after / 4..=10 * self.suspect_after);
        self.pairs.insert(id, Pair { next_step, swaps_left });
    }

    /// Returns the disks of the machines that it has taken away. Call it often.
    pub fn tend(&mut self, world: &mut World<impl Body>, gone: &Nodes) -> Vec<(NodeId, Files)> {
        let (now, mut disks) = (world.now(), Vec::new());
        for (id, pair) in self.pairs.extract_if(.., |_, pair| pair.next_step <= now).collect::<Vec<_>>() {
            end_deafness(world, id);
            if !world.twin_is_alive(id) || gone.contains(&id) {
                disks.push((id, world.discard_twin(id)));
            } else if pair.swaps_left > 0 {
                world.swap_twins(id);
                if self.rng.bool() {
                    // It reaches its hub, but nobody tells it whether it has been replaced.
                    world.nodes().into_iter().for_each(|peer| world.hold(peer, id, Lane::Control));
                }
                let next_step = now + self.rng.span(ms(1) / 10..=self.suspect_after);
                self.pairs.insert(id, Pair { next_step, swaps_left: pair.swaps_left - 1 });
                continue;
            } else if self.rng.one_in(6) && world.is_up(id) {
                disks.push((id, world.discard_twin(id)));
            } else {
                disks.push((id, world.fall_back_on_twin(id)));
            }
            self.note_parting(now, id);
        }
        disks
    }

    /// Kills the frozen twin, if there is one.
    pub fn call_off(&mut self, world: &mut World<impl Body>, id: NodeId) {
        if self.pairs.remove(&id).is_some() {
            end_deafness(world, id);
            world.discard_twin(id);
            self.note_parting(world.now(), id);
        }
    }

    fn note_parting(&mut self, now: Time, id: NodeId) {
        self.in_doubt.insert(id, now);
        self.parted_at.insert(id, now);
    }

    /// Whether the node has stopped because it was replaced. Panics if it cannot have been.
    pub fn was_replaced(&self, world: &World<impl Body>, id: NodeId) -> bool {
        let replaced = world.why_stopped(id) == Some(&Halt::Replaced);
        let had_twin = self.parted_at.get(&id).is_some_and(|&parted| world.last_started_at(id) <= parted);
        let may_be = self.pairs.contains_key(&id) || had_twin;
        assert!(
            !replaced || may_be,
            "node {id} took itself for replaced, but has had no twin since it started"
        );
        replaced
    }

    /// A dead twin's last join request may still be on its way. So a node is trusted again only once it has
    /// served for a while with no `other_faults`.
    pub fn review_doubts(&mut self, world: &World<impl Body>, living: &[NodeId], other_faults: bool) {
        let (now, is_calm) = (world.now(), !other_faults && self.pairs.is_empty());
        self.in_doubt.retain(|id, since| {
            let serves = || world.serves_newest(*id) && world.leader().is_some();
            if !is_calm || living.contains(id) && !serves() {
                *since = now;
            }
            now - *since < 3 * self.suspect_after
        });
    }
}

fn end_deafness(world: &mut World<impl Body>, id: NodeId) {
    world.nodes().into_iter().for_each(|peer| world.release(peer, id));
}
