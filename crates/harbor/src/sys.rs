//! The few Linux calls that the standard library lacks.
//!
//! We call `epoll` ourselves because common event loops round their timeouts up to a whole millisecond,
//! which is five times the round trip within a rack.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;

pub(crate) const READABLE: u32 = libc::EPOLLIN as u32;
pub(crate) const WRITABLE: u32 = libc::EPOLLOUT as u32;
/// Reports each signal once, to one waiter, with no need to read it.
pub(crate) const EACH_SIGNAL: u32 = (libc::EPOLLIN | libc::EPOLLET) as u32;

pub(crate) struct Epoll(OwnedFd);

pub(crate) struct Events(Vec<libc::epoll_event>);

impl Epoll {
    pub fn new() -> io::Result<Epoll> {
        // SAFETY: it takes no pointer, and returns a new descriptor.
        unsafe { own(libc::epoll_create1(libc::EPOLL_CLOEXEC)).map(Epoll) }
    }

    pub fn add(&self, source: &impl AsRawFd, token: u64, interest: u32) -> io::Result<()> {
        self.control(libc::EPOLL_CTL_ADD, source.as_raw_fd(), token, interest)
    }

    pub fn modify(&self, source: &impl AsRawFd, token: u64, interest: u32) -> io::Result<()> {
        self.control(libc::EPOLL_CTL_MOD, source.as_raw_fd(), token, interest)
    }

    fn control(&self, op: libc::c_int, fd: RawFd, token: u64, interest: u32) -> io::Result<()> {
        let mut event = libc::epoll_event { events: interest, u64: token };
        // SAFETY: `event` outlives the call.
        check(unsafe { libc::epoll_ctl(self.0.as_raw_fd(), op, fd, &mut event) }.into()).map(drop)
    }

    /// May return early with no events.
    pub fn wait(&self, events: &mut Events, timeout: Option<Duration>) {
        let (fd, list, room) =
            (self.0.as_raw_fd(), events.0.as_mut_ptr(), events.0.capacity() as libc::c_int);
        let exact = timeout.map(timespec);
        let exact = exact.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
        let no_mask = std::ptr::null::<libc::sigset_t>();
        // SAFETY: `list` has room for `room` events, and `exact` is null or outlives the call.
        let count =
            check(unsafe { libc::syscall(libc::SYS_epoll_pwait2, fd, list, room, exact, no_mask, 0usize) });
        let count = match count {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                // Linux before 5.11 counts only milliseconds.
                let ms =
                    timeout.map_or(-1, |span| span.as_micros().div_ceil(1000).try_into().unwrap_or(i32::MAX));
                // SAFETY: as above.
                check(unsafe { libc::epoll_wait(fd, list, room, ms) }.into())
            }
            count => count,
        };
        // SAFETY: the kernel has filled in this many.
        unsafe { events.0.set_len(count.unwrap_or(0) as usize) }
    }
}

impl Events {
    pub fn with_capacity(capacity: usize) -> Events {
        Events(Vec::with_capacity(capacity))
    }

    /// Tokens, and what their sources are ready for.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u32)> {
        self.0.iter().map(|event| (event.u64, event.events))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Wakes a thread that waits on an [`Epoll`] for [`EACH_SIGNAL`].
pub(crate) struct Bell(OwnedFd);

impl Bell {
    pub fn new() -> io::Result<Bell> {
        // SAFETY: it takes no pointer, and returns a new descriptor.
        unsafe { own(libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK)).map(Bell) }
    }

    pub fn ring(&self) {
        // SAFETY: the descriptor is ours. The call fails only after 2^64 rings.
        unsafe { libc::eventfd_write(self.0.as_raw_fd(), 1) };
    }
}

impl AsRawFd for Bell {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// A [`Bell`] that rings later.
pub(crate) struct Alarm(OwnedFd);

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        // SAFETY: it takes no pointer, and returns a new descriptor.
        unsafe { own(libc::timerfd_create(libc::CLOCK_MONOTONIC, libc::TFD_CLOEXEC)).map(Alarm) }
    }

    /// Replaces the last setting. `None` cancels it.
    pub fn set(&self, after: Option<Duration>) {
        let never = timespec(Duration::ZERO);
        let setting = libc::itimerspec { it_interval: never, it_value: after.map_or(never, timespec) };
        // SAFETY: `setting` outlives the call, which cannot fail on a timer and a valid time.
        unsafe { libc::timerfd_settime(self.0.as_raw_fd(), 0, &setting, std::ptr::null_mut()) };
    }
}

impl AsRawFd for Alarm {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// The clock behind `Instant`, as a number that all processes of this machine agree on.
pub(crate) fn uptime() -> Duration {
    let mut time = timespec(Duration::ZERO);
    // SAFETY: `time` outlives the call, which cannot fail on this clock.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// By default the kernel may wake this thread 50 µs late.
pub(crate) fn sharpen_timers() {
    const SLACK_NS: libc::c_ulong = 1000;
    // SAFETY: it takes no pointer. If it is refused, timers are merely blunter.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, SLACK_NS) };
}

pub(crate) fn check(result: libc::c_long) -> io::Result<libc::c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// # Safety
/// `fd` is negative, or open and owned by nothing else.
unsafe fn own(fd: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the caller's promise.
    check(fd.into()).map(|_| unsafe { OwnedFd::from_raw_fd(fd) })
}

fn timespec(span: Duration) -> libc::timespec {
    libc::timespec { tv_sec: span.as_secs().min(i32::MAX as u64) as _, tv_nsec: span.subsec_nanos() as _ }
}
