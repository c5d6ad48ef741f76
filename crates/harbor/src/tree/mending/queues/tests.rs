//! Queues that are salvaged from a log of which some records are lost.

use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::tree::memory::MemoryParts;
use crate::tree::mending::{Dated, OldParts, Remains, entries_of};
use crate::tree::node::Node;
use crate::tree::{End, PartId, RawQueue, Root};
use harbor_core::salvage::Moment;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A queue of numbers, each of which is put in once, and its log.
struct History {
    parts: MemoryParts,
    queue: RawQueue,
    model: VecDeque<u64>,
    width: usize,
    next: u64,
    records: Vec<Vec<(PartId, Option<Bytes>)>>,
    /// The record that took each number out.
    removed: BTreeMap<u64, usize>,
}

impl History {
    fn new(width: usize) -> History {
        let queue = RawQueue::new(Root::open(b"", Kind::List, None, None).unwrap());
        let (parts, model, records, removed) = Default::default();
        History { parts, queue, model, width, next: 0, records, removed }
    }

    fn fresh(&mut self) -> Vec<u8> {
        self.next += 1;
        [&self.next.to_be_bytes()[..], &vec![0; self.width]].concat()
    }

    fn push(&mut self, end: End, count: usize) {
        let items = Vec::from_iter((0..count).map(|_| self.fresh()));
        for item in &items {
            self.model.insert(end.outermost(0, self.model.len()).start, number(item));
        }
        self.queue.push(&mut self.parts, end, &items).unwrap();
    }

    fn pop(&mut self, end: End, count: usize) {
        self.queue.pop(&mut self.parts, end, count).unwrap();
        self.forget(end.outermost(count, self.model.len()));
    }

    fn insert(&mut self, at: usize) {
        let item = self.fresh();
        self.model.insert(at, number(&item));
        self.queue.splice(&mut self.parts, at..at, Some(&item)).unwrap();
    }

    fn cut(&mut self, range: std::ops::Range<usize>) {
        self.queue.splice(&mut self.parts, range.clone(), None).unwrap();
        self.forget(range);
    }

    fn forget(&mut self, range: std::ops::Range<usize>) {
        self.removed.extend(self.model.drain(range).map(|number| (number, self.records.len())));
    }

    fn commit(&mut self) {
        let written = self.parts.written.iter().map(|id| (*id, self.parts.parts.get(id).cloned()));
        self.records.push(written.collect());
        self.parts.begin();
    }

    /// Each part's last value that is left, which is known until the next record that is lost.
    fn left_without(&self, lost: &BTreeSet<usize>) -> Vec<(PartId, Moment, Bytes)> {
        let mut left = BTreeMap::new();
        for (at, record) in self.records.iter().enumerate().filter(|(at, _)| !lost.contains(at)) {
            let epoch = *lost.range(at..).next().unwrap_or(&self.records.len()) as u64;
            left.extend(record.iter().map(|(id, bytes)| (*id, (Moment { log: 1, epoch }, bytes.clone()))));
        }
        left.into_iter().filter_map(|(id, (moment, bytes))| Some((id, moment, bytes?))).collect()
    }

    fn salvage(&self, lost: &BTreeSet<usize>) -> Remains {
        OldParts::new(self.left_without(lost).into_iter()).take(Kind::List, self.queue.root().id().unwrap())
    }

    /// Returns how many strays' items went into the queue, and what is wrong.
    fn check(&self, lost: &BTreeSet<usize>) -> Result<usize, String> {
        let (id, left) = (self.queue.root().id().unwrap(), self.left_without(lost));
        let remains = self.salvage(lost);
        let (list, aside) = (numbers(&remains.leaves), numbers(&remains.aside));
        let kept = BTreeSet::from_iter(list.iter().copied());
        if kept.len() < list.len() {
            return Err("it has items twice".into());
        }
        let ranks = BTreeMap::from_iter(self.model.iter().copied().zip(0..));
        let parts = left.iter().filter(|(part, ..)| part.collection() == id);
        let nodes = parts.map(|(_, moment, bytes)| (*moment, Node::parse(bytes.clone()).unwrap()));
        let intact = numbers(&Vec::from_iter(nodes.filter(|(_, node)| node.is_leaf())));
        let aside = BTreeSet::from_iter(aside);
        if intact.iter().any(|it| ranks.contains_key(it) && !kept.contains(it) && !aside.contains(it)) {
            return Err("an intact item is gone".into());
        }
        // What the tree itself leads to may be old, as any key may. A stray must do better.
        let ends = [End::Back as u64, 0, End::Front as u64].map(|number| PartId::new(id, number));
        let led_to = OldParts::new(left.into_iter()).take_leaves(ends.into()).0;
        let led_to = BTreeSet::from_iter(numbers(&Vec::from_iter(led_to.into_iter().map(|(_, it)| it))));
        let put_back = Vec::from_iter(list.iter().filter(|it| !led_to.contains(it)));
        if put_back.iter().any(|it| self.removed.get(it).is_some_and(|record| !lost.contains(record))) {
            return Err("a stray has undone a removal that is not lost".into());
        }
        if lost.len() == 1 && put_back.iter().any(|it| self.removed.contains_key(it)) {
            return Err("a stray has undone a removal".into());
        }
        if !list.iter().filter_map(|it| ranks.get(it)).is_sorted() {
            return Err("it is out of order".into());
        }
        Ok(put_back.len())
    }
}

fn number(item: &[u8]) -> u64 {
    u64::from_be_bytes(*item.first_chunk().unwrap())
}

fn numbers(leaves: &[Dated]) -> Vec<u64> {
    entries_of(leaves).map(|(_, item)| number(item)).collect()
}

fn random_history(random: &mut fastrand::Rng) -> History {
    let mut history = History::new([300, 1000, 1000][random.usize(..3)]);
    let (inlet, is_mixed, is_edited) = (End::BOTH[random.usize(..2)], random.bool(), random.bool());
    let (most_pushed, most_popped) = (random.usize(4..80), random.usize(1..60));
    for _ in 0..random.usize(10..160) {
        for _ in 0..random.usize(1..4) {
            let len = history.model.len();
            let inlet = if is_mixed && random.u8(..4) == 0 { inlet.opposite() } else { inlet };
            match random.u8(..20) {
                0..12 => history.push(inlet, random.usize(1..=most_pushed)),
                12..16 => history.pop(inlet.opposite(), random.usize(1..=most_popped)),
                16 => history.cut(inlet.opposite().outermost(random.usize(..100), len)),
                17 | 18 if is_edited => history.insert(random.usize(..=len)),
                19 if is_edited => {
                    let start = random.usize(..=len);
                    history.cut(start..len.min(start + random.usize(..30)))
                }
                _ => {}
            }
        }
        if random.u8(..8) == 0 {
            history.parts.collect_garbage().unwrap();
        }
        history.commit();
    }
    history
}

/// Salvages one history in many ways. Returns how many strays' items were put back.
fn run(seed: u64) -> usize {
    let mut random = fastrand::Rng::with_seed(seed);
    let history = random_history(&mut random);
    if history.queue.root().is_small() {
        return 0;
    }
    let whole = history.salvage(&BTreeSet::new());
    assert!(history.model == numbers(&whole.leaves) && whole.aside.is_empty(), "seed {seed} with no loss");
    let records = history.records.len();
    // Those that make an inner part are few, and matter most.
    let inner = |at: usize| {
        let nodes = history.records[at].iter().filter_map(|(_, bytes)| Node::parse(bytes.clone()?).ok());
        nodes.filter(|node| !node.is_leaf()).count()
    };
    let (mut likeliest, mut put_back) = (Vec::from_iter(0..records), 0);
    likeliest.sort_by_key(|&at| inner(at).saturating_sub(inner(at.max(1) - 1)));
    for round in 0..16 {
        let mut lost = BTreeSet::from([match round % 2 {
            0 => likeliest[records - 1 - round / 4],
            _ => records - 1 - random.usize(..records.min(4 * round)),
        }]);
        if round % 4 >= 2 {
            for _ in 0..random.usize(1..4) {
                let start = random.usize(..records);
                lost.extend(start..start + [1, 1, 3, 40][random.usize(..4)]);
            }
        }
        put_back += history.check(&lost).unwrap_or_else(|why| panic!("seed {seed} without {lost:?}: {why}"));
    }
    put_back
}

#[test]
fn whichever_records_are_lost_no_item_is_doubled_or_thrown_away() {
    assert!((0..600).map(run).sum::<usize>() > 10_000, "few strays are put back");
}

#[test]
fn a_stray_is_put_back_in_its_own_place() {
    run(1785);
}

#[test]
fn a_queue_whose_values_repeat_gets_no_item_twice() {
    let has_doubles = |repeats: bool| {
        let mut history = History::new(1000);
        let mut items = Vec::from_iter((0..100).map(|_| history.fresh()));
        items.iter_mut().step_by(3).filter(|_| repeats).for_each(|item| item.fill(0));
        history.queue.push(&mut history.parts, End::Back, &items).unwrap();
        history.commit();
        // One of these moves a leaf to the front.
        (0..30).any(|_| {
            history.queue.pop(&mut history.parts, End::Front, 1).unwrap();
            history.commit();
            (1..history.records.len()).any(|lost| {
                let mut found = numbers(&history.salvage(&BTreeSet::from([lost])).leaves);
                found.retain(|&number| number != 0);
                BTreeSet::from_iter(&found).len() < found.len()
            })
        })
    };
    assert!(!has_doubles(false));
    assert!(!has_doubles(true), "it has items twice");
}

#[test]
fn values_that_are_equal_by_chance_stay_in_their_queue() {
    let (mut history, mut random) = (History::new(0), fastrand::Rng::with_seed(1));
    for _ in 0..50 {
        let items = Vec::from_iter((0..800).map(|_| random.u64(..10_000).to_be_bytes()));
        history.queue.push(&mut history.parts, End::Back, &items).unwrap();
        history.commit();
    }
    let remains = history.salvage(&BTreeSet::from([30]));
    assert!(remains.is_damaged && numbers(&remains.leaves).len() > 38_000);
    assert_eq!(numbers(&remains.aside).len(), 0);
}

#[test]
fn a_queue_whose_counts_happen_to_agree_gets_no_item_twice() {
    run(14795);
}

#[test]
fn an_old_leaf_puts_no_item_out_of_order() {
    let history = random_history(&mut fastrand::Rng::with_seed(727));
    let ranks = BTreeMap::from_iter(history.model.iter().copied().zip(0..));
    let found = numbers(&history.salvage(&BTreeSet::from([12])).leaves);
    let is_in_order = found.iter().filter_map(|it| ranks.get(it)).is_sorted();
    assert!(is_in_order, "it is out of order");
}

#[test]
fn an_old_leaf_that_no_name_gives_away_puts_no_item_in_twice() {
    harbor_known_bugs::expect_failure(2010, "items twice", || _ = run(6609));
}

#[test]
fn an_old_leaf_that_no_name_gives_away_puts_no_item_out_of_order() {
    harbor_known_bugs::expect_failure(2011, "out of order", || _ = run(16224));
}

#[test]
fn a_stray_undoes_no_removal_though_many_records_are_lost() {
    harbor_known_bugs::expect_failure(2010, "undone a removal", || _ = run(9880));
}
