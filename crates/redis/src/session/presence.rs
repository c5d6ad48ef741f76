//! The gate that every request passes, and that alone decides what a client's close means.
//!
//! A client that gives up on a node hangs up, and sends its request again. But one that sends and closes looks the same,
//! and wants to be served. Only the node's own state tells them apart. So the rules are:
//!
//! - **A connection that is found closed while the node is out of service runs nothing more,** unless the node has been
//!   seen to work since the close.
//! - **No write begins without proof that the node works,** for its record could not be taken back. Proof is the
//!   cluster's recent answer to something that was asked after the request had come, and after the close if there is one.
//!   A write that has since waited for its keys asks again, unless the node has had any answer lately.
//!   Reads need no disks, so the node first [asks for a sync](Service::test_disks), which that answer must wait for.
//! - **A client that has waited for as long as makes an outage, and then closes, has given up its writes,** whatever held
//!   them up. One that only sends closes right behind its last request.
//!
//! `journal/abandoned-requests.md` has the reasons.

mod busy_wait;

use super::host::{Clock, Output};
use super::{Service, Session};
use event_listener::Event;
use futures_lite::future::or;
use harbor::internal::Login;
use harbor::{Cancel, Failure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// A node that has not served for so long is out of service, and a proof lasts for so long.
const OUTAGE: Duration = Duration::from_millis(500);
/// While writes come, a node asks for a sync this often.
const SYNC_EVERY: Duration = Duration::from_millis(250);
/// How often it looks at itself. And how often at its connections, while it is out of service.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const SWEEP_EVERY: Duration = Duration::from_millis(20);

/// The clients of one node.
#[derive(Default)]
pub(super) struct Clients {
    by_session: Mutex<BTreeMap<usize, Arc<Presence>>>,
    has_come: Event,
    has_looked: Event,
    is_stopping: AtomicBool,
    /// From when the next write must ask for a sync.
    sync_due: Mutex<Duration>,
    /// Whether the node had long been unable to commit, when it last looked at itself.
    is_out: Arc<AtomicBool>,
    /// The latest [`Presence::proved_until`] of any client.
    works_until: Arc<AtomicU64>,
}

/// Whether one client still wants its requests run.
pub struct Presence {
    is_closed: Box<dyn Fn() -> bool + Send + Sync>,
    clock: Arc<dyn Clock>,
    is_out: Arc<AtomicBool>,
    works_until: Arc<AtomicU64>,
    /// It closed while the node worked, so no later outage is its reason.
    only_sends: AtomicBool,
    /// It has waited in vain after its last request, and then closed.
    has_timed_out: AtomicBool,
    quiet: Mutex<Quiet>,
    /// By the clock, in microseconds: until when there is proof for the requests that have come.
    proved_until: AtomicU64,
    /// Ends the session's own transactions, unless they have committed. It is cancelled once the client is gone.
    pub(super) gone: Cancel,
    /// Ends the `WATCH` turn that it last used.
    turn: Mutex<Option<Cancel>>,
    /// Withdraws the [convoy](super::convoy) that it last joined.
    convoy: Mutex<Option<Cancel>>,
    pub(super) login: Mutex<Option<Login>>,
}

/// What one transaction of a pipeline passes on to the next.
#[derive(Clone, Copy, Default)]
struct Quiet {
    /// For how long they have been held up since the client's last byte came, with its connection open.
    held_up: Duration,
    /// How much of its input up to that byte the session has yet to be given.
    unread: usize,
}

/// The write is to be tried again, once its connection has [looked at the close](Service::heed_timeout).
#[derive(Debug, thiserror::Error)]
#[error("the client has closed after a long wait")]
pub(super) struct Unjudged;

impl Clients {
    pub fn add(
        &self,
        id: usize,
        clock: Arc<dyn Clock>,
        is_closed: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Arc<Presence> {
        let presence = Arc::new(Presence {
            is_closed: Box::new(is_closed),
            clock,
            is_out: self.is_out.clone(),
            works_until: self.works_until.clone(),
            only_sends: false.into(),
            has_timed_out: false.into(),
            quiet: Mutex::default(),
            proved_until: 0.into(),
            gone: Cancel::new(),
            turn: None.into(),
            convoy: None.into(),
            login: None.into(),
        });
        self.by_session.lock().insert(id, presence.clone());
        self.has_come.notify(1);
        presence
    }

    pub fn remove(&self, id: usize) {
        self.by_session.lock().remove(&id);
    }

    async fn wait_for_any(&self) {
        let has_come = self.has_come.listen();
        if self.by_session.lock().is_empty() {
            has_come.await;
        }
    }
}

impl Service {
    /// What must go on for as long as the node has sessions whose clients can hang up. It never ends.
    ///
    /// It concludes nothing from being late, since it may share its thread with busy connections.
    pub async fn watch_clients(&self) {
        let mut unable_since = None;
        loop {
            let (is_serving, now) = (self.host.is_serving(), self.clock.now());
            unable_since = unable_since.or(Some(now)).filter(|_| !is_serving);
            let is_out = unable_since.is_some_and(|since| now - since >= OUTAGE || self.is_cut_off());
            let sweeps = is_out || self.clients.is_out.load(SeqCst) || self.clock.was_paused();
            if sweeps {
                let clients = Vec::from_iter(self.clients.by_session.lock().values().cloned());
                clients.iter().for_each(|client| client.give_up_if_closed());
            }
            self.clients.is_out.store(is_out, SeqCst);
            self.clients.has_looked.notify(usize::MAX);
            if is_serving {
                self.clients.wait_for_any().await;
            }
            self.clock.sleep(if sweeps { SWEEP_EVERY } else { LOOK_EVERY }).await;
        }
    }

    /// The server is about to shut its sockets for reading, which looks as if all clients had closed.
    pub(crate) fn note_stop(&self) {
        self.clients.is_stopping.store(true, SeqCst);
    }

    /// No read that is made after this is answered if the disks have hung for a while. Beside writes it costs nothing.
    pub(super) fn test_disks(&self) {
        let (mut due, now) = (self.clients.sync_due.lock(), self.clock.now());
        if now >= *due {
            self.host.want_sync();
            *due = now + SYNC_EVERY;
        }
    }

    /// Goes on beside a write of this client, and withdraws it if the client waits for it in vain and then closes.
    pub(super) async fn heed_timeout(&self, client: &Presence, out: &mut impl Output) {
        self.note_timeout(client, out, false).await;
        client.give_up_if_timed_out();
    }

    /// The same beside a read, which is still answered. Only the writes behind it are withdrawn. It ends at the close.
    /// If it `is_prompt`, it sends the earlier replies meanwhile, and ends at once even if the close is early.
    pub(super) async fn note_timeout(&self, client: &Presence, out: &mut impl Output, is_prompt: bool) {
        let (began, Quiet { held_up, unread: mut bytes }) = (self.clock.now(), *client.quiet.lock());
        let mut quiet_since = began.saturating_sub(held_up);
        loop {
            let looked_at = self.clock.now();
            let has_waited = looked_at >= quiet_since + OUTAGE;
            // A timer for each write would cost a wake-up.
            let look = self.clients.has_looked.listen();
            let has_closed = async {
                look.await;
                (client.is_closed)()
            };
            let has_hung_up = async {
                if has_waited || is_prompt {
                    out.has_hung_up().await
                } else {
                    std::future::pending().await
                }
                true
            };
            let has_closed = or(has_hung_up, has_closed).await;
            let unread = out.unread_bytes();
            let has_sent = unread > bytes;
            bytes = bytes.max(unread);
            if let Some(age) = out.last_request_age().or(has_sent.then_some(Duration::ZERO)) {
                quiet_since = quiet_since.max(self.clock.now().saturating_sub(age));
            }
            if has_closed {
                let has_timed_out =
                    looked_at >= quiet_since + OUTAGE && !self.clients.is_stopping.load(SeqCst);
                client.has_timed_out.fetch_or(has_timed_out, SeqCst);
                // This verdict stands. The next transaction must not make another from older waits.
                *client.quiet.lock() = Quiet::default();
                return;
            }
            // Many quick transactions are no wait, or a long load would lose its end if its sender lingered.
            if has_sent || self.clock.now() >= began + LOOK_EVERY {
                *client.quiet.lock() = Quiet { held_up: self.clock.now() - quiet_since, unread: bytes };
            }
        }
    }

    /// The same beside a flush, which `commits` in the end. That is an outage, but no reason for a close that came at once.
    pub(super) async fn heed_flush(&self, client: &Presence, out: &mut impl Output, commits: impl Future) {
        self.heed_timeout(client, out).await;
        commits.await;
        client.only_sends.fetch_or(client.check().is_ok(), SeqCst);
    }

    /// Waits until a write of this client may begin. It holds no key meanwhile, and a failure has changed nothing.
    pub(super) async fn admit_write(&self, client: &Presence) -> harbor::Result<()> {
        client.check()?;
        if client.has_proof() {
            return Ok(());
        }
        let has_closed = client.may_have_given_up();
        self.test_disks();
        let probe = self.host.probe(Some(client.gone.clone())).await;
        probe.map_err(|error| if error.is_unknown() { Failure::Unavailable.into() } else { error })?;
        client.note_proof();
        // The read may have waited out an outage, or revealed a pause.
        client.check()?;
        client.only_sends.fetch_or(has_closed, SeqCst);
        Ok(())
    }
}

impl Session {
    /// Ends when the client's user has been changed or removed. Then it is gone, and must be hung up on.
    pub fn shut_out(&self) -> impl Future<Output = ()> + use<> {
        let (service, client) = (self.service.clone(), self.presence.clone());
        async move {
            if service.anonymous().is_some() {
                return std::future::pending().await;
            }
            service.roster.shuts_out(|| client.login.lock().clone()).await;
            client.give_up();
        }
    }

    /// May go on beside [`Session::receive`]. If the node works once the client `has_closed`, all its requests will run.
    pub fn heed_close<F: Future<Output = ()>>(&self, has_closed: F) -> impl Future<Output = ()> + use<F> {
        let (service, client) = (self.service.clone(), self.presence.clone());
        async move {
            if !client.only_sends.load(SeqCst) {
                has_closed.await;
                _ = service.admit_write(&client).await;
            }
        }
    }
}

impl Presence {
    /// An outage may have begun since the last answer.
    pub(super) fn note_requests(&self, bytes: usize) {
        self.proved_until.store(0, SeqCst);
        let mut quiet = self.quiet.lock();
        *quiet =
            quiet.unread.checked_sub(bytes).map_or_else(Quiet::default, |unread| Quiet { unread, ..*quiet });
    }

    /// All that the session was given is answered. If some was counted undecrypted, its overhead must not pass for more.
    pub(super) fn note_replies(&self, out: &mut impl Output) {
        let mut quiet = self.quiet.lock();
        if quiet.unread > 0 {
            quiet.unread = quiet.unread.min(out.unread_bytes());
        }
    }

    /// The cluster has just answered what was asked for the latest requests, after a test of its disks.
    pub(super) fn note_proof(&self) {
        self.proved_until.store(self.note_answer(), SeqCst);
    }

    /// The cluster has just answered. Returns until when that shows that it works.
    pub(super) fn note_answer(&self) -> u64 {
        let until = (self.clock.now() + OUTAGE).as_micros() as u64;
        self.works_until.fetch_max(until, SeqCst);
        until
    }

    /// Whether the cluster has answered none of the node's clients for as long as makes an outage.
    pub(super) fn may_be_in_outage(&self) -> bool {
        self.clock.now() >= Duration::from_micros(self.works_until.load(SeqCst))
    }

    pub(super) fn has_proof(&self) -> bool {
        self.clock.now() < Duration::from_micros(self.proved_until.load(SeqCst)) && !self.may_have_given_up()
    }

    fn may_have_given_up(&self) -> bool {
        !self.only_sends.load(SeqCst) && (self.is_closed)()
    }

    /// Fails if the client is gone. Whatever writes must ask this last, for after a pause it may run before the sweep does.
    pub fn check(&self) -> harbor::Result<()> {
        if self.is_out.load(SeqCst) || self.clock.was_paused() {
            self.give_up_if_closed();
        }
        if self.gone.is_cancelled() { Err(harbor::Error::Cancelled) } else { Ok(()) }
    }

    /// The last step of a write. Only the connection's own task can tell what a close after a long wait means, and that may be late.
    pub(super) fn check_last(&self) -> harbor::Result<()> {
        let has_waited = self.quiet.lock().held_up >= OUTAGE;
        if has_waited && self.is_closed() {
            return Err(harbor::Error::abort(Unjudged));
        }
        self.give_up_if_timed_out();
        self.check()
    }

    pub(super) fn is_closed(&self) -> bool {
        (self.is_closed)()
    }

    /// A turn may pass from one connection to another, so it has a `Cancel` of its own.
    pub(super) fn use_turn(&self, turn: Cancel) {
        *self.turn.lock() = Some(turn);
    }

    pub(super) fn use_convoy(&self, convoy: Cancel) {
        *self.convoy.lock() = Some(convoy);
    }

    /// Whatever writes must ask this first.
    pub(super) fn give_up_if_timed_out(&self) {
        if self.has_timed_out.load(SeqCst) {
            self.give_up();
        }
    }

    fn give_up_if_closed(&self) {
        if self.gone.is_cancelled() || self.may_have_given_up() {
            self.give_up();
        }
    }

    pub(super) fn give_up(&self) {
        self.gone.cancel();
        self.turn.lock().take().inspect(Cancel::cancel);
        let convoy = self.convoy.lock().take();
        convoy.inspect(Cancel::cancel);
    }
}
