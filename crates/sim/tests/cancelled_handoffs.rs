//! Storms on two hot objects, in which turns keep being dropped while links between hubs stall.
//!
//! The ordinary random runs seldom have a chain of handoffs under way when a turn is dropped. These
//! have little else.

use fastrand::Rng;
use harbor_core::Rare;
use harbor_core::client::MAX_RETRIES;
use harbor_core::planted::Bug;
use harbor_core::{Lane, NodeId};
use harbor_sim::{Setup, Story, Ticket, Txn, ms, txn};
use rayon::prelude::*;
use std::convert::identity;
use std::panic::catch_unwind;
use std::time::Duration;

const STORMS: u64 = 400;
const STEPS: usize = 400;
const STEP: Duration = Duration::from_micros(250);

#[test]
fn no_body_mixes_values_and_no_update_is_lost() {
    for kind in [Txn::revocable, identity] {
        let try_seed =
            |seed| catch_unwind(|| storm(seed, kind, None)).unwrap_or_else(|_| panic!("storm {seed} failed"));
        let fallen: u64 = (0..STORMS).into_par_iter().map(try_seed).sum();
        assert!(fallen > STORMS * 10, "only {fallen} turns fell with the one that handed off to them");
    }
}

#[test]
fn sparing_the_followers_of_a_dropped_turn_is_caught() {
    let wrong = (0..STORMS)
        .find_map(|seed| catch_unwind(|| storm(seed, Txn::revocable, Some(Bug::SpareFollowers))).err());
    let message = wrong.expect("no storm has caught it").downcast::<String>().unwrap();
    assert!(message.contains("an update was lost") || message.contains("an inconsistent state"), "{message}");
}

/// Returns how many turns fell with the one that handed off to them.
fn storm(seed: u64, kind: fn(Txn) -> Txn, planted: Option<Bug>) -> u64 {
    let mut rng = Rng::with_seed(seed);
    let mut story = Story::with(setup(&mut rng).seed(seed).with(|settings| settings.planted = planted));
    let (view, plain) = (story.view().id, story.plain_members());
    let nodes = if rng.u8(..4) == 0 { story.nodes() } else { plain.clone() };
    let (mut tickets, mut held) = (Vec::new(), Vec::new());
    let (variety, trouble) = (rng.u8(6..40), rng.u8(10..60));
    for step in 0..STEPS {
        for _ in 0..rng.u8(..4) {
            let (amount, body) = draw_body(&mut rng, variety);
            tickets.push((amount, story.submit(nodes[rng.usize(..nodes.len())], kind(body))));
        }
        if let Some(link) = make_trouble(&mut story, &mut rng, trouble) {
            held.push((step + rng.usize(4..60), link));
        }
        for (_, (from, to)) in held.extract_if(.., |(until, _)| *until == step) {
            // Meanwhile a chain has formed on what the member has handed off.
            if to == story.hub_of(from) && from != to && plain.contains(&from) {
                story.break_link(from, to, Lane::Data);
            }
            story.release(from, to);
        }
        story.run_for(STEP);
    }
    story.heal();
    expect_one_after_another(&mut story, &tickets);
    assert_eq!(story.view().id, view, "the view has changed");
    story.reached(Rare::HandedOffTurnFallsWithOneBefore)
}

fn setup(rng: &mut Rng) -> Setup {
    let cells = rng.usize(3..=5);
    let mut setup = Setup::new(cells * 6).spread(1, cells);
    setup.network.site_rtt = Duration::from_micros(rng.u64(200..2000));
    setup.network.jitter = [0.1, 1.0, 3.0][rng.usize(..3)];
    setup.settings.cell_size = Some(6);
    setup.settings.timing.turn_deadline = ms(20);
    setup.settings.timing.reroute_after.take_if(|_| rng.bool());
    if rng.u8(..4) == 0 {
        let limits = &mut setup.settings.limits;
        (limits.window, limits.epochs_in_flight, limits.resting_bytes) = (8, 1, 1);
    }
    setup
}

/// And what it adds to both objects. Those that add nothing send the two by different ways.
fn draw_body(rng: &mut Rng, variety: u8) -> (i64, Txn) {
    let (amount, [one, other]) =
        (rng.i64(1..1 << 30), if rng.bool() { ["berth", "twin"] } else { ["twin", "berth"] });
    let work = if rng.u8(..) == 0 { ms(30) } else { Duration::from_micros(rng.u64(..60)) };
    let (amount, body) = match rng.u8(..variety) {
        0 | 1 => return (0, txn().add(one, 0)),
        2 => (0, txn().read(one).read(other)),
        3 => (0, txn().add(one, 0).read(other)),
        4 => (amount, txn().add(one, amount).discover().add(other, amount)),
        5 if rng.u8(..8) == 0 => (0, txn().add(one, 0).add(other, 0).reveal(one)),
        _ => (amount, txn().add(one, amount).add(other, amount)),
    };
    // Now and then a large one.
    let bytes = if rng.u8(..30) == 0 { 5000 } else { 0 };
    (amount, body.find_equal(one, other).work(work).padded_to(bytes))
}

/// Returns the link that it has made to stand still, if any.
fn make_trouble(story: &mut Story, rng: &mut Rng, one_in: u8) -> Option<(NodeId, NodeId)> {
    let (plain, cells) = (story.plain_members(), story.view().cells.clone());
    let [member, other] = [(); 2].map(|()| plain[rng.usize(..plain.len())]);
    let [hub, other_hub] = [(); 2].map(|()| cells[rng.usize(..cells.len())].hub);
    let own_hub = story.hub_of(member);
    let (from, to) = match rng.u8(..one_in) {
        0 => {
            story.break_link(member, own_hub, Lane::Data);
            return None;
        }
        1 if member != other => {
            story.break_link(member, other, Lane::Data);
            return None;
        }
        2..=5 => (hub, other_hub),
        6 | 7 => (member, own_hub),
        8 | 9 => (member, other),
        _ => return None,
    };
    story.hold(from, to, Lane::Data);
    Some((from, to))
}

fn expect_one_after_another(story: &mut Story, tickets: &[(i64, Ticket)]) {
    let mut changes = Vec::new();
    for &(amount, ticket) in tickets {
        let ended = story.expect_commit(ticket);
        assert!(ended.runs.max(u32::from(ended.trace.retries) + 1) <= u32::from(MAX_RETRIES) + 1);
        changes.extend((amount > 0).then(|| (ended.body.saw("berth"), amount)));
    }
    changes.sort();
    let total = changes.into_iter().fold(0, |total, (seen, amount)| {
        assert_eq!(seen, total, "an update was lost, or made on a value that never was");
        total + amount
    });
    story.expect("berth", total);
    story.expect("twin", total);
}
