//! One write that keepers put in a store for its members, while later views recover without them.
//!
//! A keeper may stand still between any two of its steps, be killed, or be replaced by a second. Members restart, and the
//! power fails. Their directories and the store are lost or put back apart from each other, for a minority of the
//! members in all. Raft is taken on trust: there is one newest view.

use harbor_core::quorum::{has_heard_enough, largest_minority, write_quorum};
use stateright::{Model, Property};

pub const KEPT_WRITE_SURVIVES: &str = "every view after an acknowledged write has it";
pub const NO_FALSE_BRANCH: &str = "no write quorum of directories shows a write that a recovery has left out";
pub const NO_FALSE_DAMAGE: &str = "a member lists only what the store has, unless that was harmed";
pub const EMPTIED_LISTS_NOTHING: &str = "an emptied member lists nothing that was written before";
const OUTLIVES_ALL: &str = "a write outlives a lost disk and every recovery";

#[derive(Clone, Copy)]
pub struct Stores {
    pub members: usize,
    /// So many of them are in the store. The rest have files of their own.
    pub sharers: usize,
    pub k: usize,
    /// The first is live from the start.
    pub views: u8,
    pub tenures: usize,
    pub order: [KeeperStep; 5],
    /// What a member does as it enters a later view. It reports after the last.
    pub sealing: &'static [SealStep],
    /// The hub counts only a member whose directory has a bookmark of the tenure.
    pub needs_bookmark: bool,
    /// The hub counts nothing of a tenure once it has begun the next.
    pub dismisses: bool,
    /// A member lists nothing that was dealt before its bookmark was made.
    pub heeds_bookmark: bool,
    /// Otherwise it reports one step earlier.
    pub closes_before_reporting: bool,
    /// With this, directories are also put back after the last recovery, and the marks of all are judged as by a cold start.
    pub witnesses: Option<Witnesses>,
}

#[derive(Clone, Copy)]
pub struct Witnesses {
    /// A process that finds the store sealed as it starts adds nothing to its directory's marks.
    pub heed_seals: bool,
    /// The seal, or a later view's mark, outlasts a power cut.
    pub seals_last: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum KeeperStep {
    Record,
    SyncRecord,
    Mark,
    SyncMark,
    LookForSeal,
}

#[derive(Clone, Copy, PartialEq)]
pub enum SealStep {
    Seal,
    Read,
    CloseBookmarks,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    members: Vec<Member>,
    tenures: [Tenure; 2],
    /// The one that the hub has begun last.
    current: usize,
    is_sealed: bool,
    store_was_harmed: bool,
    /// By view, from 1: whether its recovery keeps the write.
    keeps: [Option<bool>; 4],
    live: Views,
    newest: u8,
}

/// A bit for each view.
type Views = u8;
const FIRST: Views = 1 << 1;
const DONE: u8 = 5;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Tenure {
    steps: u8,
    /// For a reader, and after a power cut.
    record: [bool; 2],
    mark: [bool; 2],
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    is_sharer: bool,
    view: u8,
    seal_steps: u8,
    /// Its directory or the store was lost or put back, and it has not caught up since. Any other is believed even just
    /// after a restart, which is more than a recovery does.
    is_harmed: bool,
    was_emptied: bool,
    /// In its directory, for each tenure.
    bookmarks: [Bookmark; 2],
    /// The tenures for which the hub counts it, and those of which its bookmark has come to take in the write.
    has_joined: [bool; 2],
    has_read: [bool; 2],
    /// Whether its directory's marks name the write, and whether this process has found a seal as it started.
    is_witness: bool,
    started_sealed: bool,
    own: Views,
    counted: Views,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Bookmark {
    #[default]
    None,
    Open,
    /// Whether it takes in the write.
    Closed(bool),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Keep(usize),
    KillKeeper(usize),
    ReplaceKeeper,
    Join(usize),
    Count(usize, usize),
    Follow(usize),
    Enter(usize),
    GoOnSealing(usize),
    WriteOwn(usize),
    Restart(usize),
    EmptyDirectory(usize),
    /// To when it had just joined the first tenure.
    PutDirectoryBack(usize),
    /// Lost, or put back to before the write.
    HarmStore,
    CatchUp(usize),
    CutPower,
    NewView,
    /// A bit for each member that has reported.
    Plan(u8),
    GoLive,
}

impl Model for Stores {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let member = |id| Member { is_sharer: id < self.sharers, view: 1, ..Member::default() };
        vec![State {
            members: (0..self.members).map(member).collect(),
            tenures: Default::default(),
            current: 0,
            is_sealed: false,
            store_was_harmed: false,
            keeps: [None, Some(true), None, None],
            live: FIRST,
            newest: 1,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Once the last word on the write is spoken, no more faults matter.
        let is_over = state.last_live() == self.views;
        if is_over && state.keeps[usize::from(self.views)] == Some(true) {
            return;
        }
        for tenure in (0..=state.current).filter(|&tenure| state.tenures[tenure].steps < DONE) {
            steps.extend([Step::Keep(tenure), Step::KillKeeper(tenure)]);
        }
        steps.extend((state.current + 1 < self.tenures).then_some(Step::ReplaceKeeper));
        let spare = largest_minority(self.members) - state.members.iter().filter(|it| it.is_harmed).count();
        for (id, member) in state.members.iter().enumerate() {
            steps.extend([Step::Enter(id), Step::Restart(id)]);
            if member.is_sharer {
                steps.extend((member.view == 1).then_some(Step::Join(id)));
                steps.extend((0..=state.current).map(|tenure| Step::Count(id, tenure)));
                steps.extend([Step::Follow(id), Step::GoOnSealing(id)]);
            }
            let had_joined = member.bookmarks[0] != Bookmark::None;
            if spare > 0 && had_joined && (!is_over || self.witnesses.is_some()) {
                steps.push(Step::PutDirectoryBack(id));
            }
            if is_over {
                continue;
            }
            let has_fragment = state.keeps[usize::from(member.view)] == Some(true);
            steps.extend((has_fragment && self.has_sealed(member)).then_some(Step::WriteOwn(id)));
            steps.extend((spare > 0).then_some(Step::EmptyDirectory(id)));
            // A recovery point trims all that is older than its view.
            // A pack counts as sent to all of the roster, even to one that the hub does not count.
            let sent = member.counted | if member.lists(0) || member.lists(1) { FIRST } else { 0 };
            let lacks = (sent & !state.intact(member)) >> state.last_live();
            steps.extend((lacks == 0).then_some(Step::CatchUp(id)));
        }
        if is_over {
            return steps.extend(self.witnesses.map(|_| Step::CutPower));
        }
        let sound_sharers = state.members.iter().filter(|it| it.is_sharer && !it.is_harmed).count();
        steps.extend((sound_sharers <= spare && !state.store_was_harmed).then_some(Step::HarmStore));
        steps.push(Step::CutPower);
        steps.extend((state.newest < self.views).then_some(Step::NewView));
        match state.keeps[usize::from(state.newest)] {
            None => {
                let sets = (0..1 << self.members).filter(|&reports| self.are_enough(state, reports));
                steps.extend(sets.map(Step::Plan));
            }
            Some(keeps) if !keeps || self.is_durable(state, state.newest) => steps.push(Step::GoLive),
            Some(_) => {}
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Keep(tenure) => self.keep(&mut next.tenures[tenure], state.is_sealed),
            Step::KillKeeper(tenure) => next.tenures[tenure].steps = DONE,
            Step::ReplaceKeeper => next.current += 1,
            Step::Join(id) => self.join(state, &mut next.members[id]),
            Step::Count(id, tenure) => {
                let member = &mut next.members[id];
                let counts = state.tenures[tenure].is_confirmed
                    && (tenure == state.current || !self.dismisses)
                    && (member.has_joined[tenure] || !self.needs_bookmark);
                member.counted |= if counts { FIRST } else { 0 };
            }
            Step::Follow(id) => state.read(&mut next.members[id]),
            Step::Enter(id) if state.members[id].view < state.newest => {
                (next.members[id].view, next.members[id].seal_steps) = (state.newest, 0)
            }
            Step::Enter(_) => {}
            Step::GoOnSealing(id) if !self.has_sealed(&state.members[id]) => {
                let member = &mut next.members[id];
                match self.sealing[usize::from(member.seal_steps)] {
                    SealStep::Seal => next.is_sealed = true,
                    SealStep::Read => state.read(member),
                    SealStep::CloseBookmarks => (0..2).for_each(|tenure| member.close(tenure)),
                }
                member.seal_steps += 1;
            }
            Step::GoOnSealing(_) => {}
            Step::WriteOwn(id) => {
                let member = &mut next.members[id];
                (member.own, member.counted) =
                    (member.own | 1 << member.view, member.counted | 1 << member.view);
            }
            Step::Restart(id) => next.restart(id),
            Step::EmptyDirectory(id) => {
                next.harm_directory(id, Bookmark::None);
                next.members[id].was_emptied = state.members[id].is_sharer && state.tenures[0].steps > 0;
            }
            Step::PutDirectoryBack(id) => next.harm_directory(id, Bookmark::Open),
            Step::HarmStore => {
                // A keeper finds that its files have lost their names.
                next.tenures.iter_mut().take(state.current + 1).for_each(|tenure| {
                    *tenure = Tenure { steps: DONE, is_confirmed: tenure.is_confirmed, ..Tenure::default() }
                });
                (next.is_sealed, next.store_was_harmed, next.current) = (false, true, self.tenures - 1);
                next.tenures[next.current].steps = DONE;
                for id in (0..self.members).filter(|&id| state.members[id].is_sharer) {
                    next.members[id].is_harmed = true;
                    next.restart(id);
                    next.members[id].has_joined = [false; 2];
                }
                next.tenures.iter_mut().for_each(|tenure| tenure.is_confirmed = false);
            }
            Step::CatchUp(id) => next.members[id].is_harmed = false,
            Step::CutPower => {
                for tenure in &mut next.tenures {
                    (tenure.record[0], tenure.mark[0], tenure.steps) =
                        (tenure.record[1], tenure.mark[1], DONE);
                }
                next.is_sealed &= self.witnesses.is_some_and(|it| it.seals_last);
                (0..self.members).for_each(|id| next.restart(id));
            }
            Step::NewView => next.newest += 1,
            Step::Plan(reports) => {
                let holders = state.some(reports).filter(|it| state.intact(it) >> state.last_live() & 1 == 1);
                next.keeps[usize::from(state.newest)] = Some(holders.count() >= self.k);
                // Nobody would read what the last view logs again.
                next.live |= Views::from(state.newest == self.views) << state.newest;
            }
            Step::GoLive => next.live |= 1 << state.newest,
        }
        self.judge_witnesses(state, &mut next);
        next.forget_what_cannot_matter();
        next.members.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT_WRITE_SURVIVES, |stores: &Stores, state: &State| {
                !stores.is_durable(state, 1) || state.keeps[usize::from(state.last_live())] == Some(true)
            }),
            Property::always(NO_FALSE_BRANCH, |stores: &Stores, state: &State| {
                let shows = |it: &&Member| match stores.witnesses {
                    Some(_) => it.own & FIRST != 0 || it.is_witness,
                    None => it.own & FIRST != 0 || it.bookmarks.contains(&Bookmark::Closed(true)),
                };
                state.keeps[usize::from(state.last_live())] == Some(true)
                    || state.members.iter().filter(shows).count() < write_quorum(stores.members, stores.k)
            }),
            Property::always(NO_FALSE_DAMAGE, |_, state: &State| {
                let is_there =
                    |member: &Member| (0..2).all(|it| !member.lists(it) || state.tenures[it].record[1]);
                state.store_was_harmed || state.members.iter().all(is_there)
            }),
            Property::always(EMPTIED_LISTS_NOTHING, |_, state: &State| {
                state.members.iter().all(|member| !(member.was_emptied && member.lists(0)))
            }),
            Property::sometimes(OUTLIVES_ALL, |stores: &Stores, state: &State| {
                let is_only_kept = |member: &Member| member.counted & !member.own & FIRST != 0;
                state.members.iter().any(|member| member.is_harmed)
                    && state.members.iter().any(is_only_kept)
                    && stores.is_durable(state, 1)
                    && state.live.count_ones() == u32::from(stores.views)
            }),
        ]
    }
}

impl Stores {
    pub fn with_witnesses(self, heed_seals: bool, seals_last: bool) -> Stores {
        Stores { witnesses: Some(Witnesses { heed_seals, seals_last }), ..self }
    }

    fn keep(&self, tenure: &mut Tenure, is_sealed: bool) {
        match self.order[usize::from(tenure.steps)] {
            KeeperStep::Record => tenure.record[0] = true,
            KeeperStep::SyncRecord => tenure.record[1] = tenure.record[0],
            KeeperStep::Mark => tenure.mark[0] = true,
            KeeperStep::SyncMark => tenure.mark[1] = tenure.mark[0],
            KeeperStep::LookForSeal if is_sealed => return tenure.steps = DONE,
            KeeperStep::LookForSeal => {}
        }
        tenure.steps += 1;
        tenure.is_confirmed = tenure.steps == DONE;
    }

    fn judge_witnesses(&self, state: &State, next: &mut State) {
        for (was, member) in state.members.iter().zip(&mut next.members) {
            let is_doubtful = member.started_sealed && self.witnesses.is_some_and(|it| it.heed_seals);
            let is_new = (0..2).any(|tenure| member.lists(tenure) && !was.lists(tenure));
            member.is_witness |= is_new && !is_doubtful && self.witnesses.is_some();
            // It saves many states.
            member.started_sealed = is_doubtful && member.bookmarks.contains(&Bookmark::Open);
        }
    }

    /// It reads the store once more, and closes its bookmark of the tenure before. The write is dealt as a keeper begins.
    fn join(&self, state: &State, member: &mut Member) {
        state.read(member);
        (0..state.current).for_each(|tenure| member.close(tenure));
        let is_in_time = state.tenures[state.current].steps == 0 || !self.heeds_bookmark;
        if member.bookmarks[state.current] == Bookmark::None && is_in_time {
            member.bookmarks[state.current] = Bookmark::Open;
        }
        member.has_joined[state.current] = member.bookmarks[state.current] == Bookmark::Open;
    }

    fn has_sealed(&self, member: &Member) -> bool {
        !member.is_sharer || member.view <= 1 || usize::from(member.seal_steps) == self.sealing.len()
    }

    fn may_report(&self, member: &Member) -> bool {
        let has_one_step_left = usize::from(member.seal_steps) + 1 == self.sealing.len();
        self.has_sealed(member) || has_one_step_left && !self.closes_before_reporting
    }

    fn are_enough(&self, state: &State, reports: u8) -> bool {
        let heard = reports.count_ones() as usize;
        let doubtful = state.some(reports).filter(|member| member.is_harmed).count();
        state.some(reports).all(|member| member.view == state.newest && self.may_report(member))
            && heard > self.members / 2
            && has_heard_enough(self.members, self.members - heard, doubtful)
    }

    fn is_durable(&self, state: &State, view: u8) -> bool {
        let counted = state.members.iter().filter(|member| member.counted >> view & 1 == 1);
        counted.count() >= write_quorum(self.members, self.k)
    }
}

impl Member {
    fn close(&mut self, tenure: usize) {
        if self.bookmarks[tenure] == Bookmark::Open {
            self.bookmarks[tenure] = Bookmark::Closed(std::mem::take(&mut self.has_read[tenure]));
        }
    }

    fn lists(&self, tenure: usize) -> bool {
        self.has_read[tenure] || self.bookmarks[tenure] == Bookmark::Closed(true)
    }
}

impl State {
    /// It saves many states.
    fn forget_what_cannot_matter(&mut self) {
        for (place, tenure) in self.tenures.iter().enumerate() {
            let is_spent = tenure.steps == DONE && !tenure.is_confirmed;
            for member in &mut self.members {
                member.has_joined[place] &= !is_spent && member.counted & FIRST == 0;
                if is_spent && !tenure.mark[0] && !member.lists(place) {
                    member.bookmarks[place] = Bookmark::None;
                }
            }
        }
    }

    fn read(&self, member: &mut Member) {
        for tenure in 0..2 {
            member.has_read[tenure] |=
                member.bookmarks[tenure] == Bookmark::Open && self.tenures[tenure].mark[0];
        }
    }

    /// The hub may go on counting the earlier process.
    fn restart(&mut self, id: usize) {
        (self.members[id].seal_steps, self.members[id].started_sealed) = (0, self.is_sealed);
    }

    fn harm_directory(&mut self, id: usize, first_bookmark: Bookmark) {
        let member = &mut self.members[id];
        (member.bookmarks, member.own, member.is_harmed) = ([first_bookmark, Bookmark::None], 0, true);
        (member.has_joined, member.has_read, member.is_witness) = ([false; 2], [false; 2], false);
        self.restart(id);
    }

    /// The views of which the member lists a fragment that is there.
    fn intact(&self, member: &Member) -> Views {
        let is_kept = (0..2).any(|tenure| member.lists(tenure) && self.tenures[tenure].record[0]);
        member.own | if is_kept { FIRST } else { 0 }
    }

    fn last_live(&self) -> u8 {
        self.live.ilog2() as u8
    }

    fn some(&self, set: u8) -> impl Iterator<Item = &Member> {
        self.members.iter().enumerate().filter(move |(id, _)| set >> id & 1 == 1).map(|(_, member)| member)
    }
}
