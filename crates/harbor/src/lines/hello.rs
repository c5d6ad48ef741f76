//! A line's first two frames. Each begins with its sender's format, and that never changes.

use crate::config::{ClusterId, Tuning};
use crate::net::frame;
use harbor_core::line::Rights;
use harbor_core::{Format, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;

pub(crate) const MAX_HELLO: usize = 4 << 10;
pub(crate) const MAX_WELCOME: usize = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GuestHello {
    pub user: String,
    pub password: Vec<u8>,
    /// If another member is reached, it pipes the line to this one.
    pub wants: Option<NodeId>,
    /// It comes from a member that does so.
    pub is_piped: bool,
}

pub(crate) type Reply = Result<Welcome, Rebuff>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub cluster: ClusterId,
    pub member: NodeId,
    /// A guest that has dialled this very address can reach the hubs by theirs too.
    pub address: String,
    pub hubs: Vec<(NodeId, String)>,
    /// Some members, for the day when those of its URL are down.
    pub others: Vec<(NodeId, String)>,
    pub rights: Rights,
    pub hash_keys: [[u8; 16]; 2],
    pub settings: Tuning,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Rebuff {
    #[error("the user or the password is wrong; write harbor://user:password@host:port")]
    WrongPassword,
    #[error("the node has no room for another guest; raise its limit on open files")]
    Full,
    #[error("node {0} is a hub, and has no `guest` address in the cluster file of the node that was asked")]
    NoAddress(NodeId),
    #[error("the node that was asked cannot reach the `guest` address of node {0}")]
    Unreachable(NodeId),
}

pub(crate) fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    frame::encode(&mut bytes, &(Format::NEWEST, message), MAX_WELCOME).map_err(io::Error::other)?;
    Ok(bytes)
}

/// How many more bytes to read, of a frame that begins with these. Nothing must be read beyond it.
pub(crate) fn missing(bytes: &[u8], limit: usize) -> io::Result<usize> {
    let not_ours = |_| io::Error::other("the other end is no guest port, or only one end uses TLS");
    frame::decode(bytes, limit).map_err(not_ours)?;
    let length = bytes
        .first_chunk()
        .filter(|_| bytes.len() >= frame::HEADER)
        .map_or(0, |&length| u32::from_le_bytes(length));
    Ok(frame::HEADER + length as usize - bytes.len())
}

/// Of a frame that has nothing [`missing`].
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let (format, rest): (Format, _) =
        postcard::take_from_bytes(&bytes[frame::HEADER..]).map_err(io::Error::other)?;
    if format != Format::NEWEST {
        let ours = Format::NEWEST;
        let problem =
            format!("the other end speaks format {format}, and this one {ours}; use one release for both");
        return Err(io::Error::new(io::ErrorKind::Unsupported, problem));
    }
    postcard::from_bytes(rest).map_err(io::Error::other)
}
