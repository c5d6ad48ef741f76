//! A `WATCH` loop as one transaction, whose body waits for the connection's commands.
//!
//! The body holds the loop's keys, so nobody can change them between `WATCH` and `EXEC`. If the library
//! runs it again (the client was slow, or used a key outside the turn), that attempt may fail, and the
//! client's next attempt is served by the new run. So the loop inherits the library's bound on retries.
//!
//! Safety does not rest on the turn. `EXEC` compares marks as always. A reply that follows a write waits
//! for the commit, which ends the turn. Any other waits for `Tx::confirm`: what a body is handed may not be
//! durable yet, and its turn may have been revoked without its knowing.

use super::batch::{Answer, Batch};
use super::host::{Clock, Host};
use crate::keyspace::KeySet;
use crate::limits;
use event_listener::Event;
use futures_lite::future::or;
use harbor::Tx;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;

/// How often a body that waits for its client looks whether its run is still wanted.
const POLL: Duration = Duration::from_millis(10);

/// Dropping it lets the keys go.
pub struct Turn {
    pub keys: KeySet,
    desk: Arc<Desk>,
}

/// Where the connection and the body meet. A revoked run may still be here when the next one arrives,
/// so batches are numbered, and stay on the desk until they are answered.
struct Desk {
    clock: Arc<dyn Clock>,
    state: Mutex<State>,
    changed: Event,
}

#[derive(Default)]
struct State {
    number: u64,
    asked: Option<Batch>,
    answered: Option<Vec<Answer>>,
    /// Whether the connection is busy with a transaction outside the turn.
    aside: bool,
    /// How long runs have waited for the client, in all, and for such transactions.
    waited: Duration,
    waited_aside: Duration,
    dropped: bool,
    ended: Option<harbor::Result<Last>>,
}

/// The batch whose answers had to wait for the commit, if any.
type Last = Option<(u64, Vec<Answer>)>;

impl Turn {
    pub fn take(host: &(dyn Host + 'static), clock: Arc<dyn Clock>, keys: KeySet) -> Turn {
        let desk = Arc::new(Desk { clock, state: Mutex::default(), changed: Event::new() });
        let (for_body, for_end) = (desk.clone(), desk.clone());
        host.begin(
            &keys,
            move |tx| for_body.serve(tx),
            move |result, _| for_end.update(|state| state.ended = Some(result)),
        );
        Turn { keys, desk }
    }

    /// Runs a batch inside the turn. `None` if the turn ended without it.
    pub async fn run(&self, batch: &Batch) -> Option<harbor::Result<Vec<Answer>>> {
        if self.has_ended() {
            return None;
        }
        self.desk.update(|state| (state.number, state.asked) = (state.number + 1, Some(batch.clone())));
        self.desk.until(|state| state.answered.is_some() || state.ended.is_some()).await;
        let mut state = self.desk.state.lock();
        if let Some(answers) = state.answered.take() {
            return Some(Ok(answers));
        }
        match state.ended.replace(Ok(None))? {
            Ok(last) => last.filter(|(number, _)| *number == state.number).map(|(_, answers)| Ok(answers)),
            Err(error) if error.is_unknown() || error.is_transient() => Some(Err(error)),
            // It changed nothing, and the limit that it met may have been the turn's and not the batch's.
            Err(_) => None,
        }
    }

    /// Holds the keys while the connection does something that needs none of them.
    pub async fn aside<T>(&self, work: impl Future<Output = T>) -> T {
        self.desk.update(|state| state.aside = true);
        let result = work.await;
        self.desk.update(|state| state.aside = false);
        result
    }

    pub fn has_ended(&self) -> bool {
        self.desk.state.lock().ended.is_some()
    }

    /// Whether the client used up all the time that it had.
    pub fn was_overrun(&self) -> bool {
        self.desk.state.lock().is_overrun()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.desk.update(|state| state.dropped = true);
    }
}

impl State {
    fn is_overrun(&self) -> bool {
        self.waited >= limits::TURN_PATIENCE || self.waited_aside >= limits::TURN_PATIENCE_ASIDE
    }
}

impl Desk {
    /// One run of the body.
    fn serve(&self, tx: &mut Tx) -> harbor::Result<Last> {
        while let Some((number, batch)) = self.next_batch(tx)? {
            let (answers, wrote) = batch.run(tx)?;
            if wrote {
                return Ok(Some((number, answers)));
            }
            // `WATCH` says OK whatever it finds. Marks that never become durable can only fail the `EXEC`.
            if !answers.iter().all(|answer| matches!(answer, Answer::Marks(_))) {
                tx.confirm()?;
            }
            self.update(|state| {
                if state.number == number && state.asked.take().is_some() {
                    state.answered = Some(answers);
                }
            });
        }
        Ok(None)
    }

    fn next_batch(&self, tx: &mut Tx) -> harbor::Result<Option<(u64, Batch)>> {
        loop {
            tx.check()?;
            let (changed, state) = (self.changed.listen(), self.state.lock());
            if let Some(batch) = &state.asked {
                return Ok(Some((state.number, batch.clone())));
            }
            if state.dropped || state.is_overrun() {
                return Ok(None);
            }
            let (began, aside) = (self.clock.now(), state.aside);
            drop(state);
            tx.block_on(or(changed, self.clock.sleep(POLL)))?;
            let mut state = self.state.lock();
            *(if aside { &mut state.waited_aside } else { &mut state.waited }) += self.clock.now() - began;
        }
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify(usize::MAX);
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.listen();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }
}
