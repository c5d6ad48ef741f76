//! Telling apart the variants of an untagged enum, which may make the very same calls of a serializer.
//!
//! [`discriminant`] can do that, but only for a type that is known to be `Sized`, and a serializer is given no such
//! part. A reader is: each field and item that it is asked for. So the reader notes those types that may be untagged
//! enums, and the [fingerprint](super::fingerprint) knows them again by their ids.

use foldhash::quality::FixedState;
use std::any::{TypeId, type_name};
use std::cell::RefCell;
use std::hash::BuildHasher;
use std::mem::discriminant;

/// A `Cow` has none that counts: a borrowed one reads back owned.
pub fn variant<T>(value: &T) -> u64 {
    if type_name::<T>().starts_with("alloc::borrow::Cow<") {
        0
    } else {
        FixedState::default().hash_one(discriminant(value))
    }
}

/// Finds the variant of a value of one type.
#[derive(Clone, Copy)]
pub struct Probe {
    of: TypeId,
    /// The value must be of that type. Its lifetimes do not matter.
    variant_at: unsafe fn(*const ()) -> u64,
}

impl Probe {
    /// For `T` and for `&T`, which is what a collection gives a serializer.
    pub fn pair<T>() -> [Probe; 2] {
        // SAFETY: the caller's pointer is a reference to the type whose id is beside the function.
        unsafe {
            [
                Probe { of: typeid::of::<T>(), variant_at: |at| variant(&*at.cast::<T>()) },
                Probe { of: typeid::of::<&T>(), variant_at: |at| variant(*at.cast::<&T>()) },
            ]
        }
    }
}

/// The types within one value that let the data choose their shape.
#[derive(Default)]
pub struct Probes(RefCell<Vec<Probe>>);

impl Probes {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn merge(&self, other: Probes) {
        self.add(other.0.into_inner());
    }

    pub fn add(&self, probes: impl IntoIterator<Item = Probe>) {
        for probe in probes.into_iter().filter(|probe| self.find(probe.of).is_none()) {
            self.0.borrow_mut().push(probe);
        }
    }

    /// `None` if its type is not among them.
    pub fn variant<T: ?Sized>(&self, part: &T) -> Option<u64> {
        let probe = self.find(typeid::of::<T>())?;
        // SAFETY: the ids are equal, so `T` is the probe's type but for its lifetimes.
        Some(unsafe { (probe.variant_at)(std::ptr::from_ref(part).cast()) })
    }

    fn find(&self, id: TypeId) -> Option<Probe> {
        self.0.borrow().iter().find(|probe| probe.of == id).copied()
    }
}
