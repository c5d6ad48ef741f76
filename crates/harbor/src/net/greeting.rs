//! The first frames each way on a connection: who speaks, or why it will not.
//!
//! Each end sends a hello, signed with the cluster's secret. Over TLS or a Unix socket that is all, for a certificate
//! or the kernel vouches for the other end. Plain TCP can be overheard and replayed, so there each end first sends a
//! challenge, and the other's signature must cover it:
//!
//! ```text
//! caller: challenge             hello, packets...
//! called:            challenge                     hello, packets...
//! ```
//!
//! Every greeting begins with the newest and the oldest format that its sender speaks, which are the same. That much
//! never changes, so that builds of any two formats can say why they will not talk.

use super::frame;
use crate::config::{ClusterId, Config, Secret};
use harbor_core::{Format, Incarnation, Lane, NodeId};
use serde::{Deserialize, Serialize};

pub(super) const MAX_GREETING: usize = 1024;
/// No longer address could be looked up.
pub(super) const MAX_ADDRESS: usize = 300;
const MAGIC: [u8; 6] = *b"harbor";
const PURPOSE: &str = "hello between nodes";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    pub speaker: Identity,
    pub to: NodeId,
    pub lane: Lane,
    /// Where the speaker takes guests. The other's cluster file may be too old to say.
    pub guest: Option<String>,
    /// The checksum of the caller's address, if it may be a copy that calls the original cluster. It is answered only
    /// by a node whose file has it at that address.
    pub only_if_filed_at: Option<u32>,
    /// Set if the speaker will send its packets over this connection. Each new choice has a higher number.
    pub stream: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub id: NodeId,
    pub incarnation: Incarnation,
    pub place: Place,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub site: u16,
    pub rack: u16,
}

/// Random, and used once.
pub(super) type Challenge = [u8; 16];

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Greeting {
    Hello(Hello, [u8; 32]),
    /// The reason for hanging up.
    Refusal(String),
    Challenge(Challenge),
}

impl Greeting {
    /// `challenge` is the other end's.
    pub fn signed(hello: Hello, secret: &Secret, challenge: Option<Challenge>) -> Greeting {
        let signature = secret.sign(PURPOSE, &hello.with(challenge));
        Greeting::Hello(hello, signature)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::encode(&mut bytes, &(MAGIC, Format::NEWEST, Format::NEWEST, self), MAX_GREETING)
            .expect("greetings are short");
        bytes
    }

    /// A hello that it returns is from a node of this cluster, and answers our `challenge`. An error says why the
    /// two nodes cannot talk, in words that make sense in the log of either.
    pub fn decode(
        payload: &[u8],
        me: &Identity,
        secret: &Secret,
        challenge: Option<Challenge>,
    ) -> Result<Greeting, String> {
        let Ok(((MAGIC, theirs, _), rest)) = postcard::take_from_bytes::<([u8; 6], Format, Format)>(payload)
        else {
            return Err("one end does not speak Harbor's protocol for nodes".into());
        };
        if theirs != Format::NEWEST {
            return Err(format!(
                "node {} speaks format {}, and its peer format {theirs}; stop every node, and start all with the newer \
                 release",
                me.id,
                Format::NEWEST
            ));
        }
        let greeting = postcard::from_bytes(rest).map_err(|_| "a greeting is malformed")?;
        let Greeting::Hello(hello, signature) = &greeting else { return Ok(greeting) };
        let peer = &hello.speaker;
        if peer.cluster != me.cluster {
            Err(format!(
                "node {} belongs to cluster {}, and node {} to cluster {}; check the `peer` addresses",
                me.id, me.cluster, peer.id, peer.cluster
            ))
        } else if !secret.signed(PURPOSE, &hello.with(challenge), signature) {
            Err(format!("nodes {} and {} were given different values of `secret`", me.id, peer.id))
        } else if hello.to != me.id || peer.id == me.id {
            Err(format!(
                "node {} called node {} and reached node {}; check the `peer` addresses",
                peer.id, hello.to, me.id
            ))
        } else {
            Ok(greeting)
        }
    }
}

pub(super) fn filed_at(config: &Config, node: NodeId) -> Option<u32> {
    Some(crc32fast::hash(config.node(node).ok()?.peer.as_ref()?.as_bytes()))
}

impl Hello {
    pub fn is_of_a_copy(&self, config: &Config) -> bool {
        self.only_if_filed_at.is_some() && self.only_if_filed_at != filed_at(config, self.speaker.id)
    }

    /// What its signature covers.
    fn with(&self, challenge: Option<Challenge>) -> Vec<u8> {
        postcard::to_stdvec(&(self, challenge)).expect("it is plain data")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a stranger can reach. Set `HARBOR_FUZZ_INPUTS` for a longer run.
    #[test]
    fn mangled_greetings_are_refused_or_keep_their_meaning() {
        let identity = |id| Identity {
            cluster: ClusterId([1; 8]),
            id: NodeId(id),
            incarnation: Incarnation(3),
            place: Place::default(),
        };
        let (secret, challenge) = (Secret::random(), Some([2; 16]));
        let hello = Hello {
            speaker: identity(0),
            to: NodeId(1),
            lane: Lane::Data,
            stream: Some(300),
            guest: None,
            only_if_filed_at: None,
        };
        let seeds = [
            Greeting::signed(hello.clone(), &secret, challenge),
            Greeting::Refusal("no".into()),
            Greeting::Challenge([4; 16]),
        ];
        let seeds = seeds.map(|greeting| greeting.encode());
        let inputs = std::env::var("HARBOR_FUZZ_INPUTS").map_or(200_000, |count| count.parse().unwrap());
        let (mut rng, mut accepted) = (fastrand::Rng::with_seed(1), 0);
        for input in 0..inputs {
            let mut bytes = seeds[input % seeds.len()].clone();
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
            if let Ok(Greeting::Hello(heard, _)) =
                Greeting::decode(&bytes[frame::HEADER..], &identity(1), &secret, challenge)
            {
                assert_eq!(heard.with(None), hello.with(None));
                accepted += 1;
            }
        }
        assert!(accepted > 0 && accepted < inputs / 4, "{accepted}");
    }
}
