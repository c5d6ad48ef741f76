//! The commits of some epochs, and the search in them for one reader's notes. That goes step by step, since one commit may have millions.
//!
//! A few readers each look at every note. For more, the notes are sorted once, run by run, so that a quiet prefix costs a search.

use crate::types::Epoch;
use crate::types::feed::{FeedPosition, FeedTopic, NoteSubject, NotedCommit, Notes};
use std::cell::Cell;
use std::ops::Range;

/// What a commit takes beside its notes, roughly.
const COMMIT_BYTES: usize = 64;
/// To compare or copy so many bytes costs as much as to look at a note.
const NOTE_BYTES: usize = 512;
/// A reader that wants over this part of a run reads it in order.
const SEARCHED_PART: usize = 4;

pub(super) struct FeedStretch {
    pub epochs: Range<Epoch>,
    pub bytes: usize,
    end: FeedPosition,
    commits: Vec<NotedCommit>,
    /// They follow each other, from the first note on.
    runs: Vec<SortedRun>,
}

/// Where a note begins.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct NotePlace {
    commit: u32,
    byte: u32,
}

struct SortedRun {
    /// By [`PlacedNote::rank`].
    notes: Vec<NotePlace>,
    end: NotePlace,
}

struct PlacedNote<'a> {
    place: NotePlace,
    len: u32,
    subject: NoteSubject<'a>,
    body: &'a [u8],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Name,
    Channel,
    Patches,
    /// It may concern the reader of any name.
    Sweeping,
}

/// What a step has looked at.
#[derive(Default)]
pub(super) struct Examined {
    pub notes: usize,
    pub bytes: usize,
}

/// A page, as far as it has been made.
pub(super) struct PageDraft {
    pub commits: Vec<NotedCommit>,
    /// It has all that concerns its reader up to here.
    pub next: FeedPosition,
    pub is_full: bool,
    most_commits: usize,
    room: usize,
    /// A commit of which it has yet to see the end, and the reader's bytes of that.
    open: Option<u32>,
    spans: Vec<Range<usize>>,
}

impl FeedStretch {
    pub fn new(epochs: Range<Epoch>, end: FeedPosition, mut commits: Vec<NotedCommit>) -> FeedStretch {
        commits.retain(|commit| !commit.notes.is_empty());
        let bytes = commits.iter().map(|commit| commit.notes.len() + COMMIT_BYTES).sum();
        FeedStretch { epochs, bytes, end, commits, runs: Vec::new() }
    }

    /// With the one that follows it, which is still unsorted.
    pub fn joined(mut self, mut next: FeedStretch) -> FeedStretch {
        self.commits.append(&mut next.commits);
        let epochs = self.epochs.start..next.epochs.end;
        FeedStretch { epochs, bytes: self.bytes + next.bytes, end: next.end, ..self }
    }

    /// What it took to make.
    pub fn cost(&self) -> usize {
        Examined { notes: self.commits.len(), bytes: self.bytes }.cost()
    }

    pub fn place_after(&self, position: FeedPosition) -> NotePlace {
        NotePlace {
            commit: self.commits.partition_point(|commit| commit.position <= position) as u32,
            byte: 0,
        }
    }

    /// Sorts the next run, at a cost of about `most`, unless that place lies in one.
    pub fn sort_towards(&mut self, place: NotePlace, most: usize) -> Option<Examined> {
        let mut end = self.runs.last().map_or(NotePlace::default(), |run| run.end);
        if place < end || place.commit as usize == self.commits.len() {
            return None;
        }
        let (mut examined, mut ranked) = (Examined::default(), Vec::new());
        while let Some(note) = self.take_note(&mut end, &mut examined, most) {
            ranked.push((note.rank(), note.place));
        }
        ranked.sort_unstable();
        let notes = Vec::from_iter(ranked.iter().map(|&(_, place)| place));
        self.bytes += size_of_val(&notes[..]) + size_of::<SortedRun>();
        self.runs.push(SortedRun { notes, end });
        Some(examined)
    }

    /// Adds the topic's notes from that place on, at a cost of about `most`. Returns where to go on, unless the stretch has ended.
    pub fn read(
        &self,
        mut place: NotePlace,
        topic: &FeedTopic,
        page: &mut PageDraft,
        most: usize,
    ) -> (Option<NotePlace>, Examined) {
        let mut examined = Examined::default();
        let run = self.runs.get(self.runs.partition_point(|run| run.end <= place));
        if let Some((run, mut found)) =
            run.and_then(|run| Some((run, self.search(run, topic, &mut examined)?)))
        {
            examined.notes += found.len();
            found.retain(|&it| it >= place);
            found.sort_unstable();
            for note in found.into_iter().filter_map(|it| self.note_at(it)) {
                examined.bytes += note.len as usize;
                page.offer(&self.commits, topic, &note);
            }
            place = run.end;
        } else {
            let most = most + examined.cost();
            while !page.is_full
                && let Some(note) = self.take_note(&mut place, &mut examined, most)
            {
                page.offer(&self.commits, topic, &note);
            }
        }
        page.come_to(&self.commits, place.commit);
        let has_ended = place.commit as usize == self.commits.len();
        if has_ended && !page.is_full {
            page.next = self.end;
        }
        ((!has_ended).then_some(place), examined)
    }

    /// The notes that may be of the topic, if those are few.
    fn search(&self, run: &SortedRun, topic: &FeedTopic, examined: &mut Examined) -> Option<Vec<NotePlace>> {
        let looks = Cell::new(0);
        let rank = |place: &NotePlace| {
            looks.set(looks.get() + 1);
            self.note_at(*place).expect("the run was made of notes").rank()
        };
        let all_of = |class: Class, prefix: &[u8]| {
            let rest = &run.notes[run.notes.partition_point(|it| rank(it) < (class, prefix))..];
            let is_such = |(other, name): (Class, &[u8])| other == class && name.starts_with(prefix);
            &rest[..rest.partition_point(|it| is_such(rank(it)))]
        };
        let found = match topic {
            FeedTopic::Names(prefix) => [all_of(Class::Name, prefix), all_of(Class::Sweeping, &[])],
            FeedTopic::Channels(prefix) => [all_of(Class::Channel, prefix), &[]],
            FeedTopic::Patches => [all_of(Class::Patches, &[]), &[]],
        };
        examined.notes += looks.get();
        (found[0].len() + found[1].len() <= run.notes.len() / SEARCHED_PART).then(|| found.concat())
    }

    /// Pays for the note at that place, and moves past it.
    fn take_note(
        &self,
        place: &mut NotePlace,
        examined: &mut Examined,
        most: usize,
    ) -> Option<PlacedNote<'_>> {
        let note = (examined.cost() < most).then(|| self.note_at(*place))??;
        (examined.notes, examined.bytes) = (examined.notes + 1, examined.bytes + note.len as usize);
        place.byte += note.len;
        if place.byte as usize == self.commits[place.commit as usize].notes.len() {
            *place = NotePlace { commit: place.commit + 1, byte: 0 };
        }
        Some(note)
    }

    fn note_at(&self, place: NotePlace) -> Option<PlacedNote<'_>> {
        let bytes = &self.commits.get(place.commit as usize)?.notes[place.byte as usize..];
        let ((subject, body), rest) = Notes::take(bytes)?;
        Some(PlacedNote { place, len: (bytes.len() - rest.len()) as u32, subject, body })
    }
}

impl<'a> PlacedNote<'a> {
    fn rank(&self) -> (Class, &'a [u8]) {
        match self.subject {
            NoteSubject::Name(name) => (Class::Name, name),
            NoteSubject::Channel(name) => (Class::Channel, name),
            NoteSubject::Patches => (Class::Patches, &[]),
            NoteSubject::Everything | NoteSubject::Unknown => (Class::Sweeping, &[]),
        }
    }

    fn concerns(&self, topic: &FeedTopic) -> bool {
        match (self.subject, topic) {
            (NoteSubject::Name(name), FeedTopic::Names(prefix))
            | (NoteSubject::Channel(name), FeedTopic::Channels(prefix)) => name.starts_with(prefix),
            (NoteSubject::Everything, FeedTopic::Names(_)) => true,
            (NoteSubject::Unknown, FeedTopic::Names(prefix)) => {
                self.body.starts_with(prefix) || prefix.starts_with(self.body)
            }
            (NoteSubject::Patches, FeedTopic::Patches) => self.place.byte == 0,
            _ => false,
        }
    }
}

impl Examined {
    /// In notes.
    pub fn cost(&self) -> usize {
        self.notes + self.bytes / NOTE_BYTES
    }
}

impl PageDraft {
    /// Its first commit may be larger than the `room`.
    pub fn new(after: FeedPosition, most_commits: usize, room: usize) -> PageDraft {
        let (commits, spans) = Default::default();
        PageDraft { commits, next: after, is_full: false, most_commits, room, open: None, spans }
    }

    fn offer(&mut self, commits: &[NotedCommit], topic: &FeedTopic, note: &PlacedNote) {
        if !note.concerns(topic) {
            return;
        }
        self.come_to(commits, note.place.commit);
        let span = note.place.byte as usize..(note.place.byte + note.len) as usize;
        self.open = Some(note.place.commit);
        match self.spans.last_mut() {
            Some(last) if last.end == span.start => last.end = span.end,
            _ => self.spans.push(span),
        }
    }

    /// It has been offered all that concerns its reader in the commits before this one.
    fn come_to(&mut self, commits: &[NotedCommit], commit: u32) {
        if !self.is_full
            && let Some(open) = self.open.take_if(|open| *open < commit)
        {
            self.close(&commits[open as usize]);
        }
        if let Some(last) = commits[..commit as usize].last().filter(|_| !self.is_full) {
            self.next = self.next.max(last.position);
        }
    }

    fn close(&mut self, whole: &NotedCommit) {
        let len = self.spans.iter().map(Range::len).sum::<usize>();
        if len + COMMIT_BYTES > self.room && !self.commits.is_empty() {
            self.is_full = true;
            return;
        }
        let notes = match len == whole.notes.len() {
            true => whole.notes.clone(),
            false => {
                Vec::from_iter(self.spans.iter().map(|span| &whole.notes[span.clone()])).concat()[..].into()
            }
        };
        self.spans.clear();
        self.commits.push(NotedCommit { notes, ..*whole });
        (self.next, self.room) = (whole.position, self.room.saturating_sub(len + COMMIT_BYTES));
        self.is_full = self.room == 0 || self.commits.len() >= self.most_commits;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Value;
    use crate::types::feed::Feed;
    use fastrand::Rng;

    fn position(commits: u32) -> FeedPosition {
        FeedPosition { commits, ..Feed::default().end_of(Epoch(0), Epoch(0)) }
    }

    fn stretch_of(notes: impl IntoIterator<Item = Value>) -> FeedStretch {
        let commit = |(notes, number)| NotedCommit { position: position(number), date: 0, notes };
        FeedStretch::new(
            Epoch(1)..Epoch(2),
            position(u32::MAX),
            notes.into_iter().zip(1..).map(commit).collect(),
        )
    }

    /// Page by page, with pages, steps and runs of any size.
    fn read_all(
        stretch: &mut FeedStretch,
        topic: &FeedTopic,
        sorts: bool,
        rng: &mut Rng,
    ) -> Vec<NotedCommit> {
        let (mut all, mut next) = (Vec::new(), position(0));
        while next != stretch.end {
            let mut page = PageDraft::new(next, rng.usize(1..20), rng.usize(1..1000));
            let mut place = Some(stretch.place_after(next));
            while let Some(at) = place.filter(|_| !page.is_full) {
                let most = rng.usize(1..100);
                if !sorts || stretch.sort_towards(at, most).is_none() {
                    place = stretch.read(at, topic, &mut page, most).0;
                }
            }
            assert!(page.next > next && page.commits.len() <= page.most_commits);
            next = page.next;
            all.extend(page.commits);
        }
        all
    }

    #[test]
    fn a_reader_gets_the_same_notes_however_they_are_found() {
        let rng = &mut Rng::with_seed(1);
        let name = |rng: &mut Rng| Vec::from_iter((0..rng.usize(..4)).map(|_| rng.u8(b'a'..b'e')));
        for _ in 0..300 {
            let names =
                Vec::from_iter((0..40).map(|_| Vec::from_iter((0..rng.usize(..30)).map(|_| name(rng)))));
            let notes_with = |prefix: &[u8]| {
                Vec::from_iter(names.iter().map(|names| {
                    let mut notes = Notes::default();
                    for (place, name) in names.iter().enumerate() {
                        if place == 28 {
                            notes.add(NoteSubject::Everything, &[]);
                        } else if name.starts_with(prefix) {
                            notes.add(NoteSubject::Name(name), &[place as u8]);
                        }
                    }
                    notes.into_value()
                }))
            };
            let mut stretch = stretch_of(notes_with(&[]));
            for sorts in [false, true, false] {
                let prefix = name(rng);
                let read = read_all(&mut stretch, &FeedTopic::Names(prefix[..].into()), sorts, rng);
                assert_eq!(read, stretch_of(notes_with(&prefix)).commits);
            }
        }
    }

    fn notes_for(notes: Value, topic: &FeedTopic) -> Value {
        let [plain, sorted] = [false, true]
            .map(|sorts| read_all(&mut stretch_of([notes.clone()]), topic, sorts, &mut Rng::with_seed(1)));
        assert_eq!(plain, sorted);
        plain.first().map_or(Value::ABSENT, |commit| commit.notes.clone())
    }

    #[test]
    fn patches_that_a_writer_has_forged_reach_nobody() {
        let mut forged = Notes::default();
        forged.add(NoteSubject::Patches, b"forged");
        let read =
            notes_for(Notes::after_patches(std::iter::empty(), &forged.into_value()), &FeedTopic::Patches);
        assert_eq!(Vec::from_iter(Notes::read(&read)), [(NoteSubject::Patches, &[][..])]);
    }

    #[test]
    fn garbled_notes_say_that_anything_may_have_changed() {
        let mut notes = Notes::default();
        notes.add(NoteSubject::Name(b"crane"), b"up");
        let (whole, berths) = (notes.into_value(), FeedTopic::Names(b"berth"[..].into()));
        assert_eq!(notes_for(whole.clone(), &berths), Value::ABSENT);
        let cut = notes_for(whole[..whole.len() - 1].into(), &berths);
        assert_eq!(Vec::from_iter(Notes::read(&cut)), [(NoteSubject::Unknown, &[][..])]);
    }
}
