//! A model of who may vote: members restart, are readmitted, elect leaders and catch up, in any order.
//!
//! To abstain only takes steps away from [the first model](super::cluster), where any majority commits. So the question here
//! is not whether a write survives, but whether a cluster can be left with nobody to vote.

use harbor_core::quorum::{has_heard_enough, largest_minority};
use stateright::{Model, Property};

pub const NO_EARLY_VOTE: &str = "only a cold start takes the vote of a member that has not caught up";
pub const NO_EMPTY_VOTE: &str =
    "one that is known to be behind votes only if needed, and an empty disk only if a member is missing";
pub const ALL_SERVE: &str = "once every member runs, all catch up";
pub const SOUND_MAJORITY_SERVES: &str = "beside a majority that has caught up, all who run catch up";
pub const NO_LONGER_WAIT: &str = "whoever could recover with early votes can recover without them";

const MOST_MEMBERS: usize = 6;

#[derive(Clone, Copy)]
pub struct Elections {
    pub members: usize,
    /// A member that has not caught up has no vote.
    pub abstains: bool,
    /// But for those of a cold start, until its view is live.
    pub cold_start_votes: bool,
    /// Less those that are known to be behind, of whom this many keep theirs, empty disks last.
    pub early_votes: fn(usize, usize) -> usize,
    /// What a member stores while it catches up counts toward a write quorum.
    pub copies_count: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Member {
    Down,
    /// With no voter id.
    Restarted,
    Emptied,
    /// Its disk says that it is behind. That may be out of date.
    Marked,
    /// With one, but not caught up.
    Behind,
    /// The same, and it knows that it lacks something.
    Lacking,
    /// Either of those two, and a cold start needs its vote.
    Founding,
    FoundingEmpty,
    Sound,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    members: [Member; MOST_MEMBERS],
    is_led: bool,
    is_live: bool,
    voted_early: bool,
    empty_voted_needlessly: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Become(usize, Member),
    LoseLeader,
    EndView,
    Elect,
    Readmit,
    Recover,
    CatchUp(usize),
    ColdStart,
}

impl Model for Elections {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let members = std::array::from_fn(|id| if id < self.members { Member::Sound } else { Member::Down });
        vec![State {
            members,
            is_led: true,
            is_live: true,
            voted_early: false,
            empty_voted_needlessly: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::LoseLeader, Step::EndView]);
        for id in 0..self.members {
            steps
                .extend([Member::Down, Member::Restarted, Member::Marked].map(|next| Step::Become(id, next)));
            let has_room = state.count(&[Member::Emptied]) < largest_minority(self.members);
            steps.extend(has_room.then_some(Step::Become(id, Member::Emptied)));
        }
        self.mending_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let mut change = |change: &dyn Fn(Member) -> Member| next.members = next.members.map(change);
        match step {
            Step::Become(id, member) => next.members[id] = member,
            Step::LoseLeader => next.is_led = false,
            Step::EndView => next.is_live = false,
            Step::Elect => {
                next.is_led = true;
                next.voted_early |= !self.is_majority(state.count(&EXCUSED));
            }
            Step::Readmit => change(&|member| match member {
                Member::Restarted => Member::Behind,
                Member::Emptied | Member::Marked => Member::Lacking,
                _ => member,
            }),
            Step::Recover => {
                change(&|member| match member {
                    Member::Founding => Member::Behind,
                    Member::FoundingEmpty => Member::Lacking,
                    _ => member,
                });
                next.is_live = true;
            }
            Step::CatchUp(id) => next.members[id] = Member::Sound,
            Step::ColdStart => {
                change(&|member| match member {
                    Member::Down | Member::Sound => member,
                    _ if !self.cold_start_votes => Member::Behind,
                    Member::Restarted | Member::Behind | Member::Founding => Member::Founding,
                    _ => Member::Lacking,
                });
                let needed = (self.early_votes)(self.members, next.count(&EXCUSED));
                let mut lacking =
                    Vec::from_iter((0..self.members).filter(|&id| next.members[id] == Member::Lacking));
                let is_empty = |id: usize| state.members[id] == Member::Emptied;
                lacking.sort_by_key(|&id| is_empty(id));
                for id in lacking.into_iter().take(needed) {
                    next.members[id] = Member::FoundingEmpty;
                    next.empty_voted_needlessly |= is_empty(id) && self.missing(state) == 0;
                }
                next.is_live = false;
                next.empty_voted_needlessly |=
                    next.count(&[Member::FoundingEmpty]) > 0 && self.is_majority(next.count(&EXCUSED) - 1);
            }
        }
        next.is_led &= self.is_majority(next.count(&JOINED));
        // Members are alike, so their order is no part of the state.
        next.members[..self.members].sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_EARLY_VOTE, |_, state: &State| !state.voted_early),
            Property::always(NO_EMPTY_VOTE, |_, state: &State| !state.empty_voted_needlessly),
            Property::always(ALL_SERVE, |model: &Elections, state| {
                model.missing(state) > 0 || model.mends(state)
            }),
            Property::always(SOUND_MAJORITY_SERVES, |model: &Elections, state: &State| {
                !model.is_majority(state.count(&[Member::Sound])) || model.mends(state)
            }),
            Property::always(NO_LONGER_WAIT, |model: &Elections, state| {
                let lax = Elections { abstains: false, copies_count: true, ..*model };
                !lax.mends(state) || model.mends(state)
            }),
        ]
    }
}

const EXCUSED: [Member; 3] = [Member::Sound, Member::Founding, Member::FoundingEmpty];
const JOINED: [Member; 5] =
    [Member::Sound, Member::Founding, Member::FoundingEmpty, Member::Behind, Member::Lacking];

impl Elections {
    /// What the members do by themselves.
    fn mending_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let (missing, joined, sound) =
            (self.missing(state), state.count(&JOINED), state.count(&[Member::Sound]));
        let voters = if self.abstains { state.count(&EXCUSED) } else { joined };
        let may_store = self.is_majority(if self.copies_count { joined } else { state.count(&EXCUSED) });
        let may_recover = has_heard_enough(self.members, self.members - joined, joined - sound);
        let may_start = missing <= largest_minority(self.members)
            && has_heard_enough(self.members, missing, self.members);
        let behind =
            state.members.iter().position(|member| matches!(member, Member::Behind | Member::Lacking));
        steps.extend(behind.filter(|_| state.is_live && may_store).map(Step::CatchUp));
        steps.extend((!state.is_led && self.is_majority(voters)).then_some(Step::Elect));
        steps.extend(state.is_led.then_some(Step::Readmit));
        steps.extend((state.is_led && !state.is_live && may_store && may_recover).then_some(Step::Recover));
        steps.extend((!state.is_led && may_start).then_some(Step::ColdStart));
    }

    /// Whether, with no more faults, all who run come to serve.
    fn mends(&self, state: &State) -> bool {
        let mut state = *state;
        loop {
            let mut steps = Vec::new();
            self.mending_steps(&state, &mut steps);
            match steps.into_iter().find_map(|step| self.next_state(&state, step)) {
                Some(next) => state = next,
                None => break,
            }
        }
        state.is_led && state.is_live && state.count(&[Member::Sound]) + self.missing(&state) == self.members
    }

    fn missing(&self, state: &State) -> usize {
        state.count(&[Member::Down]) - (MOST_MEMBERS - self.members)
    }

    fn is_majority(&self, count: usize) -> bool {
        count > self.members / 2
    }
}

impl State {
    fn count(&self, kinds: &[Member]) -> usize {
        self.members.iter().filter(|member| kinds.contains(member)).count()
    }
}
