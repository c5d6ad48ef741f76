//! One connection's patterns, filed by how they begin. A channel is tried only on those that begin as it does.

use crate::commands::glob::Glob;
use harbor::feed::Position;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Bound;
use std::sync::Arc;

/// One step of a search ends after so many [of a match](Glob::steps).
const STEPS_AT_ONCE: usize = 64 << 10;

/// The length of a pattern's literal prefix, up to 127, and its hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Head(u8, u64);

/// A bit for each length that a head has had.
#[derive(Clone, Copy, Default)]
pub struct HeadLengths(u128);

type FiledAs = (Head, Arc<[u8]>);

#[derive(Default)]
pub struct Patterns {
    /// Each is for the messages after its position.
    filed: BTreeMap<FiledAs, (Glob, Position)>,
    lengths: HeadLengths,
}

/// The last pattern that a search has tried.
#[derive(Default)]
pub struct Search(Option<FiledAs>);

pub enum Found {
    Match(Arc<[u8]>, Position),
    /// Others are to run before it goes on.
    NoneYet,
    NoMore,
}

impl Head {
    pub fn of(pattern: &[u8]) -> Head {
        let prefix = Glob::prefix_of(pattern);
        Head::new(&prefix[..prefix.len().min(u128::BITS as usize - 1)])
    }

    fn new(prefix: &[u8]) -> Head {
        let mut hasher = DefaultHasher::new();
        hasher.write(prefix);
        Head(prefix.len() as u8, hasher.finish())
    }
}

impl HeadLengths {
    pub fn add(&mut self, head: Head) {
        self.0 |= 1 << head.0;
    }

    /// The heads of the patterns that may match a channel, in order.
    pub fn heads_of(self, channel: &[u8]) -> impl Iterator<Item = Head> {
        let bits = if channel.starts_with(harbor::internal::REDIS_RESERVED) { 0 } else { self.0 };
        let lengths = (0..(u128::BITS - bits.leading_zeros()) as usize).filter(move |it| bits >> it & 1 == 1);
        lengths.map_while(|length| channel.get(..length).map(Head::new))
    }
}

impl Patterns {
    pub fn insert(&mut self, pattern: &[u8], glob: Glob, since: Position) {
        self.lengths.add(Head::of(pattern));
        self.filed.insert((Head::of(pattern), pattern.into()), (glob, since));
    }

    pub fn remove(&mut self, pattern: &[u8]) {
        self.filed.remove(&(Head::of(pattern), pattern.into()));
    }

    pub fn has(&self, head: Head) -> bool {
        self.filed.range((head, Arc::default())..).next().is_some_and(|((other, _), _)| *other == head)
    }

    /// In an order that does not change.
    pub fn after(&self, last: Option<&[u8]>) -> impl Iterator<Item = &Arc<[u8]>> {
        let from = last.map_or(Bound::Unbounded, |last| Bound::Excluded((Head::of(last), last.into())));
        self.filed.range((from, Bound::Unbounded)).map(|((_, pattern), _)| pattern)
    }

    /// Goes on to the next pattern that matches, but does only so much.
    pub fn search(&self, channel: &[u8], search: &mut Search) -> Found {
        let mut steps = 0;
        for head in self.lengths.heads_of(channel) {
            let from = match &search.0 {
                Some(last) if last.0 > head => continue,
                Some(last) if last.0 == head => Bound::Excluded(last.clone()),
                _ => Bound::Included((head, Arc::default())),
            };
            let filed = self.filed.range((from, Bound::Unbounded));
            for (place, (glob, since)) in filed.take_while(|(place, _)| place.0 == head) {
                steps += glob.steps(channel);
                let is_match = glob.matches(channel);
                if is_match || steps >= STEPS_AT_ONCE {
                    search.0 = Some(place.clone());
                    return if is_match { Found::Match(place.1.clone(), *since) } else { Found::NoneYet };
                }
            }
        }
        Found::NoMore
    }
}
