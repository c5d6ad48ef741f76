//! Which of a member's records a hub accepted.
//!
//! A hub logs this as one more write in every epoch in which it changes. So it is durable exactly when the
//! records are, and after a view change it tells the member which of them survived recovery.

use crate::types::ids::{Incarnation, Value};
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
}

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

    pub fn accept(&mut self, number: u64) {
        self.except.retain(|&excepted| excepted != number);
    }

    pub fn to_value(&self) -> Value {
        postcard::to_stdvec(self).expect("a list of numbers always serializes").as_slice().into()
    }

    /// An absent object covers nothing: no record of this member has ever been durable.
    pub fn from_value(value: &Value) -> AcceptedRecords {
        postcard::from_bytes(value).unwrap_or_default()
    }
}
