//! The log stays within its budget: about three times the data, and a few segments.
//!
//! Every random run is watched, but few write enough to outgrow that by much. So [`wear`] draws runs that do little else.

use super::dice::Dice;
use crate::world::{Body, World};
use crate::{DiskTrouble, Setup, Story, ms, txn};
use fastrand::Rng;
use harbor_core::{NodeId, Settings};
use std::collections::BTreeMap;

pub(super) struct Space {
    segment_bytes: u64,
    /// The most that there has ever been, since space is given back slowly.
    data_bytes: u64,
    /// The most that each node's disk has held.
    peaks: BTreeMap<NodeId, u64>,
    /// What the disk of each node that is no member held when it left.
    left_with: BTreeMap<NodeId, u64>,
}

impl Space {
    pub fn new(settings: &Settings, data_bytes: u64) -> Space {
        Space {
            segment_bytes: settings.limits.segment_bytes,
            data_bytes,
            peaks: BTreeMap::new(),
            left_with: BTreeMap::new(),
        }
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        self.data_bytes = self.data_bytes.max(world.table_bytes());
        let is_member = members_of(world);
        for id in world.nodes() {
            let peak = self.peaks.entry(id).or_default();
            *peak = world.disk_bytes(id).max(*peak);
            if is_member(id) {
                self.left_with.remove(&id);
            } else {
                self.left_with.entry(id).or_insert_with(|| world.disk_bytes(id));
            }
        }
    }

    pub fn check(&self, world: &World<impl Body>) {
        if let Some((id, bytes)) = self.over_budget(world).next() {
            panic!(
                "the log is over its budget: node {id} has {bytes} bytes, for {} of data",
                self.data_bytes
            );
        }
    }

    /// Leaves out the segments that are free, and have yet to be removed. Trims come with epochs, and a node that is no
    /// member gets none. So that may keep the burst that it left with, and not a byte more.
    pub fn check_trimmed(&self, world: &World<impl Body>) {
        for (id, node) in world.nodes().into_iter().filter_map(|id| Some((id, world.node(id)?))) {
            let bytes = node.log_bytes();
            assert!(
                bytes <= self.budget().max(self.left_with.get(&id).copied().unwrap_or(0)),
                "the log is over its budget: node {id} has {bytes} bytes untrimmed"
            );
        }
    }

    /// The bytes of all logs that are over it.
    pub fn excess(&self, world: &World<impl Body>) -> u64 {
        self.over_budget(world).map(|(_, bytes)| bytes).sum()
    }

    /// Trimming begins at three times the data and two segments, and gets epochs of its own at twice that. The rest is for spare
    /// segments, and for what is written during a checkpoint.
    fn budget(&self) -> u64 {
        12 * (self.data_bytes + self.segment_bytes) + (256 << 10)
    }

    /// A node that is down or removed cannot trim. So it may keep a burst, but only one that a member which runs has had too.
    fn over_budget(&self, world: &World<impl Body>) -> impl Iterator<Item = (NodeId, u64)> {
        let (budget, runs) = (self.budget(), |id| world.node(id).is_some());
        let is_member = members_of(world);
        let trims = move |id| runs(id) && is_member(id);
        let burst = self.peaks.iter().filter(|(id, _)| trims(**id)).map(|(_, &peak)| peak).max().unwrap_or(0);
        // Its disk may have had a few more spare segments.
        let limit_if_down = budget.max(burst + 2 * self.segment_bytes);
        let sizes = world.nodes().into_iter().map(|id| (id, world.disk_bytes(id)));
        sizes.filter(move |&(id, bytes)| bytes > if trims(id) { budget } else { limit_if_down })
    }
}

fn members_of(world: &World<impl Body>) -> impl Fn(NodeId) -> bool + Copy {
    let view = world.view();
    move |id| view.is_none_or(|view| view.cell_of(id).is_some())
}

/// Writes one value again and again beside others that rest, while a home's disk is slow, or the power keeps failing.
pub fn wear(seed: u64, adjust: impl FnOnce(&mut Setup)) {
    let mut rng = Rng::with_seed(crate::object_id(seed).0);
    let mut setup = Setup::new(rng.usize(1..=7)).seed(seed).spread(rng.usize(1..=3), 1);
    setup.settings.cell_size = rng.bool().then(|| rng.usize(1..=3));
    setup.settings.limits.segment_bytes = rng.scale(32..=256).next_multiple_of(4) << 10;
    setup.thorough = false;
    adjust(&mut setup);
    let (hot, stacks) = (rng.pick(&[8, 8, 30_000, 300_000]), rng.pick(&[0, 10, 250]));
    let (mut space, mut story) =
        (Space::new(&setup.settings, stacks * 20 * 200 + hot as u64), Story::with(setup));
    let nodes = story.nodes();
    for stack in 0..stacks {
        let fill = (0..20).fold(txn().padded_to(200), |txn, n| txn.set(&format!("crate{stack}/{n}"), 1));
        story.commit(nodes[0], fill);
    }
    if rng.bool() {
        let home = rng.pick(&story.view().shards).home;
        let millis = rng.u64(20..=80);
        story.set_disk_trouble(home, Some(DiskTrouble::Slow(ms(millis))));
        // A log is trimmed only by a write, so it also holds what comes during a few of those.
        space.data_bytes += hot as u64 * millis / 5;
    }
    let (cuts_power, node) = (rng.one_in(3), rng.pick(&nodes));
    if cuts_power {
        // Spare segments are removed slowly, and a start begins that wait again.
        space.data_bytes += space.segment_bytes / 2;
    }
    for _ in 0..if cuts_power { 80 } else { (40_000_000 / hot).min(800) } {
        story.commit(node, txn().add("berth", 1).padded_to(hot));
        if cuts_power {
            story.run_for(ms(rng.u64(10..30)));
            nodes.iter().for_each(|&id| story.cut_power(id));
            nodes.iter().for_each(|&id| story.start(id));
            story.settle();
        }
        space.check(&story);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbor_core::views::Command;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    /// Takes a member's log over its budget, before the hub's slow disk lets anybody trim.
    fn burst(story: &mut Story, space: &Space) {
        let (hub, member) = story.hub_and_member();
        story.set_disk_trouble(hub, Some(DiskTrouble::Slow(ms(600))));
        (0..120).for_each(|_| _ = story.commit(member, txn().add("berth", 1)));
        assert!(story.node(member).unwrap().log_bytes() > space.budget(), "the burst left no excess");
    }

    /// A member is killed at the end of a burst, which the others then trim.
    fn excess_of_a_dead_node(has_seen_the_burst: bool) -> u64 {
        let setup = Setup::new(3).with(|settings| settings.limits.segment_bytes = 32 << 10);
        let (mut space, mut story) = (Space::new(&setup.settings, 0), Story::with(setup));
        let (hub, member) = story.hub_and_member();
        burst(&mut story, &space);
        story.kill(member);
        if has_seen_the_burst {
            space.look(&story);
        }
        story.set_disk_trouble(hub, None);
        story.run_for(ms(10_000));
        space.look(&story);
        space.excess(&story)
    }

    #[test]
    fn a_removed_node_may_keep_only_what_it_left_with() {
        let setup = Setup::new(3).with(|settings| settings.limits.segment_bytes = 32 << 10);
        let (mut space, mut story) = (Space::new(&setup.settings, 0), Story::with(setup));
        let (hub, member) = story.hub_and_member();
        burst(&mut story, &space);
        story.kill(member);
        story.set_disk_trouble(hub, None);
        story.command(hub, Command::Remove(vec![member]));
        story.run_for(ms(10_000));
        space.look(&story);
        story.start(member);
        story.run_for(ms(10_000));
        space.check_trimmed(&story);
        space.left_with.insert(member, story.node(member).unwrap().log_bytes() - 1);
        assert!(catch_unwind(AssertUnwindSafe(|| space.check_trimmed(&story))).is_err());
    }

    #[test]
    fn a_node_that_is_down_may_keep_only_a_burst_that_another_has_had() {
        assert_eq!(excess_of_a_dead_node(true), 0);
        assert_ne!(excess_of_a_dead_node(false), 0);
    }
}
