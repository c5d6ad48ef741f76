//! A node's machine freezes, a stand-in is started under its name, and the first goes on.

use crate::support::{Cluster, connect, eventually, expect, signal};
use harbor::NodeId;
use rustix::process::Signal;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

const NODE: u16 = 2;

/// The node's name: its address in the cluster file, which leads to one machine at a time.
#[derive(Default)]
struct Name {
    leads_to: String,
    connections: Vec<TcpStream>,
}

fn serve_name(address: &str) -> Arc<Mutex<Name>> {
    let (listener, name) = (TcpListener::bind(address).unwrap(), Arc::<Mutex<Name>>::default());
    let shared = name.clone();
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let mut name = shared.lock().unwrap();
            let Ok(machine) = TcpStream::connect(&name.leads_to) else { continue };
            for (from, to) in [(&caller, &machine), (&machine, &caller)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
            name.connections.extend([caller, machine]);
        }
    });
    name
}

/// A process of the node, with a loopback address and a data directory of its own.
struct Machine {
    process: Child,
    peer: String,
    resp: String,
    log: String,
}

impl Machine {
    fn start(cluster: &Cluster, name: &Mutex<Name>, host: &str) -> Machine {
        let mut config = cluster.config();
        let node = &mut config.nodes[usize::from(NODE)];
        let [peer, resp] = [&node.peer, &node.resp]
            .map(|address| format!("{host}:{}", address.as_ref().unwrap().rsplit_once(':').unwrap().1));
        (node.peer, node.resp, node.metrics) = (Some(peer.clone()), Some(resp.clone()), None);
        node.data_dir = cluster.scratch(host).into();
        let [file, log] = ["toml", "log"].map(|kind| cluster.scratch(&format!("{host}.{kind}")));
        config.save(&file).unwrap();
        let process = Command::new(env!("CARGO_BIN_EXE_harbor"))
            .args(["node", "--config", &file, "--id", &NODE.to_string()])
            .stderr(fs::File::create(&log).unwrap())
            .spawn();
        let machine = Machine { process: process.unwrap(), peer, resp, log };
        machine.take(name);
        machine.write();
        machine
    }

    fn take(&self, name: &Mutex<Name>) {
        let mut name = name.lock().unwrap();
        name.leads_to = self.peer.clone();
        name.connections.drain(..).for_each(|connection| _ = connection.shutdown(Shutdown::Both));
    }

    fn write(&self) {
        eventually(|| redis::cmd("SET").arg("machine").arg(&self.resp).exec(&mut connect(&self.resp)?));
    }

    fn signal(&self, which: Signal) {
        signal(self.process.id().into(), which);
    }

    fn expect_replaced(&mut self) {
        let status = eventually(|| self.process.try_wait().unwrap().ok_or("the replaced process still runs"));
        assert_eq!(status.code(), Some(3));
        assert!(fs::read_to_string(&self.log).unwrap().contains("another process has run as this node"));
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

fn cluster_with_a_name() -> (Cluster, Arc<Mutex<Name>>) {
    let cluster = Cluster::up("--nodes 3");
    cluster.run(&format!("cluster fault kill nodes:{NODE}-{}", NODE + 1));
    let name = serve_name(cluster.config().node(NodeId(NODE)).unwrap().peer.as_ref().unwrap());
    (cluster, name)
}

#[test]
fn a_frozen_node_that_returns_after_a_stand_in_applies_nothing_twice_and_stops() {
    let (cluster, name) = cluster_with_a_name();
    let mut frozen = Machine::start(&cluster, &name, "127.0.0.2");
    let acknowledged = Arc::new([const { AtomicI64::new(0) }; 32]);
    let clients = Vec::from_iter((0..acknowledged.len()).map(|client| {
        let (mut connection, acknowledged) = (connect(&frozen.resp).unwrap(), acknowledged.clone());
        thread::spawn(move || {
            while let Ok(count) = redis::cmd("INCR").arg(client).query::<i64>(&mut connection) {
                assert_eq!(count, acknowledged[client].fetch_add(1, SeqCst) + 1, "applied twice");
            }
        })
    }));
    eventually(|| expect(acknowledged.iter().all(|count| count.load(SeqCst) > 20), || "no progress".into()));
    frozen.signal(Signal::STOP);
    drop(Machine::start(&cluster, &name, "127.0.0.3"));
    frozen.take(&name);
    frozen.signal(Signal::CONT);
    frozen.expect_replaced();
    clients.into_iter().for_each(|client| client.join().unwrap());

    // Its disk is as good as any old one.
    let _restarted = Machine::start(&cluster, &name, "127.0.0.2");
    for (client, sure) in acknowledged.iter().map(|count| count.load(SeqCst)).enumerate() {
        let applied: i64 = eventually(|| cluster.redis(0, &format!("GET {client}")));
        assert!((sure..=sure + 1).contains(&applied), "{applied} applied, of {sure} and one in doubt");
    }
}

#[test]
fn a_frozen_node_that_returns_beside_its_stand_in_stops_and_the_stand_in_goes_on() {
    let (cluster, name) = cluster_with_a_name();
    let mut frozen = Machine::start(&cluster, &name, "127.0.0.2");
    frozen.signal(Signal::STOP);
    let stand_in = Machine::start(&cluster, &name, "127.0.0.3");
    frozen.signal(Signal::CONT);
    frozen.expect_replaced();
    stand_in.write();
}
