//! Partial partitions: who reaches whom, and so who may hold a role.
//!
//! The leader sees only its own links. So before it deals on complaints, or merely to improve a view, it takes a
//! *sounding*: a sample of the members all call each other. If any link is dead, **roles go only to nodes that reach
//! everybody.** Then any layout works, and the leader, who has heard from them all, always qualifies.
//! `journal/partial-partitions.md` has the reasons.

use super::watch::{Peer, Watch};
use crate::views::Message;
use crate::views::consensus::State;
use crate::views::context::Context;
use crate::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Beside the role holders, one to two times this many members are sampled, or all if there are no more.
const SAMPLE: usize = 32;

type Nodes = BTreeSet<NodeId>;

#[derive(Default)]
pub(super) struct Chart {
    sounding: Option<Sounding>,
    /// When the last complete sounding began.
    sounded: Option<Time>,
    /// `None` if that found every link alive.
    trouble: Option<Trouble>,
}

struct Sounding {
    nonce: u64,
    began: Time,
    /// How long each node waits for its replies.
    wait: Duration,
    sample: Arc<Nodes>,
    ask_at: Time,
    /// By each node that has reported.
    unheard: BTreeMap<NodeId, Nodes>,
}

#[derive(Debug, PartialEq)]
struct Trouble {
    /// They reach everybody who is not given up.
    fit: Nodes,
    unfit: Nodes,
    given_up: usize,
}

impl Chart {
    pub fn is_clear(&self) -> bool {
        self.trouble.is_none()
    }

    pub fn is_sounding(&self) -> bool {
        self.sounding.is_some()
    }

    pub fn allows(&self, node: NodeId) -> bool {
        self.trouble.as_ref().is_none_or(|trouble| trouble.fit.contains(&node))
    }

    /// How many of the members that are `up` would reach their hubs.
    pub fn within_reach(&self, up: usize) -> usize {
        let Some(Trouble { fit, unfit, given_up }) = &self.trouble else { return up };
        up - up * given_up / (fit.len() + unfit.len())
    }

    /// Whether it shows the links as they have been `since` then. If not, it sets about that.
    pub fn update(&mut self, cx: &mut Context, state: &State, watch: &Watch, since: Time) -> bool {
        let is_fresh = self.sounded >= Some(since);
        if !is_fresh && self.sounding.as_ref().is_none_or(|sounding| sounding.began < since) {
            self.begin(cx, state, watch);
        }
        is_fresh
    }

    /// Those who lag get no role anyway, and their links would only seem dead.
    fn begin(&mut self, cx: &mut Context, state: &State, watch: &Watch) {
        cx.io.reached("views: took a sounding");
        let members = state.view_members();
        let spread = members.iter().step_by((members.len() / SAMPLE).max(1)).map(|member| member.id);
        let holders = state.deal().into_iter().flat_map(|deal| deal.holders.keys().copied());
        let suspects = self.trouble.iter().flat_map(|trouble| trouble.unfit.iter().copied());
        let answers = |node: &NodeId| {
            watch.peers.get(node).is_some_and(Peer::is_up)
                && !watch.lag_of(*node).exceeds(cx.pace.lag, cx.pace.grace)
        };
        let sample: Nodes = spread.chain(holders).chain(suspects).filter(answers).chain([cx.io.me]).collect();
        // A call may first have to open a link, and on a busy node each step of that is slow.
        let slowest = sample.iter().filter_map(|node| watch.peers.get(node)).map(|peer| peer.slowest).max();
        let wait = cx.pace.patience + 4 * slowest.unwrap_or_default().min(cx.pace.patience);
        let (nonce, began, unheard) = (cx.io.rng.u64(1..), cx.now, BTreeMap::new());
        let sounding = Sounding { nonce, began, wait, sample: Arc::new(sample), ask_at: began, unheard };
        self.sounding.insert(sounding).ask(cx);
    }

    /// Returns whether that was the last result.
    pub fn hear(&mut self, from: NodeId, nonce: u64, unheard: Nodes) -> bool {
        let asked = |sounding: &&mut Sounding| sounding.nonce == nonce && sounding.sample.contains(&from);
        self.sounding.as_mut().filter(asked).is_some_and(|sounding| {
            sounding.unheard.insert(from, unheard);
            sounding.awaited().next().is_none()
        })
    }

    /// Returns whether a sounding has just ended. Trouble is looked at again after each calm spell.
    pub fn tick(&mut self, cx: &mut Context, state: &State, watch: &Watch) -> bool {
        let is_gone = |node: &NodeId| watch.peers.get(node).is_none_or(Peer::is_down);
        let is_over = |sounding: &mut Sounding| {
            sounding.awaited().all(|node| is_gone(&node)) || cx.now - sounding.began >= 2 * sounding.wait
        };
        if let Some(sounding) = self.sounding.take_if(is_over) {
            let may_give_up = may_give_up(state, watch, sounding.unheard.len());
            (self.sounded, self.trouble) =
                (Some(sounding.began), Trouble::find(&sounding.unheard, may_give_up));
            if !self.is_clear() {
                cx.io.reached("views: a sounding found dead links");
            }
            return true;
        }
        match &mut self.sounding {
            Some(sounding) if cx.now >= sounding.ask_at => sounding.ask(cx),
            None if self.trouble.is_some() && self.sounded.is_some_and(|at| cx.now - at >= cx.pace.calm) => {
                self.begin(cx, state, watch)
            }
            _ => {}
        }
        false
    }
}

/// Of so many `sampled`. Half the margin over a majority is kept for nodes that are up, but not whole.
/// After a view that never opened, nobody: recovery may need them all, and they have waited long enough.
fn may_give_up(state: &State, watch: &Watch, sampled: usize) -> usize {
    let (up, majority) = (watch.count_up(state.view_members()), state.view_members().len() / 2 + 1);
    if state.is_live() { sampled * up.saturating_sub(majority) / (2 * up).max(1) } else { 0 }
}

impl Sounding {
    fn ask(&mut self, cx: &mut Context) {
        self.ask_at = cx.now + cx.pace.grace;
        for node in self.awaited() {
            cx.send(node, Message::Sound { nonce: self.nonce, wait: self.wait, nodes: self.sample.clone() });
        }
    }

    fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.sample.iter().copied().filter(|node| !self.unheard.contains_key(node))
    }
}

impl Trouble {
    /// A link is dead if *both* ends say so: a node that was merely busy is missed, but misses nobody.
    ///
    /// One node that reaches hardly anybody would leave no other fit. So those that miss over two thirds are given
    /// up as cut off, if they are few enough.
    fn find(unheard: &BTreeMap<NodeId, Nodes>, may_give_up: usize) -> Option<Trouble> {
        let misses = |a: NodeId, b: NodeId| unheard.get(&a).is_some_and(|missed| missed.contains(&b));
        let parted_from = |a: NodeId| unheard[&a].iter().copied().filter(move |&b| misses(b, a));
        let nodes = || unheard.keys().copied();
        nodes().flat_map(parted_from).next()?;
        let mut given_up: Nodes =
            nodes().filter(|&a| 3 * parted_from(a).count() > 2 * (unheard.len() - 1)).collect();
        if given_up.len() > may_give_up {
            given_up.clear();
        }
        let (fit, unfit) =
            nodes().partition(|&a| !given_up.contains(&a) && parted_from(a).all(|b| given_up.contains(&b)));
        Some(Trouble { fit, unfit, given_up: given_up.len() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of nine nodes, if the first misses the second wherever `misses` says so.
    fn fit(may_give_up: usize, misses: impl Fn(u16, u16) -> bool) -> Option<Vec<u16>> {
        let missed_by = |a| (0..9).filter(|&b| a != b && misses(a, b)).map(NodeId).collect();
        let trouble = Trouble::find(&(0..9).map(|a| (NodeId(a), missed_by(a))).collect(), may_give_up)?;
        Some(trouble.fit.iter().map(|node| node.0).collect())
    }

    #[test]
    fn a_node_that_answers_late_is_no_trouble() {
        assert_eq!(fit(4, |_, b| b == 3), None);
    }

    #[test]
    fn only_those_between_two_groups_are_fit() {
        assert_eq!(fit(4, |a, b| a.min(b) > 1 && a % 2 != b % 2), Some(vec![0, 1]));
    }

    #[test]
    fn a_node_that_reaches_only_the_leader_is_given_up_unless_the_majority_needs_it() {
        let misses = |a: u16, b: u16| a.min(b) > 0 && a.max(b) == 8;
        assert_eq!((fit(1, misses), fit(0, misses)), (Some(Vec::from_iter(0..8)), Some(vec![0])));
    }
}
