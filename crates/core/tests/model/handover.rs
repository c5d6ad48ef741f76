//! The model of a handover: a view that is planned from its hubs' words, and that serves before its recovery point.
//!
//! Two hubs close one epoch, which holds one member's record. Two more views may follow. The members' disks are taken on
//! trust from `cluster.rs`: a recovery from reports keeps the epoch if it is durable, and may if it is whole. It also
//! seals, so that an epoch which it leaves out is never durable. A plan from the hubs' words seals nothing.

use stateright::{Model, Property};

pub const ANSWERS_STAND: &str = "every live view agrees with what the member has been told";
pub const READS_ARE_FRESH: &str = "the old view answers no read that began after a later view's write";
pub const SERVES_AHEAD: &str = "a member settles its record before the recovery point";
pub const OUTLIVES_FAILED_HANDOVER: &str = "a view opens after a handover that served and failed";

#[derive(Clone, Copy)]
pub struct Handover {
    /// From the last epoch that a hub has closed, and the last that is known to be durable.
    pub has_ended_cleanly: fn(u64, u64) -> bool,
    /// A hub gives its word only as it leaves the view.
    pub word_is_final: bool,
    /// Only a view that is planned from such a word serves before its recovery point.
    pub serves_ahead_only_if_clean: bool,
    /// Until then it closes no epoch.
    pub holds_epochs: bool,
    /// A roll call needs the answer of every hub.
    pub calls_every_hub: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    hubs: [Hub; 2],
    is_durable: bool,
    is_sealed: bool,
    /// The later views, as far as they are committed.
    views: Vec<View>,
    /// Whether the member has been told that its record stands, or that it does not.
    told: [bool; 2],
    has_settled_ahead: bool,
    has_read_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Hub {
    has_closed: bool,
    knows_durable: bool,
    has_left: bool,
    /// What it had closed, and knew to be durable.
    word: Option<(bool, bool)>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct View {
    /// Whether its plan keeps the epoch.
    keeps: Option<bool>,
    is_clean: bool,
    is_live: bool,
    /// It has acknowledged a write of its own.
    has_written: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Close(usize),
    BecomeDurable,
    HearOfDurable(usize),
    CommitView,
    GiveWord(usize),
    /// With no word: it has died, or restarted.
    Leave(usize),
    PlanFromWords {
        closed_by: usize,
        durable_by: usize,
    },
    PlanFromReports {
        view: usize,
        keeps: bool,
    },
    Settle(usize),
    CommitRecoveryPoint,
    Write(usize),
    CallTheRoll,
}

impl Model for Handover {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::BecomeDurable, Step::CommitView, Step::CommitRecoveryPoint, Step::CallTheRoll]);
        for hub in 0..2 {
            steps.extend([Step::Close(hub), Step::HearOfDurable(hub), Step::GiveWord(hub), Step::Leave(hub)]);
            steps.extend([0, 1].map(|durable_by| Step::PlanFromWords { closed_by: hub, durable_by }));
        }
        for view in 0..state.views.len() {
            steps.extend([Step::Settle(view), Step::Write(view)]);
            steps.extend([false, true].map(|keeps| Step::PlanFromReports { view, keeps }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ANSWERS_STAND, |_, state: &State| {
                state.views.iter().enumerate().filter(|(_, view)| view.is_live).all(|(id, view)| {
                    let has_dropped_write = state.views[..id].iter().any(|it| it.has_written && !it.is_live);
                    !state.told[usize::from(view.keeps == Some(false))] && !has_dropped_write
                })
            }),
            Property::always(READS_ARE_FRESH, |_, state: &State| !state.has_read_stale),
            Property::sometimes(SERVES_AHEAD, |_, state: &State| state.has_settled_ahead),
            Property::sometimes(OUTLIVES_FAILED_HANDOVER, |_, state: &State| {
                state.has_settled_ahead && matches!(state.views[..], [a, b] if !a.is_live && b.is_live)
            }),
        ]
    }
}

impl Handover {
    /// `None` if the step cannot be taken.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let only_if = |may: bool| may.then_some(());
        let is_whole = state.hubs.iter().all(|hub| hub.has_closed);
        match step {
            Step::Close(hub) => state.hubs[hub].has_closed |= !state.hubs[hub].has_left,
            Step::BecomeDurable => state.is_durable |= is_whole && !state.is_sealed,
            Step::HearOfDurable(hub) => {
                only_if(state.is_durable && !state.hubs[hub].has_left)?;
                (state.hubs[hub].knows_durable, state.told[1]) = (true, true);
            }
            Step::CommitView => {
                only_if(state.views.len() < 2 && state.views.iter().all(|view| !view.is_live))?;
                state.views.push(View::default());
            }
            Step::GiveWord(hub) => {
                let hub = &mut state.hubs[hub];
                only_if(!state.views.is_empty() && !hub.has_left)?;
                (hub.word, hub.has_left) = (Some((hub.has_closed, hub.knows_durable)), self.word_is_final);
            }
            Step::Leave(hub) => state.hubs[hub].has_left = true,
            Step::PlanFromWords { closed_by, durable_by } => {
                let ((closed, _), (_, durable)) = (state.hubs[closed_by].word?, state.hubs[durable_by].word?);
                only_if((self.has_ended_cleanly)(closed.into(), durable.into()))?;
                let view = state.views.first_mut().filter(|view| view.keeps.is_none())?;
                (view.keeps, view.is_clean) = (Some(durable), true);
            }
            Step::PlanFromReports { view, keeps } => {
                only_if(
                    state.views[view].keeps.is_none() && if keeps { is_whole } else { !state.is_durable },
                )?;
                (state.views[view].keeps, state.is_sealed) = (Some(keeps), true);
            }
            Step::Settle(view) => {
                let view = state.views[view];
                only_if(self.serves(view))?;
                state.told[usize::from(view.keeps?)] = true;
                state.has_settled_ahead |= !view.is_live;
            }
            Step::CommitRecoveryPoint => {
                state.views.last_mut().filter(|view| view.keeps.is_some())?.is_live = true
            }
            Step::Write(view) => {
                let view = &mut state.views[view];
                view.has_written |= self.serves(*view) && (view.is_live || !self.holds_epochs);
            }
            Step::CallTheRoll => {
                let present = state.hubs.iter().filter(|hub| !hub.has_left).count();
                only_if(!state.is_sealed && present > usize::from(self.calls_every_hub))?;
                state.has_read_stale |= state.views.iter().any(|view| view.has_written);
            }
        }
        Some(())
    }

    fn serves(&self, view: View) -> bool {
        view.keeps.is_some() && (view.is_live || view.is_clean || !self.serves_ahead_only_if_clean)
    }
}
