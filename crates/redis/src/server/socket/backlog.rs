//! When a client under TLS sent its last request, even if that was decrypted only later.

use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// No verdict on a close depends on how much older than this a request is.
const LONG_AGO: Duration = Duration::from_secs(2);

pub(super) struct Backlog {
    /// What was left in the kernel for lack of room, in order: so many bytes had come by each time.
    arrivals: VecDeque<(usize, Instant)>,
    last_request: Instant,
}

impl Backlog {
    pub fn new() -> Backlog {
        Backlog { arrivals: VecDeque::new(), last_request: Instant::now() }
    }

    /// So many bytes are left in the kernel now.
    pub fn note_left(&mut self, bytes: usize) {
        let new = bytes.saturating_sub(self.arrivals.iter().map(|(bytes, _)| bytes).sum());
        self.arrivals.extend((new > 0).then(|| (new, Instant::now())));
        while self.arrivals.get(1).is_some_and(|(_, time)| time.elapsed() > LONG_AGO) {
            self.arrivals[1].0 += self.arrivals[0].0;
            self.arrivals.pop_front();
        }
    }

    /// A read must not go beyond one arrival, or a request would get the time of the close behind it.
    pub fn most_to_read(&self) -> u64 {
        self.arrivals.front().map_or(u64::MAX, |&(bytes, _)| bytes as u64)
    }

    /// So many bytes have been read, and have yielded part of a request or not.
    pub fn note_read(&mut self, count: usize, has_request: bool) {
        if has_request {
            self.last_request = self.arrivals.front().map_or_else(Instant::now, |&(_, time)| time);
        }
        self.arrivals.front_mut().into_iter().for_each(|(bytes, _)| *bytes -= count);
        self.arrivals.pop_front_if(|(bytes, _)| *bytes == 0);
    }

    /// Of those that have been decrypted.
    pub fn last_request_age(&self) -> Duration {
        self.last_request.elapsed()
    }
}
