//! What a writer has collected of one object.
//!
//! Every holder gives up what it has, and names the cells to which it lent. So the writer knows, without
//! asking anyone, when the original and every copy descended from it are in.

use crate::custody::Parcel;
use crate::directory::CellId;

#[derive(Default)]
pub(super) struct Gathering {
    original: Option<Parcel>,
    lent: Vec<CellId>,
    given_up: Vec<CellId>,
    /// What a reader borrowed. A reader collects nothing else.
    copy: Option<Parcel>,
}

impl Gathering {
    pub fn add(&mut self, mut parcel: Parcel) {
        self.lent.extend(std::mem::take(&mut parcel.lent));
        match parcel.copy_of {
            None => self.original = Some(parcel),
            Some(cell) => {
                self.given_up.push(cell);
                self.copy = Some(parcel);
            }
        }
    }

    pub fn has_original(&self) -> bool {
        self.original.is_some()
    }

    pub fn is_whole(&self) -> bool {
        self.has_original() && self.lent.iter().all(|cell| self.given_up.contains(cell))
    }

    pub fn into_parcel(self) -> Parcel {
        self.original.or(self.copy).expect("a gathering begins with a parcel")
    }
}
