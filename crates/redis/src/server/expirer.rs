//! Reclaims expired keys that nobody looks at.
//!
//! One node of the cluster, the root of the view, scans all objects slowly, and at full speed while it
//! finds much to delete. It keeps no list of keys, so nothing is lost with it, and a write pays nothing
//! for having an expiry. No answer depends on it.

use crate::commands::walks::reclaim;
use crate::keyspace::unix_millis;
use harbor::Harbor;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How often each node checks whether it has become the root.
const ROLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Each page costs the cluster an epoch, so they are large and few.
const PAGE: usize = 2560;
const PAUSE_AFTER_PAGE: Duration = Duration::from_secs(1);
const PAUSE_AFTER_PASS: Duration = Duration::from_secs(2);
/// There is no pause after a page on which one key in this many had expired.
const HURRY_AT: usize = 20;

pub struct Expirer {
    harbor: Harbor,
    next_role_check: Instant,
    /// The thread stops soon after the sender is dropped.
    worker: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Expirer {
    pub fn new(harbor: &Harbor) -> Expirer {
        Expirer {
            harbor: harbor.clone(),
            next_role_check: Instant::now() + ROLE_CHECK_INTERVAL,
            worker: None,
        }
    }

    /// Starts or stops the work if it is time to, and returns when to call again.
    pub fn poll(&mut self) -> Duration {
        if self.next_role_check <= Instant::now() {
            self.next_role_check = Instant::now() + ROLE_CHECK_INTERVAL;
            let is_ours = self.harbor.internal().view().is_some_and(|view| view.root == self.harbor.id());
            self.worker.take_if(|(_, thread)| !is_ours || thread.is_finished());
            if is_ours && self.worker.is_none() {
                let (harbor, (stop, stopped)) = (self.harbor.clone(), mpsc::channel());
                let thread =
                    thread::Builder::new().name("redis-expiry".into()).spawn(move || walk(&harbor, &stopped));
                self.worker = thread.ok().map(|thread| (stop, thread));
            }
        }
        self.next_role_check.saturating_duration_since(Instant::now())
    }
}

fn walk(harbor: &Harbor, stopped: &mpsc::Receiver<()>) {
    let (mut cursor, mut pause) = (0, Duration::ZERO);
    while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        let Ok(page) = harbor.internal().scan_stored(cursor, PAGE) else {
            pause = PAUSE_AFTER_PASS;
            continue;
        };
        let seen = page.entries.len();
        // What cannot be deleted now is left for the next pass.
        let expired = reclaim(harbor, page.entries, unix_millis()).map_or(0, |alive| seen - alive.len());
        (cursor, pause) = match page.cursor {
            Some(next) if expired * HURRY_AT > seen => (next, Duration::ZERO),
            Some(next) => (next, PAUSE_AFTER_PAGE),
            None => (0, PAUSE_AFTER_PASS),
        };
    }
}
