//! Stories of one set, with two writers.

use super::*;
use crate::history::collections::{Collection, CollectionCall, Listing, Sight, Step};

fn step(writer: usize, index: u32) -> Step {
    Step { collection: Collection::Set, writer, index }
}

/// What so many steps of each writer leave.
fn sight(steps: [u32; 2]) -> Sight {
    let members = [step(0, steps[0]).before(), step(1, steps[1]).before()].concat();
    Sight { collection: Collection::Set, writers: 0..2, length: members.len(), members: Ok(members) }
}

impl Story {
    fn on_set(&mut self, time: [u64; 2], sight: Option<Sight>, step: Option<Step>) {
        let sights = Vec::from_iter(sight);
        self.0.collection_calls.push(CollectionCall { call: self.call(time), sights, step });
    }
}

/// What is broken, if the first writer has taken two steps by second 3, and both take one between 10 and 20.
fn with_sights(sights: impl IntoIterator<Item = ([u64; 2], Sight)>) -> Vec<Promise> {
    let mut story = Story::default();
    for (time, step) in
        [([0, 1], step(0, 0)), ([2, 3], step(0, 1)), ([10, 20], step(0, 2)), ([10, 20], step(1, 0))]
    {
        story.on_set(time, None, Some(step));
    }
    sights.into_iter().for_each(|(time, sight)| story.on_set(time, Some(sight), None));
    story.ending_with(&[], &[])
}

#[test]
fn steps_are_seen_in_one_order_and_in_time() {
    assert_eq!(with_sights([([10, 20], sight([2, 1])), ([10, 20], sight([3, 1]))]), []);
    assert_eq!(with_sights([([10, 20], sight([2, 1])), ([10, 20], sight([3, 0]))]), [StrictlySerializable]);
    assert_eq!(with_sights([([4, 5], sight([1, 0]))]), [AcknowledgedWritesSurvive]);
    assert_eq!(with_sights([([4, 5], sight([3, 0]))]), [StrictlySerializable]);
    assert_eq!(with_sights([([30, 31], sight([4, 1]))]), [OneVersion]);
}

#[test]
fn a_phantom_makes_a_cycle() {
    let mut story = Story::default();
    story.on_set([0, 9], Some(sight([0, 0])), Some(step(0, 0)));
    story.on_set([0, 9], Some(sight([0, 0])), Some(step(1, 0)));
    assert_eq!(story.ending_with(&[], &[]), [StrictlySerializable]);
}

#[test]
fn a_collection_shows_whole_steps_and_nothing_else() {
    let harms: [fn(&mut Sight); 5] = [
        |sight| sight.length += 1,
        |sight| sight.members = Err("garbage".into()),
        |sight| sight.members.as_mut().unwrap()[0].number = 1,
        |sight| sight.members.as_mut().unwrap()[0] = step(0, 1).dropped()[0],
        |sight| sight.writers = 1..2,
    ];
    for harm in harms {
        let mut harmed = sight([2, 0]);
        harm(&mut harmed);
        assert_eq!(with_sights([([4, 5], harmed)]), [CollectionIsWhole]);
    }
}

#[test]
fn lists_and_sorted_sets_keep_their_order() {
    for collection in [Collection::List(0), Collection::SortedSet] {
        let mut story = Story::default();
        story.on_set([0, 1], None, Some(Step { collection, ..step(0, 0) }));
        story.on_set([2, 3], Some(Sight { collection, ..sight([1, 0]) }), None);
        assert_eq!(story.ending_with(&[], &[]), [CollectionIsWhole]);
    }
}

#[test]
fn a_listing_has_every_collection_and_no_part() {
    for listing in [
        Listing { strangers: vec!["part".into()], ..Listing::default() },
        Listing { missing: vec!["set".into()], ..Listing::default() },
        Listing { counts: Some([3, 4]), ..Listing::default() },
    ] {
        let story = Story(History { listings: vec![listing], ..History::default() });
        assert_eq!(story.ending_with(&[], &[]), [OnlyKeysAreListed]);
    }
}
