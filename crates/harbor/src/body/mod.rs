//! Running a transaction's body: the [`Tx`] that it sees, and the coroutine on which it runs.
//!
//! Nothing here knows who drives it. The runtime and the simulator use it alike.

pub(crate) mod alert;
pub(crate) mod appraisal;
mod bookkeeping;
pub(crate) mod describe;
mod expiry;
mod habits;
pub(crate) mod handle;
pub(crate) mod interpreter_lock;
mod lifetime;
pub(crate) mod moment;
pub(crate) mod nesting;
mod object;
mod parts;
mod publishing;
pub(crate) mod run;
pub(crate) mod stack;
mod stopwatch;
mod tx;
mod values;
mod verdicts;
mod waiting;
pub(crate) mod walled;

pub(crate) use expiry::Losses;
pub use object::Object;
pub use tx::{Savepoint, Tx};
