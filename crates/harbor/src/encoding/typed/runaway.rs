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
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// What one reading may use of the stack: half of a run's.
const MOST_BYTES: usize = 2 << 20;

thread_local! {
    /// The lowest address that the reading under way may reach.
    static FLOOR: Cell<usize> = const { Cell::new(0) };
    /// Those of the reading under way, if they are wanted.
    static ERRORS: RefCell<Option<Errors>> = const { RefCell::new(None) };
}

#[derive(Default, PartialEq)]
pub struct Errors {
    /// By the hashes of their texts.
    counts: BTreeMap<u64, usize>,
    /// How many only an entry can cause, and not the lack of one.
    pub at_entries: usize,
}

impl Errors {
    pub fn count(&self) -> usize {
        self.counts.values().sum()
    }

    pub fn are_among(&self, others: &Errors) -> bool {
        self.counts.iter().all(|(text, count)| others.counts.get(text) >= Some(count))
    }

    fn add(&mut self, text: &str) {
        // To deny a field is not to read it, so its name is left out.
        const DENIAL: &str = "unknown field";
        *self.counts.entry(hash(if text.starts_with(DENIAL) { DENIAL } else { text })).or_default() += 1;
        let at_entries = ["invalid type", "invalid value: integer", "duplicate field"];
        self.at_entries += usize::from(at_entries.iter().any(|start| text.starts_with(start)));
    }
}

/// With the errors that `read` made, whether or not it returns one.
pub fn with_errors<T>(read: impl FnOnce() -> T) -> (T, Errors) {
    ERRORS.set(Some(Errors::default()));
    (read(), ERRORS.take().unwrap_or_default())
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
        let problem = problem.to_string();
        ERRORS.with_borrow_mut(|errors| errors.as_mut().map(|errors| errors.add(&problem)));
        Watched(E::custom(problem))
    }
}

fn stack_address() -> usize {
    let here = 0u8;
    std::ptr::from_ref(std::hint::black_box(&here)).addr()
}
