//! The error of a reading, which says where it arose, and stops a type that recurses without end.
//!
//! An untagged `enum E { Leaf(u32), Group(Box<E>) }` does so if it is given text. That is within serde's own buffer, where
//! no reader of ours is asked. But serde makes an error of our type for each variant that fails. So that error looks at
//! the depth of the stack, and unwinds it, since a returned error would only lead to the next variant.

use super::Checked;
use super::cbor::TOO_DEEP;
use serde::de;
use std::cell::Cell;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// What one reading may use of the stack: half of a run's.
const MOST_BYTES: usize = 2 << 20;

thread_local! {
    /// The lowest address that the reading under way may reach.
    static FLOOR: Cell<usize> = const { Cell::new(0) };
}

/// The problem, and the path to it. It is boxed, to keep results small.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.0)]
pub struct Misfit(Box<(String, String)>);

/// What the stack is unwound with.
struct Runaway;

impl Misfit {
    #[cold]
    pub fn within(mut self, step: String) -> Misfit {
        self.0.1.insert_str(0, &step);
        self
    }
}

impl de::Error for Misfit {
    #[cold]
    fn custom<T: fmt::Display>(problem: T) -> Misfit {
        // Where unwinding would end the process, the rest of the stack may yet be enough.
        if cfg!(panic = "unwind") && stack_address() < FLOOR.get() {
            resume_unwind(Box::new(Runaway));
        }
        Misfit(Box::new((problem.to_string(), String::new())))
    }
}

/// Every reading runs in here.
pub fn watch<T>(read: impl FnOnce() -> Result<T, Misfit>) -> Checked<T> {
    let outer = FLOOR.replace(stack_address().saturating_sub(MOST_BYTES));
    let result = catch_unwind(AssertUnwindSafe(read));
    FLOOR.set(outer);
    let (problem, path) = match result {
        Ok(Ok(value)) => return Ok(value),
        Ok(Err(misfit)) => *misfit.0,
        Err(panic) if panic.is::<Runaway>() => (TOO_DEEP.into(), String::new()),
        Err(panic) => resume_unwind(panic),
    };
    Err(format!("`{}` cannot take `value{path:.200}`: {problem}", std::any::type_name::<T>()))
}

fn stack_address() -> usize {
    let here = 0u8;
    std::ptr::from_ref(std::hint::black_box(&here)).addr()
}
