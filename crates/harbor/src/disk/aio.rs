//! Durable overwrites through Linux's own asynchronous I/O.
//!
//! On a crowded disk this takes a third of the processor time of a thread that writes and syncs
//! (`journal/syncing.md`). `RWF_DSYNC` makes the kernel run the same `fdatasync` before it reports completion.

use super::file::Aligned;
use super::{Batch, Directory};
use crate::os::EventFd;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;

const DEPTH: usize = 8;
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_FLAG_RESFD: u32 = 1;

pub(super) struct Aio {
    /// It is dropped before the buffers.
    context: Context,
    /// Signalled at each completion.
    pub completed: EventFd,
    /// By the address of the buffer, which the kernel reads until it has reported.
    in_flight: Mutex<FxHashMap<u64, (Batch, Aligned)>>,
    /// No other node may have the directory while a write of ours is in flight.
    _directory: Arc<Directory>,
}

/// The kernel's queue. Dropping it waits for the writes in flight.
struct Context(libc::c_ulong);

/// The kernel's `struct io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Completion {
    key: u64,
    request: u64,
    result: i64,
    unused: i64,
}

impl Aio {
    pub fn new(directory: Arc<Directory>) -> io::Result<Aio> {
        let (completed, context) = (EventFd::new()?, Context::new(DEPTH)?);
        Ok(Aio { context, completed, in_flight: Mutex::default(), _directory: directory })
    }

    /// Gives the batch back if the kernel will not take it. Blocks while the disk's queue is full.
    pub fn write(&self, batch: Batch, offset: u64, data: &[u8]) -> Option<Batch> {
        let Some(handle) = &batch.handle else { return Some(batch) };
        let buffer = Aligned::copy_of(data);
        let address = buffer.as_ptr().expose_provenance() as u64;
        let mut request = request(&handle.file, offset, &buffer);
        (request.aio_data, request.aio_rw_flags) = (address, libc::RWF_DSYNC);
        (request.aio_flags, request.aio_resfd) = (IOCB_FLAG_RESFD, self.completed.as_fd().as_raw_fd() as u32);
        self.in_flight.lock().insert(address, (batch, buffer));
        let requests = [&raw mut request];
        crate::os::count_system_call();
        // SAFETY: the kernel copies the request. The buffer stays in `in_flight` until it is reported.
        let taken = unsafe { libc::syscall(libc::SYS_io_submit, self.context.0, 1usize, requests.as_ptr()) };
        if taken == 1 { None } else { self.in_flight.lock().remove(&address).map(|(batch, _)| batch) }
    }

    pub fn is_idle(&mut self) -> bool {
        self.in_flight.get_mut().is_empty()
    }

    /// Never waits.
    pub fn reap(&self, mut finished: impl FnMut(Batch, io::Result<Vec<u8>>)) {
        loop {
            let mut completions = [Completion::default(); DEPTH];
            let (list, at_once) = (completions.as_mut_ptr(), libc::timespec { tv_sec: 0, tv_nsec: 0 });
            crate::os::count_system_call();
            // SAFETY: `list` has room for `DEPTH`, and both pointers outlive the call.
            let count = unsafe {
                libc::syscall(libc::SYS_io_getevents, self.context.0, 0usize, DEPTH, list, &raw const at_once)
            };
            for completion in &completions[..count.max(0) as usize] {
                let (batch, buffer) = self.in_flight.lock().remove(&completion.key).expect("we submitted it");
                let result = match completion.result {
                    ..0 => Err(io::Error::from_raw_os_error(-completion.result as i32)),
                    written if written as usize == buffer.len() => Ok(Vec::new()),
                    _ => Err(io::ErrorKind::WriteZero.into()),
                };
                finished(batch, result);
            }
            if count < DEPTH as libc::c_long {
                return;
            }
        }
    }
}

impl Context {
    fn new(depth: usize) -> io::Result<Context> {
        let mut context = 0 as libc::c_ulong;
        // SAFETY: `context` outlives the call.
        match unsafe { libc::syscall(libc::SYS_io_setup, depth, &raw mut context) } {
            ..0 => Err(io::Error::last_os_error()),
            _ => Ok(Context(context)),
        }
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: the context is ours.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

fn request(file: &File, offset: u64, data: &[u8]) -> libc::iocb {
    // SAFETY: it holds only integers.
    let mut request: libc::iocb = unsafe { std::mem::zeroed() };
    (request.aio_lio_opcode, request.aio_fildes) = (IOCB_CMD_PWRITE, file.as_raw_fd() as u32);
    (request.aio_buf, request.aio_nbytes) = (data.as_ptr().expose_provenance() as u64, data.len() as u64);
    request.aio_offset = offset as i64;
    request
}
