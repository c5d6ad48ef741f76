//! Random operations against a plain model, with spills that come late or never, the feed's notes, and salvages.

use super::*;
use crate::encoding::envelope::Kind;
use crate::encoding::notes::EditNote;
use crate::tree::memory::MemoryParts;
use crate::tree::{HeldParts, Hints, OldParts, PartId, Split, copy, garbage, id_of, is_large};
use fastrand::Rng;
use harbor_core::planted::Bug;
use harbor_core::salvage::Moment;
use std::collections::BTreeMap;
use std::sync::Arc;

const KEY: &[u8] = b"moves";
const ALL: RangeInclusive<StreamId> = StreamId::ZERO..=StreamId::MAX;

type Entries = BTreeMap<StreamId, Vec<u8>>;

#[derive(Clone, Default, PartialEq, Debug)]
struct Model {
    entries: Entries,
    delivered: StreamId,
    /// Each with its consumer.
    pending: BTreeMap<StreamId, Vec<u8>>,
}

#[derive(Default)]
struct World {
    parts: MemoryParts,
    root: Option<Bytes>,
    hints: Arc<Hints>,
    spills: Vec<Split>,
    /// What a reader of the feed has.
    mirror: Entries,
}

fn root_of(root: &Option<Bytes>, hints: Option<Arc<Hints>>) -> Root {
    Root::open(KEY, Kind::Stream, root.clone(), hints).unwrap()
}

fn open(root: &Option<Bytes>, parts: &mut MemoryParts) -> RawStream {
    RawStream::open(parts, root_of(root, None)).unwrap()
}

fn group_of(stream: &RawStream, parts: &mut MemoryParts) -> Group {
    stream.group(parts, b"g", Mode::Write).unwrap().unwrap_or(Group::new(b"g", StreamId::ZERO, None))
}

/// Also checks what the stream counts.
fn contents(root: &Option<Bytes>, parts: &mut MemoryParts) -> Model {
    let stream = open(root, parts);
    let (entries, group) =
        (stream.range(parts, ALL, Direction::Forward, usize::MAX).unwrap(), group_of(&stream, parts));
    let pending = stream.pending(parts, (&group, None), ALL, usize::MAX, |_| true).unwrap();
    assert!(entries.is_sorted_by(|a, b| a.0 < b.0) && entries.iter().all(|it| it.0 <= stream.head().last_id));
    assert_eq!((entries.len(), pending.len() as u64), (stream.length(), group.pending));
    let (consumers, mut owned) = (stream.consumers(parts, &group).unwrap(), 0);
    for Consumer { name, pending, .. } in &consumers {
        let own = stream.pending(parts, (&group, Some(name)), ALL, usize::MAX, |_| true).unwrap();
        assert!(own.len() as u64 == *pending && own.iter().all(|it| it.consumer == *name));
        owned += pending;
    }
    assert_eq!((consumers.len() as u64, owned), (group.consumers, group.pending));
    Model {
        entries: entries.into_iter().map(|(id, item)| (id, item.to_vec())).collect(),
        delivered: group.last_delivered,
        pending: pending.into_iter().map(|it| (it.id, it.consumer)).collect(),
    }
}

impl World {
    fn transact<T>(&mut self, body: impl FnOnce(&mut RawStream, &mut MemoryParts) -> Result<T>) -> T {
        self.commit(|world| {
            let root = root_of(&world.root, Some(world.hints.clone()));
            let (result, root) =
                RawStream::change(&mut world.parts, (KEY, root), |parts, it| body(it, parts)).unwrap();
            let root = root.and_then(|root| root.bytes());
            world.spills.extend(world.parts.later_splits.iter_mut().flat_map(std::mem::take));
            (root, result)
        })
    }

    fn spill(&mut self, spill: &Split) {
        self.commit(|world| (spill.spill(&mut world.parts, world.root.clone().unwrap()).unwrap(), ()));
    }

    /// Tells the mirror, by the parts that the body has fetched.
    fn commit<T>(&mut self, body: impl FnOnce(&mut World) -> (Option<Bytes>, T)) -> T {
        self.parts.begin();
        let before = self.parts.parts.clone();
        let (root, result) = body(self);
        let Some(root) = root else {
            assert!(self.parts.written.is_empty());
            return result;
        };
        let mut held = HeldParts::default();
        self.parts
            .read
            .iter()
            .for_each(|id| held.insert(*id, before.get(id).cloned(), self.parts.parts.get(id).cloned()));
        let diff = held.diff(Kind::Stream, self.root.as_ref(), &root).unwrap();
        self.mirror.retain(|_, _| !diff.starts_afresh);
        for edit in diff.edits().unwrap() {
            match edit {
                EditNote::Put(id, item) => {
                    assert_eq!(self.mirror.insert(StreamId::ending(id), item.to_vec()), None)
                }
                EditNote::Remove(id) => drop(self.mirror.remove(&StreamId::ending(id)).unwrap()),
                EditNote::Splice { removed, .. } => {
                    (0..removed).for_each(|_| drop(self.mirror.pop_first().unwrap()))
                }
            }
        }
        self.root = Some(root);
        result
    }

    fn step(&mut self, rng: &mut Rng, model: &mut Model) {
        let (count, known) =
            (rng.usize(1..600) >> rng.u8(..8), Vec::from_iter(model.entries.keys().copied()));
        let consumer = format!("{:-<100}", rng.u16(..512) >> rng.u8(..10)).into_bytes();
        let pending = Vec::from_iter(model.pending.keys().copied());
        let from = if rng.bool() { &known } else { &pending };
        let ids = Vec::from_iter((0..count / 4 + 1).map(|_| rng.choice(from).copied().unwrap_or_default()));
        match rng.u8(..40) {
            0..12 => {
                let size = 1 << rng.u8(..if count < 4 { 17 } else { 9 });
                let new = Vec::from_iter(
                    (0..count).map(|_| (NewId::ByClock(rng.u64(..99)), vec![rng.u8(..); size])),
                );
                let ids = self.transact(|stream, _| stream.add(&new)).unwrap();
                assert!(ids.iter().all(|id| Some(id) > known.last()));
                model.entries.extend(ids.into_iter().zip(new.into_iter().map(|(_, item)| item)));
            }
            12..16 => {
                let (by_count, left) =
                    (rng.bool(), known.len().saturating_sub(count << (rng.u8(..10) / 9 * 6)));
                let first = known.get(known.len() - left).copied().unwrap_or(StreamId::MAX);
                let keep = if by_count { Keep::Last(left) } else { Keep::From(first) };
                let trimmed = self.transact(|stream, parts| stream.trim(parts, keep, usize::MAX, rng.bool()));
                model.entries = model.entries.split_off(&first);
                assert_eq!(trimmed, known.len() - left);
            }
            16..19 => {
                let had = ids.iter().filter(|id| model.entries.remove(id).is_some()).count();
                assert_eq!(self.transact(|stream, parts| stream.delete(parts, &ids)), had);
            }
            19..25 => {
                let given =
                    self.in_group(|it, parts, group| it.deliver(parts, group, (&consumer, 0), count, true));
                assert!(
                    given
                        .iter()
                        .map(|it| it.0)
                        .eq(known.into_iter().filter(|&id| id > model.delivered).take(count))
                );
                model.pending.extend(given.iter().map(|&(id, _)| (id, consumer.clone())));
                model.delivered = given.last().map_or(model.delivered, |last| last.0);
            }
            25..29 => {
                let had = ids.iter().filter(|id| model.pending.remove(id).is_some()).count();
                assert_eq!(self.in_group(|stream, parts, group| stream.acknowledge(parts, group, &ids)), had);
            }
            29..31 => {
                let claim = Claim::new(&consumer, 0, 0);
                self.in_group(|it, parts, group| it.claim_idle(parts, group, ids[0], (count, count), claim));
                for id in pending.into_iter().filter(|&id| id >= ids[0]).take(count) {
                    model.pending.remove(&id);
                    model.pending.extend(model.entries.get(&id).map(|_| (id, consumer.clone())));
                }
            }
            31 => {
                self.in_group(|stream, parts, group| stream.remove_consumer(parts, group, &consumer));
                model.pending.retain(|_, owner| *owner != consumer);
            }
            32 if rng.u8(..4) == 0 => {
                self.transact(|stream, parts| stream.remove_group(parts, b"g"));
                (model.delivered, model.pending) = Default::default();
            }
            32..36 => {
                let (span, direction) =
                    (ids[0]..=ids[ids.len() - 1], [Direction::Forward, Direction::Backward][count % 2]);
                let found = open(&self.root, &mut self.parts)
                    .range(&mut self.parts, span.clone(), direction, count)
                    .unwrap();
                let mut within = Vec::from_iter(known.into_iter().filter(|id| span.contains(id)));
                (direction == Direction::Backward).then(|| within.reverse());
                assert!(found.iter().map(|it| it.0).eq(within.into_iter().take(count)));
            }
            _ => {
                let due = std::mem::take(&mut self.spills);
                due.iter().filter(|_| rng.bool()).for_each(|spill| self.spill(spill));
            }
        }
    }

    fn in_group<T>(&mut self, body: impl FnOnce(&mut RawStream, &mut MemoryParts, Group) -> Result<T>) -> T {
        self.transact(|stream, parts| {
            let group = group_of(stream, parts);
            body(stream, parts, group)
        })
    }
}

fn run(seed: u64, planted: Option<Bug>) {
    let (mut world, mut model, mut rng) = (World::default(), Model::default(), Rng::with_seed(seed));
    (world.parts.planted, world.parts.later_splits) = (planted, seed.is_multiple_of(2).then(Vec::new));
    for step in 1..=300 {
        world.step(&mut rng, &mut model);
        if step % 20 == 0 {
            world.parts.collect_garbage().unwrap();
            assert!(
                contents(&world.root, &mut world.parts) == model && world.mirror == model.entries,
                "seed {seed}"
            );
        }
    }
    if let Some(root) = world.root.clone().filter(|root| is_large(Kind::Stream, root)) {
        let copied = copy(&mut world.parts, &root).unwrap();
        garbage::add_collection(&mut world.parts, id_of(Kind::Stream, &root).unwrap()).unwrap();
        world.root = Some(copied);
        world.parts.collect_garbage().unwrap();
        assert!(contents(&world.root, &mut world.parts) == model);
    }
    world.transact(|it, parts| {
        it.remove_group(parts, b"g").and(it.trim(parts, Keep::Last(0), usize::MAX, false))
    });
    world.parts.collect_garbage().unwrap();
    assert!(world.parts.parts.is_empty() && world.mirror.is_empty(), "seed {seed}");
}

#[test]
fn a_stream_and_its_feed_agree_with_a_model() {
    (0..24).for_each(|seed| run(seed, None));
}

#[test]
fn the_model_catches_a_delivery_that_is_not_pending() {
    assert!(std::panic::catch_unwind(|| run(0, Some(Bug::DeliveryIsNotPending))).is_err());
}

#[test]
fn an_entry_costs_the_same_at_any_length() {
    let mut world = World::default();
    let mut costs = [(0, 0); 2];
    for (cost, bulk) in costs.iter_mut().zip([1, 300]) {
        (0..bulk).for_each(|_| drop(world.transact(|it, _| it.add(&[(NewId::ByClock(1), [0; 40]); 1000]))));
        world.parts.later_splits = Some(Vec::new());
        for _ in 0..700 {
            world.transact(|stream, parts| {
                stream.add(&[(NewId::ByClock(1), [0; 40])])?;
                stream.trim(parts, Keep::Last(stream.length() - 1), 1, true)
            });
            assert_eq!(world.parts.trips, 0, "a writer needs only the root");
            for spill in std::mem::take(&mut world.spills) {
                world.spill(&spill);
                *cost = (cost.0 + 1, cost.1 + world.parts.written.len());
            }
        }
        world.parts.later_splits = None;
    }
    assert!(
        costs.iter().all(|&(spills, written)| (9..=11).contains(&spills) && written <= 9 * spills),
        "{costs:?}"
    );
}

/// A transaction that declares what the hints foresee makes no trip, though the others have gone on meanwhile.
#[test]
fn the_consumers_of_a_backlog_are_foreseen_and_those_that_keep_up_need_only_the_root() {
    let (mut world, consumers) = (World::default(), 200);
    let take = |world: &mut World, consumer: usize, wanted: &[(PartId, Mode)]| {
        world.in_group(|stream, parts, _| {
            parts.prefetch_parts(wanted)?;
            let (group, trips) = (group_of(stream, parts), parts.trips);
            let id = stream.deliver(parts, group, (consumer.to_string().as_bytes(), 0), 1, true)?[0].0;
            let group = group_of(stream, parts);
            stream.acknowledge(parts, group, &[id]).map(|_| parts.trips - trips)
        })
    };
    world.transact(|it, _| it.add(&[(NewId::ByClock(1), [0; 40]); 4000]));
    for round in 0..4000 / consumers {
        let mut wanted = Vec::new();
        world.hints.foresee(KEY, crate::tree::Touch::Delivery(b"g"), &mut wanted);
        let trips: usize = (0..consumers).map(|consumer| take(&mut world, consumer, &wanted)).sum();
        assert!(round == 0 || trips == 0 && wanted.len() <= 6, "{trips} trips with {} parts", wanted.len());
    }
    for _ in 0..20 {
        (0..50).for_each(|_| drop(world.transact(|it, _| it.add(&[(NewId::ByClock(1), [0; 40])]))));
        assert!((0..50).all(|consumer| take(&mut world, consumer, &[]) == 0));
    }
}

/// Each object is left as it was at a moment of its own, or is lost.
#[test]
fn a_salvage_keeps_only_what_one_state_had() {
    for seed in 0..40 {
        let (mut world, mut model, mut rng) = (World::default(), Model::default(), Rng::with_seed(seed));
        let mut states = Vec::new();
        for step in 0..60 {
            world.step(&mut rng, &mut model);
            states.extend(
                (step >= 50).then(|| (world.root.clone().unwrap(), world.parts.parts.clone(), model.clone())),
            );
        }
        let (moment, last) =
            (|epoch: usize| Moment { epoch: epoch as u64, ..Moment::default() }, states.len() - 1);
        let mut age = || if seed % 4 == 0 || rng.u8(..8) > 0 { last } else { rng.usize(..last) };
        let ids = std::collections::BTreeSet::<PartId>::from_iter(
            states.iter().flat_map(|it| it.1.keys().copied()),
        );
        let left = ids.into_iter().map(|id| (id, age()));
        let left = Vec::from_iter(
            left.filter_map(|(id, at)| Some((id, moment(at), states[at].1.get(&id)?.clone()))),
        );
        let at = if seed % 4 == 1 { 0 } else { last };
        let (root, _, then) = &states[at];
        let taken = OldParts::new(left.into_iter(), Some(0)).take_by_root(Kind::Stream, root, moment(at));
        let (Some(remains), mut new) = (taken, MemoryParts::default()) else { continue };
        let kept = contents(&remains.rebuild(&mut new, KEY).unwrap(), &mut new);
        let aside =
            remains.unplaced().map(|(aside, _)| contents(&aside.rebuild(&mut new, KEY).unwrap(), &mut new));
        assert!(kept.entries.iter().all(|(id, item)| then.entries.get(id) == Some(item)), "seed {seed}");
        assert!(kept.pending.iter().all(|(id, owner)| then.pending.get(id) == Some(owner)), "seed {seed}");
        assert!(
            aside.iter().flat_map(|it| it.entries.keys()).all(|id| !kept.entries.contains_key(id)),
            "seed {seed}"
        );
        assert!(remains.is_damaged || kept == *then && aside.is_none(), "seed {seed}");
        assert!(seed % 4 != 0 || !remains.is_damaged, "seed {seed}");
        // Later writes to the tree are left, and the root that they wrote is not.
        if seed % 4 == 1 && states[last].1.contains_key(&PartId::top(id_of(Kind::Stream, root).unwrap())) {
            let is_removed = |id| !states[last].2.entries.contains_key(id);
            assert!(!remains.is_damaged || !kept.entries.keys().any(is_removed), "seed {seed}");
        }
    }
}

/// As format 31 did, when a library's trim or acknowledgement gave 0: it wrote to the tree, and left the root.
fn spoil(world: &mut World, work: impl FnOnce(&mut RawStream, &mut MemoryParts) -> Result<()>) {
    work(&mut open(&world.root, &mut world.parts), &mut world.parts).unwrap();
    let mut root = world.root.clone().unwrap().to_vec();
    let form = root.len() - crate::tree::root::schema_in(&root).len();
    root[form] = 0;
    world.root = Some(root[..].into());
}

#[test]
fn a_stream_whose_tree_was_written_without_its_root_opens_and_loses_no_more() {
    let mut spoiled = [0; 2];
    for seed in 0..60 {
        let (mut world, mut model, mut rng) = (World::default(), Model::default(), Rng::with_seed(seed));
        (0..40).for_each(|_| world.step(&mut rng, &mut model));
        let keep = Keep::Last(model.entries.len() * 9 / 10);
        (0..world.transact(|it, parts| it.trim(parts, keep, 500, true)))
            .for_each(|_| _ = model.entries.pop_first());
        world.transact(|it, _| {
            it.add(&[(NewId::ByClock(1), [0; 1000]); 1100])
                .map(|ids| model.entries.extend(ids.unwrap().into_iter().map(|id| (id, vec![0; 1000]))))
        });
        let said = open(&world.root, &mut world.parts).head().older.count();
        if seed % 2 == 0 {
            let keep = Keep::Last(model.entries.len() - 3);
            (0..world.transact(|it, parts| it.trim(parts, keep, 3, true)))
                .for_each(|_| _ = model.entries.pop_first());
            spoil(&mut world, |it, parts| it.trim(parts, Keep::Last(usize::MAX), 0, false).map(drop));
        } else {
            spoil(&mut world, |it, parts| {
                let group = group_of(it, parts);
                it.put_group(parts, &group)
            });
            model.delivered = StreamId::ZERO;
        }
        spoiled[seed as usize % 2] +=
            usize::from(open(&world.root, &mut world.parts).head().older.count() != said);
        let root = root_of(&world.root, None);
        let begin_group = |parts: &mut MemoryParts, it: &mut RawStream| {
            let group = group_of(it, parts);
            it.put_group(parts, &group)
        };
        let (_, root) = RawStream::change(&mut world.parts, (KEY, root), begin_group).unwrap();
        world.root = root.and_then(|root| root.bytes()).or(world.root);
        assert!(contents(&world.root, &mut world.parts) == model, "seed {seed}");
        world.spills.clear();
        (0..30).for_each(|_| world.step(&mut rng, &mut model));
        assert!(
            contents(&world.root, &mut world.parts) == model && world.mirror == model.entries,
            "seed {seed}"
        );
    }
    assert!(spoiled.iter().all(|&count| count > 20), "{spoiled:?}");
}
