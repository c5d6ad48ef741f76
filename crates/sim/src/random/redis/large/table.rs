//! Clients of one table, through the library's own handles. One drops an index and builds it again meanwhile, or empties
//! the table and loads it.
//!
//! The rows are dealt to lanes, and each lane's are also kept under a plain key, which its writers change in the same
//! transaction. A reader compares its query with those copies. Writers of different lanes share no plain key, so only the
//! table keeps two of them from taking the same seal, or the same berth.

use super::Large;
use crate::random::dice::Dice;
use fastrand::Rng;
use harbor::collections::IndexWork;
use harbor::collections::raw::Split;
use harbor::internal::simulation::{TableLoad, begin_table_work, end_table_work};
use harbor::{Error, Index, Object, Result, Table, Tx};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

const LANES: u32 = 6;
const KEYS: u32 = 60 * LANES;
const BERTHS: u32 = 12;
/// What a failed check says.
const WRONG_TABLE: &str = "a table is wrong";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    owner: u8,
    at: u32,
    seal: Option<u32>,
    /// It is taken only by one who has found that nobody has it.
    berth: Option<u32>,
}

type Rows = BTreeMap<u32, Row>;

/// A few handles, each with hints of its own, and what is left to do.
pub(super) struct Yard {
    handles: Vec<Table<u32, Row>>,
    /// Of an index's building or dropping. Any client may take it, or take it again.
    next_work: RefCell<Option<IndexWork>>,
    has_loads: bool,
    /// The others then mostly rest, so that some loads are not interrupted.
    is_loading: Cell<bool>,
}

fn lane(number: u32) -> Object<Rows> {
    Object::new(format!("yard lane {number}"))
}

fn draw_row(rng: &mut Rng) -> Row {
    Row { owner: rng.u8(..6), at: rng.u32(..1000), seal: rng.one_in(8).then(|| rng.u32(..300)), berth: None }
}

/// Writes rows of one lane, and their copies.
fn write(tx: &mut Tx, table: &Table<u32, Row>, number: u32, new: &Rows, gone: &[u32]) -> Result<()> {
    let mut copies = tx.get(&lane(number))?.unwrap_or_default();
    let removed = gone.iter().filter(|key| copies.remove(key).is_some()).count();
    assert_eq!(table.remove_all(tx, gone)?, removed, "{WRONG_TABLE}: of the rows that it removed");
    let added = new.iter().filter(|&(&key, row)| copies.insert(key, row.clone()).is_none()).count();
    assert_eq!(table.extend(tx, new.clone())?, added, "{WRONG_TABLE}: of the rows that it added");
    tx.set(&lane(number), &copies)
}

/// Compares a range of one index, or of the keys, with the copies.
fn check(
    tx: &mut Tx,
    table: &Table<u32, Row>,
    by: Option<&str>,
    from: u32,
    limit: usize,
    is_backward: bool,
) -> Result<()> {
    tx.prefetch((0..LANES).map(lane), harbor::Mode::Read)?;
    let mut copies = Vec::new();
    for number in 0..LANES {
        copies.extend(tx.get(&lane(number))?.unwrap_or_default());
    }
    for taken in [|row: &Row| row.seal, |row: &Row| row.berth] {
        let all = Vec::from_iter(copies.iter().filter_map(|(_, row)| taken(row)));
        assert_eq!(
            BTreeSet::from_iter(&all).len(),
            all.len(),
            "{WRONG_TABLE}: two rows share a seal or a berth"
        );
    }
    let (select, place): (_, fn(&(u32, Row)) -> _) = match by {
        Some("owner") => {
            (table.by("owner").range(from..), |(key, row)| (Some(row.owner.into()), row.at, *key))
        }
        Some("seal") => (table.by("seal").range(from..), |(key, row)| (row.seal, 0, *key)),
        Some(_) => (table.by("at").range(from..), |(key, row)| (Some(row.at), 0, *key)),
        None => (table.range(from..), |(key, _)| (Some(*key), 0, 0)),
    };
    copies.retain(|copy| place(copy).0 >= Some(from));
    copies.sort_by_key(place);
    if is_backward {
        copies.reverse();
    }
    copies.truncate(limit);
    match if is_backward { select.rev() } else { select }.limit(limit).rows(tx) {
        Err(Error::Table { .. }) if by.is_some_and(|by| by != "seal") && !is_ready(tx, table, by)? => Ok(()),
        found => found.map(|found| assert_eq!(found, copies, "{WRONG_TABLE}: by {by:?}")),
    }
}

fn is_ready(tx: &mut Tx, table: &Table<u32, Row>, index: Option<&str>) -> Result<bool> {
    Ok(table.indexes(tx)?.iter().any(|ready| Some(ready.name()) == index))
}

impl Yard {
    pub fn new(rng: &mut Rng, has_loads: bool) -> Yard {
        let mut draw = |index: Index| if rng.bool() { index.rising() } else { index };
        // A field that is named again only makes the entries longer, and so the tree higher.
        let long = ["owner"].into_iter().chain(["at"; 7]);
        let indexes = [
            Index::new("owner", long),
            Index::new("seal", ["seal"]).unique(),
            Index::new("berth", ["berth"]),
        ];
        let indexes =
            Vec::from_iter(indexes.map(&mut draw).into_iter().chain([Index::new("at", ["at"]).rising()]));
        let handle = |_| indexes.iter().cloned().fold(Table::new("yard"), Table::with_index);
        Yard {
            handles: (0..3).map(handle).collect(),
            next_work: RefCell::default(),
            has_loads,
            is_loading: false.into(),
        }
    }
}

impl Large {
    pub(super) async fn act_on_table(self: &Rc<Large>, yard: &Yard, rng: &mut Rng) {
        let (table, number) = (yard.handles[rng.usize(..yard.handles.len())].clone(), rng.u32(..LANES));
        if yard.is_loading.get() && !rng.one_in(12) {
            return;
        }
        if yard.has_loads && rng.one_in(12) && !yard.is_loading.replace(true) {
            self.load_table(table, rng).await;
            return yard.is_loading.set(false);
        }
        let count = rng.pick(&[1, 1, 2, 40]);
        let keys = Vec::from_iter((0..count).map(|_| rng.u32(..KEYS / LANES) * LANES + number));
        match rng.u32(..20) {
            0..7 => {
                let new = Rows::from_iter(keys.iter().map(|&key| (key, draw_row(rng))));
                self.on_table(rng, move |tx| write(tx, &table, number, &new, &[])).await;
            }
            7 | 8 => _ = self.on_table(rng, move |tx| write(tx, &table, number, &Rows::new(), &keys)).await,
            // The others may be at the same berth.
            9..12 => {
                let berth = (self.runtime.now().0 / 200_000) as u32 % BERTHS;
                let new = Rows::from([(keys[0], Row { berth: Some(berth), ..draw_row(rng) })]);
                let book = move |tx: &mut Tx| match table.by("berth").equal(berth).count(tx) {
                    Ok(0) => {
                        write(tx, &table, number, &new, &[])?;
                        let taken = table.by("berth").equal(berth).count(tx);
                        taken.map(|taken| assert_eq!(taken, 1, "{WRONG_TABLE}: a run misses its own row"))
                    }
                    Err(Error::Table { .. }) if !is_ready(tx, &table, Some("berth"))? => Ok(()),
                    taken => taken.map(drop),
                };
                self.on_table(rng, book).await;
            }
            12..16 => {
                let (by, most) =
                    rng.pick(&[(None, KEYS), (Some("owner"), 6), (Some("seal"), 300), (Some("at"), 1000)]);
                let (from, limit, is_backward) =
                    (rng.u32(..most), rng.pick(&[1, 20, usize::MAX]), rng.bool());
                self.on_table(rng, move |tx| check(tx, &table, by, from, limit, is_backward)).await;
            }
            _ => {
                let first = if rng.bool() {
                    IndexWork::to_drop(&table, "owner")
                } else {
                    IndexWork::to_build(&table)
                };
                let mut next = yard.next_work.borrow().clone().or(Some(first.in_batches_of(40)));
                for _ in 0..rng.u32(1..12) {
                    let Some(work) = next.clone() else { break };
                    next = self.on_table(rng, move |tx| work.run(tx)).await.unwrap_or(next);
                }
                yard.next_work.replace(next);
            }
        }
    }

    /// A step whose outcome is not known is taken again, as the library's loader does.
    async fn load_table(self: &Rc<Large>, table: Table<u32, Row>, rng: &mut Rng) -> Option<()> {
        let emptied = table.clone();
        let begin = move |tx: &mut Tx| {
            (0..LANES).try_for_each(|number| tx.delete(&lane(number)).map(drop))?;
            tx.delete_raw("yard").and_then(|_| TableLoad::begin(tx, &emptied))
        };
        let mut load = self.twice_on_table(rng, begin).await?;
        for number in 0..LANES / 2 {
            let keys = (number..KEYS).step_by(LANES as usize);
            let (rows, table) =
                (Vec::from_iter(keys.map(|key| (key, Row { seal: None, ..draw_row(rng) }))), table.clone());
            let add = move |tx: &mut Tx| {
                let mut copies = tx.get(&lane(number))?.unwrap_or_default();
                copies.extend(rows.clone());
                tx.set(&lane(number), &copies).and_then(|()| load.add(tx, &table, &rows))
            };
            load = self.twice_on_table(rng, add).await?;
        }
        let (filled, ended) = (table.clone(), table.clone());
        let load = self.twice_on_table(rng, move |tx| load.add_entries(tx, &filled)).await?;
        if self.twice_on_table(rng, move |tx| load.end(tx, &ended)).await? {
            self.rare.borrow_mut().push("tables: a load ends with its indexes ready");
        }
        self.on_table(rng, move |tx| check(tx, &table, Some("at"), 0, usize::MAX, false)).await
    }

    async fn twice_on_table<T: Send + 'static>(
        self: &Rc<Large>,
        rng: &mut Rng,
        body: impl Fn(&mut Tx) -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Option<T> {
        match self.on_table(rng, body.clone()).await {
            None => self.on_table(rng, body).await,
            done => done,
        }
    }

    /// Finishes the index by owner, compares all, and deletes the table.
    pub(super) async fn take_census_of_table(self: &Rc<Large>, yard: &Yard, rng: &mut Rng) {
        let mut next = Some(IndexWork::to_build(&yard.handles[0]).in_batches_of(40));
        while let Some(work) = next.clone() {
            next = self.on_table(rng, move |tx| work.run(tx)).await.unwrap_or(next);
        }
        let table = yard.handles[1].clone();
        let compare = move |tx: &mut Tx| {
            assert_eq!(table.indexes(tx)?.len(), 4, "{WRONG_TABLE}: an index is not ready");
            let mut orders = [None, Some("owner"), Some("seal"), Some("at")].into_iter();
            orders.try_for_each(|by| check(tx, &table, by, 0, usize::MAX, false))
        };
        while self.on_table(rng, compare.clone()).await.is_none() {}
        while self.on_table(rng, |tx| tx.delete_raw("yard")).await.is_none() {}
    }

    /// `None` if it is not known to have committed. Most of the splits that it puts off then run among the rest.
    async fn on_table<T: Send + 'static>(
        self: &Rc<Large>,
        rng: &mut Rng,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Option<T> {
        let planted = self.runtime.planted;
        let with_splits = move |tx: &mut Tx| {
            begin_table_work(tx, planted);
            Ok((body(tx)?, end_table_work(tx)?))
        };
        let (value, splits): (T, Vec<Split>) = match self.runtime.run(rng, &[], with_splits).await? {
            Err(Error::Failed(_) | Error::Duplicate { .. }) => return None,
            result => result.unwrap_or_else(|error| panic!("{WRONG_TABLE}: {error}")),
        };
        for split in splits.into_iter().filter(|_| !rng.one_in(4)) {
            self.spawn(async move |large, mut rng| {
                let wanted = split.wanted().to_vec();
                match large.runtime.run(&mut rng, &wanted, move |tx| split.run(tx)).await {
                    Some(Ok(())) => large.rare.borrow_mut().push("tables: a split that was put off is made"),
                    None | Some(Err(Error::Failed(_))) => {}
                    Some(Err(error)) => panic!("{WRONG_TABLE}: {error}"),
                }
            });
        }
        Some(value)
    }
}
