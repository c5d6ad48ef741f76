//! Which of a member's records a hub accepted.
//!
//! A hub logs this as one more write in every epoch in which it changes. So it is durable exactly when the
//! records are, and after a view change it tells the member which of them survived recovery. The results
//! of the calls that the hub ran for the member are part of it, so those survive exactly when their writes do.

use crate::types::client::TxnId;
use crate::types::ids::{Incarnation, Value};
use crate::types::seats::Tenant;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AcceptedRecords {
    /// A restarted member numbers its records from 1 again, and must not take an earlier incarnation's
    /// list for its own. It never sees a later one's: a process that has been replaced enters no further
    /// view, and so asks no more.
    pub incarnation: Incarnation,
    pub through: u64,
    /// Not accepted: refused, or still waiting for the turn before.
    except: Vec<u64>,
    /// Oldest first, until the member has collected them.
    results: Vec<CallResult>,
    /// Whose it is, if it is a seat's. No message has this, and the log has it after the rest.
    #[serde(skip)]
    pub tenant: Option<Tenant>,
}

/// A call that committed at the hub.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CallResult {
    pub txn: TxnId,
    pub value: Value,
    /// Its transaction's age by then, and two parts of that.
    pub age_us: u64,
    pub travel_us: u64,
    pub wait_queue_us: u64,
}

/// What a result costs beyond its value, roughly.
const RESULT_BYTES: usize = 16;

/// Those of 64 consecutive numbers that are not accepted. A seat's list is logged in this form, since it stays until the
/// seat's next tenant commits.
#[derive(Serialize, Deserialize)]
struct Stretch {
    /// How many stretches after the one before it begins.
    gap: u64,
    #[serde(with = "postcard::fixint::le")]
    bits: u64,
}

const STRETCH: u64 = u64::BITS as u64;

impl AcceptedRecords {
    pub fn new(incarnation: Incarnation) -> AcceptedRecords {
        AcceptedRecords { incarnation, ..AcceptedRecords::default() }
    }

    pub fn covers(&self, incarnation: Incarnation, number: u64) -> bool {
        self.incarnation == incarnation && number <= self.through && !self.except.contains(&number)
    }

    /// Notes that a record has arrived. It is not covered until [`AcceptedRecords::accept`].
    pub fn receive(&mut self, number: u64, settled_below: u64) {
        self.except.retain(|&excepted| excepted >= settled_below);
        self.except.push(number);
        self.through = self.through.max(number);
    }

    /// How many of the records from this one on have arrived, and are not accepted.
    pub fn excepted_from(&self, number: u64) -> usize {
        self.except.iter().filter(|&&excepted| excepted >= number).count()
    }

    /// Over how many [stretches](Stretch) they are spread.
    pub fn stretches_from(&self, number: u64) -> usize {
        self.by_stretch().filter(|numbers| numbers.last() >= Some(&number)).count()
    }

    fn by_stretch(&self) -> impl Iterator<Item = &[u64]> {
        self.except.chunk_by(|a, b| a / STRETCH == b / STRETCH)
    }

    fn stretches(&self) -> Vec<Stretch> {
        let mut last = 0;
        let stretch = |numbers: &[u64]| {
            let place = numbers[0] / STRETCH;
            let bits = numbers.iter().fold(0, |bits, number| bits | 1 << (number % STRETCH));
            Stretch { gap: place.wrapping_sub(std::mem::replace(&mut last, place)), bits }
        };
        self.by_stretch().map(stretch).collect()
    }

    /// The memory of those that are not accepted.
    pub fn refusal_bytes(&self) -> usize {
        size_of_val(&self.except[..])
    }

    /// It keeps the room that a few records need.
    pub fn shrink(&mut self) {
        self.except.shrink_to(16);
    }

    pub fn accept(&mut self, number: u64) {
        self.except.retain(|&excepted| excepted != number);
    }

    /// Brings an earlier copy up to date, if that already has every result.
    pub fn follow(&mut self, later: &AcceptedRecords) {
        if self.incarnation != later.incarnation {
            self.results.clone_from(&later.results);
            self.tenant = later.tenant;
        }
        (self.incarnation, self.through) = (later.incarnation, later.through);
        self.except.clone_from(&later.except);
    }

    pub fn results(&self, incarnation: Incarnation) -> &[CallResult] {
        if self.incarnation == incarnation { &self.results } else { &[] }
    }

    pub fn has_result(&self, incarnation: Incarnation, txn: TxnId) -> bool {
        self.results(incarnation).iter().any(|result| result.txn == txn)
    }

    pub fn result_bytes(&self) -> usize {
        self.results.iter().map(|result| result.value.len() + RESULT_BYTES).sum()
    }

    pub fn add_result(&mut self, result: CallResult) {
        self.results.push(result);
    }

    pub fn drop_results_through(&mut self, txn: TxnId) {
        if let Some(last) = self.results.iter().position(|result| result.txn == txn) {
            self.results.drain(..=last);
        }
    }

    pub fn to_value(&self) -> Value {
        let bytes = match self.tenant {
            Some(tenant) => {
                let rest = AcceptedRecords { except: Vec::new(), results: self.results.clone(), ..*self };
                postcard::to_stdvec(&(rest, tenant, self.stretches()))
            }
            None => postcard::to_stdvec(self),
        };
        bytes.expect("a list of numbers always serializes").as_slice().into()
    }

    /// An absent object covers nothing: no record of this member has ever been durable.
    pub fn from_value(value: &Value) -> AcceptedRecords {
        let (mut list, rest): (AcceptedRecords, _) = postcard::take_from_bytes(value).unwrap_or_default();
        let Ok((tenant, rest)) = postcard::take_from_bytes(rest) else { return list };
        // Before format 30 there were none.
        let (stretches, mut place): (Vec<Stretch>, u64) = (postcard::from_bytes(rest).unwrap_or_default(), 0);
        for Stretch { gap, bits } in stretches {
            place = place.wrapping_add(gap);
            let offsets = (0..STRETCH).filter(|offset| bits >> offset & 1 == 1);
            list.except.extend(offsets.map(|offset| place.wrapping_mul(STRETCH) + offset));
        }
        AcceptedRecords { tenant: Some(tenant), ..list }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seats_list_is_read_as_it_was_logged_in_this_format_or_an_older_one() {
        for except in [vec![], vec![1], vec![0, 63, 64, 65, 127, 9000, u64::MAX], vec![700, 3, 701]] {
            let tenant = Some(Tenant(7));
            let list =
                AcceptedRecords { through: u64::MAX, except, tenant, ..AcceptedRecords::new(Incarnation(3)) };
            let older = postcard::to_stdvec(&(&list, Tenant(7))).unwrap();
            for value in [list.to_value(), older.as_slice().into()] {
                assert_eq!(format!("{:?}", AcceptedRecords::from_value(&value)), format!("{list:?}"));
            }
        }
    }
}
