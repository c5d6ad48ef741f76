//! Once a transaction is admitted its place in all lines is fixed, so its finish follows from those ahead.
//! The scheduler learns of that only when the news has travelled back.

use crate::context::Context;
use crate::network::{CELL, CELLS_IN_SITE, NODES, Network};
use crate::scheduler::{Offer, TourScheduler};
use crate::traffic::{OBJECTS, Txn};
use crate::types::messages::{Claim, Level, Request, Ticket};
use fastrand::Rng;
use harbor_core::client::Mode;
use harbor_core::{NodeId, ObjectId, Settings, Time};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// How many cells ahead an object may leap.
const REACH: usize = 3;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Stalled {
    /// Every hub and member, but not the root.
    Cells,
    OneCell,
    Root,
    /// The root, which then starts afresh, as after a view change.
    View,
}

#[derive(Clone, Copy)]
pub struct Stall {
    pub who: Stalled,
    pub from: f64,
    pub until: f64,
}

#[derive(Clone, Copy, Default)]
struct Object {
    node: u16,
    written: f32,
    /// When the last reader since then was done.
    read: f32,
    /// A bit for each cell that has a copy.
    copies: u32,
}

pub struct Model<'a> {
    txns: &'a [Txn],
    network: Network,
    stall: Stall,
    rng: Rng,
    pub cx: Context,
    scheduler: TourScheduler,
    objects: Vec<Object>,
    /// At the root, in microseconds.
    events: BinaryHeap<Reverse<(u64, Event)>>,
    offered: Vec<usize>,
    /// From due until run. `None` if it was refused.
    pub waits: Vec<Option<f64>>,
    pub hot: usize,
    pub uncounted: usize,
}

impl<'a> Model<'a> {
    pub fn run(txns: &'a [Txn], network: Network, stall: Stall, rng: Rng) -> Model<'a> {
        let mut settings = Settings::new(NodeId(0), Vec::new());
        settings.timing.widest_rtt = Duration::from_secs_f64(network.wide / 1e3);
        settings.timing.link_interval = Duration::from_secs_f64(network.pace / 1e3);
        let cx = Context { now: Time(0), settings, counters: Default::default() };
        let objects = (0..=OBJECTS).map(|id| Object { node: (id % NODES) as u16, ..Object::default() });
        let (scheduler, objects, waits) = (fresh_scheduler(&cx), objects.collect(), vec![None; txns.len()]);
        let events = BinaryHeap::new();
        let mut model = Model {
            txns,
            network,
            stall,
            rng,
            cx,
            scheduler,
            objects,
            events,
            offered: Vec::new(),
            waits,
            hot: 0,
            uncounted: 0,
        };
        model.play();
        model
    }

    fn play(&mut self) {
        let mut arrivals: Vec<_> =
            (0..self.txns.len()).map(|id| (self.arrival(id), Event::Offer(id))).collect();
        arrivals.sort_unstable_by_key(|&arrival| Reverse(arrival));
        if self.stall.who == Stalled::View {
            self.events.push(Reverse(((self.stall.until * 1e3) as u64, Event::NewView)));
        }
        loop {
            let look = (self.scheduler.next_look().0, Event::Look);
            let event = self.events.peek().map_or(look, |event| event.0.min(look));
            let (at, event) = arrivals.pop_if(|arrival| *arrival <= event).unwrap_or_else(|| {
                if event != look {
                    self.events.pop();
                }
                event
            });
            self.cx.now = Time(at);
            match event {
                Event::Look if self.cx.now == Time::NEVER => return,
                Event::Look => {}
                Event::NewView => self.change_view(),
                Event::Offer(id) => self.offer(id),
                Event::Done(id) => {
                    let body = Duration::from_secs_f64(self.txns[id].body / 1e3);
                    self.scheduler.done(self.cx.now, self.ticket(id), body);
                }
            }
            while let Some(request) = self.scheduler.sweep(&mut self.cx) {
                self.admit(&request);
            }
        }
    }

    /// Whatever was parked is asked for again.
    fn change_view(&mut self) {
        self.scheduler = fresh_scheduler(&self.cx);
        for id in std::mem::take(&mut self.offered) {
            if self.waits[id].is_none() {
                self.offer(id);
            }
        }
    }

    fn now(&self) -> f64 {
        self.cx.now.0 as f64 / 1e3
    }

    fn ticket(&self, id: usize) -> Ticket {
        Ticket { cell: (self.txns[id].node / CELL) as u16, number: id as u64 }
    }

    fn arrival(&mut self, id: usize) -> u64 {
        let Txn { due, node, .. } = self.txns[id];
        let at_hub = self.at_cell(node / CELL, due) + self.network.leaf(&mut self.rng, node, true);
        self.at_root(node / CELL, at_hub)
    }

    /// When something that is due in a cell really happens.
    fn at_cell(&self, cell: usize, time: f64) -> f64 {
        let stalls = self.stall.who == Stalled::Cells || self.stall.who == Stalled::OneCell && cell == 12;
        if stalls { self.stall.postpone(time) } else { time }
    }

    fn at_root(&mut self, cell: usize, sent: f64) -> u64 {
        let time = sent + self.network.trunk(&mut self.rng, cell);
        let stalls = matches!(self.stall.who, Stalled::Root | Stalled::View);
        (if stalls { self.stall.postpone(time) } else { time } * 1e3) as u64
    }

    fn offer(&mut self, id: usize) {
        self.offered.push(id);
        let txn = &self.txns[id];
        let claim = |&(object, mode): &(u32, Mode)| Claim { object: id_of(object), mode, hot: false };
        let (member, claims) = (NodeId(txn.node as u16), txn.objects.iter().map(claim).collect());
        let lag_us = self.network.lag_us(txn.node);
        let request = Request {
            ticket: self.ticket(id),
            member,
            claims,
            priority: 0,
            age_us: 0,
            lag_us,
            token_id: None,
            reserved: None,
        };
        match self.scheduler.offer(&mut self.cx, Box::new(request)) {
            Offer::Admit(request) => self.admit(&request),
            Offer::Uncounted(request) => {
                self.uncounted += 1;
                self.admit(&request);
            }
            Offer::Parked => {}
        }
    }

    fn admit(&mut self, request: &Request) {
        let id = request.ticket.number as usize;
        let Txn { due, node, body, .. } = self.txns[id];
        let (hot, cell) = (request.claims.iter().any(|claim| claim.hot), node / CELL);
        let mut at_hub = self.now() + self.network.trunk(&mut self.rng, cell);
        let (mut relayed, leaps) =
            (0f64, self.network.leaps() && self.scheduler.wants_remote_handoffs(request));
        for claim in &request.claims {
            match self.bring(claim, node, leaps && claim.hot) {
                Way::Hub(time) => at_hub = at_hub.max(time),
                Way::Relay(time) => relayed = relayed.max(time),
            }
        }
        let granted = self.at_cell(cell, at_hub) + self.network.leaf(&mut self.rng, node, hot);
        let ran = self.at_cell(cell, granted.max(relayed) + body);
        for claim in &request.claims {
            let object = &mut self.objects[index_of(claim.object)];
            match claim.mode {
                Mode::Write => {
                    *object = Object { node: node as u16, written: ran as f32, ..Object::default() }
                }
                Mode::Read => {
                    (object.read, object.copies) = (object.read.max(ran as f32), object.copies | 1 << cell)
                }
            }
        }
        let reported = ran + self.network.leaf(&mut self.rng, node, true);
        let news = self.at_root(cell, reported);
        self.events.push(Reverse((news, Event::Done(id))));
        self.waits[id] = Some(ran - due);
        self.hot += usize::from(hot);
    }

    /// When an object gets to a member's hub, or by relay to the member itself.
    fn bring(&mut self, claim: &Claim, to: usize, leaps: bool) -> Way {
        let (now, network, rng) = (self.now(), &self.network, &mut self.rng);
        let Object { node, written, read, copies } = self.objects[index_of(claim.object)];
        let (node, written, from) = (usize::from(node), f64::from(written), usize::from(node) / CELL);
        let has_readers = claim.mode == Mode::Write && read > 0.0;
        if node == to && !has_readers {
            return Way::Relay(written);
        }
        if from == to / CELL && !network.no_relay && !has_readers && written > now {
            return Way::Relay(written + network.leaf(rng, node.max(to), true));
        }
        let cells_ahead = (to / CELL + NODES / CELL - from) % (NODES / CELL);
        if leaps && (1..=REACH).contains(&cells_ahead) && !has_readers && written > now {
            return Way::Relay(written + network.mesh(rng, from, to / CELL, true));
        }
        // A writer waits for the farthest copy.
        let holders = (0..NODES / CELL).filter(|cell| has_readers && copies >> cell & 1 == 1).chain([from]);
        let distance = |&cell: &usize| (cell / CELLS_IN_SITE != to / CELL / CELLS_IN_SITE, cell != to / CELL);
        let from = holders.max_by_key(distance).unwrap_or(from);
        let free = if has_readers { f64::from(read) } else { written };
        let free = if free > now - 50.0 { free + network.leaf(rng, node, true) } else { 0.0 };
        let ordered = now + network.trunk(rng, from);
        let leaves = free.max(ordered);
        let flight = network.mesh(rng, from, to / CELL, claim.hot || free > ordered);
        Way::Hub(self.at_cell(from, leaves) + flight)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    NewView,
    Offer(usize),
    Done(usize),
    Look,
}

enum Way {
    Hub(f64),
    Relay(f64),
}

impl Stall {
    /// What piled up is worked off in order, ten times as fast as it came.
    fn postpone(&self, time: f64) -> f64 {
        if time < self.from { time } else { time.max(self.until + (time - self.from) / 10.0) }
    }
}

fn fresh_scheduler(cx: &Context) -> TourScheduler {
    TourScheduler::new(cx, Level::Root, (0..NODES / CELL).map(|cell| cell / CELLS_IN_SITE).collect())
}

/// Real ids are hashes. These keep the index in their top bits.
fn id_of(index: u32) -> ObjectId {
    ObjectId(u64::from(index) << 32 | u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32)
}

fn index_of(object: ObjectId) -> usize {
    (object.0 >> 32) as usize
}
