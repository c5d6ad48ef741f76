//! The cluster file.

use harbor::config::{Role, User};
use harbor::{Config, Harbor, NodeId, tls};
use std::os::unix::fs::PermissionsExt;

const SECRET: &str = "8c1f6b0e2a9d4c73b5e8f1a07d2c9e46";

fn parse(rest: &str) -> harbor::Result<Config> {
    format!("cluster = '5f0c1e6a9d3b47a2'\nsecret = '{SECRET}'\n{rest}").parse()
}

#[test]
fn each_mistake_is_named() {
    let node = "[[node]]\nid = 0\ndata_dir = 'd'\npeer = 'a:1'\n";
    let neighbour = "[[node]]\nid = 1\npeer = 'a:2'\n";
    for (rest, named) in [
        (format!("test_clustre = true\n{node}"), "test_clustre"),
        (format!("{node}rak = 1"), "rak"),
        (format!("{node}resp = '6379'"), "`resp`"),
        (format!("{node}joiner = true"), "`joiner`"),
        (format!("{node}{node}"), "`id`"),
        (format!("{node}[[node]]\nid = 1\ndata_dir = 'e'"), "`peer`"),
        (
            format!("{node}[settings]\nshared_flushes = true"),
            "line 8: `shared_flushes` is gone; delete this line",
        ),
        (format!("{node}store = ''"), "`store` is empty"),
        (format!("{node}store = 'd'"), "must lie apart"),
        (format!("{node}store = 'd/store'"), "must lie apart"),
        (
            format!("{node}store = 's'\n{neighbour}data_dir = 's/e'"),
            "the `data_dir` of node 1, s/e, must lie apart",
        ),
        (format!("{node}store = 's'\n{neighbour}data_dir = 'e'\nstore = 's/t'"), "must lie apart"),
        (format!("{node}store = 's'\n{neighbour}data_dir = 'e'\nstore = 's/'\nrack = 1"), "different racks"),
        (format!("{node}[settings]\ncell_size = 0"), "`cell_size`"),
        (format!("{node}[settings]\nbody_limit_ms = nan"), "`body_limit_ms`"),
        (format!("{node}[settings]\nscheduler = 'lifo'"), "lifo"),
        (format!("{node}[network]\nrtt_ms = {{ rack = 0, site = 1, wide = -4 }}"), "`wide`"),
        (format!("{node}[[user]]\nname = 'a'\nrole = 'admin'\npassword_hash = 'hunter2'"), "`password_hash`"),
    ] {
        let error = parse(&rest).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn secrets_are_never_printed_and_their_files_are_private() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = parse("[[node]]\nid = 0\ndata_dir = 'd'").unwrap();
    config.users.push(User::new("planner", "sesame", Role::ReadWrite));
    config.tls = Some(tls::generate(&config, &dir.path().join("tls")).unwrap());
    config.save(dir.path().join("cluster.toml")).unwrap();
    let loaded = Config::load(dir.path().join("cluster.toml")).unwrap();
    assert_eq!(loaded.nodes[0].data_dir, dir.path().join("d"));
    assert_eq!(loaded.authenticate("planner", b"sesame"), Some(Role::ReadWrite));
    assert_eq!(loaded.authenticate("planner", b"sesame!"), None);
    for file in ["cluster.toml", "tls/ca.key", "tls/node-0.key"] {
        assert_eq!(dir.path().join(file).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let misquoted = format!("secret = '{SECRET}").parse::<Config>().unwrap_err();
    let printed = format!("{loaded:?} {misquoted}");
    assert!(!printed.contains(SECRET) && !printed.contains(&loaded.users[0].password_hash));
}

#[test]
fn listening_beyond_loopback_takes_credentials_or_a_flag() {
    let dir = tempfile::tempdir().unwrap();
    for (key, wanted) in [("peer", "[tls]"), ("resp", "[[user]]"), ("metrics", "[[user]]")] {
        let mut config = parse(&format!("[[node]]\nid = 0\ndata_dir = 'd'\n{key} = '0.0.0.0:0'")).unwrap();
        config.nodes[0].data_dir = dir.path().join(key);
        assert!(Harbor::start(config.clone(), NodeId(0)).unwrap_err().to_string().contains(wanted));
        Harbor::start(Config { insecure: true, ..config }, NodeId(0)).unwrap();
    }
}

#[test]
fn a_port_that_is_excepted_from_tls_takes_no_passwords_beyond_loopback() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = parse("[[node]]\nid = 0\ndata_dir = 'd'").unwrap();
    config.users.push(User::new("planner", "sesame", Role::ReadWrite));
    config.tls = Some(harbor::config::Tls { clients: false, ..tls::generate(&config, dir.path()).unwrap() });
    let check = |config: &Config, key| config.check_port(NodeId(0), key, "0.0.0.0:0");
    check(&config, "peer").unwrap();
    for key in ["resp", "guest", "metrics"] {
        assert!(check(&config, key).unwrap_err().to_string().contains("clients = true"));
        check(&Config { insecure: true, ..config.clone() }, key).unwrap();
    }
}
