//! Adding members, and replacing one.

use super::membership::{PATIENCE, has_joined, is_at_rest, is_joining, is_member, is_removed};
use super::{CONFIG_FILE, Cluster};
use crate::monitor::{ClusterPoll, ClusterStatus, NodeReport, State, refusal_to_grow, refusal_to_remove};
use crate::words;
use anyhow::{Result, bail, ensure};
use harbor::NodeId;
use harbor::internal::Command;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// More joiners than this come in one change, which pauses commits: each step would log all the data once more.
const MOST_IN_STEPS: usize = 8;

/// How nodes are to join.
#[derive(Clone, Copy, Default)]
pub struct Addition {
    /// A site and a rack. By default, wherever there are fewest.
    pub place: Option<(u16, u16)>,
    /// The operator's word that no copy of a disk from before they have joined will ever be started.
    pub old_copies_destroyed: bool,
    /// A member that is to be removed afterwards. If the joiners cannot come beside it, it leaves as they join.
    pub replaces: Option<NodeId>,
}

impl Cluster {
    /// Adds a node on each of `hosts`, which the operator starts.
    pub fn add(&mut self, hosts: &[String], how: Addition) -> Result<Vec<NodeId>> {
        let Some(hosts) = self.hosts_to_add(hosts, how)? else { return Ok(Vec::new()) };
        let fresh = self.nodes_on(&hosts, self.unused_ids(|_| false)?)?;
        let joiners = self.list_joiners(fresh, how)?;
        Cluster::ask_operator_to_start(&joiners);
        let polled = self.with_http_ports(&joiners);
        self.wait_for(&polled, |_| true, Cluster::CHANGE_TIMEOUT, |_| Ok(()))?;
        self.admit_joiners(&joiners, how)?;
        self.await_new_members(&polled)?;
        Ok(joiners)
    }

    /// Waits until they are ready. One that has failed since it joined is given up, since the change is over.
    pub fn await_new_members(&self, nodes: &[NodeId]) -> Result<()> {
        let start = Instant::now();
        self.wait_for(nodes, NodeReport::is_ready, Cluster::CHANGE_TIMEOUT, |awaited| {
            if start.elapsed() >= PATIENCE {
                let status = self.status();
                for id in awaited.extract_if(.., |id| is_down(&status, *id) || !is_member(&status, *id)) {
                    eprintln!("Node {id} has joined, but has failed since. `harbor status` says what to do.");
                }
            }
            Ok(())
        })
    }

    /// The others are embedded in programs, and only the members can say how they do.
    pub fn with_http_ports(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let has_port = |id: &NodeId| self.config().node(*id).is_ok_and(|node| node.metrics.is_some());
        nodes.iter().copied().filter(has_port).collect()
    }

    pub fn ask_operator_to_start(joiners: &[NodeId]) {
        eprintln!("Copy {CONFIG_FILE} to every host that is a member already. None needs a restart.");
        eprintln!("Then copy it, and its own files from tls/, to each new host, and start it there.");
        eprintln!(
            "Waiting for {} (it is safe to stop here, and run `harbor cluster add` later).",
            words::nodes(joiners.to_vec())
        );
    }

    /// Refuses an order that the cluster would not carry out. With no leader to ask, that shows only once it is given.
    pub(super) fn check_growth(&self, joiners: &[NodeId], how: Addition) -> Result<()> {
        let start = Instant::now();
        loop {
            let poll = self.block_on(ClusterPoll::take(&self.client));
            let (status, Some(views)) = (poll.status(self.config()), poll.leaders_views()) else {
                return Ok(());
            };
            let mut views = views.clone();
            views.membership.leaving.extend(how.replaces);
            let refusal = refusal_to_grow(&views, &member_ids(&status), joiners)
                .or_else(|| refusal_once_joined(&poll, &status, joiners, how.replaces?));
            if let Some(refusal) = refusal.filter(|_| !how.old_copies_destroyed) {
                bail!(
                    "nothing was added: {refusal}. Then run the command again, with --old-copies-destroyed"
                );
            }
            let staying = status
                .nodes
                .iter()
                .filter(|node| node.member && !views.membership.leaving.contains(&node.id));
            let down = Vec::from_iter(staying.filter(|node| node.state == State::Down).map(|node| node.id));
            let is_ordered = |id: &NodeId| is_member(&status, *id) || views.membership.joining.contains(id);
            let is_stored =
                joiners.iter().all(is_ordered) && !down.iter().any(|id| views.growth.unaware.contains(id));
            if down.is_empty() || is_stored {
                return Ok(());
            }
            ensure!(
                start.elapsed() < PATIENCE,
                "nothing was added: every member must store the order, and not all are up. First bring back or remove \
                 {}.\n{}",
                words::nodes(down),
                status.diagnosis
            );
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Makes members of these joiners of the file. They must be running. All stay marked as joiners there until it ends,
    /// so that a command that is repeated after an interruption counts those that have joined.
    pub fn admit_joiners(&mut self, joiners: &[NodeId], how: Addition) -> Result<()> {
        let mut added = Vec::new();
        let outcome = self.admit_in_steps(joiners, how, &mut added);
        // Another command may have listed more joiners meanwhile.
        self.edit_file(|config| {
            config.nodes.iter_mut().for_each(|node| node.joiner &= !added.contains(&node.id));
            Ok(())
        })?;
        match outcome {
            Err(error) if !added.is_empty() => {
                bail!("{error:#}\nSo far it has added {}.", words::nodes(added))
            }
            outcome => outcome,
        }
    }

    fn admit_in_steps(&self, mut joiners: &[NodeId], how: Addition, added: &mut Vec<NodeId>) -> Result<()> {
        if joiners.len() > MOST_IN_STEPS || how.replaces.is_some() {
            return self.admit_together(joiners, how, added);
        }
        while !joiners.is_empty() {
            let members = member_ids(&self.status());
            let joined = joiners.iter().take_while(|id| members.contains(id)).count();
            // An even cluster's log has a disk to spare, so it can take two with no rewrite.
            let most = if joined > 0 { joined } else { 2 - members.len() % 2 };
            let (now, later) = joiners.split_at(most.min(joiners.len()));
            self.admit_together(now, how, added)?;
            joiners = later;
        }
        Ok(())
    }

    /// Gives an order to add until it is `done`. It fails if a member that has yet to store it stays down, or if
    /// the bound on growth has come to forbid it.
    fn repeat_while_all_are_up(
        &self,
        command: &Command,
        how: Addition,
        done: impl Fn(&ClusterPoll, &ClusterStatus) -> bool,
    ) -> Result<ClusterPoll> {
        let awaited = |poll: &ClusterPoll, status: &ClusterStatus| {
            let views = poll.leaders_views().filter(|views| !views.membership.joining.is_empty())?;
            let stays = |id: &NodeId| Some(*id) != how.replaces && !views.membership.leaving.contains(id);
            let unaware = views.growth.unaware.iter().copied().filter(stays);
            let down = Vec::from_iter(unaware.filter(|&id| is_member(status, id) && is_down(status, id)));
            (!down.is_empty()).then(|| format!("every member must store the order, and not all are up. Bring back or remove {}, and then run the \
                     command again", words::nodes(down)))
        };
        let forbidden = |poll: &ClusterPoll, status: &ClusterStatus| {
            let views =
                poll.leaders_views().filter(|_| !how.old_copies_destroyed && how.replaces.is_none())?;
            let joining = Vec::from_iter(views.membership.joining.iter().copied());
            let refusal =
                refusal_to_grow(views, &member_ids(status), &joining).filter(|_| !joining.is_empty())?;
            Some(format!("{refusal}. Then run the command again, with --old-copies-destroyed"))
        };
        let obstacle = |poll: &ClusterPoll, status: &ClusterStatus| {
            awaited(poll, status).or_else(|| forbidden(poll, status))
        };
        let since = Cell::new(None::<Instant>);
        let poll = self.repeat_until(command, |poll, status| {
            since.set(obstacle(poll, status).map(|_| since.get().unwrap_or_else(Instant::now)));
            done(poll, status) || since.get().is_some_and(|since| since.elapsed() >= PATIENCE)
        })?;
        let status = poll.status(self.config());
        match obstacle(&poll, &status).filter(|_| !done(&poll, &status)) {
            Some(obstacle) => bail!("not added yet: {obstacle}.\n{}", status.diagnosis),
            None => Ok(poll),
        }
    }

    fn admit_together(&self, joiners: &[NodeId], how: Addition, added: &mut Vec<NodeId>) -> Result<()> {
        let listed =
            self.joiners().filter(|node| joiners.contains(&node.id)).map(|node| node.member()).collect();
        let command =
            if how.old_copies_destroyed { Command::AddVouchedBriefly(listed) } else { Command::Add(listed) };
        let is_done = |poll: &ClusterPoll, status: &ClusterStatus| {
            joiners.iter().all(|&id| is_member(status, id) && has_joined(poll, id) || is_removed(poll, id))
        };
        if let Some(old) = how.replaces {
            let poll = self.repeat_while_all_are_up(&command, how, |poll, status| {
                is_done(poll, status) || is_in_the_way(poll, status, old, joiners)
            })?;
            if !is_done(&poll, &poll.status(self.config())) {
                self.end_membership(&[old], how.old_copies_destroyed)?;
            }
        }
        let poll = self.repeat_while_all_are_up(&command, how, |poll, status| {
            is_done(poll, status) && is_at_rest(poll, status)
        })?;
        let (removed, joined): (Vec<NodeId>, Vec<NodeId>) =
            joiners.iter().partition(|&&id| is_removed(&poll, id));
        added.extend(joined);
        ensure!(
            removed.is_empty(),
            "the cluster has removed {}, and never uses an id again. Run `harbor cluster remove` to mend the file, \
             and add the machine afresh",
            words::nodes(removed)
        );
        if how.old_copies_destroyed { self.confirm_word() } else { Ok(()) }
    }
}

/// Whether the joiners are ready, and wait only for `old` to go. Both then happen in one change, so that the cluster is
/// never smaller than it was.
fn is_in_the_way(poll: &ClusterPoll, status: &ClusterStatus, old: NodeId, joiners: &[NodeId]) -> bool {
    let Some(views) = poll.leaders_views() else { return false };
    let is_ready = |id: &NodeId| {
        is_joining(poll, *id) && poll.reports.get(id).is_some_and(|report| report.status.views.admitted)
    };
    joiners.iter().all(is_ready)
        && views.growth.unaware.iter().all(|&id| id == old)
        && (is_down(status, old) || refusal_to_grow(views, &member_ids(status), joiners).is_some())
}

/// Why `old` could not leave, if the joiners come first.
fn refusal_once_joined(
    poll: &ClusterPoll,
    status: &ClusterStatus,
    joiners: &[NodeId],
    old: NodeId,
) -> Option<String> {
    let (mut views, members) = (poll.leaders_views()?.clone(), BTreeSet::from_iter(member_ids(status)));
    let grown = members.iter().chain(joiners).copied().collect();
    if is_down(status, old) || !views.growth.allows(&members, &grown) {
        return None;
    }
    views.growth.veterans = views.growth.veterans.after(&members, &grown);
    refusal_to_remove(&views, &Vec::from_iter(grown), &[old])
}

fn is_down(status: &ClusterStatus, id: NodeId) -> bool {
    status.nodes.iter().any(|node| node.id == id && node.state == State::Down)
}

fn member_ids(status: &ClusterStatus) -> Vec<NodeId> {
    status.nodes.iter().filter(|node| node.member).map(|node| node.id).collect()
}
