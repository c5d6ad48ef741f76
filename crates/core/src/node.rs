//! One node: routes each input to the part that owns it.

use crate::context::Context;
use crate::hub::Hub;
use crate::link::{Probes, Reroutes, reroutes};
use crate::log::{Asker, Log};
use crate::member::LocalMember;
use crate::roles::Roles;
use crate::types::batch::Batch;
use crate::types::client::{Failure, RunId, Step, TxnId, Wants};
use crate::types::disk::{File, OpId, OpResult};
use crate::types::inspect::{Counters, Holdings, HotObject, Sighting, Status};
use crate::types::membership::{Command, Member};
use crate::types::messages::{Complaint, LogMessage, Message, ProbeMessage};
use crate::types::packet::{Body, Lane, Packet, Reroute, RerouteKind};
use crate::types::planted::Bug;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::scan::{Scan, ScanId};
use crate::types::settings::{Settings, Timing};
use crate::types::view::View;
use crate::types::{Effect, Incarnation, NodeId, ObjectId, Time};
use crate::views::{ViewEvent, Views};
use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

/// Any more are dropped, which shows as a gap.
const EARLY_PACKETS: usize = 4096;
const MESSAGES_BEFORE_LIVE: usize = 1 << 20;
/// A role holder reads so many messages ahead, and has their objects fetched into the cache side by side.
const READ_AHEAD: usize = 24;

/// Give it any number of inputs, then call [`Node::poll`] and carry out the effects.
/// Equal inputs give equal effects.
pub struct Node {
    cx: Context,
    views: Views,
    log: Log,
    view: Option<Arc<View>>,
    member: LocalMember,
    scans: Asker,
    /// `None` until the view is live.
    roles: Option<Roles>,
    probes: Probes,
    reroutes: Reroutes,
    /// From peers that entered a view before this node did.
    early: Vec<(NodeId, Packet)>,
    /// From peers that learned before this node that the view is live.
    before_live: Vec<(NodeId, Message)>,
    /// Both are empty, and kept for their room.
    to_self: Vec<Message>,
    ahead: Vec<Message>,
}

/// What the driver knows at a start.
pub struct Boot {
    /// Fresh and random at every start.
    pub incarnation: Incarnation,
    pub seed: u64,
    /// The files on the disk, with their lengths.
    pub files: Vec<(File, u64)>,
}

impl Node {
    pub fn new(now: Time, settings: Settings, boot: Boot) -> Node {
        let mut cx = Context::new(now, settings, boot.incarnation, boot.seed);
        let (views, log) = (Views::new(&mut cx, &boot.files), Log::new(&mut cx, &boot.files));
        Node {
            cx,
            views,
            log,
            view: None,
            member: Default::default(),
            scans: Default::default(),
            roles: None,
            probes: Probes::default(),
            reroutes: Reroutes::default(),
            early: Vec::new(),
            before_live: Vec::new(),
            to_self: Vec::new(),
            ahead: Vec::new(),
        }
    }

    pub fn receive(&mut self, now: Time, from: NodeId, packet: Packet) {
        self.cx.advance(now);
        self.open(from, packet);
    }

    fn open(&mut self, from: NodeId, packet: Packet) {
        let current = self.cx.outbox.view();
        match packet.body {
            Body::Control(message) => self.views.receive(&mut self.cx, from, packet.sender, message),
            Body::Data { view, .. } if view > current => {
                if self.early.len() < EARLY_PACKETS {
                    self.early.push((from, packet));
                }
            }
            Body::Data { view, number, messages } if view == current && self.view.is_some() => {
                let heard_anyway =
                    self.cx.planted(Bug::HearReplacedProcess) || self.cx.planted(Bug::ReadmitReplacedProcess);
                if self.cx.outbox.is_replaced(from, packet.generation) && !heard_anyway {
                    return self.cx.reached("a packet came from a process that has been replaced");
                }
                if let Some(timeout) = self.reroute_timeout(from) {
                    self.reroutes.note_heard(self.cx.now, timeout, from);
                }
                // A copy may have come first.
                if self.cx.outbox.compare(from, packet.sender, number) != Some(Ordering::Less) {
                    self.unpack(from, packet.sender, number, messages);
                }
            }
            Body::Reroute { view, ref reroute } if view == current && reroute.to != self.cx.me => {
                if reroute.from == from && self.reroute_timeout(reroute.to).is_some() {
                    self.cx.outbox.send_aside(self.cx.now, reroute.to, packet, &mut self.cx.effects);
                }
            }
            Body::Reroute { view, reroute } if view == current => {
                self.end_reroute(from, packet.sender, reroute)
            }
            Body::Flow(signal) => {
                self.cx.outbox.flow.receive(self.cx.now, from, packet.sender, signal, &mut self.cx.effects)
            }
            Body::Data { .. } | Body::Reroute { .. } => {}
        }
    }

    fn unpack(&mut self, from: NodeId, sender: Incarnation, number: u64, messages: Arc<Batch>) {
        if !self.cx.outbox.follows(from, sender, number) {
            self.lose_messages(from);
        }
        let mut reader = Arc::unwrap_or_clone(messages).read();
        self.deliver_all(from, &mut reader);
        if reader.is_garbled {
            self.cx.counters.protocol_violations += 1;
            self.lose_messages(from);
        }
    }

    fn deliver_all(&mut self, from: NodeId, mut messages: impl Iterator<Item = Message>) {
        let mut ahead = std::mem::take(&mut self.ahead);
        while let Some(roles) = self.roles.as_ref().filter(|roles| !roles.is_empty()) {
            ahead.extend(messages.by_ref().take(READ_AHEAD).inspect(|message| roles.prefetch(message)));
            ahead.iter().for_each(|message| roles.prefetch_further(message));
            let was_all = ahead.len() < READ_AHEAD;
            ahead.drain(..).for_each(|message| self.deliver(from, message));
            if was_all {
                break;
            }
        }
        self.ahead = ahead;
        messages.for_each(|message| self.deliver(from, message));
    }

    fn end_reroute(&mut self, via: NodeId, sender: Incarnation, Reroute { from, kind, .. }: Reroute) {
        let Some(timeout) = self.reroute_timeout(from) else { return };
        match kind {
            RerouteKind::Ask { number } => self.reroutes.answer(&mut self.cx, timeout, from, via, number),
            RerouteKind::Copy { number, messages } => {
                if self.cx.outbox.compare(from, sender, number) == Some(Ordering::Equal) {
                    self.cx.counters.rerouted += 1;
                    self.reroutes.note_copy(from);
                    self.unpack(from, sender, number, messages);
                }
            }
        }
    }

    /// `None` unless the link to that peer may take a reroute.
    fn reroute_timeout(&self, peer: NodeId) -> Option<Duration> {
        let view = self.view.as_ref()?;
        reroutes::timeout(&self.cx, view).filter(|_| peer != self.cx.me && view.holders.contains_key(&peer))
    }

    /// A connection closed, could not be made, or was dropped because its queue overflowed.
    pub fn link_broken(&mut self, now: Time, peer: NodeId, lane: Lane) {
        self.cx.advance(now);
        self.views.link_broken(&mut self.cx, peer);
        if lane == Lane::Data {
            self.cx.outbox.link_broken(peer);
            self.lose_messages(peer);
        }
    }

    pub fn disk_done(&mut self, now: Time, op: OpId, file: File, result: OpResult) {
        self.cx.advance(now);
        match (result, file) {
            (Ok(data), File::Views(_)) => self.views.disk_done(&mut self.cx, op, data),
            (Ok(data), File::Segment(_)) => self.log.disk_done(&mut self.cx, op, data),
            (Err(error), _) => self.cx.effects.push(Effect::Stop(format!("the disk failed: {error}"))),
        }
    }

    /// Takes a transaction, however many wait already: it is for the driver to hold its callers back. `declared` may be
    /// in any order, repeat objects, or be empty. The transaction fails unless it has its objects `within` that time.
    pub fn submit(&mut self, now: Time, declared: Wants, within: Option<Duration>) -> Result<TxnId, Failure> {
        self.cx.advance(now);
        self.member.submit(&mut self.cx, declared, within)
    }

    /// Ends those of these transactions that still wait for room, as if their deadlines had passed.
    pub fn withdraw(&mut self, now: Time, unwanted: &[TxnId]) {
        self.cx.advance(now);
        self.member.withdraw(&mut self.cx, unwanted);
    }

    /// A thread has come to a `Run` or a `Resume`. Returns false if the run is not to go on: its `Abandon` follows.
    pub fn body_begins(&mut self, now: Time, run: RunId) -> bool {
        self.cx.advance(now);
        self.member.body_begins(&mut self.cx, run)
    }

    /// A body that has waited for something of its own now waits for its thread, as after a `Resume`.
    pub fn body_woke(&mut self, now: Time, run: RunId) {
        self.cx.advance(now);
        self.member.body_woke(&self.cx, run);
    }

    /// Lets a transaction whose body has begun add data though the cluster is at its memory limit.
    pub fn ignore_memory_limit(&mut self, txn: TxnId) {
        self.member.ignore_memory_limit(txn);
    }

    /// Reports what a body did with its `Run` or `Resume`.
    pub fn body_stepped(&mut self, now: Time, run: RunId, step: Step) {
        self.cx.advance(now);
        self.member.body_stepped(&mut self.cx, run, step);
    }

    /// Answered by [`Effect::Page`], with all that was acknowledged anywhere before this call.
    pub fn scan(&mut self, now: Time, scan: Scan, max_objects: usize) -> ScanId {
        self.cx.advance(now);
        self.scans.ask(&mut self.cx, scan, max_objects)
    }

    /// Frees a snapshot before its last page.
    pub fn end_snapshot(&mut self, now: Time, cursor: u64) {
        self.cx.advance(now);
        self.scans.end_snapshot(&mut self.cx, cursor);
    }

    /// No duration affects safety, so the driver may change them at any time.
    pub fn set_timing(&mut self, timing: Timing) {
        self.cx.settings.timing = timing;
    }

    pub fn command(&mut self, now: Time, command: Command) {
        self.cx.advance(now);
        self.views.command(&mut self.cx, command);
    }

    /// Finishes what the inputs began, appends the effects, and returns when to call again at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.cx.advance(now);
        let wake = loop {
            let mut wake = self.views.tick(&mut self.cx).min(self.tick_member());
            wake = wake.min(self.log.tick(&mut self.cx));
            if let Some(roles) = self.roles.as_mut().filter(|_| !self.cx.halted) {
                wake = wake.min(roles.tick(&mut self.cx, &self.log));
            }
            wake = wake.min(self.probe_links());
            if !self.pass_between_parts() {
                break wake;
            }
        };
        effects.append(&mut self.cx.effects);
        let flushed = effects.len();
        let wake =
            wake.min(self.cx.outbox.flush(self.cx.now, &self.cx.settings, &mut self.cx.counters, effects));
        let wake = wake.min(self.mind_reroutes(&effects[flushed..]));
        effects.append(&mut self.cx.effects);
        self.cx.in_drivers_time(wake)
    }

    /// Scans share the member's session with its hub, and its lease.
    fn tick_member(&mut self) -> Time {
        self.member.scans_wait = self.scans.is_waiting();
        let wake = self.member.tick(&mut self.cx);
        if self.member.lease.has_run_out() {
            self.scans.give_up(&mut self.cx);
        }
        self.scans.follow(&mut self.cx, self.member.session());
        wake
    }

    fn mind_reroutes(&mut self, sent: &[Effect]) -> Time {
        let Some(view) = &self.view else { return Time::NEVER };
        let Some(timeout) = reroutes::timeout(&self.cx, view) else { return Time::NEVER };
        for effect in sent {
            if let Effect::Send(to, Packet { body: Body::Data { number, messages, .. }, .. }) = effect
                && view.holders.contains_key(to)
            {
                self.reroutes.note_sent(&mut self.cx, *to, *number, messages);
            }
        }
        self.reroutes.tick(&mut self.cx, timeout, view)
    }

    fn probe_links(&mut self) -> Time {
        let Some(view) = self.view.as_ref().filter(|_| !self.cx.halted) else { return Time::NEVER };
        let wake = self.probes.tick(&mut self.cx, view, self.roles.is_some());
        if let Some(peer) = self.probes.take_silent() {
            self.cx.reached("a link fell silent");
            if view.holders.contains_key(&self.cx.me) {
                self.halt(peer);
            } else {
                self.cx.complaints.push(Complaint::Stalled);
            }
        }
        wake
    }

    /// Returns whether there was anything to pass.
    fn pass_between_parts(&mut self) -> bool {
        let mut passed = false;
        while let Some(event) = self.views.next_event() {
            passed = true;
            match event {
                ViewEvent::Entered(view) => self.enter(view),
                ViewEvent::Live(recovery_point) => self.go_live(&recovery_point),
            }
        }
        let mut messages = std::mem::take(&mut self.to_self);
        while self.cx.outbox.take_to_self(&mut messages) {
            passed = true;
            self.deliver_all(self.cx.me, messages.drain(..));
        }
        self.to_self = messages;
        passed |= self.keep_in_touch();
        self.cx.is_caught_up = self.log.is_caught_up();
        let view = self.cx.outbox.view();
        if let Some(recovery_point) = self.log.take_recovery_point() {
            passed = true;
            self.views.propose_recovery_point(&mut self.cx, view, recovery_point);
        }
        while let Some(complaint) = self.cx.complaints.pop() {
            passed = true;
            self.views.complain(&mut self.cx, view, complaint);
        }
        passed
    }

    /// Tells the member whom this node still hears. Returns whether that took a probe.
    fn keep_in_touch(&mut self) -> bool {
        let lease = &mut self.member.lease;
        // A recovery of much data, or a run of views that fail, may outlast any lease. But the hub may be cut off
        // together with this node, and then no leader is heard.
        if self.log.take_word_from_hub() && self.views.status().leader.is_some() {
            lease.note_recovery(self.cx.outbox.view());
        }
        if self.views.take_word_from_leader() {
            lease.hear_leader();
        }
        let hub = if lease.take_probe() { self.own_hub() } else { None };
        let Some(hub) = hub else { return false };
        self.cx.send(hub, ProbeMessage::Probe);
        // The echo may be far behind.
        if self.cx.now - self.cx.outbox.flow.busy_at(hub) < self.cx.settings.timing.suspect_after {
            self.note_transfer();
        }
        true
    }

    /// Large values are on their way, here or at the hub. Over slow links that may outlast any lease.
    fn note_transfer(&mut self) {
        if self.views.status().leader.is_some() {
            self.member.lease.note_transfer(self.cx.outbox.view(), self.cx.settings.timing.give_up_after);
        }
    }

    fn own_hub(&self) -> Option<NodeId> {
        let view = self.view.as_ref()?;
        Some(view.cells[view.cell_of(self.cx.me)?].hub)
    }

    fn enter(&mut self, view: Arc<View>) {
        self.cx.outbox.enter(view.id, self.views.generation());
        self.cx.complaints.clear();
        self.before_live.clear();
        (self.probes, self.reroutes) = Default::default();
        self.member.leave_view();
        if self.views.is_given_up_in(view.id) {
            self.member.lease.discount_hub(self.cx.settings.timing.give_up_after);
        }
        if let Some(roles) = self.roles.take().filter(|roles| !roles.is_empty()) {
            self.cx.effects.push(Effect::Discard(Box::new(roles)));
        }
        // A role belongs to an incarnation: one that restarted has lost what the role must remember.
        self.cx.halted = view.holders.get(&self.cx.me).is_some_and(|&holder| holder != self.cx.incarnation);
        if !self.cx.halted {
            self.log.enter(&mut self.cx, &view);
        }
        self.view = Some(view);
        for (from, packet) in std::mem::take(&mut self.early) {
            self.open(from, packet);
        }
    }

    fn go_live(&mut self, recovery_point: &RecoveryPoint) {
        let Some(view) = self.view.as_ref().filter(|_| !self.cx.halted) else { return };
        if !self.log.go_live(&mut self.cx, recovery_point) {
            return self.cx.protocol_violation("a recovery point does not belong to its view");
        }
        self.roles = Some(Roles::new(&self.cx, view, recovery_point.first_epoch));
        if let Some(hub) = self.own_hub() {
            self.member.join(&self.cx, hub);
        }
        for (from, message) in std::mem::take(&mut self.before_live) {
            self.deliver(from, message);
        }
    }

    fn deliver(&mut self, from: NodeId, message: Message) {
        if let Message::Probe(ProbeMessage::Echo { is_busy }) = message
            && self.own_hub() == Some(from)
        {
            self.member.lease.hear_hub();
            if is_busy {
                self.note_transfer();
            }
        }
        let cx = &mut self.cx;
        cx.counters.messages_handled += 1;
        match (message, &mut self.roles) {
            (Message::Probe(message), _) => self.probes.receive(cx, from, message),
            (Message::Part(part), _) => {
                if let Some(whole) = cx.outbox.join(from, part) {
                    self.deliver_joined(from, &whole);
                }
            }
            _ if cx.halted => {}
            (Message::Log(LogMessage::Page(answer)), _) => self.scans.receive(cx, *answer),
            (Message::Log(LogMessage::Closed { epoch, writes }), Some(Roles { hub: Some(hub), .. })) => {
                hub.witness(cx, from, epoch);
                self.log.receive(cx, from, LogMessage::Closed { epoch, writes });
            }
            (Message::Log(message), _) if !matches!(message, LogMessage::Closed { .. }) => {
                self.log.receive(cx, from, message);
            }
            (Message::Member(message), _) => self.member.receive(cx, from, message),
            (Message::Directory(message), Some(roles)) => roles.receive(cx, message),
            (Message::RootShards(message), Some(roles)) => roles.receive_sharded(cx, from, message),
            (Message::Hub(message), Some(Roles { hub: Some(hub), .. })) => hub.receive(cx, from, message),
            (_, Some(_)) => cx.protocol_violation("a message came for a hub that is not here"),
            (message, None) if self.before_live.len() < MESSAGES_BEFORE_LIVE => {
                self.before_live.push((from, message))
            }
            (_, None) => self.halt(from),
        }
    }

    fn deliver_joined(&mut self, from: NodeId, encoded: &[u8]) {
        self.cx.reached("link: a message came in parts");
        match postcard::from_bytes(encoded) {
            Ok(Message::Part(_)) | Err(_) => {
                self.cx.counters.protocol_violations += 1;
                self.lose_messages(from);
            }
            Ok(message) => self.deliver(from, message),
        }
    }

    fn lose_messages(&mut self, peer: NodeId) {
        let Some(view) = self.view.as_ref().filter(|_| !self.cx.halted) else { return };
        if view.holders.contains_key(&peer) && view.holders.contains_key(&self.cx.me) {
            return self.halt(peer);
        }
        self.log.link_broken(&mut self.cx, peer);
        self.member.link_broken(&mut self.cx, peer);
        if let Some(Roles { hub: Some(hub), .. }) = &mut self.roles {
            hub.link_broken(&mut self.cx, peer);
        }
    }

    /// The directory and the epochs rely on every message between roles, so one that is lost ends the view.
    fn halt(&mut self, lost: NodeId) {
        self.cx.halted = true;
        self.cx.complaints.push(Complaint::Link(lost));
    }
}

/// Looking, without touching.
impl Node {
    /// Where to reach a node that this one sends to.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.views.member(id)
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    pub fn counters(&self) -> &Counters {
        &self.cx.counters
    }

    pub fn is_leader(&self) -> bool {
        self.views.is_leader()
    }

    /// Whether a hot object is passing through. The driver should then put quickness before thrift.
    pub fn wants_priority_boost(&self) -> bool {
        self.cx.now < self.cx.boost_until
    }

    /// From 0 to 1: how far hot objects have fallen behind, for want of processor time or otherwise.
    pub fn tour_backlog(&self) -> f64 {
        self.member.tour_backlog()
    }

    /// Whether it can run transactions now.
    pub fn is_serving(&self) -> bool {
        self.member.is_serving() && !self.cx.halted
    }

    pub fn status(&self) -> Status {
        let at_hub = self.hub().map_or(0, |hub| hub.objects_held());
        Status {
            id: self.cx.me,
            serving: self.is_serving(),
            open_txns: self.member.open_count(),
            objects_held: self.member.objects_cached() + at_hub,
            views: self.views.status(),
            log: self.log.status(),
        }
    }

    pub fn sighting(&self, object: ObjectId) -> Sighting {
        self.roles.as_ref().map(|roles| roles.sighting(self.cx.now, object)).unwrap_or_default()
    }

    /// The objects with the most waiters at this node, most first.
    pub fn hot_objects(&self, most: usize) -> Vec<HotObject> {
        self.roles.as_ref().map(|roles| roles.hot_objects(self.cx.now, most)).unwrap_or_default()
    }

    /// Objects that this node, as a hub of its view, could accept a write to now. It walks them all.
    pub fn writable_objects(&self) -> Vec<ObjectId> {
        self.hub().map(|hub| hub.writable_objects()).unwrap_or_default()
    }

    /// It walks every epoch.
    pub fn holdings(&self) -> Holdings {
        self.log.holdings()
    }

    /// The bytes of writes in the epoch that this node, as a hub, has open.
    pub fn open_epoch_bytes(&self) -> usize {
        self.hub().map_or(0, |hub| hub.open_epoch_bytes())
    }

    fn hub(&self) -> Option<&Hub> {
        self.roles.as_ref()?.hub.as_deref()
    }
}
