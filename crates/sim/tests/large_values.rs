//! Legal transactions of any size and number wait for room. None is refused, and no link or view ends.

use harbor_core::NodeId;
use harbor_sim::{Setup, Story, Txn, ms, txn};

const WINDOW: usize = 64 << 10;

/// Three cells of three, with windows that a few values fill.
fn narrow() -> Setup {
    Setup::new(9).spread(3, 1).with(|settings| {
        settings.cell_size = Some(3);
        settings.limits.window_bytes = WINDOW;
    })
}

fn add_to_all(prefix: &str, objects: usize) -> Txn {
    (0..objects).fold(txn(), |txn, number| txn.add(&format!("{prefix}/{number}"), 1))
}

/// Submits all at once. Returns the most retries that any took.
#[track_caller]
fn commit_all(story: &mut Story, txns: impl IntoIterator<Item = (NodeId, Txn)>) -> u8 {
    let (view, fencings) = (story.view().id, story.counters().fencings);
    let tickets: Vec<_> = txns.into_iter().map(|(node, txn)| story.submit(node, txn)).collect();
    let retries = tickets.into_iter().map(|ticket| story.expect_commit(ticket).trace.retries).max();
    assert_eq!((story.view().id, story.counters().fencings), (view, fencings));
    retries.unwrap_or(0)
}

#[test]
fn writes_beyond_a_members_budget_wait_and_lose_no_run() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    let writes = (0..100).map(|ship| (member, add_to_all(&format!("ship{ship}"), 3).padded_to(WINDOW / 4)));
    assert_eq!(commit_all(&mut story, writes), 0);
    assert!(story.reached("member: a record waits for the budget") > 90);
}

#[test]
fn waiting_for_the_budget_costs_one_retry_at_most_and_holds_nobody_up() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    let tickets: Vec<_> =
        (0..100).map(|_| story.submit(member, txn().add("chart", 1).padded_to(WINDOW / 2))).collect();
    story.run_for(ms(20));
    story.commit(member, txn().add("light", 1));
    assert_eq!(story.outcome(tickets[99]), None);
    assert_eq!(tickets.into_iter().map(|ticket| story.expect_commit(ticket).trace.retries).max(), Some(1));
    story.expect("chart", 100);
}
