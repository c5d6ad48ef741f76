//! What the nodes agree on, and the entries that change it. An entry that makes no sense changes nothing.

use super::generations::Generations;
use super::seats::{Reseat, Seat, Seating};
use crate::ledger::Cut;
use crate::views::deal::Deal;
use crate::views::message::Order;
use crate::views::{Command, Member, View};
use crate::{Incarnation, NodeId, ViewId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A forced start may not know the newest view, so it skips to the next multiple of this.
const FORCED_VIEW_GAP: u64 = 1_000_000;

/// Lists of members are long, so each is kept once: the cuts here are stripped of theirs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    /// Drawn with the first view. It tells this cluster from another founded on the same addresses.
    pub lineage: Option<Incarnation>,
    pub seating: Seating,
    pub generations: Generations,
    /// The voters are other nodes than they were, and a majority of them may not yet know that this is settled.
    pub resizing: bool,
    /// The membership and the last cut, as they were when the newest view was dealt.
    members_before: Vec<Member>,
    cut_before: Option<Cut>,
    newest: Option<Newest>,
    last_view: ViewId,
    /// The addresses of those who are members no more, but may still have seats.
    former: Vec<Member>,
    /// Orders to join or leave are numbered. This is the last about each node that has ever had one.
    orders: BTreeMap<NodeId, u64>,
    /// What operators have asked for, and no cut has yet brought about. Sorted by id.
    pub joining: Vec<Member>,
    pub leaving: BTreeSet<NodeId>,
    pub forced: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Newest {
    deal: Deal,
    /// If the view changes them.
    members: Option<Vec<Member>>,
    cut: Option<Cut>,
    /// A cold start has ended it.
    void: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    View {
        deal: Deal,
        members: Option<Vec<Member>>,
        dealer: Incarnation,
    },
    Cut(ViewId, Cut),
    /// Starts a change of seats, which `Settle` ends. With the processes that get new ones.
    Reseat(Reseat, Vec<(NodeId, Incarnation)>),
    Settle,
    /// Follows a `Settle` that changed the set of voting nodes. Whoever has this entry knows that one to be
    /// committed, and so no longer counts on the old voters.
    Proceed,
    Command(Command),
}

impl State {
    pub fn genesis(members: &[Member]) -> State {
        let mut members_before = members.to_vec();
        members_before.sort_by_key(|member| member.id);
        State { members_before, ..State::default() }
    }

    /// The membership of the last cut.
    pub fn members(&self) -> &[Member] {
        if self.is_cut() { self.view_members() } else { &self.members_before }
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

    pub fn has_seen_off(&self, node: NodeId) -> bool {
        self.orders.contains_key(&node) && !self.expects(node)
    }

    pub fn next_view(&self) -> ViewId {
        ViewId(self.last_view.0.saturating_add(1))
    }

    /// The newest view's roles, unless a cold start has ended it.
    pub fn deal(&self) -> Option<&Deal> {
        self.newest.as_ref().filter(|newest| !newest.void).map(|newest| &newest.deal)
    }

    /// The same even after a cold start: a home that has run throughout still has its shards.
    pub fn last_deal(&self) -> Option<&Deal> {
        self.newest.as_ref().map(|newest| &newest.deal)
    }

    pub fn view(&self) -> Option<View> {
        let previous = self.cut_before.as_ref().map(|cut| with_members(cut, &self.members_before));
        Some(self.deal()?.clone().into_view(self.view_members().to_vec(), previous))
    }

    pub fn is_cut(&self) -> bool {
        self.newest.as_ref().is_some_and(|newest| newest.cut.is_some())
    }

    /// A view that changes the membership opens only once Raft's voters have changed with it. Until then,
    /// losing a minority of the new members could lose the record of its cut.
    pub fn is_live(&self) -> bool {
        self.deal().is_some() && self.is_cut() && self.voters_are_the_members()
    }

    pub fn voters_are_the_members(&self) -> bool {
        let voters = self.seating.voters.iter().map(|seat| seat.node());
        !self.resizing && voters.eq(self.members().iter().map(|member| member.id))
    }

    pub fn cut(&self) -> Option<Cut> {
        Some(with_members(self.newest.as_ref()?.cut.as_ref()?, self.members()))
    }

    pub fn awaits_cut(&self, view: ViewId) -> bool {
        self.deal().is_some_and(|deal| deal.id == view) && !self.is_cut()
    }

    pub fn last_order(&self) -> u64 {
        self.orders.values().copied().max().unwrap_or(0)
    }

    /// Whether an order that was given after this one has already been carried out, for one of its nodes.
    pub fn overrules(&self, order: &Order) -> bool {
        let is_newer = |node: &NodeId| self.orders.get(node).is_some_and(|&last| last > order.after);
        match &order.command {
            Command::Add(members) => members.iter().map(|member| &member.id).any(is_newer),
            Command::Remove(nodes) => nodes.iter().any(is_newer),
            Command::ForceStart | Command::StepDown => false,
        }
    }

    /// Whether `command` has been taken on, or asks for nothing.
    pub fn heeds(&self, command: &Command) -> bool {
        match command {
            Command::Add(members) => {
                members.iter().all(|m| self.expects(m.id) && !self.leaving.contains(&m.id))
            }
            Command::Remove(nodes) => {
                nodes.iter().all(|node| !self.expects(*node) || self.leaving.contains(node))
            }
            Command::ForceStart => self.forced || self.is_live(),
            Command::StepDown => true,
        }
    }

    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::View { deal, members, dealer } => self.apply_view(deal, members, dealer),
            Entry::Cut(view, cut) => self.apply_cut(view, cut),
            Entry::Reseat(change, seated) => {
                if let Some(seating) = self.seating.changed_by(&change) {
                    let nodes = |seats: &[Seat]| seats.iter().map(|seat| seat.node()).collect::<Vec<_>>();
                    self.resizing |= nodes(&seating.voters) != nodes(&seating.outgoing);
                    self.seating = seating;
                    seated
                        .into_iter()
                        .for_each(|(node, process)| self.generations.note_seated(node, process));
                }
            }
            Entry::Settle => self.seating.outgoing.clear(),
            Entry::Proceed => self.resizing &= self.seating.is_joint(),
            Entry::Command(Command::Add(members)) => {
                self.note_order(members.iter().map(|member| member.id));
                members.into_iter().for_each(|member| self.add(member));
            }
            Entry::Command(Command::Remove(nodes)) => self.remove(&nodes),
            Entry::Command(Command::ForceStart) => self.forced |= !self.is_live(),
            Entry::Command(Command::StepDown) => {}
        }
    }

    fn apply_view(&mut self, deal: Deal, members: Option<Vec<Member>>, dealer: Incarnation) {
        if deal.id != self.next_view() || !deal.fits(members.as_deref().unwrap_or(self.members())) {
            return;
        }
        if let Some(Newest { cut: Some(cut), members, .. }) = self.newest.take() {
            self.cut_before = Some(cut);
            if let Some(members) = members {
                let old = std::mem::replace(&mut self.members_before, members);
                self.former.extend(
                    old.into_iter().filter(|member| Member::find(&self.members_before, member.id).is_none()),
                );
                self.former.retain(|member| self.seating.seat_of(member.id).is_some());
                self.former.sort_by_key(|member| member.id);
                self.former.dedup_by_key(|member| member.id);
            }
        }
        self.lineage.get_or_insert(dealer);
        self.last_view = deal.id;
        self.newest = Some(Newest { deal, members, cut: None, void: false });
    }

    /// Only the newest view takes a cut, and only one: a later view's recovery may already rely on that.
    fn apply_cut(&mut self, view: ViewId, cut: Cut) {
        if !self.awaits_cut(view) || !cut.fits(self.view_members().len()) {
            return;
        }
        let newest = self.newest.as_mut().expect("a view awaits its cut");
        newest.cut = Some(cut);
        self.forced = false;
        let members = newest.members.as_ref().unwrap_or(&self.members_before);
        self.joining.retain(|member| Member::find(members, member.id).is_none());
        self.leaving.retain(|&node| Member::find(members, node).is_some());
    }

    fn note_order(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let number = self.last_order().saturating_add(1);
        self.orders.extend(nodes.into_iter().map(|node| (node, number)));
    }

    fn add(&mut self, member: Member) {
        self.leaving.remove(&member.id);
        let stays = self.is_member(member.id) && Member::find(self.view_members(), member.id).is_some();
        if let (false, Err(at)) = (stays, self.joining.binary_search_by_key(&member.id, |m| m.id)) {
            self.joining.insert(at, member);
        }
    }

    fn remove(&mut self, nodes: &[NodeId]) {
        let nodes: BTreeSet<NodeId> = nodes.iter().copied().collect();
        if self.members().iter().all(|member| nodes.contains(&member.id) || self.leaving.contains(&member.id))
        {
            return;
        }
        self.note_order(nodes.iter().copied());
        self.joining.retain(|member| !nodes.contains(&member.id));
        let known: Vec<NodeId> = nodes.into_iter().filter(|&node| self.expects(node)).collect();
        self.leaving.extend(known);
    }

    /// Starts a new era with the seats of those who are here. Only a forced start can lack any member.
    pub fn refound(&mut self, seat_of: impl Fn(NodeId) -> Option<Seat>, forced: bool) {
        let members = || self.members().iter().map(|member| member.id);
        let absent: Vec<NodeId> = members().filter(|&node| seat_of(node).is_none()).collect();
        let has_majority = 2 * absent.len() < self.members().len();
        let seats = members().filter_map(|node| seat_of(node).or(has_majority.then_some(Seat::vacant(node))));
        (self.seating, self.resizing) = (Seating::of_voters(seats.collect()), false);
        if !has_majority {
            // The few who are here can only serve by becoming the whole cluster.
            self.note_order(absent.iter().copied());
            self.leaving = absent.into_iter().collect();
        }
        if forced {
            self.forced = true;
            self.last_view = ViewId((self.last_view.0 / FORCED_VIEW_GAP + 1).saturating_mul(FORCED_VIEW_GAP));
        }
        if let Some(newest) = &mut self.newest {
            newest.void = true;
        }
    }

    pub fn is_valid(&self) -> bool {
        let sorted = |members: &[Member]| members.is_sorted_by(|a, b| a.id < b.id);
        !self.members_before.is_empty()
            && sorted(&self.members_before)
            && sorted(&self.joining)
            && self.last_deal().is_none_or(|deal| deal.fits(self.view_members()))
            && self.cut_before.as_ref().is_none_or(|cut| cut.fits(self.members_before.len()))
            && self.cut().is_none_or(|cut| cut.fits(cut.members.len()))
    }
}

fn with_members(cut: &Cut, members: &[Member]) -> Cut {
    let mut cut = cut.clone();
    cut.members = members.to_vec();
    cut
}
