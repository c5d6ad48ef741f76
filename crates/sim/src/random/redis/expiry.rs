//! The time of a script that waits in mid-run.

use super::connection::Reply;
use super::runtime::Handle;
use super::watch_bound::{Client, far_apart, simulate, simulate_with};
use crate::clients::Job;
use crate::{Setup, World, ms};
use harbor_core::NodeId;
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

const USES_TIME: &str = "local old = redis.call('exists', KEYS[1]) redis.call('set', KEYS[2], 1, 'px', 100)";
/// Too many steps for dry runs to find.
const FOLLOWS_LINKS: &str = "local key = 'a' for step = 1, 7 do key = redis.call('get', key) end";

/// A rival holds `held` for 150 ms, and then writes it. `old` expires meanwhile.
fn assert_comes_after_the_rival(script: String) {
    simulate(Setup::new(1), ms(60_000), async move |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        client.ask("MSET a b b c c d d e e f f g g held").await;
        assert_eq!(rival.ask("WATCH held; SET held early; MULTI; PING; EXEC").await, Reply::Nil);
        rival.ask("WATCH held").await;
        client.ask("SET old 1 PX 50").await;
        let clock = handle.clone();
        handle.spawn(async move {
            clock.sleep(ms(150)).await;
            rival.ask("MULTI; SET held late; EXEC").await;
        });
        let reply = client.ask(&format!("EVAL \"{script} return {{held, old}}\" 2 old new")).await;
        assert_eq!(reply, Reply::Array(vec![Reply::Text("late".into()), Reply::Text("0".into())]));
        assert_eq!(client.ask("EXISTS new").await, Reply::Text("1".into()));
    });
}

#[test]
fn a_script_s_time_is_no_earlier_than_a_write_that_it_has_waited_for() {
    assert_comes_after_the_rival(format!("local held = redis.call('get', 'held') {USES_TIME}"));
}

#[test]
fn a_script_that_had_used_the_time_before_it_waited_still_comes_after_that_write() {
    assert_comes_after_the_rival(format!("{USES_TIME} local held = redis.call('get', 'held')"));
    assert_comes_after_the_rival(format!("{USES_TIME} {FOLLOWS_LINKS} local held = redis.call('get', key)"));
}

/// Each pass has another time, and so must wait for other keys.
#[test]
fn a_script_that_names_its_keys_by_the_time_ends_and_is_applied_once() {
    const SCRIPT: &str = "redis.call('set', KEYS[1], 1, 'px', 100000) \
        local key = redis.call('pexpiretime', KEYS[1]) \
        for step = 1, 8 do key = key .. redis.call('incr', key) end \
        return redis.call('incr', KEYS[2])";
    simulate(far_apart(), ms(60_000), async |handle| {
        let mut client = Client::log_in(&handle, "writer").await;
        for count in 1..=3 {
            let reply = client.ask(&format!("EVAL \"{SCRIPT}\" 2 lease count")).await;
            assert_eq!(reply, Reply::Text(count.to_string()));
            let Reply::Text(left) = client.ask("PTTL lease").await else { panic!("it is a number") };
            assert!(left.parse::<u32>().unwrap() <= 100_000, "it ended before its time had come");
        }
    });
}

const NOW: &str = "local time = redis.call('time') local now = time[1] * 1000 + math.floor(time[2] / 1000)";

/// The script's reply, and how long that took. Each trip is longer than a time may be behind.
fn run_far_away(script: String) -> (Reply, Duration) {
    simulate(far_apart(), ms(600_000), async move |handle| {
        let (mut client, began) = (Client::log_in(&handle, "writer").await, handle.now());
        (client.ask(&format!("EVAL \"{script}\" 0")).await, handle.now() - began)
    })
}

fn reads_6000_keys(name: &str) -> String {
    format!(
        "{NOW} local keys = {{}} for i = 1, 6000 do keys[i] = {name} end return #redis.call('mget', unpack(keys))"
    )
}

#[test]
fn a_script_that_uses_the_time_may_draw_most_of_the_keys_that_it_is_allowed() {
    assert_eq!(run_far_away(reads_6000_keys("math.random(1e9)")).0, Reply::Text("6000".into()));
}

#[test]
fn a_script_may_name_most_of_the_keys_that_it_is_allowed_by_the_time() {
    assert_eq!(run_far_away(reads_6000_keys("now .. ':' .. i")).0, Reply::Text("6000".into()));
}

#[test]
fn using_the_time_does_not_make_a_script_fetch_its_random_keys_again() {
    let sets = |option| {
        run_far_away(format!("for i = 1, 300 do redis.call('set', math.random(1e9), 1{option}) end return 1"))
    };
    let ((_, plain), (reply, timed)) = (sets(""), sets(", 'ex', 3600"));
    assert_eq!(reply, Reply::Text("1".into()));
    assert!(timed < plain + plain / 4, "it took {timed:?}, and {plain:?} without the time");
}

/// `tick:N` is written only when the time is 100 ms past `20 * N`.
#[test]
fn a_script_that_names_its_keys_by_the_time_sees_no_later_write() {
    let reply = simulate(far_apart(), ms(60_000), async |handle| {
        let (mut client, mut rival) =
            (Client::log_in(&handle, "writer").await, Client::log_in(&handle, "writer").await);
        handle.spawn(async move {
            let mut next = None;
            loop {
                let Reply::Text(now) = rival.ask(&format!("EVAL \"{NOW} return now\" 0")).await else {
                    panic!("it is a number")
                };
                let last = now.parse::<u64>().unwrap() / 20 - 5;
                let ticks =
                    (next.replace(last).unwrap_or(last)..=last).map(|tick| format!(" tick:{tick} late"));
                rival.ask(&format!("MSET{}", String::from_iter(ticks))).await;
            }
        });
        handle.sleep(ms(1000)).await;
        let script = "for i = 1, 40 do redis.call('get', now .. ':' .. i) end \
            return redis.call('get', 'tick:' .. math.floor(now / 20))";
        client.ask(&format!("EVAL \"{NOW} {script}\" 0")).await
    });
    assert_eq!(reply, Reply::Nil);
}

const STAMPS: usize = 61;

/// Each stamp has a client that keeps writing the time to it.
async fn keep_stamping(handle: &Handle) {
    for number in 0..STAMPS {
        let mut rival = Client::log_in(handle, "writer").await;
        let stamp = format!("EVAL \"{NOW} redis.call('set', KEYS[1], now)\" 1 stamp:{number}");
        rival.ask(&stamp).await;
        handle.spawn(async move {
            loop {
                rival.ask(&stamp).await;
            }
        });
    }
}

/// A script that waits for `keys`, picks a stamp by the time, and says how much later than that time it was written.
fn reads_stamp_after(keys: &str) -> String {
    format!(
        "EVAL \"{NOW} {keys} local stamp = redis.call('get', 'stamp:' .. now % {STAMPS}) \
        redis.call('set', 'ran', now) return stamp - now\" 0"
    )
}

fn keys_by_the_time(count: usize) -> String {
    format!("for i = 1, {count} do redis.call('get', now .. ':' .. i) end")
}

/// That script's time must be neither behind, nor yet to come.
async fn assert_was_in_time(client: &mut Client, reply: &Reply) {
    let Reply::Text(later) = reply else { panic!("it got {reply:?}") };
    assert!(later.parse::<i64>().unwrap() <= 10, "it saw a write {later} ms after its time");
    let has_come = format!("EVAL \"{NOW} return now >= tonumber(redis.call('get', 'ran'))\" 0");
    assert_eq!(client.ask(&has_come).await, Reply::Text("1".into()), "it committed before its time");
}

#[test]
fn a_script_that_names_keys_by_the_time_sees_no_later_write_of_a_busy_key() {
    for count in [1, 10] {
        simulate(far_apart(), ms(600_000), async move |handle| {
            keep_stamping(&handle).await;
            let mut client = Client::log_in(&handle, "writer").await;
            let reply = client.ask(&reads_stamp_after(&keys_by_the_time(count))).await;
            assert_was_in_time(&mut client, &reply).await;
        });
    }
}

#[test]
fn a_watch_loop_that_names_keys_by_the_time_sees_no_later_write_and_keeps_its_bound() {
    for count in [1, 70] {
        simulate(far_apart(), ms(600_000), async move |handle| {
            keep_stamping(&handle).await;
            let mut client = Client::log_in(&handle, "writer").await;
            let block = format!("MULTI; {}; EXEC", reads_stamp_after(&keys_by_the_time(count)));
            for _ in 0..=harbor::MAX_RETRIES {
                client.ask("WATCH stamp:0").await;
                handle.sleep(ms(100)).await;
                if let Reply::Array(replies) = client.ask(&block).await {
                    return assert_was_in_time(&mut client, &replies[0]).await;
                }
            }
            panic!("it keeps losing");
        });
    }
}

/// One lease ends every 200 ms, and it follows a chain of records for each that has.
#[test]
fn a_script_that_follows_leases_which_end_in_quick_succession_sees_no_later_write() {
    simulate(far_apart(), ms(600_000), async |handle| {
        keep_stamping(&handle).await;
        let mut client = Client::log_in(&handle, "writer").await;
        let leases =
            Vec::from_iter((1..=50).map(|number| format!("SET lease:{number} 1 PX {}", 200 * number)));
        client.ask(&leases.join("; ")).await;
        handle.sleep(ms(500)).await;
        client.ask(&format!("MSET{}", String::from_iter((1..=50).map(|at| format!(" {at} 7"))))).await;
        let records = "for i = 1, 50 do \
            if redis.call('exists', 'lease:' .. i) == 1 then break end \
            local key = i for step = 1, 6 do key = key .. ':' .. redis.call('incr', key) end end";
        let reply = client.ask(&reads_stamp_after(records)).await;
        assert_was_in_time(&mut client, &reply).await;
    });
}

#[test]
fn a_script_may_wait_for_its_time_for_longer_than_a_body_may_run() {
    simulate(far_apart(), ms(600_000), async |handle| {
        let mut client = Client::log_in(&handle, "writer").await;
        client
            .ask(&format!("MSET{}", String::from_iter((0..STAMPS).map(|at| format!(" stamp:{at} 0")))))
            .await;
        let reply = client.ask(&reads_stamp_after(&keys_by_the_time(400))).await;
        assert_was_in_time(&mut client, &reply).await;
    });
}

const CLOCK: &str =
    "local function clock() local t = redis.call('time') return t[1] * 1000 + t[2] / 1000 end";

/// The more time it is given, the more keys it needs.
#[test]
fn a_script_that_works_for_so_long_by_the_time_ends() {
    simulate(far_apart(), ms(60_000), async |handle| {
        let mut client = Client::log_in(&handle, "writer").await;
        let works = "local began = clock() local key = began \
            while clock() - began < 200 do key = redis.sha1hex(key .. redis.call('incr', key)) end \
            return math.floor(began)";
        let Reply::Text(began) = client.ask(&format!("EVAL \"{CLOCK} {works}\" 0")).await else {
            panic!("it is a number")
        };
        let has_come = format!("EVAL \"{NOW} return now >= {began}\" 0");
        assert_eq!(client.ask(&has_come).await, Reply::Text("1".into()));
    });
}

/// The loop takes any machine longer than a dry run may wait to begin, or last.
#[test]
fn computing_takes_no_simulated_time() {
    let run = |steps: &str| {
        let computes = format!("for i = 1, {steps} do end");
        let reads = format!("for key = 1, 4 do {computes} redis.call('get', key) end");
        [run_far_away(reads), run_far_away(format!("{computes} return redis.call('time')"))]
    };
    assert_eq!(run("1e7"), run("1e0"));
}

#[test]
fn a_script_that_only_waits_by_the_time_ends() {
    let waits = format!("{CLOCK} local began = clock() while clock() - began < 20 do end return 1");
    assert_eq!(run_far_away(waits).0, Reply::Text("1".into()));
}

/// Runs a script that is ten ticks behind, and catches up. A tick is a quarter of a trip.
async fn catch_up(client: &mut Client, each_tick: &str) -> Reply {
    client.ask(&format!("EVAL \"{NOW} redis.call('set', KEYS[1], now - 100)\" 1 last")).await;
    let script = format!(
        "{NOW} redis.call('set', KEYS[2], 1) local link = 0 \
        for tick = redis.call('get', KEYS[1]), now, 10 do {each_tick} end return 1"
    );
    client.ask(&format!("EVAL \"{script}\" 2 last ran")).await
}

#[test]
fn a_script_that_catches_up_on_a_key_for_each_tick_ends() {
    simulate(far_apart(), ms(60_000), async |handle| {
        let mut client = Client::log_in(&handle, "writer").await;
        assert_eq!(
            catch_up(&mut client, "redis.call('get', 'tick:' .. tick)").await,
            Reply::Text("1".into())
        );
    });
}

/// It fails if the key is missing, so no dry run gets past it. Makes one trip.
const UNGUESSABLE: &str = "link = link + redis.call('get', 'one:' .. (now + link) % 5000)";

async fn set_ones(client: &mut Client) {
    client.ask(&format!("MSET{}", String::from_iter((0..5000).map(|at| format!(" one:{at} 1"))))).await;
}

#[test]
fn a_script_whose_keys_no_dry_run_finds_commits_though_a_trip_outlasts_a_tick() {
    harbor_known_bugs::expect_failure(1223, "changed nothing", || {
        simulate(far_apart(), ms(60_000), async |handle| {
            let mut client = Client::log_in(&handle, "writer").await;
            set_ones(&mut client).await;
            let reply = catch_up(&mut client, UNGUESSABLE).await;
            assert_ne!(client.ask("GET ran").await, Reply::Nil, "it got {reply:?}");
        });
    });
}

#[test]
fn a_script_that_can_never_catch_up_is_refused_and_changes_nothing() {
    simulate(far_apart(), ms(60_000), async |handle| {
        let mut client = Client::log_in(&handle, "writer").await;
        set_ones(&mut client).await;
        let reply = catch_up(&mut client, UNGUESSABLE).await;
        assert!(format!("{reply:?}").contains("changed nothing"), "it got {reply:?}");
        assert_eq!(client.ask("GET ran").await, Reply::Nil);
    });
}

/// How long a script takes that makes so many trips by the time, and reads a key that is written all the time.
fn time_beside_writers(trips: usize) -> Duration {
    simulate(far_apart(), ms(600_000), async move |handle| {
        keep_stamping(&handle).await;
        let mut client = Client::log_in(&handle, "writer").await;
        set_ones(&mut client).await;
        let (keys, began) = (format!("local link = 0 for i = 1, {trips} do {UNGUESSABLE} end"), handle.now());
        let reply = client.ask(&reads_stamp_after(&keys)).await;
        let took = handle.now() - began;
        assert_was_in_time(&mut client, &reply).await;
        took
    })
}

/// If it gave its turn back meanwhile, it would lose run after run, and end up with the priority token.
#[test]
fn a_short_wait_for_its_time_does_not_cost_a_script_all_its_retries() {
    let took = time_beside_writers(10);
    assert!(took < ms(8000), "it took {took:?}");
}

#[test]
fn a_long_wait_ends_though_no_dry_run_helps() {
    time_beside_writers(35);
    simulate(far_apart(), ms(600_000), async |handle| {
        let mut client = Client::log_in(&handle, "writer").await;
        set_ones(&mut client).await;
        let script = format!("{NOW} local link = 0 for i = 1, 400 do {UNGUESSABLE} end return link");
        assert_eq!(client.ask(&format!("EVAL \"{script}\" 0")).await, Reply::Text("400".into()));
    });
}

#[test]
fn a_script_that_reads_on_in_a_snapshot_has_the_time_of_that() {
    simulate(far_apart(), ms(600_000), async |handle| {
        keep_stamping(&handle).await;
        let mut client = Client::log_in(&handle, "writer").await;
        set_ones(&mut client).await;
        let trips = format!("local link = 0 for i = 1, 200 do {UNGUESSABLE} end");
        let script = format!("EVAL \"{NOW} {trips} return redis.call('get', 'stamp:0') - now\" 0");
        client.ask(&script).await;
        let Reply::Text(later) = client.ask(&script).await else { panic!("it is a number") };
        assert!(
            (-1000..=10).contains(&later.parse().unwrap()),
            "the last stamp is {later} ms after its time"
        );
    });
}

/// A script's own time. Unlike `TIME`, it stands still. It needs a key that nobody else uses.
const JOB_TIME: &str =
    "redis.call('set', KEYS[1], 1, 'px', 1000000) local now = redis.call('pexpiretime', KEYS[1]) - 1000000";

/// The counter begins anew each second. A node's packets are held up while it takes an id, and meanwhile the counter comes and goes.
#[test]
fn a_script_whose_record_was_lost_does_not_commit_with_its_old_time() {
    let take_id = |own_key: &str| {
        format!(
            "EVAL \"{JOB_TIME} local second, count = math.floor(now / 1000), redis.call('incr', KEYS[2]) \
            redis.call('expireat', KEYS[2], second + 1) return second .. '-' .. count\" 2 {own_key} counter"
        )
    };
    for (node, delay) in (0..3).flat_map(|node| [0, 10, 30, 50].map(|delay| (node, delay))) {
        let is_mute = Rc::new(Cell::new(false));
        let (order, id) = (is_mute.clone(), NodeId(node));
        let others = [1, 2].map(|step| NodeId((node + step) % 3));
        let meddle = |world: &mut World<Job>| match (order.get(), world.has_partitions()) {
            (true, false) => _ = world.partition_one_way(&[id], &others),
            (false, true) => world.heal(),
            _ => {}
        };
        simulate_with(far_apart(), ms(60_000), meddle, async move |handle| {
            let index = (0..3).find(|&index| handle.server(index).node == id).expect("it has a server");
            let mut client = Client::log_in_at(&handle, index, "writer").await;
            let mut rival = Client::log_in_at(&handle, (index + 1) % 3, "writer").await;
            let (mine, yours) = (take_id("mine"), take_id("yours"));
            client.ask(&mine).await;
            rival.ask("DEL counter").await;
            handle.sleep(ms(2000 - handle.now().0 / 1000 % 1000)).await;
            let meanwhile = async {
                handle.sleep(ms(delay)).await;
                is_mute.set(true);
                let id = rival.ask(&yours).await;
                handle.sleep(ms(2000)).await;
                assert_eq!(rival.ask("EXISTS counter").await, Reply::Text("0".into()));
                is_mute.set(false);
                id
            };
            let (first, second) = futures_lite::future::zip(client.ask(&mine), meanwhile).await;
            assert_ne!(first, second, "node {node} fell mute after {delay} ms");
        });
    }
}

/// A client sends `commands` once, with a script that puts its time in `slot` if that is empty. A rival keeps putting its own
/// there, and taking it out. The times that it takes out must not go back.
fn assert_slot_keeps_its_order(commands: String) {
    for (server, pause) in (0..3).flat_map(|server| [0, 150, 400].map(|pause| (server, pause))) {
        let commands = commands.clone();
        simulate(far_apart(), ms(600_000), async move |handle| {
            let mut client = Client::log_in(&handle, "writer").await;
            set_ones(&mut client).await;
            let mut rival = Client::log_in_at(&handle, server, "writer").await;
            let fill = format!("EVAL \"{JOB_TIME} redis.call('set', KEYS[2], now, 'nx')\" 2 yours slot");
            let (is_done, mut latest) = (Cell::new(false), 0);
            let sends = async {
                handle.sleep(ms(200)).await;
                client.ask(&commands).await;
                handle.sleep(ms(1000)).await;
                is_done.set(true);
            };
            let looks = async {
                while !is_done.get() {
                    let Reply::Text(time) = rival.ask(&format!("{fill}; GETDEL slot")).await else {
                        panic!("it is a number")
                    };
                    let time = time.parse::<i64>().unwrap();
                    assert!(time + 10 >= latest, "the time went back by {} ms", latest - time);
                    latest = time;
                    handle.sleep(ms(pause)).await;
                }
            };
            futures_lite::future::zip(sends, looks).await;
        });
    }
}

const FILLS_SLOT: &str = "if not redis.call('get', 'slot') then redis.call('set', 'slot', now) end";

fn long_list() -> String {
    format!("RPUSH list{}", String::from_iter((0..1000).map(|at| format!(" {at:050}"))))
}

#[test]
fn a_script_that_needs_another_turn_to_write_does_not_commit_with_its_old_time() {
    assert_slot_keeps_its_order(format!("EVAL \"{JOB_TIME} {FILLS_SLOT}\" 1 mine"));
}

#[test]
fn a_script_whose_block_makes_a_collection_large_does_not_commit_with_its_old_time() {
    assert_slot_keeps_its_order(format!(
        "MULTI; EVAL \"{JOB_TIME} {FILLS_SLOT}\" 2 mine slot; {}; EXEC",
        long_list()
    ));
}

#[test]
fn a_script_that_is_followed_by_a_job_which_waits_does_not_commit_with_its_old_time() {
    let waits = "EVAL \"local key = 0 for i = 1, 7 do key = key + redis.call('get', 'one:' .. key) end\" 0";
    assert_slot_keeps_its_order(format!("EVAL \"{JOB_TIME} {FILLS_SLOT}\" 2 mine slot; {waits}"));
}

#[test]
fn a_script_that_has_slept_until_its_time_does_not_commit_with_an_old_one() {
    let trips = format!("local link = 0 for i = 1, 35 do {UNGUESSABLE} end");
    assert_slot_keeps_its_order(format!("EVAL \"{JOB_TIME} {trips} {FILLS_SLOT}\" 2 mine slot"));
}

/// Each of these makes a trip after it has used the time, and for other objects each time unless care is taken.
#[test]
fn losing_a_run_to_the_clock_does_not_lead_to_the_priority_token() {
    let get_and_set = |key| {
        format!(
            "EVAL \"{JOB_TIME} local key = {key} redis.call('set', key, redis.call('get', key) or 1)\" 1 mine"
        )
    };
    let trips = format!("EVAL \"{JOB_TIME} local link = 0 for i = 1, 35 do {UNGUESSABLE} end\" 1 mine");
    let leases = String::from_iter((0..100).map(|at| format!("SET lease:{at} 1 EX 100; ")));
    let cases = [
        get_and_set("math.random(1e9)"),
        get_and_set("now"),
        format!("MULTI; {}; EXPIRE list 100; EXEC", long_list()),
        format!("{leases}{trips}"),
        format!("{leases}{}", long_list()),
        trips,
        format!(
            "EVAL \"{JOB_TIME} for i = 1, 80 do redis.call('rpush', now, string.rep('x', 500)) end\" 1 mine"
        ),
    ];
    for (case, commands) in cases.into_iter().enumerate() {
        for server in 0..3 {
            let (mut retries, commands) = (0, commands.clone());
            let count = |world: &mut World<Job>| retries = world.counters().retries;
            simulate_with(far_apart(), ms(600_000), count, async move |handle| {
                let mut client = Client::log_in_at(&handle, server, "writer").await;
                set_ones(&mut client).await;
                client.ask(&commands).await;
            });
            assert!(retries <= 4, "case {case} had {retries} retries");
        }
    }
}

/// At some distances each pass is barely in time, and its run is lost afterwards.
#[test]
fn a_script_with_no_rival_loses_few_runs_to_the_clock_at_any_distance() {
    let retries_at = |rtt_ms, seed| {
        let (mut setup, mut retries) = (far_apart().seed(seed), 0);
        setup.network.rack_rtt = ms(rtt_ms);
        let count = |world: &mut World<Job>| retries = world.counters().retries;
        simulate_with(setup, ms(600_000), count, async |handle| {
            let mut client = Client::log_in_at(&handle, 2, "writer").await;
            client.ask(&format!("EVAL \"{JOB_TIME} redis.call('incr', now)\" 1 mine")).await;
        });
        retries
    };
    for (rtt_ms, seed) in (8..14).cycle().zip(0..120) {
        let retries = retries_at(rtt_ms, seed);
        assert!(retries <= 4, "it had {retries} retries at {rtt_ms} ms, with seed {seed}");
    }
}
