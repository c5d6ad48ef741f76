//! Running Python on a node's threads.
//!
//! Invariants:
//! - Python runs only on a thread's own stack, never on a run's. CPython and greenlet both go by its addresses.
//! - A thread keeps one Python thread state until it ends. Each run has a greenlet, which holds its frames, its depth
//!   of recursion, the exception that it is handling and its context variables.
//! - A thread keeps the GIL from one request to the next, and from one body to the next, but never while it waits.

use crate::fork::UsageError;
use crate::held::{Held, free_dropped};
use harbor::Tx;
use harbor::internal::PerProcess;
use parking_lot::{RwLock, RwLockReadGuard};
use pyo3::ffi;
use pyo3::prelude::*;
use std::cell::{Cell, RefCell};
use std::ptr::null_mut;

/// How many greenlets a thread keeps for its next runs. A new one costs several times what a small body does.
const SPARE_GREENLETS: usize = 16;

/// Whether the interpreter is about to be taken apart. Read for as long as a thread state is being made or removed.
static IS_EXITING: PerProcess<RwLock<bool>> = PerProcess::new();

thread_local! {
    /// Null until this thread first runs a body.
    static THREAD_STATE: Cell<*mut ffi::PyThreadState> = const { Cell::new(null_mut()) };
    static HOLDS_GIL: Cell<bool> = const { Cell::new(false) };
    static IS_COLLECTING: Cell<bool> = const { Cell::new(false) };
    static LAST_HOLD: Cell<Option<LastHold>> = const { Cell::new(None) };
    static SPARES: RefCell<Spares> = const { RefCell::new(Spares(Vec::new())) };
}

/// Dropped as the thread ends, and then removes its thread state too.
struct Spares(Vec<Py<PyAny>>);

/// The GIL, for while greenlet's own thread-local ends. That calls `Py_AddPendingCall`, which before Python 3.12 reads the
/// state of whichever thread has the GIL, even as that thread frees it.
struct LastHold {
    _keeps_exit_out: RwLockReadGuard<'static, bool>,
}

/// Does some of a body's work in Python. The thread has the GIL afterwards too, until the node has it released.
pub fn enter<R>(tx: &mut Tx, work: impl FnOnce(Python) -> R + Send) -> R {
    harbor::internal::keep_interpreter_lock(release_gil);
    tx.on_thread_stack(|| {
        if THREAD_STATE.get().is_null() {
            make_thread_state();
        }
        with_gil(work)
    })
}

/// Whether this is one of a node's threads. Python runs there only as part of a body.
#[pyfunction]
pub fn is_in_body() -> bool {
    !THREAD_STATE.get().is_null()
}

/// For `gc.callbacks`. A callback in Python could swallow a Ctrl-C.
#[pyfunction]
pub fn note_collection(phase: &str, _info: &Bound<PyAny>) {
    IS_COLLECTING.set(phase == "start");
}

/// Whether Python's collector is at work on this thread.
#[pyfunction]
pub fn is_collecting() -> bool {
    IS_COLLECTING.get()
}

/// A greenlet of this thread that waits to be given a function to run. See `serve` in `harbor/_tx.py`.
pub fn take_greenlet(py: Python) -> PyResult<Held> {
    if let Some(spare) = SPARES.with_borrow_mut(|spares| spares.0.pop()) {
        return Ok(Held::new(spare.into_bound(py)));
    }
    let greenlet = py.import("greenlet")?.call_method1("greenlet", (guarded_caller(py)?,))?;
    greenlet.call_method1("switch", (py.import("harbor._tx")?.getattr("serve")?,))?;
    Ok(Held::new(greenlet))
}

/// Takes back a greenlet whose function has returned.
pub fn return_greenlet(py: Python, greenlet: Held) -> PyResult<()> {
    let greenlet = greenlet.into_bound(py);
    greenlet.call_method0(pyo3::intern!(py, "switch"))?;
    if SPARES.with_borrow(|spares| spares.0.len() < SPARE_GREENLETS) {
        SPARES.with_borrow_mut(|spares| spares.0.push(greenlet.unbind()));
    }
    Ok(())
}

/// From now on, a thread that would have to make or remove its thread state sleeps until the process ends.
#[pyfunction]
pub fn prepare_for_exit(py: Python) {
    py.detach(|| *IS_EXITING.get().write() = true);
}

/// A node that was started now could run no body.
pub fn refuse_at_exit() -> PyResult<()> {
    // A plain `read` would wait, with the GIL, behind a writer that waits for readers who want the GIL.
    match *IS_EXITING.get().read_recursive() {
        true => Err(UsageError::new_err("the interpreter is exiting, and Harbor has stopped")),
        false => Ok(()),
    }
}

/// For a thread that has no state: it takes the GIL, and gives it back.
pub fn await_gil() {
    unless_exiting(|_guard| Python::attach(|_| ()));
}

fn with_gil<R>(work: impl FnOnce(Python) -> R) -> R {
    if !HOLDS_GIL.replace(true) {
        // SAFETY: the state is this thread's, and is not in use. CPython does not look at it once it is exiting.
        unsafe { ffi::PyEval_RestoreThread(THREAD_STATE.get()) };
    }
    surviving_exit(|| {
        Python::attach(|py| {
            free_dropped(py);
            work(py)
        })
    })
}

fn release_gil() {
    if HOLDS_GIL.replace(false) {
        // SAFETY: this thread has the GIL, and no `Python` token: those end within `with_gil`.
        unsafe { ffi::PyEval_SaveThread() };
    }
}

fn make_thread_state() {
    unless_exiting(|_guard| {
        // SAFETY: the interpreter is running. The state lasts until the matching release, as the thread ends.
        THREAD_STATE.set(unsafe {
            ffi::PyGILState_Ensure();
            ffi::PyThreadState_Get()
        });
        HOLDS_GIL.set(true);
        // Thread-locals end in reverse order, and greenlet's own must end between these two. If the import fails, so
        // will `take_greenlet`, which can say why.
        LAST_HOLD.set(None);
        with_gil(|py| _ = py.import("greenlet").and_then(|module| module.call_method0("getcurrent")));
        SPARES.with(|_| ());
    });
}

impl Drop for Spares {
    fn drop(&mut self) {
        unless_exiting(|guard| {
            with_gil(|_| self.0.clear());
            // SAFETY: this matches the call in `make_thread_state`, and the thread has the GIL.
            unsafe { ffi::PyGILState_Release(ffi::PyGILState_STATE::PyGILState_UNLOCKED) };
            // SAFETY: the interpreter is running, and the guard keeps it so.
            unsafe { ffi::PyGILState_Ensure() };
            LAST_HOLD.set(Some(LastHold { _keeps_exit_out: guard }));
        });
    }
}

impl Drop for LastHold {
    fn drop(&mut self) {
        // SAFETY: this matches the call that was made for it, and the thread has had the GIL since.
        unsafe { ffi::PyGILState_Release(ffi::PyGILState_STATE::PyGILState_UNLOCKED) };
    }
}

fn unless_exiting(work: impl FnOnce(RwLockReadGuard<'static, bool>)) {
    let is_exiting = IS_EXITING.get().read();
    if *is_exiting {
        drop(is_exiting);
        sleep_for_ever();
    }
    work(is_exiting);
}

fn sleep_for_ever() -> ! {
    loop {
        std::thread::park();
    }
}

/// Before 3.14, CPython ends a thread that wants the GIL of an exiting interpreter with `pthread_exit`. That unwinds
/// the stack, and would abort the process at the first `catch_unwind`. So the thread stops here, as it does in 3.14.
#[inline(never)]
fn surviving_exit<R>(work: impl FnOnce() -> R) -> R {
    struct Stop;
    impl Drop for Stop {
        fn drop(&mut self) {
            if !std::thread::panicking() {
                sleep_for_ever();
            }
        }
    }
    let stop = Stop;
    let result = work();
    std::mem::forget(stop);
    result
}

/// A Python function that calls its argument within [`surviving_exit`], to be a greenlet's first frame: what lies
/// beyond that cannot be unwound. It is made by hand because PyO3 counts its frames, and cannot have one suspended.
fn guarded_caller(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    unsafe extern "C" fn call(_: *mut ffi::PyObject, function: *mut ffi::PyObject) -> *mut ffi::PyObject {
        type Call = unsafe extern "C" fn(*mut ffi::PyObject) -> *mut ffi::PyObject;
        type UnwindingCall = unsafe extern "C-unwind" fn(*mut ffi::PyObject) -> *mut ffi::PyObject;
        // The compiler must not see through this, or it concludes that nothing unwinds, and leaves out the guard.
        let call = std::hint::black_box(ffi::PyObject_CallNoArgs as Call);
        // SAFETY: the two types are called alike. CPython calls us with the GIL, and with a live object.
        surviving_exit(|| unsafe { std::mem::transmute::<Call, UnwindingCall>(call)(function) })
    }
    static mut DEFINITION: ffi::PyMethodDef = ffi::PyMethodDef {
        ml_name: c"call".as_ptr(),
        ml_meth: ffi::PyMethodDefPointer { PyCFunction: call },
        ml_flags: ffi::METH_O,
        ml_doc: std::ptr::null(),
    };
    // SAFETY: the definition lives for ever, and nothing writes to it. The result is a new reference, or null.
    unsafe {
        Bound::from_owned_ptr_or_err(py, ffi::PyCFunction_NewEx(&raw mut DEFINITION, null_mut(), null_mut()))
    }
}
