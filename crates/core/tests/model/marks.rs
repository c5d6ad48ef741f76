//! The marks on one node's disks, by which a recovery tells a disk that is lost from one that is new.
//!
//! A recovery refuses if over f members report a lost disk. Each decides that alone, so one node is enough here. It is
//! added or is a founder, and it starts, stops and is emptied at any step. The rest of the cluster always goes on, with
//! or without it. Each view has one epoch. Disks are not damaged or put back: a report cannot show the latter.

use stateright::{Model, Property};

pub const LOSS_SHOWS: &str = "a disk that lacks an epoch which its node acknowledged is reported as lost";
pub const NO_FALSE_LOSS: &str = "a node's first disk is not reported as lost";
pub const EMPTIED_JOINER_IS_NEW: &str = "a node that was emptied while it joined has lost nothing";
pub const LOSS_IS_MENDED: &str = "a node that has lost an epoch comes to count as sound again";

const VIEWS: u8 = 4;
/// Further processes are all alike.
const GENERATIONS: u8 = 3;

#[derive(Clone, Copy)]
pub struct Marks {
    /// From the node's newest generation, and whether it is placed in a view.
    pub is_first_disk: fn(u64, bool) -> bool,
    /// From whether the disk is marked as new, and whether a recovery point has heard the node.
    pub has_lost_nothing: fn(bool, bool) -> bool,
    /// Only the first save of Raft's log can mark a disk as new.
    pub judges_once: bool,
    /// That mark outlasts the process.
    pub saves_new: bool,
    /// A node does not count as caught up until its disk has a birth mark.
    pub awaits_birth: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The newest view, and the first that has the node. 0 while it is still joining.
    view: u8,
    placed_in: u8,
    generation: u8,
    /// The views with a recovery point whose epoch is not trimmed yet.
    log: Views,
    /// Whether a recovery point has heard the node, and whether the newest view has its report.
    is_heard: bool,
    has_reported: bool,
    /// Whether the newest view's hub has sent it the epoch.
    is_sent: bool,
    /// What hubs have counted, whatever has become of the disk since.
    acknowledged: Views,
    process: Option<Process>,
    disk: Disk,
    /// For the properties. A founder whose first process saved nothing cannot be told from one that was emptied.
    was_emptied: bool,
    lost_first_process: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    has_generation: bool,
    is_admitted: bool,
    is_new: bool,
    /// The view that it has entered, whether the disk was new then, and whether that view's hub has answered it.
    view: u8,
    entered_as_new: bool,
    is_greeted: bool,
    ack_bound: Option<Bound>,
    /// The birth mark, which is yet to be written.
    born: Option<Bound>,
    is_caught_up: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Disk {
    has_raft_log: bool,
    is_new: bool,
    /// The birth mark: what earlier disks may have acknowledged.
    born: Option<Bound>,
    held: Views,
}

/// What earlier processes may have acknowledged: all before the first `view` that one entered, and perhaps its epoch.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Bound {
    view: u8,
    has_epoch: bool,
}

/// A bit for each view.
type Views = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Start,
    Stop,
    Empty,
    GiveGeneration,
    SaveRaftLog,
    Enter,
    Greet,
    WriteBirthMark,
    Report,
    Send,
    Store,
    CatchUp,
    CommitView { places: bool },
    CommitRecoveryPoint,
    Trim,
}

const STEPS: [Step; 16] = [
    Step::Start,
    Step::Stop,
    Step::Empty,
    Step::GiveGeneration,
    Step::SaveRaftLog,
    Step::Enter,
    Step::Greet,
    Step::WriteBirthMark,
    Step::Report,
    Step::Send,
    Step::Store,
    Step::CatchUp,
    Step::CommitView { places: false },
    Step::CommitView { places: true },
    Step::CommitRecoveryPoint,
    Step::Trim,
];

impl Model for Marks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founder = State { view: 1, placed_in: 1, ..State::default() };
        let joiner = State { view: 1, log: 1 << 1, ..State::default() };
        vec![founder, joiner]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend(STEPS);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::CommitView { .. } | Step::CommitRecoveryPoint | Step::Trim | Step::Send => {
                next.go_on(step)?
            }
            Step::Start => {
                _ = next.process.get_or_insert(Process { is_new: state.disk.is_new, ..Process::default() })
            }
            Step::Stop => {
                let has_saved_nothing = next.process.take()?.has_generation && !state.disk.has_raft_log;
                next.lost_first_process |= has_saved_nothing && state.placed_in > 0;
            }
            Step::Empty => (next.process, next.disk, next.was_emptied) = (None, Disk::default(), true),
            _ => next.process = Some(self.run(&mut next, state.process?, step)?),
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOSS_SHOWS, |_, state: &State| {
                state.acknowledged & state.log & !state.disk.held == 0 || state.reports_loss() != Some(false)
            }),
            Property::always(NO_FALSE_LOSS, |_, state: &State| {
                state.was_emptied || state.lost_first_process || state.reports_loss() != Some(true)
            }),
            Property::sometimes(EMPTIED_JOINER_IS_NEW, |_, state: &State| {
                state.was_emptied && state.generation > 1 && state.disk.is_new
            }),
            Property::sometimes(LOSS_IS_MENDED, |_, state: &State| {
                state.acknowledged & !state.disk.held != 0 && state.reports_loss() == Some(false)
            }),
        ]
    }
}

impl Marks {
    /// A step of the node's own. `None` if it cannot take it now.
    fn run(&self, state: &mut State, mut process: Process, step: Step) -> Option<Process> {
        let is_attached = process.is_greeted && process.view == state.view;
        match step {
            Step::GiveGeneration if !process.has_generation => {
                (process.has_generation, state.generation) = (true, GENERATIONS.min(state.generation + 1));
            }
            Step::SaveRaftLog if process.has_generation => {
                if !state.disk.has_raft_log || !self.judges_once {
                    process.is_new = (self.is_first_disk)(state.generation.into(), state.placed_in > 0);
                }
                process.is_admitted = true;
                (state.disk.has_raft_log, state.disk.is_new) = (true, process.is_new && self.saves_new);
            }
            Step::Enter if process.is_admitted && state.placed_in > 0 && process.view < state.view => {
                (process.view, process.entered_as_new, process.is_greeted) =
                    (state.view, process.is_new, false);
                process.ack_bound.get_or_insert(Bound { view: state.view, has_epoch: true });
            }
            Step::Greet if process.view == state.view => {
                let ack_bound = process.ack_bound.as_mut()?;
                ack_bound.has_epoch &= ack_bound.view < state.view || state.is_sent;
                let is_excused = (self.has_lost_nothing)(process.entered_as_new, state.is_heard);
                let born = if is_excused { Bound::default() } else { *ack_bound };
                (process.is_greeted, process.born) = (true, state.disk.born.or(process.born).or(Some(born)));
            }
            Step::WriteBirthMark => state.disk.born = Some(process.born?),
            Step::Report if is_attached && !state.is_live() && state.disk.born.is_some() => {
                state.has_reported = true
            }
            // The record with the fragments has the birth mark too.
            Step::Store if is_attached && state.is_sent => {
                state.disk.born = process.born;
                state.disk.held |= 1 << state.view;
                state.acknowledged |= 1 << state.view;
            }
            Step::CatchUp if state.covers(process.ack_bound?) => {
                if state.disk.born.is_some() || !self.awaits_birth {
                    (process.is_caught_up, process.is_new, state.disk.is_new) = (true, false, false);
                }
            }
            _ => return None,
        }
        Some(process)
    }
}

impl State {
    /// A step of the rest of the cluster. `None` if it cannot take it now.
    fn go_on(&mut self, step: Step) -> Option<()> {
        let is_admitted = self.process.is_some_and(|process| process.is_admitted);
        match step {
            Step::CommitView { places }
                if self.view < VIEWS && (!places || self.placed_in == 0 && is_admitted) =>
            {
                (self.view, self.has_reported, self.is_sent) = (self.view + 1, false, false);
                if places {
                    self.placed_in = self.view;
                }
            }
            Step::CommitRecoveryPoint if !self.is_live() => {
                // A change of members writes the whole state afresh.
                if self.log >> self.placed_in == 0 {
                    self.log = 0;
                }
                self.log |= 1 << self.view;
                self.is_heard |= std::mem::take(&mut self.has_reported);
            }
            Step::Trim if self.is_live() && self.log.count_ones() > 1 => self.log &= self.log - 1,
            // The epoch may be the tail, which a recovery logs again before its recovery point.
            Step::Send
                if self.process.is_some_and(|process| process.is_greeted && process.view == self.view) =>
            {
                self.is_sent = true;
            }
            _ => return None,
        }
        Some(())
    }

    fn is_live(&self) -> bool {
        self.log >> self.view == 1
    }

    /// Which epochs a bound takes in is not known until its view, or a later one, has a recovery point.
    fn covers(&self, Bound { view, has_epoch }: Bound) -> bool {
        let views: Views = (1 << (view + u8::from(has_epoch))) - 1;
        self.log >> view != 0 && views & self.log & !self.disk.held == 0
    }

    /// What it would report now. Only a disk with a birth mark does. It counts only if the last recovery point has the node.
    fn reports_loss(&self) -> Option<bool> {
        let process = self.process.filter(|process| process.is_greeted && process.view == self.view)?;
        (self.log >> self.placed_in != 0).then_some(!self.covers(self.disk.born?) && !process.is_caught_up)
    }
}
