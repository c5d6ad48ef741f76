//! Plays the operator: adds and removes members, one change at a time, and knows who counts.

use super::dice::Dice;
use crate::{Body, World};
use fastrand::Rng;
use harbor_core::quorum::witnesses;
use harbor_core::views::Command;
use harbor_core::{NodeId, ViewId};
use std::collections::BTreeSet;

pub(super) type Nodes = BTreeSet<NodeId>;

pub(super) struct Membership {
    /// The members of the newest view that was seen live.
    pub members: Nodes,
    seen_in: ViewId,
    change: Option<Change>,
}

struct Change {
    command: Command,
    /// Members that are dead for good. They will never store an order to add, so they are removed beside it.
    replaced: Vec<NodeId>,
    members: Nodes,
    vouched: Vouched,
}

/// What the operator has given its word for. A repeat without the word would take it back.
#[derive(Default)]
struct Vouched {
    adding: bool,
    removing: bool,
}

impl Membership {
    pub fn new(founders: Vec<NodeId>) -> Membership {
        Membership { members: founders.into_iter().collect(), seen_in: ViewId(0), change: None }
    }

    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// Not before the cluster has first served.
    pub fn can_change(&self) -> bool {
        self.seen_in > ViewId(0) && !self.is_changing()
    }

    pub fn is_leaving(&self, id: NodeId) -> bool {
        self.change.as_ref().is_some_and(|change| !change.members.contains(&id))
    }

    /// The members, and those that are joining.
    pub fn everyone(&self) -> Vec<NodeId> {
        self.both().flatten().copied().collect::<Nodes>().into_iter().collect()
    }

    /// Whether these nodes are a minority before, during and after the change that is under way.
    pub fn can_spare(&self, nodes: &Nodes) -> bool {
        // Newcomers may join in several steps. At worst, those that fail join first.
        let joined_first =
            self.everyone().into_iter().filter(|id| self.members.contains(id) || nodes.contains(id));
        self.both().chain([&joined_first.collect()]).all(|members| is_minority(nodes, members))
    }

    /// Returns the newcomers. The order may also name a former member that is not `failing`, and runs on the disk that
    /// it had. That one must stay out.
    pub fn grow(
        &mut self,
        world: &mut World<impl Body>,
        rng: &mut Rng,
        failing: &Nodes,
        gone: &Nodes,
    ) -> Vec<NodeId> {
        let count = rng.scale(1..=self.members.len().clamp(2, 8) as u64);
        let mut former = world.nodes();
        former.retain(|id| !self.members.contains(id) && !failing.contains(id));
        let mut newcomers: Vec<_> =
            (0..count).map(|_| world.start_newcomer(rng.u16(..3), rng.u16(..3))).collect();
        let ids: Vec<_> = newcomers.iter().map(|member| member.id).collect();
        if let Some(id) = rng.choice(former).filter(|_| rng.bool()) {
            world.start(id);
            newcomers.push(world.member(id).clone());
        }
        let members = self.members.difference(gone).chain(&ids).copied().collect();
        let replaced = self.members.intersection(gone).copied().collect();
        self.change =
            Some(Change { command: Command::Add(newcomers), replaced, members, vouched: Vouched::default() });
        self.insist(world, rng);
        ids
    }

    /// Does nothing if that would leave `failing` more than a minority.
    pub fn shrink(&mut self, world: &mut World<impl Body>, rng: &mut Rng, failing: &Nodes, gone: &Nodes) {
        let candidates = match failing.is_empty() || rng.bool() {
            true => self.everyone(),
            false => failing.intersection(&self.members).copied().collect(),
        };
        let count = rng.scale(1..=candidates.len() as u64);
        let mut leaving = rng.some(&candidates, count as usize);
        let mut members: Nodes = self.members.iter().filter(|id| !leaving.contains(id)).copied().collect();
        if !leaving.is_empty() && is_minority(failing, &members) {
            // Those that are dead for good will never witness it, so they go too.
            if members.difference(gone).count() < witnesses(members.len()) {
                leaving.extend(&members & gone);
                members = &members - gone;
            }
            self.change = Some(Change {
                command: Command::Remove(leaving),
                replaced: Vec::new(),
                members,
                vouched: Vouched::default(),
            });
            self.insist(world, rng);
        }
    }

    /// A command can be lost with its node or its leader, so an operator repeats it until it shows.
    pub fn insist(&mut self, world: &mut World<impl Body>, rng: &mut Rng) {
        if let Some(change) = &mut self.change {
            let node = *rng.choice(&self.members).expect("there is always a member");
            let growth = world.node(node).map(|node| node.status().views.growth);
            let needs_word = |next: &Nodes| growth.as_ref().is_some_and(|it| !it.allows(&self.members, next));
            change.vouched.adding |= needs_word(&change.members);
            change.vouched.removing |= needs_word(&(&self.members & &change.members));
            let removal = |leavers: Vec<NodeId>| match change.vouched.removing {
                true => Command::RemoveVouched(leavers),
                false => Command::Remove(leavers),
            };
            // Old copies are kept in breach of that word, so the newest cluster file must stop them.
            let command = match change.command.clone() {
                Command::Add(joiners) if change.vouched.adding => Command::AddVouched(joiners),
                Command::Remove(leavers) => removal(leavers),
                command => command,
            };
            world.command(node, command);
            if !change.replaced.is_empty() && rng.bool() {
                world.command(node, removal(change.replaced.clone()));
            }
        }
    }

    /// The cluster evicts nobody past the bound. That takes the operator's word.
    pub fn remove_what_cannot_be_evicted(&self, world: &mut World<impl Body>, gone: &Nodes) {
        let Some(leader) = world.leader().filter(|_| !self.is_changing()) else { return };
        let growth = world.node(leader).map(|node| node.status().views.growth);
        if growth.is_some_and(|growth| !growth.allows(&self.members, &(&self.members - gone))) {
            world.command(leader, Command::RemoveVouched(Vec::from_iter(&self.members & gone)));
        }
    }

    /// Takes note of the newest view, if it is live, or a node says that its change holds. Returns those who are members no longer.
    pub fn observe(&mut self, world: &mut World<impl Body>, evicts: bool) -> Nodes {
        let Some(view) = world.view().filter(|view| view.id > self.seen_in).cloned() else {
            return Nodes::new();
        };
        let next = Nodes::from_iter(view.members.iter().map(|member| member.id));
        let mut statuses =
            view.holders.keys().filter_map(|&id| world.node(id)).map(|node| node.status().views);
        let is_told = |members: &[NodeId]| next != self.members && next.iter().eq(members);
        if !statuses.any(|it| it.view == view.id && (it.live || is_told(&it.membership.members))) {
            return Nodes::new();
        }
        self.seen_in = view.id;
        let before = std::mem::replace(&mut self.members, next);
        let planned = self.change.as_ref().map_or(&before, |change| &change.members);
        let unasked = &(&before ^ &self.members) - &(&before ^ planned);
        assert!(evicts || unasked.is_empty(), "{unasked:?} joined or left, against the operator's last word");
        assert!(
            unasked.is_subset(&before),
            "{unasked:?} joined, though nobody asked or the id was used before"
        );
        self.change.take_if(|change| change.members == self.members);
        if before != self.members {
            world.update_configs(&view.members);
        }
        &before - &self.members
    }

    fn both(&self) -> impl Iterator<Item = &Nodes> {
        std::iter::once(&self.members).chain(self.change.as_ref().map(|change| &change.members))
    }
}

fn is_minority(nodes: &Nodes, of: &Nodes) -> bool {
    2 * nodes.intersection(of).count() < of.len()
}
