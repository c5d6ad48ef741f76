//! Admission: how much work is let in, and which goes first. Nothing here affects safety.
//!
//! | part | at | bounds |
//! |---|---|---|
//! | [`places`] | member | open transactions |
//! | [`budget`] | member | bytes written and not yet durable |
//! | [`queue`] | hub | requests under way |
//! | [`throttle`] | hub | the turns of members on slow links |
//!
//! What waits for room does so in a [`deadline_queue`]. At both, [`shares`] keeps one object from taking all the room.

mod budget;
mod deadline_queue;
mod places;
mod queue;
mod shares;
mod throttle;

pub(crate) use budget::{Budget, BudgetVerdict};
pub(crate) use deadline_queue::Term;
pub(crate) use places::{Place, Places};
pub(crate) use queue::{AdmissionQueue, Waiting};
pub(crate) use throttle::Throttle;
