//! What nodes say of their own health and of each other's, against what the simulator knows.

use super::isolated::sides;
use crate::world::{Body, World};
use harbor_core::disk::OpId;
use harbor_core::inspect::Status;
use harbor_core::settings::Timing;
use harbor_core::views::View;
use harbor_core::{Node, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct Claims {
    timeout: Duration,
    next_look: Time,
    /// Since when each has been told, by the process that started at that time.
    untruths: BTreeMap<(NodeId, Time, Untruth), Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Untruth {
    ServesWithoutMajority,
    CountsThoughItsDiskHangs(OpId),
    /// Said by the leader.
    IsSoundBeforeItHasCaughtUp(NodeId),
}

impl Untruth {
    /// How many timeouts a node may take to find out. The first is for a leader that has backed off to give up.
    fn patience(self) -> u32 {
        match self {
            Untruth::ServesWithoutMajority => 18,
            Untruth::CountsThoughItsDiskHangs(_) => 7,
            Untruth::IsSoundBeforeItHasCaughtUp(_) => 1,
        }
    }
}

impl Claims {
    pub fn new(timing: &Timing) -> Claims {
        let timeout = timing.suspect_after + timing.widest_rtt;
        Claims { timeout, next_look: Time(0), untruths: BTreeMap::new() }
    }

    /// Call it often.
    pub fn look(&mut self, world: &World<impl Body>) {
        let now = world.now();
        if now < self.next_look {
            return;
        }
        self.next_look = now + self.timeout / 8;
        let awake = world.nodes().into_iter().filter(|&id| world.is_awake(id));
        let statuses = BTreeMap::from_iter(awake.filter_map(|id| Some((id, world.node(id)?.status()))));
        let mut told = BTreeMap::new();
        for mut side in if world.has_partitions() { sides(world) } else { vec![world.nodes()] } {
            side.retain(|id| statuses.contains_key(id));
            let is_minority = |view: &View| {
                2 * side.iter().filter(|&&id| view.cell_of(id).is_some()).count() <= view.members.len()
            };
            let is_cut_off = world.view().is_some_and(|view| is_minority(view));
            for &id in &side {
                let (node, status) = (world.node(id).expect("it is awake"), &statuses[&id]);
                check_answers(node, status);
                let lacks_majority = is_cut_off && node.view().is_some_and(|view| is_minority(view));
                let is_behind = |other: &&NodeId| {
                    // One that is in a view of which this process knows nothing follows its twin.
                    let follows_twin =
                        |other: &Status| world.twin_is_alive(id) && other.views.view > status.views.view;
                    let follows = |other: &Status| {
                        other.views.admitted && other.views.leader == Some(id) && !follows_twin(other)
                    };
                    // A frozen twin that wakes still follows its old leader, which cannot know if it is cut off.
                    let has_woken = world.started_at(**other) < world.last_started_at(**other);
                    let is_out_of_sight = has_woken && lacks_majority && !side.contains(other);
                    !is_out_of_sight
                        && !world.twin_is_alive(**other)
                        && statuses.get(other).is_some_and(|s| follows(s) && is_new(s))
                };
                let untruths = (status.views.sound.iter().filter(is_behind))
                    .map(|&other| Untruth::IsSoundBeforeItHasCaughtUp(other))
                    .chain((status.serving && lacks_majority).then_some(Untruth::ServesWithoutMajority))
                    .chain(
                        world
                            .oldest_write(id)
                            .filter(|_| status.counts())
                            .map(Untruth::CountsThoughItsDiskHangs),
                    );
                for untruth in untruths {
                    let key = (id, world.started_at(id), untruth);
                    let since = self.untruths.get(&key).copied().unwrap_or(now);
                    let is_excused = now - since <= self.timeout * untruth.patience();
                    assert!(is_excused, "node {id} still says: {untruth:?}\n{}", world.describe());
                    told.insert(key, since);
                }
            }
        }
        self.untruths = told;
    }
}

/// Whether the process has never been caught up. Only damage undoes that.
fn is_new(status: &Status) -> bool {
    !status.log.caught_up && status.log.damaged_batches == 0
}

fn check_answers(node: &Node, status: &Status) {
    let has_answered = status.serving || node.counters().committed > 0;
    assert!(!(has_answered && is_new(status)), "node {} answers before it has caught up", status.id);
}
