//! Stacks for runs. Each has a guard page, and takes memory only as far as it is used.

use corosensei::stack::{self, DefaultStack, StackPointer};
use rustix::mm::{Advice, madvise};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

const BYTES: usize = 4 << 20;
/// A stack takes two of the 65,530 mappings that Linux allows a process by default. A process that has used
/// them all can allocate nothing, so we leave it a quarter.
const MOST_IN_A_PROCESS: usize = 24_000;

static COUNT: AtomicUsize = AtomicUsize::new(0);

pub struct Stack(DefaultStack);

impl Stack {
    pub fn new() -> io::Result<Stack> {
        if COUNT.load(Ordering::Relaxed) >= MOST_IN_A_PROCESS {
            return Err(io::Error::other(format!("this process has {MOST_IN_A_PROCESS} runs under way")));
        }
        let memory = DefaultStack::new(BYTES)?;
        COUNT.fetch_add(1, Ordering::Relaxed);
        let bottom = stack::Stack::base(&memory).get() - BYTES;
        // SAFETY: the range is ours, and the advice changes none of its bytes. If it is refused, the first
        // touch may take a huge page.
        _ = unsafe { madvise(bottom as *mut _, BYTES, Advice::LinuxNoHugepage) };
        Ok(Stack(memory))
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

// SAFETY: it is a `DefaultStack`.
unsafe impl stack::Stack for Stack {
    fn base(&self) -> StackPointer {
        self.0.base()
    }

    fn limit(&self) -> StackPointer {
        self.0.limit()
    }
}
