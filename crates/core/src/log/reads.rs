//! A home's part in a snapshot (`hub/snapshots/`): it answers each question when it has applied exactly that epoch.
//!
//! No question comes too late: a hub asks about epoch e before it closes e + 1, and no home applies an epoch before
//! every hub has closed it. Only *follow-ups* are about the past. A hub announces those in an ordinary question, and
//! the home keeps old values only from then on, until no hub wants them.

use super::replica::Replicas;
use crate::context::Context;
use crate::table::{PREFETCH_GROUP, Stored};
use crate::types::messages::{HomeAnswer, HomeQuestion, ToHub};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Epoch, NodeId, Value};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Questions {
    open: BTreeMap<Epoch, Vec<(NodeId, HomeQuestion)>>,
    /// What each hub last said.
    keep_from: BTreeMap<NodeId, Option<Epoch>>,
}

impl Questions {
    pub fn add(
        &mut self,
        cx: &mut Context,
        view: &View,
        replicas: &mut Replicas,
        hub: NodeId,
        question: HomeQuestion,
        applied: Epoch,
    ) {
        let me = cx.me;
        if question.cutoff.as_of() < applied && !question.is_follow_up
            || question.objects.iter().any(|&(object, _)| view.home_of(object) != me)
        {
            return cx.protocol_violation("a home was asked about what it does not have");
        }
        if self.keep_from.insert(hub, question.keep_from).flatten().or(question.keep_from).is_some() {
            let oldest = self.keep_from.values().flatten().min().copied();
            for shard in (0..view.shards.len()).filter(|&shard| view.shards[shard].home == me) {
                replicas
                    .get_mut(shard, view.shards.len())
                    .into_iter()
                    .for_each(|own| own.keep_from(cx, oldest));
            }
        }
        self.open.entry(question.cutoff.as_of()).or_default().push((hub, question));
    }

    /// The first epoch that is asked about.
    pub fn first(&self) -> Option<Epoch> {
        self.open.keys().next().copied()
    }

    /// Answers the questions about that epoch, from tables that are as of it.
    pub fn answer_first(&mut self, cx: &mut Context, view: &View, replicas: &Replicas) {
        for (hub, question) in self.open.pop_first().into_iter().flat_map(|(_, questions)| questions) {
            let mut answer = match question.is_follow_up && !cx.planted(Bug::ReadOnInThePresent) {
                true => read_past(view, replicas, question),
                false => read(view, replicas, question),
            };
            // Large values are shared, so its own hub's cost little.
            if hub != cx.me {
                withhold_largest(&mut answer, cx.settings.limits.window_bytes / view.cells.len());
            }
            cx.send_if(answer.is_follow_up, hub, ToHub::Answer(Box::new(answer)));
        }
    }
}

fn read_past(view: &View, replicas: &Replicas, question: HomeQuestion) -> HomeAnswer {
    let HomeQuestion { cutoff, objects, is_follow_up, .. } = question;
    let mut answer =
        HomeAnswer { cutoff, is_follow_up, changed: Vec::new(), withheld: Vec::new(), left_out: Vec::new() };
    for (object, _) in objects {
        let replica = replicas.get(view.shard_of(object), view.shards.len());
        match replica.and_then(|replica| replica.read_as_of(object, cutoff.as_of())) {
            Some(value) => answer.changed.push((object, value)),
            None => answer.left_out.push(object),
        }
    }
    answer
}

fn read(view: &View, replicas: &Replicas, question: HomeQuestion) -> HomeAnswer {
    let HomeQuestion { cutoff, mut objects, is_follow_up, .. } = question;
    let replica = |object| {
        replicas.get(view.shard_of(object), view.shards.len()).expect("a home has its shards' tables")
    };
    let table = |object| &replica(object).objects;
    // Those who want something of a shard that is being rebuilt take a turn, and wait there.
    let left_out = objects.extract_if(.., |&mut (object, _)| !replica(object).is_complete());
    let left_out = left_out.map(|(object, _)| object).collect();
    let changed = objects.iter().enumerate().filter_map(|(place, &(object, known_as_of))| {
        if place.is_multiple_of(PREFETCH_GROUP) {
            table(object).prefetch(objects[place..].iter().map(|&(object, _)| object));
        }
        match table(object).get(object) {
            // No write is later than the epoch in which an object counts as logged.
            Some(stored) if known_as_of != Epoch(0) && stored.logged() <= known_as_of => None,
            stored => Some((object, stored.map_or(Value::ABSENT, Stored::to_value))),
        }
    });
    HomeAnswer { cutoff, is_follow_up, changed: changed.collect(), withheld: Vec::new(), left_out }
}

/// Any room is room for one more, however large.
fn withhold_largest(answer: &mut HomeAnswer, most_bytes: usize) {
    if answer.changed.iter().map(|(_, value)| value.len()).sum::<usize>() <= most_bytes {
        return;
    }
    answer.changed.sort_by_key(|(_, value)| value.len());
    let mut bytes = 0;
    let overflow = answer.changed.extract_if(.., |(_, value)| {
        bytes += value.len();
        bytes - value.len() >= most_bytes
    });
    answer.withheld.extend(overflow.map(|(object, value)| (object, value.len() as u32)));
}
