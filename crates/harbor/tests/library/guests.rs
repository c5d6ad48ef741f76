//! Guests: all of the library works for them, and only for those who may.

use super::{Cluster, TIMEOUT, add, alone, eventually, read};
use harbor::config::{Role, Secret, User};
use harbor::{Config, Envelope, Error, Failure, Harbor, Map, NodeId, Object, Procedure, Queue, Tx, tls};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub fn with_guest_ports(config: &mut Config, _: &TempDir) {
    for node in &mut config.nodes {
        node.guest = node.peer.as_ref().map(|peer| peer.replace(":7100", ":8100"));
    }
}

pub fn addresses(config: &Config) -> Vec<String> {
    config.nodes.iter().filter_map(|node| node.guest.clone()).collect()
}

pub fn url(config: &Config) -> String {
    format!("harbor://{}", addresses(config).join(","))
}

/// A load balancer, which can be made to lose all that its present connections carry.
pub struct Balancer {
    pub address: String,
    pub connections: Arc<AtomicUsize>,
    cut_below: Arc<AtomicUsize>,
}

impl Balancer {
    pub fn before(targets: Vec<String>) -> Balancer {
        Balancer::with_delay(targets, Duration::ZERO)
    }

    pub fn with_delay(targets: Vec<String>, delay: Duration) -> Balancer {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, connections, cut_below) =
            (listener.local_addr().unwrap().to_string(), Arc::default(), Arc::default());
        let balancer = Balancer { address, connections, cut_below };
        let (connections, cut_below) = (balancer.connections.clone(), balancer.cut_below.clone());
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let number = connections.fetch_add(1, SeqCst);
                let Ok(far) = TcpStream::connect(&targets[number % targets.len()]) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (mut from, mut to, cut_below) =
                        (from.try_clone().unwrap(), to.try_clone().unwrap(), cut_below.clone());
                    to.set_nodelay(true).unwrap();
                    std::thread::spawn(move || {
                        let (mut bytes, is_cut) = ([0; 4096], || number < cut_below.load(SeqCst));
                        while let Ok(count @ 1..) =
                            from.read(&mut bytes).inspect(|_| std::thread::sleep(delay))
                            && (is_cut() || to.write_all(&bytes[..count]).is_ok())
                        {}
                        _ = (!is_cut()).then(|| to.shutdown(Shutdown::Write));
                    });
                }
            }
        });
        balancer
    }

    /// Neither end is told.
    pub fn cut(&self) {
        self.cut_below.store(self.connections.load(SeqCst), SeqCst);
    }
}

#[test]
fn a_guest_has_collections_waiting_scans_tokens_deadlines_and_large_values() {
    let cluster = Cluster::start(3, with_guest_ports);
    let (guest, member) = (Harbor::connect(&url(&cluster.config)).unwrap(), &cluster.nodes[0]);
    guest
        .atomically(|tx| {
            (0..2000).try_for_each(|ship| Map::<u32, u32>::new("ships").insert(tx, &ship, &7).map(drop))
        })
        .unwrap();
    assert_eq!(member.atomically(|tx| Map::<u32, u32>::new("ships").len(tx)).unwrap(), 2000);

    let pop = |tx: &mut Tx| Queue::<u8>::new("jobs").pop_front(tx)?.map_or_else(|| tx.retry(), Ok);
    let (waiter, mut changes) =
        (guest.transaction().run_async(pop), guest.follow(&Object::<i64>::new("tide")));
    assert_eq!(changes.next_within(TIMEOUT).unwrap().unwrap(), None);
    eventually(|| guest.internal().status().waiting_txns > 0);
    member.atomically(|tx| add(tx, "tide", 3).and(Queue::<u8>::new("jobs").push_back(tx, &9))).unwrap();
    assert_eq!((waiter.wait().unwrap(), changes.next_within(TIMEOUT).unwrap().unwrap()), (9, Some(3)));

    for node in [&guest, member, &Harbor::connect(&url(&cluster.config)).unwrap(), &guest] {
        assert_eq!(node.transaction().token("truck 81").run(|tx| add(tx, "tickets", 1)).unwrap(), 1);
    }
    let late = guest.transaction().deadline(Instant::now()).run(|tx| add(tx, "tickets", 1));
    assert!(matches!(late, Err(Error::Failed(Failure::DeadlineMissed))));

    let charts = || (0..12).map(|chart| format!("chart:{chart}"));
    guest
        .transaction()
        .writes(charts())
        .run(move |tx| charts().try_for_each(|key| tx.set_raw(key, vec![5; 1_000_000])))
        .unwrap();
    let size = move |tx: &mut Tx| {
        charts().map(|key| Ok(tx.get_raw(key)?.unwrap().len())).sum::<harbor::Result<usize>>()
    };
    assert_eq!(guest.transaction().reads(charts()).run(size).unwrap(), 12_000_000);
    // A snapshot ends with its view, which a busy machine may end.
    let keys = |node: &Harbor| {
        let pages = node.snapshot().collect::<harbor::Result<Vec<_>>>().ok()?;
        Some(Vec::from_iter(pages.into_iter().flatten().map(|entry| entry.key)))
    };
    eventually(|| keys(&guest).is_some_and(|own| own.len() >= 15 && Some(own) == keys(member)));
    guest.shutdown().unwrap();
}

#[test]
fn a_hub_that_has_the_code_runs_a_guests_calls() {
    alone(|| {
        const BOOK: Procedure<(), (i64, u16)> = Procedure::new("book");
        let cluster = Cluster::start(5, with_guest_ports);
        let guests = [(); 3].map(|()| Harbor::connect(&url(&cluster.config)).unwrap());
        for node in cluster.nodes.iter().chain(&guests) {
            let id = node.id().0;
            node.register(BOOK, move |tx, ()| Ok((add(tx, "berth", 1)?, id))).unwrap();
            read(node, "berth");
        }
        let calls = AtomicUsize::new(0);
        eventually(|| {
            let book = |guest: &Harbor| guest.transaction().writes(["berth"]).call_async(BOOK, &());
            let pending = Vec::from_iter(guests.iter().cycle().take(9).map(book));
            calls.fetch_add(9, SeqCst);
            pending.into_iter().map(|call| call.wait().unwrap().1).filter(|&id| !NodeId(id).is_seat()).count()
                > 0
        });
        assert_eq!(read(&guests[0], "berth"), Some(calls.into_inner() as i64));
    });
}

#[test]
fn a_restore_shuts_guests_out() {
    let cluster = Cluster::start(3, with_guest_ports);
    let guest = Harbor::connect(&url(&cluster.config)).unwrap();
    assert_eq!(read(&guest, "crane"), None);
    assert!(matches!(guest.admin().restore(1).begin(), Err(Error::Config(_))));
    assert!(matches!(guest.admin().abort_restore(), Err(Error::Config(_))));
    let restore = cluster.nodes[0].admin().restore(1);
    restore.begin().unwrap();
    assert!(matches!(guest.atomically(|tx| add(tx, "crane", 1)), Err(Error::Restoring)));
    restore.finish().unwrap();
    assert_eq!(read(&guest, "crane"), None);
}

/// The cluster starts twice from the same disks, so its view has the same id both times.
#[test]
fn bug_2120_a_guest_is_shut_out_of_a_restore_that_has_come_back_with_old_copies_of_all_disks() {
    let mut cluster = Cluster::start(3, with_guest_ports);
    let restore = cluster.nodes[0].admin().restore(1);
    let half =
        harbor::Entry { key: "half".into(), value: vec![], envelope: Envelope::default(), hidden: false };
    restore.begin().and_then(|()| restore.end_tokens()).and_then(|()| restore.write(vec![half])).unwrap();
    let (disks, copies) = (cluster.dir.path().to_owned(), tempfile::tempdir().unwrap());
    let copy = |from: &std::path::Path, to: &std::path::Path| {
        std::fs::remove_dir_all(to).unwrap();
        assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    cluster.nodes.drain(..).for_each(|node| node.halt());
    copy(&disks, copies.path());
    cluster.restart_all();
    assert!(cluster.nodes[0].admin().abort_restore().unwrap());
    let guest = Harbor::connect(&url(&cluster.config)).unwrap();
    guest.atomically(|tx| tx.get_raw("half")).unwrap();

    cluster.nodes.drain(..).for_each(|node| node.halt());
    copy(copies.path(), &disks);
    cluster.restart_all();
    eventually(|| !matches!(guest.scan(0, 1), Err(Error::Failed(Failure::Unavailable))));
    let read = guest.atomically(|tx| tx.get_raw("half"));
    assert!(matches!(read, Err(Error::Restoring)), "{read:?}");
}

fn secured(config: &mut Config, dir: &TempDir) {
    with_guest_ports(config, dir);
    config.users =
        vec![User::new("app", "s@same", Role::ReadWrite), User::new("viewer", "look", Role::ReadOnly)];
    config.tls = Some(tls::generate(config, &dir.path().join("tls")).unwrap());
}

#[test]
fn a_guest_needs_the_password_and_the_authority_and_a_viewer_cannot_write() {
    let cluster = Cluster::start(3, secured);
    let (hosts, ca) = (addresses(&cluster.config), cluster.config.tls.as_ref().unwrap().ca.display());
    let connect = |login: &str, host: &str| Harbor::connect(&format!("harbors://{login}{host}?ca={ca}"));
    for login in ["", "app:look@", "nobody:look@"] {
        assert!(connect(login, &hosts[0]).unwrap_err().to_string().contains("password"));
    }
    assert!(
        Harbor::connect(&format!("harbor://viewer:look@{}", hosts[0]))
            .unwrap_err()
            .to_string()
            .contains("TLS")
    );
    let foreign = tls::generate(&cluster.config, &cluster.dir.path().join("foreign")).unwrap().ca;
    let distrustful =
        Harbor::connect(&format!("harbors://viewer:look@{}?ca={}", hosts[0], foreign.display()));
    assert!(distrustful.unwrap_err().to_string().contains("certificate"));

    // At least two of them redirect.
    for host in &hosts {
        connect("app:s%40same@", host).unwrap().atomically(|tx| add(tx, "berth", 1)).unwrap();
    }
    let expired = Envelope { expires: Some(1), ..Envelope::default() };
    cluster.nodes[0].atomically(move |tx| tx.set_stored("pass", Some((expired, b"old")))).unwrap();
    let viewer = connect("viewer:look@", &hosts[0]).unwrap();
    assert!(viewer.atomically(|tx| tx.get_raw("pass")).unwrap().is_none());
    assert!(matches!(viewer.atomically(|tx| add(tx, "berth", 1)), Err(Error::ReadOnly)));
    assert_eq!(read(&viewer, "berth"), Some(3));
}

#[test]
fn behind_a_load_balancer_a_member_pipes_the_line_to_the_hub() {
    alone(|| {
        let cluster = Cluster::start(3, secured);
        let (hub, mut others) =
            (cluster.nodes[0].internal().view().unwrap().cells[0].hub, addresses(&cluster.config));
        others.remove(hub.0.into());
        let (balancer, ca) = (Balancer::before(others), cluster.config.tls.as_ref().unwrap().ca.display());
        let url = format!("harbors://app:s%40same@{}?ca={ca}&server_name=cluster.harbor", balancer.address);
        let guest = Harbor::connect(&url).unwrap();
        assert_eq!(guest.atomically(|tx| add(tx, "berth", 1)).unwrap(), 1);
        // If the line went around the balancer, this would not touch it.
        let before = balancer.connections.load(SeqCst);
        balancer.cut();
        assert_eq!(guest.atomically(|tx| add(tx, "berth", 1)).unwrap(), 2);
        assert!(balancer.connections.load(SeqCst) > before);
    });
}

#[test]
fn an_operator_sees_guests_and_drops_one_and_strangers_do_no_harm() {
    alone(|| {
        let cluster = Cluster::start(1, with_guest_ports);
        let (hub, guest) = (&cluster.nodes[0], Harbor::connect(&url(&cluster.config)).unwrap());
        for junk in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0; 64], &[0xff; 64]] {
            let mut stranger = TcpStream::connect(&addresses(&cluster.config)[0]).unwrap();
            stranger.write_all(junk).unwrap();
            assert!(!matches!(stranger.read(&mut [0]), Ok(1..)));
        }
        guest.atomically(|tx| add(tx, "berth", 1)).unwrap();
        let [seen] = &hub.inspect().guests()[..] else { panic!("one guest is listed") };
        assert_eq!((seen.records, guest.inspect().hub()), (1, Some(hub.id())));
        assert!(hub.admin().drop_guest(seen.seat) && !hub.admin().drop_guest(NodeId(7)));
        assert_eq!(guest.atomically(|tx| add(tx, "berth", 1)).unwrap(), 2);
        assert_ne!(hub.inspect().guests()[0].address, seen.address);
        drop(guest);
        eventually(|| hub.inspect().guests().is_empty());
    });
}

#[test]
fn a_guest_port_is_not_opened_to_all_and_a_closed_one_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = super::describe(1, &dir);
    with_guest_ports(&mut config, &dir);
    assert!(matches!(Harbor::connect(&url(&config)), Err(Error::Io { .. })));
    config.nodes[0].guest = Some("0.0.0.0:8100".into());
    assert!(Harbor::start(config.clone(), NodeId(0)).unwrap_err().to_string().contains("[[user]]"));
    config.nodes[0].id = NodeId::FIRST_SEAT;
    assert!(config.validate().unwrap_err().to_string().contains("32768"));
}

#[test]
fn a_guest_does_not_go_on_in_a_cluster_that_was_founded_again_with_another_secret() {
    let mut cluster = Cluster::start(1, |config, dir| {
        with_guest_ports(config, dir);
        config.settings.give_up_after_ms = Some(5000.0);
    });
    let guest = Harbor::connect(&url(&cluster.config)).unwrap();
    cluster.config.secret = Secret::random();
    cluster.config.nodes[0].data_dir = cluster.dir.path().join("anew");
    Harbor::found(&cluster.config, NodeId(0)).unwrap();
    cluster.restart_all();
    cluster.nodes[0].atomically(|tx| add(tx, "berth", 1)).unwrap();
    // It would look for the key in another object than everybody else.
    let outcome = guest.atomically(|tx| add(tx, "berth", 1));
    assert!(outcome.is_err(), "{outcome:?}");
}

#[test]
fn a_restore_shuts_out_the_guests_of_a_lone_member_even_after_its_restart() {
    for restarts in [false, true] {
        let mut cluster = Cluster::start(1, with_guest_ports);
        let guest = Harbor::connect(&url(&cluster.config)).unwrap();
        assert_eq!(read(&guest, "crane"), None);
        cluster.nodes[0].admin().restore(1).begin().unwrap();
        if restarts {
            cluster.restart_all();
        }
        assert!(matches!(guest.atomically(|tx| add(tx, "crane", 1)), Err(Error::Restoring)));
        assert!(matches!(guest.scan(0, 10), Err(Error::Restoring)));
        assert!(cluster.nodes[0].admin().abort_restore().unwrap());
        assert_eq!(read(&guest, "crane"), None);
    }
}
