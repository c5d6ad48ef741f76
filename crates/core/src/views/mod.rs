//! Views: one Raft group of all nodes decides who the members are, who plays which role, and each cut.
//!
//! | | |
//! |---|---|
//! | `consensus` | The Raft group, its state, and its log on disk |
//! | `admission` | How a node, which cannot trust its disk, gets a seat in that group |
//! | `convener` | The cold start, which founds a group when there is none |
//! | `follower`, `errands` | Watching the leader, replacing it, and asking things of it |
//! | `leader` | Watching everybody, and deciding when a view is over |
//! | `sounder` | Testing links for the leader, which cannot see them |
//! | `deal` | Who gets which role |
//!
//! `journal/views.md` has the safety argument.

mod admission;
mod consensus;
mod context;
mod control;
mod convener;
mod deal;
mod errands;
mod follower;
mod leader;
mod message;
mod sounder;
#[cfg(test)]
mod tests;
mod view;

pub use admission::REPLACED;
pub use consensus::Generation;
pub(crate) use message::Message;
pub use view::{Cell, Member, Reason, Shard, View};

use crate::disk::{File, OpId};
use crate::io::Io;
use crate::ledger::Cut;
use crate::{Effect, Incarnation, NodeId, Time, ViewId};
use consensus::{Log, Store};
use context::{Clock, Context};
use control::Control;
use message::Order;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

pub(crate) struct Views {
    me: NodeId,
    clock: Clock,
    store: Store,
    control: Control,
    /// What the rest of the node has been told.
    view: ViewId,
    live: bool,
    events: VecDeque<Event>,
    /// Unless an input comes first, ticks have nothing to do until then.
    quiet_until: Time,
}

/// What `Views` tells the rest of the node, in order. Nothing comes until this incarnation is admitted.
pub(crate) enum Event {
    /// A view newer than any before. Older ones are over.
    Entered(Arc<View>),
    /// The cut that opens the view last entered is committed: serve.
    Live(Cut),
}

/// Why the current view cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Complaint {
    /// Messages between this role holder and another were lost, or that one has long been silent.
    Link(NodeId),
    /// The ledger gets nowhere, for instance because fewer than k + f members answer.
    Stalled,
    /// Recovery must wait for members that have not reported. Other hubs or another leader may reach them.
    Absentees,
}

impl Complaint {
    /// Any other, if it was made during a recovery, is void once the view is live.
    fn outlasts_recovery(&self) -> bool {
        matches!(self, Complaint::Link(_))
    }
}

/// An operator's word. It is passed on to the leader; watch [`Status`] for its effect, and repeat it if it has
/// none. It is dropped if it would undo a command that its node had not yet seen carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Add(Vec<Member>),
    Remove(Vec<NodeId>),
    /// Start with whoever is here, though members are missing. Acknowledged writes may be lost.
    ForceStart,
    /// This node is about to stop: give its roles and its leadership to others.
    StepDown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub view: ViewId,
    pub live: bool,
    pub admitted: bool,
    pub leader: Option<NodeId>,
    /// Members that are not heard from. Only the leader knows.
    pub down: Vec<NodeId>,
    /// In plain words, why this node has no live view, and what to do about it.
    pub trouble: Option<String>,
}

impl Views {
    pub fn new(io: &mut Io, files: &[(File, u64)]) -> Views {
        let (store, mut clock) = (Store::open(io, files), Clock::default());
        let has_fragments = files.iter().any(|(file, _)| matches!(file, File::Segment(_)));
        let knows_of_a_cluster = has_fragments || !io.settings.founder;
        let genesis = Log::genesis(&io.settings.members);
        let mut cx = Context::new(io, &mut clock, genesis.state.members().len());
        Views {
            me: cx.io.me,
            control: Control::new(&mut cx, genesis, knows_of_a_cluster),
            clock,
            store,
            view: ViewId(0),
            live: false,
            events: VecDeque::new(),
            quiet_until: Time(0),
        }
    }

    /// Lets `act` work on the control plane, and then delivers what that has sent to itself.
    fn act<T>(&mut self, io: &mut Io, act: impl FnOnce(&mut Control, &mut Context, &mut Store) -> T) -> T {
        let mut cx = Context::new(io, &mut self.clock, self.control.state().members().len());
        let result = act(&mut self.control, &mut cx, &mut self.store);
        let incarnation = cx.io.incarnation;
        while let Some(message) = cx.to_self.pop_front() {
            self.control.receive(&mut cx, &mut self.store, self.me, incarnation, message);
        }
        self.quiet_until = Time(0);
        result
    }

    pub fn receive(&mut self, io: &mut Io, from: NodeId, sender: Incarnation, message: Message) {
        if !self.store.is_loading() && from != self.me {
            self.act(io, |control, cx, store| control.receive(cx, store, from, sender, message));
        }
    }

    /// A connection to `peer`, on either lane, closed or could not be made: a hint that it is down.
    pub fn link_broken(&mut self, io: &mut Io, peer: NodeId) {
        self.act(io, |control, cx, _| control.link_broken(cx, peer));
    }

    pub fn disk_done(&mut self, io: &mut Io, op: OpId, data: Vec<u8>) {
        self.act(io, |control, cx, store| {
            if let Err(error) = store.disk_done(cx.io.me, op, &data) {
                cx.io.effects.push(Effect::Stop(error));
            } else if let Some(log) = store.take_loaded().filter(|log| log.era > 0) {
                let configured = cx.io.settings.members.iter();
                configured
                    .filter(|member| log.state.address(member.id).is_none())
                    .for_each(|member| control.remember(member));
                control.admission.resume(cx, log);
            }
        });
    }

    pub fn complain(&mut self, io: &mut Io, view: ViewId, complaint: Complaint) {
        self.act(io, |control, _, _| control.errands.complain(view, complaint));
    }

    /// Asks for `cut` to open `view`. It commits only while that view is the newest. Retried until then.
    pub fn propose_cut(&mut self, io: &mut Io, view: ViewId, cut: Cut) {
        self.act(io, |control, _, _| control.errands.propose_cut(view, cut));
    }

    pub fn command(&mut self, io: &mut Io, command: Command) {
        self.act(io, |control, cx, _| match command {
            Command::StepDown => control.retire(cx),
            command => {
                let order = Order { command, after: control.state().last_order() };
                control.errands.command(order, cx.now + 4 * cx.pace.calm);
            }
        });
    }

    /// Called after every batch of inputs, so it must be cheap. Returns when it next needs a call.
    pub fn tick(&mut self, io: &mut Io) -> Time {
        if self.store.is_loading() {
            return Time::NEVER;
        }
        if self.clock.read(io.now) >= self.quiet_until {
            self.quiet_until = loop {
                let (wake, settled) = self.act(io, |control, cx, store| {
                    let wake = control.tick(cx, store);
                    (wake, cx.to_self.is_empty() && wake > cx.now)
                });
                if !self.publish() && settled {
                    break wake;
                }
            };
            io.view_is_ending = self.control.admission.log().proposes_view();
        }
        self.clock.set_alarm(self.quiet_until)
    }

    /// Turns changes of state into events. Returns whether there may have been any.
    fn publish(&mut self) -> bool {
        if !std::mem::take(&mut self.control.changed) {
            return false;
        }
        let state = self.control.state();
        let Some(newest) = state.deal().map(|deal| deal.id).filter(|_| self.control.admission.admitted)
        else {
            return true;
        };
        // A joiner has nothing to do with the views before its first.
        let concerned =
            state.is_member(self.me) || state.view_members().iter().any(|member| member.id == self.me);
        if newest > self.view && concerned {
            let view = state.view().expect("there is a view");
            let previous = view.previous.iter().flat_map(|cut| &cut.members);
            let leaving = previous.filter(|member| Member::find(&view.members, member.id).is_none());
            leaving.for_each(|member| self.control.remember(member));
            (self.view, self.live) = (newest, false);
            self.control.errands.enter(newest);
            self.events.push_back(Event::Entered(Arc::new(view)));
        }
        let state = self.control.state();
        if newest == self.view && !self.live && state.is_live() {
            self.live = true;
            self.events.push_back(Event::Live(state.cut().expect("a live view has its cut")));
            self.control.errands.go_live();
        }
        true
    }

    /// Whether, since the last call, it has heard a leader that has a majority.
    pub fn take_word_from_leader(&mut self) -> bool {
        std::mem::take(&mut self.control.heard_leader)
    }

    /// That of this process, once it has been admitted.
    pub fn generation(&self) -> Generation {
        self.control.admission.generation.unwrap_or_default()
    }

    /// Whether the leader, in dealing that view, took this node for cut off from most others.
    pub fn is_given_up_in(&self, view: ViewId) -> bool {
        self.control.given_up_in == view
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Any node that this one may need to reach: a member, a former one, or one that is joining.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.control.address(id)
    }

    pub fn is_leader(&self) -> bool {
        self.control.leader(self.me, self.clock.last_read()) == Some(self.me)
    }

    pub fn status(&self) -> Status {
        let (now, admitted) = (self.clock.last_read(), self.control.admission.admitted);
        let is_newest = self.control.state().deal().is_some_and(|deal| deal.id == self.view);
        let live = self.live && admitted && is_newest;
        let changing = || match is_newest {
            true => format!("view {} has not finished its recovery", self.view.0),
            false => "waiting for the leader to deal a view".into(),
        };
        Status {
            view: self.view,
            live,
            admitted,
            leader: self.control.leader(self.me, now),
            down: self.control.down(),
            trouble: self.control.trouble(self.me, now).or_else(|| (!live).then(changing)),
        }
    }
}
