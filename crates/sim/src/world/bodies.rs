//! Transaction bodies, and the driver's half of [`harbor_core::client`].
//!
//! A real body that lacks an object is suspended. Here it returns [`Missing`], and is played again from
//! its start when the object comes. That is the same, since the node promises not to change what it has read.

use super::{Outcome, Real};
use harbor_core::client::{Handing, Mode, Objects, ProcedureId, Reads, RunId, Step, Trace, Want, Wants};
use harbor_core::{NodeId, ObjectId, Time, Value};
use std::borrow::Cow;
use std::time::Duration;

pub trait Body: Sized {
    fn declared(&self) -> Wants;

    fn reads(&self) -> Reads {
        Reads::Snapshot
    }

    /// How soon after it is submitted it must have its objects.
    fn within(&self) -> Option<Duration> {
        None
    }

    /// Whether it only reads, and may read more than a transaction may have.
    fn may_read_long(&self) -> bool {
        false
    }

    /// Must do the same again when it reads the same. It keeps whatever it wants to remember of its last run.
    fn run(&mut self, tx: &mut Tx) -> Result<(), Missing>;

    /// The procedure that it calls, if its hub may run it.
    fn procedure(&self) -> Option<ProcedureId>;

    /// A copy that has not run, unless it is no call, or hubs do not know its procedure.
    fn for_hub(&self) -> Option<Self>;

    /// What that copy wants to remember of its run.
    fn result(&self) -> Value;

    fn take_result(&mut self, result: &[u8]);
}

/// One play of a body.
pub struct Tx<'a> {
    now: Time,
    /// How many more calls of `confirm` have been answered.
    confirmed: u32,
    objects: &'a Objects,
    read: Vec<ObjectId>,
    writes: Vec<(ObjectId, Value)>,
    work: Duration,
}

/// What the body cannot go on without.
pub struct Missing(Lack);

enum Lack {
    Object(Want),
    /// With the writes that it commits early.
    Confirmation(Objects),
    /// For so long at most.
    Change(Option<Duration>),
    /// A key that it has found alive has expired since.
    Time,
}

impl Tx<'_> {
    /// The value as the transaction found it, whatever it has written since.
    pub fn get(&mut self, object: ObjectId, mode: Mode) -> Result<Value, Missing> {
        let value = find(self.objects, object).ok_or(Missing(Lack::Object(Want { object, mode })))?;
        self.read.push(object);
        Ok(value.clone())
    }

    /// At most once for each object.
    pub fn set(&mut self, object: ObjectId, value: Value) {
        self.writes.push((object, value));
    }

    /// Waits until all that it has read is durable, and was still current at some moment after the call.
    pub fn confirm(&mut self) -> Result<(), Missing> {
        self.commit_early(Objects::new())
    }

    /// Confirms, and commits these sorted writes to objects that it has read. It goes on seeing what it found there.
    pub fn commit_early(&mut self, writes: Objects) -> Result<(), Missing> {
        self.confirmed = self.confirmed.checked_sub(1).ok_or(Missing(Lack::Confirmation(writes)))?;
        Ok(())
    }

    /// Ends the run. The next begins once something that this one has read is different, or after `at_most`.
    pub fn retry(&self, at_most: Option<Duration>) -> Result<(), Missing> {
        Err(Missing(Lack::Change(at_most)))
    }

    /// Ends the run, as the expiry of a key that it has read does.
    pub fn outdate(&self) -> Result<(), Missing> {
        Err(Missing(Lack::Time))
    }

    /// The world's time at the start of this play.
    pub fn now(&self) -> Time {
        self.now
    }

    pub fn work(&mut self, span: Duration) {
        self.work += span;
    }
}

/// Transactions are numbered from 0, in the order in which they were submitted to a world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A transaction that has had its answer, or will never have one.
pub struct Ended<B> {
    pub ticket: Ticket,
    pub node: NodeId,
    pub body: B,
    pub outcome: Outcome,
    pub submitted_at: Time,
    /// When its node came to it. That is later only on a modelled machine.
    pub taken_at: Time,
    pub ended_at: Time,
    /// How often the body was started, as the driver counted.
    pub runs: u32,
    /// How many of those runs ended by asking to wait.
    pub waits: u32,
    /// The most runs that it had with no wait between them.
    pub most_runs_in_a_row: u32,
    pub is_cancelled: bool,
    pub trace: Trace,
}

/// A transaction that has not ended.
pub(crate) struct Open<B> {
    ticket: Ticket,
    pub body: B,
    /// If there is one, it runs in place of `body`.
    pub real: Option<Box<Real>>,
    submitted_at: Time,
    pub taken_at: Time,
    runs: u32,
    stepped_at: Time,
    waited_at: Option<Time>,
    pub waits: u32,
    runs_before_last_wait: u32,
    most_runs_in_a_row: u32,
    pub is_cancelled: bool,
    run: Option<Run>,
    has_result: bool,
    pub handing: Handing,
    /// What a played body has had of its kept snapshot.
    pieces: Objects,
}

/// How far an open transaction has got.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub ticket: Ticket,
    pub submitted_at: Time,
    /// When its body was last started or resumed, if ever, and when it last asked to wait.
    pub stepped_at: Time,
    pub waited_at: Option<Time>,
    pub most_runs_in_a_row: u32,
}

struct Run {
    id: RunId,
    state: RunState,
    worked: Duration,
    confirmed: u32,
    /// What it found in the objects that it has written early. Each play must find that again.
    overwritten: Objects,
}

enum RunState {
    Working,
    /// With what it has read so far, and the object that it lacks, if it waits for one.
    Waiting(Objects, Option<ObjectId>),
    Finished,
}

/// What a body will report, once `after` has passed.
pub(crate) struct Played {
    pub run: RunId,
    pub step: Step,
    pub after: Duration,
    next: RunState,
}

impl Played {
    /// The step of a real body, which keeps its own state.
    pub fn at_once(run: RunId, step: Step) -> Played {
        let next = if matches!(step, Step::Finished { .. }) { RunState::Finished } else { RunState::Working };
        Played { run, step, after: Duration::ZERO, next }
    }
}

impl<B: Body> Open<B> {
    pub fn new(ticket: Ticket, body: B, real: Option<Box<Real>>, submitted_at: Time) -> Open<B> {
        Open {
            ticket,
            body,
            real,
            submitted_at,
            taken_at: submitted_at,
            runs: 0,
            stepped_at: submitted_at,
            waited_at: None,
            waits: 0,
            runs_before_last_wait: 0,
            most_runs_in_a_row: 0,
            is_cancelled: false,
            run: None,
            has_result: false,
            handing: Handing::Plain,
            pieces: Objects::new(),
        }
    }

    /// Returns what to give the body. A played one keeps nothing from one step to the next, and so gets all its pieces.
    pub fn hand(&mut self, objects: Objects, handing: Handing) -> Objects {
        self.handing = handing;
        match handing {
            Handing::KeptSnapshot => self.pieces.clone_from(&objects),
            Handing::Piece if self.real.is_none() => {
                self.pieces.extend(objects);
                self.pieces.sort_by_key(|&(object, _)| object);
                self.pieces.dedup();
                return self.pieces.clone();
            }
            Handing::Piece | Handing::Plain | Handing::Held | Handing::Refused | Handing::AfterLateRun => {}
        }
        objects
    }

    pub fn start(&mut self, now: Time, id: RunId, objects: &Objects) -> Played {
        self.begin_run(id);
        self.play(now, objects)
    }

    pub fn begin_run(&mut self, id: RunId) {
        assert!(self.run.is_none(), "{id:?} starts, but the run before was not abandoned");
        self.runs += 1;
        self.most_runs_in_a_row = self.most_runs_in_a_row.max(self.runs - self.runs_before_last_wait);
        self.run = Some(Run {
            id,
            state: RunState::Working,
            worked: Duration::ZERO,
            confirmed: 0,
            overwritten: Objects::new(),
        });
    }

    pub fn resume(&mut self, now: Time, id: RunId, objects: &Objects) -> Played {
        let Some(Run { state: RunState::Waiting(read, lacking), confirmed, .. }) = self.run_with(id) else {
            panic!("{id:?} is resumed, but does not wait");
        };
        match *lacking {
            Some(object) => assert!(find(objects, object).is_some(), "{id:?} is resumed without {object:?}"),
            None => *confirmed += 1,
        }
        for (object, value) in read {
            assert_eq!(find(objects, *object), Some(&*value), "{id:?} is resumed with {object:?} changed");
        }
        self.play(now, objects)
    }

    /// The hub has run it.
    pub fn take_result(&mut self, result: &[u8]) {
        self.body.take_result(result);
        self.has_result = true;
    }

    pub fn abandon(&mut self, id: RunId) {
        self.run.take_if(|run| run.id == id);
        self.real.iter_mut().for_each(|real| real.abandon(id));
    }

    /// The body's time is up. The node hears even of an abandoned run, as it may from a real thread.
    pub fn report(now: Time, open: Option<&mut Open<B>>, played: Played) -> (RunId, Step) {
        if let Some(open) = open
            && let Some(run) = open.run_with(played.run)
        {
            run.state = played.next;
            if matches!(played.step, Step::Wait { .. }) {
                (open.waits, open.runs_before_last_wait) = (open.waits + 1, open.runs);
                open.waited_at = Some(now);
            }
        }
        (played.run, played.step)
    }

    pub fn end(self, node: NodeId, now: Time, outcome: Outcome, trace: Trace) -> Ended<B> {
        let Open {
            ticket,
            body,
            real,
            submitted_at,
            taken_at,
            runs,
            waits,
            is_cancelled,
            run,
            has_result,
            ..
        } = self;
        let finished = has_result || matches!(run, Some(Run { state: RunState::Finished, .. }));
        assert!(
            finished || outcome != Outcome::Committed,
            "{ticket:?} committed, but its last run did not finish"
        );
        real.into_iter().for_each(|real| real.end(outcome, trace));
        Ended {
            ticket,
            node,
            body,
            outcome,
            submitted_at,
            taken_at,
            ended_at: now,
            runs,
            waits,
            most_runs_in_a_row: self.most_runs_in_a_row,
            is_cancelled,
            trace,
        }
    }

    /// What is left of that time.
    pub fn within(&self, now: Time) -> Option<Duration> {
        self.body.within().map(|span| span.saturating_sub(now - self.submitted_at))
    }

    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    pub fn progress(&self) -> Standing {
        let Open { ticket, submitted_at, stepped_at, waited_at, most_runs_in_a_row, .. } = *self;
        Standing { ticket, submitted_at, stepped_at, waited_at, most_runs_in_a_row }
    }

    fn run_with(&mut self, id: RunId) -> Option<&mut Run> {
        self.run.as_mut().filter(|run| run.id == id)
    }

    fn play(&mut self, now: Time, objects: &Objects) -> Played {
        debug_assert!(objects.is_sorted_by(|a, b| a.0 < b.0), "a body's objects are not sorted");
        self.stepped_at = now;
        let run = self.run.as_mut().expect("only a run is played");
        let as_found = with_writes(objects, &run.overwritten);
        let mut tx = Tx {
            now,
            confirmed: run.confirmed,
            objects: &as_found,
            read: Vec::with_capacity(objects.len()),
            writes: Vec::new(),
            work: Duration::ZERO,
        };
        let result = self.body.run(&mut tx);
        let Tx { mut read, writes, work, .. } = tx;
        read.sort_unstable();
        read.dedup();
        let seen = |objects: &Objects| {
            objects.iter().filter(|(object, _)| read.binary_search(object).is_ok()).cloned().collect()
        };
        let (next, step) = match result {
            Ok(()) => (RunState::Finished, Step::Finished { read, writes }),
            Err(Missing(Lack::Change(at_most))) => (RunState::Working, Step::Wait { read, at_most }),
            Err(Missing(Lack::Time)) => (RunState::Working, Step::Outdated),
            Err(Missing(Lack::Object(want))) => {
                let waiting = RunState::Waiting(seen(objects), Some(want.object));
                let wants = Wants::from_elem(want, 1);
                (
                    waiting,
                    if self.body.may_read_long() {
                        Step::Read { read, wants }
                    } else {
                        Step::Need { read, wants }
                    },
                )
            }
            Err(Missing(Lack::Confirmation(writes))) => {
                let is_written = |object| find(&writes, object).or(find(&run.overwritten, object)).is_some();
                run.overwritten =
                    as_found.iter().filter(|(object, _)| is_written(*object)).cloned().collect();
                (
                    RunState::Waiting(seen(&with_writes(objects, &writes)), None),
                    Step::Confirm { read, writes },
                )
            }
        };
        run.state = RunState::Working;
        let after = work - std::mem::replace(&mut run.worked, work);
        Played { run: run.id, step, after, next }
    }
}

fn with_writes<'a>(objects: &'a Objects, writes: &Objects) -> Cow<'a, Objects> {
    if writes.is_empty() {
        return Cow::Borrowed(objects);
    }
    let written = objects.iter().map(|(id, value)| (*id, find(writes, *id).unwrap_or(value).clone()));
    Cow::Owned(written.collect())
}

fn find(objects: &Objects, object: ObjectId) -> Option<&Value> {
    objects.binary_search_by_key(&object, |(id, _)| *id).ok().map(|index| &objects[index].1)
}
