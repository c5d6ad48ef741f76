//! The sending thread, which writes a busy role holder's packets while its loop goes on.
//!
//! A hub sends to dozens of peers at once, and each write may have to wake a process. That took a quarter of its loop's
//! time. `journal/hub-loop.md` has the measurements.
//!
//! The loop lends the thread the frames of each [`outlet`](super::outlet). The thread reports only if some are left.

use super::link::Token;
use super::outlet::Loan;
use crate::os::{BlockingPool, EACH_SIGNAL, Epoll, EventFd, Mutex};
use std::io;
use std::sync::Arc;

/// Fewer writes are not worth waking the thread.
pub(super) const FEWEST_WRITES: usize = 6;

pub(super) struct Sender {
    thread: BlockingPool,
    /// The connections that have not taken all that was lent for them.
    unfinished: Arc<(Mutex<Vec<Token>>, EventFd)>,
}

impl Sender {
    /// `epoll` will give this token when it is time for [`Sender::take_unfinished`].
    pub fn new(epoll: &Epoll, token: Token) -> io::Result<Sender> {
        let signal = EventFd::new()?;
        epoll.add(&signal, token, EACH_SIGNAL)?;
        Ok(Sender {
            thread: BlockingPool::new("harbor-send", 1),
            unfinished: Arc::new((Mutex::default(), signal)),
        })
    }

    pub fn write(&self, loans: Vec<(Token, Loan)>) {
        if loans.is_empty() {
            return;
        }
        let unfinished = self.unfinished.clone();
        self.thread.run(move || {
            for (token, loan) in loans {
                if !loan.write() {
                    unfinished.0.lock().push(token);
                    unfinished.1.signal();
                }
            }
        });
    }

    pub fn take_unfinished(&self) -> Vec<Token> {
        std::mem::take(&mut self.unfinished.0.lock())
    }
}
