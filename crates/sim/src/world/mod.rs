//! A cluster of [`Node`]s on one thread, in simulated time. One seed gives one run.
//!
//! This file is the driver: it hands each node its inputs and carries out its effects, as a real process
//! does. A node that breaks the driver's contract, or a promise that is watched step by step, is a panic.

mod agenda;
mod bodies;
mod bytes;
mod disk;
mod faults;
mod hosting;
mod keys;
mod legacy;
mod lines;
mod look;
mod machines;
mod network;
mod outcome;
mod real;
mod real_body;
mod salvage;
mod setup;
mod stores;
mod threads;
mod twins;
mod volumes;
mod writable;

pub use bodies::{Body, Ended, Missing, Ticket, Tx};
pub use disk::{DiskModel, DiskTrouble, Files};
pub use machines::{MachineCounts, MachineModel, MachineUsage};
pub use network::{CutId, NetworkModel};
pub use setup::Setup;

pub(crate) use agenda::Agenda;
pub use outcome::Outcome;
pub(crate) use real_body::Real;

pub(crate) use bodies::Standing;
use bodies::{Open, Played};
use bytes::Bytes;
use disk::Disk;
use fastrand::Rng;
use harbor_core::client::{BodyTraits, Call, RunId, Step, Trace, TxnId};
use harbor_core::disk::{File, Op, OpId, OpResult};
use harbor_core::inspect::Counters;
use harbor_core::line::{LineId, Rights};
use harbor_core::scan::{Page, Scan, ScanFailure, ScanId};
use harbor_core::trouble::Halt;
use harbor_core::views::{Command, Member};
use harbor_core::{Effect, Lane, NodeId, Packet, Party, Time, ViewId, wire};
use lines::{Cargo, LineWord, Lines};
use machines::{EventLoop, Hosts};
use network::{Arrival, Ends, Life, Network};
use rustc_hash::{FxHashMap, FxHasher};
use std::collections::hash_map::Entry;
use std::fmt;
use std::hash::Hash;
use std::time::Duration;
use threads::{Task, Threads};
use writable::Writable;

/// A node that asks this often in a row to be polled again at once, with no input, would spin a real core.
const MOST_IDLE_POLLS: u32 = 10_000;
/// Polls take no time here. A real one that worked on more would make its node miss heartbeats.
const MOST_OBJECTS_IN_A_POLL: u64 = 200_000;
/// For the feed's readers it may look at as many notes as a window has objects, and at those of one search.
const SEARCH_NOTES: u64 = 64;

pub struct World<B> {
    setup: Setup,
    now: Time,
    rng: Rng,
    /// Apart, so that stalled reads shift no other draw.
    stall_rng: Rng,
    machines: Vec<Machine<B>>,
    network: Network<Cargo>,
    lines_dialled: u64,
    hosts: Hosts,
    stores: stores::Stores,
    agenda: Agenda<(NodeId, Life, Event)>,
    /// Kept between polls only to reuse its memory.
    effects: Vec<Effect>,
    submitted: u64,
    ended: Vec<Ended<B>>,
    writable: Writable,
    bytes: Bytes,
    reals: real::Reals,
    hosting: hosting::Hosting<B>,
    /// The counters of processes that are gone.
    past_counters: Counters,
    fingerprint: FxHasher,
    /// The node whose process last reached a rare path, or a view, that was new to it.
    novelty: Option<NodeId>,
    /// In objects.
    longest_poll: u64,
}

struct Machine<B> {
    member: Member,
    /// `None` for a founder; otherwise the members that it was told of.
    joins: Option<Vec<Member>>,
    /// If its process is a guest: what that may do, and the members in its URL.
    guest: Option<(Rights, Vec<NodeId>)>,
    disk: Disk,
    /// Whether any disk of this node's was ever damaged.
    was_spoiled: bool,
    /// It names no store, though the others do.
    shuns_store: bool,
    /// Its clock is this far ahead of the world's. It stays positive, whatever jumps it takes.
    clock_offset: u64,
    life: Life,
    process: Option<Process<B>>,
    /// Why the last process stopped itself.
    stopped: Option<Halt>,
    /// When the last process to end had started.
    last_started_at: Time,
    legacy: Option<legacy::Legacy>,
    twin: Option<Box<twins::Twin<B>>>,
    inputs: u64,
}

struct Process<B> {
    node: Party,
    lines: Lines,
    started_at: Time,
    txns: FxHashMap<TxnId, Open<B>>,
    /// Other nodes' calls.
    hosted: FxHashMap<RunId, Open<B>>,
    threads: Box<dyn Threads>,
    event_loop: EventLoop<B>,
    pages: FxHashMap<ScanId, Result<Page, ScanFailure>>,
    /// While it is paused, what it will find when it resumes.
    backlog: Option<Vec<Input<B>>>,
    /// When it wants to be polled, and the earliest `Event::Wake` on the agenda.
    poll_at: Time,
    alarm: Time,
    busy_until: Time,
    idle_polls: u32,
    /// As of its last poll.
    objects_handled: u64,
    notes_examined: u64,
    /// How many rare paths it has reached, and its view.
    experience: (usize, Option<ViewId>),
}

enum Event {
    Wake,
    DiskDone(File),
    Keep(stores::KeepStep),
    BodyDone(Box<Played>),
    Handshake(NodeId, Lane, bool),
    DialOverdue(LineId),
    LineExpires(NodeId, LineId),
}

enum Input<B> {
    Packet(NodeId, Packet),
    Line(NodeId, LineId, Box<LineWord>),
    Unfinished(NodeId),
    Handshake(NodeId, Lane, bool),
    Broken(NodeId, Lane),
    Disk(OpId, File, OpResult),
    Played(Played),
    /// A real body's waker was called.
    Woken(RunId),
    Submit(Open<B>),
    Command(Command),
    Cancel(Ticket),
    WantSync,
}

impl<B: Body> World<B> {
    /// Starts the founders. They do not serve yet.
    pub fn new(setup: Setup) -> World<B> {
        let mut rng = Rng::with_seed(setup.seed);
        let mut world = World {
            now: Time(0),
            machines: Vec::new(),
            network: Network::new(setup.network.clone(), rng.fork()),
            lines_dialled: 0,
            hosts: Hosts::new(setup.machines, setup.seed),
            stores: stores::Stores::default(),
            agenda: Agenda::default(),
            effects: Vec::new(),
            submitted: 0,
            ended: Vec::new(),
            writable: Writable::default(),
            bytes: Bytes::new(&setup.settings.limits),
            reals: real::Reals::default(),
            hosting: hosting::Hosting::default(),
            past_counters: Counters::default(),
            fingerprint: FxHasher::default(),
            novelty: None,
            longest_poll: 0,
            rng,
            stall_rng: Rng::with_seed(!setup.seed),
            setup,
        };
        let mut machines = [&world.setup.settings.members[..], &world.setup.guests].concat();
        machines.sort_by_key(|machine| machine.id);
        machines.into_iter().for_each(|machine| world.add_machine(machine, None));
        for guest in world.setup.guests.clone() {
            world.machine_mut(guest.id).guest = Some((Rights::ReadWrite, Vec::new()));
        }
        world.nodes().into_iter().for_each(|node| world.start(node));
        world
    }

    fn add_machine(&mut self, member: Member, joins: Option<Vec<Member>>) {
        assert_eq!(usize::from(member.id.0), self.machines.len(), "nodes are numbered from 0");
        self.network.add_host(member.site, member.rack);
        self.hosts.add(&member);
        let (disk, clock_offset) = (Disk::default(), self.rng.u64(1 << 40..1 << 41));
        self.machines.push(Machine {
            member,
            joins,
            guest: None,
            disk,
            was_spoiled: false,
            shuns_store: false,
            clock_offset,
            life: 0,
            process: None,
            stopped: None,
            last_started_at: Time(0),
            legacy: None,
            twin: None,
            inputs: 0,
        });
    }

    /// Its end will show in [`World::take_ended`].
    pub fn submit(&mut self, node: NodeId, body: B) -> Ticket {
        self.submit_with(node, body, None)
    }

    fn submit_with(&mut self, node: NodeId, body: B, real: Option<Box<Real>>) -> Ticket {
        let ticket = Ticket(self.submitted);
        self.submitted += 1;
        self.hosting.register(ticket, &body);
        let open = Open::new(ticket, body, real, self.now);
        match self.is_up(node) {
            true => self.give(node, Input::Submit(open)),
            false => self.end(node, open, Outcome::Lost, Trace::default()),
        }
        ticket
    }

    pub fn take_ended(&mut self) -> Vec<Ended<B>> {
        std::mem::take(&mut self.ended)
    }

    /// A node that has met something new to it since the last call: a good moment for a fault.
    pub fn take_novelty(&mut self) -> Option<NodeId> {
        self.novelty.take()
    }

    /// Tightens the check on epochs, once large records are over.
    pub fn forget_largest_record(&mut self) {
        self.bytes.largest_record = 0;
    }

    pub(crate) fn forget_carried_bytes(&mut self) {
        self.bytes.carried.clear();
    }

    pub fn command(&mut self, node: NodeId, command: Command) {
        self.give(node, Input::Command(command));
    }

    /// Has a running member ask once for the view that announces a restore.
    pub fn announce_restore(&mut self, node: NodeId) {
        let party = &mut self.process_mut(node).expect("the node is up").node;
        party.as_member_mut().expect("it is a member").announce_restore();
        self.poll_soon(node);
    }

    /// Asks a running node for a page. The answer will show in [`World::take_page`].
    pub fn scan(&mut self, node: NodeId, scan: Scan, max_objects: usize) -> ScanId {
        let clock = self.clock(node);
        let id =
            self.process_mut(node).expect("the node is up").node.client_mut().scan(clock, scan, max_objects);
        self.poll_soon(node);
        id
    }

    /// Stops a transaction from waiting, as the library does for a `Cancel`. It then fails with `DeadlineMissed`.
    pub fn cancel(&mut self, node: NodeId, ticket: Ticket) {
        self.give(node, Input::Cancel(ticket));
    }

    pub fn end_snapshot(&mut self, node: NodeId, cursor: u64) {
        let clock = self.clock(node);
        self.process_mut(node).expect("the node is up").node.client_mut().end_snapshot(clock, cursor);
        self.poll_soon(node);
    }

    pub fn want_sync(&mut self, node: NodeId) {
        self.give(node, Input::WantSync);
    }

    pub fn hush(&mut self, node: NodeId, span: Duration) {
        let clock = self.clock(node);
        self.process_mut(node).expect("the node is up").node.client_mut().hush(
            clock,
            harbor_core::client::Hushing::Turns,
            0,
            span,
        );
        self.poll_soon(node);
    }

    pub fn take_page(&mut self, node: NodeId, scan: ScanId) -> Option<Result<Page, ScanFailure>> {
        self.process_mut(node)?.pages.remove(&scan)
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_to(self.now + span);
    }

    pub fn run_to(&mut self, end: Time) {
        while self.step_before(end) {}
    }

    /// Takes one step, unless none is due by `end`: then it moves the time there, and returns false.
    pub fn step_before(&mut self, end: Time) -> bool {
        let (network_at, agenda_at) = (self.network.next_at(), self.agenda.next_at());
        let next = network_at.min(agenda_at).min(self.hosts.next_at());
        self.now = self.now.max(next.min(end));
        if next > end {
            return false;
        }
        if network_at == next {
            match self.network.step() {
                Some(Arrival::Packet(ends, cargo)) => self.arrive(ends, Some(cargo)),
                Some(Arrival::Unfinished(ends)) => {
                    let input = match self.network.first_in_flight(ends) {
                        Some(&Cargo::Line(line, _)) => {
                            Input::Line(ends.from, line, Box::new(LineWord::Unfinished))
                        }
                        _ => Input::Unfinished(ends.from),
                    };
                    self.give(ends.to, input);
                }
                Some(Arrival::Broken(ends)) => self.arrive(ends, None),
                None => {}
            }
        } else if agenda_at > next {
            self.step_hosts();
        } else if let Some((_, (node, life, event))) = self.agenda.pop()
            && self.is_living(node, life)
        {
            match event {
                Event::Wake => self.wake(node),
                Event::Handshake(peer, lane, goes_on) => {
                    self.give(node, Input::Handshake(peer, lane, goes_on))
                }
                Event::DialOverdue(line) => self.end_dial_if_overdue(node, line),
                Event::LineExpires(peer, line) => {
                    self.give(node, Input::Line(peer, line, Box::new(LineWord::Close)))
                }
                Event::DiskDone(file) if self.machine(node).disk.awaits_room(file) => {
                    self.schedule(node, self.now + crate::ms(200), Event::DiskDone(file))
                }
                Event::DiskDone(file) => {
                    self.end_disk_op(node, file, |world, op| world.apply_disk_op(node, file, op))
                }
                Event::Keep(step) => self.go_on_keeping(node, step),
                Event::BodyDone(played) => self.give(node, Input::Played(*played)),
            }
        }
        true
    }

    fn give(&mut self, id: NodeId, input: Input<B>) {
        if self.is_off_core(id) {
            return self.queue_input(id, input);
        }
        self.feed(id, input);
        self.poll_soon(id);
    }

    fn feed(&mut self, id: NodeId, input: Input<B>) {
        if let Some(backlog) = self.process_mut(id).and_then(|process| process.backlog.as_mut()) {
            return backlog.push(input);
        }
        self.note(id, format_args!("<- {input:?}"));
        (self.now, id).hash(&mut self.fingerprint);
        match &input {
            _ if !self.setup.thorough => {}
            Input::Packet(from, packet) => self.bytes.note_read(*from, id, packet),
            Input::Broken(peer, lane) => self.bytes.note_broken(id, *peer, *lane),
            Input::Played(played) => self.bytes.note_step(&played.step, &self.setup),
            _ => {}
        }
        let (now, clock) = (self.now, self.clock(id));
        let is_of_guest = matches!(input, Input::Broken(peer, _) if self.is_guest(id) || self.is_guest(peer));
        let keeps_thread = self.setup.kept_threads.is_some();
        let machine = self.machine_mut(id);
        machine.inputs += 1;
        let Some(Process { node, lines, txns, threads, idle_polls, .. }) = &mut machine.process else {
            return;
        };
        *idle_polls = 0;
        match input {
            Input::Packet(from, packet) => member(node).receive(clock, from, packet),
            Input::Line(from, line, word) => self.hear_on_line(id, from, line, *word),
            Input::Unfinished(from) => member(node).receive_unfinished(clock, from),
            Input::Handshake(peer, lane, goes_on) => member(node).note_handshake(peer, lane, goes_on),
            Input::Broken(peer, _) if is_of_guest => lines.lose(node, clock, peer),
            Input::Broken(peer, lane) => member(node).link_broken(clock, peer, lane),
            Input::Disk(op, file, result) => member(node).disk_done(clock, op, file, result),
            Input::Command(command) => member(node).command(clock, command),
            Input::WantSync => node.client_mut().want_sync(clock),
            Input::Cancel(ticket) => {
                if let Some((&txn, open)) = txns.iter_mut().find(|(_, open)| open.ticket() == ticket) {
                    open.is_cancelled = true;
                    // A blocking pop is withdrawn whether it has waited or not.
                    if open.waits > 0 || open.real.is_some() {
                        node.client_mut().cancel(clock, &[txn]);
                    }
                }
            }
            Input::Played(played) if played.run.is_hosted() => self.end_hosted(id, clock, played),
            Input::Played(played) => {
                let (run, step) = Open::report(now, txns.get_mut(&played.run.txn), played);
                threads.release(run);
                if matches!(step, Step::Finished { .. } | Step::Wait { .. }) {
                    threads.forget(run);
                }
                let waits = matches!(step, Step::Wait { .. });
                node.client_mut().body_stepped(clock, run, step);
                if waits && txns.get(&run.txn).is_some_and(|open| open.is_cancelled && open.waits > 0) {
                    node.client_mut().cancel(clock, &[run.txn]);
                }
            }
            Input::Woken(run) => {
                if txns
                    .get_mut(&run.txn)
                    .and_then(|open| open.real.as_mut())
                    .is_some_and(|real| real.wake(run))
                {
                    node.client_mut().body_woke(clock, run);
                    threads.resume(now, run, Vec::new());
                }
            }
            Input::Submit(open) => {
                let (declared, within) = (open.body.declared(), open.within(now));
                let traits = BodyTraits { keeps_thread, is_slow: false };
                let (reads, call) = (open.body.reads(), open.call());
                match node.client_mut().submit_expecting(clock, declared, reads, within, call, traits) {
                    Ok(txn) => assert!(txns.insert(txn, open).is_none(), "node {id} gave out {txn:?} twice"),
                    Err(failure) => self.end(id, open, Outcome::Failed(failure), Trace::default()),
                }
            }
        }
    }

    fn poll_soon(&mut self, id: NodeId) {
        if self.hosts.are_modelled() {
            return self.rouse(id);
        }
        let now = self.now;
        let Some(process) = self.process_mut(id).filter(|process| process.backlog.is_none()) else { return };
        if process.busy_until <= now {
            return self.poll(id);
        }
        process.poll_at = process.busy_until;
        self.set_alarm(id);
    }

    /// Most polls move the next one later. Rather than add an event each time, the old one finds that out.
    fn set_alarm(&mut self, id: NodeId) {
        let Some(process) = self.process_mut(id).filter(|process| process.poll_at < process.alarm) else {
            return;
        };
        process.alarm = process.poll_at;
        let at = process.alarm;
        self.schedule(id, at, Event::Wake);
    }

    fn wake(&mut self, id: NodeId) {
        let now = self.now;
        let Some(process) = self.process_mut(id).filter(|process| process.alarm == now) else { return };
        process.alarm = Time::NEVER;
        if process.poll_at <= now { self.poll_soon(id) } else { self.set_alarm(id) }
    }

    fn poll(&mut self, id: NodeId) {
        let (now, clock, loop_time) = (self.now, self.clock(id), self.setup.loop_time);
        let Some(process) = &mut self.machines[usize::from(id.0)].process else { return };
        let mut effects = std::mem::take(&mut self.effects);
        let wake = process.node.poll(clock, &mut effects);
        let counters = process.node.counters();
        assert!(
            counters.protocol_violations == 0,
            "node {id} got a message that breaks the protocol: {:?}",
            counters.rare
        );
        let notes =
            counters.notes_examined - std::mem::replace(&mut process.notes_examined, counters.notes_examined);
        let most_notes = self.setup.settings.limits.window_objects as u64 + SEARCH_NOTES;
        assert!(notes <= most_notes, "node {id} examines {notes} notes in one poll");
        let objects = counters.objects_handled;
        self.longest_poll =
            self.longest_poll.max(objects - std::mem::replace(&mut process.objects_handled, objects));
        assert!(
            self.longest_poll <= MOST_OBJECTS_IN_A_POLL,
            "node {id} works on {} objects in one poll",
            self.longest_poll
        );
        let experience = (counters.rare.len(), process.node.view().map(|view| view.id));
        if std::mem::replace(&mut process.experience, experience) != experience {
            self.novelty = Some(id);
        }
        process.idle_polls = if wake <= clock { process.idle_polls + 1 } else { 0 };
        assert!(
            process.idle_polls < MOST_IDLE_POLLS,
            "node {id} spins: it keeps asking to be polled at once"
        );
        process.busy_until = now + loop_time.max(Duration::from_micros(1));
        process.poll_at =
            if wake == Time::NEVER { wake } else { process.busy_until.max(now + (wake - clock)) };
        if let Some(node) = process.node.as_member().filter(|_| self.setup.thorough) {
            self.bytes.observe(id, node);
            self.writable.observe(id, node);
            self.check_legacy(id);
        }
        self.set_alarm(id);
        self.carry_out_all(id, effects);
    }

    fn carry_out_all(&mut self, id: NodeId, mut effects: Vec<Effect>) {
        let now = self.now;
        for effect in effects.drain(..) {
            if self.is_up(id) {
                self.carry_out(id, effect);
            }
        }
        self.effects = effects;
        while let Some(task) = self.process_mut(id).and_then(|process| process.threads.next_task(now)) {
            self.take_up(id, task);
        }
        while let Some(run) = self.process_mut(id).and_then(|process| process.threads.set_one_aside()) {
            let clock = self.clock(id);
            self.process_mut(id).expect("the node is up").node.client_mut().body_has_no_thread(clock, run);
            self.poll_soon(id);
        }
    }

    fn carry_out(&mut self, id: NodeId, effect: Effect) {
        self.note(id, format_args!("{effect:?}"));
        if self.hosts.are_modelled() {
            self.charge_for(&effect);
        }
        match effect {
            Effect::Send(to, packet) => self.send(id, to, packet),
            Effect::Disk(op_id, file, op) => {
                if self.machine_mut(id).disk.enqueue(op_id, file, op) {
                    self.start_disk_op(id, file);
                }
            }
            Effect::Client(call) => self.obey(id, call),
            Effect::Page(scan, page) => {
                _ = self.process_mut(id).map(|process| process.pages.insert(scan, page))
            }
            Effect::EndTrial(peer, end) => self.network.end_trial(self.now, id, peer, end),
            Effect::Discard(_) | Effect::Letter(..) => {}
            Effect::Line(line, op) => self.operate_line(id, line, op),
            Effect::Stop(reason) => {
                self.kill(id);
                self.machine_mut(id).stopped = Some(reason);
            }
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, mut packet: Packet) {
        assert_ne!(from, to, "a node sends a packet to itself");
        if self.setup.thorough {
            self.bytes.note_sent(from, to, &packet);
            let mut bytes = Vec::new();
            wire::append(&mut bytes, &packet);
            bytes.hash(&mut self.fingerprint);
            packet = wire::read(&bytes).expect("a packet can be read back");
        }
        if self.hosts.are_modelled() {
            return self.queue_packet(to, Cargo::Packet(packet));
        }
        let ends = Ends { from, to, lane: packet.lane() };
        if let Some(takes) = self.network.slow_handshake(ends) {
            let life = self.machine(from).life;
            for (at, goes_on) in [(self.now, true), (self.now + takes, false)] {
                self.agenda.add(at, (from, life, Event::Handshake(to, ends.lane, goes_on)));
            }
        }
        self.network.send(self.now, ends, Cargo::Packet(packet));
    }

    fn obey(&mut self, id: NodeId, call: Call) {
        let (now, clock) = (self.now, self.clock(id));
        let Process { node, txns, hosted, threads, .. } = self.process_mut(id).expect("the node is up");
        let txn = match call {
            Call::Host(run, call, objects) => return self.host(id, run, &call, objects),
            Call::Abandon(run) if run.is_hosted() => {
                hosted.remove(&run);
                threads.drop_claim(run.txn);
                return threads.forget(run);
            }
            Call::Run(run, ..) | Call::Resume(run, ..) | Call::Abandon(run) | Call::Expired(run, _) => {
                run.txn
            }
            Call::Returned(txn, _) | Call::Done(txn, ..) => txn,
        };
        let Entry::Occupied(mut open) = txns.entry(txn) else {
            panic!("node {id}: {call:?}, but it is not open")
        };
        match call {
            Call::Run(run, objects, thread, handing) => {
                threads.start(run, open.get_mut().hand(objects, handing), thread)
            }
            Call::Resume(run, objects, handing) => {
                let objects = open.get_mut().hand(objects, handing);
                if let Some(span) = threads.resume(now, run, objects) {
                    node.client_mut().body_is_held_up(clock, run, span);
                    self.poll_soon(id);
                }
            }
            Call::Abandon(run) => {
                threads.forget(run);
                open.get_mut().abandon(run);
            }
            Call::Expired(_, before) => open.get().real.iter().for_each(|real| real.note_expired(before)),
            Call::Host(..) => unreachable!("it is not this node's transaction"),
            Call::Returned(_, result) => open.get_mut().take_result(&result),
            Call::Done(_, result, trace) => {
                let open = open.remove();
                threads.drop_claim(txn);
                self.end(id, open, result.map_or_else(Outcome::Failed, |()| Outcome::Committed), trace);
            }
        }
    }

    /// A thread has come to a run.
    fn take_up(&mut self, id: NodeId, Task { run, objects, starts }: Task) {
        let (now, clock) = (self.now, self.clock(id));
        let Process { node, txns, threads, lines, .. } = self.process_mut(id).expect("the node is up");
        if !node.body_begins(clock, run) {
            threads.release(run);
            return self.poll_soon(id);
        }
        threads.drop_claim(run.txn);
        let played = match txns.get_mut(&run.txn) {
            None => self.play_hosted(id, Task { run, objects, starts }),
            Some(open) if open.real.is_some() => return self.take_up_real(id, Task { run, objects, starts }),
            // Its request may have been mangled. If it then lacks an object, its body hangs.
            Some(open) if lines.is_hostile() && !starts => {
                let resume = std::panic::AssertUnwindSafe(|| open.resume(now, run, &objects));
                let Ok(played) = std::panic::catch_unwind(resume) else { return };
                played
            }
            Some(open) if starts => open.start(now, run, &objects),
            Some(open) => open.resume(now, run, &objects),
        };
        if played.after.is_zero() {
            // The node has just polled, so this only sets its alarm.
            self.give(id, Input::Played(played));
        } else if self.hosts.are_modelled() {
            self.queue_body(id, played);
        } else {
            self.schedule(id, self.now + played.after, Event::BodyDone(Box::new(played)));
        }
    }

    fn end(&mut self, id: NodeId, open: Open<B>, outcome: Outcome, trace: Trace) {
        self.note(id, format_args!("{:?} ends: {outcome:?}", open.ticket()));
        let mut ended = open.end(id, self.now, outcome, trace);
        ended.runs += self.hosting.end(ended.ticket, outcome);
        self.ended.push(ended);
    }

    fn start_disk_op(&mut self, id: NodeId, file: File) {
        let disk = &self.machines[usize::from(id.0)].disk;
        if let Some(op) = disk.under_way(file) {
            let is_pack = matches!(op, Op::Keep { .. });
            let time = self.setup.disk.time_for(file, op, disk.trouble, &mut self.rng)
                + self.setup.disk.stall_for(file, op, &mut self.stall_rng)
                + disk.slowness_of_read(self.now, file, op);
            let begins = self.disk_turn(id);
            if is_pack {
                let writing = self.setup.disk.access.min(time);
                return self.begin_keeping(id, file, begins + writing, time - writing);
            }
            self.schedule(id, begins + time, Event::DiskDone(file));
        }
    }

    fn end_disk_op(&mut self, id: NodeId, file: File, apply: impl FnOnce(&mut Self, Op) -> OpResult) {
        let (op, asked) = self.machine_mut(id).disk.take_under_way(file);
        let result = apply(self, asked);
        self.measure_volume(id);
        self.start_disk_op(id, file);
        self.give(id, Input::Disk(op, file, result));
    }

    fn schedule(&mut self, id: NodeId, at: Time, event: Event) {
        self.agenda.add(at, (id, self.machine(id).life, event));
    }

    pub fn clock(&self, id: NodeId) -> Time {
        Time(self.now.0 + self.machine(id).clock_offset)
    }

    fn machine(&self, id: NodeId) -> &Machine<B> {
        &self.machines[usize::from(id.0)]
    }

    fn machine_mut(&mut self, id: NodeId) -> &mut Machine<B> {
        &mut self.machines[usize::from(id.0)]
    }

    fn process_mut(&mut self, id: NodeId) -> Option<&mut Process<B>> {
        self.machine_mut(id).process.as_mut()
    }

    #[inline]
    fn note(&self, id: NodeId, what: fmt::Arguments) {
        if self.setup.trace {
            self.say(format_args!("n{id} {what}"));
        }
    }

    /// Adds a line to the trace, if there is one.
    pub fn say(&self, what: fmt::Arguments) {
        if self.setup.trace {
            eprintln!("{:11.6} {}", self.now.0 as f64 / 1e6, look::shorten_bytes(&what.to_string()));
        }
    }
}

fn member(party: &mut Party) -> &mut harbor_core::Node {
    party.as_member_mut().expect("a guest has no peers, no disk and no operator")
}

impl<B: Body> fmt::Debug for Input<B> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Input::Packet(from, packet) => write!(f, "n{from} {packet:?}"),
            Input::Line(from, line, word) => write!(f, "n{from} {line:?} {word:?}"),
            Input::Unfinished(from) => write!(f, "more of a packet from n{from}"),
            Input::Handshake(peer, lane, goes_on) => {
                write!(f, "{lane:?} handshake with n{peer} goes on: {goes_on}")
            }
            Input::Broken(peer, lane) => write!(f, "{lane:?} link with n{peer} broken"),
            Input::Disk(op, file, result) => {
                write!(f, "{op:?} on {file:?}: {:?}", result.as_ref().map(Vec::len))
            }
            Input::Played(played) => write!(f, "{:?} {:?}", played.run, played.step),
            Input::Woken(run) => write!(f, "{run:?} is woken"),
            Input::Submit(open) => write!(f, "submit {:?} {:?}", open.ticket(), open.body.declared()),
            Input::WantSync => write!(f, "want a sync"),
            Input::Cancel(ticket) => write!(f, "cancel {ticket:?}"),
            Input::Command(command) => write!(f, "{command:?}"),
        }
    }
}
