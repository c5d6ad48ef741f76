//! A cluster made by `harbor init`: certificates, passwords, and nobody else gets in.

use crate::support::{Cluster, in_repository};
use base64::prelude::{BASE64_STANDARD, Engine};
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

#[test]
fn init_makes_a_cluster_that_runs_and_keeps_strangers_out() {
    // A stopped cluster lends its ports: three for each node, in a row.
    let (ports, cluster) = (Cluster::up("--nodes 4"), Cluster::not_yet());
    ports.run("cluster down");
    let hosts = Vec::from_iter(ports.config().nodes.into_iter().map(|node| node.peer.unwrap()));
    cluster.run(&format!("init --hosts {} --data-dir {}", hosts[..3].join(","), cluster.scratch("data")));
    cluster.refuses("init --hosts elsewhere", "use a new directory");
    for secret in ["", "cluster.toml", "operator.key", "passwords", "tls", "tls/ca.key", "tls/node-0.key"] {
        assert_eq!(
            fs::metadata(cluster.dir().join(secret)).unwrap().permissions().mode() & 0o077,
            0,
            "{secret}"
        );
    }

    let mut found = std::process::Command::new(env!("CARGO_BIN_EXE_harbor"));
    found.args(["found", "--id", "0,1,2", "--config"]).arg(cluster.dir().join("cluster.toml"));
    assert!(found.output().unwrap().status.success());
    cluster.run("cluster up");
    cluster.run(&format!("cluster add --hosts {}", hosts[0]));
    cluster.refuses(&format!("cluster add --hosts {0},{0}", hosts[3]), "two nodes would listen");
    cluster.refuses(&format!("cluster replace --node 1 --host {}", hosts[0]), "two nodes would listen");
    assert_eq!(cluster.config().nodes.len(), 3);
    cluster.run(&format!("cluster add --hosts {}", hosts[3]));
    cluster.wait_for_states("up up up up");
    cluster.refuses("cluster fault isolate all", "only a test cluster");

    let passwords = fs::read_to_string(cluster.dir().join("passwords")).unwrap();
    let password = |user: &str| passwords.lines().find_map(|line| line.strip_prefix(user)).unwrap().trim();
    let basic = |user: &str, password: &str| {
        format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}")))
    };
    let (viewer, admin) = (basic("viewer", password("viewer")), basic("admin", password("admin")));
    for request in ["GET /", "GET /metrics", "GET /api/overview", "GET /api/why?key=a"] {
        assert_eq!(cluster.http(0, request, None).0, 401, "{request}");
        assert_eq!(cluster.http(0, request, Some(&basic("viewer", password("app")))).0, 401, "{request}");
        assert_eq!(cluster.http(0, request, Some(&viewer)).0, 200, "{request}");
    }
    for request in ["POST /api/command", "POST /api/backup", "POST /api/restore", "POST /api/test/faults"] {
        assert_eq!(cluster.http(0, request, Some("Bearer 00")).0, 401, "{request}");
        assert_eq!(cluster.http(0, request, Some(&admin)).0, 403, "{request}");
    }
    assert_eq!(cluster.http(0, "GET /ready", None).0, 200);

    let file = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let secret = file.lines().find_map(|line| line.strip_prefix("secret = ")).unwrap().trim_matches('"');
    let shown = [
        cluster.log(0),
        cluster.log(3),
        cluster.run("status --json"),
        cluster.http(0, "GET /api/overview", Some(&viewer)).1,
    ];
    for secret in [secret, password("admin"), password("viewer"), password("app")] {
        assert!(shown.iter().all(|text| !text.contains(secret)));
    }
}

#[test]
fn without_passwords_anyone_local_may_look_but_only_the_files_reader_may_act() {
    let cluster = Cluster::up("--nodes 1");
    assert_eq!(cluster.http(0, "GET /api/overview", None).0, 200);
    assert_eq!(cluster.http(0, "POST /api/backup", None).0, 403);
}

#[test]
fn idle_connections_and_rubbish_cannot_make_a_node_look_dead() {
    let cluster = Cluster::up("--nodes 1");
    let mut hogs = Vec::from_iter((0..300).map(|_| TcpStream::connect(cluster.http_address(0)).unwrap()));
    let _ = hogs[299].write_all(&[0xff; 200_000]);
    assert_eq!(cluster.states(), "up");
}

#[test]
fn the_annotated_cluster_file_is_valid_with_every_setting_switched_on() {
    let text = fs::read_to_string(in_repository("deploy/cluster.toml")).unwrap();
    let all_on = text.replace("\n#.", "\n");
    assert_ne!(text, all_on);
    let config: harbor::Config = all_on.parse().unwrap();
    let settings = serde_json::to_value(&config.settings).unwrap();
    for (key, value) in settings.as_object().unwrap() {
        assert!(!value.is_null(), "deploy/cluster.toml does not explain `{key}`");
    }
}
