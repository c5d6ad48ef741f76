//! TLS handshakes, worked out off the loop. Until one is over the other end may be anybody, and each step costs far more
//! than it costs to ask for.
//!
//! The loop reads what has come, and lends the session to a thread. It does not watch the socket until it has the
//! session back. So a connection has one step under way at most, and a closed one costs nothing more.

use crate::os::Mutex;
use crate::os::{EACH_SIGNAL, Epoll, EventFd, SpareTask};
use crate::tls;
use std::io;
use std::sync::Arc;

pub(super) struct Handshakes {
    /// Apart, so that no flood of callers holds up this node's own calls.
    accepted: tls::HandshakeThreads,
    dialled: tls::HandshakeThreads,
    /// The tokens of the connections whose steps are done.
    done: Arc<(Mutex<Vec<u64>>, EventFd)>,
}

impl Handshakes {
    /// `epoll` will give this token when it is time for [`Handshakes::take_done`].
    pub fn new(epoll: &Epoll, token: u64) -> io::Result<Handshakes> {
        let signal = EventFd::new()?;
        epoll.add(&signal, token, EACH_SIGNAL)?;
        let pool = || tls::HandshakeThreads::new(2);
        Ok(Handshakes { accepted: pool(), dialled: pool(), done: Arc::new((Mutex::default(), signal)) })
    }

    pub fn run(
        &self,
        token: u64,
        is_dialled: bool,
        is_hello: bool,
        step: impl FnOnce() + Send + 'static,
    ) -> Option<SpareTask> {
        let done = self.done.clone();
        if is_dialled { &self.dialled } else { &self.accepted }.run(is_hello, move || {
            step();
            done.0.lock().push(token);
            done.1.signal();
        })
    }

    pub fn take_done(&self) -> Vec<u64> {
        std::mem::take(&mut self.done.0.lock())
    }
}
