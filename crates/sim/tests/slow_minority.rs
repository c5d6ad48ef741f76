//! The largest minority of plain members turns very slow at once, again and again, under the audit's kind of
//! load.

use fastrand::Rng;
use harbor_core::client::Failure;
use harbor_core::{NodeId, Time};
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, txn};
use std::collections::BTreeMap;
use std::time::Duration;

const STEP: Duration = Duration::from_millis(10);
const ACCOUNTS: u32 = 32;
/// What the audit allows.
const BEARABLE: Duration = Duration::from_secs(12);

#[test]
fn nobody_waits_long_when_a_minority_turns_very_slow_at_once() {
    for (nodes, cell_size, clients) in [(9, 9, 300), (15, 5, 600)] {
        for seed in 0..3 {
            let tally = Crowd::new(nodes, cell_size, clients, seed).endure(3);
            let limits_kept = tally.longest < BEARABLE && tally.longest_of_the_quick < BEARABLE * 3 / 4;
            assert!(limits_kept && tally.commits_of_the_slow > 50, "{nodes} nodes, seed {seed}: {tally:?}");
        }
    }
}

/// As Redis clients have none. The slow nodes' transactions then stay, and come back to the wait queues.
#[test]
fn with_no_deadlines_all_commit_and_the_quick_do_not_wait_long() {
    for (nodes, cell_size, clients) in [(9, 9, 300), (15, 5, 600)] {
        for seed in 0..3 {
            let tally = Crowd { deadline: None, ..Crowd::new(nodes, cell_size, clients, seed) }.endure(3);
            let limits_kept = tally.longest_of_the_quick.max(tally.longest_once_recovered) < BEARABLE * 3 / 4;
            assert!(limits_kept, "{nodes} nodes, seed {seed}: {tally:?}");
        }
    }
}

/// Clients that each look every step whether they have had their answer, and then ask again.
struct Crowd {
    story: Story,
    rng: Rng,
    /// Only this answers a client of a slow node before the link recovers. No other may miss it.
    deadline: Option<Duration>,
    clients: Vec<Option<Ticket>>,
    /// By slot.
    writes: Vec<u32>,
    /// `NEVER` for a node that is still slow.
    slow_until: BTreeMap<NodeId, Time>,
    tally: Tally,
}

#[derive(Debug, Default)]
struct Tally {
    longest: Duration,
    /// On nodes that were not slow at any time during the wait.
    longest_of_the_quick: Duration,
    /// On the others, from when the link recovered.
    longest_once_recovered: Duration,
    commits: usize,
    commits_of_the_slow: usize,
}

impl Crowd {
    fn new(nodes: usize, cell_size: usize, clients: usize, seed: u64) -> Crowd {
        let setup = Setup::new(nodes).spread(3, 1).with(|settings| settings.cell_size = Some(cell_size));
        Crowd {
            story: Story::with(Setup { thorough: false, ..setup }),
            rng: Rng::with_seed(seed),
            deadline: Some(BEARABLE * 3 / 4),
            clients: vec![None; clients],
            writes: vec![0; 10_000],
            slow_until: BTreeMap::new(),
            tally: Tally::default(),
        }
    }

    fn endure(mut self, episodes: usize) -> Tally {
        let mut faults = self.rng.fork();
        self.run_for(ms(500));
        for _ in 0..episodes {
            let mut victims = self.story.plain_members();
            faults.shuffle(&mut victims);
            victims.truncate(self.story.view().f());
            for &id in &victims {
                self.story.slow(id, ms(faults.u64(60..400)));
                self.slow_until.insert(id, Time::NEVER);
                self.run_for(ms(faults.u64(0..400)));
            }
            self.run_for(ms(faults.u64(6000..14_000)));
            for id in victims {
                self.story.slow(id, Duration::ZERO);
                self.slow_until.insert(id, self.story.now());
            }
            self.run_for(ms(faults.u64(0..1000)));
        }
        std::mem::take(&mut self.clients).into_iter().flatten().for_each(|ticket| self.take_answer(ticket));
        self.tally
    }

    fn run_for(&mut self, span: Duration) {
        let nodes = self.story.nodes();
        for _ in 0..span.div_duration_f32(STEP) as usize {
            for number in 0..self.clients.len() {
                match self.clients[number] {
                    Some(ticket) if self.story.outcome(ticket).is_none() => continue,
                    Some(ticket) => self.take_answer(ticket),
                    None => {}
                }
                let body = self.deadline.into_iter().fold(self.draw(), Txn::deadline_in);
                self.clients[number] = Some(self.story.submit(nodes[number % nodes.len()], body));
            }
            self.story.run_for(STEP);
        }
    }

    fn take_answer(&mut self, ticket: Ticket) {
        let (ended, tally) = (self.story.wait_for(ticket), &mut self.tally);
        let (wait, committed) = (ended.ended_at - ended.submitted_at, ended.outcome == Outcome::Committed);
        let slow_until = self.slow_until.get(&ended.node).copied();
        tally.longest = tally.longest.max(wait);
        tally.commits += usize::from(committed);
        tally.commits_of_the_slow += usize::from(committed && slow_until == Some(Time::NEVER));
        if slow_until.is_none_or(|until| until < ended.submitted_at) {
            tally.longest_of_the_quick = tally.longest_of_the_quick.max(wait);
        } else if let Some(until) = slow_until {
            tally.longest_once_recovered = tally.longest_once_recovered.max(ended.ended_at - until);
        }
        // A hub needs a round trip to learn that a link has recovered.
        let was_slow = slow_until.is_some_and(|until| ended.submitted_at - until < ms(1000));
        let is_late = ended.outcome == Outcome::Failed(Failure::DeadlineMissed)
            && self.deadline.is_some_and(|deadline| wait >= deadline);
        assert!(committed || (was_slow && is_late), "{:?} on {:?}", ended.outcome, ended.node);
    }

    fn draw(&mut self) -> Txn {
        let (mut body, kind) = (txn(), self.rng.u32(0..100));
        if kind < 2 {
            return (0..ACCOUNTS).fold(body, |body, account| body.read(&format!("account {account}")));
        }
        let reads = Vec::from_iter((0..self.rng.usize(1..=3)).map(|_| self.key(false)));
        for key in &reads {
            body = body.read(key);
        }
        match kind {
            // A `WATCH` turn holds its keys until what it has read is durable.
            2..8 => body = body.reveal(&reads[0]),
            8..12 => body = body.discover(),
            _ => {}
        }
        for _ in 0..self.rng.usize(usize::from(kind < 12)..=2) {
            body = body.add(&self.key(true), 1);
        }
        if self.rng.u32(0..10) == 0 {
            for amount in [-1, 1] {
                body = body.add(&format!("account {}", self.rng.u32(0..ACCOUNTS)), amount);
            }
        }
        body
    }

    /// A few slots are hot and some are warm. Each moves on to a fresh key every 48 writes.
    fn key(&mut self, to_write: bool) -> String {
        let slots = [0..3, 3..40, 3..40, 40..10_000][self.rng.usize(0..4)].clone();
        let slot = self.rng.usize(slots);
        self.writes[slot] += u32::from(to_write);
        format!("key {slot}.{}", self.writes[slot] / 48)
    }
}
