//! Where the library still falls short. Each test is expected to fail.

use crate::{Cluster, TIMEOUT, add, describe};
use harbor::config::{Role, User};
use harbor::{Config, Harbor, NodeId, Procedure, Tx};
use harbor_known_bugs::expect_failure;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// Runs one of this file's ignored tests, which works in `dir`.
fn child(name: &str, dir: &Path) -> Command {
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["--exact", "--ignored", &format!("weak_spots::{name}")]).env("IS_CHILD", "").current_dir(dir);
    child.stdout(Stdio::null()).stderr(Stdio::null());
    child
}

fn is_child() -> bool {
    std::env::var_os("IS_CHILD").is_some()
}

#[test]
fn a_password_is_not_taken_in_the_clear_on_an_open_address() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = describe(1, &dir);
    config.users.push(User::new("app", "sesame", Role::Admin));
    // The library checks this address, but does not listen on it.
    config.nodes[0].resp = Some("0.0.0.0:6379".into());
    let started = Harbor::start(config, NodeId(0));
    assert!(started.is_err(), "it starts with no TLS");
}

#[test]
fn a_timeout_counts_the_time_that_the_run_took() {
    const WAIT: Duration = Duration::from_secs(10);
    let dir = tempfile::tempdir().unwrap();
    let mut config = describe(1, &dir);
    config.settings.body_limit_ms = Some(60_000.0);
    Harbor::found(&config, NodeId(0)).unwrap();
    let harbor = Harbor::start(config, NodeId(0)).unwrap();
    harbor.wait_until_serving(TIMEOUT).unwrap();
    let began = Instant::now();
    let outcome = harbor.transaction().writes(["berth"]).timeout(WAIT).run(move |tx| {
        tx.get_raw("berth")?;
        std::thread::sleep(WAIT.saturating_sub(began.elapsed()));
        tx.retry::<()>()
    });
    assert!(matches!(outcome, Err(harbor::Error::TimedOut)), "{outcome:?}");
    assert!(began.elapsed() < WAIT * 19 / 10, "it waited twice");
}

#[test]
fn a_follower_is_not_given_the_same_number_in_another_form() {
    let dir = tempfile::tempdir().unwrap();
    let (harbor, tide) = (Harbor::open(dir.path()).unwrap(), || harbor::Object::<u32>::new("tide"));
    harbor.atomically(move |tx| tx.set(&tide(), &5)).unwrap();
    let mut tides = harbor.follow(&tide());
    assert_eq!(tides.next().unwrap().unwrap(), Some(5));
    harbor.atomically(|tx| tx.set_raw("tide", "5")).unwrap();
    let next = tides.next_within(Duration::ZERO).unwrap();
    assert!(next.is_err(), "it came again: {next:?}");
}

#[test]
fn a_guest_cannot_write_the_keys_of_the_redis_layer() {
    let cluster = Cluster::start(1, crate::guests::with_guest_ports);
    let guest = Harbor::connect(&crate::guests::url(&cluster.config)).unwrap();
    for key in [&b"\xffharbor:junk"[..], b"\xffharbor:script:forged"] {
        let outcome = guest.atomically(move |tx| tx.set_raw(key, "return 1"));
        assert!(outcome.is_err(), "it is stored");
    }
}

#[test]
fn an_argument_that_a_recursive_enum_cannot_read_back_is_refused_on_a_small_stack() {
    let dir = tempfile::tempdir().unwrap();
    let status = child("send_an_argument_on_a_small_stack", dir.path()).status().unwrap();
    assert!(status.success(), "the process ended with {status}");
}

#[test]
#[ignore = "it is a process that another test starts"]
fn send_an_argument_on_a_small_stack() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Term {
        Number(u32),
        Bracketed(Box<Term>),
        Name(String),
    }
    if is_child() {
        let node = Harbor::open("data").unwrap();
        let note = Procedure::<Term, u32>::new("note");
        node.register(note, |_, _| Ok(0)).unwrap();
        node.atomically(|tx| tx.set_raw("tide", "high")).unwrap();
        let call = move || {
            node.transaction().call(note, &Term::Name("tide".into())).unwrap_err();
            node.scan(0, 10).unwrap().entries[0].decode::<Term>().unwrap_err();
        };
        std::thread::Builder::new().stack_size(256 << 10).spawn(call).unwrap().join().unwrap();
    }
}

const BOOK: Procedure<i64, i64> = Procedure::new("book");

#[test]
fn a_hub_outlives_a_call_that_ends_its_process() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = describe(5, &dir);
    config.nodes[0].prefer_roles = true;
    (0..5).for_each(|id| Harbor::found(&config, NodeId(id)).unwrap());
    config.save(dir.path().join("cluster.toml")).unwrap();
    let mut hub = child("be_a_hub_whose_procedure_exits", dir.path()).stdin(Stdio::piped()).spawn().unwrap();
    let members = [1, 2, 3, 4].map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap());
    for member in &members {
        member.register(BOOK, |tx, amount| add(tx, "berth", amount)).unwrap();
        member.wait_until_serving(TIMEOUT).unwrap();
    }
    // Only calls that meet others move to the hub.
    let book = |number: usize| members[number % 4].transaction().writes(["berth"]).call_async(BOOK, &1);
    let end = Instant::now() + Duration::from_secs(10);
    while hub.try_wait().unwrap().is_none() && Instant::now() < end {
        Vec::from_iter((0..16).map(book)).into_iter().for_each(|call| _ = call.wait());
    }
    let status = hub.try_wait().unwrap();
    members.iter().for_each(Harbor::halt);
    _ = (hub.kill(), hub.wait());
    expect_failure(1217, "the hub has ended", || assert_eq!(status, None, "the hub has ended"));
}

#[test]
#[ignore = "it is a process that another test starts"]
fn be_a_hub_whose_procedure_exits() {
    if is_child() {
        let hub = Harbor::start(Config::load("cluster.toml").unwrap(), NodeId(0)).unwrap();
        hub.register(BOOK, |_, _| std::process::exit(70)).unwrap();
        _ = std::io::stdin().read_line(&mut String::new());
        hub.halt();
    }
}

#[test]
fn writes_that_are_under_way_together_stop_at_the_ceiling_of_memory() {
    /// The limit, and its two reserves.
    const CEILING_MIB: usize = 1 + 2 * 16;
    let cluster = Cluster::start(5, |config, _| config.settings.memory_limit_mb = Some(1));
    let write = |number: usize| {
        let keys = Vec::from_iter((0..24).map(|part| format!("chart {number}/{part}")));
        let transaction = cluster.nodes[number].transaction().writes(&keys);
        transaction.run_async(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, vec![1; 1 << 19])))
    };
    let mib = 12 * Vec::from_iter((0..5).map(write)).into_iter().flat_map(|write| write.wait()).count();
    assert!(mib <= CEILING_MIB, "it took {mib} MiB");
}

#[test]
fn four_times_the_undeclared_keys_take_four_times_the_work_after_a_confirmation() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let node = &cluster.nodes[0];
    let [few, many] = [100, 400].map(|keys| {
        let before = node.internal().counters().objects_handled;
        node.atomically(move |tx| {
            tx.get_raw("tide")?;
            tx.confirm()?;
            (0..keys).try_for_each(|number| tx.get_raw(format!("crate {number}")).map(drop))
        })
        .unwrap();
        node.internal().counters().objects_handled - before
    });
    expect_failure(1229, "and then", || assert!(many <= 6 * few, "{few}, and then {many}"));
}

/// The lease is renewed at once, and the reader's clock then jumps as if it had been paused.
#[test]
fn a_paused_reader_is_told_a_time_to_live_that_the_key_has_had() {
    const HOUR: Duration = Duration::from_secs(3600);
    let cluster = crate::one_node();
    let node = &cluster.nodes[0];
    let lease_for = |hours: u32| {
        let lease = move |tx: &mut Tx| {
            tx.set_raw("lease", "mine").and_then(|()| tx.expire_after("lease", hours * HOUR))
        };
        node.atomically(lease).unwrap();
    };
    lease_for(10);
    let (pause, (tell, has_read)) = (Arc::new(AtomicI64::new(0)), mpsc::channel());
    let paused = pause.clone();
    let reader = node.transaction().reads(["lease"]).run_async(move |tx| {
        let (start, clock) = (tx.unix_millis(), paused.clone());
        tx.simulate(move || start + clock.load(SeqCst), fastrand::Rng::new());
        tx.get_raw("lease")?;
        _ = tell.send(());
        let end = Instant::now() + Duration::from_secs(2);
        while paused.load(SeqCst) == 0 && Instant::now() < end {
            std::thread::sleep(Duration::from_millis(1));
        }
        tx.time_to_live("lease")
    });
    has_read.recv_timeout(TIMEOUT).unwrap();
    lease_for(100);
    pause.store((9 * HOUR).as_millis() as i64, SeqCst);
    // A busy machine may take the reader past its time limit.
    let left = reader.wait().ok().flatten();
    assert!(left.is_none_or(|left| left > 9 * HOUR), "it was told {left:?}");
}

#[test]
fn a_token_that_was_used_again_has_its_result_after_a_guests_backup_is_restored() {
    let cluster = crate::Cluster::start(3, |config, dir| {
        crate::guests::with_guest_ports(config, dir);
        config.users = vec![harbor::config::User::new("viewer", "look", harbor::config::Role::ReadOnly)];
        config.settings.token_retention_s = Some(3.0);
    });
    let (dir, guest) = (tempfile::tempdir().unwrap(), crate::one_time::viewer(&cluster));
    let once = |node: usize| cluster.nodes[node].transaction().token("nightly").run(move |_| Ok(node));
    once(0).unwrap();
    guest.admin().save_backup(dir.path().join("backup")).unwrap();
    crate::eventually(|| once(1).unwrap() == 1);
    cluster.nodes[0].admin().restore_backup(dir.path().join("backup"), true).unwrap();
    let repeat = once(2);
    expect_failure(1559, "UnreadableResult", || assert!(repeat.is_ok(), "{repeat:?}"));
}
