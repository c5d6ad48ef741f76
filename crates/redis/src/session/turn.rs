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
use crate::keyspace::KeySet;
use crate::limits;
use harbor::{Harbor, Tx};
use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How often a body that waits for its client looks whether its run is still wanted.
const POLL: Duration = Duration::from_millis(10);

/// Dropping it lets the keys go.
pub struct Turn {
    pub keys: KeySet,
    desk: Arc<Desk>,
}

/// Where the connection and the body meet. A revoked run may still be here when the next one arrives,
/// so batches are numbered, and stay on the desk until they are answered.
#[derive(Default)]
struct Desk {
    state: Mutex<State>,
    changed: Condvar,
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
    pub fn take(harbor: &Harbor, keys: KeySet) -> Turn {
        let desk = Arc::new(Desk::default());
        let (for_body, for_end) = (desk.clone(), desk.clone());
        keys.declare(harbor).submit(
            move |tx| for_body.serve(tx),
            move |result, _| for_end.update(|state| state.ended = Some(result)),
        );
        Turn { keys, desk }
    }

    /// Runs a batch inside the turn. `None` if the turn ended without it.
    pub fn run(&self, batch: &Batch) -> Option<harbor::Result<Vec<Answer>>> {
        let mut state = self.desk.state.lock();
        if state.ended.is_some() {
            return None;
        }
        state.number += 1;
        state.asked = Some(batch.clone());
        self.desk.changed.notify_all();
        self.desk.changed.wait_while(&mut state, |state| state.answered.is_none() && state.ended.is_none());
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
    pub fn aside<T>(&self, work: impl FnOnce() -> T) -> T {
        self.desk.update(|state| state.aside = true);
        let result = work();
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

    fn next_batch(&self, tx: &Tx) -> harbor::Result<Option<(u64, Batch)>> {
        tx.about_to_block();
        let mut state = self.state.lock();
        loop {
            tx.check()?;
            if let Some(batch) = &state.asked {
                return Ok(Some((state.number, batch.clone())));
            }
            if state.dropped || state.is_overrun() {
                return Ok(None);
            }
            let (began, aside) = (Instant::now(), state.aside);
            self.changed.wait_for(&mut state, POLL);
            *(if aside { &mut state.waited_aside } else { &mut state.waited }) += began.elapsed();
        }
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_all();
    }
}
