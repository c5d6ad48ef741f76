//! An application's use of Redis: pipelines and `WATCH` loops on a few keys, through any node.

mod collections;
mod databases;

use super::connection::{RedisConnection, Reply};
use super::history::{History, Moment, Operation};
use super::model::{Command, Key, KeyType, Number};
use super::runtime::Handle;
use crate::ms;
use crate::random::dice::Dice;
use databases::Layout;
use fastrand::Rng;
use futures_lite::future::or;
use harbor_core::NodeId;
use harbor_core::client::MAX_RETRIES;
use harbor_core::settings::Timing;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// The keys beyond the hot ones are used now and then, so that a turn meets keys that it does not hold.
const KEYS: Key = 12;

pub(super) struct Client {
    rng: Rng,
    habits: Habits,
    /// A list that no other client uses.
    own_key: Key,
    runtime: Handle,
    orders: Rc<RefCell<Orders>>,
    history: Rc<RefCell<History>>,
    connection: Option<RedisConnection>,
    timeout: Option<Duration>,
}

/// What all clients of one run have in common.
#[derive(Clone, Copy)]
pub(super) struct Habits {
    /// How many nodes they use.
    pub spread: usize,
    /// From 0 they are strings. From further on they are lists, sets and sorted sets.
    first_key: Key,
    hot_keys: Key,
    layout: Layout,
    /// Of ten actions, how many are `WATCH` loops. Of ten attempts, how many dawdle until their turn is lost.
    loops: u32,
    dawdling: u32,
    expires: bool,
    times_out: bool,
    /// Whether attempts also write before their `MULTI`.
    writes_early: bool,
    turn_deadline: Duration,
    suspect_after: Duration,
}

#[derive(Default)]
pub(super) struct Orders {
    pub actions: u32,
    pub loops_are_bounded: bool,
    /// How many blocks have been sent, and to which node the last.
    pub blocks_sent: (u64, Option<NodeId>),
}

/// One command, or a block.
#[derive(Clone)]
struct RedisJob {
    commands: Vec<Command>,
    /// A block echoes its number, so that a reply that is repeated for a token says which block it is of.
    block: Option<Number>,
    token: Option<Number>,
    watched: Vec<Key>,
    sent: Moment,
}

impl Habits {
    pub fn draw(timing: &Timing, seed: u64, rng: &mut Rng) -> Habits {
        let uses_collections = super::has_redis_collections(seed);
        Habits {
            spread: rng.pick(&[2, 4, 8]),
            first_key: if uses_collections { collections::FIRST_KEY + rng.u8(..3) } else { 0 },
            hot_keys: rng.pick(&[1, 1, 2, 4]),
            layout: Layout::of(seed, uses_collections),
            loops: rng.pick(&[2, 5, 8]),
            dawdling: rng.pick(&[0, 2, 6]),
            expires: rng.one_in(3),
            times_out: rng.one_in(4),
            writes_early: !uses_collections && seed % 3 == 2,
            turn_deadline: timing.turn_deadline,
            suspect_after: timing.suspect_after,
        }
    }
}

/// Of the client with this number.
pub fn own_key(client: usize) -> Key {
    collections::FIRST_OWN_KEY + 3 * client as Key
}

impl Client {
    pub fn new(
        rng: Rng,
        habits: Habits,
        own_key: Key,
        runtime: Handle,
        orders: Rc<RefCell<Orders>>,
        history: Rc<RefCell<History>>,
    ) -> Client {
        Client { rng, habits, own_key, runtime, orders, history, connection: None, timeout: None }
    }

    /// Runs actions until none is left.
    pub async fn work(&mut self) {
        while self.orders.borrow().actions > 0 {
            self.orders.borrow_mut().actions -= 1;
            let is_impatient = self.habits.times_out && self.rng.bool();
            self.timeout = is_impatient.then(|| self.rng.span(ms(1)..=self.habits.suspect_after));
            self.connection.take_if(|_| self.rng.one_in(10));
            if self.uses_collections() && self.rng.one_in(6) {
                if self.rng.one_in(3) { self.abandon_pop().await } else { self.hand_over().await }
            } else if self.rng.u32(..10) < self.habits.loops {
                self.watch_loop().await;
            } else {
                let jobs = self.draw_pipeline();
                self.run_pipeline(jobs).await;
            }
        }
    }

    pub async fn read_everything(&mut self, clients: usize) {
        let keys = if self.uses_collections() { collections::FIRST_KEY..own_key(clients) } else { 0..KEYS };
        let census = self.job(keys.clone().map(Command::Get).collect(), true, true);
        self.run_pipeline(vec![census]).await;
        if self.uses_collections() {
            self.delete_everything(keys).await;
        }
    }

    fn uses_collections(&self) -> bool {
        self.habits.first_key > 0
    }

    /// A job with a token is sent again until it is answered, and sometimes once more.
    async fn run_pipeline(&mut self, jobs: Vec<RedisJob>) {
        let replies = self.send(&jobs).await;
        self.enter_all(&jobs, &replies);
        for (job, mut reply) in jobs.iter().zip(replies).filter(|(job, _)| job.token.is_some()) {
            while reply.is_refusal() {
                self.reached("redis: a token is sent again");
                self.back_off().await;
                reply = self.send_one(job).await;
                self.enter(job, &reply, None);
            }
            if self.rng.one_in(8) {
                self.connection = None;
                let again = self.send_one(job).await;
                assert!(again.is_refusal() || again == reply, "a token got {reply:?}, and then {again:?}");
            }
        }
    }

    async fn watch_loop(&mut self) {
        let is_bounded = self.orders.borrow().loops_are_bounded && self.rng.bool();
        if is_bounded {
            // A connection that has dawdled may be barred from turns.
            (self.connection, self.timeout) = (None, None);
        }
        let mut watched = vec![self.hot_key(), self.hot_key()];
        watched.truncate(self.rng.usize(1..=2));
        watched.dedup();
        let token = self.wants_token().then(|| self.fresh_number());
        let (mut in_doubt, mut failures) = (Vec::<RedisJob>::new(), 0);
        loop {
            let attempt = self.fresh_number();
            if !self.watch_and_read(attempt, &watched, !is_bounded && failures < 4).await {
                self.back_off().await;
                continue;
            }
            if token.is_none() && self.rng.one_in(20) {
                self.ask(vec!["UNWATCH".into()]).await;
                return;
            }
            let mut commands = vec![self.write(watched[0], token.is_some())];
            commands.retain(|_| !self.rng.one_in(4));
            commands.extend((0..self.rng.u8(..=1)).map(|_| self.any_command(token.is_some())));
            let watched = watched.clone();
            let exec = RedisJob { commands, block: Some(attempt), token, watched, sent: self.moment() };
            match self.exec(&exec, &mut in_doubt).await {
                Reply::Nil => failures += 1,
                Reply::Text(error) => return assert!(!is_bounded, "a prompt loop got {error}"),
                Reply::Unknown if token.is_none() => return self.connection = None,
                Reply::TryAgain | Reply::Unknown => self.back_off().await,
                _ => return,
            }
            self.reached("redis: a WATCH loop tries again");
            assert!(
                !is_bounded || failures <= MAX_RETRIES,
                "a WATCH loop failed {failures} times, with no fault"
            );
        }
    }

    /// Returns whether to go on to the `EXEC`. A careless client does even after a read or a write was refused.
    async fn watch_and_read(&mut self, attempt: Number, keys: &[Key], may_dawdle: bool) -> bool {
        let watch = self.job(keys.iter().map(|&key| Command::Watch(key, attempt)).collect(), false, false);
        let mut reads = keys.to_vec();
        reads.extend((0..self.rng.u8(..=1)).map(|_| self.any_key()));
        let (began, mut jobs) = (self.runtime.now(), vec![watch]);
        for key in reads {
            if !self.rng.one_in(4) && !self.send_within_attempt(&std::mem::take(&mut jobs)).await {
                return false;
            }
            jobs.push(self.job(vec![Command::Get(key)], false, false));
        }
        while self.habits.writes_early && !self.rng.one_in(3) {
            let (key, value) = (self.any_key(), self.fresh_number());
            // A loop that writes what it watches must fail.
            if may_dawdle || !keys.contains(&key) {
                jobs.push(self.job(vec![Command::Set(key, value)], false, false));
            }
        }
        let goes_on = self.send_within_attempt(&jobs).await;
        // What was read across a fault is the most worth checking, once others have had time to get in.
        let met_a_fault = self.runtime.now() - began > self.habits.suspect_after / 2;
        if may_dawdle && (met_a_fault || self.rng.u32(..10) < self.habits.dawdling) {
            let deadline = self.habits.turn_deadline;
            let long_gone = self.runtime.sleep(self.rng.span(2 * deadline..=8 * deadline));
            // An `EXEC` that crosses the news of its revocation is handed off to the next in the wait queue,
            // and yet not accepted.
            match self.connection.as_ref().filter(|_| !met_a_fault && !self.rng.one_in(3)) {
                Some(connection) => or(long_gone, self.runtime.next_revocation(connection.server.node)).await,
                None => long_gone.await,
            }
        }
        goes_on
    }

    async fn send_within_attempt(&mut self, jobs: &[RedisJob]) -> bool {
        let replies = self.send(jobs).await;
        self.enter_all(jobs, &replies);
        if replies.iter().any(Reply::is_refusal) && self.rng.one_in(4) {
            // It gives up, and its pool lends the connection to others.
            self.ask(vec!["UNWATCH".into()]).await;
            for _ in 0..2 {
                let replies = self.ask(vec!["MULTI".into(), "EXEC".into()]).await;
                assert!(replies.last() != Some(&Reply::Nil), "a block that watched nothing has failed");
            }
            return false;
        }
        self.connection.is_some() && (!replies.iter().any(Reply::is_refusal) || self.rng.bool())
    }

    /// After a refusal it may send just the block again, as long as it has the connection that watches.
    async fn exec(&mut self, exec: &RedisJob, in_doubt: &mut Vec<RedisJob>) -> Reply {
        loop {
            let reply = self.send_one(exec).await;
            let echoes = |job: &&RedisJob| job.is_echoed_by(&reply);
            if let Some(earlier) = in_doubt.iter().find(echoes) {
                self.reached("redis: a token tells that an EXEC in doubt was applied");
                self.enter(earlier, &reply, None);
            } else {
                self.enter(exec, &reply, None);
            }
            in_doubt.extend((reply == Reply::Unknown).then(|| exec.clone()));
            let may_repeat = reply == Reply::TryAgain || reply == Reply::Unknown && exec.token.is_some();
            if !may_repeat || self.connection.is_none() || self.rng.one_in(4) {
                return reply;
            }
            self.reached("redis: an EXEC is sent again without its WATCH");
            self.runtime.sleep(self.rng.span(ms(5)..=2 * self.habits.suspect_after)).await;
        }
    }

    async fn back_off(&mut self) {
        (self.connection, self.timeout) = (None, self.timeout.map(|timeout| timeout.saturating_mul(2)));
        self.runtime.sleep(self.rng.span(ms(5)..=self.habits.suspect_after)).await;
    }
}

/// Sending, and keeping the history.
impl Client {
    async fn send_one(&mut self, job: &RedisJob) -> Reply {
        self.send(std::slice::from_ref(job)).await.remove(0)
    }

    /// Returns the last reply of each job.
    async fn send(&mut self, jobs: &[RedisJob]) -> Vec<Reply> {
        let lines: Vec<Vec<String>> = jobs.iter().map(RedisJob::lines).collect();
        let mut replies = self.ask(lines.concat()).await.into_iter();
        let last =
            Vec::from_iter(lines.iter().map(|lines| replies.nth(lines.len() - 1).unwrap_or(Reply::Unknown)));
        let mut from_refusal = last.iter().skip_while(|reply| !reply.is_refusal());
        assert!(from_refusal.all(Reply::is_refusal), "a request ran behind a refusal: {last:?}");
        last
    }

    /// No replies, if the connection breaks.
    async fn ask(&mut self, lines: Vec<String>) -> Vec<Reply> {
        let connect = || self.runtime.any_server(&mut self.rng).map(RedisConnection::new);
        let Some(connection) = self.connection.take().or_else(connect) else {
            self.runtime.sleep(ms(20)).await;
            return Vec::new();
        };
        let node = connection.server.node;
        if lines.last().is_some_and(|line| line == "EXEC") {
            let sent = &mut self.orders.borrow_mut().blocks_sent;
            *sent = (sent.0 + 1, Some(node));
        }
        let selected = self.habits.layout.select(&lines);
        let lines = &selected.lines;
        self.history.borrow().say(self.runtime.now(), format_args!("n{node} <- {lines:?}"));
        let (connection, replies) = connection.ask(&self.runtime, lines, self.timeout).await.unzip();
        self.history.borrow().say(self.runtime.now(), format_args!("n{node} {lines:?} -> {replies:?}"));
        self.connection = connection.filter(|connection| !connection.has_ended);
        replies.map_or_else(Vec::new, |replies| selected.own_replies(&replies))
    }

    fn enter_all(&mut self, jobs: &[RedisJob], replies: &[Reply]) {
        let entered = jobs.iter().zip(replies);
        entered.fold(None, |after, (job, reply)| self.enter(job, reply, after).or(after));
    }

    /// Returns its index in the history, if it was answered.
    fn enter(&mut self, job: &RedisJob, reply: &Reply, after: Option<usize>) -> Option<usize> {
        let replies = match reply {
            Reply::Unknown if job.token.is_none() => None,
            Reply::Unknown | Reply::TryAgain => return None,
            Reply::Nil | Reply::Text(_) if job.block.is_some() && !job.watched.is_empty() => return None,
            Reply::Array(replies) if job.is_echoed_by(reply) => Some(replies[..job.commands.len()].to_vec()),
            _ if job.block.is_some() => panic!("{:?} got {reply:?}", job.lines()),
            reply => Some(vec![reply.clone(); job.commands.len()]),
        };
        let condense =
            |replies| job.commands.iter().zip(replies).map(|(command, reply)| command.condense(reply));
        let replies = replies.map(|replies: Vec<Reply>| condense(replies).collect::<Vec<_>>());
        let guard =
            job.block.filter(|_| !job.watched.is_empty()).map(|attempt| (attempt, job.watched.clone()));
        let (is_answered, commands, answered) = (replies.is_some(), job.commands.clone(), self.moment());
        let operation = Operation { commands, guard, sent: job.sent, answered, replies, after };
        Some(self.history.borrow_mut().add(operation)).filter(|_| is_answered)
    }

    fn moment(&self) -> Moment {
        self.history.borrow_mut().moment(self.runtime.now())
    }

    fn fresh_number(&self) -> Number {
        self.history.borrow_mut().fresh_number()
    }

    fn reached(&self, case: &'static str) {
        self.history.borrow_mut().reached(case);
    }
}

/// Drawing what to send.
impl Client {
    fn draw_pipeline(&mut self) -> Vec<RedisJob> {
        if !self.uses_collections() && self.rng.one_in(4) {
            let key = self.hot_key();
            let lock = Command::SetIfMissing(key, self.fresh_number());
            return vec![
                self.job(vec![lock], false, false),
                self.job(vec![Command::Delete(key)], false, true),
            ];
        }
        let jobs = (0..self.rng.scale(1..=4)).map(|_| {
            let (is_block, has_token) = (self.rng.one_in(3), self.wants_token());
            let count = if is_block { self.rng.u8(1..=3) } else { 1 };
            let commands = (0..count).map(|_| self.any_command(has_token)).collect();
            self.job(commands, is_block, has_token)
        });
        jobs.collect()
    }

    fn job(&self, commands: Vec<Command>, is_block: bool, has_token: bool) -> RedisJob {
        let [block, token] = [is_block, has_token].map(|wanted| wanted.then(|| self.fresh_number()));
        RedisJob { commands, block, token, watched: Vec::new(), sent: self.moment() }
    }

    fn any_command(&mut self, has_token: bool) -> Command {
        let key = self.any_key();
        if self.rng.one_in(3) { Command::Get(key) } else { self.write(key, has_token) }
    }

    /// Without a token, nobody could tell whether a key's removal in doubt had happened.
    fn write(&mut self, key: Key, has_token: bool) -> Command {
        if KeyType::of(key) != KeyType::String {
            return self.change_collection(key);
        }
        let value = self.fresh_number();
        let command = match self.rng.u32(..8) {
            0..3 => Command::Delete(key),
            3 | 4 if self.habits.expires => Command::SetExpiring(key, value, ms(self.rng.scale(1..=300))),
            3 | 5 => Command::Append(key, value),
            6 => Command::SetIfMissing(key, value),
            _ => Command::Set(key, value),
        };
        if command.may_remove() && !has_token { Command::Append(key, value) } else { command }
    }

    /// Nobody could tell what a pop in doubt had taken. And a push in doubt may stay unseen for so long that the search
    /// for an order takes minutes.
    fn wants_token(&mut self) -> bool {
        self.uses_collections() || self.rng.bool()
    }

    fn hot_key(&mut self) -> Key {
        self.habits.first_key + self.rng.u8(..self.habits.hot_keys)
    }

    fn any_key(&mut self) -> Key {
        if self.rng.one_in(5) { self.habits.first_key + self.rng.u8(..KEYS) } else { self.hot_key() }
    }
}

impl RedisJob {
    fn lines(&self) -> Vec<String> {
        let once = self.token.map(|token| format!("ONCE {token} "));
        match (self.block, &self.commands[..]) {
            (Some(number), commands) => {
                let commands = commands.iter().map(Command::to_string).chain(once);
                ["MULTI".into()]
                    .into_iter()
                    .chain(commands)
                    .chain([format!("ECHO {number}"), "EXEC".into()])
                    .collect()
            }
            (None, [first, others @ ..]) => {
                let more_keys = others.iter().map(|watch| format!(" k{}", watch.key()));
                vec![format!("{}{first}{}", once.unwrap_or_default(), String::from_iter(more_keys))]
            }
            (None, []) => unreachable!("only a block may be empty"),
        }
    }

    fn is_echoed_by(&self, reply: &Reply) -> bool {
        let echo = self.block.map(|number| Reply::Text(number.to_string()));
        matches!(reply, Reply::Array(replies) if echo.is_some() && replies.last() == echo.as_ref())
    }
}
