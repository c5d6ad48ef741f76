//! What the driver does with each thing that it finds in its [inbox](super::inbox).

use super::driver::{Driver, Resources};
use super::inbox::Input;
use harbor_core::Time;
use harbor_core::client::TxnId;

/// Transactions to end, after the batch's submissions.
#[derive(Default)]
struct Unwanted {
    withdrawn: Vec<TxnId>,
    cancelled: Vec<TxnId>,
}

impl Driver {
    /// Leaves the list empty.
    pub(super) fn take_inputs(&mut self, now: Time, inputs: &mut Vec<Input>) {
        let mut unwanted = Unwanted::default();
        for input in inputs.drain(..) {
            match input {
                Input::Submit(open) => self.submit(now, open),
                Input::Timer(due, callback) => self.timers.insert(due, callback),
                rarer => self.take_rarer_input(now, rarer, &mut unwanted),
            }
        }
        if !unwanted.withdrawn.is_empty() || !unwanted.cancelled.is_empty() {
            self.end_unwanted(now, &unwanted);
        }
    }

    #[inline(never)]
    fn take_rarer_input(&mut self, now: Time, input: Input, unwanted: &mut Unwanted) {
        match (input, &mut self.resources) {
            (Input::Withdraw(id), _) => unwanted.withdrawn.extend(id.get()),
            (Input::Cancel(txn), _) => unwanted.cancelled.push(txn),
            (Input::Wake(run), _) => self.wake(now, run),
            (Input::Disk(batch), Ok(Resources { disk: Some(disk), .. })) => disk.finish(batch),
            (Input::Resolved(answer), Ok(resources)) => resources.net.resolved(now, answer),
            (Input::Line(opened), _) => self.take_line(now, *opened),
            (Input::Report(report), _) => self.take_report(now, report),
            (Input::Disk(_) | Input::Resolved(_), _) => {}
            (Input::Submit(_) | Input::Timer(..), _) => unreachable!("those are usual"),
        }
    }

    #[cold]
    fn end_unwanted(&mut self, now: Time, Unwanted { withdrawn, cancelled }: &Unwanted) {
        if !withdrawn.is_empty() {
            self.client_mut().withdraw(now, withdrawn);
        }
        if !cancelled.is_empty() {
            self.cancel(now, cancelled);
        }
    }
}
