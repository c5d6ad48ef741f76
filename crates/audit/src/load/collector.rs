//! The clients of the large collections, whose rules are in `history/collections.rs`, and one that lists all keys.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};

use super::Load;
use super::client::Client;
use super::codec::command;
use super::resp::{Command, Reply};
use crate::history::Way;
use crate::history::collections::{Collection, CollectionCall, Listing, Member, Sight, Step};

/// Long names make deep trees of few members. Sixteen full stacks still fit in a token's reply.
const MEMBER_BYTES: usize = 200;
const LIST_EVERY: Duration = Duration::from_secs(1);

/// The members of these writers in a collection, under whatever key.
struct Read {
    collection: Collection,
    writers: Range<usize>,
    key: String,
}

pub fn collect(mut client: Client, writer: usize, writers: usize) {
    let load = client.load;
    let mut steps_taken = HashMap::new();
    while !load.is_stopping() {
        let collection = any_collection(&mut client, writer);
        let index = steps_taken.entry(collection).or_insert(0);
        let step = Step { collection, writer, index: *index };
        // Until its first step, the collection may be missing.
        let choice = if *index == 0 { 0 } else { client.rng.u32(0..100) };
        let reads = match choice {
            0..50 | 96.. => 0,
            50..88 => 1,
            _ => 2,
        };
        let reads = Vec::from_iter((0..reads).map(|_| any_read(&mut client, writers)));
        match choice {
            0..70 => {
                if !transact(&mut client, &reads, Some(step)) {
                    return;
                }
                *index += 1;
            }
            70..96 => _ = transact(&mut client, &reads, None),
            96..98 => copy_and_read(&mut client, whole(load, collection, writers), writer),
            _ => replace_by_itself(&mut client, collection),
        }
    }
}

fn any_collection(client: &mut Client, writer: usize) -> Collection {
    let all = [Collection::Hash, Collection::Set, Collection::SortedSet, Collection::List(writer / 2)];
    all[client.rng.usize(..all.len())]
}

/// Of the sorted set, mostly the range of one writer.
fn any_read(client: &mut Client, writers: usize) -> Read {
    let writer = client.rng.usize(..writers);
    if client.rng.bool() {
        Read { writers: writer..writer + 1, ..whole(client.load, Collection::SortedSet, writers) }
    } else {
        whole(client.load, any_collection(client, writer), writers)
    }
}

fn whole(load: &Load, collection: Collection, writers: usize) -> Read {
    Read { collection, writers: collection.writers(writers), key: key(load, collection) }
}

/// Returns whether it was acknowledged.
fn transact(client: &mut Client, reads: &[Read], step: Option<Step>) -> bool {
    let mut commands = Vec::from_iter(reads.iter().flat_map(Read::commands));
    commands.extend(step.iter().flat_map(|&step| step_commands(client.load, step)));
    let Some((call, reply)) = client.call(Way::Collection, step.is_some(), &commands) else { return false };
    let sights = match &reply {
        // In a block, the token has a reply of its own.
        Some(Reply::Array(replies)) => sights(reads, replies.get(step.iter().len()..).unwrap_or_default()),
        _ => Vec::new(),
    };
    client.load.history().collection_calls.push(CollectionCall { call, sights, step });
    !call.in_doubt
}

/// A copy must stay as it was when it was made, whatever its original has become. The next one overwrites it.
fn copy_and_read(client: &mut Client, original: Read, writer: usize) {
    let [made, renamed] =
        ["made", "copy"].map(|name| format!("{}:{name}:{writer}", client.load.codec.prefix));
    let copy = [command("COPY", [original.key.clone(), made.clone()])];
    let Some((call, Some(_))) = client.call(Way::Collection, true, &copy) else { return };
    client.call(Way::Collection, true, &[command("RENAME", [made, renamed.clone()])]);
    let read = Read { key: renamed, ..original };
    if let Some((_, Some(Reply::Array(replies)))) = client.call(Way::Collection, false, &read.commands()) {
        let sights = sights(&[read], &replies);
        client.load.history().collection_calls.push(CollectionCall { call, sights, step: None });
    }
}

/// It leaves the same members in other objects, and the old ones to be freed while other nodes still know them.
fn replace_by_itself(client: &mut Client, collection: Collection) {
    let key = key(client.load, collection);
    let aside = format!("{key}:aside");
    let away = [key.clone(), aside.clone()];
    let mut commands = if client.rng.bool() {
        vec![command("COPY", away), command("DEL", [key.clone()])]
    } else {
        vec![command("RENAME", away)]
    };
    commands.push(command("RENAME", [aside, key]));
    client.call(Way::Collection, false, &commands);
}

fn step_commands(load: &Load, step: Step) -> Vec<Command> {
    let (key, dropped) = (key(load, step.collection), step.dropped());
    let (remove, add) = match step.collection {
        Collection::Hash => ("HDEL", "HSET"),
        Collection::Set => ("SREM", "SADD"),
        Collection::SortedSet => ("ZREM", "ZADD"),
        Collection::List(_) if step.writer.is_multiple_of(2) => ("LPOP", "LPUSH"),
        Collection::List(_) => ("RPOP", "RPUSH"),
    };
    let mut remove = command(remove, [key.clone()]);
    match step.collection {
        Collection::List(_) => remove.push(dropped.len().to_string()),
        _ => remove.extend(dropped.iter().map(|&member| name(member))),
    }
    let added = step.added().flat_map(|member| entry(step.collection, member));
    let add = command(add, [key].into_iter().chain(added));
    if dropped.is_empty() { vec![add] } else { vec![remove, add] }
}

impl Read {
    /// One that counts, and one that reads.
    fn commands(&self) -> [Command; 2] {
        let [from, to] = [self.writers.start, self.writers.end].map(|w| w as u64 * Member::SCORES_TO_EACH);
        let scores = [from.to_string(), format!("({to}")];
        let on_key =
            |name, rest: &[String]| command(name, [self.key.clone()].into_iter().chain(rest.to_vec()));
        match self.collection {
            Collection::Hash => [on_key("HLEN", &[]), on_key("HGETALL", &[])],
            Collection::Set => [on_key("SCARD", &[]), on_key("SMEMBERS", &[])],
            Collection::SortedSet => [on_key("ZCOUNT", &scores), on_key("ZRANGEBYSCORE", &scores)],
            Collection::List(_) => [on_key("LLEN", &[]), on_key("LRANGE", &["0".into(), "-1".into()])],
        }
    }
}

fn sights(reads: &[Read], replies: &[Reply]) -> Vec<Sight> {
    let sight = |(place, read): (usize, &Read)| {
        let texts = |place: usize| replies.get(place).and_then(Reply::texts).unwrap_or_default();
        let is_hash = read.collection == Collection::Hash;
        let member = |words: &[&str]| {
            let member = parse(words[0]).filter(|&m| !is_hash || entry(read.collection, m) == words);
            member.ok_or_else(|| words.join(" "))
        };
        Sight {
            collection: read.collection,
            writers: read.writers.clone(),
            length: texts(2 * place).concat().parse().unwrap_or(usize::MAX),
            members: texts(2 * place + 1).chunks(1 + usize::from(is_hash)).map(member).collect(),
        }
    };
    reads.iter().enumerate().map(sight).collect()
}

fn entry(collection: Collection, member: Member) -> Vec<String> {
    match collection {
        Collection::Hash => vec![name(member), member.score().to_string()],
        Collection::SortedSet => vec![member.score().to_string(), name(member)],
        Collection::Set | Collection::List(_) => vec![name(member)],
    }
}

fn name(member: Member) -> String {
    format!("{:.>MEMBER_BYTES$}", format!("{}/{}", member.writer, member.number))
}

fn parse(text: &str) -> Option<Member> {
    let (writer, number) = text.trim_start_matches('.').split_once('/')?;
    (text.len() == MEMBER_BYTES)
        .then_some(Member { writer: writer.parse().ok()?, number: number.parse().ok()? })
}

fn key(load: &Load, collection: Collection) -> String {
    format!("{}:{collection:?}", load.codec.prefix)
}

/// Those with an acknowledged step, and how many writers have taken one.
fn written(load: &Load) -> (HashSet<Collection>, usize) {
    let history = load.history();
    let steps = history.collection_calls.iter().filter(|c| !c.call.in_doubt).filter_map(|c| c.step);
    let writers = history.collection_calls.iter().filter_map(|c| Some(c.step?.writer + 1)).max();
    (steps.map(|step| step.collection).collect(), writers.unwrap_or(0))
}

pub fn list_keys(mut client: Client) {
    while !client.load.is_stopping() {
        let by_scan = client.rng.bool();
        list(&mut client, by_scan, None);
        sleep(LIST_EVERY);
    }
}

/// Reads every collection, and lists the keys in both ways.
pub fn take_census(mut client: Client) -> Result<()> {
    let (collections, writers) = written(client.load);
    if collections.is_empty() {
        return Ok(());
    }
    let reads = Vec::from_iter(collections.into_iter().map(|c| whole(client.load, c, writers)));
    insist(&mut client, |client| transact(client, &reads, None).then_some(()))?;
    let size = insist(&mut client, |client| ask(client, "DBSIZE")?.texts()?.concat().parse().ok())?;
    [false, true]
        .into_iter()
        .try_for_each(|scan| insist(&mut client, |client| list(client, scan, Some(size))))
}

fn insist<T>(client: &mut Client, mut attempt: impl FnMut(&mut Client) -> Option<T>) -> Result<T> {
    let (load, began) = (client.load, client.load.now());
    let in_time = (0..).take_while(|_| load.now() - began < load.timeout);
    in_time.into_iter().find_map(|_| attempt(client)).context("the collections could not be read")
}

fn list(client: &mut Client, by_scan: bool, size: Option<usize>) -> Option<()> {
    let load = client.load;
    let (collections, _) = written(load);
    let (mut keys, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let reply =
            ask(client, &if by_scan { format!("SCAN {cursor} COUNT 2000") } else { "KEYS *".into() })?;
        let mut texts = reply.texts()?.into_iter().map(String::from);
        if by_scan {
            cursor = texts.next()?;
        }
        keys.extend(texts);
        if cursor == "0" {
            break;
        }
    }
    let is_ours = |key: &str| key.starts_with("audit:") && key.bytes().all(|byte| byte.is_ascii_graphic());
    load.history().listings.push(Listing {
        missing: collections.into_iter().map(|c| key(load, c)).filter(|key| !keys.contains(key)).collect(),
        counts: size.map(|size| [keys.len(), size]),
        strangers: keys.into_iter().filter(|key| !is_ours(key) || key.ends_with(":aside")).collect(),
    });
    Some(())
}

fn ask(client: &mut Client, line: &str) -> Option<Reply> {
    client.call(Way::AllKeys, false, &[line.split(' ').map(String::from).collect()])?.1
}
