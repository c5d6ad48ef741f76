//! Read-only inspection of a world.

use super::bodies::Standing;
use super::{Body, Input, Open, Process, Ticket, World};
use harbor_core::disk::OpId;
use harbor_core::inspect::{Counters, Status};
use harbor_core::trouble::Halt;
use harbor_core::views::{Member, View};
use harbor_core::{Node, NodeId, Party, Time};
use std::fmt::Write;
use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

impl<B: Body> World<B> {
    pub fn now(&self) -> Time {
        self.now
    }

    /// Every machine, up or not, a member or not.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.machines.iter().map(|machine| machine.member.id).collect()
    }

    pub fn member(&self, id: NodeId) -> &Member {
        &self.machine(id).member
    }

    /// `None` if it is down, or a guest.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.party(id)?.as_member()
    }

    pub fn party(&self, id: NodeId) -> Option<&Party> {
        self.machine(id).process.as_ref().map(|process| &process.node)
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.machine(id).process.is_some()
    }

    /// Whether that very process still runs.
    pub(super) fn is_living(&self, id: NodeId, life: super::Life) -> bool {
        self.machine(id).life == life && self.is_up(id)
    }

    pub fn is_paused(&self, id: NodeId) -> bool {
        self.machine(id).process.as_ref().is_some_and(|process| process.backlog.is_some())
    }

    pub fn is_awake(&self, id: NodeId) -> bool {
        self.is_up(id) && !self.is_paused(id)
    }

    /// Whether no partition lies between the two, in either direction.
    pub fn are_linked(&self, a: NodeId, b: NodeId) -> bool {
        !self.network.is_cut(a, b) && !self.network.is_cut(b, a)
    }

    pub fn has_partitions(&self) -> bool {
        self.network.has_cuts()
    }

    /// Whether partitions lie between the two, in both directions.
    pub fn are_parted(&self, a: NodeId, b: NodeId) -> bool {
        self.network.is_cut(a, b) && self.network.is_cut(b, a)
    }

    /// What faults add to a packet's way between the two.
    pub fn slowness_between(&self, a: NodeId, b: NodeId) -> Duration {
        if a == b { Duration::ZERO } else { self.network.slowness(a) + self.network.slowness(b) }
    }

    /// When its process started, or never if it is down.
    pub fn started_at(&self, id: NodeId) -> Time {
        self.machine(id).process.as_ref().map_or(Time::NEVER, |process| process.started_at)
    }

    /// When the last of its processes to end had started.
    pub fn last_started_at(&self, id: NodeId) -> Time {
        self.machine(id).last_started_at
    }

    /// Whether it is awake, and serves in the newest view. For a guest, its hub must too.
    pub fn serves_newest(&self, id: NodeId) -> bool {
        if let Some(guest) = self.guest(id) {
            return self.is_awake(id)
                && guest.is_serving()
                && guest.hub().is_some_and(|hub| self.serves_newest(hub));
        }
        let own = self.node(id).and_then(Node::view).map(|view| view.id);
        self.is_awake(id) && self.is_serving(id) && own == self.view().map(|view| view.id)
    }

    pub fn is_serving(&self, id: NodeId) -> bool {
        self.party(id).is_some_and(Party::is_serving)
    }

    /// Whether the node has been admitted since its start, and holds all that it may have acknowledged.
    pub fn is_caught_up(&self, id: NodeId) -> bool {
        self.node(id).map(Node::status).is_some_and(|status| status.views.admitted && status.log.caught_up)
    }

    /// What the node said, if it stopped itself.
    pub fn why_stopped(&self, id: NodeId) -> Option<&Halt> {
        self.machine(id).stopped.as_ref()
    }

    /// The newest view that any running node has entered.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.running().filter_map(Party::view).max_by_key(|view| view.id)
    }

    /// The running node that calls itself leader, and has the newest view among those that do.
    pub fn leader(&self) -> Option<NodeId> {
        let claims =
            self.running().filter_map(Party::as_member).filter(|node| node.is_leader()).map(Node::status);
        claims.max_by_key(|status| status.views.view).map(|status| status.id)
    }

    /// Named as `harbor status` names them.
    pub fn roles(&self, id: NodeId) -> Vec<&'static str> {
        let Some(view) = self.view() else { return Vec::new() };
        let leads = self.node(id).is_some_and(|node| node.status().views.leader == Some(id));
        let roles = view.roles_of(id).into_iter().chain([("leader", leads)]);
        roles.filter_map(|(role, held)| held.then_some(role)).collect()
    }

    /// Transactions that a running node has accepted and not answered.
    pub fn open_txns(&self, id: NodeId) -> Vec<Ticket> {
        self.machine(id).process.iter().flat_map(Process::tickets).collect()
    }

    /// Whether all its threads are in bodies that have overrun the time limit, so that it can run no other.
    pub(crate) fn is_out_of_threads(&self, id: NodeId) -> bool {
        let limit = self.setup.settings.timing.body_limit;
        self.machine(id).process.as_ref().is_some_and(|process| process.threads.are_stuck(self.now, limit))
    }

    /// How many windows the busiest link has carried in full packets, since [`World::forget_carried_bytes`].
    pub(crate) fn windows_carried(&self) -> usize {
        self.bytes.carried.values().max().map_or(0, |bytes| bytes / self.setup.settings.limits.window_bytes)
    }

    /// Of the newest view's homes. A home counts none until it has loaded them.
    pub(crate) fn table_bytes(&self) -> u64 {
        let homes =
            self.view().into_iter().flat_map(|view| &view.cells).filter_map(|cell| self.node(cell.hub));
        homes.map(|home| home.status().log.object_bytes).sum()
    }

    /// How many whole windows the largest record has filled.
    pub(crate) fn windows_in_a_record(&self) -> usize {
        self.bytes.largest_record / self.setup.settings.limits.window_bytes
    }

    /// Of every transaction that a running node has come to, and has not answered.
    pub(crate) fn progress(&self) -> impl Iterator<Item = Standing> {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.flat_map(|process| process.txns.values().map(Open::progress))
    }

    /// The sum over every process that has run.
    pub fn counters(&self) -> Counters {
        let mut total = self.past_counters.clone();
        self.running().for_each(|node| add_counters(&mut total, node.counters()));
        total
    }

    /// How many inputs the machine has handled. Here that stands in for processor time.
    pub fn inputs(&self, id: NodeId) -> u64 {
        self.machine(id).inputs
    }

    /// The most objects that any node has worked on from the end of one poll to the end of the next.
    pub fn longest_poll(&self) -> u64 {
        self.longest_poll
    }

    /// What a running node lists of its log.
    pub fn holdings(&self, id: NodeId) -> Option<harbor_core::inspect::Holdings> {
        Some(self.machine(id).process.as_ref()?.node.as_member()?.holdings())
    }

    pub fn disk_bytes(&self, id: NodeId) -> u64 {
        self.machine(id).disk.files().bytes()
    }

    /// Of those that its disk has yet to finish.
    pub fn oldest_write(&self, id: NodeId) -> Option<OpId> {
        self.machine(id).disk.oldest_write()
    }

    /// A hash of when each node got each input and, in a thorough world, of every packet's bytes.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    /// The newest view and each node's status, for whoever must find out why a run is stuck.
    pub fn describe(&self) -> String {
        let mut text = match self.view() {
            Some(view) => {
                let hubs: Vec<_> = view.cells.iter().map(|cell| cell.hub.0).collect();
                let (id, members, k, root, sites) =
                    (view.id, view.members.len(), view.k, view.root, &view.sites);
                format!("{id:?}: {members} members, k {k}, root {root}, sites {sites:?}, hubs {hubs:?}\n")
            }
            None => "no view\n".to_owned(),
        };
        for id in self.nodes().into_iter().take(64) {
            let paused = if self.is_paused(id) { "paused, " } else { "" };
            _ = match self.party(id) {
                Some(node) => writeln!(text, "  n{id}: {paused}{}", summary(node.status())),
                None => writeln!(
                    text,
                    "  n{id}: down ({})",
                    self.why_stopped(id).map_or("killed".into(), |halt| format!("{halt:?}"))
                ),
            };
        }
        text
    }

    fn running(&self) -> impl Iterator<Item = &Party> {
        self.machines.iter().filter_map(|machine| machine.process.as_ref()).map(|process| &process.node)
    }
}

fn summary(Status { serving, open_txns, views, log, .. }: Status) -> String {
    let flags = [
        (views.admitted, " admitted"),
        (views.live, " live"),
        (serving, " serving"),
        (log.caught_up, " caught-up"),
    ];
    let flags: String = flags.into_iter().filter_map(|(is_set, name)| is_set.then_some(name)).collect();
    let (view, watermark, leader) = (views.view.0, log.watermark.0, views.leader.map(|leader| leader.0));
    let trouble: String =
        [views.trouble, log.trouble].into_iter().flatten().map(|trouble| format!("; {trouble:?}")).collect();
    format!("view {view}{flags}, leader {leader:?}, watermark {watermark}, {open_txns} open{trouble}")
}

pub(super) fn add_counters(total: &mut Counters, more: &Counters) {
    total.committed += more.committed;
    total.failed += more.failed;
    total.retries += more.retries;
    total.local_commits += more.local_commits;
    total.hosted_calls += more.hosted_calls;
    total.waiters_woken += more.waiters_woken;
    total.snapshot_commits += more.snapshot_commits;
    total.roll_calls += more.roll_calls;
    total.snapshot_bytes += more.snapshot_bytes;
    total.packets_sent += more.packets_sent;
    total.waking_packets += more.waking_packets;
    total.messages_sent += more.messages_sent;
    total.messages_handled += more.messages_handled;
    total.objects_handled += more.objects_handled;
    total.notes_examined += more.notes_examined;
    total.txns_checked += more.txns_checked;
    total.object_hops += more.object_hops;
    total.rerouted += more.rerouted;
    total.handoffs += more.handoffs;
    total.parked += more.parked;
    total.counted += more.counted;
    total.revocations += more.revocations;
    total.fencings += more.fencings;
    more.rare.iter().for_each(|(path, count)| *total.rare.entry(path).or_default() += count);
}

/// Cuts each long list of plain numbers down to its start and its length, so that a trace can be read.
pub(super) fn shorten_bytes(line: &str) -> String {
    const SHOWN: usize = 12;
    let mut pieces = line.split('[');
    let mut short = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (list, rest) = piece.split_at(piece.find(|c| !matches!(c, '0'..='9' | ',' | ' ')).unwrap_or(0));
        _ = match list.match_indices(',').nth(SHOWN) {
            Some((end, _)) => write!(short, "[{}, … {} in all{rest}", &list[..end], list.split(',').count()),
            None => write!(short, "[{piece}"),
        };
    }
    short
}

impl<B: Body> Process<B> {
    pub(super) fn tickets(&self) -> impl Iterator<Item = Ticket> {
        let backlog = self.backlog.iter().flatten();
        let untaken =
            backlog.filter_map(|input| if let Input::Submit(open) = input { Some(open) } else { None });
        self.txns.values().chain(self.event_loop.submissions()).chain(untaken).map(Open::ticket)
    }
}
