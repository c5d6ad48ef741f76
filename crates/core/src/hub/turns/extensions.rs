//! The turns' side of an [extension](crate::hub::extensions): a turn that is never granted, but joins another.

use super::{Turn, TurnStage, Turns};
use crate::admission::MOST_EXTENSIONS;
use crate::context::Context;
use crate::hub::object_table::ObjectTable;
use crate::hub::sessions::SessionTable;
use crate::quota::Width;
use crate::types::messages::{GrantId, ToMember, TurnRequest};
use crate::types::settings::Timing;
use crate::types::{MemberIndex, Rare, Time};
use std::time::Duration;

/// An extension that takes longer may be waiting, by way of others, for the turn that it extends.
fn patience(timing: &Timing) -> Duration {
    timing.widest_rtt * 3 + timing.turn_deadline / 8
}

/// In debt, a hub lets a turn try so often at least. Members that it has refused ask seldom, so to count their
/// requests alone would take thousands of runs.
fn trial_interval(timing: &Timing) -> Duration {
    patience(timing) * 32
}

impl Turns {
    /// Whether that grant stands, and may wait for `more` objects. In debt, a hub lets few turns begin to.
    pub fn may_extend(
        &mut self,
        cx: &Context,
        grant: GrantId,
        member_index: MemberIndex,
        more: usize,
    ) -> bool {
        let Some(turn) = self.granted(grant, member_index) else { return false };
        let is_apt =
            Width::of(cx, turn.request.wants.len() + more) == Width::Narrow && turn.slowness().is_zero();
        let may = is_apt && (turn.extensions > 0 || self.credit.allows_one() || self.next_trial <= cx.now);
        if may {
            self.next_trial = cx.now + trial_interval(&cx.settings.timing);
        }
        may
    }

    /// A walk that outruns its extensions has held others up in vain. One such teaches the whole cell, whose members
    /// would otherwise each have to find out.
    pub fn judge_extensions(&mut self, turn: &Turn, committed: bool) {
        match turn.extensions {
            0 => {}
            _ if committed => self.credit.earn(),
            MOST_EXTENSIONS => self.credit.pay(),
            _ => {}
        }
    }

    /// Makes the turn `number` an extension of `grant`, whose deadline moves by as long as that may take.
    pub fn begin_extension(&mut self, cx: &Context, number: u64, grant: GrantId) {
        let patience = patience(&cx.settings.timing);
        self.get(number).extends = Some(grant);
        self.extensions.push_back((cx.now + patience, number));
        let turn = self.get(grant.turn);
        turn.time_left = turn.deadline.map(|deadline| deadline - cx.now).or(turn.time_left);
        turn.overtime += patience;
        self.stop_deadline(grant.turn);
        self.start_deadline(cx, grant.turn);
    }

    /// An extension has its objects. The turn that it extends takes its place in their wait queues, and is from then on
    /// as if it had asked for them.
    pub fn end_extension(
        &mut self,
        cx: &mut Context,
        number: u64,
        grant: GrantId,
        table: &mut ObjectTable,
        sessions: &mut SessionTable,
    ) {
        let extension = &self.turns[&number];
        // Light turns take no room in their member's window.
        let fits = self.granted(grant, extension.member_index).is_some_and(|turn| {
            turn.weigh(table) + extension.weigh(table) <= cx.settings.limits.light_bytes()
                && extension.request.wants.iter().all(|want| turn.mode_of(want.object).is_none())
        });
        if !fits || self.has_hollow_objects(number, table) {
            return self.give_up_extension(cx, number, sessions);
        }
        cx.reached(Rare::TurnExtended);
        let extension = self.turns.remove(&number).expect("it was just looked at");
        sessions.close_turn(extension.member_index);
        for &follower in &extension.followers {
            let after = self.get(follower).after.iter_mut();
            after.filter(|(_, ahead)| *ahead == number).for_each(|(_, ahead)| *ahead = grant.turn);
            let followers = &mut self.get(grant.turn).followers;
            followers.extend((!followers.contains(&follower)).then_some(follower));
        }
        let Turn { request: TurnRequest { wants, charge, .. }, locks, extensions, .. } = self.get(grant.turn);
        charge.add(&extension.request.charge);
        *extensions = extensions.saturating_add(1);
        wants.extend(&extension.request.wants);
        wants.sort_unstable_by_key(|want| want.object);
        locks.extend_from_slice(&extension.locks);
        locks.sort_unstable_by_key(|lock| lock.object);
        for lock in &extension.locks {
            table.replace_turn(lock, number, grant.turn);
            self.supply(cx, grant, lock.object, table, sessions);
        }
    }

    pub fn next_extension_due(&self) -> Time {
        self.extensions.front().map_or(Time::NEVER, |&(due, _)| due)
    }

    pub fn give_up_late_extensions(&mut self, cx: &mut Context, sessions: &mut SessionTable) {
        while let Some((_, number)) = self.extensions.pop_front_if(|(due, _)| *due <= cx.now) {
            if self.turns.get(&number).is_some_and(|turn| matches!(turn.stage, TurnStage::Waiting)) {
                cx.reached(Rare::ExtensionIsLate);
                self.give_up_extension(cx, number, sessions);
            }
        }
    }

    fn give_up_extension(&mut self, cx: &mut Context, number: u64, sessions: &mut SessionTable) {
        let extension = &self.turns[&number];
        cx.send_now(sessions.id(extension.member_index), ToMember::Withdrawn(extension.request.ask));
        self.drop_turn(cx, number, sessions);
    }
}
