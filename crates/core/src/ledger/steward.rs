//! All that a hub node does for the ledger in one view: load its shards, carry the tail, then log rounds.

use super::batch_bytes;
use super::history::{Cut, before};
use super::home::{self, Home};
use super::hub::Hub;
use super::message::{Message, ToHub, ToLoader, ToRoot};
use super::recovery::{Headway, Loader};
use super::replica::Replicas;
use super::store::Store;
use crate::io::Io;
use crate::views::View;
use crate::{NodeId, Round, Time};

/// From this many members on, storing everything everywhere is worth a warning.
const THROTTLED_FROM: usize = 16;

pub(super) struct Steward {
    pub hub: Hub,
    home: Home,
    phase: Phase,
    headway: Headway,
    /// The size of its tables as of the watermark.
    bytes: u64,
    /// The last round halved them. Only another round can tell all homes, and so let the log shrink.
    shrunk: bool,
    bloated: bool,
}

/// How far a hub of a live view has come.
#[derive(Clone, Copy)]
pub(super) struct Rounds {
    pub durable: Round,
    pub closed: Round,
}

enum Phase {
    Reporting,
    Loading(Box<Loader>),
    /// Through this round.
    Carrying(Round),
    Ready,
    /// This hub has closed the rounds through this one.
    Live(Round),
}

impl Steward {
    pub fn new(io: &Io, view: &View, cell: usize) -> Steward {
        Steward {
            hub: Hub::new(io, view, cell),
            home: Home::new(io, view),
            phase: Phase::Reporting,
            headway: Headway::default(),
            bytes: 0,
            shrunk: false,
            bloated: false,
        }
    }

    /// A cut is proposed only once every hub is.
    pub fn is_ready(&self) -> bool {
        matches!(self.phase, Phase::Ready)
    }

    pub fn go_live(&mut self, io: &mut Io, view: &View, replicas: &mut Replicas, cut: &Cut) {
        self.phase = Phase::Live(before(cut.first_round));
        self.hub.go_live(cut.progress());
        self.apply(io, view, replicas);
    }

    pub fn rounds(&self) -> Option<Rounds> {
        let Phase::Live(closed) = self.phase else { return None };
        Some(Rounds { durable: self.hub.durable(), closed })
    }

    /// Trimming takes rounds. One at a time is enough, and leaves room for transactions.
    pub fn wants_round(&self) -> bool {
        (self.shrunk || self.bloated || self.hub.has_needy_member())
            && self.rounds().is_some_and(|rounds| rounds.durable >= rounds.closed)
    }

    pub fn receive(
        &mut self,
        io: &mut Io,
        view: &View,
        replicas: &mut Replicas,
        from: NodeId,
        message: Message,
    ) {
        match (message, &mut self.phase) {
            (Message::Closed { round, writes }, phase) if view.cells.iter().any(|cell| cell.hub == from) => {
                if from == io.me {
                    *phase = Phase::Live(round);
                }
                self.home.closed(round, writes);
            }
            (Message::Hub(ToHub::Report(_)), Phase::Loading(_) | Phase::Carrying(_) | Phase::Ready) => {
                self.headway.reassure(io, from);
            }
            (Message::Loader(ToLoader::Headway), _) => self.headway.hear(io.now),
            (Message::Hub(message), _) => {
                let durable = self.hub.durable();
                self.hub.receive(io, view, from, message);
                if self.hub.durable() > durable {
                    match self.phase {
                        Phase::Live(_) => self.apply(io, view, replicas),
                        _ => self.headway.make(io.now),
                    }
                }
            }
            (Message::Loader(ToLoader::Plan(plan)), Phase::Reporting) if from == view.root => {
                self.hub.open(plan.durable);
                self.headway = Headway::begin(io.now);
                self.phase = Loader::new(io, view, replicas, *plan)
                    .map_or(Phase::Reporting, |l| Phase::Loading(l.into()));
            }
            (Message::Copied(copied), Phase::Loading(loader)) => {
                self.headway.make(io.now);
                loader.copied(io, view, replicas, from, *copied)
            }
            (
                Message::Loader(ToLoader::Fragments { member, shard, first, bundle }),
                Phase::Loading(loader),
            ) => {
                self.headway.make(io.now);
                loader.add_fragments(view, member, shard.into(), first, &bundle);
            }
            (Message::Loader(ToLoader::Carry(last)), Phase::Loading(loader))
                if from == view.root && loader.is_done() =>
            {
                let tails = std::mem::take(&mut loader.tails);
                self.home.open(io, view, replicas, &loader.plan, tails, last);
                self.phase = Phase::Carrying(last);
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, io: &mut Io, view: &View, replicas: &mut Replicas, store: &Store) -> Time {
        let mut wake = Time::NEVER;
        if !matches!(self.phase, Phase::Reporting | Phase::Live(_)) {
            self.headway.tell(io, view);
        }
        match &mut self.phase {
            Phase::Reporting | Phase::Ready => {}
            Phase::Loading(loader) => wake = loader.tick(io, view, replicas),
            Phase::Carrying(last) => {
                wake = self.home.carry(io, view, replicas, self.hub.durable());
                if self.hub.durable() >= *last && self.home.has_carried() {
                    io.send_now(view.root, ToRoot::Ready);
                    self.phase = Phase::Ready;
                }
            }
            Phase::Live(_) => {
                self.home.log_rounds(io, view, replicas, store, &self.hub);
                self.bloated =
                    self.hub.table_bytes().is_some_and(|bytes| home::is_bloated(io, view, store, bytes));
            }
        }
        wake.min(self.hub.tick(io, view))
    }

    /// The objects that it is home to, and their bytes.
    pub fn size(&self, view: &View, replicas: &Replicas) -> (u64, u64) {
        let tables = self.home.shards().filter_map(|shard| replicas.get(shard, view.shards.len()));
        tables.fold((0, 0), |(len, bytes), table| (len + table.objects.len(), bytes + table.objects.bytes()))
    }

    pub fn trouble(&self, view: &View) -> Option<String> {
        if let Some((answering, need)) = self.hub.shortfall() {
            return Some(format!(
                "only {answering} members answer, and {need} must store each write; start the others"
            ));
        }
        (view.k == 1 && view.members.len() >= THROTTLED_FROM).then(|| {
            "every member stores every write, as it must with a bare majority, so writes are throttled; start \
             the missing members, or remove them"
                .to_owned()
        })
    }

    fn apply(&mut self, io: &mut Io, view: &View, replicas: &mut Replicas) {
        self.home.shards().for_each(|shard| replicas.own(shard, view.shards.len()).apply(self.hub.durable()));
        let (_, bytes) = self.size(view, replicas);
        (self.shrunk, self.bytes) = (bytes + batch_bytes(io) as u64 <= self.bytes / 2, bytes);
        self.hub.set_full(io, io.settings.memory_limit.is_some_and(|limit| bytes > limit));
    }
}
