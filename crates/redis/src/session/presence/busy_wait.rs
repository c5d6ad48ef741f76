//! A wait that writes to the client meanwhile, so that nothing beside it can look at the socket.

use super::{OUTAGE, Presence, Quiet};
use crate::host::Output;
use crate::session::{Service, Session};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// It judges a close as [`Service::note_timeout`] does, but only at its end.
pub(in crate::session) struct BusyWait {
    service: Arc<Service>,
    client: Arc<Presence>,
    seen: Mutex<Silence>,
}

struct Silence {
    since: Duration,
    /// When the connection was last seen to be open.
    until: Duration,
    /// The input that had come by its start.
    unread: usize,
}

impl Session {
    pub(in crate::session) fn begin_busy_wait(&self, out: &mut impl Output) -> BusyWait {
        let (now, quiet, unread) =
            (self.service.clock.now(), *self.presence.quiet.lock(), out.unread_bytes());
        let since = if unread > quiet.unread { now } else { now.saturating_sub(quiet.held_up) };
        let seen = Silence { since, until: since, unread }.into();
        BusyWait { service: self.service.clone(), client: self.presence.clone(), seen }
    }
}

impl BusyWait {
    /// For beside the wait. It never ends. `arrived` says how much input waits in the kernel, if that can be asked.
    pub async fn watch<T>(&self, arrived: impl Fn() -> usize) -> T {
        loop {
            self.service.clients.has_looked.listen().await;
            let (now, unread, mut seen) = (self.service.clock.now(), arrived(), self.seen.lock());
            if unread > seen.unread {
                *seen = Silence { since: now, until: now, unread };
            } else if !(self.client.is_closed)() {
                seen.until = now;
            }
        }
    }

    /// A client that has sent more since it was last seen is not known to have waited.
    pub fn end(self, out: &mut impl Output) {
        let Silence { since, until, unread } = self.seen.into_inner();
        let held_up = until - since;
        if held_up.is_zero() || out.unread_bytes() > unread {
            return;
        }
        if (self.client.is_closed)() {
            let has_timed_out = held_up >= OUTAGE && !self.service.clients.is_stopping.load(SeqCst);
            self.client.has_timed_out.fetch_or(has_timed_out, SeqCst);
        } else {
            *self.client.quiet.lock() = Quiet { held_up, unread };
        }
    }
}
