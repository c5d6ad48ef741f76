//! A file of changes: one sector that says how much of the file counts, and then pages of commits.
//!
//! ```text
//! file = "Harbor changes, format N\n" | a `ChangesHead` | zeros | checksum (4 bytes) | page ...
//! page = length (4 bytes) | checksum (4 bytes) | a `ChangesPage`, in postcard
//! ```
//! Invariant: the head is written only once the pages that it counts are on the disk. So what a killed follower leaves beyond
//! them is no damage, and a file that ends before them has been cut. Each page's checksum runs on from the one before.

use super::FIRST_FORMAT;
use crate::backup::draft::Draft;
use crate::backup::format::{Milestone, run_on};
use crate::backup::format_31::{ChangesHead31, NotedCommit31};
use crate::encoding::envelope::unix_millis;
use crate::error::{Error, Result};
use crate::feed::Position;
use harbor_core::Format;
use harbor_core::feed::NotedCommit;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const MAGIC: &str = "Harbor changes, format ";
const HEAD_BYTES: usize = 512;
/// A head that is read just as its follower writes it may be torn.
const HEAD_READINGS: usize = 3;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ChangesHead {
    /// Where the files begin that lead to this one with no gap, and where it does.
    pub since: Position,
    pub from: Position,
    /// It has all commits up to that position. It may have some after that time.
    pub reached: Milestone,
    /// The position of its last commit, and the latest date of any.
    pub newest: Option<Milestone>,
    /// None of its commits is dated before this.
    pub earliest_date: i64,
    /// By which the cluster gives keys their ids. Patches name only those.
    pub id_keys: [[u8; 16]; 2],
    /// Of the pages that count, and of the last of them.
    bytes: u64,
    checksum: u32,
    /// Such a file does not say which is its `newest` commit, and nothing is added to it.
    #[serde(skip)]
    pub first_format: Option<FirstFormat>,
}

#[derive(Clone, Copy)]
pub(super) struct FirstFormat {
    /// The next file has been begun.
    pub is_continued: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ChangesPage {
    /// No earlier page has a commit after this.
    pub earlier_end: Position,
    pub commits: Vec<NotedCommit>,
    /// The last position before each cold start that has come since the page before.
    pub stops: Vec<Position>,
    /// By the follower's clock, all its commits were logged before this Unix time.
    pub fetched: i64,
}

/// The one that a follower adds to.
pub(super) struct ChangesFile {
    path: PathBuf,
    file: File,
    head: ChangesHead,
}

impl ChangesFile {
    pub fn create(
        path: PathBuf,
        since: Position,
        start: Milestone,
        id_keys: [[u8; 16]; 2],
    ) -> Result<ChangesFile> {
        let from = start.position;
        let head = ChangesHead {
            since,
            from,
            reached: start,
            id_keys,
            newest: None,
            earliest_date: i64::MAX,
            bytes: 0,
            checksum: 0,
            first_format: None,
        };
        let mut draft = Draft::create(&path)?;
        draft.append(&encode(&head))?;
        draft.commit_if(|_| Ok(()))?;
        ChangesFile::resume(path, from)
    }

    /// It fails unless all that the head counts is intact: what is added after damage would be of no use.
    pub fn resume(path: PathBuf, from: Position) -> Result<ChangesFile> {
        let head = head(&path, from)?;
        pages(&path, &head)?.try_for_each(|page| page.map(drop))?;
        let file = File::options().write(true).open(&path);
        let file = file.and_then(|file| file.set_len(HEAD_BYTES as u64 + head.bytes).map(|()| file));
        Ok(ChangesFile { file: file.map_err(cannot("write", &path))?, path, head })
    }

    pub fn head(&self) -> &ChangesHead {
        &self.head
    }

    pub fn bytes(&self) -> u64 {
        self.head.bytes
    }

    /// Returns once they are on the disk.
    pub fn append(
        &mut self,
        commits: Vec<NotedCommit>,
        stops: Vec<Position>,
        reached: Milestone,
    ) -> Result<()> {
        let mut head = ChangesHead { reached, ..self.head };
        let earlier_end = head.newest.map_or(head.from, |earlier| earlier.position);
        for &NotedCommit { position, date, .. } in &commits {
            let unix_millis = head.newest.map_or(date, |earlier| earlier.unix_millis.max(date));
            head.newest = Some(Milestone { position, unix_millis });
            head.earliest_date = head.earliest_date.min(date);
        }
        if !commits.is_empty() || !stops.is_empty() {
            let page = ChangesPage { earlier_end, commits, stops, fetched: unix_millis() };
            let payload = postcard::to_stdvec(&page).expect("a vector grows");
            head.checksum = run_on(head.checksum, &payload);
            let page =
                [&(payload.len() as u32).to_le_bytes(), &head.checksum.to_le_bytes(), &payload[..]].concat();
            self.write(&page, HEAD_BYTES as u64 + head.bytes)?;
            head.bytes += page.len() as u64;
        }
        self.write(&encode(&head), 0).map(|()| self.head = head)
    }

    pub fn rename(&mut self, path: PathBuf) -> std::io::Result<()> {
        std::fs::rename(&self.path, &path).map(|()| self.path = path)
    }

    fn write(&self, bytes: &[u8], at: u64) -> Result<()> {
        let written = self.file.write_all_at(bytes, at).and_then(|()| crate::os::sync_all(&self.file));
        written.map_err(cannot("write", &self.path))
    }
}

fn encode(head: &ChangesHead) -> Vec<u8> {
    let line = format!("{MAGIC}{}\n", Format::NEWEST).into_bytes();
    let mut sector = postcard::to_extend(head, line).expect("a vector grows");
    sector.resize(HEAD_BYTES - 4, 0);
    sector.extend(run_on(0, &sector).to_le_bytes());
    sector
}

/// That of the file which is named for `from`.
pub(super) fn head(path: &Path, from: Position) -> Result<ChangesHead> {
    let file = File::open(path).map_err(cannot("read", path))?;
    let check_length = |least| match file.metadata().map_err(cannot("read", path))?.len() {
        length if length < least => Err(unusable(path, format!("it is cut short, at byte {length}"))),
        _ => Ok(()),
    };
    check_length(HEAD_BYTES as u64)?;
    for _ in 0..HEAD_READINGS {
        let mut sector = [0; HEAD_BYTES];
        file.read_exact_at(&mut sector, 0).map_err(cannot("read", path))?;
        let (sector, checksum) = sector.split_last_chunk().expect("it is longer");
        let parse = || {
            let rest = sector
                .strip_prefix(MAGIC.as_bytes())
                .filter(|_| run_on(0, sector).to_le_bytes() == *checksum)?;
            let (number, head) = rest.split_at(rest.iter().position(|&byte| byte == b'\n')?);
            Some((Format(str::from_utf8(number).ok()?.parse().ok()?), &head[1..]))
        };
        let Some((format, head)) = parse() else { continue };
        format.check_readable().map_err(|problem| unusable(path, problem))?;
        let head = match format {
            FIRST_FORMAT => postcard::from_bytes::<ChangesHead31>(head).map(ChangesHead::from),
            _ => postcard::from_bytes(head),
        };
        let head = head.ok().filter(|head| head.from == from);
        let head = head.ok_or_else(|| unusable(path, "it does not begin where its name says"))?;
        return check_length(head.bytes.saturating_add(HEAD_BYTES as u64)).map(|()| head);
    }
    Err(unusable(path, "it is damaged, in its first sector"))
}

/// Those that the head counts. A damaged one is an error, and those after it may be intact.
pub(super) fn pages(
    path: &Path,
    head: &ChangesHead,
) -> Result<impl Iterator<Item = Result<ChangesPage>> + use<>> {
    let mut file = BufReader::new(File::open(path).map_err(cannot("read", path))?);
    file.seek(SeekFrom::Start(HEAD_BYTES as u64)).map_err(cannot("read", path))?;
    let (path, end, last_checksum) = (path.to_owned(), HEAD_BYTES as u64 + head.bytes, head.checksum);
    let decode =
        if head.first_format.is_some() { decode_31 } else { |page: &[u8]| postcard::from_bytes(page).ok() };
    let (mut next, mut checksum) = (HEAD_BYTES as u64, 0);
    let mut read = move |start: u64| {
        let damaged = || unusable(&path, format!("it is damaged, in the page at byte {start}"));
        let mut fields = [[0; 4]; 2];
        file.read_exact(fields.as_flattened_mut()).map_err(cannot("read", &path))?;
        let [length, expected] = fields.map(u32::from_le_bytes);
        let after = Some(start + 8 + u64::from(length)).filter(|&after| after <= end).ok_or_else(damaged)?;
        let mut payload = vec![0; length as usize];
        file.read_exact(&mut payload).map_err(cannot("read", &path))?;
        let found = run_on(std::mem::replace(&mut checksum, expected), &payload);
        let is_intact = found == expected && (after < end || found == last_checksum);
        Ok((is_intact.then(|| decode(&payload)).flatten().ok_or_else(damaged), after))
    };
    Ok(std::iter::from_fn(move || {
        let page = (next < end).then(|| read(next))?;
        next = page.as_ref().map_or(end, |&(_, after)| after);
        Some(page.and_then(|(page, _)| page))
    }))
}

fn decode_31(page: &[u8]) -> Option<ChangesPage> {
    let commits = postcard::from_bytes::<Vec<NotedCommit31>>(page).ok()?;
    let commits = Vec::from_iter(commits.into_iter().map(NotedCommit::from));
    Some(ChangesPage {
        earlier_end: commits.first()?.position,
        commits,
        stops: Vec::new(),
        fetched: i64::MAX,
    })
}

impl From<ChangesHead31> for ChangesHead {
    fn from(old: ChangesHead31) -> ChangesHead {
        let ChangesHead31 { since, from, reached, id_keys, bytes, checksum, is_continued } = old;
        let (since, from, reached) = (since.into(), from.into(), reached.into());
        let first_format = Some(FirstFormat { is_continued });
        ChangesHead {
            since,
            from,
            reached,
            newest: None,
            earliest_date: i64::MIN,
            id_keys,
            bytes,
            checksum,
            first_format,
        }
    }
}

fn cannot(verb: &str, path: &Path) -> impl FnOnce(std::io::Error) -> Error + use<> {
    Error::io(format!("cannot {verb} {}", path.display()))
}

fn unusable(path: &Path, problem: impl std::fmt::Display) -> Error {
    Error::Backup(format!("cannot use the changes in {}: {problem}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u8) -> Milestone {
        Milestone {
            position: format!("{:016x}-{epoch:012x}-000000", 7).parse().unwrap(),
            unix_millis: epoch.into(),
        }
    }

    fn add(file: &mut ChangesFile, epoch: u8) {
        let commit =
            NotedCommit { position: at(epoch).position, date: epoch.into(), notes: [epoch; 9][..].into() };
        file.append(vec![commit], Vec::new(), at(epoch)).unwrap()
    }

    fn dates(path: &Path) -> Result<Vec<i64>> {
        let pages = pages(path, &head(path, at(1).position)?)?.collect::<Result<Vec<_>>>()?;
        Ok(pages.iter().flat_map(|page| &page.commits).map(|commit| commit.date).collect())
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_refused_but_not_what_a_killed_follower_leaves() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("changes");
        let mut file = ChangesFile::create(path.clone(), at(1).position, at(1), [[3; 16]; 2]).unwrap();
        (2..4).for_each(|epoch| add(&mut file, epoch));
        let whole = std::fs::read(&path).unwrap();
        for bit in 0..8 * whole.len() {
            file.file.write_all_at(&[whole[bit / 8] ^ 1 << (bit % 8)], bit as u64 / 8).unwrap();
            assert!(dates(&path).unwrap_err().to_string().contains("damaged"), "bit {bit}");
            file.file.write_all_at(&whole, 0).unwrap();
        }
        for length in (0..whole.len() as u64).rev() {
            file.file.set_len(length).unwrap();
            assert!(dates(&path).unwrap_err().to_string().contains("cut short"), "at {length}");
        }
        std::fs::write(&path, [&whole[..], &[9; 100]].concat()).unwrap();
        assert_eq!(dates(&path).unwrap(), [2, 3]);
        add(&mut ChangesFile::resume(path.clone(), at(1).position).unwrap(), 4);
        assert_eq!(dates(&path).unwrap(), [2, 3, 4]);
    }
}
