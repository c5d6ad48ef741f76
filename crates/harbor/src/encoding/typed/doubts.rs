//! Learning what became of a stored entry whose key the value lacks.
//!
//! Each explanation is an edit to the stored data, after which the type must [read the same](super::rereading):
//! - the type *skips* the entry, if it can be spoiled, and no flattened `Option` then swallows other errors;
//! - it is *renamed*, if it can be given another of the value's keys;
//! - it is *not written*, as by `skip_serializing_if`, if it can be removed.
//!
//! An edit is tried in many maps at once, so that the readings depend on the type, and not on the value's size. That is
//! safe, since one map in which it does not hold makes it fail for all. They are then split.
//!
//! Where the type takes its old fields and its new ones together, its own code may count on having either. There an
//! entry is only taken away while the new fields are *supplied*. So one field is also seen renamed beside another that
//! is converted.
//!
//! An entry with no explanation is read by the type's own code. That *carries it over* to a new name, if the field of
//! that name reads it as its own value. Else it is taken as *converted*, as from `secs` to `millis`, unless serde seems
//! to have changed it.

use super::duplicates::dropped_by_an_upgrade;
use super::fingerprint::hash;
use super::outline::{Form, Forms, parts};
use super::pairing::{Content, blank, distinct, identity, surface};
use super::rereading::{Edit, Edits, MapEntry, Rereading, Spent, Supplies, edits, spoiled};
use ciborium::Value;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::from_ref;
use std::rc::Rc;

/// Of one map's new keys, so many are tried as an entry's new name.
const MOST_NAMES: usize = 256;

/// A stored map with entries that have no partner.
pub struct Doubt<'a> {
    pub lost: Vec<&'a MapEntry>,
    /// The value's entries that have none.
    pub new: Vec<&'a MapEntry>,
    /// Those of them that are fields.
    pub new_fields: Vec<&'a MapEntry>,
    /// If the value has keys there that are not fields, then the stored entries that such keys are paired with.
    pub keys: Option<Vec<&'a MapEntry>>,
    /// See [`Origin`](super::outline::Origin). If it has `keys`, maps of one class never lie within each other.
    pub class: u64,
    pub may_flatten: bool,
    /// Whether each item that holds it had only one possible partner.
    pub is_in_order: bool,
    /// Whether such an item may have the wrong partner, where the right one would have other keys.
    pub is_guess: bool,
    /// The [`shape`] of the lost and the new entries.
    pub shape: u64,
}

/// Entries that have no explanation in a doubt of that shape. So the item that holds one has another partner.
pub type Misfits = BTreeSet<(*const MapEntry, u64)>;

impl Doubt<'_> {
    pub fn misfit(&self, entry: &MapEntry) -> (*const MapEntry, u64) {
        (from_ref(entry), hash((self.class, self.shape)))
    }
}

pub enum Finding {
    Sound,
    /// The stored data, with some new names.
    Renamed(Value),
    Mispaired(Misfits),
    /// A flattened `Option` has failed to read an entry.
    Swallowed,
}

/// One lost entry.
#[derive(Clone, Copy)]
struct Case<'a> {
    entry: &'a MapEntry,
    doubt: &'a Doubt<'a>,
}

impl<'a> Case<'a> {
    fn new_value(&self, name: &Value) -> Option<&'a Value> {
        self.doubt.new.iter().find(|new| new.0 == *name).map(|new| &new.1)
    }

    /// Whether its map has the right partner, and that is a struct.
    fn is_a_field(&self) -> bool {
        !self.doubt.is_guess && self.doubt.keys.is_none()
    }

    /// A field needs no explanation if it is blank, or if there is nothing that it could have become.
    fn needs_explaining(&self, is_supplied: bool) -> bool {
        let (value, Doubt { new, is_in_order, .. }) = (&self.entry.1, self.doubt);
        let may_have_changed = || {
            !is_supplied
                || !is_in_order && (has_parts(value) || Content::of(value).may_not_fit())
                || new.len() > MOST_NAMES
                || new.iter().any(|(name, _)| self.may_become(name))
        };
        !self.is_a_field() || !new.is_empty() && blank(value).is_none() && may_have_changed()
    }

    /// Whether serde itself, with no code of the type's, could have changed it into what the value has under this name.
    fn may_become(&self, name: &Value) -> bool {
        let Some(new) = self.new_value(name) else { return false };
        let old = Content::of(&self.entry.1);
        has_parts(&self.entry.1) && has_parts(new)
            || old.saturates_to(Content::of(new))
            || old.roundings().any(|number| parts(new).into_iter().any(|new| Content::of(new) == number))
    }

    /// Cases with the same most likely have the same explanation.
    fn likeness(&self) -> (u64, Option<Content>) {
        (if self.is_a_field() { shape(&self.doubt.new) } else { self.doubt.shape }, blank(&self.entry.1))
    }
}

/// Bytes can be read as a list.
fn has_parts(value: &Value) -> bool {
    value.is_array() || value.is_map() || value.is_tag() || value.is_bytes()
}

/// Cases with the same key, in maps of one class.
struct Group<'a> {
    cases: Vec<Case<'a>>,
    /// What it may have been renamed to, the likeliest first.
    names: Vec<&'a Value>,
    /// Whether the first of those seems to hold the same.
    has_twin: bool,
}

/// An error is a key that stays in doubt.
pub fn settle<'a>(
    stored: &'a Value,
    doubts: &'a [Doubt<'a>],
    forms: &Forms,
    rereading: &mut Rereading,
) -> Result<Finding, &'a Value> {
    let Some((first, _)) = doubts.first().map(|doubt| doubt.lost[0]) else { return Ok(Finding::Sound) };
    let mut inquiry = Inquiry {
        stored,
        doubts,
        rereading,
        tried_classes: BTreeSet::new(),
        supplies: Supplies::new(),
        renamings: Edits::new(),
        unwritten: Vec::new(),
        unexplained: Vec::new(),
    };
    if inquiry.is_any_swallowed().map_err(|Spent| first)? {
        return Ok(Finding::Swallowed);
    }
    inquiry.explain_all().map_err(|Spent| first)?;
    if !inquiry.renamings.is_empty() {
        // If only some items of a set were renamed, the others could keep the wrong partners.
        let others =
            Vec::from_iter(inquiry.unexplained.iter().copied().filter(|case| !case.doubt.is_in_order));
        let carried = inquiry.carried_over(&others).map_err(|Spent| first)?;
        if carried.keys().any(|entry| inquiry.renamings.contains_key(entry)) {
            return Ok(Finding::Renamed(inquiry.rereading.rename(stored, &carried, &Edits::new())));
        }
        return inquiry.renamed().ok().flatten().map(Finding::Renamed).ok_or(first);
    }
    let guesses = inquiry.unexplained.iter().filter(|case| case.doubt.is_guess);
    let misfits = Misfits::from_iter(guesses.map(|case| case.doubt.misfit(case.entry)));
    if !misfits.is_empty() {
        return Ok(Finding::Mispaired(misfits));
    }
    // What is supplied may be all that made an entry removable.
    let replaced = inquiry.unwritten.iter().filter(|case| inquiry.is_supplied(case));
    let converted = Vec::from_iter(inquiry.unexplained.iter().chain(replaced).copied());
    let carried = inquiry.carried_over(&converted).map_err(|Spent| first)?;
    if !carried.is_empty() {
        return Ok(Finding::Renamed(inquiry.rereading.rename(stored, &carried, &Edits::new())));
    }
    if inquiry.have_merged().map_err(|Spent| first)? {
        return Err(&inquiry.unwritten[0].entry.0);
    }
    if let Some(merged) = inquiry.unexplained.iter().find(|case| case.doubt.keys.is_some()) {
        return Err(&merged.entry.0);
    }
    let entries = converted.iter().map(|case| (case.doubt.class, case.entry));
    if let Some(key) = dropped_by_an_upgrade(stored, entries, inquiry.rereading).map_err(|Spent| first)? {
        return Err(key);
    }
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    for case in converted {
        classes.entry(case.doubt.class).or_default().push(case);
    }
    let may_be_renamed = |case: &Case| !inquiry.is_supplied(case);
    classes
        .into_values()
        .find(|cases| !may_be_converted(cases, doubts, cases.iter().any(may_be_renamed), forms))
        .map_or(Ok(Finding::Sound), |cases| Err(&cases[0].entry.0))
}

struct Inquiry<'a, 'r, 'v> {
    stored: &'a Value,
    doubts: &'a [Doubt<'a>],
    rereading: &'r mut Rereading<'v>,
    /// Those that have been given their new fields beside the old.
    tried_classes: BTreeSet<u64>,
    supplies: Supplies<'a>,
    renamings: Edits<'a>,
    unwritten: Vec<Case<'a>>,
    unexplained: Vec<Case<'a>>,
}

impl<'a> Inquiry<'a, '_, '_> {
    fn allows(&mut self, cases: &[Case], edit: Edit) -> Result<bool, Spent> {
        self.allows_all(&edits(cases.iter().map(|case| case.entry), edit))
    }

    fn allows_all(&mut self, edits: &Edits) -> Result<bool, Spent> {
        self.rereading.allows(self.stored, edits, &self.supplies)
    }

    /// An item of a set may be supplied from the wrong partner, so those fields are not compared.
    fn allows_renamings(&mut self, renamings: &Edits) -> Result<bool, Spent> {
        let mut guessed = BTreeSet::new();
        for doubt in self.doubts.iter().filter(|doubt| !doubt.is_in_order) {
            for entry in doubt.lost.iter().map(|&entry| from_ref(entry)) {
                if let (Some(Edit::Rename(name)), Some(fields)) =
                    (renamings.get(&entry), self.supplies.get(&entry))
                {
                    guessed
                        .extend(fields.iter().filter(|(key, _)| key != *name).map(|(key, _)| surface(key)));
                }
            }
        }
        self.rereading.allows_apart_from(&guessed, self.stored, renamings, &self.supplies)
    }

    fn is_supplied(&self, case: &Case) -> bool {
        self.supplies.contains_key(&from_ref(case.entry))
    }

    fn needs_explaining(&self, case: &Case) -> bool {
        case.needs_explaining(self.is_supplied(case))
    }

    /// Learns whether the classes of these cases take their old fields and their new ones together.
    fn find_supplies(&mut self, cases: &[Case]) -> Result<(), Spent> {
        for class in cases.iter().map(|case| case.doubt.class) {
            let doubts = self.doubts.iter().filter(|doubt| doubt.class == class);
            if self.tried_classes.insert(class) && !self.supply(doubts.clone(), &[])? {
                // It refuses a field beside its own alias, and may yet convert another.
                let twins = groups(doubts.clone()).into_iter().filter(|group| group.has_twin);
                let names = Vec::from_iter(twins.flat_map(|group| [&group.cases[0].entry.0, group.names[0]]));
                if !names.is_empty() {
                    self.supply(doubts, &names)?;
                }
            }
        }
        Ok(())
    }

    /// Whether the value is the same with the new fields beside the old. Those with these `names` are left alone.
    fn supply(
        &mut self,
        doubts: impl Iterator<Item = &'a Doubt<'a>>,
        names: &[&Value],
    ) -> Result<bool, Spent> {
        let others = |entries: &[&'a MapEntry]| {
            Vec::from_iter(entries.iter().copied().filter(|entry| !names.contains(&&entry.0)))
        };
        let mut supplies = Supplies::new();
        for doubt in doubts {
            let fields = Rc::<[_]>::from(others(&doubt.new_fields));
            if !fields.is_empty() {
                supplies
                    .extend(others(&doubt.lost).into_iter().map(|entry| (from_ref(entry), fields.clone())));
            }
        }
        let edits = supplies.keys().map(|&entry| (entry, Edit::Supply)).collect();
        let are_taken = self.rereading.allows(self.stored, &edits, &supplies)?;
        self.supplies.extend(supplies.into_iter().filter(|_| are_taken));
        Ok(are_taken)
    }

    fn explain_all(&mut self) -> Result<(), Spent> {
        let all =
            self.doubts.iter().flat_map(|doubt| doubt.lost.iter().map(move |&entry| Case { entry, doubt }));
        if self.are_unused(all)? {
            return Ok(());
        }
        let mut groups = groups(self.doubts);
        for group in &mut groups {
            self.find_supplies(&group.cases)?;
            group
                .cases
                .retain(|case| group.has_twin && !self.is_supplied(case) || self.needs_explaining(case));
        }
        let (twins, others): (Vec<_>, Vec<_>) = groups.into_iter().partition(|group| group.has_twin);
        // These come first, or a skipped entry could take the new name of one that was changed.
        if !self.are_unused(others.iter().flat_map(|group| group.cases.clone()))? {
            self.explain_each(others)?;
        }
        if !self.renamings.is_empty() {
            return Ok(());
        }
        let renaming = |group: &Group<'a>| {
            edits(group.cases.iter().map(|case| case.entry), Edit::Rename(group.names[0]))
        };
        let renamings = twins.iter().flat_map(renaming).collect();
        if self.allows_all(&renamings)? {
            self.renamings = renamings;
            return Ok(());
        }
        self.explain_each(twins)
    }

    /// Tries the usual explanations first: what is blank is not written, and the rest is skipped.
    fn are_unused(&mut self, cases: impl Iterator<Item = Case<'a>>) -> Result<bool, Spent> {
        let is_blank = |case: &Case| blank(&case.entry.1).is_some() && case.doubt.keys.is_none();
        let (blank, others): (Vec<_>, Vec<_>) =
            cases.filter(|case| self.needs_explaining(case)).partition(is_blank);
        self.find_supplies(&blank)?;
        let are_unused = if blank.iter().any(|case| self.is_supplied(case)) {
            // What is supplied would stand in for what is spoiled.
            self.allows(&others, Edit::Spoil)? && self.allows(&blank, Edit::Remove)?
        } else {
            let mut all = edits(others.iter().map(|case| case.entry), Edit::Spoil);
            all.extend(edits(blank.iter().map(|case| case.entry), Edit::Remove));
            self.allows_all(&all)?
        };
        self.unwritten.extend(blank.iter().filter(|_| are_unused));
        Ok(are_unused)
    }

    fn explain_each(&mut self, groups: Vec<Group<'a>>) -> Result<(), Spent> {
        let mut mixed = Vec::new();
        for Group { mut cases, names, .. } in groups {
            cases.retain(|case| self.needs_explaining(case));
            if !cases.is_empty() && !self.explain(&cases, &names)? {
                mixed.push((cases, names));
            }
        }
        // With some new names, these doubts may not arise.
        if self.renamings.is_empty() {
            for (mut cases, names) in mixed {
                cases.sort_by_cached_key(Case::likeness);
                self.split(&cases, &names)?;
            }
        }
        Ok(())
    }

    /// Of cases that have no explanation in common, in the order of their shapes.
    fn split(&mut self, cases: &[Case<'a>], names: &[&'a Value]) -> Result<(), Spent> {
        let shapes = Vec::from_iter(cases.iter().map(|case| case.likeness()));
        let middle = cases.len() / 2;
        let border =
            (1..cases.len()).filter(|&at| shapes[at - 1] != shapes[at]).min_by_key(|at| at.abs_diff(middle));
        // If the type converts one, then it does so with all that are like it.
        if border.is_none() && (cases.len() == 1 || !self.explain(&cases[..1], names)?) {
            self.unexplained.extend(cases);
            return Ok(());
        }
        for half in <[_; 2]>::from(cases.split_at(border.unwrap_or(middle))) {
            if !self.explain(half, names)? {
                self.split(half, names)?;
            }
        }
        Ok(())
    }

    /// Whether one explanation holds for them all.
    fn explain(&mut self, cases: &[Case<'a>], names: &[&'a Value]) -> Result<bool, Spent> {
        if self.allows(cases, Edit::Spoil)? {
            return Ok(true);
        }
        let Case { doubt, .. } = cases[0];
        let is_taken = |name: &Value| {
            let edits = doubt.lost.iter().filter_map(|entry| self.renamings.get(&from_ref(*entry)));
            edits.into_iter().any(|edit| matches!(edit, Edit::Rename(taken) if *taken == name))
        };
        let mut names = names.to_vec();
        names.sort_by_cached_key(|name| is_taken(name));
        if cases.iter().all(|case| self.is_supplied(case) && case.is_a_field() && case.doubt.is_in_order) {
            names.retain(|name| cases.iter().any(|case| case.may_become(name)));
        }
        for name in names {
            if self.is_renamed(cases, name)? {
                self.renamings.extend(edits(cases.iter().map(|case| case.entry), Edit::Rename(name)));
                return Ok(true);
            }
        }
        // Elsewhere, a field that is not written passes for a converted one. Unlike a key, it cannot be repeated.
        let is_unwritten = !cases.iter().all(Case::is_a_field)
            && cases
                .iter()
                .all(|case| !self.is_supplied(case) || shape(&case.doubt.new) == shape(&doubt.new))
            && self.allows(cases, Edit::Remove)?
            && (doubt.keys.is_none() || !self.allows(cases, Edit::Repeat)?);
        self.unwritten.extend(cases.iter().filter(|_| is_unwritten));
        Ok(is_unwritten)
    }

    /// A name that the type does not read would do for any entry that can be removed. And if the old field cannot hold
    /// what the new one does, the type converts it, though serde might have come to the same.
    fn is_renamed(&mut self, cases: &[Case<'a>], name: &Value) -> Result<bool, Spent> {
        let supplied = cases.iter().filter(|case| self.is_supplied(case));
        let new_values =
            supplied.filter_map(|case| Some((from_ref(case.entry), Edit::Replace(case.new_value(name)?))));
        let new_values = new_values.collect();
        Ok(self.allows_renamings(&edits(cases.iter().map(|case| case.entry), Edit::Rename(name)))?
            && self.rereading.takes(self.stored, &new_values)?
            && !self.allows(cases, Edit::SpoilAs(name))?)
    }

    /// A key that has merged with another can be removed too. But it shows in the value once that other is gone.
    fn have_merged(&mut self) -> Result<bool, Spent> {
        let unwritten = edits(self.unwritten.iter().map(|case| case.entry), Edit::Remove);
        if !self.allows_all(&unwritten)? {
            return Ok(true);
        }
        let mut classes = BTreeMap::<_, [Edits; 2]>::new();
        for Case { entry, doubt } in &self.unwritten {
            if let Some(keys) = &doubt.keys {
                let [others, own] = classes.entry(doubt.class).or_default();
                others.extend(edits(keys.iter().copied(), Edit::Remove));
                own.insert(from_ref(*entry), Edit::Remove);
            }
        }
        for [others, mut both] in classes.into_values() {
            both.extend(&others);
            if !self.rereading.agree(self.stored, &others, &both, &self.supplies)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether an entry only seems skipped: a flattened `Option` reads it, fails, and is then `None`.
    fn is_any_swallowed(&mut self) -> Result<bool, Spent> {
        if !self.rereading.had_errors {
            return Ok(false);
        }
        // Another map may use the key. Then it has more new fields, or the one value that is not written.
        let (mut parts, mut firsts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (index, group) in groups(self.doubts.iter().filter(|doubt| doubt.may_flatten)).iter().enumerate()
        {
            // No default holds what varies.
            if !group.has_twin || group.cases.iter().all(|case| case.entry.1 == group.cases[0].entry.1) {
                for &Case { entry, doubt } in &group.cases {
                    let first = *firsts.entry((index, doubt.new.len())).or_insert(&entry.1);
                    parts.entry((index, doubt.new.len(), entry.1 == *first)).or_default().push(entry);
                }
            }
        }
        let mut unused = Vec::from_iter(parts.into_values());
        if !self.are_ignored(&unused.concat())? {
            let mut used = Vec::new();
            for entries in std::mem::take(&mut unused) {
                if self.are_ignored(&entries)? { &mut unused } else { &mut used }.push(entries);
            }
            // An `Option` may have failed at a key that other maps use. Then its other entries are unused.
            let known = BTreeSet::from_iter(unused.iter().flatten().map(|&entry| from_ref(entry)));
            let lost = self.doubts.iter().map(|doubt| doubt.lost.iter().map(|&entry| from_ref(entry)));
            let beside = lost.filter(|lost| lost.clone().any(|entry| known.contains(&entry)));
            let beside = BTreeSet::from_iter(beside.flatten());
            for entries in used {
                let (some, others): (Vec<_>, Vec<_>) =
                    entries.into_iter().partition(|&entry| beside.contains(&from_ref(entry)));
                if !some.is_empty() && !others.is_empty() && self.are_ignored(&some)? {
                    unused.push(some);
                }
            }
        }
        Ok(!unused.is_empty() && self.rereading.are_read_in_vain(self.stored, &unused)?)
    }

    fn are_ignored(&mut self, entries: &[&MapEntry]) -> Result<bool, Spent> {
        self.allows_all(&edits(entries.iter().copied(), Edit::Replace(&spoiled())))
    }

    /// The new names of those that the type's own code only carries over from an old version.
    fn carried_over(&mut self, converted: &[Case<'a>]) -> Result<Edits<'a>, Spent> {
        if converted.is_empty() {
            return Ok(Edits::new());
        }
        let converted = BTreeSet::from_iter(converted.iter().map(|case| from_ref(case.entry)));
        let (mut renamings, mut taken) = (Edits::new(), BTreeSet::new());
        for Group { mut cases, names, .. } in groups(self.doubts) {
            let is_converted = |case: &Case| converted.contains(&from_ref(case.entry));
            if !cases.iter().any(|case| is_converted(case) && blank(&case.entry.1).is_none()) {
                continue;
            }
            // The partner of one item may be that of any other.
            cases.retain(|case| is_converted(case) || !case.doubt.is_in_order);
            for name in names {
                let field =
                    |case: &Case<'a>| case.doubt.new_fields.iter().copied().find(|new| new.0 == *name);
                let pairs = cases.iter().filter_map(|case| Some((*case, field(case)?)));
                let pairs = Vec::from_iter(pairs.filter(|(_, new)| !taken.contains(&from_ref(*new))));
                if self.is_carried_over(&pairs)? {
                    taken.extend(pairs.iter().map(|(_, new)| from_ref(*new)));
                    renamings.extend(edits(pairs.iter().map(|(case, _)| case.entry), Edit::Rename(name)));
                    break;
                }
            }
        }
        Ok(renamings)
    }

    /// Whether each new field reads the old one's value as its own. See [`Self::is_renamed`] for the other conditions.
    fn is_carried_over(&mut self, pairs: &[(Case<'a>, &'a MapEntry)]) -> Result<bool, Spent> {
        let in_order = pairs.iter().all(|(case, _)| case.doubt.is_in_order);
        if in_order && !pairs.iter().any(|(case, new)| case.may_become(&new.0)) {
            return Ok(false);
        }
        // What the new field holds somewhere, it can hold unchanged.
        let held = BTreeSet::from_iter(pairs.iter().map(|(_, new)| identity(&new.1)));
        if !in_order && pairs.iter().all(|(case, _)| held.contains(&identity(&case.entry.1))) {
            return Ok(false);
        }
        let put = |to: &MapEntry, from: &'a MapEntry| (from_ref(to), Edit::Replace(&from.1));
        let old_in_new = pairs.iter().map(|(case, new)| put(new, case.entry)).collect();
        let new_in_old = pairs.iter().map(|(case, new)| put(case.entry, new)).collect();
        let spoiled = spoiled();
        let spoiled = edits(pairs.iter().map(|(_, new)| *new), Edit::Replace(&spoiled));
        Ok(self.rereading.allows_in_own_data(&old_in_new, in_order)?
            && self.rereading.takes(self.stored, &new_in_old)?
            && !self.rereading.allows_in_own_data(&spoiled, in_order)?)
    }

    /// `None` if the renamings do not hold together.
    fn renamed(&mut self) -> Result<Option<Value>, Spent> {
        let lost = self.doubts.iter().flat_map(|doubt| &doubt.lost);
        let mut within = Vec::new();
        for &entry in lost {
            if let Some(&Edit::Rename(name)) = self.renamings.get(&from_ref(entry)) {
                // Nothing would be supplied at the other levels.
                let is_alone = self.supplies.get(&from_ref(entry)).is_none_or(|fields| fields.len() == 1);
                let old = entry.0.as_text().filter(|_| is_alone);
                self.rereading.aliases.extend(old.map(|old| (old.to_owned(), name.clone())));
                within.extend(parts(&entry.1).into_iter().filter_map(Value::as_map).flatten());
            }
        }
        // A recursive type has the same names at each level.
        let aliases = self.rereading.aliases.clone();
        let alias =
            |entry: &MapEntry| Some((from_ref(entry), Edit::Rename(aliases.get(entry.0.as_text()?)?)));
        let mut at_each_level = Edits::from_iter(within.into_iter().filter_map(alias));
        let is_recursive = !at_each_level.is_empty();
        at_each_level.extend(&self.renamings);
        let renamings = std::mem::take(&mut self.renamings);
        for edits in [&at_each_level].into_iter().chain(is_recursive.then_some(&renamings)) {
            if self.allows_renamings(edits)? {
                let mut aliases = edits.clone();
                aliases.retain(|entry, _| !self.supplies.contains_key(entry));
                return Ok(Some(self.rereading.rename(self.stored, edits, &aliases)));
            }
        }
        Ok(None)
    }
}

/// A key that the value has where a group's is lost.
struct Candidate<'a> {
    name: &'a Value,
    /// In how many of the group's maps it is new.
    maps: usize,
    /// Zero if it holds the same there.
    difference: u64,
    /// Renamed fields mostly keep their order.
    order: usize,
}

/// The largest first. Only the number of readings depends on how well this guesses.
fn groups<'a>(doubts: impl IntoIterator<Item = &'a Doubt<'a>>) -> Vec<Group<'a>> {
    // Any other key holds data of its own, which a new name would hide.
    let is_name = |entry: &&MapEntry| Content::of(&entry.0) == Content::String;
    let mut indexes = BTreeMap::new();
    let mut found = Vec::<(Vec<Case>, BTreeMap<u64, Candidate>)>::new();
    for (place, doubt) in doubts.into_iter().enumerate() {
        let held = |value| {
            let held = parts(value).into_iter().map(surface).fold(0, u64::wrapping_add);
            hash((held, doubt.is_in_order.then_some(place)))
        };
        let new = doubt.new.iter().copied().filter(is_name).take(MOST_NAMES);
        let new = Vec::from_iter(new.map(|(name, value)| (identity(name), name, held(value))));
        for &entry in &doubt.lost {
            let index = *indexes.entry((doubt.class, identity(&entry.0))).or_insert_with(|| {
                found.push(Default::default());
                found.len() - 1
            });
            let ((cases, candidates), old) = (&mut found[index], held(&entry.1));
            cases.push(Case { entry, doubt });
            for &(key, name, held) in new.iter().filter(|_| is_name(&entry)) {
                let order = candidates.len();
                let candidate =
                    candidates.entry(key).or_insert(Candidate { name, maps: 0, difference: 0, order });
                candidate.maps += 1;
                candidate.difference = candidate.difference.wrapping_add(held).wrapping_sub(old);
            }
        }
    }
    let mut taken = BTreeSet::new();
    let mut groups = Vec::from_iter(found.into_iter().map(|(cases, candidates)| {
        let claim = |new: &Candidate| (cases[0].doubt.class, identity(new.name));
        let is_twin =
            |new: &Candidate| new.difference == 0 && new.maps == cases.len() && !taken.contains(&claim(new));
        let mut candidates = Vec::from_iter(candidates.into_values());
        candidates.sort_by_key(|new| (!is_twin(new), Reverse(new.maps), new.order));
        let twin = candidates.first().filter(|new| is_twin(new)).map(claim);
        taken.extend(twin);
        let names = candidates.iter().take(MOST_NAMES).map(|new| new.name).collect();
        Group { cases, names, has_twin: twin.is_some() }
    }));
    groups.sort_by_key(|group| Reverse(group.cases.len()));
    groups
}

/// Tells most variants of an untagged enum apart.
pub fn shape(entries: &[&MapEntry]) -> u64 {
    entries.iter().map(|(key, _)| surface(key)).fold(0, u64::wrapping_add)
}

/// The type's own code may have moved a part that serde has changed. So not if one turns up rounded, or as a set without
/// its duplicates. Nor if it turns up as a smaller set or map, where nothing could be supplied.
fn may_be_converted(cases: &[Case], all: &[Doubt], may_be_renamed: bool, forms: &Forms) -> bool {
    let content = |part: &Value| (Content::of(part), part.as_map().map(Vec::len));
    let lost = Vec::from_iter(cases.iter().flat_map(|case| parts(&case.entry.1)));
    let own = BTreeSet::from_iter(cases.iter().map(|case| from_ref(case.doubt)));
    let may_be_partner = |doubt: &Doubt| !doubt.is_in_order && doubt.class == cases[0].doubt.class;
    let doubts = all.iter().filter(|&doubt| own.contains(&from_ref(doubt)) || may_be_partner(doubt));
    let new = Vec::from_iter(doubts.flat_map(|doubt| &doubt.new).flat_map(|entry| parts(&entry.1)));
    let mut surplus = BTreeMap::<_, isize>::new();
    new.iter().for_each(|part| *surplus.entry(content(part)).or_default() += 1);
    lost.iter().for_each(|part| *surplus.entry(content(part)).or_default() -= 1);
    let is_gained = |content| surplus.get(&content).is_some_and(|count| *count > 0);
    let is_rounded = |part: &&Value| Content::of(part).roundings().any(|number| is_gained((number, None)));
    // What is supplied from the wrong partner may make two items one, and so hide a renaming.
    let limits = Vec::from_iter(
        surplus.iter().filter(|(_, count)| **count > 0).map(|((new, _), _)| *new).filter(|new| {
            [i128::MIN, i128::MAX].into_iter().any(|far| Content::Integer(far).saturates_to(*new))
                && *new != Content::Integer(0)
        }),
    );
    let is_clamped = |part: &&Value| limits.iter().any(|limit| Content::of(part).saturates_to(*limit));
    let may_be_mispaired = cases.iter().any(|case| !case.doubt.is_in_order);
    let gone = || lost.iter().filter(|part| surplus[&content(part)] < 0);
    let longest_list = gone().filter_map(|part| part.as_array().map(Vec::len)).max().unwrap_or(0);
    let largest_map = gone().filter_map(|part| part.as_map().map(Vec::len)).max().unwrap_or(0);
    let may_be_set = |list: &Value| matches!(forms.of_list(list), Form::Set | Form::Collection);
    let has_shrunk = |part: &&Value| match part {
        _ if !is_gained(content(part)) => false,
        Value::Array(items) => may_be_set(part) && (1..longest_list).contains(&items.len()),
        Value::Map(entries) => {
            entries.len() < largest_map && entries.iter().any(|(key, _)| forms.of_key(key) == Form::Key)
        }
        _ => false,
    };
    let distinct = |part: &Value| Some(distinct(part.as_array()?));
    let sets = new
        .iter()
        .filter(|part| is_gained(content(part)) && may_be_set(part))
        .filter_map(|part| Some((Content::of(part), distinct(part)?)));
    let sets = BTreeSet::from_iter(sets);
    let has_lost_duplicates = |part: &&Value| {
        distinct(part).is_some_and(|items| {
            let content = Content::List { length: items.len() };
            content != Content::of(part) && sets.contains(&(content, items))
        })
    };
    !(lost.iter().any(is_rounded)
        || gone().any(has_lost_duplicates)
        || may_be_mispaired && lost.iter().any(is_clamped)
        || may_be_renamed && new.iter().any(has_shrunk))
}
