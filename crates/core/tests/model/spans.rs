//! The log while the members change: old epochs keep their code, until a checkpoint has made them needless.
//!
//! Each membership logs one epoch, on a bare write quorum or on all, and any `k` disks rebuild it. A removed member's disk is
//! erased at once. Disks hear one by one that a checkpoint has ended, and a recovery believes the best of those that are left.

use crate::growth::{Set, first, ids, size, subsets};
use harbor_core::quorum::{largest_minority, most_absent, outlasts_a_minority, write_quorum};
use stateright::{Model, Property};

pub const MARGIN_IS_TRUE: &str = "the log outlasts a minority, less those who have not caught up";
pub const RECOVERS: &str = "no more than a minority has been emptied, so the next recovery does not refuse";
pub const SPARES_ONE: &str = "the log outlasts all that a start may do without, if all have caught up";
const ONE_IS_FREE: &str =
    "a member that comes or goes alone needs no rewrite, if more than a quorum has the log";
const KEEPS_TWO_CODES: &str = "the log has epochs of two earlier memberships";

#[derive(Clone, Copy)]
pub struct Spans {
    pub nodes: usize,
    pub changes: u8,
    pub k: usize,
    pub may_keep_code: fn(usize, usize, usize, usize) -> bool,
    /// An epoch that is short only of the disk that a start may spare is kept, if it is seen on one more.
    pub counts_holders: bool,
    /// A joiner in a dead member's place is not caught up before the checkpoint.
    pub stand_ins_owe: bool,
    /// A change keeps the old epochs only if those who stay can rebuild them.
    pub asks_who_stays: bool,
    /// It goes by its own disk's word on that, and not by the hubs' memory.
    pub awaits_disks: bool,
    /// A change keeps them only if the emptied members are still a minority.
    pub counts_emptied: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Epoch {
    coded_for: Set,
    on: Set,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    /// The last is of the present members.
    log: Vec<Epoch>,
    /// Whether a checkpoint has put everything in that one, and which disks say so.
    is_trimmed: bool,
    know_it: Set,
    /// Emptied, and not caught up.
    behind: Set,
    /// Whether any disk has been emptied, or a dead member replaced. Either counts against the minority.
    was_emptied: bool,
    ever: Set,
    changes: u8,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Change { to: Set, on: Set, leavers_report: bool },
    Wipe(Set),
    Checkpoint,
    HearOfIt(Set),
}

impl Model for Spans {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founded = |(founders, is_on_all)| {
            let ever = first(founders, Set::MAX);
            let on = if is_on_all { ever } else { first(self.quorum(ever), ever) };
            let log = vec![Epoch { coded_for: ever, on }];
            State { log, is_trimmed: false, know_it: 0, behind: 0, was_emptied: false, ever, changes: 0 }
        };
        (1..=self.nodes).flat_map(|founders| [(founders, false), (founders, true)]).map(founded).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let each = |set| ids(set).map(|node| 1 << node);
        if self.can_lose(state) > 0 {
            steps.extend(each(state.up()).map(Step::Wipe));
        }
        if state.is_trimmed {
            steps.extend(each(state.up() & !state.know_it).map(Step::HearOfIt));
        } else if state.log.len() > 1 {
            steps.push(Step::Checkpoint);
        }
        let unused = first(self.nodes, Set::MAX) & !state.ever;
        let is_change = |&to: &Set| to != state.members() && to & unused == first(size(to & unused), unused);
        for to in subsets(state.members() | unused).filter(is_change) {
            if state.changes < self.changes && to & state.members() != 0 {
                for on in subsets(to).filter(|&on| size(on) == self.quorum(to)) {
                    steps.extend([false, true].map(|leavers_report| Step::Change { to, on, leavers_report }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Change { to, on, leavers_report } => {
                let needed = state.needed(state.is_trimmed).iter();
                next.log = needed.map(|&epoch| Epoch { on: epoch.on & to, ..epoch }).collect();
                let replaces_the_dead = !leavers_report && size(to) == size(state.members());
                let for_the_dead = if replaces_the_dead { size(to & !state.members()) } else { 0 };
                let may_keep = |epoch: &Epoch| {
                    let (coded_for, gone) = (size(epoch.coded_for), size(epoch.coded_for & !to));
                    let is_seen =
                        size(epoch.on) + for_the_dead >= self.k(epoch.coded_for) + most_absent(size(to));
                    ((self.may_keep_code)(coded_for, gone, size(to), for_the_dead)
                        || outlasts_a_minority(coded_for, gone, size(to), for_the_dead)
                            && (is_seen || !self.counts_holders))
                        && (!self.asks_who_stays || self.outlasts(epoch, 0))
                };
                let are_too_many =
                    self.counts_emptied && size(state.behind & to) > largest_minority(size(to));
                if are_too_many || !next.log.iter().all(may_keep) {
                    (next.log, next.behind) = (Vec::new(), 0);
                }
                next.log.push(Epoch { coded_for: to, on });
                next.was_emptied |= for_the_dead > 0;
                (next.is_trimmed, next.know_it, next.behind) = (false, 0, next.behind & to);
                (next.ever, next.changes) = (state.ever | to, state.changes + 1);
            }
            Step::Wipe(node) => {
                next.log.iter_mut().for_each(|epoch| epoch.on &= !node);
                next.was_emptied = true;
                (next.behind, next.know_it) = (state.behind | node, state.know_it & !node);
            }
            Step::Checkpoint => next.is_trimmed = true,
            Step::HearOfIt(node) => next.know_it |= node,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MARGIN_IS_TRUE, |spans: &Spans, state: &State| {
                let can_lose = spans.can_lose(state);
                subsets(state.up()).filter(|&lost| size(lost) == can_lose).all(|lost| {
                    state.needed(state.know_it & !lost != 0).iter().all(|epoch| spans.outlasts(epoch, lost))
                })
            }),
            Property::always(SPARES_ONE, |spans: &Spans, state: &State| {
                let members = size(state.members());
                let is_sound = !state.was_emptied && spans.can_lose(state) == largest_minority(members);
                let outlasts =
                    |epoch: &Epoch| size(epoch.on) >= spans.k(epoch.coded_for) + most_absent(members);
                !is_sound || state.needed(state.is_trimmed).iter().all(outlasts)
            }),
            Property::always(ONE_IS_FREE, |spans: &Spans, state: &State| {
                let is_settled = state.needed(state.is_trimmed).len() == 1 && state.behind == 0;
                let is_on_more = size(state.needed(true)[0].on & state.members()) == size(state.members())
                    && spans.quorum(state.members()) < size(state.members());
                let spares_one = |to: Set| most_absent(size(to)) > largest_minority(size(to));
                let others = (0..spans.nodes).map(|node| state.members() ^ 1 << node);
                others.filter(|&to| is_settled && to != 0 && (is_on_more || !spares_one(to))).all(|to| {
                    let next = spans.next_state(state, Step::Change { to, on: to, leavers_report: true });
                    next.is_some_and(|next| next.log.len() == 2)
                })
            }),
            Property::always(RECOVERS, |_, state: &State| {
                size(state.behind) <= largest_minority(size(state.members()))
            }),
            Property::sometimes(KEEPS_TWO_CODES, |_, state: &State| state.log.len() == 3),
        ]
    }
}

impl Spans {
    /// A minority, less those who have not caught up.
    fn can_lose(&self, state: &State) -> usize {
        let members = state.members();
        let is_short = |epoch: &&Epoch| {
            !outlasts_a_minority(size(epoch.coded_for), size(epoch.coded_for & !members), size(members), 0)
        };
        let short = state.needed(state.is_trimmed && !self.awaits_disks).iter().filter(is_short);
        let owing = short.fold(0, |all, epoch| all | members & !epoch.coded_for) & !state.know_it;
        largest_minority(size(members))
            .saturating_sub(size(state.behind | if self.stand_ins_owe { owing } else { 0 }))
    }

    fn k(&self, members: Set) -> usize {
        self.k.min(size(members).div_ceil(2))
    }

    fn quorum(&self, members: Set) -> usize {
        write_quorum(size(members), self.k(members))
    }

    fn outlasts(&self, epoch: &Epoch, lost: Set) -> bool {
        size(epoch.on & !lost) >= self.k(epoch.coded_for)
    }
}

impl State {
    fn members(&self) -> Set {
        self.log.last().expect("it was founded").coded_for
    }

    fn up(&self) -> Set {
        self.members() & !self.behind
    }

    fn needed(&self, knows_of_checkpoint: bool) -> &[Epoch] {
        &self.log[if knows_of_checkpoint { self.log.len() - 1 } else { 0 }..]
    }
}
