//! Slow `WATCH` loops, beside a client that never stops writing their key. In simulated time a client takes just as
//! long as it is told to, however busy the machine is.

use super::connection::{RedisConnection, Reply};
use super::runtime::{Handle, Runtime};
use crate::clients::Job;
use crate::{Setup, World, ms};
use fastrand::Rng;
use harbor::config::{Role, User};
use harbor_core::NodeId;
use harbor_known_bugs::expect_failure;
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

const BOUND: usize = harbor::MAX_RETRIES as usize;

struct Client(Handle, Option<RedisConnection>);

impl Client {
    async fn log_in(runtime: &Handle, user: &str) -> Client {
        let server = runtime.any_server(&mut Rng::with_seed(0)).unwrap();
        let mut client = Client(runtime.clone(), Some(RedisConnection::new(server)));
        client.ask(&format!("AUTH {user} secret")).await;
        client
    }

    /// The reply to the last of these commands.
    async fn ask(&mut self, commands: &str) -> Reply {
        let lines = Vec::from_iter(commands.split("; ").map(String::from));
        let (connection, mut replies) = self.1.take().unwrap().ask(&self.0, &lines, None).await.unwrap();
        assert!(!replies.iter().any(Reply::is_refusal), "{replies:?}");
        self.1 = Some(connection);
        replies.pop().unwrap()
    }
}

/// The failed `EXEC`s of one loop on the hash `hot`, and the writer's longest wait. It gives up beyond the bound.
fn contend(seed: u64, user: &'static str, think_ms: u64, block: fn(usize) -> String) -> (usize, Duration) {
    let setup = Setup::new(1).seed(seed);
    let mut runtime = Runtime::new(&setup, ms(0), Rng::with_seed(seed));
    let users = [("viewer", Role::ReadOnly), ("writer", Role::ReadWrite)];
    Arc::make_mut(&mut runtime.config).users =
        users.map(|(name, role)| User::new(name, "secret", role)).into();
    let mut world = World::<Job>::new(setup);
    let end = world.now() + ms(60_000);
    while !world.is_serving(NodeId(0)) {
        assert!(world.step_before(end), "it never serves");
    }
    runtime.set_nodes(&world, &world.nodes(), 1);
    let (failures, handle) = (Rc::new(Cell::new(None)), runtime.handle());
    let longest_wait = Rc::new(Cell::new(Duration::ZERO));
    let (verdict, longest, clock) = (failures.clone(), longest_wait.clone(), runtime.handle());
    runtime.handle().spawn(async move {
        let (mut client, mut writer) =
            (Client::log_in(&handle, user).await, Client::log_in(&handle, "writer").await);
        writer.ask("HSET hot 0 0").await;
        handle.spawn(async move {
            loop {
                let began = clock.now();
                writer.ask("HINCRBY hot 0 1").await;
                longest.set(longest.get().max(clock.now() - began));
            }
        });
        let mut failures = 0;
        while failures <= BOUND {
            client.ask("WATCH hot").await;
            handle.sleep(ms(think_ms)).await;
            if client.ask(&format!("MULTI; {}; EXEC", block(failures))).await != Reply::Nil {
                break;
            }
            failures += 1;
        }
        // The writer's last wait must end, to be counted.
        handle.sleep(ms(1000)).await;
        verdict.set(Some(failures));
    });
    loop {
        runtime.run(&mut world);
        if let Some(failures) = failures.get() {
            return (failures, longest_wait.get());
        }
        assert!(world.now() < end, "the loop hangs");
        world.step_before(end.min(runtime.next_due()));
    }
}

fn assert_bounded(user: &'static str, think_ms: u64, block: fn(usize) -> String) {
    for seed in 0..3 {
        let (failures, _) = contend(seed, user, think_ms, block);
        assert!(failures <= BOUND, "it lost {failures} times, at {think_ms} ms");
        assert!(failures > 0, "the writer never got in");
    }
}

#[test]
fn a_client_may_think_for_longer_than_a_first_turn_lasts() {
    [250, 450].into_iter().for_each(|millis| assert_bounded("writer", millis, |_| "HINCRBY hot 0 1".into()));
}

#[test]
fn a_client_may_think_for_longer_than_any_turn_lasts() {
    expect_failure(70, "it lost", || assert_bounded("writer", 700, |_| "HINCRBY hot 0 1".into()));
}

/// A turn waits for 500 ms at most. The rest is for the commits before and after it.
#[test]
fn no_client_earns_a_turn_that_keeps_a_writer_out_for_long() {
    for millis in [250, 450, 700, 1200] {
        let (_, waited) = contend(0, "writer", millis, |_| "PING".into());
        assert!(
            waited < ms(550),
            "the writer waited for {waited:?}, beside a client that thinks for {millis} ms"
        );
    }
}

#[test]
fn a_read_only_user_gets_a_turn() {
    assert_bounded("viewer", 50, |_| "HGET hot 0".into());
}

/// Each attempt needs an object that the turn lacks, as it may need a part of a large collection.
#[test]
fn attempts_that_the_turn_loses_do_not_use_up_the_client_s_time() {
    assert_bounded("writer", 190, |attempt| format!("HINCRBY hot 0 1; SET order:{attempt} x"));
}
