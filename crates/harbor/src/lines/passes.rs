//! Shares a member's room for guests' connections out among users.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

/// A user may have so many connections for each that it leaves free.
const HELD_PER_FREE: usize = 7;

pub(crate) struct Passes {
    /// Each descriptor of a guest that has shown its password holds a clone of its user's.
    issued: Mutex<BTreeMap<Option<String>, Arc<()>>>,
    most: usize,
}

impl Passes {
    pub fn new(most: usize) -> Passes {
        Passes { issued: Mutex::default(), most }
    }

    /// With no `user`, there is no other to leave room for.
    pub fn issue(&self, user: Option<&str>) -> Option<Arc<()>> {
        let mut issued = self.issued.lock().unwrap_or_else(PoisonError::into_inner);
        let held = |pass: &Arc<()>| Arc::strong_count(pass) - 1;
        let free = self.most.saturating_sub(issued.values().map(held).sum());
        let own = issued.entry(user.map(String::from)).or_default();
        (free > user.map_or(0, |_| held(own).div_ceil(HELD_PER_FREE))).then(|| own.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_leaves_an_eighth_of_the_room_unless_it_is_the_only_one() {
        let passes = Passes::new(64);
        let take_all = |user| Vec::from_iter(std::iter::from_fn(|| passes.issue(user)));
        assert_eq!(take_all(None).len(), 64);
        let taken = ["viewer", "app", "admin"].map(|user| take_all(Some(user)));
        assert_eq!(taken.map(|passes| passes.len()), [56, 7, 1]);
    }
}
