//! Stacks for runs. Each has a guard page, and takes memory only as far as it is used.

use corosensei::stack::{self, DefaultStack, StackPointer};
use rustix::mm::{Advice, madvise};
use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

const BYTES: usize = 4 << 20;
/// Linux allows a process 65,530 by default. One that has used them all can allocate nothing, so we leave it a quarter.
const MOST_MAPPINGS: usize = 48_000;

static MAPPINGS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// For [`with_room`]: as many as its calls have been nested.
    static SPARES: RefCell<Vec<Stack>> = const { RefCell::new(Vec::new()) };
}

pub struct Stack {
    memory: DefaultStack,
    _mappings: Mappings,
}

/// A part of the process's allowance for the stacks of runs and of threads, until it is dropped.
pub(crate) struct Mappings(usize);

impl Mappings {
    pub fn take(count: usize) -> io::Result<Mappings> {
        let (before, taken) = (MAPPINGS.fetch_add(count, Ordering::Relaxed), Mappings(count));
        match before + count <= MOST_MAPPINGS {
            true => Ok(taken),
            false => Err(io::Error::other(format!("this process's stacks take {MOST_MAPPINGS} mappings"))),
        }
    }
}

impl Drop for Mappings {
    fn drop(&mut self) {
        MAPPINGS.fetch_sub(self.0, Ordering::Relaxed);
    }
}

impl Stack {
    pub fn new() -> io::Result<Stack> {
        let (_mappings, memory) = (Mappings::take(2)?, DefaultStack::new(BYTES)?);
        let bottom = stack::Stack::base(&memory).get() - BYTES;
        // SAFETY: the range is ours, and the advice changes none of its bytes. If it is refused, the first
        // touch may take a huge page.
        _ = unsafe { madvise(bottom as *mut _, BYTES, Advice::LinuxNoHugepage) };
        Ok(Stack { memory, _mappings })
    }

    /// Where a run begins, and a line of the next page.
    pub(crate) fn note_usual(&self, lines: &mut harbor_core::UsualLines) {
        let base = stack::Stack::base(self).get();
        lines.add(self);
        lines.add_range(base - 1024..base);
        lines.add_range(base - 4160..base - 4096);
    }
}

/// Runs `work` on a stack as large as a run's, which the reading of a value counts on. A caller's own may be small.
pub(crate) fn with_room<T>(work: impl FnOnce() -> T) -> T {
    let spare = SPARES.try_with(|spares| spares.borrow_mut().pop()).ok().flatten();
    // A result that has committed must be read even if no stack is to be had.
    let Some(mut stack) = spare.or_else(|| Stack::new().ok()) else {
        return work();
    };
    let result = corosensei::on_stack(&mut stack, work);
    _ = SPARES.try_with(|spares| spares.borrow_mut().push(stack));
    result
}

// SAFETY: it owns its memory, and a run that uses it is not `Send`.
unsafe impl Send for Stack {}

// SAFETY: it is a `DefaultStack`.
unsafe impl stack::Stack for Stack {
    fn base(&self) -> StackPointer {
        self.memory.base()
    }

    fn limit(&self) -> StackPointer {
        self.memory.limit()
    }
}

#[test]
fn nested_work_keeps_its_stacks_for_the_next() {
    for _ in 0..3 {
        with_room(|| with_room(|| ()));
        assert_eq!(SPARES.with_borrow(Vec::len), 2);
    }
}
