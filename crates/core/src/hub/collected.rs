//! What a writer has collected of one object.
//!
//! Every holder gives up what it has, and names the cells to which it lent. So the writer knows, without
//! asking anyone, when the exclusive copy and every shared copy have come in.

use crate::types::CellId;
use crate::types::messages::ObjectTransfer;

#[derive(Default)]
pub(super) struct Collected {
    exclusive: Option<ObjectTransfer>,
    lent: Vec<CellId>,
    given_up: Vec<CellId>,
    /// What a reader borrowed. A reader collects nothing else.
    copy: Option<ObjectTransfer>,
    /// Of all the values that it has been given.
    pub bytes: usize,
}

impl Collected {
    pub fn add(&mut self, mut transfer: ObjectTransfer) {
        self.bytes += transfer.value.len();
        self.lent.extend(std::mem::take(&mut transfer.lent));
        match transfer.shared_by {
            None => self.exclusive = Some(transfer),
            Some(cell) => {
                self.given_up.push(cell);
                self.copy = Some(transfer);
            }
        }
    }

    pub fn has_exclusive(&self) -> bool {
        self.exclusive.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.has_exclusive() && self.lent.iter().all(|cell| self.given_up.contains(cell))
    }

    pub fn into_transfer(self) -> ObjectTransfer {
        self.exclusive.or(self.copy).expect("a gathering begins with an object transfer")
    }
}
