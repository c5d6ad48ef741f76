//! Stopping a type that recurses without end in serde's own buffer, as an untagged `enum E { Leaf(u32), Group(Box<E>) }`
//! does if it is given text.
//!
//! No reader of ours is asked there. But serde makes an error of our type for each variant that fails. So that error
//! looks at the depth of the stack, and unwinds it, since a returned error would only lead to the next variant.
//!
//! The same error counts the integers that are out of range, since serde may swallow it.

use super::Checked;
use super::fingerprint::TOO_DEEP;
use serde::de;
use std::cell::Cell;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// What one reading may use of the stack: half of a run's.
const MOST_BYTES: usize = 2 << 20;

thread_local! {
    /// The lowest address that the reading under way may reach.
    static FLOOR: Cell<usize> = const { Cell::new(0) };
    static OVERFLOWS: Cell<usize> = const { Cell::new(0) };
}

/// How often the last reading found an integer out of range.
pub fn overflows() -> usize {
    OVERFLOWS.get()
}

/// An error that is made only while there is room on the stack.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Watched<E>(pub E);

/// What the stack is unwound with.
struct Runaway;

pub fn watch<T>(read: impl FnOnce() -> T) -> Checked<T> {
    let outer = FLOOR.replace(stack_address().saturating_sub(MOST_BYTES));
    OVERFLOWS.set(0);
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
        Watched(E::custom(problem))
    }

    fn invalid_value(found: de::Unexpected, expected: &dyn de::Expected) -> Self {
        if matches!(found, de::Unexpected::Signed(_) | de::Unexpected::Unsigned(_)) {
            OVERFLOWS.set(OVERFLOWS.get() + 1);
        }
        Self::custom(format_args!("invalid value: {found}, expected {expected}"))
    }
}

fn stack_address() -> usize {
    let here = 0u8;
    std::ptr::from_ref(std::hint::black_box(&here)).addr()
}
