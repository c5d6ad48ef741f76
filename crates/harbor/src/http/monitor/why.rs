//! Where one object is, and who waits for it.

use crate::http::Client;
use crate::http::words::{self, count, in_ms, milliseconds};
use crate::internal::{ObjectId, Sighting, View};
use crate::{Mode, NodeId};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub(super) const TIMEOUT: Duration = Duration::from_millis(700);
/// Of thousands of waiters, the head of the wait queue and the oldest parked are the ones of interest.
const MOST_LISTED: usize = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Why {
    pub key: String,
    /// The answer in sentences; the rest is the same as data.
    pub story: Vec<String>,
    pub home: NodeId,
    /// Where the writable version is. `None`: at home, or between two hubs.
    pub place: Option<Whereabouts>,
    /// Hubs that have a read-only copy.
    pub copies: Vec<NodeId>,
    /// Those in a wait queue, hub by hub and in order; then the parked, oldest first.
    pub waiting: Vec<Waiting>,
    pub held_by_token: bool,
    /// Role holders that did not answer, and so may know more.
    pub silent: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    pub hub: NodeId,
    /// The member that caches it, or else the last that ran on it.
    pub member: Option<NodeId>,
    pub cached: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiting {
    /// The node whose transaction it is.
    pub node: NodeId,
    /// The role holder at which it waits.
    pub at: NodeId,
    pub writes: bool,
    pub running: bool,
    pub parked: bool,
    pub waited_ms: f64,
}

impl Why {
    /// Only role holders are asked: a hub knows what its members cache and wait for.
    pub(super) async fn ask(client: &Client, view: &View, key: &[u8], object: ObjectId) -> Why {
        let sightings = client.get_each(view.holders.keys().copied(), &sighting_path(object), TIMEOUT).await;
        Why::from_sightings(words::key(key), view.home_of(object), sightings)
    }

    /// The path at which any node answers for the whole cluster.
    pub fn path(key: &str) -> String {
        format!("/api/why?key={}", String::from_iter(form_urlencoded::byte_serialize(key.as_bytes())))
    }

    fn from_sightings(key: String, home: NodeId, sightings: Vec<(NodeId, Result<Sighting>)>) -> Why {
        let (story, copies, waiting, silent) = Default::default();
        let mut why = Why { key, story, home, place: None, copies, waiting, held_by_token: false, silent };
        let mut parked = Vec::new();
        for (at, sighting) in sightings {
            let Ok(sighting) = sighting else {
                why.silent.push(at);
                continue;
            };
            if sighting.exclusive {
                why.place = Some(Whereabouts { hub: at, member: sighting.member, cached: sighting.cached });
            } else if sighting.shared {
                why.copies.push(at);
            }
            why.held_by_token |= sighting.held_by_token;
            why.waiting.extend(sighting.wait_queue.iter().map(|waiter| Waiting::new(waiter, at, false)));
            parked.extend(sighting.parked.iter().map(|waiter| Waiting::new(waiter, at, true)));
        }
        parked.sort_by(|a, b| b.waited_ms.total_cmp(&a.waited_ms));
        why.waiting.append(&mut parked);
        why.story = why.tell();
        why.waiting.truncate(MOST_LISTED);
        why
    }

    fn tell(&self) -> Vec<String> {
        let mut story = vec![self.whereabouts()];
        if !self.copies.is_empty() {
            story
                .push(format!("Read-only copies are in the cells of {}.", words::nodes(self.copies.clone())));
        }
        let queue = |state: &str, wanted: fn(&&Waiting) -> bool| {
            let waiters = self.waiting.iter().filter(wanted);
            let longest = waiters.clone().map(|waiter| waiter.waited_ms).max_by(f64::total_cmp)?;
            let number = count(waiters.clone().count(), "transaction");
            let from = words::nodes(waiters.map(|waiter| waiter.node));
            Some(format!("{state}: {number}, for up to {}, from {from}.", milliseconds(longest)))
        };
        story.extend(queue("Having a turn", |waiter| waiter.running));
        story.extend(queue("In the wait queue", |waiter| !waiter.running && !waiter.parked));
        story.extend(queue("Parked until a round takes them", |waiter| waiter.parked));
        if self.waiting.is_empty() {
            story.push("Nobody waits for it.".to_owned());
        }
        if self.held_by_token {
            story.push("It is reserved for the holder of the priority token, a transaction that has met too many conflicts.".to_owned());
        }
        if !self.silent.is_empty() {
            story.push(format!(
                "No answer came from {}, so this may not be all.",
                words::nodes(self.silent.clone())
            ));
        }
        story
    }

    fn whereabouts(&self) -> String {
        let (key, home) = (format!("\"{}\"", self.key), self.home);
        let running = self.waiting.iter().find(|waiter| waiter.running && waiter.writes);
        match (&self.place, running) {
            (_, Some(Waiting { node, at, .. })) => {
                format!("{key} is in use on node {node}, in the cell of hub {at}.")
            }
            (Some(Whereabouts { hub, member: Some(member), cached: true }), _) => {
                format!("{key} is cached by node {member}, in the cell of hub {hub}.")
            }
            (Some(Whereabouts { hub, member: Some(member), .. }), _) => {
                format!("{key} rests at hub {hub}; node {member} used it last.")
            }
            (Some(Whereabouts { hub, .. }), _) => format!("{key} rests at hub {hub}."),
            (None, _) if self.waiting.is_empty() => {
                format!("{key} is at its home, node {home}, if it exists.")
            }
            (None, _) => format!("{key} is on its way to a hub."),
        }
    }
}

impl Waiting {
    fn new(waiter: &crate::internal::Waiter, at: NodeId, parked: bool) -> Waiting {
        let writes = waiter.mode == Mode::Write;
        Waiting {
            node: waiter.node,
            at,
            writes,
            running: waiter.running,
            parked,
            waited_ms: in_ms(waiter.waited),
        }
    }
}

pub(super) fn sighting_path(object: ObjectId) -> String {
    format!("/api/sighting?object={}", object.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::internal::Waiter;

    fn waiter(node: u16, running: bool, ms: u64) -> Waiter {
        Waiter { node: NodeId(node), mode: Mode::Write, running, waited: Duration::from_millis(ms) }
    }

    #[test]
    fn the_story_joins_what_each_role_holder_saw() {
        let wait_queue = vec![waiter(4, true, 30), waiter(5, false, 12)];
        let hub = Sighting { exclusive: true, wait_queue, ..Sighting::default() };
        let root =
            Sighting { parked: vec![waiter(8, false, 40), waiter(9, false, 1500)], ..Sighting::default() };
        let sightings =
            vec![(NodeId(0), Ok(root)), (NodeId(3), Ok(hub)), (NodeId(6), Err(anyhow::anyhow!("paused")))];
        assert_eq!(
            Why::from_sightings("berth:7".into(), NodeId(6), sightings).story,
            [
                "\"berth:7\" is in use on node 4, in the cell of hub 3.",
                "Having a turn: 1 transaction, for up to 30 ms, from node 4.",
                "In the wait queue: 1 transaction, for up to 12 ms, from node 5.",
                "Parked until a round takes them: 2 transactions, for up to 1.5 s, from nodes 8, 9.",
                "No answer came from node 6, so this may not be all.",
            ]
        );
    }
}
