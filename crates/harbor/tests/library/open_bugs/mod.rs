//! Promises of the library that testers once found broken.

mod forks;
mod guests;
mod memory;
mod names;
mod time_limits;

use crate::guests::with_guest_ports;
use crate::{Cluster, TIMEOUT, add, eventually};
use harbor::{Config, Harbor, NodeId};
use std::cell::OnceCell;
use std::sync::mpsc;
use std::time::Duration;

/// How long a guest goes on by default, before it tells its callers that it has no cluster.
const PATIENCE: Duration = Duration::from_secs(8);

/// `None` if it has not returned within [`PATIENCE`].
fn in_time<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (tell, told) = mpsc::channel();
    std::thread::spawn(move || _ = tell.send(call()));
    told.recv_timeout(PATIENCE).ok()
}

/// It halts the guest.
#[track_caller]
fn expect_service(guest: &Harbor) {
    let caller = guest.clone();
    let outcome = in_time(move || caller.atomically(|tx| add(tx, "berth", 1)));
    guest.halt();
    assert!(matches!(outcome, Some(Ok(_))), "the guest is not served: {outcome:?}");
}

/// Nobody gives up in it, so a slow machine does not fail the steps that lead up to a fault.
fn cluster_for_guests(size: u16, adjust: impl FnOnce(&mut Config)) -> Cluster {
    Cluster::start(size, |config, dir| {
        with_guest_ports(config, dir);
        config.settings.give_up_after_ms = Some(TIMEOUT.as_millis() as f64);
        adjust(config);
    })
}

fn hub_of(node: &Harbor) -> NodeId {
    let view = OnceCell::new();
    eventually(|| node.internal().view().is_some_and(|known| view.set(known).is_ok()));
    view.get().unwrap().cells[0].hub
}
