//! What the commands know of members, and changes of them.

use super::{Process, attempt, edit_file, happens_within};
use crate::support::{Cluster, eventually, expect};
use harbor::NodeId;
use harbor::config::Tls;
use harbor_admin::cluster::addresses::on_free_ports;
use harbor_admin::monitor::ClusterPoll;
use std::net::TcpStream;
use std::process::Stdio;

fn leader(cluster: &Cluster) -> u16 {
    let leads = |node: &serde_json::Value| node["roles"].to_string().contains("leader");
    eventually(|| cluster.nodes().iter().position(leads).ok_or("nobody leads")) as u16
}

/// To a command, these are then like embedded nodes that have no HTTP port.
fn hide_ports(cluster: &Cluster, is_hidden: impl Fn(u16) -> bool) {
    edit_file(cluster, |config| {
        config.nodes.iter_mut().filter(|node| is_hidden(node.id.0)).for_each(|node| node.metrics = None);
    });
}

#[test]
fn status_sees_that_a_bare_majority_serves_under_a_leader_with_no_port() {
    let cluster = Cluster::up("--nodes 3");
    let leader = leader(&cluster);
    cluster.run(&format!("cluster fault kill {}", (leader + 1) % 3));
    eventually(|| cluster.redis::<()>(leader, "SET berth:1 Aurora"));
    hide_ports(&cluster, |node| node == leader);
    let is_seen = happens_within(3, || attempt(&cluster, "status").1.starts_with("Serving"));
    assert!(is_seen, "it commits: {}", attempt(&cluster, "status").1);
}

#[test]
fn status_calls_a_cut_off_node_down_though_most_members_have_no_port() {
    let cluster = Cluster::up("--nodes 5");
    let leader = leader(&cluster);
    let cut_off = (leader + 1) % 5;
    let is_down = || cluster.nodes()[usize::from(cut_off)]["state"] == "down";
    cluster.run(&format!("cluster fault isolate {cut_off}"));
    eventually(|| expect(is_down(), || cluster.states()));
    hide_ports(&cluster, |node| ![leader, cut_off].contains(&node));
    let is_down = happens_within(3, is_down);
    assert!(is_down, "node {cut_off} is cut off: {}", cluster.states());
}

#[test]
fn an_add_that_begins_just_after_a_cut_is_refused() {
    let cluster = Cluster::up("--nodes 3");
    cluster.run(&format!("cluster fault isolate {}", (leader(&cluster) + 1) % 3));
    let mut add = cluster.command("cluster add --nodes 1");
    let mut add = Process(add.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    // It gives a member ten seconds to come back.
    let has_ended = add.ends_within(15);
    assert!(has_ended, "it still waits");
}

#[test]
fn an_order_that_meets_the_bound_on_growth_after_its_first_check_is_refused() {
    let cluster = Cluster::up("--nodes 1");
    let ids = [1, 2, 3].map(NodeId);
    let joiners = on_free_ports(&cluster.dir(), &ids).unwrap();
    edit_file(&cluster, |config| {
        config.nodes.extend(joiners.into_iter().map(|node| harbor::NodeConfig { joiner: true, ..node }))
    });
    ids.iter().for_each(|id| _ = cluster.run(&format!("cluster start --node {id}")));
    let mut operated = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    let refusal = operated.admit_joiners(&ids, Default::default()).unwrap_err().to_string();
    assert!(refusal.starts_with("not added yet") && refusal.contains("--old-copies-destroyed"), "{refusal}");
}

#[test]
fn an_add_of_two_hosts_can_be_repeated_once_the_first_has_joined() {
    let cluster = Cluster::up("--nodes 3");
    let spare = on_free_ports(&cluster.dir(), &[NodeId(3), NodeId(4)]).unwrap();
    let [first, second] = [0, 1].map(|index| spare[index].peer.as_ref().unwrap());
    // Another test's child may hold these ports, between its fork and its exec.
    for address in [&spare[0].peer, &spare[0].resp, &spare[0].metrics].into_iter().flatten() {
        eventually(|| expect(TcpStream::connect(address).is_err(), || format!("{address} is taken")));
    }
    // That leaves the cluster and its file as an interruption after the first step does.
    cluster.run(&format!("cluster add --hosts {first}"));
    let (is_done, said) = attempt(&cluster, &format!("cluster add --hosts {first},{second}"));
    assert!(is_done, "{said}");
    // Or a copy of the folder would run its new nodes on the original's disks.
    let written = std::fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let nodes = written.parse::<harbor::Config>().unwrap().nodes;
    assert!(nodes.len() == 5 && nodes.iter().all(|node| node.data_dir.is_relative()), "{nodes:?}");
}

#[test]
fn a_joiner_that_has_its_certificate_needs_no_key_of_the_authority() {
    let cluster = Cluster::only_a_file(1);
    let (mut grown, folder) = (cluster.config(), cluster.dir().join("tls"));
    grown.nodes.extend(on_free_ports(&cluster.dir(), &[NodeId(1)]).unwrap());
    grown.nodes[1].joiner = true;
    let tls = harbor::tls::generate(&grown, &folder).unwrap();
    std::fs::remove_file(folder.join("ca.key")).unwrap();
    edit_file(&cluster, |config| config.tls = Some(Tls { clients: false, ..tls }));
    cluster.run("cluster up");
    edit_file(&cluster, |config| config.nodes = grown.nodes);
    let (is_done, said) = attempt(&cluster, "cluster add");
    assert!(is_done, "it was not added: {said}");
}

#[test]
fn a_joiner_gets_the_id_that_the_operator_has_made_a_certificate_for() {
    let cluster = Cluster::only_a_file(1);
    let (mut grown, folder) = (cluster.config(), cluster.dir().join("tls"));
    grown.nodes.extend(on_free_ports(&cluster.dir(), &[NodeId(1)]).unwrap());
    let tls = harbor::tls::generate(&grown, &folder).unwrap();
    std::fs::remove_file(folder.join("ca.key")).unwrap();
    edit_file(&cluster, |config| config.tls = Some(Tls { clients: false, ..tls }));
    cluster.run("cluster up");
    assert!(cluster.run("cluster add --nodes 1").contains("Added node 1"));
    cluster.refuses("cluster add --nodes 1 --old-copies-destroyed", "node 2 has no certificate");
    assert_eq!(cluster.config().nodes.len(), 2);
}

#[test]
fn the_key_of_the_operators_own_authority_signs_nothing() {
    let cluster = Cluster::only_a_file(1);
    let (mut grown, folder) = (cluster.config(), cluster.dir().join("tls"));
    grown.nodes.extend(on_free_ports(&cluster.dir(), &[NodeId(1)]).unwrap());
    grown.cluster = harbor::config::ClusterId::random();
    let tls = harbor::tls::generate(&grown, &folder).unwrap();
    edit_file(&cluster, |config| config.tls = Some(Tls { clients: false, ..tls }));
    cluster.run("cluster up");
    let operated = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    assert_eq!(operated.unused_ids(|_| false).unwrap().next(), Some(NodeId(1)));
    assert!(cluster.run("cluster add --nodes 1").contains("Added node 1"));
    cluster.refuses("cluster add --nodes 1 --old-copies-destroyed", "node 2 has no certificate");
}

#[test]
fn an_add_never_replaces_the_authoritys_key() {
    let cluster = Cluster::only_a_file(1);
    let folder = cluster.dir().join("tls");
    let (tls, ca) = (harbor::tls::generate(&cluster.config(), &folder).unwrap(), folder.join("root.pem"));
    std::fs::rename(&tls.ca, &ca).unwrap();
    edit_file(&cluster, |config| config.tls = Some(Tls { ca, clients: false, ..tls }));
    cluster.run("cluster up");
    let (key, dir) = (std::fs::read(folder.join("ca.key")).unwrap(), cluster.dir());
    let joiners = on_free_ports(&dir, &[NodeId(1)]).unwrap();
    let listed =
        harbor_admin::cluster::Cluster::open(&dir).unwrap().list_joiners(joiners, Default::default());
    assert!(std::fs::read(folder.join("ca.key")).unwrap() == key, "the key is gone");
    assert!(listed.unwrap_err().to_string().contains("node 1 has no certificate"));
}

#[test]
fn an_add_of_two_processes_that_is_repeated_between_its_steps_adds_two() {
    let cluster = Cluster::up("--nodes 3");
    let members = || cluster.nodes().iter().filter(|node| node["member"] == true).count();
    let joiners = on_free_ports(&cluster.dir(), &[NodeId(3), NodeId(4)]).unwrap();
    edit_file(&cluster, |config| {
        config.nodes.extend(joiners.into_iter().map(|node| harbor::NodeConfig { joiner: true, ..node }))
    });
    // The second step waits for node 4, so the first is over by then.
    cluster.run("cluster start --node 3");
    let mut operated = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    let client = operated.client().clone();
    std::thread::spawn(move || operated.admit_joiners(&[NodeId(3), NodeId(4)], Default::default()));
    eventually(|| {
        let poll = harbor::http::runtime().unwrap().block_on(ClusterPoll::take(&client));
        let is_ordered =
            poll.leaders_views().is_some_and(|views| views.membership.joining.contains(&NodeId(4)));
        expect(is_ordered, || cluster.states())
    });
    cluster.run("cluster add --nodes 2");
    assert_eq!((members(), cluster.config().nodes.len()), (5, 5));
}

#[test]
fn an_add_does_not_wait_for_a_new_member_that_has_died() {
    let cluster = Cluster::up("--nodes 3");
    cluster.run("cluster fault kill 2");
    let operated = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    let waiting = std::thread::spawn(move || operated.await_new_members(&[NodeId(1), NodeId(2)]));
    assert!(happens_within(120, || waiting.is_finished()), "it still waits");
    waiting.join().unwrap().unwrap();
}
