//! Clients that give up on a node which is out of service.
//!
//! Such a client hangs up, and sends its request again. But one that sends and closes looks the same, and wants to be
//! served. Only the node's own state tells them apart. So the rule is: **a connection that is found closed while the node
//! is out of service runs nothing more,** unless the node has been seen to work since the close.
//! `journal/abandoned-requests.md` has the reasons.

use super::host::Clock;
use super::{Service, Session};
use event_listener::Event;
use harbor::Cancel;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// A node that has not served for so long is out of service. So is one that was paused for so long, until as long again
/// has passed: by then it has met the connections that were closed meanwhile.
const OUTAGE: Duration = Duration::from_millis(500);
/// How often it looks at itself. And how often at its connections, while it is out of service.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const SWEEP_EVERY: Duration = Duration::from_millis(20);

/// The clients of one node.
#[derive(Default)]
pub(super) struct Clients {
    open: Mutex<Open>,
    first_has_come: Event,
    /// By the clock, in microseconds: when the node last looked at itself, and found that it had not been paused of late.
    calm_at: Arc<AtomicU64>,
}

#[derive(Default)]
struct Open {
    by_session: BTreeMap<usize, Arc<Presence>>,
    /// Since when the node has been looking at itself. It does not while it has no client.
    watched_since: Option<Duration>,
}

/// Whether one client still wants its requests run.
pub struct Presence {
    is_closed: Box<dyn Fn() -> bool + Send + Sync>,
    clock: Arc<dyn Clock>,
    calm_at: Arc<AtomicU64>,
    /// It closed while the node worked, so no later outage is its reason.
    only_sends: AtomicBool,
    /// Ends the session's own transactions, unless they have committed. It is cancelled once the client is gone.
    pub(super) gone: Cancel,
    /// Ends the `WATCH` turn that it last used.
    turn: Mutex<Option<Cancel>>,
}

impl Clients {
    pub fn add(
        &self,
        id: usize,
        clock: Arc<dyn Clock>,
        is_closed: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Arc<Presence> {
        let (is_closed, calm_at) = (Box::new(is_closed), self.calm_at.clone());
        let (mut open, now) = (self.open.lock(), clock.now());
        if open.watched_since.is_none() {
            open.watched_since = Some(now);
            self.calm_at.store(now.as_micros() as u64, SeqCst);
            self.first_has_come.notify(1);
        }
        let presence = Arc::new(Presence {
            is_closed,
            clock,
            calm_at,
            only_sends: false.into(),
            gone: Cancel::new(),
            turn: None.into(),
        });
        open.by_session.insert(id, presence.clone());
        presence
    }

    /// For a new client. A pause of a node that had none shows only in how long its input has `waited`.
    pub fn note_wait(&self, client: &Presence, waited: impl FnOnce() -> Duration) {
        let since = self.open.lock().watched_since;
        if since.is_some_and(|since| client.clock.now() < since + OUTAGE) && waited() > OUTAGE {
            client.give_up_if_closed();
        }
    }

    /// Returns since when the node has been looking at itself.
    async fn wait_for_first(&self) -> Duration {
        loop {
            let has_come = self.first_has_come.listen();
            if let Some(since) = self.open.lock().watched_since {
                return since;
            }
            has_come.await;
        }
    }

    /// Returns whether there is no client, and the node has so stopped looking.
    fn rest_if_none(&self) -> bool {
        let mut open = self.open.lock();
        if open.by_session.is_empty() {
            open.watched_since = None;
        }
        open.watched_since.is_none()
    }

    pub fn remove(&self, id: usize) {
        self.open.lock().by_session.remove(&id);
    }
}

impl Service {
    /// What must go on for as long as the node has sessions whose clients can hang up. It never ends.
    pub async fn watch_clients(&self) {
        loop {
            self.watch_until_none_is_left(self.clients.wait_for_first().await).await;
        }
    }

    async fn watch_until_none_is_left(&self, since: Duration) {
        let (mut looked_at, mut served_at, mut calm_from) = (since, since, Duration::ZERO);
        loop {
            let (is_serving, now) = (self.host.is_serving(), self.clock.now());
            if now - std::mem::replace(&mut looked_at, now) > OUTAGE {
                calm_from = now + OUTAGE;
            }
            if is_serving {
                served_at = now;
            }
            if now >= calm_from {
                self.clients.calm_at.store(now.as_micros() as u64, SeqCst);
            }
            let is_out = now < calm_from || now - served_at > OUTAGE;
            if is_out {
                let clients = Vec::from_iter(self.clients.open.lock().by_session.values().cloned());
                clients.iter().for_each(|client| client.give_up_if_closed());
            } else if is_serving && self.clients.rest_if_none() {
                return;
            }
            self.clock.sleep(if is_out { SWEEP_EVERY } else { LOOK_EVERY }).await;
        }
    }
}

impl Session {
    /// May go on beside [`Session::receive`]. If the node works once the client `has_closed`, all its requests will run.
    pub fn heed_close<F: Future<Output = ()>>(&self, has_closed: F) -> impl Future<Output = ()> + use<F> {
        let (service, client) = (self.service.clone(), self.presence.clone());
        async move {
            if client.only_sends.load(SeqCst) {
                return;
            }
            has_closed.await;
            // The second check is for a pause, after which the read may be answered before any sweep.
            if client.check().is_ok()
                && service.host.probe(Some(client.gone.clone())).await.is_ok()
                && client.check().is_ok()
            {
                client.only_sends.store(true, SeqCst);
            }
        }
    }
}

impl Presence {
    /// Fails if the client is gone. Whatever writes must ask this last, for after a pause it may run before the sweep does.
    pub fn check(&self) -> harbor::Result<()> {
        if self.clock.now() > Duration::from_micros(self.calm_at.load(SeqCst)) + OUTAGE {
            self.give_up_if_closed();
        }
        if self.gone.is_cancelled() { Err(harbor::Error::Cancelled) } else { Ok(()) }
    }

    /// A turn may pass from one connection to another, so it has a `Cancel` of its own.
    pub(super) fn use_turn(&self, turn: Cancel) {
        *self.turn.lock() = Some(turn);
    }

    fn give_up_if_closed(&self) {
        if self.gone.is_cancelled() || !self.only_sends.load(SeqCst) && (self.is_closed)() {
            self.gone.cancel();
            self.turn.lock().take().inspect(Cancel::cancel);
        }
    }
}
