//! Finding the end of what a client sent before it could read a refusal.
//!
//! The last replies are kept back until no more has come for a while. So whatever comes after them is no part of the
//! pipeline that was refused, and a client that has read them is served at once.

use super::Socket;
use crate::host::Output;
use crate::limits;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;
use tokio::io::Interest;
use tokio::time::{Instant, timeout_at};

impl Socket<'_> {
    /// A connection that many callers share may never pause. But it reads as it sends, so it has seen the refusal in the end.
    pub(super) async fn look_for_pause(&mut self) -> bool {
        let (now, trips) = (Instant::now(), 2 * round_trip(self.stream));
        let latest = *self.pause_wanted_at.get_or_insert(now) + limits::REFUSING_TIME;
        let until = latest.min(now + limits::PIPELINE_PAUSE) + trips;
        while !self.has_input()
            && matches!(timeout_at(until, self.wait(Interest::READABLE)).await, Ok(Ok(false)))
        {}
        let has_paused = !self.has_input();
        self.pause_wanted_at.take_if(|_| has_paused);
        has_paused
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
