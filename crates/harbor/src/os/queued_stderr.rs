//! Log lines on their way to stderr.
//!
//! A write to stderr blocks for as long as its reader stalls, and a node logs from its event loop. So one thread of the
//! process does the writing, and nothing but an exit or a panic waits for it, briefly.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const MOST_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_LIMIT: Duration = Duration::from_secs(2);

static QUEUE: Mutex<LineQueue> = Mutex::new(LineQueue::EMPTY);
static CHANGED: Condvar = Condvar::new();
/// The process that has the writing thread. A forked child has a copy of the queue, perhaps locked, and no thread.
static WRITING_PROCESS: AtomicU32 = AtomicU32::new(0);

/// Stderr, for a log that must never hold a node up. Harbor's messages are [`tracing`] events, which a subscriber writes
/// on the node's own threads. With plain stderr or stdout, a reader that stalls would freeze the node.
///
/// ```text
/// tracing_subscriber::fmt().with_writer(|| harbor::QueuedStderr).init();
/// ```
///
/// Each `write` is one line. Up to a megabyte of them wait for the reader. Past that the oldest are dropped, and a warning
/// says how many. `flush` waits up to two seconds for them to be written, as does the process's exit.
/// A child that is forked after the first line writes straight to stderr.
#[derive(Clone, Copy, Debug)]
pub struct QueuedStderr;

impl QueuedStderr {
    /// Sends the messages of panics this way too, in place of the present hook.
    pub fn take_panics() {
        std::panic::set_hook(Box::new(|panic| {
            let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
            let mut words = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
            if trace.status() == std::backtrace::BacktraceStatus::Captured {
                words += &trace.to_string();
            }
            // An abort may follow, which waits for nothing.
            _ = QueuedStderr.write_all(words.as_bytes()).and_then(|()| QueuedStderr.flush());
        }));
    }
}

impl Write for QueuedStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if ![0, std::process::id()].contains(&WRITING_PROCESS.load(Relaxed)) {
            // The lock of `io::stderr` may have been copied too.
            return Ok(rustix::io::write(io::stderr(), line)?);
        }
        let mut queue = QUEUE.lock();
        queue.push(line);
        if WRITING_PROCESS.load(Relaxed) == 0 {
            std::thread::Builder::new().name("harbor-log".into()).spawn(write_lines)?;
            WRITING_PROCESS.store(std::process::id(), Relaxed);
            // SAFETY: the function is sound to call at any time, and cannot unwind.
            unsafe { libc::atexit(flush) };
        }
        CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        flush();
        Ok(())
    }
}

extern "C" fn flush() {
    if WRITING_PROCESS.load(Relaxed) == std::process::id() {
        let is_busy = |queue: &mut LineQueue| queue.is_writing || !queue.lines.is_empty();
        CHANGED.wait_while_for(&mut QUEUE.lock(), is_busy, FLUSH_LIMIT);
    }
}

fn write_lines() {
    let mut queue = QUEUE.lock();
    loop {
        let Some(line) = queue.pop() else {
            CHANGED.notify_all();
            CHANGED.wait(&mut queue);
            continue;
        };
        let dropped = std::mem::take(&mut queue.dropped);
        queue.is_writing = true;
        MutexGuard::unlocked(&mut queue, || {
            // There is nowhere to report that a line cannot be written.
            _ = io::stderr().write_all(&line);
            if dropped > 0 {
                tracing::warn!(dropped, "log lines were dropped, since stderr was not read in time");
            }
        });
        queue.is_writing = false;
    }
}

struct LineQueue {
    lines: VecDeque<Box<[u8]>>,
    bytes: usize,
    /// Since the last warning.
    dropped: u64,
    is_writing: bool,
}

impl LineQueue {
    const EMPTY: LineQueue = LineQueue { lines: VecDeque::new(), bytes: 0, dropped: 0, is_writing: false };

    /// The newest line always stays: it may be the last words.
    fn push(&mut self, line: &[u8]) {
        while self.bytes + line.len() > MOST_QUEUED_BYTES && self.pop().is_some() {
            self.dropped += 1;
        }
        self.bytes += line.len();
        self.lines.push_back(line.into());
    }

    fn pop(&mut self) -> Option<Box<[u8]>> {
        self.lines.pop_front().inspect(|line| self.bytes -= line.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forked_child_is_still_heard() {
        QueuedStderr.write_all(b"\n").unwrap();
        let (reader, writer) = io::pipe().unwrap();
        // SAFETY: the child only writes, and ends itself if that hangs.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::alarm(10);
                libc::dup2(std::os::fd::AsRawFd::as_raw_fd(&writer), libc::STDERR_FILENO);
                _ = QueuedStderr.write_all(b"last words").and_then(|()| QueuedStderr.flush());
                libc::_exit(0);
            }
            libc::waitpid(child, std::ptr::null_mut(), 0);
        }
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "last words");
    }

    #[test]
    fn a_full_queue_drops_its_oldest_lines_and_counts_them() {
        let mut queue = LineQueue::EMPTY;
        (0..10).for_each(|number| queue.push(&vec![number; MOST_QUEUED_BYTES / 4]));
        assert_eq!(Vec::from_iter(queue.lines.iter().map(|line| line[0])), [6, 7, 8, 9]);
        assert_eq!((queue.dropped, queue.bytes), (6, MOST_QUEUED_BYTES));
        queue.push(&vec![10; MOST_QUEUED_BYTES + 1]);
        assert_eq!((queue.dropped, queue.pop().unwrap()[0], queue.bytes), (10, 10, 0));
    }
}
