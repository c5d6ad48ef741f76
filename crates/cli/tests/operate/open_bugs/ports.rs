//! Both ends of the HTTP port.

use super::attempt;
use crate::support::{Cluster, eventually};
use futures_util::future::{join, join_all};
use harbor::NodeId;
use harbor::http::{Client, runtime};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

#[test]
fn health_is_answered_while_many_steps_of_a_restore_wait_for_a_majority() {
    /// The first step of any restore: it asks for the last order.
    const STEP: &[u8] = &[0, 3];
    let cluster = Cluster::up("--nodes 3");
    cluster.run("cluster fault kill nodes:1-3");
    let client = Client::new(cluster.config()).unwrap();
    let step = |_| client.post(NodeId(0), "/api/restore", STEP.into(), Duration::from_secs(2));
    let probe = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let mut stream = TcpStream::connect(cluster.http_address(0))?;
        stream.set_read_timeout(Some(Duration::from_secs(3)))?;
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
        stream.read_exact(&mut [0])
    };
    let (_, answer) = runtime().unwrap().block_on(join(join_all((0..32).map(step)), probe));
    answer.expect("no answer");
}

#[test]
fn a_command_names_the_format_of_a_node_that_it_cannot_talk_to() {
    let cluster = Cluster::unfounded(1);
    let old_node = eventually(|| TcpListener::bind(cluster.http_address(0)));
    std::thread::spawn(move || {
        for mut caller in old_node.incoming().flatten() {
            BufReader::new(&caller).lines().map_while(Result::ok).find(String::is_empty);
            _ = caller.write_all(b"HTTP/1.1 200 OK\r\nharbor-format: 26\r\ncontent-length: 4\r\n\r\ntrue");
        }
    });
    let file = || std::fs::read(cluster.dir().join("cluster.toml")).unwrap();
    let (before, backup) = (file(), format!("backup {}", cluster.dir().join("backup").display()));
    for command in ["why berth:1", &backup, "cluster add --nodes 1", "cluster replace --node 0"] {
        let (is_done, said) = attempt(&cluster, command);
        assert!(!is_done && said.contains("speaks format"), "`{command}` says only: {said}");
        assert_eq!(file(), before, "`{command}` has changed the file");
    }
}
