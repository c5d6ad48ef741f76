//! Admission: how much work is let in, and which goes first. Nothing here affects safety.
//!
//! | part | at | bounds |
//! |---|---|---|
//! | `crates/harbor/src/runtime/capacity.rs` | caller | unanswered transactions that left only a callback |
//! | [`places`] | member | open transactions |
//! | [`threads`] | member | bodies that keep a thread while they wait for objects |
//! | [`asking`] | member | objects that are asked for |
//! | [`budget`] | member | bytes written and not yet durable |
//! | [`kept`] | member | bytes that runs have read, and keep between turns |
//! | [`queue`] | hub | requests under way, and their objects. Its window follows the latency by a [`stretch`] |
//! | [`credit`] | both | extensions of turns, where many are in vain |
//!
//! What waits for room does so in a [`deadline_queue`], or for bytes in a [`fair_line`]. At member and hub alike, [`shares`] keeps one object from
//! taking all the room. Work is *let in* here; to *admit* is the directory's word, for giving it a place in the order.
//!
//! Urgent requests bypass the hub's queue (`queue.rs::is_urgent`): those with the priority token, those with a
//! reservation unless their member is slow, and those that a member makes for itself.
//!
//! Nothing here refuses work for lack of room. Only a caller's deadline ends a wait: the member then fails the transaction
//! with `DeadlineMissed`, provided that its body has not yet run.

mod agenda;
mod asking;
mod budget;
mod credit;
mod deadline_queue;
mod fair_line;
mod kept;
mod member_queues;
mod places;
mod queue;
mod shares;
mod stretch;
mod threads;

pub(crate) use agenda::Agenda;
pub(crate) use asking::{Asking, Need};
pub(crate) use budget::{Budget, BudgetGrantee, BudgetVerdict};
pub(crate) use credit::{Credit, MOST_EXTENSIONS};
pub(crate) use deadline_queue::TimeBounds;
pub(crate) use fair_line::FairLine;
pub(crate) use kept::KeptValues;
pub(crate) use places::{Place, Places};
pub(crate) use queue::{AdmissionQueue, Waiting};
pub(crate) use threads::{ThreadShortage, Threads};
