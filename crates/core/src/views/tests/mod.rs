//! The control plane by itself. The simulator tests it again together with everything else.

mod chaos;
mod cold_start;
mod failover;
mod founding;
mod growth;
mod harness;
mod membership;
mod old_logs;
mod placement;
mod preference;
mod spreading;
