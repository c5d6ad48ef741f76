//! Keeps the node's files and sockets from becoming the standard streams.
//!
//! A new descriptor gets the lowest free number. If the program has closed stderr, that is 2, and whatever is printed
//! then overwrites the file. Rust's own `main` guards against this as it starts, but an interpreter does not.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};

/// Opens `/dev/null` in place of each one that is closed. Call it before opening anything that can be written.
pub fn fill_standard_streams() {
    // SAFETY: this only asks whether the number is in use.
    let is_closed = |number| unsafe { libc::fcntl(number, libc::F_GETFD) } < 0;
    for _ in (0..=libc::STDERR_FILENO).filter(|&number| is_closed(number)) {
        _ = File::options().read(true).write(true).open("/dev/null").map(File::into_raw_fd);
    }
}

/// For a file that is to be written. Another thread may close a stream just before it opens, and it is then moved away.
pub(crate) fn open_apart(open: impl FnOnce() -> io::Result<File>) -> io::Result<File> {
    fill_standard_streams();
    let file = open()?;
    if file.as_raw_fd() > libc::STDERR_FILENO {
        return Ok(file);
    }
    // A clone never takes one of the three.
    let moved = file.try_clone();
    drop(file);
    fill_standard_streams();
    moved
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_does_not_keep_the_number_of_a_stream_that_was_closed_as_it_opened() {
        let file = open_apart(|| {
            // SAFETY: no test reads its standard input.
            unsafe { libc::close(libc::STDIN_FILENO) };
            tempfile::tempfile()
        });
        assert!(file.unwrap().as_raw_fd() > libc::STDERR_FILENO);
    }
}
