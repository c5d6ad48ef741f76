//! Finding the end of what a client sent before it could read a refusal.
//!
//! The last replies are kept back until no more has come for a while. Then they leave together with the close, so that
//! each request has its reply, and no pool lends the connection again.

use super::Socket;
use crate::host::Output;
use crate::limits::Patience;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;
use tokio::io::Interest;
use tokio::time::{Instant, timeout_at};

impl Socket<'_> {
    /// A connection that many callers share may never pause. But it reads as it sends, so it has seen the refusal in the end.
    pub(super) async fn look_for_pause(&mut self, patience: Patience) -> bool {
        let (now, trips) = (Instant::now(), 2 * round_trip(self.stream));
        let latest = *self.pause_wanted_at.get_or_insert(now) + patience.in_all;
        let until = latest.min(now + patience.pause) + trips;
        while !self.has_input()
            && matches!(timeout_at(until, self.wait(Interest::READABLE)).await, Ok(Ok(false)))
        {}
        !self.has_input()
    }
}

/// As the kernel has measured it.
fn round_trip(stream: &TcpStream) -> Duration {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it is all integers, and the kernel writes `size` bytes at most.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut size,
        );
        info
    };
    Duration::from_micros(info.tcpi_rtt.into())
}
