//! Tables, with many writers on real nodes.

use super::*;
use harbor::{Error, Index, Table};
use serde::{Deserialize, Serialize};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Barrier};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Container {
    block: String,
    departure: u64,
    seal: Option<u32>,
    tonnes: f64,
}

type Yard = Table<u32, Container>;

fn container(n: u32) -> Container {
    Container {
        block: format!("B{}", n % 10),
        departure: n.into(),
        seal: Some(n),
        tonnes: f64::from(n) / 2.0,
    }
}

fn by_block() -> Index {
    Index::new("by block", ["block", "departure"])
}

fn by_seal() -> Index {
    Index::new("by seal", ["seal"]).unique()
}

fn yard() -> Yard {
    Table::new("yard").with_index(by_block()).with_index(by_seal())
}

fn on<T: Send + 'static>(
    node: &Harbor,
    yard: &Yard,
    body: impl Fn(&Yard, &mut Tx) -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    let yard = yard.clone();
    node.atomically(move |tx| body(&yard, tx))
}

fn fill(node: &Harbor, yard: &Yard, rows: u32) {
    assert_eq!(
        on(node, yard, move |yard, tx| yard.extend(tx, (0..rows).map(|n| (n, container(n))))).unwrap(),
        rows as usize
    );
}

/// The index has each row once, where its fields put it. Returns how many rows there are.
fn must_agree<P: Ord + 'static>(node: &Harbor, index: &'static str, place: fn(&Container) -> P) -> usize {
    let (mut rows, found) = on(node, &Table::new("yard"), move |yard, tx| {
        Ok((yard.range(..).rows(tx)?, yard.by(index).rows(tx)?))
    })
    .unwrap();
    rows.sort_by_key(|(_, row)| place(row));
    assert!(rows == found, "{} rows, and {} in the index", rows.len(), found.len());
    rows.len()
}

#[test]
fn a_table_is_read_by_key_by_range_and_by_prefix() {
    let (cluster, yard) = (one_node(), yard().with_index(Index::new("by weight", ["tonnes"]).rising()));
    fill(&cluster.nodes[0], &yard, 1000);
    on(&cluster.nodes[0], &yard, |yard, tx| {
        assert_eq!(yard.get_all(tx, [7, 1000])?, [Some(container(7)), None]);
        assert_eq!(yard.range(997..).rev().keys(tx)?, [999, 998, 997]);
        assert_eq!(yard.by("by block").equal("B7").range(100..=127).keys(tx)?, [107, 117, 127]);
        assert_eq!(yard.by("by block").prefix("B").rev().limit(1).rows(tx)?, [(999, container(999))]);
        assert_eq!(yard.by("by block").after(&990, &container(990)).limit(2).keys(tx)?, [1, 11]);
        assert_eq!(yard.by("by weight").range(3..5).keys(tx)?, [6, 7, 8, 9]);
        assert_eq!(yard.by("by weight").equal(3).count(tx)?, 1);
        // It sees its own writes.
        assert_eq!(yard.remove(tx, &117)?, Some(container(117)));
        assert!(!yard.insert(tx, &8, &Container { block: "B7".into(), departure: 110, ..container(8) })?);
        assert_eq!(yard.by("by block").equal("B7").range(100..=127).keys(tx)?, [107, 8, 127]);

        let slots = Table::<(String, u32), bool>::new("slots");
        slots.extend(
            tx,
            [("a", 1), ("a", 2), ("a\0", 1), ("ab", 1)].map(|(day, n)| ((day.into(), n), true)),
        )?;
        assert_eq!(slots.prefix(&("a".to_owned(),)).count(tx)?, 2);
        Ok(())
    })
    .unwrap();
}

#[test]
fn what_a_table_refuses_is_explained_and_changes_nothing() {
    let (cluster, yard) = (one_node(), yard());
    fill(&cluster.nodes[0], &yard, 10);
    on(&cluster.nodes[0], &yard, |yard, tx| {
        let says = |error: Option<Error>, words| {
            assert!(error.as_ref().is_some_and(|it| it.to_string().contains(words)), "{error:?}")
        };
        says(
            yard.extend(tx, [(20, container(20)), (21, container(3))]).err(),
            "the rows 3 and 21 would have the same value",
        );
        says(
            yard.insert(tx, &20, &Container { block: "B".repeat(5000), ..container(20) }).err(),
            "over 4096 bytes",
        );
        says(Table::<u32, u8>::new("yard").insert(tx, &20, &1).err(), "the row 20 has no field `block`");
        says(Table::<f64, u8>::new("yard").get(tx, &1.0).err(), "cannot hold a float");
        says(yard.by("by ship").keys(tx).err(), r#"no index "by ship", only ["by block", "by seal"]"#);
        says(yard.by("by seal").equal(1).equal(2).keys(tx).err(), "has only 1 field");
        says(yard.by("by block").range("A".."C").equal(2).keys(tx).err(), "then by one `range`");
        says(yard.by("by seal").prefix(1).keys(tx).err(), "a prefix must be");
        says(yard.by("by seal").equal("1").keys(tx).err(), r#"so the query's "1" could match no row"#);
        says(yard.by("by block").range(7..).keys(tx).err(), "its field `block` is a string");
        says(yard.prefix(&"1".to_owned()).keys(tx).err(), "each of its keys is an integer");
        let stricter = yard.clone().with_index(Index::new("by weight", ["tonnes"]).unique());
        says(stricter.insert(tx, &20, &container(20)).err(), "Call `build_indexes`");
        let other = Yard::new("yard").with_index(Index::new("by block", ["block"]));
        says(other.by("by block").keys(tx).err(), "is not as this program declares it");
        says(harbor::Map::<u32, u8>::new("yard").len(tx).err(), "of the kind Table");
        // Rows may swap their values, and any number may have none.
        yard.extend(tx, [(1, container(2)), (2, container(1))])?;
        yard.extend(tx, [4, 5].map(|n| (n, Container { seal: None, ..container(n) })))
    })
    .unwrap();
    assert_eq!(must_agree(&cluster.nodes[0], "by seal", |row| row.seal), 10);
}

#[test]
fn bug_3050_pages_have_each_row_once_though_an_upgrade_changes_its_indexed_value() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        departure: u32,
    }
    let cluster = one_node();
    let index = || Index::new("by departure", ["departure"]);
    let yard =
        Yard::new("yard").with_index(index()).upgrade_from(|old: Old| Ok(container(1000 * old.departure)));
    on(&cluster.nodes[0], &yard, move |yard, tx| {
        Table::new("yard").with_index(index()).extend(tx, (0..30_u32).map(|n| (n, Old { departure: n })))?;
        for reverses in [false, true] {
            let query = || if reverses { yard.by("by departure").rev() } else { yard.by("by departure") };
            let (mut keys, mut page) = (Vec::new(), query().limit(7).rows(tx)?);
            while let Some((key, row)) = page.last().filter(|_| keys.len() < 100) {
                keys.extend(page.iter().map(|it| it.0));
                page = query().limit(7).after(key, row).rows(tx)?;
            }
            assert_eq!(keys, query().keys(tx)?);
        }
        Ok(())
    })
    .unwrap();
}

/// Both have seen the range empty before either writes. Their rows, and their stripes as a rule, differ.
#[test]
fn two_who_find_a_range_empty_cannot_both_fill_it() {
    let cluster = Cluster::start(3, |_, _| {});
    let yard = || Yard::new("yard").with_index(Index::new("by departure", ["departure"]).rising());
    fill(&cluster.nodes[0], &yard(), 5000);
    for round in 0..6 {
        let (slot, have_looked) =
            (10_000 + 10 * u64::from(round), Arc::new([(); 2].map(|()| AtomicBool::new(false))));
        let bookings = [0, 1].map(|who| {
            let (yard, have_looked, id) = (yard(), have_looked.clone(), 5000 + 1000 * who as u32 + round);
            cluster.nodes[who].transaction().run_async(move |tx| {
                let is_free = yard.by("by departure").range(slot..slot + 10).count(tx)? == 0;
                have_looked[who].store(true, Ordering::SeqCst);
                while !have_looked[1 - who].load(Ordering::SeqCst) {
                    tx.sleep(Duration::from_millis(1))?;
                }
                Ok(is_free
                    && yard.insert(tx, &id, &Container { departure: slot + who as u64, ..container(id) })?)
            })
        });
        assert_eq!(
            bookings.map(|booking| booking.wait().unwrap()).iter().filter(|&&booked| booked).count(),
            1
        );
    }
}

#[test]
fn an_index_is_built_and_dropped_while_others_write_and_a_node_fails() {
    let cluster = Cluster::start(5, |_, _| {});
    let node = &cluster.nodes[2];
    fill(node, &Table::new("yard"), 4000);
    let (is_over, have_begun) = (AtomicBool::new(false), Barrier::new(7));
    std::thread::scope(|scope| {
        let _stop = scopeguard::guard((), |()| is_over.store(true, Ordering::Relaxed));
        for writer in 0..6 {
            let (node, is_over, have_begun) = (&cluster.nodes[2 + writer % 3], &is_over, &have_begun);
            scope.spawn(move || {
                // It knows of no index.
                let (yard, mut rng) = (Yard::new("yard"), fastrand::Rng::with_seed(writer as u64));
                have_begun.wait();
                while !is_over.load(Ordering::Relaxed) {
                    let (key, like, removes) = (rng.u32(..5000), rng.u32(..), rng.u8(..4) == 0);
                    let row = Container { seal: Some(key), ..container(like) };
                    let written = on(node, &yard, move |yard, tx| {
                        if removes {
                            yard.remove(tx, &key).map(drop)
                        } else {
                            yard.insert(tx, &key, &row).map(drop)
                        }
                    });
                    assert!(
                        written.as_ref().err().is_none_or(|it| it.is_transient() || it.is_unknown()),
                        "{written:?}"
                    );
                }
            });
        }
        have_begun.wait();
        scope.spawn(|| cluster.nodes[0].halt());
        eventually(|| node.build_indexes(&yard()).is_ok());
        must_agree(node, "by block", |row| (row.block.clone(), row.departure));
        node.drop_index(&yard(), "by block").unwrap();
        assert_eq!(on(node, &yard(), |yard, tx| yard.indexes(tx)).unwrap(), [by_seal()]);
        node.build_indexes(&yard()).unwrap();
    });
    must_agree(node, "by block", |row| (row.block.clone(), row.departure));
    must_agree(node, "by seal", |row| row.seal);
}

#[test]
fn an_index_that_the_rows_do_not_fit_is_not_left_behind() {
    let (cluster, bare) = (one_node(), Yard::new("yard"));
    let node = &cluster.nodes[0];
    fill(node, &bare, 2500);
    on(node, &bare, |yard, tx| yard.insert(tx, &2500, &container(17))).unwrap();
    assert!(
        matches!(node.build_indexes(&yard()), Err(Error::Duplicate { rows, .. }) if rows == "17 and 2500")
    );
    let misspelt = node.build_indexes(&bare.clone().with_index(Index::new("by ship", ["shipp"])));
    assert!(misspelt.unwrap_err().to_string().contains("has no field `shipp`"));
    assert_eq!(on(node, &bare, |yard, tx| yard.indexes(tx)).unwrap(), [by_block()]);
    on(node, &bare, |yard, tx| yard.insert(tx, &2500, &container(2500))).unwrap();
    node.build_indexes(&yard()).unwrap();
    assert_eq!(must_agree(node, "by seal", |row| row.seal), 2501);
}

/// With splits in the writers' own transactions, or in one stripe, each insert lost about one run.
#[test]
fn many_writers_of_a_table_are_seldom_run_again() {
    let cluster = Cluster::start(3, |_, _| {});
    let yard = Yard::new("yard")
        .with_rising_keys()
        .with_index(by_block())
        .with_index(Index::new("by departure", ["departure"]).rising());
    fill(&cluster.nodes[0], &yard, 20_000);
    let mut retries = 0;
    for first in (20_000..26_000).step_by(60) {
        let pending = Vec::from_iter((first..first + 60).map(|n| {
            let yard = yard.clone();
            cluster.nodes[n as usize % 3]
                .transaction()
                .run_async(move |tx| yard.insert(tx, &n, &container(n)))
        }));
        for (result, trace) in pending.into_iter().map(|it| it.wait_traced()) {
            assert!(result.unwrap());
            retries += usize::from(trace.retries);
        }
    }
    assert!(retries < 900, "{retries} retries of 6,000 inserts");
    assert_eq!(must_agree(&cluster.nodes[1], "by departure", |row| row.departure), 26_000);
}

#[test]
fn a_table_comes_back_from_a_backup_and_from_a_salvage() {
    let (old, yard) = (one_node(), yard());
    fill(&old.nodes[0], &yard, 3000);
    let (saved, salvaged) = (old.dir.path().join("saved"), old.dir.path().join("salvaged"));
    old.nodes[0].admin().save_backup(&saved).unwrap();
    old.nodes[0].shutdown().unwrap();
    let salvage = harbor::salvage(&old.config, [&old.config.nodes[0].data_dir]).unwrap();
    salvage.save(&salvaged, false).unwrap();
    for file in [saved, salvaged] {
        let new = one_node();
        assert_eq!(new.nodes[0].admin().restore_backup(&file, false).unwrap().keys, 1);
        // The handle's hints are of the old cluster.
        assert!(on(&new.nodes[0], &yard, |yard, tx| yard.insert(tx, &3000, &container(3000))).unwrap());
        assert_eq!(must_agree(&new.nodes[0], "by seal", |row| row.seal), 3001);
    }
}

#[test]
fn a_full_cluster_refuses_rows_until_some_are_removed_or_the_table_is_cleared() {
    let (cluster, yard) = (Cluster::start(1, |config, _| config.settings.memory_limit_mb = Some(2)), yard());
    let node = &cluster.nodes[0];
    let add = |first: u32| {
        on(node, &yard, move |yard, tx| yard.extend(tx, (first..first + 200).map(|n| (n, container(n)))))
    };
    let fill_up = || {
        (0..100_000)
            .step_by(200)
            .find(|&first| matches!(add(first), Err(Error::Failed(harbor::Failure::OutOfMemory))))
    };
    let rows = fill_up().expect("rows count against the limit");
    assert_eq!(on(node, &yard, |yard, tx| yard.remove(tx, &7)).unwrap(), Some(container(7)));
    node.drop_index(&yard, "by block").unwrap();
    on(node, &yard, |yard, tx| yard.clear(tx)).unwrap();
    assert_eq!(on(node, &yard, |yard, tx| yard.indexes(tx)).unwrap(), [by_seal()]);
    // Only if the collector reaches the rows do as many fit again.
    (0..rows).step_by(200).for_each(|first| eventually(|| add(first).is_ok()));
}

#[test]
fn a_query_of_more_rows_than_a_turn_holds_sees_one_state_beside_writers() {
    const ROWS: u32 = harbor::MAX_PARTS as u32 + 20_000;
    let (cluster, yard) = (Cluster::start(3, |_, _| {}), Yard::new("yard").with_index(by_block()));
    for first in (0..ROWS).step_by(10_000) {
        let rows = move || (first..first + 10_000).map(|n| (n, Container { tonnes: 1.0, ..container(n) }));
        on(&cluster.nodes[0], &yard, move |yard, tx| yard.extend(tx, rows())).unwrap();
    }
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(std::sync::atomic::Ordering::Relaxed) {
                let moves = [(fastrand::u32(..ROWS), 1.0), (fastrand::u32(..ROWS), -1.0)];
                let shift = move |yard: &Yard, tx: &mut Tx| {
                    moves.into_iter().try_for_each(|(key, more)| {
                        let row = yard.get_for_update(tx, &key)?.unwrap();
                        let (tonnes, departure) = (row.tonnes + more, row.departure + 5000);
                        yard.insert(tx, &key, &Container { tonnes, departure, ..row }).map(drop)
                    })
                };
                on(&cluster.nodes[1], &yard, shift).unwrap();
            }
        });
        let found = on(&cluster.nodes[2], &yard, |yard, tx| yard.by("by block").rows(tx));
        is_over.store(true, std::sync::atomic::Ordering::Relaxed);
        let found = found.unwrap();
        assert!(found.is_sorted_by_key(|(_, row)| (&row.block, row.departure)));
        assert_eq!(
            (found.len(), found.iter().map(|(_, row)| row.tonnes).sum()),
            (ROWS as usize, f64::from(ROWS))
        );
    });
}

#[test]
fn a_load_leaves_the_indexes_right_whatever_happens_in_its_midst() {
    let cluster = one_node();
    let (node, yard) = (&cluster.nodes[0], yard());
    let changed = || Container { block: "A".into(), ..container(7) };
    let meddlers: [(&dyn Fn(), usize); 4] = [
        (&|| {}, 21_000),
        (&|| _ = on(node, &yard, move |yard, tx| yard.insert(tx, &7, &changed())).unwrap(), 21_000),
        (&|| _ = on(node, &yard, |yard, tx| yard.remove(tx, &7)).unwrap(), 20_999),
        (&|| node.build_indexes(&yard).unwrap(), 21_000),
    ];
    for (meddle, left) in meddlers {
        on(node, &yard, |yard, tx| yard.clear(tx)).unwrap();
        let rows = (0..21_000).map(|n| (n, container(n))).inspect(|&(n, _)| {
            if n == 20_500 {
                on(node, &yard, |yard, tx| yard.get(tx, &7)?.map_or_else(|| tx.retry(), Ok)).unwrap();
                let by_block = on(node, &yard, |yard, tx| yard.by("by block").count(tx));
                assert!(by_block.is_err_and(|error| error.to_string().contains("is not built yet")));
                meddle();
            }
        });
        assert_eq!(node.load(&yard, rows).unwrap(), 21_000);
        assert_eq!(must_agree(node, "by block", |row| (row.block.clone(), row.departure)), left);
    }
    on(node, &yard, |yard, tx| yard.clear(tx)).unwrap();
    let twice = (0..25_000).map(|n| (n, container(n % 24_000)));
    assert!(matches!(node.load(&yard, twice), Err(Error::Duplicate { .. })));
    assert_eq!(must_agree(node, "by block", |row| (row.block.clone(), row.departure)), 20_000);
}

/// It has 5,000 rows, and its handle knows all its leaves.
fn known_yard(node: &Harbor) -> Yard {
    let yard = Yard::new("yard").with_index(by_block());
    fill(node, &yard, 5000);
    yard
}

fn shift(yard: &Yard, tx: &mut Tx, key: u32, block: &str) -> Result<()> {
    let row = yard.get_for_update(tx, &key)?.expect("it was filled");
    yard.insert(tx, &key, &Container { block: block.into(), ..row }).map(drop)
}

#[test]
fn the_leaves_of_a_changed_row_come_with_the_next_trip() {
    let cluster = Cluster::start(3, |_, _| {});
    let yard = known_yard(&cluster.nodes[0]);
    let trips = || cluster.nodes[1].internal().counters().times(harbor_core::Rare::BodyAsksForMoreObjects);
    let counts = (0..20).map(|round| {
        let before = trips();
        on(&cluster.nodes[1], &yard, move |yard, tx| {
            (0..3).try_for_each(|nth| shift(yard, tx, 200 * round + 61 * nth, &format!("B{}", 7 + nth)))?;
            tx.set_raw(format!("order {round}"), "go")
        })
        .unwrap();
        trips() - before
    });
    // One for each row, and one for the order. The node's own bodies count too, so some rounds have more.
    let mut counts = Vec::from_iter(counts);
    counts.sort_unstable();
    assert_eq!(counts[counts.len() / 2], 4, "{counts:?}");
    assert_eq!(must_agree(&cluster.nodes[2], "by block", |row| (row.block.clone(), row.departure)), 5000);
}

#[test]
fn a_body_sees_the_entries_that_it_has_put_off_and_takes_them_back_with_its_rows() {
    let cluster = one_node();
    let (node, yard) = (&cluster.nodes[0], known_yard(&cluster.nodes[0]));
    let mut rng = fastrand::Rng::with_seed(1);
    for seed in std::iter::repeat_with(|| rng.u64(..)).take(200) {
        on(node, &yard, move |yard, tx| {
            let (mut rng, mut savepoint) = (fastrand::Rng::with_seed(seed), None);
            let keys = [(); 3].map(|()| rng.u32(..5000));
            for _ in 0..rng.u8(1..20) {
                let (key, block) = (keys[rng.usize(..3)], format!("B{}", rng.u8(..10)));
                match (rng.u8(..8), yard.get(tx, &key)?) {
                    (0, _) => savepoint = Some(tx.savepoint()),
                    (1, _) => savepoint.take().into_iter().for_each(|it| tx.rollback_to(it)),
                    (2, row) => {
                        let found = yard.by("by block").equal(&block).equal(key).keys(tx)?;
                        assert_eq!(found, Vec::from_iter(row.filter(|it| it.block == block).map(|_| key)));
                    }
                    (3, row) => assert_eq!(yard.range(key..=key).count(tx)?, usize::from(row.is_some())),
                    (4, Some(_)) => _ = yard.remove(tx, &key)?,
                    (_, Some(_)) => shift(yard, tx, key, &block)?,
                    (_, None) => _ = yard.insert(tx, &key, &container(key))?,
                }
            }
            Ok(())
        })
        .unwrap();
    }
    must_agree(node, "by block", |row| (row.block.clone(), row.departure));
}

/// Eight writers on three nodes each run `body` 60 times, with a number that no other run has.
fn crowd(cluster: &Cluster, body: impl Fn(&mut Tx, u32) -> Result<()> + Clone + Send + Sync + 'static) {
    std::thread::scope(|scope| {
        for writer in 0..8 {
            let (node, body) = (&cluster.nodes[writer as usize % 3], body.clone());
            scope.spawn(move || {
                for number in 60 * writer..60 * (writer + 1) {
                    let body = body.clone();
                    node.atomically(move |tx| body(tx, number)).unwrap();
                }
            });
        }
    });
}

#[test]
fn bug_2500_writers_that_put_entries_off_lose_none_of_the_others() {
    let (cluster, yard) = (Cluster::start(3, |_, _| {}), Yard::new("yard"));
    let node = &cluster.nodes[0];
    on(node, &yard, |yard, tx| yard.extend(tx, (0..2000).map(|n| (1000 * n, container(n))))).unwrap();
    let shared = yard.clone();
    crowd(&cluster, move |tx, number| {
        [1 + number, 1_900_001 + number].into_iter().try_for_each(|key| {
            assert_eq!(shared.get_for_update(tx, &key)?, None);
            shared.insert(tx, &key, &container(key)).map(drop)
        })
    });
    assert_eq!(on(node, &yard, |yard, tx| yard.range(..).count(tx)).unwrap(), 2000 + 2 * 480);
}

#[test]
fn bug_4100_remove_all_takes_every_entry_from_a_leaf_whose_split_was_put_off() {
    let (cluster, yard) = (Cluster::start(1, |_, _| {}), Yard::new("yard"));
    let (node, yard) = (&cluster.nodes[0], yard.with_index(Index::new("by seal", ["seal"]).unique()));
    for (first, later) in [(300, 100), (1000, 300), (150, 200)] {
        on(node, &yard, move |yard, tx| yard.extend(tx, (0..first).map(|n| (n, container(n))))).unwrap();
        let removed = on(node, &yard, move |yard, tx| {
            (first..first + later).try_for_each(|n| yard.insert(tx, &n, &container(n)).map(drop))?;
            let keys = yard.range(..).keys(tx)?;
            yard.remove_all(tx, keys)
        });
        assert_eq!(removed.unwrap(), (first + later) as usize);
        let left = on(node, &yard, |yard, tx| Ok([yard.range(..).keys(tx)?, yard.by("by seal").keys(tx)?]));
        assert_eq!(left.unwrap(), [[0u32; 0]; 2]);
    }
}
