//! One node: routes each input to the part that owns it.

use crate::client::{Call, Failure, RunId, Step, TxnId, Wants};
use crate::custody;
use crate::detours::{self, Detour, Detours, Errand};
use crate::disk::{File, Op, OpId, OpResult};
use crate::inspect::{Counters, Holdings, HotObject, Sighting, Status};
use crate::io::Io;
use crate::ledger::{self, Cut, Ledger, Page, Scan, ScanFailure, ScanId};
use crate::planted::Bug;
use crate::post::{Batch, Body, Message};
use crate::probes::{self, Probes};
use crate::roles::Roles;
use crate::settings::Timing;
use crate::views::{self, Command, Complaint, Member, View, Views};
use crate::{Incarnation, Lane, NodeId, ObjectId, Packet, Settings, Time};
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
    io: Io,
    views: Views,
    ledger: Ledger,
    view: Option<Arc<View>>,
    member: custody::member::Member,
    scans: ledger::Asker,
    /// `None` until the view is live.
    roles: Option<Roles>,
    probes: Probes,
    detours: Detours,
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

#[derive(Debug)]
pub enum Effect {
    /// Packets on one lane must not be reordered or duplicated. Whenever some may have been lost, or the
    /// peer cannot be reached, call [`Node::link_broken`].
    Send(NodeId, Packet),
    Disk(OpId, File, Op),
    Client(Call),
    /// The answer to [`Node::scan`].
    Page(ScanId, Result<Page, ScanFailure>),
    /// Memory that would take long to free. Drop it on another thread.
    Discard(Box<dyn std::any::Any + Send>),
    /// The node cannot safely go on. Stop it, and tell the operator this.
    Stop(String),
}

impl Node {
    pub fn new(now: Time, settings: Settings, boot: Boot) -> Node {
        let mut io = Io::new(now, settings, boot.incarnation, boot.seed);
        let (views, ledger) = (Views::new(&mut io, &boot.files), Ledger::new(&mut io, &boot.files));
        Node {
            io,
            views,
            ledger,
            view: None,
            member: Default::default(),
            scans: Default::default(),
            roles: None,
            probes: Probes::default(),
            detours: Detours::default(),
            early: Vec::new(),
            before_live: Vec::new(),
            to_self: Vec::new(),
            ahead: Vec::new(),
        }
    }

    pub fn receive(&mut self, now: Time, from: NodeId, packet: Packet) {
        self.io.advance(now);
        self.open(from, packet);
    }

    fn open(&mut self, from: NodeId, packet: Packet) {
        let current = self.io.post.view();
        match packet.body {
            Body::Control(message) => self.views.receive(&mut self.io, from, packet.sender, message),
            Body::Data { view, .. } if view > current => {
                if self.early.len() < EARLY_PACKETS {
                    self.early.push((from, packet));
                }
            }
            Body::Data { view, number, messages } if view == current && self.view.is_some() => {
                let heard_anyway =
                    self.io.planted(Bug::HearReplacedProcess) || self.io.planted(Bug::ReadmitReplacedProcess);
                if self.io.post.is_replaced(from, packet.generation) && !heard_anyway {
                    return self.io.reached("a packet came from a process that has been replaced");
                }
                if let Some(patience) = self.detour_patience(from) {
                    self.detours.note_heard(self.io.now, patience, from);
                }
                // A copy may have come first.
                if self.io.post.compare(from, packet.sender, number) != Some(Ordering::Less) {
                    self.unpack(from, packet.sender, number, messages);
                }
            }
            Body::Detour { view, ref detour } if view == current && detour.to != self.io.me => {
                if detour.from == from && self.detour_patience(detour.to).is_some() {
                    self.io.post.send_aside(self.io.now, detour.to, packet, &mut self.io.effects);
                }
            }
            Body::Detour { view, detour } if view == current => self.end_detour(from, packet.sender, detour),
            Body::Flow(signal) => {
                self.io.post.flow.receive(self.io.now, from, packet.sender, signal, &mut self.io.effects)
            }
            Body::Data { .. } | Body::Detour { .. } => {}
        }
    }

    fn unpack(&mut self, from: NodeId, sender: Incarnation, number: u64, messages: Arc<Batch>) {
        if !self.io.post.follows(from, sender, number) {
            self.lose_messages(from);
        }
        let mut reader = Arc::unwrap_or_clone(messages).read();
        self.deliver_all(from, &mut reader);
        if reader.is_garbled {
            self.io.counters.nonsense += 1;
            self.lose_messages(from);
        }
    }

    fn deliver_all(&mut self, from: NodeId, mut messages: impl Iterator<Item = Message>) {
        let mut ahead = std::mem::take(&mut self.ahead);
        while let Some(roles) = self.roles.as_ref().filter(|roles| !roles.is_empty()) {
            ahead.extend(messages.by_ref().take(READ_AHEAD).inspect(|message| roles.warm(message)));
            ahead.iter().for_each(|message| roles.warm_further(message));
            let was_all = ahead.len() < READ_AHEAD;
            ahead.drain(..).for_each(|message| self.deliver(from, message));
            if was_all {
                break;
            }
        }
        self.ahead = ahead;
        messages.for_each(|message| self.deliver(from, message));
    }

    fn end_detour(&mut self, via: NodeId, sender: Incarnation, Detour { from, errand, .. }: Detour) {
        let Some(patience) = self.detour_patience(from) else { return };
        match errand {
            Errand::Ask { number } => self.detours.answer(&mut self.io, patience, from, via, number),
            Errand::Copy { number, messages } => {
                if self.io.post.compare(from, sender, number) == Some(Ordering::Equal) {
                    self.io.counters.detoured += 1;
                    self.detours.note_copy(from);
                    self.unpack(from, sender, number, messages);
                }
            }
        }
    }

    /// `None` unless the link to that peer may take a detour.
    fn detour_patience(&self, peer: NodeId) -> Option<Duration> {
        let view = self.view.as_ref()?;
        detours::patience(&self.io, view).filter(|_| peer != self.io.me && view.holders.contains_key(&peer))
    }

    /// A connection closed, could not be made, or was dropped because its queue overflowed.
    pub fn link_broken(&mut self, now: Time, peer: NodeId, lane: Lane) {
        self.io.advance(now);
        self.views.link_broken(&mut self.io, peer);
        if lane == Lane::Data {
            self.io.post.link_broken(peer);
            self.lose_messages(peer);
        }
    }

    pub fn disk_done(&mut self, now: Time, op: OpId, file: File, result: OpResult) {
        self.io.advance(now);
        match (result, file) {
            (Ok(data), File::Views(_)) => self.views.disk_done(&mut self.io, op, data),
            (Ok(data), File::Segment(_)) => self.ledger.disk_done(&mut self.io, op, data),
            (Err(error), _) => self.io.effects.push(Effect::Stop(format!("the disk failed: {error}"))),
        }
    }

    /// Takes a transaction, however many wait already: it is for the driver to hold its callers back. `declared` may be
    /// in any order, repeat objects, or be empty. The transaction fails unless it has its objects `within` that time.
    pub fn submit(&mut self, now: Time, declared: Wants, within: Option<Duration>) -> Result<TxnId, Failure> {
        self.io.advance(now);
        self.member.submit(&mut self.io, declared, within)
    }

    /// Ends those of these transactions that still wait for room, as if their deadlines had passed.
    pub fn withdraw(&mut self, now: Time, unwanted: &[TxnId]) {
        self.io.advance(now);
        self.member.withdraw(&mut self.io, unwanted);
    }

    /// A thread has come to a `Run` or a `Resume`. Returns false if the run is not to go on: its `Abandon` follows.
    pub fn body_begins(&mut self, now: Time, run: RunId) -> bool {
        self.io.advance(now);
        self.member.body_begins(&mut self.io, run)
    }

    /// A body that has waited for something of its own now waits for its thread, as after a `Resume`.
    pub fn body_woke(&mut self, now: Time, run: RunId) {
        self.io.advance(now);
        self.member.body_woke(&self.io, run);
    }

    /// Lets a transaction whose body has begun add data though the cluster is at its memory limit.
    pub fn ignore_memory_limit(&mut self, txn: TxnId) {
        self.member.ignore_memory_limit(txn);
    }

    /// Reports what a body did with its `Run` or `Resume`.
    pub fn body_stepped(&mut self, now: Time, run: RunId, step: Step) {
        self.io.advance(now);
        self.member.body_stepped(&mut self.io, run, step);
    }

    /// Answered by [`Effect::Page`], with all that was acknowledged anywhere before this call.
    pub fn scan(&mut self, now: Time, scan: Scan, max_objects: usize) -> ScanId {
        self.io.advance(now);
        self.scans.ask(&mut self.io, scan, max_objects)
    }

    /// Frees a snapshot before its last page.
    pub fn end_snapshot(&mut self, now: Time, cursor: u64) {
        self.io.advance(now);
        self.scans.end_snapshot(&mut self.io, cursor);
    }

    /// No duration affects safety, so the driver may change them at any time.
    pub fn set_timing(&mut self, timing: Timing) {
        self.io.settings.timing = timing;
    }

    pub fn command(&mut self, now: Time, command: Command) {
        self.io.advance(now);
        self.views.command(&mut self.io, command);
    }

    /// Finishes what the inputs began, appends the effects, and returns when to call again at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.io.advance(now);
        let wake = loop {
            let mut wake = self.views.tick(&mut self.io).min(self.tick_member());
            wake = wake.min(self.ledger.tick(&mut self.io));
            if let Some(roles) = self.roles.as_mut().filter(|_| !self.io.halted) {
                wake = wake.min(roles.tick(&mut self.io, &self.ledger));
            }
            wake = wake.min(self.probe_links());
            if !self.pass_between_parts() {
                break wake;
            }
        };
        effects.append(&mut self.io.effects);
        let flushed = effects.len();
        let wake =
            wake.min(self.io.post.flush(self.io.now, &self.io.settings, &mut self.io.counters, effects));
        let wake = wake.min(self.mind_detours(&effects[flushed..]));
        effects.append(&mut self.io.effects);
        self.io.in_drivers_time(wake)
    }

    /// Scans share the member's session with its hub, and its patience.
    fn tick_member(&mut self) -> Time {
        self.member.scans_wait = self.scans.is_waiting();
        let wake = self.member.tick(&mut self.io);
        if self.member.patience.has_run_out() {
            self.scans.give_up(&mut self.io);
        }
        self.scans.follow(&mut self.io, self.member.session());
        wake
    }

    fn mind_detours(&mut self, sent: &[Effect]) -> Time {
        let Some(view) = &self.view else { return Time::NEVER };
        let Some(patience) = detours::patience(&self.io, view) else { return Time::NEVER };
        for effect in sent {
            if let Effect::Send(to, Packet { body: Body::Data { number, messages, .. }, .. }) = effect
                && view.holders.contains_key(to)
            {
                self.detours.note_sent(&mut self.io, *to, *number, messages);
            }
        }
        self.detours.tick(&mut self.io, patience, view)
    }

    fn probe_links(&mut self) -> Time {
        let Some(view) = self.view.as_ref().filter(|_| !self.io.halted) else { return Time::NEVER };
        let wake = self.probes.tick(&mut self.io, view, self.roles.is_some());
        if let Some(peer) = self.probes.take_silent() {
            self.io.reached("a link fell silent");
            if view.holders.contains_key(&self.io.me) {
                self.halt(peer);
            } else {
                self.io.complaints.push(Complaint::Stalled);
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
                views::Event::Entered(view) => self.enter(view),
                views::Event::Live(cut) => self.go_live(&cut),
            }
        }
        let mut messages = std::mem::take(&mut self.to_self);
        while self.io.post.take_to_self(&mut messages) {
            passed = true;
            self.deliver_all(self.io.me, messages.drain(..));
        }
        self.to_self = messages;
        passed |= self.keep_in_touch();
        self.io.is_whole = self.ledger.is_whole();
        let view = self.io.post.view();
        if let Some(cut) = self.ledger.take_cut() {
            passed = true;
            self.views.propose_cut(&mut self.io, view, cut);
        }
        while let Some(complaint) = self.io.complaints.pop() {
            passed = true;
            self.views.complain(&mut self.io, view, complaint);
        }
        passed
    }

    /// Tells the member whom this node still hears. Returns whether that took a probe.
    fn keep_in_touch(&mut self) -> bool {
        let patience = &mut self.member.patience;
        // A recovery of much data, or a run of views that fail, may outlast any patience. But the hub may be cut off
        // together with this node, and then no leader is heard.
        if self.ledger.take_word_from_hub() && self.views.status().leader.is_some() {
            patience.note_recovery(self.io.post.view());
        }
        if self.views.take_word_from_leader() {
            patience.hear_leader();
        }
        let hub = if patience.take_probe() { self.own_hub() } else { None };
        let Some(hub) = hub else { return false };
        self.io.send(hub, probes::Message::Probe);
        // The echo may be far behind.
        if self.io.now - self.io.post.flow.busy_at(hub) < self.io.settings.timing.suspect_after {
            self.note_transfer();
        }
        true
    }

    /// Large values are on their way, here or at the hub. Over slow links that may outlast any patience.
    fn note_transfer(&mut self) {
        if self.views.status().leader.is_some() {
            self.member.patience.note_transfer(self.io.post.view(), self.io.settings.timing.give_up_after);
        }
    }

    fn own_hub(&self) -> Option<NodeId> {
        let view = self.view.as_ref()?;
        Some(view.cells[view.cell_of(self.io.me)?].hub)
    }

    fn enter(&mut self, view: Arc<View>) {
        self.io.post.enter(view.id, self.views.generation());
        self.io.complaints.clear();
        self.before_live.clear();
        (self.probes, self.detours) = Default::default();
        self.member.leave_view();
        if self.views.is_given_up_in(view.id) {
            self.member.patience.discount_hub(self.io.settings.timing.give_up_after);
        }
        if let Some(roles) = self.roles.take().filter(|roles| !roles.is_empty()) {
            self.io.effects.push(Effect::Discard(Box::new(roles)));
        }
        // A role belongs to an incarnation: one that restarted has lost what the role must remember.
        self.io.halted = view.holders.get(&self.io.me).is_some_and(|&holder| holder != self.io.incarnation);
        if !self.io.halted {
            self.ledger.enter(&mut self.io, &view);
        }
        self.view = Some(view);
        for (from, packet) in std::mem::take(&mut self.early) {
            self.open(from, packet);
        }
    }

    fn go_live(&mut self, cut: &Cut) {
        let Some(view) = self.view.as_ref().filter(|_| !self.io.halted) else { return };
        if !self.ledger.go_live(&mut self.io, cut) {
            return self.io.nonsense("a cut does not belong to its view");
        }
        self.roles = Some(Roles::new(&self.io, view, cut.first_round));
        if let Some(hub) = self.own_hub() {
            self.member.join(&self.io, hub);
        }
        for (from, message) in std::mem::take(&mut self.before_live) {
            self.deliver(from, message);
        }
    }

    fn deliver(&mut self, from: NodeId, message: Message) {
        if let Message::Probe(probes::Message::Echo { is_busy }) = message
            && self.own_hub() == Some(from)
        {
            self.member.patience.hear_hub();
            if is_busy {
                self.note_transfer();
            }
        }
        let io = &mut self.io;
        io.counters.messages_handled += 1;
        match (message, &mut self.roles) {
            (Message::Probe(message), _) => self.probes.receive(io, from, message),
            (Message::Part(part), _) => {
                if let Some(whole) = io.post.join(from, part) {
                    self.deliver_joined(from, &whole);
                }
            }
            _ if io.halted => {}
            (Message::Ledger(ledger::Message::Page(answer)), _) => self.scans.receive(io, *answer),
            (
                Message::Ledger(ledger::Message::Closed { round, writes }),
                Some(Roles { hub: Some(hub), .. }),
            ) => {
                hub.witness(io, from, round);
                self.ledger.receive(io, from, ledger::Message::Closed { round, writes });
            }
            (Message::Ledger(message), _) if !matches!(message, ledger::Message::Closed { .. }) => {
                self.ledger.receive(io, from, message);
            }
            (Message::Member(message), _) => self.member.receive(io, from, message),
            (Message::Directory(message), Some(roles)) => roles.receive(io, message),
            (Message::Slices(message), Some(roles)) => roles.receive_sliced(io, from, message),
            (Message::Hub(message), Some(Roles { hub: Some(hub), .. })) => hub.receive(io, from, message),
            (_, Some(_)) => io.nonsense("a message came for a hub that is not here"),
            (message, None) if self.before_live.len() < MESSAGES_BEFORE_LIVE => {
                self.before_live.push((from, message))
            }
            (_, None) => self.halt(from),
        }
    }

    fn deliver_joined(&mut self, from: NodeId, encoded: &[u8]) {
        self.io.reached("post: a message came in parts");
        match postcard::from_bytes(encoded) {
            Ok(Message::Part(_)) | Err(_) => {
                self.io.counters.nonsense += 1;
                self.lose_messages(from);
            }
            Ok(message) => self.deliver(from, message),
        }
    }

    fn lose_messages(&mut self, peer: NodeId) {
        let Some(view) = self.view.as_ref().filter(|_| !self.io.halted) else { return };
        if view.holders.contains_key(&peer) && view.holders.contains_key(&self.io.me) {
            return self.halt(peer);
        }
        self.ledger.link_broken(&mut self.io, peer);
        self.member.link_broken(&mut self.io, peer);
        if let Some(Roles { hub: Some(hub), .. }) = &mut self.roles {
            hub.link_broken(&mut self.io, peer);
        }
    }

    /// The directory and the rounds rely on every message between roles, so one that is lost ends the view.
    fn halt(&mut self, lost: NodeId) {
        self.io.halted = true;
        self.io.complaints.push(Complaint::Link(lost));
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
        &self.io.counters
    }

    pub fn is_leader(&self) -> bool {
        self.views.is_leader()
    }

    /// Whether a hot object is passing through. The driver should then put quickness before thrift.
    pub fn is_in_haste(&self) -> bool {
        self.io.now < self.io.haste_until
    }

    /// From 0 to 1: how far hot objects have fallen behind, for want of processor time or otherwise.
    pub fn strain(&self) -> f64 {
        self.member.strain()
    }

    /// Whether it can run transactions now.
    pub fn is_serving(&self) -> bool {
        self.member.is_serving() && !self.io.halted
    }

    pub fn status(&self) -> Status {
        let at_hub = self.hub().map_or(0, |hub| hub.objects_held());
        Status {
            id: self.io.me,
            serving: self.is_serving(),
            open_txns: self.member.open_count(),
            objects_held: self.member.objects_kept() + at_hub,
            views: self.views.status(),
            ledger: self.ledger.status(),
        }
    }

    pub fn sighting(&self, object: ObjectId) -> Sighting {
        self.roles.as_ref().map(|roles| roles.sighting(self.io.now, object)).unwrap_or_default()
    }

    /// The objects with the most waiters at this node, most first.
    pub fn hot_objects(&self, most: usize) -> Vec<HotObject> {
        self.roles.as_ref().map(|roles| roles.hot_objects(self.io.now, most)).unwrap_or_default()
    }

    /// Objects that this node, as a hub of its view, could accept a write to now. It walks them all.
    pub fn writable_objects(&self) -> Vec<ObjectId> {
        self.hub().map(|hub| hub.writable_objects()).unwrap_or_default()
    }

    /// It walks every round.
    pub fn holdings(&self) -> Holdings {
        self.ledger.holdings()
    }

    /// The bytes of writes in the round that this node, as a hub, has open.
    pub fn open_round_bytes(&self) -> usize {
        self.hub().map_or(0, |hub| hub.open_round_bytes())
    }

    fn hub(&self) -> Option<&custody::hub::Hub> {
        self.roles.as_ref()?.hub.as_deref()
    }
}
