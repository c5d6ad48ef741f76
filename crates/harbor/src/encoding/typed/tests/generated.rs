//! Random types, made of serde's own derives, read random data of their older versions.
//!
//! The data and the value that it should become are made together, so it is known whether anything would be lost.

use super::*;
use std::cell::RefCell;
use std::marker::PhantomData;
use std::num::Saturating;
use std::rc::Rc;

macro_rules! sorted {
    ($($type:item)*) => {stored! {$(#[derive(Eq, PartialOrd, Ord)] $type)*}};
}

// All have the same few names, so that one type's field is another's alias, or key, or is skipped.
sorted! {
    struct Plain { a: First, b: Option<Second> }
    struct Renamed { #[serde(alias = "x")] a: First, #[serde(alias = "y")] b: Second }
    struct Crossed { #[serde(alias = "y")] a: Option<First>, #[serde(alias = "x")] b: Option<Second> }
    struct Sparse { #[serde(skip_serializing_if = "Option::is_none")] x: Option<First>, a: Option<Second> }
    struct Hold { #[serde(flatten)] tons: BTreeMap<Bulk, First> }
    struct Tank {
        #[serde(rename = "Oil", skip_serializing_if = "Option::is_none")] litres: Option<u8>,
        #[serde(alias = "x")] a: Second,
        #[serde(flatten)] tons: BTreeMap<Bulk, First>,
    }
    enum Choice { #[serde(alias = "x")] A(First), #[serde(alias = "y")] B(Second) }
    struct Flat<T> { id: u8, #[serde(flatten)] rest: T }
    #[serde(tag = "type")]
    enum Inner { One(Renamed), #[serde(alias = "Deux")] Two(Plain), Three(Tank), Four(Hold) }
    #[serde(tag = "type", content = "a")]
    enum Adjacent { One(First), #[serde(alias = "Deux")] Two(Second) }
    #[serde(untagged)]
    enum Either { One { k: bool, #[serde(alias = "x")] a: First }, Two { k: u8, a: Option<Second> } }
    struct Retired {
        id: u8,
        #[serde(default, skip_serializing)] x: Ignored<First>,
        #[serde(default = "usual")] a: BTreeSet<u8>,
        #[serde(skip_deserializing)] c: Vec<u8>,
    }
    #[serde(from = "Version")]
    struct Upgraded { millis: u16, a: First }
    #[serde(untagged)]
    enum Version { New { millis: u16, a: First }, Old { secs: u8, x: First } }
    struct Small { n: u8 }
}

fn usual() -> BTreeSet<u8> {
    [7].into()
}

/// It is read, and then forgotten.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "T", bound = "T: Deserialize<'de>")]
struct Ignored<T>(PhantomData<T>);

impl<T> Default for Ignored<T> {
    fn default() -> Self {
        Ignored(PhantomData)
    }
}

impl<T> From<T> for Ignored<T> {
    fn from(_: T) -> Self {
        Ignored::default()
    }
}

impl From<Version> for Upgraded {
    fn from(version: Version) -> Upgraded {
        match version {
            Version::New { millis, a } => Upgraded { millis, a },
            Version::Old { secs, x } => Upgraded { millis: u16::from(secs) * 1000, a: x },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Weight(f32);

impl Eq for Weight {}

impl Ord for Weight {
    fn cmp(&self, other: &Weight) -> std::cmp::Ordering {
        self.0.total_cmp(&other.0)
    }
}

impl PartialOrd for Weight {
    fn partial_cmp(&self, other: &Weight) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Debug)]
struct Type {
    sort: Sort,
    children: Vec<Rc<Type>>,
}

thread_local! {
    /// The type whose children are being read.
    static PARENT: RefCell<Option<Rc<Type>>> = const { RefCell::new(None) };
}

/// A value of the type that is the parent's child of this index.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(transparent)]
struct Child<const INDEX: usize>(Box<Any>);

type First = Child<0>;
type Second = Child<1>;

macro_rules! sorts {
    ($($sort:ident $type:ty),*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        enum Sort { $($sort),* }

        const SORTS: &[Sort] = &[$(Sort::$sort),*];

        sorted! { #[serde(untagged)] enum Any { $($sort($type)),* } }

        impl<'de, const INDEX: usize> Deserialize<'de> for Child<INDEX> {
            fn deserialize<D: serde::Deserializer<'de>>(reader: D) -> Result<Self, D::Error> {
                let parent = PARENT.take().unwrap();
                PARENT.set(Some(parent.children[INDEX].clone()));
                let value = match parent.children[INDEX].sort {
                    $(Sort::$sort => Deserialize::deserialize(reader).map(Any::$sort)),*
                };
                PARENT.set(Some(parent));
                value.map(|value| Child(value.into()))
            }
        }
    };
}

// Leaves come first.
sorts!(
    Byte u8, Weight Weight, Text String,
    List Vec<First>, Set BTreeSet<First>, Pair (First, Second), Map BTreeMap<String, First>,
    Keyed BTreeMap<First, Second>, Tons BTreeMap<Bulk, First>, Choice Choice, Inner Inner, Adjacent Adjacent,
    Plain Plain, Renamed Renamed, Crossed Crossed, Sparse Sparse, Hold Hold, Tank Tank, Either Either,
    FlatChoice Flat<Choice>, FlatRenamed Flat<Renamed>,
    Clamped Saturating<u8>, FlatOption Flat<Option<Small>>, Retired Retired, Upgraded Upgraded
);
const LEAVES: usize = 3;
/// The last sorts, which only a second run has. A seed of the first stands for the same value as ever.
const RARE: usize = 4;

/// Keys that become `Bulk::Other`.
const OTHERS: [&str; 5] = ["Oil", "x", "Ore", "Other", "y"];

struct Maker {
    random: fastrand::Rng,
    most_items: usize,
    has_rare_sorts: bool,
    /// Whether it may make data that does not fit.
    is_careless: bool,
    is_lossy: bool,
}

type Entries = Vec<(Value, Value)>;

impl Maker {
    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.random.usize(..options.len())]
    }

    fn new_type(&mut self, depth: usize) -> Rc<Type> {
        let (usual, rare) = SORTS.split_at(SORTS.len() - RARE);
        let sort = match depth {
            0 if self.has_rare_sorts && self.random.u8(..3) == 0 => Sort::Clamped,
            0 => self.pick(&SORTS[..LEAVES]),
            _ if self.has_rare_sorts && self.random.u8(..3) == 0 => self.pick(rare),
            _ if self.random.u8(..3) == 0 => self.pick(&[Sort::List, Sort::Set]),
            _ => self.pick(usual),
        };
        let children = (0..if SORTS[..LEAVES].contains(&sort) || sort == Sort::Clamped { 0 } else { 2 })
            .map(|_| self.new_type(depth.saturating_sub(1)));
        Rc::new(Type { sort, children: children.collect() })
    }

    fn child<const INDEX: usize>(&mut self, parent: &Type) -> (Value, Child<INDEX>) {
        let (data, value) = self.make(&parent.children[INDEX]);
        (data, Child(value.into()))
    }

    /// Adds it under one of these names.
    fn field<const INDEX: usize>(
        &mut self,
        parent: &Type,
        data: &mut Entries,
        names: &[&str],
    ) -> Child<INDEX> {
        let (old, new) = self.child(parent);
        data.push((self.pick(names).into(), old));
        new
    }

    fn optional<const INDEX: usize>(
        &mut self,
        parent: &Type,
        data: &mut Entries,
        names: &[&str],
    ) -> Option<Child<INDEX>> {
        match self.random.u8(..4) {
            0 => {}
            1 => data.push((self.pick(names).into(), Value::Null)),
            _ => return Some(self.field(parent, data, names)),
        }
        None
    }

    /// What such a field holds need not fit.
    fn skipped(&mut self, parent: &Type, data: &mut Entries, names: &[&str]) {
        let before = (self.is_careless, self.is_lossy);
        self.is_careless = true;
        names.iter().for_each(|name| _ = self.optional::<0>(parent, data, &[name]));
        (self.is_careless, self.is_lossy) = before;
    }

    /// Whether to keep what the type would lose.
    fn loses(&mut self) -> bool {
        let loses = self.is_careless && self.random.u8(..4) == 0;
        self.is_lossy |= loses;
        loses
    }

    fn several<K: Ord, V>(
        &mut self,
        mut make: impl FnMut(&mut Maker) -> ((Value, Value), (K, V)),
    ) -> (Entries, BTreeMap<K, V>) {
        let (mut data, mut all) = (Entries::new(), BTreeMap::new());
        for _ in 0..self.random.usize(..=self.most_items) {
            let was_lossy = self.is_lossy;
            let (old, (key, value)) = make(self);
            if !all.contains_key(&key)
                || (old.1.is_null() || data.iter().all(|other| other.0 != old.0)) && self.loses()
            {
                data.push(old);
                all.insert(key, value);
            } else {
                self.is_lossy = was_lossy;
            }
        }
        (data, all)
    }

    fn tons(&mut self, parent: &Type, data: &mut Entries, others: &[&str]) -> BTreeMap<Bulk, First> {
        let (old, new) = self.several(|maker| {
            let (old, new) = maker.child(parent);
            let (name, key) =
                if maker.random.bool() { ("Coal", Bulk::Coal) } else { (maker.pick(others), Bulk::Other) };
            ((name.into(), old), (key, new))
        });
        data.extend(old);
        new
    }

    fn choice(&mut self, of: &Type, data: &mut Entries) -> Choice {
        match self.random.bool() {
            true => Choice::A(self.field(of, data, &["x", "x", "A"])),
            false => Choice::B(self.field(of, data, &["y", "y", "B"])),
        }
    }

    fn renamed(&mut self, of: &Type, data: &mut Entries) -> Renamed {
        self.skipped(of, data, &["z"]);
        Renamed { a: self.field(of, data, &["x", "x", "a"]), b: self.field(of, data, &["y"]) }
    }

    fn make(&mut self, of: &Type) -> (Value, Any) {
        let mut entries = Entries::new();
        let data = &mut entries;
        let value = match of.sort {
            Sort::Byte => {
                let byte = self.random.u8(..3);
                return (byte.into(), Any::Byte(byte));
            }
            Sort::Weight => {
                let weight = if self.loses() { 16_777_217 } else { self.pick(&[0, 1, 16_777_216]) };
                return (weight.into(), Any::Weight(Weight(weight as f32)));
            }
            Sort::Text => {
                let text = self.pick(&["a", "x", "One"]);
                return (text.into(), Any::Text(text.into()));
            }
            Sort::Clamped => {
                let number: u16 = if self.loses() { 300 } else { self.pick(&[0, 1, 255]) };
                return (number.into(), Any::Clamped(Saturating(number.min(255) as u8)));
            }
            Sort::List => {
                let (old, new) = (0..self.random.usize(..=self.most_items)).map(|_| self.child(of)).unzip();
                return (Value::Array(old), Any::List(new));
            }
            Sort::Set => {
                let (old, new) = self.several(|maker| {
                    let (old, new) = maker.child(of);
                    ((old, Value::Null), (new, ()))
                });
                return (
                    Value::Array(old.into_iter().map(|(item, _)| item).collect()),
                    Any::Set(new.into_keys().collect()),
                );
            }
            Sort::Pair => {
                let (first, second) = (self.child(of), self.child(of));
                return (Value::Array(vec![first.0, second.0]), Any::Pair((first.1, second.1)));
            }
            Sort::Map | Sort::Keyed => {
                let (old, new) = self.map(of);
                return (Value::Map(old), new);
            }
            Sort::Choice => Any::Choice(self.choice(of, data)),
            Sort::Inner | Sort::Adjacent => self.tagged(of, data),
            _ => self.fields(of, data),
        };
        self.random.shuffle(data);
        (Value::Map(entries), value)
    }

    fn map(&mut self, of: &Type) -> (Entries, Any) {
        match of.sort {
            Sort::Map => {
                let (old, new) = self.several(|maker| {
                    let (name, (old, new)) = (maker.pick(&["a", "b", "x", "Oil"]), maker.child(of));
                    ((name.into(), old), (name.to_owned(), new))
                });
                (old, Any::Map(new))
            }
            _ => {
                let (old, new) = self.several(|maker| {
                    let (key, value) = (maker.child(of), maker.child(of));
                    ((key.0, value.0), (key.1, value.1))
                });
                (old, Any::Keyed(new))
            }
        }
    }

    fn tagged(&mut self, of: &Type, data: &mut Entries) -> Any {
        let tag =
            self.pick(&["One", "Two", "Deux", "Three", "Four"][..if of.sort == Sort::Inner { 5 } else { 3 }]);
        data.push(("type".into(), tag.into()));
        match (of.sort, tag) {
            (Sort::Adjacent, "One") => Any::Adjacent(Adjacent::One(self.field(of, data, &["a"]))),
            (Sort::Adjacent, _) => Any::Adjacent(Adjacent::Two(self.field(of, data, &["a"]))),
            (_, "One") => Any::Inner(Inner::One(self.renamed(of, data))),
            (_, "Three") => Any::Inner(Inner::Three(self.tank(of, data))),
            (_, "Four") => Any::Inner(Inner::Four(Hold { tons: self.tons(of, data, &OTHERS) })),
            _ => Any::Inner(Inner::Two(self.plain(of, data))),
        }
    }

    fn plain(&mut self, of: &Type, data: &mut Entries) -> Plain {
        self.skipped(of, data, &["x", "y"]);
        Plain { a: self.field(of, data, &["a"]), b: self.optional(of, data, &["b"]) }
    }

    fn tank(&mut self, of: &Type, data: &mut Entries) -> Tank {
        let litres = self.pick(&[None, Some(1)]);
        data.push(("Oil".into(), litres.map_or(Value::Null, Value::from)));
        Tank { litres, a: self.field(of, data, &["x", "a"]), tons: self.tons(of, data, &OTHERS[2..]) }
    }

    fn fields(&mut self, of: &Type, data: &mut Entries) -> Any {
        match of.sort {
            Sort::Plain => Any::Plain(self.plain(of, data)),
            Sort::Renamed => Any::Renamed(self.renamed(of, data)),
            Sort::Crossed => Any::Crossed(Crossed {
                a: self.optional(of, data, &["y"]),
                b: self.optional(of, data, &["x", "b"]),
            }),
            Sort::Sparse => {
                self.skipped(of, data, &["y"]);
                Any::Sparse(Sparse { x: self.optional(of, data, &["x"]), a: self.optional(of, data, &["a"]) })
            }
            Sort::Tank => Any::Tank(self.tank(of, data)),
            Sort::Hold => Any::Hold(Hold { tons: self.tons(of, data, &OTHERS) }),
            Sort::Tons => Any::Tons(self.tons(of, data, &OTHERS)),
            Sort::Either if self.random.bool() => {
                data.push(("k".into(), true.into()));
                Any::Either(Either::One { k: true, a: self.field(of, data, &["x", "x", "a"]) })
            }
            Sort::Either => {
                data.push(("k".into(), 1.into()));
                self.skipped(of, data, &["x"]);
                Any::Either(Either::Two { k: 1, a: self.optional(of, data, &["a"]) })
            }
            Sort::FlatOption => {
                let n = if self.loses() { Some(300u16) } else { self.pick(&[None, Some(1), Some(200)]) };
                data.extend([("id".into(), 1.into()), ("z".into(), 300.into())]);
                data.extend(n.map(|n| ("n".into(), n.into())));
                Any::FlatOption(Flat { id: 1, rest: n.and_then(|n| n.try_into().ok()).map(|n| Small { n }) })
            }
            Sort::Retired => {
                let (id, was_careless) = (self.random.u8(..3), std::mem::take(&mut self.is_careless));
                data.push(("id".into(), id.into()));
                self.field::<0>(of, data, &["x"]);
                self.is_careless = was_careless;
                Any::Retired(Retired { id, x: Ignored::default(), a: usual(), c: Vec::new() })
            }
            Sort::Upgraded => {
                let secs = self.random.u8(..3);
                data.push(("secs".into(), secs.into()));
                self.skipped(of, data, &["z"]);
                Any::Upgraded(Version::Old { secs, x: self.field(of, data, &["x"]) }.into())
            }
            Sort::FlatChoice => {
                data.push(("id".into(), 1.into()));
                self.skipped(of, data, &["z"]);
                Any::FlatChoice(Flat { id: 1, rest: self.choice(of, data) })
            }
            _ => {
                data.push(("id".into(), 1.into()));
                Any::FlatRenamed(Flat { id: 1, rest: self.renamed(of, data) })
            }
        }
    }
}

/// The rule, with no care for speed. It takes every list for a set, so it may allow a little more.
fn is_kept(old: &Value, new: &Value) -> bool {
    /// Finds a partner for `old`, and asks others to move if it must.
    fn pair(old: usize, fits: &[Vec<bool>], owners: &mut [Option<usize>], seen: &mut [bool]) -> bool {
        (0..owners.len()).any(|new| {
            let is_untried = fits[old][new] && !std::mem::replace(&mut seen[new], true);
            let is_free = is_untried && owners[new].is_none_or(|owner| pair(owner, fits, owners, seen));
            if is_free {
                owners[new] = Some(old);
            }
            is_free
        })
    }
    fn all_pair<T>(old: &[T], new: &[T], fits: impl Fn(&T, &T) -> bool) -> bool {
        let fits = Vec::from_iter(old.iter().map(|old| new.iter().map(|new| fits(old, new)).collect()));
        let mut owners = vec![None; new.len()];
        (0..old.len()).all(|old| pair(old, &fits, &mut owners, &mut vec![false; new.len()]))
    }
    match (old, new) {
        (Value::Array(old), Value::Array(new)) => all_pair(old, new, is_kept),
        (Value::Map(old), Value::Map(new)) => {
            all_pair(old, new, |old, new| is_kept(&old.0, &new.0) && is_kept(&old.1, &new.1))
        }
        (Value::Integer(old), Value::Float(new)) => i128::from(*old) as f64 == *new,
        _ => old == new,
    }
}

/// As an older type would have stored it: with its fields in another order, and with none that is named "b" and null.
fn make_older(data: &mut Value, random: &mut fastrand::Rng) {
    match data {
        Value::Array(items) => items.iter_mut().for_each(|item| make_older(item, random)),
        Value::Map(entries) => {
            entries.retain(|(key, value)| !(value.is_null() && key.as_text() == Some("b")));
            random.shuffle(entries);
            entries
                .iter_mut()
                .flat_map(|(key, value)| [key, value])
                .for_each(|part| make_older(part, random));
        }
        _ => {}
    }
}

/// Whether something would be lost, and whether the data was read with nothing declared.
fn trial(seed: u64, has_rare_sorts: bool) -> (bool, bool) {
    let (depth, most_items) = [(2, 4), (3, 3), (4, 3), (2, 30), (3, 8)][seed as usize % 5];
    let random = fastrand::Rng::with_seed(seed);
    let mut maker =
        Maker { random, most_items, has_rare_sorts, is_careless: seed.is_multiple_of(2), is_lossy: false };
    let root = Rc::new(Type { sort: Sort::List, children: vec![maker.new_type(depth)] });
    let (data, value) = maker.child::<0>(&root);
    PARENT.set(Some(root));
    let (stored, mut again) = (to_cbor(&data), Value::serialized(&value).unwrap());
    let read = decode::<First>(Kind::Typed, &stored);
    if let Ok(read) = &read {
        assert!(!maker.is_lossy && is_kept(&data, &again), "seed {seed}: something was lost");
        assert_eq!(read, &value, "seed {seed}");
    }
    if !maker.is_lossy {
        assert_eq!(decode_unchecked(Kind::Typed, &stored).as_ref(), Ok(&value), "seed {seed}, unchecked");
    }
    assert_eq!(writer::write(&value).unwrap().cbor, to_cbor(&value), "seed {seed}");
    assert_eq!(change(&value).as_ref(), Ok(&value), "seed {seed}, with no change of type");
    make_older(&mut again, &mut maker.random);
    assert_eq!(decode(Kind::Typed, &to_cbor(&again)), Ok(value), "seed {seed}, with a field added");
    (maker.is_lossy, read.is_ok())
}

/// `SEED=20000 VALUES=100000` tries others.
#[test]
fn a_random_type_loses_nothing_of_its_older_data() {
    trials(false);
}

#[test]
fn a_random_type_that_clamps_retires_or_converts_a_field_loses_nothing() {
    trials(true);
}

fn trials(has_rare_sorts: bool) {
    let number = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    let (first, values) = (number("SEED", 0), number("VALUES", 20_000));
    // These have sets whose items are much alike.
    let seeds = (first..first + values).chain([412_684, 1_521_519, 5_023_948, 5_033_611, 5_076_519]);
    let trials = Vec::from_iter(seeds.map(|seed| trial(seed, has_rare_sorts)));
    let (lossy, read) = (trials.iter().filter(|it| it.0).count(), trials.iter().filter(|it| it.1).count());
    println!("of {} values, {lossy} would lose something, and {read} were read", trials.len());
    assert!(lossy.min(read) >= trials.len() / 20, "only {lossy} would lose anything, and {read} were read");
}
