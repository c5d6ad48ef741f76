//! When a token's receipt, a placeholder or a script of `EVAL` ends. No writer and no reader has a say: each counts for as
//! long as it is stored, unless a lone member starts a term after it has [sighted](super::sighting) it.
//!
//! The [sweeper](super::sweeper) *dates* one by the [tally](super::tally), once a scan has shown it, and so after its commit.
//! A *term* later it deletes a receipt. A placeholder or a script is then marked as ending, and has a second term, dated
//! likewise. Whoever needs it writes it afresh only then, and so has a whole term from any use.
//!
//! Invariant: a term lasts at least its length from the commit that began it.
//! Shown by `nothing_goes_within_its_term_whatever_the_clocks_do`.

#[cfg(test)]
mod tests;

use super::receipts::{self, ReceiptList};
use super::stamp::Stamp;
use crate::encoding::age::Age;
use crate::encoding::envelope::{Envelope, Kind};
use crate::encoding::keys::{Key, REDIS_SCRIPTS};
use std::time::Duration;

/// Two of these, and the sweeper's passes, are to fit in ten minutes.
const PLACEHOLDER_TERM: Duration = Duration::from_secs(270);
pub const SCRIPT_TERM: Duration = Duration::from_secs(24 * 3600);
/// Each term is longer by one part in so many, for a clock that runs fast.
const SLACK: u32 = 64;

type Enveloped<'a> = (Envelope, &'a [u8]);

/// The rule, at one reading of the tally.
#[derive(Clone, Copy)]
pub(super) struct Ageing {
    pub tally: i64,
    /// The term of a receipt.
    pub retention: Duration,
}

pub(super) enum Ruling {
    Write(Envelope, Vec<u8>),
    Delete,
}

#[derive(Clone, Copy)]
enum Subject {
    List(ReceiptList),
    Receipt,
    Placeholder,
    Script,
}

impl Subject {
    fn of(key: Key, envelope: Envelope) -> Option<Subject> {
        let is_script = !key.hidden && key.name.starts_with(REDIS_SCRIPTS) && envelope.expires.is_some();
        match ReceiptList::at(key) {
            Some(list) => Some(Subject::List(list)),
            None if envelope.kind == Kind::Placeholder => Some(Subject::Placeholder),
            None if receipts::holds_receipts(key) => Some(Subject::Receipt),
            None => is_script.then_some(Subject::Script),
        }
    }
}

pub(super) fn with_slack(term: Duration) -> Duration {
    term.saturating_add(term / SLACK)
}

pub(super) fn ages(key: Key, envelope: Envelope) -> bool {
    Subject::of(key, envelope).is_some()
}

impl Ageing {
    /// What is to become of a key. A scan has shown it as `seen` before the tally was read.
    pub fn change(self, key: Key, seen: Enveloped, stored @ (envelope, value): Enveloped) -> Option<Ruling> {
        let subject = Subject::of(key, envelope)?;
        let (term, has_second) = match subject {
            Subject::List(list) => {
                let aged = list.aged(seen.1, value, |age| self.next(age, self.retention, false))?;
                return Some(if aged.is_empty() { Ruling::Delete } else { Ruling::Write(envelope, aged) });
            }
            Subject::Receipt => (self.retention, false),
            Subject::Placeholder => (PLACEHOLDER_TERM, true),
            Subject::Script => (SCRIPT_TERM, true),
        };
        let age = Age::of(envelope, value);
        let next = self.next(age, term, has_second);
        if next == Some(age) || seen != stored {
            return None;
        }
        let Some(next) = next.map(Age::encode) else { return Some(Ruling::Delete) };
        let (expires, value) = match (subject, envelope.unix_expiry()) {
            (Subject::Placeholder, _) => (None, next.to_le_bytes().into()),
            (Subject::Receipt, Some(end)) => {
                (Some(next), [value, &Stamp::unstamped(end).to_bytes()].concat())
            }
            _ => (Some(next), value.into()),
        };
        Some(Ruling::Write(Envelope { expires, ..envelope }, value))
    }

    /// `None` if it has had its time.
    fn next(self, age: Age, term: Duration, has_second: bool) -> Option<Age> {
        match age.since.and_then(|since| u64::try_from(self.tally - since).ok()) {
            None => Some(Age { since: Some(self.tally), ..age }),
            Some(passed) if Duration::from_millis(passed) <= with_slack(term) => Some(age),
            Some(_) => (has_second && !age.is_ending).then_some(Age { is_ending: true, since: None }),
        }
    }
}

/// A date means nothing by another tally. So none gets into a backup, or out of one.
pub(crate) fn undated(key: Key, envelope: Envelope, value: &[u8]) -> (Envelope, Vec<u8>) {
    let expiring = |new| Envelope { expires: envelope.unix_expiry().or(new), ..envelope };
    match Subject::of(key, envelope) {
        Some(Subject::List(list)) => (envelope, list.undated(value).unwrap_or_else(|| value.into())),
        Some(Subject::Receipt) => (expiring(None), value.into()),
        Some(Subject::Script) => (expiring(Some(Age::NEW)), value.into()),
        Some(Subject::Placeholder) | None => (envelope, value.into()),
    }
}
