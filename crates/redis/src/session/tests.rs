//! What a session holds, which no client can see.

use super::*;
use crate::keyspace::KeySet;
use futures_lite::future::block_on;
use harbor::Mode;
use std::thread;
use std::time::Instant;

fn say(session: &mut Session, line: &str) -> String {
    let mut replies = Vec::new();
    _ = block_on(session.handle(words(line), &mut replies)).unwrap();
    block_on(session.flush(&mut replies)).unwrap();
    String::from_utf8(replies).unwrap()
}

fn words(line: &str) -> Vec<Arg> {
    line.split(' ').map(Arg::from).collect()
}

fn eventually(holds: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !holds() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    holds()
}

fn node() -> (Harbor, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Harbor::open(dir.path()).unwrap(), dir)
}

#[test]
fn a_pause_drops_only_the_clients_that_may_have_closed_because_of_it() {
    struct Seconds(AtomicU64);
    impl Clock for Seconds {
        fn now(&self) -> Duration {
            Duration::from_secs(self.0.load(Relaxed))
        }

        fn was_paused(&self) -> bool {
            self.0.load(Relaxed) > 0
        }

        fn sleep(&self, _: Duration) -> host::Sleep {
            Box::pin(std::future::pending())
        }
    }
    let ((harbor, _dir), clock) = (node(), Arc::new(Seconds(0.into())));
    let mut service = Service::new(&harbor);
    Arc::get_mut(&mut service).unwrap().clock = clock.clone();
    let [mut early, mut late] = [(); 2].map(|()| Session::over(&service, || true));
    block_on(early.heed_close(async {}));
    clock.0.store(1, Relaxed);
    block_on(late.heed_close(async {}));
    assert!(say(&mut late, "INCR fees").starts_with("-TRYAGAIN "));
    assert_eq!(say(&mut early, "INCR fees"), ":1\r\n");
}

#[test]
fn a_pop_that_waited_for_room_gives_it_back_when_it_waits_for_an_item() {
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let (mut worker, mut other) = (Session::new(&service), Session::new(&service));
    let room = || service.budget.available_permits();
    let nearly_all = service.budget.try_acquire_many(limits::SHARED_BODY_BYTES as u32 - 1).unwrap();
    say(&mut other, &format!("RPUSH jobs {}", "j".repeat(500_000)));
    let worker = thread::spawn(move || say(&mut worker, "BLPOP jobs 0"));
    assert!(eventually(|| room() == 0), "the pop never waited for room");
    say(&mut other, "DEL jobs");
    drop(nearly_all);
    assert!(eventually(|| room() == limits::SHARED_BODY_BYTES), "an idle pop holds room");
    say(&mut other, "RPUSH jobs small");
    assert!(worker.join().unwrap().contains("small"));
}

#[test]
fn a_write_that_ends_a_turn_gives_back_the_room_for_its_reply() {
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let mut session = Session::new(&service);
    let large = format!("SET key {}", "x".repeat(500_000));
    let replies =
        ["WATCH key", &large, "MULTI", "INCR key", "EXEC", "WATCH key"].map(|line| say(&mut session, line));
    assert_eq!(replies[4], "*-1\r\n");
    assert!(say(&mut session, "GETDEL key").len() > 500_000);
    let is_free = || service.budget.available_permits() == limits::SHARED_BODY_BYTES;
    assert!(eventually(is_free), "an idle watcher holds room");
}

#[test]
fn a_script_uses_up_the_time_of_its_turn() {
    let (harbor, _dir) = node();
    let mut session = Session::new(&Service::new(&harbor));
    let fail = ["SET key 1", "MULTI", "EXEC"];
    let endless = "EVAL while(true)do\tend 1 key";
    for line in [&["WATCH key"], &fail[..], &["WATCH key", endless], &fail].concat() {
        say(&mut session, line);
    }
    assert!(!session.watch.has_turn(), "it keeps its keys after a second of computing");
}

/// Each guess may search those before it, and that is on the loop that serves all connections.
#[test]
fn a_block_guesses_at_only_so_many_parts() {
    let (harbor, _dir) = node();
    let members = |count| Vec::from_iter((0..count).map(|member: u32| member.to_string())).join(" ");
    say(&mut Session::new(&Service::new(&harbor)), &format!("SADD seen {}", members(1000)));
    let service = Service::new(&harbor);
    say(&mut Session::new(&service), "SCARD seen");
    for line in [format!("SREM seen {}", members(64)), "SCARD seen".into()] {
        let requests =
            Vec::from_iter((0..200).map(|_| Request::parse(words(&line), Database::SHARED).unwrap()));
        let (block, mut keys) = (Job::Block { requests, watched: [].into(), token: None }, KeySet::default());
        block.declare(&mut keys, Mode::Write, Some(&service.hints));
        assert!((1..3000).contains(&keys.parts.len()), "{} parts", keys.parts.len());
    }
}

#[test]
fn replies_that_need_no_transaction_do_not_pile_up() {
    let (harbor, _dir) = node();
    let (mut session, mut written) = (Session::new(&Service::new(&harbor)), Vec::new());
    (0..10).for_each(|_| _ = block_on(session.handle(words("COMMAND"), &mut written)).unwrap());
    assert!(!written.is_empty(), "ten large replies wait where nothing is charged for them");
}

#[test]
fn a_read_only_user_s_placeholders_are_rationed() {
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let mut viewer = Session::new(&service);
    say(&mut viewer, "SET there 1");
    viewer.user = Some(("viewer".into(), Role::ReadOnly));
    let now = || service.clock.now();
    let free_at = now() + service.quota.reserve(now(), limits::READ_ONLY_PLACEHOLDER_BYTES + 30_000);
    assert_eq!(say(&mut viewer, "WATCH missing"), "+OK\r\n");
    assert!(now() >= free_at);
    // A key that exists needs none, however long the line is.
    service.quota.reserve(now(), 1 << 40);
    assert_eq!(say(&mut viewer, "WATCH there"), "+OK\r\n");
}

#[test]
fn read_only_users_take_their_turns_one_at_a_time() {
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let mut viewers = [Session::new(&service), Session::new(&service)];
    for viewer in &mut viewers {
        viewer.user = Some(("viewer".into(), Role::ReadOnly));
        say(viewer, "WATCH hot");
    }
    say(&mut Session::new(&service), "SET hot 1");
    for viewer in &mut viewers {
        assert_eq!(["MULTI", "EXEC"].map(|line| say(viewer, line))[1], "*-1\r\n");
    }
    let began = Instant::now();
    viewers.iter_mut().for_each(|viewer| drop(say(viewer, "WATCH hot")));
    assert!(began.elapsed() >= 2 * limits::TURN_WAIT, "writers had no time between two turns");
}

/// Those who have the room may be waiting for the pass.
#[test]
fn the_holder_of_the_pass_does_not_wait_for_room_for_its_reply() {
    struct WithPass;
    impl io::Write for WithPass {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    impl Output for WithPass {
        fn keep_pass(&mut self) -> bool {
            true
        }
    }
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let mut session = Session::new(&service);
    say(&mut session, &format!("SET key {}", "x".repeat(500_000)));
    say(&mut session, &format!("RPUSH jobs {}", "x".repeat(500_000)));
    let _all = service.budget.try_acquire_many(limits::SHARED_BODY_BYTES as u32).unwrap();
    let reader =
        thread::spawn(move || block_on(session.receive(b"GET key\r\nBLPOP jobs 0\r\n", &mut WithPass)));
    assert!(eventually(|| reader.is_finished()));
}

#[test]
fn a_list_of_keys_is_charged_for_until_there_is_room_for_it() {
    struct Full(Arc<Service>, Vec<u8>, usize);
    impl io::Write for Full {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.1.write(bytes)
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    impl Output for Full {
        async fn has_room(&mut self) -> io::Result<()> {
            self.2 = self.2.max(limits::SHARED_BODY_BYTES - self.0.budget.available_permits());
            Ok(())
        }
    }
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let (mut session, mut out) = (Session::new(&service), Full(service.clone(), Vec::new(), 0));
    (0..4).for_each(|number| drop(say(&mut session, &format!("SET {number}{} 1", "k".repeat(500_000)))));
    _ = block_on(session.receive(b"KEYS *\r\n", &mut out)).unwrap();
    let Full(_, reply, charged) = out;
    assert!(charged > reply.len() / 2, "{charged} bytes are charged for {}", reply.len());
}

#[test]
fn a_split_does_not_overwrite_a_part_that_has_its_new_name() {
    use harbor::collections::raw::{Parts, Touch, sorted::by_score};
    let (harbor, _dir) = node();
    let zadd = |scores: std::ops::Range<u32>| {
        format!("ZADD z{}", String::from_iter(scores.map(|it| format!(" {it} {it}"))))
    };
    let (service, mut wanted) = (Service::new(&harbor), Vec::new());
    say(&mut Session::new(&service), &zadd(0..1000));
    say(&mut Session::new(&service), "ZCARD z");
    service.hints.foresee(b"z", Touch::Key(&by_score(u64::MAX, b""), Mode::Write), &mut wanted);
    let (name, _) = wanted.pop().unwrap();
    let stored = || harbor.atomically(move |tx| tx.part(name, Mode::Read)).unwrap();
    assert_eq!(stored(), None);
    harbor.atomically(move |tx| tx.set_part(name, Some(b"taken"[..].into()))).unwrap();
    // With no hints, it does not declare that name.
    let mut session = Session::new(&Service::new(&harbor));
    assert_eq!(say(&mut session, &zadd(1000..3000)), ":2000\r\n");
    assert!(say(&mut session, "ZRANGE z 0 -1").starts_with("*3000\r\n"));
    assert_eq!(stored().as_deref(), Some(&b"taken"[..]));
}

#[test]
fn a_probe_does_not_depend_on_what_users_have_stored() {
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    assert_eq!(say(&mut Session::new(&service), "HSET  field 1"), ":1\r\n");
    block_on(service.host.probe(None)).unwrap();
}

#[test]
fn a_loop_that_is_kept_busy_is_no_outage() {
    let (harbor, _dir) = node();
    let service = Service::new(&harbor);
    let mut closed = Session::over(&service, || true);
    let mut watching = std::pin::pin!(service.watch_clients());
    block_on(futures_lite::future::poll_once(&mut watching));
    thread::sleep(Duration::from_millis(700));
    block_on(futures_lite::future::poll_once(&mut watching));
    assert_eq!(say(&mut closed, "INCR fees"), ":1\r\n");
}

#[test]
fn a_star_does_not_multiply_the_work_of_config_get() {
    let (harbor, _dir) = node();
    let mut session = Session::new(&Service::new(&harbor));
    let mut work = |start: &str| {
        let line = format!("CONFIG GET{}", format!(" {start}[{}]", "~".repeat(1020)).repeat(2000));
        let now =
            || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
        let began = now();
        assert_eq!(say(&mut session, &line), "*0\r\n");
        now() - began
    };
    let (plain, starred) = (work(""), work("*"));
    assert!(starred < 4 * plain, "{starred:?} against {plain:?}");
}

/// Its node finds at its `nth` look that it was paused. The client has closed by the look `closes_at`.
fn paused_at(nth: u64, harbor: &Harbor, closes_at: u64) -> Session {
    struct Looks(AtomicU64, u64);
    impl Clock for Looks {
        fn now(&self) -> Duration {
            Duration::ZERO
        }

        fn was_paused(&self) -> bool {
            self.0.fetch_add(1, Relaxed) + 1 >= self.1
        }

        fn sleep(&self, _: Duration) -> host::Sleep {
            Box::pin(std::future::pending())
        }
    }
    let (mut service, clock) = (Service::new(harbor), Arc::new(Looks(0.into(), nth)));
    Arc::get_mut(&mut service).unwrap().clock = clock.clone();
    Session::over(&service, move || clock.0.load(Relaxed) >= closes_at)
}

#[test]
fn a_flushall_whose_client_has_left_in_a_pause_deletes_all_or_nothing() {
    let (harbor, _dir) = node();
    let mut witness = Session::new(&Service::new(&harbor));
    let fill =
        format!("MSET{}", String::from_iter((0..4 * limits::BATCH_SIZE).map(|key| format!(" {key} 1"))));
    say(&mut witness, &fill);
    let all = say(&mut witness, "DBSIZE");
    // The pause comes ever later, until the flush has committed before it.
    let is_done = |nth| {
        let reply = say(&mut paused_at(nth, &harbor, nth), "FLUSHALL");
        let is_refused = reply.starts_with("-TRYAGAIN ");
        assert_eq!(say(&mut witness, "DBSIZE"), if is_refused { &all } else { ":0\r\n" }, "after {reply}");
        !is_refused
    };
    assert!((1..100).position(is_done).is_some_and(|refused| refused > 0));
}

#[test]
fn a_client_that_has_sent_and_closed_just_before_a_pause_is_served() {
    let (harbor, _dir) = node();
    let reply = say(&mut paused_at(2, &harbor, 0), "INCR fees");
    harbor_known_bugs::expect_failure(1316, "-TRYAGAIN", || assert_eq!(reply, ":1\r\n"));
}
