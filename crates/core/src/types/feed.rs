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
/// A record whose notes would be longer has only [`NoteSubject::Unknown`].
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
    /// The first epoch of each prefix. One that is missing begins with this view.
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
                let covering = self.policy.prefixes.iter().filter(|watched| prefix.starts_with(watched));
                covering.map(|watched| self.since(watched).unwrap_or(opening)).min()
            }
            FeedTopic::Patches => self.policy.has_patches().then(|| self.patches_since.unwrap_or(opening)),
            FeedTopic::Channels(_) => Some(Epoch(0)),
        }
    }

    fn since(&self, watched: &[u8]) -> Option<Epoch> {
        self.since.iter().find(|(prefix, _)| prefix == watched).map(|&(_, epoch)| epoch)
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
        let kept = self.in_view.policy.prefixes.intersection(&self.policy.prefixes);
        let since = kept.filter_map(|it| Some((it.clone(), self.in_view.since(it).or(opened)?))).collect();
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
        if self.0.len() <= MAX_NOTES_BYTES {
            postcard::to_io(&(subject, body.len()), &mut self.0).expect("a vector takes any write");
            self.0.extend_from_slice(body);
        }
    }

    pub fn into_value(mut self) -> Value {
        if self.0.len() > MAX_NOTES_BYTES {
            self.0.clear();
            self.add(NoteSubject::Unknown, &[]);
        }
        self.0[..].into()
    }

    /// Bytes that are no notes end them with [`NoteSubject::Unknown`]. Only a guest can have sent those.
    pub fn read(mut bytes: &[u8]) -> impl Iterator<Item = (NoteSubject<'_>, &[u8])> + Clone {
        std::iter::from_fn(move || {
            let next = (!bytes.is_empty()).then(|| postcard::take_from_bytes(bytes))?;
            let note;
            (note, bytes) = next.unwrap_or(((NoteSubject::Unknown, &[][..]), &[]));
            Some(note)
        })
    }

    /// A record's notes, after one with the patches of its writes. No limit applies to that.
    pub(crate) fn after_patches<'a>(patches: impl Iterator<Item = Patch<'a>>, notes: &[u8]) -> Value {
        let body =
            patches.fold(Vec::new(), |body, it| postcard::to_extend(&it, body).expect("a vector grows"));
        let head = postcard::to_stdvec(&(NoteSubject::Patches, body.len())).expect("a vector grows");
        [&head, &body, notes].concat()[..].into()
    }

    /// Those that concern the reader of a topic.
    pub(crate) fn for_reader(notes: &Value, topic: &FeedTopic) -> Value {
        if *topic == FeedTopic::Patches {
            return match postcard::take_from_bytes::<(NoteSubject, &[u8])>(notes) {
                Ok(((NoteSubject::Patches, _), [])) => notes.clone(),
                Ok(((NoteSubject::Patches, _), rest)) => notes[..notes.len() - rest.len()].into(),
                _ => Value::ABSENT,
            };
        }
        let concerns = |(subject, body): &(NoteSubject, &[u8])| match (subject, topic) {
            (NoteSubject::Name(name), FeedTopic::Names(prefix))
            | (NoteSubject::Channel(name), FeedTopic::Channels(prefix)) => name.starts_with(prefix),
            (NoteSubject::Everything, FeedTopic::Names(_)) => true,
            (NoteSubject::Unknown, FeedTopic::Names(prefix)) => {
                body.starts_with(prefix) || prefix.starts_with(body)
            }
            _ => false,
        };
        if Notes::read(notes).all(|note| concerns(&note)) {
            return notes.clone();
        }
        let mut kept = Notes::default();
        Notes::read(notes).filter(concerns).for_each(|(subject, body)| kept.add(subject, body));
        kept.into_value()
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
        assert_eq!(order(3, &["b"], Some(30)), Some(30));
        assert_eq!(order(4, &["berth:77"], Some(40)), None);
        assert_eq!(order(5, &["b"], Some(50)), Some(100));
    }

    #[test]
    fn patches_that_a_writer_has_forged_reach_nobody() {
        let mut forged = Notes::default();
        forged.add(NoteSubject::Patches, b"forged");
        let notes = Notes::after_patches(std::iter::empty(), &forged.into_value());
        let read = Notes::for_reader(&notes, &FeedTopic::Patches);
        assert_eq!(Vec::from_iter(Notes::read(&read)), [(NoteSubject::Patches, &[][..])]);
    }

    #[test]
    fn garbled_notes_say_that_anything_may_have_changed() {
        let mut notes = Notes::default();
        notes.add(NoteSubject::Name(b"crane"), b"up");
        let whole = notes.into_value();
        let berths = FeedTopic::Names(b"berth"[..].into());
        assert_eq!(Notes::for_reader(&whole, &berths), Value::ABSENT);
        let cut = Notes::for_reader(&whole[..whole.len() - 1].into(), &berths);
        assert_eq!(Vec::from_iter(Notes::read(&cut)), [(NoteSubject::Unknown, &[][..])]);
    }
}
