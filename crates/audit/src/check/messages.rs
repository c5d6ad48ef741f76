//! A subscriber hears of just the transactions that committed, once each, in the order of each list, and with no hole.

use std::collections::BTreeMap;

use super::effects::Effects;
use super::{Promise, Violation};
use crate::history::{Hearing, History};

pub fn check(history: &History, effects: &Effects, found: &mut Vec<Violation>) {
    let faults = history.hearings.iter().filter_map(|hearing| replay(effects, hearing).err());
    found.extend(faults.map(|evidence| Promise::MessagesAreOfCommits.broken(evidence)));
}

fn replay(effects: &Effects, Hearing { since, ids, reached_end }: &Hearing) -> Result<(), String> {
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    for &id in ids {
        let fate = effects.txns.get(&id).ok_or(format!("nobody has sent {id}"))?;
        fate.txn.appends.iter().for_each(|key| by_key.entry(key).or_default().push(id));
    }
    for (key, list) in &effects.lists {
        let heard = by_key.remove(key).unwrap_or_default();
        let fates =
            list.order.iter().filter_map(|id| effects.txns.get(id)).filter(|fate| fate.txn.publishes());
        let due = fates.skip_while(|fate| fate.sent <= Some(*since) && heard.first() != Some(&fate.txn.id));
        let due = Vec::from_iter(due.map(|fate| fate.txn.id));
        if !due.starts_with(&heard) || *reached_end && due != heard {
            return Err(format!(
                "from {since:?} on, key {key} has got {due:?}, but a subscriber has heard of {heard:?}"
            ));
        }
    }
    Ok(())
}
