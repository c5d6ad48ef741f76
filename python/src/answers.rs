//! Waiting for a node's answers, on a thread or in an event loop. The node wakes either without taking the GIL.

use crate::errors::to_exception;
use crate::fork::ParentOnly;
use crate::interpreter::is_in_body;
use crate::requests::list;
use crate::values::to_python;
use ciborium::Value;
use harbor::{Error, Failure, Follow, Pending};
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;
use std::time::Duration;

pub enum Source {
    Transaction(Pending<Py<PyAny>>),
    /// One with a token, whose result is stored.
    Idempotent(Pending<Value>),
    Follow(Follow<Value>),
}

/// A transaction's one result, or the values of a key that is followed. One caller at a time may wait for them.
///
/// Polling returns `(answer,)`, or `None` if there is none yet.
#[pyclass(frozen, module = "harbor._native")]
pub struct Answers(ParentOnly<Mutex<Source>>);

impl Answers {
    pub fn new(source: Source) -> Answers {
        Answers(ParentOnly::new(Mutex::new(source)))
    }

    fn poll_with(&self, py: Python, waker: &Waker) -> PyResult<Option<(Py<PyAny>,)>> {
        let context = &mut Context::from_waker(waker);
        // Python may switch threads whenever it makes an object, so none is made under the lock.
        let answer = match &mut *self.0.get()?.lock() {
            Source::Transaction(pending) => Pin::new(pending).poll(context).map_ok(Answer::Object),
            Source::Idempotent(pending) => Pin::new(pending).poll(context).map_ok(Answer::Stored),
            Source::Follow(follow) => {
                let next = pin!(follow.next_async()).poll(context);
                next.map(|next| Ok(Answer::Stored(list(next.ok_or(Failure::Unavailable)??))))
            }
        };
        match answer {
            Poll::Pending => Ok(None),
            Poll::Ready(Ok(Answer::Object(object))) => Ok(Some((object,))),
            Poll::Ready(Ok(Answer::Stored(value))) => Ok(Some((to_python(py, &value)?.unbind(),))),
            Poll::Ready(Err(error)) => Err(to_exception(py, error)),
        }
    }
}

enum Answer {
    Object(Py<PyAny>),
    Stored(Value),
}

#[pymethods]
impl Answers {
    /// If there is no answer, sleeps until there may be one, or for so many seconds. The caller is to ask again.
    fn poll_or_sleep(&self, py: Python, seconds: f64) -> PyResult<Option<(Py<PyAny>,)>> {
        thread_local!(static WAKER: Waker = Arc::new(Unpark(std::thread::current())).into());
        let answer = WAKER.with(|waker| self.poll_with(py, waker))?;
        if answer.is_none() {
            if is_in_body() {
                return Err(to_exception(py, Error::Nested));
            }
            py.detach(|| std::thread::park_timeout(Duration::from_secs_f64(seconds)));
        }
        Ok(answer)
    }

    fn cancel(&self) -> PyResult<()> {
        match &*self.0.get()?.lock() {
            Source::Transaction(pending) => pending.cancel(),
            Source::Idempotent(pending) => pending.cancel(),
            Source::Follow(_) => {}
        }
        Ok(())
    }

    /// If there is no answer, has `ticket` put into the mailbox once there may be one.
    fn poll_or_post(&self, py: Python, mailbox: &Mailbox, ticket: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        self.poll_with(py, &Arc::new(Post(mailbox.0.clone(), ticket)).into())
    }
}

/// The tickets of an event loop's tasks that may go on. Its descriptor is readable while there are any.
#[pyclass(frozen, module = "harbor._native")]
pub struct Mailbox(Arc<Tickets>);

struct Tickets {
    posted: Mutex<Vec<u64>>,
    signal: OwnedFd,
}

#[pymethods]
impl Mailbox {
    #[new]
    fn new() -> std::io::Result<Mailbox> {
        let signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Mailbox(Arc::new(Tickets { posted: Mutex::default(), signal })))
    }

    fn fileno(&self) -> RawFd {
        self.0.signal.as_raw_fd()
    }

    fn take(&self) -> Vec<u64> {
        // It fails only if there was no signal.
        _ = rustix::io::read(&self.0.signal, &mut [0; 8]);
        std::mem::take(&mut self.0.posted.lock())
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Unpark>) {
        self.0.unpark();
    }
}

struct Post(Arc<Tickets>, u64);

impl Wake for Post {
    fn wake(self: Arc<Post>) {
        let mut posted = self.0.posted.lock();
        posted.push(self.1);
        if posted.len() == 1 {
            drop(posted);
            // It fails only if the descriptor is readable already.
            _ = rustix::io::write(&self.0.signal, &1u64.to_ne_bytes());
        }
    }
}
