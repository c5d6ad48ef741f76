//! A cluster's name, secret and keys are made once, and a start that is refused changes none of its files.

use crate::support::{Cluster, eventually, expect};
use harbor::NodeId;
use harbor_admin::cluster::addresses::on_free_ports;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn spawn(cluster: &Cluster, line: &str) -> Running {
    Running(cluster.command(line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
}

/// Two commands that start a lone node, on different ports. Those are reserved for as long as `owner` exists.
fn node_commands(owner: &tempfile::TempDir) -> [String; 2] {
    let nodes = on_free_ports(owner.path(), &[NodeId(0), NodeId(1)]).unwrap();
    [0, 1]
        .map(|n| nodes[n].clone())
        .map(|it| format!("node --resp {} --metrics {}", it.resp.unwrap(), it.metrics.unwrap()))
}

#[track_caller]
fn disks_belong_to_the_file(cluster: &Cluster) {
    let config = cluster.config();
    for node in &config.nodes {
        let identity = eventually(|| fs::read_to_string(node.data_dir.join("identity.toml")));
        assert!(identity.contains(&config.cluster.to_string()), "the file has another cluster's secret");
    }
}

#[test]
fn bug_802_nodes_that_first_start_at_once_make_one_cluster() {
    let ports = tempfile::tempdir().unwrap();
    let [line, _] = node_commands(&ports);
    for _ in 0..12 {
        let cluster = Cluster::not_yet();
        fs::create_dir(cluster.dir()).unwrap();
        let mut rivals = [(); 4].map(|()| spawn(&cluster, &line));
        eventually(|| {
            let ended = rivals.iter_mut().filter_map(|rival| rival.0.try_wait().unwrap()).count();
            expect(ended >= 3, || format!("{ended} were refused"))
        });
        disks_belong_to_the_file(&cluster);
    }
}

#[test]
fn bug_802_two_first_ups_at_once_make_one_cluster() {
    for _ in 0..4 {
        let cluster = Cluster::not_yet();
        let rivals = [(); 2].map(|()| spawn(&cluster, "cluster up --nodes 3"));
        assert!(rivals.map(|mut rival| rival.0.wait().unwrap().success()).contains(&true));
        disks_belong_to_the_file(&cluster);
        cluster.wait_until_healthy();
    }
}

#[test]
fn bug_891_a_node_that_is_refused_leaves_the_cluster_file_alone() {
    let (cluster, ports) = (Cluster::not_yet(), tempfile::tempdir().unwrap());
    let [first, second] = node_commands(&ports);
    let file = || fs::read_to_string(cluster.dir().join("cluster.toml"));
    let node = spawn(&cluster, &first);
    let saved = eventually(file);
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    cluster.refuses(&second, "in use");
    assert_eq!(file().unwrap(), saved);

    drop(node);
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for flag in ["resp", "guest", "metrics"] {
        cluster.refuses(&format!("node --{flag} {}", taken.local_addr().unwrap()), "cannot listen");
        assert_eq!(file().unwrap(), saved);
    }

    let _node = spawn(&cluster, &second);
    eventually(|| expect(second.contains(&cluster.resp_address(0)), || "the file has the old port".into()));
    assert_eq!(eventually(|| cluster.redis::<String>(0, "GET berth:1")), "Aurora");
}

#[test]
fn bug_856_a_new_cluster_never_gets_the_keys_of_an_old_one() {
    let (cluster, init) = (Cluster::not_yet(), "init --hosts 127.0.0.1");
    cluster.run(init);
    for name in ["cluster.toml", "passwords"] {
        fs::remove_file(cluster.dir().join(name)).unwrap();
    }
    cluster.refuses(init, "another's keys");
    fs::remove_dir_all(cluster.dir().join("tls")).unwrap();
    cluster.run(init);
}

#[test]
fn bug_857_the_cluster_file_stays_private_whatever_lies_beside_it() {
    let cluster = Cluster::up("--nodes 3");
    let [file, notes] = ["cluster.toml", "cluster.toml.new"].map(|name| cluster.dir().join(name));
    fs::write(&notes, "next week's").unwrap();
    fs::set_permissions(&notes, fs::Permissions::from_mode(0o644)).unwrap();
    cluster.run("cluster remove --node 2");
    assert_eq!(fs::metadata(file).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_to_string(notes).unwrap(), "next week's");
}
