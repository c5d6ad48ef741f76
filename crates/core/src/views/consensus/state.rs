//! What the nodes agree on, and the entries that change it. An entry that makes no sense changes nothing.

use super::voters::VoterChange;
use crate::types::membership::{Command, Member, Word};
use crate::types::messages::{ClusterState, Newest, Order, VoterConfig, VoterId};
use crate::types::quorum::is_first_disk;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::view::{Placement, View};
use crate::types::{Incarnation, NodeId, Value, ViewId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ClusterEntry {
    View {
        placement: Placement,
        members: Option<Vec<Member>>,
        assigner: Incarnation,
    },
    RecoveryPoint(ViewId, RecoveryPoint),
    /// Starts a change of voter ids, which `Settle` ends. With the processes that get new ones.
    ChangeVoters(VoterChange, Vec<(NodeId, Incarnation)>),
    Settle,
    /// Follows a `Settle` that changed the set of voting nodes. Whoever has this entry knows that one to be
    /// committed, and so no longer counts on the old voters.
    Proceed,
    Command(Command),
    /// These nodes have stored all that comes before, and so the newest order to add.
    Informed(Vec<NodeId>),
    /// The command that gave the operator's word for these nodes has fallen silent.
    WordLapsed(Vec<NodeId>),
}

impl ClusterEntry {
    pub fn encode(&self) -> Value {
        postcard::to_stdvec(self).expect("an entry can be encoded")[..].into()
    }
}

impl ClusterState {
    pub fn genesis(members: &[Member]) -> ClusterState {
        let mut members_before = members.to_vec();
        members_before.sort_by_key(|member| member.id);
        ClusterState { members_before, ..ClusterState::default() }
    }

    /// The membership of the last recovery point.
    pub fn members(&self) -> &[Member] {
        if self.has_recovery_point() { self.view_members() } else { &self.members_before }
    }

    pub fn view_members(&self) -> &[Member] {
        self.newest.as_ref().and_then(|newest| newest.members.as_ref()).unwrap_or(&self.members_before)
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        Member::find(self.members(), node).is_some()
    }

    /// Members past, present and future. Some come more than once.
    pub fn everybody(&self) -> impl Iterator<Item = &Member> {
        let changed = self.newest.iter().flat_map(|newest| newest.members.iter().flatten());
        self.members_before.iter().chain(changed).chain(&self.joining).chain(&self.former)
    }

    pub fn address(&self, node: NodeId) -> Option<&Member> {
        [self.view_members(), &self.joining, &self.members_before, &self.former]
            .into_iter()
            .find_map(|list| Member::find(list, node))
    }

    /// Whether the node is a member or on its way to being one.
    pub fn expects(&self, node: NodeId) -> bool {
        [self.members(), self.view_members(), &self.joining]
            .iter()
            .any(|list| Member::find(list, node).is_some())
    }

    /// Whether no process of that node, before its newest, can have stored an epoch that counts.
    pub fn is_new(&self, node: NodeId) -> bool {
        let is_placed = self.is_member(node) || Member::find(self.view_members(), node).is_some();
        is_first_disk(self.generations.newest(node).0, is_placed)
    }

    /// Once true, it stays so: such an id is never added again. Even an old log is therefore right about it.
    pub fn has_seen_off(&self, node: NodeId) -> bool {
        self.orders.contains_key(&node) && !self.expects(node)
    }

    pub fn seen_off(&self) -> impl Iterator<Item = NodeId> {
        self.orders.keys().copied().filter(|&node| !self.expects(node))
    }

    /// Every node that has ever been given this cluster's log was named in it first.
    pub fn has_heard_of(&self, node: NodeId) -> bool {
        self.orders.contains_key(&node) || self.expects(node)
    }

    /// As much of `command` as may be carried out.
    pub fn allowed_of(&self, mut command: Command) -> Command {
        if let Command::Add(members) | Command::AddVouched(members) | Command::AddVouchedBriefly(members) =
            &mut command
        {
            members.retain(|member| !self.has_seen_off(member.id));
        }
        command
    }

    pub fn next_view(&self) -> ViewId {
        ViewId(self.last_view.0.saturating_add(1))
    }

    /// The newest view's roles, unless a cold start has ended it.
    pub fn placement(&self) -> Option<&Placement> {
        self.newest.as_ref().filter(|newest| !newest.void).map(|newest| &newest.placement)
    }

    /// The same even after a cold start: a home that has run throughout still has its shards.
    pub fn last_placement(&self) -> Option<&Placement> {
        self.newest.as_ref().map(|newest| &newest.placement)
    }

    pub fn last_recovery_point(&self) -> Option<&RecoveryPoint> {
        let newest = self.newest.as_ref().and_then(|newest| newest.recovery_point.as_ref());
        newest.or(self.recovery_point_before.as_ref())
    }

    /// Whether the state has yet to be logged in the newest layout.
    pub fn awaits_upgrade(&self) -> bool {
        self.last_recovery_point().is_some_and(|point| point.history.format.has_older_log())
    }

    /// How many views have tried to recover from the same recovery point, the newest included.
    pub fn recoveries_in_a_row(&self) -> u64 {
        let both = self.recovery_point_before.as_ref().zip(self.last_placement());
        both.map_or(0, |(previous, placement)| previous.views_since(placement.id))
    }

    pub fn view(&self) -> Option<View> {
        let previous = self
            .recovery_point_before
            .as_ref()
            .map(|recovery_point| with_members(recovery_point, &self.members_before));
        Some(self.placement()?.clone().into_view(
            self.view_members().to_vec(),
            previous,
            self.feed.in_view.clone(),
        ))
    }

    pub fn has_recovery_point(&self) -> bool {
        self.newest.as_ref().is_some_and(|newest| newest.recovery_point.is_some())
    }

    /// A view that changes the membership opens only once Raft's voters have changed with it. Until then,
    /// losing a minority of the new members could lose the record of its recovery point.
    pub fn is_live(&self) -> bool {
        self.placement().is_some() && self.has_recovery_point() && self.voters_are_the_members()
    }

    pub fn voters_are_the_members(&self) -> bool {
        let voters = self.voter_config.voters.iter().map(|voter_id| voter_id.node());
        !self.resizing && voters.eq(self.members().iter().map(|member| member.id))
    }

    pub fn recovery_point(&self) -> Option<RecoveryPoint> {
        Some(with_members(self.newest.as_ref()?.recovery_point.as_ref()?, self.members()))
    }

    pub fn awaits_recovery_point(&self, view: ViewId) -> bool {
        self.placement().is_some_and(|placement| placement.id == view) && !self.has_recovery_point()
    }

    pub fn last_order(&self) -> u64 {
        self.orders.values().copied().max().unwrap_or(0)
    }

    /// Whether an order that was given after this one has already been carried out, for one of its nodes.
    pub fn overrules(&self, order: &Order) -> bool {
        let is_newer = |node: &NodeId| self.orders.get(node).is_some_and(|&last| last > order.after);
        order.command.nodes().iter().any(is_newer)
    }

    /// Whether `command` has been taken on, or asks for nothing that may be done.
    pub fn heeds(&self, command: &Command) -> bool {
        let is_added = |member: &Member| self.has_heard_of(member.id) && !self.leaving.contains(&member.id);
        let has_word = |node: NodeId| self.growth.word(node) == command.word();
        let is_removed =
            |&node: &NodeId| self.has_seen_off(node) || self.leaving.contains(&node) && has_word(node);
        match command {
            Command::Add(members) | Command::AddVouched(members) | Command::AddVouchedBriefly(members) => {
                members.iter().all(|member| {
                    is_added(member)
                        && (Member::find(&self.joining, member.id).is_none() || has_word(member.id))
                })
            }
            Command::Remove(nodes) => {
                let takes_back = nodes.iter().any(|&node| self.leaving.contains(&node) && !has_word(node));
                nodes.iter().all(is_removed) || !takes_back && !self.may_remove(nodes)
            }
            Command::RemoveVouched(nodes) | Command::RemoveVouchedBriefly(nodes) => {
                nodes.iter().all(is_removed)
            }
            Command::WriteOff(nodes) => {
                self.is_live() || self.members_among(nodes).all(|node| self.written_off.contains(&node))
            }
            Command::Confirm(stage) => *stage != self.growth.stage || self.growth.is_confirmed,
            Command::Feed(revision, policy) => !self.feed.is_next(*revision, policy),
            Command::StepDown => true,
        }
    }

    pub fn apply(&mut self, entry: ClusterEntry) {
        match entry {
            ClusterEntry::View { placement, members, assigner } => {
                self.apply_view(placement, members, assigner)
            }
            ClusterEntry::RecoveryPoint(view, recovery_point) => {
                self.apply_recovery_point(view, recovery_point)
            }
            ClusterEntry::ChangeVoters(change, joined) => {
                if let Some(voter_config) = self.voter_config.changed_by(&change) {
                    let nodes = |voter_ids: &[VoterId]| {
                        voter_ids.iter().map(|voter_id| voter_id.node()).collect::<Vec<_>>()
                    };
                    self.resizing |= nodes(&voter_config.voters) != nodes(&voter_config.outgoing);
                    self.voter_config = voter_config;
                    joined
                        .into_iter()
                        .for_each(|(node, process)| self.generations.note_joined(node, process));
                }
            }
            ClusterEntry::Settle => self.voter_config.outgoing.clear(),
            ClusterEntry::Proceed => self.resizing &= self.voter_config.is_joint(),
            ClusterEntry::Informed(nodes) => {
                nodes.iter().for_each(|node| _ = self.growth.unaware.remove(node))
            }
            ClusterEntry::WordLapsed(nodes) => {
                nodes.iter().for_each(|&node| self.growth.set_word(node, Word::NotGiven));
                self.keep_those_that_need_the_word(&nodes);
            }
            ClusterEntry::Command(command) => self.apply_command(command),
        }
    }

    fn apply_command(&mut self, command: Command) {
        let word = command.word();
        match command {
            Command::Add(members) | Command::AddVouched(members) | Command::AddVouchedBriefly(members) => {
                self.add_all(members, word)
            }
            Command::Remove(nodes) | Command::RemoveVouched(nodes) | Command::RemoveVouchedBriefly(nodes) => {
                self.remove(&nodes, word)
            }
            Command::WriteOff(nodes) => self.write_off(&nodes),
            Command::Confirm(stage) => self.confirm(stage),
            Command::Feed(revision, policy) => self.feed.take(revision, policy),
            Command::StepDown => {}
        }
    }

    fn apply_view(&mut self, placement: Placement, members: Option<Vec<Member>>, assigner: Incarnation) {
        if placement.id != self.next_view() || !placement.fits(members.as_deref().unwrap_or(self.members())) {
            return;
        }
        let (mut opened, is_cold) = (None, self.placement().is_none());
        if let Some(Newest { recovery_point: Some(recovery_point), members, .. }) = self.newest.take() {
            opened = Some(recovery_point.first_epoch);
            self.recovery_point_before = Some(recovery_point);
            if let Some(members) = members {
                let old = std::mem::replace(&mut self.members_before, members);
                self.former.extend(
                    old.into_iter().filter(|member| Member::find(&self.members_before, member.id).is_none()),
                );
                self.former.retain(|member| self.voter_config.voter_id_of(member.id).is_some());
                self.former.sort_by_key(|member| member.id);
                self.former.dedup_by_key(|member| member.id);
            }
        }
        let starts = self.feed.in_view.starts.continued(opened, is_cold, assigner.0 ^ placement.id.0);
        self.feed.begin_view(*self.lineage.cluster_id.get_or_insert(assigner), opened, starts);
        self.last_view = placement.id;
        self.newest = Some(Newest { placement, members, recovery_point: None, void: false });
    }

    /// Only the newest view takes a recovery point, and only one: a later view's recovery may already rely on
    /// that.
    fn apply_recovery_point(&mut self, view: ViewId, recovery_point: RecoveryPoint) {
        if !self.awaits_recovery_point(view) || !recovery_point.fits(self.view_members().len()) {
            return;
        }
        let newest = self.newest.as_mut().expect("a view awaits its recovery point");
        newest.recovery_point = Some(recovery_point);
        self.written_off.clear();
        let members = newest.members.as_ref().unwrap_or(&self.members_before);
        self.joining.retain(|member| Member::find(members, member.id).is_none());
        self.leaving.retain(|&node| Member::find(members, node).is_some());
        self.note_membership();
    }

    fn note_order(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let number = self.last_order().saturating_add(1);
        self.orders.extend(nodes.into_iter().map(|node| (node, number)));
    }

    fn add_all(&mut self, members: Vec<Member>, word: Word) {
        self.note_order(members.iter().map(|member| member.id));
        // No start looks at the word, so a change of that alone needs no witnesses.
        let is_joining =
            |it: &Member| Member::find(&self.joining, it.id).is_some() && !self.leaving.contains(&it.id);
        if !members.iter().all(is_joining) {
            self.await_witnesses();
        }
        members.into_iter().for_each(|member| self.add(member, word));
        self.forget_settled_orders();
    }

    fn add(&mut self, member: Member, word: Word) {
        self.leaving.remove(&member.id);
        self.growth.set_word(member.id, word);
        let stays = self.is_member(member.id) && Member::find(self.view_members(), member.id).is_some();
        if let (false, Err(at)) = (stays, self.joining.binary_search_by_key(&member.id, |m| m.id)) {
            self.joining.insert(at, member);
        }
    }

    fn remove(&mut self, nodes: &[NodeId], word: Word) {
        let nodes: BTreeSet<NodeId> = nodes.iter().copied().collect();
        if self.members().iter().all(|member| nodes.contains(&member.id) || self.leaving.contains(&member.id))
        {
            return;
        }
        self.note_order(nodes.iter().copied());
        self.await_witnesses();
        let takes_back =
            word == Word::NotGiven && !(&nodes & &self.leaving).is_disjoint(&self.growth.vouched_for);
        self.joining.retain(|member| !nodes.contains(&member.id));
        let known: Vec<NodeId> = nodes.into_iter().filter(|&node| self.expects(node)).collect();
        known.iter().for_each(|&node| self.growth.set_word(node, word));
        self.leaving.extend(&known);
        if takes_back {
            self.keep_those_that_need_the_word(&known);
        }
        self.forget_settled_orders();
    }

    fn members_among(&self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
        nodes.iter().copied().filter(|&node| self.is_member(node))
    }

    /// It holds until the next recovery point or cold start. Being numbered, a late copy of the order does not hold again.
    pub fn write_off(&mut self, nodes: &[NodeId]) {
        if !self.is_live() {
            let nodes: Vec<NodeId> = self.members_among(nodes).collect();
            self.note_order(nodes.iter().copied());
            self.written_off.extend(nodes);
        }
    }

    /// Takes back the write-offs of these members, and overrules any that are still on their way.
    pub fn count_on(&mut self, nodes: &[NodeId]) {
        let nodes: Vec<NodeId> = self.members_among(nodes).collect();
        self.written_off.retain(|node| !nodes.contains(node));
        self.note_order(nodes);
    }

    /// Starts a new Raft group with the voter ids of those who are here. The absent keep their places, and earlier
    /// write-offs end.
    pub fn refound(&mut self, voter_id_of: impl Fn(NodeId) -> Option<VoterId>) {
        let members = || self.members().iter().map(|member| member.id);
        assert!(
            2 * members().filter_map(&voter_id_of).count() > members().len(),
            "a minority founds a group"
        );
        let voter_ids = members().map(|node| voter_id_of(node).unwrap_or(VoterId::vacant(node)));
        (self.voter_config, self.resizing) = (VoterConfig::of_voters(voter_ids.collect()), false);
        self.written_off.clear();
        if let Some(newest) = &mut self.newest {
            newest.void = true;
        }
    }

    /// Whether the group lacks a member that does not count as an empty disk.
    pub fn starts_without_one(&self) -> bool {
        let is_missing =
            |&id: &VoterId| id == VoterId::vacant(id.node()) && !self.written_off.contains(&id.node());
        self.voter_config.voters.iter().any(is_missing)
    }

    pub fn is_valid(&self) -> bool {
        let sorted = |members: &[Member]| members.is_sorted_by(|a, b| a.id < b.id);
        !self.members_before.is_empty()
            && sorted(&self.members_before)
            && sorted(&self.joining)
            && self.last_placement().is_none_or(|placement| placement.fits(self.view_members()))
            && self
                .recovery_point_before
                .as_ref()
                .is_none_or(|recovery_point| recovery_point.fits(self.members_before.len()))
            && self
                .recovery_point()
                .is_none_or(|recovery_point| recovery_point.fits(recovery_point.members.len()))
    }
}

fn with_members(recovery_point: &RecoveryPoint, members: &[Member]) -> RecoveryPoint {
    let mut recovery_point = recovery_point.clone();
    recovery_point.members = members.to_vec();
    recovery_point
}
