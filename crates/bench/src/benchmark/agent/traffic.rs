//! The open loop. It is a timer on the node's own loop, and has no thread to wake. Like an application's
//! submission, it waits for the hub's tick if one is coming, and that wait counts toward the latency.

use super::client::{Client, Unfinished};
use crate::benchmark::clock::Clock;
use harbor_workload::{Arrivals, Micros};
use std::sync::Arc;
use std::time::Instant;

/// After so many submissions at one go, the node gets its loop back for a moment.
const AT_ONE_GO: usize = 256;

struct Traffic {
    client: Unfinished,
    arrivals: Arrivals,
    clock: Clock,
}

/// Leaves out whatever was due before `from`.
pub fn start(client: Arc<Client>, clock: Clock, from: Micros) {
    let mut arrivals = Arrivals::new(&client.workload, client.seed, client.harbor.id().0.into());
    while arrivals.next_due().is_some_and(|due| due < from) {
        arrivals.next();
    }
    Box::new(Traffic { client: Unfinished::new(client), arrivals, clock }).wait();
}

impl Traffic {
    fn wait(self: Box<Self>) {
        let Some(due) = self.arrivals.next_due() else { return };
        let (client, when) = (self.client.0.clone(), Instant::now() + self.clock.until(due));
        client.harbor.internal().at(when, move || self.submit_what_is_due());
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
