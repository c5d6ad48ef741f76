//! A workload's transaction as a body for the world.
//!
//! The checker needs every write to follow a read, and every value to name its writer, which rules out blind
//! writes and deletions. *Shadows* bring those back. An object's shadow is a second object, whose value,
//! often absent, follows from the first one's. Writers set it blindly. Whoever reads both compares them on
//! the spot, which also shows that a run that is later abandoned saw a consistent state.

use crate::{Body, Missing, Tx, Txn, object_id};
use harbor_core::client::{Mode, ProcedureId, Reads, Want, Wants};
use harbor_core::{ObjectId, Time, Value};
use harbor_workload::{Access, Generator, Record, Seen, Tag, Transaction};
use std::ops::Range;
use std::time::Duration;

pub(crate) enum Job {
    /// Gives objects their first values.
    Load(Generator, Range<u32>),
    Work(Box<Work>),
    /// Gives [`ballast`] this size, and notes the size that it had.
    Ballast {
        bytes: usize,
        found: usize,
    },
    /// What a real body declares.
    Real(Wants, Reads),
    /// On objects outside the workload.
    Story(Box<Txn>),
}

#[derive(Clone)]
pub(crate) struct Work {
    pub generator: Generator,
    pub transaction: Transaction,
    pub quirks: Quirks,
    pub record: Record,
    /// Where the record goes in its node's log.
    pub index: usize,
    /// When the body last began to wait for a confirmation.
    pub confirming_since: Option<Time>,
    /// Its confirmed reads, in whichever run: when they were asked for, when answered, and what they were.
    pub revealed: Vec<(Time, Time, Vec<Seen>)>,
}

/// What a body does beyond what a workload file can ask for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Quirks {
    /// Objects below this number have a shadow. All transactions of one run must agree on it.
    pub shadowed: u32,
    pub has_no_deadline: bool,
    pub locks_reads: bool,
    /// If it takes a turn.
    pub is_revocable: bool,
    pub reads_shadows: bool,
    pub declares_shadows: bool,
    /// Depending on what it reads, it may return an error, and so write nothing.
    pub may_fail: bool,
    /// It declares only what it will not write, and asks to read the rest, as a plain `get` and `set` do.
    pub hides_writes: bool,
    /// It does all its work first, and so may end the moment it has discovered an object.
    pub works_first: bool,
    /// It reveals what it has read after this many objects, as a Redis client in a `WATCH` turn does.
    pub confirms_after: Option<usize>,
    /// It is a call of a procedure, whatever its stream says.
    pub is_call: bool,
    pub is_unknown_to_hubs: bool,
    /// It says what it has done, if it [is such a one](publishes).
    pub may_publish: bool,
}

impl Body for Job {
    fn declared(&self) -> Wants {
        let work = match self {
            Job::Load(_, objects) => {
                return objects
                    .clone()
                    .map(|object| Want { object: id_of(object), mode: Mode::Write })
                    .collect();
            }
            Job::Ballast { .. } => return Wants::from_elem(Want { object: ballast(), mode: Mode::Write }, 1),
            Job::Real(wants, _) => return wants.clone(),
            Job::Story(txn) => return txn.declared(),
            Job::Work(work) => work,
        };
        let mut wants = Wants::new();
        for access in work.transaction.declared().filter(|access| !(access.write && work.quirks.hides_writes))
        {
            let Quirks { shadowed, reads_shadows, declares_shadows, .. } = work.quirks;
            wants.push(Want { object: id_of(access.object), mode: mode_of(access) });
            if access.object < shadowed && declares_shadows && (access.write || reads_shadows) {
                wants.push(Want { object: shadow_of(access.object), mode: mode_of(access) });
            }
        }
        wants
    }

    fn reads(&self) -> Reads {
        match self {
            Job::Real(_, reads) => *reads,
            Job::Story(txn) => txn.reads(),
            Job::Work(work) if work.quirks.is_revocable && self.takes_turn(work) => Reads::Revocable,
            Job::Work(work) if work.quirks.locks_reads => Reads::Locked,
            _ => Reads::Snapshot,
        }
    }

    fn may_read_long(&self) -> bool {
        let Job::Work(work) = self else { return self.story().is_some_and(Txn::may_read_long) };
        work.transaction.writes == 0 && work.quirks.confirms_after.is_none() && !work.quirks.may_publish
    }

    fn within(&self) -> Option<Duration> {
        let Job::Work(work) = self else { return self.story()?.within() };
        let deadline = work.transaction.deadline.filter(|_| !work.quirks.has_no_deadline)?;
        Some(Duration::from_micros((deadline - work.record.submitted).max(0) as u64))
    }

    /// Each stream has its own.
    fn procedure(&self) -> Option<ProcedureId> {
        let Job::Work(work) = self else { return self.story()?.procedure() };
        let id = u64::from(work.record.arrival.stream) << 1 | u64::from(work.quirks.is_unknown_to_hubs);
        (work.transaction.is_call || work.quirks.is_call).then_some(ProcedureId(id))
    }

    fn for_hub(&self) -> Option<Job> {
        let Job::Work(work) = self else { return Some(Job::Story(Box::new(self.story()?.for_hub()?))) };
        (self.procedure().is_some() && !work.quirks.is_unknown_to_hubs).then(|| Job::Work(work.clone()))
    }

    fn result(&self) -> Value {
        let Job::Work(work) = self else { return self.story().expect("no other job is a call").result() };
        let seen = Vec::from_iter(work.record.seen.iter().map(|seen| (seen.object, seen.tag.0)));
        postcard::to_stdvec(&(work.record.writes, seen)).expect("numbers can be written")[..].into()
    }

    fn take_result(&mut self, result: &[u8]) {
        let work = match self {
            Job::Work(work) => work,
            Job::Story(txn) => return txn.take_result(result),
            _ => unreachable!("no other job is a call"),
        };
        let (writes, seen): (_, Vec<_>) = postcard::from_bytes(result).expect("it is what `result` wrote");
        work.record.finish_run(&Vec::from_iter(
            seen.into_iter().map(|(object, tag)| Seen { object, tag: Tag(tag) }),
        ));
        work.record.writes = writes;
    }

    fn run(&mut self, tx: &mut Tx) -> Result<(), Missing> {
        match self {
            Job::Load(generator, objects) => {
                objects
                    .clone()
                    .for_each(|object| tx.set(id_of(object), generator.initial_value(object)[..].into()));
                Ok(())
            }
            Job::Work(work) => work.run(tx),
            Job::Story(txn) => txn.run(tx),
            Job::Ballast { bytes, found } => {
                *found = tx.get(ballast(), Mode::Write)?.len();
                tx.set(ballast(), vec![0; *bytes][..].into());
                Ok(())
            }
            Job::Real(..) => unreachable!("the real body runs in its place"),
        }
    }
}

impl Job {
    fn takes_turn(&self, work: &Work) -> bool {
        work.quirks.locks_reads || self.declared().iter().any(|want| want.mode == Mode::Write)
    }

    fn story(&self) -> Option<&Txn> {
        if let Job::Story(txn) = self { Some(txn) } else { None }
    }
}

impl Work {
    fn run(&mut self, tx: &mut Tx) -> Result<(), Missing> {
        let (generator, transaction) = (self.generator.clone(), self.transaction.clone());
        let mut run = generator.run(&transaction);
        let spread_work = if self.quirks.works_first { Duration::ZERO } else { self.transaction.work };
        tx.work(self.transaction.work - spread_work);
        while let Some(mut access) = run.next_access() {
            access.write &= !self.quirks.hides_writes;
            run.read(&tx.get(id_of(access.object), mode_of(access))?);
            tx.work(spread_work / self.transaction.objects as u32);
            if self.quirks.reads_shadows && access.object < self.quirks.shadowed {
                let seen = *run.seen().last().expect("it has just read");
                check_shadow(seen, &tx.get(shadow_of(access.object), mode_of(access))?);
            }
            if self.quirks.confirms_after == Some(run.seen().len()) {
                self.reveal(tx, run.seen())?;
            }
        }
        self.record.finish_run(run.seen());
        let tag = self.record.tag();
        let fails = self.quirks.may_fail && tag.0 & 0x100 == 0;
        self.record.writes = if fails { 0 } else { self.transaction.writes };
        for (object, value) in run.writes().take(self.record.writes) {
            tx.set(id_of(object), value[..].into());
            if object < self.quirks.shadowed {
                tx.set(shadow_of(object), shadow_value(tag));
            }
        }
        if self.quirks.may_publish && publishes(&self.record) {
            let seen = Vec::from_iter(self.record.seen.iter().map(|seen| (seen.object, seen.tag.0)));
            let said =
                postcard::to_stdvec(&(tag.0, self.record.writes, seen)).expect("numbers can be written");
            let (nowhere, message) = harbor_core::feed::message(b"done", &said);
            tx.set(nowhere, message);
        }
        Ok(())
    }

    fn reveal(&mut self, tx: &mut Tx, seen: &[Seen]) -> Result<(), Missing> {
        tx.confirm().inspect_err(|_| self.confirming_since = Some(tx.now()))?;
        self.revealed.extend(self.confirming_since.take().map(|since| (since, tx.now(), seen.to_vec())));
        Ok(())
    }
}

/// Every writer does, and some readers.
pub(crate) fn publishes(record: &Record) -> bool {
    record.writes > 0 || record.tag().0 & 0x600 == 0
}

pub(crate) fn id_of(object: u32) -> ObjectId {
    object_id(object.into())
}

pub(crate) fn shadow_of(object: u32) -> ObjectId {
    object_id(1 << 32 | u64::from(object))
}

/// An object outside the workload, which serves only to fill the memory.
pub(crate) fn ballast() -> ObjectId {
    object_id(2 << 32)
}

pub(crate) fn check_shadow(seen: Seen, shadow: &Value) {
    // The history's checker has better words for an object that is missing or damaged.
    if ![Tag::MISSING, Tag::DAMAGED].contains(&seen.tag) {
        assert_eq!(
            *shadow,
            shadow_value(seen.tag),
            "an inconsistent state: {seen:x?} and its shadow disagree"
        );
    }
}

/// Absent for a third of all tags, [`Tag::LOADED`] among them.
fn shadow_value(tag: Tag) -> Value {
    if tag.0.is_multiple_of(3) { Value::ABSENT } else { tag.0.to_le_bytes()[..].into() }
}

fn mode_of(access: Access) -> Mode {
    if access.write { Mode::Write } else { Mode::Read }
}
