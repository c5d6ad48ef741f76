//! What a node tells of itself. None of it changes anything.

use super::Node;
use crate::client_side::Client;
use crate::hub::Hub;
use crate::log::salvage::SavedTables;
use crate::types::inspect::{Counters, DiskAtRest, Holdings, HotObject, Sighting, Status, ViewStatus};
use crate::types::membership::Member;
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Epoch, NodeId, ObjectId, Time, Value};
use std::collections::BTreeMap;
use std::sync::Arc;

impl Node {
    /// Where to reach a node that this one sends to.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.views.member(id)
    }

    /// Whether its log has dropped that node. The [removal](crate::views::Membership::removed) holds a few entries later.
    pub fn has_seen_off(&self, id: NodeId) -> bool {
        self.views.has_seen_off(id)
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    pub fn counters(&self) -> &Counters {
        &self.client.cx.counters
    }

    /// Until when its driver may let packets lie, having last read them at `last_look`. Only hubs do that.
    pub fn next_look(&self, last_look: Time) -> Time {
        match &self.roles {
            Some(roles) if !roles.listens() => self.client.cx.outbox.pace.next_look(last_look),
            _ => last_look,
        }
    }

    /// When a busy hub will next read its packets, though none wakes it. It is long past on any other node.
    pub fn planned_look(&self) -> Time {
        self.client.cx.in_drivers_time(self.client.cx.outbox.pace.planned_look)
    }

    /// Beside its client's.
    pub fn note_usual(&self, lines: &mut crate::UsualLines) {
        lines.add(&self.roles);
        lines.add(&self.lull);
        lines.add(&self.ahead);
        lines.add(&self.view);
        self.view.iter().for_each(|view| lines.add(&view.id));
    }

    pub fn is_leader(&self) -> bool {
        self.views.is_leader()
    }

    /// Whether it can run transactions now. What has become of its own says so best. An idle node takes the leader's word.
    pub fn is_serving(&self) -> bool {
        let (member, cx) = (&self.client.member, &self.client.cx);
        let commits =
            self.views.is_led() && member.has_committed_within(cx, cx.settings.timing.longest_round_trip());
        let has_majority =
            commits || self.views.has_working_majority() || cx.planted(Bug::ServeWithoutMajority);
        member.is_serving() && !member.waits_in_vain(cx) && !self.halted && has_majority
    }

    /// Whether it serves, and nothing suggests otherwise. This tells of a cut sooner, and also of one that will be brief.
    pub fn is_in_touch(&self) -> bool {
        let (member, cx) = (&self.client.member, &self.client.cx);
        self.is_serving()
            && (self.views.is_led() || member.has_committed_within(cx, cx.settings.timing.turn_deadline))
            && !member.is_stalled(cx)
    }

    /// Whether it has yet to join, has lacked a majority for longer than an election takes, or its lease has run out.
    /// A change of view is none of these.
    pub fn is_cut_off(&self) -> bool {
        let member = &self.client.member;
        !member.has_joined() || !self.views.has_working_majority() || member.has_given_up()
    }

    /// It rises whenever other nodes show that they have gone on while this one stood still.
    pub fn absences(&self) -> u64 {
        self.views.absences()
    }

    pub fn status(&self) -> Status {
        let at_hub = self.hub().map_or(0, |hub| hub.objects_held());
        let log = self.log.status(&self.client.cx);
        Status {
            id: self.client.cx.me,
            serving: self.is_serving(),
            prefers_roles: self.client.cx.settings.prefers_roles,
            open_txns: self.client.member.open_count(),
            waiting_txns: self.client.member.suspended_count(),
            objects_held: self.client.member.objects_cached() + at_hub,
            guests: self.guests().count(),
            views: self.views.status(log.earlier_members.is_empty() && !log.copying),
            log,
        }
    }

    /// What the cluster would be heading for, if it had stored the orders that this node still has to pass on.
    pub fn forecast(&self) -> ViewStatus {
        self.views.forecast()
    }

    pub fn sighting(&self, object: ObjectId) -> Sighting {
        self.roles.as_ref().map(|roles| roles.sighting(self.client.cx.now, object)).unwrap_or_default()
    }

    /// The objects with the most waiters at this node, most first.
    pub fn hot_objects(&self, most: usize) -> Vec<HotObject> {
        self.roles.as_ref().map(|roles| roles.hot_objects(self.client.cx.now, most)).unwrap_or_default()
    }

    /// Whether it is the root, and thousands of requests wait there.
    pub fn has_backlog(&self) -> bool {
        self.roles.as_ref().is_some_and(|roles| roles.has_backlog())
    }

    /// Objects that this node, as a hub of its view, could accept a write to now. It walks them all.
    pub fn writable_objects(&self) -> Vec<ObjectId> {
        self.hub().map(|hub| hub.writable_objects()).unwrap_or_default()
    }

    /// Has it read what is new in its store, without waiting for its hub's word. Poll it then.
    pub fn follow_store(&mut self) {
        self.lull = None;
        self.log.follow_store();
    }

    pub fn is_following_store(&self) -> bool {
        self.log.is_following_store()
    }

    /// It walks every epoch. In a store, it knows only what it has followed.
    pub fn holdings(&self) -> Holdings {
        self.log.holdings(&self.client.cx, None)
    }

    /// The same by what a new process would find intact on that disk. It reads the whole log.
    pub fn holdings_after_start(&self, disk: DiskAtRest) -> Holdings {
        self.log.holdings(&self.client.cx, Some(disk))
    }

    /// A copy of this node's table of a shard in its view, and the first epoch that is not in it.
    pub fn table(&self, shard: usize) -> Option<(Epoch, BTreeMap<ObjectId, Value>)> {
        self.log.table(shard)
    }

    /// A copy of all its tables, for a [salvage](crate::salvage). It needs no other node, and walks every object.
    pub fn save_tables(&self) -> Option<SavedTables> {
        self.log.save_tables(self.views.lineage())
    }

    /// The size of its log, without the segments that are free.
    pub fn log_bytes(&self) -> u64 {
        self.log.log_bytes()
    }

    /// The bytes of writes in the epoch that this node, as a hub, has open.
    pub fn open_epoch_bytes(&self) -> usize {
        self.hub().map_or(0, |hub| hub.open_epoch_bytes())
    }

    /// The size of each value that this node holds as a hub, and that nobody is using. It walks them all.
    pub fn idle_values(&self) -> impl Iterator<Item = usize> {
        self.hub().into_iter().flat_map(Hub::idle_values)
    }

    fn hub(&self) -> Option<&Hub> {
        self.roles.as_ref()?.hub()
    }
}
