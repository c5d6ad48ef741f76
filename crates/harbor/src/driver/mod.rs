//! The driver: joins one [`Node`] to real sockets, a real disk, the clock and the user's code.
//!
//! All state is in one [`Driver`] behind one lock. One thread at a time *leads*: it waits for events, feeds
//! them to the node and carries out the effects. [`crew`] says how threads come to lead. User code never runs
//! under the lock, and neither do the destructors of user values: both become [jobs](crew::Job).

mod crew;
mod gauge;
mod inbox;
mod milestones;
mod pacer;
mod room;
pub(crate) mod runs;
mod threads;
mod timers;

pub(crate) use inbox::{Inbox, Input};

use crate::config::{Config, random_bytes};
use crate::disk::{self, Directory, Disk};
use crate::inspect::Diary;
use crate::keys::Hasher;
use crate::net::{self, Net};
use crate::pool::Pool;
use crate::restore::Gate;
use crate::sys::{Epoll, Events};
use crate::transaction::token::Reaper;
use crate::{Error, Result, View};
use crew::Crew;
use harbor_core::ledger::{Page, ScanFailure, ScanId};
use harbor_core::{Boot, Effect, Incarnation, Node, NodeId, Packet, Settings, Time, ViewId};
use milestones::Milestones;
use pacer::Pacer;
use parking_lot::{Condvar, Mutex};
use room::Room;
use runs::Runs;
use rustc_hash::FxHashMap;
use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Weak};
use std::time::Instant;
use threads::Watchdog;
use timers::Timers;

/// What all threads of a node, and all handles to it, have in common.
pub(crate) struct Shared {
    pub id: NodeId,
    pub config: Arc<Config>,
    pub timing: harbor_core::settings::Timing,
    /// As the [`Pacer`] has it now.
    pub link_pace_us: AtomicU64,
    pub hasher: Hasher,
    pub clock: Clock,
    pub driver: Mutex<Driver>,
    /// Signalled when the driver stops.
    pub stopped: Condvar,
    pub inbox: Arc<Inbox>,
    pub reaper: Mutex<Reaper>,
    pub gate: Arc<Gate>,
    pub room: Arc<Room>,
    /// Alive for as long as anything may still touch the disk.
    pub directory: Weak<Directory>,
    epoll: Arc<Epoll>,
    watchdog: Watchdog,
}

pub(crate) struct Driver {
    pub node: Node,
    /// `Err` once the node has stopped: `Ok` inside if it was told to, or else its reason.
    pub world: Result<World, Result<(), String>>,
    pub runs: Runs,
    pub crew: Crew,
    pub diary: Diary,
    pub scans: FxHashMap<ScanId, SyncSender<Result<Page, ScanFailure>>>,
    id: NodeId,
    clock: Clock,
    inbox: Arc<Inbox>,
    timers: Timers,
    view_noted: (ViewId, bool),
    view_watchers: Vec<ViewWatcher>,
    haste_noted: bool,
    pub haste_watcher: Option<HasteWatcher>,
    milestones: Milestones,
    /// When the node wants its next `poll`. Every input makes that now.
    poll_at: Time,
    pacer: Pacer,
    effects: Vec<Effect>,
    inputs: Vec<Input>,
}

type HasteWatcher = Arc<dyn Fn(bool) + Send + Sync>;
type ViewWatcher = Arc<dyn Fn(&View, bool) + Send + Sync>;

/// What a running node holds, and a stopped one has let go.
pub(crate) struct World {
    pub net: Net,
    pub disk: Disk,
    wastebasket: Pool,
}

#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    /// It shows zero until then.
    #[cfg(test)]
    pub fn starting_in(span: std::time::Duration) -> Clock {
        Clock(Instant::now() + span)
    }

    pub fn now(self) -> Time {
        Time(self.0.elapsed().as_micros() as u64)
    }

    /// Rounds up, so that no timer is early.
    pub fn time_of(self, instant: Instant) -> Time {
        Time(1) + instant.saturating_duration_since(self.0)
    }
}

impl Shared {
    pub fn start(config: Config, settings: Settings, directory: Directory) -> Result<Arc<Shared>> {
        let (id, timing, config) = (settings.id, settings.timing.clone(), Arc::new(config));
        let files = directory.claim(&config, id)?;
        let directory = Arc::new(directory);
        let [incarnation, seed] = [random_bytes(), random_bytes()].map(u64::from_le_bytes);
        let incarnation = Incarnation(incarnation);

        let no_loop = || Error::io("cannot start the node's loop");
        let epoll = Arc::new(Epoll::new().map_err(no_loop())?);
        let inbox = Arc::new(Inbox::new(&epoll).map_err(no_loop())?);
        let clock = Clock::start();
        let (for_net, for_disk) = (inbox.clone(), inbox.clone());
        let world = World {
            net: Net::new(
                config.clone(),
                config.node(id)?,
                incarnation,
                epoll.clone(),
                clock,
                move |answer| {
                    for_net.post(Input::Resolved(answer));
                },
            )?,
            disk: Disk::new(directory.clone(), &epoll, move |batch| for_disk.post(Input::Disk(batch))),
            wastebasket: Pool::new("harbor-free", 1),
        };
        let driver = Driver {
            node: Node::new(clock.now(), settings, Boot { incarnation, seed, files }),
            world: Ok(world),
            runs: Runs::default(),
            crew: Crew::default(),
            diary: Diary::new(config.settings.slow_after()),
            scans: FxHashMap::default(),
            id,
            clock,
            inbox: inbox.clone(),
            timers: Timers::default(),
            view_noted: (ViewId(0), false),
            view_watchers: Vec::new(),
            haste_noted: false,
            haste_watcher: None,
            milestones: Milestones::default(),
            poll_at: Time(0),
            pacer: Pacer::new(&timing, config.settings.fixes_paces()),
            effects: Vec::new(),
            inputs: Vec::new(),
        };
        let shared = Arc::new(Shared {
            link_pace_us: AtomicU64::new(timing.link_pace.as_micros() as u64),
            hasher: Hasher::new(&config.secret),
            driver: Mutex::new(driver),
            stopped: Condvar::new(),
            gate: Arc::default(),
            room: Arc::default(),
            reaper: Mutex::default(),
            directory: Arc::downgrade(&directory),
            watchdog: Watchdog::new().map_err(no_loop())?,
            id,
            config,
            timing,
            clock,
            inbox,
            epoll,
        });
        threads::spawn(&shared, None).map_err(no_loop())?;
        Ok(shared)
    }

    /// Acts on a running node from any thread. The leader sees to what follows from it.
    pub fn visit<T>(&self, action: impl FnOnce(&mut Driver, Time) -> T) -> Option<T> {
        let result = self.driver.lock().guarded(|driver| action(driver, self.clock.now()));
        self.inbox.rouse();
        result
    }
}

impl Driver {
    /// Does nothing once the node has stopped, and stops it if one of its own assertions fails.
    pub fn guarded<T>(&mut self, action: impl FnOnce(&mut Driver) -> T) -> Option<T> {
        self.world.as_ref().ok()?;
        let result = catch_unwind(AssertUnwindSafe(|| action(self)));
        result.map_err(|panic| self.stop(Err(format!("a bug in Harbor: {}", panic_message(&*panic))))).ok()
    }

    /// The node, for giving it an input.
    pub fn node_mut(&mut self) -> &mut Node {
        self.poll_at = Time(0);
        &mut self.node
    }

    /// Whether every transaction submitted so far has had its callback.
    pub fn has_answered_all(&mut self) -> bool {
        // Gathering marks the leader as awake, so it had better be: no later `rouse` would reach it.
        self.inbox.rouse();
        self.gather();
        self.runs.is_empty() && !self.crew.has_job()
    }

    fn serve(&mut self, events: &Events) {
        let now = self.clock.now();
        for (token, readiness) in events.iter() {
            let Ok(world) = &mut self.world else { return };
            match token {
                disk::COMPLETIONS => world.disk.reap(),
                net::LISTENER.. => world.net.ready(now, token, readiness),
                _ => {}
            }
            // Packets are fed while they are still in the cache.
            self.feed(now);
        }
    }

    /// Gathers all that has happened, without yet asking the node what follows from it.
    fn gather(&mut self) {
        let now = self.clock.now();
        let mut inputs = std::mem::take(&mut self.inputs);
        self.inbox.take(&mut inputs);
        let mut unwanted = Vec::new();
        for input in inputs.drain(..) {
            match (input, &mut self.world) {
                (Input::Submit(submission), _) => self.submit(now, submission),
                (Input::Withdraw(id), _) => unwanted.extend(id.get()),
                (Input::Timer { from, until, callback }, _) => self.timers.insert(from, until, callback),
                (Input::Wake(run), _) => self.wake(now, run),
                (Input::Disk(batch), Ok(world)) => world.disk.finish(batch),
                (Input::Resolved(answer), Ok(world)) => world.net.resolved(now, answer),
                (Input::Disk(_) | Input::Resolved(_), Err(_)) => {}
            }
        }
        self.inputs = inputs;
        if !unwanted.is_empty() {
            self.node_mut().withdraw(now, &unwanted);
        }
        while let Some(callback) = self.timers.pop_due(now) {
            self.crew.call(callback);
        }
        if let Ok(world) = &mut self.world {
            world.net.tick(now);
        }
        self.feed(now);
    }

    fn feed(&mut self, now: Time) {
        let Ok(World { net, disk, .. }) = &mut self.world else { return };
        if !net.events.is_empty() || !disk.done.is_empty() {
            self.poll_at = Time(0);
        }
        for event in net.events.drain(..) {
            match event {
                net::Event::Packet(from, packet) => self.node.receive(now, from, packet),
                net::Event::Broken(peer, lane) => self.node.link_broken(now, peer, lane),
            }
        }
        for (op, file, result) in disk.done.drain(..) {
            self.node.disk_done(now, op, file, result);
        }
    }

    /// Asks the node what follows from its inputs, and queues all of it.
    fn poll(&mut self) {
        let now = self.clock.now();
        if now < self.poll_at {
            return;
        }
        let mut effects = std::mem::take(&mut self.effects);
        self.poll_at = self.node.poll(now, &mut effects);
        self.note_view();
        self.note_haste();
        self.milestones.note(&self.node);
        for effect in effects.drain(..) {
            let Ok(world) = &mut self.world else { break };
            match effect {
                Effect::Send(to, packet) => self.send(now, to, &packet),
                Effect::Disk(id, file, op) => world.disk.push(id, file, op),
                Effect::Client(call) => self.answer(now, call),
                Effect::Page(id, page) => drop(self.scans.remove(&id).map(|asker| asker.try_send(page))),
                Effect::Discard(garbage) => world.wastebasket.run(|| drop(garbage)),
                Effect::Stop(reason) => self.stop(Err(reason)),
            }
        }
        self.effects = effects;
    }

    fn send(&mut self, now: Time, to: NodeId, packet: &Packet) {
        if let Ok(world) = &mut self.world {
            world.net.send(now, to, packet, || self.node.member(to));
        }
    }

    pub fn watch_views(&mut self, watcher: ViewWatcher) {
        if let Some(view) = self.node.view().cloned() {
            let (watcher, leads) = (watcher.clone(), self.node.is_leader());
            self.crew.call(Box::new(move || watcher(&view, leads)));
        }
        self.view_watchers.push(watcher);
    }

    fn note_view(&mut self) {
        let leads = self.node.is_leader();
        let Some(view) = self.node.view().filter(|view| (view.id, leads) != self.view_noted) else { return };
        self.view_noted = (view.id, leads);
        if let Ok(world) = &mut self.world {
            world.net.busy = view.holders.contains_key(&self.id);
            world.net.busy_peers = view.holders.keys().copied().collect();
        }
        for watcher in &self.view_watchers {
            let (watcher, view) = (watcher.clone(), view.clone());
            self.crew.call(Box::new(move || watcher(&view, leads)));
        }
    }

    fn note_haste(&mut self) {
        let haste = self.node.is_in_haste();
        if std::mem::replace(&mut self.haste_noted, haste) != haste
            && let Some(watcher) = self.haste_watcher.clone()
        {
            self.crew.call(Box::new(move || watcher(haste)));
        }
    }

    /// Hands what is queued to the kernel.
    fn flush(&mut self) {
        let Ok(World { net, disk, .. }) = &mut self.world else { return };
        net.flush(self.clock.now());
        // A stall of a role holder's loop shows in everyone's latency, so it never risks one to save a wake-up.
        disk.start(|chore| {
            if net.busy {
                return Some(chore);
            }
            self.crew.call(chore);
            None
        });
    }

    fn review_paces(&mut self, shared: &Shared, now: Time) {
        if let Some(timing) = self.pacer.review(now, self.crew.wakeups, self.node.strain()) {
            shared.link_pace_us.store(timing.link_pace.as_micros() as u64, Ordering::Relaxed);
            self.node.set_timing(timing);
        }
    }

    /// When to look at the sockets again at the earliest, having last done so at `looked`.
    fn nap_after(&self, looked: Time) -> Time {
        let holds_role = self.world.as_ref().is_ok_and(|world| world.net.busy);
        if holds_role && !self.crew.has_job() { looked + self.pacer.nap() } else { Time(0) }
    }

    /// When the leader must next be awake.
    fn deadline(&self) -> Time {
        match &self.world {
            Ok(world) if !self.crew.has_job() && world.net.events.is_empty() => {
                self.poll_at.min(world.net.next_tick()).min(self.timers.deadline())
            }
            _ => Time(0),
        }
    }

    /// Lets go of sockets and disk, and fails all that is open. The leader then runs the callbacks, and leaves.
    pub fn stop(&mut self, why: Result<(), String>) {
        if self.world.is_err() {
            return;
        }
        if let Err(reason) = &why {
            tracing::error!("the node stops: {reason}");
        }
        self.world = Err(why);
        self.scans.clear();
        self.fail_open_transactions();
        for input in self.inbox.close() {
            match input {
                Input::Submit(submission) => self.refuse(submission, crate::Failure::Unavailable),
                Input::Timer { callback, .. } => self.crew.dispose(callback),
                Input::Withdraw(_) | Input::Wake(_) | Input::Disk(_) | Input::Resolved(_) => {}
            }
        }
        let watchers = (std::mem::take(&mut self.view_watchers), self.haste_watcher.take());
        self.crew.dispose((std::mem::take(&mut self.timers), watchers));
    }
}

pub(crate) fn panic_message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<&str>().copied().or(panic.downcast_ref::<String>().map(String::as_str));
    text.unwrap_or("no message").into()
}
