//! One client: it sends a transaction at a time, and records each request with its answer.

use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;

use super::codec::{interpret, trace};
use super::resp::{Command, Connection, Reply};
use super::{Load, Server};
use crate::history::{Answer, Call, Request, Txn, WatchLoop, Way};

/// From `docs/redis.md`. An attempt that takes less from end to end cannot have overrun its turn.
const TURN_DEADLINE: Duration = Duration::from_millis(200);
const BACK_OFF: Duration = Duration::from_millis(30);

/// Between two large, wide or long transactions of one client, at most.
const REST_MS: u64 = 2000;

/// What a client sends.
#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    Mixed,
    Chasing,
    Locking,
    Large,
    Library,
    /// As `Library`, but to guests.
    Guest,
    Wide,
    LongScripts,
    LongBodies,
}

pub struct Client<'a> {
    pub load: &'a Load,
    server: Server,
    connection: Option<Connection>,
    connected: Duration,
    habit: Habit,
    pub rng: Rng,
}

impl<'a> Client<'a> {
    pub fn new(load: &'a Load, server: Server, rng: Rng) -> Self {
        Client { load, server, connection: None, connected: Duration::ZERO, habit: Habit::Mixed, rng }
    }

    pub fn work(mut self, habit: Habit) {
        self.habit = habit;
        while !self.load.is_stopping() {
            let (txn, acknowledged) = self.transact();
            if !acknowledged {
                sleep(BACK_OFF);
            } else if txn.locks {
                self.unlock();
            } else if txn.large || txn.wide || txn.dawdle_ms > 0 {
                sleep(Duration::from_millis(self.rng.u64(..REST_MS)));
            }
            // Mostly stay, even with a node in trouble: that is where wrong answers would come from.
            if self.rng.u32(0..if acknowledged { 500 } else { 8 }) == 0 {
                self.move_on();
            }
        }
    }

    /// Draws a transaction, and sees it through. Tells whether it was acknowledged.
    pub fn transact(&mut self) -> (Txn, bool) {
        let mix = &self.load.mix;
        let txn = match self.habit {
            Habit::Mixed => mix.any(self.server.id, &mut self.rng),
            Habit::Chasing => mix.chase(&mut self.rng),
            Habit::Locking => mix.locking(&mut self.rng),
            Habit::Large => mix.large(&mut self.rng),
            Habit::Library | Habit::Guest => mix.library(self.server.id, &mut self.rng),
            Habit::Wide => mix.wide(&mut self.rng),
            Habit::LongScripts | Habit::LongBodies => {
                mix.long(self.habit == Habit::LongBodies, &mut self.rng)
            }
        };
        let txn = if self.may_write() { txn } else { mix.read_only(txn, &mut self.rng) };
        let acknowledged = match txn.way {
            Way::Watch => self.watch_loop(&txn),
            _ if txn.token => self.exactly_once(&txn),
            _ => self.send(&txn).is_some(),
        };
        (txn, acknowledged)
    }

    /// The answer, if it is an acknowledgement.
    pub fn send(&mut self, txn: &Txn) -> Option<Answer> {
        let request = self.exchange(txn)?;
        let answer = request.answer.clone();
        self.load.record(request);
        answer.is_acknowledgement().then_some(answer)
    }

    /// Sends commands on queues or collections as one transaction: once, or with a token until they are acknowledged.
    /// `None` if they were certainly not applied. Otherwise there is a reply, unless the call is in doubt.
    pub fn call(&mut self, way: Way, token: bool, commands: &[Command]) -> Option<(Call, Option<Reply>)> {
        let load = self.load;
        let txn = Txn { token, ..load.mix.blank(way) };
        let (commands, began) = (load.codec.wrap(&txn, commands), load.now());
        let mut call = None::<Call>;
        loop {
            if self.rng.u32(0..100) == 0 {
                self.move_on();
            }
            if let Some((request, reply)) = self.transmit(&txn, &commands) {
                let in_doubt = !request.answer.is_acknowledgement();
                if !request.answer.is_refusal() {
                    let sent = call.map_or(request.sent, |first| first.sent);
                    call = Some(Call { id: txn.id, sent, answered: request.answered, in_doubt });
                }
                let is_final = !in_doubt || matches!(request.answer, Answer::Strange(_));
                load.record(request);
                if is_final {
                    return Some((call?, reply.filter(|_| !in_doubt)));
                }
            }
            sleep(BACK_OFF);
            self.move_on();
            if !token || (load.is_stopping() && load.now() - began > load.timeout) {
                return Some((call?, None));
            }
        }
    }

    /// Has `send` do what it likes with the connection, and then closes that.
    pub fn hang_up(&mut self, txn: &Txn, send: impl FnOnce(&mut Connection) -> Answer) -> Option<Answer> {
        let sent = self.load.now();
        let answer = send(self.connect()?);
        self.connection = None;
        self.load.record(self.request(txn, sent, self.load.now(), answer.clone()));
        Some(answer)
    }

    pub fn may_write(&self) -> bool {
        self.load.may_write_on(&self.server)
    }

    /// Another client like this one, of any node.
    pub fn twin(&mut self) -> Self {
        let other = Client::new(self.load, self.any_server(), self.rng.fork());
        Client { habit: self.habit, ..other }
    }

    /// A lock that stays behind does no harm, so the answer does not matter.
    fn unlock(&mut self) {
        let unlock = [self.load.codec.unlock()];
        self.connection.take_if(|connection| connection.call(&unlock).is_err());
    }

    pub fn move_on(&mut self) {
        self.server = self.any_server();
        self.connection = None;
    }

    fn any_server(&mut self) -> Server {
        match self.habit {
            Habit::Guest => self.rng.choice(&self.load.guests).expect("it began on one").clone(),
            _ => self.load.any_server(&mut self.rng),
        }
    }

    /// Sends to one node after another until acknowledged, and sometimes once more.
    fn exactly_once(&mut self, txn: &Txn) -> bool {
        while self.send(txn).is_none() {
            if self.load.is_stopping() {
                return false;
            }
            sleep(BACK_OFF);
            self.move_on();
        }
        if self.rng.u32(0..8) == 0 {
            self.twin().send(txn);
        }
        true
    }

    fn watch_loop(&mut self, txn: &Txn) -> bool {
        let began = self.load.now();
        let (mut conflicts, mut prompt) = (0, true);
        let committed = loop {
            let attempted = self.load.now();
            // A turn covers the keys of the failed attempt. On another list, only the lock key can tell of a writer.
            let other = txn.locks.then(|| Txn { way: Way::Watch, ..self.load.mix.locking(&mut self.rng) });
            let answer = self.watch_once(other.as_ref().unwrap_or(txn));
            prompt &= self.load.now() - attempted < TURN_DEADLINE;
            match answer {
                Some(Answer::Conflict) if !self.load.is_stopping() => conflicts += 1,
                answer => break answer.is_some_and(|answer| answer.is_acknowledgement()),
            }
        };
        self.load.history().watch_loops.push(WatchLoop { began, ended: self.load.now(), conflicts, prompt });
        // A new connection has neither a watch left over nor a penalty for slowness.
        if !committed || !prompt {
            self.connection = None;
        }
        committed
    }

    /// The read under the watch counts as a transaction of its own, and again as part of the `EXEC`.
    fn watch_once(&mut self, txn: &Txn) -> Option<Answer> {
        let watch = Txn { reads: txn.reads.clone(), locks: txn.locks, ..self.load.mix.blank(Way::WatchOnly) };
        let watch = self.exchange(&watch)?;
        if !watch.answer.is_acknowledgement() {
            self.load.record(watch);
            return None;
        }
        let seen = self.send(&Txn { reads: txn.reads.clone(), ..self.load.mix.blank(Way::Command) })?;
        // Outstay a turn now and then, so that a writer can come and go before the `EXEC`.
        if txn.locks && self.rng.u32(0..4) == 0 {
            sleep(TURN_DEADLINE + Duration::from_millis(self.rng.u64(..200)));
        }
        let mut exec = self.exchange(&Txn { id: self.load.mix.blank(Way::Watch).id, ..txn.clone() })?;
        if exec.answer.is_acknowledgement() {
            exec.answer = seen;
        }
        // A `WATCH` that is refused tells so only through its `EXEC`.
        if matches!(&exec.answer, Answer::TryAgain(why) if why.contains("its WATCH")) {
            let answer = std::mem::replace(&mut exec.answer, Answer::Conflict);
            self.load.record(Request { answer, ..watch });
            self.load.record(exec);
            return None;
        }
        let answer = exec.answer.clone();
        self.load.record(exec);
        Some(answer)
    }

    /// `None` if nothing was sent, for lack of a connection.
    fn exchange(&mut self, txn: &Txn) -> Option<Request> {
        Some(self.transmit(txn, &self.load.codec.commands(txn))?.0)
    }

    fn transmit(&mut self, txn: &Txn, commands: &[Command]) -> Option<(Request, Option<Reply>)> {
        let load = self.load;
        let connection = self.connect()?;
        let sent = load.now();
        let reply = connection.call(commands).ok();
        let answered = load.now();
        let (retries, moved) = reply.as_ref().and_then(|reply| trace(txn, reply)).unwrap_or_default();
        let answer = reply.as_ref().map_or(Answer::Broken, |reply| interpret(txn, reply));
        // A node closes a connection that it has refused.
        if matches!(answer, Answer::Broken | Answer::TryAgain(_) | Answer::Unknown(_)) {
            self.connection = None;
        }
        Some((Request { retries, moved, ..self.request(txn, sent, answered, answer) }, reply))
    }

    fn request(&self, txn: &Txn, sent: Duration, answered: Duration, answer: Answer) -> Request {
        let (node, connected) = (self.server.id, self.connected);
        Request { txn: txn.clone(), node, connected, sent, answered, answer, retries: 0, moved: false }
    }

    fn connect(&mut self) -> Option<&mut Connection> {
        if self.connection.is_none() {
            let address = match self.habit {
                Habit::Library | Habit::LongBodies => self.server.library_address(),
                _ => self.server.address.clone(),
            };
            self.connected = self.load.now();
            self.connection = Connection::open(&address, &self.load.login, self.load.timeout).ok();
        }
        self.connection.as_mut()
    }
}
