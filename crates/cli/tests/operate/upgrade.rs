//! This build beside the one before: on one network, on each other's disks, and with each other's values.

use crate::support::{Bank, Cluster, Samples, eventually, expect, in_repository, say_skipped, signal};
use harbor::{Format, Harbor, NodeId, Object, Queue};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::Ordering::SeqCst;

const NODES: u16 = 5;

struct Build {
    program: PathBuf,
    /// As `--version` and `status` say it.
    name: String,
    newest_format: u64,
}

/// A cluster whose nodes are started by hand, each with any build.
struct Fleet {
    processes: BTreeMap<u16, Child>,
    cluster: Cluster,
}

#[test]
fn a_cluster_is_upgraded_under_load_and_can_go_back_until_its_format_is_raised() {
    let Some(old) = Build::previous() else { return say_skipped("the git history") };
    let new = Build::at(env!("CARGO_BIN_EXE_harbor").into());
    assert_ne!(old.name, new.name);
    let is_new_format = old.newest_format < new.newest_format;
    let mut fleet = Fleet { cluster: Cluster::unfounded(NODES), processes: BTreeMap::new() };
    fleet.cold_start(&old);
    let mut samples = vec![Samples::write(&fleet.cluster.resp_address(0), "old")];
    let mut bank = Bank::open(&fleet.cluster, 0..NODES);

    for node in 0..NODES {
        fleet.replace(node, &new, &bank);
        // Either build's command operates nodes of both.
        for status in [&old, &new].map(|build| fleet.status(build)) {
            let builds = (0..NODES).map(|id| status["nodes"][usize::from(id)]["build"].as_str().unwrap());
            assert!(
                builds.eq((0..NODES).map(|id| if id <= node { &new.name } else { &old.name })),
                "{status}"
            );
            assert_eq!(status["format"], old.newest_format);
        }
        if node == NODES / 2 {
            samples.push(Samples::write(&fleet.cluster.resp_address(node), "mixed"));
            fleet.check(&samples, &bank);
            if is_new_format {
                fleet.cluster.refuses("cluster upgrade", "first give nodes 3, 4 a release");
                let backup = in_repository(&format!("formats/{}.backup", new.newest_format));
                fleet
                    .cluster
                    .refuses(&format!("restore --overwrite {}", backup.display()), "does not use yet");
            }
        }
    }

    // Back, in both ways, on what the new build has stored; and forward again, on what the old one has.
    samples.push(Samples::write(&fleet.cluster.resp_address(0), "new"));
    fleet.await_checkpoint(&new);
    fleet.replace(0, &old, &bank);
    for build in [&old, &new] {
        fleet.cold_start(build);
        fleet.check(&samples, &bank);
    }

    if old.newest_format < Format::FIXES.0.into() {
        let backup = in_repository(&format!("formats/{}.backup", old.newest_format));
        let restore = format!("restore --overwrite {}", backup.display());
        fleet.cluster.refuses(&restore, "cannot shut its clients out");
    }
    refuses_nothing("raising the format", &bank, None, || drop(fleet.cluster.run("cluster upgrade")));
    assert_eq!(fleet.status(&new)["format"], new.newest_format);
    samples.push(Samples::write(&fleet.cluster.resp_address(0), "raised"));
    fleet.await_checkpoint(&new);
    if is_new_format {
        fleet.expect_refusals(&old);
    }
    fleet.cold_start(&new);
    fleet.check(&samples, &bank);
    bank.close_and_audit(&fleet.cluster, 0);
}

#[test]
fn a_token_is_honoured_and_then_forgotten_by_either_build() {
    let Some(old) = Build::previous() else { return say_skipped("the git history") };
    let new = Build::at(env!("CARGO_BIN_EXE_harbor").into());
    let mut fleet = Fleet { cluster: Cluster::unfounded(NODES), processes: BTreeMap::new() };
    let pay = |fleet: &Fleet, token: &str| {
        eventually(|| fleet.cluster.redis::<i64>(1, &format!("ONCE {token} INCR {token}")))
    };
    fleet.cold_start(&old);
    assert_eq!(pay(&fleet, "old"), 1);
    fleet.cold_start(&new);
    assert_eq!([pay(&fleet, "old"), pay(&fleet, "new")], [1, 1]);
    let mut config = fleet.cluster.config();
    config.settings.token_retention_s = Some(1.0);
    config.save(fleet.cluster.dir().join("cluster.toml")).unwrap();
    fleet.cold_start(&new);
    let fee = pay(&fleet, "nightly");

    fleet.cold_start(&old);
    eventually(|| expect(pay(&fleet, "nightly") > fee, || "the token is still remembered".into()));
    assert_eq!([pay(&fleet, "old"), pay(&fleet, "new")], [1, 1]);
}

#[test]
fn a_list_of_bytes_is_a_string_to_redis_clients_of_either_build() {
    let Some(old) = Build::previous() else { return say_skipped("the git history") };
    let mut fleet = Fleet { cluster: Cluster::unfounded(NODES), processes: BTreeMap::new() };
    fleet.cold_start(&old);
    assert!(fleet.stop(0, Signal::TERM));
    let harbor = Harbor::start(fleet.cluster.config(), NodeId(0)).unwrap();
    let write = |name: &'static str| {
        let bytes = b"42".to_vec();
        let body = move |tx: &mut harbor::Tx| {
            tx.set(&Object::new(name), &bytes)?;
            Queue::new(format!("{name}-list")).push_back(tx, &bytes)
        };
        eventually(|| harbor.transaction().token(name).run(body.clone()));
    };
    let check = |fleet: &Fleet, name: &str| {
        for command in [format!("GET {name}"), format!("LINDEX {name}-list 0")] {
            assert_eq!(eventually(|| fleet.cluster.redis::<String>(1, &command)), "42");
        }
    };
    write("mixed");
    check(&fleet, "mixed");

    let new = Build::at(env!("CARGO_BIN_EXE_harbor").into());
    fleet.kill_all();
    (1..NODES).for_each(|node| fleet.start(node, &new));
    fleet.cluster.wait_until_healthy();
    fleet.cluster.run("cluster upgrade");
    eventually(|| expect(harbor.inspect().format() == Some(Format::NEWEST), || "not raised yet".into()));
    write("raised");
    check(&fleet, "raised");
    assert_eq!(harbor.atomically(|tx| tx.get(&Object::new("raised"))).unwrap(), Some(vec![52u16, 50]));
}

/// A value may lie untouched through any number of upgrades, and a backup on a shelf.
#[test]
fn the_backup_and_the_values_of_every_format_are_still_read() {
    let scratch = tempfile::tempdir().unwrap();
    let open = |name: &str| {
        let harbor = Harbor::open(scratch.path().join(name)).unwrap();
        let listener = harbor::listen("127.0.0.1:0").unwrap();
        (
            listener.local_addr().unwrap().to_string(),
            harbor_redis::serve_on(&harbor, listener).unwrap(),
            harbor,
        )
    };
    let (address, _server, fresh) = open("fresh");
    Samples::write(&address, "pinned").write_typed(&fresh);
    for format in (Format::FIRST.0..=Format::NEWEST.0).map(Format) {
        let file = in_repository(&format!("formats/{format}.backup"));
        if format == Format::NEWEST && !file.exists() {
            fresh.admin().save_backup(&file).unwrap();
            panic!("format {format} is new, so {} has been written; commit it", file.display());
        }
        let (address, _server, restored) = open(&format.to_string());
        assert_eq!(restored.admin().restore_backup(&file, false).unwrap().format, format);
        if format == Format::NEWEST {
            assert_eq!(Samples::bytes_in(&fresh), Samples::bytes_in(&restored), "see journal/upgrades.md");
        }
        Samples("pinned").check(&address);
        Samples("pinned").check_typed(&restored, format);
    }
}

/// On any node but `except`. `--nocapture` shows how long they waited.
fn refuses_nothing(what: &str, bank: &Bank, except: Option<u16>, step: impl FnOnce()) {
    let others = || bank.tellers().iter().filter(|teller| Some(teller.node) != except);
    let take_stock = || {
        bank.wait_for_progress();
        let longest = others().map(|teller| teller.longest_wait_ms.swap(0, SeqCst)).max();
        (others().map(|teller| teller.failures()).sum::<i64>(), longest.unwrap())
    };
    let (before, _) = take_stock();
    step();
    let (after, longest_wait_ms) = take_stock();
    assert_eq!(after, before, "transfers failed while {what}");
    println!("{what}: the longest wait was {longest_wait_ms} ms");
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

impl Build {
    fn previous() -> Option<Build> {
        let output = Command::new(in_repository("scripts/previous-build.sh")).output().unwrap();
        if output.status.code() == Some(3) {
            assert_ne!(std::env::var("CI").as_deref(), Ok("true"), "CI must have the git history");
            return None;
        }
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Some(Build::at(String::from_utf8(output.stdout).unwrap().trim_end().into()))
    }

    fn at(program: PathBuf) -> Build {
        let version =
            String::from_utf8(Command::new(&program).arg("--version").output().unwrap().stdout).unwrap();
        let words = Vec::from_iter(version.trim_end().trim_end_matches(')').split(' '));
        Build { program, name: words[1].into(), newest_format: words.last().unwrap().parse().unwrap() }
    }
}

impl Fleet {
    fn start(&mut self, node: u16, build: &Build) {
        let dir = self.cluster.dir();
        let log = File::options().create(true).append(true).open(dir.join(format!("logs/node-{node}.log")));
        let mut command = Command::new(&build.program);
        command.current_dir(dir).args(["node", "--config", "cluster.toml", "--id", &node.to_string()]);
        command.args(["--die-with", &std::process::id().to_string()]).stderr(log.unwrap());
        assert!(self.processes.insert(node, command.spawn().unwrap()).is_none());
    }

    /// Returns whether the process ended well.
    fn stop(&mut self, node: u16, how: Signal) -> bool {
        signal(self.processes[&node].id().into(), how);
        self.await_exit(node)
    }

    fn await_exit(&mut self, node: u16) -> bool {
        let process = self.processes.get_mut(&node).unwrap();
        let status = eventually(|| process.try_wait().unwrap().ok_or(format!("node {node} runs on")));
        self.processes.remove(&node);
        status.success()
    }

    fn kill_all(&mut self) {
        self.processes.values_mut().for_each(|process| _ = process.kill());
        std::mem::take(&mut self.processes).values_mut().for_each(|process| _ = process.wait());
    }

    fn cold_start(&mut self, build: &Build) {
        self.kill_all();
        (0..NODES).for_each(|node| self.start(node, build));
        self.cluster.wait_until_healthy();
    }

    /// One step of the runbook.
    fn replace(&mut self, node: u16, build: &Build, bank: &Bank) {
        refuses_nothing(&format!("replacing node {node}"), bank, Some(node), || {
            assert!(self.stop(node, Signal::TERM));
            self.start(node, build);
            self.cluster.wait_until_healthy();
        });
    }

    fn status(&self, build: &Build) -> Value {
        eventually(|| {
            let mut command = Command::new(&build.program);
            let output =
                command.args(["status", "--json", "--dir"]).arg(self.cluster.dir()).output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap();
            if status["health"] == "healthy" { Ok(status) } else { Err(status) }
        })
    }

    fn check(&self, samples: &[Samples], bank: &Bank) {
        bank.wait_for_progress();
        for node in [0, NODES - 1] {
            samples.iter().for_each(|samples| samples.check(&self.cluster.resp_address(node)));
            let acknowledged = bank.acknowledged();
            assert!(
                bank.census(&self.cluster, node).iter().zip(acknowledged).all(|(&found, told)| found >= told)
            );
        }
    }

    /// Has the log store everything again, as it does to let a node with an empty disk catch up.
    fn await_checkpoint(&mut self, build: &Build) {
        self.stop(0, Signal::TERM);
        fs::remove_dir_all(self.cluster.dir().join("node-0")).unwrap();
        self.start(0, build);
        self.cluster.wait_until_healthy();
    }

    /// A build that is too old leaves its disk alone, and on an empty one is kept out by its peers.
    fn expect_refusals(&mut self, old: &Build) {
        let disk = self.cluster.dir().join("node-0");
        self.stop(0, Signal::TERM);
        let before = files_in(&disk);
        self.start(0, old);
        assert!(!self.await_exit(0) && self.cluster.log(0).contains("run a newer release"));
        assert!(files_in(&disk) == before);

        fs::remove_dir_all(disk).unwrap();
        self.start(0, old);
        let status = || self.cluster.run("status");
        eventually(|| expect(status().contains("needs a newer release"), status));
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.kill_all();
    }
}
