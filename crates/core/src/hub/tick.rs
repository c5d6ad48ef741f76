//! A busy cell's hub sends each busy member one packet a tick, and that member answers with one. What is not urgent
//! waits for that packet. The hub serves a share of them at most looks (`link/steps.rs`): members that all woke at once
//! would queue for the cores, and hold up the hub.
//!
//! Each of those packets promises another. So until it comes the member has no cause to wake, not even for a new
//! transaction. A packet that could not wait, as for a hot object or a laggard, does duty for one, and puts the next off.
//!
//! A cell with little load has no tick, and an idle member is sent none. Nothing here affects safety: a tick that is
//! late or lost costs only time. `journal/steady-hubs.md` has the measurements.

use super::sessions::SessionTable;
use crate::context::Context;
use crate::link::{LOOKS_IN_A_TICK, TickStep};
use crate::types::messages::ToMember;
use crate::types::{MemberIndex, NodeId, Rare, Time};
use std::ops::Range;

/// A member is busy if it begins a transaction once in so many ticks. A cell is, if its average member is, and the
/// transactions take a good share of its cores: see `Timing::busy_gap`.
const BUSY_TICKS: u32 = 4;
/// A promise is renewed within so many ticks, whatever else is sent. The member counts on it for one more.
const RENEWAL_TICKS: u32 = 2;
/// A hub makes up for so many looks that it has missed. One that misses more is full, and its members' ticks grow longer.
const LOOKS_MADE_UP: u32 = 2;
/// Members are served at these looks. At the exchange the hub is busiest, and what they say just before it comes too late.
const SERVING_LOOKS: Range<u32> = 1..LOOKS_IN_A_TICK - 1;

pub(super) struct Tick {
    /// A leaky bucket of the cell's transactions: when it will be empty.
    busy_until: Time,
    /// By member index, as far as any has been busy.
    members: Vec<Listener>,
    /// The cell's members, and those guests that are busy. No tick looks at an idle guest.
    audience: Vec<MemberIndex>,
    cell_size: usize,
    /// The first of them that the last look had to pass over.
    first_in_line: usize,
}

#[derive(Clone, Default)]
struct Listener {
    busy_until: Time,
    /// When it was last promised a tick, if it awaits one.
    promised_at: Option<Time>,
    due: Time,
    is_in_audience: bool,
}

impl Tick {
    pub fn new(members: usize) -> Tick {
        Tick {
            busy_until: Time(0),
            members: vec![Listener { is_in_audience: true, ..Listener::default() }; members],
            audience: (0..members as u16).map(MemberIndex).collect(),
            cell_size: members,
            first_in_line: 0,
        }
    }

    pub fn note_transaction(&mut self, cx: &Context, member_index: MemberIndex) {
        let span = cx.outbox.pace.steps.tick * BUSY_TICKS;
        if !span.is_zero() {
            self.listener(cx.now, member_index).busy_until = cx.now + span;
            let filled = self.busy_until.max(cx.now)
                + span.min(cx.settings.timing.busy_gap) / self.audience.len() as u32;
            self.busy_until = filled.min(cx.now + span * 2);
        }
    }

    fn listener(&mut self, now: Time, member_index: MemberIndex) -> &mut Listener {
        let index = usize::from(member_index.0);
        if !self.members.get(index).is_some_and(|member| member.is_in_audience) {
            // A cell that has no tick must not count them either.
            self.dismiss_idle_guests(now);
            self.members.resize(self.members.len().max(index + 1), Listener::default());
            self.members[index].is_in_audience = true;
            self.audience.push(member_index);
        }
        &mut self.members[index]
    }

    fn dismiss_idle_guests(&mut self, now: Time) {
        let is_idle = |index: &mut MemberIndex| {
            let guest = &mut self.members[usize::from(index.0)];
            guest.is_in_audience = guest.promised_at.is_some() || now < guest.busy_until;
            !guest.is_in_audience
        };
        self.audience.extract_if(self.cell_size.., is_idle).for_each(drop);
    }

    /// Call it last in a poll, so that all that is ready goes along. Returns when it next needs a call.
    pub fn advance(&mut self, cx: &mut Context, sessions: &SessionTable) -> Time {
        let steps = cx.outbox.pace.steps;
        // The tick may have become shorter, or have ended.
        self.busy_until = self.busy_until.min(cx.now + steps.tick * BUSY_TICKS * 2);
        if !cx.outbox.pace.is_in_step() && self.busy_until <= cx.now + steps.tick * BUSY_TICKS {
            return Time::NEVER;
        }
        if cx.now < cx.outbox.pace.planned_look {
            return cx.outbox.pace.planned_look;
        }
        if cx.now >= self.busy_until {
            self.end(cx, sessions);
            return Time::NEVER;
        }
        if cx.now >= cx.outbox.pace.next_exchange {
            cx.reached(Rare::CellTicks);
            self.dismiss_idle_guests(cx.now);
            cx.outbox.pace.next_exchange = steps.after(cx.now, TickStep::Exchange);
        }
        self.serve_share(cx, sessions);
        cx.outbox.pace.planned_look = steps.after(cx.now, TickStep::Look);
        cx.outbox.pace.planned_look
    }

    fn serve_share(&mut self, cx: &mut Context, sessions: &SessionTable) {
        let (steps, count) = (cx.outbox.pace.steps, self.audience.len());
        let gap = steps.between_looks();
        let looks = 1 + (cx.now - cx.outbox.pace.planned_look).as_micros() / gap.as_micros().max(1);
        let before = |back| (steps.look_at(cx.now) + LOOKS_IN_A_TICK - back) % LOOKS_IN_A_TICK;
        let looks = (0..looks.min(u128::from(1 + LOOKS_MADE_UP)) as u32).map(before);
        let looks = looks.filter(|look| SERVING_LOOKS.contains(look)).count();
        if looks == 0 {
            return;
        }
        let (mut places, mut passed_over) = (looks * (count / SERVING_LOOKS.len() + 1), None);
        // That is the look which is nearest to a tick later.
        let next_after = |sent: Time| sent + (steps.tick - gap / 2);
        let first = self.first_in_line.min(count);
        for place in (first..count).chain(0..first) {
            let index = self.audience[place];
            let member = &mut self.members[usize::from(index.0)];
            if cx.now < member.due {
                continue;
            }
            let promises = cx.now < member.busy_until && sessions.is_attached(index);
            if let Some(promised_at) = member.promised_at {
                let due = next_after(cx.outbox.peers.sent_at(sessions.id(index)));
                member.due = member.due.max(due.min(promised_at + steps.tick * RENEWAL_TICKS));
            } else if promises {
                member.due = cx.now;
            } else {
                continue;
            }
            if cx.now < member.due {
                continue;
            }
            if places == 0 && cx.now < member.due + steps.tick {
                passed_over.get_or_insert(place);
                continue;
            }
            places = places.saturating_sub(1);
            member.due = next_after(cx.now);
            member.tell(cx, sessions.id(index), promises);
        }
        self.first_in_line = passed_over.unwrap_or_default();
    }

    fn end(&mut self, cx: &mut Context, sessions: &SessionTable) {
        for &index in &self.audience {
            let member = &mut self.members[usize::from(index.0)];
            if member.promised_at.is_some() {
                member.tell(cx, sessions.id(index), false);
            }
            member.due = Time(0);
        }
        (cx.outbox.pace.planned_look, cx.outbox.pace.next_exchange) = Default::default();
    }
}

impl Listener {
    fn tell(&mut self, cx: &mut Context, id: NodeId, promises: bool) {
        let tick = cx.outbox.pace.steps.tick;
        let next_us = promises.then(|| tick.as_micros().try_into().unwrap_or(u32::MAX));
        cx.send_now(id, ToMember::Tick { next_us });
        self.promised_at = promises.then_some(cx.now);
        cx.outbox
            .peers
            .hold_for_tick(id, if promises { cx.now + tick * (RENEWAL_TICKS + 1) } else { Time(0) });
    }
}
