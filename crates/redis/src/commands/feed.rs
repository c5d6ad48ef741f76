//! `CHANGES prefix position [COUNT count]`: the next commits of the feed, each as JSON, and the position to go on from.

use super::args::{Options, at_least};
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::Database;
use crate::resp::{Arg, Reply};
use harbor::Harbor;
use harbor::feed::Position;

const USUAL_COUNT: usize = 1000;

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
    let mut reader = harbor.changes(&args[1], after);
    let commits =
        reader.next_batch(count).await?.into_iter().map(|commit| Reply::Bulk(commit.to_json().into()));
    Ok(Reply::Array(vec![Reply::bulk(reader.position().to_string()), Reply::Array(commits.collect())]))
}
