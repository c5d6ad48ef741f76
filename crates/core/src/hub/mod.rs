//! A hub: the leaf of the directory for one cell, and the holder of its members' objects.
//!
//! | part | owns |
//! |---|---|
//! | [`object_table`] | the objects that are here, and each one's wait queue |
//! | [`turns`] | each request, from when it is let in until its record is accepted |
//! | [`snapshots`] | read-only transactions, which take no turn |
//! | [`crowds`] | the objects at which several undeclared bodies have just begun |
//! | [`waiters`] | requests that are kept until something that their body read is different |
//! | [`proofs`] | reads of nothing, which ask whether the cluster works |
//! | [`roll_calls`] | acknowledging reads while nobody writes, with no sync |
//! | [`sessions`] | the members: sessions, accepted records, and who has fallen silent |
//! | [`guests`] | the seats that it has lent, and what their tenants may say, hold and add |
//! | [`tick`] | when a busy cell's members are sent their packets |
//! | [`postponed`] | turns and records that wait for room in an epoch |
//! | [`abandoned`] | requests whose transactions have given up |
//! | [`rebuilding`] | requests that wait for a shard to be rebuilt |
//! | [`fetch_queue`] | as a home: objects that leave the shard or come back to it, and the values of hollow ones |
//! | [`eviction`] | which idle objects to send home |
//! | [`flow_control`] | how many bytes of objects are on their way over each link |
//! | [`credit`] | how much it may accept before it next hears of the room on disks and in memory |
//! | [`procedures`] | members' calls that it runs itself, and how much of its time they may have |
//! | [`hushes`] | who has asked for a hush, and the ration of those for guests that may only read |
//! | [`requests`] | (no state) how a turn begins |
//! | [`extensions`] | (no state) a turn that waits for more objects |
//! | [`expiry`] | (no state) deleting what has ended, for a guest that may only read |
//! | [`commit`] | (no state) how a turn ends: the commit point |
//!
//! It also has an `AdmissionQueue`, from the admission module, and its `Epochs`, from the log.

mod abandoned;
mod collected;
mod commit;
mod credit;
mod crowds;
mod eviction;
mod expiry;
mod extensions;
mod fetch_queue;
mod flow_control;
mod guests;
mod hushes;
mod inspect;
mod member_windows;
mod object_table;
mod postponed;
mod prefetch;
mod procedures;
mod proofs;
mod rebuilding;
mod requests;
mod roll_calls;
mod sessions;
mod snapshots;
mod tick;
mod turns;
mod waiters;

pub(crate) use guests::{Breach, Seating, hub_for};

use crate::admission::{AdmissionQueue, Waiting};
use crate::context::Context;
use crate::directory::{Gate, Tree, VertexAddress};
use crate::log::{Epochs, Log};
use crate::types::Rare;
use crate::types::client::Failure;
use crate::types::line::UserId;
use crate::types::messages::{
    Cutoff, Destination, Down, Level, ObjectTransfer, ToHub, ToMember, Up, ValueSource,
};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{CellId, Epoch, MemberIndex, NodeId, ObjectId, Time};
use abandoned::AbandonedRequests;
use credit::RoomCredit;
use eviction::Eviction;
use fetch_queue::FetchQueue;
use flow_control::FlowControl;
use guests::{Holds, Overdraft, Rations, Seats};
use object_table::ObjectTable;
use postponed::Postponed;
use procedures::Procedures;
use proofs::Proofs;
use rebuilding::AwaitingRebuild;
use roll_calls::{HeadCount, RollCalls};
use sessions::SessionTable;
use snapshots::Snapshots;
use std::sync::Arc;
use std::time::Duration;
use tick::Tick;
use turns::Turns;
use waiters::Waiters;

pub(crate) struct Hub {
    view: Arc<View>,
    cell: CellId,
    parent: VertexAddress,
    gate: Gate,
    table: ObjectTable,
    admission_queue: AdmissionQueue,
    turns: Turns,
    snapshots: Snapshots,
    crowds: crowds::CrowdWatch,
    waiters: Waiters,
    roll_calls: RollCalls,
    head_count: HeadCount,
    proofs: Proofs,
    sessions: SessionTable,
    seats: Seats,
    holds: Holds,
    resting: Rations,
    credit: RoomCredit,
    overdraft: Overdraft,
    tick: Tick,
    epochs: Epochs,
    first_epoch: Epoch,
    postponed: Postponed,
    procedures: Procedures,
    hush_ration: hushes::Ration,
    hush_askers: hushes::Askers,
    awaiting_rebuild: AwaitingRebuild,
    fetch_queue: FetchQueue,
    eviction: Eviction,
    abandoned: AbandonedRequests,
    next_check: Time,
}

impl Hub {
    /// This node's hub, if the view makes it one.
    pub fn new(cx: &Context, view: &Arc<View>, first_epoch: Epoch) -> Option<Hub> {
        let cell = view.cell_of_hub(cx.me)? as CellId;
        let parent = Tree(view).parent_of_hub(cell);
        Some(Hub {
            view: view.clone(),
            cell,
            parent,
            gate: Gate::new(cx, view, Level::Hub, Some(parent)),
            table: ObjectTable::new(FlowControl::new(view.clone()), cell),
            admission_queue: AdmissionQueue::new(cx.now, view.cells.len()),
            turns: Turns::default(),
            crowds: Default::default(),
            snapshots: Snapshots::new(view.clone()),
            waiters: Waiters::new(view.hubs().filter(|&hub| hub != cx.me).collect()),
            roll_calls: RollCalls::new(view.clone()),
            head_count: HeadCount::new(view.clone(), cell),
            proofs: Proofs::default(),
            sessions: SessionTable::new(cx, &view.cells[usize::from(cell)].members),
            seats: Seats::new(cx, view, cell.into()),
            holds: Holds::default(),
            resting: Rations::default(),
            credit: RoomCredit::default(),
            overdraft: Overdraft::default(),
            tick: Tick::new(view.cells[usize::from(cell)].members.len()),
            epochs: Epochs::new(cx, view.clone(), cell, first_epoch),
            first_epoch,
            postponed: Postponed::default(),
            hush_ration: Default::default(),
            hush_askers: Default::default(),
            procedures: Procedures::new(view),
            awaiting_rebuild: AwaitingRebuild::new(view.clone()),
            fetch_queue: FetchQueue::new(view.clone()),
            eviction: Eviction::default(),
            abandoned: AbandonedRequests::default(),
            next_check: Time::NEVER,
        })
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: ToHub) {
        match message {
            ToHub::Move { object, to, transfer } => self.take_transfer(cx, from, object, to, transfer),
            ToHub::MoveHollow { object, to, transfer, bytes } => {
                self.take_transfer(cx, from, object, to, ObjectTransfer { left_out: bytes, ..transfer })
            }
            ToHub::Refill { object, to } => self.fetch_queue.refill(object, to, &mut self.epochs),
            ToHub::Landed { bytes } => self.table.flow_control.take_receipt(cx, from, bytes),
            ToHub::Answer(answer) => self.snapshots.take_answer(cx, from, *answer),
            ToHub::RollCall(cutoff) => self.head_count.take_call(cx, from, cutoff, &self.epochs),
            ToHub::RollCallAnswer(cutoff) => self.roll_calls.take_answer(from, cutoff),
            ToHub::Claim { object, hunger_ms } => self.waiters.take_claim(cx.now, from, object, hunger_ms),
            ToHub::WithdrawClaim(object) => self.waiters.withdraw_claim(from, object),
            ToHub::RationHush { asker, millis } => self.ration_hush(cx, asker, millis),
            ToHub::HushFor { what, asker, millis } => self.pass_hush_on(cx, what, asker, millis),
            ToHub::HeldByReader { user, lanes } => self.resting.charge(cx, UserId(user), &lanes),
            _ => self.hear_member(cx, from, message),
        }
    }

    fn take_transfer(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        object: ObjectId,
        to: Destination,
        transfer: ObjectTransfer,
    ) {
        self.table.flow_control.note_arrival(cx, from, &transfer);
        match to {
            Destination::Turn(ticket) => {
                self.table.arrive(cx, object, ticket.number, transfer);
                self.turns.note_arrival(cx.now, ticket.number);
            }
            Destination::Home(number) => self.fetch_queue.arrive(object, number, transfer),
            Destination::Refill(ticket) => {
                if self.table.refill(cx, object, ticket.number, transfer.value) {
                    self.turns.note_refilled(object, &self.table);
                    // The turn that asked may be gone.
                    self.shed_if_full(cx, object);
                }
            }
        }
    }

    fn hear_member(&mut self, cx: &mut Context, from: NodeId, message: ToHub) {
        let Some(member_index) = self.sessions.member_index_of(from) else { return };
        if let ToHub::Attach { incarnation, attempt } = message {
            self.fence(cx, member_index);
            self.sessions.attach(cx, member_index, incarnation, attempt, self.view.feed.prefixes());
            self.tell_if_overdrawn(cx, member_index);
            return self.head_count.note_attached(cx, member_index, &self.sessions);
        }
        if !self.sessions.is_attached(member_index) && !cx.planted(Bug::AcceptFencedRecord) {
            return cx.send(from, ToMember::Fenced);
        }
        if message.begins_transaction() {
            self.tick.note_transaction(cx, member_index);
        }
        match message {
            ToHub::Request(request) if !request.wants.is_sorted_by(|a, b| a.object < b.object) => {
                self.fence(cx, member_index)
            }
            ToHub::Request(request)
                if cx.planted(Bug::RefuseHalf)
                    && request.is_for_client()
                    && request.ask.txn.0.is_multiple_of(2) =>
            {
                cx.send(from, ToMember::Refused(request.ask, Failure::DeadlineMissed))
            }
            ToHub::Request(request)
                if request.is_for_client() && self.turns_away(cx, member_index, &request) => {}
            ToHub::Request(request) if self.wants_proof(member_index, &request) => {
                let asker = (member_index, self.sessions.session(member_index));
                self.proofs.take(cx, asker, request.ask, &mut self.head_count, self.epochs.open())
            }
            ToHub::Request(request) if request.source != ValueSource::Turn => {
                self.snapshots.enqueue(self.waiting(cx, member_index, *request), &self.sessions)
            }
            ToHub::Request(request) => {
                self.crowds.note(cx, from, &request);
                self.take_request(cx, self.waiting(cx, member_index, *request))
            }
            ToHub::SnapshotDropped { bytes } => self.snapshots.note_dropped(cx, member_index, bytes),
            ToHub::Present(number) => self.head_count.take_answer(cx, member_index, number, &self.sessions),
            ToHub::Report(report) => self.take_report(cx, member_index, report),
            ToHub::Wait { grant, read } => self.take_wait(cx, member_index, grant, read),
            ToHub::Extend { ask, grant, wants } => self.take_extension(cx, member_index, ask, grant, wants),
            ToHub::StopWaiting(txn) => self.waiters.forget(member_index, txn),
            ToHub::Abandoned(txn) => self.abandoned.note(member_index, txn),
            ToHub::Return(object) => self.take_return(member_index, object),
            ToHub::Test(record) => self.take_test(cx, member_index, *record),
            ToHub::WantEpoch => self.proofs.note_sync(self.epochs.want()),
            ToHub::ReleaseToken(txn) => {
                self.resting.release_token(member_index, txn);
                if let Some(token_id) = self.sessions.release_token(member_index, txn) {
                    self.parent.send_up(cx, Up::ReleaseToken(token_id));
                }
            }
            ToHub::Collected(txn) => self.sessions.accepted(member_index).drop_results_through(txn),
            ToHub::ExpireCalls { until } => self.expire_calls(cx, member_index, until),
            ToHub::Hush { what, millis } => self.take_hush(cx, member_index, what, millis),
            ToHub::Slow { round_trip_us } => {
                self.sessions.set_lag(cx, member_index, Duration::from_micros(round_trip_us.into()))
            }
            _ => {}
        }
    }

    pub fn going_down(&mut self, cx: &mut Context, message: Down) {
        match message {
            Down::Admit(mut admission) => {
                self.gate.note_admitted_above(&mut admission);
                if let (None, Some(opened)) =
                    (admission.counted_by, self.turns.opened(admission.ticket.number))
                {
                    self.admission_queue.note_order(cx.now - opened);
                }
                self.admit(cx, admission);
            }
            Down::Withdrawn(ticket) => {
                self.gate.note_withdrawn(ticket);
                self.withdraw(cx, ticket.number);
            }
            Down::Held(ticket) => {
                self.gate.note_held_above(ticket);
                self.admission_queue.leave_window(ticket.number)
            }
            Down::Give(object, delivery) => {
                if let Some(first) = self.table.give(cx, object, delivery, &self.sessions) {
                    self.turns.hurry(cx, first, &self.sessions);
                }
            }
            Down::Lend { object, to, hot } => self.table.lend(cx, object, to, hot),
            Down::Unreserve { claims, .. } => self.gate.unreserve(&claims),
            Down::Fetch { object, to } => self.fetch_queue.fetch(object, to),
            Down::Expect { object, number } => self.fetch_queue.expect(object, number),
        }
    }

    /// Another hub has closed `epoch`. Whatever it sends from now on may be from a later one.
    pub fn note_peer_closed(&mut self, cx: &mut Context, from: NodeId, epoch: Epoch) {
        if epoch == self.epochs.open() {
            self.snapshots.take(cx, Cutoff::closing(epoch), &self.table);
        }
        self.epochs.witness(cx, from, epoch);
        // What has waited goes ahead of whatever comes next.
        if self.postponed.wake(self.epochs.open(), self.epochs.watermark()) {
            self.run_until_idle(cx);
        }
    }

    /// Whether a hot object is here or will come, on its tour. Each delay of this hub's then lengthens the lap.
    pub fn has_hot_turns(&self) -> bool {
        self.turns.has_touring()
    }

    pub fn is_attached(&self, peer: NodeId) -> bool {
        self.sessions.member_index_of(peer).is_some_and(|index| self.sessions.is_attached(index))
    }

    /// Whether that member owes something, and has been granted no large value. A packet that is long on its way there is
    /// then the log's, and no reason for the others to wait.
    pub fn is_held_up_by(&self, peer: NodeId) -> bool {
        let index = self.sessions.member_index_of(peer);
        index.is_some_and(|index| self.sessions.owes(index) && !self.turns.has_lent_much(index))
    }

    pub fn note_round_trip(&mut self, cx: &mut Context, peer: NodeId, took: Duration) {
        if let Some(member_index) =
            self.sessions.member_index_of(peer).filter(|&index| self.sessions.is_attached(index))
        {
            self.sessions.note_lag(cx, member_index, took);
        }
    }

    pub fn link_broken(&mut self, cx: &mut Context, peer: NodeId) {
        if let Some(member_index) = self.sessions.member_index_of(peer) {
            self.sessions.note_loss(member_index);
            self.fence(cx, member_index);
        }
    }

    /// Carries on as far as it can, and returns when it next needs a call.
    pub fn tick(&mut self, cx: &mut Context, log: &Log, view_is_ending: bool) -> Time {
        self.fetch_queue.serve(cx, log, &mut self.epochs, &mut self.table.flow_control);
        // Before any acknowledgement, which may confirm a refusal.
        let room = self.follow_room(cx, log);
        let answered = self.roll_calls.answered_by_all();
        let acknowledged =
            self.epochs.acknowledge(cx, log.watermark(), answered, |cx, member_index, records| {
                self.sessions.tell_durable(cx, member_index, records)
            });
        self.turns.laggards.hurry_durable(cx, log.watermark(), &self.sessions);
        for reader in self.snapshots.answer(cx, acknowledged, &self.sessions) {
            self.take_request(cx, reader);
        }
        self.procedures.sound_members = log.sound_members();
        self.turns.resume_confirmed(cx, acknowledged);
        for waiting in self.awaiting_rebuild.follow(log.rebuilding()) {
            self.admission_queue.wait(waiting);
        }
        self.admission_queue.review(cx);
        self.turns.give_up_late_extensions(cx, &mut self.sessions);
        self.run_until_idle(cx);
        if cx.now >= self.next_check {
            self.next_check = Time::NEVER;
            self.check_timeouts(cx);
            self.run_until_idle(cx);
        }
        if self.next_check == Time::NEVER
            && (self.sessions.needs_watching()
                || self.abandoned.needs_watching()
                || self.procedures.needs_watching()
                || self.waiters.needs_watching()
                || self.resting.needs_watching()
                || self.admission_queue.holds_any())
        {
            self.next_check = cx.now + cx.settings.timing.turn_deadline / 8;
        }
        let supplies = self.turns.supply_late(cx, &self.table, &self.sessions);
        let eviction = self.eviction.tick(cx, &mut self.table, &self.turns, &self.sessions, self.parent);
        let head_count = self.head_count.tick(cx, &mut self.epochs, &self.sessions);
        let proofs = self.proofs.tick(cx, &self.head_count, &mut self.epochs, &self.sessions);
        let feed = self.epochs.trim_feed(cx, log);
        let epochs = self.cut_off_if_due(cx, log, view_is_ending).min(head_count).min(proofs).min(feed);
        let admissions = self.admission_queue.next_expiry(cx).min(self.gate.next_look());
        self.next_check
            .min(self.tick.advance(cx, &self.sessions))
            .min(admissions)
            .min(supplies)
            .min(self.turns.next_extension_due())
            .min(eviction.min(room))
            .min(epochs)
    }

    /// Moves wait queues and turns along until nothing more can happen in this poll.
    fn run_until_idle(&mut self, cx: &mut Context) {
        self.turns.resume_put_off();
        self.postponed.wake(self.epochs.open(), self.epochs.watermark());
        loop {
            // Before the wait queues move, and take away a copy that was fetched for them.
            while self.wake_waiters(cx) {}
            self.release_held(cx);
            while let Some(cleared) = self.table.next_cleared(cx, &mut self.sessions) {
                self.turns.clear(cleared);
            }
            if let Some(step) = self.postponed.next_due() {
                self.try_again(cx, step);
            } else if let Some(number) = self.turns.next_ready(cx, &self.table, &self.sessions) {
                self.advance_turn(cx, number);
            } else if let Some(number) = self.turns.next_with_room(cx, &self.sessions) {
                self.advance_turn(cx, number);
            } else if let Some(waiting) = self.admission_queue.next(cx) {
                self.let_in(cx, waiting);
            } else if !self.wake_waiters(cx) {
                return;
            }
        }
    }

    /// Fences silent members, revokes the turns of those that answer but are late, and times the links of
    /// those that wait.
    fn check_timeouts(&mut self, cx: &mut Context) {
        let silent = self.sessions.find_silent(cx);
        let has_held_up = silent.iter().any(|&member_index| self.sessions.owes(member_index));
        for member_index in silent {
            cx.reached(Rare::SilentMemberFenced);
            self.fence(cx, member_index);
        }
        if has_held_up {
            self.sessions.doubt(cx.now, self.waiters.owners());
        }
        self.time_guests(cx);
        self.ration_readers(cx);
        self.turns.revoke_overdue(cx, &mut self.sessions);
        self.turns.retry_visitors();
        self.stop_late_runs(cx);
        self.waiters.end_long_rounds(cx);
        for Waiting { member_index, request, .. } in self.admission_queue.take_expired(cx.now) {
            cx.reached(Rare::RequestMissesDeadlineInAdmissionQueue);
            cx.send(self.sessions.id(member_index), ToMember::Withdrawn(request.ask));
        }
        self.withdraw_abandoned(cx);
        self.sessions.time_waiting_members(cx);
        for member_index in self.sessions.take_recovered(|lag_us| self.gate.is_slow_link(lag_us)) {
            self.turns.note_recovered(member_index);
            self.parent.send_up(cx, Up::Recovered(self.sessions.id(member_index)));
        }
    }

    /// Ends a member's session: its later records are refused, and its turns run empty.
    fn fence(&mut self, cx: &mut Context, member_index: MemberIndex) {
        let Some(debts) = self.sessions.detach(cx, member_index) else { return };
        self.remove_waiting(|of, _| of == member_index);
        self.abandoned.drop_all_of(member_index);
        self.postponed.drop_all_of(member_index);
        self.procedures.forget_session(member_index);
        self.snapshots.drop_all_of(member_index);
        self.waiters.drop_all_of(member_index);
        self.turns.drop_all_of(cx, member_index, &mut self.sessions);
        if self.sessions.is_guest(member_index) {
            self.withdraw_from_directory(cx, |of, _| of == member_index);
        }
        for object in debts.recalls.into_keys() {
            self.table.mark_ready(object);
        }
        self.end_hushes_of(cx, member_index);
        for token_id in debts.tokens.into_values() {
            cx.reached(Rare::FencedMemberTokenReleased);
            self.parent.send_up(cx, Up::ReleaseToken(token_id));
        }
    }
}
