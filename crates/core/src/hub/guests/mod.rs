//! The seats that a hub has lent. To the rest of the hub a guest is a member, and a seat's next tenant is a restart.
//!
//! Invariant: within a view, only the hub that took a record says what became of it, since it may yet accept that record,
//! or make it durable. So a guest that is in doubt gets no seat from another.
//!
//! A seat's next tenant wipes out what the hub knows of the last one's records. So a seat whose guest vanished is lent
//! again only when there is no other. Then users even out: one that has few seats takes from the one that has most.

mod filter;
mod holds;
mod overdraft;
mod resting;
mod room;

pub(crate) use filter::Breach;
pub(super) use holds::Holds;
pub(super) use overdraft::Overdraft;
pub(super) use resting::Rations;

use super::Hub;
use crate::context::Context;
use crate::types::charge::Account;
use crate::types::line::{Knock, LineId, Rights, SeatedGuest, UserId};
use crate::types::planted::Bug;
use crate::types::seats::{SeatingPlan, Tenancy};
use crate::types::view::View;
use crate::types::{MemberIndex, NodeId, Rare};
use filter::Conduct;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) struct Seats {
    plan: SeatingPlan,
    cell: usize,
    /// All that have been lent in this view, by place.
    seats: Vec<Seat>,
    /// The places whose guests said goodbye.
    free: Vec<usize>,
    /// And those whose guests may be back, by when they vanished.
    kept: BTreeMap<u64, usize>,
    departures: u64,
    account: Arc<Account>,
    /// The parts of that.
    users: BTreeMap<UserId, Arc<Account>>,
    /// How many seats each user has, taken or kept.
    shares: BTreeMap<UserId, usize>,
}

struct Seat {
    member_index: MemberIndex,
    tenancy: Tenancy,
    tenants: u32,
    key: u128,
    state: SeatState,
    user: UserId,
    /// Its tenant's. What an earlier one has left behind counts only for that one's user.
    account: Arc<Account>,
    /// A part of that.
    waiters: Arc<Account>,
    conduct: Conduct,
}

#[derive(Clone, Copy)]
enum SeatState {
    Taken(LineId),
    /// Its key in `kept`.
    Kept(u64),
    Free,
}

/// How a hub has answered a knock.
pub(crate) struct Seating {
    pub tenancy: Tenancy,
    pub is_resumed: bool,
    /// The guest's earlier line, which this end had taken for open. Or that of a guest who must make room.
    pub displaced: Option<LineId>,
}

/// The hub that should answer a knock that has come to `me`. `None` if the guest has been in a later view.
pub(crate) fn hub_for(cx: &Context, view: &View, knock: &Knock) -> Option<NodeId> {
    let cell = match knock.ticket.filter(|_| knock.is_in_doubt) {
        Some(ticket) if ticket.view() > view.id => return None,
        Some(ticket) if ticket.view() == view.id && !cx.planted(Bug::SettleAtSecondHub) => {
            SeatingPlan::new(view.id, view.cells.len(), cx.settings.limits.seats).find(ticket.seat)?.0
        }
        _ => view.cell_of(cx.me)?,
    };
    Some(view.cells[cell].hub)
}

impl Seats {
    pub fn new(cx: &Context, view: &View, cell: usize) -> Seats {
        Seats {
            plan: SeatingPlan::new(view.id, view.cells.len(), cx.settings.limits.seats),
            cell,
            seats: Vec::new(),
            free: Vec::new(),
            kept: BTreeMap::new(),
            departures: 0,
            account: Arc::default(),
            users: BTreeMap::new(),
            shares: BTreeMap::new(),
        }
    }

    fn place_of(&self, seat: NodeId) -> Option<usize> {
        let (cell, place) = self.plan.find(seat)?;
        (cell == self.cell && place < self.seats.len()).then_some(place)
    }

    /// The seat that this user gets when none is free. It is taken only if its user has none that is kept.
    fn to_give_up(&self, user: UserId) -> Option<usize> {
        let kept_for = |user| self.kept.values().copied().find(|&place| self.seats[place].user == user);
        let own = self.shares.get(&user).copied().unwrap_or(0);
        let (&richest, &most) = self.shares.iter().max_by_key(|&(_, seats)| seats)?;
        if most > own + 1 {
            let is_theirs = |seat: &Seat| seat.user == richest && matches!(seat.state, SeatState::Taken(_));
            return kept_for(richest).or_else(|| self.seats.iter().rposition(is_theirs));
        }
        if own == 0 { self.kept.values().next().copied() } else { kept_for(user) }
    }

    /// It is nobody's from here on, and is in no list.
    fn release(&mut self, place: usize) {
        let seat = &mut self.seats[place];
        match std::mem::replace(&mut seat.state, SeatState::Free) {
            SeatState::Free => return,
            SeatState::Kept(departure) => _ = self.kept.remove(&departure),
            SeatState::Taken(_) => {}
        }
        *self.shares.get_mut(&seat.user).expect("a seat that is not free is counted") -= 1;
    }

    fn resume(&mut self, line: LineId, knock: &Knock) -> Option<(usize, Option<LineId>)> {
        let place = self.place_of(knock.ticket?.seat)?;
        let seat = &mut self.seats[place];
        if (Some(seat.tenancy), seat.key) != (knock.ticket, knock.key) {
            return None;
        }
        let displaced = match seat.state {
            SeatState::Free => return None,
            SeatState::Taken(line) => Some(line),
            SeatState::Kept(departure) => self.kept.remove(&departure).and(None),
        };
        seat.state = SeatState::Taken(line);
        Some((place, displaced))
    }
}

impl Hub {
    /// `None` if it has no seat left.
    pub fn seat(
        &mut self,
        cx: &mut Context,
        line: LineId,
        user: UserId,
        rights: Rights,
        knock: &Knock,
    ) -> Option<Seating> {
        let resumed = self.seats.resume(line, knock);
        let (place, displaced) = resumed.or_else(|| self.lend_seat(cx, line, user, knock))?;
        let seat = &mut self.seats.seats[place];
        seat.conduct.begin(rights, knock.ticket.filter(|_| knock.is_in_doubt && resumed.is_none()));
        let (tenancy, member_index) = (seat.tenancy, seat.member_index);
        self.fence(cx, member_index);
        self.sessions.set_rights(member_index, rights);
        Some(Seating { tenancy, is_resumed: resumed.is_some(), displaced })
    }

    /// Returns its place, and the line of whoever had it until now.
    fn lend_seat(
        &mut self,
        cx: &mut Context,
        line: LineId,
        user: UserId,
        knock: &Knock,
    ) -> Option<(usize, Option<LineId>)> {
        let place = self.seats.free.pop().or_else(|| self.add_seat()).or_else(|| {
            self.seats.to_give_up(user).inspect(|_| cx.reached(Rare::SeatOfVanishedGuestLentAgain))
        })?;
        let id = self.seats.seats[place].tenancy.seat;
        let (displaced, tenants) = (self.line_to(id), self.seats.seats[place].tenants.checked_add(1));
        if displaced.is_some() {
            tenants?;
            self.vacate(cx, id, true);
        }
        // A seat whose count has run out is never lent again.
        self.seats.release(place);
        let Seats { seats, users, shares, account, .. } = &mut self.seats;
        let seat = &mut seats[place];
        (seat.tenants, seat.conduct) = (tenants?, Conduct::default());
        seat.tenancy = Tenancy::new(id, cx.outbox.view(), seat.tenants);
        (seat.key, seat.state, seat.user) = (knock.key, SeatState::Taken(line), user);
        seat.account = Account::within(users.entry(user).or_insert_with(|| Account::within(account)));
        seat.waiters = Account::within(&seat.account);
        *shares.entry(user).or_default() += 1;
        self.sessions.begin_tenancy(seat.member_index, seat.tenancy, Some(knock.tenant));
        Some((place, displaced))
    }

    fn add_seat(&mut self) -> Option<usize> {
        let Seats { plan, cell, seats, .. } = &mut self.seats;
        let seat = plan.seat(*cell, seats.len())?;
        self.epochs.add_seat(seat);
        seats.push(Seat {
            member_index: self.sessions.add_seat(seat),
            tenancy: Tenancy { seat, ..Tenancy::default() },
            tenants: 0,
            key: 0,
            state: SeatState::Free,
            user: UserId::default(),
            account: Arc::default(),
            waiters: Arc::default(),
            conduct: Conduct::default(),
        });
        Some(seats.len() - 1)
    }

    /// Its guest's line has closed.
    pub fn vacate(&mut self, cx: &mut Context, seat: NodeId, may_be_back: bool) {
        let Some(place) = self.seats.place_of(seat) else { return };
        if !may_be_back {
            self.seats.release(place);
        }
        let Seats { seats, free, kept, departures, .. } = &mut self.seats;
        *departures += 1;
        seats[place].conduct.begin(Rights::Read, None);
        seats[place].state = if may_be_back {
            kept.insert(*departures, place);
            SeatState::Kept(*departures)
        } else {
            free.push(place);
            SeatState::Free
        };
        self.link_broken(cx, seat);
    }

    /// For each seat, the bytes of its longest list of refused records, here or in the log.
    pub fn weigh_refusals(&mut self) -> impl Iterator<Item = (usize, NodeId)> {
        self.seats.seats.iter().map(|seat| {
            let logged = self.epochs.refusal_bytes(seat.member_index);
            (self.sessions.weigh_refusals(seat.member_index).max(logged), seat.tenancy.seat)
        })
    }

    /// Lends a vacant seat to nobody, and logs an empty list for that tenancy. So its last guest, if in doubt, finds
    /// that the seat has been lent again.
    pub fn erase_tenancy(&mut self, cx: &Context, seat: NodeId) {
        let place = self.seats.place_of(seat).expect("only a seat that was lent has a list");
        let seat = &self.seats.seats[place];
        assert!(!matches!(seat.state, SeatState::Taken(_)), "a guest is expelled before its list is erased");
        let Some(tenants) = seat.tenants.checked_add(1) else { return };
        if matches!(seat.state, SeatState::Kept(_)) {
            self.seats.release(place);
            self.seats.free.push(place);
        }
        let seat = &mut self.seats.seats[place];
        (seat.tenants, seat.tenancy) = (tenants, Tenancy::new(seat.tenancy.seat, cx.outbox.view(), tenants));
        self.sessions.begin_tenancy(seat.member_index, seat.tenancy, None);
        self.epochs.overwrite_outcomes(seat.member_index, self.sessions.accepted(seat.member_index));
    }

    /// The line of whoever has that seat.
    pub fn line_to(&self, seat: NodeId) -> Option<LineId> {
        match self.seats.seats[self.seats.place_of(seat)?].state {
            SeatState::Taken(line) => Some(line),
            SeatState::Kept(_) | SeatState::Free => None,
        }
    }

    pub fn guests(&self) -> impl Iterator<Item = SeatedGuest> {
        self.seats.seats.iter().filter_map(|seat| {
            let SeatState::Taken(line) = seat.state else { return None };
            let (records, held_bytes) = (seat.conduct.records, seat.account.bytes());
            Some(SeatedGuest { line, seat: seat.tenancy.seat, records, held_bytes })
        })
    }
}
