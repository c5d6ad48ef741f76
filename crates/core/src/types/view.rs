//! A view: who the members are, and who plays which role.

use super::feed::Feed;
use super::ids::{Incarnation, NodeId, ObjectId, ViewId};
use super::membership::Member;
use super::quorum;
use super::rare::Rare;
use super::recovery_point::{RecoveryPoint, ViewTag};
use super::shards::{SPREAD_SHARDS, is_large, room_if_spread};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Immutable once assigned. Role holders are fixed incarnations: if one that it [needs](View::needs) restarts, the view is over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub id: ViewId,
    /// Sorted by id. The new membership, if this view changes it; `previous` then has the old.
    pub members: Vec<Member>,
    /// In tree order: site by site, rack by rack. Every member is in exactly one, up or not.
    pub cells: Vec<Cell>,
    /// Who holds the sites' vertices of the directory: one for each site that has a cell. If sites are near each
    /// other, and some have several cells, there are none, and hubs speak straight to the root.
    pub sites: Vec<NodeId>,
    pub root: NodeId,
    /// Their number follows the size of the cluster, loosely, until the data is large. Every home is a hub; a hub may be home to several.
    pub shards: Vec<Shard>,
    /// The incarnation of every role holder.
    pub holders: BTreeMap<NodeId, Incarnation>,
    /// Any `k` fragments rebuild a block of this view.
    pub k: usize,
    /// The recovery point of the last view that went live. `None` only in a cluster that has never served.
    pub previous: Option<RecoveryPoint>,
    /// Members whose disks this view's recovery counts as lost, on the operator's word, unless they report.
    pub written_off: BTreeSet<NodeId>,
    pub reason: Reason,
    pub feed: Feed,
}

/// Why a view was assigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The cluster was founded, or too many of its nodes had restarted.
    ColdStart,
    /// A role holder fell silent, or restarted.
    HolderLost,
    /// Fewer members than a write quorum answered, or answered quickly.
    TooFewForK,
    /// Role holders lost touch with each other, or the log stood still.
    Complaints,
    Membership,
    /// The operator wrote members off.
    WriteOff,
    /// After a time without failures: for a larger k, a cell that is back, or shards spread more evenly.
    Improvement,
    /// A role holder's links, processor or disk were much slower than its peers'.
    HolderSlow,
    /// Whatever but a restore ended the last view, this one is assigned around links that were found dead.
    DeadLinks,
    /// A restore has begun, and no node may serve until it knows.
    Restore,
    /// The operator has changed what the feed watches or keeps.
    Feed,
    /// A role holder is about to stop.
    HolderStops,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    pub hub: NodeId,
    /// Counts the sites that have a cell. An index into [`View::sites`], unless that is empty.
    pub site: usize,
    /// Sorted by id, the hub among them.
    pub members: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    pub home: NodeId,
    pub standby: Option<NodeId>,
}

impl View {
    /// The largest minority: how many members may be lost.
    pub fn f(&self) -> usize {
        quorum::largest_minority(self.members.len())
    }

    /// How many members must sync an epoch.
    pub fn write_quorum(&self) -> usize {
        quorum::write_quorum(self.members.len(), self.k)
    }

    /// Whether the last view that went live had others.
    pub(crate) fn changes_members(&self) -> bool {
        let id = |member: &Member| member.id;
        self.previous.as_ref().is_some_and(|last| last.members.iter().map(id).ne(self.members.iter().map(id)))
    }

    /// An index into `cells`. It searches, so look once a view.
    pub fn cell_of(&self, member: NodeId) -> Option<usize> {
        self.cells.iter().position(|cell| cell.members.binary_search(&member).is_ok())
    }

    /// The same, if that node is a hub.
    pub fn cell_of_hub(&self, node: NodeId) -> Option<usize> {
        self.hubs().position(|hub| hub == node)
    }

    /// How many sites have a cell.
    pub fn site_count(&self) -> usize {
        self.cells.last().map_or(0, |cell| cell.site + 1)
    }

    pub fn is_hub(&self, node: NodeId) -> bool {
        self.cell_of_hub(node).is_some()
    }

    /// In the order of their cells.
    pub fn hubs(&self) -> impl Iterator<Item = NodeId> {
        self.cells.iter().map(|cell| cell.hub)
    }

    /// Every role that a view assigns, by the name that operators know it by, and whether this node has it.
    pub fn roles_of(&self, node: NodeId) -> [(&'static str, bool); 5] {
        [
            ("hub", self.is_hub(node)),
            ("site", self.sites.contains(&node)),
            ("root", self.root == node),
            ("home", self.shards.iter().any(|shard| shard.home == node)),
            ("deputy", self.shards.iter().any(|shard| shard.standby == Some(node))),
        ]
    }

    /// Whether the view ends if this node is lost: it has some role other than a standby's.
    pub fn needs(&self, node: NodeId) -> bool {
        self.root == node || self.sites.contains(&node) || self.is_hub(node)
    }

    /// Whether it has as many shards as large data gets. A node may then hold dozens of tables, of both kinds.
    pub fn is_spread(&self) -> bool {
        self.shards.len() >= SPREAD_SHARDS
    }

    /// How many epochs, or roll calls, may be under way. Each is a packet from every hub to every other, and the limit and the
    /// intervals allow for about one such packet for each member. Spread data has far more hubs, whose packets would only queue.
    pub(crate) fn epochs_in_flight(&self, usual: u64) -> u64 {
        if !self.is_spread() {
            return usual;
        }
        (usual * self.members.len() as u64 / self.cells.len().pow(2) as u64).max(2).min(usual)
    }

    /// How many times as much as its fullest node it would hold, once it had so many bytes and had spread them.
    pub fn homes_for(&self, bytes: u64, spread_from: u64) -> f64 {
        let spreads = self.is_spread() || is_large(bytes, spread_from, self.members.len());
        let pairs = if spreads { room_if_spread(self.shards.len(), self.members.len()) } else { 0.0 };
        let homes = BTreeSet::from_iter(self.shards.iter().map(|shard| shard.home)).len();
        pairs.max(if self.is_spread() { 1.0 } else { homes as f64 })
    }

    pub fn shard_of(&self, object: ObjectId) -> usize {
        object.shard(self.shards.len())
    }

    pub fn home_of(&self, object: ObjectId) -> NodeId {
        self.shards[self.shard_of(object)].home
    }
}

impl Placement {
    /// The role holders that it [needs](View::needs). Some may come more than once.
    pub fn needed(&self) -> impl Iterator<Item = NodeId> {
        let of_tree = self.sites.iter().chain([&self.root]).copied();
        self.cells.iter().map(|cell| cell.hub).chain(of_tree)
    }
}

impl Reason {
    /// Whether the last view can still serve, and so hands over.
    pub(crate) fn is_planned(self) -> bool {
        use Reason::{Feed, HolderSlow, HolderStops, Improvement, Membership};
        matches!(self, HolderStops | HolderSlow | Improvement | Membership | Feed)
    }

    /// Whether a restore may have asked for the view. Each transaction that waits then needs a second turn, for the marker.
    pub fn may_be_restore(self) -> bool {
        self == Reason::Restore
    }

    /// Views that clients ask for may, or a steady stream of them would put off for ever the calm that an improvement waits for.
    pub(crate) fn may_move_tables(self) -> bool {
        matches!(self, Reason::Improvement | Reason::Restore | Reason::Feed)
    }

    /// The counter of views assigned for this reason.
    pub(crate) fn rare(self) -> Rare {
        match self {
            Reason::ColdStart => Rare::AssignedAfterColdStart,
            Reason::HolderLost => Rare::AssignedForLostRoleHolder,
            Reason::HolderStops => Rare::AssignedForStoppingRoleHolder,
            Reason::HolderSlow => Rare::AssignedForSlowRoleHolder,
            Reason::TooFewForK => Rare::AssignedToLowerK,
            Reason::Complaints => Rare::AssignedOnComplaints,
            Reason::Membership => Rare::AssignedToChangeMembership,
            Reason::Restore => Rare::AssignedForRestore,
            Reason::Feed => Rare::AssignedForFeed,
            Reason::WriteOff => Rare::AssignedForWriteOff,
            Reason::Improvement => Rare::AssignedToImprove,
            Reason::DeadLinks => Rare::AssignedAroundDeadLinks,
        }
    }
}

impl ViewTag {
    pub fn of(view: &View) -> ViewTag {
        ViewTag { view: view.id, root: view.holders.get(&view.root).copied().unwrap_or_default() }
    }
}

/// A [`View`] without its members and its recovery point, which every node has already: a tenth of the bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub id: ViewId,
    pub cells: Vec<Cell>,
    pub sites: Vec<NodeId>,
    pub root: NodeId,
    pub shards: Vec<Shard>,
    pub holders: BTreeMap<NodeId, Incarnation>,
    pub k: usize,
    pub written_off: BTreeSet<NodeId>,
    pub reason: Reason,
    /// The homes are spread so unevenly that it is worth view changes to move them.
    pub lopsided: bool,
}
