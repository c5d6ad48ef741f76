//! Walks over all keys. The other end is `harbor/_scan.py`.
//!
//! The library blocks for each page. So a walk has a thread, and Python waits for that as for any other answer:
//! on a thread or in an event loop, and open to Ctrl-C.

use crate::errors::to_exception;
use crate::values::to_python;
use ciborium::Value;
use futures_channel::oneshot;
use harbor::{Entry, Harbor, Kind, Result};
use pyo3::prelude::*;
use std::sync::{Arc, mpsc};

const PAGE_ENTRIES: usize = 4096;

/// `None` at the end of the walk.
pub type NextPage = Result<Option<Vec<Listed>>>;

/// Dropping it ends its thread, and its snapshot, after the page that is under way.
pub struct Walker(mpsc::Sender<oneshot::Sender<NextPage>>);

impl Walker {
    pub fn start(harbor: Harbor, prefix: Vec<u8>, is_snapshot: bool) -> std::io::Result<Walker> {
        let (walker, questions) = mpsc::channel::<oneshot::Sender<NextPage>>();
        std::thread::Builder::new().name("harbor-scan".into()).spawn(move || {
            let mut pages: Box<dyn Iterator<Item = Result<Vec<Entry>>>> =
                if is_snapshot { Box::new(harbor.snapshot()) } else { Box::new(live_pages(harbor)) };
            let wanted = |mut page: Vec<Entry>| {
                page.retain(|entry| entry.key.starts_with(&prefix));
                page.into_iter().map(|entry| Listed(entry.into())).collect()
            };
            for question in questions {
                _ = question.send(pages.next().transpose().map(|page| page.map(wanted)));
            }
        })?;
        Ok(Walker(walker))
    }

    pub fn next_page(&self) -> oneshot::Receiver<NextPage> {
        let (question, answer) = oneshot::channel();
        // If the thread is gone, so is the question, and the answer says so.
        _ = self.0.send(question);
        answer
    }
}

fn live_pages(harbor: Harbor) -> impl Iterator<Item = Result<Vec<Entry>>> {
    let mut cursor = Some(0);
    std::iter::from_fn(move || {
        let page = harbor.scan(cursor.take()?, PAGE_ENTRIES);
        Some(page.inspect(|page| cursor = page.cursor).map(|page| page.entries))
    })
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
        match self.0.envelope.kind {
            Kind::List => "queue",
            Kind::Map => "map",
            Kind::Hash => "hash",
            Kind::Set => "set",
            Kind::SortedSet => "sorted set",
            _ => "object",
        }
    }

    /// In Unix milliseconds.
    fn expires(&self) -> Option<i64> {
        self.0.envelope.expires
    }

    fn plain<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        to_python(py, &self.0.decode::<Value>().map_err(|error| to_exception(py, error))?)
    }
}
