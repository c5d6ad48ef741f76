//! The feed of changes, page by page. The other end is `harbor/_feed.py`, which keeps the position.

use crate::answers::{Answers, Made, Source};
use crate::errors::to_exception;
use crate::fork::ParentOnly;
use crate::requests::list;
use crate::values::{key_to_python, to_python};
use ciborium::Value;
use futures_channel::oneshot;
use harbor::collections::{AnyKey, Item};
use harbor::feed::{Change, Commit, Edit, End, Position};
use harbor::{Error, Failure, Harbor, Kind, Message, Result, Subscriber};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use std::sync::{Arc, Mutex, mpsc};
use std::task::{Poll, ready};

/// A value, still as it is stored. So one that Python cannot read fails only whoever looks at it.
#[pyclass(frozen, module = "harbor._native")]
pub struct Unread(Item);

#[pymethods]
impl Unread {
    fn plain<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        to_python(py, &self.0.decode::<Value>().map_err(|error| to_exception(py, error))?)
    }

    /// The same for a stream's entry. One that names a field twice fits no `dict`, and is a list of pairs.
    fn entry<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.plain(py).or_else(|error| {
            let Ok(Value::Map(fields)) = self.0.decode() else { return Err(error) };
            to_python(py, &list(fields.into_iter().map(|(name, value)| list([name, value]))))
        })
    }
}

/// Gives `(commits, position)`.
pub fn next_commits(harbor: &Harbor, prefix: &[u8], after: Position) -> Answers {
    let mut reader = harbor.changes(prefix, after);
    answer(async move {
        let commits = reader.next_batch(usize::MAX).await?;
        let position = reader.position().to_string();
        Ok(made(move |py| {
            let of_commit =
                |it: &Commit| Ok((it.position.to_string(), it.unix_millis, of_changes(py, &it.changes)?));
            let commits = commits.iter().map(of_commit).collect::<PyResult<Vec<_>>>()?;
            Ok((commits, &position).into_pyobject(py)?.into_any())
        }))
    })
}

pub fn present_position(harbor: Harbor) -> Answers {
    answer(async move {
        let position = harbor.feed_position_async().await?.to_string();
        Ok(made(move |py| Ok((&position).into_pyobject(py)?.into_any())))
    })
}

/// A signal that comes while a batch is made into objects has that done again, so it is short.
const BATCH_MESSAGES: usize = 256;

/// The other end is `harbor/_messages.py`.
#[pyclass(frozen, module = "harbor._native")]
pub struct Inbox(ParentOnly<Arc<Mutex<Batches>>>);

struct Batches {
    subscriber: Subscriber,
    /// The last, with its number. `None` stands for the messages that were missed.
    last: (u64, Arc<[Option<Message>]>),
}

/// Gives an [`Inbox`] of those channels, or with none of all that have the prefix.
pub fn subscribe(harbor: Harbor, channels: Vec<Vec<u8>>, prefix: Vec<u8>) -> Answers {
    answer(async move {
        let subscriber = match channels.is_empty() {
            true => harbor.subscribe_by_prefix_async(prefix).await?,
            false => harbor.subscribe_async(channels).await?,
        };
        let subscriber = Arc::new(Mutex::new(Batches { subscriber, last: Default::default() }));
        Ok(made(move |py| Ok(Bound::new(py, Inbox(ParentOnly::new(subscriber.clone())))?.into_any())))
    })
}

#[pymethods]
impl Inbox {
    /// Gives `(channel, value)` for one message or more, or a `MissedMessages`. Batches count from 1, and each is kept
    /// until the next is asked for.
    fn batch(&self, number: u64) -> PyResult<Answers> {
        let batches = self.0.get()?.clone();
        Ok(answer(std::future::poll_fn(move |context| {
            let Batches { subscriber, last } = &mut *batches.lock().expect("no subscriber panics");
            if last.0 != number {
                let first = match ready!(std::pin::pin!(subscriber.next_async()).poll(context)) {
                    Some(Err(Error::MissedMessages)) => None,
                    next => Some(next.ok_or(Failure::Unavailable)??),
                };
                let rest = std::iter::from_fn(|| subscriber.next_at_hand()).take(BATCH_MESSAGES - 1);
                *last = (number, [first].into_iter().chain(rest.map(Some)).collect());
            }
            let messages = last.1.clone();
            Poll::Ready(Ok(made(move |py| {
                let item = |message: &Option<Message>| match message {
                    Some(it) => (it.channel.clone(), Unread(it.value.clone())).into_py_any(py),
                    None => Ok(to_exception(py, Error::MissedMessages).into_value(py).into_any()),
                };
                messages.iter().map(item).collect::<PyResult<Vec<_>>>()?.into_pyobject(py)
            })))
        })))
    }
}

/// A snapshot of a prefix. The library blocks for each page, so it has a thread, which ends once this is dropped.
#[pyclass(frozen, module = "harbor._native")]
pub struct State(ParentOnly<mpsc::Sender<oneshot::Sender<Result<Made>>>>);

impl State {
    pub fn start(harbor: Harbor, prefix: Vec<u8>) -> std::io::Result<State> {
        let (requests, received) = mpsc::channel::<oneshot::Sender<_>>();
        std::thread::Builder::new().name("harbor-scan".into()).spawn(move || {
            let mut begun = None;
            let mut next_page = || {
                let snapshot = begun.take().map_or_else(|| harbor.snapshot_of(&prefix), Ok)?;
                let position = snapshot.position().to_string();
                let page = begun.insert(snapshot).next().transpose()?;
                Ok(made(move |py| {
                    let page = page.as_ref().map(|page| of_changes(py, page)).transpose()?;
                    Ok((page, &position).into_pyobject(py)?.into_any())
                }))
            };
            received.into_iter().for_each(|asker| _ = asker.send(next_page()));
        })?;
        Ok(State(ParentOnly::new(requests)))
    }
}

#[pymethods]
impl State {
    /// Gives `(changes, position)`, with `None` for the changes at the end.
    fn next_page(&self) -> PyResult<Answers> {
        let (asker, page) = oneshot::channel();
        // If the thread is gone, so is the question, and the answer says so.
        _ = self.0.get()?.send(asker);
        Ok(answer(async { page.await.unwrap_or(Err(Failure::Unavailable.into())) }))
    }
}

fn answer(future: impl Future<Output = Result<Made>> + Send + 'static) -> Answers {
    Answers::new(Source::Future(Box::pin(future)))
}

fn made(make: impl for<'py> Fn(Python<'py>) -> PyResult<Bound<'py, PyAny>> + Send + Sync + 'static) -> Made {
    Box::new(make)
}

/// Each as the arguments of its class.
fn of_changes<'py>(py: Python<'py>, changes: &[Change]) -> PyResult<Vec<Bound<'py, PyDict>>> {
    let of_change = |change: &Change| {
        let fields = PyDict::new(py);
        let what = match change {
            Change::Set { value, expires, .. } => {
                fields.set_item("_value", Unread(value.clone()))?;
                fields.set_item("expires", expires.map(|millis| millis as f64 / 1000.0))?;
                "set"
            }
            Change::Deleted { had_expired, .. } => {
                fields.set_item("had_expired", had_expired).map(|()| "deleted")?
            }
            Change::Edited { kind, edits, expires, .. } => {
                fields.set_item("kind", kind.name())?;
                fields.set_item(
                    "_edits",
                    edits.iter().map(|it| of_edit(py, *kind, it)).collect::<PyResult<Vec<_>>>()?,
                )?;
                fields.set_item("expires", expires.map(|millis| millis as f64 / 1000.0))?;
                "edited"
            }
            Change::ReadAgain { .. } => "read_again",
            Change::Cleared => "cleared",
        };
        fields
            .set_item("what", what)
            .and(fields.set_item("key", change.key().unwrap_or_default()))
            .map(|()| fields)
    };
    changes.iter().map(of_change).collect()
}

pub fn of_edit<'py>(py: Python<'py>, kind: Kind, edit: &Edit) -> PyResult<Bound<'py, PyDict>> {
    let fields = PyDict::new(py);
    let set_key = |key: AnyKey| fields.set_item("key", key_to_python(py, key)?);
    let what = match edit {
        Edit::Put { key, value } => {
            if kind == Kind::Stream {
                fields.set_item("_is_of_stream", true)?;
            }
            set_key(key.clone()).and(fields.set_item("_value", Unread(value.clone()))).map(|()| "put")?
        }
        Edit::Add { member, score } => {
            set_key(AnyKey::Bytes(member.clone())).and(fields.set_item("score", score)).map(|()| "add")?
        }
        Edit::Remove { key } => set_key(key.clone()).map(|()| "remove")?,
        Edit::Splice { from, skipped, removed, items } => {
            fields.set_item("end", if *from == End::Front { "front" } else { "back" })?;
            fields.set_item("skipped", skipped).and(fields.set_item("removed", removed))?;
            fields.set_item("_items", Vec::from_iter(items.iter().cloned().map(Unread))).map(|()| "splice")?
        }
    };
    fields.set_item("what", what).map(|()| fields)
}
