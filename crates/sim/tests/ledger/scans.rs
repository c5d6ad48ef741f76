//! Walking all objects while they change.

use crate::*;
use harbor_core::ledger::{Page, Scan};
use harbor_core::{ObjectId, Value};
use harbor_sim::{ms, named};
use std::collections::BTreeMap;

fn page(story: &mut Story, node: NodeId, scan: Scan) -> Option<Page> {
    let id = story.scan(node, scan, 16);
    loop {
        story.run_for(ms(1));
        if let Some(page) = story.take_page(node, id) {
            return page;
        }
    }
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
