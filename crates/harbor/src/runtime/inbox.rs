//! How work reaches the loop from any thread, without the driver's lock.
//!
//! Posting makes a system call only if the loop is asleep, so it is free for code that the loop is running.
//! A submission makes none while a tick is coming.

use super::runs::Open;
use super::submission::Submission;
use super::workers::{Callback, Report};
use crate::lines::Opened;
use crate::os::{EACH_SIGNAL, Epoll, EventFd, Mutex, MutexGuard};
use crate::{disk, net};
use harbor_core::Time;
use harbor_core::client::{Failure, RunId, TxnId};
use std::io;
use std::sync::{Arc, OnceLock};

const TOKEN: u64 = 0;

pub(crate) struct Inbox {
    state: Mutex<InboxState>,
    wakeup: EventFd,
}

pub(crate) enum Input {
    Submit(Box<Open>),
    /// Nobody waits for this transaction any more.
    Withdraw(Arc<OnceLock<TxnId>>),
    /// This one is to wait for no more changes.
    Cancel(TxnId),
    Timer(Time, Callback),
    /// A waker of this run has been called.
    Wake(RunId),
    Disk(disk::Finished),
    Resolved(net::Resolved),
    /// A guest has called, or this guest's call has been answered or has failed.
    Line(Box<crate::Result<Opened>>),
    Report(Report),
}

#[derive(Default)]
struct InboxState {
    inputs: Vec<Input>,
    asleep: bool,
    /// The loop will soon be woken by its hub's tick, or else by its own timeout.
    awaits_tick: bool,
    /// The node is shutting down, and takes no new transactions.
    draining: bool,
    closed: bool,
}

impl Inbox {
    pub fn new(epoll: &Epoll) -> io::Result<Inbox> {
        let wakeup = EventFd::new()?;
        epoll.add(&wakeup, TOKEN, EACH_SIGNAL)?;
        Ok(Inbox { state: Mutex::default(), wakeup })
    }

    /// Calls the submission's callback here and now if the node is stopping.
    #[inline]
    pub fn submit(&self, submission: Submission) {
        self.submit_open(Open::new(submission), false);
    }

    /// For one that completes a transaction which was let in. A node that shuts down still takes it.
    pub fn submit_sequel(&self, submission: Submission) {
        self.submit_open(Open::new(submission), true);
    }

    fn submit_open(&self, open: Box<Open>, is_sequel: bool) {
        let mut state = self.state.lock();
        if (is_sequel || !state.draining) && !state.closed {
            state.inputs.push(Input::Submit(open));
            if !state.awaits_tick {
                self.wake(state);
            }
            return;
        }
        drop(state);
        (open.submission.done)(Err(Failure::Unavailable.into()), Default::default());
    }

    /// Drops the input if the node has stopped.
    pub fn post(&self, input: Input) {
        let mut state = self.state.lock();
        if !state.closed {
            state.inputs.push(input);
            self.wake(state);
        }
    }

    /// Hands the report back if the node has stopped.
    pub(super) fn report(&self, report: Report) -> Option<Report> {
        let mut state = self.state.lock();
        if state.closed {
            return Some(report);
        }
        state.inputs.push(Input::Report(report));
        self.wake(state);
        None
    }

    /// Makes the loop look at the driver again before it sleeps on.
    pub fn wake_up(&self) {
        self.wake(self.state.lock());
    }

    fn wake(&self, mut state: MutexGuard<InboxState>) {
        if std::mem::take(&mut state.asleep) {
            drop(state);
            self.wakeup.signal();
        }
    }

    /// Returns false if there is work. Call it under the driver's lock, or a `wake_up` could slip past.
    pub fn fall_asleep(&self, awaits_tick: bool) -> bool {
        let mut state = self.state.lock();
        (state.asleep, state.awaits_tick) = (state.inputs.is_empty(), awaits_tick);
        state.asleep
    }

    /// Swaps the inputs for an empty list.
    pub fn take(&self, inputs: &mut Vec<Input>) {
        let mut state = self.state.lock();
        state.asleep = false;
        std::mem::swap(&mut state.inputs, inputs);
    }

    /// Refuses new transactions from now on.
    pub fn drain(&self) {
        self.state.lock().draining = true;
    }

    /// Whether it refuses new transactions.
    pub fn is_draining(&self) -> bool {
        let state = self.state.lock();
        state.draining || state.closed
    }

    /// Refuses all inputs from now on, and returns those that are left.
    pub fn close(&self) -> Vec<Input> {
        let mut state = self.state.lock();
        state.closed = true;
        let inputs = std::mem::take(&mut state.inputs);
        self.wake(state);
        inputs
    }
}
