//! Readers: transactions that declare only reads. They are served from a snapshot, lock nothing, and make no record.
//!
//! Just before the hub closes epoch s, it takes one snapshot for all the readers that have come. A reader whose
//! objects are all in the object table gets those values. Any other gets the state at the end of epoch s - 1, which
//! the homes supply (`log/reads.rs`). The hub answers once s is durable, and that answer is the acknowledgement.
//!
//! Why that is strictly serializable:
//! - Whatever was acknowledged before the reader began is in an epoch before s, since this hub still had s open.
//! - Whatever begins after its answer is in an epoch after s, since every hub has closed s.
//! - Most members stored s after the reader began, so no newer view was live by then.
//! - The object table is one state too: nobody can write an object while a copy of it is here.
//!
//! If the hub has no writes in s, it takes the snapshot at a roll call instead (`hub/roll_calls.rs`), and s stays open.
//!
//! Invariant: one reader's values never come from both sources, which are of different moments. And none of them
//! enters the object table or a member's cache, from where no writer would recall it.
//!
//! A reader that has strayed gets a [`kept`] snapshot, which is always the homes'. It may ask for more of that state in
//! *follow-ups*. Those wait for no epoch: the first answer has shown that the state is durable, and was current.
//!
//! Memory is bounded in three places. A snapshot takes only so many objects, and further readers wait for the next.
//! Homes send only so many bytes, and a reader that is left short is [`gathering`] the rest. A member has only a window of bytes
//! out, and a reader that finds it full is read again once there is room.

mod gathering;
mod kept;
mod large_values;

use super::flow_control::ByteWindow;
use super::member_windows::MemberWindows;
use super::object_table::ObjectTable;
use super::sessions::SessionTable;
use crate::admission::Waiting;
use crate::context::Context;
use crate::table::Map;
use crate::types::client::{Failure, MAX_HELD_BYTES};
use crate::types::messages::{Cutoff, HomeAnswer, HomeQuestion, ToMember, ValueSource};
use crate::types::planted::Bug;
use crate::types::view::View;
use crate::types::{Epoch, MemberIndex, NodeId, ObjectId, Rare, Value};
use gathering::size_of_all;
use kept::KeptSnapshots;
use large_values::LargeValues;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Further follow-ups wait while so many objects are asked for. Each may turn out to be of the largest size.
const FOLLOW_UP_OBJECTS: usize = 64;

type ObjectsByHome = BTreeMap<NodeId, Vec<(ObjectId, Epoch)>>;

pub(super) struct Snapshots {
    view: Arc<View>,
    /// For the next snapshot, oldest first.
    waiting: VecDeque<SnapshotReader>,
    /// Oldest first.
    taken: VecDeque<TakenSnapshot>,
    kept: KeptSnapshots,
    waiting_follow_ups: VecDeque<SnapshotReader>,
    /// One for each reader. They are answered in any order.
    follow_ups: Vec<TakenSnapshot>,
    last_follow_up: u64,
    large_values: LargeValues,
    /// Readers that wait for room to gather their values, each with the size of those. Oldest first.
    left_short: VecDeque<(SnapshotReader, usize)>,
    /// By member: the bytes of its readers' values, and the readers that wait for room.
    windows: Map<MemberIndex, ByteWindow<SnapshotReader>>,
    /// The part of that which has been sent, and the answers that wait for room on its link.
    sent: MemberWindows<ToMember>,
}

struct SnapshotReader {
    asked: Waiting,
    /// A restarted member numbers its requests afresh, so an answer is good only in the session that asked.
    session: u32,
    /// If it has had to wait for its member's window: the size that it had. Once woken, it has that much room.
    bytes: usize,
    /// The room that it has been given for [`gathering`], if any.
    gathers: usize,
}

struct TakenSnapshot {
    cutoff: Cutoff,
    /// Each with its values, if those were at hand.
    readers: Vec<(SnapshotReader, Option<Vec<Value>>)>,
    /// What the others need. It is right only once all homes have answered.
    values: Map<ObjectId, Value>,
    /// The sizes of those for which their homes had no room.
    withheld: Map<ObjectId, u32>,
    homes_to_answer: usize,
}

impl Snapshots {
    pub fn new(view: Arc<View>) -> Snapshots {
        Snapshots {
            view,
            waiting: VecDeque::new(),
            taken: VecDeque::new(),
            kept: KeptSnapshots::default(),
            waiting_follow_ups: VecDeque::new(),
            follow_ups: Vec::new(),
            last_follow_up: 0,
            large_values: LargeValues::default(),
            left_short: VecDeque::new(),
            windows: Map::default(),
            sent: MemberWindows::default(),
        }
    }

    pub fn enqueue(&mut self, asked: Waiting, sessions: &SessionTable) {
        self.line_up(SnapshotReader {
            session: sessions.session(asked.member_index),
            asked,
            bytes: 0,
            gathers: 0,
        });
    }

    fn line_up(&mut self, reader: SnapshotReader) {
        match reader.asked.request.source {
            ValueSource::SnapshotAsOf(_) => self.waiting_follow_ups.push_back(reader),
            _ => self.waiting.push_back(reader),
        }
    }

    pub fn is_wanted(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Call it while that epoch is still open: the questions must reach each home before the news that it has closed.
    pub fn take(&mut self, cx: &mut Context, cutoff: Cutoff, table: &ObjectTable) {
        if self.waiting.is_empty() && self.kept.oldest().is_none() {
            return;
        }
        let (mut readers, mut values) = (Vec::new(), Map::default());
        let mut questions = ObjectsByHome::new();
        let mut room = cx.settings.limits.snapshot_objects();
        while room > 0
            && let Some(reader) = self.waiting.pop_front()
        {
            let objects = || reader.asked.request.wants.iter().map(|want| want.object);
            room = room.saturating_sub(objects().len());
            let at_hand: Option<Vec<_>> =
                if reader.asked.request.source == ValueSource::KeptSnapshot || reader.gathers > 0 {
                    self.kept.keep(cx, cutoff.as_of());
                    None
                } else {
                    objects().map(|object| table.get(object).cloned()).collect()
                };
            for object in objects().filter(|_| at_hand.is_none()) {
                let Entry::Vacant(place) = values.entry(object) else { continue };
                if let Some(value) = table.get(object).filter(|_| cx.planted(Bug::MixSnapshotWithTable)) {
                    place.insert(value.clone());
                    continue;
                }
                let (known_as_of, value) = self.large_values.get(cx, object).unwrap_or_default();
                place.insert(value);
                questions.entry(self.view.home_of(object)).or_default().push((object, known_as_of));
            }
            readers.push((reader, at_hand));
        }
        if !self.waiting.is_empty() {
            cx.reached(Rare::ReaderWaitsForLaterSnapshot);
        }
        if self.kept.review(cx) {
            self.view.shards.iter().for_each(|shard| _ = questions.entry(shard.home).or_default());
        }
        if !readers.is_empty() || !questions.is_empty() {
            let (withheld, homes_to_answer) = (Map::default(), questions.len());
            self.taken.push_back(TakenSnapshot { cutoff, readers, values, withheld, homes_to_answer });
            self.put(cx, cutoff, questions, false);
        }
    }

    fn put(&self, cx: &mut Context, cutoff: Cutoff, questions: ObjectsByHome, is_follow_up: bool) {
        for (home, objects) in questions {
            cx.send_now(home, HomeQuestion { cutoff, objects, is_follow_up, keep_from: self.kept.oldest() });
        }
    }

    fn put_follow_ups(&mut self, cx: &mut Context, sessions: &SessionTable) {
        let readers = self.follow_ups.iter().flat_map(|follow_up| &follow_up.readers);
        let readers = readers.filter(|(reader, _)| reader.gathers == 0);
        let mut asked_for: usize = readers.map(|(reader, _)| reader.asked.request.wants.len()).sum();
        while let Some(reader) = self.waiting_follow_ups.pop_front_if(|_| asked_for < FOLLOW_UP_OBJECTS) {
            let as_of = match reader.asked.request.source {
                ValueSource::SnapshotAsOf(as_of) if self.kept.renew(cx, as_of) => as_of,
                _ => {
                    withdraw(cx, sessions, &reader.asked);
                    self.release(cx, reader.asked.member_index, reader.bytes);
                    continue;
                }
            };
            asked_for += reader.asked.request.wants.len();
            self.follow_up(cx, reader, as_of, Map::default());
        }
    }

    /// Asks the homes for all that the reader wants, but for the `values` that it has.
    fn follow_up(
        &mut self,
        cx: &mut Context,
        reader: SnapshotReader,
        as_of: Epoch,
        values: Map<ObjectId, Value>,
    ) {
        let mut questions = ObjectsByHome::new();
        for want in reader.asked.request.wants.iter().filter(|want| !values.contains_key(&want.object)) {
            questions.entry(self.view.home_of(want.object)).or_default().push((want.object, Epoch(0)));
        }
        self.last_follow_up += 1;
        let cutoff = Cutoff { epoch: as_of.next(), call: self.last_follow_up };
        let (readers, homes_to_answer) = (vec![(reader, None)], questions.len());
        self.follow_ups.push(TakenSnapshot {
            cutoff,
            readers,
            values,
            withheld: Map::default(),
            homes_to_answer,
        });
        self.put(cx, cutoff, questions, true);
    }

    pub fn take_answer(&mut self, cx: &mut Context, home: NodeId, answer: HomeAnswer) {
        let is_its = |snapshot: &&mut TakenSnapshot| snapshot.cutoff == answer.cutoff;
        let snapshot = match answer.is_follow_up {
            true => self.follow_ups.iter_mut().find(is_its),
            false => self.taken.iter_mut().find(is_its),
        };
        let Some(snapshot) = snapshot.filter(|its| its.homes_to_answer > 0) else {
            return cx.protocol_violation("a home answered a question that was not put");
        };
        snapshot.homes_to_answer -= 1;
        for (object, value) in answer.changed {
            if home != cx.me {
                cx.counters.snapshot_bytes += value.len() as u64;
                self.large_values.note(cx, object, answer.cutoff.as_of(), &value);
            }
            snapshot.values.insert(object, value);
        }
        let lacking = answer.left_out.iter().chain(answer.withheld.iter().map(|(object, _)| object));
        lacking.for_each(|object| _ = snapshot.values.remove(object));
        snapshot.withheld.extend(answer.withheld);
    }

    /// Answers the readers of snapshots that are complete and acknowledged. Returns those that need a turn after all:
    /// a home is still rebuilding their objects, or has had to drop the state that they were gathering.
    pub fn answer(
        &mut self,
        cx: &mut Context,
        acknowledged: Cutoff,
        sessions: &SessionTable,
    ) -> Vec<Waiting> {
        let last =
            if cx.planted(Bug::AnswerReaderEarly) { Cutoff::closing(Epoch(u64::MAX)) } else { acknowledged };
        let is_ready =
            |snapshot: &mut TakenSnapshot| snapshot.homes_to_answer == 0 && snapshot.cutoff <= last;
        let mut need_turns = Vec::new();
        let mut follow_ups = Vec::from_iter(self.follow_ups.extract_if(.., |it| it.homes_to_answer == 0));
        while let Some(TakenSnapshot { cutoff, readers, values, withheld, .. }) =
            follow_ups.pop().or_else(|| self.taken.pop_front_if(is_ready))
        {
            for (reader, at_hand) in readers {
                let member_index = reader.asked.member_index;
                if reader.session != sessions.session(member_index) && !cx.planted(Bug::AnswerFormerSession) {
                    continue;
                }
                let (wants, had_room) = (&reader.asked.request.wants, reader.bytes);
                match at_hand.or_else(|| wants.iter().map(|want| values.get(&want.object).cloned()).collect())
                {
                    Some(values) => self.send(cx, sessions.id(member_index), reader, cutoff.as_of(), values),
                    None => match size_of_all(wants, &values, &withheld) {
                        Some(bytes) if bytes > MAX_HELD_BYTES => {
                            refuse(cx, sessions.id(member_index), &reader)
                        }
                        Some(bytes) => {
                            self.gather(cx, reader, bytes, cutoff.as_of(), &values);
                            continue;
                        }
                        None if matches!(reader.asked.request.source, ValueSource::SnapshotAsOf(_)) => {
                            withdraw(cx, sessions, &reader.asked)
                        }
                        None => need_turns.push(reader.asked),
                    },
                }
                if had_room > 0 {
                    self.release(cx, member_index, had_room);
                }
            }
        }
        while let Some((member_index, bytes, answer)) = self.sent.next(cx, sessions) {
            self.sent.of(member_index).fill(bytes);
            cx.send_now(sessions.id(member_index), answer);
        }
        self.share_out_room_to_gather(cx);
        self.put_follow_ups(cx, sessions);
        need_turns
    }

    fn send(
        &mut self,
        cx: &mut Context,
        member: NodeId,
        reader: SnapshotReader,
        as_of: Epoch,
        values: Vec<Value>,
    ) {
        let (ask, bytes) = (reader.asked.request.ask, values.iter().map(|value| value.len()).sum());
        if bytes > MAX_HELD_BYTES {
            return refuse(cx, member, &reader);
        }
        let is_counted = bytes > cx.settings.limits.light_bytes();
        if is_counted {
            let window = self.windows.entry(reader.asked.member_index).or_default();
            if reader.bytes == 0 && !window.has_room(cx) {
                cx.reached(Rare::ReaderWaitsForRoomOnMemberLink);
                return window.waiting.push(bytes, SnapshotReader { bytes, gathers: 0, ..reader });
            }
            window.fill(bytes);
        }
        let kept_as_of = Some(as_of).filter(|_| reader.asked.request.source != ValueSource::Snapshot);
        let answer = ToMember::Snapshot { ask, values: values.into(), is_counted, kept_as_of };
        match is_counted {
            true => self.sent.wait(reader.asked.member_index, bytes, answer),
            false => cx.send_now(member, answer),
        }
    }

    /// The member has finished with so many bytes that it was sent.
    pub fn note_dropped(&mut self, cx: &Context, member_index: MemberIndex, bytes: usize) {
        // A guest may name more.
        let bytes = bytes.min(self.sent.bytes(member_index));
        self.sent.of(member_index).release(bytes);
        self.release(cx, member_index, bytes);
    }

    /// The member has so many bytes fewer out.
    fn release(&mut self, cx: &Context, member_index: MemberIndex, bytes: usize) {
        self.windows.entry(member_index).or_default().release(bytes);
        while let Some(window) = self.windows.get_mut(&member_index).filter(|window| window.has_room(cx))
            && let Some((_, reader)) = window.waiting.pop()
        {
            window.fill(reader.bytes);
            self.line_up(reader);
        }
    }

    pub fn drop_all_of(&mut self, member_index: MemberIndex) {
        self.windows.remove(&member_index);
        self.sent.remove(member_index);
        self.waiting.retain(|reader| reader.asked.member_index != member_index);
        self.left_short.retain(|(reader, _)| reader.asked.member_index != member_index);
        self.waiting_follow_ups.retain(|reader| reader.asked.member_index != member_index);
    }
}

fn refuse(cx: &mut Context, member: NodeId, reader: &SnapshotReader) {
    cx.send(member, ToMember::Refused(reader.asked.request.ask, Failure::TooLarge));
}

/// For a follow-up. A turn would be of no use, on that piece alone.
fn withdraw(cx: &mut Context, sessions: &SessionTable, asked: &Waiting) {
    cx.reached(Rare::SnapshotNoLongerKept);
    cx.send_now(sessions.id(asked.member_index), ToMember::Withdrawn(asked.request.ask));
}
