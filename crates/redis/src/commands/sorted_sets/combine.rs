//! Unions, intersections and differences. Their inputs may be plain sets too, whose members all score 1.

use super::index::{Scored, SortedSet};
use super::{listing, score};
use crate::commands::args::{Options, integer};
use crate::commands::sets::{self, Algebra};
use crate::error::{Outcome, SYNTAX, quoted};
use crate::keyspace::{Keyspace, Kind};
use crate::resp::{Arg, Reply};
use harbor::Mode;
use harbor::collections::raw::RawMap;
use std::collections::BTreeMap;

/// What becomes of the result.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    List,
    Store,
    Count,
}

enum Input<'a> {
    /// With its length.
    Plain(RawMap, usize),
    Sorted(SortedSet<'a>),
}

impl<'a> Input<'a> {
    fn open(keyspace: &mut Keyspace, key: &'a [u8]) -> Outcome<Self> {
        if keyspace.get(key)?.is_none_or(|entry| entry.kind != Kind::Set) {
            return SortedSet::open(keyspace, key).map(Input::Sorted);
        }
        let set = keyspace.map(Kind::Set, key)?;
        Ok(Input::Plain(set.clone(), set.len(keyspace)?))
    }

    fn len(&self) -> usize {
        let (Input::Plain(_, len) | Input::Sorted(SortedSet { len, .. })) = self;
        *len
    }

    fn members(&self, keyspace: &mut Keyspace) -> Outcome<Vec<Scored>> {
        match self {
            Input::Plain(set, _) => {
                Ok(sets::members(keyspace, set)?.into_iter().map(|name| (name, 1.0)).collect())
            }
            Input::Sorted(set) => set.slice(keyspace, 0..set.len),
        }
    }

    fn scores(&self, keyspace: &mut Keyspace, members: &[Arg]) -> Outcome<Vec<Option<f64>>> {
        match self {
            Input::Plain(set, _) => Ok(sets::contains(keyspace, set, members)?
                .into_iter()
                .map(|has| has.then_some(1.0))
                .collect()),
            Input::Sorted(set) => set.scores(keyspace, members, Mode::Read),
        }
    }
}

type Aggregate = fn(f64, f64) -> f64;

/// Infinities that cancel, or that are weighted by zero, come to zero.
fn defined(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

const SUM: Aggregate = |so_far, next| defined(so_far + next);
const MIN: Aggregate = |so_far, next| if next < so_far { next } else { so_far };
const MAX: Aggregate = |so_far, next| if next > so_far { next } else { so_far };

pub fn run(keyspace: &mut Keyspace, args: &[Arg], algebra: Algebra, purpose: Use) -> Outcome {
    let count_at = 1 + usize::from(purpose == Use::Store);
    let key_count @ 1.. = integer(&args[count_at])? else {
        let command = quoted(&args[0]).to_lowercase();
        return Err(format!("ERR at least 1 input key is needed for '{command}' command").into());
    };
    let (keys, rest) = args[count_at + 1..].split_at_checked(key_count as usize).ok_or(SYNTAX)?;
    let inputs = keys.iter().map(|key| Ok((Input::open(keyspace, key)?, 1.0)));
    let mut inputs = inputs.collect::<Outcome<Vec<_>>>()?;

    let weighs = algebra != Algebra::Difference && purpose != Use::Count;
    let (mut options, mut aggregate, mut with_scores, mut limit) = (Options(rest), SUM, false, usize::MAX);
    while let Some(word) = options.word() {
        match &word[..] {
            b"weights" if weighs && options.0.len() >= inputs.len() => {
                for (_, weight) in &mut inputs {
                    *weight = score::parse(options.value()?).ok_or("ERR weight value is not a float")?;
                }
            }
            b"aggregate" if weighs => match options.word().as_deref() {
                Some(b"sum") => aggregate = SUM,
                Some(b"min") => aggregate = MIN,
                Some(b"max") => aggregate = MAX,
                _ => return Err(SYNTAX.into()),
            },
            b"withscores" if purpose == Use::List => with_scores = true,
            b"limit" if purpose == Use::Count => limit = sets::parse_limit(options.value()?)?,
            _ => return Err(SYNTAX.into()),
        }
    }

    let members = combine(keyspace, inputs, algebra, aggregate)?;
    match purpose {
        Use::List => listing(keyspace, members, with_scores),
        Use::Store => SortedSet::store(keyspace, &args[1], &members).map(|()| Reply::count(members.len())),
        Use::Count => Ok(Reply::count(members.len().min(limit))),
    }
}

/// Each input has its weight. Sums are rounded as in Redis, which begins with the smallest input.
fn combine(
    keyspace: &mut Keyspace,
    mut inputs: Vec<(Input, f64)>,
    algebra: Algebra,
    aggregate: Aggregate,
) -> Outcome<Vec<Scored>> {
    if algebra != Algebra::Difference {
        inputs.sort_by_key(|(input, _)| input.len());
    }
    let (whole, probed) = inputs.split_at(if algebra == Algebra::Union { inputs.len() } else { 1 });
    let mut scores = BTreeMap::new();
    for (input, weight) in whole {
        for (member, score) in input.members(keyspace)? {
            let score = defined(score * weight);
            scores.entry(member).and_modify(|so_far| *so_far = aggregate(*so_far, score)).or_insert(score);
        }
    }
    let mut members = Vec::from_iter(scores);
    for (input, weight) in probed {
        let (names, scores): (Vec<_>, Vec<_>) = members.drain(..).unzip();
        let found = input.scores(keyspace, &names)?;
        for ((member, so_far), found) in names.into_iter().zip(scores).zip(found) {
            match (found, algebra) {
                (Some(score), Algebra::Intersection) => {
                    members.push((member, aggregate(so_far, score * weight)))
                }
                (None, Algebra::Difference) => members.push((member, so_far)),
                _ => {}
            }
        }
    }
    // The sort is stable, and they are in the order of their names.
    members.sort_by_key(|&(_, score)| score::to_ordered(score));
    Ok(members)
}
