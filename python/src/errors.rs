//! The library's errors as the exceptions of `harbor/_errors.py`, and a body's exception as an error.

use harbor::{Error, Failure};
use pyo3::prelude::*;

/// A body's exception, on its way to the caller. Unlike a `PyErr`, it can be shown without the GIL.
struct Raised(PyErr);

pub fn raised(exception: PyErr) -> Error {
    Error::abort(Raised(exception))
}

pub fn to_exception(py: Python, error: Error) -> PyErr {
    let message = error.to_string();
    let class = match error {
        Error::Aborted(reason) => match reason.downcast::<Raised>() {
            Ok(raised) => return raised.0,
            Err(_) => "Error",
        },
        Error::Failed(Failure::DeadlineMissed) => "DeadlineMissed",
        Error::Failed(Failure::Unknown) => "Unknown",
        Error::Failed(Failure::TimeLimit) => "TimeLimit",
        Error::Failed(Failure::TooLarge) => "TooLarge",
        Error::Failed(Failure::OutOfMemory) => "OutOfMemory",
        Error::Failed(Failure::Unavailable) | Error::Restoring | Error::NotServing(_) => "Unavailable",
        Error::Encoding { .. } => "EncodingError",
        Error::TimedOut => "TimedOut",
        Error::Cancelled => "Cancelled",
        Error::Abandoned => "Abandoned",
        Error::Nested | Error::WouldBlockNode => "UsageError",
        Error::Config(_) | Error::DataDir(_) => "ConfigError",
        _ => "Error",
    };
    let exception = py.import("harbor._errors").and_then(|errors| errors.call_method1(class, (message,)));
    exception.map_or_else(|failure| failure, PyErr::from_value)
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
