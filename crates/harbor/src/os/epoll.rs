//! Waiting for sockets, with timeouts finer than a millisecond.
//!
//! Common event loops round their timeouts up to a whole millisecond, which is five times the round trip within a
//! rack. So we use `epoll` directly.

use super::clock::timespec;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

/// What a source is watched for, or is ready for.
pub(crate) type Readiness = EventFlags;

pub(crate) const READABLE: Readiness = EventFlags::IN;
pub(crate) const WRITABLE: Readiness = EventFlags::OUT;
/// Reports each signal once, to one waiter, with no need to read it.
pub(crate) const EACH_SIGNAL: Readiness = EventFlags::IN.union(EventFlags::ET);

pub(crate) struct Epoll(OwnedFd);

pub(crate) struct Events(Vec<Event>);

impl Epoll {
    pub fn new() -> io::Result<Epoll> {
        Ok(Epoll(epoll::create(CreateFlags::CLOEXEC)?))
    }

    /// A socket is also [withheld](super::withheld) from children.
    pub fn add(&self, source: impl AsFd, token: u64, interest: Readiness) -> io::Result<()> {
        super::withheld::withhold_socket(&source);
        Ok(epoll::add(&self.0, source, EventData::new_u64(token), interest)?)
    }

    pub fn modify(&self, source: impl AsFd, token: u64, interest: Readiness) -> io::Result<()> {
        Ok(epoll::modify(&self.0, source, EventData::new_u64(token), interest)?)
    }

    pub fn remove(&self, source: impl AsFd) -> io::Result<()> {
        Ok(epoll::delete(&self.0, source)?)
    }

    /// May return early with no events.
    pub fn wait(&self, Events(events): &mut Events, timeout: Option<Duration>) {
        events.clear();
        super::count_system_call();
        if timeout.is_none() {
            // This way does not pass through the C library.
            _ = epoll::wait(&self.0, spare_capacity(events), None);
            return;
        }
        // `rustix` makes this call only with a feature that would stop every program that links us from running on
        // an older kernel.
        let timeout = timeout.map(timespec);
        let (list, capacity) = (events.as_mut_ptr(), events.capacity() as libc::c_int);
        let exact = timeout.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
        let no_mask = std::ptr::null::<libc::sigset_t>();
        // SAFETY: `list` has room for `capacity` events, `exact` is null or outlives the call, and both are laid out
        // as the kernel's own types.
        let count = unsafe {
            libc::syscall(libc::SYS_epoll_pwait2, self.0.as_raw_fd(), list, capacity, exact, no_mask, 0usize)
        };
        if count >= 0 {
            // SAFETY: the kernel has filled in this many.
            unsafe { events.set_len(count as usize) }
        } else if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
            // Linux before 5.11 counts only whole milliseconds.
            _ = epoll::wait(&self.0, spare_capacity(events), timeout.as_ref());
        }
    }
}

impl AsRawFd for Epoll {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl Events {
    pub fn with_capacity(capacity: usize) -> Events {
        Events(Vec::with_capacity(capacity))
    }

    /// As if that source were readable.
    pub fn add(&mut self, token: u64) {
        self.0.push(Event { flags: READABLE, data: EventData::new_u64(token) });
    }

    /// Tokens, and what their sources are ready for.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Readiness)> {
        self.0.iter().map(|&Event { data, flags, .. }| (data.u64(), flags))
    }
}
