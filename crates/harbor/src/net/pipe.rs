//! A *pipe* carries a busy connection's short frames through shared memory, in one direction, where both ends are on one machine.
//!
//! The kernel allocates, charges and frees a buffer for each packet on a socket, in memory that is cold on both cores. That
//! was a tenth of a large cluster's processor time. `journal/pipes.md` has the measurements.
//!
//! The sender offers a pipe by an empty frame, with which it passes a ring and a bell. It uses the ring once the receiver has
//! come to it, and rings the bell after each record. Whatever finds no room goes by the socket, which also shows the end of
//! either process, as ever. So nobody waits for a pipe. Its frames have no checksums, since they never leave memory.
//!
//! A busy hub has a [`Lookout`] read its pipes whenever it wakes. Meanwhile nobody rings for what can wait until its next look.
//!
//! Invariant: frames are handled in the order in which they were sent. A record is tagged with the bytes that had gone by the
//! socket since the offer. The receiver takes the records with its present count before each frame from the socket, and
//! before the socket's end.

use super::frame;
use super::link::{Outbox, Token};
use super::socket::PlainWriter;
use crate::os::{EACH_SIGNAL, Epoll, EventFd, RingReader, RingWatch, RingWriter};
use harbor_core::UsualLines;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

/// Set in a connection's token, it names the bell.
pub(super) const BELL: Token = 1 << 61;

pub(super) struct PipeWriter {
    ring: RingWriter,
    bell: EventFd,
    pub by_socket: u64,
}

pub(super) struct PipeReader {
    ring: RingReader,
    /// It is only listened to.
    _bell: OwnedFd,
    pub by_socket: u64,
}

/// Invariant: once it has ended a promise to look, its next look finds all for which no bell has rung.
#[derive(Default)]
pub(super) struct Lookout {
    rings: Vec<(Token, RingWatch)>,
    has_promised: bool,
    must_look: bool,
}

impl Lookout {
    pub fn add(&mut self, token: Token, pipe: &PipeReader) {
        let watch = pipe.ring.watch();
        watch.set_looks(self.has_promised);
        self.rings.retain(|(_, watch)| watch.has_reader());
        self.rings.push((token, watch));
    }

    /// Says whether a look will come soon. Returns false if it is too late for that, and one must come first.
    pub fn promise(&mut self, looks_soon: bool) -> bool {
        if std::mem::replace(&mut self.has_promised, looks_soon) != looks_soon {
            self.rings.iter().for_each(|(_, watch)| watch.set_looks(looks_soon));
        }
        self.must_look |= looks_soon;
        looks_soon || !self.must_look
    }

    /// Rings the bells of the pipes that have something new.
    pub fn look(&mut self, mut ring: impl FnMut(Token)) {
        if std::mem::replace(&mut self.must_look, self.has_promised) {
            self.rings.retain_mut(|(token, watch)| {
                if watch.has_news() {
                    ring(*token | BELL);
                }
                watch.has_reader()
            });
        }
    }
}

impl PipeWriter {
    /// Call it between two frames.
    pub fn offer(socket: &PlainWriter) -> io::Result<PipeWriter> {
        let ((ring, file), bell) = (RingWriter::new()?, EventFd::new()?);
        let mut offer = [0; frame::HEADER];
        frame::seal(&mut offer, &[], 0).expect("it is empty");
        socket.pass(&offer, &[file.as_fd(), bell.as_fd()])?;
        Ok(PipeWriter { ring, bell, by_socket: 0 })
    }

    /// Takes the frames that may leave, if they are whole, and all have room. Returns their length.
    pub fn write(&mut self, outbox: &mut Outbox) -> Option<usize> {
        let taken =
            outbox.is_between_frames().then(|| self.ring.write(self.by_socket, &outbox.pieces()))??;
        if !(outbox.can_wait() && self.ring.is_watched()) {
            self.bell.signal();
        }
        Some(taken)
    }

    pub fn note_usual(&self, lines: &mut UsualLines) {
        self.ring.note_usual(lines);
    }
}

impl PipeReader {
    pub fn accept([file, bell]: [OwnedFd; 2], epoll: &Epoll, token: Token) -> io::Result<PipeReader> {
        // The sender may use the ring as soon as it has a reader, so that comes last.
        epoll.add(&bell, token | BELL, EACH_SIGNAL)?;
        Ok(PipeReader { ring: RingReader::new(&file)?, _bell: bell, by_socket: 0 })
    }

    pub fn prefetch(&self) {
        self.ring.prefetch();
    }

    pub fn note_usual(&self, lines: &mut UsualLines) {
        self.ring.note_usual(lines);
    }

    /// Appends the frames that come before the socket's next.
    pub fn read(&mut self, frames: &mut Vec<u8>) -> io::Result<()> {
        self.ring.read(self.by_socket, frames)
    }
}
