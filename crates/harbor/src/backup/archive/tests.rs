use super::followed::{Followed, PatchPage};
use super::patched::{Patched, patches};
use super::*;
use crate::backup::save::encode;
use crate::backup::{Excerpt, RestoreMode};
use crate::encoding::keys::Hasher;
use crate::{Harbor, Object, Tx};
use harbor_core::ObjectId;
use harbor_core::feed::{FeedPage, FeedRefusal};
use std::fs;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::time::Duration;

const HOUR: i64 = 3_600_000;

struct Site {
    node: Harbor,
    dir: tempfile::TempDir,
    /// Whether the next page is refused, as if the feed had dropped it.
    has_dropped: AtomicBool,
    /// Whether that happens as each full backup ends.
    is_in_a_burst: bool,
    /// It is added to the dates of the commits that are fetched.
    skew: AtomicI64,
}

impl Followed for Site {
    fn keep_patches(&self) -> Result<()> {
        self.node.keep_patches()
    }

    fn page(&self, after: Option<Position>) -> Result<PatchPage> {
        let mut page = Followed::page(&self.node, after)?;
        if after.is_some() && self.has_dropped.swap(false, SeqCst) {
            page.page = FeedPage::Refused(FeedRefusal::TooOld);
        }
        if let FeedPage::Commits { commits, .. } = &mut page.page {
            commits.iter_mut().for_each(|commit| commit.date += self.skew.load(SeqCst));
        }
        Ok(page)
    }

    fn download(&self, first: ObjectId, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.node.download(first, sink).map(|()| _ = self.has_dropped.fetch_or(self.is_in_a_burst, SeqCst))
    }

    fn swap_lease(&self, old: Option<u64>, new: Option<u64>) -> Result<()> {
        self.node.swap_lease(old, new)
    }
}

impl Site {
    fn new() -> Site {
        Site::in_dir(tempfile::tempdir().unwrap())
    }

    fn in_dir(dir: tempfile::TempDir) -> Site {
        let node = Harbor::open(dir.path().join("node")).unwrap();
        Site { node, dir, has_dropped: false.into(), is_in_a_burst: false, skew: 0.into() }
    }

    fn archive(&self) -> PathBuf {
        self.dir.path().join("archive")
    }

    /// Until it has the present, and has taken so many full backups.
    fn follow(&self, how: Following, mut fulls: usize) -> Result<()> {
        let (goal, mut has_come) = (self.node.feed_position()?, false);
        follower::follow(self, &self.archive(), how, |news| {
            fulls = fulls.saturating_sub(matches!(news, FollowingNews::Saved(..)).into());
            has_come |= matches!(news, FollowingNews::Followed(at) if at >= goal);
            fulls > 0 || !has_come
        })
    }

    /// Returns the new count, and the names of that state.
    fn count(&self) -> (u32, [RestorePoint; 2]) {
        let count = self.node.atomically(|tx| add(tx, "gate")).unwrap();
        let (position, time) = (self.node.feed_position().unwrap(), crate::encoding::envelope::unix_millis());
        while crate::encoding::envelope::unix_millis() == time {}
        (count, [RestorePoint::Position(position), RestorePoint::UnixMillis(time)])
    }

    /// As [`Site::count`], by a clock that is so far ahead. The archive then has it.
    fn count_skewed(&self, skew: i64) -> (u32, [RestorePoint; 2]) {
        self.skew.store(skew, SeqCst);
        let counted = self.count();
        self.follow(Following::default(), 0).map(|()| counted).unwrap()
    }

    fn count_at(&self, point: RestorePoint) -> Result<u32> {
        let state = Excerpt::of_archive(&Archive::open(self.archive())?, point)?;
        let mut entries = Reader::open(state.path())?.flat_map(Result::unwrap);
        entries.find(|entry| entry.key == b"gate").map_or(Ok(0), |entry| entry.decode())
    }

    fn verify(&self) -> Result<usize> {
        Archive::open(self.archive())?.verify().map(|spans| spans.len())
    }

    fn files(&self, extension: &str) -> Vec<PathBuf> {
        let archive = Archive::open(self.archive()).unwrap();
        let names = if extension == FULL { &archive.fulls } else { &archive.changes };
        names.iter().map(|&name| archive.path(name, extension)).collect()
    }

    /// Three runs, of which the first and the last have two full backups. Returns every state that it should give.
    fn with_history() -> (Site, Vec<(u32, RestorePoint)>) {
        let (site, mut states) = (Site::new(), Vec::new());
        let at_once = Following { full_every: Duration::ZERO, keep: None };
        for has_gap in [true, false, true, true, false] {
            site.has_dropped.store(has_gap && !states.is_empty(), SeqCst);
            site.follow(if has_gap { Following::default() } else { at_once }, 1).unwrap();
            for _ in 0..2 {
                let (count, points) = site.count();
                states.extend(points.map(|point| (count, point)));
                site.follow(Following::default(), 0).unwrap();
            }
            site.count();
            site.follow(Following::default(), 0).unwrap();
        }
        states.push((15, RestorePoint::Latest));
        (site, states)
    }

    /// Returns those that are refused.
    fn expect_right_or_refused(&self, states: &[(u32, RestorePoint)], case: &Path) -> Vec<u32> {
        let is_refused = |&&(count, point): &&(u32, RestorePoint)| {
            self.count_at(point).inspect(|&found| assert_eq!(found, count, "{point:?}, {case:?}")).is_err()
        };
        states.iter().filter(is_refused).map(|&(count, _)| count).collect()
    }
}

fn add(tx: &mut Tx, key: &str) -> Result<u32> {
    let object = Object::<u32>::new(key);
    let sum = tx.get_for_update(&object)?.unwrap_or(0) + 1;
    tx.set(&object, &sum).map(|()| sum)
}

#[test]
fn bug_3014_with_any_file_lost_damaged_or_misdated_each_state_is_right_or_refused() {
    let (site, states) = Site::with_history();
    assert_eq!((site.expect_right_or_refused(&states, Path::new("")), site.verify().unwrap()), (vec![], 3));
    let (fulls, changes) = (site.files(FULL), site.files(CHANGES));
    for file in fulls.iter().chain(&changes) {
        let whole = fs::read(file).unwrap();
        fs::remove_file(file).unwrap();
        site.expect_right_or_refused(&states, file);
        // Only the second run has no other.
        if changes.contains(file) || *file == fulls[2] {
            assert!(site.verify().unwrap_err().to_string().contains("is missing"), "{file:?}");
        }
        for place in [30, whole.len() / 2, whole.len() - 1] {
            fs::write(file, [&whole[..place], &[!whole[place]], &whole[place + 1..]].concat()).unwrap();
            let refused = site.expect_right_or_refused(&states, file);
            assert!(site.verify().is_err(), "{file:?}");
            assert!(
                *file != changes[0] || refused.iter().all(|&count| count < 4),
                "it has spoiled {refused:?}"
            );
        }
        fs::write(file, whole).unwrap();
    }
    // As one hub of several may date it. The first of a run has nothing else to say when that begins.
    for (file, skew) in [(&fulls[1], -HOUR), (&fulls[4], -HOUR), (&fulls[1], HOUR), (&fulls[2], HOUR)] {
        let (whole, taken, mut misdated) = (fs::read(file).unwrap(), milestone_of(file).unwrap(), Vec::new());
        let taken = taken.map(|it| Milestone { unix_millis: it.unix_millis + skew, ..it });
        let sink = |bytes| {
            misdated.extend(bytes);
            Ok(())
        };
        encode(taken, Reader::open(file).unwrap(), sink).unwrap();
        fs::write(file, misdated).unwrap();
        assert_eq!(site.expect_right_or_refused(&states, file), [0; 0]);
        fs::write(file, whole).unwrap();
    }
}

#[test]
fn bug_3167_a_copy_of_the_files_that_were_listed_before_the_next_was_begun_restores() {
    let site = Site::new();
    site.follow(Following::default(), 1).unwrap();
    let (count, _) = site.count();
    site.follow(Following::default(), 0).unwrap();
    let names = || Vec::from_iter(fs::read_dir(site.archive()).unwrap().map(|it| it.unwrap().path()));
    let listed = names();
    site.follow(Following { full_every: Duration::ZERO, keep: None }, 1).unwrap();
    assert_eq!(site.files(CHANGES).len(), 2);
    names().iter().filter(|name| !listed.contains(name)).try_for_each(fs::remove_file).unwrap();
    assert_eq!((site.count_at(RestorePoint::Latest).unwrap(), site.verify().unwrap()), (count, 1));
}

#[test]
fn bug_3015_a_burst_of_gaps_keeps_its_full_backups_and_deletes_no_older_state() {
    let (mut site, how) = (Site::new(), Following { keep: 1.try_into().ok(), ..Following::default() });
    site.follow(how, 1).unwrap();
    let (count, [_, before]) = site.count();
    site.count();
    site.follow(how, 0).unwrap();
    (site.is_in_a_burst, site.has_dropped) = (true, true.into());
    site.follow(how, 3).unwrap();
    assert_eq!(site.count_at(before).unwrap(), count);
    assert!(site.verify().unwrap() >= 3);
}

/// `between` is given the node's directory, and the place for a copy.
fn restart(site: Site, between: fn(&Path, &Path)) -> Site {
    site.node.shutdown().unwrap();
    drop(site.node);
    between(&site.dir.path().join("node"), &site.dir.path().join("copy"));
    Site::in_dir(site.dir)
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn bug_3064_no_reader_and_no_archive_goes_on_in_another_history() {
    let site = Site::new();
    site.node.admin().watch("gate").and(site.follow(Following::default(), 1)).unwrap();
    let shared = site.node.feed_position().unwrap();
    let site = restart(site, copy);
    site.count();
    let abandoned = site.node.changes("gate", shared).next().unwrap().unwrap().position;
    site.follow(Following::default(), 0).unwrap();
    let end = site.node.feed_position().unwrap();

    let site = restart(site, |node, earlier| copy(earlier, node));
    while site.node.feed_position().unwrap() <= end {
        site.count();
    }
    assert!(matches!(site.node.changes("gate", abandoned).next(), Some(Err(Error::FeedGap(_)))));
    let first = site.node.changes("gate", shared).next().unwrap().unwrap().position;
    assert!(site.follow(Following::default(), 0).unwrap_err().to_string().contains("put back"));
    assert_eq!(site.count_at(RestorePoint::Latest).unwrap(), 1);
    assert!(site.count_at(RestorePoint::Position(first)).is_err());
}

#[test]
fn bug_3062_after_each_step_of_an_exact_restore_every_token_tells_the_truth() {
    let pay =
        |node: &Harbor, token: &'static str| node.transaction().token(token).run(move |tx| add(tx, token));
    let site = Site::new();
    pay(&site.node, "saved").and_then(|_| site.follow(Following::default(), 1)).unwrap();
    pay(&site.node, "later").unwrap();
    let full = &site.files(FULL)[0];
    site.node.admin().restore_backup_as(full, RestoreMode::Exact).unwrap();
    site.follow(Following::default(), 0).unwrap();

    // The patches give all that was stored after each commit, and so what an abort would have served.
    let archive = Archive::open(site.archive()).unwrap();
    let start = archive.milestone(*archive.fulls.first().unwrap()).unwrap();
    let (path, head) = &archive.chain(start).unwrap().files[0];
    let mut commits = Vec::from_iter(changes::pages(path, head).unwrap().flat_map(|it| it.unwrap().commits));
    commits.retain(|commit| commit.position > start.position);
    assert!(commits.len() > 8);
    let open = || Reader::open(full);
    for done in (1..=commits.len()).map(|count| &commits[..count]) {
        let stored = Patched::new(Hasher::with_keys(head.id_keys), &open, &|take| {
            done.iter().try_for_each(|commit| patches(commit).try_for_each(|patch| take(commit, patch?)))
        });
        let (new, mut draft) = (Site::new(), Draft::create(site.dir.path().join("aborted")).unwrap());
        encode(None, stored.unwrap().pages().unwrap(), |bytes| draft.append(&bytes)).unwrap();
        draft.commit().and(new.node.admin().restore_backup(site.dir.path().join("aborted"), false)).unwrap();
        for token in ["saved", "later"] {
            let answer = pay(&new.node, token);
            let paid = new.node.atomically(move |tx| tx.get(&Object::<u32>::new(token))).unwrap();
            let is_true = matches!((&answer, paid), (Ok(1), Some(1)) | (Err(Error::PartlyRestored), _));
            assert!(is_true, "after {} commits, {token} gets {answer:?} and has paid {paid:?}", done.len());
        }
    }
}

const AT_ONCE: Following = Following { full_every: Duration::ZERO, keep: None };

#[test]
fn bug_4064_a_commit_of_a_wrong_clock_spoils_no_other_time() {
    for skew in [HOUR, -HOUR] {
        let site = Site::new();
        site.follow(Following::default(), 1).unwrap();
        let (_, [_, before]) = site.count_skewed(0);
        site.count_skewed(0);
        site.count_skewed(skew);
        let (count, [_, after]) = site.count_skewed(0);
        site.follow(AT_ONCE, 1).unwrap();
        site.count_skewed(0);
        assert_eq!(site.count_at(after).unwrap(), count);
        // A follower that has fallen behind cannot confirm the second commit's date.
        assert!(site.count_at(before).map_or_else(|it| it.to_string().contains("clock"), |count| count == 1));
    }
}

#[test]
fn bug_4064_a_time_with_two_readings_is_refused_and_both_are_named() {
    let site = Site::new();
    // A backup has commits of its own.
    site.skew.store(-4 * HOUR, SeqCst);
    site.follow(Following::default(), 1).unwrap();
    for skew in [-4 * HOUR, -HOUR, -3 * HOUR, 0] {
        site.count_skewed(skew);
    }
    let time = RestorePoint::UnixMillis(crate::encoding::envelope::unix_millis() - 2 * HOUR);
    let refusal = site.count_at(time).unwrap_err().to_string();
    let named = refusal.split([' ', ';']).flat_map(str::parse).map(RestorePoint::Position);
    assert_eq!(Vec::from_iter(named.map(|it| site.count_at(it).unwrap())), [1, 3], "{refusal}");
}

#[test]
fn bug_4065_a_follower_may_be_killed_between_naming_a_run_and_its_full_backup() {
    let site = Site::new();
    site.follow(Following::default(), 1).unwrap();
    let (count, _) = site.count_skewed(0);
    let follow_after_gap = || {
        site.count();
        site.has_dropped.store(true, SeqCst);
        site.follow(Following::default(), 1).unwrap();
    };
    follow_after_gap();
    fs::rename(&site.files(FULL)[1], site.archive().join("next.backup")).unwrap();
    assert!(site.count_at(RestorePoint::Latest).is_err(), "the mark shows that it had its name");
    fs::remove_file(site.files(CHANGES)[0].with_extension(ENDED)).unwrap();
    assert_eq!((site.count_at(RestorePoint::Latest).unwrap(), site.verify().unwrap()), (count, 1));
    follow_after_gap();
    assert_eq!((site.count_at(RestorePoint::Latest).unwrap(), site.verify().unwrap()), (count + 2, 2));
}

#[test]
fn bug_4066_a_state_has_the_same_id_from_any_full_backup() {
    let site = Site::new();
    let fill = |step| {
        site.node.atomically(move |tx| {
            (0..90).step_by(step).try_for_each(|n| add(tx, &format!("ship {n}")).map(drop))
        })
    };
    fill(1).and(site.follow(Following::default(), 1)).and(fill(3)).and(site.follow(AT_ONCE, 1)).unwrap();
    let quiet = site.node.feed_position().unwrap();
    let (_, [later, _]) = site.count_skewed(0);
    let ids = || {
        let archive = Archive::open(site.archive()).unwrap();
        [RestorePoint::Position(quiet), later]
            .map(|it| Excerpt::of_archive(&archive, it).unwrap().contents().id)
    };
    let from_the_newest = ids();
    site.files(FULL)[1..].iter().try_for_each(fs::remove_file).unwrap();
    assert_eq!(ids(), from_the_newest);
}

#[test]
fn bug_4067_a_position_is_restored_however_many_cold_starts_lie_around_it() {
    let mut site = Site::new();
    site.follow(Following::default(), 1).unwrap();
    site.count();
    let mut positions = Vec::new();
    for _ in 0..3 {
        positions.push(RestorePoint::Position(site.node.feed_position().unwrap()));
        site = restart(site, |_, _| {});
    }
    site.count_skewed(0);
    positions.into_iter().for_each(|it| assert_eq!(site.count_at(it).unwrap(), 1));
}

#[test]
fn bug_4068_a_position_that_was_undone_is_refused_though_the_follower_never_saw_it() {
    let site = Site::new();
    site.follow(Following::default(), 1).unwrap();
    let (count, [kept, _]) = site.count_skewed(0);
    let site = restart(site, |_, _| {});
    let RestorePoint::Position(kept) = kept else { unreachable!("the position comes first") };
    // As the first start would have named it, had it run on beyond a snapshot of its disk.
    let (reused, name) = (site.node.feed_position().unwrap().to_string(), kept.to_string());
    let undone = format!("{}-{}", reused.rsplit_once('-').unwrap().0, name.rsplit_once('-').unwrap().1);
    site.node.feed_position().unwrap();
    site.count_skewed(0);
    assert!(site.count_at(undone.parse().unwrap()).unwrap_err().to_string().contains("another history"));
    assert_eq!(site.count_at(RestorePoint::Position(kept)).unwrap(), count);
}

#[test]
fn bug_4069_a_position_that_a_program_stored_under_format_31_is_read_back() {
    let (site, stored) =
        (Site::new(), serde_json::json!({"era": [7, 0, 0, 0, 0, 0, 0, 0], "epoch": 9, "commits": 2}));
    let position: Position = "0000000000000007-000000000009-000002".parse().unwrap();
    assert_eq!(serde_json::from_value::<Position>(stored.clone()).unwrap(), position);
    site.node.atomically(move |tx| tx.set(&Object::new("reader"), &stored)).unwrap();
    assert_eq!(site.node.atomically(|tx| tx.get(&Object::new("reader"))).unwrap(), Some(position));
}
