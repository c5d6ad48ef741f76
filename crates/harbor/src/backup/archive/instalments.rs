//! A backup that no change of view can stop.
//!
//! A snapshot ends with its view. So a backup that has been interrupted takes the rest in *instalments*: each is a new snapshot,
//! from the id at which the last broke off. Meanwhile it fetches the patches, which bring the earlier ones up to the last one's state.
//! No snapshot begins in the midst of a restore or a flush, so one that comes between two instalments is only more patches.

use super::followed::{Followed, LARGE_PAGE_BYTES, PAGE_INTERVAL, PatchPage, RETRY_PAUSE};
use super::patched::{Patched, patches};
use crate::api::{Entry, Harbor};
use crate::backup::draft::Draft;
use crate::backup::file::{Contents, Reader, milestone_of};
use crate::backup::format::Milestone;
use crate::backup::save::{MAX_ATTEMPTS, encode};
use crate::config::random_bytes;
use crate::encoding::keys::Hasher;
use crate::error::{Error, Result};
use crate::feed::{Position, policy};
use harbor_core::ObjectId;
use harbor_core::feed::{FeedPage, NotedCommit};
use harbor_core::views::View;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// The root ends the leases that it has known of for so long: their backups have been killed.
const LEASE_TERM: Duration = Duration::from_mins(20);
const CANNOT_KEEP: &str = "cannot keep a backup's instalments beside its file";

/// While it is held, the cluster keeps patches.
struct PatchLease<'a> {
    cluster: &'a dyn Followed,
    held: Option<(u64, Instant)>,
}

struct Instalment {
    /// A backup that may be cut short.
    file: File,
    taken: Milestone,
    /// Where the next begins. It is `None` for the last.
    end: Option<ObjectId>,
}

impl Harbor {
    /// For the root. A backup that lives takes a new lease in time.
    pub(crate) fn end_stale_leases(&self, view: &View, now: Instant) {
        let (leases, mut seen) = (&view.feed.policy.interrupted_backups, self.node().leases_seen.lock());
        seen.retain(|id, _| leases.contains(id));
        let stale =
            Vec::from_iter(leases.iter().filter(|&&id| now - *seen.entry(id).or_insert(now) > LEASE_TERM));
        drop(seen);
        if !stale.is_empty() {
            _ = policy::change(self, |it| it.interrupted_backups.retain(|id| !stale.contains(&id)));
        }
    }
}

impl<'a> PatchLease<'a> {
    fn new(cluster: &'a dyn Followed) -> PatchLease<'a> {
        PatchLease { cluster, held: None }
    }

    /// To take or renew it changes the view.
    fn hold(&mut self) -> Result<()> {
        let old = self.held.filter(|_| self.is_due()).map(|(id, _)| id);
        self.held.take_if(|_| old.is_some());
        let (id, _) = *self.held.get_or_insert_with(|| (u64::from_le_bytes(random_bytes()), Instant::now()));
        self.cluster.swap_lease(old, Some(id))
    }

    fn is_due(&self) -> bool {
        self.held.is_some_and(|(_, since)| since.elapsed() > LEASE_TERM / 2)
    }
}

impl Drop for PatchLease<'_> {
    fn drop(&mut self) {
        self.held.inspect(|&(id, _)| _ = self.cluster.swap_lease(Some(id), None));
    }
}

/// `starts_over` is told why.
pub(crate) fn save(cluster: &dyn Followed, file: &Path, starts_over: impl Fn(&str)) -> Result<Contents> {
    let at_once = |mut draft: Draft| {
        cluster.download(ObjectId(0), &mut |bytes| draft.append(bytes)).and_then(|()| draft.commit())
    };
    let (mut outcome, mut lease) = (at_once(Draft::create(file)?), PatchLease::new(cluster));
    for _ in 1..MAX_ATTEMPTS {
        let Err(Error::BackupInterrupted(why)) = &outcome else { break };
        starts_over(why);
        // A guest gets none.
        outcome = match (Draft::create(file)?, lease.hold()) {
            (draft, Ok(())) => in_instalments(cluster, &mut lease, draft),
            (draft, Err(_)) => at_once(draft),
        };
    }
    outcome
}

fn in_instalments(cluster: &dyn Followed, lease: &mut PatchLease, mut draft: Draft) -> Result<Contents> {
    let PatchPage { page, id_keys } = cluster.page(None)?;
    let FeedPage::Commits { next: start, .. } = page else { unreachable!("the present is never refused") };
    let (hasher, spool, goal) = (Hasher::with_keys(id_keys), draft.scratch()?, OnceLock::new());
    let instalments = std::thread::scope(|threads| {
        let fetching = threads.spawn(|| fetch_patches(cluster, start, &goal, &spool));
        let instalments = download(cluster, lease, &draft, hasher, || fetching.is_finished());
        // An instalment that has all needs no patch.
        let last_of_several = instalments.iter().flat_map(|all| all.iter().skip(1)).last();
        goal.get_or_init(|| last_of_several.map_or(start, |last| last.taken.position));
        let fetched = fetching.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        if instalments.as_ref().is_ok_and(|all| all.len() == 1) {
            instalments
        } else {
            fetched.and(instalments)
        }
    })?;
    let place_of = |object| instalments.partition_point(|it| it.end.is_some_and(|end| end <= object));
    let taken = instalments.last().expect("one has ended the download").taken;
    let full = || {
        let readers = instalments.iter().map(|it| Ok((it.end, Reader::open(path_of(&it.file))?)));
        Ok(readers
            .collect::<Result<Vec<_>>>()?
            .into_iter()
            .flat_map(|(end, it)| pages_before(it, end, hasher)))
    };
    let state = Patched::new(hasher, &full, &|take| {
        let spool = (instalments.len() > 1).then_some(&spool);
        spool.into_iter().try_for_each(|spool| {
            each_commit(spool, |commit| {
                for patch in patches(commit).filter(|_| commit.position <= taken.position) {
                    let patch = patch?;
                    if commit.position > instalments[place_of(patch.object)].taken.position {
                        take(commit, patch)?;
                    }
                }
                Ok(())
            })
        })
    })?;
    encode(Some(taken), state.pages()?, |bytes| draft.append(&bytes))?;
    draft.commit()
}

fn download(
    cluster: &dyn Followed,
    lease: &mut PatchLease,
    draft: &Draft,
    hasher: Hasher,
    is_in_vain: impl Fn() -> bool,
) -> Result<Vec<Instalment>> {
    let (mut instalments, mut first, mut failures) = (Vec::new(), ObjectId(0), 0);
    loop {
        let mut file = draft.scratch()?;
        let downloaded = cluster.download(first, &mut |bytes| {
            if lease.is_due() || !instalments.is_empty() && is_in_vain() {
                return Err(Error::BackupInterrupted("it has outlasted its patches".into()));
            }
            file.write_all(bytes).map_err(Error::io(CANNOT_KEEP))
        });
        if downloaded.as_ref().is_err_and(|error| !matches!(error, Error::BackupInterrupted(_))) {
            return downloaded.map(|()| Vec::new());
        }
        // An object's keys may lie in two frames, so the next begins with the last that was seen.
        let mut last = first;
        let note_last = |page: Result<Vec<Entry>>| {
            page.map(|page| last = page.last().map_or(last, |it| hasher.id(it.as_key())))
        };
        let read = Reader::open(path_of(&file)).and_then(|mut pages| pages.try_for_each(note_last));
        let end = read.is_err().then_some(last);
        if end == Some(first) {
            failures += 1;
            // With nothing to lose, this attempt need not be saved.
            if failures == MAX_ATTEMPTS || instalments.is_empty() || is_in_vain() {
                return downloaded.and(read).map(|()| Vec::new());
            }
        } else {
            failures = 0;
            let taken = milestone_of(&path_of(&file))?.expect("a snapshot has a position");
            instalments.push(Instalment { file, taken, end });
        }
        let Some(end) = end else { return Ok(instalments) };
        first = end;
        if lease.is_due() {
            lease.hold()?;
        }
    }
}

/// Until it has come to the `goal`, which is set later.
fn fetch_patches(
    cluster: &dyn Followed,
    mut reached: Position,
    goal: &OnceLock<Position>,
    mut spool: &File,
) -> Result<()> {
    let mut failures = 0;
    while goal.get().is_none_or(|&goal| reached < goal) {
        match cluster.page(Some(reached)).map(|it| it.page) {
            Ok(FeedPage::Commits { commits, next, .. }) => {
                let page = postcard::to_stdvec(&commits).expect("a vector grows");
                let written =
                    spool.write_all(&page.len().to_le_bytes()).and_then(|()| spool.write_all(&page));
                written.map_err(Error::io(CANNOT_KEEP))?;
                (reached, failures) = (next, 0);
                if page.len() < LARGE_PAGE_BYTES as usize {
                    std::thread::sleep(PAGE_INTERVAL);
                }
            }
            Ok(FeedPage::Refused(_)) => {
                return Err(Error::BackupInterrupted("the cluster has dropped changes that it needs".into()));
            }
            Err(Error::BackupInterrupted(_)) if failures < MAX_ATTEMPTS => {
                failures += 1;
                std::thread::sleep(RETRY_PAUSE);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn each_commit(spool: &File, mut take: impl FnMut(&NotedCommit) -> Result<()>) -> Result<()> {
    let mut spool = BufReader::new(File::open(path_of(spool)).map_err(Error::io(CANNOT_KEEP))?);
    while !spool.fill_buf().map_err(Error::io(CANNOT_KEEP))?.is_empty() {
        let (mut length, mut page) = (0usize.to_le_bytes(), Vec::new());
        let read = spool.read_exact(&mut length);
        let read = read
            .and_then(|()| spool.by_ref().take(usize::from_le_bytes(length) as u64).read_to_end(&mut page));
        let commits =
            read.and_then(|_| postcard::from_bytes::<Vec<NotedCommit>>(&page).map_err(std::io::Error::other));
        commits.map_err(Error::io(CANNOT_KEEP))?.iter().try_for_each(&mut take)?;
    }
    Ok(())
}

/// It stops at the page that has the `end`, after which the file may be cut.
fn pages_before(
    mut reader: Reader,
    end: Option<ObjectId>,
    hasher: Hasher,
) -> impl Iterator<Item = Result<Vec<Entry>>> {
    let mut has_ended = false;
    std::iter::from_fn(move || {
        let page = (!has_ended).then(|| reader.next())??;
        Some(page.map(|mut page| {
            let before = page.partition_point(|it| end.is_none_or(|end| hasher.id(it.as_key()) < end));
            has_ended = !page.split_off(before).is_empty();
            page
        }))
    })
}

fn path_of(unnamed: &File) -> PathBuf {
    format!("/proc/self/fd/{}", unnamed.as_raw_fd()).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::flush::Flushed;
    use crate::{Cancel, Queue};
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    const KEYS: u32 = 30_000;

    /// Each download breaks off in its third frame, and many keys change meanwhile. The function is called before each.
    struct Restless(Harbor, AtomicU32, fn(&Harbor, u32));

    impl Followed for Restless {
        fn keep_patches(&self) -> Result<()> {
            unreachable!("only an archive asks for that")
        }

        fn page(&self, after: Option<Position>) -> Result<PatchPage> {
            Followed::page(&self.0, after)
        }

        fn download(&self, first: ObjectId, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
            let (round, mut frames) = (self.1.fetch_add(1, SeqCst), 0);
            self.2(&self.0, round);
            self.0.atomically(move |tx| {
                for number in (round..KEYS).step_by(97) {
                    tx.set_raw(format!("ship {number}"), format!("{:100}", round))?;
                    tx.delete_raw(format!("ship {}", number + 50))?;
                }
                (0..500).try_for_each(|_| Queue::<u32>::new("log").push_back(tx, &round))
            })?;
            self.0.download(first, &mut |bytes| {
                frames += 1;
                sink(if frames < 4 { bytes } else { &bytes[..bytes.len() / 2] })?;
                if frames < 4 { Ok(()) } else { Err(Error::BackupInterrupted("a change of view".into())) }
            })
        }

        fn swap_lease(&self, old: Option<u64>, new: Option<u64>) -> Result<()> {
            self.0.swap_lease(old, new)
        }
    }

    /// The backup must have the state of its last instalment, and begin anew only after its first download.
    fn back_up_restless(between: fn(&Harbor, u32)) -> (Harbor, tempfile::TempDir) {
        let dir = tempfile::tempdir().unwrap();
        let (node, file) = (Harbor::open(dir.path().join("node")).unwrap(), dir.path().join("backup"));
        for first in (0..KEYS).step_by(5000) {
            let keys = Vec::from_iter((first..first + 5000).map(|number| format!("ship {number}")));
            let write = node.transaction().writes(&keys);
            write
                .run(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, format!("{key:100}"))))
                .unwrap();
        }
        let (cluster, beginnings) = (Restless(node.clone(), 0.into(), between), AtomicU32::new(0));
        save(&cluster, &file, |_| _ = beginnings.fetch_add(1, SeqCst)).unwrap();
        assert_eq!(beginnings.into_inner(), 1);
        assert!(cluster.1.into_inner() as usize > MAX_ATTEMPTS);
        let sorted = |pages: &mut dyn Iterator<Item = Result<Vec<Entry>>>| {
            let mut entries = Vec::from_iter(pages.flat_map(Result::unwrap));
            entries.sort_by(|a, b| (a.hidden, &a.key).cmp(&(b.hidden, &b.key)));
            entries
        };
        assert!(sorted(&mut Reader::open(&file).unwrap()) == sorted(&mut node.admin().backup()));
        (node, dir)
    }

    #[test]
    fn a_backup_goes_on_through_a_script_that_lists_keys_and_through_a_flush() {
        back_up_restless(|node, round| {
            drop(node.internal().alone(b"crane", &Cancel::new()).unwrap());
            if round == MAX_ATTEMPTS as u32 {
                node.internal().flush(Flushed::Keys, &Cancel::new(), || Ok(())).unwrap();
            }
        });
    }

    #[test]
    fn a_backup_that_is_interrupted_again_and_again_has_the_state_of_its_last_instalment() {
        let (node, _dir) = back_up_restless(|_, _| {});
        assert!(!node.admin().feed_policy().unwrap().has_patches());
    }

    #[test]
    fn bug_4122_a_killed_backups_lease_ends_however_often_the_view_changes_or_when_the_operator_says() {
        let dir = tempfile::tempdir().unwrap();
        let node = Harbor::open(dir.path()).unwrap();
        let has_patches = || node.admin().feed_policy().unwrap().has_patches();
        node.swap_lease(None, Some(7)).unwrap();
        for (lasted, keeps_them) in [(Duration::ZERO, true), (LEASE_TERM / 2, true), (2 * LEASE_TERM, false)]
        {
            node.internal().flush(Flushed::Keys, &Cancel::new(), || Ok(())).unwrap();
            node.end_stale_leases(&node.runtime().view().unwrap(), Instant::now() + lasted);
            assert_eq!(has_patches(), keeps_them);
        }
        node.swap_lease(None, Some(8)).and_then(|()| node.admin().stop_following()).unwrap();
        assert!(!has_patches());
    }

    /// Only its first download breaks off, but it never has the patches.
    struct Outpaced(Harbor, AtomicU32);

    impl Followed for Outpaced {
        fn keep_patches(&self) -> Result<()> {
            unreachable!("only an archive asks for that")
        }

        fn page(&self, after: Option<Position>) -> Result<PatchPage> {
            let present = Followed::page(&self.0, None)?;
            let dropped = FeedPage::Refused(harbor_core::feed::FeedRefusal::TooOld);
            self.1.fetch_add(after.is_some().into(), SeqCst);
            Ok(if after.is_some() { PatchPage { page: dropped, ..present } } else { present })
        }

        fn download(&self, first: ObjectId, sink: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
            if !self.0.admin().feed_policy()?.has_patches() {
                return Err(Error::BackupInterrupted("a change of view".into()));
            }
            while self.1.load(SeqCst) == 0 {
                std::thread::yield_now();
            }
            self.0.download(first, sink)
        }

        fn swap_lease(&self, old: Option<u64>, new: Option<u64>) -> Result<()> {
            self.0.swap_lease(old, new)
        }
    }

    #[test]
    fn bug_3166_an_instalment_that_has_all_needs_no_patches() {
        let dir = tempfile::tempdir().unwrap();
        let node = Harbor::open(dir.path().join("node")).unwrap();
        node.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
        assert_eq!(save(&Outpaced(node, 0.into()), &dir.path().join("backup"), |_| {}).unwrap().keys, 1);
    }
}
