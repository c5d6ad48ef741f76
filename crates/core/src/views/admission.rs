//! A node's way into the Raft group, and out of it.
//!
//! ```text
//!            Beat, Knock, Welcome            its seat is settled, and its log saved
//! outside ───────────────────────► seated ─────────────────────────────────────────► admitted
//!    ▲      or a cold start's Welcome                                                    │
//!    └──────────────── a restart, a roll call, or the news that its seat is gone ────────┘
//! ```
//!
//! A node is admitted by an entry that was made after it started. So it then knows of every view that an
//! earlier incarnation of it can have entered, whatever its disk has forgotten.
//!
//! That makes it the newest [`Generation`] of its id. It may change seats after that, but once another process has
//! had one under its id, it is *replaced*, and stops.

use super::consensus::{Generation, Group, LARGEST, Log, Position, Seat, Store, seats};
use super::context::Context;
use super::follower::Follower;
use super::message::{Ack, Beat, ColdMessage, Presence};
use super::{Member, Message};
use crate::planted::Bug;
use crate::{Effect, Incarnation, NodeId};
use std::sync::Arc;

pub(super) struct Admission {
    place: Place,
    pub admitted: bool,
    /// From its first admission on.
    pub generation: Option<Generation>,
    /// It is about to stop.
    pub retiring: bool,
    /// It has fragments on its disk, or has heard from a leader, or was told that it joins later.
    knows_of_a_cluster: bool,
    /// Why the leader last heard from will not have this node, or this node not that leader.
    pub refusal: Option<&'static str>,
}

enum Place {
    Outside { log: Box<Log>, seat: Seat, pledge: Option<Pledge> },
    Seated(Box<Group>),
}

/// The seat was drawn for a cold start. It must not be offered to any other group.
struct Pledge {
    nonce: u64,
    convener: NodeId,
    /// The convener waits for a confirmation, which waits for the disk.
    asked: bool,
}

const REMOVED: &str = "this node is not a member of the cluster: it was removed; stop it, or add it again";
const FOREIGN: &str = "this node's disk comes from another cluster than the leader's; \
                       check `data_dir`, or empty it to let the node join";
/// Why a process stops, if it finds that another has run under its id.
pub const REPLACED: &str = "another process has run as this node since this one was admitted, so what this one \
                            remembers is out of date; if the other is gone for good, start this one again";

impl Admission {
    pub fn new(cx: &mut Context, log: Log, knows_of_a_cluster: bool) -> Admission {
        let place = Place::outside(cx, log);
        Admission {
            place,
            admitted: false,
            generation: None,
            retiring: false,
            knows_of_a_cluster,
            refusal: None,
        }
    }

    /// Takes up the log that was on the disk, but not the seat that it names.
    pub fn resume(&mut self, cx: &mut Context, log: Log) {
        let old_seat = log.state.seating.seat_of(cx.io.me).filter(|_| cx.io.planted(Bug::TrustRestartedNode));
        self.place = match old_seat {
            Some(seat) => Place::Seated(Box::new(Group::new(seat, log.end().term, log))),
            None => Place::outside(cx, log),
        };
    }

    pub fn log(&self) -> &Log {
        match &self.place {
            Place::Outside { log, .. } => log,
            Place::Seated(group) => group.log(),
        }
    }

    pub fn group(&mut self) -> Option<&mut Group> {
        match &mut self.place {
            Place::Outside { .. } => None,
            Place::Seated(group) => Some(group),
        }
    }

    pub fn is_seated(&self) -> bool {
        matches!(self.place, Place::Seated(_))
    }

    fn seat(&self) -> Seat {
        match &self.place {
            Place::Outside { seat, .. } => *seat,
            Place::Seated(group) => group.seat(),
        }
    }

    /// Gives up the seat for good, and draws another.
    fn leave(&mut self, cx: &mut Context) {
        self.place = Place::outside(cx, self.log().clone());
        self.admitted = false;
    }

    /// Stops the node, if `is_later` holds for its generation. A process that has none has done nothing yet.
    fn stop_if_replaced(&mut self, cx: &mut Context, is_later: impl Fn(Generation) -> bool) -> bool {
        let replaced = self.generation.is_some_and(is_later) && !cx.io.planted(Bug::ReadmitReplacedProcess);
        if replaced {
            cx.io.reached("views: a process found that it was replaced");
            cx.io.effects.push(Effect::Stop(REPLACED.into()));
            self.leave(cx);
        }
        replaced
    }

    fn is_foreign(&self, lineage: Option<Incarnation>) -> bool {
        self.log().state.lineage.zip(lineage).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether a leader that is `at` this point knows all that this node knows to be committed.
    fn is_overtaken_by(&self, at: Position) -> bool {
        (at.era, at.index) >= (self.log().era, self.log().applied)
    }

    pub fn hear_beat(&mut self, cx: &mut Context, follower: &mut Follower, beat: Beat) {
        if self.is_foreign(beat.lineage) {
            self.refusal = Some(FOREIGN);
            return;
        }
        if self.stop_if_replaced(cx, |own| beat.generation > own) {
            return;
        }
        let (is_mine, overtaken) = (beat.to == Some(self.seat()), self.is_overtaken_by(beat.at));
        match &mut self.place {
            Place::Seated(group) if is_mine => {
                if !group.hear_beat(beat.from, beat.at.term, beat.commit) {
                    return;
                }
            }
            Place::Outside { log, pledge, .. } if is_mine || pledge.is_none() && log.era <= beat.at.era => {}
            _ if overtaken => {
                cx.io.reached("views: gave up a seat");
                self.leave(cx);
            }
            _ => return,
        }
        (self.knows_of_a_cluster, self.refusal) = (true, None);
        follower.hear_leader(cx, beat.leader.id, beat.rank);
        match self.place {
            Place::Outside { seat, .. } => cx.send(beat.leader.id, Message::Knock(seat, beat.generation)),
            Place::Seated(_) => self.answer(cx, beat.leader.id, Some(beat.sent_us)),
        }
    }

    pub fn answer(&self, cx: &mut Context, leader: NodeId, beat_sent_us: Option<u64>) {
        if let Admission { place: Place::Seated(group), admitted, retiring, .. } = self {
            let (seat, term, admitted, retiring) = (group.seat(), group.term(), *admitted, *retiring);
            cx.send(leader, Message::Ack(Ack { seat, term, admitted, retiring, beat_sent_us }));
        }
    }

    /// Returns whether it took the log. It takes none that might lack a committed entry of its own: the copy
    /// on its disk may be one that a cold start will need.
    pub fn welcome(&mut self, store: &mut Store, from: Seat, to: Seat, term: u64, log: Arc<Log>) -> bool {
        let sound =
            log.is_valid() && log.state.seating.contains(to) && log.end().term <= term && term < LARGEST;
        if !sound || to != self.seat() || log.end() < self.log().end() || self.is_foreign(log.state.lineage) {
            return false;
        }
        match &mut self.place {
            Place::Outside { .. } => {
                self.place = Place::Seated(Box::new(Group::new(to, term, Arc::unwrap_or_clone(log))))
            }
            Place::Seated(group) if term >= group.term() && log.applied >= group.log().applied => {
                group.skip_ahead(term, Arc::unwrap_or_clone(log));
            }
            Place::Seated(_) => return false,
        }
        store.save();
        self.group().expect("it has just taken the seat").acknowledge_log(from);
        true
    }

    pub fn hear_dismissal(&mut self, cx: &mut Context, at: Position) {
        if self.is_overtaken_by(at) && self.log().era > 0 {
            self.leave(cx);
            self.refusal = Some(REMOVED);
        }
    }

    /// Follows the log and the disk. Returns whether the node has just been admitted.
    pub fn tick(&mut self, cx: &mut Context, store: &Store) -> bool {
        // Safety rests on this check alone, which comes before any view of this log is entered. Those of heartbeats
        // and roll calls only spare the other process.
        let generations = &self.log().state.generations;
        let trusted = cx.io.planted(Bug::TrustRestartedNode).then(|| generations.newest(cx.io.me));
        let logged = generations.of(cx.io.me, cx.io.incarnation).or(trusted);
        if self.is_seated() && self.stop_if_replaced(cx, |own| logged != Some(own)) {
            return false;
        }
        match &mut self.place {
            Place::Outside { seat, pledge: Some(pledge), .. } if pledge.asked && store.is_saved() => {
                pledge.asked = false;
                cx.send(pledge.convener, Message::ColdStart(ColdMessage::Confirmed(*seat)));
            }
            Place::Outside { .. } => {}
            Place::Seated(group) if !group.state().seating.contains(group.seat()) => {
                self.refusal = (!group.state().expects(cx.io.me)).then_some(REMOVED);
                self.leave(cx);
            }
            Place::Seated(group) if !self.admitted => {
                let seating = &group.state().seating;
                let settled = !seating.is_joint() || seats::has(&seating.outgoing, group.seat());
                self.admitted = settled && logged.is_some() && store.is_saved();
                if self.admitted {
                    self.generation = logged;
                }
                return self.admitted;
            }
            Place::Seated(_) => {}
        }
        false
    }
}

/// A member's side of a cold start.
impl Admission {
    pub fn presence(&self, cx: &Context, store: &Store) -> Presence {
        Presence {
            member: cx.me(),
            incarnation: cx.io.incarnation,
            seat: self.seat(),
            position: self.log().end(),
            lineage: self.log().state.lineage,
            blank: store.is_blank(),
            knows_of_a_cluster: self.knows_of_a_cluster,
        }
    }

    pub fn pledge(
        &mut self,
        cx: &mut Context,
        store: &Store,
        nonce: u64,
        convener: &Member,
        newest: Generation,
    ) {
        if self.stop_if_replaced(cx, |own| newest > own) {
            return;
        }
        if !matches!(&self.place, Place::Outside { pledge: Some(pledge), .. } if pledge.nonce == nonce) {
            self.leave(cx);
        }
        if let Place::Outside { pledge, .. } = &mut self.place {
            *pledge = Some(Pledge { nonce, convener: convener.id, asked: false });
        }
        let presence = self.presence(cx, store);
        cx.send(convener.id, Message::ColdStart(ColdMessage::Pledged { nonce, presence }));
    }

    /// Enrolling every founder first means that a blank disk is, ever after, a lost one.
    pub fn confirm(&mut self, store: &mut Store, asked: Seat, enrol: bool) {
        if let Place::Outside { seat, pledge: Some(pledge), .. } = &mut self.place
            && *seat == asked
        {
            pledge.asked = true;
            if enrol && store.is_blank() {
                store.save();
            }
        }
    }
}

impl Place {
    fn outside(cx: &mut Context, log: Log) -> Place {
        let seat = Seat::draw(cx.io.me, cx.io.incarnation.0 ^ cx.io.rng.u64(..));
        Place::Outside { log: Box::new(log), seat, pledge: None }
    }
}
