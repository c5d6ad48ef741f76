//! The segments that this node has been [lent](super::loans), and its rounds of writes to them.

use super::Device;
use super::aio::Context;
use super::byte_locks::is_locked;
use super::directory::inode_in;
use super::extents::Extents;
use super::file::Aligned;
use super::loans::{Terms, address_of, mark_of, new_socket};
use crate::os::{EACH_SIGNAL, Epoll, Mutex, WithheldFile, count_system_call, is_own_user};
use harbor_core::Incarnation;
use harbor_core::disk::{File, LentWrite, LoanId, YES};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, recvmsg, send};
use socket2::Socket;
use std::fs;
use std::io::{self, ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

/// The `epoll` token on which to call [`Disk::review_loans`](super::Disk::review_loans).
pub(crate) const LOANS: u64 = 2;
/// Each separate page of a write takes a place in the disk's queue.
const HUGE_PAGE: usize = 2 << 20;
const DEPTH: usize = 32;
const BACKLOG: usize = 1024;

pub(super) struct Borrowed {
    listener: Socket,
    /// Lenders that have yet to send their descriptors.
    callers: Vec<Socket>,
    segments: FxHashMap<LoanId, Arc<Segment>>,
    device: Arc<Device>,
    writer: Arc<Mutex<Writer>>,
}

pub(super) struct Segment {
    terms: Terms,
    lender: Socket,
    file: WithheldFile,
    inode: u64,
    directory: WithheldFile,
}

/// What one round keeps for the next.
#[derive(Default)]
struct Writer {
    pages: Aligned,
    /// Made at the first round. Where the kernel refuses it, the writes go one by one.
    aio: Option<Option<Context>>,
}

impl Borrowed {
    pub fn listen(me: Incarnation, device: Arc<Device>, epoll: &Epoll) -> io::Result<Borrowed> {
        let listener = new_socket()?;
        listener.bind(&address_of(me)?)?;
        listener.listen(BACKLOG as i32)?;
        epoll.add(&listener, LOANS, EACH_SIGNAL)?;
        Ok(Borrowed {
            listener,
            callers: Vec::new(),
            segments: FxHashMap::default(),
            device,
            writer: Arc::default(),
        })
    }

    /// Takes new loans. A lender whose loan is not taken finds out when it is first written for.
    pub fn accept(&mut self, epoll: &Epoll) {
        crate::os::fill_standard_streams();
        let callers = std::iter::from_fn(|| Some(self.listener.accept().ok()?.0)).take(BACKLOG);
        self.callers.extend(
            callers.filter(|caller| is_own_user(caller) && epoll.add(caller, LOANS, EACH_SIGNAL).is_ok()),
        );
        for lender in std::mem::take(&mut self.callers) {
            match receive(&lender) {
                Ok((terms, [file, directory])) if self.device.covers(&file) => {
                    let (file, directory) = (WithheldFile::from(file), directory.into());
                    let inode = file.metadata().map_or(0, |metadata| metadata.ino());
                    self.segments
                        .insert(terms.loan, Arc::new(Segment { terms, lender, file, inode, directory }));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.callers.push(lender),
                _ => {}
            }
        }
    }

    /// What the loans that have ended leave behind, if any have. Dropping it can block.
    pub fn take_ended(&mut self) -> Option<impl Send + use<>> {
        let mut lenders = Vec::from_iter(
            self.segments.values().map(|segment| PollFd::new(&segment.lender, PollFlags::RDHUP)),
        );
        _ = poll(&mut lenders, Some(&Timespec::default()));
        let ended = self.segments.keys().zip(lenders).filter(|(_, lender)| !lender.revents().is_empty());
        let ended = Vec::from_iter(ended.map(|(&loan, _)| loan));
        let ended = Vec::from_iter(ended.iter().filter_map(|loan| self.segments.remove(loan)));
        (!ended.is_empty())
            .then(|| (ended, self.segments.is_empty().then(|| std::mem::take(&mut self.writer))))
    }

    /// Returns the work of an `Op::WriteLent`, which blocks. Only a failed flush is this node's own error.
    pub fn round(
        &mut self,
        epoll: &Epoll,
        writes: Vec<LentWrite>,
    ) -> impl FnOnce() -> io::Result<Vec<u8>> + use<> {
        if writes.iter().any(|write| !self.segments.contains_key(&write.loan)) {
            self.accept(epoll);
        }
        let segment_of = |write: &LentWrite| {
            let fits = |segment: &&Arc<Segment>| write.offset + write.data.len() as u64 <= segment.terms.len;
            self.segments.get(&write.loan).filter(fits).cloned()
        };
        let mut segments = Vec::from_iter(writes.iter().map(segment_of));
        let (device, writer) = (self.device.clone(), self.writer.clone());
        move || {
            writer.lock().write(&writes, &mut segments);
            device.flush()?;
            let is_taken = |(segment, write): (Option<Arc<Segment>>, &LentWrite)| {
                segment.is_some_and(|segment| segment.is_in_place() && segment.hand_over(&write.receipt))
            };
            Ok(segments.into_iter().zip(&writes).map(|pair| if is_taken(pair) { YES } else { 0 }).collect())
        }
    }
}

impl Writer {
    /// Takes away each segment whose write has failed.
    fn write(&mut self, writes: &[LentWrite], segments: &mut [Option<Arc<Segment>>]) {
        let mut rest = self.pages.refill(writes.iter().map(|write| &write.data[..]), HUGE_PAGE);
        let pages =
            writes.iter().map(|write| rest.split_off(..write.data.len()).expect("it was just put there"));
        if let Some(aio) = self.aio.get_or_insert_with(|| Context::new(DEPTH).ok()) {
            let all =
                segments.iter_mut().zip(writes.iter().zip(pages)).filter(|(segment, _)| segment.is_some());
            for some in Vec::from_iter(all).chunks_mut(DEPTH) {
                let requests = some.iter().filter_map(|(segment, (write, pages))| {
                    Some((&*segment.as_ref()?.file, write.offset, *pages))
                });
                let are_written = aio.write_all(requests);
                for ((segment, _), is_written) in some.iter_mut().zip(are_written) {
                    segment.take_if(|_| !is_written);
                }
            }
            return;
        }
        for (segment, (write, pages)) in segments.iter_mut().zip(writes.iter().zip(pages)) {
            count_system_call();
            segment.take_if(|segment| segment.file.write_all_at(pages, write.offset).is_err());
        }
    }
}

impl Segment {
    /// Whether the lender's next start would find what has been written, and has not begun.
    fn is_in_place(&self) -> bool {
        inode_in(&self.directory, File::Segment(self.terms.segment))
            .is_ok_and(|inode| inode == Some(self.inode))
            && Extents::of(&self.file).is_some_and(|extents| extents.digest() == self.terms.extents)
            && is_locked(&self.directory, mark_of(self.terms.loan))
    }

    fn hand_over(&self, receipt: &[u8]) -> bool {
        count_system_call();
        send(&self.lender, receipt, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Ok(receipt.len())
    }
}

fn receive(lender: &Socket) -> io::Result<(Terms, [fs::File; 2])> {
    let (mut terms, mut space) = ([0; 64], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let len = recvmsg(lender, &mut [IoSliceMut::new(&mut terms)], &mut control, flags)?.bytes;
    let files = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.map(fs::File::from).collect(),
        _ => Vec::new(),
    };
    postcard::from_bytes(&terms[..len]).ok().zip(files.try_into().ok()).ok_or(ErrorKind::InvalidData.into())
}
