//! State that a declared first run never needs, unless it meets trouble. One test tells that it has none.

use super::read_ahead::Walk;
use crate::types::client::{Failure, Objects, Timeliness, Want};
use crate::types::scan::ScanId;
use crate::types::{Epoch, ObjectId, Time};
use std::ops::Deref;
use std::time::Duration;

/// Reads as [`Usual::USUAL`] until it is first changed, and takes no memory until then.
pub(super) struct Seldom<T>(Option<Box<T>>);

pub(super) trait Usual: Clone + 'static {
    const USUAL: &'static Self;
}

impl<T: Usual> Seldom<T> {
    pub const UNSET: Seldom<T> = Seldom(None);

    pub fn is_unset(&self) -> bool {
        self.0.is_none()
    }

    #[cold]
    pub fn edit(&mut self) -> &mut T {
        self.0.get_or_insert_with(|| Box::new(T::USUAL.clone()))
    }

    /// For a change that would leave the usual state as it is.
    pub fn edit_if_set(&mut self, change: impl FnOnce(&mut T)) {
        self.0.as_deref_mut().map(change);
    }
}

impl<T: Usual> Deref for Seldom<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::USUAL)
    }
}

/// What a transaction has been through.
#[derive(Clone)]
pub(super) struct RareTxn {
    /// See [`Txn::wants`](super::txn::Txn::wants). `None` while that is just what it has declared.
    pub other_wants: Option<Vec<Want>>,
    /// While it [reads on](super::reading_on): all that its run has been given, in no order.
    pub pieces: Option<Objects>,
    pub long_read: Option<LongRead>,
    /// Its long read has come to write, or to wait.
    pub is_no_reader: bool,
    /// How it is to end once its record is acknowledged, if it is not to commit.
    pub refusal: Option<Failure>,
    /// It has run again for news of room. Whatever it hears after that is newer than itself.
    pub has_heard_of_room: bool,
    /// It was cancelled while it might have committed, and ends if it turns out not to have.
    pub is_cancelled: bool,
    /// A session ended while it was offered.
    pub may_have_ended_hub: bool,
    /// How often it has stood aside, and then a thread came to it.
    pub threads_met: u8,
    /// It has given up its last run, and the next begins only with a [permit](crate::admission::Threads).
    pub awaits_permit: bool,
    /// Its body has waited for something of its own.
    pub has_slept: bool,
    pub revocations: u8,
    /// A revocation has already been counted as the retry that is to come.
    pub retry_counted: bool,
    /// Whether it has ever wanted more than it had asked for.
    pub strayed: bool,
    /// It would surely lose its run if it strayed again with no reservations.
    pub has_met_storm: bool,
    /// From its body's first discovery until its next step, if it may be one of a [crowd](super::crowds).
    pub begins_at: Option<Beginning>,
    /// It has lost a run to the clock, and discovers objects for writing, so that the next needs no turn after its end.
    pub discovers_to_write: bool,
    /// Its last run was overtaken, and the next has yet to be told.
    pub was_late: bool,
    /// `None` until its body discovers an object.
    pub walk: Option<Walk>,
    pub resort: Resort,
    /// When a listing's [hush](super::hush) first held it up.
    pub hushed_since: Option<Time>,
    /// How often it has given its objects up for a standstill.
    pub places_lost: u8,
    /// Those of its trace's retries that it has never had, since it took the token early.
    pub retries_skipped: u8,
    /// When it was submitted, if a waking has since moved `bounds.submitted`.
    pub first_submitted: Option<Time>,
}

/// Of a transaction that has begun again as a [long read](super::long_reads).
#[derive(Clone, Copy)]
pub(super) struct LongRead {
    /// The snapshot of the last piece that it has asked for.
    pub as_of: Option<Epoch>,
    /// How many objects it asks for at once.
    pub piece: usize,
}

/// What keeps a transaction within the bound on retries. Each includes the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Resort {
    None,
    Token,
    /// It has lost a run to the clock under the token, so its next has a [standstill](super::standstill).
    Standstill,
}

/// How far a transaction has come with the first object that its body has discovered.
#[derive(Clone, Copy)]
pub(super) struct Beginning {
    pub object: ObjectId,
    pub has_waited: bool,
}

impl Usual for RareTxn {
    const USUAL: &RareTxn = &RareTxn {
        other_wants: None,
        pieces: None,
        long_read: None,
        is_no_reader: false,
        refusal: None,
        has_heard_of_room: false,
        is_cancelled: false,
        may_have_ended_hub: false,
        threads_met: 0,
        awaits_permit: false,
        has_slept: false,
        revocations: 0,
        retry_counted: false,
        strayed: false,
        has_met_storm: false,
        begins_at: None,
        discovers_to_write: false,
        was_late: false,
        walk: None,
        resort: Resort::None,
        hushed_since: None,
        places_lost: 0,
        retries_skipped: 0,
        first_submitted: None,
    };
}

/// What a run has been through, if it has paused, used the time, or outlived its turn.
#[derive(Clone)]
pub(super) struct RareRun {
    /// What its last step asked for, or wrote, unless that ended it: see [`Run::needs`](super::run::Run::needs).
    pub needed: Vec<Want>,
    /// It was last handed a [piece](crate::types::client::Handing::Piece).
    pub was_supplied: bool,
    /// Its last step was a [`Step::Read`](crate::types::client::Step::Read).
    pub only_reads: bool,
    /// It has asked for a piece of a [long read](super::long_reads), and for those may run so much longer.
    pub is_long: bool,
    pub extra_time: Duration,
    /// How often it has needed more than it had, other than by reading on.
    pub strays: u8,
    /// Its session has ended since it was last handed objects, which may then never have been durable.
    pub has_lost_session: bool,
    /// It may make no further record.
    pub is_outdated: bool,
    /// It has been given writes of its own whose record has not been acknowledged.
    pub awaits_own_writes: bool,
    /// As of its last step.
    pub times: Timeliness,
    /// When it last had objects again that others could have written. Zero until then.
    pub regained_at: Time,
    /// Whether any objects have come since it was last handed its own.
    pub has_news: bool,
    /// In a [standstill](super::standstill) they may turn out to be none.
    pub look: NewsCheck,
    /// Its last step was a [`Step::Upgrade`](crate::types::client::Step::Upgrade), and it has not been resumed.
    pub is_upgrading: bool,
    /// What its last step confirms, if anything.
    pub purpose: Purpose,
    /// Whether it has had the priority token all along, so that nobody has written what it has read.
    pub is_shielded: bool,
    /// How far it has fallen behind the slowest pace at which it may keep the priority token.
    pub stalled: Duration,
    pub confirmations: u32,
    /// How many extensions it has asked for. `None` once it has given its turn back instead.
    pub extensions: Option<u8>,
}

/// Whether the objects that a run has last got are news.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum NewsCheck {
    Due,
    Asked(ScanId),
    Over,
}

/// Why a run waits for a confirmation.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Reveal,
    Verify { expire_before: Option<i64> },
}

impl Usual for RareRun {
    const USUAL: &RareRun = &RareRun {
        needed: Vec::new(),
        was_supplied: false,
        only_reads: false,
        is_long: false,
        extra_time: Duration::ZERO,
        strays: 0,
        has_lost_session: false,
        is_outdated: false,
        awaits_own_writes: false,
        times: Timeliness::ANY,
        regained_at: Time(0),
        has_news: false,
        look: NewsCheck::Over,
        is_upgrading: false,
        purpose: Purpose::Reveal,
        is_shielded: false,
        stalled: Duration::ZERO,
        confirmations: 0,
        extensions: Some(0),
    };
}
