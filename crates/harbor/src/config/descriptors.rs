//! How a process's file descriptors are shared out, so that callers can never take those that the node needs.

use super::Config;

/// For the node's files, listeners, timers and logs.
const OWN: usize = 64;
/// For each other node: two lanes, which both ends may have dialled, and a question over HTTP.
const PER_PEER: usize = 5;

/// How many connections each of a node's ports may hold.
///
/// A port that is full makes room for a newcomer, by closing the oldest connection that has not proved who it is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConnectionLimits {
    /// Callers on the peer port that have yet to greet. Links do not count.
    pub peer: usize,
    /// Redis clients.
    pub resp: usize,
    /// Callers on the admin port.
    pub http: usize,
    /// Guests, and callers on their port. A guest that is piped to another member counts twice.
    pub guest: usize,
}

impl Config {
    /// Follows from the process's limit on open files, as it is now.
    pub fn connection_limits(&self) -> ConnectionLimits {
        let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        ConnectionLimits::within(files.map_or(usize::MAX, |files| files as usize), self.nodes.len())
    }

    /// How many descriptors the node may need for itself and its peers.
    pub(crate) fn own_descriptors(&self) -> usize {
        OWN + PER_PEER * self.nodes.len()
    }
}

impl ConnectionLimits {
    /// An eighth of what is spare goes to no port: it is left to the program around the node.
    fn within(files: usize, nodes: usize) -> ConnectionLimits {
        // Few nodes of a large cluster talk to all the others, so even a low limit leaves the ports something.
        let spare = files.saturating_sub(OWN + PER_PEER * nodes).max(files / 8);
        let (peer, resp, http) =
            ((spare / 8).clamp(1, 1024), (spare / 2).clamp(1, 10_000), (spare / 8).clamp(1, 128));
        let guest = (spare - spare / 8).saturating_sub(peer + resp + http).clamp(1, 1 << 16);
        ConnectionLimits { peer, resp, http, guest }
    }
}
