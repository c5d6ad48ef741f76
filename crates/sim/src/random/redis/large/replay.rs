//! Runs the blocks again, in the order of their counts, on the standard library's collections.

use crate::random::redis::connection::Reply;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

pub const HASH_LANES: Range<usize> = 0..4;
pub const LIST_LANE: usize = HASH_LANES.end;
pub const SORTED_LANE: usize = LIST_LANE + 1;

pub struct Block {
    /// Its lanes, each with the number of blocks that had written it.
    pub found: Vec<(usize, u64)>,
    pub writes: bool,
    pub commands: Vec<String>,
    pub replies: Vec<Reply>,
    pub sent: u64,
    pub answered: u64,
}

#[derive(Default)]
struct Expected {
    list: VecDeque<String>,
    hash: BTreeMap<String, String>,
    scores: BTreeMap<String, usize>,
}

pub fn check(blocks: &[Block]) {
    for (earlier, later) in
        blocks.iter().flat_map(|a| blocks.iter().map(move |b| (a, b))).filter(|(a, b)| a.answered < b.sent)
    {
        for (lane, count) in &later.found {
            let is_stale =
                |(other, before): &(usize, u64)| other == lane && *count < before + u64::from(earlier.writes);
            assert!(
                !earlier.found.iter().any(is_stale),
                "a block missed one that was answered before it was sent"
            );
        }
    }
    let (mut contents, mut counts, mut left) =
        (Expected::default(), [0; SORTED_LANE + 1], Vec::from_iter(blocks));
    // Of those that can go next, the readers must.
    left.sort_by_key(|block| block.writes);
    while !left.is_empty() {
        let fits = |block: &Block| block.found.iter().all(|&(lane, count)| counts[lane] == count);
        // A writer must also wait for a reader that still needs other lanes to catch up.
        let is_needed = |block: &Block| {
            left.iter()
                .any(|reader| !reader.writes && reader.found.iter().any(|place| block.found.contains(place)))
        };
        let next = left.iter().position(|block| fits(block) && !(block.writes && is_needed(block)));
        let block =
            left.remove(next.unwrap_or_else(|| panic!("no block of the collections follows {counts:?}")));
        for (command, reply) in block.commands.iter().zip(&block.replies) {
            let (expected, reply) = (contents.apply(command), sorted(command, reply));
            assert!(
                reply == expected,
                "at {counts:?}, {command:.60} got {:.200}, and not {:.200}",
                show(&reply),
                show(&expected)
            );
        }
        block.found.iter().for_each(|&(lane, _)| counts[lane] += u64::from(block.writes));
    }
}

fn show(reply: &Reply) -> String {
    format!("{reply:?}").replace("0000", "")
}

fn sorted(command: &str, reply: &Reply) -> Reply {
    let (Reply::Array(items), true) = (reply, command.starts_with("HGETALL")) else { return reply.clone() };
    let mut pairs = Vec::from_iter(items.chunks(2));
    pairs.sort_by_key(|pair| if let Reply::Text(field) = &pair[0] { Some(field) } else { None });
    Reply::Array(pairs.concat())
}

impl Expected {
    fn apply(&mut self, command: &str) -> Reply {
        let Expected { list, hash, scores } = self;
        let words = Vec::from_iter(command.split(' '));
        let (rest, len) =
            (&words[2..], if words[1] == "sorted" { scores.len() } else { list.len() } as isize);
        let ranked = |scores: &BTreeMap<String, usize>| {
            let mut names = Vec::from_iter(scores.keys().cloned());
            names.sort_by_key(|name| scores[name]);
            names
        };
        let number = |count: usize| Reply::Text(count.to_string());
        let text = |item: &String| Reply::Text(item.clone());
        let span = || {
            let [first, last] = [0, 1]
                .map(|at| rest[at].parse::<isize>().expect("an index"))
                .map(|at| if at < 0 { at + len } else { at });
            let end = (last + 1).clamp(0, len);
            first.clamp(0, end) as usize..end as usize
        };
        match (words[0], words[1]) {
            (name @ ("LPUSH" | "RPUSH"), _) => {
                let push = if name == "LPUSH" { VecDeque::push_front } else { VecDeque::push_back };
                rest.iter().for_each(|&item| push(list, item.into()));
                number(list.len())
            }
            ("LPOP" | "RPOP", _) if len == 0 => Reply::Nil,
            (name @ ("LPOP" | "RPOP"), _) => {
                let pop = if name == "LPOP" { VecDeque::pop_front } else { VecDeque::pop_back };
                Reply::Array(
                    (0..rest[0].parse().expect("a count"))
                        .map_while(|_: usize| pop(list).map(Reply::Text))
                        .collect(),
                )
            }
            ("LTRIM", _) => {
                *list = list.drain(span()).collect();
                Reply::Text("OK".into())
            }
            ("LRANGE", _) => Reply::Array(list.range(span()).map(text).collect()),
            ("LLEN", _) => number(list.len()),
            ("HSET", _) => number(
                rest.chunks(2).filter(|pair| hash.insert(pair[0].into(), pair[1].into()).is_none()).count(),
            ),
            ("HDEL", _) => number(rest.iter().filter(|&&field| hash.remove(field).is_some()).count()),
            ("HMGET", _) => {
                Reply::Array(rest.iter().map(|&field| hash.get(field).map_or(Reply::Nil, text)).collect())
            }
            ("HLEN", _) => number(hash.len()),
            ("HGETALL", _) => {
                Reply::Array(hash.iter().flat_map(|(field, value)| [text(field), text(value)]).collect())
            }
            ("ZADD", _) => {
                let pairs = rest.chunks(2).map(|pair| (pair[1].into(), pair[0].parse().expect("a score")));
                number(pairs.map(|(name, score)| scores.insert(name, score)).filter(Option::is_none).count())
            }
            ("ZREM", _) => number(rest.iter().filter(|&&name| scores.remove(name).is_some()).count()),
            ("ZREMRANGEBYRANK", _) => {
                number(ranked(scores)[span()].iter().filter_map(|name| scores.remove(name)).count())
            }
            ("ZMSCORE", _) => Reply::Array(
                rest.iter().map(|&name| scores.get(name).copied().map_or(Reply::Nil, number)).collect(),
            ),
            ("ZCARD", _) => number(scores.len()),
            ("ZRANGE", _) => Reply::Array(ranked(scores)[span()].iter().map(text).collect()),
            ("DEL", "sorted") => number(std::mem::take(scores).len().min(1)),
            ("DEL", "list") => number(std::mem::take(list).len().min(1)),
            ("DEL", _) => number(std::mem::take(hash).len().min(1)),
            // They come together, and put a copy in the original's place.
            ("COPY", _) => number(1),
            ("RENAME", _) => Reply::Text("OK".into()),
            _ => unreachable!("{command:.20} is never sent"),
        }
    }
}
