//! Queues that are salvaged from a log of which some records are lost.

use super::log::{KEY, Log, Lost, Score, Setting};
use crate::encoding::envelope::Kind;
use crate::tree::mending::{Items, Remains, items_of};
use crate::tree::path::Shape;
use crate::tree::{End, RawQueue, Root, garbage};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A queue of numbers, each of which is put in once, and its log.
struct History {
    log: Log,
    queue: RawQueue,
    model: VecDeque<u64>,
    width: usize,
    next: u64,
    /// The record that took each number out.
    removed: BTreeMap<u64, usize>,
}

impl History {
    fn new(width: usize, setting: Setting) -> History {
        let queue = RawQueue::new(Root::open(KEY, Kind::List, None, None).unwrap());
        let (model, removed) = Default::default();
        History { log: Log::new(Shape::Sequence, setting), queue, model, width, next: 0, removed }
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
        self.queue.push(&mut self.log.parts, end, &items).unwrap();
    }

    fn pop(&mut self, end: End, count: usize) {
        self.queue.pop(&mut self.log.parts, end, count).unwrap();
        self.forget(end.outermost(count, self.model.len()));
    }

    fn insert(&mut self, at: usize) {
        let item = self.fresh();
        self.model.insert(at, number(&item));
        self.queue.splice(&mut self.log.parts, at..at, Some(&item)).unwrap();
    }

    fn cut(&mut self, range: std::ops::Range<usize>) {
        self.queue.splice(&mut self.log.parts, range.clone(), None).unwrap();
        self.forget(range);
    }

    fn forget(&mut self, range: std::ops::Range<usize>) {
        self.removed.extend(self.model.drain(range).map(|number| (number, self.log.records.len())));
    }

    fn salvage(&self, lost: &Lost) -> Remains {
        self.log.without(lost).take(Kind::List, self.queue.root().id().unwrap())
    }

    /// Returns how many of its last items are in the queue, or what is wrong.
    fn check(&self, lost: &Lost) -> Result<usize, &str> {
        let remains = self.salvage(lost);
        let (list, aside) = (numbers(&remains.kept), BTreeSet::from_iter(numbers(&remains.aside)));
        let kept = BTreeSet::from_iter(list.iter().copied());
        if kept.len() < list.len() {
            return Err("it has items twice");
        }
        let ranks = BTreeMap::from_iter(self.model.iter().copied().zip(0..));
        let intact = numbers(&items_of(&self.log.leaves_without(lost, self.queue.root().id().unwrap())));
        if intact.iter().any(|it| ranks.contains_key(it) && !kept.contains(it) && !aside.contains(it)) {
            return Err("an intact item is gone");
        }
        let by_old_root = numbers(&self.log.kept_by_an_old_root(lost, Kind::List).unwrap_or_default());
        if list
            .iter()
            .chain(&by_old_root)
            .any(|it| self.removed.get(it).is_some_and(|record| !lost.contains(record)))
        {
            return Err("an item is back, though its removal is left");
        }
        if !list.iter().filter_map(|it| ranks.get(it)).is_sorted() {
            return Err("it is out of order");
        }
        if !aside.is_empty() && !remains.is_damaged {
            return Err("it is not named");
        }
        if lost.is_empty() && (remains.is_damaged || self.model != list) {
            return Err("it is not exact");
        }
        Ok(list.iter().filter(|it| ranks.contains_key(it)).count())
    }
}

fn number(item: &[u8]) -> u64 {
    u64::from_be_bytes(*item.first_chunk().unwrap())
}

fn numbers(items: &Items) -> Vec<u64> {
    items.iter().map(|(_, item)| number(item)).collect()
}

fn random_history(setting: Setting, random: &mut fastrand::Rng) -> History {
    let mut history = History::new([300, 1000, 1000][random.usize(..3)], setting);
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
            history.log.parts.collect_garbage().unwrap();
        }
        history.log.commit(history.queue.root());
    }
    history
}

/// Salvages one history in many ways.
fn run(seed: u64, setting: Setting, score: &mut Score) {
    let mut random = fastrand::Rng::with_seed(seed);
    let history = random_history(setting, &mut random);
    if history.queue.root().is_small() {
        return;
    }
    let check = |lost: &Lost| {
        history.check(lost).unwrap_or_else(|why| panic!("seed {seed}, {setting:?}, without {lost:?}: {why}"))
    };
    check(&Lost::new());
    history.log.losses(&mut random).iter().for_each(|lost| score.add(history.model.len(), check(lost)));
}

#[test]
fn whichever_records_are_lost_no_item_is_doubled_or_thrown_away() {
    let [quiet, ..] = Score::of(0..600, run);
    assert!(quiet.percent_kept() >= 80, "much is set aside");
}

/// Each misled a salvage that guessed a queue's shape from names, counts and values.
#[test]
fn histories_in_which_old_leaves_look_current_are_salvaged_right() {
    [727, 1785, 6609, 9880, 14795, 16224]
        .into_iter()
        .for_each(|seed| run(seed, Setting::Quiet, &mut Score::default()));
    random_history(Setting::Quiet, &mut fastrand::Rng::with_seed(727)).check(&Lost::from([12])).unwrap();
}

/// The writes that made it large and that deleted it are lost. A pop between them is left, and so is the collector's work.
#[test]
fn a_popped_item_is_not_back_though_its_queue_was_then_deleted() {
    let mut history = History::new(1000, Setting::Quiet);
    let steps: [fn(&mut History); 5] = [
        |it| it.push(End::Back, 2),
        |it| it.push(End::Back, 20),
        |it| it.pop(End::Front, 1),
        |it| garbage::add_collection(&mut it.log.parts, it.queue.root().id().unwrap()).unwrap(),
        |it| it.log.parts.collect_garbage().unwrap(),
    ];
    for step in steps {
        step(&mut history);
        history.log.commit(history.queue.root());
    }
    let kept = numbers(&history.log.kept_by_an_old_root(&Lost::from([1, 3]), Kind::List).unwrap());
    assert!(!kept.contains(&1), "it is back");
}

#[test]
fn a_queue_whose_values_repeat_gets_no_item_twice() {
    let has_doubles = |repeats: bool| {
        let mut history = History::new(1000, Setting::Quiet);
        let mut items = Vec::from_iter((0..100).map(|_| history.fresh()));
        items.iter_mut().step_by(3).filter(|_| repeats).for_each(|item| item.fill(0));
        history.queue.push(&mut history.log.parts, End::Back, &items).unwrap();
        history.log.commit(history.queue.root());
        // One of these moves a leaf to the front.
        (0..30).any(|_| {
            history.queue.pop(&mut history.log.parts, End::Front, 1).unwrap();
            history.log.commit(history.queue.root());
            (1..history.log.records.len()).any(|lost| {
                let mut found = numbers(&history.salvage(&BTreeSet::from([lost])).kept);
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
    let (mut history, mut random) = (History::new(0, Setting::Quiet), fastrand::Rng::with_seed(1));
    for _ in 0..50 {
        let items = Vec::from_iter((0..800).map(|_| random.u64(..10_000).to_be_bytes()));
        history.queue.push(&mut history.log.parts, End::Back, &items).unwrap();
        history.log.commit(history.queue.root());
    }
    let remains = history.salvage(&BTreeSet::from([30]));
    assert!(remains.is_damaged && numbers(&remains.kept).len() > 38_000);
    assert_eq!(numbers(&remains.aside).len(), 0);
}
