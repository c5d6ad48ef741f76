//! Those who should have no power over a cluster.

use super::attempt;
use crate::support::{Cluster, TIMEOUT, eventually, expect};
use base64::prelude::{BASE64_STANDARD, Engine};
use harbor::config::{Role, User};
use harbor_known_bugs::expect_failure;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;

#[test]
fn the_file_of_a_removed_node_takes_no_backup() {
    let (cluster, removed) = (Cluster::up("--nodes 3"), Cluster::unfounded(1));
    cluster.config().save(removed.dir().join("cluster.toml")).unwrap();
    cluster.run("cluster remove --node 2");
    let (is_saved, said) = attempt(&removed, &format!("backup {}", removed.scratch("backup")));
    assert!(!is_saved && said.contains("operator.key"), "it is obeyed: {said}");

    // It is the nodes that ask for the key.
    super::edit_file(&removed, |config| config.operator = None);
    for line in [format!("backup {}", removed.scratch("backup")), "mend".into()] {
        let (is_obeyed, said) = attempt(&removed, &line);
        assert!(!is_obeyed, "it is obeyed: {said}");
    }
    cluster.run(&format!("backup {}", cluster.scratch("backup")));
}

/// Returns a copy of the cluster's file that names a new key, which lies beside it.
fn with_another_key(cluster: &Cluster) -> Cluster {
    let (mut config, other) = (cluster.config(), Cluster::not_yet());
    std::fs::create_dir(other.dir()).unwrap();
    config.make_operator_key(&other.dir()).unwrap();
    config.save(other.dir().join("cluster.toml")).unwrap();
    other
}

#[test]
fn a_command_that_lacks_the_operators_key_says_so() {
    let cluster = Cluster::up("--nodes 3");
    let other = with_another_key(&cluster);
    let check = |words| {
        for line in
            ["restore --abort", "cluster remove --node 2", &format!("backup {}", other.scratch("backup"))]
        {
            other.refuses(line, words);
        }
        let tables = format!("save-tables {}", other.scratch("tables"));
        other.refuses(&tables, words);
        other.refuses(&tables, "leave the nodes running");
    };
    check("obeys another operator's key");
    std::fs::remove_file(other.dir().join("operator.key")).unwrap();
    check("operator.key");
    other.refuses("cluster add --nodes 1", "operator.key");
    assert_eq!(other.config().nodes.len(), 3);

    // A cold start that waits for node 2.
    cluster.run("cluster down");
    (0..2).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    other.refuses("cluster write-off --node 2", "operator.key");
}

#[test]
fn a_lost_key_is_replaced_with_no_restart() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("cluster down");
    super::edit_file(&cluster, |config| config.users = vec![User::new("app", "secret", Role::Admin)]);
    cluster.run("cluster up");
    let other = with_another_key(&cluster);
    super::edit_file(&cluster, |config| config.operator = other.config().operator);
    let obeys = |operator| attempt(operator, "mend").0;
    eventually(|| expect(obeys(&other), || "the new key is not obeyed".into()));

    // A file that names no key takes none away. The node has read it once the user's password is refused.
    super::edit_file(&cluster, |config| (config.operator, config.users) = (None, Vec::new()));
    let basic = format!("Basic {}", BASE64_STANDARD.encode("app:secret"));
    eventually(|| expect(cluster.http(0, "GET /", Some(&basic)).0 == 401, || "the user stays".into()));
    assert!(obeys(&other) && !obeys(&cluster));
}

#[test]
fn the_file_of_a_removed_node_shows_nothing() {
    let (cluster, removed) = (Cluster::up("--nodes 3"), Cluster::unfounded(1));
    cluster.config().save(removed.dir().join("cluster.toml")).unwrap();
    cluster.run("cluster remove --node 2");
    let client = harbor::http::Client::new(removed.config()).unwrap();
    let asked = async { client.get::<bool>(harbor::NodeId(0), "/api/serving", TIMEOUT).await };
    let answer = harbor::http::runtime().unwrap().block_on(asked);
    expect_failure(1651, "it is answered", || assert!(answer.is_err(), "it is answered"));
}

#[test]
fn many_connections_from_one_address_do_not_push_out_a_caller_from_another() {
    let cluster = Cluster::up("--nodes 1");
    let address = cluster.http_address(0).parse().unwrap();
    let connect = async {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind(([127, 0, 0, 2], 0).into())?;
        socket.connect(address).await?.into_std()
    };
    let mut caller = harbor::http::runtime().unwrap().block_on(connect).unwrap();
    let _silent = [(); 300].map(|()| TcpStream::connect(address));
    // Connections are accepted in their order, so the node has seen them all after this.
    attempt(&cluster, "status");
    let mut ask = || -> io::Result<()> {
        caller.set_nonblocking(false)?;
        caller.set_read_timeout(Some(TIMEOUT))?;
        caller.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
        caller.read_exact(&mut [0])
    };
    ask().expect("it was pushed out");
}

/// The kernel loads a program at a multiple of the largest alignment in its ELF program headers.
#[test]
fn the_program_may_be_loaded_at_any_page() {
    let program = std::fs::File::open(env!("CARGO_BIN_EXE_harbor")).unwrap();
    let field = |at: u64, width: usize| {
        let mut bytes = [0; 8];
        program.read_exact_at(&mut bytes[..width], at).unwrap();
        u64::from_le_bytes(bytes)
    };
    let (first, size, count) = (field(32, 8), field(54, 2), field(56, 2));
    let alignment = (0..count).map(|header| field(first + header * size + 48, 8)).max().unwrap();
    assert!(alignment <= 64 << 10, "it is aligned to {alignment} bytes");
}
