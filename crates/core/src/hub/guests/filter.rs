//! What a guest may say. The rest of a node believes its peers, so every message of a guest passes here first.
//!
//! Invariant: a message that passes cannot end a view, touch one of Harbor's own objects but to read the seat that its
//! guest has left, store what the driver would not, or take memory without bound.
//! A breach closes the line, and concerns nobody else.
//! `docs/guests.md` says what a hostile guest can still do.

use super::room::turn_bytes;
use crate::context::Context;
use crate::hub::Hub;
use crate::table::Set;
use crate::types::charge::Charge;
use crate::types::client::{
    MAX_MOVED_BYTES, MAX_OBJECT_BYTES, MAX_RECORD_BYTES, MAX_RETRIES, MAX_WANTS, Mode, TxnId, Want,
};
use crate::types::feed::MAX_NOTES_BYTES;
use crate::types::line::Rights;
use crate::types::messages::{
    LogMessage, Message, MessagePart, OWN_BUSINESS, Record, Scanning, ToHub, TurnRequest, ValueSource,
};
use crate::types::scan::Scan;
use crate::types::seats::Tenancy;
use crate::types::{NodeId, ObjectId, wire};

/// What the hub spends on a message or its answer, and on each object in it, roughly.
const MESSAGE_BYTES: usize = 256;
const OBJECT_BYTES: usize = 64;
/// The same for one that is answered with a list of accepted records.
const LARGE_ANSWER_BYTES: usize = 512 << 10;
/// No message is longer than the largest record.
const MOST_MESSAGE_BYTES: usize = MAX_RECORD_BYTES + MAX_NOTES_BYTES + MAX_WANTS * 16;
/// A request that claims to be older ranks as if it were this old.
const MOST_AGE_US: u64 = 60_000_000;

/// So a seat's logged list of refused records is under 8 KB. A sound guest's records in doubt are close together.
const MOST_STRETCHES: usize = 512;

/// What a guest has done wrong.
#[derive(Debug)]
pub(crate) struct Breach(pub &'static str);

/// What the filter remembers of one tenant.
#[derive(Default)]
pub(super) struct Conduct {
    may_write: bool,
    /// Where the fate of its records of an earlier view is logged.
    old_seat: Option<ObjectId>,
    last_record: u64,
    pub records: u64,
    /// Its transactions that have the priority token, or queue for it.
    tokens: Set<TxnId>,
    /// The start of a long message.
    begun: (Option<Vec<u8>>, Charge),
    /// The cost of all that it has said, since the hub last had nothing waiting to go to it, or to be taken from it.
    unserved: usize,
}

impl Conduct {
    /// For a new line.
    pub fn begin(&mut self, rights: Rights, ticket: Option<Tenancy>) {
        let old_seat = ticket.map(|ticket| ticket.seat).filter(|seat| seat.is_seat());
        *self = Conduct {
            may_write: rights == Rights::ReadWrite,
            old_seat: old_seat.map(ObjectId::outcomes_of),
            last_record: self.last_record,
            records: self.records,
            ..Conduct::default()
        };
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Breach> {
    if holds { Ok(()) } else { Err(Breach(otherwise)) }
}

/// Returns their cost.
fn check_wants(wants: &[Want]) -> Result<usize, Breach> {
    require(wants.len() <= MAX_WANTS, "guest: asks for too many objects")?;
    require(wants.iter().all(|want| !want.object.is_internal()), "guest: asks for an internal object")?;
    Ok(MESSAGE_BYTES + wants.len() * OBJECT_BYTES)
}

impl Hub {
    /// Returns the message as it may be delivered, or `None` if it is a part of one that is not yet whole.
    pub fn screen(
        &mut self,
        cx: &Context,
        seat: NodeId,
        message: Message,
    ) -> Result<Option<Message>, Breach> {
        let place = self.seats.place_of(seat).expect("a guest that is heard has a seat");
        let whole = match message {
            Message::Part(part) => self.join(place, part)?,
            message => Some(message),
        };
        let (whole, cost) = match whole {
            Some(mut message) => {
                let cost = self.check(cx, place, &mut message)?;
                (Some(message), cost)
            }
            None => (None, 0),
        };
        self.check_pace(cx, place, cost)?;
        match &whole {
            // If it finds no room it is refused.
            Some(Message::Hub(ToHub::Request(request))) if request.is_for_client() => Ok(whole),
            _ => self.check_memory(cx, place).map(|()| whole),
        }
    }

    pub(in crate::hub) fn may_only_read(&self, party: NodeId) -> bool {
        self.seats.place_of(party).is_some_and(|place| !self.seats.seats[place].conduct.may_write)
    }

    fn join(&mut self, place: usize, part: MessagePart) -> Result<Option<Message>, Breach> {
        let seat = &mut self.seats.seats[place];
        let (begun, charge) = &mut seat.conduct.begun;
        let bytes = begun.as_ref().map_or(0, Vec::len) + part.bytes.len();
        require(bytes <= MOST_MESSAGE_BYTES, "guest: sends too long a message")?;
        let whole = part.join(begun);
        *charge = seat.account.charge(begun.as_ref().map_or(0, Vec::capacity));
        whole.map(|whole| wire::read(&whole).map_err(|_| Breach::GARBLED)).transpose()
    }

    /// Returns its cost.
    fn check(&mut self, cx: &Context, place: usize, message: &mut Message) -> Result<usize, Breach> {
        let seat = &mut self.seats.seats[place];
        match message {
            Message::Hub(ToHub::Request(request)) => return self.check_request(cx, place, request),
            Message::Hub(ToHub::Report(report)) => {
                let longest = cx.settings.timing.longest_turn().as_micros();
                report.body_us = report.body_us.min(longest.try_into().unwrap_or(u32::MAX));
                if let Some(record) = &mut report.record {
                    return self.check_record(cx, place, record);
                }
            }
            Message::Hub(ToHub::Test(record)) => return self.check_record(cx, place, record),
            Message::Hub(ToHub::Extend { ask, wants, .. }) => {
                require(ask.txn != OWN_BUSINESS, "guest: extends a turn in the hub's name")?;
                return check_wants(wants);
            }
            Message::Hub(ToHub::Attach { incarnation, .. }) => {
                require(*incarnation == seat.tenancy.incarnation, "guest: attaches as another")?;
                seat.conduct.tokens.clear();
                return Ok(LARGE_ANSWER_BYTES);
            }
            Message::Hub(ToHub::ExpireCalls { .. } | ToHub::Hush { .. }) => return Ok(LARGE_ANSWER_BYTES),
            Message::Log(LogMessage::Scan(Scanning::Ask(question))) => {
                let prefix = match &question.scan {
                    Scan::Changes { topic, .. } => topic.prefix().len(),
                    Scan::ByPrefix { prefix, .. } => prefix.len(),
                    _ => 0,
                };
                (question.user, question.charge) =
                    (Some(seat.user), seat.account.charge(MESSAGE_BYTES + prefix))
            }
            Message::Hub(ToHub::Abandoned(_)) => self.abandoned.keep(seat.account.charge(OBJECT_BYTES)),
            Message::Hub(ToHub::ReleaseToken(txn)) => _ = seat.conduct.tokens.remove(txn),
            Message::Hub(ToHub::Wait { read, .. }) => {
                require(read.is_sorted_by(|a, b| a < b), "guest: waits for an object twice")?
            }
            Message::Hub(
                ToHub::SnapshotDropped { .. }
                | ToHub::StopWaiting(_)
                | ToHub::Return(_)
                | ToHub::Collected(_)
                | ToHub::WantEpoch
                | ToHub::Slow { .. },
            )
            | Message::Log(LogMessage::Scan(Scanning::Release(_)))
            | Message::Probe(_) => {}
            _ => return Err(Breach::NOT_FOR_GUESTS),
        }
        Ok(MESSAGE_BYTES)
    }

    fn check_request(
        &mut self,
        cx: &Context,
        place: usize,
        request: &mut TurnRequest,
    ) -> Result<usize, Breach> {
        let seat = &mut self.seats.seats[place];
        let mut cost = MESSAGE_BYTES;
        if request.is_for_client() {
            cost = check_wants(&request.wants)?;
        } else {
            let old_seat = seat.conduct.old_seat.map(|object| Want { object, mode: Mode::Read });
            let is_its = old_seat.is_some_and(|want| request.wants[..] == [want]) && request.ask.number > 0;
            require(is_its, "guest: asks for a seat that it has not left")?;
        }
        if request.uses_token {
            seat.conduct.tokens.insert(request.ask.txn);
            let is_modest = seat.conduct.tokens.len() <= cx.settings.limits.open_txns;
            require(is_modest, "guest: queues too often for the priority token")?;
        }
        // It gets a grant, and runs the call itself.
        request.offer.take_if(|offer| !seat.conduct.may_write || offer.call.args.len() > MAX_MOVED_BYTES);
        let args = request.offer.as_ref().map_or(0, |offer| offer.call.args.len());
        let held = if request.source == ValueSource::Turn { turn_bytes(request.wants.len()) } else { cost };
        request.age_us = request.age_us.min(MOST_AGE_US);
        request.retries = request.retries.min(MAX_RETRIES);
        request.reserved &= self.holds.may_reserve(cx, (seat.member_index, request.ask.txn));
        request.charge = seat.account.charge(held + args);
        Ok(cost + args)
    }

    fn check_record(&mut self, cx: &Context, place: usize, record: &mut Record) -> Result<usize, Breach> {
        let (seat, limits) = (&mut self.seats.seats[place], &cx.settings.limits);
        let (writes, conduct) = (&record.writes, &mut seat.conduct);
        require(record.number > conduct.last_record, "guest: uses a record's number again")?;
        let accepted = self.sessions.accepted(seat.member_index);
        let are_few = accepted.excepted_from(record.settled_below) <= limits.records_in_doubt()
            && accepted.stretches_from(record.settled_below) <= MOST_STRETCHES;
        require(are_few, "guest: leaves too many records in doubt")?;
        require(conduct.may_write || writes.is_empty(), "guest: writes, though its user may only read")?;
        let bytes: usize = writes.iter().map(|(_, value)| value.len()).sum();
        let fits = writes.iter().all(|(_, value)| value.len() <= MAX_OBJECT_BYTES);
        require(fits && bytes <= MAX_RECORD_BYTES && writes.len() <= MAX_WANTS, "guest: writes too much")?;
        require(writes.iter().all(|(object, _)| !object.is_internal()), "guest: writes an internal object")?;
        let are_sound = writes.iter().all(|(object, value)| cx.settings.guest_writes.allows(*object, value));
        require(are_sound, "guest: writes a bad object, or one of the cluster's own")?;
        let for_changes = if writes.is_empty() || !self.view.feed.is_on() { 0 } else { MAX_NOTES_BYTES };
        let most_notes = if conduct.may_write { for_changes + MAX_RECORD_BYTES - bytes } else { 0 };
        require(record.notes.len() <= most_notes, "guest: sends too many notes")?;
        (conduct.last_record, conduct.records) = (record.number, conduct.records + 1);
        let cost = MESSAGE_BYTES + writes.len() * OBJECT_BYTES + bytes + record.notes.len();
        record.charge = seat.account.charge(cost);
        Ok(cost)
    }

    fn check_pace(&mut self, cx: &Context, place: usize, cost: usize) -> Result<(), Breach> {
        let seat = &mut self.seats.seats[place];
        let is_behind =
            cx.outbox.backlog(seat.tenancy.seat) > 0 || self.postponed.holds_up(seat.member_index);
        seat.conduct.unserved = if is_behind { seat.conduct.unserved + cost } else { 0 };
        require(
            seat.conduct.unserved <= cx.settings.limits.guest_bytes,
            "guest: sends faster than it is served",
        )
    }

    /// When all guests together hold too much, those go who hold more than an even share.
    fn check_memory(&self, cx: &Context, place: usize) -> Result<(), Breach> {
        let (most, lent, seat) =
            (cx.settings.limits.guest_bytes, self.seats.seats.len(), &self.seats.seats[place]);
        let (own, most_of_all) = (seat.account.bytes(), most * 4);
        let is_fair = self.seats.account.bytes() <= most_of_all || own <= most_of_all / lent;
        require(own <= most && is_fair, Breach::GREEDY.0)
    }
}

impl Breach {
    pub const GREEDY: Breach = Breach("guest: takes too much memory");
    pub const DEAF: Breach = Breach("guest: leaves too much unread");
    pub const OFTEN_REFUSED: Breach = Breach("guest: has too large a share of the refused records");
    pub const GARBLED: Breach = Breach("guest: sends bytes that are no message");
    pub const NOT_FOR_GUESTS: Breach = Breach("guest: sends what only members may");
}
