//! What one run has made of [expiry](super::expiry) so far.

use super::moment::Moment;
use harbor_core::ObjectId;
use harbor_core::planted::Bug;
use std::collections::BTreeSet;
use std::time::Duration;

pub(crate) struct Expiry {
    pub moment: Moment,
    /// The limit of the last moment that the body has brought of its own.
    pub brought_until: i64,
    /// A key that expires before this time is waited for.
    pub horizon: i64,
    /// Objects, each with the expiry of a key in it that is known to be gone.
    pub verified: BTreeSet<(ObjectId, i64)>,
    /// The same for keys that the run has given a lifetime. None of those ends within the run.
    pub granted: BTreeSet<(ObjectId, i64)>,
    /// Whether a key has been past its time at the run's own moment.
    pub has_suspected: bool,
    /// The keys that it found expired, with their expiries.
    pub met: Vec<(Vec<u8>, i64)>,
    /// By how many milliseconds a guest that may only read has found its clock ahead of its hub's.
    pub clock_error: i64,
    pub planted: Option<Bug>,
}

impl Expiry {
    /// For a run that has just been handed its first objects.
    pub fn new(clock: i64) -> Expiry {
        Expiry {
            moment: Moment::new(clock, Duration::ZERO),
            brought_until: i64::MAX,
            horizon: i64::MIN,
            verified: BTreeSet::new(),
            granted: BTreeSet::new(),
            has_suspected: false,
            met: Vec::new(),
            clock_error: 0,
            planted: None,
        }
    }
}
