//! Deletes the parts of collections that have been dropped.
//!
//! The root of the view looks at the [garbage list](crate::tree::garbage) now and then, and works through what it finds.
//! It keeps no state, so nothing is lost with it, and two at once do no harm. No answer depends on it.

use super::local_node::LocalNode;
use super::transaction::Transaction;
use crate::body::Tx;
use crate::error::Error;
use crate::runtime::Input;
use crate::tree::garbage::{self, FEW_AT_ONCE, MOST_AT_ONCE};
use crate::tree::{Parts, collect_some};
use harbor_core::client::{Failure, Mode};
use std::sync::{Arc, Weak};
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(5);

pub(super) fn schedule(node: &Arc<LocalNode>) {
    let (from, weak) = (node.runtime.clock.now() + PAUSE, Arc::downgrade(node));
    let callback = Box::new(move || step(weak, 0));
    node.runtime.inbox.post(Input::Timer(from, callback));
}

/// Deletes so many parts. With 0 it only looks, by a snapshot, which costs an idle cluster no sync.
///
/// A step waits its turn among all who drop collections, so small ones would never catch up. But only trying tells how
/// many parts fit in a transaction.
fn step(weak: Weak<LocalNode>, at_once: usize) {
    let Some(node) = weak.upgrade() else { return };
    if node.runtime.view().is_none_or(|view| view.root != node.runtime.id) {
        return schedule(&node);
    }
    let mut transaction = Transaction::new(&node);
    transaction.declare(garbage::LIST.key(), if at_once == 0 { Mode::Read } else { Mode::Write });
    let finds_work = move |tx: &mut Tx| match at_once {
        0 => Ok(tx.part(garbage::LIST, Mode::Read)?.is_some()),
        _ => collect_some(tx, at_once),
    };
    transaction.submit(finds_work, move |found, _| match found {
        Ok(true) if at_once == 0 => step(weak, FEW_AT_ONCE),
        Ok(true) => step(weak, MOST_AT_ONCE.min(2 * at_once)),
        Err(Error::Failed(Failure::TooLarge)) if at_once > 1 => step(weak, FEW_AT_ONCE.min(at_once / 2)),
        _ => weak.upgrade().iter().for_each(schedule),
    });
}
