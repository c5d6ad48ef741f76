//! `CHANGES prefix position [COUNT count]`: the next commits of the feed, each as JSON, and the position to go on from.

use super::args::{Options, at_least};
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::Database;
use crate::resp::{Arg, Reply};
use harbor::Harbor;
use harbor::feed::{Commits, Position};
use tokio::sync::Semaphore;

const USUAL_COUNT: usize = 1000;
/// The JSON of a larger batch is made on a thread that serves no connection.
const SMALL_BATCH_BYTES: usize = 16 << 10;
/// Such batches have so many bytes together at most, in one process. One that has more goes alone.
const LARGE_BATCHES_BYTES: usize = 4 << 20;

/// It waits about a second for a commit, and takes no thread meanwhile.
pub async fn changes(harbor: &Harbor, database: Database, args: &[Arg]) -> Outcome {
    let (mut options, mut count) = (Options(&args[3..]), USUAL_COUNT);
    while let Some(word) = options.word() {
        (word == b"count").then_some(()).ok_or(SYNTAX)?;
        count = at_least(1, options.value()?, "ERR count should be greater than 0")?;
    }
    if database != Database::SHARED {
        return Err("ERR the feed has only the keys of database 0".into());
    }
    let after: Position = match &args[2][..] {
        b"$" => harbor.feed_position_async().await?,
        text => String::from_utf8_lossy(text).parse().map_err(|problem| format!("ERR {problem}"))?,
    };
    static ROOM: Semaphore = Semaphore::const_new(LARGE_BATCHES_BYTES);
    let mut room = None;
    loop {
        let mut reader = harbor.changes(&args[1], after);
        let bytes = reader.await_batch(count).await?;
        if bytes <= SMALL_BATCH_BYTES {
            return reply(reader, count);
        }
        let needed = bytes.min(LARGE_BATCHES_BYTES) as u32;
        if let Some(room) = room.or_else(|| ROOM.try_acquire_many(needed).ok()) {
            return blocking::unblock(move || (reply(reader, count), room).0).await;
        }
        // Any number may wait, so none of them holds its commits.
        drop(reader);
        room = ROOM.acquire_many(needed).await.ok();
    }
}

fn reply(mut reader: Commits, count: usize) -> Outcome {
    let commits = reader.json_at_hand(count)?.into_iter().map(Reply::Bulk).collect();
    Ok(Reply::Array(vec![Reply::bulk(reader.position().to_string()), Reply::Array(commits)]))
}
