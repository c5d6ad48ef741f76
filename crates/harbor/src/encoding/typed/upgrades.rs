//! The changes of type that a user declares.

use super::{
    AMBIGUOUS, Checked, Storable, TypeReading, are_alike, decode, decode_unchecked, decode_with_fit, encode,
    map_keys,
};
use crate::encoding::envelope::Kind;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::panic::{RefUnwindSafe, UnwindSafe};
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
    older: Vec<Arc<Older<Upgrade<T>>>>,
    is_unchecked: bool,
}

// Reading changes nothing here, so a panic leaves nothing half done.
impl<T> UnwindSafe for Upgrades<T> {}
impl<T> RefUnwindSafe for Upgrades<T> {}

/// An old type. An error of `read` says why it does not fit.
struct Older<F: ?Sized> {
    read: fn(Kind, &[u8]) -> Checked<TypeReading>,
    upgrade: F,
}

type Upgrade<T> = dyn Fn(Kind, &[u8]) -> Checked<T> + Send + Sync;

impl<T> Upgrades<T> {
    pub(crate) const NONE: Upgrades<T> = Upgrades { older: Vec::new(), is_unchecked: false };

    pub(crate) fn add<Old: Serialize + DeserializeOwned>(
        &mut self,
        upgrade: impl Fn(Old) -> Upgraded<T> + Send + Sync + 'static,
    ) {
        let read = |kind, bytes: &[u8]| {
            let (old, fit) = decode_with_fit::<Old>(kind, bytes)?;
            Ok(TypeReading { is_of_present_type: false, fit, keys: map_keys(&old)? })
        };
        let upgrade = move |kind, bytes: &[u8]| {
            let failed =
                |error| format!("its upgrade from `{}` failed: {error}", std::any::type_name::<Old>());
            upgrade(decode(kind, bytes)?).map_err(failed)
        };
        self.older.push(Arc::new(Older { read, upgrade }));
    }

    pub(crate) fn allow_unchecked(&mut self) {
        self.is_unchecked = true;
    }
}

impl<T: Serialize + DeserializeOwned> Upgrades<T> {
    /// By every type that [may have stored it](super::choice).
    pub(crate) fn decode(&self, kind: Kind, bytes: &[u8]) -> Checked<T> {
        let (mut present, mut olders, mut problems) = (None, Vec::new(), Vec::new());
        match decode_with_fit(kind, bytes) {
            Ok((value, _)) if self.older.is_empty() => return Ok(value),
            Ok((value, fit)) => {
                present =
                    Some((TypeReading { is_of_present_type: true, fit, keys: map_keys(&value)? }, value))
            }
            Err(problem) => problems.push(problem),
        }
        for older in &self.older {
            match (older.read)(kind, bytes) {
                Ok(reading) => olders.push((reading, &older.upgrade)),
                Err(problem) => problems.push(problem),
            }
        }
        let (present, value) = present.unzip();
        let is_left =
            |reading: &TypeReading| reading.is_left_among(olders.iter().map(|(it, _)| it).chain(&present));
        let mut agreed = value.filter(|_| present.as_ref().is_some_and(is_left));
        for (_, upgrade) in olders.iter().filter(|(reading, _)| is_left(reading)) {
            let upgraded = upgrade(kind, bytes)?;
            if let Some(agreed) = &agreed
                && !are_alike(agreed, &upgraded)?
            {
                return Err(AMBIGUOUS.into());
            }
            agreed.get_or_insert(upgraded);
        }
        if let Some(value) = agreed {
            return Ok(value);
        }
        let problems = problems.join("; ");
        match self.is_unchecked {
            true => decode_unchecked(kind, bytes).map_err(|_| problems),
            false if kind == Kind::Typed || kind.is_string() => Err(format!("{problems}. {CURE}")),
            false => Err(problems),
        }
    }
}

impl<T: Storable> Upgrades<T> {
    /// Also fails if an older type would keep it from being read.
    pub(crate) fn encode(&self, value: &T) -> Checked<(Kind, Vec<u8>)> {
        let (kind, bytes) = encode(value)?;
        if !self.older.is_empty() {
            let back = self
                .decode(kind, &bytes)
                .map_err(|problem| format!("it could not be read back: {problem}"))?;
            super::equality::check(value, &back)?;
        }
        Ok((kind, bytes))
    }
}

impl<T> Clone for Upgrades<T> {
    fn clone(&self) -> Upgrades<T> {
        Upgrades { older: self.older.clone(), ..*self }
    }
}
