//! Deletes the parts of collections that have been dropped.
//!
//! The root of the view looks at the [garbage list](crate::tree::garbage) now and then, and works through what it finds.
//! It keeps no state, so nothing is lost with it, and two at once do no harm. No answer depends on it.

use super::local_node::LocalNode;
use super::transaction::Transaction;
use crate::body::Tx;
use crate::runtime::Input;
use crate::tree::{Parts, garbage};
use harbor_core::client::Mode;
use std::sync::{Arc, Weak};
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(5);

pub(super) fn schedule(node: &Arc<LocalNode>) {
    let (from, weak) = (node.runtime.clock.now() + PAUSE, Arc::downgrade(node));
    let callback = Box::new(move || step(weak, Mode::Read));
    node.runtime.inbox.post(Input::Timer { from, until: from + PAUSE / 5, callback });
}

/// A mere look is a snapshot, which costs an idle cluster no sync.
fn step(weak: Weak<LocalNode>, mode: Mode) {
    let Some(node) = weak.upgrade() else { return };
    if node.runtime.view().is_none_or(|view| view.root != node.runtime.id) {
        return schedule(&node);
    }
    let mut transaction = Transaction::new(&node);
    transaction.declare(garbage::LIST.key(), mode);
    let finds_work = move |tx: &mut Tx| match mode {
        Mode::Read => Ok(tx.part(garbage::LIST, mode)?.is_some()),
        Mode::Write => garbage::collect_some(tx),
    };
    transaction.submit(finds_work, move |found, _| match found {
        Ok(true) => step(weak, Mode::Write),
        _ => weak.upgrade().iter().for_each(schedule),
    });
}
