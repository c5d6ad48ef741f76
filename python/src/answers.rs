//! Waiting for a node's answers, on a thread or in an event loop. The node wakes either without taking the GIL.

use crate::errors::{Problem, to_exception};
use crate::fork::ParentOnly;
use crate::held::{Held, free_dropped};
use crate::interpreter::is_in_body;
use crate::requests::list;
use crate::values::{duration, to_python};
use crate::walks::{Listed, NextPage};
use ciborium::Value;
use futures_channel::oneshot;
use harbor::internal::Mutex;
use harbor::{Error, Failure, Follow, Pending};
use pyo3::prelude::*;
use pyo3::{PyTraverseError, PyVisit};
use rustix::event::{EventfdFlags, eventfd};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::thread::Thread;
use std::time::Duration;

pub enum Source {
    Transaction(Pending<Held>),
    /// One with a token, whose result is stored.
    Idempotent(Pending<Value>),
    /// A transaction's answer is kept. A signal's handler may raise at any moment, and its caller then asks again.
    Ended(Arc<Answer>),
    Follow(Follow<Value>),
    Page(oneshot::Receiver<NextPage>),
    Future(Pin<Box<dyn Future<Output = harbor::Result<Made>> + Send>>),
}

/// Makes an answer's Python form, as often as that is asked for.
pub type Made = Box<dyn for<'py> Fn(Python<'py>) -> PyResult<Bound<'py, PyAny>> + Send + Sync>;

pub enum Answer {
    Object(Py<PyAny>),
    /// A token's result.
    Committed(Value),
    Followed(Value),
    Page(Option<Vec<Listed>>),
    Made(Made),
    Failed(Problem),
}

impl Source {
    fn poll(&mut self, py: Python, context: &mut Context) -> Poll<Arc<Answer>> {
        let failed = |error| Answer::Failed(Problem::new(py, error));
        let answer = Arc::new(match self {
            Source::Transaction(pending) => ready!(Pin::new(pending).poll(context))
                .map_or_else(failed, |object| Answer::Object(object.into_bound(py).unbind())),
            Source::Idempotent(pending) => {
                ready!(Pin::new(pending).poll(context)).map_or_else(failed, Answer::Committed)
            }
            Source::Page(page) => ready!(Pin::new(page).poll(context))
                .unwrap_or(Err(Failure::Unavailable.into()))
                .map_or_else(failed, Answer::Page),
            Source::Future(future) => ready!(future.as_mut().poll(context)).map_or_else(failed, Answer::Made),
            Source::Ended(answer) => return Poll::Ready(answer.clone()),
            Source::Follow(follow) => {
                let next = ready!(pin!(follow.next_async()).poll(context))
                    .unwrap_or(Err(Failure::Unavailable.into()));
                return Poll::Ready(Arc::new(next.map(list).map_or_else(failed, Answer::Followed)));
            }
        });
        *self = Source::Ended(answer.clone());
        Poll::Ready(answer)
    }
}

impl Answer {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match self {
            Answer::Object(object) => Ok(object.bind(py).clone()),
            Answer::Committed(value) => to_python(py, value).map_err(|problem| {
                to_exception(py, Error::UnreadableResult { name: "token", problem: problem.to_string() })
            }),
            Answer::Followed(value) => to_python(py, value),
            Answer::Page(page) => page.clone().into_pyobject(py),
            Answer::Made(make) => make(py),
            Answer::Failed(problem) => Err(problem.to_exception(py)),
        }
    }
}

/// A transaction's one result, one page of a walk or of the feed, or the values of a key that is followed.
///
/// Polling returns `(answer,)`, or `None` if there is none yet.
#[pyclass(frozen, module = "harbor._native")]
pub struct Answers {
    source: ParentOnly<Mutex<Source>>,
    waiters: Arc<Waiters>,
}

impl Answers {
    pub fn new(source: Source) -> Answers {
        Answers { source: ParentOnly::new(Mutex::new(source)), waiters: Arc::default() }
    }

    fn poll_with(&self, py: Python, waker: &Waker) -> PyResult<Option<(Py<PyAny>,)>> {
        let source = self.source.get()?;
        // A key that is followed has one waiter. Those who gave up would pile up for as long as it stays the same.
        if matches!(*source.lock(), Source::Follow(_)) {
            self.waiters.0.lock().clear();
        }
        self.waiters.add(waker);
        // Python may switch threads whenever it makes an object, so none is made under the lock.
        let answer = source.lock().poll(py, &mut Context::from_waker(&self.waiters.clone().into()));
        free_dropped(py);
        let Poll::Ready(answer) = answer else { return Ok(None) };
        self.waiters.remove(waker);
        // The source may have been dropped before it could wake the others.
        self.waiters.wake_by_ref();
        Ok(Some((answer.to_python(py)?.unbind(),)))
    }
}

/// All who wait for one source, which itself remembers only one waker.
#[derive(Default)]
struct Waiters(Mutex<Vec<Waker>>);

impl Waiters {
    fn add(&self, waker: &Waker) {
        self.remove(waker);
        self.0.lock().push(waker.clone());
    }

    fn remove(&self, waker: &Waker) {
        self.0.lock().retain(|other| !other.will_wake(waker));
    }
}

impl Wake for Waiters {
    fn wake(self: Arc<Waiters>) {
        let wakers = std::mem::take(&mut *self.0.lock());
        wakers.into_iter().for_each(Waker::wake);
    }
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
        match &*self.source.get()?.lock() {
            Source::Transaction(pending) => pending.cancel(),
            Source::Idempotent(pending) => pending.cancel(),
            Source::Ended(_) | Source::Follow(_) | Source::Page(_) | Source::Future(_) => {}
        }
        Ok(())
    }

    /// Of a key that is followed: drops the question that is open, and asks one with this timeout.
    fn ask_again(&self, py: Python, timeout: Option<f64>) -> PyResult<()> {
        let timeout = timeout.map(duration).transpose()?;
        if is_in_body() {
            return Err(to_exception(py, Error::Nested));
        }
        if let Source::Follow(follow) = &mut *self.source.get()?.lock() {
            follow.ask_again(timeout);
        }
        Ok(())
    }

    /// Of a key that is followed: whether the last value has reached the caller.
    fn settle(&self, was_delivered: bool) -> PyResult<()> {
        if let Source::Follow(follow) = &mut *self.source.get()?.lock() {
            follow.settle(was_delivered);
        }
        Ok(())
    }

    /// A kept exception leads back here, through the frames in its traceback.
    fn __traverse__(&self, visit: PyVisit) -> Result<(), PyTraverseError> {
        if let Some(source) = self.source.in_parent().and_then(Mutex::try_lock)
            && let Source::Ended(answer) = &*source
            && let Answer::Object(object) | Answer::Failed(Problem::Raised(object)) = &**answer
        {
            visit.call(object)?;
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
        harbor::internal::fill_standard_streams();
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
