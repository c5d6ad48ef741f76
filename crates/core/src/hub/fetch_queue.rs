//! A hub as a home: objects leave the shard when first wanted, and come back when evicted.
//!
//! Invariant: an object that is on its way back is not sent out again until the exclusive copy and every
//! shared copy have been given up, and the shard has applied the last write to it.

use super::collected::Collected;
use super::flow_control::FlowControl;
use crate::context::Context;
use crate::log::{Epochs, Log};
use crate::table::Map;
use crate::types::Rare;
use crate::types::messages::{Destination, ObjectTransfer, Ticket};
use crate::types::view::View;
use crate::types::{Epoch, ObjectId};
use std::collections::VecDeque;
use std::sync::Arc;

pub(super) struct FetchQueue {
    view: Arc<View>,
    /// Only for objects with a return under way.
    queues: Map<ObjectId, VecDeque<FetchEntry>>,
    /// By the return's number.
    arrivals: Map<u64, Collected>,
    /// Returns of which every copy has arrived, and the epoch that the shard must apply before they count.
    applying: VecDeque<(Epoch, ObjectId)>,
    ready: Vec<ObjectId>,
    /// Hollow objects whose values are wanted, and the epoch that the shard must apply first.
    refills: VecDeque<(Epoch, ObjectId, Ticket)>,
    /// Between calls, only those of a shard that is still being rebuilt.
    fetches: Vec<(ObjectId, Destination)>,
}

enum FetchEntry {
    Return(u64),
    Applying(Epoch),
    Fetch(Ticket),
}

impl FetchQueue {
    pub fn new(view: Arc<View>) -> FetchQueue {
        FetchQueue {
            view,
            queues: Map::default(),
            arrivals: Map::default(),
            applying: VecDeque::new(),
            ready: Vec::new(),
            refills: VecDeque::new(),
            fetches: Vec::new(),
        }
    }

    pub fn fetch(&mut self, object: ObjectId, to: Ticket) {
        match self.queues.get_mut(&object) {
            Some(queue) => queue.push_back(FetchEntry::Fetch(to)),
            None => self.fetches.push((object, Destination::Turn(to))),
        }
    }

    /// Its last write is in no later epoch than the one that is open here now.
    pub fn refill(&mut self, object: ObjectId, to: Ticket, epochs: &mut Epochs) {
        self.refills.push_back((epochs.want(), object, to));
    }

    pub fn expect(&mut self, object: ObjectId, number: u64) {
        self.queues.entry(object).or_default().push_back(FetchEntry::Return(number));
        self.ready.push(object);
    }

    pub fn arrive(&mut self, object: ObjectId, number: u64, transfer: ObjectTransfer) {
        self.arrivals.entry(number).or_default().add(transfer);
        self.ready.push(object);
    }

    pub fn serve(
        &mut self,
        cx: &mut Context,
        log: &Log,
        epochs: &mut Epochs,
        flow_control: &mut FlowControl,
    ) {
        while let Some((_, object)) = self.applying.pop_front_if(|(epoch, _)| *epoch <= log.applied()) {
            cx.reached(Rare::EvictedObjectHome);
            self.ready.push(object);
        }
        while let Some(object) = self.ready.pop() {
            self.advance(object, log.applied(), epochs);
        }
        while let Some((_, object, to)) = self.refills.pop_front_if(|(epoch, ..)| *epoch <= log.applied()) {
            self.fetches.push((object, Destination::Refill(to)));
        }
        if self.fetches.len() > 1 {
            log.prefetch(self.fetches.iter().map(|&(object, _)| object));
        }
        let is_ready = |(object, _): &mut (ObjectId, Destination)| !log.is_rebuilding_here(*object);
        for (object, to) in self.fetches.extract_if(.., is_ready) {
            if self.view.home_of(object) != cx.me {
                return cx.protocol_violation("an object was fetched from a node that is not its home");
            }
            let transfer = ObjectTransfer { value: log.read(object), ..ObjectTransfer::default() };
            flow_control.send(cx, object, transfer, to, false);
        }
    }

    fn advance(&mut self, object: ObjectId, applied: Epoch, epochs: &mut Epochs) {
        let Some(queue) = self.queues.get_mut(&object) else { return };
        while let Some(entry) = queue.front_mut() {
            match *entry {
                FetchEntry::Return(number) => {
                    if self.arrivals.get(&number).is_some_and(Collected::is_complete) {
                        self.arrivals.remove(&number);
                        // Its last write is in no later epoch than the one that is open here now.
                        *entry = FetchEntry::Applying(epochs.want());
                        self.applying.push_back((epochs.open(), object));
                    }
                    return;
                }
                FetchEntry::Applying(epoch) if epoch > applied => return,
                FetchEntry::Applying(_) => {}
                FetchEntry::Fetch(to) => self.fetches.push((object, Destination::Turn(to))),
            }
            queue.pop_front();
        }
        self.queues.remove(&object);
    }
}
