//! The *line:* the parked requests that are not on the tour. Each goes in the first round that it fits, the oldest first.

use super::owners::{OwnerId, Owners};
use super::parked::Parked;
use super::scales::Scales;
use super::wait_queues::QueueEstimates;
use crate::table::{Map, Set};
use crate::types::client::{Mode, Want};
use crate::types::messages::{Claim, Ticket};
use crate::types::{ObjectId, Time, prefetch};

#[derive(Default)]
pub(super) struct ParkedLine {
    /// Oldest first.
    candidates: Vec<Candidate>,
    /// How many of them the last round had to leave for their objects' wait queues, whether they fitted or not.
    stuck: usize,
}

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
        self.candidates.len()
    }

    /// How many wait only for a round that they fit.
    pub fn crowd(&self) -> usize {
        self.len().saturating_sub(self.stuck)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Parked> {
        self.candidates.iter().map(|candidate| &candidate.parked)
    }

    /// For one that is no older than any here.
    pub fn push(&mut self, parked: Parked, owners: &Owners) {
        self.candidates.push(Candidate {
            owner: owners.owner_of(&parked.request),
            barred_by: parked.under,
            parked,
        });
    }

    pub fn merge(&mut self, others: Vec<Parked>, owners: &Owners) {
        if !others.is_empty() {
            others.into_iter().for_each(|parked| self.push(parked, owners));
            self.candidates.sort_by_key(|candidate| candidate.parked.since);
        }
    }

    pub fn withdraw(&mut self, tickets: &Set<Ticket>) -> impl Iterator<Item = Parked> {
        self.candidates.extract_if(.., |it| tickets.contains(&it.parked.request.ticket)).map(|it| it.parked)
    }

    /// Takes out those that go in a round which is still empty.
    pub fn fill(
        &mut self,
        now: Time,
        owners: &mut Owners,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
    ) -> Vec<Parked> {
        let allowances = self.allowances(now, wait_queues, scales);
        let mut filling = Filling { owners, allowances, wait_queues };
        let goes = Vec::from_iter(
            (0..self.candidates.len()).map(|place| filling.take_first(&mut self.candidates[place..])),
        );
        let mut goes = goes.into_iter();
        let round =
            Vec::from_iter(self.candidates.extract_if(.., |_| goes.next() == Some(true)).map(|it| it.parked));
        if round.is_empty() {
            self.stuck = self.len();
        }
        round
    }

    /// Also counts those that are stuck.
    fn allowances(
        &mut self,
        now: Time,
        wait_queues: &mut QueueEstimates,
        scales: &Scales,
    ) -> Map<ObjectId, usize> {
        // Readers do not pass a writer that must wait, or late ones could keep the queue full for it for ever.
        let (mut modes, most_work) = (Map::default(), wait_queues.most_work(scales));
        for Want { object, mode } in self.iter().filter_map(|parked| parked.under) {
            let (most, count) = modes.entry(object).or_insert((mode, 0usize));
            (*most, *count) = (mode.max(*most), *count + 1);
        }
        self.stuck = 0;
        let allowance = |(object, (mode, count)): (_, (_, usize))| {
            let queue = wait_queues.of_parked(object);
            let most = match mode {
                Mode::Write => scales.work.div_duration_f32(queue.body()).ceil() as usize,
                Mode::Read => usize::MAX,
            };
            let allowance = queue.room(now, mode, most_work, scales.overtaking).min(most);
            self.stuck += count.saturating_sub(allowance);
            (object, allowance)
        };
        modes.into_iter().map(allowance).collect()
    }
}

impl Filling<'_> {
    /// Returns whether the first of these has joined the round.
    fn take_first(&mut self, candidates: &mut [Candidate]) -> bool {
        let request = |ahead: usize| candidates.get(ahead).map(|it| &*it.parked.request);
        request(12).inspect(|&request| prefetch::whole(request));
        request(8).inspect(|request| prefetch::element(&request.claims, 0));
        request(4).inspect(|request| self.owners.prefetch(&request.claims));
        let Candidate { parked, owner, barred_by } = &mut candidates[0];
        let bars = |want: &Want| self.owners.bars(*owner, *want);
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
    use crate::types::settings::Settings;

    /// Each ask is a cell and its objects. Returns the numbers of those that go.
    fn round_of(asks: &[(u16, &[u64])]) -> Vec<u64> {
        let asks = (0..).zip(asks).map(|(number, &(cell, objects))| {
            let claims =
                objects.iter().map(|&id| Claim { object: ObjectId(id), mode: Mode::Write, hot: false });
            Parked::new(
                Time(0),
                Request::plain(Ticket { cell, number }, NodeId(cell), claims.collect()).into(),
            )
        });
        let (mut line, mut owners) = (ParkedLine::default(), Owners::new(OwnerKind::Cell));
        line.merge(asks.collect(), &owners);
        let scales = Scales::new(&Settings::new(NodeId(0), Vec::new()), Level::Root);
        let round = line.fill(Time(0), &mut owners, &mut QueueEstimates::default(), &scales);
        round.iter().map(|parked| parked.request.ticket.number).collect()
    }

    #[test]
    fn a_round_gives_each_object_to_the_cell_of_its_oldest_request_that_fits() {
        let asks: [(_, &[_]); 5] = [(3, &[1, 2]), (1, &[2, 3]), (2, &[3]), (3, &[1]), (1, &[3])];
        assert_eq!(round_of(&asks), [0, 2, 3]);
    }
}
