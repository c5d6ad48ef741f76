//! Procedures: bodies that a hub runs for its members.
//!
//! A call's arguments are just its ticket. The hub's node finds a copy of the body under that, which knows nothing of the
//! caller's runs, and only its result travels back.

use super::bodies::{Open, Played};
use super::threads::Task;
use super::{Body, Outcome, Process, Ticket, World};
use harbor_core::client::{HostedRun, Objects, ProcedureCall, RunId, Step, Thread};
use harbor_core::{NodeId, Time};
use rustc_hash::FxHashMap;

pub(super) struct Hosting<B> {
    /// Each with how often a hub has started it. One that did not commit stays: it may be on its way.
    bodies: FxHashMap<Ticket, (B, u32)>,
    finished: Vec<B>,
}

impl<B> Default for Hosting<B> {
    fn default() -> Hosting<B> {
        Hosting { bodies: FxHashMap::default(), finished: Vec::new() }
    }
}

impl<B: Body> Hosting<B> {
    pub fn register(&mut self, ticket: Ticket, body: &B) {
        self.bodies.extend(body.for_hub().map(|copy| (ticket, (copy, 0))));
    }

    /// Returns how often a hub has run it.
    pub fn end(&mut self, ticket: Ticket, outcome: Outcome) -> u32 {
        let Some(&(_, runs)) = self.bodies.get(&ticket) else { return 0 };
        if outcome == Outcome::Committed {
            self.bodies.remove(&ticket);
        }
        runs
    }
}

impl<B: Body> Open<B> {
    pub(super) fn call(&self) -> Option<ProcedureCall> {
        let args = self.ticket().0.to_le_bytes()[..].into();
        Some(ProcedureCall { procedure: self.body.procedure()?, args })
    }
}

impl<B: Body> World<B> {
    /// The bodies that hubs have run to their end since the last call, whether or not they committed.
    pub fn take_hosted_runs(&mut self) -> Vec<B> {
        std::mem::take(&mut self.hosting.finished)
    }

    pub(super) fn host(&mut self, id: NodeId, run: RunId, call: &ProcedureCall, objects: Objects) {
        let ticket = Ticket(u64::from_le_bytes(call.args[..].try_into().expect("it is a ticket")));
        let body = self.hosting.bodies.get(&ticket).and_then(|(body, _)| body.for_hub());
        let (now, clock) = (self.now, self.clock(id));
        let Process { node, hosted, threads, .. } = self.process_mut(id).expect("the node is up");
        match body {
            Some(body) => {
                assert!(
                    hosted.insert(run, Open::new(ticket, body, None, now)).is_none(),
                    "{run:?} starts twice"
                );
                threads.start(run, objects, Thread::Shared);
            }
            None => {
                node.hosted_run_ended(clock, run, HostedRun::Refused);
                // It is in the middle of its effects, so this only sets its alarm.
                self.poll_soon(id);
            }
        }
    }

    pub(super) fn play_hosted(&mut self, id: NodeId, Task { run, objects, .. }: Task) -> Played {
        let now = self.now;
        let open =
            self.process_mut(id).and_then(|process| process.hosted.get_mut(&run)).expect("it is hosted");
        let (ticket, played) = (open.ticket(), open.start(now, run, &objects));
        self.hosting.bodies.entry(ticket).and_modify(|(_, runs)| *runs += 1);
        played
    }

    pub(super) fn end_hosted(&mut self, id: NodeId, clock: Time, Played { run, step, .. }: Played) {
        let Some(Process { node, hosted, threads, .. }) = self.process_mut(id) else { return };
        threads.release(run);
        threads.forget(run);
        match (hosted.remove(&run), step) {
            (Some(Open { body, .. }), Step::Finished { writes, .. }) => {
                node.hosted_run_ended(clock, run, HostedRun::Returned { writes, result: body.result() });
                self.hosting.finished.push(body);
            }
            _ => node.hosted_run_ended(clock, run, HostedRun::Failed),
        }
    }
}
