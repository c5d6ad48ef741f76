//! Promises about guests, locks, sick links and backlogs that are not kept yet. Each test is expected to fail.

use harbor_core::line::{Frame, Rights};
use harbor_core::{Batch, Lane, NodeId, Rare, Settings};
use harbor_known_bugs::expect_failure;
use harbor_sim::experiment::{setup_for, simulate};
use harbor_sim::{MachineModel, Outcome, Setup, Story, Ticket, ms, txn};
use harbor_workload::Workload;
use std::time::Duration;

fn story(change: impl FnOnce(&mut Settings)) -> Story {
    Story::with(Setup::new(3).with(change))
}

fn new_guest(story: &mut Story, rights: Rights) -> NodeId {
    let guest = story.start_guest(0, 0, rights);
    story.run_until("the guest serves", |story| story.serves_newest(guest));
    guest
}

fn time_to_commit(story: &mut Story, ticket: Ticket) -> Duration {
    let ended = story.expect_commit(ticket);
    ended.ended_at - ended.submitted_at
}

/// Each of the three members always has a booking of the berth under way.
fn keep_berth_busy(story: &mut Story, span: Duration) {
    let book = |story: &mut Story, node| story.submit(node, txn().add("berth", 1).work(ms(5)));
    let (end, mut open) = (story.now() + span, [0, 1, 2].map(|id| (NodeId(id), book(story, NodeId(id)))));
    while story.now() < end {
        story.run_for(ms(1));
        for (node, ticket) in &mut open {
            if story.outcome(*ticket).is_some() {
                *ticket = book(story, *node);
            }
        }
    }
}

/// It should have its turn once in 3 s.
fn expect_a_distant_guest_to_get_the_berth(story: &mut Story) {
    let distant = story.start_guest(0, 0, Rights::ReadWrite);
    story.slow(distant, ms(75));
    for _ in 0..3 {
        let booking = story.submit(distant, txn().add("berth", 1));
        keep_berth_busy(story, ms(10_000));
        assert!(story.outcome(booking).is_some(), "the distant guest starves");
    }
}

/// Puts a report of the longest round trip that can be written before its next request.
fn claim_to_be_slow() -> impl FnMut(&mut Frame) + Send {
    let says = |batch: &Batch, words| format!("{batch:?}").contains(words);
    let mut messages = (0..=u16::MAX).map(|tags| [&tags.to_be_bytes()[..], &[0xff; 4]].concat());
    let is_claim = |bytes: &Vec<u8>| says(&bytes[..].into(), "Slow { round_trip_us: 4294967295");
    let mut claim = messages.find(is_claim).unwrap();
    move |frame| {
        if let Some(batch) = frame.packet_mut().and_then(|packet| packet.batch_mut())
            && says(batch, "Request")
        {
            *batch = Batch::from(&[std::mem::take(&mut claim), batch.to_vec()].concat()[..]);
        }
    }
}

#[test]
fn a_guest_that_has_gone_holds_nobody_up_whatever_it_said_of_its_link() {
    let mut story = story(|settings| settings.cell_size = Some(1));
    let viewer = new_guest(&mut story, Rights::Read);
    keep_berth_busy(&mut story, ms(500));
    story.make_hostile(viewer, claim_to_be_slow());
    story.submit(viewer, txn().read("berth"));
    keep_berth_busy(&mut story, ms(50));
    story.kill(viewer);
    expect_failure(853, "starves", || expect_a_distant_guest_to_get_the_berth(&mut story));
}

#[test]
fn a_guest_that_was_frozen_holds_nobody_up_afterwards() {
    let mut story = story(|settings| settings.cell_size = Some(1));
    let worker = new_guest(&mut story, Rights::ReadWrite);
    let hub = story.guest(worker).unwrap().hub().unwrap();
    story.submit(worker, txn().take("jobs"));
    story.run_for(ms(500));
    story.pause(worker);
    // The worker is woken, and probed while it queues behind another, who leaves it nothing.
    story.submit(hub, txn().add("jobs", 1).work(ms(50)));
    story.submit(hub, txn().add("jobs", -1).work(ms(700)));
    story.run_for(ms(30_000));
    keep_berth_busy(&mut story, ms(500));
    story.resume(worker);
    keep_berth_busy(&mut story, ms(300));
    story.submit(worker, txn().add("berth", 1));
    keep_berth_busy(&mut story, ms(1000));
    expect_failure(866, "starves", || expect_a_distant_guest_to_get_the_berth(&mut story));
}

#[test]
fn a_guest_that_is_frozen_again_and_again_holds_others_up_for_200_ms_each_time() {
    let mut story = story(|_| {});
    let guest = new_guest(&mut story, Rights::ReadWrite);
    let waits = [(); 6].map(|()| {
        (0..50).for_each(|_| _ = story.commit(guest, txn().add("berth", 1)));
        story.submit(guest, txn().add("berth", 1).work(ms(20)));
        story.run_for(ms(10));
        story.pause(guest);
        let booking = story.submit(NodeId(0), txn().add("berth", 1));
        let wait = time_to_commit(&mut story, booking);
        story.resume(guest);
        story.run_for(ms(1000));
        wait
    });
    expect_failure(867, "held up", || assert!(waits.iter().all(|&wait| wait < ms(400)), "held up {waits:?}"));
}

#[test]
fn idle_workers_that_are_frozen_together_hold_a_queue_up_only_once() {
    let mut story = story(|_| {});
    let frozen = [(); 20].map(|()| new_guest(&mut story, Rights::ReadWrite));
    frozen.iter().for_each(|&worker| _ = story.submit(worker, txn().take("jobs")));
    story.run_for(ms(500));
    let taking = story.submit(NodeId(0), txn().take("jobs"));
    frozen.iter().for_each(|&worker| story.pause(worker));
    story.run_for(ms(10_000));
    let pushed_at = story.commit(NodeId(1), txn().add("jobs", 1)).ended_at;
    let wait = story.expect_commit(taking).ended_at - pushed_at;
    expect_failure(868, "held up", || assert!(wait < ms(1000), "held up for {wait:?}"));
}

/// In place of 128 MB.
const GUEST_BYTES: usize = 128 << 10;
const CARGO_BYTES: usize = 800;
const CARGOES: usize = GUEST_BYTES / CARGO_BYTES;

fn guest_at_the_ceiling() -> (Story, NodeId) {
    let mut story =
        story(|settings| (settings.memory_limit, settings.limits.guest_bytes) = (Some(10_000), GUEST_BYTES));
    let load = (0..CARGOES).fold(txn(), |load, cargo| load.set(&format!("cargo {cargo}"), 1));
    story.commit(NodeId(0), load.padded_to(CARGO_BYTES));
    story.run_for(ms(1000));
    let guest = new_guest(&mut story, Rights::ReadWrite);
    (story, guest)
}

#[test]
fn small_objects_take_a_guest_no_further_past_the_ceiling_than_large_ones() {
    let (mut story, guest) = guest_at_the_ceiling();
    let home = story.home_of("cargo 0");
    let stored = |story: &Story| story.node(home).unwrap().status().log.object_bytes as usize;
    let before = stored(&story);
    for cargo in 0..CARGOES {
        let boxes = (0..CARGO_BYTES / size_of::<i64>()).map(|number| format!("box {cargo}.{number}"));
        story.submit(
            guest,
            boxes.fold(txn().set(&format!("cargo {cargo}"), 0), |body, name| body.set(&name, 1)),
        );
        story.run_for(ms(500));
    }
    let added = stored(&story).saturating_sub(before);
    expect_failure(855, "past the ceiling", || {
        assert!(added <= GUEST_BYTES, "{added} bytes past the ceiling")
    });
}

#[test]
fn a_guest_may_move_data_in_a_full_cluster_for_as_long_as_it_likes() {
    let (mut story, guest) = guest_at_the_ceiling();
    expect_failure(869, "a move ended as", || {
        for from in CARGOES - 1..3 * CARGOES {
            let body = txn().set(&format!("cargo {from}"), 0).set(&format!("cargo {}", from + 1), 1);
            let ticket = story.submit(guest, body.padded_to(CARGO_BYTES));
            story.happens_within(ms(1000), |story| story.outcome(ticket).is_some());
            let outcome = story.outcome(ticket);
            assert!(outcome == Some(Outcome::Committed), "a move ended as {outcome:?}, from {from}");
        }
    });
}

#[test]
fn a_guest_with_too_many_waiters_comes_to_rest() {
    let mut story = story(|settings| settings.limits.guest_bytes = 32 << 10);
    let guest = new_guest(&mut story, Rights::ReadWrite);
    let wide = (0..100).fold(txn(), |body, slot| body.read(&format!("slot {slot}"))).take("jobs");
    (0..10).for_each(|_| _ = story.submit(guest, wide.clone()));
    let [settled, later] = [(); 2].map(|()| {
        story.run_for(ms(1000));
        story.reached(Rare::GuestExpelled)
    });
    expect_failure(870, "still being expelled", || assert_eq!(settled, later, "it is still being expelled"));
}

#[test]
fn locked_reads_stay_locked_while_the_body_discovers_another_key() {
    let mut story = story(|_| {});
    let billing =
        story.submit(NodeId(1), txn().read("rate").work(ms(50)).discover().read("ship").work(ms(50)));
    story.run_for(ms(20));
    story.commit(NodeId(2), txn().add("rate", 1));
    let billing = story.expect_commit(billing);
    let seen = (billing.runs, billing.body.saw("rate"));
    expect_failure(901, "overtaken", || assert_eq!(seen, (1, 0), "it was overtaken"));
}

#[test]
fn a_majority_serves_beside_several_nodes_whose_data_connections_keep_being_reset() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(15) });
    let (nodes, mut sick, mut tickets) = (story.nodes(), Vec::new(), Vec::new());
    for step in 0..12_000 {
        // The worst case: the sick minority are those that get the role one after another.
        let hub = story.view().cells[0].hub;
        if sick.len() < 7 && !sick.contains(&hub) {
            sick.push(hub);
        }
        for &node in &sick {
            nodes
                .iter()
                .filter(|&&peer| peer != node)
                .for_each(|&peer| story.break_link(node, peer, Lane::Data));
        }
        if step == 0 {
            tickets.extend(nodes.iter().map(|&node| (node, story.submit(node, txn().add("berth", 1)))));
        }
        story.run_for(ms(1));
    }
    tickets
        .retain(|(node, ticket)| !sick.contains(node) && story.outcome(*ticket) != Some(Outcome::Committed));
    expect_failure(670, "sound nodes refused", || assert_eq!(tickets, [], "sound nodes refused"));
}

/// `experiments/peak/backlog.toml` in small, on machines that lose a third of their time. Returns the last second's p99.
fn p99_ms_after_a_rush_of(burst: u32) -> f64 {
    let keys = "writes = [2, 8], \
        pick = [{ share = 0.4, range = [0, 500], zipf = 0.6 }, { share = 0.6, range = [500, 50000] }]";
    let file = format!(
        r#"
        name = "backlog"
        nodes = 18
        objects = 50000
        value_bytes = [64, 192]
        warmup_s = 0.5
        duration_s = 6
        network = {{ sites = 3, racks_per_site = 2, rtt_ms = {{ rack = 0.2, site = 0.5, wide = 4 }}, jitter = 0.1 }}
        stream = [{{ name = "plan", rate = 1000, {keys} }}, {{ name = "rush", burst = {burst}, start_s = 2, {keys} }}]
        "#
    );
    let workload = Workload::parse(&file).unwrap();
    let setup = setup_for(&workload, 1).on(MachineModel { stolen: 0.3, ..MachineModel::NOISY });
    let report = simulate(&workload, setup, &mut |_| {});
    assert_eq!(report.violation, None);
    report.streams["plan"].seconds.last().unwrap().p99_ms.unwrap_or(f64::INFINITY)
}

#[test]
fn the_hottest_objects_work_off_a_backlog_though_hosts_steal_time() {
    let (calm, rushed) = rayon::join(|| p99_ms_after_a_rush_of(1), || p99_ms_after_a_rush_of(500));
    expect_failure(530, "backlog stays", || {
        assert!(rushed < 1.5 * calm, "the backlog stays: {rushed} ms, and {calm} ms with no rush");
    });
}
