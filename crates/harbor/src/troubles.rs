//! The words for what the protocol reports.
//!
//! One node cannot tell whether the cluster can do without a disk. So nothing here has anybody erase one: that is left to
//! `http/monitor/disks.rs`, which sees them all. A write-off erases nothing, and the protocol counts it.

use crate::words::{count, nodes};
use harbor_core::trouble::{Halt, Trouble, Wait};
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    pub what: String,
    pub advice: Option<String>,
}

/// For a disk that its node cannot use.
pub(crate) const KEEP_THE_DISK: &str =
    "Keep the directory: `harbor status` says whether the cluster can do without it";
pub(crate) const SALVAGE: &str = "If those disks are gone for good, stop no node that still runs: first run \
                                  `harbor save-tables`, and then `harbor salvage`, as in the runbook";

/// For a node that has written to a store, and does not find that there. `store` is the one that it was started with.
pub(crate) fn describe_lack_of_store(store: Option<&Path>) -> String {
    match store {
        Some(store) => format!(
            "the store {} lacks this node's log, so this disk counts as lost until it has caught up, or the store is put back",
            store.display()
        ),
        None => "this node was started without the store that holds its log, so its disk counts as lost until it has \
                 caught up, or its `store` is named again"
            .into(),
    }
}

/// What is wrong and what to do, in one line.
pub(crate) fn describe(trouble: &Trouble) -> String {
    match explain(trouble, true) {
        Problem { what, advice: None } => what,
        Problem { what, advice: Some(advice) } => format!("{what}. {}", advice.trim_end_matches('.')),
    }
}

/// `may_write_off` is false if the caller knows of more lost disks than the reporting node may.
pub(crate) fn explain(trouble: &Trouble, may_write_off: bool) -> Problem {
    let bring_back =
        || format!("Bring back the disks that the nodes last ran on, with any stores. {SALVAGE}.");
    let (what, advice): (String, String) = match trouble {
        Trouble::Removed => (
            "this node is not a member of the cluster: it was removed".into(),
            "Stop it. Its machine may be added again, as a new node.".into(),
        ),
        Trouble::ForeignDisk => (
            "this node's disk comes from another cluster than the leader's, or from the other side of an older \
             release's forced start".into(),
            "Check `data_dir`, and the cluster file. Keep the directory: `harbor salvage` can make a backup of that \
             side's disks.".into(),
        ),
        Trouble::HearsNobody { coordinator } => (
            format!("this node hears neither a leader nor node {coordinator}, which would restart the cluster"),
            "Check the network, and that a majority of members is up. A new node must first be added.".into(),
        ),
        Trouble::Waits { missing, why, can_spare } => {
            return explain_wait(&nodes(missing.clone()), *why, *can_spare && may_write_off);
        }
        Trouble::TwoClusters(foreign) => (
            format!(
                "the members' disks come from two different clusters, or from two sides of an older release's forced \
                 start ({} against the rest)",
                nodes(foreign.clone())
            ),
            "Check each node's `data_dir`, and put the right disks back. Keep all of them: with every node stopped, \
             `harbor salvage` makes a backup of either side. Or stop the side that you do not want, and see \
             `harbor status`.".into(),
        ),
        Trouble::UnfinishedForcedStart => (
            "refusing to serve: an older release was in the middle of a forced start on these disks".into(),
            "Stop every node, and make a backup of the disks with `harbor salvage`, to restore into a new cluster.".into(),
        ),
        Trouble::Forked { members, stranger } => (
            format!(
                "refusing to serve: the log of {} has never heard of node {stranger}, so old disks have run apart \
                 from the cluster",
                nodes(members.clone())
            ),
            "Stop the nodes that have that log, keep their directories, and give every node the newest cluster file."
                .into(),
        ),
        Trouble::FarApart { leading, behind } => (
            format!(
                "refusing to serve: the disks of {} are a majority, and over 32 views behind the log of {}. Either \
                 they are old copies, or that log is of a history that was given up",
                nodes(behind.clone()),
                nodes(leading.clone())
            ),
            "Stop every node, and keep all directories. Give each node that runs on a copy its own directory back. \
             Failing that: if the majority is right, give the other nodes new directories, and if not, salvage from theirs."
                .into(),
        ),
        Trouble::Branched { leading, witnesses } => (
            format!(
                "refusing to serve: the disks have two histories, so some are copies that were started apart. The log \
                 of {} lacks writes that were stored by {}",
                nodes(leading.clone()),
                nodes(witnesses.clone())
            ),
            "Stop every node, and keep all directories. Give each node that runs on a copy its own directory back, or, \
             if those nodes are a minority, a new one. To go back to a lone node's copy on purpose, see the runbook."
                .into(),
        ),
        Trouble::NoLog => (
            "refusing to serve: no disk here has the cluster's log".into(),
            "If the cluster has ever run, bring back its other nodes or its disks, and check that the cluster file is \
             the newest. If it is new, stop each node, and run `harbor found` for it."
                .into(),
        ),
        Trouble::DisksLost { lost, members } => (
            format!(
                "refusing to serve: {} of {members} disks are empty, damaged or written off ({}), so acknowledged \
                 writes may be gone",
                lost.len(),
                nodes(lost.clone())
            ),
            bring_back(),
        ),
        Trouble::LaterWrites(node) => (
            format!(
                "node {node} holds writes from a later view than the cluster remembers, so too many disks are gone \
                 or old"
            ),
            bring_back(),
        ),
        Trouble::Gap { first, last } => (
            format!(
                "too many disks are gone or damaged: epochs {} to {} of the log cannot be rebuilt",
                first.0, last.0
            ),
            bring_back(),
        ),
        Trouble::FewAnswer { answering, needed } => (
            format!("{needed} members must store each write, and it hears from {}", count(*answering, "member")),
            "Start the others.".into(),
        ),
        Trouble::Throttled => (
            "every member stores every write, as it must with a bare majority or with `max_k = 1`, so writes are \
             throttled"
                .into(),
            "Start any missing members, or raise that setting.".into(),
        ),
        Trouble::NoRoom { short, needed } => (
            format!(
                "a change of members or format has been put off: it logs all data afresh, and {} had less than \
                 the {} MiB of free disk space that this takes",
                nodes(short.clone()),
                needed.div_ceil(1 << 20)
            ),
            "Make room there, but delete nothing in a data directory.".into(),
        ),
        Trouble::LowOnDisk { short, refuses } => (
            format!(
                "disk space is running out on {}, {}",
                nodes(short.clone()),
                if *refuses { "so writes are refused" } else { "and a node whose disk fills counts as down" }
            ),
            "Delete keys, or make room there, but delete nothing in a data directory.".into(),
        ),
        Trouble::AwaitsAdmission { leader } => {
            return remark(format!("waiting for the leader, node {leader}, to admit this node"));
        }
        Trouble::Rebuilding { shard, shards } => {
            return remark(format!(
                "shard {shard} of {shards} is being rebuilt from the log; transactions that need its objects wait"
            ));
        }
        Trouble::DiskHangs => return remark("this node hears no leader, and its disk does not answer"),
        Trouble::Electing => return remark("the cluster is choosing a leader"),
        Trouble::AwaitsView => return remark("waiting for the leader to assign a view"),
        Trouble::Recovering => return remark("the newest view has not finished its recovery"),
    };
    Problem { what, advice: Some(advice) }
}

fn remark(what: impl Into<String>) -> Problem {
    Problem { what: what.into(), advice: None }
}

fn explain_wait(missing: &str, why: Wait, can_spare: bool) -> Problem {
    let (what, first) = match why {
        Wait::Founding => ("a new cluster waits for all of its first members", "Start"),
        Wait::MayHaveGrown => ("the cluster may have grown since these disks were written", "Start"),
        Wait::Restarted => (
            "too many nodes have restarted and cannot vouch for their disks, so the cluster waits for more",
            "Start",
        ),
        Wait::NoMajority => ("no majority is within reach", "Mend the network, or start"),
    };
    let otherwise = match (why, can_spare) {
        (Wait::Founding, _) => "",
        (_, false) => " Each needs the disk that it last ran on, if it has ever run.",
        (Wait::MayHaveGrown, true) => " Those that never joined and never will: `harbor cluster write-off`.",
        (_, true) => {
            " Those that cannot be started: `harbor cluster write-off`, unless a disk is an older copy."
        }
    };
    Problem { what: what.into(), advice: Some(format!("{first} {missing}.{otherwise}")) }
}

/// Why a node has stopped itself, and what to do.
pub(crate) fn describe_halt(halt: &Halt) -> String {
    match halt {
        Halt::Replaced => {
            "another process has run as this node since this one was admitted, so what this one \
                           remembers is out of date; if the other is gone for good, start this one again"
                .into()
        }
        Halt::Outgrown => format!(
            "this node has run on a disk from before the cluster grew, apart from the rest; what it did since then \
             does not count, and it cannot rejoin on this disk. Give it the newest cluster file. {KEEP_THE_DISK}"
        ),
        Halt::OtherBranch => format!(
            "this disk has another history than the running cluster: one of the two is a copy that was started apart. \
             It cannot join on this disk. {KEEP_THE_DISK}"
        ),
        Halt::DiskFailed(error) => format!("the disk failed: {error}"),
        Halt::Unusable(why) => why.clone(),
    }
}
