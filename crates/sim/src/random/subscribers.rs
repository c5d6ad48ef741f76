//! What a subscriber has heard, in a run whose transactions all publish.
//!
//! Each message names its transaction, and says what that found in its objects and what it left there. So it must come in an order that
//! explains them. In the end the subscriber must have heard each that committed after it began, once, and none that was refused.

use crate::clients::Clients;
use harbor_core::Time;
use harbor_workload::Outcome;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Heard {
    /// When it had its first position.
    since: Time,
    tags: BTreeSet<u64>,
    /// The tag of each object's last writer, of those that any message has named.
    writers: BTreeMap<u32, u64>,
}

impl Heard {
    pub fn new(since: Time) -> Heard {
        Heard { since, tags: BTreeSet::new(), writers: BTreeMap::new() }
    }

    pub fn take(&mut self, message: &[u8]) {
        let (tag, writes, seen): (u64, usize, Vec<(u32, u64)>) =
            postcard::from_bytes(message).expect("a body has made it");
        assert!(self.tags.insert(tag), "a subscriber is wrong: it has heard {tag:x} twice");
        for (nth, (object, found)) in seen.into_iter().enumerate() {
            let last = self.writers.insert(object, if nth < writes { tag } else { found });
            assert!(
                last.is_none_or(|last| last == found),
                "a subscriber is wrong: it has not last heard of {found:x} in {object}"
            );
        }
    }

    /// It has come to a position that it was given after all these had ended.
    pub fn check(&self, clients: &Clients) {
        for record in
            clients.logs.iter().flatten().filter(|record| record.submitted > clients.micros(self.since))
        {
            let was_heard = self.tags.contains(&record.tag().0);
            let is_right = match record.outcome {
                Outcome::Committed => was_heard || !crate::clients::publishes(record),
                Outcome::Refused => !was_heard,
                Outcome::Open | Outcome::Unknown => true,
            };
            assert!(is_right, "a subscriber is wrong: it has heard ({was_heard}) of {record:x?}");
        }
    }
}
