//! A member is slow if it stands out from the quick members of its cell.

use crate::cast::{cell, port};
use harbor_core::Rare;
use harbor_sim::{Story, ms, txn};

/// All nodes write one object. The links of one cell's members are delayed by `usual_ms`, but one's by `own_ms`.
/// Returns how many requests rested once the hub had timed them all.
fn rests(usual_ms: u64, own_ms: u64) -> u64 {
    let mut story = Story::with(port());
    let (hub, [straggler]) = cell(&story, 3);
    for member in story.view().cells[3].members.iter().filter(|&&member| member != hub) {
        story.slow(*member, ms(if *member == straggler { own_ms } else { usual_ms }));
    }
    let mut tickets = Vec::new();
    let [before, after] = [(); 2].map(|_| {
        for node in story.nodes().into_iter().cycle().take(1500) {
            tickets.push(story.submit(node, txn().add("berth", 1)));
            story.run_for(ms(2));
        }
        story.reached(Rare::SlowMemberRequestRests)
    });
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect("berth", 3000);
    after - before
}

#[test]
fn a_member_that_is_late_among_late_neighbours_does_not_rest() {
    assert_eq!(rests(6, 25), 0);
}

#[test]
fn a_member_that_is_late_among_quick_neighbours_rests() {
    assert!(rests(0, 25) > 0);
}

#[test]
fn members_that_are_all_on_slow_links_do_not_excuse_each_other() {
    assert!(rests(25, 25) >= 9 * 4);
}

#[test]
fn late_neighbours_do_not_excuse_a_member_that_needs_longer_deadlines() {
    assert!(rests(12, 60) > 0);
}
