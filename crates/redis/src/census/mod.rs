//! `PUBSUB` and `CLIENT LIST`: asking all nodes about their connections. Socket.IO waits for as many answers as `PUBSUB` says.
//!
//! A connection is in its node's memory alone. So the asking node writes to each node on a [`Roll`], again and again until that
//! answers. Letters are in no log, so a question costs no write. Each answer is a page, for which a node examines only so much.
//!
//! Invariant: a count has every node on the roll. One that stays silent for as long as counts as cut off is struck off first.

mod roll;

pub use roll::Roll;

use crate::budget::Budget;
use crate::commands::glob::Glob;
use crate::error::{Outcome, REPLY_TOO_LARGE, SYNTAX};
use crate::limits;
use crate::resp::{Arg, Reply, weight};
use futures_lite::StreamExt;
use futures_lite::future::or;
use futures_timer::Delay;
use harbor::{Failure, Harbor, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc};

/// What a node examines for one page, and what one question names. One name may pass that.
const PAGE_BYTES: usize = 64 << 10;
/// How many censuses a node takes at once.
const AT_ONCE: usize = 16;
/// A node that has not answered is asked again after this.
const ROUND: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub enum Sought {
    Patterns,
    Named { are_shards: bool, channels: Vec<Arg> },
    Matching { are_shards: bool, pattern: Arg },
    Clients,
}

/// The last name and session that a node has examined.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Cursor(pub Vec<u8>, pub usize);

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    /// Subscribers, by the name of their channel or by the hash of their pattern. Or the lines of clients.
    pub counts: Vec<(Vec<u8>, usize)>,
    /// `None` at the end.
    pub next: Option<Cursor>,
}

/// The number of a census, and of a page in it.
type PageId = (u64, usize);

#[derive(Serialize, Deserialize)]
enum Letter {
    Question(PageId, Sought, Option<Cursor>),
    Answer(PageId, Page),
}

/// One node's part.
pub struct Census {
    /// Where the answers go, by the number of their census.
    open: Mutex<BTreeMap<u64, mpsc::UnboundedSender<NodesPage>>>,
    places: Semaphore,
}

type NodesPage = (NodeId, usize, Page);

/// How far one node has answered.
#[derive(Default)]
struct Progress {
    pages: usize,
    after: Option<Cursor>,
    silent_rounds: u32,
}

/// What all have answered so far.
struct Total<'a> {
    counts: BTreeMap<Vec<u8>, usize>,
    bytes: usize,
    budget: &'a Budget,
}

impl Sought {
    pub fn of(command: &str, args: &[Arg]) -> Outcome<Sought> {
        let are_shards = command.starts_with("pubsub|shard");
        match &args[2..] {
            _ if command == "client|list" => Ok(Sought::Clients),
            _ if command.ends_with("numpat") => Ok(Sought::Patterns),
            channels if command.ends_with("numsub") => {
                let size = channels.iter().map(|name| name.len() + 2 * Reply::FRAMING).sum::<usize>();
                (size <= limits::REPLY_BYTES).then_some(()).ok_or(REPLY_TOO_LARGE)?;
                Ok(Sought::Named { are_shards, channels: channels.into() })
            }
            [] => Ok(Sought::Matching { are_shards, pattern: b"*".into() }),
            [pattern] => {
                Glob::new(pattern).map(|_| Sought::Matching { are_shards, pattern: pattern.clone() })
            }
            _ => Err(SYNTAX.into()),
        }
    }

    /// As other nodes are asked it: with each name once, and none that no channel could have.
    fn as_question(&self) -> Sought {
        let Sought::Named { are_shards, channels } = self else { return self.clone() };
        let possible =
            BTreeSet::from_iter(channels.iter().filter(|name| name.len() <= harbor::MAX_OBJECT_BYTES));
        Sought::Named { are_shards: *are_shards, channels: possible.into_iter().cloned().collect() }
    }
}

impl Default for Census {
    fn default() -> Census {
        Census { open: Mutex::default(), places: Semaphore::new(AT_ONCE) }
    }
}

impl Census {
    /// Answers the questions of all nodes, its own too, and hands on their answers. It ends with the node.
    pub async fn attend(&self, harbor: &Harbor, page: impl Fn(NodeId, &Sought, Option<Cursor>) -> Page) {
        let mut letters = harbor.internal().letters();
        while let Some((from, letter)) = letters.next().await {
            match postcard::from_bytes(&letter) {
                Ok(Letter::Question(id, sought, after)) => {
                    Letter::Answer(id, page(from, &sought, after)).send(harbor, from);
                    tokio::task::yield_now().await;
                }
                Ok(Letter::Answer((census, number), page)) => {
                    self.open.lock().get(&census).inspect(|asker| _ = asker.send((from, number, page)));
                }
                Err(_) => {}
            }
        }
    }

    pub async fn take(&self, harbor: &Harbor, sought: Sought, budget: &Budget) -> Outcome {
        let _place = self.places.acquire().await;
        let roll = if matches!(sought, Sought::Clients) { Roll::Named } else { Roll::Relays };
        let mut nodes = roll.read(harbor).await?;
        nodes.insert(harbor.id());
        let mut count = async |sought: &Sought| -> Outcome<_> {
            let mut total = Total { counts: BTreeMap::new(), bytes: 0, budget };
            let silent = self.gather(harbor, &sought.as_question(), &nodes, &mut total).await?;
            if !silent.is_empty() {
                nodes.retain(|node| !silent.contains(node));
                roll.strike_off(harbor, silent).await?;
            }
            Ok(total.counts)
        };
        Ok(match sought {
            Sought::Patterns => Reply::count(count(&sought).await?.len()),
            Sought::Matching { .. } => {
                Reply::Array(count(&sought).await?.into_keys().map(Reply::Bulk).collect())
            }
            Sought::Clients => {
                Reply::Text(count(&sought).await?.keys().map(|line| String::from_utf8_lossy(line)).collect())
            }
            Sought::Named { are_shards, channels } => {
                budget.grow_to(weight(&channels) + 2 * Reply::OVERHEAD * channels.len())?;
                let (mut rest, mut pairs) = (&channels[..], Vec::new());
                while !rest.is_empty() {
                    let (piece, _) = Page::take(rest.iter().cloned(), Vec::len);
                    let names = rest.split_off(..piece.len()).unwrap_or_default();
                    let counts = count(&Sought::Named { are_shards, channels: piece }).await?;
                    let pair =
                        |name| [Reply::bulk(name), Reply::count(counts.get(name).copied().unwrap_or(0))];
                    pairs.extend(names.iter().flat_map(pair));
                }
                Reply::Array(pairs)
            }
        })
    }

    /// Returns the nodes that count as cut off.
    async fn gather(
        &self,
        harbor: &Harbor,
        sought: &Sought,
        nodes: &BTreeSet<NodeId>,
        total: &mut Total<'_>,
    ) -> Outcome<BTreeSet<NodeId>> {
        let (census, (sender, mut answers)) = (fastrand::u64(..), mpsc::unbounded_channel());
        self.open.lock().insert(census, sender);
        scopeguard::defer!(self.open.lock().remove(&census););
        let ask = |node: NodeId, progress: &Progress| {
            Letter::Question((census, progress.pages), sought.clone(), progress.after.clone())
                .send(harbor, node)
        };
        let mut open = BTreeMap::from_iter(nodes.iter().map(|&node| (node, Progress::default())));
        let (patience, mut next_round) = (harbor.internal().give_up_after(), Delay::new(ROUND));
        open.iter().for_each(|(&node, progress)| ask(node, progress));
        while open.iter().any(|(&node, it)| node == harbor.id() || it.silent_rounds * ROUND < patience) {
            let round_is_over = async {
                (&mut next_round).await;
                None
            };
            if let Some((node, number, Page { counts, next })) = or(round_is_over, answers.recv()).await {
                let Some(progress) = open.get_mut(&node).filter(|it| it.pages == number) else { continue };
                total.add(counts)?;
                *progress = Progress { pages: number + 1, after: next, silent_rounds: 0 };
                if progress.after.is_some() {
                    ask(node, progress)
                } else {
                    _ = open.remove(&node)
                }
                continue;
            }
            if harbor.internal().is_cut_off() || harbor.internal().is_stopping() {
                return Err(harbor::Error::from(Failure::Unavailable).into());
            }
            // Rounds are counted, and not time, so that a pause of this node or of the cluster counts against nobody.
            let is_in_touch = harbor.internal().is_in_touch();
            for (&node, progress) in &mut open {
                progress.silent_rounds += u32::from(is_in_touch);
                ask(node, progress);
            }
            next_round.reset(ROUND);
        }
        Ok(open.into_keys().collect())
    }
}

impl Letter {
    fn send(&self, harbor: &Harbor, to: NodeId) {
        harbor.internal().send_letter(to, &postcard::to_stdvec(self).expect("a vector grows"));
    }
}

impl Total<'_> {
    fn add(&mut self, counts: Vec<(Vec<u8>, usize)>) -> Outcome<()> {
        for (name, count) in counts {
            self.bytes += if self.counts.contains_key(&name) { 0 } else { name.len() + Reply::FRAMING };
            *self.counts.entry(name).or_default() += count;
        }
        (self.bytes <= limits::REPLY_BYTES).then_some(()).ok_or(REPLY_TOO_LARGE)?;
        Ok(self.budget.grow_to(self.bytes + 2 * Reply::OVERHEAD * self.counts.len())?)
    }
}

impl Page {
    /// As many items as make a page, and whether there are more. `examined` says how many bytes an item comes to.
    pub fn take<T>(items: impl Iterator<Item = T>, examined: impl Fn(&T) -> usize) -> (Vec<T>, bool) {
        let (mut items, mut taken, mut bytes) = (items.peekable(), Vec::new(), 0);
        while let Some(item) = items.next_if(|_| bytes < PAGE_BYTES) {
            bytes += examined(&item) + Reply::OVERHEAD;
            taken.push(item);
        }
        (taken, items.peek().is_some())
    }
}
