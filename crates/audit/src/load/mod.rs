//! The clients, and the record that they keep.

mod backups;
mod client;
mod codec;
mod collector;
mod listeners;
mod loader;
mod mirrors;
mod mix;
mod queues;
mod resp;
mod rude;
mod streams;

use std::collections::BTreeSet;
use std::iter::repeat_n;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use fastrand::Rng;

use crate::history::{Declares, FIRST_GUEST, History, Key, NodeId, Period, Request, State, Txn, Way};
use client::{Client, Habit};
use codec::Codec;
use mix::Mix;
use queues::Queue;
pub use resp::Login;

const PROBE_EVERY: Duration = Duration::from_millis(40);
const PROBES_TO_A_SLOW_ONE: u32 = 25;
const PROBED_AT_ONCE: usize = 40;
const CENSUS_BATCH: usize = 500;
const CLIENTS_TO_A_GUEST: usize = 4;

pub struct Load {
    began: Instant,
    servers: Mutex<Vec<Server>>,
    guests: Vec<Server>,
    /// The clients of these nodes only read.
    hushed: Mutex<Vec<NodeId>>,
    /// If there are any, the probes read these keys and no others.
    probed: Mutex<Vec<Key>>,
    login: Login,
    /// How long to wait for an answer, or for the cluster to recover.
    pub timeout: Duration,
    mix: Mix,
    codec: Codec,
    history: Mutex<History>,
    stopping: AtomicBool,
    queues: OnceLock<Vec<Queue>>,
    /// How often every queue has been asked to deliver an item.
    demands: AtomicU32,
    /// How many tables have been loaded, and read whole.
    pub bulk_loads: AtomicU32,
}

#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct Clients {
    /// Clients that send every kind of transaction but chases
    #[arg(long = "clients", default_value_t = 32)]
    pub mixed: usize,
    /// Further clients, which send only scripts whose keys depend on the values that they read
    #[arg(long, default_value_t = 0)]
    pub chasers: usize,
    /// Further clients, whose WATCH loops watch only a lock key that comes and goes
    #[arg(long, default_value_t = 0)]
    pub lockers: usize,
    /// Further clients, which write 15 MB at a time
    #[arg(long, default_value_t = 0)]
    pub large: usize,
    /// Further clients, which use the Rust library on the same keys. Needs the example `library_node` as --harbor
    #[arg(long, default_value_t = 0)]
    pub library: usize,
    /// Further clients, which load tables of 60,000 rows and read them whole. Needs `library_node` too
    #[arg(long, default_value_t = 0)]
    pub loaders: usize,
    /// Queues, each with one further client that pushes and up to three that wait in blocking pops
    #[arg(long, default_value_t = 0)]
    pub queues: usize,
    /// Streams, each with three further clients that add entries, three that work them off in a group, and one that follows
    #[arg(long, default_value_t = 0)]
    pub streams: usize,
    /// Further clients, which share large lists, hashes, sets and sorted sets. Needs a cluster with no other keys
    #[arg(long, default_value_t = 0, value_parser = RangedU64ValueParser::<usize>::new().range(..=16))]
    pub collectors: usize,
    /// Further clients, whose scripts read and write 9,000 keys at a time
    #[arg(long, default_value_t = 0)]
    pub wide: usize,
    /// Further clients, whose scripts compute for up to 0.6 s. With --library, as many again whose bodies take up to 1.5 s
    #[arg(long, default_value_t = 0)]
    pub long: usize,
    /// Further clients, which hang up in a block, or behind a blocking pop
    #[arg(long, default_value_t = 0)]
    pub quitters: usize,
    /// Further clients, which send each token to two nodes at once, and to others for minutes
    #[arg(long, default_value_t = 0)]
    pub repeaters: usize,
    /// Further clients, which follow the feed of changes, and as many subscribers. A remote cluster must watch the prefix `audit:`
    #[arg(long, default_value_t = 0)]
    pub mirrors: usize,
    /// So many new clients come each second, with a transaction each, however many still wait
    #[arg(long, default_value_t = 0)]
    pub arrivals: u32,
}

#[derive(Debug, Clone)]
pub struct Server {
    pub id: NodeId,
    pub address: String,
}

impl Server {
    /// Where `library_node` takes transactions: at the same port of the next loopback network.
    fn library_address(&self) -> String {
        self.address.replacen("127.0.", "127.1.", 1)
    }
}

/// Stops threads even if the code that drives them panics.
pub struct StopOnDrop<'a>(pub &'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Load {
    pub fn new(servers: Vec<Server>, login: Login, timeout: Duration) -> Self {
        Load {
            began: Instant::now(),
            servers: Mutex::new(servers),
            guests: Vec::new(),
            hushed: Mutex::default(),
            probed: Mutex::default(),
            login,
            timeout,
            mix: Mix::new(),
            codec: Codec { prefix: format!("audit:{:08x}", fastrand::u32(..)), publishes: false.into() },
            history: Mutex::default(),
            stopping: AtomicBool::new(false),
            queues: OnceLock::new(),
            demands: AtomicU32::new(0),
            bulk_loads: AtomicU32::new(0),
        }
    }

    /// Each has further clients of its own.
    pub fn with_guests(self, guests: Vec<Server>) -> Self {
        Load { guests, ..self }
    }

    /// These nodes, and all guests.
    pub fn and_guests(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        nodes.iter().copied().chain(self.guests.iter().map(|guest| guest.id)).collect()
    }

    /// Runs clients for as long as `direct` takes, and waits for their last answers.
    pub fn during<T>(&self, clients: Clients, mut rng: Rng, direct: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let _stop = StopOnDrop(&self.stopping);
            let habits = [
                repeat_n(Habit::Mixed, clients.mixed),
                repeat_n(Habit::Chasing, clients.chasers),
                repeat_n(Habit::Locking, clients.lockers),
                repeat_n(Habit::Large, clients.large),
                repeat_n(Habit::Library, clients.library),
                repeat_n(Habit::Wide, clients.wide),
                repeat_n(Habit::LongScripts, clients.long),
                repeat_n(Habit::LongBodies, if clients.library > 0 { clients.long } else { 0 }),
            ];
            for (server, habit) in self.servers().into_iter().cycle().zip(habits.into_iter().flatten()) {
                let client = Client::new(self, server, rng.fork());
                scope.spawn(move || client.work(habit));
            }
            for guest in self.guests.iter().flat_map(|guest| repeat_n(guest, CLIENTS_TO_A_GUEST)) {
                let client = Client::new(self, guest.clone(), rng.fork());
                scope.spawn(|| client.work(Habit::Guest));
            }
            let mut newcomer = || Client::new(self, self.any_server(&mut rng), rng.fork());
            for queue in self.queues.get_or_init(|| (0..clients.queues).map(Queue::new).collect()) {
                for client in Vec::from_iter((0..queue.poppers()).map(|_| newcomer())) {
                    scope.spawn(|| queue.pop_all(client));
                }
                let client = newcomer();
                scope.spawn(|| queue.push_all(client));
            }
            for stream in 0..clients.streams {
                let client = newcomer();
                scope.spawn(move || streams::serve(client, stream));
            }
            for writer in 0..clients.collectors {
                let client = newcomer();
                scope.spawn(move || collector::collect(client, writer, clients.collectors));
            }
            if clients.collectors > 0 {
                let client = newcomer();
                scope.spawn(|| collector::list_keys(client));
            }
            for number in 0..clients.quitters {
                let client = newcomer();
                scope.spawn(move || rude::keep_hanging_up(client, number));
            }
            for client in Vec::from_iter((0..clients.repeaters).map(|_| newcomer())) {
                scope.spawn(|| rude::keep_repeating(client));
            }
            if clients.arrivals > 0 {
                let client = newcomer();
                scope.spawn(move || rude::keep_coming(client, clients.arrivals));
            }
            for rng in (0..clients.loaders).map(|_| rng.fork()) {
                scope.spawn(|| loader::keep_loading(self, rng));
            }
            scope.spawn(|| self.probe(rng));
            direct()
        })
    }

    /// A node that is cut off or paused holds its clients up at once, before it has anything stale to tell
    /// them. So new ones keep arriving, with one read each, or now and then a slow script.
    fn probe(&self, mut rng: Rng) {
        thread::scope(|scope| {
            while !self.is_stopping() {
                let server = self.any_server(&mut rng);
                let slow = rng.u32(..PROBES_TO_A_SLOW_ONE) == 0 && self.may_write_on(&server);
                let mut txn =
                    if slow { self.mix.slow(server.id, &mut rng) } else { self.mix.probe(&mut rng) };
                let probed = self.probed.lock().expect("no client panics");
                if !probed.is_empty() {
                    txn.reads = (0..PROBED_AT_ONCE).map(|_| probed[rng.usize(..probed.len())]).collect();
                }
                drop(probed);
                let mut client = Client::new(self, server, rng.fork());
                scope.spawn(move || client.send(&txn));
                sleep(PROBE_EVERY);
            }
        });
    }

    pub fn probe_among(&self, keys: &[Key]) {
        *self.probed.lock().expect("no client panics") = keys.to_vec();
    }

    /// Tries one write.
    pub fn commits_on(&self, server: &Server) -> bool {
        Client::new(self, server.clone(), Rng::new()).send(&self.mix.write(&mut Rng::new())).is_some()
    }

    /// Waits until `server` commits a write.
    pub fn commit_on(&self, server: &Server) -> Result<()> {
        let mut rng = Rng::new();
        let body = Way::Library { declares: Declares::All, is_call: false };
        let way = if server.id >= FIRST_GUEST { body } else { Way::Command };
        self.insist(server, || Txn { way, ..self.mix.write(&mut rng) })
    }

    /// Waits, for a time, until every queue has been sent one more item and is empty. The checker tells if not.
    pub fn await_deliveries(&self) {
        let (demand, deadline) = (self.demands.fetch_add(1, Relaxed) + 1, self.now() + self.timeout);
        let queues = self.queues.get().map_or(&[][..], Vec::as_slice);
        while !queues.iter().all(|queue| queue.has_met(demand)) && self.now() < deadline {
            sleep(Duration::from_millis(10));
        }
    }

    /// Reads everything that was ever named, through all nodes.
    pub fn take_census(&self) -> Result<()> {
        let from = self.now();
        let servers = self.servers();
        for (keys, server) in self.named_keys().chunks(CENSUS_BATCH).zip(servers.iter().cycle()) {
            self.insist(server, || Txn { reads: keys.to_vec(), ..self.mix.blank(Way::Command) })?;
        }
        self.insist(&servers[0], || self.mix.blank(Way::Balances))?;
        collector::take_census(Client::new(self, servers[0].clone(), Rng::new()))?;
        streams::take_census(Client::new(self, servers[0].clone(), Rng::new()))?;
        self.note(from, State::Census);
        Ok(())
    }

    fn named_keys(&self) -> Vec<Key> {
        let named = |request: &Request| [&request.txn.reads[..], &request.txn.appends].concat();
        let keys: BTreeSet<Key> = self.history().requests.iter().flat_map(named).collect();
        Vec::from_iter(keys)
    }

    fn insist(&self, server: &Server, mut txn: impl FnMut() -> Txn) -> Result<()> {
        let deadline = self.now() + self.timeout;
        let mut client = Client::new(self, server.clone(), Rng::new());
        while client.send(&txn()).is_none() {
            ensure!(self.now() < deadline, "node {} committed nothing for {:?}", server.id, self.timeout);
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// Records that `state` has held from `from` until now.
    pub fn note(&self, from: Duration, state: State) {
        self.note_between(from, self.now(), state);
    }

    pub fn note_between(&self, from: Duration, to: Duration, state: State) {
        self.history().periods.push(Period { from, to, state });
    }

    pub fn servers(&self) -> Vec<Server> {
        self.servers.lock().expect("no client panics").clone()
    }

    pub fn set_servers(&self, servers: Vec<Server>) {
        *self.servers.lock().expect("no client panics") = servers;
    }

    /// From now on the clients of these nodes, and of no others, only read.
    pub fn hush(&self, nodes: &[NodeId]) {
        *self.hushed.lock().expect("no client panics") = nodes.to_vec();
    }

    fn may_write_on(&self, server: &Server) -> bool {
        !self.hushed.lock().expect("no client panics").contains(&server.id)
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no client panics")
    }

    fn any_server(&self, rng: &mut Rng) -> Server {
        rng.choice(self.servers()).expect("a cluster has a node")
    }

    fn record(&self, request: Request) {
        self.history().requests.push(request);
    }

    fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }
}
