//! The diagnosis of every state of a small cluster.

use super::{ClusterPoll, Diagnosis, NodeReport};
use crate::internal::Status;
use crate::troubles;
use crate::{Config, Format, NodeConfig, NodeId};
use harbor_core::Epoch;
use harbor_core::inspect::{LogStatus, ViewStatus};
use harbor_core::trouble::{Halt, Trouble, Wait};
use std::collections::BTreeMap;

/// Whatever has the operator give up a node's disk, or its memory.
const GIVES_UP: [&str; 6] = [
    "empty disk",
    "empty it",
    "empty the",
    "erase it",
    "`harbor cluster replace`",
    "`harbor cluster remove`",
];
const WRITE_OFF: &str = "write-off";
const KILL: &str = "kill the process";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Node {
    Sound,
    /// On its own disk, and not caught up.
    Restarted,
    /// The same on an empty disk.
    Emptied,
    Stopped,
    Paused,
    CutOff,
    DiskHangs,
}

use Node::*;

const NODES: [Node; 7] = [Sound, Restarted, Emptied, Stopped, Paused, CutOff, DiskHangs];

fn ids(nodes: &[Node], kinds: &[Node]) -> Vec<NodeId> {
    (0..).map(NodeId).zip(nodes).filter(|(_, node)| kinds.contains(node)).map(|(id, _)| id).collect()
}

fn diagnose(nodes: &[Node], is_led: bool) -> Diagnosis {
    diagnose_after(nodes, is_led, |_| {})
}

/// If the cluster `is_led`, the first node leads, and the sound ones have yet to notice any lack of a majority.
fn diagnose_after(nodes: &[Node], is_led: bool, adjust: impl Fn(&mut Status)) -> Diagnosis {
    let down = ids(nodes, &[Stopped, Paused, CutOff, DiskHangs]);
    let can_spare = 2 * (down.len() + ids(nodes, &[Emptied]).len()) < nodes.len();
    let mut poll = ClusterPoll {
        reports: BTreeMap::new(),
        silent: BTreeMap::new(),
        asked: ids(nodes, &NODES).into_iter().collect(),
        view: None,
    };
    for (id, &node) in (0..).map(NodeId).zip(nodes) {
        let is_led = is_led && node != CutOff;
        let trouble = match node {
            Stopped | Paused => {
                poll.silent
                    .insert(id, if node == Stopped { "Connection refused" } else { "no answer" }.into());
                continue;
            }
            CutOff => {
                Trouble::Waits { missing: ids(nodes, &[Sound]), why: Wait::NoMajority, can_spare: false }
            }
            _ => Trouble::Waits { missing: down.clone(), why: Wait::Restarted, can_spare },
        };
        let views = ViewStatus {
            live: is_led,
            admitted: is_led,
            leader: is_led.then_some(NodeId(0)),
            down: down.clone(),
            disk_hangs: node == DiskHangs,
            trouble: (!is_led).then_some(trouble),
            ..ViewStatus::default()
        };
        let log = LogStatus { caught_up: matches!(node, Sound | CutOff), ..LogStatus::default() };
        let mut status = Status { id, serving: is_led && node == Sound, views, log, ..Status::default() };
        adjust(&mut status);
        let report = NodeReport {
            knows_of_bad_objects: false,
            pid: 0,
            build: String::new(),
            newest_format: Format::NEWEST,
            status,
            restore_is_unfinished: None,
            serves_beside_restore: false,
            refusal: None,
            seconds: Vec::new(),
            slowest_lately: None,
            is_guest: false,
            store: None,
        };
        poll.reports.insert(id, report);
    }
    let mut config = Config::new(ids(nodes, &NODES).into_iter().map(|id| NodeConfig::new(id, "")).collect());
    config.settings.evict_after_s = Some(60.0);
    poll.status(&config).diagnosis
}

/// Every way for so many nodes to be, but for their order.
fn clusters(size: usize, kinds: &[Node]) -> Vec<Vec<Node>> {
    if size == 0 {
        return vec![Vec::new()];
    }
    let from = |first: usize| {
        let rests = clusters(size - 1, &kinds[first..]).into_iter();
        rests.map(move |rest| [vec![kinds[first]], rest].concat())
    };
    (0..kinds.len()).flat_map(from).collect()
}

#[test]
fn bug_4021_a_node_that_is_stopping_counts_as_down() {
    let diagnosis =
        diagnose_after(&[Sound; 3], true, |status| status.views.retiring = status.id == NodeId(2));
    assert_eq!(diagnosis.can_lose, 0);
    assert!(diagnosis.to_string().contains("Stopping: node 2"), "{diagnosis}");
}

#[test]
fn a_disk_is_given_up_only_if_the_others_hold_every_write() {
    for nodes in (1..=8).flat_map(|size| clusters(size, &NODES)) {
        let is_minority = |kinds: &[Node]| 2 * ids(&nodes, kinds).len() < nodes.len();
        let down = ids(&nodes, &[Stopped, Paused, CutOff, DiskHangs]);
        for is_led in [false, nodes[0] == Sound] {
            let diagnosis = diagnose(&nodes, is_led);
            let said = diagnosis.to_string();
            let is_safe = is_led && is_minority(&NODES[1..]) && !down.is_empty();
            assert_eq!(GIVES_UP.iter().any(|words| said.contains(words)), is_safe, "{nodes:?}: {said}");
            assert_eq!(diagnosis.can_empty, if is_safe { down.clone() } else { Vec::new() }, "{nodes:?}");
            let can_spare = is_minority(&NODES[2..]);
            assert!(!said.contains(WRITE_OFF) || can_spare, "{nodes:?}: {said}");
            assert!(!said.contains(KILL) || is_led && is_minority(&NODES[3..]), "{nodes:?}: {said}");
            if !is_led && nodes.contains(&CutOff) {
                assert!(said.contains("Mend the network"), "{nodes:?}: {said}");
            } else if !is_led && !down.is_empty() {
                // There is always a way forward.
                assert!(
                    said.contains(if can_spare { WRITE_OFF } else { "harbor salvage" }),
                    "{nodes:?}: {said}"
                );
            }
        }
    }
}

#[test]
fn what_one_node_says_of_itself_gives_up_no_disk() {
    let (node, nodes) = (NodeId(1), || vec![NodeId(1)]);
    let waits = [Wait::Founding, Wait::MayHaveGrown, Wait::Restarted, Wait::NoMajority];
    let waits = waits.map(|why| Trouble::Waits { missing: nodes(), why, can_spare: false });
    let others = [
        Trouble::Removed,
        Trouble::ForeignDisk,
        Trouble::HearsNobody { coordinator: node },
        Trouble::TwoClusters(nodes()),
        Trouble::Forked { members: nodes(), stranger: node },
        Trouble::Branched { leading: nodes(), witnesses: nodes() },
        Trouble::FarApart { leading: nodes(), behind: nodes() },
        Trouble::NoLog,
        Trouble::UnfinishedForcedStart,
        Trouble::DisksLost { lost: nodes(), members: 2 },
        Trouble::LaterWrites(node),
        Trouble::Gap { first: Epoch(1), last: Epoch(2) },
        Trouble::FewAnswer { answering: 1, needed: 2 },
        Trouble::Throttled,
        Trouble::NoRoom { short: vec![node], needed: 1 },
        Trouble::LowOnDisk { short: vec![node], refuses: true },
    ];
    let halts =
        [Halt::Replaced, Halt::Outgrown, Halt::OtherBranch].map(|halt| troubles::describe_halt(&halt));
    for said in waits.iter().chain(&others).map(troubles::describe).chain(halts) {
        let said = said.to_lowercase();
        assert!(GIVES_UP.iter().chain(&[WRITE_OFF, KILL]).all(|words| !said.contains(words)), "{said}");
    }
}

#[test]
fn a_foreign_disk_beside_a_cluster_that_serves_is_named() {
    let diagnosis = diagnose_after(&[Sound, Sound, CutOff], true, |status| {
        status.views.trouble = status.views.trouble.take().and(Some(Trouble::ForeignDisk));
    });
    assert!(
        diagnosis.to_string().contains("From node 2: this node's disk comes from another"),
        "{diagnosis}"
    );
}

#[test]
fn a_view_whose_majority_needs_a_hung_disk_is_in_doubt() {
    let said =
        diagnose_after(&[Sound, DiskHangs, Stopped], true, |status| status.serving = false).to_string();
    assert!(said.starts_with("In doubt") && said.contains("killing this one may stop the cluster"), "{said}");
    let five = [Sound, DiskHangs, Stopped, Stopped, Stopped];
    for diagnosis in [diagnose(&[Sound, DiskHangs, Stopped], false), diagnose(&five, true)] {
        assert!(diagnosis.summary.starts_with("Not serving"), "{diagnosis}");
    }
}

#[test]
fn a_view_that_commits_with_a_hung_disk_serves_and_can_spare_nothing() {
    let diagnosis = diagnose(&[Sound, DiskHangs, Stopped], true);
    let said = diagnosis.to_string();
    assert!(
        said.starts_with("Serving, but") && said.contains("killing this one may stop the cluster"),
        "{said}"
    );
    assert!(diagnosis.can_lose == 0 && diagnosis.can_empty.is_empty(), "{said}");
}

#[test]
fn a_node_that_has_caught_up_and_does_not_serve_is_not_said_to_mend_by_itself() {
    let said =
        diagnose_after(&[Sound; 2], true, |status| status.serving = status.id == NodeId(0)).to_string();
    assert!(said.contains("nothing may commit") && !said.contains("ends by itself"), "{said}");
}

#[test]
fn a_member_that_the_bound_keeps_from_eviction_is_named() {
    for (founder, is_kept) in [(0, false), (1, true)] {
        let said = diagnose_after(&[Sound, Stopped, Sound, Sound], true, |status| {
            let (views, members) = (&mut status.views, [0, 1, 2, 3].map(NodeId));
            views.membership.members = members.into();
            views.growth.veterans =
                views.growth.veterans.after(&[founder, 2].map(NodeId).into(), &members.into());
        });
        assert_eq!(said.to_string().contains("Will not be evicted, node 1"), is_kept, "{said}");
    }
}
