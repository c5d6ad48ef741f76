//! Links between nodes: messages go in order, in packets of a bounded size, and a gap is noticed.

mod flow;
mod outbox;
mod probes;
pub(crate) mod reroutes;
mod send_queue;

pub(crate) use outbox::Outbox;
pub(crate) use probes::Probes;
pub(crate) use reroutes::Reroutes;
