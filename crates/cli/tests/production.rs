//! A cluster run by hand, with only the commands that every build has. `scripts/test.sh` also runs this with
//! `--no-default-features`.

use harbor_admin::cluster::ports;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// Killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn harbor(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
    command.current_dir(dir).env("HARBOR_DIR", ".").args(args.split(' '));
    command
}

fn run(dir: &Path, args: &str) -> String {
    let output = harbor(dir, args).output().unwrap();
    assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn start_node(dir: &Path, id: usize) -> Process {
    Process(
        harbor(dir, &format!("node --config cluster.toml --id {id}")).stderr(Stdio::null()).spawn().unwrap(),
    )
}

fn await_status(dir: &Path, wanted: &str) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while let status = run(dir, "status")
        && !status.contains(wanted)
    {
        assert!(Instant::now() < deadline, "never {wanted:?}: {status}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn an_operator_adds_a_host_and_removes_it() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    let ports = ports::claim(dir, 6).unwrap();
    // To the launcher, this spelling of loopback is another machine, so it starts nothing itself.
    let [first, second] = [ports[0], ports[3]].map(|port| format!("LOCALHOST:{port}"));
    run(dir, &format!("init --dir . --hosts {first} --data-dir {}", dir.display()));
    run(dir, "found --config cluster.toml --id 0");
    let _first = start_node(dir, 0);
    await_status(dir, "Healthy: its one node is up");

    let mut adding = Process(harbor(dir, &format!("cluster add --hosts {second}")).spawn().unwrap());
    let deadline = Instant::now() + Duration::from_secs(120);
    while !std::fs::read_to_string(dir.join("cluster.toml")).unwrap().contains(&second) {
        assert!(Instant::now() < deadline, "the new host never entered the cluster file");
        std::thread::sleep(Duration::from_millis(20));
    }
    let _second = start_node(dir, 1);
    await_status(dir, "Healthy: all 2 nodes are up");
    assert!(adding.0.wait().unwrap().success());

    run(dir, "cluster remove --node 1");
    await_status(dir, "Healthy: its one node is up");
    ports::release(dir);
}

#[test]
fn commands_for_tests_come_only_with_the_bench_feature() {
    for command in ["bench", "demo", "sim", "report", "cluster up", "cluster fault"] {
        let output = harbor(Path::new("."), &format!("{command} --help")).output().unwrap();
        assert_eq!(output.status.success(), cfg!(feature = "bench"), "{command}");
    }
}

#[test]
#[cfg(not(feature = "bench"))]
fn a_build_that_cannot_inject_delay_refuses_a_cluster_file_that_asks_for_it() {
    let scratch = tempfile::tempdir().unwrap();
    let mut config = harbor::Config::new(vec![harbor::NodeConfig::new(harbor::NodeId(0), scratch.path())]);
    config.network = Some(Default::default());
    let refusal = harbor::Harbor::start(config, harbor::NodeId(0)).unwrap_err().to_string();
    assert!(refusal.contains("cannot inject delay"), "{refusal}");
}
