//! Who a partial partition really cuts off. No member has a second way to hub or leader, so a node that
//! reaches no leader, or not its hub, for about `give_up_after` on end may give up, until it is back. No
//! other may.
//!
//! A node also lacks them while nobody leads, or while one of them is down or cut off itself. But that alone
//! is no excuse, since the cluster must soon mend it. So partial partitions must account for at least half of
//! the outage. An outage may begin before the first of them, if it is unbroken until then and the node
//! commits nothing. It ends with the last, unless another follows before the node could have had an answer
//! from its hub.

use crate::world::{Body, World};
use harbor_core::{NodeId, Time};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

/// How often a link is crossed before the first answer comes over it: each way is dialled, and then carries a
/// packet.
const FIRST_ANSWER: u32 = 6;

pub(super) struct Stranded {
    /// "About": a node that waits tests the cluster once in each eighth of its lease, and counts from there.
    lease: Duration,
    /// How long a node that is no longer cut off may take to find that out.
    time_to_return: Duration,
    /// Having hub and leader for less than this ends no outage: the node looks for its hub only so often. A
    /// slowed link adds to it.
    glimpse: Duration,
    cuts: Vec<PartialPartition>,
    /// When the last of all cuts so far ends.
    mended: Option<Time>,
    looked: Time,
    outages: BTreeMap<NodeId, Outage>,
    /// How many each node had committed at the last look.
    commits: BTreeMap<NodeId, u64>,
    excused: BTreeMap<NodeId, RangeInclusive<Time>>,
}

/// A time in which a node has lacked its hub or a leader.
struct Outage {
    since: Time,
    until: Time,
    /// For how much of it a partial partition parted it from one of them.
    parted: Duration,
}

struct PartialPartition {
    near: Vec<NodeId>,
    far: Vec<NodeId>,
    until: Time,
}

impl Stranded {
    pub fn new(give_up_after: Duration) -> Stranded {
        Stranded {
            lease: give_up_after * 7 / 8,
            time_to_return: give_up_after / 4,
            glimpse: give_up_after / 32,
            cuts: Vec::new(),
            mended: None,
            looked: Time(0),
            outages: BTreeMap::new(),
            commits: BTreeMap::new(),
            excused: BTreeMap::new(),
        }
    }

    pub fn note_cut(&mut self, now: Time, near: &[NodeId], far: &[NodeId], lasts: Duration) {
        self.cuts.push(PartialPartition { near: near.to_vec(), far: far.to_vec(), until: now + lasts });
        self.mended = self.mended.max(Some(now + lasts));
    }

    pub fn excuses(&self, id: NodeId, failed_at: Time) -> bool {
        self.excused.get(&id).is_some_and(|span| span.contains(&failed_at))
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        let now = world.now();
        self.cuts.retain(|cut| cut.until > now);
        let elapsed = now - std::mem::replace(&mut self.looked, now);
        let leader = world.leader();
        for id in world.nodes() {
            let hub = world.view().and_then(|view| Some(view.cells[view.cell_of(id)?].hub));
            let slowness = hub.map_or(Duration::ZERO, |hub| world.slowness_between(id, hub));
            let glimpse = self.glimpse + slowness * FIRST_ANSWER;
            let among_cuts = self.mended.is_some_and(|mended| now < mended + glimpse);
            let commits = world.node(id).map_or(0, |node| node.counters().committed);
            let has_committed = self.commits.insert(id, commits) != Some(commits);
            let needed = leader.into_iter().chain(hub);
            let has_both = leader.is_some()
                && needed.clone().all(|needed| world.is_up(needed) && world.are_linked(id, needed));
            let is_over = |outage: &Outage| match among_cuts {
                _ if has_committed && (has_both || self.cuts.is_empty()) => true,
                true => has_both && now - outage.until >= glimpse,
                false => has_both || Some(outage.since) <= self.mended,
            };
            if self.outages.get(&id).is_some_and(is_over) {
                self.outages.remove(&id);
            }
            if has_both {
                continue;
            }
            let outage =
                self.outages.entry(id).or_insert(Outage { since: now, until: now, parted: Duration::ZERO });
            let parts_from =
                |needed| self.cuts.iter().any(|cut| cut.far.contains(&id) && cut.near.contains(&needed));
            // To be parted from the dead is no excuse, or a failover that never comes would have one.
            if needed.filter(|&needed| world.is_up(needed)).any(parts_from) {
                outage.parted += elapsed.min(now - outage.since);
            }
            outage.until = now;
            let from = outage.since + self.lease;
            if !self.cuts.is_empty() && now >= from && 2 * outage.parted >= now - outage.since {
                self.excused.insert(id, from..=now + self.time_to_return);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Story, ms, txn};
    use std::ops::Range;

    /// When a member is excused that has no leader for 30 s, and is parted from its hub in the `cut`. All in
    /// ms.
    fn excused(cut: Range<u64>, hub_dies: bool) -> Option<RangeInclusive<u64>> {
        let (mut story, mut stranded) = (Story::new(7), Stranded::new(ms(8000)));
        let member = story.plain_members()[0];
        let hub = story.hub_of(member);
        let dies = |&id: &NodeId| id != member && (id != hub || hub_dies);
        story.nodes().into_iter().filter(dies).for_each(|id| story.kill(id));
        story.run_until("nobody leads", |story| story.leader().is_none());
        let mut times = Vec::new();
        for at in (0..30_000).step_by(100) {
            stranded.look(&story);
            if at == cut.start {
                stranded.note_cut(story.now(), &[hub], &[member], ms(cut.end - cut.start));
            }
            times.extend(stranded.excuses(member, story.now()).then_some(at));
            story.run_for(ms(100));
        }
        Some(*times.first()?..=*times.last()?)
    }

    #[test]
    fn an_outage_begins_before_the_cut_and_its_excuse_ends_soon_after() {
        assert_eq!(excused(1200..12_000, false), Some(7000..=13_900));
    }

    #[test]
    fn time_in_which_a_node_commits_without_a_leader_does_not_count() {
        let (mut story, mut stranded) = (Story::new(7), Stranded::new(ms(8000)));
        let (member, leader) = (story.plain_members()[0], story.leader().unwrap());
        story.partition(&[leader], &[member]);
        let start = story.now();
        while story.now() < start + ms(3000) {
            story.commit(member, txn().add("berth", 1));
            stranded.look(&story);
            story.run_for(ms(100));
        }
        let cut = story.now();
        stranded.note_cut(cut, &[story.hub_of(member)], &[member], ms(20_000));
        while !stranded.excuses(member, story.now()) {
            assert!(story.now() < cut + ms(8000), "it was never excused");
            story.run_for(ms(100));
            stranded.look(&story);
        }
        assert!(story.now() >= cut + ms(6800));
    }

    /// When a member is first excused that is parted from its hub, but for a `gap` after 5 s. All in ms.
    fn excused_despite(gap: u64, hubs_slowness: u64, commits: bool) -> Option<u64> {
        let (mut story, mut stranded) = (Story::new(7), Stranded::new(ms(8000)));
        let (hub, member) = story.hub_and_member();
        let mut cut = None;
        stranded.note_cut(story.now(), &[], &[], ms(30_000));
        (0..20_000).step_by(10).find(|&at| {
            stranded.look(&story);
            if at == 0 || at == 5000 + gap {
                stranded.note_cut(story.now(), &[hub], &[member], ms(if at == 0 { 5000 } else { 15_000 }));
                cut = Some(story.partition(&[hub], &[member]));
            } else if let Some(cut) = cut.take_if(|_| at == 5000) {
                story.slow(hub, ms(hubs_slowness));
                story.mend(cut);
                commits.then(|| story.submit(member, txn().add("berth", 1)));
            }
            story.run_for(ms(10));
            stranded.excuses(member, story.now())
        })
    }

    #[test]
    fn only_a_gap_that_is_too_short_for_an_answer_ends_no_outage() {
        assert!(excused_despite(350, 20, false).is_some_and(|at| at < 7100));
        for (gap, slowness, commits) in [(350, 0, false), (400, 20, false), (350, 20, true)] {
            assert!(excused_despite(gap, slowness, commits) > Some(12_000), "{gap}, {slowness}, {commits}");
        }
    }

    #[test]
    fn the_lack_of_a_leader_is_no_excuse() {
        assert_eq!(excused(30_000..31_000, false), None);
        assert_eq!(excused(0..4000, false), None);
        assert_eq!(excused(5000..9000, false), None);
    }

    #[test]
    fn a_cut_from_a_dead_hub_is_no_excuse() {
        assert_eq!(excused(1200..12_000, true), None);
    }
}
