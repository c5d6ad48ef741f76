//! The library's errors as the exceptions of `harbor/_errors.py`, and a body's exception as an error.

use crate::held::Held;
use harbor::{Error, Failure};
use pyo3::prelude::*;

/// A body's exception, on its way to the caller. Unlike a `PyErr`, it can be shown and dropped without the GIL.
struct Raised(Held);

pub fn raised(py: Python, exception: PyErr) -> Error {
    Error::abort(Raised(Held::new(exception.into_value(py).into_bound(py).into_any())))
}

pub fn to_exception(py: Python, error: Error) -> PyErr {
    Problem::new(py, error).to_exception(py)
}

/// An error that can be raised more than once. Making one runs no Python code.
pub enum Problem {
    Raised(Py<PyAny>),
    Own { class: &'static str, message: String },
}

impl Problem {
    pub fn new(py: Python, error: Error) -> Problem {
        match error {
            Error::Aborted(reason) => match reason.downcast::<Raised>() {
                Ok(raised) => Problem::Raised(raised.0.into_bound(py).unbind()),
                Err(reason) => Problem::Own { class: "Error", message: reason.to_string() },
            },
            _ => Problem::Own { class: class_of(&error), message: error.to_string() },
        }
    }

    pub fn to_exception(&self, py: Python) -> PyErr {
        let exception = match self {
            Problem::Raised(exception) => Ok(exception.bind(py).clone()),
            Problem::Own { class, message } => {
                py.import("harbor._errors").and_then(|errors| errors.call_method1(*class, (message,)))
            }
        };
        exception.map_or_else(|failure| failure, PyErr::from_value)
    }
}

fn class_of(error: &Error) -> &'static str {
    match error {
        Error::Failed(Failure::DeadlineMissed) => "DeadlineMissed",
        Error::Failed(Failure::Unknown) | Error::Unfinished(_) | Error::PartlyRestored => "Unknown",
        Error::UnreadableResult { .. } => "UnreadableResult",
        Error::Failed(Failure::TimeLimit) => "TimeLimit",
        Error::Failed(Failure::TooLarge) => "TooLarge",
        Error::Failed(Failure::OutOfMemory) => "OutOfMemory",
        Error::Failed(Failure::Unavailable)
        | Error::Restoring
        | Error::NotServing(_)
        | Error::SnapshotLost => "Unavailable",
        Error::Encoding { .. } => "EncodingError",
        Error::Table { .. } => "TableError",
        Error::Duplicate { .. } => "Duplicate",
        Error::FeedGap(_) => "FeedGap",
        Error::MissedMessages => "MissedMessages",
        Error::NotWatched(_) => "NotWatched",
        Error::ReadOnly => "ReadOnly",
        Error::TimedOut => "TimedOut",
        Error::Cancelled => "Cancelled",
        Error::Abandoned => "Abandoned",
        Error::Nested | Error::WouldBlockNode => "UsageError",
        Error::Config(_) | Error::DataDir(_) => "ConfigError",
        _ => "Error",
    }
}

impl std::fmt::Display for Raised {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the body raised an exception")
    }
}

impl std::fmt::Debug for Raised {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        std::fmt::Display::fmt(self, f)
    }
}

impl std::error::Error for Raised {}
