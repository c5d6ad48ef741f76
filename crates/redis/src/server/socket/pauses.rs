//! Finding the end of what a client sent before it could read a refusal.
//!
//! The last replies are kept back until no more has come for a while. Then they leave together with the close, so that
//! each request has its reply, and no pool lends the connection again.

use super::{Socket, tcp_info};
use crate::host::Output;
use crate::limits::Patience;
use std::time::Duration;
use tokio::io::Interest;
use tokio::time::{Instant, timeout_at};

impl Socket<'_> {
    /// A connection that many callers share may never pause. But it reads as it sends, so it has seen the refusal in the end.
    pub(super) async fn look_for_pause(&mut self, patience: Patience) -> bool {
        let (now, trips) = (Instant::now(), 2 * Duration::from_micros(tcp_info(self.stream).tcpi_rtt.into()));
        let latest = *self.pause_wanted_at.get_or_insert(now) + patience.in_all;
        let until = latest.min(now + patience.pause) + trips;
        while !self.has_input()
            && matches!(timeout_at(until, self.wait(Interest::READABLE)).await, Ok(Ok(false)))
        {}
        !self.has_input()
    }
}
