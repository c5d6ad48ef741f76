//! Where the GIL lies in memory, so that the node can tell a body that waits for it from one that blocks.
//!
//! CPython has no call for that. But from 3.10 on the GIL is a part of the exported variable `_PyRuntime`, and no lock
//! that a program can make is.

use crate::interpreter;
use harbor::internal::PerProcess;
use parking_lot::Mutex;
use std::ops::Range;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

pub fn locate() {
    harbor::internal::probe_interpreter_lock(is_withheld);
    if let Some(addresses) = addresses_of_runtime() {
        harbor::internal::locate_interpreter_lock(addresses);
    }
}

/// Whether a thread that was sent for the GIL at an earlier call has waited long for it. If it is back, this sends another.
fn is_withheld() -> bool {
    /// Twice the time after which CPython asks the holder to give way.
    const LONG: Duration = Duration::from_millis(10);
    type Probe = (JoinHandle<()>, Instant);
    static PROBE: PerProcess<Mutex<Option<Probe>>> = PerProcess::new();
    let mut probe = PROBE.get().lock();
    if let Some((_, sent)) = probe.as_ref().filter(|(thread, _)| !thread.is_finished()) {
        return sent.elapsed() > LONG;
    }
    let thread = std::thread::Builder::new().name("harbor-gil".into()).spawn(interpreter::await_gil);
    *probe = thread.ok().map(|thread| (thread, Instant::now()));
    false
}

#[cfg(all(target_env = "gnu", target_pointer_width = "64"))]
fn addresses_of_runtime() -> Option<Range<usize>> {
    const RTLD_DL_SYMENT: libc::c_int = 1;
    let (mut info, mut symbol) = (std::mem::MaybeUninit::uninit(), std::ptr::null_mut());
    // SAFETY: the name ends in a zero. With this flag, `dladdr1` points `symbol` at an entry of a loaded symbol table.
    unsafe {
        let start = libc::dlsym(libc::RTLD_DEFAULT, c"_PyRuntime".as_ptr());
        libc::dladdr1(start, info.as_mut_ptr(), &mut symbol, RTLD_DL_SYMENT);
        let size = symbol.cast::<libc::Elf64_Sym>().as_ref()?.st_size;
        Some(start.addr()..start.addr() + size as usize)
    }
}

#[cfg(not(all(target_env = "gnu", target_pointer_width = "64")))]
fn addresses_of_runtime() -> Option<Range<usize>> {
    None
}
