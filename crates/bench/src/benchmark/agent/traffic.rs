//! The open loop. It is a timer on the node's own loop, and has no thread to wake.

use super::client::{Client, Unfinished};
use crate::benchmark::clock::Clock;
use harbor_workload::{Arrivals, Micros, submit_slack};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// After so many submissions at one go, the node gets its loop back for a moment.
const AT_ONE_GO: usize = 256;

struct Traffic {
    client: Unfinished,
    arrivals: Arrivals,
    clock: Clock,
    /// How late a submission may be, to share a wake-up with other work. It counts toward the latency.
    slack: Option<Duration>,
}

/// Leaves out whatever was due before `from`.
pub fn start(client: Arc<Client>, clock: Clock, slack: Option<Duration>, from: Micros) {
    let mut arrivals = Arrivals::new(&client.workload, client.seed, client.harbor.id().0.into());
    while arrivals.next_due().is_some_and(|due| due < from) {
        arrivals.next();
    }
    Box::new(Traffic { client: Unfinished::new(client), arrivals, clock, slack }).wait();
}

impl Traffic {
    fn wait(self: Box<Self>) {
        let Some(due) = self.arrivals.next_due() else { return };
        let (client, when) = (self.client.0.clone(), Instant::now() + self.clock.until(due));
        let slack = self.slack.unwrap_or_else(|| submit_slack(client.harbor.internal().cell_interval()));
        client.harbor.internal().at(when, slack, move || self.submit_what_is_due());
    }

    fn submit_what_is_due(mut self: Box<Self>) {
        let (client, now) = (&self.client.0, self.clock.now());
        let due = std::iter::from_fn(|| {
            self.arrivals.next_due().filter(|&due| due <= now).and_then(|_| self.arrivals.next())
        });
        for arrival in due.take(AT_ONE_GO) {
            if let Err(error) = client.submit(client.generator.transaction(arrival), self.clock, drop) {
                // The report counts all that this node still owed as unanswered.
                return tracing::error!("the benchmark's traffic has stopped: {error:#}");
            }
        }
        self.wait();
    }
}
