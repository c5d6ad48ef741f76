//! The rule for reading: whether writing a value back would keep all that is stored, each part at its place.
//!
//! - Numbers go by value.
//! - A map may gain entries, and a tuple may gain fields at its end.
//! - A list's items may move, since CBOR cannot tell a list from a set. But each needs a partner of its own that keeps it.
//!
//! [`Comparison::keeps`] alone says yes. Hashes only tell it where to look for a partner, so they can hide no loss.

use super::cbor::{self, Head};
use super::writer::Written;
use foldhash::{HashSet, quality::RandomState};
use smallvec::SmallVec;
use std::hash::BuildHasher;

/// What it costs to try a wrong partner, where a misfit in place costs 1. A sound set may have the latter at each level.
const WRONG_PARTNER: usize = 32;
/// A small value has the patience of one so long.
const LEAST_BYTES: usize = 64 << 10;

/// How a type that keeps all that is stored would write it, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    Exact,
    AddsFields,
    /// An integer would become a float, or a string would have another [kind](crate::Kind), as with 7 and "7".
    /// So this type did not store it, as one with fewer fields may have.
    ChangesKind,
}

impl Fit {
    /// Of two heads that are equal by value.
    pub(super) fn of_heads(old: Head, new: Head) -> Fit {
        let [old, new] = [old, new].map(|head| matches!(head, Head::Float(_)));
        if old == new { Fit::Exact } else { Fit::ChangesKind }
    }
}

/// The first stored part that would not be kept.
#[derive(Debug, thiserror::Error)]
#[error("would {verb} the stored `value{path:.200}`")]
pub struct Loss {
    verb: &'static str,
    path: String,
}

impl Loss {
    pub const CHANGE: Loss = Loss::of("change");

    const fn of(verb: &'static str) -> Loss {
        Loss { verb, path: String::new() }
    }

    fn within(self, step: String) -> Loss {
        Loss { path: step + &self.path, ..self }
    }
}

type Kept = Result<Fit, Loss>;

#[inline]
pub fn keeps(stored: &[u8], again: &Written) -> Kept {
    Comparison { again, patience: stored.len().max(LEAST_BYTES) * cbor::MAX_DEPTH }.keeps(stored, &again.cbor)
}

struct Comparison<'a> {
    again: &'a Written,
    /// How many more bytes may be compared in vain. This keeps the time linear, however alike the items are.
    patience: usize,
}

impl Comparison<'_> {
    #[inline]
    fn keeps(&mut self, old: &[u8], new: &[u8]) -> Kept {
        if old == new { Ok(Fit::Exact) } else { self.keeps_each_part(old, new) }
    }

    fn keeps_each_part(&mut self, old: &[u8], new: &[u8]) -> Kept {
        let item = new;
        let (Some((old_head, old)), Some((new_head, new))) = (&cbor::split(old), &cbor::split(new)) else {
            return Err(Loss::CHANGE);
        };
        let kept = match (old_head, new_head) {
            (Head::Map(_), Head::Map(_)) => self.keeps_entries(old, new)?,
            (Head::List(_), Head::List(_)) if new.len() < old.len() => Err(Loss::of("drop an item of"))?,
            (Head::List(_), Head::List(_)) if self.again.is_tuple(item) => {
                self.keeps_in_place(old, new, &mut Fits::new())?
            }
            (Head::List(_), Head::List(_)) if new.len() > old.len() => Err(Loss::of("add an item to"))?,
            (Head::List(_), Head::List(_)) => self.keeps_items(old, new)?,
            // Only a tag has a part.
            _ if old_head.by_value() == new_head.by_value() => {
                self.keeps_in_place(old, new, &mut Fits::new())?.max(Fit::of_heads(*old_head, *new_head))
            }
            _ => Err(Loss::CHANGE)?,
        };
        Ok(if new.len() > old.len() { kept.max(Fit::AddsFields) } else { kept })
    }

    /// It adds each item's fit to `fits`, up to the first that is not kept.
    fn keeps_in_place(&mut self, old: &[&[u8]], new: &[&[u8]], fits: &mut Fits) -> Kept {
        for (old, new) in old.iter().zip(new) {
            fits.push(self.keeps(old, new).map_err(|loss| loss.within(format!("[{}]", fits.len())))?);
        }
        Ok(fits.iter().copied().max().unwrap_or(Fit::Exact))
    }

    fn keeps_items(&mut self, old: &[&[u8]], new: &[&[u8]]) -> Kept {
        let mut in_place = Fits::new();
        self.keeps_in_place(old, new, &mut in_place).or_else(|loss| {
            self.patience = self.patience.saturating_sub(old[in_place.len()].len());
            match self.find_partners(old, new, Some(&in_place)) {
                Ok((fit, _)) => Ok(fit),
                Err(alone) if alone <= in_place.len() => Err(loss),
                Err(alone) => Err(Loss::CHANGE.within(format!("[{alone}]"))),
            }
        })
    }

    /// Each has its keys and values in turn.
    fn keeps_entries(&mut self, old: &[&[u8]], new: &[&[u8]]) -> Kept {
        let mut later = new.iter().step_by(2).enumerate();
        let in_order = old.iter().step_by(2).map(|key| Some(later.find(|(_, new)| key == *new)?.0));
        let (fit, partners) = match in_order.collect() {
            Some(partners) => (Fit::Exact, partners),
            None => {
                let [old, new] = [old, new].map(|parts| Vec::from_iter(parts.iter().copied().step_by(2)));
                let partners = self.find_partners(&old, &new, None);
                partners.map_err(|alone| Loss::of("drop").within(cbor::step_to(old[alone])))?
            }
        };
        old.chunks(2).zip(partners).try_fold(fit, |fit, (entry, partner)| {
            let kept = self.keeps(entry[1], new[2 * partner + 1]);
            Ok(fit.max(kept.map_err(|loss| loss.within(cbor::step_to(entry[0])))?))
        })
    }

    /// For each of `old`, the index of one of `new` that keeps it, and no other. An error is the first that has none.
    ///
    /// The first few may be known to be kept `in_place`, and the next not to be. To compare them again would double the work at each level.
    fn find_partners(
        &mut self,
        old: &[&[u8]],
        new: &[&[u8]],
        in_place: Option<&[Fit]>,
    ) -> Result<(Fit, Indexes), usize> {
        let (mut fit, mut partners) = (Fit::Exact, Indexes::from_elem(0, old.len()));
        // Those with no partner yet, each after its outline.
        let [mut alone, mut free] =
            [old, new].map(|items| Vec::from_iter((0..items.len()).map(|at| (0, at))));
        for likeness in [Likeness::Bytes, Likeness::InOrder, Likeness::TuplesInOrder, Likeness::InAnyOrder] {
            if alone.is_empty() {
                break;
            }
            let mut outlines = Outlines::new(likeness, self.again);
            if likeness == Likeness::TuplesInOrder {
                // Only the new items can tell where the tuples are.
                free.iter().for_each(|&(_, at)| _ = outlines.of(new[at], false));
            }
            for (items, places, is_stored) in [(old, &mut alone, true), (new, &mut free, false)] {
                places.iter_mut().for_each(|(outline, at)| *outline = outlines.of(items[*at], is_stored));
                places.sort_unstable();
            }
            // Those before `next` are taken, or like no item that is still to come.
            let (mut next, mut passed) = (0, Vec::new());
            alone.retain(|&(outline, at)| {
                while let Some(&unlike) = free.get(next).filter(|other| other.0 < outline) {
                    passed.push(unlike);
                    next += 1;
                }
                let places = next..free.len();
                for place in places {
                    let (other_outline, other) = free[place];
                    if other_outline != outline || self.patience == 0 {
                        break;
                    }
                    let kept = match in_place {
                        Some(fits) if other == at && at <= fits.len() => fits.get(at).copied(),
                        _ => self.keeps(old[at], new[other]).ok(),
                    };
                    if let Some(kept) = kept {
                        free.swap(next, place);
                        (fit, partners[at], next) = (fit.max(kept), other, next + 1);
                        return false;
                    }
                    self.patience = self.patience.saturating_sub(old[at].len() * WRONG_PARTNER);
                }
                true
            });
            free.splice(..next, passed);
        }
        alone.iter().map(|&(_, at)| at).min().map_or(Ok((fit, partners)), Err)
    }
}

type Fits = SmallVec<[Fit; 16]>;
type Indexes = SmallVec<[usize; 16]>;

/// What two items must share to be compared. The strictest is tried first, so that no item takes another's twin.
#[derive(Clone, Copy, PartialEq)]
enum Likeness {
    Bytes,
    /// All that is stored, with each list in its order.
    InOrder,
    TuplesInOrder,
    InAnyOrder,
}

/// Hashes of items, which leave out the fields that are null, or that no stored item has.
struct Outlines<'a> {
    likeness: Likeness,
    again: &'a Written,
    hasher: RandomState,
    /// Hashes of the paths to the stored fields. A list's items count as fields, by their places if those matter.
    fields: HashSet<u64>,
    /// Hashes of the paths at which a new item has a list that is no tuple.
    lists: HashSet<u64>,
}

impl Outlines<'_> {
    fn new(likeness: Likeness, again: &Written) -> Outlines<'_> {
        let (hasher, fields, lists) = Default::default();
        Outlines { likeness, again, hasher, fields, lists }
    }

    /// The stored items come first.
    fn of(&mut self, mut item: &[u8], is_stored: bool) -> u64 {
        match self.likeness {
            Likeness::Bytes => self.hasher.hash_one(item),
            _ => self.take(&mut item, 0, is_stored),
        }
    }

    fn take(&mut self, rest: &mut &[u8], path: u64, is_stored: bool) -> u64 {
        let start = *rest;
        let Some(head) = Head::take(rest) else { return 0 };
        let is_in_order = match (self.likeness, head) {
            (Likeness::TuplesInOrder, Head::List(_)) => {
                self.lists.extend((!is_stored && !self.again.is_tuple(start)).then_some(path));
                !self.lists.contains(&path)
            }
            _ => self.likeness == Likeness::InOrder,
        };
        let (mut left, mut index, mut parts) = (head.parts(), 0, 0u64);
        while cbor::has_next(&mut left, rest) {
            let name = match head {
                Head::Map(_) => {
                    cbor::has_next(&mut left, rest);
                    self.take(rest, !path, is_stored)
                }
                _ if is_in_order => index,
                _ => 0,
            };
            let field = self.hasher.hash_one((path, name));
            // Some items may have an optional field that others gain.
            let is_null = matches!(head, Head::Map(_)) && Head::take(&mut &**rest) == Some(Head::Null);
            let part = self.take(rest, field, is_stored);
            self.fields.extend(is_stored.then_some(field));
            if !is_null && self.fields.contains(&field) {
                parts = parts.wrapping_add(self.hasher.hash_one((name, part)));
            }
            index += 1;
        }
        match head {
            Head::List(_) | Head::Map(_) => self.hasher.hash_one((std::mem::discriminant(&head), parts)),
            _ => self.hasher.hash_one((head.by_value(), parts)),
        }
    }
}
