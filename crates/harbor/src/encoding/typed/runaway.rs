//! Stopping a type that recurses without end in serde's own buffer, as an untagged `enum E { Leaf(u32), Group(Box<E>) }`
//! does if it is given text.
//!
//! No reader of ours is asked there. But serde makes an error of our type for each variant that fails. So that error
//! looks at the depth of the stack, and unwinds it, since a returned error would only lead to the next variant.
//!
//! The same error leaves a trace, since serde may swallow it.

use super::Checked;
use super::fingerprint::{TOO_DEEP, hash};
use serde::de;
use std::cell::Cell;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// What one reading may use of the stack: half of a run's.
const MOST_BYTES: usize = 2 << 20;

thread_local! {
    /// The lowest address that the reading under way may reach.
    static FLOOR: Cell<usize> = const { Cell::new(0) };
    /// All that this thread has made.
    static ERRORS: Cell<Errors> = const { Cell::new(Errors { count: 0, sum: 0 }) };
}

#[derive(Clone, Copy, PartialEq)]
pub struct Errors {
    pub count: u64,
    /// Of the hashes of their texts.
    sum: u64,
}

/// With the errors that `read` made, whether or not it returns one.
pub fn with_errors<T>(read: impl FnOnce() -> T) -> (T, Errors) {
    let (before, result, after) = (ERRORS.get(), read(), ERRORS.get());
    (result, Errors { count: after.count - before.count, sum: after.sum.wrapping_sub(before.sum) })
}

/// An error that is made only while there is room on the stack.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Watched<E>(pub E);

/// What the stack is unwound with.
struct Runaway;

pub fn watch<T>(read: impl FnOnce() -> T) -> Checked<T> {
    let outer = FLOOR.replace(stack_address().saturating_sub(MOST_BYTES));
    let result = catch_unwind(AssertUnwindSafe(read));
    FLOOR.set(outer);
    result.map_err(|panic| if panic.is::<Runaway>() { TOO_DEEP.into() } else { resume_unwind(panic) })
}

impl<E> Watched<E> {
    pub fn inner(self) -> E {
        self.0
    }
}

impl<E: de::Error> de::Error for Watched<E> {
    fn custom<T: fmt::Display>(problem: T) -> Self {
        // Where unwinding would end the process, the rest of the stack may yet be enough.
        if cfg!(panic = "unwind") && stack_address() < FLOOR.get() {
            resume_unwind(Box::new(Runaway));
        }
        let (problem, Errors { count, sum }) = (problem.to_string(), ERRORS.get());
        ERRORS.set(Errors { count: count + 1, sum: sum.wrapping_add(hash(&problem)) });
        Watched(E::custom(problem))
    }
}

fn stack_address() -> usize {
    let here = 0u8;
    std::ptr::from_ref(std::hint::black_box(&here)).addr()
}
