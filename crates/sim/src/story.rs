//! Tests that read as stories: start a cluster, set a trap, and say what must happen.
//!
//! Objects have names and hold numbers; one that does not exist reads as 0. A [`Story`] dereferences to its
//! [`World`], which has every fault. Run a test with `HARBOR_TRACE=1` to see each step.
//!
//! ```
//! use harbor_sim::{Story, txn};
//!
//! let mut story = Story::new(5);
//! let (hub, member) = story.hub_and_member();
//! story.hold_from(member, hub, harbor_core::MessageKind::Record);
//! let booking = story.submit(member, txn().add("berth", 1));
//! story.run_until("the record is on its way", |story| story.is_holding(member, hub));
//! story.kill(hub);
//! story.expect_commit(booking);
//! story.expect("berth", 1);
//! ```

use crate::object_id;
use crate::world::{Body, Ended, Missing, Outcome, Setup, Ticket, Tx, World};
use harbor_core::client::{Mode, ProcedureId, Reads, Want, Wants};
use harbor_core::views::View;
use harbor_core::{NodeId, ObjectId, Rare, Time, Value};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

/// How long a story waits for anything, in simulated time.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Story {
    world: World<Txn>,
    ended: BTreeMap<Ticket, Ended<Txn>>,
}

impl Story {
    /// One rack of nodes with default settings, all serving and caught up.
    pub fn new(nodes: usize) -> Story {
        Story::with(Setup::new(nodes))
    }

    pub fn with(setup: Setup) -> Story {
        let mut story = Story { world: World::new(setup), ended: BTreeMap::new() };
        story.settle();
        story
    }

    /// Stops at the very step that makes `condition` true, and panics if that takes a simulated minute.
    #[track_caller]
    pub fn run_until(&mut self, what: &str, condition: impl FnMut(&Story) -> bool) {
        assert!(self.happens_within(TIMEOUT, condition), "waited in vain until {what}\n{}", self.describe());
    }

    pub fn happens_within(&mut self, span: Duration, mut condition: impl FnMut(&Story) -> bool) -> bool {
        let end = self.now() + span;
        loop {
            self.ended.extend(self.world.take_ended().into_iter().map(|ended| (ended.ticket, ended)));
            if condition(self) {
                return true;
            }
            if !self.world.step_before(end) {
                return false;
            }
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        self.happens_within(span, |_| false);
    }

    /// Runs until every member that is up and not paused is caught up, and serves in the newest view.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until("the cluster has settled", |story| {
            story.world.view().is_some_and(|view| {
                let mut awake = view.members.iter().map(|member| member.id).filter(|&id| story.is_awake(id));
                awake.all(|id| story.serves_newest(id) && story.is_caught_up(id))
            })
        });
    }

    /// `None` while the transaction is open.
    pub fn outcome(&self, ticket: Ticket) -> Option<Outcome> {
        self.ended.get(&ticket).map(|ended| ended.outcome)
    }

    #[track_caller]
    pub fn wait_for(&mut self, ticket: Ticket) -> &Ended<Txn> {
        self.run_until(&format!("{ticket:?} has ended"), |story| story.outcome(ticket).is_some());
        &self.ended[&ticket]
    }

    #[track_caller]
    pub fn expect_commit(&mut self, ticket: Ticket) -> &Ended<Txn> {
        let outcome = self.wait_for(ticket).outcome;
        assert_eq!(outcome, Outcome::Committed, "{ticket:?} did not commit\n{}", self.describe());
        &self.ended[&ticket]
    }

    /// Submits, and runs until the transaction has committed.
    #[track_caller]
    pub fn commit(&mut self, node: NodeId, txn: Txn) -> &Ended<Txn> {
        let ticket = self.submit(node, txn);
        self.expect_commit(ticket)
    }

    #[track_caller]
    pub fn read_on(&mut self, node: NodeId, name: &str) -> i64 {
        self.commit(node, txn().read(name)).body.saw(name)
    }

    #[track_caller]
    pub fn read_snapshot_on(&mut self, node: NodeId, name: &str) -> i64 {
        self.commit(node, reader().read(name)).body.saw(name)
    }

    /// Checks an object's value on every node that serves in the newest view, in a snapshot and in a turn. Heal the network first.
    #[track_caller]
    pub fn expect(&mut self, name: &str, value: i64) {
        self.run_until("some node serves", |story| !story.serving().is_empty());
        for node in self.serving() {
            assert_eq!(self.read_snapshot_on(node, name), value, "{name}, in a snapshot on node {node}");
            assert_eq!(self.read_on(node, name), value, "{name}, as node {node} reads it");
        }
    }

    /// The newest view.
    pub fn view(&self) -> Arc<View> {
        self.world.view().expect("some running node has a view").clone()
    }

    pub fn hub_of(&self, member: NodeId) -> NodeId {
        let view = self.view();
        view.cells[view.cell_of(member).expect("the node is a member")].hub
    }

    pub fn home_of(&self, name: &str) -> NodeId {
        self.view().home_of(named(name))
    }

    /// Members that hold no role in the newest view. The leader, if it is one, comes last.
    pub fn plain_members(&self) -> Vec<NodeId> {
        let (view, leader) = (self.view(), self.leader());
        let mut plain: Vec<_> = view.members.iter().map(|member| member.id).collect();
        plain.retain(|id| !view.holders.contains_key(id));
        plain.sort_by_key(|&id| Some(id) == leader);
        plain
    }

    /// A hub and another node of its cell: one with no role, if there is any.
    pub fn hub_and_member(&self) -> (NodeId, NodeId) {
        let mut candidates = self.plain_members().into_iter().chain(self.nodes());
        let member = candidates.find(|&id| self.hub_of(id) != id).expect("some node is not a hub");
        (self.hub_of(member), member)
    }

    /// The first of `prefix0`, `prefix1`, ... whose home is that node.
    pub fn name_at(&self, home: NodeId, prefix: &str) -> String {
        let mut names = (0..10_000).map(|number| format!("{prefix}{number}"));
        names.find(|name| self.home_of(name) == home).expect("the node is a home")
    }

    /// How often any node has reached a rare path.
    pub fn reached(&self, rare: Rare) -> u64 {
        self.counters().times(rare)
    }

    fn serving(&self) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&id| self.serves_newest(id)).collect()
    }
}

impl Deref for Story {
    type Target = World<Txn>;
    fn deref(&self) -> &World<Txn> {
        &self.world
    }
}

impl DerefMut for Story {
    fn deref_mut(&mut self) -> &mut World<Txn> {
        &mut self.world
    }
}

/// A body, built step by step from [`txn`].
#[derive(Clone, Debug, Default)]
pub struct Txn {
    steps: Vec<Action>,
    /// The steps from here on declare nothing.
    discovers_from: Option<usize>,
    /// Values are padded to this size.
    bytes: usize,
    within: Option<Duration>,
    procedure: Option<ProcedureId>,
    is_unknown_to_hubs: bool,
    may_read_long: bool,
    reads: Reads,
    /// When it stops waiting for a change, and commits with no writes.
    waits_until: Option<Time>,
    wakes_after: Option<Duration>,
    /// How many more of its runs are lost to the clock.
    outdated_runs: u8,
    seen: BTreeMap<ObjectId, i64>,
    /// By all its runs.
    pub revealed: Vec<i64>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Read(ObjectId),
    Add(ObjectId, i64),
    Set(ObjectId, i64),
    /// The least and the most that it waits for.
    Await(ObjectId, i64, i64),
    StopAt(ObjectId, i64),
    Take([ObjectId; 2]),
    Work(Duration),
    Compare(ObjectId, ObjectId),
    Reveal(ObjectId),
    Draw(ObjectId),
}

/// It takes a turn, even if it only reads.
pub fn txn() -> Txn {
    Txn { reads: Reads::Locked, ..Txn::default() }
}

/// It runs on a snapshot, if it declares only reads.
pub fn reader() -> Txn {
    Txn::default()
}

/// The object that a story calls by this name.
pub fn named(name: &str) -> ObjectId {
    object_id(name.bytes().fold(0, |hash, byte| object_id(hash).0 ^ u64::from(byte)))
}

impl Txn {
    pub fn read(self, name: &str) -> Txn {
        self.then(Action::Read(named(name)))
    }

    pub fn add(self, name: &str, amount: i64) -> Txn {
        self.then(Action::Add(named(name), amount))
    }

    /// Writes without reading. Setting an object to 0 deletes it.
    pub fn set(self, name: &str, value: i64) -> Txn {
        self.then(Action::Set(named(name), value))
    }

    /// Retries until the object holds such a number.
    pub fn await_value(self, name: &str, wanted: RangeInclusive<i64>) -> Txn {
        self.then(Action::Await(named(name), *wanted.start(), *wanted.end()))
    }

    /// Leaves out the later steps if the object holds this number.
    pub fn stop_at(self, name: &str, value: i64) -> Txn {
        self.then(Action::StopAt(named(name), value))
    }

    /// Retries until the object holds something, and subtracts 1: a queue's blocking pop.
    pub fn take(self, name: &str) -> Txn {
        self.take_either(name, name)
    }

    /// Takes from the first, or else from the second, which it does not declare.
    pub fn take_either(self, first: &str, second: &str) -> Txn {
        self.then(Action::Take([first, second].map(named)))
    }

    /// From then on it does not retry, but commits with no writes.
    pub fn timeout_at(self, time: Time) -> Txn {
        Txn { waits_until: Some(time), ..self }
    }

    /// While it waits, it is run again after so long, though nothing has changed.
    pub fn waking_after(self, span: Duration) -> Txn {
        Txn { wakes_after: Some(span), ..self }
    }

    /// So many of its runs end at once, as if a key had expired under them.
    pub fn outdated(self, runs: u8) -> Txn {
        Txn { outdated_runs: runs, ..self }
    }

    /// Panics unless it found the same in both, which it has read. That checks runs that are thrown away too.
    pub fn find_equal(self, one: &str, other: &str) -> Txn {
        self.then(Action::Compare(named(one), named(other)))
    }

    /// Waits until what it has read is confirmed, and then shows the outside world what it found in the
    /// object.
    pub fn reveal(self, name: &str) -> Txn {
        self.then(Action::Reveal(named(name)))
    }

    /// Adds 1, and commits that early, as one draws a ticket.
    pub fn draw(self, name: &str) -> Txn {
        self.then(Action::Draw(named(name)))
    }

    pub fn work(self, span: Duration) -> Txn {
        self.then(Action::Work(span))
    }

    /// The objects of later steps are not declared: the body finds them as it runs.
    pub fn discover(self) -> Txn {
        Txn { discovers_from: self.discovers_from.or(Some(self.steps.len())), ..self }
    }

    /// For one with no steps, which is only to show that the cluster works.
    pub fn for_proof(self) -> Txn {
        Txn { reads: Reads::ForProof, ..self }
    }

    /// A slow turn is taken from it though it declares its objects, as from a Redis client's `WATCH`.
    pub fn revocable(self) -> Txn {
        Txn { reads: Reads::Revocable, ..self }
    }

    /// Sets a deadline.
    pub fn deadline_in(self, span: Duration) -> Txn {
        Txn { within: Some(span), ..self }
    }

    /// Makes it a call of this procedure, which its hub may run.
    pub fn calling(self, procedure: &str) -> Txn {
        Txn { procedure: Some(ProcedureId(named(procedure).0)), ..self }
    }

    pub fn unknown_to_hubs(self) -> Txn {
        Txn { is_unknown_to_hubs: true, ..self }
    }

    pub fn padded_to(self, bytes: usize) -> Txn {
        Txn { bytes, ..self }
    }

    /// As the library's bodies may, until they write.
    pub fn reading_long(self) -> Txn {
        Txn { may_read_long: true, ..self }
    }

    fn padded(&self, number: i64) -> Value {
        let mut bytes = number.to_le_bytes().to_vec();
        bytes.resize(self.bytes.max(bytes.len()), 0xa5);
        Value::from(&bytes[..])
    }

    /// What the last run found in an object, before any write of its own.
    pub fn saw(&self, name: &str) -> i64 {
        *self.seen.get(&named(name)).expect("the body read that object")
    }

    fn then(mut self, action: Action) -> Txn {
        self.steps.push(action);
        self
    }

    fn retry(&self, tx: &Tx) -> Result<(), Missing> {
        let left = self.waits_until.map(|until| until - tx.now());
        if left == Some(Duration::ZERO) {
            Ok(())
        } else {
            tx.retry(left.into_iter().chain(self.wakes_after).min())
        }
    }

    fn look(&mut self, tx: &mut Tx, object: ObjectId, mode: Mode) -> Result<i64, Missing> {
        let number = tx.get(object, mode)?.first_chunk().map_or(0, |bytes| i64::from_le_bytes(*bytes));
        self.seen.insert(object, number);
        Ok(number)
    }
}

impl Body for Txn {
    fn declared(&self) -> Wants {
        let declaring = &self.steps[..self.discovers_from.unwrap_or(self.steps.len())];
        let want = |action: &Action| match *action {
            Action::Read(object) | Action::Await(object, ..) | Action::StopAt(object, _) => {
                Some(Want { object, mode: Mode::Read })
            }
            Action::Add(object, _)
            | Action::Set(object, _)
            | Action::Take([object, _])
            | Action::Draw(object) => Some(Want { object, mode: Mode::Write }),
            Action::Work(_) | Action::Compare(..) | Action::Reveal(_) => None,
        };
        declaring.iter().filter_map(want).collect()
    }

    fn reads(&self) -> Reads {
        self.reads
    }

    fn within(&self) -> Option<Duration> {
        self.within
    }

    fn may_read_long(&self) -> bool {
        self.may_read_long
    }

    fn procedure(&self) -> Option<ProcedureId> {
        self.procedure
    }

    fn for_hub(&self) -> Option<Txn> {
        (self.procedure.is_some() && !self.is_unknown_to_hubs).then(|| self.clone())
    }

    fn result(&self) -> Value {
        postcard::to_stdvec(&self.seen).expect("numbers can be written")[..].into()
    }

    fn take_result(&mut self, result: &[u8]) {
        self.seen = postcard::from_bytes(result).expect("it is what `result` wrote");
    }

    fn run(&mut self, tx: &mut Tx) -> Result<(), Missing> {
        if let Some(left) = self.outdated_runs.checked_sub(1) {
            self.outdated_runs = left;
            return tx.outdate();
        }
        let mut writes = BTreeMap::new();
        for action in self.steps.clone() {
            match action {
                Action::Read(object) => _ = self.look(tx, object, Mode::Read)?,
                Action::Add(object, amount) => {
                    let found = self.look(tx, object, Mode::Write)?;
                    *writes.entry(object).or_insert(found) += amount;
                }
                Action::Set(object, value) => _ = writes.insert(object, value),
                Action::Await(object, least, most) => {
                    if !(least..=most).contains(&self.look(tx, object, Mode::Read)?) {
                        return self.retry(tx);
                    }
                }
                Action::StopAt(object, value) => {
                    if self.look(tx, object, Mode::Read)? == value {
                        break;
                    }
                }
                Action::Take([first, second]) => {
                    let object = if self.look(tx, first, Mode::Write)? > 0 { first } else { second };
                    match self.look(tx, object, Mode::Write)? {
                        0 => return self.retry(tx),
                        found => *writes.entry(object).or_insert(found) -= 1,
                    }
                }
                Action::Work(span) => tx.work(span),
                Action::Reveal(object) => {
                    tx.confirm()?;
                    self.revealed.push(self.seen[&object]);
                }
                Action::Draw(object) => {
                    let next = self.look(tx, object, Mode::Write)? + 1;
                    tx.commit_early(vec![(object, self.padded(next))])?;
                }
                Action::Compare(one, other) => {
                    assert_eq!(self.seen[&one], self.seen[&other], "a body sees an inconsistent state")
                }
            }
        }
        for (object, number) in writes {
            tx.set(object, if number == 0 { Value::ABSENT } else { self.padded(number) });
        }
        Ok(())
    }
}
