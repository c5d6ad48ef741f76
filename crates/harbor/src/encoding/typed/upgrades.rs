//! The changes of type that a user declares.

use super::{Checked, Fit, decode_unchecked, decode_with_fit};
use crate::encoding::envelope::Kind;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::sync::Arc;

const CURE: &str = "If the type has changed, declare the old one with `upgrade_from`, or accept a loss with \
    `or_unchecked`. If a newer program stored it, keep its fields in `OtherFields`";

/// What [`Object::upgrade_from`](crate::Object::upgrade_from)'s function returns. An error fails the read.
pub type Upgraded<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// The fields that a struct does not know, so that an older program keeps what a newer one has added.
///
/// ```
/// #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
/// struct Seat {
///     row: u32,
///     #[serde(flatten)]
///     other: harbor::OtherFields,
/// }
/// ```
///
/// Serde cannot pass it an integer of over 64 bits, so a value with one in such a field is refused.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct OtherFields(BTreeMap<String, ciborium::Value>);

/// How else a `T` may be read. Making one with nothing declared allocates nothing.
pub struct Upgrades<T> {
    older: Vec<Arc<Older<T>>>,
    is_unchecked: bool,
}

/// Reads an old type, and upgrades it if it fits at least so well. The outer error says why it does not fit.
type Older<T> = dyn Fn(Kind, &[u8], Fit) -> Checked<Option<Checked<T>>> + Send + Sync;

impl<T> Upgrades<T> {
    pub(crate) const NONE: Upgrades<T> = Upgrades { older: Vec::new(), is_unchecked: false };

    pub(crate) fn add<Old: Serialize + DeserializeOwned>(
        &mut self,
        upgrade: impl Fn(Old) -> Upgraded<T> + Send + Sync + 'static,
    ) {
        self.older.push(Arc::new(move |kind, bytes, worst| {
            let (old, fit) = decode_with_fit(kind, bytes)?;
            let failed =
                |error| format!("its upgrade from `{}` failed: {error}", std::any::type_name::<Old>());
            Ok((fit <= worst).then(|| upgrade(old).map_err(failed)))
        }));
    }

    pub(crate) fn allow_unchecked(&mut self) {
        self.is_unchecked = true;
    }
}

impl<T: Serialize + DeserializeOwned> Upgrades<T> {
    /// By the first of the types that fit best. So neither a default nor another kind of number or string can hide an upgrade.
    pub(crate) fn decode(&self, kind: Kind, bytes: &[u8]) -> Checked<T> {
        let (mut current, mut problems) = match decode_with_fit(kind, bytes) {
            Ok(read) => (Some(read), Vec::new()),
            Err(problem) => (None, vec![problem]),
        };
        for worst in [Fit::Exact, Fit::AddsFields, Fit::ChangesKind] {
            if let Some((value, _)) = current.take_if(|(_, fit)| *fit <= worst) {
                return Ok(value);
            }
            for older in &self.older {
                match older(kind, bytes, worst) {
                    Ok(Some(upgraded)) => return upgraded,
                    Err(problem) if worst == Fit::Exact => problems.push(problem),
                    _ => {}
                }
            }
        }
        let problems = problems.join("; ");
        match self.is_unchecked {
            true => decode_unchecked(kind, bytes).map_err(|_| problems),
            false if kind == Kind::Typed || kind.is_string() => Err(format!("{problems}. {CURE}")),
            false => Err(problems),
        }
    }
}

impl<T> Clone for Upgrades<T> {
    fn clone(&self) -> Upgrades<T> {
        Upgrades { older: self.older.clone(), ..*self }
    }
}
