//! A node, and submitting transactions to it.

use crate::answers::{Answers, Source};
use crate::body;
use crate::collections::pairs;
use crate::errors::to_exception;
use crate::feed::{self, State};
use crate::fork::{ParentOnly, UsageError, refuse_in_child, watch_for_forks};
use crate::held::{Held, free_dropped};
use crate::interpreter::{is_in_body, refuse_at_exit};
use crate::tables::TableHandle;
use crate::values::{described, duration, from_python};
use crate::walks::Walker;
use harbor::internal::{BackgroundLoad, Mutex};
use harbor::{Config, Error, Failure, Harbor, NodeId, Object, QueuedStderr, Result};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use tracing_subscriber::filter::LevelFilter;

#[pyclass(frozen, module = "harbor._native")]
pub struct Node(ParentOnly<Harbor>);

/// How often a long wait lets signal handlers run.
const SIGNAL_CHECK: Duration = Duration::from_millis(50);

impl Node {
    fn launch(py: Python, launch: impl FnOnce() -> Result<Harbor> + Send) -> PyResult<Node> {
        refuse_in_child().and_then(|()| refuse_at_exit())?;
        let harbor = blocking(py, launch)?;
        watch_for_forks();
        Ok(Node(ParentOnly::new(harbor)))
    }
}

#[pymethods]
impl Node {
    #[staticmethod]
    fn open(py: Python, directory: PathBuf) -> PyResult<Node> {
        Node::launch(py, || Harbor::open(directory))
    }

    #[staticmethod]
    fn found(py: Python, file: PathBuf, id: u16) -> PyResult<()> {
        blocking(py, || Harbor::found(&Config::load(file)?, NodeId(id)))
    }

    #[staticmethod]
    fn start(py: Python, file: PathBuf, id: u16) -> PyResult<Node> {
        Node::launch(py, || Harbor::start(Config::load(file)?, NodeId(id)))
    }

    #[staticmethod]
    fn connect(py: Python, url: String) -> PyResult<Node> {
        refuse_at_exit()?;
        watch_for_forks();
        let connect = move || Harbor::connect(&url);
        Ok(Node(ParentOnly::new(on_thread(py, "harbor-connect", connect)?)))
    }

    fn id(&self) -> PyResult<u16> {
        Ok(self.0.get()?.id().0)
    }

    fn wait_until_serving(&self, py: Python, timeout: f64) -> PyResult<()> {
        let timeout = duration(timeout)?;
        let harbor = self.0.get()?;
        blocking(py, || harbor.wait_until_serving(timeout))
    }

    /// A backlog may take long. So this waits on another thread, and Ctrl-C ends it: the caller then halts the node.
    fn shutdown(&self, py: Python) -> PyResult<()> {
        self.on_thread(py, "harbor-close", Harbor::shutdown)
    }

    /// After Ctrl-C these two go on, for as long as the node runs.
    fn build_indexes(&self, py: Python, table: &TableHandle) -> PyResult<()> {
        let table = table.0.clone();
        self.on_thread(py, "harbor-index", move |harbor| harbor.build_indexes(&table))
    }

    fn drop_index(&self, py: Python, table: &TableHandle, index: String) -> PyResult<()> {
        let table = table.0.clone();
        self.on_thread(py, "harbor-index", move |harbor| harbor.drop_index(&table, &index))
    }

    /// Python's own loop feeds it, so that no frame of Rust lies below the user's generator as the interpreter exits.
    fn begin_load(&self, py: Python, table: &TableHandle) -> PyResult<Load> {
        if is_in_body() {
            return Err(to_exception(py, Error::Nested));
        }
        let harbor = self.0.get()?;
        let load = blocking(py, || BackgroundLoad::start(harbor, &table.0))?;
        Ok(Load(ParentOnly::new(Mutex::new(Some(load)))))
    }

    /// The batch is a list of encoded pairs. Returns false if an earlier one has failed.
    fn add_to_load(
        &self,
        py: Python,
        load: &Load,
        table: &TableHandle,
        batch: &Bound<PyAny>,
    ) -> PyResult<bool> {
        let (rows, table, taken) = (pairs(batch)?, table.0.clone(), load.take()?);
        let (added, taken) =
            self.on_thread(py, "harbor-load", move |_| Ok((taken.add(&table, rows), taken)))?;
        *load.0.get()?.lock() = Some(taken);
        added.map_err(|error| to_exception(py, error))
    }

    fn end_load(&self, py: Python, load: &Load) -> PyResult<usize> {
        let taken = load.take()?;
        self.on_thread(py, "harbor-load", |_| taken.end())
    }

    fn share_type(&self, py: Python, prefix: String, of: &Bound<PyAny>) -> PyResult<()> {
        let of = described(of)?;
        self.on_thread(py, "harbor-types", move |harbor| harbor.share_value_type(&prefix, of))
    }

    fn halt(&self, py: Python) -> PyResult<()> {
        let harbor = self.0.get()?;
        py.detach(|| harbor.halt());
        Ok(())
    }

    /// `function` makes one run of the body, and says how it ended: see [`body`].
    fn submit(
        &self,
        function: Bound<PyAny>,
        reads: Vec<PyBackedBytes>,
        writes: Vec<PyBackedBytes>,
        deadline: Option<f64>,
        timeout: Option<f64>,
        token: Option<&[u8]>,
    ) -> PyResult<Answers> {
        if is_in_body() {
            return Err(to_exception(function.py(), Error::Nested));
        }
        free_dropped(function.py());
        let transaction = self.0.get()?.transaction().reads(reads).writes(writes);
        // SAFETY: `body::run` calls its `Tx` only between two entries into Python, whose frames are in a greenlet.
        let mut transaction = unsafe { harbor::internal::share_thread(transaction) };
        if let Some(within) = deadline {
            transaction = transaction.deadline(Instant::now() + duration(within)?);
        }
        if let Some(timeout) = timeout {
            transaction = transaction.timeout(duration(timeout)?);
        }
        let function = Held::new(function);
        Ok(Answers::new(match token {
            None => Source::Transaction(
                transaction
                    .run_async(move |tx| body::run(tx, &function, |result| Ok(Held::new(result.clone())))),
            ),
            Some(token) => Source::Idempotent(
                transaction.token(token).run_async(move |tx| body::run(tx, &function, from_python)),
            ),
        }))
    }

    fn follow(&self, key: &[u8]) -> PyResult<Answers> {
        Ok(Answers::new(Source::Follow(self.0.get()?.follow(&Object::new(key)))))
    }

    fn watch(&self, py: Python, prefix: Vec<u8>, is_wanted: bool) -> PyResult<()> {
        self.on_thread(py, "harbor-watch", move |harbor| match is_wanted {
            true => harbor.admin().watch(prefix),
            false => harbor.admin().unwatch(prefix),
        })
    }

    fn subscribe(&self, channels: Vec<Vec<u8>>, prefix: Vec<u8>) -> PyResult<Answers> {
        Ok(feed::subscribe(self.0.get()?.clone(), channels, prefix))
    }

    fn feed_position(&self) -> PyResult<Answers> {
        Ok(feed::present_position(self.0.get()?.clone()))
    }

    fn changes(&self, prefix: &[u8], after: &str) -> PyResult<Answers> {
        Ok(feed::next_commits(self.0.get()?, prefix, after.parse().map_err(PyValueError::new_err)?))
    }

    fn snapshot_of(&self, prefix: &[u8]) -> PyResult<State> {
        Ok(State::start(self.0.get()?.clone(), prefix.into())?)
    }

    fn walk(&self, prefix: &[u8], is_snapshot: bool) -> PyResult<Walk> {
        Ok(Walk(ParentOnly::new(Walker::start(self.0.get()?.clone(), prefix.into(), is_snapshot)?)))
    }
}

impl Node {
    fn on_thread<T: Send + 'static>(
        &self,
        py: Python,
        name: &str,
        work: impl FnOnce(&Harbor) -> Result<T> + Send + 'static,
    ) -> PyResult<T> {
        let harbor = self.0.get()?.clone();
        on_thread(py, name, move || work(&harbor))
    }
}

/// Waits for work that may take long, and stays open to Ctrl-C.
fn on_thread<T: Send + 'static>(
    py: Python,
    name: &str,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> PyResult<T> {
    if is_in_body() {
        return Err(to_exception(py, Error::Nested));
    }
    let (end, ended) = mpsc::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || end.send(work()))?;
    // A signal's handler may fork, and the child has no such thread.
    let (ended, here) = (Mutex::new(ended), ParentOnly::new(()));
    loop {
        match blocking(py, || Ok(ended.lock().recv_timeout(SIGNAL_CHECK)))? {
            Ok(result) => return result.map_err(|error| to_exception(py, error)),
            Err(RecvTimeoutError::Timeout) => py.check_signals().and_then(|()| here.get().map(drop))?,
            Err(RecvTimeoutError::Disconnected) => return Err(to_exception(py, Failure::Unknown.into())),
        }
    }
}

#[pyclass(frozen, module = "harbor._native")]
pub struct Load(ParentOnly<Mutex<Option<BackgroundLoad>>>);

#[pymethods]
impl Load {
    /// Nobody waits for it. It stores the batches that it has been given, and fills the indexes, if its node runs so long.
    fn leave(&self) {
        _ = self.take();
    }
}

impl Load {
    fn take(&self) -> PyResult<BackgroundLoad> {
        self.0.get()?.lock().take().ok_or_else(|| UsageError::new_err("this load has ended"))
    }
}

#[pyclass(frozen, module = "harbor._native")]
pub struct Walk(ParentOnly<Walker>);

#[pymethods]
impl Walk {
    fn next_page(&self) -> PyResult<Answers> {
        if is_in_body() {
            return Err(UsageError::new_err("a body cannot scan: scan first, or keep its keys in a Map"));
        }
        Ok(Answers::new(Source::Page(self.0.get()?.next_page())))
    }

    fn note_use(&self) -> PyResult<()> {
        self.0.get().map(Walker::note_use)
    }
}

/// Writes the nodes' messages of this level and above to stderr. Only the first call counts.
///
/// No node waits for stderr: if its reader stalls, the oldest lines past a megabyte are dropped.
#[pyfunction]
#[pyo3(signature = (level = "info"))]
pub fn log_to_stderr(level: &str) -> PyResult<()> {
    let level: LevelFilter = level.parse().map_err(|error| PyValueError::new_err(format!("{error}")))?;
    _ = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_target(false)
        .with_writer(|| QueuedStderr)
        // The subscriber would report its own errors straight to stderr.
        .log_internal_errors(false)
        .try_init();
    Ok(())
}

fn blocking<T: Send>(py: Python, work: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    let result = py.detach(work);
    free_dropped(py);
    result.map_err(|error| to_exception(py, error))
}
