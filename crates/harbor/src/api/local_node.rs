//! What all handles to one node share.

use super::ageing::with_slack;
use super::restore_check::RestoreCheck;
use super::stamp::Stamper;
use crate::body::Tx;
use crate::error::{Error, Result};
use crate::os::{Mutex, ProcessMark};
use crate::runtime::{Capacity, Runtime};
use harbor_core::ObjectId;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

pub(crate) struct LocalNode {
    pub runtime: Arc<Runtime>,
    pub capacity: Arc<Capacity>,
    pub restore_check: Arc<RestoreCheck>,
    /// When it, as the root, first saw each backup's lease. That outlasts views, of which each flush begins one.
    pub leases_seen: parking_lot::Mutex<std::collections::BTreeMap<u64, std::time::Instant>>,
    pub stamper: Stamper,
    pub is_halted: AtomicBool,
    /// How many flushes it is working on. Between its steps, a flush has no open transaction.
    pub flushes: AtomicUsize,
    /// One that this node's sweeper has met, and not yet found mended.
    pub bad_object: Mutex<Option<ObjectId>>,
    pub guest: Option<GuestTerms>,
    pub begin_in_lull: BeginInLull,
    /// The one that started it.
    pub process: ProcessMark,
}

/// A transaction may need a [lull](super::lull), which is itself made with transactions.
type BeginInLull = fn(Arc<LocalNode>, &mut Tx) -> Result<()>;

pub(crate) struct GuestTerms {
    /// As its last welcome said.
    pub may_write: Arc<AtomicBool>,
}

impl LocalNode {
    pub fn new(runtime: Arc<Runtime>, begin_in_lull: BeginInLull) -> LocalNode {
        let restore_check = Arc::new(RestoreCheck::new(runtime.driver.lock().restore_alerts.clone()));
        let retention = with_slack(runtime.config.settings.token_retention());
        let (capacity, stamper) = (Arc::default(), Stamper::new(runtime.id).forgetting_after(retention));
        LocalNode {
            runtime,
            capacity,
            restore_check,
            leases_seen: Default::default(),
            stamper,
            is_halted: AtomicBool::new(false),
            flushes: AtomicUsize::new(0),
            bad_object: Mutex::new(None),
            guest: None,
            begin_in_lull,
            process: ProcessMark::of_this(),
        }
    }

    pub fn may_write(&self) -> bool {
        self.guest.as_ref().is_none_or(|terms| terms.may_write.load(Relaxed))
    }

    /// A forked child has none of the runtime's threads, and perhaps locks that they held. So it must touch nothing.
    #[inline]
    pub fn check_process(&self) -> Result<()> {
        if self.process.is_of_this() { Ok(()) } else { Err(Error::Forked) }
    }
}
