//! Transactions that wait for a change, and those that bring it, in runs with [`Skew::Waiting`](super::Skew) and some others.
//!
//! They have objects of their own. A *stock* is added to and taken from, and does not exist while it is empty. A *level*
//! only rises. Whenever the faults have stopped, a snapshot of these must come to show that no waiter's condition holds. A
//! snapshot takes no hub's copy, so looking wakes nobody.

use super::dice::Dice;
use crate::clients::Job;
use crate::world::Agenda;
use crate::{Ended, Outcome, Ticket, Txn, World, ms, named, reader, txn};
use fastrand::Rng;
use harbor_core::client::Failure;
use harbor_core::{NodeId, ObjectId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const STOCKS: [&str; 4] = ["tugs", "pilots", "cranes", "trucks"];
const LEVELS: [&str; 2] = ["tide", "shift"];
/// Counts some of the takings.
const TALLY: &str = "tally";

pub(super) struct Waiting {
    rng: Rng,
    /// How many of the stocks this run uses.
    stocks: usize,
    value_bytes: usize,
    repeats_alarms: bool,
    due: Agenda<Errand>,
    open: BTreeMap<Ticket, Plan>,
    /// The least and the most that each object may hold, by the answers so far.
    bounds: BTreeMap<&'static str, (i64, i64)>,
    /// For each level: when callers were told of it, and how high it was.
    told: BTreeMap<&'static str, Vec<(Time, i64)>>,
    /// What the last snapshot showed, if it has committed.
    survey: Option<Txn>,
}

enum Errand {
    /// Whether it waits.
    Submit(NodeId, bool),
    Cancel(NodeId, Ticket),
}

struct Plan {
    goal: Goal,
    is_tallied: bool,
    /// It has no timeout or deadline, and will not be cancelled.
    is_patient: bool,
}

#[derive(Clone, Copy, Debug)]
enum Goal {
    Add(&'static str, i64),
    /// From the first, or else from the second.
    Take(&'static str, &'static str),
    AtLeast(&'static str, i64),
    Empty(&'static str),
}

pub(super) fn objects() -> impl Iterator<Item = ObjectId> {
    names().map(named)
}

fn names() -> impl Iterator<Item = &'static str> {
    STOCKS.into_iter().chain(LEVELS).chain([TALLY])
}

impl Waiting {
    pub fn new(mut rng: Rng, value_bytes: usize, repeats_alarms: bool) -> Waiting {
        let (due, open, told, survey) = Default::default();
        let bounds = names().map(|name| (name, (0, 0))).collect();
        let stocks = rng.usize(1..=STOCKS.len());
        Waiting { stocks, value_bytes, repeats_alarms, rng, due, open, bounds, told, survey }
    }

    /// Plans up to `most` transactions within `span`, from some of `nodes`.
    pub fn add_wave(&mut self, now: Time, span: Duration, most: u64, nodes: &[NodeId]) {
        let (rng, share_that_waits) = (&mut self.rng, [0.0, 0.5, 0.7, 1.0]);
        let (senders, share) = (rng.scale(1..=nodes.len() as u64) as usize, rng.pick(&share_that_waits));
        let nodes = rng.some(nodes, senders);
        for _ in 0..rng.scale(1..=most) {
            self.due.add(now + span.mul_f64(rng.f64()), Errand::Submit(rng.pick(&nodes), rng.f64() < share));
        }
    }

    pub fn next_due(&self) -> Time {
        self.due.next_at()
    }

    pub fn submit_due(&mut self, world: &mut World<Job>) {
        while self.due.next_at() <= world.now() {
            match self.due.pop() {
                Some((_, Errand::Submit(node, waits))) if world.is_up(node) => {
                    self.submit(world, node, waits)
                }
                Some((_, Errand::Cancel(node, ticket))) if world.open_txns(node).contains(&ticket) => {
                    world.cancel(node, ticket)
                }
                // Its process is frozen, and another may have the node's name.
                Some((_, errand @ Errand::Cancel(_, ticket))) if self.open.contains_key(&ticket) => {
                    self.due.add(world.now() + ms(10), errand)
                }
                _ => {}
            }
        }
    }

    fn submit(&mut self, world: &mut World<Job>, node: NodeId, waits: bool) {
        let rng = &mut self.rng;
        let ([stock, other], level) = ([(); 2].map(|()| rng.pick(&STOCKS[..self.stocks])), rng.pick(&LEVELS));
        let goal = match rng.u32(..8) {
            0..2 if waits => Goal::AtLeast(level, self.bounds[level].1 + rng.i64(0..4)),
            2 if waits => Goal::Empty(stock),
            3..5 if waits => Goal::Take(stock, other),
            _ if waits => Goal::Take(stock, stock),
            0..2 => Goal::Add(level, 1),
            _ => Goal::Add(stock, rng.scale(1..=4) as i64),
        };
        let start = match rng.u32(..8) {
            0..2 => txn().discover(),
            2 => txn().work(rng.span(Duration::from_micros(1)..=Duration::from_micros(500))),
            3 => txn().calling("waiter"),
            4..6 => reader(),
            _ => txn(),
        };
        let mut body = match goal {
            Goal::Add(name, amount) => start.add(name, amount),
            Goal::Take(first, second) => start.take_either(first, second),
            Goal::AtLeast(name, least) => start.await_value(name, least..=i64::MAX),
            Goal::Empty(name) => start.await_value(name, 0..=0),
        };
        let is_tallied = matches!(goal, Goal::Take(..)) && rng.one_in(4);
        if is_tallied {
            body = body.discover().add(TALLY, 1);
        }
        let (impatience, span) = (if waits { rng.u32(..12) } else { u32::MAX }, rng.span(ms(1)..=ms(2000)));
        let is_restless = impatience == 3 && self.repeats_alarms;
        body = match impatience {
            0 => body.timeout_at(world.now() + span),
            1 => body.deadline_in(span),
            _ if is_restless => body.timeout_at(world.now() + span).waking_after(span / 8),
            _ => body,
        };
        let ticket = world.submit(node, Job::Story(Box::new(body.padded_to(self.value_bytes))));
        if impatience == 2 {
            self.due.add(world.now() + span, Errand::Cancel(node, ticket));
        }
        self.open
            .insert(ticket, Plan { goal, is_tallied, is_patient: waits && impatience > 2 && !is_restless });
    }

    pub fn note(&mut self, ended: &Ended<Job>) {
        let Job::Story(body) = &ended.body else { return };
        let Some(Plan { goal, is_tallied, .. }) = self.open.remove(&ended.ticket) else {
            self.survey = (ended.outcome == Outcome::Committed).then(|| *body.clone());
            return;
        };
        let is_certain = ended.outcome == Outcome::Committed;
        match goal {
            Goal::Add(name, amount) if is_certain && LEVELS.contains(&name) => {
                self.check_level(ended, name, body.saw(name), amount)
            }
            Goal::AtLeast(name, _) if is_certain => self.check_level(ended, name, body.saw(name), 0),
            _ => {}
        }
        let changes = match goal {
            _ if !is_certain
                && !matches!(ended.outcome, Outcome::Lost | Outcome::Failed(Failure::Unknown)) =>
            {
                vec![]
            }
            Goal::Add(name, amount) => vec![(name, amount)],
            Goal::Take(first, second) if is_certain => {
                let taken_from = [first, second].into_iter().find(|name| body.saw(name) > 0);
                Vec::from_iter(taken_from.map(|name| (name, -1)))
            }
            Goal::Take(first, second) => vec![(first, -1), (second, -1)],
            Goal::AtLeast(..) | Goal::Empty(_) => vec![],
        };
        let tally = (is_tallied && !changes.is_empty()).then_some((TALLY, 1));
        for (name, amount) in changes.into_iter().chain(tally) {
            let (least, most) = self.bounds.get_mut(name).expect("it is one of the names");
            *least += if is_certain { amount } else { amount.min(0) };
            *most += if is_certain { amount } else { amount.max(0) };
        }
    }

    /// A level never falls. So a transaction finds it at least as high as anybody was told before it began.
    fn check_level(&mut self, ended: &Ended<Job>, name: &'static str, found: i64, added: i64) {
        let told = self.told.entry(name).or_default();
        let higher = told.iter().find(|&&(at, level)| at < ended.submitted_at && level > found);
        assert!(
            higher.is_none(),
            "a level has fallen: {:?} found {name} at {found}, after {higher:?}",
            ended.ticket
        );
        told.push((ended.ended_at, found + added));
    }

    /// Whether it may stay open for ever, if its condition does not hold.
    pub fn is_patient(&self, ticket: Ticket) -> bool {
        self.open.get(&ticket).is_some_and(|plan| plan.is_patient)
    }

    /// Submits a snapshot of all the objects, for [`Waiting::overslept`].
    pub fn begin_survey(&mut self, world: &mut World<Job>, nodes: &[NodeId]) {
        let body = Job::Story(Box::new(names().fold(reader(), Txn::read)));
        self.survey = None;
        world.submit(self.rng.pick(nodes), body);
    }

    /// What is wrong, if the survey shows the state as it is, and nothing is under way.
    pub fn overslept(&self) -> Option<String> {
        let Some(survey) = &self.survey else { return Some("a survey had no answer".into()) };
        let holds = |goal| match goal {
            Goal::Add(..) => true,
            Goal::Take(first, second) => survey.saw(first) + survey.saw(second) > 0,
            Goal::AtLeast(name, least) => survey.saw(name) >= least,
            Goal::Empty(name) => survey.saw(name) == 0,
        };
        if let Some((ticket, Plan { goal, .. })) = self.open.iter().find(|(_, plan)| holds(plan.goal)) {
            return Some(format!("a wake-up is lost: {ticket:?} still waits for {goal:?}"));
        }
        let is_wrong = |&(name, &(least, most)): &(&&str, _)| !(least..=most).contains(&survey.saw(name));
        let (name, bounds) = self.bounds.iter().find(is_wrong)?;
        Some(format!("the answers leave {name} within {bounds:?}, but it holds {}", survey.saw(name)))
    }

    /// Makes every condition true, but for an empty stock.
    pub fn satisfy_all(&mut self, world: &mut World<Job>, nodes: &[NodeId]) {
        let amount = self.open.len() as i64 + 4;
        for name in STOCKS.into_iter().chain(LEVELS) {
            let ticket = world.submit(self.rng.pick(nodes), Job::Story(Box::new(txn().add(name, amount))));
            self.open
                .insert(ticket, Plan { goal: Goal::Add(name, amount), is_tallied: false, is_patient: false });
        }
    }
}
