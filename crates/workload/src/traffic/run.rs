//! A transaction's body, as a state machine, so that a driver may block between reads or not.

use super::value::Encoded;
use crate::{Access, Generator, Random, Seen, Tag, Transaction, mix};
use rand::SeedableRng;
use smallvec::SmallVec;

/// One run of a body:
///
/// ```text
/// while let Some(access) = run.next_access() { run.read(value of access.object) }
/// put run.seen() in the record, and only then hand run.writes() to the store
/// ```
#[derive(Clone, Debug)]
pub struct Run<'a> {
    generator: &'a Generator,
    transaction: &'a Transaction,
    seen: SmallVec<[Seen; 8]>,
    next: Option<u32>,
}

impl Generator {
    /// Begins one run of the transaction's body.
    pub fn run<'a>(&'a self, transaction: &'a Transaction) -> Run<'a> {
        let next = transaction.known.first().copied();
        Run { generator: self, transaction, seen: SmallVec::new(), next }
    }
}

impl Run<'_> {
    /// The object to read next. The same until [`Run::read`] is called.
    pub fn next_access(&self) -> Option<Access> {
        self.next.map(|object| Access { object, write: self.seen.len() < self.transaction.writes })
    }

    /// Takes the value of the object that [`Run::next_access`] named. Empty means that it does not exist.
    pub fn read(&mut self, value: &[u8]) {
        let object = self.next.take().expect("the run asked for an object");
        let tag = self.generator.values().decode(object, value);
        self.seen.push(Seen { object, tag });
        if self.seen.len() < self.transaction.objects {
            self.next = Some(
                self.transaction.known.get(self.seen.len()).copied().unwrap_or_else(|| self.follow(tag)),
            );
        }
    }

    /// The object that a value points to, for this transaction.
    fn follow(&self, tag: Tag) -> u32 {
        let mut random =
            Random::seed_from_u64(mix(mix(self.transaction.seed, self.seen.len() as u64), tag.0));
        let taken = |object| self.seen.iter().any(|seen| seen.object == object);
        self.generator.draw(&self.transaction.arrival, &mut random, taken)
    }

    pub fn seen(&self) -> &[Seen] {
        &self.seen
    }

    /// The new values, once everything has been read.
    pub fn writes(&self) -> impl Iterator<Item = (u32, Encoded)> {
        assert!(self.next.is_none(), "what a run writes depends on all its reads");
        let tag = Tag::after(self.transaction.seed, &self.seen);
        let written = self.seen[..self.transaction.writes].iter();
        written.map(move |seen| (seen.object, self.generator.values().encode(seen.object, tag)))
    }
}
