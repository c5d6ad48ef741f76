//! Real bodies: closures on the library's own [`Tx`](harbor::Tx), each run on a stack of its own.
//!
//! They take no time, but may wait for things outside the world. The Redis connections' bodies are of this
//! kind.

use super::bodies::Open;
use super::threads::Task;
use super::{Body, Input, Real, Ticket, World};
use harbor::internal::simulation::{Pause, Progress, Run, RunHandle, Stack};
use harbor_core::client::{Objects, RunId, Step};
use harbor_core::{NodeId, ObjectId};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use std::sync::Arc;

/// What the real bodies of one world share.
#[derive(Default)]
pub(super) struct Reals {
    woken: Arc<Mutex<Vec<(NodeId, RunId)>>>,
    spare_stacks: Vec<Stack>,
    written: FxHashSet<ObjectId>,
}

impl<B: Body> World<B> {
    /// `body` only declares the objects, and is not played.
    pub(crate) fn submit_real(&mut self, node: NodeId, body: B, real: Box<Real>) -> Ticket {
        self.submit_with(node, body, Some(real))
    }

    /// Tells the nodes of the wakers that have been called. Returns whether there were any.
    pub(crate) fn deliver_wakes(&mut self) -> bool {
        let woken = std::mem::take(&mut *self.reals.woken.lock());
        woken.iter().for_each(|&(id, run)| self.give(id, Input::Woken(run)));
        !woken.is_empty()
    }

    pub(crate) fn was_written_by_real(&self, object: ObjectId) -> bool {
        self.reals.written.contains(&object)
    }

    /// A thread has come to the run.
    pub(super) fn take_up_real(&mut self, id: NodeId, Task { run, objects, starts }: Task) {
        if starts {
            self.start_real(id, run);
        }
        self.play_real(id, run, objects);
    }

    fn start_real(&mut self, id: NodeId, run: RunId) {
        let woken = self.reals.woken.clone();
        let handle = RunHandle::new(move || woken.lock().push((id, run)));
        let stack = self.reals.spare_stacks.pop().unwrap_or_else(|| Stack::new().expect("a stack is free"));
        let open = self.open_mut(id, run);
        open.begin_run(run);
        let real = open.real.as_mut().expect("its body is real");
        let body = real.body.clone();
        real.run = Some((run, Run::new(stack, real.hasher, handle.clone(), move |tx| body(tx)), handle));
    }

    fn play_real(&mut self, id: NodeId, run: RunId, objects: Objects) {
        let open = self.open_mut(id, run);
        let real = open.real.as_mut().expect("its body is real");
        let (_, body, handle) = real.run.as_mut().expect("it has that run");
        handle.set_handing(open.handing);
        let (progress, handle) = (body.resume(objects), handle.clone());
        real.sleeps = matches!(progress, Progress::Paused(Pause::Waker));
        let step = match progress {
            Progress::Paused(Pause::Waker) => {
                let process = self.process_mut(id).expect("the node is up");
                process.node.client_mut().body_sleeps(run);
                return process.threads.release(run);
            }
            Progress::Paused(Pause::Step(step, ..)) => step,
            Progress::Finished(step, returned) => {
                real.returned = Some(returned);
                let stack = real.run.take().map(|(_, run, _)| run.into_stack());
                self.reals.spare_stacks.extend(stack);
                step
            }
        };
        if let Step::Finished { writes, .. } | Step::Confirm { writes, .. } = &step {
            self.reals.written.extend(writes.iter().map(|(object, _)| *object));
        }
        let stands_until = handle.take_standing(&step, self.clock(id), || Real::unix_millis(self.now));
        self.process_mut(id).expect("the node is up").node.client_mut().limit_standing(run, stands_until);
        self.give(id, Input::Played(super::Played::at_once(run, step)));
    }

    fn open_mut(&mut self, id: NodeId, run: RunId) -> &mut Open<B> {
        let txns = &mut self.process_mut(id).expect("the node is up").txns;
        txns.get_mut(&run.txn).expect("a run is of an open transaction")
    }
}
