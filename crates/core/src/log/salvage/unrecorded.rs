//! The views that only stores know of: the directories that had their recovery points are lost, or are of other times.
//!
//! A keeper writes only in a view that has opened, and each pack names its view, and says where the log starts. It does not say
//! how it was coded, or where the view before it ended. So the code is the one under which the most seals hold. And the view
//! before ends with the last epoch that is known to be durable: its others are a gap, which a salvage of its own history fills.

use super::lineage::Chosen;
use super::stores::Stores;
use super::survey::Survey;
use super::{ReadFile, SalvageError, Wreck};
use crate::log::block;
use crate::types::membership::Member;
use crate::types::recovery_point::{History, Progress, RecoveryPoint, ViewSpan, ViewTag};
use crate::types::{Epoch, Format, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// What all stores have of one view.
struct LaterView {
    tag: ViewTag,
    /// The least and the most that its keepers have known.
    oldest: Progress,
    newest: Progress,
    first_pack: Epoch,
    holders: BTreeSet<NodeId>,
    /// Each k for which all its batches have the right lengths.
    codes: Vec<usize>,
}

impl Wreck {
    /// Those that may follow the `known` history, which is durable through that epoch, and lead up to the `goal`. Oldest first.
    pub(super) fn histories_in_stores(
        &self,
        known: Option<(&Chosen, Epoch)>,
        goal: Option<&Chosen>,
        read: ReadFile,
    ) -> Result<Vec<Chosen>, SalvageError> {
        let (mut histories, mut durable) = (Vec::<Chosen>::new(), known.map_or(Epoch(0), |(_, it)| it));
        let mut views = self.later_views(known.map(|(chosen, _)| chosen), read)?;
        views.retain(|view| goal.is_none_or(|goal| view.tag.view < goal.point.history.tag().view));
        for view in views {
            let before = histories.last().or(known.map(|(chosen, _)| chosen));
            if before.is_some_and(|before| !view.may_follow(&before.point.history, durable)) {
                continue;
            }
            let members = before.or(goal).map(|it| it.point.members.iter().map(|member| member.id).collect());
            let listed = BTreeSet::from_iter(self.listed.iter().copied());
            let mut rosters = Vec::from_iter(members.into_iter().chain([listed, view.holders.clone()]));
            rosters.retain(|roster| roster.is_superset(&view.holders));
            rosters.dedup();
            let codes = rosters.iter().flat_map(|roster| {
                view.codes.iter().filter(|&&k| k <= roster.len() / 2 + 1).map(move |&k| (roster, k))
            });
            let guesses = Vec::from_iter(codes.map(|(roster, k)| view.after(before, durable, roster, k)));
            let (mut best, is_open) = (None::<(usize, Chosen)>, guesses.len() > 1);
            for guess in guesses {
                let rebuilt = if is_open { self.epochs_rebuilt_by(&guess, read)? } else { 0 };
                if best.as_ref().is_none_or(|&(most, _)| most < rebuilt) {
                    best = Some((rebuilt, guess));
                }
            }
            if let Some((_, history)) = best {
                histories.push(history);
                durable = view.newest.durable;
            }
        }
        Ok(histories)
    }

    /// A store that has left the known history earlier says nothing of how that goes on.
    fn later_views(&self, known: Option<&Chosen>, read: ReadFile) -> Result<Vec<LaterView>, SalvageError> {
        let is_later = |tag: ViewTag| known.is_none_or(|it| tag.view > it.point.history.tag().view);
        let most = self.listed.len().max(known.map_or(0, |it| it.point.members.len()));
        let (mut stores, mut codes) = (Stores::default(), BTreeMap::new());
        self.read_stores(read, |store, file, bytes| {
            stores.read(self.disk_salt, store, file, bytes, |_, (tag, _), batch| {
                if is_later(tag) {
                    codes.entry(tag).or_insert_with(|| Vec::from_iter(1..=most)).retain(|&k| fits(batch, k));
                }
            })
        })?;
        let has_parted = |store| {
            known.is_some_and(|known| {
                stores.in_store(store).any(|it| !is_later(it.tag) && it.is_apart_from(known))
            })
        };
        let mut views = BTreeMap::<ViewTag, LaterView>::new();
        let trusted = (0..self.stores.len()).filter(|&store| !has_parted(store));
        for remains in trusted.flat_map(|store| stores.in_store(store)) {
            let (tag, oldest, newest) = (remains.tag, remains.oldest, remains.progress);
            let (Some(codes), Some((first_pack, _))) = (codes.get(&tag), remains.epochs()) else { continue };
            let (holders, codes) = (BTreeSet::new(), codes.clone());
            let view =
                views.entry(tag).or_insert(LaterView { tag, oldest, newest, first_pack, holders, codes });
            view.oldest = std::cmp::min_by_key(view.oldest, oldest, |it| it.durable);
            view.newest.merge(newest);
            view.first_pack = view.first_pack.min(first_pack);
            view.holders.extend(remains.holders());
        }
        Ok(views.into_values().collect())
    }

    fn epochs_rebuilt_by(&self, guess: &Chosen, read: ReadFile) -> Result<usize, SalvageError> {
        let mut survey = Survey::new(guess, self.disk_salt);
        self.read_stores(read, |store, file, bytes| survey.read_store(store, file, bytes))?;
        Ok(survey.epochs.len())
    }
}

impl LaterView {
    /// A recovery carries over all that was durable, and keeps the log or begins a new one.
    fn may_follow(&self, history: &History, durable: Epoch) -> bool {
        let (last, log_id) = (history.tag().view, self.newest.log_id);
        last < self.tag.view
            && durable <= self.oldest.durable
            && (log_id == history.log_id || last < log_id.view)
    }

    fn after(&self, before: Option<&Chosen>, durable: Epoch, roster: &BTreeSet<NodeId>, k: usize) -> Chosen {
        let member = |&id| Member { id, site: 0, rack: 0, address: Default::default() };
        let (members, Progress { log_id, log_start, .. }) =
            (Vec::from_iter(roster.iter().map(member)), self.oldest);
        let span = |first| ViewSpan { tag: self.tag, first, k, opening: None };
        let history = match before.map(|it| &it.point) {
            Some(point) if point.history.log_id == log_id => {
                point.continued(point.history.log_start, span(self.first_pack.min(durable.next())), &members)
            }
            point => {
                let span = span(log_start);
                let view_spans = point.map_or(vec![span], |point| point.spans_after_rewrite(span));
                History {
                    log_id,
                    format: Format::NEWEST,
                    shards: 1,
                    log_start,
                    view_spans,
                    ..History::default()
                }
            }
        };
        let point = RecoveryPoint { members, first_epoch: self.oldest.durable.next(), history };
        Chosen { point, lineage: before.map(|it| it.lineage.clone()).unwrap_or_default() }
    }
}

fn fits(mut batch: &[u8], k: usize) -> bool {
    while !batch.is_empty() {
        if block::unpack(&mut batch, k).is_none() {
            return false;
        }
    }
    true
}
