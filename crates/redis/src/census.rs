//! `PUBSUB` and `CLIENT LIST`: asking all nodes about their connections. Socket.IO waits for as many answers as `PUBSUB` says.
//!
//! A connection is in its node's memory alone. So the asking node publishes a question, and each node that may have any to tell of
//! publishes its answer. A [`Roll`] lists those nodes, so that the asker knows whom to wait for. It strikes off any that stays
//! silent, and one that is alive after all lists itself again.

use crate::commands::glob::Glob;
use crate::commands::publishing::SHARD;
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::reserved_key;
use crate::resp::{Arg, Reply};
use futures_lite::future::or;
use futures_timer::Delay;
use harbor::{Harbor, Object, Subscriber, Tx};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A node is struck off after the first. The second follows that commit, in case it was the whole cluster that had paused.
const PATIENCE: [Duration; 2] = [Duration::from_millis(1500), Duration::from_millis(500)];
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Subscribers, by the name of their channel or by their pattern. Or the lines of clients.
pub type Counts = BTreeMap<Vec<u8>, usize>;

#[derive(Serialize, Deserialize)]
pub enum Sought {
    Patterns,
    Named { are_shards: bool, channels: Vec<Arg> },
    Matching { are_shards: bool, pattern: Arg },
    Clients,
}

/// The nodes that answer one kind of question.
#[derive(Clone, Copy)]
pub enum Roll {
    /// Those that relay messages.
    Relays,
    /// Those that have a connection with a name.
    Named,
}

/// A node's id, and its counts unless they are too many for a message.
type NodeCounts = (u16, Option<Counts>);

impl Roll {
    fn list(self) -> Object<BTreeSet<u16>> {
        match self {
            Roll::Relays => Object::new(reserved_key("census", b"relays")),
            Roll::Named => Object::new(reserved_key("census", b"named")),
        }
    }

    /// The channel on which they are asked.
    pub fn questions(self) -> &'static [u8] {
        match self {
            Roll::Relays => b"\xffharbor:census",
            Roll::Named => b"\xffharbor:clients",
        }
    }
}

impl Sought {
    pub fn of(command: &str, args: &[Arg]) -> Outcome<Sought> {
        let are_shards = command.starts_with("pubsub|shard");
        match &args[2..] {
            _ if command == "client|list" => Ok(Sought::Clients),
            _ if command.ends_with("numpat") => Ok(Sought::Patterns),
            channels if command.ends_with("numsub") => {
                Ok(Sought::Named { are_shards, channels: channels.into() })
            }
            [] => Ok(Sought::Matching { are_shards, pattern: b"*".into() }),
            [pattern] => {
                Glob::new(pattern).map(|_| Sought::Matching { are_shards, pattern: pattern.clone() })
            }
            _ => Err(SYNTAX.into()),
        }
    }

    /// Of one node's channels, under the names by which they are published.
    pub fn among<'a>(&self, all: impl Iterator<Item = &'a [u8]>, count: impl Fn(&[u8]) -> usize) -> Counts {
        let prefix = |are_shards: bool| if are_shards { SHARD } else { &[] };
        match self {
            Sought::Patterns | Sought::Clients => Counts::new(),
            Sought::Named { are_shards, channels } => {
                let counts = channels.iter().map(|name| (name, count(&[prefix(*are_shards), name].concat())));
                counts.filter(|&(_, count)| count > 0).map(|(name, count)| (name.clone(), count)).collect()
            }
            Sought::Matching { are_shards, pattern } => {
                let Ok(glob) = Glob::new(pattern) else { return Counts::new() };
                let names = all
                    .filter(|name| name.starts_with(SHARD) == *are_shards)
                    .map(|name| &name[prefix(*are_shards).len()..]);
                names.filter(|name| glob.matches(name)).map(|name| (name.into(), 1)).collect()
            }
        }
    }

    fn reply(&self, counts: &Counts) -> Reply {
        match self {
            Sought::Patterns => Reply::count(counts.len()),
            Sought::Named { channels, .. } => {
                let pair = |name| [Reply::bulk(name), Reply::count(counts.get(name).copied().unwrap_or(0))];
                Reply::Array(channels.iter().flat_map(pair).collect())
            }
            Sought::Matching { .. } => Reply::bulks(counts.keys()),
            Sought::Clients => Reply::Text(counts.keys().map(|line| String::from_utf8_lossy(line)).collect()),
        }
    }
}

/// `own` is what this node has.
pub async fn take(harbor: &Harbor, sought: Sought, own: Counts) -> Outcome {
    let roll = if matches!(sought, Sought::Clients) { Roll::Named } else { Roll::Relays };
    let listed = harbor.transaction().reads([roll.list()]).run_async(move |tx| tx.get(&roll.list()));
    let mut silent = listed.await?.unwrap_or_default();
    let mut answers = BTreeMap::from([(harbor.id().0, Some(own))]);
    silent.remove(&harbor.id().0);
    if !silent.is_empty() {
        let channel = reserved_key("census", format!("{}:{}", harbor.id(), fastrand::u64(..)).as_bytes());
        let mut subscriber = harbor.subscribe_async([&channel]).await?;
        let question = postcard::to_stdvec(&(channel, &sought)).expect("a vector grows");
        harbor.transaction().run_async(move |tx| tx.publish_raw(roll.questions(), &question)).await?;
        gather(&mut subscriber, &mut silent, &mut answers, PATIENCE[0]).await?;
        if !silent.is_empty() {
            let struck = silent.clone();
            change_list(harbor, roll, move |listed| listed.retain(|node| !struck.contains(node))).await?;
            gather(&mut subscriber, &mut silent, &mut answers, PATIENCE[1]).await?;
        }
    }
    let mut total = Counts::new();
    for counts in answers.into_values() {
        let counts = counts.ok_or("ERR a node has over 1 MiB of such names; ask for fewer")?;
        counts.into_iter().for_each(|(name, count)| *total.entry(name).or_default() += count);
    }
    Ok(sought.reply(&total))
}

async fn gather(
    subscriber: &mut Subscriber,
    silent: &mut BTreeSet<u16>,
    answers: &mut BTreeMap<u16, Option<Counts>>,
    patience: Duration,
) -> harbor::Result<()> {
    let hear = async {
        while !silent.is_empty() {
            let message = subscriber.next_async().await.ok_or(harbor::Failure::Unavailable)??;
            if let Ok((node, counts)) = postcard::from_bytes::<NodeCounts>(&message.value.bytes) {
                silent.remove(&node);
                answers.entry(node).or_insert(counts);
            }
        }
        Ok(())
    };
    let give_up = async {
        Delay::new(patience).await;
        Ok(())
    };
    or(hear, give_up).await
}

pub fn answer(harbor: &Harbor, question: &[u8], count: impl FnOnce(&Sought) -> Counts) {
    let Ok((channel, sought)) = postcard::from_bytes::<(Vec<u8>, Sought)>(question) else { return };
    let [answer, excuse] = [Some(count(&sought)), None]
        .map(|counts| postcard::to_stdvec::<NodeCounts>(&(harbor.id().0, counts)).expect("a vector grows"));
    let publish =
        move |tx: &mut Tx| tx.publish_raw(&channel, &answer).or_else(|_| tx.publish_raw(&channel, &excuse));
    harbor.transaction().submit(publish, |_, _| {});
}

/// Keeps this node in the list, and answers the questions. It never ends.
pub async fn attend(harbor: &Harbor, roll: Roll, count: impl Fn(&Sought) -> Counts) {
    loop {
        // Whoever finds it listed must get an answer, so it listens first.
        if let Ok(mut questions) = harbor.subscribe_async([roll.questions()]).await {
            let answer_all = async {
                while let Some(Ok(question)) = questions.next_async().await {
                    answer(harbor, &question.value.bytes, &count);
                }
            };
            or(answer_all, stay_listed(harbor, roll, || {})).await;
        }
        Delay::new(RETRY_PAUSE).await;
    }
}

/// Keeps this node in the list, and calls `tell` after each try. It never ends.
pub async fn stay_listed(harbor: &Harbor, roll: Roll, tell: impl Fn()) {
    let me = harbor.id().0;
    loop {
        let is_listed = change_list(harbor, roll, move |listed| _ = listed.insert(me)).await.is_ok();
        tell();
        let mut lists = harbor.follow(&roll.list());
        while is_listed && matches!(lists.next_async().await, Some(Ok(Some(listed))) if listed.contains(&me))
        {
        }
        Delay::new(RETRY_PAUSE).await;
    }
}

/// If that fails, the next to ask strikes it off.
pub async fn leave_list(harbor: &Harbor, roll: Roll) {
    let me = harbor.id().0;
    _ = change_list(harbor, roll, move |listed| _ = listed.remove(&me)).await;
}

async fn change_list(
    harbor: &Harbor,
    roll: Roll,
    change: impl Fn(&mut BTreeSet<u16>) + Send + Sync + 'static,
) -> harbor::Result<()> {
    let body = move |tx: &mut Tx| {
        let mut listed = tx.get_for_update(&roll.list()).unwrap_or_default().unwrap_or_default();
        change(&mut listed);
        // So a full cluster takes it too.
        tx.handle().note_removal();
        if listed.is_empty() { tx.delete(&roll.list()).map(drop) } else { tx.set(&roll.list(), &listed) }
    };
    harbor.transaction().writes([roll.list()]).run_async(body).await
}
