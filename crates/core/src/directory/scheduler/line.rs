//! The *line:* the parked requests that are not on the tour. Each goes in the first round that it fits, the oldest first.

use super::owners::{OwnerId, Owners};
use super::parked::Parked;
use super::scales::Scales;
use super::tour::Leg;
use super::wait_queues::QueueEstimates;
use crate::table::{Map, Set};
use crate::types::client::{Mode, Want};
use crate::types::messages::{Claim, Ticket};
use crate::types::{ObjectId, Time, prefetch};

/// The tour may have a hot object in every round. So a request shares that with the tour, once it has waited so many
/// times as long as a full wait queue takes. It was parked before the object was seen to be hot.
const SHARES_AFTER: u32 = 2;

/// Oldest first.
#[derive(Default)]
pub(super) struct ParkedLine(Vec<Candidate>);

/// It has what a round needs to pass a request over, since the request itself is seldom in the cache.
struct Candidate {
    parked: Parked,
    owner: OwnerId,
    /// What it last did not fit for, and probably will not again.
    barred_by: Option<Want>,
}

/// A round that is being filled.
struct Filling<'a> {
    owners: &'a mut Owners,
    /// How many more may go, of those that are parked under each object.
    allowances: Map<ObjectId, usize>,
    wait_queues: &'a mut QueueEstimates,
}

impl ParkedLine {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Parked> {
        self.0.iter().map(|candidate| &candidate.parked)
    }

    /// For one that is no older than any here.
    pub fn push(&mut self, parked: Parked, owners: &Owners) {
        self.0.push(Candidate { owner: owners.owner_of(&parked.request), barred_by: parked.under, parked });
    }

    pub fn merge(&mut self, others: Vec<Parked>, owners: &Owners) {
        if !others.is_empty() {
            others.into_iter().for_each(|parked| self.push(parked, owners));
            self.0.sort_by_key(|candidate| candidate.parked.since);
        }
    }

    pub fn withdraw(&mut self, tickets: &Set<Ticket>) -> impl Iterator<Item = Parked> {
        self.0.extract_if(.., |it| tickets.contains(&it.parked.request.ticket)).map(|it| it.parked)
    }

    /// Takes out those that go in a round which so far has only the tour's `leg`. The overdue need not fit beside that.
    pub fn fill(
        &mut self,
        now: Time,
        leg: &Leg,
        owners: &mut Owners,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
    ) -> Vec<Parked> {
        let older_than = |age| self.0.partition_point(|it| now - it.parked.since >= age);
        let (overdue, sharers) = (older_than(scales.overtaking), older_than(scales.work * SHARES_AFTER));
        let allowances = self.allowances(now, wait_queues, scales);
        let (mut filling, mut goes) = (Filling { owners, allowances, wait_queues }, Vec::new());
        goes.extend((0..overdue).map(|place| filling.take_first(&mut self.0[place..], |_| false)));
        for Parked { request, .. } in &leg.going {
            filling.owners.enter(filling.owners.owner_of(request), &request.claims);
        }
        let touring = if sharers > overdue { leg.objects() } else { Set::default() };
        for place in overdue..self.0.len() {
            goes.push(
                filling
                    .take_first(&mut self.0[place..], |object| place < sharers && touring.contains(&object)),
            );
        }
        let mut goes = goes.into_iter();
        self.0.extract_if(.., |_| goes.next() == Some(true)).map(|it| it.parked).collect()
    }

    fn allowances(
        &self,
        now: Time,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
    ) -> Map<ObjectId, usize> {
        // Readers do not pass a writer that must wait, or late ones could keep the queue full for it for ever.
        let (mut modes, most_work) = (Map::default(), wait_queues.most_work(scales));
        for Want { object, mode } in self.iter().filter_map(|parked| parked.under) {
            modes.entry(object).and_modify(|most: &mut Mode| *most = mode.max(*most)).or_insert(mode);
        }
        let allowance = |(object, mode)| {
            let queue = wait_queues.of_parked(object);
            let most = match mode {
                Mode::Write => scales.work.div_duration_f32(queue.body()).ceil() as usize,
                Mode::Read => usize::MAX,
            };
            (object, queue.room(now, mode, most_work, scales.overtaking).min(most))
        };
        modes.into_iter().map(allowance).collect()
    }
}

impl Filling<'_> {
    /// Returns whether the first of these has joined the round.
    fn take_first(&mut self, candidates: &mut [Candidate], shares: impl Fn(ObjectId) -> bool) -> bool {
        let request = |ahead: usize| candidates.get(ahead).map(|it| &*it.parked.request);
        request(12).inspect(|&request| prefetch::whole(request));
        request(8).inspect(|request| prefetch::element(&request.claims, 0));
        request(4).inspect(|request| self.owners.prefetch(&request.claims));
        let Candidate { parked, owner, barred_by } = &mut candidates[0];
        let bars = |want: &Want| self.owners.bars(*owner, *want) && !shares(want.object);
        if barred_by.as_ref().is_some_and(bars) {
            return false;
        }
        let allowance = parked.under.and_then(|under| self.allowances.get_mut(&under.object));
        if allowance.as_deref() == Some(&0) {
            return false;
        }
        *barred_by = parked.request.claims.iter().map(Claim::want).find(bars);
        if barred_by.is_some() || parked.move_to_late_object(self.wait_queues) {
            return false;
        }
        allowance.into_iter().for_each(|allowance| *allowance -= 1);
        self.owners.enter(*owner, &parked.request.claims);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::scheduler::OwnerKind;
    use crate::types::NodeId;
    use crate::types::messages::{Level, Request};
    use crate::types::settings::Timing;

    /// Each ask is a cell and its objects. The first `touring` are the leg. Returns the numbers of those that go.
    fn round_at(now: Time, touring: usize, asks: &[(u16, &[u64])]) -> Vec<u64> {
        let mut asks = (0..).zip(asks).map(|(number, &(cell, objects))| {
            let claims =
                objects.iter().map(|&id| Claim { object: ObjectId(id), mode: Mode::Write, hot: false });
            Parked::new(
                Time(0),
                Request::plain(Ticket { cell, number }, NodeId(cell), claims.collect()).into(),
            )
        });
        let (mut line, mut owners) = (ParkedLine::default(), Owners::new(OwnerKind::Cell));
        let mut leg = Leg::default();
        leg.going.extend(asks.by_ref().take(touring));
        line.merge(asks.collect(), &owners);
        let scales = Scales::new(&Timing::default(), Level::Root);
        let others = line.fill(now, &leg, &mut owners, &mut QueueEstimates::default(), &scales);
        leg.going.iter().chain(&others).map(|parked| parked.request.ticket.number).collect()
    }

    #[test]
    fn a_round_gives_each_object_to_the_cell_of_its_oldest_request_that_fits() {
        let asks: [(_, &[_]); 5] = [(3, &[1, 2]), (1, &[2, 3]), (2, &[3]), (3, &[1]), (1, &[3])];
        assert_eq!(round_at(Time(0), 0, &asks), [0, 2, 3]);
    }

    #[test]
    fn the_tour_keeps_its_objects_from_all_but_the_overdue() {
        let asks: [(_, &[_]); 3] = [(0, &[1]), (5, &[1]), (0, &[1])];
        assert_eq!(round_at(Time(0), 1, &asks), [0, 2]);
        assert_eq!(round_at(Time(2_000_000), 1, &asks), [0, 1]);
    }
}
