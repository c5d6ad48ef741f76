//! Keeps the node's files and sockets from becoming the standard streams.
//!
//! A new descriptor gets the lowest free number. If the program has closed stderr, that is 2, and whatever is printed
//! then overwrites the file. Rust's own `main` guards against this as it starts, but an interpreter does not.

use std::fs::File;
use std::os::fd::IntoRawFd;

/// Opens `/dev/null` in place of each one that is closed. Call it before opening anything that can be written.
pub fn fill_standard_streams() {
    // SAFETY: this only asks whether the number is in use.
    let is_closed = |number| unsafe { libc::fcntl(number, libc::F_GETFD) } < 0;
    for _ in (0..=libc::STDERR_FILENO).filter(|&number| is_closed(number)) {
        _ = File::options().read(true).write(true).open("/dev/null").map(File::into_raw_fd);
    }
}
