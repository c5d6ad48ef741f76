//! The feed has each transaction once and whole, in an order that explains what they read.

use std::collections::{BTreeMap, BTreeSet};

use super::effects::Effects;
use super::{Promise, Violation};
use crate::history::{ACCOUNTS, FedCommit, FedStretch, History, Key, Way};

/// What a mirror holds. After a gap it knows only what it has been told since.
struct Replica {
    lengths: BTreeMap<Key, usize>,
    balances: [i64; ACCOUNTS],
    is_whole: bool,
}

pub fn check(history: &History, effects: &Effects, found: &mut Vec<Violation>) {
    let has_restore =
        history.requests.iter().any(|it| it.txn.way == Way::Backup && !it.txn.appends.is_empty());
    for stretches in &history.mirrors {
        let checked = match stretches.len() > 1 && !has_restore {
            true => Err("a mirror was told of a gap, though nothing was restored or dropped".into()),
            false => (stretches.iter().enumerate())
                .try_for_each(|(nth, it)| replay(effects, it, nth == 0, nth + 1 == stretches.len())),
        };
        found.extend(checked.err().map(|evidence| Promise::FeedHasEveryCommit.broken(evidence)));
    }
}

fn replay(effects: &Effects, stretch: &FedStretch, is_first: bool, is_last: bool) -> Result<(), String> {
    let mut replica = Replica { lengths: BTreeMap::new(), balances: [0; ACCOUNTS], is_whole: is_first };
    for commit in stretch {
        replica.apply(effects, commit).map_err(|problem| format!("{problem}: {commit:?}"))?;
    }
    let lacks = |&(&key, length): &(&Key, usize)| replica.length(key).is_some_and(|has| has != length);
    match effects.lists.iter().map(|(key, list)| (key, list.order.len())).find(lacks).filter(|_| is_last) {
        Some((key, length)) => {
            Err(format!("key {key} ends with {length} ids, and its mirror with {:?}", replica.length(*key)))
        }
        None => Ok(()),
    }
}

impl Replica {
    fn length(&self, key: Key) -> Option<usize> {
        self.lengths.get(&key).copied().or(self.is_whole.then_some(0))
    }

    fn apply(&mut self, effects: &Effects, commit: &FedCommit) -> Result<(), String> {
        if let Some(first) = commit.appends.first() {
            let fate = effects.txns.get(&first.last).ok_or("nobody has sent it")?;
            let told = BTreeSet::from_iter(commit.appends.iter().map(|append| (append.key, append.last)));
            if told != fate.txn.appends.iter().map(|&key| (key, first.last)).collect() {
                return Err(format!("it is not all of {:?}", fate.txn));
            }
            let is_other = |(key, read): &(Key, &[_])| self.length(*key).is_some_and(|has| has != read.len());
            // Such a loop's reads may be of keys that it does not watch.
            if let Some((key, read)) = fate.reads().find(is_other).filter(|_| !fate.txn.locks) {
                return Err(format!(
                    "it read {} ids in key {key}, whose mirror had {:?}",
                    read.len(),
                    self.length(key)
                ));
            }
        }
        for append in &commit.appends {
            let stored = effects.lists.get(&append.key).and_then(|list| list.order.get(append.length - 1));
            if stored != Some(&append.last)
                || self.length(append.key).is_some_and(|has| has + 1 != append.length)
            {
                return Err(format!("its append is not the next to key {}", append.key));
            }
            self.lengths.insert(append.key, append.length);
        }
        commit.balances.iter().for_each(|&(account, balance)| self.balances[account] = balance);
        if self.is_whole && self.balances.iter().sum::<i64>() != 0 {
            return Err("the mirror's balances do not add up after it".into());
        }
        Ok(())
    }
}
