//! Backups that follow the feed, and restores to a moment.

use crate::{Cluster, add, eventually, one_node, read};
use harbor::backup::{Archive, Excerpt, Following, FollowingNews, Reader, RestoreMode, RestorePoint};
use harbor::feed::Position;
use harbor::{Entry, Harbor, Index, Map, Queue, Result, Table, Tx};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

#[derive(serde::Serialize, serde::Deserialize, Debug, PartialEq)]
struct Container {
    block: u32,
}

fn yard() -> Table<u32, Container> {
    Table::new("yard:table").with_index(Index::new("by block", ["block"]))
}

/// Until the archive has the present state, and a full backup since its last gap. Returns how many gaps it has met.
fn catch_up(node: &Harbor, dir: &Path) -> usize {
    let (goal, mut gaps, mut has_come) = (node.feed_position().unwrap(), 0, false);
    let mut lacks_full = files(dir, "backup").is_empty();
    let tell = |progress| {
        match progress {
            FollowingNews::Gap(_) => (gaps, lacks_full) = (gaps + 1, true),
            FollowingNews::Saved(..) => lacks_full = false,
            FollowingNews::Followed(position) => has_come = position >= goal,
            _ => {}
        }
        lacks_full || !has_come
    };
    node.admin().follow_backup(dir, Following::default(), tell).map(|()| gaps).unwrap()
}

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(all.filter(|path| path.extension().is_some_and(|it| it == extension)));
    files.retain(|path| path.file_stem().is_some_and(|stem| stem != "next"));
    files.sort();
    files
}

fn sorted(pages: impl Iterator<Item = Result<Vec<Entry>>>) -> Vec<Entry> {
    let mut entries = Vec::from_iter(pages.flat_map(Result::unwrap));
    entries.sort_by(|a, b| (a.hidden, &a.key).cmp(&(b.hidden, &b.key)));
    entries
}

fn state_at(dir: &Path, position: Position) -> Result<Vec<Entry>> {
    let file = dir.with_extension("state");
    Archive::open(dir)?.save_state(RestorePoint::Position(position), &file)?;
    Ok(sorted(Reader::open(file)?))
}

fn edit(tx: &mut Tx, seed: u64) -> Result<()> {
    let (mut rng, map) = (fastrand::Rng::with_seed(seed), Map::<u32, String>::new("yard:map"));
    let queue = Queue::<u64>::new("yard:queue");
    for _ in 0..rng.usize(1..60) {
        match rng.u32(..1000) {
            0 => map.clear(tx)?,
            1..250 => _ = map.insert(tx, &rng.u32(..500), &"x".repeat(rng.usize(..90)))?,
            250..300 => _ = map.pop_first(tx)?,
            300..550 => queue.push_back(tx, &seed)?,
            550..650 => _ = queue.pop_front(tx)?,
            650..800 => _ = yard().insert(tx, &rng.u32(..300), &Container { block: rng.u32(..9) })?,
            800..900 => tx.set_raw(format!("note:{}", rng.u8(..20)), vec![rng.u8(..2); rng.usize(..200)])?,
            _ => _ = add(tx, &format!("count:{}", rng.u8(..20)), 1)?,
        }
    }
    Ok(())
}

#[test]
fn each_state_in_an_archive_is_just_what_a_backup_of_that_moment_holds() {
    let cluster = Cluster::start(3, |config, _| config.settings.cell_size = Some(1));
    let (nodes, dir) = (&cluster.nodes, &cluster.dir.path().join("archive"));
    (0..20).for_each(|seed| nodes[0].atomically(move |tx| edit(tx, seed)).unwrap());
    catch_up(&nodes[0], dir);
    let (is_over, mut states) = (&AtomicBool::new(false), Vec::new());
    std::thread::scope(|threads| {
        for (node, first) in nodes.iter().zip([1 << 20, 2 << 20, 3 << 20]) {
            threads.spawn(move || {
                for seed in (first..).take_while(|_| !is_over.load(SeqCst)) {
                    node.transaction().token(seed.to_string()).run(move |tx| edit(tx, seed)).unwrap();
                }
            });
        }
        let _end = scopeguard::guard((), |()| is_over.store(true, SeqCst));
        while states.len() < 9 {
            let mut snapshot = nodes[1].admin().backup();
            let state = snapshot.position().and_then(|at| Ok((at, snapshot.collect::<Result<Vec<_>>>()?)));
            states.extend(state.map(|(at, pages)| (at, sorted(pages.into_iter().map(Ok)))));
            assert_eq!(catch_up(&nodes[states.len() % 3], dir), 0);
        }
    });
    assert!(states[0].1 != states[8].1 && files(dir, "backup").len() == 1);
    for (position, state) in states {
        assert!(state_at(dir, position).unwrap() == state, "it differs at {position}");
    }
}

#[test]
fn a_change_to_a_large_collection_takes_far_less_room_than_its_leaf() {
    let cluster = one_node();
    let (node, dir) = (&cluster.nodes[0], &cluster.dir.path().join("archive"));
    let push = |tx: &mut Tx, n| Queue::<u64>::new("ships").push_back(tx, &n);
    node.atomically(move |tx| (0..5000).try_for_each(|n| push(tx, n))).unwrap();
    catch_up(node, dir);
    (0..100).for_each(|n| node.atomically(move |tx| push(tx, n)).unwrap());
    catch_up(node, dir);
    let bytes = files(dir, "changes")[0].metadata().unwrap().len();
    assert!(bytes < 100 * 250, "100 pushes take {bytes} bytes");
}

#[test]
fn a_bad_job_is_undone_for_one_prefix_and_all_other_keys_keep_their_later_values() {
    let cluster = one_node();
    let (node, dir) = (&cluster.nodes[0], &cluster.dir.path().join("archive"));
    catch_up(node, dir);
    let fill = |tx: &mut Tx| yard().extend(tx, (0..900).map(|n| (n, Container { block: n % 9 })));
    node.atomically(move |tx| fill(tx).and(add(tx, "yard:moves", 5)).and(add(tx, "gate", 1))).unwrap();
    let good = node.feed_position().unwrap();
    let spoil = |tx: &mut Tx| {
        yard().remove_all(tx, 100..900).and(add(tx, "yard:moves", 90)).and(add(tx, "yard:x", 1))
    };
    node.atomically(spoil).unwrap();
    let pay = || node.transaction().token("invoice").run(|tx| add(tx, "gate", 1)).unwrap();
    pay();
    catch_up(node, dir);

    let at = |position| {
        Excerpt::of_archive(&Archive::open(dir).unwrap(), RestorePoint::Position(position)).unwrap()
    };
    let yard_then = at(good).only("yard:").unwrap();
    assert!(node.admin().restore_excerpt(&yard_then, RestoreMode::IntoEmpty).is_err());
    let before_restore = node.feed_position().unwrap();
    // It takes the place of no restore of other keys.
    node.admin().restore(7).begin().unwrap();
    let in_the_midst = node.feed_position().unwrap();
    assert!(node.admin().restore_excerpt(&yard_then, RestoreMode::Exact).is_err());
    node.admin().abort_restore().unwrap();
    assert_eq!(node.admin().restore_excerpt(&yard_then, RestoreMode::Exact).unwrap().contents.keys, 2);
    let in_block = || node.atomically(|tx| yard().by("by block").equal(3).keys(tx)).unwrap().len();
    let seen = || (in_block(), read(node, "yard:moves"), read(node, "yard:x"), read(node, "gate"));
    assert_eq!((pay(), seen()), (2, (100, Some(5), None, Some(2))));

    // The archive goes on through a restore, so that can be undone too.
    assert_eq!(catch_up(node, dir), 0);
    assert!(state_at(dir, in_the_midst).unwrap() == state_at(dir, before_restore).unwrap());
    node.admin().restore_excerpt(&at(before_restore), RestoreMode::Exact).unwrap();
    assert_eq!((pay(), seen()), (2, (11, Some(95), Some(1), Some(2))));
}

#[test]
fn a_moment_in_the_midst_of_an_exact_restore_has_all_the_keys_from_before() {
    let cluster = one_node();
    let (node, dir) = (&cluster.nodes[0], &cluster.dir.path().join("archive"));
    node.atomically(|tx| add(tx, "gate", 1)).unwrap();
    catch_up(node, dir);
    node.admin().restore(7).begin_as(RestoreMode::Exact).unwrap();
    let cleared = node.feed_position().unwrap();
    catch_up(node, dir);
    assert!(state_at(dir, cleared).unwrap().iter().any(|entry| entry.key == b"gate"));
}

#[test]
fn after_a_gap_it_takes_a_full_backup_and_refuses_the_moments_that_it_lacks() {
    let cluster = one_node();
    let (node, dir) = (&cluster.nodes[0], &cluster.dir.path().join("archive"));
    let count = || node.atomically(|tx| add(tx, "gate", 1)).and_then(|_| node.feed_position()).unwrap();
    let problem = |position| state_at(dir, position).unwrap_err().to_string();
    let too_early = count();
    count();
    catch_up(node, dir);
    let kept = count();
    catch_up(node, dir);
    node.admin().stop_following().unwrap();
    let lost = count();
    assert_eq!(catch_up(node, dir), 1);
    let later = count();
    catch_up(node, dir);
    let gate = |position| state_at(dir, position).unwrap()[0].decode::<i64>().unwrap();
    assert_eq!((gate(kept), gate(later)), (3, 5));
    assert!(problem(too_early).contains("its oldest state is"));
    assert!(problem(lost).contains("and then none until"));
    assert!(problem(count()).contains("it has the states up to"));
    assert_eq!(Archive::open(dir).unwrap().verify().unwrap().len(), 2);

    let other = one_node();
    let refusal = other.nodes[0].admin().follow_backup(dir, Following::default(), |_| true).unwrap_err();
    assert!(
        refusal.to_string().contains("another cluster")
            && !other.nodes[0].admin().feed_policy().unwrap().keeps_patches
    );
}

#[test]
fn old_files_go_only_when_no_kept_state_needs_them_and_a_missing_one_is_named() {
    let cluster = one_node();
    let (node, dir) = (&cluster.nodes[0], &cluster.dir.path().join("archive"));
    catch_up(node, dir);
    // It fills a file, with values that share nothing.
    let fill = |byte: u8| {
        (0..70)
            .for_each(|n| node.atomically(move |tx| tx.set_raw("chart", vec![byte ^ n; 1_000_000])).unwrap())
    };
    fill(0);
    catch_up(node, dir);
    let [first, last] = &files(dir, "changes")[..] else { panic!("it has not begun a second file") };
    let aside = dir.with_extension("aside");
    fs::rename(last, &aside).unwrap();
    assert!(Archive::open(dir).unwrap().verify().unwrap_err().to_string().contains("is missing"));
    fs::rename(&aside, last).unwrap();

    let mut how = Following::default();
    (how.full_every, how.keep) = (Duration::ZERO, 2.try_into().ok());
    let (saved, is_over) = (&Mutex::new(0), &AtomicBool::new(false));
    std::thread::scope(|threads| {
        let tell = |progress| {
            *saved.lock().unwrap() += usize::from(matches!(progress, FollowingNews::Saved(..)));
            !is_over.load(SeqCst)
        };
        threads.spawn(move || node.admin().follow_backup(dir, how, tell).unwrap());
        let _end = scopeguard::guard((), |()| is_over.store(true, SeqCst));
        eventually(|| *saved.lock().unwrap() >= 2);
        let refusal = node.admin().follow_backup(dir, how, |_| true).unwrap_err();
        assert!(refusal.to_string().contains("another backup is writing it"));
    });
    assert!(!first.exists() && files(dir, "backup").len() == 2);
    Archive::open(dir).unwrap().verify().unwrap();
}
