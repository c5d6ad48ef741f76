//! Redis connections among the traffic: the real sessions, commands and keyspace, on simulated nodes.
//!
//! | Part | Does |
//! |---|---|
//! | `runtime` | Runs futures in the world's time, and is the sessions' host and clock |
//! | `connection` | Carries requests and replies, breaks with its node, and times out |
//! | `client` | Pipelines, blocks, `WATCH` loops, tokens and blocking pops, as an application would send them |
//! | `large` | Other clients, of large collections, with a check of their own |
//! | `model` | What one Redis server would answer |
//! | `history` | What the clients saw, and the search for an order that explains it |
//!
//! Scripts and the commands over all keys are left out: they use the machine's clock and threads.

mod client;
mod connection;
#[cfg(test)]
mod expired_keys;
#[cfg(test)]
mod expiry;
mod history;
#[cfg(test)]
mod hung_disks;
pub mod large;
mod model;
mod runtime;
#[cfg(test)]
mod watch_bound;

use super::dice::Dice;
use crate::clients::Job;
use crate::{Setup, World, ms};
use client::{Client, Habits, Orders, own_key};
use fastrand::Rng;
use harbor_core::settings::Scheduler;
use harbor_core::{NodeId, Time};
use history::History;
use large::Large;
use runtime::Runtime;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

pub(super) struct Redis {
    rng: Rng,
    runtime: Runtime,
    habits: Habits,
    orders: Rc<RefCell<Orders>>,
    history: Rc<RefCell<History>>,
    /// Those that have nothing to do. The others are in their tasks.
    idle: Rc<RefCell<Vec<Client>>>,
    clients: usize,
    /// The rival schedulers promise no bound on retries.
    bounds_retries: bool,
    large: Option<Rc<Large>>,
}

/// Two seeds in seven have clients that use strings, unless they draw a memory limit.
pub fn has_redis_clients(seed: u64) -> bool {
    seed % 7 >= 5
}

/// One more has clients that use lists, sets and sorted sets, and wait for them.
pub fn has_redis_collections(seed: u64) -> bool {
    seed % 7 == 4
}

impl Redis {
    pub fn draw(setup: &Setup, has_large: bool) -> Option<Redis> {
        if !has_redis_clients(setup.seed) && !has_redis_collections(setup.seed) && !has_large {
            return None;
        }
        let mut rng = Rng::with_seed(crate::object_id(!setup.seed).0);
        let skew = if rng.bool() { rng.span(ms(1)..=ms(100)) } else { Duration::ZERO };
        let runtime = Runtime::new(setup, skew, rng.fork());
        let habits = Habits::draw(&setup.settings.timing, setup.seed, &mut rng);
        let (orders, history) = (Rc::default(), Rc::new(RefCell::new(History::new(skew, setup.trace))));
        let clients = rng.pick(&[2, 2, 3, 6]);
        let client = |number| {
            Client::new(
                rng.fork(),
                habits,
                own_key(number),
                runtime.handle(),
                Rc::clone(&orders),
                history.clone(),
            )
        };
        let idle = Rc::new(RefCell::new((0..clients).map(client).collect()));
        let bounds_retries = matches!(setup.settings.scheduler, Scheduler::Rounds | Scheduler::Fifo);
        let large = has_large.then(|| Large::new(runtime.handle(), setup.seed, rng.fork()));
        Some(Redis { large, rng, runtime, habits, orders, history, idle, clients, bounds_retries })
    }

    /// Gives the clients up to `most` more actions.
    pub fn add_actions(&mut self, most: u32, is_calm: bool) {
        let mut orders = self.orders.borrow_mut();
        orders.actions = orders.actions.max(self.rng.u32(most / 2..=most));
        self.runtime.set_mishaps(!is_calm && self.rng.one_in(4));
        orders.loops_are_bounded = is_calm && self.bounds_retries;
        self.large.iter().for_each(|large| large.add_actions(most));
        for mut client in self.idle.take() {
            let idle = self.idle.clone();
            self.runtime.handle().spawn(async move {
                client.work().await;
                idle.borrow_mut().push(client);
            });
        }
    }

    /// How many blocks have been sent, and to which node the last.
    pub fn blocks_sent(&self) -> (u64, Option<NodeId>) {
        self.orders.borrow().blocks_sent
    }

    /// Has every key read. Call it while all are idle.
    pub fn begin_census(&mut self) {
        self.large.iter().for_each(Large::begin_census);
        let (mut client, idle) = (self.idle.borrow_mut().pop().expect("all are idle"), self.idle.clone());
        let clients = self.clients;
        self.runtime.handle().spawn(async move {
            client.read_everything(clients).await;
            idle.borrow_mut().push(client);
        });
    }

    /// Those that have not begun, and those under way.
    pub fn actions_left(&self) -> usize {
        let at_work = self.clients - self.idle.borrow().len();
        self.orders.borrow().actions as usize + at_work + self.large.as_deref().map_or(0, Large::actions_left)
    }

    pub fn is_idle(&self) -> bool {
        self.idle.borrow().len() == self.clients && self.large.as_deref().is_none_or(Large::is_idle)
    }

    /// The nodes to which clients may connect.
    pub fn set_nodes(&mut self, world: &World<Job>, nodes: &[NodeId]) {
        self.runtime.set_nodes(world, nodes, self.habits.spread);
    }

    /// Like [`World::step_before`], with the clients' own steps among the world's.
    pub fn step_before(&mut self, world: &mut World<Job>, end: Time) -> bool {
        self.runtime.run(world);
        let due = self.runtime.next_due();
        world.step_before(end.min(due)) || due <= end
    }

    /// Panics unless what the clients saw is strictly serializable. Returns how often they met each rare
    /// case.
    pub fn check(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        assert!(self.is_idle(), "a Redis client is still at work");
        let mut history = self.history.borrow_mut();
        self.large.iter().flat_map(|large| large.check()).for_each(|case| history.reached(case));
        history.check();
        history.rare.clone().into_iter()
    }
}
