//! The checker must reject every kind of wrong answer, and nothing else.

use harbor_workload::{
    Anomaly, Arrival, Log, Micros, Outcome, Record, Seen, Stages, Tag, Workload, check_with_calls,
};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const OBJECTS: usize = 3;
const X: u32 = 0;
const Y: u32 = 1;
const LOADED: Tag = Tag::LOADED;

/// A history told by hand. Each transaction runs on a node of its own.
#[derive(Default)]
struct Story {
    records: Vec<Record>,
    runs_of_calls: Vec<Record>,
    clock_error: Micros,
}

impl Story {
    /// `writes` and `reads` give the version that it saw of each object. Returns the version that it wrote.
    fn commit(&mut self, during: [Micros; 2], writes: &[(u32, Tag)], reads: &[(u32, Tag)]) -> Tag {
        self.tell(Outcome::Committed, during, writes, reads)
    }

    fn tell(
        &mut self,
        outcome: Outcome,
        during: [Micros; 2],
        writes: &[(u32, Tag)],
        reads: &[(u32, Tag)],
    ) -> Tag {
        let number = self.records.len() as u64;
        self.records.push(Record {
            failure: None,
            arrival: Arrival { number, stream: 0, due: during[0] },
            seed: 1000 + number,
            writes: writes.len(),
            submitted: during[0],
            ran: true,
            seen: writes.iter().chain(reads).map(|&(object, tag)| Seen { object, tag }).collect(),
            outcome,
            answered: during[1],
            retries: 0,
            stages: Stages::default(),
        });
        self.records[number as usize].tag()
    }

    /// A call that writes X, and whose caller saw no run. Each run elsewhere reads what the last wrote.
    fn call(&mut self, outcome: Outcome, runs: usize) -> Vec<Tag> {
        let mut tags = vec![self.tell(outcome, [0, 10], &[(X, LOADED)], &[])];
        let record = self.records.last_mut().unwrap();
        self.runs_of_calls.push(record.clone());
        for _ in 1..runs {
            record.finish_run(&[Seen { object: X, tag: *tags.last().unwrap() }]);
            self.runs_of_calls.push(record.clone());
            tags.push(record.tag());
        }
        (record.ran, record.seen) = (false, Default::default());
        tags
    }

    fn census(&mut self, versions: &[Tag]) {
        let reads: Vec<(u32, Tag)> = (0..).zip(versions.iter().copied()).collect();
        self.commit([1000, 1001], &[], &reads);
        self.records.last_mut().unwrap().arrival.stream = Arrival::CENSUS;
    }

    fn ending_with(mut self, x: Tag, y: Tag) -> Option<Anomaly> {
        self.census(&[x, y, LOADED]);
        self.verdict()
    }

    fn verdict(&self) -> Option<Anomaly> {
        struct Node<'a>(&'a Record, Micros);
        impl Log for Node<'_> {
            fn records(&self) -> impl Iterator<Item = Record> {
                std::iter::once(self.0.clone())
            }
            fn clock_error(&self) -> Micros {
                self.1
            }
        }
        let file = "name = 't'\nnodes = 99\nobjects = 3\nvalue_bytes = [8, 8]\nduration_s = 1\n\
                    [[stream]]\nname = 's'\nrate = 1\nwrites = [1, 1]\nalways = [0]";
        let logs: Vec<Node> = self.records.iter().map(|record| Node(record, self.clock_error)).collect();
        check_with_calls(&Workload::parse(file).unwrap(), &logs, self.runs_of_calls.iter().cloned())
            .err()
            .map(|violation| violation.anomaly)
    }
}

#[test]
fn a_call_in_doubt_may_have_run_elsewhere_but_only_one_run_may_count() {
    let ending_with_run = |outcome, run: Option<usize>| {
        let mut story = Story::default();
        let tags = story.call(outcome, 2);
        story.ending_with(run.map_or(LOADED, |run| tags[run]), LOADED)
    };
    for outcome in [Outcome::Open, Outcome::Unknown] {
        assert_eq!(ending_with_run(outcome, None), None);
        assert_eq!(ending_with_run(outcome, Some(0)), None);
        assert_eq!(ending_with_run(outcome, Some(1)), Some(Anomaly::Phantom));
    }
    assert_eq!(ending_with_run(Outcome::Refused, Some(0)), Some(Anomaly::Phantom));
}

#[test]
fn answers_may_come_in_another_order_than_the_writes() {
    let mut story = Story::default();
    let first = story.commit([0, 50], &[(X, LOADED), (Y, LOADED)], &[]);
    let second = story.commit([5, 10], &[(X, first)], &[]);
    story.commit([8, 60], &[], &[(X, LOADED), (Y, LOADED)]);
    assert_eq!(story.ending_with(second, first), None);
}

#[test]
fn a_write_that_another_replaced_unseen_is_lost() {
    let mut story = Story::default();
    story.commit([0, 10], &[(X, LOADED)], &[]);
    let second = story.commit([0, 11], &[(X, LOADED)], &[]);
    assert_eq!(story.ending_with(second, LOADED), Some(Anomaly::LostWrite));
}

#[test]
fn the_census_finds_a_lost_write_that_nobody_else_looked_for() {
    let mut story = Story::default();
    story.commit([0, 10], &[(X, LOADED)], &[]);
    assert_eq!(story.ending_with(LOADED, LOADED), Some(Anomaly::LostWrite));
}

#[test]
fn a_transaction_whose_two_runs_were_both_applied_is_doubled() {
    let mut story = Story::default();
    let first_run = story.commit([0, 10], &[(X, LOADED)], &[]);
    story.records[0].finish_run(&[Seen { object: X, tag: first_run }]);
    let second_run = story.records[0].tag();
    assert_eq!(story.ending_with(second_run, LOADED), Some(Anomaly::Phantom));
}

#[test]
fn a_write_replayed_over_its_successor_is_caught() {
    let mut story = Story::default();
    let first = story.commit([0, 10], &[(X, LOADED)], &[]);
    story.commit([20, 30], &[(X, first)], &[]);
    assert_eq!(story.ending_with(first, LOADED), Some(Anomaly::LostWrite));
}

#[test]
fn a_read_that_begins_after_an_answer_must_see_that_write() {
    let read_from = |start, clock_error| {
        let mut story = Story { clock_error, ..Story::default() };
        let written = story.commit([0, 100], &[(X, LOADED)], &[]);
        story.commit([start, 200], &[], &[(X, LOADED)]);
        story.ending_with(written, LOADED)
    };
    assert_eq!(read_from(100, 0), None);
    assert_eq!(read_from(101, 0), Some(Anomaly::StaleRead));
    assert_eq!(read_from(120, 10), None, "two clocks that may each be off by 10 prove nothing");
    assert_eq!(read_from(121, 10), Some(Anomaly::StaleRead));
}

#[test]
fn once_one_reader_has_seen_a_write_later_ones_must_too() {
    let mut story = Story::default();
    let slow = story.commit([0, 100], &[(X, LOADED)], &[]);
    story.commit([10, 20], &[], &[(X, slow)]);
    story.commit([30, 40], &[], &[(X, LOADED)]);
    assert_eq!(story.ending_with(slow, LOADED), Some(Anomaly::StaleRead));
}

#[test]
fn a_half_applied_transaction_is_caught_whatever_its_client_was_told() {
    for outcome in [Outcome::Committed, Outcome::Unknown, Outcome::Open] {
        let mut story = Story::default();
        let both = story.tell(outcome, [0, 10], &[(X, LOADED), (Y, LOADED)], &[]);
        assert!(story.ending_with(both, LOADED).is_some(), "{outcome:?}");
    }
}

#[test]
fn write_skew_is_a_cycle() {
    let mut story = Story::default();
    let x = story.commit([0, 10], &[(X, LOADED)], &[(Y, LOADED)]);
    let y = story.commit([0, 10], &[(Y, LOADED)], &[(X, LOADED)]);
    assert_eq!(story.ending_with(x, y), Some(Anomaly::Cycle));
}

#[test]
fn readers_that_see_two_writes_in_opposite_orders_are_a_cycle() {
    let mut story = Story::default();
    let x = story.commit([0, 10], &[(X, LOADED)], &[]);
    let y = story.commit([0, 10], &[(Y, LOADED)], &[]);
    story.commit([0, 10], &[], &[(X, x), (Y, LOADED)]);
    story.commit([0, 10], &[], &[(X, LOADED), (Y, y)]);
    assert_eq!(story.ending_with(x, y), Some(Anomaly::Cycle));
}

#[test]
fn nobody_may_see_a_write_that_began_after_their_answer() {
    let mut story = Story::default();
    let late = story.commit([20, 30], &[(X, LOADED)], &[]);
    story.commit([0, 10], &[], &[(X, late)]);
    assert_eq!(story.ending_with(late, LOADED), Some(Anomaly::FutureRead));
}

#[test]
fn an_unknown_outcome_may_go_either_way_but_a_refusal_only_one() {
    let verdict = |outcome, applied: bool| {
        let mut story = Story::default();
        let written = story.tell(outcome, [0, 10], &[(X, LOADED)], &[]);
        story.commit([20, 30], &[], &[(X, LOADED)]);
        story.ending_with(if applied { written } else { LOADED }, LOADED)
    };
    assert_eq!(verdict(Outcome::Unknown, true), None, "it may commit after its answer");
    assert_eq!(verdict(Outcome::Unknown, false), None);
    assert_eq!(verdict(Outcome::Refused, false), None);
    assert_eq!(verdict(Outcome::Refused, true), Some(Anomaly::RefusedApplied));
}

#[test]
fn the_census_must_find_every_object_intact() {
    assert_eq!(Story::default().ending_with(LOADED, Tag::MISSING), Some(Anomaly::LostObject));
    assert_eq!(Story::default().ending_with(Tag::DAMAGED, LOADED), Some(Anomaly::Damaged));
    let mut story = Story::default();
    story.census(&[LOADED, LOADED]);
    assert_eq!(story.verdict(), Some(Anomaly::IncompleteCensus));
}

/// The definition itself is the oracle: some order of the committed transactions, and of some of those in
/// doubt, must respect time and replay correctly.
#[test]
fn the_checker_agrees_with_trying_every_order() {
    let mut verdicts = [0; 2];
    for seed in 0..5000 {
        let story = careless_story(seed);
        let candidates: Vec<&Record> =
            story.records.iter().filter(|record| record.outcome != Outcome::Refused).collect();
        let serializable = has_an_order(&candidates, [LOADED; OBJECTS]);
        assert_eq!(story.verdict().is_none(), serializable, "seed {seed}: {:#?}", story.records);
        verdicts[usize::from(serializable)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 1000), "too one-sided to prove much: {verdicts:?}");
}

/// A store that sometimes serves old versions, drops writes, and misreports times and outcomes.
fn careless_story(seed: u64) -> Story {
    let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
    let mut story = Story::default();
    let mut versions = [(); OBJECTS].map(|()| vec![LOADED]);
    for step in 0..6 {
        let mut objects: Vec<usize> = (0..OBJECTS).collect();
        objects.shuffle(&mut random);
        objects.truncate(random.random_range(1..=OBJECTS));
        let mut read = |&object: &usize| {
            let behind = usize::from(random.random_ratio(1, 6));
            (object as u32, versions[object][versions[object].len().saturating_sub(1 + behind)])
        };
        let seen: Vec<(u32, Tag)> = objects.iter().map(&mut read).collect();
        let (writes, reads) = seen.split_at(random.random_range(0..=seen.len()));
        let (outcome, chance_applied) = match random.random_range(0..10) {
            0 => (Outcome::Refused, 0.1),
            1 | 2 => (Outcome::Unknown, 0.5),
            _ => (Outcome::Committed, 0.98),
        };
        let start = step * 10 - random.random_range(-10..30);
        let tag = story.tell(outcome, [start, start + random.random_range(0..50)], writes, reads);
        if random.random_bool(chance_applied) {
            let kept = writes.iter().filter(|_| random.random_bool(0.98));
            kept.for_each(|&(object, _)| versions[object as usize].push(tag));
        }
    }
    story.census(&versions.map(|versions| versions[versions.len() - 1]));
    story
}

fn has_an_order(left: &[&Record], state: [Tag; OBJECTS]) -> bool {
    let committed = || left.iter().filter(|record| record.outcome == Outcome::Committed);
    committed().count() == 0
        || left.iter().any(|next| {
            let mut after = state;
            next.seen[..next.writes].iter().for_each(|seen| after[seen.object as usize] = next.tag());
            let rest: Vec<&Record> = left.iter().copied().filter(|record| record.seed != next.seed).collect();
            committed().all(|other| other.answered >= next.submitted)
                && next.seen.iter().all(|seen| state[seen.object as usize] == seen.tag)
                && has_an_order(&rest, after)
        })
}
