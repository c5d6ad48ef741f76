//! The first frame each way on a connection: who speaks, or why it will not.

use super::conditions::Place;
use super::frame;
use crate::config::ClusterId;
use harbor_core::{Incarnation, Lane, NodeId};
use serde::{Deserialize, Serialize};

/// Raise this with any change to what nodes send each other.
pub const WIRE_VERSION: u32 = 11;
/// All that a stranger can make a node hold.
pub(super) const MAX_GREETING: usize = 1024;
const MAGIC: [u8; 6] = *b"harbor";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    pub speaker: Identity,
    pub to: NodeId,
    pub lane: Lane,
    /// Set if the speaker will send its packets over this connection. Each new choice has a higher number.
    pub stream: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub secret_fingerprint: [u8; 8],
    pub id: NodeId,
    pub incarnation: Incarnation,
    pub place: Place,
}

/// A hello, or the reason for hanging up.
pub(super) type Greeting = Result<Hello, String>;

pub(super) fn encode(greeting: &Greeting) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(&mut bytes, &(MAGIC, WIRE_VERSION, greeting), MAX_GREETING).expect("greetings are short");
    bytes
}

/// An error says why the two nodes cannot talk, in words that make sense in the log of either.
pub(super) fn decode(payload: &[u8], me: &Identity) -> Greeting {
    let Ok(((MAGIC, version), rest)) = postcard::take_from_bytes::<([u8; 6], u32)>(payload) else {
        return Err("one end does not speak Harbor's protocol for nodes".into());
    };
    if version != WIRE_VERSION {
        return Err(format!(
            "node {} speaks wire version {WIRE_VERSION} and its peer speaks {version}; run one release on all nodes",
            me.id
        ));
    }
    let hello = postcard::from_bytes::<Greeting>(rest).map_err(|_| "a greeting is malformed")??;
    let peer = &hello.speaker;
    if peer.cluster != me.cluster {
        Err(format!(
            "node {} belongs to cluster {}, and node {} to cluster {}; check the `peer` addresses",
            me.id, me.cluster, peer.id, peer.cluster
        ))
    } else if peer.secret_fingerprint != me.secret_fingerprint {
        Err(format!("nodes {} and {} were given different values of `secret`", me.id, peer.id))
    } else if hello.to != me.id || peer.id == me.id {
        Err(format!(
            "node {} called node {} and reached node {}; check the `peer` addresses",
            peer.id, hello.to, me.id
        ))
    } else {
        Ok(hello)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a stranger can reach. Set `HARBOR_FUZZ_INPUTS` for a longer run.
    #[test]
    fn mangled_greetings_are_refused_or_keep_their_credentials() {
        let identity = |id| Identity {
            cluster: ClusterId([1; 8]),
            secret_fingerprint: [2; 8],
            id: NodeId(id),
            incarnation: Incarnation(3),
            place: Place::default(),
        };
        let hello = Hello { speaker: identity(0), to: NodeId(1), lane: Lane::Data, stream: Some(300) };
        let seeds = [encode(&Ok(hello)), encode(&Err("no".into()))];
        let inputs = std::env::var("HARBOR_FUZZ_INPUTS").map_or(200_000, |count| count.parse().unwrap());
        let (mut rng, mut accepted) = (fastrand::Rng::with_seed(1), 0);
        for input in 0..inputs {
            let mut bytes = seeds[input % 2].clone();
            for _ in 0..rng.u8(1..4) {
                let (at, byte) = (rng.usize(..bytes.len()), rng.u8(..));
                match rng.u8(..3) {
                    0 => bytes[at] = byte,
                    1 => bytes.insert(at, byte),
                    _ => _ = bytes.remove(at),
                }
            }
            let _ = frame::decode(&bytes, MAX_GREETING);
            // An attacker would get the checksum right.
            if decode(&bytes[frame::HEADER..], &identity(1)).is_ok() {
                assert!(bytes.windows(8).any(|window| window == [2; 8]));
                accepted += 1;
            }
        }
        assert!(accepted > 0 && accepted < inputs / 4, "{accepted}");
    }
}
