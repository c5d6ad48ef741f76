//! How many of a hub's places the guests that read busy keys can take.

use harbor_core::NodeId;
use harbor_core::line::Rights;
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, ms, txn};

/// Those of a small cluster's hub.
const PLACES: usize = 19_200;

/// A burst keeps the share that it got while many places were free.
#[test]
fn bursts_that_come_in_turn_and_read_a_few_busy_keys_leave_places_for_others() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let guests = [(); 64].map(|()| {
        let guest = story.start_guest(0, 0, Rights::ReadWrite);
        story.run_until("the guest serves", |story| story.serves_newest(guest));
        guest
    });
    let charts = ["north", "east", "south"];
    story.submit(NodeId(0), charts.iter().fold(txn(), |body, chart| body.add(chart, 1)).work(ms(4800)));
    story.run_for(ms(200));
    let (mut bursts, mut free) = (Vec::new(), PLACES);
    for (chart, guest) in charts.into_iter().flat_map(|chart| guests.map(|guest| (chart, guest))) {
        let share = free.div_ceil(17);
        free -= share;
        for _ in 0..share + 5 {
            bursts.push(story.submit(guest, txn().read(chart).add(&format!("slot {}", bursts.len()), 1)));
        }
        story.run_for(ms(5 + share as u64 / 10));
    }
    story.run_for(ms(400));
    let write = story.submit(NodeId(1), txn().set("mine", 1));
    let ended = story.expect_commit(write);
    let wait = ended.ended_at - ended.submitted_at;
    bursts.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    expect_failure(1985, "waits for", || assert!(wait < ms(500), "it waits for {wait:?}"));
}
