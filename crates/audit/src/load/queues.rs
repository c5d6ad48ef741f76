//! Queues whose poppers wait. One client pushes to each, and then nothing more until it is empty, so that no
//! later push can hide a lost wake-up. Nor can a timeout, since on most queues the pops have none.
//! On some, a popper takes one item of each push, so that it cannot hide that another was left asleep.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use super::Load;
use super::client::Client;
use super::codec::command;
use super::resp::{Command, Reply};
use crate::history::{Call, QueueCall, QueueOp, Way};

/// The longest rest after a push, for each queue in turn. The longest leaves its poppers idle through whole faults.
const RESTS_MS: [u64; 5] = [20, 20_000, 300, 2000, 100];
/// So many items, of so many bytes, make a queue split.
const BURST: u32 = 60;
const ITEM_BYTES: usize = 600;
/// Beyond those of `--queues`, and a list's.
const FIRST_PRIVATE: usize = 1_000_000;
const POLL: Duration = Duration::from_millis(20);

pub struct Queue {
    number: usize,
    /// Those that have not yet finished.
    poppers: AtomicUsize,
    demands_met: AtomicU32,
    /// The pusher has seen all items below this gone.
    gone: AtomicU32,
}

impl Queue {
    pub fn new(number: usize) -> Self {
        Queue {
            number,
            poppers: AtomicUsize::new([3, 1, 3, 2, 1, 1, 2][number % 7]),
            demands_met: AtomicU32::new(0),
            gone: AtomicU32::new(0),
        }
    }

    /// A list that only one client uses.
    pub fn private(client: usize) -> Self {
        Queue::new(FIRST_PRIVATE + 4 * client)
    }

    /// Pushes an item, and takes it. The checker tells if somebody else did. False if the push is in doubt.
    pub fn pass_through(&self, client: &mut Client, item: u32) -> bool {
        let pushed = self.push(client, item..item + 1);
        sleep(POLL);
        self.pop(client, Some(POLL), true);
        pushed
    }

    pub fn poppers(&self) -> usize {
        self.poppers.load(Relaxed)
    }

    pub fn has_met(&self, demand: u32) -> bool {
        self.demands_met.load(Relaxed) >= demand
    }

    fn is_sorted_set(&self) -> bool {
        self.number % 4 == 3
    }

    fn has_timeouts(&self) -> bool {
        matches!(self.number % 6, 3 | 4)
    }

    fn gives_one_to_each(&self) -> bool {
        self.number % 4 == 2
    }

    pub fn pop_all(&self, mut client: Client) {
        while !client.load.is_stopping() {
            let timeout = self.has_timeouts().then(|| Duration::from_millis(1 << client.rng.u32(0..10)));
            let token = client.rng.bool();
            let taken = self.pop(&mut client, timeout, token).filter(|_| self.gives_one_to_each());
            while taken.is_some_and(|item| item >= self.gone.load(Relaxed)) && !client.load.is_stopping() {
                sleep(POLL);
            }
        }
        self.poppers.fetch_sub(1, Relaxed);
    }

    pub fn push_all(&self, mut client: Client) {
        let load = client.load;
        let mut next = 0;
        // In the end, only an item releases a popper.
        while self.poppers() > 0 {
            let demand = load.demands.load(Relaxed);
            let count = match client.rng.u32(0..30) {
                _ if self.gives_one_to_each() => client.rng.u32(1..=self.poppers().max(1) as u32),
                0 => BURST,
                1..10 => client.rng.u32(2..=3),
                _ => 1,
            };
            if !self.push(&mut client, next..next + count) {
                return;
            }
            next += count;
            let rested = load.now() + Duration::from_millis(client.rng.u64(..RESTS_MS[self.number % 5]));
            sleep(POLL);
            while self.poppers() > 0 && !self.is_empty(&mut client) {
                sleep(5 * POLL);
            }
            self.gone.store(next, Relaxed);
            self.demands_met.store(demand, Relaxed);
            while load.now() < rested && load.demands.load(Relaxed) == demand && !load.is_stopping() {
                sleep(POLL);
            }
        }
        while self.pop(&mut client, Some(POLL), true).is_some() {}
    }

    fn push(&self, client: &mut Client, items: Range<u32>) -> bool {
        let mut push = command(if self.is_sorted_set() { "ZADD" } else { "RPUSH" }, [self.key(client.load)]);
        for item in items.clone() {
            push.extend(self.is_sorted_set().then(|| item.to_string()));
            push.push(self.item(item));
        }
        let Some((call, _)) = client.call(Way::Collection, true, &[push]) else { return false };
        self.record(client, call, QueueOp::Push(items));
        !call.in_doubt
    }

    fn pop(&self, client: &mut Client, timeout: Option<Duration>, token: bool) -> Option<u32> {
        let pop = self.pop_command(client, timeout);
        let (call, reply) = client.call(Way::BlockingPop, token, &[pop])?;
        let texts = reply.as_ref().and_then(Reply::texts).unwrap_or_default();
        // One that is garbled counts as one that nobody pushed.
        let item =
            (!texts.is_empty()).then(|| texts.iter().find_map(|t| self.number_of(t)).unwrap_or(u32::MAX));
        self.record(client, call, QueueOp::Pop { timeout, item });
        item
    }

    fn pop_command(&self, client: &mut Client, timeout: Option<Duration>) -> Command {
        let (key, seconds) = (self.key(client.load), timeout.unwrap_or_default().as_secs_f64());
        let line = match (self.is_sorted_set(), client.rng.u32(0..4)) {
            (true, 0) => format!("BZMPOP {seconds} 2 {key}:none {key} MIN"),
            (true, _) => format!("BZPOPMIN {key} {seconds}"),
            (false, 0) => format!("BLMPOP {seconds} 2 {key}:none {key} LEFT"),
            (false, 1) => format!("BLMOVE {key} {key}:done LEFT RIGHT {seconds}"),
            (false, _) => format!("BLPOP {key} {seconds}"),
        };
        line.split(' ').map(String::from).collect()
    }

    fn is_empty(&self, client: &mut Client) -> bool {
        let exists = [command("EXISTS", [self.key(client.load)])];
        match client.call(Way::Collection, false, &exists) {
            Some((call, Some(Reply::Text(count)))) if count == "0" => {
                self.record(client, call, QueueOp::FindEmpty);
                true
            }
            _ => false,
        }
    }

    fn record(&self, client: &Client, call: Call, op: QueueOp) {
        client.load.history().queue_calls.push(QueueCall { call, queue: self.number, op });
    }

    pub fn key(&self, load: &Load) -> String {
        format!("{}:queue:{}", load.codec.prefix, self.number)
    }

    fn item(&self, number: u32) -> String {
        format!("{:.<ITEM_BYTES$}", format!("{number}/{}", self.number))
    }

    fn number_of(&self, text: &str) -> Option<u32> {
        text.split_once('/')?.0.parse().ok().filter(|&number| self.item(number) == text)
    }
}
