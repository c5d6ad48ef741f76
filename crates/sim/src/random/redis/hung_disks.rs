//! A client that gives up while the disks hang, and all nodes still hear each other.

use super::connection::{RedisConnection, Reply};
use super::watch_bound::{Client, simulate_with};
use crate::clients::Job;
use crate::{DiskTrouble, Setup, World, ms};
use std::cell::Cell;
use std::rc::Rc;

#[test]
fn a_write_that_was_sent_and_abandoned_while_the_disks_hung_is_not_applied() {
    let strikes = Rc::new(Cell::new(false));
    let is_due = strikes.clone();
    let hang = move |world: &mut World<Job>| {
        for node in if is_due.take() { world.nodes() } else { Vec::new() } {
            world.set_disk_trouble(node, Some(DiskTrouble::HungUntil(world.now() + ms(11_000))));
        }
    };
    let count = simulate_with(Setup::new(3), ms(60_000), hang, async move |handle| {
        Client::log_in(&handle, "writer").await.ask("SET fees 0").await;
        handle.sleep(ms(5000)).await;
        strikes.set(true);
        handle.sleep(ms(3000)).await;
        let lines = ["AUTH writer secret", "INCR fees"].map(String::from);
        assert!(RedisConnection::new(handle.server(0)).ask(&handle, &lines, Some(ms(1000))).await.is_none());
        handle.sleep(ms(20_000)).await;
        Client::log_in(&handle, "writer").await.ask("GET fees").await
    });
    assert_eq!(count, Reply::Text("0".into()), "it was applied");
}
