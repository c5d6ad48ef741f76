//! Walking all objects while they change.

use super::*;
use harbor_core::scan::{Page, Scan, ScanFailure, ScanId};
use harbor_core::{ObjectId, Value};
use harbor_sim::{ms, named};
use std::collections::BTreeMap;

fn page(story: &mut Story, node: NodeId, scan: Scan) -> Result<Page, ScanFailure> {
    let id = story.scan(node, scan, 16);
    answer(story, node, id)
}

fn answer(story: &mut Story, node: NodeId, id: ScanId) -> Result<Page, ScanFailure> {
    let mut looks = (0..30_000).map(|_| {
        story.run_for(ms(1));
        story.take_page(node, id)
    });
    looks.find_map(|answer| answer).expect("a scan is answered")
}

fn expected(objects: i64) -> BTreeMap<ObjectId, i64> {
    (0..objects).map(|number| (named(&format!("stack{number}")), number + 1)).collect()
}

fn number((object, value): (ObjectId, Value)) -> (ObjectId, i64) {
    (object, i64::from_le_bytes(*value.first_chunk().expect("stories store numbers")))
}

#[test]
fn a_snapshot_sees_none_of_what_happens_during_the_walk() {
    let mut story = Story::with(three_cells());
    let (hub, member) = story.hub_and_member();
    fill(&mut story, hub, 300);
    let (mut seen, mut scan) = (Vec::new(), Some(Scan::Snapshot));
    for step in 0.. {
        let Some(next) = scan else { break };
        let page = page(&mut story, member, next).expect("nothing fails");
        assert!(page.objects.len() <= 16);
        seen.extend(page.objects.into_iter().map(number));
        scan = page.cursor.map(|cursor| Scan::SnapshotFrom { cursor });
        let changes = (10 * step..10 * step + 10)
            .fold(txn(), |txn, n| txn.set(&format!("stack{n}"), -(n % 2)).set(&format!("ship{n}"), 1));
        story.commit(hub, changes);
    }
    assert_eq!(seen, expected(300).into_iter().collect::<Vec<_>>());
}

/// Each move deletes one object and makes another, mostly at another home.
#[test]
fn a_count_is_of_one_state_though_objects_move_between_homes() {
    let mut story = Story::with(three_cells());
    let (hub, member) = story.hub_and_member();
    fill(&mut story, hub, 300);
    let slow = story.view().cells[1].hub;
    story.slow(slow, ms(10));
    let counts = Vec::from_iter((0..300).map(|number| {
        story.submit(hub, txn().set(&format!("stack{number}"), 0).set(&format!("ship{number}"), 1));
        story.run_for(ms(2));
        story.scan(member, Scan::Count, 1)
    }));
    for id in counts {
        let Page { objects, cursor, summary, .. } = answer(&mut story, member, id).unwrap();
        assert_eq!((objects.len(), cursor, summary.count), (0, None, 300));
    }
    story.commit(hub, txn().set("ship0", 0));
    story.kill(hub);
    assert_eq!(page(&mut story, member, Scan::Count).map(|page| page.summary.count), Ok(299));
}

#[test]
fn a_live_cursor_outlasts_a_change_in_the_number_of_shards() {
    let mut story = Story::new(3);
    fill(&mut story, NodeId(0), 300);
    let (mut seen, mut cursor) = (BTreeMap::new(), Some(0));
    while let Some(from) = cursor {
        let node = *story.nodes().last().expect("there are nodes");
        let page = page(&mut story, node, Scan::Live { cursor: from }).expect("the view is live");
        seen.extend(page.objects.into_iter().map(number));
        cursor = page.cursor;
        if seen.len() > 100 && story.nodes().len() == 3 {
            grow(&mut story, 20);
        }
    }
    assert!(story.view().shards.len() > 1);
    assert_eq!(seen, expected(300));
}

#[test]
fn a_hub_that_is_cut_off_serves_no_page() {
    for scan in [Scan::Live { cursor: 0 }, Scan::Snapshot] {
        let mut story = Story::new(3);
        let (hub, others) = hub_and_others(&story);
        story.commit(hub, txn().set("berth", 1));
        story.isolate(&[hub]);
        story.commit(others[0], txn().set("berth", 2));
        assert_eq!(page(&mut story, hub, scan), Err(ScanFailure::Unavailable));
    }
}

#[test]
fn a_page_waits_out_a_change_of_view_and_a_snapshot_says_that_it_is_lost() {
    let mut story = Story::with(three_cells());
    let (hub, member) = story.hub_and_member();
    fill(&mut story, member, 100);
    let cursor = page(&mut story, member, Scan::Snapshot).unwrap().cursor.unwrap();
    let asked = [Scan::Live { cursor: 0 }, Scan::Snapshot, Scan::SnapshotFrom { cursor }];
    let asked = asked.map(|scan| story.scan(member, scan, 16));
    story.cut_power(hub);
    let answers = asked.map(|id| answer(&mut story, member, id).map(|page| page.objects.len()));
    assert_eq!(answers, [Ok(16), Ok(16), Err(ScanFailure::SnapshotLost)]);
}

#[test]
fn a_snapshot_over_the_limit_waits_until_another_is_let_go() {
    let mut story = Story::with(three_cells());
    let (_, member) = story.hub_and_member();
    fill(&mut story, member, 100);
    let held = [(); 16].map(|()| page(&mut story, member, Scan::Snapshot).unwrap().cursor.unwrap());
    let waiting = story.scan(member, Scan::Snapshot, 16);
    story.run_for(ms(30_000));
    assert_eq!(story.take_page(member, waiting), None);
    story.end_snapshot(member, held[0]);
    story.run_for(ms(1000));
    assert!(story.take_page(member, waiting).is_some_and(|page| page.is_ok()));
    assert!(page(&mut story, member, Scan::SnapshotFrom { cursor: held[1] }).is_ok());
}

#[test]
fn few_objects_make_one_page_however_many_shards_hold_them() {
    let mut story = Story::with(three_cells());
    let (_, member) = story.hub_and_member();
    fill(&mut story, member, 9);
    let page = page(&mut story, member, Scan::Live { cursor: 0 }).unwrap();
    assert_eq!((page.objects.into_iter().map(number).collect(), page.cursor), (expected(9), None));
}

#[test]
fn a_hush_holds_every_writer_until_it_is_ended_and_no_reader() {
    let mut story = Story::new(5);
    let asker = story.plain_members()[0];
    story.hush(asker, ms(2000));
    story.run_for(ms(20));
    let writers = Vec::from_iter((0..5).map(|node| story.submit(NodeId(node), txn().add("berth", 1))));
    story.run_for(ms(500));
    assert_eq!(story.read_snapshot_on(asker, "berth"), 0);
    story.hush(asker, ms(0));
    assert!(
        story.happens_within(ms(200), |story| writers.iter().all(|&writer| story.outcome(writer).is_some()))
    );
    story.expect("berth", 5);
}

#[test]
fn a_hush_ends_though_its_asker_dies_and_endless_ones_starve_nobody() {
    let mut story = Story::new(5);
    let (hub, asker) = story.hub_and_member();
    story.hush(asker, ms(60_000));
    story.run_for(ms(20));
    let writer = story.submit(hub, txn().add("berth", 1));
    for _ in 0..9 {
        story.run_for(ms(500));
        story.hush(asker, ms(1000));
    }
    assert!(story.outcome(writer).is_some());
    story.run_for(ms(20));
    story.kill(asker);
    let writer = story.submit(hub, txn().add("berth", 1));
    assert!(story.happens_within(ms(2000), |story| story.outcome(writer).is_some()));
    story.expect("berth", 2);
}

#[test]
fn a_snapshot_that_has_ended_with_its_view_can_be_followed_by_one_of_the_rest() {
    let mut story = Story::new(3);
    let (_, member) = story.hub_and_member();
    (0..10).for_each(|number| _ = story.commit(member, txn().set(&format!("crate {number}"), 1)));
    let page = |story: &mut Story, scan| {
        let scan = story.scan(member, scan, 1);
        story.run_for(ms(1000));
        story.take_page(member, scan).expect("it is answered")
    };
    let first = page(&mut story, Scan::Snapshot).unwrap();
    let (cursor, seen) = (first.cursor.unwrap(), first.objects[0].0);
    let newcomer = story.start_newcomer(0, 0);
    story.command(member, harbor_core::views::Command::Add(vec![newcomer]));
    story.run_until("it has joined", |story| story.view().members.len() == 4 && story.serves_newest(member));
    assert!(page(&mut story, Scan::SnapshotFrom { cursor }).is_err());
    let mut ids = Vec::from_iter((0..10).map(|number| harbor_sim::named(&format!("crate {number}"))));
    ids.sort();
    assert_eq!(seen, ids[0]);
    assert_eq!(page(&mut story, Scan::SnapshotOfRest { first: ids[4] }).unwrap().objects[0].0, ids[4]);
}
