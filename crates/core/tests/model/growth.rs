//! A second model: a cluster is founded, grows and shrinks, while disks are emptied or put back to any earlier state.
//!
//! It asks one thing: can members start by themselves, though none of their disks shows the present membership? A change
//! is one step, and reaches a majority of the old members and of the new. The first model covers what happens between.

use harbor_core::quorum::largest_minority;
use stateright::{Model, Property};

pub const ONE_CLUSTER: &str = "every start knows of every change of membership";
pub const STARTS_WITHOUT_JOINER: &str = "a cluster starts though a joiner of its file never came";

#[derive(Clone, Copy)]
pub struct Growth {
    pub nodes: usize,
    pub changes: usize,
    /// From the numbers of members and joiners: whether a cold start waits for the joiners.
    pub awaits_joiners: fn(usize, usize) -> bool,
    /// An empty disk founds a cluster only if it was asked to.
    pub founds_once: bool,
    pub fresh_ids: bool,
    /// Each member's file counts, and not only the first's.
    pub heeds_all_files: bool,
    /// What no rule can make up for: all the old members' files are from before the cluster grew.
    pub all_files_may_be_old: bool,
}

/// A bit for each node.
type Set = u8;

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    /// Each membership so far.
    history: Vec<Set>,
    /// How much of the history each node's disk has. 0 is empty.
    disks: Vec<usize>,
    lost: Set,
    /// Those whom an `add` has put in the file, and not yet added.
    listed: Set,
    split: bool,
    spared_joiner: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    List(Set),
    Change {
        to: Set,
        on: Set,
    },
    PutBack {
        node: usize,
        to: usize,
    },
    /// The members of that membership start, with nobody else in reach. One has the `file`, and the rest old ones.
    Start {
        of: usize,
        file: File,
        at_first: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct File {
    members: Set,
    joiners: Set,
}

impl Model for Growth {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founded = |founders: usize| State {
            history: vec![(1 << founders) - 1],
            disks: (0..self.nodes).map(|node| usize::from(node < founders)).collect(),
            lost: 0,
            listed: 0,
            split: false,
            spared_joiner: false,
        };
        (1..=self.nodes).map(founded).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let now = state.members();
        if state.history.len() <= self.changes && state.lost == 0 {
            let used = if self.fresh_ids { state.ever(state.history.len()) } else { now };
            let unused = ((1 << self.nodes) - 1) & !used;
            steps.extend(subsets(unused).filter(|&set| state.listed == 0 && set != 0).map(Step::List));
            let fewer = subsets(now).filter(|_| state.listed == 0);
            for to in fewer.chain([now | state.listed]).filter(|&to| to != 0 && to != now) {
                let is_enough = |&on: &Set| [now, to].iter().all(|&of| 2 * size(on & of) > size(of));
                steps.extend(subsets(now | to).filter(is_enough).map(|on| Step::Change { to, on }));
            }
        }
        // The disks of removed nodes are outside the promise, so they are left as they are.
        for node in ids(now).filter(|node| size(state.lost | 1 << node) <= largest_minority(size(now))) {
            steps.extend((0..state.disks[node]).map(|to| Step::PutBack { node, to }));
        }
        for (of, &then) in state.history.iter().enumerate() {
            let mut files = vec![File { members: now, joiners: state.listed }];
            // The last change was an `add` that never came to rewrite the file.
            files.extend(
                (of + 2 == state.history.len()).then_some(File { members: then, joiners: now & !then }),
            );
            files.extend(self.all_files_may_be_old.then_some(File { members: then, joiners: 0 }));
            for file in files {
                steps.extend([true, false].map(|at_first| Step::Start { of, file, at_first }));
            }
        }
        // Whatever the rules on files, an empty disk may have the first one.
        if ids(state.history[0]).all(|node| state.disks[node] == 0) {
            steps.push(Step::Start {
                of: 0,
                file: File { members: state.history[0], joiners: 0 },
                at_first: true,
            });
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::List(joiners) => next.listed = joiners,
            Step::Change { to, on } => {
                next.history.push(to);
                next.listed = 0;
                ids(on).for_each(|node| next.disks[node] = next.history.len());
            }
            Step::PutBack { node, to } => (next.disks[node], next.lost) = (to, state.lost | 1 << node),
            Step::Start { of, file, at_first } => {
                let then = state.history[of];
                let best = ids(then).map(|node| state.disks[node]).max()?;
                let blank = ids(then).filter(|&node| state.disks[node] == 0).count();
                let founds = best == 0 && of == 0 && !self.founds_once;
                let resumes = best == of + 1 && 2 * blank < size(then);
                let is_heeded = at_first || self.heeds_all_files || size(then) == 1;
                let unplaced = if is_heeded { !state.ever(of + 1) } else { 0 };
                let (members, joiners) = (file.members & unplaced, file.joiners & unplaced);
                if !(founds || resumes) || members != 0 || (self.awaits_joiners)(size(then), size(joiners)) {
                    return None;
                }
                next.split |= founds || of + 1 < state.history.len();
                next.spared_joiner |= joiners != 0;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CLUSTER, |_, state: &State| !state.split),
            Property::sometimes(STARTS_WITHOUT_JOINER, |_, state: &State| state.spared_joiner),
        ]
    }
}

impl State {
    fn members(&self) -> Set {
        *self.history.last().expect("it was founded")
    }

    /// All who were members in the first `len` memberships.
    fn ever(&self, len: usize) -> Set {
        self.history[..len].iter().fold(0, |all, members| all | members)
    }
}

fn size(set: Set) -> usize {
    set.count_ones() as usize
}

fn ids(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |id| set >> id & 1 == 1)
}

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    (0..=of).filter(move |set| set & !of == 0)
}
