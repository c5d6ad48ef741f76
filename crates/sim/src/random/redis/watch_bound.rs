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

pub(super) struct Client(Handle, Option<RedisConnection>);

impl Client {
    pub async fn log_in(runtime: &Handle, user: &str) -> Client {
        Client::log_in_at(runtime, 0, user).await
    }

    pub async fn log_in_at(runtime: &Handle, server: usize, user: &str) -> Client {
        let server = runtime.server(server);
        let mut client = Client(runtime.clone(), Some(RedisConnection::new(server)));
        client.ask(&format!("AUTH {user} secret")).await;
        client
    }

    /// The reply to the last of these commands.
    pub async fn ask(&mut self, commands: &str) -> Reply {
        let lines = Vec::from_iter(commands.split("; ").map(String::from));
        let (connection, mut replies) = self.1.take().unwrap().ask(&self.0, &lines, None).await.unwrap();
        assert!(!replies.iter().any(Reply::is_refusal), "{replies:?}");
        self.1 = Some(connection);
        replies.pop().unwrap()
    }
}

/// A loop on the hash `hot`. In its commands, `#` stands for the number of the attempt.
#[derive(Clone, Copy)]
struct Loop {
    user: &'static str,
    /// Each is sent when the last is answered.
    before: &'static [&'static str],
    think_ms: u64,
    /// For how much longer it thinks in its second attempt.
    pause_ms: u64,
    block: &'static str,
    /// Whether each attempt has a new connection.
    reconnects: bool,
    /// Over how many nodes those go round.
    nodes: usize,
    /// For how long it backs off after a failure.
    back_off_ms: u64,
    /// What its connection sends meanwhile, as one of a pool may.
    meanwhile: Option<&'static str>,
    fields: usize,
    /// What the other client keeps sending.
    rival: &'static str,
}

const PLAIN: Loop = Loop {
    user: "writer",
    before: &["WATCH hot"],
    think_ms: 50,
    pause_ms: 0,
    block: "HINCRBY hot 0 1",
    reconnects: false,
    nodes: 1,
    back_off_ms: 0,
    meanwhile: None,
    fields: 1,
    rival: "HINCRBY hot 0 1",
};
const NEW_KEY: Loop = Loop { block: "HINCRBY hot 0 1; SET order:# x", ..PLAIN };
const LARGE: Loop = Loop {
    before: &["WATCH hot", "HGET hot 1#", "HGET hot 2#", "HGET hot 3#"],
    fields: 1000,
    rival: "HINCRBY hot 0 1; PERSIST hot",
    ..PLAIN
};

/// The loop's failed `EXEC`s, and the writer's longest wait. It gives up beyond the bound.
fn contend(seed: u64, each: Loop) -> (usize, Duration) {
    contend_in(Setup::new(1).seed(seed), each)
}

fn contend_in(setup: Setup, each: Loop) -> (usize, Duration) {
    let (failures, waited, last) = run_loop(setup, each);
    let has_its_time = each.think_ms < if each.user == "viewer" { 500 } else { 4500 };
    let is_idle = each.before.iter().any(|command| command.ends_with("none 1.5"));
    assert!(!is_error(&last) || !has_its_time || is_idle, "it got {last:?}");
    (failures, waited)
}

fn is_error(reply: &Reply) -> bool {
    matches!(reply, Reply::Text(text) if text.starts_with("ERR "))
}

/// Also returns the reply to its last `EXEC`.
fn run_loop(setup: Setup, each: Loop) -> (usize, Duration, Reply) {
    let Loop {
        user,
        before,
        think_ms,
        pause_ms,
        block,
        reconnects,
        nodes,
        back_off_ms,
        meanwhile,
        fields,
        rival,
    } = each;
    simulate(setup, ms(60_000), async move |handle| {
        let (mut client, mut writer) =
            (Client::log_in(&handle, user).await, Client::log_in(&handle, "writer").await);
        for first in (0..fields).step_by(1000) {
            let some = (first..fields.min(first + 1000)).map(|field| format!(" {field} 0"));
            writer.ask(&format!("HSET hot{}", String::from_iter(some))).await;
        }
        let longest_wait = Rc::new(Cell::new(Duration::ZERO));
        let (longest, clock) = (longest_wait.clone(), handle.clone());
        handle.spawn(async move {
            loop {
                let began = clock.now();
                writer.ask(rival).await;
                longest.set(longest.get().max(clock.now() - began));
            }
        });
        let (mut failures, mut last) = (0, Reply::Nil);
        while failures <= BOUND {
            let numbered = |commands: &str| commands.replace('#', &failures.to_string());
            if reconnects {
                client = Client::log_in_at(&handle, failures % nodes, user).await;
            }
            for commands in before {
                client.ask(&numbered(commands)).await;
            }
            handle.sleep(ms(think_ms + if failures == 1 { pause_ms } else { 0 })).await;
            last = client.ask(&format!("MULTI; {}; EXEC", numbered(block))).await;
            if last != Reply::Nil {
                break;
            }
            failures += 1;
            if let Some(commands) = meanwhile {
                client.ask(commands).await;
            }
            if back_off_ms > 0 {
                handle.sleep(ms(back_off_ms)).await;
            }
        }
        // The writer's last wait must end, to be counted.
        handle.sleep(ms(1000)).await;
        (failures, longest_wait.get(), last)
    })
}

pub(super) fn simulate<T: 'static>(
    setup: Setup,
    within: Duration,
    clients: impl AsyncFnOnce(Handle) -> T + 'static,
) -> T {
    simulate_with(setup, within, |_| {}, clients)
}

/// `meddle` is called before each step of the world.
pub(super) fn simulate_with<T: 'static>(
    setup: Setup,
    within: Duration,
    mut meddle: impl FnMut(&mut World<Job>),
    clients: impl AsyncFnOnce(Handle) -> T + 'static,
) -> T {
    let mut runtime = Runtime::new(&setup, ms(0), Rng::with_seed(setup.seed));
    let users = [("viewer", Role::ReadOnly), ("writer", Role::ReadWrite)];
    Arc::make_mut(&mut runtime.config).users =
        users.map(|(name, role)| User::new(name, "secret", role)).into();
    let mut world = World::<Job>::new(setup);
    let end = world.now() + within;
    while !world.is_serving(NodeId(0)) {
        assert!(world.step_before(end), "it never serves");
    }
    runtime.set_nodes(&world, &world.nodes(), usize::MAX);
    let (outcome, handle) = (Rc::new(Cell::new(None)), runtime.handle());
    let verdict = outcome.clone();
    runtime.handle().spawn(async move { verdict.set(Some(clients(handle).await)) });
    loop {
        runtime.run(&mut world);
        if let Some(outcome) = outcome.take() {
            return outcome;
        }
        assert!(world.now() < end, "the loop hangs");
        meddle(&mut world);
        world.step_before(end.min(runtime.next_due()));
    }
}

pub(super) fn far_apart() -> Setup {
    let mut setup = Setup::new(3);
    (setup.network.rack_rtt, setup.settings.timing.widest_rtt) = (ms(40), ms(40));
    setup
}

fn assert_bounded(bound: usize, each: Loop) {
    for seed in 0..3 {
        let (failures, _) = contend(seed, each);
        assert!(failures <= bound, "it lost {failures} times, at {} ms", each.think_ms);
        assert!(failures > 0, "the writer never got in");
    }
}

#[test]
fn a_client_may_think_for_longer_than_a_first_turn_lasts() {
    for think_ms in [250, 450] {
        assert_bounded(BOUND, Loop { think_ms, ..PLAIN });
    }
}

#[test]
fn a_client_that_thinks_for_so_long_fails_only_once() {
    assert_bounded(1, Loop { think_ms: 250, ..PLAIN });
}

#[test]
fn a_read_only_user_that_thinks_for_so_long_fails_only_once() {
    let viewer = Loop { user: "viewer", block: "HGET hot 0", think_ms: 250, ..PLAIN };
    assert_bounded(1, viewer);
}

#[test]
fn none_of_3000_prompt_loops_on_one_key_fails_twice() {
    let most = simulate(Setup::new(9), ms(600_000), async |handle| {
        let (most, running) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(3000)));
        let mut clients = Vec::new();
        for number in 0..running.get() {
            clients.push(Client::log_in_at(&handle, number % 9, "writer").await);
        }
        for mut client in clients {
            let (most, running) = (most.clone(), running.clone());
            handle.spawn(async move {
                for failures in 0.. {
                    most.update(|most| most.max(failures));
                    client.ask("WATCH hot").await;
                    client.ask("GET hot").await;
                    if client.ask("MULTI; INCR hot; EXEC").await != Reply::Nil {
                        break;
                    }
                }
                running.update(|count| count - 1);
            });
        }
        while running.get() > 0 {
            handle.sleep(ms(100)).await;
        }
        most.get()
    });
    assert_eq!(most, 1);
}

#[test]
fn a_slow_loop_keeps_its_bound_on_a_new_connection_each_time_or_on_a_large_collection() {
    assert_bounded(BOUND, Loop { think_ms: 450, reconnects: true, ..PLAIN });
    assert_bounded(BOUND, Loop { think_ms: 450, ..LARGE });
}

#[test]
fn a_client_may_pause_once_for_longer_than_any_turn_lasts() {
    for each in [PLAIN, NEW_KEY] {
        assert_bounded(BOUND, Loop { think_ms: 10, pause_ms: 700, ..each });
    }
}

#[test]
fn a_loop_that_has_paused_keeps_its_bound_though_its_connection_watches_other_keys() {
    const COLD: &str = "WATCH cold; MULTI; INCR cold; EXEC";
    for before in [&[COLD, "WATCH hot"][..], &[COLD, COLD, "WATCH hot"]] {
        assert_bounded(5, Loop { before, think_ms: 10, pause_ms: 700, ..PLAIN });
    }
}

#[test]
fn a_client_may_think_for_longer_than_any_turn_lasts() {
    assert_bounded(BOUND, Loop { think_ms: 700, ..PLAIN });
}

#[test]
fn a_loop_of_any_kind_may_take_nearly_as_long_as_a_body() {
    let writes = Loop { before: &["WATCH hot", "INCR busy"], ..PLAIN };
    let pops = Loop { before: &["WATCH hot", "BLPOP none 0.005"], ..PLAIN };
    for (bound, each) in [(1, PLAIN), (1, LARGE), (1, writes), (1, pops), (2, NEW_KEY)] {
        for reconnects in [false, true] {
            assert_bounded(bound, Loop { think_ms: 4300, reconnects, ..each });
        }
    }
}

#[test]
fn a_loop_that_becomes_slow_keeps_its_bound() {
    for each in [PLAIN, LARGE, NEW_KEY] {
        for (think_ms, pause_ms) in [(150, 100), (150, 3000), (190, 400)] {
            assert_bounded(BOUND, Loop { think_ms, pause_ms, ..each });
        }
    }
}

/// If their turns were pinned, they would go one at a time.
#[test]
fn loops_that_are_too_slow_do_not_wait_for_each_other_on_different_keys() {
    let waited = simulate(Setup::new(1), ms(600_000), async |handle| {
        let longest = Rc::new(Cell::new(Duration::ZERO));
        for key in 0..5 {
            let (mut client, clock, longest) =
                (Client::log_in(&handle, "writer").await, handle.clone(), longest.clone());
            handle.spawn(async move {
                for _ in 0..4 {
                    let began = clock.now();
                    client.ask(&format!("WATCH k{key}")).await;
                    longest.set(longest.get().max(clock.now() - began));
                    clock.sleep(ms(5500)).await;
                    client.ask(&format!("INCR k{key}; MULTI; PING; EXEC")).await;
                }
            });
        }
        handle.sleep(ms(60_000)).await;
        longest.get()
    });
    assert!(waited < ms(100), "it waited for {waited:?}");
}

/// Its first attempt borrows a turn, and no connection lives to be barred from one.
#[test]
fn a_slow_loop_on_new_connections_keeps_its_bound_though_it_is_never_without_a_turn() {
    const FAILS: &str = "WATCH hot; HINCRBY hot 0 1; MULTI; PING; EXEC";
    for think_ms in [510, 3000] {
        assert_bounded(BOUND, Loop { before: &[FAILS, "WATCH hot"], think_ms, reconnects: true, ..PLAIN });
    }
}

#[test]
fn a_loop_that_no_turn_can_help_gets_an_error() {
    let idle = Loop { before: &["WATCH hot", "BLPOP none 1.5"], ..PLAIN };
    let viewer = Loop { user: "viewer", block: "HGET hot 0", think_ms: 700, ..PLAIN };
    let slow = Loop { think_ms: 5500, ..PLAIN };
    let pooled = Loop { reconnects: true, ..slow };
    for (bound, each) in
        [(3, slow), (2, pooled), (3, Loop { think_ms: 5500, ..LARGE }), (4, viewer), (BOUND, idle)]
    {
        let (failures, _, last) = run_loop(Setup::new(1), each);
        assert!(failures <= bound && is_error(&last), "it lost {failures} times, and then got {last:?}");
    }
}

#[test]
fn a_client_may_back_off_for_over_a_second() {
    assert_bounded(1, Loop { back_off_ms: 1100, ..PLAIN });
}

#[test]
fn a_client_may_back_off_and_then_retry_on_another_connection() {
    for back_off_ms in [1100, 5000] {
        assert_bounded(2, Loop { back_off_ms, reconnects: true, ..PLAIN });
    }
}

#[test]
fn a_client_may_back_off_while_its_connection_watches_other_keys() {
    let meanwhile = Some("WATCH cold; MULTI; INCR cold; EXEC");
    for reconnects in [false, true] {
        assert_bounded(2, Loop { back_off_ms: 1200, meanwhile, reconnects, ..PLAIN });
    }
}

#[test]
fn a_client_may_back_off_while_its_connection_serves_another_loop_on_the_same_key() {
    let meanwhile = Some("WATCH hot; MULTI; HINCRBY hot 0 1; EXEC");
    let (failures, _) = contend(0, Loop { back_off_ms: 1200, meanwhile, ..PLAIN });
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_loop_on_hundreds_of_keys_may_retry_on_another_connection() {
    let keys = |each: &str| String::from_iter((0..300).map(|number| format!(" crate{number}{each}")));
    let block = format!("HINCRBY hot 0 1; MSET{}", keys(" x")).leak();
    let before = vec![&*format!("WATCH hot{}", keys("")).leak()].leak();
    assert_bounded(1, Loop { block, reconnects: true, ..PLAIN });
    assert_bounded(1, Loop { before, reconnects: true, ..PLAIN });
}

#[test]
fn a_loop_with_hundreds_of_keys_in_a_second_watch_may_retry_on_another_connection() {
    let others = format!("WATCH{}", String::from_iter((0..300).map(|number| format!(" crate{number}"))));
    assert_bounded(1, Loop { before: vec!["WATCH hot", others.leak()].leak(), reconnects: true, ..PLAIN });
}

/// Whether a new connection's `WATCH` takes a turn, 2 s after the last of two failures that were 2 s apart.
fn is_remembered(reconnects: bool) -> bool {
    simulate(Setup::new(1), ms(60_000), async move |handle| {
        for _ in 0..2 {
            let mut client = Client::log_in(&handle, "writer").await;
            assert_eq!(client.ask("WATCH hot; INCR hot; MULTI; INCR hot; EXEC").await, Reply::Nil);
            if !reconnects {
                assert_ne!(client.ask("WATCH hot; MULTI; INCR hot; EXEC").await, Reply::Nil);
            }
            handle.sleep(ms(2000)).await;
        }
        let (mut client, mut writer) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        client.ask("WATCH hot").await;
        let began = handle.now();
        writer.ask("INCR hot").await;
        handle.now() - began > ms(100)
    })
}

#[test]
fn a_failure_is_soon_forgotten_if_its_own_connection_has_retried() {
    assert_eq!([false, true].map(is_remembered), [false, true]);
}

/// The first node still remembers the failure when the loop comes round to it.
#[test]
fn a_loop_may_retry_at_each_of_a_few_nodes_in_turn() {
    assert_eq!(contend_in(Setup::new(3), Loop { reconnects: true, nodes: 3, ..PLAIN }).0, 3);
}

#[test]
fn a_loop_may_retry_at_another_node_each_time() {
    let (failures, _) = contend_in(Setup::new(9), Loop { reconnects: true, nodes: 9, ..PLAIN });
    expect_failure(1622, "it lost", || assert!(failures <= BOUND, "it lost {failures} times"));
}

/// A turn waits for 500 ms at most. The rest is for the commits before and after it.
#[test]
fn no_read_only_user_earns_a_turn_that_keeps_a_writer_out_for_long() {
    for think_ms in [250, 450, 700, 1200] {
        for each in [PLAIN, LARGE, Loop { reconnects: true, ..PLAIN }] {
            let (_, waited) = contend(0, Loop { user: "viewer", think_ms, block: "PING", ..each });
            assert!(
                waited < ms(550),
                "the writer waited for {waited:?}, beside a client that thinks for {think_ms} ms"
            );
        }
    }
}

#[test]
fn a_turn_keeps_a_writer_out_for_no_longer_than_its_client_thinks_or_a_long_turn_lasts() {
    for think_ms in [250, 450, 700, 1200, 4400, 7000] {
        for each in [PLAIN, LARGE, Loop { reconnects: true, ..PLAIN }] {
            let (_, waited) = contend(0, Loop { think_ms, block: "PING", ..each });
            assert!(
                waited < ms(think_ms.min(4500) + 50),
                "the writer waited for {waited:?}, beside a client that thinks for {think_ms} ms"
            );
        }
    }
}

#[test]
fn a_first_turn_on_a_large_collection_lets_others_in_after_200_ms() {
    assert_eq!(contend(0, Loop { pause_ms: 200, ..LARGE }).0, 2);
}

#[test]
fn a_read_only_user_gets_a_turn() {
    assert_bounded(BOUND, Loop { user: "viewer", block: "HGET hot 0", ..PLAIN });
}

#[test]
fn a_read_only_user_may_retry_on_another_connection() {
    assert_bounded(1, Loop { user: "viewer", block: "HGET hot 0", reconnects: true, ..PLAIN });
}

/// Each attempt needs an object that the turn lacks.
#[test]
fn attempts_that_the_turn_loses_do_not_use_up_the_client_s_time() {
    assert_bounded(BOUND, Loop { think_ms: 190, ..NEW_KEY });
}

/// The reply to the failed `EXEC` is the first of a run. If it were not free, the attempt's eighth would not be.
#[test]
fn attempts_that_the_turn_loses_do_not_use_up_the_client_s_free_replies() {
    const READS: [&str; 8] =
        ["WATCH hot", "HLEN hot", "HLEN hot", "HLEN hot", "HLEN hot", "HLEN hot", "HLEN hot", "HLEN hot"];
    let (failures, _) = contend_in(far_apart(), Loop { before: &READS, think_ms: 400, ..NEW_KEY });
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_loop_on_one_large_collection_fails_at_most_once() {
    assert_bounded(1, LARGE);
    assert_bounded(1, Loop { before: &["WATCH hot", "HGET hot 1#"], fields: 20_000, ..PLAIN });
    assert_bounded(1, Loop { reconnects: true, ..LARGE });
    assert_bounded(1, Loop { user: "viewer", block: "HGET hot 0", ..LARGE });
}

/// The hash is small when the first attempt fails, and large when the second has its turn.
#[test]
fn a_loop_fails_at_most_once_though_its_collection_has_grown_large_since_the_failure() {
    let reply = simulate(Setup::new(1), ms(60_000), async |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        assert_eq!(client.ask("WATCH hot; HSET hot 0 0; MULTI; HINCRBY hot 0 1; EXEC").await, Reply::Nil);
        rival
            .ask(&format!("HSET hot{}", String::from_iter((0..1000).map(|field| format!(" {field} 0")))))
            .await;
        handle.spawn(async move {
            loop {
                rival.ask(LARGE.rival).await;
            }
        });
        for command in ["WATCH hot", "HGET hot 100", "HGET hot 200", "HGET hot 300"] {
            client.ask(command).await;
        }
        client.ask("MULTI; HINCRBY hot 0 1; EXEC").await
    });
    assert_ne!(reply, Reply::Nil);
}

/// There are more of them than the node has places, each on a collection of its own.
#[test]
fn pinned_turns_that_wait_in_line_hold_up_no_other_command() {
    let setup = Setup::new(1).with(|settings| settings.limits.open_txns = 128);
    let waited = simulate(setup, ms(60_000), async |handle| {
        let mut clients = Vec::new();
        for key in 0..200 {
            let mut client = Client::log_in(&handle, "writer").await;
            client.ask(&format!("HSET k{key} a _ b _ c _ d _ e _ f _ g _ h _ i _ j _")).await;
            let attempt = format!("WATCH k{key}; HSET k{key} a 0; MULTI; PING; EXEC");
            assert_eq!(client.ask(&attempt).await, Reply::Nil);
            clients.push(client);
        }
        for (key, mut client) in clients.into_iter().enumerate() {
            handle.spawn(async move {
                client.ask(&format!("WATCH k{key}")).await;
                std::future::pending().await
            });
        }
        handle.sleep(ms(10)).await;
        let (mut other, began) = (Client::log_in(&handle, "writer").await, handle.now());
        other.ask("SET other 1").await;
        other.ask("HSET k199 a 1").await;
        handle.now() - began
    });
    assert!(waited < ms(100), "it waited for {waited:?}");
}

/// Each `_` stands for 5,000 bytes.
#[test]
fn a_loop_fails_at_most_once_though_its_own_block_makes_its_collection_large() {
    assert_bounded(1, Loop { block: "HSET hot a _ b _ c _ d _ e _ f _ g _ h _ i _ j _", ..PLAIN })
}

#[test]
fn a_loop_fails_at_most_once_though_it_makes_another_collection_large_and_by_much() {
    for (command, item) in
        [("RPUSH log", " _"), ("HSET log", " N _"), ("SADD log", " N"), ("ZADD log", " N N")]
    {
        for count in if item.contains('_') { [10, 100] } else { [400, 3000] } {
            let item = |n| item.replace('N', &format!("{n:020}"));
            let adds = String::from_iter((0..count).map(|n| format!("; {command}{}", item(n))));
            assert_bounded(1, Loop { block: format!("HINCRBY hot 0 1{adds}").leak(), ..PLAIN });
        }
    }
}

/// Two attempts with these blocks, beside a busy writer. Returns whether the second failed too.
fn fails_twice(blocks: [String; 2]) -> bool {
    simulate(Setup::new(1), ms(60_000), async |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        handle.spawn(async move {
            loop {
                rival.ask(PLAIN.rival).await;
            }
        });
        let mut failures = Vec::new();
        for block in blocks {
            client.ask("WATCH hot").await;
            handle.sleep(ms(PLAIN.think_ms)).await;
            failures.push(client.ask(&format!("MULTI; {block}; EXEC")).await == Reply::Nil);
        }
        assert!(failures[0], "the writer never got in");
        failures[1]
    })
}

fn set_fields(count: usize) -> String {
    Vec::from_iter((1..=count).map(|field| format!("HSET hot {field} _"))).join("; ")
}

#[test]
fn a_loop_fails_once_if_only_its_second_block_makes_a_collection_large() {
    assert!(!fails_twice([set_fields(1), set_fields(40)]));
}

#[test]
fn a_loop_fails_once_though_its_second_block_is_far_larger_than_its_first() {
    expect_failure(131, "it lost", || {
        assert!(!fails_twice([set_fields(1), set_fields(100)]), "it lost twice")
    });
}

/// Each would put the split off, and the list would outgrow any root.
#[test]
fn loops_that_keep_pushing_to_one_list_fail_once_each() {
    let length = simulate(Setup::new(1), ms(60_000), async |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        handle.spawn(async move {
            loop {
                rival.ask(PLAIN.rival).await;
            }
        });
        for _ in 0..80 {
            for attempt in 0.. {
                assert!(attempt < 2, "it lost twice");
                client.ask("WATCH hot").await;
                handle.sleep(ms(20)).await;
                if client.ask("MULTI; RPUSH log _; EXEC").await != Reply::Nil {
                    break;
                }
            }
        }
        client.ask("LLEN log").await
    });
    assert_eq!(length, Reply::Text("80".into()));
}

#[test]
fn a_loop_may_write_before_its_multi() {
    const WRITES: Loop = Loop { before: &["WATCH hot", "INCR busy"], ..PLAIN };
    assert_bounded(1, Loop { block: "HINCRBY hot 0 1; DEL busy", ..WRITES });
    assert_bounded(BOUND, Loop { block: "HINCRBY hot 0 1; DEL busy; SET order:# x", ..WRITES });
    assert_bounded(1, Loop { before: &["WATCH hot", "RPUSH jobs a", "BLPOP jobs 0"], ..PLAIN });
    // Outside the turn, that write would wait for the rival, and the rival for the turn.
    assert_bounded(1, Loop { rival: "MULTI; HINCRBY hot 0 1; INCR busy; EXEC", ..WRITES });
}

/// After its free replies, a turn is revoked while a write's record is on its way, and the rival costs it the run.
#[test]
fn a_write_before_multi_is_applied_once_though_its_run_is_lost() {
    for seed in 0..3 {
        simulate(far_apart().seed(seed), ms(60_000), async |handle| {
            let (mut client, mut rival) =
                (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
            handle.spawn(async move {
                loop {
                    rival.ask("INCR hot").await;
                }
            });
            for attempt in 0..3 {
                client.ask("WATCH hot").await;
                for count in 20 * attempt + 1..=20 * attempt + 20 {
                    assert_eq!(client.ask("INCR busy").await, Reply::Text(count.to_string()));
                }
                client.ask("MULTI; INCR hot; EXEC").await;
            }
        });
    }
}

/// The pop waits for the producer's turn on its list, and its client leaves meanwhile.
#[test]
fn a_pop_within_a_turn_takes_nothing_once_its_client_has_gone() {
    let left = simulate(Setup::new(1), ms(60_000), async |handle| {
        let (mut worker, mut producer) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        for (client, key) in [(&mut worker, "hot"), (&mut producer, "jobs")] {
            let attempt = format!("WATCH {key}; SET {key} 0; DEL {key}; MULTI; PING; EXEC");
            assert_eq!(client.ask(&attempt).await, Reply::Nil);
            client.ask(&format!("WATCH {key}")).await;
        }
        assert!(worker.1.unwrap().ask(&handle, &["BLPOP jobs 0".into()], Some(ms(50))).await.is_none());
        handle.sleep(ms(50)).await;
        assert_ne!(producer.ask("MULTI; RPUSH jobs a; EXEC").await, Reply::Nil);
        handle.sleep(ms(1000)).await;
        producer.ask("LLEN jobs").await
    });
    assert_eq!(left, Reply::Text("1".into()));
}

#[test]
fn a_loop_may_watch_other_keys_in_each_attempt() {
    const ALL: &str = "MSET k0 x k1 x k2 x k3 x k4 x k5 x k6 x k7 x k8 x";
    assert_bounded(BOUND, Loop { before: &["WATCH hot", "WATCH k#"], rival: ALL, ..PLAIN });
    assert_bounded(BOUND, Loop { before: &["WATCH hot", "WATCH k#"], ..PLAIN });
}

#[test]
fn a_loop_may_watch_a_new_key_and_write_another() {
    assert_bounded(BOUND, Loop { before: &["WATCH hot k#"], ..NEW_KEY });
}

#[test]
fn a_loop_with_a_new_key_each_time_may_retry_on_another_connection() {
    assert_bounded(BOUND, Loop { reconnects: true, ..NEW_KEY });
}

#[test]
fn a_missing_key_may_be_watched_for_longer_than_its_placeholder_s_lease() {
    let reply = simulate(Setup::new(1), ms(2_000_000), async |handle| {
        let mut client = Client::log_in(&handle, "viewer").await;
        handle.spawn(client.1.as_ref().unwrap().upkeep());
        client.ask("WATCH missing").await;
        handle.sleep(ms(1_300_000)).await;
        client.ask("MULTI; PING; EXEC").await
    });
    assert_ne!(reply, Reply::Nil);
}

/// 24 prompt clients at three nodes run loops on 8 keys. `A` stands for a loop's key, and `B` for another, which is drawn
/// for each attempt or for each loop. Returns the most failures of one loop, and the longest wait for one attempt.
fn crowd(seed: u64, attempt: &'static [&'static str], varies: bool) -> (usize, Duration) {
    simulate(Setup::new(3).seed(seed), ms(600_000), async move |handle| {
        let (worst, running) = (Rc::new(Cell::new((0, Duration::ZERO))), Rc::new(Cell::new(24)));
        for number in 0..running.get() {
            let mut client = Client::log_in_at(&handle, number % 3, "writer").await;
            let (worst, running, clock) = (worst.clone(), running.clone(), handle.clone());
            let mut rng = Rng::with_seed(100 * seed + number as u64);
            handle.spawn(async move {
                for _ in 0..20 {
                    let (own, mut step) = (rng.u8(..8), rng.u8(1..8));
                    for failures in 0..=BOUND + 1 {
                        let (began, mut reply) = (clock.now(), Reply::Nil);
                        for commands in attempt {
                            let other = (own + step) % 8;
                            let commands = commands.replace(" A", &format!(" k{own}"));
                            reply = client.ask(&commands.replace(" B", &format!(" k{other}"))).await;
                        }
                        worst
                            .update(|(most, longest)| (most.max(failures), longest.max(clock.now() - began)));
                        if reply != Reply::Nil {
                            break;
                        }
                        step = if varies { rng.u8(1..8) } else { step };
                    }
                }
                running.update(|count| count - 1);
            });
        }
        while running.get() > 0 {
            handle.sleep(ms(100)).await;
        }
        worst.get()
    })
}

fn assert_crowd_is_bounded(attempt: &'static [&'static str]) {
    for seed in 0..3 {
        for (varies, bound) in [(false, 1), (true, BOUND)] {
            let (failures, longest) = crowd(seed, attempt, varies);
            assert!((1..=bound).contains(&failures), "a loop lost {failures} times in {attempt:?}");
            assert!(longest < ms(2000), "an attempt took {longest:?}");
        }
    }
}

#[test]
fn loops_that_write_each_other_s_keys_before_multi_do_not_block_each_other() {
    assert_crowd_is_bounded(&["WATCH A", "GET A", "INCR B", "MULTI; SET A 0; EXEC"]);
    assert_crowd_is_bounded(&["INCR B", "WATCH A", "MULTI; SET A 0; EXEC"]);
}

/// After such a pop, their commands on each other's keys run beside their turns.
#[test]
fn loops_that_write_each_other_s_keys_and_wait_for_items_do_not_block_each_other() {
    assert_crowd_is_bounded(&["WATCH A", "blpop none 0.005", "INCR B", "MULTI; SET A 0; EXEC"]);
    assert_crowd_is_bounded(&["WATCH A", "INCR B; GET A; blpop none 0.005", "MULTI; SET A 0; INCR B; EXEC"]);
}

/// The rival reads the watched key and writes the list. Queued behind the turn, it would keep the pop out.
#[test]
fn a_pop_beside_a_turn_waits_for_nobody_who_waits_for_that_turn() {
    for watch in ["WATCH hot", "WATCH cold; WATCH hot"] {
        let waited = simulate(Setup::new(1), ms(60_000), async move |handle| {
            let (mut client, mut rival) =
                (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
            rival.ask("MSET hot 0 cold 0").await;
            let attempt = format!("{watch}; BLPOP jobs 0.005; INCR hot; MULTI; INCR hot; EXEC");
            assert_eq!(client.ask(&attempt).await, Reply::Nil);
            client.ask(watch).await;
            handle.spawn(async move { _ = rival.ask("MULTI; GET hot; RPUSH jobs a; EXEC").await });
            handle.sleep(ms(10)).await;
            let began = handle.now();
            assert_ne!(client.ask("BLPOP jobs 5").await, Reply::Nil);
            handle.now() - began
        });
        assert!(waited < ms(100), "it waited for {waited:?}");
    }
}

#[test]
fn a_loop_fails_once_though_its_first_turn_is_on_another_loop_s_keys() {
    assert_crowd_is_bounded(&["WATCH A", "GET A", "MULTI; SET A 0; INCR B; EXEC"]);
    assert_crowd_is_bounded(&["WATCH A", "GET B", "MULTI; SET A 0; INCR B; EXEC"]);
}

/// `EVAL_RO`, spelt so because a `_` would be padded.
const NEW_SCRIPT: &str = r#""EVAL\x5fRO" "return #" 0"#;

#[test]
fn a_loop_may_send_a_new_script_that_only_reads_in_each_attempt() {
    assert_bounded(1, Loop { before: &["WATCH hot", NEW_SCRIPT], ..PLAIN });
    assert_bounded(2, Loop { before: &["WATCH hot", "SCRIPT LOAD \"return #\""], ..PLAIN });
}

#[test]
fn a_loop_may_pop_with_a_token() {
    const POPS: &[&str] = &["WATCH hot", "RPUSH jobs a", "ONCE t# BLPOP jobs 1"];
    assert_bounded(2, Loop { before: POPS, ..PLAIN });
    assert_bounded(2, Loop { before: &["WATCH hot", "ONCE t# HLEN hot"], ..PLAIN });
}

#[test]
fn a_pop_that_only_looks_does_not_use_its_token_up() {
    simulate(Setup::new(1), ms(60_000), async |handle| {
        let (mut client, mut producer) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        assert_eq!(client.ask("WATCH hot; SET hot 0; MULTI; PING; EXEC").await, Reply::Nil);
        client.ask("WATCH hot").await;
        let clock = handle.clone();
        handle.spawn(async move {
            clock.sleep(ms(100)).await;
            producer.ask("RPUSH jobs a b").await;
        });
        for _ in 0..2 {
            assert_eq!(client.ask("ONCE t BLMOVE jobs done LEFT LEFT 5").await, Reply::Text("a".into()));
        }
    });
}

#[test]
fn a_loop_may_wait_in_vain_for_an_item() {
    assert_bounded(1, Loop { before: &["WATCH hot", "BLPOP none 0.005"], ..PLAIN });
    assert_bounded(1, Loop { before: &["WATCH hot", "BLPOP none# 0.005"], reconnects: true, ..PLAIN });
    assert_bounded(BOUND, Loop { before: &["WATCH hot", "BLPOP none 0.3"], ..PLAIN });
}

#[test]
fn a_loop_may_wait_in_vain_on_a_list_that_its_turn_holds() {
    assert_bounded(1, Loop { before: &["WATCH hot none", "BLPOP none 0.005"], ..PLAIN });
    assert_bounded(1, Loop { before: &["WATCH hot", "EXISTS hot none", "BLPOP none 0.005"], ..PLAIN });
}

/// The failures of a loop on `hot` that sends `first`, and then waits for an item, which comes after 30 ms.
/// So many rivals keep writing both `hot` and the list.
fn failures_with_a_producer(first: &'static str, rivals: usize) -> usize {
    failures_with_a_slow_producer(first, rivals, 30)
}

fn failures_with_a_slow_producer(first: &'static str, rivals: usize, gap_ms: u64) -> usize {
    simulate(Setup::new(3), ms(60_000), async move |handle| {
        for _ in 0..rivals {
            let mut rival = Client::log_in(&handle, "writer").await;
            handle.spawn(async move {
                loop {
                    rival.ask("MULTI; INCR hot; LREM jobs 0 none; EXEC").await;
                }
            });
        }
        let mut client = Client::log_in(&handle, "writer").await;
        for failures in 0..=BOUND {
            client.ask("WATCH hot").await;
            client.ask(first).await;
            let (mut producer, clock) = (Client::log_in_at(&handle, 1, "writer").await, handle.clone());
            handle.spawn(async move {
                clock.sleep(ms(gap_ms)).await;
                producer.ask("RPUSH jobs a").await;
            });
            assert_eq!(client.ask("BLMOVE jobs taken LEFT LEFT 5").await, Reply::Text("a".into()));
            let reply = client.ask("MULTI; INCR hot; DEL taken; EXEC").await;
            assert!(!is_error(&reply), "it got {reply:?}");
            if reply != Reply::Nil {
                return failures;
            }
        }
        BOUND + 1
    })
}

#[test]
fn a_loop_may_wait_for_an_item_that_comes() {
    for first in ["PING", "LLEN jobs", "GET hot; LLEN jobs; GET hot"] {
        assert_eq!(failures_with_a_producer(first, 1), 1, "after {first}");
    }
    assert_eq!(failures_with_a_producer("PING", 20), 1);
}

#[test]
fn a_loop_may_wait_for_an_item_after_a_command_on_both_the_list_and_a_watched_key() {
    let failures = failures_with_a_producer("EXISTS hot jobs", 1);
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_loop_may_wait_for_seconds_for_an_item_that_comes() {
    for first in ["PING", "EXISTS hot jobs"] {
        assert!(failures_with_a_slow_producer(first, 1, 2000) <= BOUND, "after {first}");
    }
}

/// The turn has found the list, so a pop beside it would wait for it.
#[test]
fn a_loop_may_pop_what_its_script_has_pushed() {
    const PUSH: &str = r#"EVAL "return redis.call('RPUSH', 'jobs', 'a')" 0"#;
    assert_bounded(1, Loop { before: &["WATCH hot", "BLPOP none 0.005", PUSH, "BLPOP jobs 0"], ..PLAIN });
}

#[test]
fn a_pop_that_waits_for_long_keeps_no_writer_out_for_long() {
    for before in [&["WATCH hot", "BLPOP none 1.5"], &["WATCH hot none", "BLPOP none 1.5"]] {
        let (_, waited) = contend(0, Loop { before, ..PLAIN });
        assert!(waited < ms(550), "the writer waited for {waited:?}");
    }
}

/// Twenty loops watch a busy key, and wait in vain for the first `idle_ms`, with these timeouts in turn. Then their pops find items.
/// Returns the longest `WATCH` of any of them in the five seconds before that, and in the five after.
fn longest_watches_of_workers(timeouts: &'static [&'static str], idle_ms: u64) -> [Duration; 2] {
    simulate(Setup::new(1), ms(200_000), async move |handle| {
        let (mut writer, clock) = (Client::log_in(&handle, "writer").await, handle.clone());
        let idle_until = handle.now() + ms(idle_ms);
        let end = idle_until + ms(5000);
        handle.spawn(async move {
            while clock.now() < end {
                writer.ask("INCR hot").await;
                clock.sleep(ms(3)).await;
            }
        });
        let longest = Rc::new(Cell::new(Duration::ZERO));
        for _ in 0..20 {
            let (mut worker, clock, longest) =
                (Client::log_in(&handle, "writer").await, handle.clone(), longest.clone());
            handle.spawn(async move {
                for timeout in timeouts.iter().cycle().take_while(|_| clock.now() < end) {
                    let began = clock.now();
                    worker.ask("WATCH hot").await;
                    longest.set(longest.get().max(clock.now() - began));
                    if clock.now() < idle_until {
                        worker.ask(&format!("BLPOP jobs {timeout}")).await;
                    } else {
                        worker.ask("RPUSH jobs a; BLPOP jobs 1").await;
                        clock.sleep(ms(5)).await;
                    }
                    worker.ask("MULTI; INCR done; EXEC").await;
                }
            });
        }
        handle.sleep(ms(idle_ms - 5000)).await;
        longest.take();
        handle.sleep(ms(5000)).await;
        let idle = longest.take();
        // The last of them must end, to be counted.
        handle.sleep(ms(80_000)).await;
        [idle, longest.take()]
    })
}

#[test]
fn idle_workers_take_no_turns_that_their_pops_would_outlast() {
    let [idle, busy] = longest_watches_of_workers(&["1"], 10_000);
    assert!(idle < ms(100) && busy < ms(2000), "{idle:?}, and then {busy:?}");
}

#[test]
fn workers_whose_pops_outlast_some_turns_soon_get_few_and_are_not_kept_from_others() {
    let longest = longest_watches_of_workers(&["0.05", "1"], 90_000);
    assert!(longest.iter().all(|&watch| watch < ms(2000)), "{longest:?}");
}

/// Its item comes after 30 ms.
const POP_THAT_GETS_AN_ITEM: &str = "BLPOP jobs 5";

/// A connection is barred from turns beside pops for 8 s. Its attempts then send these commands in turn.
/// Returns its most failures in a row, and its longest attempt.
fn under_the_bar(commands: &'static [&'static str]) -> (usize, Duration) {
    simulate(Setup::new(1), ms(120_000), async move |handle| {
        let (mut client, mut writer) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        let clock = handle.clone();
        handle.spawn(async move {
            loop {
                writer.ask("INCR hot").await;
                clock.sleep(ms(3)).await;
            }
        });
        let mut fails = async |command: &str| {
            client.ask("WATCH hot").await;
            if command == POP_THAT_GETS_AN_ITEM {
                let (mut producer, clock) = (Client::log_in(&handle, "writer").await, handle.clone());
                handle.spawn(async move {
                    clock.sleep(ms(30)).await;
                    producer.ask("RPUSH jobs a").await;
                });
            }
            client.ask(command).await;
            client.ask("MULTI; INCR hot; EXEC").await == Reply::Nil
        };
        for last_bar_ms in [0, 1000, 2000, 4000] {
            // A success, and time for the node to forget. So the next turn is one beside a pop.
            while fails("PING").await {}
            handle.sleep(ms(last_bar_ms + 2000)).await;
            for timeout in [0.03, 0.3, 0.7] {
                assert!(fails(&format!("BLPOP none {timeout}")).await);
            }
        }
        while fails("PING").await {}
        handle.sleep(ms(2000)).await;
        let (mut in_a_row, mut most, mut longest) = (0, 0, Duration::ZERO);
        for command in commands.iter().cycle().take(3 * BOUND) {
            let began = handle.now();
            in_a_row = if fails(command).await { in_a_row + 1 } else { 0 };
            (most, longest) = (most.max(in_a_row), longest.max(handle.now() - began));
        }
        (most, longest)
    })
}

#[test]
fn a_prompt_loop_keeps_its_bound_though_its_pops_have_outlasted_turns() {
    let (failures, _) = under_the_bar(&["BLPOP none 0.03"]);
    assert!(failures <= BOUND, "it lost {failures} times");
}

/// An attempt that did not wait earns an ordinary turn, which the next attempt's pop ends.
#[test]
fn a_prompt_loop_keeps_its_bound_if_only_some_of_its_pops_wait() {
    let (failures, _) = under_the_bar(&[POP_THAT_GETS_AN_ITEM, "RPUSH jobs a; BLPOP jobs 4; GET hot"]);
    assert!(failures <= BOUND, "it lost {failures} times");
}

#[test]
fn a_prompt_loop_whose_pops_have_outlasted_turns_does_not_wait_for_the_bar_to_end() {
    let (_, longest) = under_the_bar(&[POP_THAT_GETS_AN_ITEM]);
    assert!(longest < ms(500), "an attempt took {longest:?}");
}

/// The failures of a loop on `hot` that sends `between` before its `MULTI`, beside a busy writer.
fn failures_after(preparation: &'static str, between: &'static str, block: &'static str) -> usize {
    simulate(Setup::new(1), ms(60_000), async move |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        client.ask(preparation).await;
        handle.spawn(async move {
            loop {
                rival.ask("INCR hot").await;
            }
        });
        for failures in 0..=BOUND {
            client.ask("WATCH hot").await;
            client.ask(between).await;
            handle.sleep(ms(50)).await;
            if client.ask(&format!("MULTI; {block}; EXEC")).await != Reply::Nil {
                return failures;
            }
        }
        BOUND + 1
    })
}

/// Whoever meets it expired must delete it.
#[test]
fn a_loop_fails_once_though_a_key_that_it_reads_expires() {
    assert_eq!(failures_after("SET lease 1 PX 40", "GET lease", "INCR hot"), 1);
    assert_eq!(failures_after("SET lease 1 PX 90", "PING", "INCR hot; GET lease"), 1);
}

/// Whether a loop that reads `lease` fails again, if that is given 100 ms to live so long after its first failure.
fn fails_again_on_a_lease(user: &'static str, first_life: &'static str, back_off_ms: u64) -> bool {
    simulate(Setup::new(1), ms(60_000), async move |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, user).await, Client::log_in(&handle, "writer").await);
        rival.ask(&format!("SET lease 1 {first_life}")).await;
        client.ask("WATCH hot; GET lease").await;
        rival.ask("INCR hot").await;
        assert_eq!(client.ask("MULTI; GET hot; EXEC").await, Reply::Nil);
        handle.sleep(ms(back_off_ms)).await;
        rival.ask("PEXPIRE lease 100").await;
        handle.spawn(async move {
            loop {
                rival.ask("INCR hot").await;
            }
        });
        client.ask("WATCH hot").await;
        handle.sleep(ms(120)).await;
        assert_eq!(client.ask("GET lease").await, Reply::Nil);
        client.ask("MULTI; GET hot; EXEC").await == Reply::Nil
    })
}

#[test]
fn a_loop_fails_once_though_a_key_that_had_no_expiry_or_a_late_one_expires() {
    assert!(!fails_again_on_a_lease("writer", "", 0));
    assert!(!fails_again_on_a_lease("writer", "PX 3100", 3000));
}

#[test]
fn a_read_only_user_s_loop_fails_once_though_a_key_that_it_reads_expires() {
    assert!(!fails_again_on_a_lease("viewer", "PX 1000", 0));
}

/// For how long `command` waits, while a loop has a turn after an attempt that sent `between`.
fn wait_behind_a_turn(lease: &'static str, between: &'static str, command: &'static str) -> Duration {
    simulate(Setup::new(1), ms(60_000), async move |handle| {
        let (mut client, mut other) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        other.ask(lease).await;
        let attempt = format!("WATCH hot; {between}; SET hot 0; MULTI; INCR hot; EXEC");
        assert_eq!(client.ask(&attempt).await, Reply::Nil);
        client.ask("WATCH hot").await;
        let began = handle.now();
        other.ask(command).await;
        handle.now() - began
    })
}

/// A script may find more keys than a turn can declare.
#[test]
fn a_turn_does_not_declare_the_expiring_keys_that_a_script_has_found() {
    const FINDS: &str = r#"EVAL "return redis.call('GET', 'lease')" 0"#;
    assert!(wait_behind_a_turn("SET lease 1 PX 1500", FINDS, "SET lease 2") < ms(100));
    assert!(wait_behind_a_turn("SET lease 1 PX 1500", "GET lease", "SET lease 2") > ms(100));
}

/// Loops that only read such a key would otherwise take turns at it for all its life.
#[test]
fn a_key_with_many_seconds_to_live_is_not_about_to_expire() {
    assert!(wait_behind_a_turn("SET lease 1 PX 50000", "GET lease", "WATCH lease") < ms(100));
    assert!(wait_behind_a_turn("SET lease 1 PX 1500", "GET lease", "WATCH lease") > ms(100));
}
