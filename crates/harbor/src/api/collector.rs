//! Deletes the parts of collections that have been dropped.
//!
//! The root of the view looks at the [garbage list](crate::tree::garbage) now and then, and works through what it finds.
//! It keeps no state, so nothing is lost with it, and two at once do no harm. No answer depends on it.
//! The same look finds a [flush] that has been left unfinished.

use super::flush;
use super::handle::Harbor;
use super::local_node::LocalNode;
use super::restore_check::{MARKER, read_any_marker};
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
/// Under a memory limit, the sweeper and the collector look so often whether they are needed. That takes no message.
pub(super) const MEMORY_LOOK: Duration = Duration::from_millis(50);

impl Harbor {
    pub(super) fn start_collector(&self) {
        schedule(self.node());
    }
}

fn schedule(node: &Arc<LocalNode>) {
    rest(node, PAUSE);
}

/// The root cuts it short if the garbage takes room that is needed.
fn rest(node: &Arc<LocalNode>, pause: Duration) {
    let is_root = || node.runtime.view().is_none_or(|view| view.root == node.runtime.id);
    let span = if node.runtime.config.settings.memory_limit_mb.is_some() && is_root() {
        pause.min(MEMORY_LOOK)
    } else {
        pause
    };
    let (from, weak) = (node.runtime.clock.now() + span, Arc::downgrade(node));
    let is_needed = |node: &LocalNode| node.runtime.driver.lock().node.client().memory().needs_collecting();
    let callback = Box::new(move || match weak.upgrade() {
        Some(node) if span < pause && !is_needed(&node) => rest(&node, pause - span),
        _ => look(weak),
    });
    node.runtime.inbox.post(Input::Timer(from, callback));
}

/// Any other node rests again.
fn if_root(node: &Weak<LocalNode>) -> Option<Arc<LocalNode>> {
    let node = node.upgrade()?;
    if node.runtime.view().is_none_or(|view| view.root != node.runtime.id) {
        schedule(&node);
        return None;
    }
    Some(node)
}

/// By a snapshot, which costs an idle cluster no sync.
fn look(weak: Weak<LocalNode>) {
    let Some(node) = if_root(&weak) else { return };
    let mut transaction = Transaction::new(&node).exempt();
    if node.restore_check.holds_any() {
        transaction = transaction.ending_flush();
    }
    transaction.declare(MARKER, Mode::Read);
    transaction.declare(garbage::LIST.key(), Mode::Read);
    let find = |tx: &mut Tx| Ok((read_any_marker(tx)?, tx.part(garbage::LIST, Mode::Read)?.is_some()));
    transaction.submit(find, move |found, _| match (found, weak.upgrade()) {
        (Ok((None, true)), _) => step(weak, FEW_AT_ONCE),
        (Ok((Some(marker), _)), Some(node)) if marker.is_flush() => {
            let harbor = Harbor::unowned(node.clone());
            let settle = move || {
                _ = flush::settle(&harbor, marker);
                schedule(harbor.node());
            };
            if std::thread::Builder::new().name("harbor-flush".into()).spawn(settle).is_err() {
                schedule(&node);
            }
        }
        (_, node) => node.iter().for_each(schedule),
    });
}

/// Deletes so many parts.
///
/// A step waits its turn among all who drop collections, so small ones would never catch up. But only trying tells how
/// many parts fit in a transaction.
fn step(weak: Weak<LocalNode>, at_once: usize) {
    let Some(node) = if_root(&weak) else { return };
    // It must not wait for a flush, which only the next look may end.
    let mut transaction = Transaction::new(&node).exempt();
    transaction.declare(MARKER, Mode::Read);
    transaction.declare(garbage::LIST.key(), Mode::Write);
    let finds_work = move |tx: &mut Tx| Ok(read_any_marker(tx)?.is_none() && collect_some(tx, at_once)?);
    transaction.submit(finds_work, move |found, _| match found {
        Ok(true) => step(weak, MOST_AT_ONCE.min(2 * at_once)),
        Err(Error::Failed(Failure::TooLarge)) if at_once > 1 => step(weak, FEW_AT_ONCE.min(at_once / 2)),
        _ => weak.upgrade().iter().for_each(schedule),
    });
}
