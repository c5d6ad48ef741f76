//! A second model: a cluster is founded, grows and shrinks, and then a minority is emptied, put back or written off.
//!
//! It asks one thing: can some nodes start by themselves, though none of their disks shows the present membership?
//! Removed nodes count for nothing: any of them may be written off, or run on an empty disk, its own, or any copy.
//! An `add` takes several steps: the order, and a change for each part of its joiners. A change may also drop the members
//! that are to leave. Each step reaches as few disks as the rules allow, since a disk that knows more only hinders a start.

use harbor_core::NodeId;
use harbor_core::quorum::{has_heard_enough, largest_minority};
use harbor_core::views::Veterans;
use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const ONE_CLUSTER: &str = "every start knows of every change of membership";
const GROWS_UNASKED: &str = "a cluster doubles without the operator's word";
const REPLACES_THE_DEAD: &str = "a member that never stored the order is replaced in one change";
const STARTS_WITHOUT_JOINER: &str = "a cluster starts though a joiner never came";

#[derive(Clone, Copy)]
pub struct Growth {
    pub nodes: usize,
    pub steps: usize,
    /// Joiners become members only once every member that stays has stored the newest order.
    pub stored_by_all: bool,
    /// How many of the members that stay must have stored it, if nobody joins.
    pub witnesses: fn(usize) -> usize,
    pub most_members: fn(usize) -> usize,
    /// The bound reckons with the member that a start may spare.
    pub counts_spared: bool,
    /// The bound goes by every earlier membership, and not only by the first.
    pub follows_changes: bool,
    /// It holds for a removal too.
    pub bounds_removals: bool,
    /// From the numbers of members and joiners: whether a cold start waits for the joiners.
    pub awaits_joiners: fn(usize, usize) -> bool,
    /// It waits for them anyhow if a member's disk is empty or missing.
    pub doubts_gaps: bool,
    /// Or if a member is to leave.
    pub doubts_leavers: bool,
    /// It spares nobody then.
    pub awaits_all: bool,
    /// An empty disk founds a cluster only if it was asked to.
    pub founds_once: bool,
    pub fresh_ids: bool,
    /// Copies that the operator has said to be destroyed are never put back.
    pub keeps_word: bool,
    pub word_ends: WordEnds,
    /// A node of the start has the newest cluster file. Otherwise every file is as old as the disks.
    pub heeds_newest_file: bool,
}

/// From when on the disks may be copied again. A command may be killed at any time.
#[derive(Clone, Copy, PartialEq)]
pub enum WordEnds {
    AfterChange,
    /// The command has seen that a majority has its order.
    AfterOrder,
    /// The same, and yet the membership before the change is forgotten.
    UnnoticedAfterOrder,
    BeforeOrder,
}

/// A bit for each node.
pub type Set = u8;

/// What Raft's log says, after some step.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Stage {
    members: Set,
    joining: Set,
    leaving: Set,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    history: Vec<Stage>,
    /// How much of the history each node's disk has. 0 is empty.
    disks: Vec<usize>,
    /// How much of it a disk needs to have the newest order.
    ordered: usize,
    veterans: Veterans,
    /// The joiners and leavers for whom the operator has said that the old copies are destroyed.
    vouched_for: Set,
    /// The least of the history that a copy of each node's disk may have.
    oldest_copies: Vec<usize>,
}

/// Each is stored `on` these disks.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Order {
        joiners: Set,
        with_word: bool,
        on: Set,
    },
    Remove {
        leavers: Set,
        with_word: bool,
        on: Set,
    },
    /// Takes back the order about a joiner or a leaver.
    Withdraw {
        node: Set,
        on: Set,
    },
    /// The `witnesses` have stored the newest order.
    Change {
        to: Set,
        on: Set,
        witnesses: Set,
    },
}

/// A cold start from an earlier `stage`. The other nodes that it needs are there, on disks that know nothing newer.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    stage: usize,
    /// Written off, or on empty disks. Either will do, but the second can also be beside one that is spared.
    gone: Set,
    spared: Set,
}

impl Model for Growth {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founded = |founders: usize| State {
            history: vec![Stage { members: first(founders, Set::MAX), joining: 0, leaving: 0 }],
            disks: (0..self.nodes).map(|node| usize::from(node < founders)).collect(),
            ordered: 0,
            veterans: Veterans::default(),
            vouched_for: 0,
            oldest_copies: vec![0; self.nodes],
        };
        (1..=self.nodes).map(founded).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.history.len() > self.steps {
            return;
        }
        let Stage { members, joining, leaving } = state.now();
        let used = if self.fresh_ids { state.ever(state.history.len()) } else { members | joining };
        let unused = first(self.nodes, Set::MAX) & !used;
        for on in bare_majorities(members, members) {
            for joiners in (1..=size(unused)).map(|count| first(count, unused)) {
                steps.extend([false, true].map(|with_word| Step::Order { joiners, with_word, on }));
            }
            for leavers in subsets(members & !leaving).skip(1).filter(|&leavers| leavers != 0) {
                steps.extend([false, true].map(|with_word| Step::Remove { leavers, with_word, on }));
            }
            steps.extend(ids(joining | leaving).map(|node| Step::Withdraw { node: 1 << node, on }));
        }
        let choices = subsets(joining).flat_map(|joiners| [members | joiners, members & !leaving | joiners]);
        for to in choices.filter(|&to| to != members) {
            let most = (self.most_members)(self.veterans(state, to).fewest());
            let is_free = !self.bounds_removals && to & joining == 0;
            if size(to) <= most || is_free || (to ^ members) & state.vouched_for != 0 {
                let wanted = match to & joining {
                    0 => (self.witnesses)(size(to)),
                    _ => size(to & members) * usize::from(self.stored_by_all),
                };
                for on in bare_majorities(members, to) {
                    let lacking = wanted.saturating_sub(size(on & to & members));
                    let sets = subsets(to & members & !on).filter(|&set| size(set) == lacking);
                    steps.extend(sets.map(|witnesses| Step::Change { to, on, witnesses }));
                }
            }
        }
        // Of two nodes that nothing tells apart, it is enough to try the first for the greater part.
        let twins = state.twins();
        steps.retain(|step| {
            let (Step::Order { joiners: set, on, .. }
            | Step::Remove { leavers: set, on, .. }
            | Step::Withdraw { node: set, on }
            | Step::Change { to: set, on, .. }) = step;
            let part = |node: usize| (set >> node & 1, on >> node & 1);
            twins.iter().all(|&(first, second)| part(first) >= part(second))
        });
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, now @ Stage { members, joining, leaving }) = (state.clone(), state.now());
        let (stage, on) = match step {
            Step::Order { joiners, with_word, on } => {
                next.ordered = state.history.len() + 1;
                next.vouched_for |= if with_word { joiners } else { 0 };
                (Stage { joining: joining | joiners, ..now }, on)
            }
            Step::Remove { leavers, with_word, on } => {
                next.ordered = state.history.len() + 1;
                next.vouched_for |= if with_word { leavers } else { 0 };
                (Stage { leaving: leaving | leavers, ..now }, on)
            }
            Step::Withdraw { node, on } => {
                next.ordered = state.history.len() + 1;
                (Stage { members, joining: joining & !node, leaving: leaving & !node }, on)
            }
            Step::Change { to, on, witnesses } => {
                // A joiner was admitted by a log that names it.
                for node in ids(to & joining) {
                    let named = state.history.iter().rposition(|stage| stage.joining >> node & 1 == 0)?;
                    next.disks[node] = next.disks[node].max(named + 2);
                }
                for node in ids(witnesses) {
                    next.disks[node] = next.disks[node].max(state.ordered);
                }
                if (to ^ members) & state.vouched_for != 0 {
                    next.veterans = match self.word_ends {
                        WordEnds::AfterChange | WordEnds::UnnoticedAfterOrder => Veterans::default(),
                        _ => Veterans::default().after(&nodes(members), &nodes(to)),
                    };
                    next.oldest_copies = match self.word_ends {
                        _ if !self.keeps_word => vec![0; self.nodes],
                        WordEnds::AfterChange => vec![state.history.len() + 1; self.nodes],
                        WordEnds::BeforeOrder => {
                            state.disks.iter().map(|&has| has.min(state.ordered - 1)).collect()
                        }
                        _ => state.disks.clone(),
                    };
                } else if self.follows_changes || state.veterans == Veterans::default() {
                    next.veterans = self.veterans(state, to);
                }
                (Stage { members: to, joining: joining & !to, leaving: leaving & to }, on)
            }
        };
        next.history.push(stage);
        next.vouched_for &= stage.joining | stage.leaving;
        ids(on).for_each(|node| next.disks[node] = next.history.len());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CLUSTER, |growth: &Growth, state| growth.second_cluster(state).is_none()),
            Property::sometimes(GROWS_UNASKED, |_, state: &State| {
                state.veterans.fewest() == 2
                    && size(state.history[0].members) == 2
                    && size(state.now().members) == 4
            }),
            Property::sometimes(REPLACES_THE_DEAD, |_, state: &State| {
                state.history.len() == 4 && state.now().members == 0b1011 && state.disks[2] == 1
            }),
            Property::sometimes(STARTS_WITHOUT_JOINER, |growth: &Growth, state: &State| {
                let Stage { members, joining, .. } = state.now();
                joining != 0 && growth.needed(state, state.history.len() - 1, 0) == members
            }),
        ]
    }
}

impl Growth {
    /// A start from before the last change of membership, for which no more than a minority has failed.
    pub fn second_cluster(&self, state: &State) -> Option<Start> {
        let (now, founders) = (state.now().members, state.history[0].members);
        let changed = state.history.windows(2).rposition(|pair| pair[0].members != pair[1].members)?;
        let may_fail = |nodes: Set| size(nodes & now) <= largest_minority(size(now));
        if !self.founds_once && may_fail(founders) {
            return Some(Start { stage: 0, gone: founders, spared: 0 });
        }
        let mut starts = (0..=changed).flat_map(|stage| {
            let members = state.history[stage].members;
            let gone = subsets(self.needed(state, stage, members)).filter(|&gone| may_fail(gone));
            gone.flat_map(move |gone| {
                let spared = ids(members & !gone).map(|node| 1 << node);
                spared.chain([0]).map(move |spared| Start { stage, gone, spared })
            })
        });
        starts.find(|&start| self.failures(state, start).is_some_and(may_fail))
    }

    fn veterans(&self, state: &State, to: Set) -> Veterans {
        let mut members = nodes(state.now().members);
        if !self.counts_spared && members.len().is_multiple_of(2) {
            members.insert(NodeId(u16::MAX));
        }
        state.veterans.after(&members, &nodes(to))
    }

    /// Whom a start from that stage waits for, as `views/bootstrap.rs` has it.
    fn needed(&self, state: &State, stage: usize, lacking: Set) -> Set {
        let Stage { members, joining, leaving } = state.history[stage];
        let seen_off = state.ever(stage + 1) & !members & !joining;
        let listed = if self.heeds_newest_file { state.now().members & !seen_off & !members } else { 0 };
        let awaits_joiners = self.doubts_gaps && lacking & members != 0
            || self.doubts_leavers && leaving != 0
            || (self.awaits_joiners)(size(members), size(joining | listed));
        members | listed | if awaits_joiners { joining } else { 0 }
    }

    /// Who must have been emptied, put back or written off for this start. `None` if it is refused, or cannot be had.
    fn failures(&self, state: &State, Start { stage, gone, spared }: Start) -> Option<Set> {
        let (members, needed) = (state.history[stage].members, self.needed(state, stage, gone | spared));
        let may_spare = needed == members
            && !(self.heeds_newest_file && members != state.now().members)
            && !(self.awaits_all && state.history[stage].leaving != 0)
            && largest_minority(size(members)) > 0
            && has_heard_enough(size(members), 1, size(members));
        if spared != 0 && !may_spare || 2 * size(gone & members) >= size(members) {
            return None;
        }
        let here = needed & !gone & !spared;
        let put_back =
            ids(here).filter(|&node| state.disks[node] > stage + 1).fold(0, |all, node| all | 1 << node);
        // A copy may show this stage or an earlier one.
        ids(put_back).all(|node| state.oldest_copies[node] <= stage + 1).then_some(gone | put_back)
    }
}

impl State {
    fn now(&self) -> Stage {
        *self.history.last().expect("it was founded")
    }

    fn twins(&self) -> Vec<(usize, usize)> {
        let are_alike = |&(first, second): &(usize, usize)| {
            let sets = self.history.iter().flat_map(|stage| [stage.members, stage.joining]);
            [&self.disks, &self.oldest_copies].iter().all(|of| of[first] == of[second])
                && sets.chain([self.vouched_for]).all(|set| set >> first & 1 == set >> second & 1)
        };
        let pairs = (0..self.disks.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
        pairs.filter(are_alike).collect()
    }

    /// All whom the first `len` stages name.
    fn ever(&self, len: usize) -> Set {
        self.history[..len].iter().fold(0, |all, stage| all | stage.members | stage.joining)
    }
}

pub fn size(set: Set) -> usize {
    set.count_ones() as usize
}

pub fn ids(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |id| set >> id & 1 == 1)
}

fn nodes(set: Set) -> BTreeSet<NodeId> {
    ids(set).map(|id| NodeId(id as u16)).collect()
}

pub fn first(count: usize, of: Set) -> Set {
    ids(of).take(count).fold(0, |all, id| all | 1 << id)
}

pub fn subsets(of: Set) -> impl Iterator<Item = Set> {
    std::iter::successors(Some(of), move |set| Some(set.checked_sub(1)? & of))
}

/// The sets that are a majority of both, and could spare nobody.
fn bare_majorities(old: Set, new: Set) -> impl Iterator<Item = Set> {
    let is_enough = move |on: Set| [old, new].iter().all(|&of| 2 * size(on & of) > size(of));
    subsets(old | new).filter(move |&on| is_enough(on) && !ids(on).any(|node| is_enough(on & !(1 << node))))
}
