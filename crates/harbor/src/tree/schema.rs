//! What a table's root says of it, and the entries that a row has in its tree.
//!
//! ```text
//! the order by key     0      | stripe | row's key              ->  the number of the row's part
//! an index             number | stripe | values | row's key     ->  the length of that key
//! a unique index       number | stripe | values                 ->  0, and the row's key
//! ```
//! A row with a `None` among its values has the second form even in a unique index, so any number of rows may.

use super::node::Pair;
use super::parts::{is_row_number, row_number};
use crate::encoding::envelope::Kind;
use crate::encoding::fields::{IndexedField, Sorting};
use crate::encoding::ordered::AnyKey;
use crate::encoding::typed;
use crate::encoding::value_type::{TableTypes, ValueType};
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

/// The number of the order by key.
pub(super) const BY_KEY: u8 = 0;
/// An index's number, and a stripe.
pub(super) const PREFIX_BYTES: usize = 2;
/// Of an order whose keys rise. More would spread its writers further, and its readers would fetch a leaf for each.
const STRIPES: u8 = 32;
/// The most indexes that a table may have.
pub const MAX_INDEXES: usize = 32;
/// The most bytes in a row's key, and in its values for one index.
pub const MAX_INDEXED_BYTES: usize = 4096;
const MOST_FIELDS: usize = 8;
const LONGEST_NAME: usize = 200;
/// Every operation reads the root.
const MOST_TYPE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Schema {
    /// For hashing keys. A restore or a copy changes a table's id, but not this.
    seed: (u64, u64),
    key_stripes: u8,
    pub(super) indexes: Vec<StoredIndex>,
    /// The CBOR of its [`TableTypes`], which follows the rest. It is empty if they say nothing.
    #[serde(skip)]
    stored_types: Vec<u8>,
    #[serde(skip)]
    types: OnceLock<TableTypes>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredIndex {
    pub number: u8,
    /// Tells it from every other that has had its number.
    pub serial: u64,
    pub stripes: u8,
    pub state: IndexState,
    pub index: Index,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum IndexState {
    /// Writers keep it, but older rows may be missing from it.
    Building,
    Ready,
    /// Writers ignore it. Its number is taken until its entries are gone.
    Dropped,
    /// A [load](super::table::LoadStep) has put off its entries. Its serial is then that load's next step.
    Loading,
}

/// An index of a [`Table`](crate::Table), which sorts the rows by some of their fields.
///
/// A field may hold a number, a string, a `bool`, a time, a date, a variant without data, a list or a tuple of those, or `None`, which
/// sorts first. Numbers go by value, whatever their type. Rows with equal values are in the order of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub(crate) name: String,
    pub(crate) fields: Vec<IndexedField>,
    pub(crate) is_unique: bool,
    is_rising: bool,
    pub(crate) is_optional: bool,
}

impl Index {
    /// The fields are named as they are stored, so after any `#[serde(rename)]`. `place.block` names a field within another.
    pub fn new(name: impl Into<String>, fields: impl IntoIterator<Item = impl Into<String>>) -> Index {
        let fields = fields
            .into_iter()
            .map(|path| IndexedField { path: path.into(), sorting: Sorting::Unsaid })
            .collect();
        Index { name: name.into(), fields, is_unique: false, is_rising: false, is_optional: false }
    }

    /// No two rows may have the same values, unless one of those is `None`.
    #[must_use]
    pub fn unique(self) -> Index {
        Index { is_unique: true, ..self }
    }

    /// For values that most writers add at the same place, as with a time or a counter. The index is then kept in 32
    /// stripes, so that its writers do not take turns.
    ///
    /// That gains 256 writers several times the rate. It is off because a range then reads a leaf of every stripe. See
    /// `journal/tables.md`.
    #[must_use]
    pub fn rising(self) -> Index {
        Index { is_rising: true, ..self }
    }

    /// A row that is stored without one of the fields has `None` there. Otherwise such a row is refused, since it may read
    /// back with a default by which the index would not find it.
    #[must_use]
    pub fn optional(self) -> Index {
        Index { is_optional: true, ..self }
    }

    /// Says that one of its fields holds a time as RFC 3339 text, as `jiff` writes it. It is then sorted by the instant, and
    /// not as text. A time without a zone counts as UTC. One of `chrono`'s times is so already, wherever it lies.
    ///
    /// # Panics
    /// If that is none of its fields.
    #[must_use]
    pub fn time(mut self, field: &str) -> Index {
        self.fields
            .iter_mut()
            .find(|it| it.path == field)
            .expect("`time` takes one of the index's fields")
            .sorting = Sorting::Time;
        self
    }

    /// As a program could have declared it, without what its type has added.
    pub(crate) fn without_inferences(mut self) -> Index {
        let inferred = self.fields.iter_mut().filter(|it| it.sorting != Sorting::Time);
        inferred.for_each(|it| it.sorting = Sorting::Unsaid);
        self
    }

    /// The path of a field of these rows whose equal values may be stored differently, or sort in the wrong order.
    #[doc(hidden)]
    pub fn unsortable_field(&self, rows: &ValueType) -> Option<&str> {
        let mut paths = self.fields.iter().map(|field| &field.path[..]);
        paths.find(|path| !rows.forms_at(path).iter().all(|it| it.is_sortable()))
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Whether this stored index is the one that is declared, even if it has to be built again.
    pub(super) fn is_same_as(&self, declared: &Index) -> bool {
        let is_same = |(own, wanted): (&IndexedField, &IndexedField)| {
            own.path == wanted.path && (own.sorting, wanted.sorting) != (Sorting::Time, Sorting::Plain)
        };
        (self.fields.len(), self.is_unique) == (declared.fields.len(), declared.is_unique)
            && self.fields.iter().zip(&declared.fields).all(is_same)
    }

    /// Whether its entries are also those that such a declared index needs.
    pub(super) fn has_entries_for(&self, declared: &Index) -> bool {
        let mut fields = self.fields.iter().zip(&declared.fields);
        fields.all(|(own, wanted)| own.sorting.knows_times() || !wanted.sorting.knows_times())
            && (declared.is_optional || !self.is_optional)
    }

    /// With all that such a declared index says, as far as that changes no entry.
    pub(super) fn updated(&self, declared: &Index) -> Index {
        let mut index = Index { is_optional: self.is_optional || declared.is_optional, ..self.clone() };
        for (own, wanted) in index.fields.iter_mut().zip(&declared.fields) {
            if (own.sorting, wanted.sorting) == (Sorting::Unsaid, Sorting::Plain) {
                own.sorting = Sorting::Plain;
            }
        }
        index
    }

    fn check(&self) -> Result<(), String> {
        let mut names = self.fields.iter().map(|field| &field.path).chain([&self.name]);
        if !(1..=MOST_FIELDS).contains(&self.fields.len()) {
            Err(format!("the index {:.80?} must have 1 to {MOST_FIELDS} fields", self.name))
        } else if names.any(|name| !(1..=LONGEST_NAME).contains(&name.len())) {
            Err(format!("the names of an index and of its fields must have 1 to {LONGEST_NAME} bytes"))
        } else {
            Ok(())
        }
    }
}

/// An entry of the tree.
pub(crate) type IndexEntry = (Vec<u8>, Vec<u8>);

impl Schema {
    pub(super) fn new(seed: (u64, u64), keys_rise: bool) -> Schema {
        Schema { seed, key_stripes: if keys_rise { STRIPES } else { 1 }, ..Schema::default() }
    }

    pub(super) fn parse(stored: &[u8]) -> Option<Schema> {
        let (schema, types) = postcard::take_from_bytes(stored).ok()?;
        let schema = Schema { stored_types: types.into(), ..schema };
        let is_sound = |stored: &StoredIndex| stored.stripes > 0 && stored.number != BY_KEY;
        Some(schema).filter(|schema| schema.key_stripes > 0 && schema.indexes.iter().all(is_sound))
    }

    pub(super) fn to_stored(&self) -> Vec<u8> {
        [&postcard::to_stdvec(self).expect("a vector grows")[..], &self.stored_types].concat()
    }

    pub(super) fn has_types(&self) -> bool {
        !self.stored_types.is_empty()
    }

    /// Of the program that made the table, or last built its indexes. No write of a library is checked by them.
    pub(super) fn types(&self) -> &TableTypes {
        let unknown = |_| TableTypes { keys: ValueType::unknown(), rows: ValueType::unknown() };
        let parse = || typed::read_cbor(&self.stored_types).unwrap_or_else(unknown);
        self.types.get_or_init(|| if self.has_types() { parse() } else { TableTypes::default() })
    }

    /// `None` if these say nothing new.
    pub(super) fn with_types(&self, declared: &TableTypes) -> Option<Schema> {
        let types = Some(self.types().updated(declared)).filter(|types| types != self.types())?;
        let stored = typed::to_cbor(&types).ok().filter(|stored| stored.len() <= MOST_TYPE_BYTES);
        // That is no CBOR, and so reads as types that only their program knows.
        let stored_types = Some(stored.unwrap_or(vec![u8::MAX])).filter(|it| *it != self.stored_types)?;
        Some(Schema { stored_types, types: OnceLock::new(), ..self.clone() })
    }

    /// If it has one of that name, the new one takes its place once it is ready.
    pub(super) fn add(&mut self, index: &Index, serial: u64, state: IndexState) -> Result<(), String> {
        index.check()?;
        let free = (BY_KEY + 1..=u8::MAX).find(|&number| self.indexes.iter().all(|it| it.number != number));
        let number =
            free.filter(|_| self.in_use().filter(|it| it.index.name != index.name).count() < MAX_INDEXES);
        let number = number.ok_or_else(|| format!("it cannot have more than {MAX_INDEXES} indexes"))?;
        let stripes = if index.is_rising { STRIPES } else { 1 };
        self.indexes.push(StoredIndex { number, serial, stripes, state, index: index.clone() });
        Ok(())
    }

    /// The indexes that writers keep.
    pub(super) fn kept(&self) -> impl Iterator<Item = &StoredIndex> {
        self.indexes.iter().filter(|stored| stored.state != IndexState::Dropped)
    }

    /// Those, but for any that is being built to replace another.
    pub(super) fn in_use(&self) -> impl Iterator<Item = &StoredIndex> {
        self.kept()
            .filter(|stored| self.named(&stored.index.name).is_some_and(|it| it.number == stored.number))
    }

    /// Drops each index of which a later one of the same name is ready.
    pub(super) fn drop_replaced(&mut self) {
        let mut rest = &mut self.indexes[..];
        while let Some(stored) = rest.split_off_first_mut() {
            if rest.iter().any(|it| it.state == IndexState::Ready && it.index.name == stored.index.name) {
                stored.state = IndexState::Dropped;
            }
        }
    }

    /// The one that is in use.
    pub(super) fn named(&self, name: &str) -> Option<&StoredIndex> {
        self.kept().find(|stored| stored.index.name == name)
    }

    /// The prefix of each stripe of an index, or of the order by key.
    pub(super) fn prefixes(
        &self,
        index: Option<&StoredIndex>,
    ) -> impl DoubleEndedIterator<Item = [u8; PREFIX_BYTES]> + use<> {
        let (number, stripes) = index.map_or((BY_KEY, self.key_stripes), |it| (it.number, it.stripes));
        (0..stripes).map(move |stripe| [number, stripe])
    }

    /// The number of the part that has the row with this key.
    pub(super) fn row_number(&self, key: &[u8]) -> u64 {
        row_number(self.hash(key))
    }

    pub(super) fn entry_by_key(&self, key: &[u8]) -> IndexEntry {
        let prefix = [BY_KEY, self.stripe(key, self.key_stripes)];
        ([&prefix, key].concat(), self.row_number(key).to_be_bytes().into())
    }

    /// An error says why the index cannot hold this row.
    pub(super) fn entry(&self, stored: &StoredIndex, key: &[u8], row: &[u8]) -> Result<IndexEntry, String> {
        let (index, mut entry) = (&stored.index, vec![stored.number, 0]);
        let fields = postcard::take_from_bytes(row).ok().filter(|&(kind, _): &(Kind, _)| kind == Kind::Typed);
        let mut is_alone = index.is_unique;
        for field in &index.fields {
            let value = fields.and_then(|(_, fields)| field.find(fields));
            if value.is_none() && !index.is_optional {
                return Err(format!(
                    "the row {} has no field `{}`, which the index {:?} needs. Store one, or declare the index optional",
                    shown(key),
                    field.path,
                    index.name
                ));
            }
            is_alone &= field
                .append(value, &mut entry)
                .map_err(|problem| format!("the row {}: {problem}", shown(key)))?;
        }
        if entry.len() > PREFIX_BYTES + MAX_INDEXED_BYTES {
            return Err(format!(
                "the row {} has over {MAX_INDEXED_BYTES} bytes for the index {:?}",
                shown(key),
                index.name
            ));
        }
        // Equal values must meet in one stripe, if they are to be refused.
        entry[1] = self.stripe(if is_alone { &entry[PREFIX_BYTES..] } else { key }, stored.stripes);
        let (in_key, in_value) = if is_alone { (&[][..], key) } else { (key, &[][..]) };
        entry.extend_from_slice(in_key);
        Ok((entry, [&postcard::to_stdvec(&in_key.len()).expect("a vector grows"), in_value].concat()))
    }

    fn stripe(&self, bytes: &[u8], stripes: u8) -> u8 {
        if stripes == 1 { 0 } else { (self.hash(bytes) % u64::from(stripes)) as u8 }
    }

    fn hash(&self, bytes: &[u8]) -> u64 {
        siphasher::sip::SipHasher13::new_with_keys(self.seed.0, self.seed.1).hash(bytes)
    }
}

/// The key of the row that an entry stands for.
pub(super) fn key_in<'a>((entry, value): Pair<'a>) -> Option<&'a [u8]> {
    if entry.first() == Some(&BY_KEY) {
        return entry.get(PREFIX_BYTES..);
    }
    match postcard::take_from_bytes::<usize>(value).ok()? {
        (0, key) => Some(key),
        (length, _) => entry.get(entry.len().checked_sub(length)?..),
    }
}

/// The part that an entry of the order by key names.
pub(super) fn row_named_by((entry, value): Pair) -> Option<u64> {
    let number = u64::from_be_bytes(value.try_into().ok()?);
    (entry.first() == Some(&BY_KEY) && is_row_number(number)).then_some(number)
}

/// A row's key, for a message.
pub(super) fn shown(key: &[u8]) -> String {
    format!(
        "{:.200}",
        AnyKey::parse(key).map_or_else(|| key.escape_ascii().to_string(), |key| key.to_string())
    )
}
