//! Clients that keep coming, on a cluster with no faults: nobody starves. The other random runs cannot show that, since
//! their traffic stops.
//!
//! Crowds of all kinds join in the first seconds. They go on until every transaction of that time has ended, however long
//! that takes. So a run in which nobody starves is short.

mod bound;
mod crowd;

use super::Passed;
use super::dice::Dice;
use crate::world::Standing;
use crate::{Ended, Outcome, Setup, Story, Ticket, Txn, World, ms, txn};
use crowd::{CLOSING_TIME, Crowd};
use fastrand::Rng;
use harbor_core::client::{Failure, MAX_RETRIES};
use harbor_core::{NodeId, Rare, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Crowds join, and links change their speed, for so long.
const OPENING: Duration = Duration::from_secs(4);
/// Whatever is submitted in this time must end while the clients still come.
const WATCHED: Duration = Duration::from_secs(6);
const LONGEST_ROUND: Duration = Duration::from_secs(20);

pub(super) struct Arrivals {
    setup: Setup,
    story: Story,
    crowds: Vec<Crowd>,
    slow: Vec<NodeId>,
    delay: Duration,
    /// When the slow nodes' links change, and to which delay. The latest is first.
    changes: Vec<(Time, Duration)>,
    due: BTreeSet<(Time, ClientId)>,
    open: BTreeMap<Ticket, ClientId>,
    oldest: Oldest,
    bound: Duration,
    submitted: u64,
    commits: u64,
    /// A crowd whose body was run again, though only a fault may cause that.
    run_again: Option<usize>,
}

/// Its crowd, and its number there.
type ClientId = (usize, usize);

/// A waiter's age counts from its last waking, which its caller does not see. So several may be the oldest.
#[derive(Default)]
struct Oldest {
    /// By then it was submitted or woken.
    awake_by: Time,
    /// How many may be as old, and when any of them last took a step.
    candidates: (usize, Time),
    /// When those figures last changed, and how many had committed by then.
    since: (Time, u64),
}

impl Arrivals {
    pub fn new(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Arrivals {
        let rng = &mut Rng::with_seed(crate::object_id(seed).0);
        let mut setup = cluster(rng).seed(seed);
        adjust(&mut setup);
        let story = Story::with(setup.clone());
        let (start, nodes) = (story.now(), story.nodes());
        let mut plain = story.plain_members();
        plain.retain(|&node| Some(node) != story.leader());
        let count = if rng.one_in(3) { rng.usize(1..=nodes.len()).min((nodes.len() - 1) / 2) } else { 0 };
        let (slow, delay) = (rng.some(&plain, count), rng.span(ms(20)..=ms(160)));
        // They stay slow, or recover, or do so by turns.
        let mut times =
            Vec::from_iter((0..rng.pick(&[0, 0, 1, 2, 3])).map(|_| start + rng.span(ms(500)..=OPENING)));
        times.push(start);
        times.sort_unstable();
        let changes = Vec::from_iter(times.into_iter().zip([delay, Duration::ZERO].into_iter().cycle()));
        let quick = Vec::from_iter(nodes.iter().copied().filter(|node| !slow.contains(node)));
        let hot = rng.pick(&[1, 1, 2, 3]);
        let longest = ms(rng.pick(&[2, 3, 5, 5, 10, 10, 30, 100, 400, 4000]));
        let (mut crowds, mut due) = (Vec::new(), BTreeSet::new());
        for number in 0..rng.usize(1..=4) {
            let among = if !slow.is_empty() && (number == 0 || rng.one_in(4)) { &slow } else { &quick };
            let count = rng.pick(&[1, 1, 2, among.len()]);
            crowds.push(Crowd::draw(number, &setup, rng.some(among, count), hot, longest, rng));
        }
        if rng.one_in(12) {
            crowds[0].clients = rng.usize(1500..=6000);
        }
        // It takes a thousand requests to fill a hub's places. Beside other crowds, so many would make a round too long.
        if seed % 500 >= 400 {
            crowds.truncate(1);
            crowds[0].make_storm(rng);
        }
        let first_bystander = crowds.len();
        for number in first_bystander..first_bystander * 3 {
            crowds.push(crowds[number % first_bystander].bystander(number, &setup, rng.pick(&nodes), rng));
        }
        // The longer its turns, the fewer clients a run has. Otherwise the bound would be hours.
        let longest_round =
            LONGEST_ROUND * if crowds.iter().any(|crowd| crowd.clients >= 1000) { 3 } else { 1 };
        while bound::round(&setup, &crowds, &slow, delay) > longest_round
            && let Some(largest) =
                crowds.iter_mut().max_by_key(|crowd| crowd.clients).filter(|crowd| crowd.clients > 3)
        {
            largest.clients = largest.clients * 3 / 4;
        }
        for (number, crowd) in crowds.iter().enumerate() {
            let part = if number < first_bystander { rng.f64() * rng.f64() } else { 1.0 };
            let from = start + OPENING.mul_f64(part);
            let spread = if rng.bool() { crowd.gap().min(ms(1000)) } else { Duration::ZERO };
            due.extend((0..crowd.clients).map(|client| (from + spread.mul_f64(rng.f64()), (number, client))));
        }
        Arrivals {
            bound: bound::longest_wait(&setup, &crowds, &slow, delay),
            setup,
            story,
            crowds,
            slow,
            delay,
            changes: changes.into_iter().rev().collect(),
            due,
            open: BTreeMap::new(),
            oldest: Oldest::default(),
            submitted: 0,
            commits: 0,
            run_again: None,
        }
    }

    pub fn run(&mut self) -> Passed {
        let (view, watched_until) = (self.story.view().id, self.story.now() + WATCHED);
        while self.oldest.awake_by <= watched_until {
            self.submit_due();
            self.step();
        }
        self.story.submit(NodeId(0), txn().set(CLOSING_TIME, 1));
        while !self.open.is_empty() {
            self.step();
        }
        let counters = self.story.counters();
        // A link that turns slow all at once looks like a pause.
        let had_fault = counters.fencings > 0 || self.story.view().id != view;
        assert!(
            had_fault || self.run_again.is_none(),
            "a declared body of crowd {:?} was run again",
            self.run_again
        );
        Passed {
            nodes: self.story.nodes().len(),
            simulated: Duration::from_micros(self.story.now().0),
            transactions: self.submitted,
            views: self.story.view().id.0,
            fingerprint: self.story.fingerprint(),
            faults: BTreeMap::new(),
            rare: counters.rare.into_iter().collect(),
        }
    }

    pub fn describe(&self) -> String {
        let Arrivals { setup, slow, delay, .. } = self;
        let crowds: String = self.crowds.iter().map(|crowd| format!("\n{crowd:?}")).collect();
        format!(
            "at {:?}, with {} threads, {:?}, and {slow:?} slowed by {delay:?}{crowds}\n{}",
            self.story.now(),
            setup.threads,
            setup.settings.limits,
            self.story.describe()
        )
    }

    fn submit_due(&mut self) {
        let now = self.story.now();
        while let Some((_, delay)) = self.changes.pop_if(|change| change.0 <= now) {
            self.slow.iter().for_each(|&node| self.story.slow(node, delay));
        }
        while let Some(&(_, client)) = self.due.first().filter(|due| due.0 <= now) {
            self.due.pop_first();
            self.submitted += 1;
            let body = self.crowds[client.0].transaction(client.1, self.submitted, now);
            let node = self.node_of(client);
            let ticket = self.story.submit(node, body);
            self.open.insert(ticket, client);
        }
    }

    fn step(&mut self) {
        let world: &mut World<Txn> = &mut self.story;
        world.run_for(ms(1));
        world.take_ended().into_iter().for_each(|ended| self.judge(&ended));
        if (self.story.now().0 / 1000).is_multiple_of(100) {
            self.look_at_oldest();
        }
    }

    fn judge(&mut self, ended: &Ended<Txn>) {
        let Some(client) = self.open.remove(&ended.ticket) else { return };
        let (number, crowd) = (client.0, &self.crowds[client.0]);
        let is_late = crowd.deadline.is_some_and(|span| ended.ended_at >= ended.submitted_at + span);
        match ended.outcome {
            Outcome::Committed => self.commits += 1,
            Outcome::Failed(Failure::DeadlineMissed) if is_late => {}
            outcome => panic!("a transaction was turned away: one of crowd {number} got {outcome:?}"),
        }
        check_retries(number, ended.most_runs_in_a_row.saturating_sub(1).max(ended.trace.retries.into()));
        let lacks_memory = || self.story.reached(Rare::RunDroppedToSaveMemory) > 0;
        if ended.runs > 1 && crowd.runs_once(&self.setup, lacks_memory()) {
            self.run_again = Some(number);
        }
        self.due.insert((ended.submitted_at + crowd.gap(), client));
    }

    fn look_at_oldest(&mut self) {
        let now = self.story.now();
        let with_client = |txn: Standing| Some((txn, *self.open.get(&txn.ticket)?));
        let open = Vec::from_iter(self.story.progress().filter_map(with_client));
        open.iter()
            .for_each(|(txn, client)| check_retries(client.0, txn.most_runs_in_a_row.saturating_sub(1)));
        let awake_by = |&(txn, client): &(Standing, ClientId)| {
            txn.waited_at.map_or(txn.submitted_at, |at| at + self.crowds[client.0].longest_sleep())
        };
        let Some(&(txn, client)) = open.iter().min_by_key(|open| (awake_by(open), open.0.ticket)) else {
            self.oldest.awake_by = now;
            return;
        };
        let awake_by = awake_by(&(txn, client)).min(now);
        let as_old = open.iter().filter(|(txn, _)| txn.waited_at.unwrap_or(txn.submitted_at) <= awake_by);
        let candidates =
            as_old.fold((0, Time(0)), |(count, last), (txn, _)| (count + 1, last.max(txn.stepped_at)));
        if (awake_by, candidates) != (self.oldest.awake_by, self.oldest.candidates) {
            self.oldest = Oldest { awake_by, candidates, since: (now, self.commits) };
        }
        let (waited, others) = (now - self.oldest.since.0, self.commits - self.oldest.since.1);
        let (node, ticket) = (self.node_of(client), txn.ticket);
        assert!(
            waited <= self.bound,
            "a transaction is overtaken without bound, or never answered: {ticket:?}, of crowd {} on node {node}, is the \
             oldest. It has had no step for {waited:?}, in which {others} others have committed",
            client.0
        );
    }

    fn node_of(&self, (crowd, client): ClientId) -> NodeId {
        let nodes = &self.crowds[crowd].nodes;
        // Those of one node have different berths.
        nodes[client / 7 % nodes.len()]
    }
}

fn check_retries(crowd: usize, retries: u32) {
    assert!(retries <= MAX_RETRIES.into(), "too many retries: one of crowd {crowd} has had {retries}");
}

/// Small limits let a few clients overload it, and long epochs make it cheap to run.
fn cluster(rng: &mut Rng) -> Setup {
    let nodes = rng.pick(&[1, 3, 3, 5, 5, 7, 9, 12]);
    let mut setup = Setup::new(nodes).spread(rng.usize(1..=3), 1);
    setup.thorough = false;
    setup.threads = rng.pick(&[1, 4, setup.threads, setup.threads]);
    setup.loop_time = rng.span(Duration::from_micros(100)..=ms(1));
    let settings = &mut setup.settings;
    let epoch = ms(rng.pick(&[5, 10, 20]));
    (settings.timing.epoch_interval, settings.timing.longest_epoch_interval) = (epoch, epoch);
    settings.cell_size = rng.bool().then(|| rng.usize(2..=5));
    settings.cache = !rng.one_in(6);
    settings.handoff = !rng.one_in(6);
    // Reservations leave little work for the priority token.
    settings.reservations = !rng.one_in(8);
    let limits = &mut settings.limits;
    limits.open_txns = rng.pick(&[16, 64, 256, limits.open_txns, limits.open_txns]);
    limits.window = rng.pick(&[1, 2, 8, limits.window]);
    limits.window_bytes = rng.pick(&[1 << 16, 1 << 18, limits.window_bytes]);
    limits.window_objects = rng.pick(&[16, 1024, 8192]);
    setup
}
