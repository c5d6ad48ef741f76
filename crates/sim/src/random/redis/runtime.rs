//! Runs futures in the world's time, in the order in which they are woken, and hosts the sessions.

use crate::clients::Job;
use crate::random::dice::Dice;
use crate::world::{Agenda, Real, Ticket};
use crate::{Setup, World};
use async_executor::LocalExecutor;
use fastrand::Rng;
use futures_channel::oneshot;
use futures_lite::FutureExt;
use futures_lite::future::{or, poll_fn};
use harbor::collections::raw::PartId;
use harbor::internal::simulation::{Hasher, collect_garbage, with_expiry};
use harbor::{Cancel, Config, Failure, Harbor, Mode, Trace, Tx};
use harbor_core::client::{Reads, Want};
use harbor_core::planted::Bug;
use harbor_core::{NodeId, Time};
use harbor_redis::Service;
use harbor_redis::host::{Body, Clock, Declared, Done, Host, Sleep};
use parking_lot::Mutex;
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

pub(super) struct Runtime {
    handle: Handle,
    executor: LocalExecutor<'static>,
    /// The executor would swallow a task's panic, and with it a failed check.
    panic: Rc<Cell<Option<Box<dyn Any + Send>>>>,
    cancels: RefCell<Vec<Withdrawal>>,
    hasher: Hasher,
    pub config: Arc<Config>,
    planted: Option<Bug>,
}

/// What a task has of its runtime.
#[derive(Clone)]
pub(super) struct Handle {
    shared: Arc<Shared>,
    spawned: Rc<RefCell<Vec<ClientTask>>>,
    servers: Rc<RefCell<Vec<Rc<Server>>>>,
    watchers: Rc<RefCell<Vec<NodeWatcher>>>,
    hasher: Hasher,
    pub planted: Option<Bug>,
}

/// Waits for a node's hub to revoke a turn. Dropping it ends the wait.
struct NodeWatcher {
    node: NodeId,
    /// The hub, and how many turns it had revoked.
    before: Option<(NodeId, u64)>,
    waiter: oneshot::Sender<()>,
}

/// What can end a transaction, and a handle that lasts for as long as that is open.
type Withdrawal = (Cancel, NodeId, Ticket, Weak<()>);

type ClientTask = std::pin::Pin<Box<dyn Future<Output = ()>>>;

/// The Redis server of one process.
pub(super) struct Server {
    pub node: NodeId,
    started_at: Time,
    pub service: Arc<Service>,
    /// Its process is gone, or its node has left the cluster.
    pub is_closed: Cell<bool>,
}

/// Sessions are made for threads, and so need a lock even here.
struct Shared(Mutex<State>);

struct State {
    now: Time,
    /// The processes that have asked for a sync.
    syncs: Vec<(NodeId, Time)>,
    timers: Agenda<oneshot::Sender<()>>,
    submitted: Vec<(NodeId, Time, Job, Option<Cancel>, Body, Done)>,
    dice: Rng,
    /// How far a node's wall clock may be from the world's, either way. Within that it jumps at will.
    skew: Duration,
    has_mishaps: bool,
    /// The servers' nodes that are neither paused nor out of touch.
    serving: Vec<NodeId>,
}

struct SimulatedHost {
    node: NodeId,
    started_at: Time,
    shared: Arc<Shared>,
    hasher: Hasher,
    config: Arc<Config>,
    planted: Option<Bug>,
}

impl Runtime {
    pub fn new(setup: &Setup, skew: Duration, dice: Rng) -> Runtime {
        let state = State {
            now: Time(0),
            timers: Agenda::default(),
            syncs: Vec::new(),
            submitted: Vec::new(),
            dice,
            skew,
            has_mishaps: false,
            serving: Vec::new(),
        };
        let shared = Arc::new(Shared(Mutex::new(state)));
        let mut config = Config::new(Vec::new());
        // A client here may have to wait for longer than tokens usually last.
        config.settings.token_retention_s = Some(1e6);
        Runtime {
            handle: Handle {
                shared,
                spawned: Rc::default(),
                servers: Rc::default(),
                watchers: Rc::default(),
                hasher: Hasher::seeded(setup.seed),
                planted: [Bug::SkipStripe, Bug::LeaveOldIndexEntry, Bug::DeliveryIsNotPending]
                    .into_iter()
                    .find(|&bug| setup.settings.has_planted(bug)),
            },
            executor: LocalExecutor::new(),
            panic: Rc::default(),
            cancels: RefCell::default(),
            hasher: Hasher::seeded(setup.seed),
            config: Arc::new(config),
            planted: [
                Bug::WatchWithoutConfirming,
                Bug::KeepMarksUncommitted,
                Bug::ForgetRefusedWatch,
                Bug::SelectAfterTheBlock,
            ]
            .into_iter()
            .find(|&bug| setup.settings.has_planted(bug)),
        }
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Gives each of the last `most` running nodes a server, and a new one to each that has restarted.
    pub fn set_nodes(&self, world: &World<Job>, nodes: &[NodeId], most: usize) {
        let mut servers = self.handle.servers.borrow_mut();
        servers.retain(|server| {
            server
                .is_closed
                .set(world.started_at(server.node) != server.started_at || !nodes.contains(&server.node));
            !server.is_closed.get()
        });
        for &node in nodes.iter().rev().filter(|&&node| world.is_up(node)).take(most) {
            if servers.iter().all(|server| server.node != node) {
                let started_at = world.started_at(node);
                let service = Service::on(SimulatedHost {
                    node,
                    started_at,
                    shared: self.handle.shared.clone(),
                    hasher: self.hasher,
                    config: self.config.clone(),
                    planted: self.planted,
                });
                let server = Rc::new(Server { node, started_at, service, is_closed: false.into() });
                servers.push(server.clone());
                self.handle.spawn(async move {
                    let is_closed =
                        poll_fn(|_| if server.is_closed.get() { ().into() } else { Poll::Pending });
                    or(is_closed, server.service.watch_clients()).await
                });
            }
        }
    }

    /// Has some transactions refused, and some answers lost. Real faults do that too seldom for what follows
    /// it.
    pub fn set_mishaps(&self, has_mishaps: bool) {
        self.handle.shared.0.lock().has_mishaps = has_mishaps;
    }

    pub fn next_due(&self) -> Time {
        self.handle.shared.0.lock().timers.next_at()
    }

    /// Runs tasks and bodies until all of them wait.
    pub fn run(&self, world: &mut World<Job>) {
        let shared = &self.handle.shared;
        shared.advance_to(world.now());
        let serves =
            |&id: &NodeId| !world.is_paused(id) && world.node(id).is_some_and(|node| node.is_in_touch());
        shared.0.lock().serving =
            self.handle.servers.borrow().iter().map(|server| server.node).filter(serves).collect();
        self.handle.watchers.borrow_mut().retain_mut(|watcher| watcher.goes_on(world));
        loop {
            for task in self.handle.spawned.take() {
                let (task, panic) = (AssertUnwindSafe(task).catch_unwind(), self.panic.clone());
                self.executor
                    .spawn(async move { task.await.unwrap_or_else(|cause| panic.set(Some(cause))) })
                    .detach();
            }
            let syncs = std::mem::take(&mut shared.0.lock().syncs);
            for (node, started_at) in syncs {
                if world.started_at(node) == started_at {
                    world.want_sync(node);
                }
            }
            let submitted = std::mem::take(&mut shared.0.lock().submitted);
            let had_work = !submitted.is_empty();
            for (node, started_at, job, cancel, body, done) in submitted {
                let mishap = shared.0.lock().draw_mishap();
                let done = match mishap {
                    Some(failure) => Box::new(move |_, trace| done(Err(failure.into()), trace)),
                    None => done,
                };
                match world.started_at(node) == started_at && mishap != Some(Failure::Unavailable) {
                    true => {
                        let open = Arc::new(());
                        let is_open = Arc::downgrade(&open);
                        let done = Box::new(move |returned, trace| {
                            drop(open);
                            done(returned, trace)
                        });
                        let ticket = world.submit_real(node, job, Real::new(self.hasher, body, done));
                        self.cancels
                            .borrow_mut()
                            .extend(cancel.map(|cancel| (cancel, node, ticket, is_open)));
                    }
                    false => done(Err(Failure::Unknown.into()), Trace::default()),
                }
            }
            // A frozen process must hear of it when it goes on. Its twin does not know the ticket.
            let is_due = |(cancel, node, ticket, is_open): &mut Withdrawal| {
                is_open.strong_count() == 0 || cancel.is_cancelled() && !world.is_open_in_twin(*node, *ticket)
            };
            let due = Vec::from_iter(self.cancels.borrow_mut().extract_if(.., is_due));
            for (_, node, ticket, _) in due.into_iter().filter(|(cancel, ..)| cancel.is_cancelled()) {
                world.cancel(node, ticket);
            }
            let had_work = had_work | world.deliver_wakes() | self.executor.try_tick();
            if let Some(cause) = self.panic.take() {
                resume_unwind(cause);
            }
            if !had_work {
                return;
            }
        }
    }
}

impl Handle {
    pub fn now(&self) -> Time {
        self.shared.0.lock().now
    }

    pub fn sleep(&self, span: Duration) -> Sleep {
        self.shared.sleep(span)
    }

    /// Ends in the very step in which this node's hub revokes some turn.
    pub async fn next_revocation(&self, node: NodeId) {
        let (waiter, revoked) = oneshot::channel();
        self.watchers.borrow_mut().push(NodeWatcher { node, before: None, waiter });
        _ = revoked.await;
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.spawned.borrow_mut().push(Box::pin(task));
    }

    /// Has some node delete parts of collections that are gone. Returns whether there were any, if that is known.
    pub async fn collect_garbage(&self, rng: &mut Rng) -> Option<bool> {
        self.run(rng, &[], collect_garbage).await?.ok()
    }

    /// Has some node run a body of the library, which declares these parts. `None` if no answer comes.
    pub async fn run<T: Send + 'static>(
        &self,
        rng: &mut Rng,
        parts: &[(PartId, Mode)],
        body: impl Fn(&mut Tx) -> harbor::Result<T> + Send + Sync + 'static,
    ) -> Option<harbor::Result<T>> {
        self.sleep(Duration::from_millis(1)).await;
        let server = self.any_server(rng)?;
        let (done, outcome) = oneshot::channel();
        let body = self.shared.simulated(Box::new(move |tx| Ok(Box::new(body(tx)?))));
        let done: Done = Box::new(move |returned, _| drop(done.send(returned)));
        let wants = parts.iter().map(|&(part, mode)| Want { object: self.hasher.id_of_hidden(part), mode });
        let job = Job::Real(wants.collect(), Reads::Locked);
        self.shared.0.lock().submitted.push((server.node, server.started_at, job, None, body, done));
        Some(outcome.await.ok()?.map(|value| *value.downcast().expect("it came from this body")))
    }

    /// `None` if all are down.
    #[cfg(test)]
    pub fn server(&self, index: usize) -> Rc<Server> {
        self.servers.borrow()[index].clone()
    }

    pub fn any_server(&self, rng: &mut Rng) -> Option<Rc<Server>> {
        rng.choice(self.servers.borrow().iter()).cloned()
    }
}

impl NodeWatcher {
    fn goes_on(&mut self, world: &World<Job>) -> bool {
        let revocations = |hub| Some((hub, world.node(hub)?.counters().revocations));
        let view = world.node(self.node).and_then(|node| node.view());
        let now = match self.before {
            Some((hub, _)) => revocations(hub),
            None => view.and_then(|view| revocations(view.cells[view.cell_of(self.node)?].hub)),
        };
        !self.waiter.is_canceled() && now.is_some_and(|now| *self.before.get_or_insert(now) == now)
    }
}

impl State {
    fn draw_mishap(&mut self) -> Option<Failure> {
        let strikes = self.has_mishaps && self.dice.one_in(30);
        strikes.then(|| self.dice.pick(&[Failure::Unavailable, Failure::Unknown]))
    }
}

impl Shared {
    fn advance_to(&self, now: Time) {
        let mut state = self.0.lock();
        state.now = now;
        while state.timers.next_at() <= now {
            _ = state.timers.pop().map(|(_, timer)| timer.send(()));
        }
    }

    /// The body, with the world's clock and dice, and the library's expiry.
    fn simulated(self: &Arc<Shared>, body: Body) -> Body {
        let (shared, body) = (self.clone(), with_expiry(false, None, body));
        Box::new(move |tx| {
            let (dice, shared) = (shared.0.lock().dice.fork(), shared.clone());
            tx.simulate(move || shared.wall_clock(), dice);
            body(tx)
        })
    }

    fn wall_clock(&self) -> i64 {
        let mut state = self.0.lock();
        let skew = state.skew.as_millis() as i64;
        Real::unix_millis(state.now) + state.dice.i64(-skew..=skew)
    }
}

impl Clock for Shared {
    fn now(&self) -> Duration {
        self.0.lock().now - Time(0)
    }

    fn sleep(&self, span: Duration) -> Sleep {
        let (mut state, (timer, rung)) = (self.0.lock(), oneshot::channel());
        let at = state.now + span;
        state.timers.add(at, timer);
        Box::pin(async move { _ = rung.await })
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

impl Host for SimulatedHost {
    fn submit(
        &self,
        keys: &mut dyn Iterator<Item = (Declared, Mode)>,
        reads: Reads,
        cancel: Option<Cancel>,
        body: Body,
        done: Done,
    ) {
        let id = |declared| match declared {
            Declared::Key(key) => self.hasher.id_of(key),
            Declared::Part(part) => self.hasher.id_of_hidden(part),
        };
        let wants = keys.map(|(declared, mode)| Want { object: id(declared), mode }).collect();
        let body = self.shared.simulated(body);
        self.shared.0.lock().submitted.push((
            self.node,
            self.started_at,
            Job::Real(wants, reads),
            cancel,
            body,
            done,
        ));
    }

    fn id(&self) -> NodeId {
        self.node
    }

    fn is_serving(&self) -> bool {
        self.shared.0.lock().serving.contains(&self.node)
    }

    fn config(&self) -> &Config {
        &self.config
    }

    fn clock(&self) -> Arc<dyn Clock> {
        self.shared.clone()
    }

    fn library(&self) -> Option<&Harbor> {
        None
    }

    fn want_sync(&self) {
        self.shared.0.lock().syncs.push((self.node, self.started_at));
    }

    fn planted(&self) -> Option<Bug> {
        self.planted
    }
}
