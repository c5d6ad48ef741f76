//! The log writer, which every hub runs for one view: it loads its shards, logs the recovered tail again, and
//! then logs new epochs.

use super::fanout::Fanout;
use super::home::{Home, checkpoint};
use super::reads::Questions;
use super::recovery::{Headway, Loader};
use super::replica::{Replica, Replicas};
use super::space::Upkeep;
use super::store::FragmentStore;
use super::{batch_bytes, standby};
use crate::context::Context;
use crate::types::memory::{Fullness, Memory};
use crate::types::messages::{LogMessage, ToFanout, ToLoader, ToRoot};
use crate::types::planted::Bug;
use crate::types::recovery_point::{RecoveryPoint, ViewTag, before};
use crate::types::trouble::Trouble;
use crate::types::view::{Shard, View};
use crate::types::{Epoch, NodeId, Time};

/// From this many members on, storing everything everywhere is worth a warning.
const THROTTLED_FROM: usize = 16;

pub(super) struct LogWriter {
    pub fanout: Fanout,
    home: Home,
    questions: Questions,
    phase: WriterPhase,
    /// From the plan, until the view is live and every shard is rebuilt.
    loader: Option<Box<Loader>>,
    /// The shards that are being rebuilt anywhere, as the root last said.
    pub rebuilding: Vec<usize>,
    headway: Headway,
    /// Its tables are as of this epoch, and have so many bytes.
    applied: Epoch,
    bytes: u64,
    /// Whether the last epoch halved the tables. It takes another epoch to tell all homes, and so let the log
    /// shrink.
    shrunk: bool,
    pub upkeep: Upkeep,
    /// Whether no more epochs may be closed, since the last room is needed for when the log can be trimmed again.
    pub has_spent_disks: bool,
    /// Of the view, once it is live.
    first_epoch: Epoch,
    /// The most that the log has taken in this view. A member that has missed a trim may still hold as much.
    longest_log: u64,
    /// A view goes live before its last members have said hello. Until then they are expected.
    pub expects_members_until: Time,
}

/// How far a hub of a live view has come.
#[derive(Clone, Copy)]
pub(super) struct EpochProgress {
    pub durable: Epoch,
    /// Durable, and applied to this hub's shards. Other cells can make an epoch durable before that.
    pub applied: Epoch,
    pub closed: Epoch,
}

enum WriterPhase {
    Reporting,
    Loading,
    /// Logging the recovered tail again, through this epoch.
    Carrying(Epoch),
    Ready,
    /// This hub has closed the epochs through this one.
    Live(Epoch),
}

impl LogWriter {
    pub fn new(cx: &Context, view: &View, cell: usize) -> LogWriter {
        LogWriter {
            fanout: Fanout::new(cx, view, cell),
            home: Home::new(view),
            questions: Questions::default(),
            phase: WriterPhase::Reporting,
            loader: None,
            rebuilding: Vec::new(),
            headway: Headway::default(),
            applied: Epoch(0),
            bytes: 0,
            shrunk: false,
            upkeep: Upkeep::Usual,
            has_spent_disks: false,
            first_epoch: Epoch(0),
            longest_log: 0,
            expects_members_until: Time(0),
        }
    }

    /// A recovery point is proposed only once every hub is ready.
    pub fn is_ready(&self) -> bool {
        matches!(self.phase, WriterPhase::Ready | WriterPhase::Live(_))
    }

    /// From here on its tables may be read. It may be called again, until an epoch is closed.
    pub fn serve(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas, first_epoch: Epoch) {
        (self.phase, self.first_epoch) = (WriterPhase::Live(before(first_epoch)), first_epoch);
        self.expects_members_until = cx.now + cx.settings.timing.suspect_after / 2;
        self.apply(cx, view, replicas);
    }

    pub fn go_live(&mut self, cx: &mut Context, view: &View, recovery_point: &RecoveryPoint) {
        self.fanout.go_live(recovery_point.progress());
        self.fanout.open_stores(cx, view);
        self.fanout.note_earlier_codes(&recovery_point.history);
        if let Some(roster) = recovery_point.history.rosters.last() {
            self.home.trim.wanted_start = roster.last.next();
        }
    }

    pub fn epochs(&self) -> Option<EpochProgress> {
        let WriterPhase::Live(closed) = self.phase else { return None };
        Some(EpochProgress { durable: self.fanout.durable(), applied: self.applied, closed })
    }

    pub fn is_rebuilding(&self, shard: usize) -> bool {
        self.loader.as_ref().is_some_and(|loader| loader.is_rebuilding(shard))
    }

    /// Trimming takes epochs. One at a time is enough, and leaves room for transactions.
    pub fn wants_epoch(&self) -> bool {
        let is_trimming = self.fanout.has_member_that_starts_before(self.home.trim.wanted_start);
        let wants_trim =
            self.upkeep == Upkeep::Overdue || self.shrunk || is_trimming || self.fanout.has_needy_member();
        // Only an epoch tells the size of a table that has been rebuilt. Until then the log's start stays where it is.
        let has_cause = match self.fanout.guesses_table_bytes() {
            true => self.rebuilding.is_empty(),
            false => wants_trim && self.upkeep != Upkeep::Blocked,
        };
        has_cause && self.epochs().is_some_and(|epochs| epochs.applied >= epochs.closed)
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        from: NodeId,
        message: LogMessage,
    ) {
        if let LogMessage::Hub(ToFanout::Report(report)) = &message
            && let Some(room) = report.room
        {
            self.fanout.note_room_for_rewrite(cx, view, from, room);
        }
        match (message, &mut self.phase) {
            (LogMessage::Closed { epoch, writes }, phase) if view.is_hub(from) => {
                if from == cx.me {
                    *phase = WriterPhase::Live(epoch);
                }
                self.home.closed(epoch, writes);
            }
            (LogMessage::Question(question), _) if view.is_hub(from) => {
                self.questions.add(cx, view, replicas, from, *question, self.applied)
            }
            (LogMessage::OwnBlock(block), WriterPhase::Live(_)) if from == cx.me => {
                self.home.take_own_block(block.into_vec())
            }
            (
                LogMessage::Hub(ToFanout::Report(_)),
                WriterPhase::Loading | WriterPhase::Carrying(_) | WriterPhase::Ready,
            ) => {
                self.headway.reassure(cx, from);
            }
            (LogMessage::StandbyAdrift { shard }, WriterPhase::Live(_)) => {
                if let Some(shard) = self.home.shards().find(|&own| own == usize::from(shard)) {
                    standby::lead(cx, view, shard, replicas.own(shard, view.shards.len()));
                }
            }
            (LogMessage::Loader(ToLoader::Headway), _) => self.headway.hear(cx.now),
            (LogMessage::Hub(message), phase) => {
                let durable = self.fanout.durable();
                self.fanout.receive(cx, view, from, message);
                if self.fanout.durable() > durable && !matches!(phase, WriterPhase::Live(_)) {
                    self.headway.make(cx.now);
                }
            }
            (LogMessage::Loader(ToLoader::Plan(plan)), WriterPhase::Reporting) if from == view.root => {
                self.fanout.open(plan.durable);
                self.headway = Headway::begin(cx.now);
                self.loader = Loader::new(cx, view, replicas, *plan).map(Box::new);
                // After a clean end, the order to carry follows at once.
                self.loader.iter_mut().for_each(|loader| _ = loader.load(cx, view, replicas));
                self.phase =
                    if self.loader.is_some() { WriterPhase::Loading } else { WriterPhase::Reporting };
            }
            (LogMessage::Loader(ToLoader::Rebuilding(shards)), _) if from == view.root => {
                self.rebuilding = shards
            }
            (message, _) => self.pass_to_loader(cx, view, replicas, from, message),
        }
    }

    fn pass_to_loader(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        from: NodeId,
        message: LogMessage,
    ) {
        let Some(loader) = &mut self.loader else { return };
        match message {
            LogMessage::Copied(copied) => loader.copied(cx, view, replicas, from, *copied),
            LogMessage::Loader(ToLoader::Fragments(member, fetched)) => {
                loader.decoder.add(view, member, *fetched)
            }
            LogMessage::Loader(ToLoader::Updates { shard, first, updates }) => {
                loader.add_updates(shard.into(), first, updates)
            }
            LogMessage::Loader(ToLoader::Carry(last, room))
                if from == view.root && loader.is_done() && matches!(self.phase, WriterPhase::Loading) =>
            {
                self.fanout.ask_room_for_rewrite(room);
                let tails = std::mem::take(&mut loader.tails);
                self.home.open(cx, view, replicas, &loader.plan, tails, last);
                self.phase = WriterPhase::Carrying(last);
            }
            _ => return,
        }
        self.headway.make(cx.now);
    }

    pub fn tick(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        store: &FragmentStore,
    ) -> Time {
        let mut wake = Time::NEVER;
        if self.loader.is_some() {
            self.headway.tell(cx, view);
        }
        // What the last poll put off, the part that is nearest to the disks first.
        self.fanout.resume(cx, view);
        self.home.scatter.resume(cx, view);
        match &mut self.phase {
            WriterPhase::Reporting | WriterPhase::Ready => {}
            WriterPhase::Loading => {
                wake = self.loader.as_mut().map_or(wake, |loader| loader.load(cx, view, replicas))
            }
            WriterPhase::Carrying(last) => {
                while self.home.carry(cx, view, replicas, self.fanout.durable()) {}
                if self.fanout.durable() >= *last && self.home.has_carried() {
                    cx.send_now(view.root, ToRoot::Ready);
                    self.phase = WriterPhase::Ready;
                }
            }
            WriterPhase::Live(_) => {
                self.rebuild(cx, view, replicas);
                self.home.log_epochs(cx, view, replicas, store, &self.fanout);
                self.answer_questions(cx, view, replicas);
                if self.applied < self.applicable() {
                    self.apply(cx, view, replicas);
                } else {
                    self.weigh(cx, view, replicas);
                }
                self.review_log(cx, view, replicas, store);
            }
        }
        self.loader.iter_mut().for_each(|loader| loader.decoder.tick(cx, view));
        wake.min(self.fanout.tick(cx, view))
    }

    fn review_log(&mut self, cx: &Context, view: &View, replicas: &Replicas, store: &FragmentStore) {
        let log_bytes = store.log_bytes().max(self.fanout.ledger.held_bytes);
        self.longest_log = self.longest_log.max(log_bytes);
        // Until an epoch has told the size of all tables, its own must do for a guess.
        let guess = || self.bytes * (view.shards.len() / self.home.shards().count().max(1)) as u64;
        let needs = self.fanout.needs(cx, self.fanout.table_bytes().unwrap_or_else(guess));
        let cluster = self.fanout.cluster();
        // Each earlier tenure keeps a whole segment, however little of the log is in it.
        // A few more views would take what is left, so those go once the room that the budget leaves is touched.
        let is_tight = cluster.shortage.is_some_and(|it| it.tight > 0);
        if cluster.in_stores > 0 && (is_tight || (cluster.least_room() as f64) < needs.beyond_budget()) {
            self.home.trim.wanted_start = self.home.trim.wanted_start.max(self.first_epoch);
        }
        let (step, is_blocked) = self.home.plan_step(cx, view, replicas, store, &self.fanout, needs);
        let is_bloated = |log_bytes| checkpoint::is_bloated(log_bytes, needs, cluster.shortage);
        let is_overdue =
            is_bloated(log_bytes) || is_bloated(self.longest_log) && self.fanout.has_untrimmed_member();
        self.upkeep = match is_overdue {
            _ if is_blocked => Upkeep::Blocked,
            true => Upkeep::Overdue,
            false => Upkeep::Usual,
        };
        self.has_spent_disks =
            is_blocked && cluster.has_spent_disks(cx, view.members.len()) && self.applied >= self.first_epoch;
        self.fanout.ask_for_trim(cx, if is_overdue { self.home.trim.target } else { Epoch(0) }, step);
    }

    fn rebuild(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) {
        self.loader.take_if(|loader| self.rebuilding.is_empty() && !loader.has_rebuilds());
        let Some(loader) = &mut self.loader else { return };
        for shard in loader.rebuild(cx, view, replicas) {
            replicas.own(shard, view.shards.len()).apply(self.applied);
        }
        // A member whose records' fate lies in such a shard can commit nothing, and must not give up.
        self.headway.reassure_cell(cx, view);
    }

    pub fn shards<'a>(
        &'a self,
        view: &'a View,
        replicas: &'a Replicas,
    ) -> impl Iterator<Item = &'a Replica> + Clone {
        self.home.shards().filter_map(|shard| replicas.get(shard, view.shards.len()))
    }

    /// The objects that it is home to, and their bytes.
    pub fn size(&self, view: &View, replicas: &Replicas) -> (u64, u64) {
        self.shards(view, replicas)
            .fold((0, 0), |(len, bytes), table| (len + table.objects.len(), bytes + table.objects.bytes()))
    }

    pub fn trouble(&self, view: &View) -> Option<Trouble> {
        if let Some((answering, needed)) = self.fanout.shortfall() {
            return Some(Trouble::FewAnswer { answering, needed });
        }
        if let Some(shard) = self.home.shards().find(|&shard| self.is_rebuilding(shard)) {
            return Some(Trouble::Rebuilding { shard, shards: view.shards.len() });
        }
        (view.k == 1 && view.members.len() >= THROTTLED_FROM).then_some(Trouble::Throttled)
    }

    pub fn lack_of_space(&self, view: &View) -> Option<Trouble> {
        let refuses = self.fanout.cluster().fullness_of_disks(view.members.len()) > Fullness::Roomy;
        let short = self.fanout.tight_members();
        (!short.is_empty()).then_some(Trouble::LowOnDisk { short, refuses })
    }

    fn applicable(&self) -> Epoch {
        self.fanout.durable().min(self.home.merged())
    }

    /// Several epochs may become applicable at once, so the tables stop at each one that is asked about.
    fn answer_questions(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) {
        while let Some(asked) = self.questions.first().filter(|&asked| asked <= self.applicable()) {
            let stop = if cx.planted(Bug::AnswerAtWatermark) { self.applicable() } else { asked };
            self.home.shards().for_each(|shard| replicas.own(shard, view.shards.len()).apply(stop));
            self.questions.answer_first(cx, view, replicas);
        }
    }

    fn apply(&mut self, cx: &mut Context, view: &View, replicas: &mut Replicas) {
        self.applied = self.applicable();
        self.home.shards().for_each(|shard| replicas.own(shard, view.shards.len()).apply(self.applied));
        replicas.bound_old_values(cx);
        let (_, bytes) = self.size(view, replicas);
        (self.shrunk, self.bytes) = (bytes + batch_bytes(cx) as u64 <= self.bytes / 2, bytes);
        self.weigh(cx, view, replicas);
    }

    /// Objects end with no write, so this is also done as an epoch arrives. The news is then out before a refusal in that epoch is acknowledged.
    fn weigh(&mut self, cx: &Context, view: &View, replicas: &mut Replicas) {
        let Some(limit) = cx.settings.memory_limit else { return };
        let (date, mut ended, mut has_garbage) = ((cx.settings.appraiser.date)(), 0, false);
        let mut bytes = 0;
        for (shard, &Shard { home, standby }) in view.shards.iter().enumerate() {
            let is_standby = view.is_spread() && standby == Some(cx.me);
            let replica = (home == cx.me || is_standby).then(|| replicas.get_mut(shard, view.shards.len()));
            let Some(replica) = replica.flatten().filter(|it| !is_standby || it.follows(ViewTag::of(view)))
            else {
                continue;
            };
            if is_standby {
                // Its home would say only with the next epoch that a deletion is durable.
                replica.apply(self.applied);
            }
            bytes += replica.objects.bytes();
            let census = &mut replica.objects.census;
            census.set_date(date);
            ended += census.ended_bytes();
            // The feed has a limit of its own, and makes no writer fail.
            bytes -= census.chunks.bytes;
            has_garbage |= census.has_garbage();
        }
        let level = Fullness::of(bytes, ended, limit, cx.settings.memory_reserve);
        self.fanout.set_memory(cx, Memory { level, has_ended: ended > 0, has_garbage, largest_record: None });
    }
}
