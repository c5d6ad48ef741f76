//! Transactions as Redis commands, and replies as answers.

use std::iter::once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use super::resp::{Command, Reply};
use crate::history::{ACCOUNTS, Answer, Declares, HOPS, Key, Txn, TxnId, Way};

const SCRIPT: &str = include_str!("txn.lua");
/// One block in this many also writes a large value, so that logs fill and are trimmed during a short run.
const BALLAST_EVERY: TxnId = 16;
const BALLAST_KEYS: TxnId = 64;
const BALLAST_BYTES: usize = 32 << 10;
/// A large transaction writes so many values of a megabyte.
const LARGE_KEYS: TxnId = 15;
/// A wide transaction writes so many keys. Those of one list in four make 9 MB.
const WIDE_KEYS: usize = 9000;
const WIDE_PADDING: usize = 1000;

/// Encodes the transactions of one run, whose keys and tokens all begin with `prefix`.
pub struct Codec {
    pub prefix: String,
    /// Whether those [that may](Txn::publishes) publish their ids.
    pub publishes: AtomicBool,
}

impl Codec {
    pub fn commands(&self, txn: &Txn) -> Vec<Command> {
        let token = self.token(txn);
        let single = match txn.way {
            Way::Multi | Way::Watch => return self.block(txn, token),
            Way::Script | Way::Discovering | Way::Chasing | Way::Slow | Way::Failing => self.script(txn),
            Way::Library { declares, is_call } => return vec![self.body(txn, declares, is_call)],
            Way::WatchOnly if txn.locks => command("WATCH", [self.lock()]),
            Way::WatchOnly => command("WATCH", self.lists(&txn.reads)),
            Way::Collection | Way::BlockingPop | Way::AllKeys | Way::Backup => {
                unreachable!("their clients write their own commands")
            }
            Way::Balances => command("MGET", (0..ACCOUNTS).map(|account| self.account(account))),
            Way::Command => match txn.appends[..] {
                [key] => command("APPEND", [self.list(key), element(txn)]),
                _ => command("MGET", self.lists(&txn.reads)),
            },
        };
        vec![[token.unwrap_or_default(), single].concat()]
    }

    /// Several commands make a block.
    pub fn wrap(&self, txn: &Txn, commands: &[Command]) -> Vec<Command> {
        match commands {
            [single] => vec![[&self.token(txn).unwrap_or_default()[..], single].concat()],
            _ => {
                let head = once(command("MULTI", [])).chain(self.token(txn));
                head.chain(commands.iter().cloned()).chain([command("EXEC", [])]).collect()
            }
        }
    }

    fn token(&self, txn: &Txn) -> Option<Command> {
        txn.token.then(|| vec!["ONCE".into(), format!("{}:{}", self.prefix, txn.id)])
    }

    pub fn unlock(&self) -> Command {
        command("DEL", [self.lock()])
    }

    fn body(&self, txn: &Txn, declares: Declares, is_call: bool) -> Command {
        let body = json!({
            "reads": self.lists(&txn.reads), "appends": self.lists(&txn.appends), "changes": self.changes(txn),
            "element": element(txn), "declares": declares, "is_call": is_call, "deadline_ms": txn.deadline_ms,
            "dawdle_ms": txn.dawdle_ms,
            "token": txn.token.then(|| format!("{}:{}", self.prefix, txn.id)),
        });
        vec![body.to_string()]
    }

    fn block(&self, txn: &Txn, token: Option<Command>) -> Vec<Command> {
        let mut block = vec![command("MULTI", [])];
        block.extend(token);
        if txn.way == Way::Multi {
            block.extend(self.lists(&txn.reads).into_iter().map(|key| command("GET", [key])));
        }
        block.extend(self.lists(&txn.appends).into_iter().map(|key| command("APPEND", [key, element(txn)])));
        block.extend(self.changes(txn).into_iter().map(|change| command("INCRBY", change)));
        if txn.way == Way::Multi && !txn.appends.is_empty() && txn.id.is_multiple_of(BALLAST_EVERY) {
            let key = format!("{}:ballast:{}", self.prefix, txn.id / BALLAST_EVERY % BALLAST_KEYS);
            block.push(command("SET", [key, "x".repeat(BALLAST_BYTES)]));
        }
        if txn.locks {
            block.push(command("SET", [self.lock(), "held".into()]));
        }
        if txn.large {
            let keys = (0..LARGE_KEYS).map(|n| format!("{}:large:{}:{n}", self.prefix, txn.id % 4));
            block.extend(keys.map(|key| command("SETRANGE", [key, "1000000".into(), element(txn)])));
        }
        block.extend(self.channel_for(txn).map(|channel| command("PUBLISH", [channel, txn.id.to_string()])));
        block.push(command("EXEC", []));
        block
    }

    fn script(&self, txn: &Txn) -> Command {
        let (reads, appends, changes) = (self.lists(&txn.reads), self.lists(&txn.appends), self.changes(txn));
        let wide = if txn.wide { WIDE_KEYS } else { 0 };
        let padding = if txn.wide && txn.reads[0].is_multiple_of(4) { WIDE_PADDING } else { 0 };
        let argument = json!({
            "reads": reads, "appends": appends, "changes": changes,
            "element": element(txn), "fail": txn.way == Way::Failing, "slow": txn.way == Way::Slow,
            "chase": txn.way == Way::Chasing, "hops": HOPS,
            "dawdle_ms": txn.dawdle_ms, "wide": wide, "padding": padding,
            "channel": self.channel_for(txn).unwrap_or_default(),
        });
        let mut declared = Vec::new();
        if !matches!(txn.way, Way::Discovering | Way::Chasing) {
            declared.extend(reads.into_iter().chain(appends).chain(changes.into_iter().map(|[key, _]| key)));
        }
        if txn.way == Way::Slow {
            declared.truncate(1);
        }
        declared.extend((0..wide).map(|n| format!("{}:wide:{}:{n}", self.prefix, txn.reads[0])));
        let head = [SCRIPT.into(), declared.len().to_string()];
        command("EVAL", head.into_iter().chain(declared).chain([argument.to_string()]))
    }

    fn changes(&self, txn: &Txn) -> Vec<[String; 2]> {
        let changes = txn.transfer.iter().flat_map(|t| [(t.from, -t.amount), (t.to, t.amount)]);
        changes.map(|(account, by)| [self.account(account), by.to_string()]).collect()
    }

    fn lists(&self, keys: &[Key]) -> Vec<String> {
        keys.iter().map(|&key| self.list(key)).collect()
    }

    fn list(&self, key: Key) -> String {
        format!("{}:list:{key}", self.prefix)
    }

    pub fn channel(&self) -> String {
        format!("{}:done", self.prefix)
    }

    fn channel_for(&self, txn: &Txn) -> Option<String> {
        (self.publishes.load(Relaxed) && txn.publishes()).then(|| self.channel())
    }

    fn lock(&self) -> String {
        format!("{}:lock", self.prefix)
    }

    fn account(&self, account: usize) -> String {
        format!("{}:account:{account}", self.prefix)
    }
}

pub fn command(name: &str, arguments: impl IntoIterator<Item = String>) -> Command {
    once(name.into()).chain(arguments).collect()
}

fn element(txn: &Txn) -> String {
    format!("{},", txn.id)
}

/// What `reply` says of `txn`. A watch's reads are not in its reply, so its lists are left empty.
pub fn interpret(txn: &Txn, reply: &Reply) -> Answer {
    let understood = match (reply, txn.way) {
        (Reply::Error(why), _) if why.starts_with("TRYAGAIN") => Some(Answer::TryAgain(why.clone())),
        (Reply::Error(why), _) if why.starts_with("UNKNOWN") => Some(Answer::Unknown(why.clone())),
        (Reply::Error(why), _) if why.contains("past its time limit") => Some(Answer::Overran),
        (Reply::Error(why), Way::Library { .. }) if why == "DEADLINE" => Some(Answer::DeadlineMissed),
        (_, Way::Collection | Way::BlockingPop | Way::AllKeys) => {
            reply.texts().map(|_| Answer::Lists(Vec::new()))
        }
        (Reply::Text(_), Way::WatchOnly) => Some(Answer::Lists(Vec::new())),
        (Reply::Error(why), Way::Failing) => lists_in_error(why).map(Answer::Lists),
        (Reply::Nil, Way::Watch) => Some(Answer::Conflict),
        (Reply::Error(why), Way::Watch) if why.starts_with("ERR a watched key was written") => {
            Some(Answer::Conflict)
        }
        (Reply::Text(_), Way::Command) if txn.reads.is_empty() => Some(Answer::Lists(Vec::new())),
        (Reply::Array(_), Way::Failing) => None,
        (Reply::Array(items), _) => array(txn, items),
        _ => None,
    };
    understood.unwrap_or_else(|| Answer::Strange(format!("{reply:?}")))
}

/// The library's reply ends with its retries, and whether it moved.
pub fn trace(txn: &Txn, reply: &Reply) -> Option<(u32, bool)> {
    let (Way::Library { .. }, Reply::Array(items)) = (txn.way, reply) else { return None };
    let [retries, moved] = items.last_chunk()?;
    Some((text(retries)?.parse().ok()?, text(moved)? == "1"))
}

fn array(txn: &Txn, items: &[Reply]) -> Option<Answer> {
    let texts = items.iter().map(text).collect::<Option<Vec<_>>>()?;
    let reads = match txn.way {
        Way::Balances => return texts.into_iter().map(balance).collect::<Option<_>>().map(Answer::Balances),
        Way::Watch => &[],
        Way::Chasing => texts.get(..HOPS)?,
        // In a block, the token has a reply of its own.
        Way::Multi if txn.token => texts.get(1..=txn.reads.len())?,
        _ => texts.get(..txn.reads.len())?,
    };
    reads.iter().copied().map(list).collect::<Option<_>>().map(Answer::Lists)
}

fn text(reply: &Reply) -> Option<&str> {
    match reply {
        Reply::Nil => Some(""),
        Reply::Text(text) => Some(text),
        Reply::Error(_) | Reply::Array(_) => None,
    }
}

fn balance(text: &str) -> Option<i64> {
    if text.is_empty() { Some(0) } else { text.parse().ok() }
}

fn list(text: &str) -> Option<Vec<TxnId>> {
    text.split_terminator(',').map(|id| id.parse().ok()).collect()
}

fn lists_in_error(error: &str) -> Option<Vec<Vec<TxnId>>> {
    let (lists, _) = error.split_once("<<")?.1.split_once(">>")?;
    lists.split('|').map(list).collect()
}
