//! The model: a small cluster that stores one write, and changes views, restarts and starts cold in any order.
//!
//! Raft is taken on trust: an entry is committed in one step, on the disks of some majority of a group's voters.
//! A roll call and a recovery's reading of reports are one step each, too. There are no messages and no clocks: a
//! member that takes no step is slow, cut off or dead. Each recovery logs the write again, as if it were in the tail.

use harbor_core::quorum::largest_minority;
use stateright::{Model, Property};

pub const WRITE_SURVIVES: &str = "every view after an acknowledged write has it";
pub const ENTRIES_SURVIVE: &str = "the most advanced Raft log has every committed entry";
pub const STARTS_WITHOUT_ONE: &str = "the write outlives a cold start that lacks a sound member";
pub const STARTS_AFTER_WRITE_OFF: &str = "the write outlives a cold start that lacks a written-off member";

const MOST_MEMBERS: usize = 6;

/// The rules under test.
#[derive(Clone, Copy)]
pub struct Rules {
    /// From the number of members, and k.
    pub write_quorum: fn(usize, usize) -> usize,
    /// From the number of members, and how many are missing and doubtful.
    pub may_start: fn(usize, usize, usize) -> bool,
    pub may_recover: fn(usize, usize, usize) -> bool,
    /// From the number of members, k, and how many lack the write and vouch for their disks.
    pub may_be_durable: fn(usize, usize, usize) -> bool,
    /// A member that enters a view stores nothing more of older ones.
    pub seals: bool,
    /// A restarted member says that it cannot vouch for its disk.
    pub doubts_disks: bool,
    /// A recovery point waits until what it keeps is durable in the new view.
    pub logs_again: bool,
    /// Only the newest view takes a recovery point.
    pub newest_only: bool,
    /// A cold start's members record its group's number before the group exists.
    pub promises: bool,
    /// Members that are written off count among the minority that may be lost.
    pub counts_written_off: bool,
}

#[derive(Clone, Copy)]
pub struct Cluster {
    pub members: usize,
    /// How many there may be after the first view, which is live from the start.
    pub views: u8,
    pub cold_starts: u8,
    /// Without the write, more cold starts fit in the same time.
    pub writes: bool,
    /// Whether sound members restart too. That multiplies the states, though it only takes choices away: a
    /// member that has restarted can do nothing that a slow one cannot.
    pub restarts: bool,
    pub rules: Rules,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    members: [Member; MOST_MEMBERS],
    /// By id, from 1.
    views: [View; 4],
    /// The newest log of each Raft group, from 1.
    groups: [Log; 5],
    committed: u8,
    forked: bool,
    /// The view in which the write was made.
    written_in: u8,
    /// Whom the last cold start lacked.
    lacked: Option<Fault>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    fault: Fault,
    // In memory.
    group: u8,
    view: u8,
    doubtful: bool,
    // On disk. A bit for each view under whose tag it holds a fragment.
    log: Log,
    promised: u8,
    held: u8,
    /// What hubs have counted, whatever has become of the disk since.
    acknowledged: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    #[default]
    None,
    /// Its disk was emptied or put back, and it has not caught up since.
    Rewound,
    /// Any number of processes run under its id. So it votes in every group, seals no more views, and reports an empty disk.
    Twins,
    /// On the operator's word, which may be wrong: it runs on.
    WrittenOff,
}

/// Ordered as Raft orders them.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Log {
    group_number: u8,
    entries: u8,
    /// The newest view, unless a cold start has ended it; and the last with a recovery point.
    newest: u8,
    live: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct View {
    k: u8,
    previous: u8,
    /// Whether its recovery keeps the write.
    keeps: Option<bool>,
    live: bool,
}

/// A bit for each member.
type Set = u8;

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Restart(usize),
    Fail(usize, Fault),
    /// Joins the group, or is in it already; takes its log, and enters its newest view.
    Follow {
        member: usize,
        group: u8,
    },
    Store {
        member: usize,
        view: u8,
    },
    CatchUp(usize),
    CommitView {
        group: u8,
        on: Set,
        k: u8,
    },
    Plan {
        view: u8,
        reports: Set,
        /// As after a failed recovery, it keeps only what may be durable.
        shortens: bool,
    },
    CommitRecoveryPoint {
        group: u8,
        on: Set,
        view: u8,
    },
    ColdStart {
        present: Set,
    },
}

const FIRST_LOG: Log = Log { group_number: 1, entries: 0, newest: 1, live: 1 };

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let member = Member { group: 1, view: 1, log: FIRST_LOG, ..Member::default() };
        let state = |k| State {
            members: std::array::from_fn(|id| if id < self.members { member } else { Member::default() }),
            views: [
                View::default(),
                View { k, previous: 0, keeps: Some(false), live: true },
                View::default(),
                View::default(),
            ],
            groups: std::array::from_fn(|group| if group == 1 { FIRST_LOG } else { Log::default() }),
            committed: 0,
            forked: false,
            written_in: 0,
            lacked: None,
        };
        self.ks().map(state).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.members_steps(state, steps);
        self.groups_steps(state, steps);
        for view in state.view_ids().filter(|&view| state.view(view).keeps.is_none()) {
            let sealed = self.set_of(state, |member| member.view == view || member.fault == Fault::Twins);
            let enough = |&reports: &Set| {
                let doubtful = (reports & self.set_of(state, |member| member.doubtful)).count_ones();
                self.has_heard(state, reports, doubtful as usize, self.rules.may_recover)
            };
            for reports in subsets(sealed).filter(enough) {
                steps.extend([false, true].map(|shortens| Step::Plan { view, reports, shortens }));
            }
        }
        if state.group_ids().count() <= self.cold_starts.into()
            && (self.has_views_left(state) || !self.writes)
        {
            let enough = |&present: &Set| self.has_heard(state, present, self.members, self.rules.may_start);
            steps.extend(subsets(self.everybody()).filter(enough).map(|present| Step::ColdStart { present }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step);
        // Members are alike, so their order is no part of the state.
        next.members[..self.members].sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WRITE_SURVIVES, |cluster: &Cluster, state: &State| {
                let has_it = |view| cluster.is_durable(state, view) && state.view(view).live;
                let mut later = state.view_ids().skip_while(|&view| !has_it(view)).skip(1);
                later.all(|view| !state.view(view).live || state.view(view).keeps == Some(true))
            }),
            Property::always(ENTRIES_SURVIVE, |_, state: &State| {
                let best = state.members.iter().map(|member| member.log).max();
                !state.forked && best.is_some_and(|log| log.entries == state.committed)
            }),
            Property::sometimes(STARTS_WITHOUT_ONE, |_, state: &State| state.has_outlived(Fault::None)),
            Property::sometimes(STARTS_AFTER_WRITE_OFF, |_, state: &State| {
                state.has_outlived(Fault::WrittenOff)
            }),
        ]
    }
}

impl Cluster {
    fn members_steps(&self, state: &State, steps: &mut Vec<Step>) {
        // Once the last view has its plan, nobody will read a disk again.
        let last_view = self.views + 1;
        let is_over = self.writes && state.view(last_view).keeps.is_some();
        for (id, member) in state.members[..self.members].iter().enumerate() {
            if id > 0 && *member == state.members[id - 1] {
                continue;
            }
            let is_open = |&view: &u8| match member.fault {
                Fault::Twins => view >= member.view && member.view > 0,
                _ => view == member.view || view < member.view && !self.rules.seals,
            };
            for view in state.view_ids().filter(is_open).filter(|_| self.writes) {
                let View { live, keeps, .. } = state.view(view);
                if keeps == Some(true) || live && view < last_view && [0, view].contains(&state.written_in) {
                    steps.push(Step::Store { member: id, view });
                }
            }
            if member.fault == Fault::Twins {
                continue;
            }
            for group in state.group_ids().filter(|&group| state.groups[usize::from(group)] >= member.log) {
                if member.group == group || self.is_majority(self.voters(state, group)) {
                    steps.push(Step::Follow { member: id, group });
                }
            }
            if !is_over {
                self.faults_steps(state, id, steps);
            }
        }
    }

    fn faults_steps(&self, state: &State, id: usize, steps: &mut Vec<Step>) {
        let member = state.members[id];
        steps.extend(self.restarts.then_some(Step::Restart(id)));
        let counts =
            |fault| fault != Fault::None && (self.rules.counts_written_off || fault != Fault::WrittenOff);
        let faulty = self.set_of(state, |member| counts(member.fault)).count_ones() as usize;
        for fault in [Fault::Rewound, Fault::Twins, Fault::WrittenOff] {
            let has_room = !counts(fault) || faulty < largest_minority(self.members);
            if member.fault == Fault::None && has_room || member.fault == fault {
                steps.push(Step::Fail(id, fault));
            }
        }
        // A recovery point trims all that is older than its view.
        if member.view > 0 && (member.acknowledged & !member.held) >> member.log.live == 0 {
            steps.push(Step::CatchUp(id));
        }
    }

    fn groups_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for group in state.group_ids() {
            let is_ready = |&view: &u8| {
                let View { keeps, live, .. } = state.view(view);
                let is_safe = |keeps: bool| !keeps || !self.rules.logs_again || self.is_durable(state, view);
                let is_newest = state.groups[usize::from(group)].newest == view;
                !live && keeps.is_some_and(is_safe) && (is_newest || !self.rules.newest_only)
            };
            let is_bare_majority = |on: &Set| on.count_ones() as usize == self.members / 2 + 1;
            for on in subsets(self.voters(state, group)).filter(is_bare_majority) {
                if self.has_views_left(state) {
                    steps.extend(self.ks().map(|k| Step::CommitView { group, on, k }));
                }
                let ready = state.view_ids().filter(is_ready);
                steps.extend(ready.map(|view| Step::CommitRecoveryPoint { group, on, view }));
            }
        }
    }

    fn take(&self, state: &mut State, step: Step) {
        match step {
            Step::Restart(id) => self.restart(&mut state.members[id]),
            Step::Fail(id, fault) => {
                let member = &mut state.members[id];
                member.fault = fault;
                if fault != Fault::WrittenOff {
                    let view = if fault == Fault::Twins { member.view } else { 0 };
                    self.restart(member);
                    (member.view, member.log, member.promised, member.held) = (view, FIRST_LOG, 0, 0);
                }
            }
            Step::Follow { member, group } => {
                let (member, log) = (&mut state.members[member], state.groups[usize::from(group)]);
                (member.group, member.log, member.view) = (group, log, member.view.max(log.newest));
            }
            Step::Store { member, view } => {
                let member = &mut state.members[member];
                member.held |= u8::from(member.fault != Fault::Twins) << view;
                member.acknowledged |= 1 << view;
                if state.written_in == 0 {
                    state.written_in = view;
                }
            }
            Step::CatchUp(id) => {
                let member = &mut state.members[id];
                member.doubtful = false;
                if member.fault == Fault::Rewound {
                    member.fault = Fault::None;
                }
            }
            Step::CommitView { group, on, k } => {
                let (id, log) = (state.view_ids().count() + 1, state.groups[usize::from(group)]);
                state.views[id] = View { k, previous: log.live, keeps: None, live: false };
                state.commit(group, on, Log { newest: id as u8, ..log });
            }
            Step::Plan { view, reports, shortens } => {
                let previous = state.view(view).previous;
                let holders = reports & self.set_of(state, |member| member.held >> previous & 1 == 1);
                let lack = (reports & !holders & self.set_of(state, |member| !member.doubtful)).count_ones();
                let k = usize::from(state.view(previous).k);
                let is_left_out = shortens && !(self.rules.may_be_durable)(self.members, k, lack as usize);
                state.views[usize::from(view)].keeps =
                    Some(holders.count_ones() as usize >= k && !is_left_out);
            }
            Step::CommitRecoveryPoint { group, on, view } => {
                state.views[usize::from(view)].live = true;
                state.commit(group, on, Log { live: view, ..state.groups[usize::from(group)] });
            }
            Step::ColdStart { present } => self.start_cold(state, present),
        }
    }

    fn restart(&self, member: &mut Member) {
        (member.group, member.view, member.doubtful) = (0, 0, self.rules.doubts_disks);
    }

    /// Each member takes the new group's log later, or never.
    fn start_cold(&self, state: &mut State, present: Set) {
        let here = || ids(present).map(|id| state.members[id]);
        let best = here().map(|member| member.log).max().expect("somebody is present");
        let group_number = here().map(|member| member.promised).fold(best.group_number, u8::max) + 1;
        let group = state.group_ids().count() + 1;
        state.groups[group] = Log { group_number, newest: 0, ..best };
        state.lacked =
            ids(self.everybody() & !present).map(|id| state.members[id].fault).min().filter(|_| self.writes);
        for member in state.remembering(present) {
            (member.group, member.promised) =
                (group as u8, if self.rules.promises { group_number } else { 0 });
        }
    }

    /// Both a cold start and a recovery also need a majority to be there.
    fn has_heard(
        &self,
        state: &State,
        heard: Set,
        doubtful: usize,
        rule: fn(usize, usize, usize) -> bool,
    ) -> bool {
        let absent = self.everybody() & !heard;
        let lost =
            (absent & self.set_of(state, |member| member.fault == Fault::WrittenOff)).count_ones() as usize;
        self.is_majority(heard) && rule(self.members, absent.count_ones() as usize - lost, doubtful + lost)
    }

    fn is_durable(&self, state: &State, view: u8) -> bool {
        let counted = |member: &Member| member.acknowledged >> view & 1 == 1;
        let quorum = (self.rules.write_quorum)(self.members, state.view(view).k.into());
        self.set_of(state, counted).count_ones() as usize >= quorum
    }

    fn has_views_left(&self, state: &State) -> bool {
        state.view_ids().count() <= self.views.into()
    }

    /// That of a bare majority, and the next.
    fn ks(&self) -> std::ops::RangeInclusive<u8> {
        1..=1 + u8::from(self.writes)
    }

    fn voters(&self, state: &State, group: u8) -> Set {
        self.set_of(state, |member| member.group == group || member.fault == Fault::Twins)
    }

    fn is_majority(&self, set: Set) -> bool {
        set.count_ones() as usize > self.members / 2
    }

    fn everybody(&self) -> Set {
        (1 << self.members) - 1
    }

    fn set_of(&self, state: &State, is_in: impl Fn(&Member) -> bool) -> Set {
        (0..self.members).filter(|&id| is_in(&state.members[id])).map(|id| 1 << id).sum()
    }
}

impl State {
    fn view(&self, id: u8) -> View {
        self.views[usize::from(id)]
    }

    fn view_ids(&self) -> impl Iterator<Item = u8> {
        (1..self.views.len() as u8).take_while(|&id| self.view(id).k > 0)
    }

    fn group_ids(&self) -> impl Iterator<Item = u8> {
        (1..self.groups.len() as u8).take_while(|&id| self.groups[usize::from(id)].group_number > 0)
    }

    fn remembering(&mut self, set: Set) -> impl Iterator<Item = &mut Member> {
        let members = self.members.iter_mut().enumerate().filter(move |(id, _)| set >> id & 1 == 1);
        members.map(|(_, member)| member).filter(|member| member.fault != Fault::Twins)
    }

    fn commit(&mut self, group: u8, on: Set, log: Log) {
        self.forked |= log.entries != self.committed;
        self.committed += 1;
        let log = Log { entries: log.entries + 1, ..log };
        self.groups[usize::from(group)] = log;
        self.remembering(on).for_each(|member| member.log = log);
    }

    fn has_outlived(&self, lacked: Fault) -> bool {
        let newest = self.group_ids().last().map_or(0, |group| self.groups[usize::from(group)].newest);
        self.lacked == Some(lacked) && self.view(newest).live && self.view(newest).keeps == Some(true)
    }
}

fn ids(set: Set) -> impl Iterator<Item = usize> {
    (0..MOST_MEMBERS).filter(move |id| set >> id & 1 == 1)
}

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    (0..=of).filter(move |set| set & !of == 0)
}
