//! Why a command did not finish.

use crate::resp::Reply;
use harbor::Failure;
use std::borrow::Cow;

pub type Outcome<T = Reply> = Result<T, Error>;

#[derive(Debug)]
pub enum Error {
    /// The command alone fails, with this reply. Its transaction goes on, and commits as a reader would.
    Refused(Cow<'static, str>),
    /// The whole run of the transaction is over. It must be passed up to the library.
    Harbor(harbor::Error),
}

pub const SYNTAX: &str = "ERR syntax error";
pub const WRONG_TYPE: &str = "WRONGTYPE Operation against a key holding the wrong kind of value";
pub const NO_SUCH_KEY: &str = "ERR no such key";
pub const GONE: &str = "TRYAGAIN the connection was closed while the node could not serve it";
pub const BEHIND_REFUSAL: &str =
    "TRYAGAIN it was not run, because an earlier request on this connection was refused";
pub const GUARD_LOST: &str =
    "ERR it was not run, because this connection was refused while it watched keys: begin again from WATCH";
pub const WATCH_REFUSED: &str = "TRYAGAIN it was not run, because its WATCH could not be made";
pub const TOO_SLOW: &str = "ERR a watched key was written, because the attempt was over the time limit of a turn. Nothing was applied";
pub const WAITS_TOO_LONG: &str = "ERR a watched key was written in every attempt, because no turn can be kept while its pop waits. Nothing was applied";
pub const REPLY_TOO_LARGE: &str = "ERR the reply would be over the limit of 64 MiB";

impl Error {
    pub fn arity(command: &str) -> Error {
        format!("ERR wrong number of arguments for '{command}' command").into()
    }

    pub fn reply(&self) -> Reply {
        Reply::Error(match self {
            Error::Refused(text) => text.to_string(),
            Error::Harbor(error) if error.is_unknown() => format!("UNKNOWN {error}"),
            Error::Harbor(error) if is_interruption(error) => format!("TRYAGAIN {error}"),
            Error::Harbor(error @ harbor::Error::Failed(Failure::OutOfMemory)) => format!("OOM {error}"),
            Error::Harbor(error @ harbor::Error::FeedGap(_)) => format!("FEEDGAP {error}"),
            Error::Harbor(error) => format!("ERR {error}"),
        })
    }
}

/// Whether it says nothing about the transaction itself, so that the client may send it again.
pub fn is_interruption(error: &harbor::Error) -> bool {
    error.is_unknown() || error.is_transient() || matches!(error, harbor::Error::Stopped(_))
}

/// Turns a refusal into the reply that it is.
pub fn settle(outcome: Outcome) -> harbor::Result<Reply> {
    match outcome {
        Ok(reply) => Ok(reply),
        Err(Error::Refused(text)) => Ok(Reply::Error(text.into_owned())),
        Err(Error::Harbor(error)) => Err(error),
    }
}

/// A client's word, short and printable enough to quote in an error.
pub fn quoted(word: &[u8]) -> Cow<'_, str> {
    let end = word.iter().position(|&byte| byte == 0).unwrap_or(word.len());
    String::from_utf8_lossy(&word[..end.min(128)])
}

impl From<&'static str> for Error {
    fn from(text: &'static str) -> Error {
        Error::Refused(text.into())
    }
}

impl From<String> for Error {
    fn from(text: String) -> Error {
        Error::Refused(text.into())
    }
}

impl From<harbor::Error> for Error {
    fn from(error: harbor::Error) -> Error {
        Error::Harbor(error)
    }
}
