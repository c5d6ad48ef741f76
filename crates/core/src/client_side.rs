//! The side of a process that runs transactions. It needs a link to a hub, and no disk, vote or role.

use crate::context::Context;
use crate::link::Links;
use crate::member::{LocalMember, Posting};
use crate::types::client::{
    BodyTraits, Failure, Hushing, ProcedureCall, Reads, RunId, Step, Timeliness, TxnId, Wants,
};
use crate::types::membership::Generation;
use crate::types::memory::{Excuse, Memory};
use crate::types::messages::{ControlMessage, LogMessage, Message, ProbeMessage};
use crate::types::packet::Packet;
use crate::types::scan::{Scan, ScanId};
use crate::types::{Effect, NodeId, Time};
use std::time::Duration;

/// Takes transactions and scans, and the steps of their bodies. What follows from them comes out of the next poll of
/// the [`Node`](crate::Node) that holds it.
pub struct Client {
    pub(crate) cx: Context,
    pub(crate) member: LocalMember,
    pub(crate) links: Links,
}

/// For the driver.
impl Client {
    /// Takes a transaction, however many wait already: it is for the driver to hold its callers back.
    /// `declared` may be in any order, repeat objects, or be empty. The transaction fails unless it has its
    /// objects `within` that time. With a `call`, the hub may run the body instead, if it knows the procedure.
    pub fn submit(
        &mut self,
        now: Time,
        declared: Wants,
        reads: Reads,
        within: Option<Duration>,
        call: Option<ProcedureCall>,
    ) -> Result<TxnId, Failure> {
        self.submit_expecting(now, declared, reads, within, call, BodyTraits::default())
    }

    /// The same for a body of which more is known.
    pub fn submit_expecting(
        &mut self,
        now: Time,
        declared: Wants,
        reads: Reads,
        within: Option<Duration>,
        call: Option<ProcedureCall>,
        traits: BodyTraits,
    ) -> Result<TxnId, Failure> {
        self.cx.advance(now);
        self.member.submit(&mut self.cx, declared, reads, within, call, traits)
    }

    /// Whether all places are taken, so that the next transaction will wait for one.
    pub fn is_full(&self) -> bool {
        self.member.is_full(&self.cx)
    }

    /// Ends those of these transactions that still wait for room, as if their deadlines had passed.
    pub fn withdraw(&mut self, now: Time, unwanted: &[TxnId]) {
        self.cx.advance(now);
        self.member.withdraw(&mut self.cx, unwanted);
    }

    /// Ends these transactions, which have asked to wait at some time, as if their deadlines had passed. One that may have
    /// committed goes on.
    pub fn cancel(&mut self, now: Time, unwanted: &[TxnId]) {
        self.cx.advance(now);
        self.member.cancel(&mut self.cx, unwanted);
    }

    /// A thread has taken up a `Run` or a `Resume`. Returns false if the run must not go on: its `Abandon` follows.
    pub fn body_begins(&mut self, now: Time, run: RunId) -> bool {
        self.cx.advance(now);
        self.member.body_begins(&mut self.cx, run)
    }

    /// A running body has begun to wait for something of its own.
    pub fn body_sleeps(&mut self, run: RunId) {
        self.member.body_sleeps(run);
    }

    /// A body that has waited for something of its own now waits for its thread, as after a `Resume`.
    pub fn body_woke(&mut self, now: Time, run: RunId) {
        self.cx.advance(now);
        self.member.body_woke(&self.cx, run);
    }

    /// A `Resume` is for a thread that has been busy with something else for `span`.
    pub fn body_is_held_up(&mut self, now: Time, run: RunId, span: Duration) {
        self.cx.advance(now);
        self.member.body_is_held_up(&mut self.cx, run, span);
    }

    /// No thread can start this run before others have ended, and those may be waiting for its objects.
    pub fn body_has_no_thread(&mut self, now: Time, run: RunId) {
        self.cx.advance(now);
        self.member.body_has_no_thread(&mut self.cx, run);
    }

    /// Charges a running body `span`, in place of the time that has passed since it began, or was last charged.
    pub fn charge_body(&mut self, now: Time, run: RunId, span: Duration) {
        self.cx.advance(now);
        self.member.charge_body(&mut self.cx, run, span);
    }

    /// Lets a run that is about to step add data, though the cluster is at its memory limit.
    pub fn excuse_growth(&mut self, run: RunId, excuse: Excuse) {
        self.member.excuse_growth(run, excuse);
    }

    /// How full the homes are, as its hub has last said.
    pub fn memory(&self) -> Memory {
        self.member.memory
    }

    /// For a run that has used the time, and is about to finish, confirm or need more. It starts over if it has had to get its objects
    /// again too late, or comes to, unless the priority token has kept writers from them.
    pub fn limit_standing(&mut self, run: RunId, times: Timeliness) {
        self.member.limit_standing(run, times);
    }

    /// From now on an open transaction makes a record only from a new run, on this node. A record that is on its way may
    /// still stand. This is for a driver whose bodies check something that is not among their objects.
    pub fn outdate_runs(&mut self) {
        self.member.outdate_runs();
    }

    /// Reports what a body did with its `Run` or `Resume`.
    pub fn body_stepped(&mut self, now: Time, run: RunId, step: Step) {
        self.cx.advance(now);
        self.member.body_stepped(&mut self.cx, run, step);
    }

    /// Answered by [`Effect::Page`], with all that was acknowledged anywhere before this call.
    pub fn scan(&mut self, now: Time, scan: Scan, max_objects: usize) -> ScanId {
        self.cx.advance(now);
        self.member.scan(&mut self.cx, scan, max_objects)
    }

    /// Frees a snapshot before its last page.
    pub fn end_snapshot(&mut self, now: Time, cursor: u64) {
        self.cx.advance(now);
        self.member.end_snapshot(&mut self.cx, cursor);
    }

    /// Has the hub close its open epoch, so that not even a read is acknowledged until the disks have synced.
    pub fn want_sync(&mut self, now: Time) {
        self.cx.advance(now);
        self.member.want_sync(&mut self.cx);
    }

    /// Asks all nodes and guests to hold that up for `span`, or for their own limit. Zero ends that.
    /// `walk` tells this node's callers apart.
    pub fn hush(&mut self, now: Time, what: Hushing, walk: u64, span: Duration) {
        self.cx.advance(now);
        self.member.hush(&mut self.cx, what, walk, span);
    }

    /// Before a poll. Packets that go by a line have yet to be put on it.
    pub(crate) fn take_early_effects(&mut self, effects: &mut Vec<Effect>) {
        Links::divert(&mut self.cx.for_links());
        self.take_effects(effects);
    }

    fn take_effects(&mut self, effects: &mut Vec<Effect>) {
        if effects.is_empty() && !self.cx.effects.is_empty() {
            std::mem::swap(effects, &mut self.cx.effects);
        } else {
            effects.append(&mut self.cx.effects);
        }
    }

    /// Until then a packet from the hub is on its way, and a new transaction should wait for that wake-up. If none has
    /// come by then, it should wait no longer.
    pub fn tick_by(&self) -> Time {
        self.cx.in_drivers_time(self.member.tick_by())
    }

    pub fn hub(&self) -> Option<NodeId> {
        self.member.hub()
    }

    pub fn note_usual(&self, lines: &mut crate::UsualLines) {
        let Client { cx, member, links } = self;
        lines.add(&cx.now);
        lines.add(&cx.outbox);
        lines.add(&cx.effects);
        lines.add(&cx.counters.messages_sent);
        lines.add(&cx.settings.timing);
        lines.add(links);
        lines.add(member);
        lines.add_buffer(&cx.effects, 2);
        self.hub().into_iter().for_each(|hub| cx.outbox.peers.note_usual(hub, lines));
    }

    /// For each of its open transactions, the size of the values that it holds.
    pub fn held_values(&self) -> impl Iterator<Item = usize> {
        self.member.held_values()
    }

    /// Panics if its own books disagree. It walks all open transactions and cached objects.
    pub fn check(&self) {
        self.member.check();
    }

    /// How many open transactions have left the short path of a declared first run.
    pub fn troubled(&self) -> usize {
        self.member.troubled()
    }

    /// How many bodies wait for objects in mid-run.
    pub fn paused_bodies(&self) -> usize {
        self.member.paused_bodies()
    }

    /// How many open transactions wait out a delay that a rival scheduler has set.
    pub fn backing_off(&self) -> usize {
        self.member.backing_off(self.cx.now)
    }
}

/// For whoever holds it.
impl Client {
    pub(crate) fn new(cx: Context) -> Client {
        Client { cx, member: LocalMember::default(), links: Links::default() }
    }

    /// Drops all that belongs to the older view. Returns the packets that came early, to be received again.
    pub(crate) fn enter(&mut self, posting: Posting, generation: Generation) -> Vec<(NodeId, Packet)> {
        let early = self.links.enter(&mut self.cx.for_links(), posting.view, generation);
        self.member.enter(&mut self.cx, posting);
        early
    }

    /// Returns the message if it is for another part.
    pub(crate) fn receive_control(
        &mut self,
        from: NodeId,
        message: ControlMessage,
    ) -> Option<ControlMessage> {
        match message {
            ControlMessage::IsAttached(is_attached) => self.member.hear_from_hub(from, is_attached),
            ControlMessage::TestLink => self.cx.send_control(from, ControlMessage::LinkWorks),
            ControlMessage::LinkWorks => {}
            other => return Some(other),
        }
        None
    }

    /// More of that peer's next packet has come, but not its end.
    pub(crate) fn receive_unfinished(&mut self, from: NodeId) {
        let Context { now, outbox, settings, effects, .. } = &mut self.cx;
        outbox.take_unfinished(*now, &settings.timing, from, effects);
    }

    /// Answers a probe, or notes its echo. `is_led`: the cluster is known to have a leader.
    pub(crate) fn receive_probe(&mut self, from: NodeId, probe: &ProbeMessage, is_led: bool) {
        let cx = &mut self.cx;
        match *probe {
            ProbeMessage::Probe { sent_us } => {
                let is_busy = cx.now - cx.outbox.any_busy_at() < cx.settings.timing.suspect_after
                    || cx.sync_timer.pace(cx.now) >= cx.settings.timing.longest_round_trip();
                cx.send_now(from, ProbeMessage::Echo { sent_us, is_busy });
            }
            ProbeMessage::Echo { is_busy, .. } => {
                self.member.hear_echo(from);
                if is_busy && is_led {
                    self.member.hear_of_transfer(cx, from);
                }
            }
        }
    }

    /// Returns the message if it is for another part.
    #[inline]
    pub(crate) fn receive(&mut self, from: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::Member(message) => self.member.receive(&mut self.cx, from, message),
            Message::Log(LogMessage::Page(answer)) => self.member.receive_page(&mut self.cx, *answer),
            other => return Some(other),
        }
        None
    }

    /// Ends a poll: sends what is due, and hands over the effects. Returns when to poll again, in the driver's time.
    pub(crate) fn end_poll(&mut self, wake: Time, effects: &mut Vec<Effect>) -> Time {
        let wake = wake.min(self.links.flush(&mut self.cx.for_links())).min(self.cx.end_poll());
        self.take_effects(effects);
        self.cx.in_drivers_time(wake)
    }
}
