//! Who may give up though no fault struck it: a node that has committed nothing for about a lease, and that partial
//! partitions parted from its hub or the leader for over half of that time. No other may.
//!
//! A node also lacks those two while nobody leads, or while one of them is down or cut off itself. But that is no
//! excuse, since the cluster must soon mend it.

use crate::world::{Body, World};
use harbor_core::{NodeId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

pub(super) struct Stranded {
    lease: Duration,
    /// The two sides of each partial partition, and when it ends.
    cuts: Vec<(Vec<NodeId>, Vec<NodeId>, Time)>,
    looked: Time,
    spells: BTreeMap<NodeId, Spell>,
    /// From when, and until when.
    excused: BTreeMap<NodeId, (Time, Time)>,
}

/// The time since a node last committed anything.
#[derive(Default)]
struct Spell {
    since: Time,
    commits: u64,
    /// The looks of the last lease at which it was parted, each with the time since the look before.
    parted: VecDeque<(Time, Duration)>,
}

impl Stranded {
    pub fn new(lease: Duration) -> Stranded {
        Stranded {
            lease,
            cuts: Vec::new(),
            looked: Time(0),
            spells: BTreeMap::new(),
            excused: BTreeMap::new(),
        }
    }

    pub fn note_cut(&mut self, now: Time, near: &[NodeId], far: &[NodeId], lasts: Duration) {
        self.cuts.push((near.to_vec(), far.to_vec(), now + lasts));
    }

    /// Whether the node may fail, at the end of `wait`, what it was asked at its start.
    pub fn excuses(&self, id: NodeId, wait: Range<Time>) -> bool {
        wait.end - wait.start >= self.lease
            && self.excused.get(&id).is_some_and(|&(from, until)| (from..=until).contains(&wait.end))
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        let (now, lease, leader, view) = (world.now(), self.lease, world.leader(), world.view());
        self.cuts.retain(|&(.., until)| until > now);
        let elapsed = now - std::mem::replace(&mut self.looked, now);
        for id in world.nodes() {
            let commits = world.node(id).map_or(0, |node| node.counters().committed);
            let spell = self.spells.entry(id).or_insert(Spell { since: now, commits, ..Spell::default() });
            if spell.commits != commits {
                *spell = Spell { since: now, commits, ..Spell::default() };
            }
            let hub = view.and_then(|view| Some(view.cells[view.cell_of(id)?].hub));
            let is_parted =
                |from| self.cuts.iter().any(|(near, far, _)| near.contains(&from) && far.contains(&id));
            // To be parted from the dead is no excuse, or a failover that never comes would have one.
            if leader.into_iter().chain(hub).filter(|&needed| world.is_up(needed)).any(is_parted) {
                spell.parted.push_back((now, elapsed.min(now - spell.since)));
            }
            while spell.parted.pop_front_if(|(at, _)| now - *at >= lease).is_some() {}
            // A node that waits tests the cluster in each eighth of its lease. So it may count from a little before
            // its last commit was seen, and needs two tests to find that it is back.
            let from = spell.since + lease * 7 / 8;
            let parted = || spell.parted.iter().map(|&(_, span)| span).sum::<Duration>();
            let has_both = leader.is_some()
                && leader
                    .into_iter()
                    .chain(hub)
                    .all(|needed| world.is_up(needed) && world.are_linked(id, needed));
            if !self.cuts.is_empty() && !has_both && now >= from && parted() > lease / 2 {
                self.excused.insert(id, (from, now + lease / 4));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Story, ms, txn};
    use std::ops::RangeInclusive;

    /// If it was asked long enough before.
    fn is_excused(stranded: &Stranded, id: NodeId, at: Time) -> bool {
        stranded.excuses(id, Time(0)..at)
    }

    /// When a member is excused that has no leader for 30 s, and is parted from its hub in the `cut`. All in
    /// ms.
    fn excused(cut: Range<u64>, hub_dies: bool) -> Option<RangeInclusive<u64>> {
        let (mut story, mut stranded) = (Story::new(7), Stranded::new(ms(8000)));
        story.run_for(ms(8000));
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
            times.extend(is_excused(&stranded, member, story.now()).then_some(at));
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
        // The others would find it another leader, if they heard it.
        story.nodes().into_iter().for_each(|other| story.hold(member, other, harbor_core::Lane::Control));
        let start = story.now();
        while story.now() < start + ms(3000) {
            story.commit(member, txn().add("berth", 1));
            stranded.look(&story);
            story.run_for(ms(100));
        }
        let cut = story.now();
        stranded.note_cut(cut, &[story.hub_of(member)], &[member], ms(20_000));
        while !is_excused(&stranded, member, story.now()) {
            assert!(story.now() < cut + ms(8000), "it was never excused");
            story.run_for(ms(100));
            stranded.look(&story);
        }
        assert!(story.now() >= cut + ms(6800));
    }

    #[test]
    fn a_commit_between_two_cuts_begins_the_count_afresh_and_each_transaction_gets_a_whole_lease() {
        let (mut story, mut stranded) = (Story::new(7), Stranded::new(ms(8000)));
        let (hub, member) = story.hub_and_member();
        for (lasts, is_enough) in [(ms(5000), false), (ms(6500), false), (ms(9000), true)] {
            let (cut, cut_at) = (story.partition(&[hub], &[member]), story.now());
            stranded.note_cut(cut_at, &[hub], &[member], lasts);
            while story.now() < cut_at + lasts {
                stranded.look(&story);
                story.run_for(ms(10));
            }
            assert_eq!(is_excused(&stranded, member, story.now()), is_enough, "{lasts:?}");
            assert!(!stranded.excuses(member, cut_at + ms(1100)..story.now()));
            story.mend(cut);
            story.commit(member, txn().add("berth", 1));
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
