//! Guests that lose their hub, change their role, fork, or take too much.

use super::{PATIENCE, cluster_for_guests, expect_service, hub_of};
use crate::guest_faults::Helper;
use crate::guests::{addresses, url, with_guest_ports};
use crate::{TIMEOUT, describe, eventually};
use harbor::config::{Role, User};
use harbor::internal::Fault;
use harbor::{Harbor, Map, NodeConfig, NodeId, Tx};
use rustix::process::{Pid, WaitOptions, waitpid};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;
use tempfile::TempDir;

fn guest_of_another_process() -> (Harbor, Helper, String, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let (mut config, file) = (describe(1, &dir), dir.path().join("cluster.toml"));
    with_guest_ports(&mut config, &dir);
    (config.settings.give_up_after_ms, config.settings.body_limit_ms) = (Some(60_000.0), Some(60_000.0));
    Harbor::found(&config, NodeId(0)).and_then(|()| config.save(&file)).unwrap();
    let member = Helper::start("be_a_member", &[("CLUSTER", file.to_str().unwrap()), ("MEMBER", "0")]);
    let guest = OnceLock::new();
    eventually(|| Harbor::connect(&url(&config)).is_ok_and(|connected| guest.set(connected).is_ok()));
    (guest.into_inner().unwrap(), member, url(&config), dir)
}

#[test]
fn a_guest_s_waiters_take_about_128_mb_of_its_hub_at_most() {
    crate::alone(|| {
        let (guest, member, _, _dir) = guest_of_another_process();
        let resident_mb = || {
            let sizes = std::fs::read_to_string(format!("/proc/{}/statm", member.0.id())).unwrap();
            (sizes.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * rustix::param::page_size()) >> 20
        };
        let (before, mut waiters) = (resident_mb(), Vec::new());
        scopeguard::defer!(guest.halt());
        for waiter in 0..50 {
            let keys = move || (0..9000).map(move |slot| format!("slot {waiter}.{slot}"));
            let has_run = Arc::new(AtomicBool::new(false));
            let note = has_run.clone();
            waiters.push(guest.transaction().writes(keys()).run_async(move |tx| {
                keys().try_for_each(|key| tx.get_raw(key).map(drop))?;
                note.store(true, SeqCst);
                tx.retry::<()>()
            }));
            eventually(|| has_run.load(SeqCst));
            let grown = resident_mb().saturating_sub(before);
            assert!(grown < 256, "the hub grew by {grown} MB");
        }
    });
}

#[test]
fn a_guest_has_the_role_that_its_user_has_now() {
    crate::alone(|| {
        let user = |role| vec![User::new("app", "sesame", role)];
        let mut cluster = cluster_for_guests(1, |config| config.users = user(Role::ReadOnly));
        let guest =
            Harbor::connect(&format!("harbor://app:sesame@{}", addresses(&cluster.config)[0])).unwrap();
        cluster.config.users = user(Role::ReadWrite);
        cluster.restart_all();
        eventually(|| guest.atomically(|tx| tx.get_raw("berth")).is_ok());
        expect_service(&guest);
    });
}

#[test]
fn a_guest_whose_user_was_made_read_only_is_told_so() {
    crate::alone(|| {
        let user = |role| vec![User::new("app", "sesame", role)];
        let mut cluster = cluster_for_guests(1, |config| config.users = user(Role::ReadWrite));
        let guest =
            Harbor::connect(&format!("harbor://app:sesame@{}", addresses(&cluster.config)[0])).unwrap();
        cluster.config.users = user(Role::ReadOnly);
        cluster.nodes[0].halt();
        let begun_before = guest.transaction().run_async(|tx| crate::add(tx, "berth", 1));
        cluster.restart_all();
        let outcome = pollster::block_on(begun_before);
        assert!(matches!(outcome, Err(harbor::Error::ReadOnly)), "{outcome:?}");
    });
}

#[test]
fn a_body_that_was_running_when_its_user_was_made_read_only_is_told_so() {
    crate::alone(|| {
        let user = |role| vec![User::new("app", "sesame", role)];
        let mut cluster = cluster_for_guests(1, |config| {
            config.users = user(Role::ReadWrite);
            config.settings.body_limit_ms = Some(60_000.0);
        });
        let guest =
            Harbor::connect(&format!("harbor://app:sesame@{}", addresses(&cluster.config)[0])).unwrap();
        static HAS_WRITTEN: AtomicBool = AtomicBool::new(false);
        static MAY_END: AtomicBool = AtomicBool::new(false);
        let running = guest.transaction().run_async(|tx| {
            crate::add(tx, "berth", 1)?;
            HAS_WRITTEN.store(true, SeqCst);
            eventually(|| MAY_END.load(SeqCst));
            Ok(())
        });
        eventually(|| HAS_WRITTEN.load(SeqCst));
        cluster.config.users = user(Role::ReadOnly);
        cluster.nodes[0].halt();
        cluster.restart_all();
        MAY_END.store(true, SeqCst);
        let outcome = super::in_time(move || pollster::block_on(running));
        guest.halt();
        assert!(matches!(outcome, Some(Err(harbor::Error::ReadOnly))), "{outcome:?}");
    });
}

#[test]
fn embedded_members_send_a_guest_to_a_hub_that_was_added_after_they_started() {
    crate::alone(|| {
        let cluster = cluster_for_guests(3, |_| {});
        let (guest, mut config) = (Harbor::connect(&url(&cluster.config)).unwrap(), cluster.config.clone());
        let fourth = |address: &Option<String>| address.as_ref().map(|first| first.replace(".1:", ".4:"));
        config.nodes.push(NodeConfig {
            peer: fourth(&config.nodes[0].peer),
            guest: fourth(&config.nodes[0].guest),
            joiner: true,
            prefer_roles: true,
            ..NodeConfig::new(NodeId(3), cluster.dir.path().join("added"))
        });
        let added = Harbor::start(config.clone(), NodeId(3)).unwrap();
        scopeguard::defer!(cluster.nodes.iter().chain([&added]).for_each(Harbor::halt));
        cluster.nodes[0].admin().add_nodes(&config.nodes[3..]).unwrap();
        added.wait_until_serving(TIMEOUT).unwrap();
        // Otherwise the roles would move only after a long calm.
        let old_hub = hub_of(&added);
        let (old, others): (Vec<_>, Vec<_>) = cluster.nodes.iter().partition(|node| node.id() == old_hub);
        old.into_iter().for_each(Harbor::halt);
        let knows = |node: &&Harbor| hub_of(node) != old_hub;
        eventually(|| old_hub == added.id() || others.iter().all(knows));
        expect_service(&guest);
    });
}

#[test]
fn a_guest_learns_of_the_members_that_were_added_after_it_connected() {
    crate::alone(|| {
        let dir = tempfile::tempdir().unwrap();
        let mut config = describe(3, &dir);
        with_guest_ports(&mut config, &dir);
        config.settings.give_up_after_ms = Some(TIMEOUT.as_millis() as f64);
        config.nodes[1..].iter_mut().for_each(|node| node.joiner = true);
        let alone = harbor::Config { nodes: config.nodes[..1].into(), ..config.clone() };
        let first = Harbor::start(alone, NodeId(0)).unwrap();
        first.wait_until_serving(TIMEOUT).unwrap();
        let guest = Harbor::connect(&format!("harbor://{}", addresses(&config)[0])).unwrap();
        let added = [1, 2].map(|id| Harbor::start(config.clone(), NodeId(id)).unwrap());
        scopeguard::defer!(added.iter().for_each(Harbor::halt));
        first.admin().add_nodes_with_old_copies_destroyed(&config.nodes[1..]).unwrap();
        added.iter().for_each(|node| node.wait_until_serving(TIMEOUT).unwrap());
        guest.atomically(|tx| crate::add(tx, "berth", 1)).unwrap();
        first.halt();
        expect_service(&guest);
    });
}

#[test]
fn the_users_of_a_running_member_follow_its_file() {
    crate::alone(|| {
        let dir = tempfile::tempdir().unwrap();
        let (mut config, file) = (describe(1, &dir), dir.path().join("cluster.toml"));
        with_guest_ports(&mut config, &dir);
        config.users = ["app", "cron"].map(|name| User::new(name, "sesame", Role::ReadWrite)).into();
        Harbor::found(&config, NodeId(0)).and_then(|()| config.save(&file)).unwrap();
        let node = Harbor::start(harbor::Config::load(&file).unwrap(), NodeId(0)).unwrap();
        node.wait_until_serving(TIMEOUT).unwrap();
        let address = addresses(&config).remove(0);
        let connect = |login: &str| Harbor::connect(&format!("harbor://{login}{address}"));
        let guests = ["app:sesame@", "cron:sesame@"].map(|login| connect(login).unwrap());
        scopeguard::defer!(guests.iter().for_each(Harbor::halt));
        let seated = || Vec::from_iter(node.inspect().guests().into_iter().map(|it| (it.user, it.address)));
        let cron = seated().into_iter().find(|(user, _)| user == "cron").unwrap();

        config.users[0] = User::new("app", "new", Role::ReadWrite);
        config.save(&file).unwrap();
        eventually(|| seated() == [cron.clone()]);
        assert!(connect("app:sesame@").is_err() && connect("app:new@").is_ok());

        config.users.clear();
        config.save(&file).unwrap();
        eventually(|| seated().is_empty());
        assert!(connect("").is_err(), "it is open to strangers");
    });
}

#[test]
fn a_guest_finds_a_member_that_its_url_lacks() {
    crate::alone(|| {
        let cluster = cluster_for_guests(3, |config| config.settings.cell_size = Some(1));
        let guest = Harbor::connect(&format!("harbor://{}", addresses(&cluster.config)[0])).unwrap();
        scopeguard::defer!(cluster.nodes.iter().for_each(Harbor::halt));
        cluster.nodes[0].halt();
        expect_service(&guest);
    });
}

#[test]
fn a_guest_leaves_the_one_member_of_its_url_if_that_is_cut_off() {
    crate::alone(|| {
        let cluster = cluster_for_guests(3, |config| {
            config.test_cluster = true;
            config.settings.cell_size = Some(1);
        });
        let guest = Harbor::connect(&format!("harbor://{}", addresses(&cluster.config)[0])).unwrap();
        scopeguard::defer!(cluster.nodes.iter().for_each(Harbor::halt));
        cluster.nodes[0].internal().inject(Fault::Isolate { nodes: vec![NodeId(0)] }).unwrap();
        expect_service(&guest);
    });
}

#[test]
fn a_forked_child_may_use_a_map_that_its_parent_was_reading() {
    // The handle looks its name up under a lock, so a long one makes it likelier that a fork copies that as taken.
    static SHIPS: LazyLock<Map<u32, u32>> = LazyLock::new(|| Map::new("ships".repeat(10_000)));
    crate::alone(|| {
        let (parent, _member, url, _dir) = guest_of_another_process();
        let register =
            |first| move |tx: &mut Tx| SHIPS.extend(tx, (first..first + 3000).map(|ship| (ship, 0)));
        parent.atomically(register(0)).unwrap();
        let is_over = AtomicBool::new(false);
        let children = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    _ = parent.atomically(|tx| (0..1000).try_for_each(|_| SHIPS.get(tx, &0).map(drop)));
                }
            });
            scopeguard::defer!(is_over.store(true, SeqCst));
            Vec::from_iter((1..=20).map(|number| {
                std::thread::sleep(Duration::from_millis(20));
                let work = || Harbor::connect(&url).unwrap().atomically(register(3000 * number)).unwrap();
                // SAFETY: this is what is tested. The child never returns, and an alarm ends it if it hangs.
                unsafe {
                    let child = libc::fork();
                    if child == 0 {
                        libc::alarm(PATIENCE.as_secs() as u32);
                        libc::_exit(std::panic::catch_unwind(work).is_err().into());
                    }
                    Pid::from_raw(child)
                }
            }))
        });
        let ends = children.into_iter().map(|child| waitpid(child, WaitOptions::empty()).unwrap().unwrap().1);
        let stuck = Vec::from_iter(ends.filter(|end| end.exit_status() != Some(0)));
        assert!(stuck.is_empty(), "children got stuck: {stuck:?}");
    });
}

#[test]
fn a_members_forked_child_is_refused_its_handle_and_may_drop_it() {
    let dir = tempfile::tempdir().unwrap();
    let member = Harbor::open(dir.path()).unwrap();
    // SAFETY: this is what is tested. The child never returns, and an alarm ends it if it hangs.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(PATIENCE.as_secs() as u32);
            let is_refused = matches!(member.atomically(|_| Ok(())), Err(harbor::Error::Forked));
            drop(member);
            libc::_exit((!is_refused).into());
        }
        Pid::from_raw(child)
    };
    assert_eq!(waitpid(child, WaitOptions::empty()).unwrap().unwrap().1.exit_status(), Some(0));
    member.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
}
