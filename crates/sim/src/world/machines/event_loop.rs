//! A node's loop on a modelled machine. It follows the library's `runtime`: it sleeps until an input or a
//! timer, waits for a core, takes all that has come, runs the bodies, and only then sends.

use super::cores::Priority;
use super::model::{price, price_of};
use super::tunnel::Frame;
use super::{HostEvent, Runnable, after};
use crate::world::bodies::{Open, Played};
use crate::world::lines::Cargo;
use crate::world::network::Ends;
use crate::world::{Body, Event, Input, World};
use harbor_core::client::Call;
use harbor_core::pacer::Pacer;
use harbor_core::settings::Timing;
use harbor_core::{Effect, NodeId, Party, Time, wire};
use std::collections::VecDeque;
use std::time::Duration;

/// A thread keeps its core for about this long, if it has more to do.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// One process's share of the model.
pub(in crate::world) struct EventLoop<B> {
    pub inbox: Vec<Input<B>>,
    /// Bodies that have work left, and wait for a core.
    bodies: VecDeque<Played>,
    /// It has been woken, or runs.
    is_awake: bool,
    /// Something has happened since it last polled.
    is_wanted: bool,
    next_poll: Time,
    pacer: Pacer,
    wakeups: u64,
    /// When it last read how busy its machine is, and the time for which that had held cores.
    gauge: Option<(Time, f64)>,
    /// The price of what its node had counted when it last ran.
    paid: f64,
}

/// The pass through its loop that one node is making now. Passes never overlap, since each is worked out at
/// once.
#[derive(Default)]
pub(super) struct Pass {
    node: Option<NodeId>,
    price: f64,
    outbox: Vec<(NodeId, Cargo)>,
}

impl<B> EventLoop<B> {
    pub fn new(pacer: Pacer) -> EventLoop<B> {
        EventLoop {
            inbox: Vec::new(),
            bodies: VecDeque::new(),
            is_awake: false,
            is_wanted: false,
            next_poll: Time(0),
            pacer,
            wakeups: 0,
            gauge: None,
            paid: 0.0,
        }
    }

    /// Transactions that its node has not come to yet.
    pub fn submissions(&self) -> impl Iterator<Item = &Open<B>> {
        self.inbox.iter().filter_map(|input| if let Input::Submit(open) = input { Some(open) } else { None })
    }
}

/// What the world calls, in place of acting at once.
impl<B: Body> World<B> {
    /// Whether its inputs must wait until it has a core.
    pub(in crate::world) fn is_off_core(&self, id: NodeId) -> bool {
        self.hosts.are_modelled() && self.hosts.pass.node != Some(id)
    }

    pub(in crate::world) fn queue_input(&mut self, id: NodeId, input: Input<B>) {
        let (now, clock) = (self.now, self.clock(id));
        let Some(process) = self.process_mut(id) else { return };
        let (event_loop, is_submit) = (&mut process.event_loop, matches!(input, Input::Submit(_)));
        event_loop.inbox.push(input);
        if !is_submit {
            return self.rouse(id);
        }
        // A transaction waits for the hub's tick, if one is coming.
        let latest = now + (process.node.client().tick_by() - clock);
        if latest < process.poll_at {
            process.poll_at = latest;
            self.set_alarm(id);
        }
    }

    /// Has the node poll as soon as it can.
    pub(in crate::world) fn rouse(&mut self, id: NodeId) {
        let (now, host, life) = (self.now, self.host_of(id), self.machine(id).life);
        let Some(event_loop) = self.event_loop(id) else { return };
        event_loop.is_wanted = true;
        if !std::mem::replace(&mut event_loop.is_awake, true) {
            event_loop.wakeups += 1;
            let at = now.max(event_loop.next_poll);
            self.hosts.counts.wakeups += 1;
            self.hosts.wake(host, Runnable::Loop(id, life), at);
        }
    }

    /// A frozen process has lost its places in the run queue.
    pub(in crate::world) fn thaw(&mut self, id: NodeId) {
        let (now, life) = (self.now, self.machine(id).life);
        let Some(event_loop) = self.event_loop(id) else { return };
        event_loop.is_awake = false;
        for _ in 0..event_loop.bodies.len() {
            self.hosts.wake(self.host_of(id), Runnable::Body(id, life), now);
        }
    }

    pub(in crate::world) fn queue_body(&mut self, id: NodeId, played: Played) {
        self.event_loop(id).expect("the node is up").bodies.push_back(played);
        self.hosts.wake(self.host_of(id), Runnable::Body(id, self.machine(id).life), self.now);
    }

    pub(in crate::world) fn queue_packet(&mut self, to: NodeId, packet: Cargo) {
        self.hosts.pass.outbox.push((to, packet));
    }

    pub(in crate::world) fn charge_for(&mut self, effect: &Effect) {
        if let Effect::Disk(.., op) = effect {
            let (syncs, bytes) = op.cost();
            self.hosts.counts.syncs += syncs;
            self.hosts.counts.bytes_written += bytes;
        }
        self.hosts.pass.price += match effect {
            Effect::Client(
                Call::Run(_, objects, ..) | Call::Resume(_, objects, _) | Call::Host(_, _, objects),
            ) => price::RUN + objects.len() as f64 * price::OBJECT_IN_RUN,
            Effect::Client(_) | Effect::Page(..) | Effect::Letter(..) => price::ANSWER,
            Effect::Disk(..) => price::DISK_OP / 2.0,
            // A packet is paid for as it leaves.
            Effect::Send(..)
            | Effect::EndTrial(..)
            | Effect::Line(..)
            | Effect::Discard(_)
            | Effect::Stop(_) => 0.0,
        };
    }

    /// How far into its pass the running node is, by and large.
    pub(in crate::world) fn time_in_pass(&self, id: NodeId) -> Time {
        let price = if self.is_off_core(id) { 0.0 } else { self.hosts.pass.price };
        after(self.now, self.hosts.all[self.host_of(id)].cores.cpu_time(price))
    }
}

/// What a core does. Each returns the microseconds that it takes.
impl<B: Body> World<B> {
    pub(super) fn run_loop(&mut self, id: NodeId, is_cold: bool) -> f64 {
        if self.is_paused(id) {
            self.event_loop(id).expect("the node is up").is_wanted = false;
            return 0.0;
        }
        self.review_intervals(id);
        let (now, clock) = (self.now, self.clock(id));
        let process = self.process_mut(id).expect("the node is up");
        let event_loop = &mut process.event_loop;
        let mut inbox = std::mem::take(&mut event_loop.inbox);
        (self.hosts.pass.node, self.hosts.pass.price) = (Some(id), if is_cold { price::WAKEUP } else { 0.0 });
        for mut input in inbox.drain(..) {
            self.hosts.pass.price += match &mut input {
                Input::Packet(_, packet) => price::PACKET_READ + wire::size(packet) as f64 * price::BYTE,
                Input::Line(.., word) => price::PACKET_READ + word.bytes() as f64 * price::BYTE,
                Input::Disk(..) => price::DISK_OP / 2.0,
                Input::Submit(open) => {
                    open.taken_at = now;
                    price::SUBMIT
                }
                Input::Broken(..)
                | Input::Unfinished(_)
                | Input::Handshake(..)
                | Input::Played(_)
                | Input::Woken(_)
                | Input::Command(_)
                | Input::WantSync
                | Input::Cancel(_) => 0.0,
            };
            self.feed(id, input);
        }
        self.event_loop(id).expect("only an effect stops a node").inbox = inbox;
        // Bodies go before the poll, so that their records leave with all else.
        let mut effects = std::mem::take(&mut self.effects);
        self.process_mut(id).expect("the node is up").node.take_effects(&mut effects);
        self.carry_out_all(id, effects);
        let slice_end = self.hosts.pass.price + TIME_SLICE.as_micros() as f64;
        while let Some(event_loop) = self.event_loop(id) {
            event_loop.is_wanted = false;
            self.hosts.pass.price += price::POLL;
            self.poll(id);
            if !self.loop_is_wanted(id) || self.hosts.pass.price > slice_end {
                break;
            }
        }
        self.hosts.pass.node = None;
        if let Some(process) = self.process_mut(id) {
            let has_put_work_off = process.poll_at <= process.busy_until;
            process.event_loop.next_poll =
                if has_put_work_off { now } else { now + (process.node.next_look(clock) - clock) };
        }
        self.pay_and_send(id)
    }

    fn pay_and_send(&mut self, id: NodeId) -> f64 {
        let (host, life) = (self.host_of(id), self.machine(id).life);
        let mut outbox = std::mem::take(&mut self.hosts.pass.outbox);
        let Some(process) = self.process_mut(id) else { return 0.0 };
        let counted = price_of(process.node.counters());
        let mut total = counted - std::mem::replace(&mut process.event_loop.paid, counted);
        if !holds_role(&process.node, id) {
            // A hot object leaves first.
            let first = outbox.iter().find(|(_, packet)| packet.is_awaited()).map(|(to, _)| *to);
            outbox.sort_by_key(|(to, _)| Some(*to) != first);
        }
        total += self.hosts.pass.price;
        let mut elapsed = self.hosts.all[host].cores.work(total);
        for (to, packet) in outbox.drain(..) {
            let (ends, bytes) = (Ends { from: id, to, lane: packet.lane() }, packet.bytes());
            let is_remote = self.is_remote(id, to);
            let price = if is_remote { price::REMOTE_PACKET_SENT } else { price::PACKET_SENT }
                + bytes as f64 * price::BYTE;
            (total, elapsed) = (total + price, elapsed + self.hosts.all[host].cores.work(price));
            let at = after(self.now, elapsed);
            if is_remote {
                self.hosts.counts.remote_packets += 1;
                let frame = Box::new(Frame { ends, life, packet: Some(packet), bytes });
                self.hosts.agenda.add(at, (host, HostEvent::Send(frame)));
            } else {
                self.network.send(at, ends, packet);
            }
        }
        self.hosts.pass.outbox = outbox;
        self.hosts.cpu_us[usize::from(id.0)] += self.hosts.all[host].cores.cpu_time(total);
        elapsed
    }

    /// One slice of a body's work, which is processor time already. Also returns whether more is left.
    pub(super) fn run_body(&mut self, id: NodeId) -> (f64, bool) {
        let (host, bodies) = (self.host_of(id), &mut self.event_loop(id).expect("the node is up").bodies);
        let mut played = bodies.pop_front().expect("each place in the run queue has a body");
        let slice = played.after.min(TIME_SLICE);
        played.after -= slice;
        let (micros, has_more) = (slice.as_micros() as f64, !played.after.is_zero());
        match has_more {
            true => bodies.push_back(played),
            false => self.schedule(id, self.now + slice, Event::BodyDone(Box::new(played))),
        }
        self.hosts.all[host].cores.held += micros;
        self.hosts.cpu_us[usize::from(id.0)] += micros;
        (micros, has_more)
    }

    /// Its pass is over. Returns whether it makes another at once; if not, it sleeps, or waits out its poll
    /// delay.
    pub(super) fn loop_has_more(&mut self, id: NodeId) -> bool {
        let (now, is_wanted) = (self.now, self.loop_is_wanted(id));
        let event_loop = self.event_loop(id).expect("the node is up");
        if is_wanted && event_loop.next_poll <= now {
            return true;
        }
        event_loop.is_awake = false;
        if is_wanted {
            self.rouse(id);
        }
        false
    }

    pub(super) fn priority(&self, id: NodeId) -> Priority {
        match self.party(id) {
            Some(node) if holds_role(node, id) || node.as_member().is_some_and(|node| node.is_leader()) => {
                Priority::RoleHolder
            }
            _ => Priority::Plain,
        }
    }

    fn review_intervals(&mut self, id: NodeId) {
        let (now, held) = (self.now, self.hosts.all[self.host_of(id)].cores.held);
        let cores = self.setup.machines.as_ref().map_or(1, |model| model.cores) as f64;
        // The pacer has the timing from when the process started, and a run may have changed this since.
        let give_up_after = self.setup.settings.timing.give_up_after;
        let process = self.process_mut(id).expect("the node is up");
        if !holds_role(&process.node, id) {
            return;
        }
        let EventLoop { pacer, gauge, wakeups, .. } = &mut process.event_loop;
        let busy = || {
            let (then, before) = gauge.replace((now, held))?;
            Some(((held - before) / (now - then).as_micros() as f64 / cores).min(1.0))
        };
        let has_backlog = || process.node.as_member().is_some_and(|node| node.has_backlog());
        if let Some(timing) = pacer.review(now, *wakeups, busy, has_backlog) {
            crate::world::member(&mut process.node).set_timing(Timing { give_up_after, ..timing });
        }
    }

    fn loop_is_wanted(&mut self, id: NodeId) -> bool {
        self.event_loop(id).is_some_and(|event_loop| event_loop.is_wanted)
    }

    fn event_loop(&mut self, id: NodeId) -> Option<&mut EventLoop<B>> {
        self.process_mut(id).map(|process| &mut process.event_loop)
    }
}

fn holds_role(node: &Party, id: NodeId) -> bool {
    node.view().is_some_and(|view| view.holders.contains_key(&id))
}
