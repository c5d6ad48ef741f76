//! The descriptors that a forked child must not keep: a node's sockets, and its files that bear locks.
//!
//! They would keep a dead parent's ports and data from the process that is to replace it, and a live parent's connections
//! from ever closing. In the child each becomes `/dev/null`, so that nothing else gets its number.
//!
//! Invariant: the child loses no other descriptor. Each is listed with its inode, which no later socket has.

use rustix::fs::{FileType, Mode, OFlags, Stat, fstat};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};

/// By number, up to Linux's usual limit. Only the pages in use take memory, and the child needs no lock.
static LISTED: [AtomicU64; 1 << 20] = [const { AtomicU64::new(0) }; 1 << 20];
static END: AtomicUsize = AtomicUsize::new(0);

/// A file may be opened again under the same number, so it is listed only while this lasts.
pub(crate) struct WithheldFile(std::fs::File);

/// Does nothing to any other kind of descriptor.
pub(crate) fn withhold_socket(socket: impl AsFd) {
    list(socket.as_fd(), |kind| kind == FileType::Socket);
}

impl From<std::fs::File> for WithheldFile {
    fn from(file: std::fs::File) -> WithheldFile {
        list(file.as_fd(), |_| true);
        WithheldFile(file)
    }
}

impl std::ops::Deref for WithheldFile {
    type Target = std::fs::File;

    fn deref(&self) -> &std::fs::File {
        &self.0
    }
}

impl AsFd for WithheldFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for WithheldFile {
    fn drop(&mut self) {
        LISTED.get(self.0.as_raw_fd() as usize).inspect(|listed| listed.store(0, SeqCst));
    }
}

fn list(descriptor: BorrowedFd, wanted: fn(FileType) -> bool) {
    // A `Once` could be left half done by a fork. Two handlers do no harm.
    static IS_WATCHED: AtomicBool = AtomicBool::new(false);
    if !IS_WATCHED.load(SeqCst) {
        // SAFETY: the handler takes no lock, and allocates nothing.
        unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
        IS_WATCHED.store(true, SeqCst);
    }
    let number = descriptor.as_raw_fd() as usize;
    if let (Some(listed), Ok(stat)) = (LISTED.get(number), fstat(descriptor))
        && wanted(FileType::from_raw_mode(stat.st_mode))
    {
        END.fetch_max(number + 1, SeqCst);
        listed.store(name_of(stat), SeqCst);
    }
}

fn name_of(stat: Stat) -> u64 {
    stat.st_dev.rotate_left(32) ^ stat.st_ino
}

extern "C" fn in_child() {
    let null = rustix::fs::open(c"/dev/null", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    for (number, listed) in (0..).zip(&LISTED[..END.swap(0, SeqCst)]) {
        let name = listed.swap(0, SeqCst);
        // SAFETY: this is the only thread, and the descriptor's owner is never used or dropped in a child.
        unsafe {
            if name != 0 && fstat(BorrowedFd::borrow_raw(number)).map(name_of) == Ok(name) {
                match &null {
                    Ok(null) => libc::dup3(null.as_raw_fd(), number, libc::O_CLOEXEC),
                    Err(_) => libc::close(number),
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::{Pid, WaitOptions, waitpid};
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    #[test]
    fn a_child_loses_what_is_withheld_and_nothing_that_has_since_taken_a_number() {
        let (file, pairs) = (
            WithheldFile::from(tempfile::tempfile().unwrap()),
            [(); 2].map(|()| UnixStream::pair().unwrap()),
        );
        let [(socket, own), (closed, _)] = pairs;
        withhold_socket(&socket);
        withhold_socket(&closed);
        let (mut reused, copy) = (OwnedFd::from(closed), file.try_clone().unwrap());
        rustix::io::dup2(&own, &mut reused).unwrap();
        let all = [file.as_fd(), socket.as_fd(), own.as_fd(), reused.as_fd(), copy.as_fd()];
        let names = || all.map(|descriptor| fstat(descriptor).map(name_of));
        let before = names();
        // SAFETY: the child only makes system calls.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::_exit((0..5).map(|at| i32::from(names()[at] != before[at]) << at).sum());
            }
            Pid::from_raw(child)
        };
        assert_eq!(waitpid(child, WaitOptions::empty()).unwrap().unwrap().1.exit_status(), Some(0b11));
    }
}
