//! Works out which transactions took effect, and in what order on each key, and checks all that can be
//! checked a key at a time.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use super::{Promise, Violation};
use crate::history::{ACCOUNTS, Answer, History, Key, Request, State, Txn, TxnId, Way};

pub struct Effects<'h> {
    pub txns: BTreeMap<TxnId, Fate<'h>>,
    pub lists: BTreeMap<Key, List<'h>>,
}

/// All that is known of one transaction, however often it was sent.
pub struct Fate<'h> {
    pub txn: &'h Txn,
    /// When the first request that was not refused was sent.
    pub sent: Option<Duration>,
    /// The request that was acknowledged first.
    pub acknowledged: Option<&'h Request>,
    /// Somebody read one of its appends.
    seen: bool,
}

#[derive(Default)]
pub struct List<'h> {
    /// The longest that it was ever read.
    pub order: &'h [TxnId],
    /// Transactions that were applied, but whose append here nobody read.
    pub unread: Vec<TxnId>,
    last_read_sent: Option<Duration>,
}

impl<'h> Effects<'h> {
    pub fn gather(history: &'h History, found: &mut Vec<Violation>) -> Self {
        let mut effects = Effects { txns: BTreeMap::new(), lists: BTreeMap::new() };
        for request in &history.requests {
            effects.note(request, found);
        }
        effects.merge_reads(found);
        effects.trace_appends(found);
        effects.find_unread(found);
        effects
    }

    fn note(&mut self, request: &'h Request, found: &mut Vec<Violation>) {
        let txn = &request.txn;
        let fate =
            self.txns.entry(txn.id).or_insert(Fate { txn, sent: None, acknowledged: None, seen: false });
        if !request.answer.is_refusal() {
            fate.sent = Some(fate.sent.map_or(request.sent, |sent| sent.min(request.sent)));
        }
        if request.answer.is_acknowledgement() {
            let first = fate.acknowledged.get_or_insert(request);
            if first.answer != request.answer {
                found.push(Promise::TokenGivesFirstResult.broken(format!("{first:?}, but {request:?}")));
            }
            if request.answered < first.answered {
                *first = request;
            }
        }
        for &key in &txn.appends {
            self.lists.entry(key).or_default();
        }
    }

    fn merge_reads(&mut self, found: &mut Vec<Violation>) {
        for fate in self.txns.values() {
            for (key, read) in fate.reads() {
                let list = self.lists.entry(key).or_default();
                list.last_read_sent = list.last_read_sent.max(fate.sent);
                if read.starts_with(list.order) {
                    list.order = read;
                } else if !list.order.starts_with(read) {
                    let evidence = format!("key {key} was {:?}, but {:?}", list.order, fate.acknowledged);
                    found.push(Promise::OneVersion.broken(evidence));
                }
            }
        }
    }

    fn trace_appends(&mut self, found: &mut Vec<Violation>) {
        for (key, list) in &self.lists {
            let mut met = HashSet::new();
            for id in list.order {
                let Some(fate) = self.txns.get_mut(id).filter(|fate| fate.txn.appends.contains(key)) else {
                    found.push(Promise::OneVersion.broken(format!("nobody appended {id} to key {key}")));
                    continue;
                };
                fate.seen = true;
                if fate.sent.is_none() || fate.txn.way == Way::Failing {
                    found
                        .push(Promise::RefusedIsNotApplied.broken(format!("key {key} holds {:?}", fate.txn)));
                }
                if !met.insert(id) {
                    found
                        .push(Promise::AppliedAtMostOnce.broken(format!("key {key} repeats {:?}", fate.txn)));
                }
            }
        }
    }

    fn find_unread(&mut self, found: &mut Vec<Violation>) {
        for (id, fate) in self.txns.iter().filter(|(_, fate)| fate.wrote()) {
            for key in &fate.txn.appends {
                let list = self.lists.get_mut(key).expect("every key that was appended to has a list");
                if list.order.contains(id) {
                    continue;
                }
                list.unread.push(*id);
                if let Some(request) = fate.acknowledged.filter(|r| Some(r.answered) < list.last_read_sent) {
                    found.push(
                        Promise::AcknowledgedWritesSurvive.broken(format!("key {key} lacks {request:?}")),
                    );
                }
            }
        }
    }

    /// The census read every list, and found the balances that the applied transfers add up to.
    pub fn check_census(&self, history: &History, found: &mut Vec<Violation>) {
        let census = history.periods.iter().find(|period| period.state == State::Census);
        let from = census.map_or(Duration::MAX, |period| period.from);
        let missed = self.lists.values().filter(|list| list.last_read_sent < Some(from)).count();
        let balances = history.requests.iter().find_map(|request| match &request.answer {
            Answer::Balances(balances) if request.sent >= from => Some(balances),
            _ => None,
        });
        let Some(balances) = balances.filter(|_| missed == 0) else {
            found.push(
                Promise::CensusIsComplete.broken(format!("{missed} lists, or the accounts, were not read")),
            );
            return;
        };
        let mut expected = vec![0; ACCOUNTS];
        for transfer in self.txns.values().filter(|fate| fate.wrote()).filter_map(|fate| fate.txn.transfer) {
            expected[transfer.from] -= transfer.amount;
            expected[transfer.to] += transfer.amount;
        }
        if *balances != expected {
            found
                .push(Promise::MoneyIsConserved.broken(format!("ended with {balances:?}, not {expected:?}")));
        }
    }
}

impl<'h> Fate<'h> {
    pub fn took_effect(&self) -> bool {
        self.seen || self.acknowledged.is_some()
    }

    fn wrote(&self) -> bool {
        self.took_effect() && self.txn.way != Way::Failing
    }

    pub fn reads(&self) -> impl Iterator<Item = (Key, &'h [TxnId])> {
        let lists = match self.acknowledged {
            Some(Request { answer: Answer::Lists(lists), .. }) => lists.as_slice(),
            _ => &[],
        };
        self.txn.keys_of(lists).into_iter().zip(lists.iter().map(Vec::as_slice))
    }
}
