//! A role holder that is much slower than its peers hands its roles over. One that is merely busy does not.

use harbor_core::NodeId;
use harbor_core::views::Reason;
use harbor_sim::{DiskTrouble, MachineModel, Setup, Story, Txn, ms, txn};
use std::time::Duration;

fn six_racks() -> Setup {
    let setup = Setup::new(36).spread(3, 2).with(|settings| settings.cell_size = Some(6));
    Setup { thorough: false, ..setup }
}

/// Submits 2,000 transactions a second, and calls `meanwhile` every 10 ms. Returns the longest wait, of the nodes
/// outside the rack of `slow`.
fn load(
    story: &mut Story,
    span: Duration,
    slow: NodeId,
    mut meanwhile: impl FnMut(&mut Story, u32),
) -> Duration {
    let mut nodes = story.nodes();
    nodes.retain(|node| node.0 / 6 != slow.0 / 6);
    let mut tickets = Vec::new();
    for step in 0..span.as_millis() as u32 * 2 {
        if step % 20 == 0 {
            meanwhile(story, step / 20);
        }
        let body = txn().add(&format!("berth {}", story.now().0), 1);
        tickets.push(story.submit(nodes[step as usize * 7 % nodes.len()], body));
        story.run_for(Duration::from_micros(500));
    }
    let waits = tickets.into_iter().map(|ticket| {
        let ended = story.expect_commit(ticket);
        ended.ended_at - ended.submitted_at
    });
    waits.max().unwrap_or_default()
}

/// A hub, and then the root, is slowed by a `fault` that is renewed every 10 ms. It must hand over `within` that time.
fn hands_over(setup: Setup, within: Duration, fault: impl Fn(&mut Story, NodeId, u32)) {
    for is_root in [false, true] {
        let mut story = Story::with(setup.clone());
        let view = story.view();
        let slow = if is_root { view.root } else { view.cells[3].hub };
        let usual = load(&mut story, ms(1000), slow, |_, _| {});
        load(&mut story, within, slow, |story, step| fault(story, slow, step));
        assert!(story.roles(slow).is_empty(), "{}", story.describe());
        assert_eq!(story.view().reason, Reason::HolderSlow);
        let wait = load(&mut story, ms(3000), slow, |story, step| fault(story, slow, step));
        assert!(wait < 2 * usual, "{wait:?}, and before the fault {usual:?}");
        assert_eq!(story.view().id.0, view.id.0 + 1);
    }
}

#[test]
fn a_holder_whose_links_are_slow_hands_over() {
    hands_over(six_racks(), ms(1500), |story, slow, _| story.slow(slow, ms(30)));
}

#[test]
fn a_holder_that_seldom_gets_a_core_hands_over() {
    hands_over(six_racks(), ms(1500), |story, slow, step| match step % 12 {
        0 => story.pause(slow),
        11 => story.resume(slow),
        _ => {}
    });
}

#[test]
fn a_holder_whose_processor_is_slow_hands_over() {
    hands_over(six_racks().on(MachineModel::QUIET), ms(2000), |story, slow, _| story.throttle(slow, 10.0));
}

#[test]
fn a_holder_whose_disk_is_slow_hands_over() {
    hands_over(six_racks(), ms(6000), |story, slow, _| {
        story.set_disk_trouble(slow, Some(DiskTrouble::Slow(ms(200))))
    });
}

#[test]
fn stalls_of_a_node_or_its_disk_end_no_view() {
    let mut story = Story::with(six_racks());
    let (view, hub) = (story.view().id, story.view().cells[3].hub);
    load(&mut story, ms(8000), hub, |story, step| {
        match step % 100 {
            0 => story.pause(hub),
            30 => story.resume(hub),
            _ => {}
        }
        story.set_disk_trouble(hub, (200..210).contains(&step).then_some(DiskTrouble::Slow(ms(1500))));
    });
    assert_eq!(story.view().id, view);
}

/// A hub stands still in some steps of 10 ms. Returns how many views that ends in 40 s.
fn views_ended_by_stalls(setup: Setup, stalls: impl Fn(u32) -> bool) -> u64 {
    let mut story = Story::with(setup);
    let view = story.view();
    let hub = view.cells.last().unwrap().hub;
    for step in 0..4000 {
        match stalls(step) {
            true => story.pause(hub),
            false => story.resume(hub),
        }
        story.run_for(ms(10));
    }
    story.resume(hub);
    assert_eq!(story.view().needs(hub), story.view().id == view.id);
    story.view().id.0 - view.id.0
}

#[test]
fn a_hub_that_keeps_standing_still_hands_over_for_good_whatever_the_pattern() {
    for (stall, cycle) in [(33, 100), (15, 30), (37, 190), (20, 45)] {
        for setup in [six_racks(), Setup::new(5)] {
            assert_eq!(views_ended_by_stalls(setup, |step| step % cycle < stall), 1, "{stall} of {cycle}");
        }
    }
}

#[test]
fn a_hub_that_stalls_seldom_or_for_one_spell_keeps_its_roles() {
    assert_eq!(views_ended_by_stalls(six_racks(), |step| step % 200 < 25), 0);
    assert_eq!(views_ended_by_stalls(six_racks(), |step| step % 2000 < 400 && step % 100 < 33), 0);
}

#[test]
fn no_view_ends_while_every_host_stalls_for_a_quarter_of_a_second_now_and_then() {
    let mut story = Story::with(six_racks());
    let (view, nodes, mut rng) = (story.view().id, story.nodes(), fastrand::Rng::with_seed(1));
    let mut ends = [0; 6];
    for step in 1..12_000 {
        for (end, rack) in ends.iter_mut().zip(nodes.chunks(6)) {
            if *end == step {
                rack.iter().for_each(|&node| story.resume(node));
            } else if *end + 20 < step && rng.u32(..150) == 0 {
                *end = step + rng.u32(10..=25);
                rack.iter().for_each(|&node| story.pause(node));
            }
        }
        story.run_for(ms(10));
    }
    nodes.iter().for_each(|&node| story.resume(node));
    assert_eq!(story.view().id, view);
}

/// It is as late as one that seldom gets a core. But it does a whole core's work, and any other would be as late.
#[test]
fn a_root_that_takes_thousands_of_requests_at_a_time_keeps_its_role() {
    let mut story = Story::with(six_racks());
    let (view, mut nodes) = (story.view(), story.nodes());
    nodes.retain(|&node| node != view.root);
    story.run_for(ms(1000));
    for step in 0..60_000 {
        match step % 4000 {
            0 => story.pause(view.root),
            3900 => story.resume(view.root),
            _ => {}
        }
        story.submit(nodes[step % nodes.len()], txn().add(&format!("berth {step}"), 1));
        story.run_for(Duration::from_micros(20));
    }
    assert_eq!(story.view().id, view.id);
}

/// Stores so many values of 1 MB on a node, and returns a body that reads them all.
fn reader_of_megabytes(story: &mut Story, node: NodeId, megabytes: usize) -> impl Fn() -> Txn + use<> {
    let names = Vec::from_iter((0..megabytes).map(|number| format!("chart {number}")));
    for some in names.chunks(5) {
        story.commit(node, some.iter().fold(txn(), |body, name| body.set(name, 1)).padded_to(1_000_000));
    }
    story.run_for(ms(1000));
    move || names.iter().fold(txn(), |body, name| body.read(name))
}

/// The same for one whose own bodies are handed large values, though none of those crosses a link.
#[test]
fn a_hub_that_runs_large_transactions_keeps_its_role() {
    let mut story = Story::with(six_racks());
    let (view, hub) = (story.view().id, story.view().cells[3].hub);
    let large = reader_of_megabytes(&mut story, hub, 25);
    load(&mut story, ms(3000), hub, |story, step| match step % 12 {
        0 => story.pause(hub),
        11 => {
            story.resume(hub);
            story.submit(hub, large());
        }
        _ => {}
    });
    assert_eq!(story.view().id, view);
}

/// Whether one of three hubs keeps its roles while its links are slow, and it runs ten bodies of that size in a second.
fn keeps_its_roles(is_leader: bool, megabytes: usize) -> bool {
    let mut story = Story::with(
        Setup { thorough: false, ..Setup::new(3).spread(3, 1) }.with(|settings| settings.cell_size = Some(1)),
    );
    story.run_for(ms(1000));
    let (view, leader) = (story.view().id, story.leader().unwrap());
    let hub = story.nodes().into_iter().find(|&node| (node == leader) == is_leader).unwrap();
    let large = reader_of_megabytes(&mut story, hub, megabytes);
    story.slow(hub, ms(40));
    for _ in 0..50 {
        story.submit(hub, large());
        story.run_for(ms(100));
    }
    story.view().id == view
}

/// The leader judges itself by how late all answers come. Its own work excuses that too.
#[test]
fn a_leader_that_runs_large_transactions_keeps_its_roles() {
    assert!(keeps_its_roles(true, 25));
}

#[test]
fn large_transactions_excuse_only_what_they_could_explain() {
    assert_eq!([false, true].map(|is_leader| keeps_its_roles(is_leader, 5)), [false; 2]);
}

/// Whether a hub keeps its roles for 8 s, while it writes 4 MB after each so many steps of 10 ms.
fn writer_keeps_its_roles(steps: u32, fault: impl Fn(&mut Story, NodeId, u32)) -> bool {
    let mut story = Story::with(six_racks());
    let hub = story.view().cells[3].hub;
    story.run_for(ms(1000));
    for step in 0..800 {
        fault(&mut story, hub, step);
        if step % steps == 0 {
            let body = (0..5).fold(txn(), |body, number| body.set(&format!("chart {number}"), 1));
            story.submit(hub, body.padded_to(800_000));
        }
        story.run_for(ms(10));
        if story.roles(hub).is_empty() {
            return false;
        }
    }
    true
}

fn seldom_runs(story: &mut Story, node: NodeId, step: u32) {
    match step % 12 {
        1 => story.pause(node),
        0 => story.resume(node),
        _ => {}
    }
}

#[test]
fn a_slow_hub_hands_over_though_it_writes_a_few_megabytes_each_second() {
    let mut story = Story::with(six_racks());
    let hub = story.view().cells[3].hub;
    story.run_for(ms(1000));
    story.slow(hub, ms(40));
    for _ in 0..8 {
        let body = (0..5).fold(txn(), |body, number| body.set(&format!("chart {number}"), 1));
        story.submit(hub, body.padded_to(800_000));
        story.run_for(ms(1000));
    }
    assert!(story.roles(hub).is_empty(), "it keeps its roles");
}

#[test]
fn a_hub_with_slow_links_hands_over_though_it_writes_large_values_without_a_pause() {
    assert!(!writer_keeps_its_roles(24, |story, hub, _| story.slow(hub, ms(40))));
}

#[test]
fn a_hub_with_slow_links_hands_over_though_its_large_writes_also_make_it_late_by_turns() {
    assert!(!writer_keeps_its_roles(24, |story, hub, step| {
        story.slow(hub, ms(40));
        match step % 24 {
            1 => story.pause(hub),
            9 => story.resume(hub),
            _ => {}
        }
    }));
}

#[test]
fn a_hub_that_seldom_runs_is_judged_between_its_large_writes() {
    assert!(!writer_keeps_its_roles(96, seldom_runs));
}

/// Long polls look just like this.
#[test]
fn a_hub_that_is_late_only_while_it_writes_large_values_keeps_its_roles() {
    assert!(writer_keeps_its_roles(24, seldom_runs));
    assert!(writer_keeps_its_roles(96, |story, hub, step| if step % 96 <= 36 {
        seldom_runs(story, hub, step)
    }));
}

#[test]
fn a_hub_with_a_slow_disk_hands_over_though_it_writes_large_values_without_a_pause() {
    let slow_disk = |story: &mut Story, hub, step: u32| {
        story.set_disk_trouble(hub, Some(DiskTrouble::Slow(ms(400))));
        if step.is_multiple_of(10) {
            story.submit(hub, txn().add("berth", 1));
        }
    };
    assert!(!writer_keeps_its_roles(800, slow_disk), "after a single large write, it hands over");
    assert!(!writer_keeps_its_roles(24, slow_disk), "it keeps its roles");
}

/// It sees late that its disk has finished.
#[test]
fn a_hub_whose_large_writes_make_its_polls_long_is_not_blamed_for_its_disk() {
    assert!(writer_keeps_its_roles(24, |story, hub, step| {
        if step.is_multiple_of(24) {
            story.resume(hub);
        } else if step % 24 == 1 {
            story.submit(hub, txn().add("berth", 1));
            story.run_until("it writes", |story| story.oldest_write(hub).is_some());
            story.pause(hub);
        }
    }));
}

#[test]
fn a_hub_whose_large_writes_make_all_disks_slow_keeps_its_roles() {
    assert!(writer_keeps_its_roles(24, |story, _, step| {
        for node in story.nodes() {
            let millis = 300 + u64::from(step + 7 * u32::from(node.0)) % 30 * 10;
            story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(millis))));
        }
    }));
}

#[test]
fn a_hub_with_a_slow_processor_hands_over_though_it_writes_large_values_without_a_pause() {
    let mut story = Story::with(six_racks().on(MachineModel::QUIET));
    let hub = story.view().cells[3].hub;
    story.run_for(ms(1000));
    story.throttle(hub, 4.0);
    load(&mut story, ms(6000), hub, |story, step| {
        if step % 24 == 0 {
            let body = (0..5).fold(txn(), |body, number| body.set(&format!("chart {number}"), 1));
            story.submit(hub, body.padded_to(800_000));
        }
    });
    harbor_known_bugs::expect_failure(171, "it keeps its roles", || {
        assert!(story.roles(hub).is_empty(), "it keeps its roles");
    });
}

#[test]
fn a_role_that_makes_each_holder_slow_changes_hands_ever_more_seldom() {
    let mut story = Story::with(six_racks());
    let (view, mut root) = (story.view().id, story.view().root);
    for _ in 0..600 {
        story.slow(root, Duration::ZERO);
        root = story.view().root;
        story.slow(root, ms(30));
        story.run_for(ms(100));
    }
    assert!((2..=5).contains(&(story.view().id.0 - view.0)), "{:?}", story.view().id);
}

/// `is_slow` is given each node, and one of the hubs. It says whose flushes for their members take 400 ms.
/// Returns whether the view lasts.
fn view_outlasts_slow_flushes(is_slow: impl Fn(NodeId, NodeId) -> bool) -> bool {
    let setup = Setup { stores: true, ..Setup::new(18).spread(3, 1) };
    let mut story = Story::with(setup.with(|settings| settings.cell_size = Some(6)));
    let view = story.view();
    for node in story.nodes().into_iter().filter(|&node| is_slow(node, view.cells[2].hub)) {
        story.set_disk_trouble(node, Some(DiskTrouble::SlowPacks(ms(400))));
    }
    for node in story.nodes().into_iter().cycle().take(100) {
        story.submit(node, txn().add("berth", 1));
        story.run_for(ms(100));
    }
    story.view().id == view.id
}

#[test]
fn a_hub_whose_flushes_alone_are_slow_hands_over() {
    harbor_known_bugs::expect_failure(171, "it keeps its roles", || {
        assert!(!view_outlasts_slow_flushes(|node, hub| node == hub), "it keeps its roles")
    });
}

#[test]
fn no_hub_hands_over_if_the_flushes_of_all_are_slow() {
    assert!(view_outlasts_slow_flushes(|_, _| true));
}
