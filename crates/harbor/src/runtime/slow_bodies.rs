//! Which bodies are likely to take long. A listing may [hold those up](harbor_core::client::Hushing::SlowBodies), and let others go on.

use harbor_core::Time;
use rustc_hash::FxHashMap;
use std::any::TypeId;
use std::time::Duration;

const SLOW: Duration = Duration::from_millis(250);
const REMEMBERED: Duration = Duration::from_secs(60);

/// When a body of each type was last slow.
#[derive(Default)]
pub(super) struct SlowBodies(FxHashMap<TypeId, Time>);

impl SlowBodies {
    pub fn note(&mut self, now: Time, body: TypeId, took: Duration) {
        if took > SLOW {
            self.0.insert(body, now);
        }
    }

    pub fn include(&self, now: Time, body: TypeId) -> bool {
        self.0.get(&body).is_some_and(|&at| now < at + REMEMBERED)
    }
}
