//! Each step of a load and of an import in turn has its reply lost, and a rival acts on what it finds before the repeat.

use super::*;
use crate::api::load::LOAD_BATCH;
use crate::api::once::lost_replies::with_lost_reply;
use crate::collections::{Index, Map, Queue, Stream, StreamId, Table};
use crate::{Failure, Harbor, Object, Result, Tx};
use serde_json::{Value, json};
use std::sync::mpsc;

/// Two batches.
const ITEMS: u64 = LOAD_BATCH as u64 + 3;
type Row = std::collections::BTreeMap<String, u64>;

fn row(n: u64) -> Row {
    Row::from([("n".into(), n)])
}

fn plain() -> Table<u64, Row> {
    Table::new("yard")
}

fn indexed() -> Table<u64, Row> {
    plain().with_index(Index::new("by n", ["n"]))
}

fn compared(harbor: &Harbor, existing: Existing, lines: impl Iterator<Item = Value>) -> Result<ComparedLoad> {
    let mut import = Import::new(harbor, Trust::Stored, SharedTypes::default());
    for (number, line) in (1..).zip(lines) {
        assert!(import.add(number, &serde_json::from_value(line).unwrap()).is_ok(), "line {number}");
    }
    import.into_load(existing).compare(drop)
}

fn import(harbor: &Harbor, existing: Existing, lines: impl Iterator<Item = Value>) -> Result<()> {
    let load = compared(harbor, existing, lines)?;
    load.store(drop).and_then(|()| load.forget_places())
}

/// `check` gets what the job and the rival have returned. Returns how many steps the job has.
fn at_each_step<J, R: Send + 'static>(
    job: impl Fn(&Harbor) -> J,
    rival: fn(&Harbor) -> R,
    check: impl Fn(&Harbor, J, R),
) -> usize {
    let has_step = |&nth: &usize| {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, (tell, told)) = (Harbor::open(dir.path()).unwrap(), mpsc::channel());
        let other = harbor.clone();
        let outcome =
            with_lost_reply(&harbor, nth, move || tell.send(rival(&other)).unwrap(), || job(&harbor));
        outcome.map(|outcome| check(&harbor, outcome, told.recv().unwrap())).is_some()
    };
    (0..).take_while(has_step).count()
}

/// Changes the last row that is there, and removes the one before it.
fn edit_rows(harbor: &Harbor) -> Vec<u64> {
    let edit = |tx: &mut Tx| {
        let keys = plain().range(..).rev().limit(2).keys(tx)?;
        if let [changed, removed] = keys[..] {
            plain().insert(tx, &changed, &row(0))?;
            plain().remove(tx, &removed)?;
        }
        Ok(keys)
    };
    harbor.atomically(edit).unwrap()
}

fn must_have_edited_rows(harbor: &Harbor, edited: Vec<u64>) {
    let mut rows = std::collections::BTreeMap::from_iter((1..=ITEMS).map(|n| (n, row(n))));
    if let [changed, removed] = edited[..] {
        rows.insert(changed, row(0));
        rows.remove(&removed);
    }
    let mut by_n = harbor.atomically(|tx| indexed().by("by n").rows(tx)).unwrap();
    by_n.sort();
    assert!(by_n == Vec::from_iter(rows), "the edit of {edited:?} is undone, or the index is wrong");
}

#[test]
fn bug_3003_a_load_stores_each_batch_once_and_counts_it_once() {
    let load = |harbor: &Harbor| harbor.load(&indexed(), (1..=ITEMS).map(|n| (n, row(n))));
    let steps = at_each_step(load, edit_rows, |harbor, added, edited| {
        assert_eq!(added.unwrap() as u64, ITEMS);
        must_have_edited_rows(harbor, edited);
    });
    assert_eq!(steps, 5);
}

#[test]
fn bug_3003_an_import_overwrites_each_row_once() {
    let definition = json!({"table": "yard", "definition": {"indexes": [Index::new("by n", ["n"])]}});
    let rows = || (1..=ITEMS).map(|n| json!({"table": "yard", "key": n, "value": row(n)}));
    let job =
        |harbor: &Harbor| import(harbor, Existing::Replaced, [definition.clone()].into_iter().chain(rows()));
    let steps = at_each_step(job, edit_rows, |harbor, outcome, edited| {
        outcome.unwrap();
        must_have_edited_rows(harbor, edited);
    });
    assert_eq!(steps, 6);
}

#[test]
fn bug_3003_an_import_brings_back_no_key_or_entry_that_was_removed_meanwhile() {
    let lines = [
        json!({"key": "it", "value": 1}),
        json!({"map": "it", "key": 1, "value": 1}),
        json!({"stream": "it", "key": "1-1", "value": 1}),
    ];
    let remove = |harbor: &Harbor| harbor.atomically(|tx| tx.delete_raw("it")).unwrap();
    for (line, existing) in lines.iter().flat_map(|line| [(line, Existing::Kept), (line, Existing::Replaced)])
    {
        let job = |harbor: &Harbor| import(harbor, existing, [line.clone()].into_iter());
        let steps = at_each_step(job, remove, |harbor, outcome, was_there| {
            assert!(outcome.is_ok() && was_there && !remove(harbor), "{line} {existing:?}");
        });
        assert!(steps > 0);
    }
}

#[test]
fn a_step_is_in_doubt_if_its_token_may_have_been_forgotten() {
    let dir = tempfile::tempdir().unwrap();
    let node = crate::NodeConfig::new(crate::NodeId(0), dir.path().join("node"));
    let mut config = crate::Config::new(vec![node]);
    config.settings.token_retention_s = Some(0.05);
    let harbor = Harbor::start(config, crate::NodeId(0)).unwrap();
    let other = harbor.clone();
    let outlast_tokens = move || {
        let run = |tx: &mut Tx| Ok(tx.random());
        // The step's token is older than each of these.
        for _ in 0..2 {
            let first = other.transaction().token("later").run(run).unwrap();
            while other.transaction().token("later").run(run).unwrap() == first {
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
        }
    };
    let count = |tx: &mut Tx| {
        let runs = tx.get(&Object::<u8>::new("runs"))?.unwrap_or(0);
        tx.set(&Object::new("runs"), &(runs + 1))
    };
    let outcome = with_lost_reply(&harbor, 0, outlast_tokens, || harbor.once(&[], count)).unwrap();
    assert!(matches!(outcome, Err(crate::Error::Failed(Failure::Unknown))), "{outcome:?}");
    assert_eq!(harbor.atomically(|tx| tx.get(&Object::<u8>::new("runs"))).unwrap(), Some(1));
}

fn jobs() -> impl Iterator<Item = Value> {
    (0..ITEMS).map(|n| json!({"queue": "jobs", "value": n}))
}

fn take_jobs(harbor: &Harbor) -> Vec<u64> {
    let take =
        |tx: &mut Tx| Queue::new("jobs").range(tx, ..).and_then(|all| tx.delete_raw("jobs").map(|_| all));
    harbor.atomically(take).unwrap()
}

fn keys(harbor: &Harbor) -> usize {
    harbor.snapshot_of("").unwrap().map(|page| page.unwrap().len()).sum()
}

#[test]
fn bug_3005_a_worker_gets_each_imported_job_once() {
    for existing in [Existing::Kept, Existing::Replaced] {
        let steps = at_each_step(
            |harbor| import(harbor, existing, jobs()),
            take_jobs,
            |harbor, outcome, taken| {
                outcome.unwrap();
                assert!(taken.into_iter().chain(take_jobs(harbor)).eq(0..ITEMS));
                assert_eq!(keys(harbor), 0);
            },
        );
        assert_eq!(steps, 3);
    }
}

#[test]
fn bug_3005_an_import_that_is_cut_short_goes_on_after_the_jobs_that_workers_have_taken() {
    for batches in [1, 2] {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, left) = (Harbor::open(dir.path()).unwrap(), parking_lot::Mutex::new(batches));
        let load = compared(&harbor, Existing::Kept, jobs()).unwrap();
        let die = |_| {
            *left.lock() -= 1;
            assert!(*left.lock() > 0, "the process dies here");
        };
        assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| load.store(die))).is_err());
        let export = Export::take(&harbor, b"", Scope::TableOrPrefix, || {}).unwrap();
        assert_eq!(export.keys.len(), 1, "the place is not exported");
        let mut taken = take_jobs(&harbor);
        // An empty queue may as well have been deleted.
        let refusal = import(&harbor, Existing::Kept, jobs()).unwrap_err().to_string();
        assert!(refusal.contains(&format!("remove the first {} from", taken.len())), "{refusal}");
        let last = taken.pop().unwrap();
        harbor.atomically(move |tx| crate::Queue::new("jobs").push_back(tx, &last)).unwrap();
        import(&harbor, Existing::Kept, jobs()).unwrap();
        assert!(taken.into_iter().chain(take_jobs(&harbor)).eq(0..ITEMS));
        assert_eq!(keys(&harbor), 0);
    }
}

#[test]
fn bug_3005_a_stream_is_overwritten_beside_a_writer_and_loses_nothing_that_the_file_has() {
    let id = |n: u64| StreamId { millis: 2 * n, sequence: 0 };
    let entry = move |n| json!({"stream": "moves", "key": id(n).to_string(), "value": n});
    let (dir, moves) = (tempfile::tempdir().unwrap(), || Stream::<u64>::new("moves"));
    let harbor = Harbor::open(dir.path()).unwrap();
    let stray = json!({"stream": "moves", "key": "901-0", "value": 0});
    let changed = json!({"stream": "moves", "key": id(700).to_string(), "value": 0});
    let olds = (1..=ITEMS).filter(|n| n % 7 != 0).map(entry).chain([stray, changed]);
    import(&harbor, Existing::Kept, olds).unwrap();
    let read_and_trim = move |tx: &mut Tx| {
        moves().group("cranes").read(tx, "north", 20)?;
        let length = moves().len(tx)?;
        moves().trim_to(tx, length - 5)
    };
    harbor.atomically(read_and_trim).unwrap();

    let added = parking_lot::Mutex::new(Vec::new());
    let write = |_| {
        let write = move |tx: &mut Tx| Ok((moves().add(tx, &0)?, moves().get(tx, id(ITEMS - 1))?));
        let (new, in_both) = harbor.atomically(write).unwrap();
        assert_eq!(in_both, Some(ITEMS - 1));
        added.lock().push((new, 0));
    };
    compared(&harbor, Existing::Replaced, (1..=ITEMS).map(entry)).unwrap().store(write).unwrap();
    let all =
        harbor.atomically(move |tx| Ok((moves().range(tx, .., usize::MAX)?, moves().len(tx)?))).unwrap();
    let wanted = Vec::from_iter((1..=ITEMS).map(|n| (id(n), n)).chain(added.into_inner()));
    assert!(all == (wanted, ITEMS as usize + 2));
}

#[test]
fn bug_3021_a_load_brings_back_no_index_and_no_table() {
    let load = |harbor: &Harbor| {
        harbor.build_indexes(&indexed()).unwrap();
        harbor.load(&plain(), (1..=ITEMS).map(|n| (n, row(n))))
    };
    // The write leaves the index to a backfill.
    let drop_index = |harbor: &Harbor| {
        harbor.atomically(|tx| plain().insert(tx, &0, &row(0))).unwrap();
        harbor.drop_index(&plain(), "by n").unwrap();
    };
    let indexes = |harbor: &Harbor| Definition::read(harbor, b"yard").unwrap().map(|it| it.indexes.len());
    at_each_step(load, drop_index, |harbor, added, ()| {
        assert_eq!((added.is_ok(), indexes(harbor)), (true, Some(0)))
    });

    // Its last step of its own finds an index to fill, which is gone when it comes to that.
    for deletes_table in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let harbor = Harbor::open(dir.path()).unwrap();
        harbor.build_indexes(&indexed()).unwrap();
        harbor
            .atomically(|tx| plain().untyped.change(tx, |table, tx| table.begin_load(tx)))
            .unwrap()
            .unwrap();
        let other = harbor.clone();
        let rival = move || match deletes_table {
            true => _ = other.atomically(|tx| tx.delete_raw("yard")).unwrap(),
            false => other.drop_index(&plain(), "by n").unwrap(),
        };
        with_lost_reply(&harbor, 1, rival, || harbor.load(&plain(), [(1, row(1))])).unwrap().unwrap();
        assert_eq!(indexes(&harbor), (!deletes_table).then_some(0));
    }
}

#[test]
fn a_drop_whose_reply_is_lost_spares_an_index_that_was_built_again() {
    let drop_index =
        |harbor: &Harbor| harbor.build_indexes(&indexed()).and_then(|()| harbor.drop_index(&plain(), "by n"));
    let steps = at_each_step(
        drop_index,
        |harbor| harbor.build_indexes(&indexed()).unwrap(),
        |harbor, outcome, ()| {
            assert!(outcome.is_ok() && harbor.atomically(|tx| plain().indexes(tx)).unwrap().len() == 1)
        },
    );
    assert_eq!(steps, 1);
}

#[test]
fn an_import_stops_if_its_table_is_no_longer_the_one_that_its_rows_were_checked_for() {
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path()).unwrap();
    harbor.build_indexes(&plain()).unwrap();
    let load =
        compared(&harbor, Existing::Kept, [json!({"table": "yard", "key": 1, "value": row(1)})].into_iter());
    harbor.atomically(|tx| tx.delete_raw("yard")).unwrap();
    let load = load.unwrap();
    assert!(load.store(drop).is_err() && keys(&harbor) == 0);
    harbor.build_indexes(&Table::<String, bool>::new("yard")).unwrap();
    assert!(load.store(drop).unwrap_err().to_string().contains("another type"));
}

#[test]
fn bug_3002_only_a_collection_that_an_import_makes_gets_its_expiry() {
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path()).unwrap();
    let lines = |n: u64, expires: Option<i64>| {
        let lines = [
            json!({"table": "table", "definition": {}, "expires": expires}),
            json!({"table": "table", "key": n, "value": n, "expires": expires}),
            json!({"map": "map", "key": n, "value": n, "expires": expires}),
            json!({"queue": "queue", "value": 0, "expires": expires}),
            json!({"stream": "stream", "key": format!("{n}-0"), "value": n, "expires": expires}),
        ];
        lines.into_iter()
    };
    const NAMES: [&str; 4] = ["table", "map", "stream", "queue"];
    let expiring = || {
        harbor.atomically(|tx| Ok(NAMES.map(|name| tx.time_to_live(name).ok().flatten().is_some()))).unwrap()
    };
    let (past, far) = (Some(1), Some(99_000_000_000_000));

    import(&harbor, Existing::Kept, lines(1, past)).unwrap();
    assert_eq!(keys(&harbor), 0);
    import(&harbor, Existing::Kept, lines(1, far)).unwrap();
    assert_eq!(expiring(), [true; 4]);
    harbor.atomically(|tx| NAMES.iter().try_for_each(|name| tx.persist(name).map(drop))).unwrap();
    let load = compared(&harbor, Existing::Kept, lines(2, past)).unwrap();
    load.store(drop).unwrap();
    assert_eq!((load.findings.keep_expiry.len(), keys(&harbor), expiring()), (4, 4, [false; 4]));
    assert_eq!(harbor.atomically(|tx| Map::<u64, u64>::new("map").len(tx)).unwrap(), 2);
    // A queue is replaced as a whole.
    import(&harbor, Existing::Replaced, lines(3, far)).unwrap();
    assert_eq!(expiring(), [false, false, false, true]);
}

#[test]
fn bug_3175_rows_of_different_batches_may_swap_a_unique_value() {
    let (dir, sealed) =
        (tempfile::tempdir().unwrap(), || plain().with_index(Index::new("n", ["n"]).unique()));
    let harbor = Harbor::open(dir.path()).unwrap();
    let swapped = |n| row([(1, ITEMS), (ITEMS, 5), (5, 1)].iter().find(|it| it.0 == n).map_or(n, |it| it.1));
    harbor.load(&sealed(), (1..=ITEMS).map(|n| (n, swapped(n)))).unwrap();
    let rows = |first| (first..=ITEMS).map(|n| json!({"table": "yard", "key": n, "value": row(n)}));
    let refusal = compared(&harbor, Existing::Replaced, rows(2)).map(drop).unwrap_err().to_string();
    assert!(refusal.contains(&format!("line {}: the index \"n\" is unique", ITEMS - 1)), "{refusal}");
    import(&harbor, Existing::Replaced, rows(1)).unwrap();
    assert!(harbor.atomically(move |tx| sealed().by("n").keys(tx)).unwrap().into_iter().eq(1..=ITEMS));
}

#[test]
fn bug_3072_an_export_has_the_definition_and_the_types_of_its_snapshot() {
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path()).unwrap();
    harbor.load(&indexed(), [(1, row(1))]).unwrap();
    harbor.share_type::<Row>("yard:").unwrap();
    let delete =
        || _ = harbor.atomically(|tx| tx.delete_raw("yard").and(tx.delete_raw(SHARED_TYPES))).unwrap();
    let export = Export::take(&harbor, b"yard", Scope::Prefix, delete).unwrap();
    let lines = Vec::from_iter(export.lines());
    assert_eq!((lines.len(), lines[0].definition.as_ref().unwrap().indexes.len()), (2, 1));
    assert!(export.shared_types().of(b"yard:1").is_some());
}

#[test]
fn an_export_leaves_out_an_unfinished_index_that_its_rows_do_not_fit() {
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path()).unwrap();
    harbor.load(&plain(), [(1, row(7)), (2, row(7))]).unwrap();
    for index in
        [Index::new("unique", ["n"]).unique(), Index::new("plain", ["n"]), Index::new("lacking", ["m"])]
    {
        let table = plain().with_index(index).untyped;
        harbor
            .atomically(move |tx| table.change(tx, |table, tx| table.begin_backfill(tx).map(drop)))
            .unwrap();
    }
    let first = Export::take(&harbor, b"yard", Scope::Key, || {}).unwrap().lines().next().unwrap();
    assert_eq!(Vec::from_iter(first.definition.unwrap().indexes.iter().map(Index::name)), ["plain"]);
}

#[test]
fn bug_4053_an_overwrite_stops_before_entries_that_a_group_has_passed_meanwhile() {
    let (dir, moves) = (tempfile::tempdir().unwrap(), || Stream::<u64>::new("moves"));
    let harbor = Harbor::open(dir.path()).unwrap();
    harbor.atomically(move |tx| moves().group("cranes").move_to(tx, StreamId::ZERO)).unwrap();
    let add_and_read = move |tx: &mut Tx| {
        moves().add(tx, &0).and_then(|_| moves().group("cranes").read(tx, "north", usize::MAX))
    };
    let entries = (1..=ITEMS).map(|n| json!({"stream": "moves", "key": format!("{n}-0"), "value": n}));
    let outcome = compared(&harbor, Existing::Replaced, entries)
        .unwrap()
        .store(|_| drop(harbor.atomically(add_and_read)));
    assert!(outcome.unwrap_err().to_string().contains("has gone past it meanwhile"));
}
