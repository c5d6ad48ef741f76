//! Walks over all keys. The other end is `harbor/_scan.py`.
//!
//! The library blocks for each page. So a walk has a thread, and Python waits for that as for any other answer:
//! on a thread or in an event loop, and open to Ctrl-C.

use crate::errors::to_exception;
use crate::feed::of_edit;
use crate::values::{EncodingError, to_python};
use ciborium::Value;
use futures_channel::oneshot;
use harbor::feed::{Change, PrefixSnapshot};
use harbor::{Entry, Harbor, Kind, Result};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

const PAGE_ENTRIES: usize = 4096;
const READ_AHEAD_EVERY: Duration = Duration::from_secs(1);

/// `None` at the end of the walk.
pub type NextPage = Result<Option<Vec<Listed>>>;

enum Request {
    Page(oneshot::Sender<NextPage>),
    /// For one entry, which is kept for later. That is a use of the snapshot.
    ReadAhead,
}

/// Dropping it ends its thread, and its snapshot, after the page that is under way.
pub struct Walker {
    requests: mpsc::Sender<Request>,
    read_ahead_at: Mutex<Instant>,
}

impl Walker {
    pub fn start(harbor: Harbor, prefix: Vec<u8>, is_snapshot: bool) -> std::io::Result<Walker> {
        let (requests, received) = mpsc::channel();
        std::thread::Builder::new().name("harbor-scan".into()).spawn(move || {
            let (mut snapshot, mut cursor) = (None::<PrefixSnapshot>, Some(0));
            let listed = |changes: Vec<Change>| {
                changes.into_iter().map(|it| Listed(Found::Change(it).into())).collect()
            };
            let mut read = |count| -> Option<Result<Vec<Listed>>> {
                if let Some(snapshot) = &mut snapshot {
                    return Some(snapshot.next_page(count)?.map(listed));
                }
                let from = cursor.take()?;
                if is_snapshot {
                    let begun = harbor.snapshot_with_items(&prefix);
                    return Some(begun.map(|(first, rest)| (snapshot = Some(rest), listed(first)).1));
                }
                let page = harbor.scan_by_prefix(&prefix, from, count).inspect(|page| cursor = page.cursor);
                Some(
                    page.map(|page| {
                        page.entries.into_iter().map(|it| Listed(Found::Entry(it).into())).collect()
                    }),
                )
            };
            let mut ahead = VecDeque::new();
            for request in received {
                match request {
                    Request::Page(answer) => {
                        let page = ahead.pop_front().or_else(|| read(PAGE_ENTRIES));
                        _ = answer.send(page.transpose());
                    }
                    Request::ReadAhead if is_snapshot => ahead.extend(read(1)),
                    Request::ReadAhead => {}
                }
            }
        })?;
        Ok(Walker { requests, read_ahead_at: Mutex::new(Instant::now()) })
    }

    pub fn next_page(&self) -> oneshot::Receiver<NextPage> {
        let (question, answer) = oneshot::channel();
        // If the thread is gone, so is the question, and the answer says so.
        _ = self.requests.send(Request::Page(question));
        answer
    }

    /// For each entry that is taken. A page may last longer than a snapshot may be left alone.
    pub fn note_use(&self) {
        let mut last = self.read_ahead_at.lock();
        if last.elapsed() >= READ_AHEAD_EVERY {
            *last = Instant::now();
            _ = self.requests.send(Request::ReadAhead);
        }
    }
}

/// An entry, still as it is stored. So a value that Python cannot read fails only whoever looks at it.
#[pyclass(frozen, module = "harbor._native")]
#[derive(Clone)]
pub struct Listed(Arc<Found>);

/// By a scan, or by a snapshot.
enum Found {
    Entry(Entry),
    Change(Change),
}

#[pymethods]
impl Listed {
    fn key(&self) -> &[u8] {
        match &*self.0 {
            Found::Entry(entry) => &entry.key,
            Found::Change(change) => change.key().unwrap_or_default(),
        }
    }

    fn kind(&self) -> &'static str {
        match &*self.0 {
            Found::Entry(entry) => entry.envelope.kind.name(),
            Found::Change(Change::Edited { kind, .. }) => kind.name(),
            Found::Change(_) => Kind::Typed.name(),
        }
    }

    /// In Unix milliseconds.
    fn expires(&self) -> Option<i64> {
        match &*self.0 {
            Found::Entry(entry) => entry.envelope.expires,
            Found::Change(Change::Set { expires, .. } | Change::Edited { expires, .. }) => *expires,
            Found::Change(_) => None,
        }
    }

    fn plain<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let value: Result<Value> = match &*self.0 {
            Found::Entry(entry) => entry.decode(),
            Found::Change(Change::Set { value, .. }) => value.decode(),
            Found::Change(_) => return Err(EncodingError::new_err("that collection is damaged")),
        };
        to_python(py, &value.map_err(|error| to_exception(py, error))?)
    }

    /// The edits that make a collection of nothing. A scan has none.
    fn edits<'py>(&self, py: Python<'py>) -> PyResult<Option<Vec<Bound<'py, PyDict>>>> {
        let Found::Change(Change::Edited { kind, edits, .. }) = &*self.0 else { return Ok(None) };
        edits.iter().map(|edit| of_edit(py, *kind, edit)).collect::<PyResult<_>>().map(Some)
    }
}
