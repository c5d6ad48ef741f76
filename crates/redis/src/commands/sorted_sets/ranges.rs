//! Commands on a range of a sorted set. Every kind of range is first turned into ranks.

use super::index::{Scored, SortedSet};
use super::{listing, score};
use crate::commands::args::{Options, integer, span};
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::Keyspace;
use crate::resp::{Arg, Reply};
use std::ops::Range;

#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Rank,
    Score,
    /// By name, which makes sense only if names and scores are in one order.
    Lex,
}

/// The bounds of scores and names are half open: the first that is within, and the first that is beyond.
enum Bounds {
    Ranks(i64, i64),
    Scores([u64; 2]),
    /// `None` is beyond every name.
    Names([Option<Arg>; 2]),
}

impl Bounds {
    fn parse(by: By, low: &[u8], high: &[u8]) -> Outcome<Bounds> {
        let score = |text: &[u8], is_high: bool| {
            let excluded = text.strip_prefix(b"(");
            let score =
                score::parse_bound(excluded.unwrap_or(text)).ok_or("ERR min or max is not a float")?;
            Outcome::Ok(score::to_ordered(score) + u64::from(excluded.is_some() != is_high))
        };
        let name = |text: &[u8], is_high: bool| match text {
            b"-" => Ok(Some(Arg::new())),
            b"+" => Ok(None),
            [bracket @ (b'(' | b'['), name @ ..] if (*bracket == b'(') == is_high => Ok(Some(name.to_vec())),
            [b'(' | b'[', name @ ..] => Ok(Some([name, &[0]].concat())),
            _ => Err("ERR min or max not valid string range item"),
        };
        Ok(match by {
            By::Rank => Bounds::Ranks(integer(low)?, integer(high)?),
            By::Score => Bounds::Scores([score(low, false)?, score(high, true)?]),
            By::Lex => Bounds::Names([name(low, false)?, name(high, true)?]),
        })
    }

    fn ranks(&self, keyspace: &mut Keyspace, set: &SortedSet, reversed: bool) -> Outcome<Range<usize>> {
        let [start, end] = match self {
            Bounds::Ranks(first, last) => return Ok(span(set.len, *first, *last)),
            Bounds::Scores(scores) => scores.map(|score| set.rank(keyspace, score, b"")),
            Bounds::Names(names) => return ranks_by_name(keyspace, set, names, reversed),
        };
        let (start, end) = (start?, end?);
        Ok(start..end.max(start))
    }
}

/// As Redis does with a small set: from the first member that is within the near bound, until one is beyond the far one.
fn ranks_by_name(
    keyspace: &mut Keyspace,
    set: &SortedSet,
    [low, high]: &[Option<Arg>; 2],
    reversed: bool,
) -> Outcome<Range<usize>> {
    let Some(low) = low.as_ref().filter(|_| set.len > 0) else { return Ok(0..0) };
    let (first, last) = (set.at(keyspace, 0)?.0, set.at(keyspace, set.len - 1)?.0);
    if last < *low || high.as_ref().is_some_and(|high| first >= *high || low >= high) {
        return Ok(0..0);
    }
    if reversed {
        let end = high.as_ref().map_or(Ok(set.len), |high| set.skip_back_to(keyspace, set.len, high))?;
        Ok(set.skip_back_to(keyspace, end, low)?..end)
    } else {
        let start = set.skip_to(keyspace, 0, low)?;
        Ok(start..high.as_ref().map_or(Ok(set.len), |high| set.skip_to(keyspace, start, high))?)
    }
}

/// What a command such as `ZRANGE` asks for.
struct Query {
    bounds: Bounds,
    reversed: bool,
    /// A negative offset skips all, and a negative limit is none.
    offset: usize,
    limit: usize,
    with_scores: bool,
}

impl Query {
    /// `args` follow the key. The older commands have their `form` in their names, and take no option for it.
    fn parse(args: &[Arg], form: Option<(By, bool)>, stores: bool) -> Outcome<Query> {
        let (mut by, mut reversed) = form.unzip();
        let (mut options, mut offset, mut limit, mut with_scores) = (Options(&args[2..]), 0, -1, false);
        while let Some(word) = options.word() {
            match &word[..] {
                b"withscores" if !stores => with_scores = true,
                b"limit" if options.0.len() >= 2 => {
                    (offset, limit) = (integer(options.value()?)?, integer(options.value()?)?)
                }
                b"rev" if reversed.is_none() => reversed = Some(true),
                b"bylex" if by.is_none() => by = Some(By::Lex),
                b"byscore" if by.is_none() => by = Some(By::Score),
                _ => return Err(SYNTAX.into()),
            }
        }
        let (by, reversed) = (by.unwrap_or(By::Rank), reversed.unwrap_or(false));
        if by == By::Rank && limit != -1 {
            return Err(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX"
                    .into(),
            );
        }
        if by == By::Lex && with_scores {
            return Err("ERR syntax error, WITHSCORES not supported in combination with BYLEX".into());
        }
        let (low, high) = if reversed && by != By::Rank { (1, 0) } else { (0, 1) };
        let (bounds, offset) =
            (Bounds::parse(by, &args[low], &args[high])?, if by == By::Rank { 0 } else { offset });
        Ok(Query { bounds, reversed, offset: offset as usize, limit: limit as usize, with_scores })
    }

    fn run(&self, keyspace: &mut Keyspace, key: &[u8]) -> Outcome<Vec<Scored>> {
        let set = SortedSet::open(keyspace, key)?;
        let mirrored = |ranks: Range<usize>| set.len - ranks.end..set.len - ranks.start;
        let mut ranks = self.bounds.ranks(keyspace, &set, self.reversed)?;
        // From here on, ranks count from the end at which the reply begins.
        if self.reversed && !matches!(self.bounds, Bounds::Ranks(..)) {
            ranks = mirrored(ranks);
        }
        ranks.start += self.offset.min(ranks.len());
        ranks.end = ranks.start + self.limit.min(ranks.len());
        let mut members = set.slice(keyspace, if self.reversed { mirrored(ranks) } else { ranks })?;
        if self.reversed {
            members.reverse();
        }
        Ok(members)
    }
}

pub fn zrange(keyspace: &mut Keyspace, args: &[Arg], form: Option<(By, bool)>) -> Outcome {
    let query = Query::parse(&args[2..], form, false)?;
    let members = query.run(keyspace, &args[1])?;
    listing(keyspace, members, query.with_scores)
}

pub fn zrangestore(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let members = Query::parse(&args[3..], None, true)?.run(keyspace, &args[2])?;
    SortedSet::store(keyspace, &args[1], &members).map(|()| Reply::count(members.len()))
}

fn find<'a>(keyspace: &mut Keyspace, args: &'a [Arg], by: By) -> Outcome<(Range<usize>, SortedSet<'a>)> {
    let bounds = Bounds::parse(by, &args[2], &args[3])?;
    let set = SortedSet::open(keyspace, &args[1])?;
    Ok((bounds.ranks(keyspace, &set, false)?, set))
}

pub fn count(keyspace: &mut Keyspace, args: &[Arg], by: By) -> Outcome {
    Ok(Reply::count(find(keyspace, args, by)?.0.len()))
}

pub fn remove(keyspace: &mut Keyspace, args: &[Arg], by: By) -> Outcome {
    let (ranks, set) = find(keyspace, args, by)?;
    // Deleting the key costs the same however large it is.
    if ranks.len() == set.len {
        return keyspace.delete(&args[1]).map(|_| Reply::count(set.len));
    }
    set.remove_ranks(keyspace, ranks.clone()).map(|()| Reply::count(ranks.len()))
}
