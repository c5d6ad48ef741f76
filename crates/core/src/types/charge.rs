//! The memory that a hub holds for its guests.
//!
//! A request or a record may wait in any of a dozen places, and outlast its session. So it carries its [`Charge`] along,
//! which is lifted wherever it is dropped. A member's has none.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Bytes that are held for one guest's waiters, one guest, one user's guests, or all of a hub's.
#[derive(Debug, Default)]
pub(crate) struct Account {
    bytes: AtomicUsize,
    part_of: Option<Arc<Account>>,
}

/// It is lifted with the last of its clones.
#[derive(Clone, Debug, Default)]
pub(crate) struct Charge(Option<Arc<Entry>>);

#[derive(Debug)]
struct Entry(Arc<Account>, usize);

impl Account {
    pub fn within(whole: &Arc<Account>) -> Arc<Account> {
        Arc::new(Account { bytes: AtomicUsize::new(0), part_of: Some(whole.clone()) })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn charge(self: &Arc<Account>, bytes: usize) -> Charge {
        self.and_whole().for_each(|account| _ = account.bytes.fetch_add(bytes, Relaxed));
        Charge(Some(Arc::new(Entry(self.clone(), bytes))))
    }

    fn and_whole(&self) -> impl Iterator<Item = &Account> {
        std::iter::successors(Some(self), |account| account.part_of.as_deref())
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |entry| entry.1)
    }

    /// Takes on the bytes of another of the same guest's.
    pub fn add(&mut self, other: &Charge) {
        if let (Some(own), Some(other)) = (&self.0, &other.0) {
            *self = own.0.charge(own.1 + other.1);
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.and_whole().for_each(|account| _ = account.bytes.fetch_sub(self.1, Relaxed));
    }
}
