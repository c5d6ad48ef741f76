//! Random runs of the real rule over stored bytes, with three machines that all write and sweep, and clocks that misbehave.

use super::*;
use crate::api::tally::{Tally, Writing};
use crate::encoding::keys::REDIS_RECEIPTS;
use crate::runtime::Pulse;
use fastrand::Rng;

const RETENTION: Duration = Duration::from_secs(60);
const SEEDS: u64 = 100;

/// A way to get the rule wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Planted {
    DateBeforeTheCommit,
    DateByTheWritersClock,
    TakeAllClocksForOne,
    TrustLongSpans,
    RestoreDates,
    NeverRenew,
    CountFourSecondsOfALeap,
    TrustOwnClock,
}

type Value = Option<(Envelope, Vec<u8>)>;

#[derive(Clone, Default)]
struct Machine {
    clock: Stamp,
    unix: i64,
    awake: i64,
    /// Of its sweeper.
    last: Option<Writing>,
    page: Vec<Value>,
}

struct World {
    rng: Rng,
    planted: Option<Planted>,
    /// The true time.
    now: i64,
    machines: [Machine; 3],
    snapshots: [Machine; 3],
    tally: Tally,
    /// The tally's last, and whose.
    reading: Option<(usize, Writing)>,
    names: [Vec<u8>; 3],
    /// With what has yet to commit.
    latest: Vec<Value>,
    committed: Vec<Value>,
    /// Each key and token that is owed a term, from its commit if it has had that.
    owed: Vec<(usize, u8, Option<i64>)>,
}

const LIST: usize = 0;
const REDIS: usize = 1;
const WATCHED: usize = 2;

impl World {
    fn key(&self, at: usize) -> Key<'_> {
        Key { name: &self.names[at], hidden: at == LIST }
    }

    fn is(&self, bug: Planted) -> bool {
        self.planted == Some(bug)
    }

    fn has(&self, at: usize, token: u8) -> bool {
        self.latest[at].as_ref().is_some_and(|(_, value)| at != LIST || receipts::tests::lists(value, token))
    }

    fn run_for(&mut self, millis: i64) {
        self.pass(millis, None);
        self.machines.iter_mut().for_each(|machine| machine.awake += millis);
    }

    fn pass(&mut self, millis: i64, stands_still: Option<usize>) {
        self.now += millis;
        for (_, machine) in self.machines.iter_mut().enumerate().filter(|(at, _)| Some(*at) != stands_still) {
            machine.clock.millis += millis;
            machine.unix += millis;
        }
    }

    fn commit(&mut self) {
        self.committed = self.latest.clone();
        self.owed.iter_mut().for_each(|(.., since)| _ = since.get_or_insert(self.now));
    }

    fn use_one(&mut self, stamp: Stamp) {
        let (at, token, mark) = (self.rng.usize(..3), self.rng.u8(..4), Some(self.rng.u64(..).to_le_bytes()));
        let since = self.is(Planted::DateByTheWritersClock).then_some(stamp.millis.max(0) % 100_000);
        let expires = since.map(|_| Age { is_ending: false, since }.encode());
        self.latest[at] = Some(match (at, self.latest[at].clone()) {
            (LIST | REDIS, _) if self.has(at, token) => return,
            (LIST, list) => (Envelope::default(), receipts::tests::with(list.map(|it| it.1), token, stamp)),
            (REDIS, _) => (Envelope { kind: Kind::String, expires, mark }, stamp.to_bytes().into()),
            (_, None) => (Envelope { mark, ..Envelope::of(Kind::Placeholder) }, Vec::new()),
            (_, Some((envelope, value))) => {
                let renews = Age::needs_renewal(envelope, &value) && !self.is(Planted::NeverRenew);
                (envelope, if renews { Vec::new() } else { value })
            }
        });
        self.owed.retain(|owed| (owed.0, owed.1) != (at, token));
        self.owed.push((at, token, None));
    }

    /// A token that another cluster, with a lesser tally, has only just dated.
    fn restore(&mut self) {
        let expires = Some(Age { is_ending: false, since: Some(0) }.encode());
        let saved = (Envelope { expires, ..Envelope::default() }, self.rng.u128(..).to_le_bytes().to_vec());
        let cleared = undated(self.key(REDIS), saved.0, &saved.1);
        self.latest[REDIS] = Some(if self.is(Planted::RestoreDates) { saved } else { cleared });
        self.owed.push((REDIS, 0, None));
    }

    fn sweep(&mut self, machine: usize) -> Result<(), String> {
        let Machine { clock, unix, awake, last, page } = self.machines[machine].clone();
        let now = Writing { nonce: self.rng.u64(..), awake_millis: awake };
        let last = match self.reading.replace((machine, now)) {
            Some((_, other)) if self.is(Planted::TakeAllClocksForOne) => Some(other),
            Some((by, other)) if self.is(Planted::TrustOwnClock) && by == machine => Some(other),
            _ => last.filter(|_| !self.is(Planted::TrustLongSpans)),
        };
        self.machines[machine].last = Some(now);
        self.tally = self.tally.advanced(last, now, (clock, unix), self.is(Planted::TrustLongSpans));
        let ageing = Ageing { tally: self.tally.millis, retention: RETENTION };
        let page = if self.is(Planted::DateBeforeTheCommit) { self.latest.clone() } else { page };
        for (at, seen) in page.iter().enumerate() {
            let (Some(seen), Some(stored)) = (seen, &self.latest[at]) else { continue };
            match ageing.change(self.key(at), (seen.0, &seen.1), (stored.0, &stored.1)) {
                Some(Ruling::Write(envelope, value)) => {
                    assert_eq!(envelope.mark, stored.0.mark, "a watcher would notice");
                    self.latest[at] = Some((envelope, value));
                }
                Some(Ruling::Delete) => self.latest[at] = None,
                None => {}
            }
        }
        for (at, token, since) in std::mem::take(&mut self.owed) {
            let had = self.now - since.unwrap_or(self.now);
            if self.has(at, token) {
                self.owed.push((at, token, since));
            } else if had < if at == WATCHED { PLACEHOLDER_TERM } else { RETENTION }.as_millis() as i64 {
                return Err(format!("key {at} went after {had} ms"));
            }
        }
        Ok(())
    }

    fn upset(&mut self, at: usize) {
        let span = self.rng.i64(1..400_000);
        match self.rng.u8(..8) {
            0 => self.pass(span, None),
            1 => self.pass(span, Some(at)),
            2 => self.snapshots[at] = self.machines[at].clone(),
            // The next return is then to a later snapshot.
            3 => std::mem::swap(&mut self.machines[at], &mut self.snapshots[at]),
            7 => self.machines[at] = self.snapshots[at].clone(),
            4 => {
                self.machines[at].clock = Stamp { clock: self.rng.u64(1..), millis: span };
                self.machines[at].last = None;
            }
            5 => self.machines[at].unix += 1000 * (span - 200_000),
            _ => {
                self.machines[at].clock.millis += span;
                self.machines[at].unix += span;
                self.machines[at].awake += match self.is(Planted::CountFourSecondsOfALeap) {
                    true => span.min(4000),
                    false => Pulse::awake_in(Duration::from_millis(span as u64)).as_millis() as i64,
                };
            }
        }
    }
}

fn run(seed: u64, planted: Option<Planted>) -> Result<(), String> {
    let machine =
        |clock| Machine { clock: Stamp { clock, millis: 9000 * clock as i64 }, ..Machine::default() };
    let mut world = World {
        rng: Rng::with_seed(seed),
        planted,
        now: 0,
        machines: [1, 2, 3].map(machine),
        snapshots: [1, 2, 3].map(machine),
        tally: Tally::default(),
        reading: None,
        names: [vec![0; 4], [REDIS_RECEIPTS, b"invoice"].concat(), b"berth".into()],
        latest: vec![None; 3],
        committed: vec![None; 3],
        owed: Vec::new(),
    };
    // One step in so many is a fault, changes the sweeper, or commits.
    let [faults, moves, commits] =
        [[20, 200, 2000], [1, 30, 1000], [2, 10, 300]].map(|it| it[world.rng.usize(..3)]);
    let mut sweeper = 0;
    for _ in 0..3000 {
        let (machine, span) = (world.rng.usize(..3), world.rng.i64(0..800));
        world.run_for(span);
        if world.rng.u32(..faults) == 0 {
            world.upset(machine);
        }
        if world.rng.u32(..moves) == 0 {
            sweeper = machine;
        }
        if world.rng.u32(..commits) == 0 {
            world.commit();
        }
        match world.rng.u32(..1000) {
            0 => world.restore(),
            1..200 => world.use_one(world.machines[machine].clock),
            200..550 => world.machines[sweeper].page = world.committed.clone(),
            _ => world.sweep(sweeper)?,
        }
    }
    // Left in peace, all goes in ten minutes.
    for _ in 0..300 {
        world.run_for(2000);
        world.commit();
        world.machines[0].page = world.committed.clone();
        world.sweep(0)?;
    }
    assert_eq!(world.latest, [None, None, None], "seed {seed}");
    Ok(())
}

#[test]
fn nothing_goes_within_its_term_whatever_the_clocks_do() {
    (0..SEEDS).for_each(|seed| assert_eq!(run(seed, None), Ok(()), "seed {seed}"));
}

#[test]
fn the_random_runs_find_each_planted_bug() {
    use Planted::*;
    for bug in [
        DateBeforeTheCommit,
        DateByTheWritersClock,
        TakeAllClocksForOne,
        TrustLongSpans,
        RestoreDates,
        NeverRenew,
        CountFourSecondsOfALeap,
        TrustOwnClock,
    ] {
        assert!((0..SEEDS).any(|seed| run(seed, Some(bug)).is_err()), "{bug:?}");
    }
}

/// For how many minutes it is stored, if it is swept once in each.
fn minutes_of(key: Key, mut envelope: Envelope, mut value: Vec<u8>) -> Option<i64> {
    (0..10_000).find(|minute| {
        let ageing = Ageing { tally: (1_000_000 + minute) * 60_000, retention: 10 * RETENTION };
        match ageing.change(key, (envelope, &value), (envelope, &value)) {
            Some(Ruling::Write(new, bytes)) => (envelope, value) = (new, bytes),
            Some(Ruling::Delete) => return true,
            None => {}
        }
        false
    })
}

#[test]
fn what_earlier_formats_stored_has_a_whole_term_from_when_it_is_first_seen() {
    let (receipt, script) = ([REDIS_RECEIPTS, b"invoice"].concat(), [REDIS_SCRIPTS, b"abc"].concat());
    let ending = |kind, expires| Envelope { expires, ..Envelope::of(kind) };
    let (stamp, next_century) = (Stamp { clock: 7, millis: 1 }.to_bytes(), Some(5_000_000_000_000));
    let list = postcard::to_stdvec(&vec![([1u8; 32], 1000i64, Kind::String, b"paid".to_vec())]).unwrap();
    for list in [[&list[..], &stamp].concat(), list] {
        assert_eq!(minutes_of(Key { name: &[0; 4], hidden: true }, Envelope::default(), list), Some(11));
    }
    for (name, envelope, value, minutes) in [
        (&receipt[..], Envelope::default(), &stamp[..], Some(11)),
        (&receipt, ending(Kind::String, next_century), b"", Some(11)),
        (b"berth", ending(Kind::Placeholder, next_century), b"", Some(11)),
        (&script, ending(Kind::String, next_century), b"return", Some(2927)),
        (&script, Envelope::default(), b"return", None),
        (b"berth", ending(Kind::String, Some(Age::NEW)), b"mine", None),
    ] {
        assert_eq!(minutes_of(Key::plain(name), envelope, value.into()), minutes, "{envelope:?}");
    }
}
