//! The Rust body that stands for a Python one. It talks with `harbor/_tx.py`, in the run's greenlet.
//!
//! The greenlet says `(name, arguments...)`: a [request](crate::requests), or how the body has ended. It is resumed
//! with `(answer, None)` or `(None, exception)`.

use crate::collections;
use crate::errors::{raised, to_exception};
use crate::held::Held;
use crate::interpreter::{enter, return_greenlet, take_greenlet};
use crate::requests::{self, Reply, Request, RunState};
use harbor::{Error, Result, Tx};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple};

enum Said<T> {
    Request(Held, Request),
    End(Result<T>),
}

/// Takes in what a body has returned.
pub type Convert<T> = fn(&Bound<PyAny>) -> PyResult<T>;

/// Runs `function` in a greenlet, and carries out its requests.
pub fn run<T>(tx: &mut Tx, function: &Held, convert: Convert<T>) -> Result<T> {
    let mut state = RunState::default();
    let mut said = enter(tx, |py| {
        let said = take_greenlet(py).and_then(|greenlet| listen(py, greenlet, (function.bind(py),), convert));
        said.map_err(|exception| raised(py, exception))
    });
    loop {
        match said? {
            Said::End(result) => return result,
            Said::Request(greenlet, request) => {
                let answer = request(tx, &mut state);
                said = enter(tx, |py| {
                    listen(py, greenlet, reply(py, answer), convert)
                        .map_err(|exception| raised(py, exception))
                });
            }
        }
    }
}

fn reply(py: Python<'_>, answer: Result<Reply>) -> (Option<Bound<'_, PyAny>>, Option<PyErr>) {
    match answer.map_err(|error| to_exception(py, error)).and_then(|reply| reply.into_python(py)) {
        Ok(value) => (Some(value), None),
        Err(exception) => (None, Some(exception)),
    }
}

/// Resumes the greenlet, until it says something that makes sense.
fn listen<'py, T>(
    py: Python<'py>,
    greenlet: Held,
    arguments: impl pyo3::call::PyCallArgs<'py>,
    convert: Convert<T>,
) -> PyResult<Said<T>> {
    let switch = intern!(py, "switch");
    let mut said = greenlet.bind(py).call_method1(switch, arguments)?;
    loop {
        let words = said.cast_into::<PyTuple>()?;
        let end = match words.get_item(0)?.cast::<PyString>()?.to_str()? {
            "returned" => convert(&words.get_item(1)?).map_err(|exception| raised(py, exception)),
            "raised" => Err(raised(py, PyErr::from_value(words.get_item(1)?))),
            "retry" => Err(Error::Retry),
            "abandoned" => Err(Error::Abandoned),
            "stuck" => {
                // Dropping it would only throw one more exception into a body that ignores them.
                std::mem::forget(greenlet);
                return Err(PyErr::from_value(words.get_item(1)?));
            }
            name => match if name == "collection" {
                collections::parse(&words)
            } else {
                requests::parse(name, &words)
            } {
                Ok(request) => return Ok(Said::Request(greenlet, request)),
                Err(exception) => {
                    said = greenlet.bind(py).call_method1(switch, (py.None(), exception))?;
                    continue;
                }
            },
        };
        return_greenlet(py, greenlet)?;
        return Ok(Said::End(end));
    }
}
