//! One step of a job that takes many transactions, such as a load.
//!
//! Others write between two attempts. So no step is harmless to repeat, even one that only sets values.

use super::handle::Harbor;
use crate::body::Tx;
use crate::config::random_bytes;
use crate::encoding::typed::Storable;
use crate::error::{Error, Result};
use crate::os::millis_since_boot;
use harbor_core::client::Failure;
use std::sync::Arc;

impl Harbor {
    /// Commits `body` at most once, and finds out whether it has if an answer is lost. It fails with
    /// [`Failure::Unknown`] if that cannot be told, and after any other error the step has changed nothing.
    pub(crate) fn once<T: Storable + Send + 'static>(
        &self,
        writes: &[&[u8]],
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (token, body) = (random_bytes::<16>(), Arc::new(body));
        let retention = self.config().settings.token_retention().as_millis();
        let forgotten_at = millis_since_boot().saturating_add(retention.try_into().unwrap_or(i64::MAX));
        let attempt = |is_repeat: bool| {
            let body = body.clone();
            let outcome = self.transaction().writes(writes).token(token).run(move |tx| {
                // By then a missing receipt no longer shows that the first attempt has failed.
                let is_late = is_repeat && millis_since_boot() >= forgotten_at;
                if is_late { Err(Failure::Unknown.into()) } else { body(tx) }
            });
            #[cfg(test)]
            let outcome = lost_replies::perhaps_lose(self, outcome);
            outcome
        };
        match attempt(false) {
            Err(Error::Failed(Failure::Unknown)) => {}
            known => return known,
        }
        loop {
            match attempt(true) {
                Err(Error::Failed(Failure::Unknown)) if millis_since_boot() < forgotten_at => {}
                // An error is about its own attempt alone.
                outcome => return outcome.map_err(|_| Failure::Unknown.into()),
            }
        }
    }
}

#[cfg(test)]
pub(crate) mod lost_replies {
    use super::*;
    use parking_lot::Mutex;

    type Rival = Box<dyn FnOnce() + Send>;

    /// By the address of a node: how many more replies get through, and who acts once the next is lost.
    static PLANS: Mutex<Vec<(usize, usize, Rival)>> = Mutex::new(Vec::new());

    /// Runs `job`. The reply to its `nth` step that commits is lost, and `rival` acts before the repeat. `None` if it
    /// had fewer steps.
    pub fn with_lost_reply<T>(
        harbor: &Harbor,
        nth: usize,
        rival: impl FnOnce() + Send + 'static,
        job: impl FnOnce() -> T,
    ) -> Option<T> {
        let node = Arc::as_ptr(harbor.node()).addr();
        PLANS.lock().push((node, nth, Box::new(rival)));
        let outcome = job();
        PLANS.lock().extract_if(.., |plan| plan.0 == node).next().is_none().then_some(outcome)
    }

    pub(super) fn perhaps_lose<T>(harbor: &Harbor, outcome: Result<T>) -> Result<T> {
        let (node, value) = (Arc::as_ptr(harbor.node()).addr(), outcome?);
        let is_due = |(of, left, _): &mut (_, usize, _)| {
            *of == node && std::mem::replace(left, left.saturating_sub(1)) == 0
        };
        let Some((.., rival)) = PLANS.lock().extract_if(.., is_due).next() else { return Ok(value) };
        rival();
        Err(Failure::Unknown.into())
    }
}
