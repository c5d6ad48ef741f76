//! Requests and arguments that are reasonable, though the manual has no example of them.

use crate::support::{Cluster, eventually, expect};
use harbor::config::{Role, User};
use std::io::Write;

#[test]
fn init_trims_hosts_and_refuses_what_is_none() {
    let dir = tempfile::tempdir().unwrap();
    let init = |hosts| {
        let mut init = std::process::Command::new(env!("CARGO_BIN_EXE_harbor"));
        init.args(["init", "--hosts", hosts, "--dir"]).arg(dir.path()).output().unwrap()
    };
    for hosts in ["quay-a quay-b", "root@quay-a", "fd00::1:7", "[quay-a]", "quay-a,,quay-b", "kai-ä"] {
        let said = String::from_utf8(init(hosts).stderr).unwrap();
        assert!(said.contains("is not HOST or HOST:PORT"), "of `{hosts}` it said: {said}");
    }
    assert!(init("quay-a, quay_b.port:7000 , [fd00::1],10.0.0.4").status.success());
    let config = harbor::Config::load(dir.path().join("cluster.toml")).unwrap();
    let peers = Vec::from_iter(config.nodes.into_iter().flat_map(|node| node.peer));
    assert_eq!(peers, ["quay-a:7379", "quay_b.port:7001", "[fd00::1]:7379", "10.0.0.4:7379"]);
}

#[test]
fn a_probe_by_head_needs_no_password() {
    let cluster = Cluster::only_a_file(1);
    let mut config = cluster.config();
    config.users.push(User::new("default", "sesame", Role::Admin));
    config.save(cluster.dir().join("cluster.toml")).unwrap();
    cluster.run("cluster up");
    assert_eq!(cluster.http(0, "HEAD /health", None), (200, String::new()));
    eventually(|| expect(cluster.http(0, "HEAD /ready", None).0 == 200, || "it is not ready".into()));
    assert_eq!(cluster.http(0, "HEAD /metrics", None).0, 401);
}

#[test]
fn a_restore_from_a_pipe_is_refused_before_it_shuts_anybody_out() {
    let cluster = Cluster::up("--nodes 1");
    let file = cluster.scratch("backup");
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    cluster.run(&format!("backup {file}"));
    let piped = |line| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(&std::fs::read(&file).unwrap()).unwrap();
        drop(writer);
        cluster.command(line).stdin(reader).output().unwrap()
    };
    assert!(piped("restore --check /dev/stdin").status.success());
    let said = String::from_utf8(piped("restore --overwrite /dev/stdin").stderr).unwrap();
    assert!(said.contains("not a regular file"), "{said}");
    assert_eq!(eventually(|| cluster.redis::<String>(0, "GET berth:1")), "Aurora");
}
