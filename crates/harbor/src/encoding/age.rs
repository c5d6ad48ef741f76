//! How far a receipt, a placeholder or a script has [aged](crate::api::ageing), as it is stored.
//!
//! It takes the place of an expiry, and lies beyond all that a clock can show. So nothing that judges expiry ends it.

use super::envelope::{Envelope, Kind};

const IS_AGE: i64 = 1 << 62;
const IS_ENDING: i64 = 1 << 61;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// It is in its second term, so whoever still needs it must write it afresh.
    pub(crate) is_ending: bool,
    /// The [tally](crate::api::tally) at which its term began. Only the sweeper sets it.
    pub(crate) since: Option<i64>,
}

impl Age {
    /// What a writer stores as the expiry.
    pub const NEW: i64 = IS_AGE;

    /// `None` for a Unix time.
    pub(crate) fn decode(expires: i64) -> Option<Age> {
        let since = Some((expires & (IS_ENDING - 1)) - 1).filter(|&since| since >= 0);
        (expires >= IS_AGE).then_some(Age { is_ending: expires & IS_ENDING != 0, since })
    }

    pub(crate) fn encode(self) -> i64 {
        IS_AGE | (IS_ENDING * i64::from(self.is_ending)) | self.since.map_or(0, |since| since + 1)
    }

    /// A placeholder is under a key of the user's, so it has no expiry at all, and its age is its value.
    pub(crate) fn of(envelope: Envelope, value: &[u8]) -> Age {
        let stored = match envelope.kind {
            Kind::Placeholder => value.try_into().ok().map(i64::from_le_bytes),
            _ => envelope.expires,
        };
        stored.and_then(Age::decode).unwrap_or_default()
    }

    /// Whether a placeholder or a script may go in less than a term. Earlier formats gave them a Unix time to end at.
    pub fn needs_renewal(envelope: Envelope, value: &[u8]) -> bool {
        Age::of(envelope, value).is_ending || envelope.unix_expiry().is_some()
    }
}

impl Envelope {
    /// Its expiry, unless that is an age.
    pub(crate) fn unix_expiry(&self) -> Option<i64> {
        self.expires.filter(|&expires| expires < IS_AGE)
    }
}
