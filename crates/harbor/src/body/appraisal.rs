//! What a home is told of each bucket that it holds: how many of the user's keys it has, and when it is mere waste.

use crate::encoding::envelope::{Kind, unix_millis};
use crate::encoding::keys;
use crate::tree::{garbage, is_large};
use harbor_core::memory::{Appraisal, Appraiser};

pub(crate) const APPRAISER: Appraiser = Appraiser { appraise, date: unix_millis };

/// A home and its standby each call this twice for every write.
fn appraise(bucket: &[u8]) -> Appraisal {
    if let Some(key) = keys::lone_plain_key(bucket) {
        return Appraisal { count: key.is_users().into(), ..Appraisal::default() };
    }
    let mut sum = Appraisal::default();
    for (key, envelope, place) in keys::entries(bucket).flatten() {
        if key.hidden {
            sum.lists_garbage |= key == garbage::LIST.key();
            continue;
        }
        sum.count += u32::from(envelope.kind != Kind::Placeholder && key.is_users());
        if let Some(expires) = envelope.expires {
            sum.ends = Some(sum.ends.map_or(expires, |other| other.min(expires)));
            sum.has_parts |= is_large(envelope.kind, &bucket[place]);
        }
    }
    sum
}
