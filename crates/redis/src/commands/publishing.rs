//! `PUBLISH` and `SPUBLISH`, which are part of their transaction as a write is.

use crate::error::Outcome;
use crate::keyspace::Keyspace;
use crate::resp::{Arg, Reply};

/// Before the name of a shard channel, as it is published.
pub const SHARD: &[u8] = b"\xffharbor:shard:";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChannelKind {
    Plain,
    Pattern,
    Shard,
}

impl ChannelKind {
    /// The name under which messages to it are published.
    pub fn published_name(self, name: &[u8]) -> Vec<u8> {
        if self == ChannelKind::Shard { [SHARD, name].concat() } else { name.into() }
    }
}

pub fn publish(keyspace: &mut Keyspace, args: &[Arg], kind: ChannelKind) -> Outcome {
    check_channel(&args[1])?;
    keyspace.publish(kind.published_name(&args[1]), &args[2]).map(Reply::count)
}

/// Whether a client may name this channel.
pub fn check_channel(name: &[u8]) -> Outcome<()> {
    match name.starts_with(harbor::internal::REDIS_RESERVED) {
        true => Err(r"ERR channels that begin with \xffharbor: are reserved".into()),
        false => Ok(()),
    }
}
