//! All that can go wrong.

use crate::troubles::describe_halt;
use harbor_core::client::Failure;
use harbor_core::trouble::Halt;

/// A result whose error is Harbor's.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Unless the error [is unknown](Error::is_unknown), the transaction certainly changed nothing, but for what its body
/// had [committed early](crate::Tx::commit_retaining).
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The cluster refused the transaction, or could not finish it.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The body gave up, with [`Error::abort`].
    #[error("{0}")]
    Aborted(Box<dyn std::error::Error + Send + Sync>),
    /// The body panicked, with this message.
    #[error("the transaction's body panicked: {0}")]
    Panicked(String),
    /// A value does not fit the type of the [`Object`](crate::Object) through which it was used.
    #[error("the object {key:?} does not fit its type: {problem}")]
    Encoding { key: String, problem: String },
    /// A [`Table`](crate::Table) cannot do what was asked: it lacks an index, say, or a row lacks an indexed field.
    #[error("the table {table:?}: {problem}")]
    Table { table: String, problem: String },
    /// Two rows would have had the same value in a [unique](crate::Index::unique) index. `rows` shows their keys.
    #[error("the index {index:?} is unique, and the rows {rows} would have the same value in it")]
    Duplicate { index: String, rows: String },
    /// A [`Procedure`](crate::Procedure) could not be registered or called.
    #[error("the procedure {name:?}: {problem}")]
    Procedure { name: &'static str, problem: String },
    /// The transaction **has committed**, but with a result of another type: on a node where the procedure differs, or
    /// when its token was first sent. Or a restore has met two uses of the token. `name` is the procedure's, or "token".
    #[error("the transaction ({name}) has committed, but its result does not fit: {problem}")]
    UnreadableResult { name: &'static str, problem: String },
    /// The token had committed before a backup, whose restore was aborted. Its writes **may be there**, in whole or in part.
    /// It gets its result once that backup is restored in full.
    #[error("this token comes from a restore that was not finished, so its writes may be missing")]
    PartlyRestored,
    /// Seen only inside a body, which should pass it on with `?`: this run's result will not be used.
    #[error("this run of the body was abandoned")]
    Abandoned,
    /// Seen only inside a body, from [`Tx::retry`](crate::Tx::retry). Pass it on with `?`.
    #[error("the body waits for a change")]
    Retry,
    /// The body still [retried](crate::Tx::retry) when the transaction's [timeout](crate::Transaction::timeout) was up.
    #[error("the transaction's condition did not come true before its timeout")]
    TimedOut,
    /// The transaction was [cancelled](crate::Cancel), and would have had to wait.
    #[error("the transaction was cancelled while it waited for a change")]
    Cancelled,
    /// A body tried to submit a transaction, or to wait for a node.
    #[error("a transaction's body cannot submit another transaction, or wait for a node; use its `Tx`")]
    Nested,
    /// A callback tried to wait for a node, on one of the threads that would have to answer.
    #[error("code on a node's own thread cannot wait for a node; use `submit`, or another thread")]
    WouldBlockNode,
    /// The body wrote, in a guest whose user may only read.
    #[error("this guest's user may only read")]
    ReadOnly,
    /// A forked child used a guest's handle that it had from its parent.
    #[error(
        "this process was forked after `connect`, and has none of that guest's threads; connect again here"
    )]
    Forked,
    /// The cluster holds only part of a backup. See [`Restore`](crate::backup::Restore).
    #[error("the cluster holds only part of a backup; wait for the restore to end, or run it again")]
    Restoring,
    /// A step of a restore came too late, and changed nothing.
    #[error("this restore is no longer under way: it was aborted or finished, or another took its place")]
    RestoreEnded,
    /// The [`Snapshot`](crate::Snapshot) has ended early. Take a new one.
    #[error("the snapshot ended, with a change of view, a broken link or a minute of disuse; take a new one")]
    SnapshotLost,
    /// The [feed](crate::feed) has no changes under this prefix.
    #[error("the feed does not watch the prefix \"{0}\"; an operator can, with `harbor feed --watch`")]
    NotWatched(String),
    /// The [feed](crate::feed) cannot give all changes after the reader's position, for this reason.
    #[error("the changes after this position cannot be had ({0}); begin again with a snapshot")]
    FeedGap(&'static str),
    /// A [subscriber](crate::Subscriber) has fallen so far behind that messages were dropped. It goes on from the present.
    #[error("this subscriber has fallen behind, and may have missed messages; it goes on from the present")]
    MissedMessages,
    /// A backup file is damaged, or does not fit the cluster into which it was to be restored.
    #[error("{0}")]
    Backup(String),
    /// The cluster could not finish a backup, for this reason. Another attempt may succeed.
    #[error("the backup was broken off: {0}")]
    BackupInterrupted(String),
    /// The configuration is invalid, or does not allow what was asked.
    #[error("{0}")]
    Config(String),
    /// The data directory is foreign, damaged, in use, or of another version.
    #[error("{0}")]
    DataDir(String),
    /// The operating system refused something.
    #[error("{action}: {cause}")]
    Io { action: String, cause: std::io::Error },
    /// The node cannot run transactions yet, for this reason.
    #[error("the node does not serve: {0}")]
    NotServing(String),
    /// The node stopped itself, for this reason.
    #[error("the node stopped: {0}")]
    Stopped(String),
    /// A [shutdown](crate::Harbor::shutdown) gave up on so many transactions. Each one's own result says what became of it.
    #[error("the node stopped with {0} transactions still open, which had made no progress for too long")]
    Unfinished(usize),
}

impl Error {
    /// For a body to return: none of its writes happen, and the caller gets `reason` back.
    pub fn abort(reason: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
        Error::Aborted(reason.into())
    }

    /// Whether the transaction may have committed all the same: after [`Failure::Unknown`], [`Error::UnreadableResult`]
    /// and [`Error::PartlyRestored`].
    pub fn is_unknown(&self) -> bool {
        matches!(
            self,
            Error::Failed(Failure::Unknown) | Error::UnreadableResult { .. } | Error::PartlyRestored
        )
    }

    /// Whether the transaction changed nothing, and may well succeed if submitted again.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Error::Failed(Failure::DeadlineMissed | Failure::Unavailable)
                | Error::Restoring
                | Error::SnapshotLost
        )
    }

    /// Whether the node stopped because another process has run under its id. Start it again only if that one is gone.
    /// Also if the cluster has gone on apart from it, while it ran on an old disk. It cannot rejoin on that disk.
    pub fn is_replaced(&self) -> bool {
        let reasons = [Halt::Replaced, Halt::Outgrown, Halt::OtherBranch].map(|halt| describe_halt(&halt));
        matches!(self, Error::Stopped(reason) if reasons.contains(reason))
    }

    /// For `map_err`.
    pub(crate) fn io(action: impl std::fmt::Display) -> impl FnOnce(std::io::Error) -> Error {
        move |cause| Error::Io { action: action.to_string(), cause }
    }
}

/// Makes a panic an error like any other, so that it skips none of the checks that follow.
pub(crate) fn catching<T>(body: impl FnOnce() -> Result<T>) -> Result<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(body))
        .unwrap_or_else(|panic| Err(Error::Panicked(panic_message(&*panic))))
}

pub(crate) fn panic_message(panic: &(dyn std::any::Any + Send)) -> String {
    let text = panic.downcast_ref::<&str>().copied().or(panic.downcast_ref::<String>().map(String::as_str));
    text.unwrap_or("no message").into()
}
