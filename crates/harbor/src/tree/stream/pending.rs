//! Delivering a stream's entries to a group's consumers, and what is pending until they acknowledge it.
//!
//! Invariant: each pending entry is listed under its group and under one consumer, and both count it. Only [`Ledger`] changes those.

use super::groups::{Consumer, Group, decode, encode};
use super::keys::{self, OWNED, PENDING};
use super::{RawEntry, RawStream, StreamId};
use crate::encoding::bytes::Bytes;
use crate::error::Result;
use crate::tree::batch::Changes;
use crate::tree::parts::{Parts, malformed};
use crate::tree::range::Direction;
use harbor_core::client::{Failure, MAX_READ_BYTES, MAX_WRITE_BYTES, Mode};
use harbor_core::planted::Bug;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// A search among pending entries reads at least so many at a time.
const PAGE: usize = 128;
/// A claim that wants live entries ends so many deliveries of others, and passes over the rest.
const MOST_FORGOTTEN: usize = 1024;

/// An entry that a group has delivered, and that is not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Delivery {
    #[serde(skip)]
    pub id: StreamId,
    /// Who has it.
    pub consumer: Vec<u8>,
    /// When it was last delivered, in Unix milliseconds.
    pub delivered: i64,
    /// How often it has been.
    pub deliveries: u64,
}

/// On what terms a consumer takes pending entries over.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    /// Who gets them.
    pub consumer: &'a [u8],
    /// In Unix milliseconds.
    pub now: i64,
    /// It leaves those that were delivered less than so many milliseconds ago.
    pub least_idle: i64,
    /// When they are to count as delivered.
    pub delivered: i64,
    /// Whether this counts as a further delivery.
    pub counts: bool,
    /// Or else how many there are to have been.
    pub deliveries: Option<u64>,
    /// Whether it also takes entries that are not pending.
    pub is_forced: bool,
}

/// What a search for idle entries has found.
#[derive(Default)]
pub struct Claimed {
    /// These are now the consumer's.
    pub entries: Vec<RawEntry>,
    /// These had been deleted from the stream, and are no longer pending.
    pub deleted: Vec<StreamId>,
    /// Where to go on, unless it has come to the end.
    pub next: Option<StreamId>,
}

/// The changes that one operation makes to a group.
struct Ledger {
    group: Group,
    changes: Changes,
    /// How many pending entries each consumer gains, and when it was seen if it has acted.
    consumers: BTreeMap<Vec<u8>, (i64, Option<i64>)>,
    /// The bytes of the names in the deliveries that it has paid for.
    named: usize,
}

impl Delivery {
    /// For how many milliseconds it has been with its consumer.
    pub fn idle(&self, now: i64) -> i64 {
        now.saturating_sub(self.delivered).max(0)
    }
}

impl<'a> Claim<'a> {
    /// The usual terms.
    pub fn new(consumer: &'a [u8], now: i64, least_idle: i64) -> Claim<'a> {
        Claim { consumer, now, least_idle, delivered: now, counts: true, deliveries: None, is_forced: false }
    }
}

impl RawStream {
    /// Gives a consumer the next entries that its group has not delivered. If they are to be `acknowledged`, they stay pending until then.
    pub fn deliver(
        &mut self,
        parts: &mut dyn Parts,
        mut group: Group,
        (consumer, now): (&[u8], i64),
        limit: usize,
        acknowledged: bool,
    ) -> Result<Vec<RawEntry>> {
        let entries = self.after(parts, group.last_delivered, limit)?;
        if entries.is_empty() {
            return Ok(entries);
        }
        group = self.with_orphans(parts, group)?;
        self.advance(parts, &mut group, entries.iter().map(|&(id, _)| id))?;
        // Until this consumer asks again, each of the others may take as many.
        let due = limit.saturating_mul(group.consumers as usize + 1);
        self.0.note_reader(&group.name, group.last_delivered, due);
        let skipped = usize::from(entries.len() > 1 && parts.has_planted(Bug::DeliveryIsNotPending));
        let ids = Vec::from_iter(entries.iter().skip(skipped).map(|&(id, _)| id).filter(|_| acknowledged));
        // They are pending already if the group has been set back.
        let (old, mut ledger) = (self.deliveries(parts, &group, &ids, Mode::Write)?, Ledger::new(group));
        ledger.pay(ids.len(), consumer)?;
        for (id, old) in ids.into_iter().zip(old) {
            ledger.replace(
                old,
                Some(Delivery { id, consumer: consumer.into(), delivered: now, deliveries: 1 }),
            );
        }
        ledger.see(consumer, now);
        ledger.close(self, parts).map(|()| entries)
    }

    /// Gives a consumer again what it has pending with these ids. An entry that has been deleted comes without its item.
    pub fn deliver_again(
        &mut self,
        parts: &mut dyn Parts,
        group: Group,
        (consumer, now): (&[u8], i64),
        ids: RangeInclusive<StreamId>,
        limit: usize,
    ) -> Result<Vec<(StreamId, Option<Bytes>)>> {
        let pending = self.pending_page(parts, &group, Some(consumer), &ids, Direction::Forward, limit)?;
        let ids = Vec::from_iter(pending.iter().map(|delivery| delivery.id));
        let (items, mut ledger) = (self.items(parts, &ids, Mode::Read)?, Ledger::new(group));
        for (old, _) in pending.into_iter().zip(&items).filter(|(_, item)| item.is_some()) {
            let new =
                Delivery { delivered: now, deliveries: old.deliveries.saturating_add(1), ..old.clone() };
            ledger.replace(Some(old), Some(new));
        }
        ledger.see(consumer, now);
        ledger.close(self, parts).map(|()| ids.into_iter().zip(items).collect())
    }

    /// Returns how many of these were pending.
    pub fn acknowledge(&mut self, parts: &mut dyn Parts, group: Group, ids: &[StreamId]) -> Result<usize> {
        let found = self.deliveries(parts, &group, &distinct(ids), Mode::Write)?;
        let (found, mut ledger) = (Vec::from_iter(found.into_iter().flatten()), Ledger::new(group));
        let count = found.len();
        if count == 0 {
            return Ok(0);
        }
        found.into_iter().for_each(|old| ledger.replace(Some(old), None));
        ledger.close(self, parts).map(|()| count)
    }

    /// The first `limit` of a group's pending entries, or of one consumer's, that have these ids and are `wanted`.
    pub fn pending(
        &self,
        parts: &mut dyn Parts,
        (group, consumer): (&Group, Option<&[u8]>),
        mut ids: RangeInclusive<StreamId>,
        limit: usize,
        wanted: impl Fn(&Delivery) -> bool,
    ) -> Result<Vec<Delivery>> {
        let (mut found, mut size) = (Vec::new(), limit);
        while found.len() < limit {
            let page = self.pending_page(parts, group, consumer, &ids, Direction::Forward, size)?;
            let next = page.last().filter(|_| page.len() == size).and_then(|last| last.id.next());
            found.extend(page.into_iter().filter(&wanted).take(limit - found.len()));
            let Some(next) = next else { break };
            (ids, size) = (next..=*ids.end(), size.saturating_mul(2).max(PAGE));
        }
        Ok(found)
    }

    /// The least and the greatest id that a group has pending.
    pub fn pending_span(&self, parts: &mut dyn Parts, group: &Group) -> Result<Option<[StreamId; 2]>> {
        let mut outermost = |direction| -> Result<_> {
            let all = StreamId::ZERO..=StreamId::MAX;
            Ok(self.pending_page(parts, group, None, &all, direction, 1)?.pop().map(|it| it.id))
        };
        Ok(outermost(Direction::Forward)?.zip(outermost(Direction::Backward)?).map(Into::into))
    }

    /// Takes over those of these entries that the terms allow. One that has been deleted is no longer pending.
    pub fn claim(
        &mut self,
        parts: &mut dyn Parts,
        group: Group,
        ids: &[StreamId],
        claim: Claim,
    ) -> Result<Vec<RawEntry>> {
        let distinct = distinct(ids);
        let found = distinct.iter().copied().zip(self.deliveries(parts, &group, &distinct, Mode::Write)?);
        let (mut pending, mut ledger) = (BTreeMap::from_iter(found), Ledger::new(group));
        let mut entries = Vec::new();
        for (&id, item) in ids.iter().zip(self.items(parts, ids, Mode::Read)?) {
            let delivery = pending.entry(id).or_default();
            match item {
                Some(item) => entries.extend(ledger.claim(id, delivery, &claim)?.then_some((id, item))),
                None => ledger.replace(delivery.take(), None),
            }
        }
        ledger.close(self, parts).map(|()| entries)
    }

    /// The same for the first `limit` pending entries of this group that are idle, and that the stream still has.
    pub fn claim_live(
        &mut self,
        parts: &mut dyn Parts,
        group: &[u8],
        limit: usize,
        claim: Claim,
    ) -> Result<Vec<RawEntry>> {
        let is_idle = |delivery: &Delivery| delivery.idle(claim.now) >= claim.least_idle;
        let (mut entries, mut gone, mut next) = (Vec::new(), Vec::new(), Some(StreamId::ZERO));
        let Some(group) = self.group(parts, group, Mode::Write)? else { return Ok(entries) };
        let mut ledger = Ledger::new(group);
        // Each further round follows an entry that was deleted or trimmed.
        for _ in 0..MOST_FORGOTTEN {
            let Some(first) = next.filter(|_| entries.len() < limit) else { break };
            let wanted = limit - entries.len();
            let found = self.pending(parts, (&ledger.group, None), first..=StreamId::MAX, wanted, is_idle)?;
            let ids = Vec::from_iter(found.iter().map(|delivery| delivery.id));
            next = ids.last().filter(|_| ids.len() == wanted).and_then(|last| last.next());
            for (delivery, item) in found.into_iter().zip(self.items(parts, &ids, Mode::Read)?) {
                let id = delivery.id;
                match item {
                    Some(item) => {
                        entries.extend(ledger.claim(id, &mut Some(delivery), &claim)?.then_some((id, item)))
                    }
                    None => gone.push(delivery),
                }
            }
            if let Some(first) = next.filter(|_| entries.len() < limit) {
                next =
                    self.range(parts, first..=StreamId::MAX, Direction::Forward, 1)?.pop().map(|(id, _)| id);
                let last = next.map_or(Some(StreamId::MAX), StreamId::previous).unwrap_or_default();
                let most = MOST_FORGOTTEN.saturating_sub(gone.len());
                gone.extend(self.pending(parts, (&ledger.group, None), first..=last, most, is_idle)?);
            }
        }
        if entries.is_empty() && gone.is_empty() {
            return Ok(entries);
        }
        gone.into_iter().for_each(|delivery| ledger.replace(Some(delivery), None));
        ledger.close(self, parts).map(|()| entries)
    }

    /// As [`RawStream::claim`], for the pending entries from `first` on. It stops at so many that are claimed or deleted, or `looked_at`.
    pub fn claim_idle(
        &mut self,
        parts: &mut dyn Parts,
        group: Group,
        first: StreamId,
        (mut most, mut looked_at): (usize, usize),
        claim: Claim,
    ) -> Result<Claimed> {
        let (mut claimed, mut ledger) =
            (Claimed { next: Some(first), ..Claimed::default() }, Ledger::new(group));
        let mut size = most.max(PAGE);
        while let Some(first) = claimed.next.filter(|_| most > 0 && looked_at > 0) {
            let (count, ids) = (size.min(looked_at), first..=StreamId::MAX);
            let page = self.pending_page(
                parts,
                &ledger.group,
                None,
                &ids,
                Direction::Forward,
                count.saturating_add(1),
            )?;
            // Items may be large, so it reads only those that it would claim, or that may be gone.
            let is_idle = |delivery: &Delivery| delivery.idle(claim.now) >= claim.least_idle;
            let there_from = if page.iter().all(is_idle) { None } else { self.whole_from(parts)? };
            let concerns =
                |delivery: &Delivery| is_idle(delivery) || there_from.is_none_or(|id| delivery.id < id);
            let places =
                Vec::from_iter((0..count.min(page.len())).filter(|&at| concerns(&page[at])).take(most));
            let ids = Vec::from_iter(places.iter().map(|&at| page[at].id));
            let end = if places.len() == most { places[most - 1] + 1 } else { count.min(page.len()) };
            for (&at, item) in places.iter().zip(self.items(parts, &ids, Mode::Read)?) {
                let (id, mut delivery) = (page[at].id, Some(page[at].clone()));
                match item {
                    Some(item) if ledger.claim(id, &mut delivery, &claim)? => {
                        claimed.entries.push((id, item))
                    }
                    Some(_) => continue,
                    None => {
                        ledger.replace(delivery, None);
                        claimed.deleted.push(id);
                    }
                }
                most -= 1;
            }
            looked_at -= end;
            (claimed.next, size) =
                (page.get(end).map(|delivery| delivery.id), end.saturating_mul(2).max(PAGE));
        }
        ledger.close(self, parts).map(|()| claimed)
    }

    /// It still has each entry that it has had from this id on.
    fn whole_from(&self, parts: &mut dyn Parts) -> Result<Option<StreamId>> {
        let first = self.outermost(parts, Direction::Forward)?.map(|(id, _)| id);
        Ok(first.zip(self.head().greatest_deleted.next()).map(|(first, undeleted)| first.max(undeleted)))
    }

    /// Adds a consumer to a group, or notes that it has been seen.
    pub fn see_consumer(&mut self, parts: &mut dyn Parts, group: Group, name: &[u8], now: i64) -> Result<()> {
        let mut ledger = Ledger::new(group);
        ledger.see(name, now);
        ledger.close(self, parts)
    }

    /// What it has pending is forgotten, as if it were acknowledged. Returns how much that was.
    pub fn remove_consumer(&mut self, parts: &mut dyn Parts, group: Group, name: &[u8]) -> Result<usize> {
        if self.consumer(parts, &group, name)?.is_none() {
            return Ok(0);
        }
        let all = StreamId::ZERO..=StreamId::MAX;
        let pending = self.pending_page(parts, &group, Some(name), &all, Direction::Forward, usize::MAX)?;
        let (count, mut ledger) = (pending.len(), Ledger::new(group));
        pending.into_iter().for_each(|old| ledger.replace(Some(old), None));
        ledger.consumers.clear();
        ledger.changes.insert(keys::consumer(&ledger.group.name, name), None);
        ledger.group.consumers = ledger.group.consumers.saturating_sub(1);
        ledger.close(self, parts).map(|()| count)
    }

    /// For a salvage: adds a group that has just these consumers and pending entries.
    pub(super) fn restore_group(
        &mut self,
        parts: &mut dyn Parts,
        group: Group,
        consumers: Vec<Consumer>,
        pending: Vec<Delivery>,
    ) -> Result<()> {
        let mut ledger = Ledger::new(Group { pending: 0, consumers: 0, ..group });
        consumers.iter().for_each(|consumer| ledger.see(&consumer.name, consumer.seen));
        pending.into_iter().for_each(|delivery| ledger.replace(None, Some(delivery)));
        ledger.close(self, parts)
    }

    fn deliveries(
        &self,
        parts: &mut dyn Parts,
        group: &Group,
        ids: &[StreamId],
        mode: Mode,
    ) -> Result<Vec<Option<Delivery>>> {
        // Each key has the group's name. If those were all there, they could not be read.
        if ids.len() * group.name.len() > MAX_READ_BYTES {
            return Err(Failure::TooLarge.into());
        }
        let prefix = keys::prefix(PENDING, &[&group.name]);
        let stored =
            self.0.get_all(parts, &Vec::from_iter(ids.iter().map(|&id| keys::with_id(&prefix, id))), mode)?;
        let delivery =
            |(&id, stored): (_, Option<Bytes>)| stored.map(|it| Ok(Delivery { id, ..decode(&it)? }));
        ids.iter().zip(stored).map(|found| delivery(found).transpose()).collect()
    }

    fn pending_page(
        &self,
        parts: &mut dyn Parts,
        group: &Group,
        consumer: Option<&[u8]>,
        ids: &RangeInclusive<StreamId>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Delivery>> {
        let prefix = match consumer {
            Some(consumer) => keys::prefix(OWNED, &[&group.name, consumer]),
            None => keys::prefix(PENDING, &[&group.name]),
        };
        let found = self.0.range(parts, &keys::of_ids(&prefix, ids), direction, limit)?;
        let ids = Vec::from_iter(found.iter().map(|(key, _)| StreamId::ending(key)));
        if consumer.is_some() {
            let deliveries = self.deliveries(parts, group, &ids, Mode::Read)?;
            return deliveries.into_iter().map(|it| it.ok_or_else(malformed)).collect();
        }
        ids.into_iter().zip(found).map(|(id, (_, stored))| Ok(Delivery { id, ..decode(&stored)? })).collect()
    }
}

/// An id may be given again and again, and its delivery may be large.
fn distinct(ids: &[StreamId]) -> Vec<StreamId> {
    BTreeSet::from_iter(ids.iter().copied()).into_iter().collect()
}

impl Ledger {
    fn new(group: Group) -> Ledger {
        Ledger { group, changes: Changes::new(), consumers: BTreeMap::new(), named: 0 }
    }

    /// Before it makes so many deliveries. Each has both names in two records, and those must fit in one transaction.
    fn pay(&mut self, deliveries: usize, consumer: &[u8]) -> Result<()> {
        self.named += deliveries * (self.group.name.len() + consumer.len());
        if self.named > MAX_WRITE_BYTES { Err(Failure::TooLarge.into()) } else { Ok(()) }
    }

    fn see(&mut self, consumer: &[u8], now: i64) {
        self.consumers.entry(consumer.into()).or_default().1 = Some(now);
    }

    /// Both are of one entry.
    fn replace(&mut self, old: Option<Delivery>, new: Option<Delivery>) {
        for (delivery, gain) in [(old, -1), (new, 1)].into_iter().filter_map(|(it, gain)| Some((it?, gain))) {
            let key = |section, names| keys::with_id(&keys::prefix(section, names), delivery.id);
            let names = [&self.group.name[..], &delivery.consumer];
            self.changes.insert(key(PENDING, &names[..1]), encode(&delivery).filter(|_| gain > 0));
            self.changes.insert(key(OWNED, &names), (gain > 0).then(Vec::new));
            self.group.pending = self.group.pending.saturating_add_signed(gain);
            self.consumers.entry(delivery.consumer).or_default().0 += gain;
        }
    }

    /// For an entry that exists. Returns whether it is claimed, and then updates its `delivery`.
    fn claim(&mut self, id: StreamId, delivery: &mut Option<Delivery>, claim: &Claim) -> Result<bool> {
        if !delivery.as_ref().map_or(claim.is_forced, |old| old.idle(claim.now) >= claim.least_idle) {
            return Ok(false);
        }
        self.pay(1, claim.consumer)?;
        let so_far = delivery.as_ref().map_or(1, |old| old.deliveries);
        let deliveries = claim.deliveries.unwrap_or(so_far.saturating_add(claim.counts.into()));
        let new = Delivery { id, consumer: claim.consumer.into(), delivered: claim.delivered, deliveries };
        self.replace(delivery.replace(new.clone()), Some(new));
        self.see(claim.consumer, claim.now);
        Ok(true)
    }

    fn close(self, stream: &mut RawStream, parts: &mut dyn Parts) -> Result<()> {
        let Ledger { mut group, mut changes, consumers, .. } = self;
        let keys = Vec::from_iter(consumers.keys().map(|name| keys::consumer(&group.name, name)));
        let stored = stream.0.get_all(parts, &keys, Mode::Write)?;
        for ((key, stored), (gain, seen)) in keys.into_iter().zip(stored).zip(consumers.into_values()) {
            group.consumers += u64::from(stored.is_none());
            let old = stored.map_or(Ok(Consumer::default()), |stored| decode(&stored))?;
            let (seen, pending) = (seen.unwrap_or(old.seen), old.pending.saturating_add_signed(gain));
            changes.insert(key, encode(&Consumer { seen, pending, ..old }));
        }
        changes.insert(keys::group(&group.name), encode(&group));
        stream.0.change(parts, &changes)
    }
}
