//! Views: one Raft group of all nodes decides who the members are, who plays which role, and each recovery
//! point.
//!
//! | | |
//! |---|---|
//! | `consensus` | The Raft group, its state, and its log on disk |
//! | `joining` | How a node, which cannot trust its disk, gets a voter id in that group |
//! | `settled` | Which change of members holds, for all who ask |
//! | `bootstrap` | The cold start, which founds a group when there is none |
//! | `best_log` | Whom it must wait for |
//! | `crash_loops` | Nodes that it had better start without |
//! | `cluster_file` | What this node's file says of members that an old log lacks |
//! | `follower`, `lookout`, `requests` | Watching the leader, replacing it, and asking things of it |
//! | `breaks` | When broken links show that a process is gone |
//! | `stranded` | Getting word to a leader whose link to this node is dead |
//! | `condition` | Whether this node can do its work, which it tells the leader |
//! | `leader` | Watching everybody, and deciding when a view is over |
//! | `loading` | Word that nodes are still loading their logs |
//! | `prober` | Testing links for the leader, which cannot see them |
//! | `broken_calls` | Links that pass each such test, and then break |
//! | `placement` | Who gets which role |
//!
//! `journal/views.md` has the safety argument.

mod absences;
mod best_log;
mod bootstrap;
mod breaks;
mod broken_calls;
mod cluster_file;
mod condition;
mod consensus;
mod context;
mod control;
mod crash_loops;
mod follower;
mod hearsay;
mod joining;
mod leader;
mod loading;
mod lookout;
mod placement;
mod prober;
mod requests;
pub(crate) mod saved;
mod settled;
mod standby_wait;
mod stranded;
#[cfg(test)]
mod tests;

pub use crate::types::membership::{Command, Generation, Growth, Member, Membership};
pub use crate::types::veterans::Veterans;
pub use crate::types::view::{Cell, Reason, Shard, View};
pub(crate) use condition::LogCondition;

use crate::context::Context;
use crate::types::disk::{File, OpId};
use crate::types::inspect::ViewStatus;
use crate::types::messages::{Complaint, ControlMessage, Lineage, Order, RaftLog};
use crate::types::packet::Lane;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::trouble::{Halt, Trouble};
use crate::types::witness::Witness;
use crate::types::{Effect, Incarnation, NodeId, Time, ViewId};
use consensus::{ClusterEntry, RaftStore};
use context::{Clock, ControlContext};
use control::Control;
use std::collections::VecDeque;
use std::sync::Arc;

pub(crate) struct Views {
    me: NodeId,
    clock: Clock,
    store: RaftStore,
    control: Control,
    /// What the rest of the node has been told.
    view: ViewId,
    live: bool,
    is_ending: bool,
    /// The last view that it has been told is planned, and the last of those that it has been ready for.
    planned: ViewId,
    may_enter: ViewId,
    events: VecDeque<ViewEvent>,
    /// Unless an input comes first, ticks have nothing to do until then.
    quiet_until: Time,
}

/// What `Views` tells the rest of the node, in order. Nothing comes until this incarnation is admitted.
pub(crate) enum ViewEvent {
    /// The next view is committed, and waits for [`Views::enter_next`], unless it opens or is replaced first.
    Planned(Arc<View>),
    /// A view newer than any before. Older ones are over.
    Entered(Arc<View>),
    /// The recovery point that opens the view last entered is committed: serve.
    Live(RecoveryPoint),
}

impl Views {
    pub fn new(node_cx: &mut Context, files: &[(File, u64)]) -> Views {
        let (store, mut clock) = (RaftStore::open(node_cx, files), Clock::default());
        let has_fragments = files.iter().any(|(file, _)| matches!(file, File::Segment(_)));
        let knows_of_a_cluster = has_fragments || !node_cx.settings.founder;
        let genesis = RaftLog::genesis(&node_cx.settings.members);
        let mut cx = ControlContext::new(node_cx, &mut clock, genesis.state.members().len());
        Views {
            me: cx.node.me,
            control: Control::new(&mut cx, genesis, knows_of_a_cluster),
            clock,
            store,
            view: ViewId(0),
            live: false,
            is_ending: false,
            planned: ViewId(0),
            may_enter: ViewId(0),
            events: VecDeque::new(),
            quiet_until: Time(0),
        }
    }

    /// Lets `act` work on the control plane, and then delivers what that has sent to itself.
    fn act<T>(
        &mut self,
        node_cx: &mut Context,
        act: impl FnOnce(&mut Control, &mut ControlContext, &mut RaftStore) -> T,
    ) -> T {
        let mut cx = ControlContext::new(node_cx, &mut self.clock, self.control.state().members().len());
        // If the disk takes Raft's writes quickly, the log's are held up, as by reads that hang, and not slow.
        let pace = Some(cx.node.sync_timer.steady_pace(cx.node.now));
        let pace = pace.filter(|&pace| !self.store.was_quicker_than(cx.now, pace));
        let own_write = self.store.usual_write().max(pace.unwrap_or_default());
        cx.timeouts.allow_for_writes(own_write, self.control.joining.founders_write);
        cx.node.slow_write = cx.timeouts.write;
        let result = act(&mut self.control, &mut cx, &mut self.store);
        let incarnation = cx.node.incarnation;
        while let Some(message) = cx.to_self.pop_front() {
            self.control.receive(&mut cx, &mut self.store, self.me, incarnation, message);
        }
        self.quiet_until = Time(0);
        result
    }

    pub fn receive(
        &mut self,
        node_cx: &mut Context,
        from: NodeId,
        sender: Incarnation,
        message: ControlMessage,
    ) {
        if !self.store.is_loading() && from != self.me {
            self.act(node_cx, |control, cx, store| control.receive(cx, store, from, sender, message));
        }
    }

    /// A connection to `peer`, on either lane, closed or could not be made: a hint that it is down.
    pub fn link_broken(&mut self, node_cx: &mut Context, peer: NodeId, lane: Lane) {
        self.act(node_cx, |control, cx, _| control.link_broken(cx, peer, lane));
    }

    pub fn note_handshake(&mut self, peer: NodeId, lane: Lane, goes_on: bool) {
        self.control.prober.note_handshake(peer, lane, goes_on);
    }

    pub fn disk_done(&mut self, node_cx: &mut Context, op: OpId, data: Vec<u8>) {
        self.act(node_cx, |control, cx, store| {
            if let Err(error) = store.disk_done(cx.now, cx.node.me, op, &data) {
                cx.node.effects.push(Effect::Stop(Halt::Unusable(error)));
            } else if let Some(log) = store.take_loaded().filter(|log| log.group_number > 0) {
                let configured = cx.node.settings.members.iter().chain(&cx.node.settings.joiners);
                configured
                    .filter(|member| log.state.address(member.id).is_none())
                    .for_each(|member| control.remember(member));
                control.joining.resume(cx, log);
            }
        });
    }

    pub fn complain(&mut self, node_cx: &mut Context, view: ViewId, complaint: Complaint) {
        self.act(node_cx, |control, _, _| control.requests.complain(view, complaint));
    }

    /// Tells the leader that this node's hub does not answer it.
    pub fn miss_hub(&mut self, node_cx: &mut Context) {
        self.hint_to_leader(node_cx, ControlMessage::HubIsSilent(self.view));
    }

    /// Tells the leader that this node has loaded more of its log.
    pub fn tell_of_load(&mut self, node_cx: &mut Context) {
        self.hint_to_leader(node_cx, ControlMessage::LoadGoesOn);
    }

    /// Whether, since the last call, the leader has said that some node has.
    pub fn take_word_of_load(&mut self) -> bool {
        std::mem::take(&mut self.control.loading.goes_on)
    }

    /// The members who, as the leader has said since the last call, do not hear this hub.
    pub fn take_missed_by(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.control.missed_by)
    }

    fn hint_to_leader(&mut self, node_cx: &mut Context, hint: ControlMessage) {
        self.act(node_cx, |control, cx, _| {
            if let Some(leader) = control.leader(cx.node.me, cx.now) {
                cx.send(leader, hint);
            }
        });
    }

    /// Asks for `recovery_point` to open `view`. It commits only while that view is the newest. Retried until
    /// then.
    pub fn propose_recovery_point(
        &mut self,
        node_cx: &mut Context,
        view: ViewId,
        recovery_point: RecoveryPoint,
    ) {
        self.act(node_cx, |control, _, _| control.requests.propose_recovery_point(view, recovery_point));
    }

    pub fn command(&mut self, node_cx: &mut Context, command: Command) {
        self.act(node_cx, |control, cx, _| match command {
            Command::StepDown => control.retire(cx),
            command => {
                let order = Order { command, after: control.state().last_order() };
                control.requests.command(cx, order);
            }
        });
    }

    /// Called after every batch of inputs, so it must be cheap. Returns when it next needs a call.
    pub fn tick(&mut self, node_cx: &mut Context) -> Time {
        if self.store.is_loading() {
            return Time::NEVER;
        }
        if self.clock.read(node_cx.now) >= self.quiet_until {
            self.quiet_until = loop {
                let (wake, settled) = self.act(node_cx, |control, cx, store| {
                    let wake = control.tick(cx, store);
                    (wake, cx.to_self.is_empty() && wake > cx.now)
                });
                if !self.publish() && settled {
                    break wake;
                }
            };
            self.is_ending = self.control.joining.log().proposes_view();
        }
        self.clock.set_alarm(self.quiet_until)
    }

    /// Turns changes of state into events. Returns whether there may have been any.
    fn publish(&mut self) -> bool {
        if !std::mem::take(&mut self.control.changed) {
            return false;
        }
        self.control.joining.note_members();
        let state = self.control.state();
        let Some(newest) =
            state.placement().map(|placement| placement.id).filter(|_| self.control.joining.admitted)
        else {
            return true;
        };
        // A joiner has nothing to do with the views before its first.
        let concerned =
            state.is_member(self.me) || state.view_members().iter().any(|member| member.id == self.me);
        let is_handover = self.live
            && newest.0 == self.view.0 + 1
            && state.placement().is_some_and(|placement| placement.reason.is_planned())
            && !state.has_recovery_point();
        if is_handover && newest > self.may_enter && concerned {
            if std::mem::replace(&mut self.planned, newest) < newest {
                self.events.push_back(ViewEvent::Planned(Arc::new(state.view().expect("there is a view"))));
            }
        } else if newest > self.view && concerned {
            let view = state.view().expect("there is a view");
            let previous = view.previous.iter().flat_map(|recovery_point| &recovery_point.members);
            let leaving = previous.filter(|member| Member::find(&view.members, member.id).is_none());
            leaving.for_each(|member| self.control.remember(member));
            (self.view, self.live) = (newest, false);
            self.control.requests.enter(newest);
            self.control.standby_wait.is_over |= view.reason == Reason::ColdStart;
            self.events.push_back(ViewEvent::Entered(Arc::new(view)));
        }
        let state = self.control.state();
        if newest == self.view && !self.live && state.is_live() {
            self.live = true;
            self.events.push_back(ViewEvent::Live(
                state.recovery_point().expect("a live view has its recovery point"),
            ));
            self.control.requests.go_live();
        }
        true
    }

    pub fn enter_next(&mut self) {
        (self.may_enter, self.control.changed, self.quiet_until) = (self.planned, true, Time(0));
        self.publish();
    }

    /// That of this process, once it has been admitted.
    pub fn generation(&self) -> Generation {
        self.control.joining.generation.unwrap_or_default()
    }

    /// Whether the next view has been proposed. It is a hint: that view may never be committed.
    pub fn is_view_ending(&self) -> bool {
        self.is_ending
    }

    /// Returns whether that needs a tick at once.
    pub fn note_log(&mut self, log: LogCondition) -> bool {
        let has_changed = self.control.self_check.note(self.clock.last_read(), log);
        let may_work_again = has_changed && !self.control.joining.condition.can_work();
        let is_news = may_work_again || log.is_caught_up && !self.has_caught_up();
        self.control.joining.has_caught_up |= log.is_caught_up;
        (self.control.joining.is_damaged, self.control.joining.warm_in) = (log.is_damaged, log.warm_in);
        self.control.joining.data_bytes = log.data_bytes;
        if is_news {
            self.quiet_until = Time(0);
        }
        is_news
    }

    /// Returns whether that needs a tick at once.
    pub fn note_witness(&mut self, witness: Option<Witness>) -> bool {
        let is_first = std::mem::replace(&mut self.control.joining.witness, witness).is_none()
            && self.control.joining.witness.is_some();
        if is_first {
            self.quiet_until = Time(0);
        }
        is_first
    }

    /// The leader hears of it with the next answer to a heartbeat.
    pub fn note_waiting_in_vain(&mut self, waits_in_vain: bool) {
        self.control.joining.waits_in_vain = waits_in_vain;
    }

    /// Whether this process has ever been caught up.
    pub fn has_caught_up(&self) -> bool {
        self.control.joining.has_caught_up
    }

    /// Whether this is the first disk that the node has had as a member, and it has yet to catch up.
    pub fn disk_is_new(&self) -> bool {
        self.store.is_new()
    }

    /// Whether no change of members has been asked for, or is under way.
    pub fn members_are_settled(&self) -> bool {
        let state = self.control.state();
        state.is_live() && state.joining.is_empty() && state.leaving.is_empty()
    }

    pub fn disk_hangs(&self) -> bool {
        self.control.disk_hangs()
    }

    /// Whether it could take part in a new view: its log is loaded, and its disk does not hang.
    pub fn can_work(&self) -> bool {
        self.control.joining.condition.can_work()
    }

    /// Whether a leader with a working majority was heard, no longer ago than an election takes.
    pub fn has_working_majority(&self) -> bool {
        self.control.has_working_majority
    }

    pub fn absences(&self) -> u64 {
        self.control.absences.count
    }

    /// Whether it has lately heard a leader, or is one.
    pub fn is_led(&self) -> bool {
        self.control.leader(self.me, self.clock.last_read()).is_some()
    }

    pub fn next_event(&mut self) -> Option<ViewEvent> {
        self.events.pop_front()
    }

    /// Any node that this one may need to reach: a member, a former one, or one that is joining.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.control.address(id)
    }

    pub fn has_seen_off(&self, id: NodeId) -> bool {
        self.control.state().has_seen_off(id)
    }

    pub fn is_leader(&self) -> bool {
        self.control.leader(self.me, self.clock.last_read()) == Some(self.me)
    }

    pub fn lineage(&self) -> &Lineage {
        &self.control.state().lineage
    }

    /// The status by which to judge one more order: that of the newest log, as if it had this node's earlier orders.
    pub fn forecast(&self) -> ViewStatus {
        let mut state = self.control.state().clone();
        for command in self.control.requests.commands() {
            if !state.heeds(command) {
                state.apply(ClusterEntry::Command(state.allowed_of(command.clone())));
            }
        }
        let ids = |members: &[Member]| members.iter().map(|member| member.id).collect();
        let membership = Membership {
            members: ids(state.members()),
            joining: ids(&state.joining),
            leaving: state.leaving.iter().copied().collect(),
            removed: state.seen_off().collect(),
            at_rest: false,
        };
        ViewStatus { membership, growth: state.growth, ..self.status(false) }
    }

    /// The log says whether its data `is_spread` over the members of the view.
    pub fn status(&self, is_spread: bool) -> ViewStatus {
        let (now, admitted) = (self.clock.last_read(), self.control.joining.admitted);
        let is_newest = self.control.state().placement().is_some_and(|placement| placement.id == self.view);
        let live = self.live && admitted && is_newest;
        let changing = if is_newest { Trouble::Recovering } else { Trouble::AwaitsView };
        ViewStatus {
            view: self.view,
            live,
            admitted,
            leader: self.control.leader(self.me, now),
            down: self.control.down(),
            sound: self.control.sound(),
            hearsay: self.control.hearsay(self.me, now),
            disk_hangs: self.control.disk_hangs(),
            awaits_standbys: !self.control.standby_wait.is_over,
            retiring: self.control.joining.retiring,
            membership: self.control.joining.settled.membership(self.control.state(), live && is_spread),
            growth: self.control.state().growth.clone(),
            cannot_coordinate: self.control.cannot_coordinate(self.me, now),
            census: self.control.census(),
            trouble: self.control.trouble(self.me, now).or((!live).then_some(changing)),
        }
    }
}
