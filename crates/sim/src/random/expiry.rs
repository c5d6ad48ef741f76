//! The library's own bodies on keys that expire, while nodes and guests are paused and cut off.
//!
//! The rule: one state and one time explain all that a run sees, whether it commits, fails, panics or is thrown away.
//! All clocks are true, but that of a guest that may only read, which may be fast.

use super::dice::Dice;
use crate::clients::Job;
use crate::world::Real;
use crate::{Setup, World, ms};
use fastrand::Rng;
use harbor::internal::simulation::{APPRAISER, Hasher, with_expiry};
use harbor::{Error, Mode, Object, Result, Tx};
use harbor_core::client::{Reads, Want};
use harbor_core::line::Rights;
use harbor_core::memory::Appraiser;
use harbor_core::planted::Bug;
use harbor_core::{NodeId, Rare};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

/// `hold` has its own expiry as its value. So has `details`, which lasts a little longer. `stamp` has the time at which it was
/// written. `holder` names the one that has `lease`, and changes only when that has lapsed.
const KEYS: [&str; 5] = ["hold", "details", "stamp", "holder", "lease"];
const LEASE_MS: i64 = 70;

thread_local! {
    /// The true wall clock of this thread's world.
    static NOW: Cell<i64> = const { Cell::new(0) };
}

#[derive(Default)]
struct Record {
    /// What each run has seen after each of its reads, and when.
    sights: Vec<(BTreeMap<&'static str, Option<i64>>, i64)>,
    /// By holder, the last expiry that was committed.
    leases: BTreeMap<i64, i64>,
    open: usize,
}

/// A holder, and until when it has the lease.
type Renewal = Option<(i64, i64)>;

fn get(tx: &mut Tx, key: &str, mode: Mode) -> Result<Option<i64>> {
    // A plain `get` would guess the mode by habits that all worlds share.
    if !tx.has_at_hand(key) {
        tx.prefetch([key], mode)?;
    }
    tx.get_for_update(&Object::new(key))
}

fn set(tx: &mut Tx, key: &str, value: i64, life: Option<i64>) -> Result<()> {
    tx.set(&Object::new(key), &value)?;
    life.map_or(Ok(()), |life| tx.expire_after(key, ms(life as u64)).map(drop))
}

fn write(tx: &mut Tx, rng: &mut Rng) -> Result<Renewal> {
    match rng.u8(..5) {
        0 | 4 => {
            tx.prefetch(["hold", "details"], Mode::Write)?;
            let life = rng.i64(1..40);
            set(tx, "hold", NOW.get() + life, Some(life))?;
            set(tx, "details", NOW.get() + life, Some(life + rng.i64(0..3))).map(|()| None)
        }
        1 => set(tx, "stamp", NOW.get(), None).map(|()| None),
        _ => {
            tx.prefetch(["holder", "lease"], Mode::Write)?;
            let holder = get(tx, "lease", Mode::Write)?.unwrap_or(tx.random() as i64);
            set(tx, "holder", holder, None)?;
            set(tx, "lease", holder, Some(LEASE_MS)).map(|()| Some((holder, NOW.get() + LEASE_MS)))
        }
    }
}

fn look(tx: &mut Tx, rng: &mut Rng, record: &Mutex<Record>) -> Result<Renewal> {
    let (mut keys, mut sight) = (KEYS, BTreeMap::new());
    rng.shuffle(&mut keys);
    for key in keys.into_iter().chain(keys) {
        let value = get(tx, key, if rng.one_in(5) { Mode::Write } else { Mode::Read })?;
        if sight.insert(key, value).is_some_and(|old| old != value) {
            sight.insert("changed", None);
        }
        record.lock().sights.push((sight.clone(), NOW.get()));
        if rng.one_in(20) {
            tx.confirm()?;
        }
    }
    match rng.u8(..4) {
        0 => Err(Error::abort("it fails")),
        1 => std::panic::resume_unwind(Box::new("it panics")),
        2 => set(tx, "note", 1, None).map(|()| None),
        _ => Ok(None),
    }
}

impl Record {
    fn fault(&self) -> Option<&'static str> {
        self.sights.iter().find_map(|(sight, at)| {
            let [hold, details, stamp, holder, lease] = KEYS.map(|key| sight.get(key).copied());
            let is_held =
                holder.flatten().and_then(|holder| self.leases.get(&holder)).is_some_and(|until| at <= until);
            match hold.flatten() {
                _ if sight.contains_key("changed") => Some("a key changed within a run"),
                _ if is_held && lease == Some(None) => Some("a lease was gone before its time"),
                Some(hold) if details.is_some_and(|details| details != Some(hold)) => {
                    Some("a hold outlasted its time")
                }
                Some(hold) if stamp.flatten() > Some(hold) => Some("a hold outlasted its time"),
                _ => None,
            }
        })
    }
}

fn run(seed: u64, planted: Option<Bug>) -> Record {
    let (mut rng, hasher, record) =
        (Rng::with_seed(seed), Hasher::seeded(seed), Arc::<Mutex<Record>>::default());
    let mut setup = Setup::new(rng.pick(&[3, 5])).seed(seed);
    let round_trip = rng.pick(&[ms(1), ms(2), ms(4)]);
    (setup.network.rack_rtt, setup.settings.timing.widest_rtt) = (round_trip, round_trip);
    setup.settings.appraiser = Appraiser { date: || NOW.get(), ..APPRAISER };
    let mut world = World::<Job>::new(setup);
    let members = world.nodes();
    let [writer, viewer] = [Rights::ReadWrite, Rights::Read].map(|rights| world.start_guest(0, 0, rights));
    let (parties, viewers_error) =
        ([&members[..], &[writer, viewer, viewer]].concat(), rng.pick(&[0, 3, 50, 5000]));
    let pass = |world: &mut World<Job>, span| {
        let end = world.now() + span;
        while {
            NOW.set(Real::unix_millis(world.now()));
            world.step_before(end)
        } {}
        world.run_to(end);
    };
    pass(&mut world, ms(2000));
    let mut victim: Option<NodeId> = None;
    for step in 0..400 {
        if step % 40 == 10 {
            let party = *victim.insert(rng.pick(&parties));
            if rng.one_in(3) { _ = world.isolate(&[party]) } else { world.pause(party) }
        } else if let Some(party) = victim.take_if(|_| step % 40 == 39 || rng.one_in(15)) {
            if world.is_paused(party) { world.resume(party) } else { world.heal() }
        }
        let party = rng.pick(&parties);
        let (looks, dice, seen) = (party == viewer || rng.one_in(3), rng.fork(), record.clone());
        let declared = KEYS.into_iter().filter(|_| looks && rng.one_in(3));
        let wants =
            declared.map(|key| Want { object: hasher.id_of(key.as_bytes()), mode: Mode::Read }).collect();
        let body = with_expiry(party == viewer, planted, move |tx| match looks {
            true => look(tx, &mut dice.clone(), &seen),
            false => write(tx, &mut dice.clone()),
        });
        let (error, draws) = (if party == viewer { viewers_error } else { 0 }, Mutex::new(rng.fork()));
        let body = move |tx: &mut Tx| {
            tx.simulate(move || NOW.get() + error, draws.lock().fork());
            Ok(Box::new(body(tx)?) as _)
        };
        let ended = record.clone();
        let done = move |returned: harbor_redis::host::Returned, _| {
            let mut record = ended.lock();
            record.open -= 1;
            if let Some((holder, until)) = returned.ok().and_then(|it| *it.downcast::<Renewal>().unwrap()) {
                let last = record.leases.entry(holder).or_default();
                *last = until.max(*last);
            }
        };
        record.lock().open += 1;
        world.submit_real(
            party,
            Job::Real(wants, Reads::Snapshot),
            Real::new(hasher, Box::new(body), Box::new(done)),
        );
        pass(&mut world, round_trip * rng.u32(1..15));
    }
    for second in 0.. {
        if record.lock().open == 0 {
            break;
        }
        assert!(second < 60, "seed {seed}: a transaction never ends\n{}", world.describe());
        pass(&mut world, ms(1000));
    }
    assert_eq!(world.counters().times(Rare::GuestExpelled), 0, "seed {seed}: a sound guest was expelled");
    std::mem::take(&mut record.lock())
}

#[test]
fn one_state_and_one_time_explain_every_run() {
    (0..100).into_par_iter().for_each(|seed| {
        let record = run(seed, None);
        assert_eq!(record.fault(), None, "seed {seed}");
        for key in ["hold", "lease"] {
            let was = |alive| {
                record.sights.iter().any(|(sight, _)| sight.get(key).map(Option::is_some) == Some(alive))
            };
            assert!(was(true) && was(false) && record.leases.len() > 1, "seed {seed} tests nothing");
        }
    });
}

#[test]
fn planted_bugs_of_expiry_are_caught() {
    for (bug, fault) in [
        (Bug::TrustOldExpiry, "a lease was gone before its time"),
        (Bug::RunOnBehindTheTime, "a hold outlasted its time"),
    ] {
        assert!((0..100).any(|seed| run(seed, Some(bug)).fault() == Some(fault)), "nothing caught {bug:?}");
    }
}
