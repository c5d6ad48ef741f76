//! Reclaims expired keys that nobody looks at.
//!
//! One node of the cluster, the root of the view, walks over all objects at a stroll, and runs while it
//! finds much to delete. It keeps no list of keys, so nothing is lost with it, and a write pays nothing
//! for having an expiry. No answer depends on it.

use crate::keyspace::unix_millis;
use crate::session::walks::reclaim;
use harbor::Harbor;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How often each node looks whether the job has become its own.
const ROLL_CALL: Duration = Duration::from_secs(5);
/// Each page costs the cluster a round, so they are large and few.
const PAGE: usize = 2560;
const REST_AFTER_PAGE: Duration = Duration::from_secs(1);
const REST_AFTER_PASS: Duration = Duration::from_secs(2);
/// There is no rest after a page on which one key in this many had expired.
const HURRY_AT: usize = 20;

pub struct Janitor {
    harbor: Harbor,
    next_roll_call: Instant,
    /// The thread stops soon after the sender is dropped.
    at_work: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Janitor {
    pub fn new(harbor: &Harbor) -> Janitor {
        Janitor { harbor: harbor.clone(), next_roll_call: Instant::now() + ROLL_CALL, at_work: None }
    }

    /// Starts or stops the work if it is time to, and returns when to call again.
    pub fn tend(&mut self) -> Duration {
        if self.next_roll_call <= Instant::now() {
            self.next_roll_call = Instant::now() + ROLL_CALL;
            let is_ours = self.harbor.internal().view().is_some_and(|view| view.root == self.harbor.id());
            self.at_work.take_if(|(_, thread)| !is_ours || thread.is_finished());
            if is_ours && self.at_work.is_none() {
                let (harbor, (stop, stopped)) = (self.harbor.clone(), mpsc::channel());
                let thread =
                    thread::Builder::new().name("redis-expiry".into()).spawn(move || walk(&harbor, &stopped));
                self.at_work = thread.ok().map(|thread| (stop, thread));
            }
        }
        self.next_roll_call.saturating_duration_since(Instant::now())
    }
}

fn walk(harbor: &Harbor, stopped: &mpsc::Receiver<()>) {
    let (mut cursor, mut rest) = (0, Duration::ZERO);
    while stopped.recv_timeout(rest) == Err(RecvTimeoutError::Timeout) {
        let Ok(page) = harbor.internal().scan_stored(cursor, PAGE) else {
            rest = REST_AFTER_PASS;
            continue;
        };
        let seen = page.entries.len();
        // What cannot be deleted now is left for the next pass.
        let expired = reclaim(harbor, page.entries, unix_millis()).map_or(0, |alive| seen - alive.len());
        (cursor, rest) = match page.cursor {
            Some(next) if expired * HURRY_AT > seen => (next, Duration::ZERO),
            Some(next) => (next, REST_AFTER_PAGE),
            None => (0, REST_AFTER_PASS),
        };
    }
}
