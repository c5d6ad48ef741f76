//! The feed of changes: what is watched, what a record says of its changes, and where a reader stands.
//!
//! The core reads no value, so the driver [describes](Describer) a record's writes in *notes*. `log/feed/` keeps them.

use super::client::{MAX_RECORD_BYTES, Objects};
use super::ids::{Epoch, Incarnation, ObjectId, Value};
use super::patch::{Patch, as_bytes};
use super::position::Starts;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

pub use super::position::{FeedPosition, FeedPosition31};

/// The most prefixes that may be watched, and the longest of them. Every node stores them with each view.
pub const MAX_PREFIXES: usize = 64;
pub const MAX_PREFIX_BYTES: usize = 256;
/// A record whose notes would be longer has only [`NoteSubject::Unknown`], for the prefix that their names share.
pub const MAX_NOTES_BYTES: usize = MAX_RECORD_BYTES;

/// What the operator has asked of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPolicy {
    pub prefixes: BTreeSet<Vec<u8>>,
    /// A change is dropped once it is older than this, or once the newer ones take so many bytes.
    pub keep_ms: u64,
    pub keep_bytes: u64,
    /// Whether every write is kept as it is stored, for a backup that follows the feed.
    pub keeps_patches: bool,
    /// The backups that need the same until they end, having been interrupted.
    pub interrupted_backups: BTreeSet<u64>,
}

/// The feed as one view has it. A change of the policy takes a view, so each prefix has an exact start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Feed {
    /// How many policies have been ordered, up to this one.
    pub revision: u64,
    pub policy: FeedPolicy,
    /// Since when each of these prefixes has been covered with no break. What none of them covers begins with this view.
    pub(crate) since: Vec<(Vec<u8>, Epoch)>,
    /// The same for the patches.
    pub(crate) patches_since: Option<Epoch>,
    /// The same for having been off.
    pub(crate) off_since: Option<Epoch>,
    /// The cluster's id. Whatever may lose a commit makes a new cluster.
    pub(crate) era: Incarnation,
    pub(crate) starts: Starts,
}

/// The feed in the state that the nodes agree on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FeedOrders {
    /// For the next view.
    pub revision: u64,
    pub policy: FeedPolicy,
    pub in_view: Feed,
}

/// What a note is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteSubject<'a> {
    /// For the readers of any prefix of this name.
    Name(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// For every reader.
    Everything,
    /// Any name that begins with the note's body may have changed, and nothing says how.
    Unknown,
    /// All the record's writes, each as a [patch](super::patch). Only the first note counts as such, since the hub puts its own there.
    Patches,
    /// A message to this channel.
    Channel(#[serde(serialize_with = "as_bytes")] &'a [u8]),
}

/// A subject and a body.
pub type Note<'a> = (NoteSubject<'a>, &'a [u8]);

/// Which notes a reader gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedTopic {
    /// The changes to the names with this prefix.
    Names(Value),
    Patches,
    /// The messages to the channels with this prefix.
    Channels(Value),
}

/// Notes, end to end: each a [`NoteSubject`], and bytes that only the driver reads.
#[derive(Default)]
pub struct Notes(Vec<u8>);

/// Notes what the writes change under the prefixes, given all the objects that their transaction holds, as it found them.
pub type Describer = fn(&Prefixes, &Objects, &[(ObjectId, Value)], &mut Notes);

/// Those that are watched.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prefixes(Vec<Vec<u8>>);

/// One record's notes, as a reader gets them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NotedCommit {
    /// Just after it.
    pub position: FeedPosition,
    /// When its hub logged it, by [`Appraiser::date`](super::memory::Appraiser::date).
    pub date: i64,
    pub notes: Value,
}

/// The feed's part of a [page](super::scan::Page).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedPage {
    /// All the commits up to `next` that concern the reader. A snapshot has none, and is the state at `next`.
    Commits {
        commits: Vec<NotedCommit>,
        next: FeedPosition,
        /// When the hub answered, by the clock that dates its commits.
        date: i64,
        /// The last position before each cold start. Only a reader of patches who asks for the present is told.
        stops: Vec<FeedPosition>,
    },
    Refused(FeedRefusal),
}

/// Why the changes after a position cannot be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedRefusal {
    NotWatched,
    /// Some have been dropped, or the prefix was not yet watched.
    TooOld,
    /// This cluster has never been at that position.
    Foreign,
}

/// One node's part in the feed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FeedStatus {
    /// As a home: the bytes that it keeps, and the date of its oldest change.
    pub kept_bytes: u64,
    pub oldest: Option<i64>,
    /// As a hub: the readers that wait for changes there, and the age of the oldest change that it has lately handed out.
    pub readers: usize,
    pub lag_ms: u64,
}

/// A message to a channel, as a write that needs no object. A run's messages follow all its other writes. They count as writes
/// until its record is made, which has them as notes.
pub fn message(channel: &[u8], body: &[u8]) -> (ObjectId, Value) {
    let mut note = Notes::default();
    note.add(NoteSubject::Channel(channel), body);
    (ObjectId::MESSAGE, note.into_value())
}

#[inline]
pub(crate) fn has_messages(writes: &[(ObjectId, Value)]) -> bool {
    writes.last().is_some_and(|(object, _)| *object == ObjectId::MESSAGE)
}

/// Takes the messages out of the writes, and returns the notes with them.
#[cold]
pub(crate) fn with_messages(notes: &Value, writes: &mut Vec<(ObjectId, Value)>) -> Value {
    let messages =
        writes.split_off(writes.iter().take_while(|(object, _)| *object != ObjectId::MESSAGE).count());
    Vec::from_iter([&notes[..]].into_iter().chain(messages.iter().map(|(_, note)| &note[..]))).concat()[..]
        .into()
}

impl FeedPolicy {
    pub fn has_patches(&self) -> bool {
        self.keeps_patches || !self.interrupted_backups.is_empty()
    }

    fn covers(&self, prefix: &[u8]) -> bool {
        self.prefixes.iter().any(|watched| prefix.starts_with(watched))
    }

    pub fn is_valid(&self) -> bool {
        self.prefixes.len() <= MAX_PREFIXES && self.prefixes.iter().all(|it| it.len() <= MAX_PREFIX_BYTES)
    }
}

impl Default for FeedPolicy {
    fn default() -> FeedPolicy {
        let keep_ms = Duration::from_hours(24).as_millis() as u64;
        FeedPolicy {
            prefixes: BTreeSet::new(),
            keep_ms,
            keep_bytes: 256 << 20,
            keeps_patches: false,
            interrupted_backups: BTreeSet::new(),
        }
    }
}

impl Feed {
    pub(crate) fn is_on(&self) -> bool {
        !self.policy.prefixes.is_empty() || self.policy.has_patches()
    }

    pub fn prefixes(&self) -> Prefixes {
        Prefixes::new(self.policy.prefixes.iter().cloned())
    }

    /// From which epoch on all of the topic has been noted. `opening` is the view's first.
    pub(crate) fn start_of(&self, topic: &FeedTopic, opening: Epoch) -> Option<Epoch> {
        match topic {
            FeedTopic::Names(prefix) => {
                self.policy.covers(prefix).then(|| self.since(prefix).unwrap_or(opening))
            }
            FeedTopic::Patches => self.policy.has_patches().then(|| self.patches_since.unwrap_or(opening)),
            FeedTopic::Channels(_) => Some(Epoch(0)),
        }
    }

    fn since(&self, prefix: &[u8]) -> Option<Epoch> {
        self.since.iter().filter(|(covered, _)| prefix.starts_with(covered)).map(|&(_, epoch)| epoch).min()
    }

    /// The last position before each cold start that is still known, oldest first. `opening` is the view's first epoch.
    pub(crate) fn stops(&self, opening: Epoch) -> Vec<FeedPosition> {
        let lasts = self.starts.first_epochs(opening).filter_map(|first| first.0.checked_sub(1));
        lasts.map(|last| self.end_of(Epoch(last), opening)).collect()
    }

    /// `opening` is the view's first epoch, or any later one up to this.
    pub(crate) fn end_of(&self, epoch: Epoch, opening: Epoch) -> FeedPosition {
        FeedPosition {
            era: self.era,
            epoch: epoch.next(),
            commits: 0,
            start: self.starts.name_of(epoch, opening),
        }
    }
}

impl FeedOrders {
    /// An order counts only if its author knew the one before, so a late copy undoes nothing.
    pub fn take(&mut self, revision: u64, policy: FeedPolicy) {
        if self.is_next(revision, &policy) {
            (self.revision, self.policy) = (revision, policy);
        }
    }

    pub fn is_next(&self, revision: u64, policy: &FeedPolicy) -> bool {
        self.revision.checked_add(1) == Some(revision) && policy.is_valid()
    }

    pub fn await_view(&self) -> bool {
        self.revision != self.in_view.revision
    }

    /// `opened` is the first epoch of the view that ends, if that has had a recovery point.
    pub fn begin_view(&mut self, era: Incarnation, opened: Option<Epoch>, starts: Starts) {
        let old = &self.in_view;
        let former =
            BTreeSet::from_iter(old.since.iter().map(|(prefix, _)| prefix).chain(&old.policy.prefixes));
        let named = self
            .policy
            .prefixes
            .iter()
            .chain(former.into_iter().filter(|it| !self.policy.prefixes.contains(*it)));
        let kept = named.filter(|it| old.policy.covers(it) && self.policy.covers(it)).take(2 * MAX_PREFIXES);
        let since = kept.filter_map(|it| Some((it.clone(), old.since(it).or(opened)?))).collect();
        let keeps_patches = self.in_view.policy.has_patches() && self.policy.has_patches();
        let patches_since = self.in_view.patches_since.or(opened).filter(|_| keeps_patches);
        let stays_off =
            !self.in_view.is_on() && self.policy.prefixes.is_empty() && !self.policy.has_patches();
        let off_since = self.in_view.off_since.or(opened).filter(|_| stays_off);
        self.in_view = Feed {
            revision: self.revision,
            policy: self.policy.clone(),
            since,
            patches_since,
            off_since,
            era,
            starts,
        };
    }
}

impl Prefixes {
    pub fn new(prefixes: impl IntoIterator<Item = Vec<u8>>) -> Prefixes {
        Prefixes(prefixes.into_iter().collect())
    }

    pub fn cover(&self, name: &[u8]) -> bool {
        self.0.iter().any(|prefix| name.starts_with(prefix))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The notes of a record. While nothing is watched, this test is all that the feed costs a transaction.
    #[inline]
    pub(crate) fn describe(&self, with: Describer, held: &Objects, writes: &[(ObjectId, Value)]) -> Value {
        if self.is_empty() || writes.is_empty() {
            return Value::ABSENT;
        }
        let mut notes = Notes::default();
        with(self, held, writes, &mut notes);
        notes.into_value()
    }
}

impl Notes {
    pub fn add(&mut self, subject: NoteSubject, body: &[u8]) {
        let body = if self.0.len() <= MAX_NOTES_BYTES { body } else { &[] };
        postcard::to_io(&(subject, body.len()), &mut self.0).expect("a vector takes any write");
        self.0.extend_from_slice(body);
    }

    pub fn into_value(self) -> Value {
        if self.0.len() <= MAX_NOTES_BYTES {
            return self.0[..].into();
        }
        let prefixes = Notes::read(&self.0).map(|(subject, body)| match subject {
            NoteSubject::Name(name) => name,
            NoteSubject::Unknown => body,
            _ => &[],
        });
        let shared =
            prefixes.reduce(|one, next| &one[..one.iter().zip(next).take_while(|(a, b)| a == b).count()]);
        let mut unknown = Notes::default();
        unknown.add(NoteSubject::Unknown, shared.unwrap_or_default());
        unknown.0[..].into()
    }

    /// Bytes that are no notes end them with [`NoteSubject::Unknown`]. Only a guest can have sent those.
    pub fn read(mut bytes: &[u8]) -> impl Iterator<Item = Note<'_>> + Clone {
        std::iter::from_fn(move || {
            let note;
            (note, bytes) = Notes::take(bytes)?;
            Some(note)
        })
    }

    /// The first note, and the bytes after it.
    pub(crate) fn take(bytes: &[u8]) -> Option<(Note<'_>, &[u8])> {
        (!bytes.is_empty())
            .then(|| postcard::take_from_bytes(bytes).unwrap_or(((NoteSubject::Unknown, &[][..]), &[])))
    }

    /// A record's notes, after one with the patches of its writes. No limit applies to that.
    pub(crate) fn after_patches<'a>(patches: impl Iterator<Item = Patch<'a>>, notes: &[u8]) -> Value {
        let body =
            patches.fold(Vec::new(), |body, it| postcard::to_extend(&it, body).expect("a vector grows"));
        let head = postcard::to_stdvec(&(NoteSubject::Patches, body.len())).expect("a vector grows");
        [&head, &body, notes].concat()[..].into()
    }
}

impl FeedTopic {
    pub fn prefix(&self) -> &[u8] {
        match self {
            FeedTopic::Names(prefix) | FeedTopic::Channels(prefix) => prefix,
            FeedTopic::Patches => &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_starts_with_the_first_view_that_opens_and_again_after_a_break() {
        let mut orders = FeedOrders::default();
        let mut order = |revision, prefixes: &[&str], opened: Option<u64>| {
            let prefixes = prefixes.iter().map(|prefix| prefix.as_bytes().into()).collect();
            orders.take(revision, FeedPolicy { prefixes, ..FeedPolicy::default() });
            orders.begin_view(Incarnation(1), opened.map(Epoch), Starts::default());
            orders.in_view.start_of(&FeedTopic::Names(b"berth:7"[..].into()), Epoch(100)).map(|epoch| epoch.0)
        };
        assert_eq!(order(1, &["berth:"], Some(5)), Some(100));
        assert_eq!(order(1, &[], None), Some(100), "a late copy has counted");
        assert_eq!(order(2, &["berth:", "b"], Some(20)), Some(20));
        assert_eq!(order(3, &["b"], Some(30)), Some(20));
        assert_eq!(order(4, &["berth:77"], Some(40)), None);
        assert_eq!(order(5, &["b"], Some(50)), Some(100));
    }

    #[test]
    fn bug_4150_a_prefix_keeps_its_start_while_any_watch_covers_it() {
        let mut orders = FeedOrders::default();
        for (revision, prefix) in (1..).zip(["ab", "a", "abc", "", "abc"]) {
            orders.take(revision, FeedPolicy { prefixes: [prefix.into()].into(), ..FeedPolicy::default() });
            orders.begin_view(Incarnation(1), Some(Epoch(revision - 1)), Starts::default());
            let start =
                |prefix: &[u8]| orders.in_view.start_of(&FeedTopic::Names(prefix.into()), Epoch(revision));
            assert_eq!(start(b"abc"), Some(Epoch(1)));
            assert_eq!(start(b"ax"), matches!(prefix, "a" | "").then_some(Epoch(revision)));
        }
    }

    #[test]
    fn bug_3171_notes_that_are_too_long_are_a_gap_only_under_their_own_prefix() {
        let (mut notes, body) = (Notes::default(), vec![0; MAX_NOTES_BYTES]);
        [b"jobs:11", b"jobs:12", b"jobs:20"]
            .iter()
            .for_each(|name| notes.add(NoteSubject::Name(*name), &body));
        assert_eq!(Vec::from_iter(Notes::read(&notes.into_value())), [(NoteSubject::Unknown, &b"jobs:"[..])]);
    }
}
