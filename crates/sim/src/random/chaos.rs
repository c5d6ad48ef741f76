//! Draws faults, keeps them within the run's [`Severity`], and undoes them.
//!
//! Each run uses only a few kinds of fault: with all at once, the harsh ones would hide what the mild ones
//! do.

use super::dice::Dice;
use super::membership::{Membership, Nodes};
use super::plan::{Severity, Skew};
use super::stranded::Stranded;
use super::twins::Twins;
use crate::{Body, CutId, DiskTrouble, Files, Setup, World, ms};
use fastrand::Rng;
use harbor_core::settings::Timing;
use harbor_core::trouble::Halt;
use harbor_core::views::Command;
use harbor_core::{Lane, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct Chaos {
    rng: Rng,
    severity: Severity,
    skew: Skew,
    timing: Timing,
    pub kinds: Vec<Kind>,
    evicts: bool,
    membership: Membership,
    /// Faults that have not been undone, in the order in which they struck.
    active: Vec<Active>,
    /// Down for good.
    gone: Nodes,
    /// Their disks were lost, damaged, put back or never written, and they have not caught up since.
    emptied: Nodes,
    /// Ever a fault's target, or a newcomer.
    touched: Nodes,
    stranded: Stranded,
    twins: Twins,
    old_disks: BTreeMap<NodeId, Files>,
    old_stores: BTreeMap<NodeId, Files>,
    /// Those whom the operator gives up after a blackout.
    written_off: Vec<NodeId>,
    pub struck: BTreeMap<Kind, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub enum Kind {
    Kill,
    PowerCut,
    /// A hub loses some of its links, goes on committing without them, and then loses power.
    Fade,
    Blackout,
    Pause,
    Wipe,
    Rewind,
    Corrupt,
    Rot,
    StandIn,
    FailedSyncs,
    FullDisk,
    SlowDisk,
    Isolate,
    OneWay,
    Partial,
    SlowLinks,
    BrokenLink,
    ClockJump,
    StepDown,
    Grow,
    Shrink,
    /// This and the next two come only with [`Skew::Disks`].
    HungDisk,
    /// A restart on a slow disk, so that the log takes long to load.
    LongLoad,
    /// The same with quick writes, so that the node is admitted at once. Its load may outlast the lease.
    EndlessLoad,
}

struct Active {
    until: Time,
    nodes: Vec<NodeId>,
    undo: Undo,
}

enum Undo {
    Start,
    Restart,
    Resume,
    RepairDisk,
    SpeedUpDisk,
    SpeedUpLinks,
    Mend(CutId),
    /// The second half of a [`Kind::Fade`].
    CutPower(CutId),
    /// Lets the data that these nodes send to that one through again.
    Release(Vec<NodeId>, NodeId),
}

impl Kind {
    #[rustfmt::skip]
    const ALL: [Kind; 22] = {
        use Kind::*;
        [
            Kill, PowerCut, Blackout, Pause, Wipe, Rewind, Corrupt, Rot, FailedSyncs, FullDisk, SlowDisk,
            Isolate, OneWay, Partial, SlowLinks, BrokenLink, ClockJump, StepDown, Grow, Shrink, StandIn, Fade,
        ]
    };

    fn loses_data(self) -> bool {
        matches!(self, Kind::Wipe | Kind::Rewind | Kind::Corrupt | Kind::Rot | Kind::StandIn)
    }
}

/// The other seeds draw what they did before there was such a fault.
fn has_endless_loads(seed: u64) -> bool {
    seed % 500 >= 200
}

impl Chaos {
    pub fn new(setup: &Setup, severity: Severity, skew: Skew, seed: u64, mut rng: Rng) -> Chaos {
        let evicts = setup.settings.evict_after.is_some();
        let allowed: Vec<_> = match severity {
            // An eviction that nobody asked for could shrink the budget under faults that it allowed.
            _ if evicts => vec![Kind::Kill, Kind::PowerCut, Kind::Wipe],
            Severity::Calm | Severity::Beyond => vec![Kind::StepDown, Kind::Grow, Kind::Shrink],
            Severity::Minority => Kind::ALL.into_iter().filter(|&kind| kind != Kind::Blackout).collect(),
            Severity::Rough => Kind::ALL.into(),
        };
        let count = rng.scale(1..=allowed.len() as u64) as usize;
        let mut kinds = rng.some(&allowed, count);
        // A fade is at its worst with several members but one hub, so that no other hub knows the watermark.
        if allowed.contains(&Kind::Fade) && (5..=8).contains(&setup.settings.members.len()) && rng.bool() {
            kinds.push(Kind::Fade);
        }
        if skew == Skew::Partitions {
            kinds.truncate(1);
            kinds.extend([Kind::Partial; 5].into_iter().chain([Kind::OneWay, Kind::BrokenLink]));
        }
        if skew == Skew::StandIns {
            kinds.truncate(2);
            kinds.extend([Kind::StandIn; 4].into_iter().chain([Kind::Isolate, Kind::SlowDisk]));
        }
        if skew == Skew::Disks {
            kinds.truncate(1);
            kinds.extend([Kind::HungDisk, Kind::HungDisk, Kind::LongLoad]);
            kinds.extend(has_endless_loads(seed).then_some(Kind::EndlessLoad));
            kinds.push(Kind::Kill);
        }
        if skew == Skew::Resizing {
            kinds.truncate(2);
            kinds.extend([Kind::Grow, Kind::Shrink].repeat(3));
        }
        Chaos {
            kinds,
            twins: Twins::new(rng.fork(), setup.settings.timing.suspect_after),
            rng,
            severity,
            skew,
            evicts,
            timing: setup.settings.timing.clone(),
            membership: Membership::new(setup.settings.members.iter().map(|member| member.id).collect()),
            active: Vec::new(),
            gone: Nodes::new(),
            emptied: Nodes::new(),
            touched: Nodes::new(),
            stranded: Stranded::new(setup.settings.timing.give_up_after),
            old_disks: BTreeMap::new(),
            old_stores: BTreeMap::new(),
            written_off: Vec::new(),
            struck: BTreeMap::new(),
        }
    }

    /// Members and newcomers that are not down for good.
    pub fn living(&self) -> Vec<NodeId> {
        self.membership.everyone().into_iter().filter(|id| !self.gone.contains(id)).collect()
    }

    /// Whether the node has been a member of a working majority all along, and was not cut off `at` that
    /// time.
    pub fn stayed_with_majority(&self, id: NodeId, wait: std::ops::Range<Time>) -> bool {
        self.keeps_majority() && self.is_member(id) && self.has_spared(id) && !self.stranded.excuses(id, wait)
    }

    pub fn is_member(&self, id: NodeId) -> bool {
        self.membership.members.contains(&id) && !self.membership.is_leaving(id)
    }

    /// Whether no fault has struck the node itself.
    pub fn has_spared(&self, id: NodeId) -> bool {
        !self.touched.contains(&id)
    }

    pub fn is_fading(&self) -> bool {
        self.active.iter().any(|fault| matches!(fault.undo, Undo::CutPower(_)))
    }

    pub fn next_undo(&self) -> Time {
        self.active.iter().map(|fault| fault.until).fold(self.twins.next_step(), Time::min)
    }

    /// Whether every fault has been undone, and the membership is what it will stay.
    pub fn is_over(&self) -> bool {
        let evicting = self.evicts && !self.gone.is_disjoint(&self.membership.members);
        self.active.is_empty() && self.twins.nodes().is_empty() && !self.membership.is_changing() && !evicting
    }

    /// The `victim`, if there is one, is the first to be struck.
    pub fn strike(&mut self, world: &mut World<impl Body>, victim: Option<NodeId>) {
        self.tend(world);
        for id in self.living() {
            if !self.old_disks.contains_key(&id) || self.rng.one_in(3) {
                self.old_disks.insert(id, world.save_disk(id));
            }
        }
        for id in self.living().into_iter().filter(|&id| world.sharers(id).first() == Some(&id)) {
            self.old_stores.entry(id).or_insert_with(|| world.save_store(id));
        }
        let kind = self.rng.pick(&self.kinds);
        match kind {
            Kind::Grow | Kind::Shrink if !self.membership.can_change() => return,
            Kind::Grow => {
                let failing = &self.impaired(world) | &self.emptied;
                let newcomers = self.membership.grow(world, &mut self.rng, &failing, &self.gone);
                self.touched.extend(&newcomers);
                // More cautious than need be: Harbor tells a newcomer's empty disk from a wiped one.
                self.emptied.extend(newcomers);
            }
            Kind::Shrink => {
                let failing = if self.keeps_majority() { self.impaired(world) } else { self.emptied.clone() };
                self.membership.shrink(world, &mut self.rng, &failing, &self.gone);
            }

            Kind::BrokenLink => self.break_links(world),
            Kind::Fade if !self.fade(world) => return,
            Kind::Fade => {}
            Kind::Blackout => self.black_out(world),
            _ => match self.targets(world, kind, victim) {
                targets if targets.is_empty() => return,
                targets => self.inflict(world, kind, targets),
            },
        }
        *self.struck.entry(kind).or_default() += 1;
    }

    /// Before a checkpoint can have followed a change of members: another change, or the loss of as many disks as
    /// the promise allows, perhaps with a blackout.
    fn strike_at_switch(&mut self, world: &mut World<impl Body>) {
        if self.rng.one_in(3) {
            return self.strike(world, None);
        }
        let candidates = self.candidates(world);
        let wiped = self.within_budget(world, Kind::Wipe, candidates);
        self.inflict(world, Kind::Wipe, wiped);
        *self.struck.entry(Kind::Wipe).or_default() += 1;
        if !self.keeps_majority() && self.rng.bool() {
            self.black_out(world);
            *self.struck.entry(Kind::Blackout).or_default() += 1;
        }
    }

    /// Some nodes may stay down for long enough that the others start without them.
    fn black_out(&mut self, world: &mut World<impl Body>) {
        let mut late = match self.rng.u32(..4) {
            0 => self.rng.some(&self.living(), 1),
            1 => {
                self.written_off = self.targets(world, Kind::Wipe, None);
                self.emptied.extend(&self.written_off);
                self.written_off.clone()
            }
            _ => Vec::new(),
        };
        let mut others = self.living();
        others.retain(|id| !late.contains(id));
        self.inflict(world, Kind::PowerCut, others);
        self.touched.extend(&late);
        for id in late.drain(..) {
            world.cut_power(id);
            let until =
                world.now() + self.rng.span(5 * self.timing.suspect_after..=25 * self.timing.suspect_after);
            self.active.push(Active { until, nodes: vec![id], undo: Undo::Start });
        }
    }

    fn inflict(&mut self, world: &mut World<impl Body>, kind: Kind, nodes: Vec<NodeId>) {
        self.touched.extend(&nodes);
        self.emptied.extend(nodes.iter().filter(|_| kind.loses_data()));
        let lasts = self.draw_length(kind);
        let undo = match kind {
            Kind::Isolate | Kind::OneWay | Kind::Partial => {
                Some(Undo::Mend(self.partition(world, kind, &nodes, lasts)))
            }
            _ => nodes.iter().map(|&id| self.inflict_on(world, kind, id, lasts)).last().flatten(),
        };
        self.harm_stores(world, kind, &nodes);
        let Some(undo) = undo else { return };
        // A newcomer that never comes back would leave its joining unfinished.
        let may_last = matches!(undo, Undo::Start) && self.keeps_majority() && !self.membership.is_changing();
        if may_last && (self.evicts || self.rng.one_in(5)) {
            return self.gone.extend(nodes);
        }
        let until = world.now() + lasts;
        if matches!(undo, Undo::Start) && self.rng.bool() {
            for id in nodes {
                let until = until + self.rng.span(ms(1)..=self.timing.suspect_after);
                self.active.push(Active { until, nodes: vec![id], undo: Undo::Start });
            }
        } else {
            self.active.push(Active { until, nodes, undo });
        }
    }

    /// A store is a part of each of its members' disks. So where all of them are struck, it may be too.
    fn harm_stores(&mut self, world: &mut World<impl Body>, kind: Kind, nodes: &[NodeId]) {
        for &id in nodes {
            let sharers = world.sharers(id);
            if sharers.first() == Some(&id) && sharers.iter().all(|sharer| nodes.contains(sharer)) {
                match kind {
                    Kind::Wipe => world.wipe_store(id),
                    Kind::Rewind => world.rewind_store(id, self.old_stores.remove(&id).unwrap_or_default()),
                    Kind::Corrupt | Kind::Rot => world.rot_store(id),
                    _ => {}
                }
            }
        }
    }

    fn draw_length(&mut self, kind: Kind) -> Duration {
        let Timing { give_up_after, suspect_after, .. } = self.timing;
        if self.skew == Skew::Partitions && matches!(kind, Kind::Partial | Kind::OneWay) {
            return self.rng.span(give_up_after / 2..=2 * give_up_after);
        }
        if matches!(kind, Kind::HungDisk | Kind::LongLoad | Kind::EndlessLoad) {
            return self.rng.span(give_up_after / 2..=3 * give_up_after);
        }
        let longest = if self.rng.one_in(10) { 2 * give_up_after } else { 5 * suspect_after };
        let shortest = if self.rng.bool() { suspect_after } else { ms(1) };
        self.rng.span(shortest..=longest)
    }

    fn inflict_on(
        &mut self,
        world: &mut World<impl Body>,
        kind: Kind,
        id: NodeId,
        lasts: Duration,
    ) -> Option<Undo> {
        let delay = self.rng.span(ms(1)..=self.timing.suspect_after);
        if kind.loses_data() && !matches!(kind, Kind::Rot | Kind::StandIn) && self.rng.bool() {
            world.cut_power(id);
        }
        match kind {
            Kind::Kill => world.kill(id),
            Kind::PowerCut => world.cut_power(id),
            Kind::Wipe => world.wipe(id),
            Kind::Rewind => world.rewind(id, self.old_disks[&id].clone()),
            Kind::Corrupt => world.corrupt(id),
            Kind::Rot => world.rot(id),
            Kind::StandIn => self.twins.start_stand_in(world, id, &self.old_disks[&id]),
            Kind::Pause => world.pause(id),
            Kind::StepDown => world.command(id, Command::StepDown),
            Kind::FailedSyncs => world.set_disk_trouble(id, Some(DiskTrouble::FailedSyncs)),
            Kind::FullDisk => world.set_disk_trouble(id, Some(DiskTrouble::Full)),
            Kind::SlowDisk => world.set_disk_trouble(id, Some(DiskTrouble::Slow(delay))),
            Kind::HungDisk => world.set_disk_trouble(id, Some(DiskTrouble::HungUntil(world.now() + lasts))),
            Kind::LongLoad => {
                world.set_disk_trouble(id, Some(DiskTrouble::Slow(delay * 2)));
                world.restart(id);
            }
            Kind::EndlessLoad => {
                let each = lasts / self.rng.u32(2..12);
                world.set_disk_trouble(id, Some(DiskTrouble::SlowReadsUntil(world.now() + lasts, each)));
                world.restart(id);
            }
            Kind::SlowLinks => world.slow(id, delay),
            Kind::ClockJump => {
                let micros = self.rng.scale(1000..=3_600_000_000) as i64;
                world.jump_clock(id, if self.rng.bool() { micros } else { -micros });
            }
            _ => unreachable!("{kind:?} does not strike node by node"),
        }
        match kind {
            Kind::ClockJump | Kind::StandIn => None,
            Kind::Pause => Some(Undo::Resume),
            Kind::StepDown | Kind::Rot => Some(Undo::Restart),
            Kind::FailedSyncs | Kind::FullDisk => Some(Undo::RepairDisk),
            Kind::SlowDisk | Kind::HungDisk | Kind::LongLoad | Kind::EndlessLoad => Some(Undo::SpeedUpDisk),
            Kind::SlowLinks => Some(Undo::SpeedUpLinks),
            _ => Some(Undo::Start),
        }
    }

    fn partition(
        &mut self,
        world: &mut World<impl Body>,
        kind: Kind,
        nodes: &[NodeId],
        lasts: Duration,
    ) -> CutId {
        let others: Vec<_> = world.nodes().into_iter().filter(|id| !nodes.contains(id)).collect();
        match kind {
            Kind::OneWay if self.rng.bool() => world.partition_one_way(nodes, &others),
            Kind::OneWay => world.partition_one_way(&others, nodes),
            Kind::Partial => {
                let count = self.rng.scale(1..=others.len() as u64) as usize;
                let far_side = self.rng.some(&others, count);
                self.stranded.note_cut(world.now(), nodes, &far_side, lasts);
                world.partition(nodes, &far_side)
            }
            _ => world.partition(nodes, &others),
        }
    }

    /// Leaves a home's standby, and as many others as commits can do without, behind the acknowledged epochs.
    /// Only the remaining members can tell the next recovery of those, and their word to the standby is late.
    /// Returns whether it struck.
    fn fade(&mut self, world: &mut World<impl Body>) -> bool {
        let Some(view) = world.view().cloned() else { return false };
        let shard = self.rng.pick(&view.shards);
        let (home, Some(standby)) = (shard.home, shard.standby) else { return false };
        if !world.serves_newest(home) || self.targets(world, Kind::Fade, Some(home)).first() != Some(&home) {
            return false;
        }
        // The likeliest successors first: roles go to low ids, far from each other, and not to the leader.
        let mut behind = Vec::from_iter(view.members.iter().map(|member| member.id).filter(|&id| id != home));
        let is_near = |id| world.member(id).site == world.member(standby).site;
        behind.sort_by_key(|&id| (id != standby, is_near(id), world.leader() == Some(id), id));
        let ahead =
            behind.split_off(view.members.len().saturating_sub(view.write_quorum()).min(behind.len()));
        ahead.iter().for_each(|&id| world.hold(id, standby, Lane::Data));
        let (cut, suspect_after) = (world.partition(&[home], &behind), self.timing.suspect_after);
        let dies = world.now() + self.rng.span(suspect_after / 4..=suspect_after);
        let until = dies + self.rng.span(suspect_after..=3 * suspect_after);
        self.touched.insert(home);
        self.active.push(Active { until: dies, nodes: vec![home], undo: Undo::CutPower(cut) });
        self.active.push(Active { until, nodes: Vec::new(), undo: Undo::Release(ahead, standby) });
        true
    }

    /// Returns whether the run allows that.
    pub fn ask_a_holder_to_stop(&mut self, world: &mut World<impl Body>) -> bool {
        let Some(view) = world.view().filter(|_| !self.evicts) else { return false };
        let holder = self.rng.pick(&Vec::from_iter(view.hubs().chain([view.root])));
        let targets = self.targets(world, Kind::StepDown, Some(holder));
        let may = targets.first() == Some(&holder);
        if may {
            self.inflict(world, Kind::StepDown, targets);
            *self.struck.entry(Kind::StepDown).or_default() += 1;
        }
        may
    }

    /// Kills a node and starts it again at once, if the run allows that. Returns whether it did.
    pub fn restart(&mut self, world: &mut World<impl Body>, id: NodeId) -> bool {
        let is_free = world.is_awake(id) && !self.twins.nodes().contains(&id);
        let is_allowed = matches!(self.severity, Severity::Minority | Severity::Rough) && is_free;
        if !is_allowed || self.targets(world, Kind::Kill, Some(id)).first() != Some(&id) {
            return false;
        }
        self.touched.insert(id);
        *self.struck.entry(Kind::Kill).or_default() += 1;
        world.restart(id);
        true
    }

    /// For so long, a hub gets data only from one member. So no epoch becomes durable there.
    pub fn deafen(&mut self, world: &mut World<impl Body>, hub: NodeId, but_to: NodeId, span: Duration) {
        let senders = Vec::from_iter(self.living().into_iter().filter(|id| ![hub, but_to].contains(id)));
        senders.iter().for_each(|&id| world.hold(id, hub, Lane::Data));
        let undo = Undo::Release(senders, hub);
        self.active.push(Active { until: world.now() + span, nodes: Vec::new(), undo });
    }

    fn break_links(&mut self, world: &mut World<impl Body>) {
        let count = self.rng.scale(1..=8) as usize;
        for (from, to, lane) in self.rng.some(&world.connections(), count) {
            world.break_link(from, to, lane);
        }
    }

    /// As many of the first candidates as was drawn, or as the budget allows.
    fn targets(&mut self, world: &World<impl Body>, kind: Kind, victim: Option<NodeId>) -> Vec<NodeId> {
        let mut candidates = self.candidates(world);
        candidates.sort_by_key(|&id| Some(id) != victim);
        let most = match self.rng.u32(..6) {
            0..3 => 1,
            3 => candidates.len().saturating_sub(1) / 2,
            _ => self.rng.usize(..=candidates.len()),
        };
        candidates.truncate(most.max(1));
        self.within_budget(world, kind, candidates)
    }

    fn within_budget(
        &self,
        world: &World<impl Body>,
        kind: Kind,
        mut candidates: Vec<NodeId>,
    ) -> Vec<NodeId> {
        let mut spent = match self.keeps_majority() {
            true => Some(self.impaired(world)),
            false => kind.loses_data().then(|| self.emptied.clone()),
        };
        candidates.retain(|&id| {
            let Some(spent) = &mut spent else { return true };
            let added = spent.insert(id);
            let fits = self.membership.can_spare(spent);
            if added && !fits {
                spent.remove(&id);
            }
            fits
        });
        candidates
    }

    /// The living in random order, but for some group, where a fault would hurt, that comes first.
    fn candidates(&mut self, world: &World<impl Body>) -> Vec<NodeId> {
        let mut nodes = self.rng.some(&self.living(), usize::MAX);
        let (Some(view), Some(&one)) = (world.view(), nodes.first()) else { return nodes };
        let group: Vec<_> = match self.rng.u32(..8) {
            0 => world.leader().into_iter().collect(),
            1 => vec![view.root],
            2 => view.cells.iter().map(|cell| cell.hub).collect(),
            3 => view
                .shards
                .first()
                .iter()
                .flat_map(|shard| [Some(shard.home), shard.standby])
                .flatten()
                .collect(),
            4 => nodes.iter().copied().filter(|id| !view.holders.contains_key(id)).collect(),
            5 => {
                nodes.iter().copied().filter(|&id| world.member(id).site == world.member(one).site).collect()
            }
            6 => nodes.iter().copied().filter(|&id| !world.open_txns(id).is_empty()).collect(),
            _ => Vec::new(),
        };
        nodes.sort_by_key(|id| !group.contains(id));
        nodes
    }

    fn keeps_majority(&self) -> bool {
        self.severity != Severity::Rough
    }

    /// Those who cannot be counted on for a majority just now.
    fn impaired(&self, world: &World<impl Body>) -> Nodes {
        let struck = self.active.iter().flat_map(|fault| &fault.nodes).chain(&self.gone).copied();
        let struck = struck.chain(self.twins.nodes());
        // A newcomer counts from when it is assigned into a view, since that may go live at any moment.
        let assigned = world.view().into_iter().flat_map(|view| &view.members).map(|member| member.id);
        let members = self.membership.members.iter().copied().chain(assigned);
        struck.chain(members.filter(|&id| !world.is_caught_up(id))).collect()
    }

    /// Undoes the faults whose time is up, and does an operator's chores. Call it often.
    pub fn tend(&mut self, world: &mut World<impl Body>) {
        self.stranded.look(world);
        let now = world.now();
        for fault in self.active.extract_if(.., |fault| fault.until <= now).collect::<Vec<_>>() {
            self.undo(world, fault);
        }
        self.tend_twins(world);
        // A node with a corrupt disk believes that it is caught up, until a scrub or its restart finds the
        // damage.
        let is_struck = |id| self.active.iter().any(|fault| fault.nodes.contains(&id));
        let twins = self.twins.nodes();
        self.emptied.retain(|&id| is_struck(id) || twins.contains(&id) || !world.is_caught_up(id));
        let members = self.membership.members.clone();
        for id in self.membership.observe(world, self.evicts) {
            assert!(!self.evicts || self.gone.contains(&id), "node {id} was evicted, though it never failed");
            // A removed node that is left running must do no harm.
            if self.rng.bool() {
                world.wipe(id);
            }
        }
        if members != self.membership.members && self.skew == Skew::Resizing {
            self.strike_at_switch(world);
        }
        if self.rng.one_in(20) {
            self.membership.insist(world, &mut self.rng);
            if self.evicts {
                self.membership.remove_what_cannot_be_evicted(world, &self.gone);
            }
        }
        self.written_off.retain(|&id| world.node(id).is_none());
        if !self.written_off.is_empty() && self.rng.one_in(20) {
            world.command(self.rng.pick(&self.living()), Command::WriteOff(self.written_off.clone()));
        }
        for id in self.living() {
            self.see_why_stopped(world, id);
        }
    }

    fn tend_twins(&mut self, world: &mut World<impl Body>) {
        // A disk that was taken away may be put back one day.
        self.old_disks.extend(self.twins.tend(world, &self.gone));
        let living = self.living();
        self.twins.review_doubts(world, &living, !self.active.is_empty());
        for id in living {
            let is_due = |fault: &Active| matches!(fault.undo, Undo::Start) && fault.nodes == [id];
            if self.twins.was_replaced(world, id) && !self.active.iter().any(is_due) {
                let until = world.now() + self.draw_length(Kind::Kill);
                self.active.push(Active { until, nodes: vec![id], undo: Undo::Start });
            }
        }
    }

    fn undo(&mut self, world: &mut World<impl Body>, fault: Active) {
        match fault.undo {
            Undo::Mend(cut) => return world.mend(cut),
            Undo::Release(senders, to) => return senders.into_iter().for_each(|id| world.release(id, to)),
            Undo::CutPower(cut) => {
                let nodes = self.living().into_iter().filter(|id| fault.nodes.contains(id)).collect();
                self.inflict(world, Kind::PowerCut, nodes);
                return world.mend(cut);
            }
            _ => {}
        }
        for id in fault.nodes.into_iter().filter(|id| !self.gone.contains(id)) {
            match fault.undo {
                Undo::Start => world.start(id),
                Undo::Restart => {
                    // The fault may have struck the twin that is now frozen.
                    self.twins.call_off(world, id);
                    world.restart(id);
                }
                Undo::Resume => world.resume(id),
                Undo::SpeedUpDisk => world.set_disk_trouble(id, None),
                Undo::SpeedUpLinks => world.slow(id, Duration::ZERO),
                Undo::RepairDisk => {
                    world.set_disk_trouble(id, None);
                    // A twin that is now frozen may have a failed write still to hear of.
                    self.twins.call_off(world, id);
                    world.restart(id);
                }
                Undo::Mend(_) | Undo::CutPower(_) | Undo::Release(..) => {}
            }
        }
    }

    /// A node may stop itself only while its disk fails, or if it was replaced.
    fn see_why_stopped(&self, world: &World<impl Body>, id: NodeId) {
        let Some(reason) = world.why_stopped(id).filter(|&reason| *reason != Halt::Replaced) else { return };
        let repair_due = |fault: &Active| matches!(fault.undo, Undo::RepairDisk) && fault.nodes.contains(&id);
        assert!(self.active.iter().any(repair_due), "node {id} stopped for no good reason: {reason:?}");
    }

    /// Cuts the power everywhere, and wipes or puts back as many disks as the promise allows. Some of those may
    /// be written off instead, and in an even cluster one more node may never return.
    pub fn last_blow(&mut self, world: &mut World<impl Body>) {
        let living = self.living();
        living.iter().for_each(|&id| world.cut_power(id));
        let count = if self.rng.bool() { (living.len() - 1) / 2 } else { 0 };
        let shuffled = self.rng.some(&living, usize::MAX);
        let (lost, sound) = shuffled.split_at(count);
        for &id in lost {
            match self.old_disks.get(&id).filter(|_| self.rng.one_in(3)) {
                Some(old) => world.rewind(id, old.clone()),
                None => world.wipe(id),
            }
        }
        self.harm_stores(world, Kind::Wipe, lost);
        if living.len() >= 4 && living.len().is_multiple_of(2) && self.rng.bool() {
            self.gone.insert(sound[0]);
        } else if self.rng.bool() {
            self.written_off = lost[..self.rng.usize(..=count)].to_vec();
            self.gone.extend(&self.written_off);
        }
        self.living().into_iter().for_each(|id| world.start(id));
        self.touched.extend(living);
    }

    /// Wipes more than a minority. One disk is spared: with none, a new cluster would rightly be founded.
    pub fn overstep(&mut self, world: &mut World<impl Body>) {
        let living = self.rng.some(&self.living(), usize::MAX);
        if living.len() < 2 {
            return;
        }
        let (wiped, spared) = living.split_at(self.rng.usize(living.len().div_ceil(2)..living.len()));
        wiped.iter().for_each(|&id| world.wipe(id));
        if self.rng.bool() {
            spared.iter().for_each(|&id| world.cut_power(id));
        }
        for &id in &living {
            let until = world.now() + self.rng.span(ms(1)..=5 * self.timing.suspect_after);
            self.active.push(Active { until, nodes: vec![id], undo: Undo::Start });
        }
        self.touched.extend(living);
    }
}
