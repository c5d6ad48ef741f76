//! A hub as a home: objects leave the shard when first wanted, and come back when evicted.
//!
//! Invariant: an object that is on its way back is not sent out again until the original and every copy
//! have been given up, and the shard has applied the last write to it.

use super::freight::Mesh;
use super::gathering::Gathering;
use super::rounds::Rounds;
use crate::custody::Parcel;
use crate::directory::{Destination, Ticket};
use crate::io::Io;
use crate::ledger::Ledger;
use crate::table::Map;
use crate::views::View;
use crate::{ObjectId, Round};
use std::collections::VecDeque;
use std::sync::Arc;

pub(super) struct Doorstep {
    view: Arc<View>,
    /// Only for objects with a return under way.
    lines: Map<ObjectId, VecDeque<Entry>>,
    /// By the return's number.
    arrivals: Map<u64, Gathering>,
    /// Returns that are whole, and the round that the shard must apply before they count.
    applying: VecDeque<(Round, ObjectId)>,
    stirred: Vec<ObjectId>,
    fetches: Vec<(ObjectId, Ticket)>,
}

enum Entry {
    Return(u64),
    Applying(Round),
    Fetch(Ticket),
}

impl Doorstep {
    pub fn new(view: Arc<View>) -> Doorstep {
        Doorstep {
            view,
            lines: Map::default(),
            arrivals: Map::default(),
            applying: VecDeque::new(),
            stirred: Vec::new(),
            fetches: Vec::new(),
        }
    }

    pub fn fetch(&mut self, object: ObjectId, to: Ticket) {
        match self.lines.get_mut(&object) {
            Some(line) => line.push_back(Entry::Fetch(to)),
            None => self.fetches.push((object, to)),
        }
    }

    pub fn expect(&mut self, object: ObjectId, number: u64) {
        self.lines.entry(object).or_default().push_back(Entry::Return(number));
        self.stirred.push(object);
    }

    pub fn arrive(&mut self, object: ObjectId, number: u64, parcel: Parcel) {
        self.arrivals.entry(number).or_default().add(parcel);
        self.stirred.push(object);
    }

    pub fn serve(&mut self, io: &mut Io, ledger: &Ledger, rounds: &mut Rounds, mesh: &mut Mesh) {
        while let Some((_, object)) = self.applying.pop_front_if(|(round, _)| *round <= ledger.watermark()) {
            io.reached("hub: an evicted object is home");
            self.stirred.push(object);
        }
        while let Some(object) = self.stirred.pop() {
            self.advance(object, ledger.watermark(), rounds);
        }
        for (object, to) in self.fetches.drain(..) {
            if self.view.home_of(object) != io.me {
                return io.nonsense("an object was fetched from a node that is not its home");
            }
            let parcel = Parcel { value: ledger.read(object), ..Parcel::default() };
            mesh.send(io, object, parcel, Destination::Turn(to), false);
        }
    }

    fn advance(&mut self, object: ObjectId, watermark: Round, rounds: &mut Rounds) {
        let Some(line) = self.lines.get_mut(&object) else { return };
        while let Some(entry) = line.front_mut() {
            match *entry {
                Entry::Return(number) => {
                    if self.arrivals.get(&number).is_some_and(Gathering::is_whole) {
                        self.arrivals.remove(&number);
                        // Its last write bears no later stamp than the round that is open here now.
                        *entry = Entry::Applying(rounds.want());
                        self.applying.push_back((rounds.open(), object));
                    }
                    return;
                }
                Entry::Applying(round) if round > watermark => return,
                Entry::Applying(_) => {}
                Entry::Fetch(to) => self.fetches.push((object, to)),
            }
            line.pop_front();
        }
        self.lines.remove(&object);
    }
}
