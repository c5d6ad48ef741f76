//! The commands of `deploy/compose.yaml`, as plain processes: folders stand for its volumes, and ports for its hosts.

use crate::support::{Cluster, eventually, expect, in_repository, is_installed, python_with_redis, signal};
use harbor_admin::cluster::ports;
use rustix::process::Signal;
use serde_norway::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// Killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// `words` is a list in the file.
fn command(words: &Value, edit: impl Fn(&str) -> String) -> Command {
    let mut words = words.as_sequence().unwrap().iter().map(|word| edit(word.as_str().unwrap()));
    let mut command = Command::new(words.find(|word| word != "CMD").unwrap());
    let programs = Path::new(env!("CARGO_BIN_EXE_harbor")).parent().unwrap().display();
    command.args(words).env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    command.stdout(Stdio::null()).stderr(Stdio::null());
    command
}

#[test]
fn the_compose_nodes_turn_healthy_and_the_failover_example_outlives_each_of_them() {
    let Some(mut python) = python_with_redis().filter(|_| is_installed("curl", "curl")) else { return };
    let cluster = Cluster::not_yet();
    std::fs::create_dir(cluster.dir()).unwrap();
    let ports = ports::claim(&cluster.dir(), 9).unwrap();
    let hosts = Vec::from_iter(ports.iter().step_by(3).map(|port| format!("localhost:{port}")));
    let text = std::fs::read_to_string(in_repository("deploy/compose.yaml")).unwrap();
    let text = text.replace("/etc/harbor", cluster.dir().to_str().unwrap());
    let text = text.replace("/var/lib/harbor", &cluster.scratch("data"));
    let mut file: Value =
        serde_norway::from_str(&text.replace("node0,node1,node2", &hosts.join(","))).unwrap();
    file.apply_merge().unwrap();

    let service = |node: u16| &file["services"][format!("node{node}")];
    let start = |node| Process(command(&service(node)["command"], str::to_owned).spawn().unwrap());
    let await_health = |node| {
        let at_its_port = |word: &str| word.replace("localhost:9379", &cluster.http_address(node));
        let mut check = command(&service(node)["healthcheck"]["test"], at_its_port);
        eventually(|| expect(check.status().unwrap().success(), || cluster.run("status")));
    };
    // The second `up` must keep the first one's secrets.
    let secrets = [(); 2].map(|()| {
        assert!(command(&file["services"]["init"]["command"], str::to_owned).status().unwrap().success());
        std::fs::read_to_string(cluster.dir().join("passwords")).unwrap()
    });
    assert_eq!(secrets[0], secrets[1]);
    let mut nodes = [0, 1, 2].map(start);
    (0..3).for_each(await_health);

    let password = secrets[0].lines().find_map(|line| line.strip_prefix("app ")).unwrap();
    let ca = cluster.dir().join("tls/ca.pem");
    let urls =
        hosts.iter().map(|host| format!("rediss://app:{password}@{host}?ssl_ca_certs={}", ca.display()));
    python.arg(in_repository("examples/python/failover.py")).arg("1000000").args(urls);
    let mut client = Process(python.stdout(Stdio::piped()).spawn().unwrap());
    // The example checks every total itself, and ends at a wrong one.
    let mut lines = BufReader::new(client.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut charges =
        lines.by_ref().filter_map(|line| line.split_once(" through node ")?.1.parse::<u16>().ok());
    let mut node = charges.nth(20).expect("the example has failed");
    for fault in [Signal::KILL, Signal::STOP, Signal::TERM] {
        let victim = node;
        signal(nodes[usize::from(victim)].0.id().into(), fault);
        node = charges.by_ref().filter(|&node| node != victim).nth(20).expect("the example has failed");
        let _ = (nodes[usize::from(victim)].0.kill(), nodes[usize::from(victim)].0.wait());
        nodes[usize::from(victim)] = start(victim);
        (0..3).for_each(await_health);
    }
}
