//! The sending thread, which writes a busy role holder's packets while its loop goes on.
//!
//! A hub sends to dozens of peers at once, and each write may have to wake a process. That took a quarter of its loop's
//! time. `journal/hub-loop.md` has the measurements.
//!
//! The loop *lends* the thread a connection's frames. The thread writes once, and reports only if some are left.
//!
//! Invariant: before the loop writes to a connection, or lends more for it, it takes back whatever is left of the last
//! loan. So frames keep their order, and a thread that falls behind is lent nothing more.

use super::link::{Outbox, Token};
use super::socket::PlainWriter;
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

/// One for each connection, once it has had a loan.
pub(super) struct Loan(Arc<Mutex<Lent>>);

struct Lent {
    /// `None` once the connection is closed.
    writer: Option<PlainWriter>,
    frames: Outbox,
    error: Option<io::Error>,
}

/// The loans of one flush.
#[derive(Default)]
pub(super) struct Loans(Vec<(Token, Arc<Mutex<Lent>>)>);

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

    pub fn write(&self, Loans(loans): Loans) {
        if loans.is_empty() {
            return;
        }
        let unfinished = self.unfinished.clone();
        self.thread.run(move || {
            for (token, lent) in loans {
                if !lent.lock().write() {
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

impl Loan {
    pub fn new(writer: PlainWriter) -> Loan {
        Loan(Arc::new(Mutex::new(Lent { writer: Some(writer), frames: Outbox::default(), error: None })))
    }

    /// Lends what may leave, and returns its length. It does not while anything of the last loan is left.
    pub fn lend(&self, token: Token, outbox: &mut Outbox, loans: &mut Loans) -> Option<usize> {
        let mut lent = self.0.lock();
        (!lent.frames.has_ready()).then(|| {
            loans.0.push((token, self.0.clone()));
            outbox.move_ready_to(&mut lent.frames)
        })
    }

    /// Puts what is left back at the front, and returns its length; or the error that the thread has met.
    pub fn take_back(&self, outbox: &mut Outbox) -> io::Result<usize> {
        let mut lent = self.0.lock();
        lent.error.take().map_or_else(|| Ok(outbox.put_back(&mut lent.frames)), Err)
    }
}

impl Drop for Loan {
    /// What was flushed leaves before the socket closes, as if the loop had written it.
    fn drop(&mut self) {
        let mut lent = self.0.lock();
        lent.write();
        lent.writer = None;
    }
}

impl Lent {
    /// Returns whether nothing is left.
    fn write(&mut self) -> bool {
        let Some(writer) = self.writer.as_ref().filter(|_| self.frames.has_ready() && self.error.is_none())
        else {
            return true;
        };
        let written = writer.write(&self.frames.ready());
        match written {
            Ok(taken) => self.frames.consume(taken),
            Err(error) => self.error = Some(error),
        }
        !self.frames.has_ready()
    }
}
