//! Changing who the members are.

use crate::support::{Bank, Cluster, TIMEOUT, eventually, expect};
use harbor::NodeId;
use harbor::internal::Command;
use harbor_admin::cluster::Addition;
use harbor_admin::cluster::addresses::on_free_ports;
use harbor_admin::monitor::{ClusterPoll, NodeReport};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

fn ids(cluster: &Cluster) -> Vec<u64> {
    cluster.nodes().iter().map(|node| node["id"].as_u64().unwrap()).collect()
}

#[test]
fn a_cluster_grows_from_1_to_3_to_50_and_shrinks_again_under_load() {
    let cluster = Cluster::up("--nodes 1");
    let mut bank = Bank::open(&cluster, [0]);
    for (added, size) in [(2, 3), (47, 50)] {
        cluster.run(&format!("cluster add --nodes {added} --old-copies-destroyed"));
        assert_eq!(ids(&cluster), Vec::from_iter(0..size));
        bank.wait_for_progress();
    }
    let leavers = Vec::from_iter((1..48).map(|id| id.to_string()));
    cluster.run(&format!("cluster remove --node {}", leavers.join(",")));
    assert_eq!(ids(&cluster), [0, 48, 49]);
    bank.wait_for_progress();
    cluster.wait_until_healthy();

    // The joiners alone must now hold all that the first node ever did.
    cluster.run("cluster fault wipe nodes:0-1");
    bank.close_and_audit(&cluster, 49);
}

#[test]
fn the_first_node_of_a_grown_cluster_does_not_serve_alone_from_an_empty_or_old_disk() {
    let cluster = Cluster::up("--nodes 1");
    cluster.run("cluster add --nodes 2 --old-copies-destroyed");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    for fault in ["wipe", "rewind"] {
        cluster.run(&format!("cluster fault {fault} nodes:0-1"));
        cluster.run("cluster start --node 0");
        let berth: Option<String> = eventually(|| cluster.redis(0, "GET berth:1"));
        assert_eq!(berth.as_deref(), Some("Aurora"), "after a {fault}");
        cluster.wait_until_healthy();
    }
}

#[test]
fn a_dead_node_is_replaced_in_its_own_rack() {
    let cluster = Cluster::up("--nodes 3 --sites 3");
    let mut bank = Bank::open(&cluster, [0, 2]);
    cluster.run("cluster fault wipe nodes:1-2");
    cluster.refuses("cluster remove --node 2", "too few to serve");
    cluster.refuses("cluster remove --node 9", "no node 9");

    cluster.run("cluster replace --node 1");
    assert_eq!(ids(&cluster), [0, 2, 3]);
    assert_eq!(cluster.nodes()[2]["site"], 1);
    cluster.wait_until_healthy();
    bank.close_and_audit(&cluster, 3);
}

#[test]
fn a_cold_start_without_a_member_waits_for_the_operators_informed_word() {
    let cluster = Cluster::up("--nodes 3");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    cluster.run("cluster start --node 0");
    cluster.run("cluster start --node 1");

    assert_eq!(cluster.redis::<String>(0, "GET berth:1").unwrap_err().code(), Some("TRYAGAIN"));
    assert!(cluster.run("status").contains("harbor cluster write-off"));

    cluster.run("cluster write-off --node 2");
    assert_eq!(eventually(|| cluster.redis::<String>(1, "GET berth:1")), "Aurora");
}

#[test]
fn a_cold_start_goes_on_without_a_minority_that_is_written_off() {
    let cluster = Cluster::up("--nodes 5");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    (2..5).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));

    cluster.refuses("cluster write-off --node 0,1,2", "3 of 5 members are no minority");
    cluster.run("cluster write-off --node 0,1");
    assert_eq!(eventually(|| cluster.redis::<String>(3, "GET berth:1")), "Aurora");

    (0..2).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    cluster.wait_until_healthy();
}

#[test]
fn evicted_nodes_are_not_counted_in_a_cold_start() {
    let cluster = Cluster::up("--nodes 5");
    let admin = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    admin.end_membership(&[NodeId(3), NodeId(4)], false).unwrap();
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
    cluster.run("cluster fault kill nodes:0-5");
    (0..2).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    wait_until_leaderless(&cluster, &[0, 1]);

    assert_eq!(ids(&cluster), [0, 1, 2]);
    cluster.run("cluster write-off --node 2,3,4");
    assert_eq!(eventually(|| cluster.redis::<String>(1, "GET berth:1")), "Aurora");
}

#[test]
fn an_order_to_start_is_not_left_with_a_node_that_is_no_member() {
    let cluster = Cluster::up("--nodes 4");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    // Its disk and the file still call it a member.
    cluster.run("cluster fault kill nodes:3-4");
    harbor_admin::cluster::Cluster::open(&cluster.dir())
        .unwrap()
        .end_membership(&[NodeId(3)], false)
        .unwrap();
    cluster.run("cluster down");
    (1..4).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));

    cluster.run("cluster write-off --node 0");
    assert_eq!(eventually(|| cluster.redis::<String>(1, "GET berth:1")), "Aurora");
}

#[test]
fn a_node_is_a_member_until_its_removal_has_ended() {
    let cluster = Cluster::up("--nodes 3");
    let admin = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    let poll = || {
        eventually(|| {
            let poll = admin.block_on(ClusterPoll::take(admin.client()));
            poll.view_is_live(&poll.status(admin.config()).nodes).then_some(poll).ok_or("no view serves")
        })
    };
    let describe = |poll: &ClusterPoll| {
        let status = poll.status(admin.config());
        (status.nodes.iter().filter(|node| node.member).count(), status.diagnosis.to_string())
    };
    let before = poll();
    admin.end_membership(&[NodeId(1)], false).unwrap();
    let mut after = poll();
    let (members, said) = describe(&after);
    assert!(members == 2 && said.contains("evicted or removed: node 1"), "{said}");

    // As when the view has been entered, and has no recovery point.
    let mut view = after.view.clone().unwrap();
    view.previous.as_mut().unwrap().members = before.view.unwrap().members;
    let (members, said) = describe(&ClusterPoll { view: Some(view), ..before });
    assert!(
        members == 3 && said.contains("does not serve yet: node 1") && !said.contains("evicted"),
        "{said}"
    );

    // As when it has one, but node 1 is still among Raft's voters. A cold start would wait for it.
    after.reports.values_mut().for_each(|report| report.status.views.live = false);
    let (members, said) = describe(&after);
    assert!(
        members == 2 && said.contains("does not serve yet: node 1") && !said.contains("evicted"),
        "{said}"
    );
    assert!(cluster.run("cluster write-off --node 1").contains("has removed node 1"));
}

/// As when a `remove` is under way, or was interrupted.
#[test]
fn up_does_not_wait_for_a_removed_node_that_is_still_in_the_file() {
    let cluster = Cluster::up("--nodes 3");
    harbor_admin::cluster::Cluster::open(&cluster.dir())
        .unwrap()
        .end_membership(&[NodeId(0)], false)
        .unwrap();
    for _ in ["while it runs", "once it is down"] {
        let said = cluster.run("cluster up");
        assert!(said.contains("Serving: 2 nodes") && said.contains("has removed node 0"), "{said}");
        assert!(said.contains(&cluster.resp_address(1)), "{said}");
        cluster.run("cluster down");
    }
}

/// A removed node says that it serves until its lease ends. Here its last report is played back.
#[test]
fn up_does_not_count_a_node_that_has_not_heard_of_its_removal() {
    let cluster = Cluster::up("--nodes 3");
    let local = harbor_bench::launcher::LocalCluster::open(&cluster.dir()).unwrap();
    let report = eventually(|| {
        let report = cluster.http(0, "GET /api/node", None).1;
        expect(serde_json::from_str::<NodeReport>(&report).unwrap().is_ready(), || report.clone())?;
        Ok::<_, String>(report)
    });
    local.end_membership(&[NodeId(0)], false).unwrap();
    local.kill(&[NodeId(0)]).unwrap();
    let port = TcpListener::bind(cluster.http_address(0)).unwrap();
    std::thread::spawn(move || {
        for mut caller in port.incoming().flatten() {
            BufReader::new(&caller).lines().map_while(Result::ok).find(String::is_empty);
            let head =
                format!("Harbor-Format: {}\r\nContent-Length: {}", harbor::Format::NEWEST, report.len());
            _ = write!(caller, "HTTP/1.0 200 OK\r\n{head}\r\n\r\n{report}");
        }
    });
    assert_eq!(local.wait_until_serving(TIMEOUT, |_| {}).unwrap(), [NodeId(0)]);
}

#[test]
fn adds_that_overlap_do_not_fail_each_other() {
    let cluster = Cluster::up("--nodes 3");
    let add =
        |flags| cluster.command(&format!("cluster add --old-copies-destroyed{flags}")).output().unwrap();
    for round in 1..=4 {
        let outputs = std::thread::scope(|scope| {
            let first = scope.spawn(|| add(" --nodes 2"));
            while cluster.config().nodes.len() < 3 + 2 * round && !first.is_finished() {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            let others = Vec::from_iter((0..5).map(|_| scope.spawn(|| add(""))));
            Vec::from_iter(others.into_iter().chain([first]).map(|command| command.join().unwrap()))
        });
        for output in outputs {
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || said.contains("no node is waiting to join"), "{said}");
        }
    }
}

/// An `add` ends by saving the new disks.
#[test]
fn a_disk_that_is_wiped_meanwhile_is_saved_all_the_same() {
    let cluster = Cluster::up("--nodes 3");
    let (local, node) = (harbor_bench::launcher::LocalCluster::open(&cluster.dir()).unwrap(), [NodeId(2)]);
    local.wipe(&node).unwrap();
    local.save_disks(&node).unwrap();
    std::thread::scope(|scope| {
        let saving = local.lock().unwrap();
        let wipe = scope.spawn(|| local.wipe(&node));
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!wipe.is_finished(), "a disk is erased while another command copies it");
        drop(saving);
        wipe.join().unwrap().unwrap();
    });
}

/// Until a poll has these nodes' reports, and none of them has a leader or serves.
fn wait_until_leaderless(cluster: &Cluster, nodes: &[u16]) {
    let admin = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    eventually(|| {
        let reports = admin.block_on(ClusterPoll::take(admin.client())).reports;
        let waits = |&id| {
            let status = reports.get(&NodeId(id)).map(|report| &report.status);
            status.is_some_and(|status| status.views.leader.is_none() && !status.serving)
        };
        nodes.iter().all(waits).then_some(()).ok_or("a node is silent, or has a leader")
    })
}

#[test]
fn a_view_from_before_the_cluster_grew_is_not_believed() {
    let cluster = Cluster::up("--nodes 3");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    // Node 0 stores the order, as every member must, and is cut off before anybody joins.
    let mut admin = harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap();
    let fresh = on_free_ports(&cluster.dir(), &Vec::from_iter((3..7).map(NodeId))).unwrap();
    let order = Command::AddVouched(fresh.iter().map(|node| node.member()).collect());
    admin.list_joiners(fresh, Addition { old_copies_destroyed: true, ..Addition::default() }).unwrap();
    eventually(|| {
        let body = serde_json::to_vec(&order).unwrap().into();
        admin.block_on(admin.client().post(NodeId(1), "/api/command", body, TIMEOUT)).unwrap();
        let poll = admin.block_on(ClusterPoll::take(admin.client()));
        let views = poll.leaders_views().filter(|views| views.membership.joining.len() == 4);
        expect(views.is_some_and(|views| views.growth.unaware.is_empty()), || {
            "not all have stored the order".into()
        })
    });
    cluster.run("cluster fault isolate nodes:0-1");
    cluster.run("cluster add --old-copies-destroyed");
    eventually(|| cluster.redis::<()>(3, "SET berth:1 Borealis"));
    cluster.run("cluster fault kill nodes:1-7");
    (3..7).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    wait_until_leaderless(&cluster, &[0, 3, 4, 5, 6]);

    let said = cluster.run("status");
    assert!(!said.contains("evicted or removed"), "{said}");
    cluster.run("cluster write-off --node 0,1,2");
    assert_eq!(eventually(|| cluster.redis::<String>(3, "GET berth:1")), "Borealis");
}

#[test]
fn a_write_off_goes_to_a_node_that_hears_the_others() {
    let cluster = Cluster::up("--nodes 9");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster down");
    (1..9).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    wait_until_leaderless(&cluster, &Vec::from_iter(1..9));
    cluster.run("cluster fault isolate nodes:6-9");

    cluster.run("cluster write-off --node 0,6,7,8");
    assert_eq!(eventually(|| cluster.redis::<String>(1, "GET berth:1")), "Aurora");
}

#[test]
fn a_node_that_was_removed_while_it_was_cut_off_has_no_say_in_a_start() {
    let cluster = Cluster::up("--nodes 4");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster fault isolate nodes:3-4");
    harbor_admin::cluster::Cluster::open(&cluster.dir())
        .unwrap()
        .end_membership(&[NodeId(3)], false)
        .unwrap();
    cluster.run("cluster fault kill nodes:0-3");
    (1..3).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    wait_until_leaderless(&cluster, &[1, 2, 3]);
    cluster.run("cluster write-off --node 0");
    assert_eq!(eventually(|| cluster.redis::<String>(1, "GET berth:1")), "Aurora");
}
