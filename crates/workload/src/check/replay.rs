//! Builds the serial order as time passes, and replays it on a model of the store.
//!
//! A transaction is *open* from its submission until it is *placed* at the end of the order. It is placed
//! as late as can be: when its answer arrives, or when another that is being placed must follow it. It
//! must follow the writers of what it read, and the readers of what it overwrites. Every placement is thus
//! forced, so being stuck proves that no order exists; and each falls between the transaction's submission
//! and its answer, so finishing proves strict serializability.
//!
//! Memory is the model and the open transactions, however long the history.

use crate::{Micros, Record, Seen, Tag};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

pub(super) struct Replay {
    model: Vec<Object>,
    /// By the tag that they write. Those that write nothing have one too.
    open: FxHashMap<Tag, Box<Open>>,
    /// Open transactions that read a version and do not overwrite it: (object, version, reader).
    readers: BTreeSet<(u32, Tag, Tag)>,
    deadlines: BinaryHeap<Reverse<(Micros, Tag)>>,
    /// Transactions being placed. Each must follow the next.
    path: Vec<Tag>,
    placed: u64,
    moves: u64,
}

#[derive(Clone, Default)]
struct Object {
    version: Tag,
    /// Its entries in `readers`. Mostly none, which saves a search.
    readers: u32,
    last_writer: Node,
    counted: bool,
}

/// A node's number plus one, or zero for whoever loaded the object.
type Node = u16;

/// A record, with the node whose log has it.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub node: usize,
    pub record: Record,
}

struct Open {
    entry: Entry,
    /// How many of its objects have had their predecessors placed.
    ready: usize,
    on_path: bool,
}

/// Why no order exists.
pub(super) enum Stuck {
    /// The reader must be placed by `now`, but the object is at `current`, and no open transaction writes
    /// the version that it saw.
    Mismatch {
        reader: Box<Entry>,
        index: usize,
        current: Tag,
        now: Micros,
    },
    /// Each must follow the next, and the last must follow the first.
    Cycle(Vec<Entry>),
    NeverRan(Box<Entry>),
    Uncounted {
        first: u32,
        objects: usize,
    },
}

impl Replay {
    pub fn new(objects: u32) -> Replay {
        Replay {
            model: vec![Object::default(); objects as usize],
            open: FxHashMap::default(),
            readers: BTreeSet::new(),
            deadlines: BinaryHeap::new(),
            path: Vec::new(),
            placed: 0,
            moves: 0,
        }
    }

    /// Opens a transaction that took effect. One without a deadline waits until another needs it.
    pub fn begin(&mut self, entry: Entry, deadline: Option<Micros>) -> Result<(), Stuck> {
        let record = &entry.record;
        if !record.ran {
            return Err(Stuck::NeverRan(Box::new(entry)));
        }
        let tag = record.tag();
        for seen in &record.seen[record.writes..] {
            self.model[seen.object as usize].readers += 1;
            self.readers.insert((seen.object, seen.tag, tag));
        }
        self.deadlines.push(Reverse((deadline.unwrap_or(Micros::MAX - 1), tag)));
        let twin = self.open.insert(tag, Box::new(Open { entry, ready: 0, on_path: false }));
        assert!(twin.is_none(), "the history holds one transaction twice");
        Ok(())
    }

    pub fn place_all_due_before(&mut self, time: Micros) -> Result<(), Stuck> {
        while let Some(&Reverse((deadline, tag))) = self.deadlines.peek()
            && deadline < time
        {
            self.deadlines.pop();
            if self.open.contains_key(&tag) {
                self.place_with_predecessors(tag, deadline)?;
            }
        }
        Ok(())
    }

    /// Returns how many transactions were placed, and how many moves they made.
    pub fn finish(mut self) -> Result<(u64, u64), Stuck> {
        self.place_all_due_before(Micros::MAX)?;
        let mut uncounted = self.model.iter().zip(0..).filter(|(object, _)| !object.counted);
        match uncounted.next() {
            Some((_, first)) => Err(Stuck::Uncounted { first, objects: 1 + uncounted.count() }),
            None => Ok((self.placed, self.moves)),
        }
    }

    /// A depth-first search with a stack of its own: a hot object's chain can be very long.
    fn place_with_predecessors(&mut self, tag: Tag, now: Micros) -> Result<(), Stuck> {
        self.path.push(tag);
        while let Some(&tag) = self.path.last() {
            let Some(earlier) = self.next_predecessor(tag) else {
                self.path.pop();
                self.place(tag, now)?;
                continue;
            };
            match self.open.get(&earlier) {
                Some(open) if open.on_path => {
                    let cycle = self.path.iter().skip_while(|&&tag| tag != earlier);
                    return Err(Stuck::Cycle(cycle.map(|tag| self.open[tag].entry.clone()).collect()));
                }
                Some(_) => self.path.push(earlier),
                // Nobody open wrote what it read. Placing it fails, and says how.
                None => self.place(tag, now)?,
            }
        }
        Ok(())
    }

    fn next_predecessor(&mut self, tag: Tag) -> Option<Tag> {
        let open = self.open.get_mut(&tag).expect("whatever is on the path is open");
        open.on_path = true;
        let record = &open.entry.record;
        while let Some(&Seen { object, tag: version }) = record.seen.get(open.ready) {
            let state = &self.model[object as usize];
            if state.version != version {
                return Some(version);
            }
            if open.ready < record.writes && state.readers > 0 {
                let mut readers =
                    self.readers.range((object, version, Tag(0))..=(object, version, Tag(u64::MAX)));
                if let Some(&(_, _, reader)) = readers.next() {
                    return Some(reader);
                }
            }
            open.ready += 1;
        }
        None
    }

    /// Runs the transaction on the model. This alone decides that the order is a serial one.
    fn place(&mut self, tag: Tag, now: Micros) -> Result<(), Stuck> {
        let entry = self.open.remove(&tag).expect("whatever is on the path is open").entry;
        let (node, record) = (entry.node as Node + 1, &entry.record);
        for (index, seen) in record.seen.iter().enumerate() {
            let object = &mut self.model[seen.object as usize];
            if object.version != seen.tag {
                return Err(Stuck::Mismatch { current: object.version, reader: Box::new(entry), index, now });
            }
            if index < record.writes {
                self.moves += u64::from(object.last_writer != node && record.arrival.due >= 0);
                (object.version, object.last_writer) = (tag, node);
            } else {
                object.readers -= 1;
                object.counted |= record.is_census();
                self.readers.remove(&(seen.object, seen.tag, tag));
            }
        }
        self.placed += 1;
        Ok(())
    }
}
