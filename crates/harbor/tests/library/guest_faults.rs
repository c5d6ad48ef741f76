//! Guests and hubs in processes of their own, which are killed, frozen, forked and cut off.

use crate::guests::{Balancer, addresses, url, with_guest_ports};
use crate::{Cluster, TIMEOUT, add, alone, describe, eventually, read};
use harbor::{Config, Error, Harbor, NodeId};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::net::TcpListener;
use std::os::unix::thread::JoinHandleExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::time::{Duration, Instant};

pub struct Helper(pub Child);

impl Helper {
    pub fn start(test: &str, variables: &[(&str, &str)]) -> Helper {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["--exact", "--ignored", &format!("guest_faults::{test}")])
            .envs(variables.iter().copied());
        Helper(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
#[ignore = "it is a process that another test starts"]
fn be_a_member() {
    let (Ok(file), Ok(id)) = (std::env::var("CLUSTER"), std::env::var("MEMBER")) else { return };
    let _node = Harbor::start(Config::load(file).unwrap(), NodeId(id.parse().unwrap())).unwrap();
    // It ends with the test.
    std::io::stdin().lines().for_each(drop);
}

/// It counts its own commits, and ends at the first that fails, or that counts twice or not at all.
#[test]
#[ignore = "it is a process that another test starts"]
fn be_a_worker() {
    let (Ok(url), Ok(name)) = (std::env::var("URL"), std::env::var("WORKER")) else { return };
    std::thread::spawn(|| std::process::exit(std::io::stdin().lines().count() as i32));
    let guest = Harbor::connect(&url).unwrap();
    for count in 1.. {
        let name = name.clone();
        assert_eq!(guest.atomically(move |tx| add(tx, "all", 1).and(add(tx, &name, 1))).unwrap(), count);
    }
}

/// Each guest keeps adding to one number, with no token, and nothing may fail. `disturb` is given a function that waits
/// until all have got further.
fn count_during(guests: &[Harbor], disturb: impl FnOnce(&dyn Fn())) {
    let (is_over, counts) =
        (AtomicBool::new(false), Vec::from_iter(guests.iter().map(|_| AtomicI64::new(0))));
    std::thread::scope(|scope| {
        for (guest, count) in guests.iter().zip(&counts).cycle().take(3 * guests.len()) {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    guest.atomically(|tx| add(tx, "berth", 1)).unwrap();
                    count.fetch_add(1, SeqCst);
                }
            });
        }
        scopeguard::defer!(is_over.store(true, SeqCst));
        disturb(&|| {
            let before = Vec::from_iter(counts.iter().map(|count| count.load(SeqCst)));
            eventually(|| counts.iter().zip(&before).all(|(count, before)| count.load(SeqCst) > before + 6));
        });
    });
    assert_eq!(read(&guests[0], "berth"), Some(counts.into_iter().map(AtomicI64::into_inner).sum()));
}

#[test]
fn each_commit_counts_once_and_none_is_unknown_while_hubs_are_killed_and_frozen_and_lines_are_cut() {
    let dir = tempfile::tempdir().unwrap();
    let (mut config, file) = (describe(5, &dir), dir.path().join("cluster.toml"));
    with_guest_ports(&mut config, &dir);
    config.settings.cell_size = Some(2);
    config.nodes.iter().for_each(|node| Harbor::found(&config, node.id).unwrap());
    config.save(&file).unwrap();
    let start = |id: u16| {
        Helper::start("be_a_member", &[("CLUSTER", file.to_str().unwrap()), ("MEMBER", &id.to_string())])
    };
    let members = Vec::from_iter((0..5).map(start));
    eventually(|| Harbor::connect(&url(&config)).is_ok());
    let balancer = Balancer::before(addresses(&config));
    let urls = [url(&config), format!("harbor://{}", balancer.address)];
    let guests = Vec::from_iter(urls.iter().cycle().take(6).map(|url| Harbor::connect(url).unwrap()));
    count_during(&guests, |progress| {
        progress();
        balancer.cut();
        for (guest, signal) in guests.iter().zip([Signal::KILL, Signal::STOP]) {
            let hub = std::iter::repeat_with(progress).find_map(|()| guest.inspect().hub()).unwrap();
            members[usize::from(hub.0)].signal(signal);
        }
        progress();
        members.iter().for_each(|member| member.signal(Signal::CONT));
        progress();
    });
}

#[test]
fn guests_that_are_frozen_and_killed_end_no_view_and_stop_nobody() {
    alone(|| {
        let cluster = Cluster::start(1, with_guest_ports);
        let (hub, url) = (&cluster.nodes[0], url(&cluster.config));
        let view = hub.internal().view().unwrap().id;
        let names = ["a", "b", "c"];
        let workers = names.map(|name| Helper::start("be_a_worker", &[("URL", &url), ("WORKER", name)]));
        let progress = |name: &str| {
            let before = read(hub, name).unwrap_or(0);
            eventually(|| read(hub, name) > Some(before + 5));
        };
        for (worker, name) in workers.iter().zip(names).skip(1) {
            progress(name);
            worker.signal(Signal::STOP);
            progress(names[0]);
            worker.signal(Signal::CONT);
            progress(name);
            worker.signal(Signal::KILL);
            progress(names[0]);
        }
        drop(workers);
        eventually(|| hub.inspect().guests().is_empty());
        assert_eq!(read(hub, "all"), names.iter().map(|name| read(hub, name)).sum());
        assert_eq!(hub.internal().view().unwrap().id, view);
    });
}

#[test]
fn a_child_that_is_forked_from_a_busy_guest_is_told_to_connect_afresh_and_can() {
    alone(|| {
        let dir = tempfile::tempdir().unwrap();
        let (mut config, file) = (describe(1, &dir), dir.path().join("cluster.toml"));
        with_guest_ports(&mut config, &dir);
        Harbor::found(&config, NodeId(0)).and_then(|()| config.save(&file)).unwrap();
        let _member = Helper::start("be_a_member", &[("CLUSTER", file.to_str().unwrap()), ("MEMBER", "0")]);
        eventually(|| Harbor::connect(&url(&config)).is_ok());
        let parent = [Harbor::connect(&url(&config)).unwrap()];
        let be_a_child = || {
            assert!(matches!(parent[0].atomically(|tx| add(tx, "berth", 1)), Err(Error::Forked)));
            assert!(matches!(parent[0].scan(0, 1), Err(Error::Forked)));
            parent[0].halt();
            let own = Harbor::connect(&url(&config)).unwrap();
            let pending = [(); 8].map(|()| own.transaction().run_async(|tx| add(tx, "children", 1)));
            pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
        };
        count_during(&parent, |progress| {
            progress();
            for _ in 0..50 {
                // SAFETY: this is what is tested. The child never returns, and an alarm ends it if it hangs.
                let child = unsafe {
                    let child = libc::fork();
                    if child == 0 {
                        libc::alarm(30);
                        libc::_exit(
                            std::panic::catch_unwind(std::panic::AssertUnwindSafe(be_a_child))
                                .is_err()
                                .into(),
                        );
                    }
                    child
                };
                let (_, status) = waitpid(Pid::from_raw(child), WaitOptions::empty()).unwrap().unwrap();
                assert_eq!(status.exit_status(), Some(0), "{status:?}");
            }
            progress();
        });
        assert_eq!(read(&parent[0], "children"), Some(400));
    });
}

#[test]
fn connect_gives_up_on_a_silent_member_though_signals_keep_coming() {
    extern "C" fn ignore(_: libc::c_int) {}
    alone(|| {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("harbor://{}", silent.local_addr().unwrap());
        // SAFETY: the handler does nothing, and nothing else uses this signal.
        unsafe { libc::signal(libc::SIGUSR2, ignore as *const () as libc::sighandler_t) };
        let (caller, began) = (std::thread::spawn(move || Harbor::connect(&url)), Instant::now());
        while !caller.is_finished() {
            assert!(began.elapsed() < TIMEOUT, "it is still connecting");
            // SAFETY: the thread has been neither joined nor detached.
            unsafe { libc::pthread_kill(caller.as_pthread_t(), libc::SIGUSR2) };
            std::thread::sleep(Duration::from_millis(50));
        }
        assert!(caller.join().unwrap().is_err());
    });
}
