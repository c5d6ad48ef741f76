//! Checks that a store's whole history is strictly serializable, and that its census agrees.
//!
//! The history is replayed on a table of counts. A transaction is replayed once all its objects have the counts
//! that it read, at the earliest moment that is after its sending and after its predecessors. That moment must
//! not be after its answer.

use crate::body::{Count, Object};
use crate::driver::{Done, Micros};
use anyhow::{Result, bail, ensure};
use std::collections::HashMap;

pub fn verify(objects: Object, history: &[Done], census: &[Done]) -> Result<()> {
    let mut readers: HashMap<(Object, Count), usize> = HashMap::new();
    for (index, txn) in history.iter().enumerate() {
        for &(object, count) in &txn.read {
            ensure!(
                readers.insert((object, count), index).is_none(),
                "lost write: object {object} left {count} twice"
            );
        }
    }

    let mut table: Vec<(Count, Micros)> = vec![(0, 0); objects as usize];
    let mut lacking: Vec<usize> =
        history.iter().map(|txn| txn.read.iter().filter(|(_, count)| *count > 0).count()).collect();
    let mut ready: Vec<usize> = (0..history.len()).filter(|&index| lacking[index] == 0).collect();
    while let Some(index) = ready.pop() {
        let txn = &history[index];
        let moment = txn.read.iter().map(|&(object, _)| table[object as usize].1).fold(txn.sent, Micros::max);
        ensure!(moment <= txn.answered, "a transaction read from one that began after its answer: {txn:?}");
        for &(object, count) in &txn.read {
            table[object as usize] = (count + 1, moment);
            if let Some(&next) = readers.get(&(object, count + 1)) {
                lacking[next] -= 1;
                ready.extend((lacking[next] == 0).then_some(next));
            }
        }
    }
    if let Some(stuck) = lacking.iter().position(|&lacking| lacking > 0) {
        bail!("a cycle, or a write that nobody was told of, comes before {:?}", history[stuck]);
    }

    let mut counted = 0;
    for &(object, count) in census.iter().flat_map(|page| &page.read) {
        let (expected, _) = table[object as usize];
        ensure!(count == expected, "object {object} ends at {count}, after {expected} acknowledged writes");
        counted += 1;
    }
    ensure!(counted == objects, "the census found {counted} of {objects} objects");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When it was sent and answered, and what it read of objects 0 and 1.
    type Txn<'a> = (Micros, Micros, &'a [(Object, Count)]);

    fn verdict(history: &[Txn], census: [Count; 2]) -> String {
        let done = |&(sent, answered, read): &(_, _, &[_])| Done {
            read: read.to_vec(),
            due: sent,
            sent,
            answered,
            retries: 0,
        };
        let history: Vec<Done> = history.iter().map(done).collect();
        let census = done(&(99, 99, &[(0, census[0]), (1, census[1])]));
        verify(2, &history, &[census]).map_or_else(|error| error.to_string(), |()| "sound".into())
    }

    #[test]
    fn accepts_a_sound_history_and_names_what_is_wrong_with_others() {
        assert_eq!(verdict(&[(1, 9, &[(0, 1), (1, 0)]), (2, 3, &[(0, 0)])], [2, 1]), "sound");
        assert!(verdict(&[(1, 9, &[(0, 0)]), (2, 3, &[(0, 0)])], [1, 0]).contains("lost write"));
        assert!(verdict(&[(1, 2, &[(0, 1)]), (3, 4, &[(0, 0)])], [2, 0]).contains("began after"));
        assert!(verdict(&[(1, 9, &[(0, 0), (1, 1)]), (1, 9, &[(0, 1), (1, 0)])], [2, 2]).contains("cycle"));
        assert!(verdict(&[(1, 2, &[(0, 0), (1, 0)])], [1, 0]).contains("object 1 ends at 0"));
        assert!(verdict(&[(1, 2, &[(0, 0)])], [2, 0]).contains("object 0 ends at 2"));
    }
}
