//! A *pipe* carries a busy connection's short frames through shared memory, in one direction, where both ends are on one machine.
//!
//! The kernel allocates, charges and frees a buffer for each packet on a socket, in memory that is cold on both cores. That
//! was a tenth of a large cluster's processor time. `journal/pipes.md` has the measurements.
//!
//! The sender offers a pipe by an empty frame, with which it passes a ring and a bell. It uses the ring once the receiver has
//! come to it, and rings the bell after each record. Whatever finds no room goes by the socket, which also shows the end of
//! either process, as ever. So nobody waits for a pipe.
//!
//! Invariant: frames are handled in the order in which they were sent. A record is tagged with the bytes that had gone by the
//! socket since the offer. The receiver takes the records with its present count before each frame from the socket, and
//! before the socket's end.

use super::frame;
use super::link::{Outbox, Token};
use super::socket::PlainWriter;
use crate::os::{EACH_SIGNAL, Epoll, EventFd, RingReader, RingWriter};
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
            outbox.is_between_frames().then(|| self.ring.write(self.by_socket, &outbox.ready()))??;
        self.bell.signal();
        Some(taken)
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

    /// Appends the frames that come before the socket's next.
    pub fn read(&mut self, frames: &mut Vec<u8>) -> io::Result<()> {
        self.ring.read(self.by_socket, frames)
    }
}
