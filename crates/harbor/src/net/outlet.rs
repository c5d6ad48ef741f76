//! The sending side of a role holder's connection, or of one to a hub, if it has no TLS. Both the loop and the
//! [sending thread](super::sender) write through it.
//!
//! Invariant: before the loop writes, it takes back whatever is left of what it last lent, and until then it lends nothing more.
//! So frames keep their order, and a thread that falls behind has no queue.

use super::link::Outbox;
use super::pipe::PipeWriter;
use super::socket::PlainWriter;
use crate::os::Mutex;
use std::io;
use std::sync::Arc;

/// A connection on one machine is offered a pipe at this write. Most have far fewer in all, or far more.
pub(super) const WRITES_BEFORE_PIPE: u32 = 64;

pub(super) struct Outlet(Arc<Mutex<Shared>>);

pub(super) struct Loan(Arc<Mutex<Shared>>);

struct Shared {
    /// `None` once the connection is closed.
    ways: Option<Ways>,
    lent: Outbox,
    /// What the thread has met.
    error: Option<io::Error>,
}

struct Ways {
    socket: PlainWriter,
    pipe: Option<PipeWriter>,
    /// `None` if it is to offer none, or has.
    writes_before_pipe: Option<u32>,
}

impl Outlet {
    pub fn new(socket: PlainWriter, is_local: bool) -> Outlet {
        let ways = Ways { socket, pipe: None, writes_before_pipe: is_local.then_some(WRITES_BEFORE_PIPE) };
        Outlet(Arc::new(Mutex::new(Shared { ways: Some(ways), lent: Outbox::default(), error: None })))
    }

    pub fn note_usual(&self, lines: &mut harbor_core::UsualLines) {
        lines.add(&*self.0);
        self.0.lock().ways.iter().flat_map(|ways| &ways.pipe).for_each(|pipe| pipe.note_usual(lines));
    }

    /// Lends what may leave, unless anything of the last loan is left.
    pub fn lend(&self, outbox: &mut Outbox) -> Option<Loan> {
        let mut shared = self.0.lock();
        (!shared.lent.has_ready()).then(|| {
            outbox.move_ready_to(&mut shared.lent);
            Loan(self.0.clone())
        })
    }

    /// Puts what is left of the last loan back at the front. It fails if the thread has.
    pub fn take_back(&self, outbox: &mut Outbox) -> io::Result<()> {
        self.0.lock().take_back(outbox)
    }

    /// Writes all that may leave. Returns whether the socket is full.
    pub fn write(&self, outbox: &mut Outbox) -> io::Result<bool> {
        let mut shared = self.0.lock();
        shared.take_back(outbox)?;
        shared.ways.as_mut().expect("it is open until it is dropped").write(outbox)
    }
}

impl Drop for Outlet {
    /// What was flushed leaves before the socket closes, as if the loop had written it.
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        shared.write_lent();
        shared.ways = None;
    }
}

impl Loan {
    /// Returns whether nothing is left for the loop to do.
    pub fn write(self) -> bool {
        self.0.lock().write_lent()
    }
}

impl Shared {
    fn take_back(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        outbox.put_back(&mut self.lent);
        self.error.take().map_or(Ok(()), Err)
    }

    fn write_lent(&mut self) -> bool {
        let Some(ways) = self.ways.as_mut().filter(|_| self.error.is_none()) else { return true };
        self.error = ways.write(&mut self.lent).err();
        !self.lent.has_ready()
    }
}

impl Ways {
    /// Returns whether the socket is full.
    fn write(&mut self, outbox: &mut Outbox) -> io::Result<bool> {
        while outbox.has_ready() {
            if let Some(left) = self.writes_before_pipe {
                self.count_write(left, outbox);
            }
            let (taken, is_full) = match self.pipe.as_mut().and_then(|pipe| pipe.write(outbox)) {
                Some(taken) => (taken, false),
                None => {
                    let (taken, is_full) = self.socket.write(&outbox.ready())?;
                    self.pipe.iter_mut().for_each(|pipe| pipe.by_socket += taken as u64);
                    (taken, is_full)
                }
            };
            outbox.consume(taken);
            if is_full {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Only speed depends on a pipe. If none can be had, it tries again much later.
    #[cold]
    fn count_write(&mut self, left: u32, outbox: &Outbox) {
        self.writes_before_pipe = Some(left.saturating_sub(1));
        if left == 0 && outbox.is_between_frames() {
            self.pipe = PipeWriter::offer(&self.socket).ok();
            self.writes_before_pipe = self.pipe.is_none().then_some(100 * WRITES_BEFORE_PIPE);
        }
    }
}
