//! Lending a segment to another process on this machine: see `Op::Lend`, and `journal/lending.md`.
//!
//! Each loan is one connection to a Unix socket of the hub's. The lender sends descriptors of the segment and of its
//! directory, and the hub sends receipts back. Nothing waits on the lender's end, so a receipt wakes nobody. The lender
//! ends the loan by shutting that end, and the kernel has then either queued each receipt or refused it.
//!
//! Two locks tell each side of the other, however it stands still or dies. The segment's descriptor holds one, for as long
//! as anything can write through it. The other is on the very descriptor by which the lender has its directory to itself.

use super::Directory;
use super::byte_locks::{BORROWED, lock};
use crate::os::is_own_user;
use harbor_core::Incarnation;
use harbor_core::disk::{File, LoanId};
use rustc_hash::FxHashMap;
use rustix::fs::OFlags;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, Socket, Type};
use std::io::{self, ErrorKind, IoSlice, Read};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::sync::Arc;

/// The loans that this node has made.
#[derive(Default)]
pub(super) struct Lent(FxHashMap<LoanId, (File, Arc<Socket>)>);

/// What goes with the descriptors.
#[derive(Serialize, Deserialize)]
pub(super) struct Terms {
    pub loan: LoanId,
    pub segment: u32,
    pub len: u64,
    /// A digest of where the segment's blocks are, even after a power cut.
    pub extents: u64,
}

impl Lent {
    pub fn has(&self, file: File) -> bool {
        self.0.values().any(|(segment, _)| *segment == file)
    }

    /// Never waits.
    pub fn call(&mut self, loan: LoanId, segment: File, hub: Incarnation) -> Option<Arc<Socket>> {
        let socket = new_socket().ok()?;
        socket.connect(&address_of(hub).ok()?).ok()?;
        // Any user may take a dead hub's name.
        is_own_user(&socket).then(|| self.0.entry(loan).or_insert((segment, Arc::new(socket))).1.clone())
    }

    /// Never waits.
    pub fn collect(&mut self, loans: &[LoanId], ends: bool) -> io::Result<Vec<u8>> {
        let mut receipts = Vec::with_capacity(4096);
        for loan in loans {
            let Some(mut socket) = self.0.get(loan).map(|(_, socket)| &**socket) else { continue };
            if ends {
                socket.shutdown(Shutdown::Both)?;
            }
            crate::os::count_system_call();
            // A hub that dies before it takes the descriptors resets the connection.
            if let Err(error) = socket.read_to_end(&mut receipts)
                && !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionReset)
            {
                return Err(error);
            }
            if ends {
                self.0.remove(loan);
            }
        }
        Ok(receipts)
    }
}

pub(super) fn send(directory: &Directory, terms: &Terms, hub: &Socket) -> io::Result<()> {
    let segment = directory.open(File::Segment(terms.segment), OFlags::RDWR | OFlags::DIRECT)?;
    let segment = crate::os::WithheldFile::from(segment);
    lock(&segment, BORROWED)?;
    let directory = directory.reopen_marked(mark_of(terms.loan))?;
    let descriptors = [segment.as_fd(), directory.as_fd()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    let terms = postcard::to_stdvec(terms).expect("it is plain data");
    sendmsg(hub, &[IoSlice::new(&terms)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

pub(super) fn new_socket() -> io::Result<Socket> {
    crate::os::fill_standard_streams();
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
        .inspect(|socket| crate::os::withhold_socket(socket))
}

pub(super) fn address_of(hub: Incarnation) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0harbor-loans/{:x}", hub.0))
}

/// The byte of its directory that the lender has locked.
pub(super) fn mark_of(LoanId(lender, _): LoanId) -> i64 {
    (lender.0 >> 2) as i64
}
