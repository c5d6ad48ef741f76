//! Walks over all keys. The other end is `harbor/_scan.py`.
//!
//! The library blocks for each page. So a walk has a thread, and Python waits for that as for any other answer:
//! on a thread or in an event loop, and open to Ctrl-C.

use crate::errors::to_exception;
use crate::values::to_python;
use ciborium::Value;
use futures_channel::oneshot;
use harbor::{Entry, Harbor, Result};
use parking_lot::Mutex;
use pyo3::prelude::*;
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
            let (mut snapshot, mut cursor) =
                (is_snapshot.then(|| harbor.snapshot_by_prefix(&prefix)), Some(0));
            let mut read = |count| match &mut snapshot {
                Some(snapshot) => snapshot.next_page(count),
                None => {
                    let page = harbor.scan_by_prefix(&prefix, cursor.take()?, count);
                    Some(page.inspect(|page| cursor = page.cursor).map(|page| page.entries))
                }
            };
            let wanted = |page: Vec<Entry>| page.into_iter().map(|entry| Listed(entry.into())).collect();
            let mut ahead = VecDeque::new();
            for request in received {
                match request {
                    Request::Page(answer) => {
                        let page = ahead.pop_front().or_else(|| read(PAGE_ENTRIES));
                        _ = answer.send(page.transpose().map(|page| page.map(wanted)));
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
pub struct Listed(Arc<Entry>);

#[pymethods]
impl Listed {
    fn key(&self) -> &[u8] {
        &self.0.key
    }

    fn kind(&self) -> &'static str {
        self.0.envelope.kind.name()
    }

    /// In Unix milliseconds.
    fn expires(&self) -> Option<i64> {
        self.0.envelope.expires
    }

    fn plain<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        to_python(py, &self.0.decode::<Value>().map_err(|error| to_exception(py, error))?)
    }
}
