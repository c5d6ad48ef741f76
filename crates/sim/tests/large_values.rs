//! Legal transactions of any size and number wait for room. None is refused, and no link or view ends.

use harbor_core::MessageKind;
use harbor_core::NodeId;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::planted::Bug;
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, Ticket, Txn, ms, reader, txn};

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
fn writes_beyond_a_members_budget_wait_and_only_a_few_stay_in_memory() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    let writes = |ships: std::ops::Range<usize>| {
        ships.map(move |ship| (member, add_to_all(&format!("ship{ship}"), 4).padded_to(WINDOW / 4)))
    };
    assert_eq!(commit_all(&mut story, writes(0..5)), 0);
    assert_eq!(story.reached(Rare::RecordWaitsForBudget), 4);
    assert_eq!(commit_all(&mut story, writes(5..105)), 1);
    assert_eq!(story.reached(Rare::RunDroppedToSaveMemory), 95);
}

#[test]
fn waiting_for_the_budget_costs_one_retry_at_most_and_holds_nobody_up() {
    for (writer, retries) in [(large_write("chart").revocable(), 1), (large_write("chart"), 0)] {
        let mut story = Story::with(narrow());
        let (_, member) = story.hub_and_member();
        let tickets: Vec<_> = (0..100).map(|_| story.submit(member, writer.clone())).collect();
        story.run_for(ms(20));
        story.commit(member, txn().add("light", 1));
        assert_eq!(story.outcome(tickets[99]), None);
        assert_eq!(
            tickets.into_iter().map(|ticket| story.expect_commit(ticket).trace.retries).max(),
            Some(retries)
        );
        story.expect("chart", 100);
    }
}

fn large_write(name: &str) -> Txn {
    txn().add(name, 1).padded_to(WINDOW / 2)
}

#[test]
fn large_writers_of_one_declared_object_do_not_cost_each_other_a_run() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    let writers = (0..10).map(|_| (member, txn().add("chart", 1).padded_to(WINDOW / 2)));
    assert_eq!(commit_all(&mut story, writers), 0, "a body was run again");
}

#[test]
fn large_writers_on_all_nodes_at_once_do_not_cost_each_other_a_run() {
    let mut story = Story::with(narrow());
    let nodes = story.nodes();
    let writers = (0..270).map(|n| (nodes[n % 9], large_write(["chart", "log"][n % 2])));
    assert_eq!(commit_all(&mut story, writers), 0, "a body was run again");
    assert!(story.reached(Rare::RecordWaitsForBudget) > 0);
    story.expect("chart", 135);
}

/// The revocable ones give the chart back, get their shares, and queue for it again.
#[test]
fn a_writer_that_waits_with_its_objects_does_not_wait_for_shares_that_are_queued_behind_it() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    let (began, mut tickets) = (story.now(), Vec::new());
    for _ in 0..20 {
        tickets.push(story.submit(member, large_write("chart").work(ms(30))));
        tickets.extend([(); 2].map(|()| story.submit(member, large_write("chart").revocable())));
        story.run_for(ms(1));
    }
    let runs = Vec::from_iter(tickets.into_iter().map(|ticket| story.expect_commit(ticket).runs));
    assert!(runs.iter().step_by(3).all(|&runs| runs == 1), "{runs:?}");
    assert!(story.now() - began < ms(3000), "they took {:?}", story.now() - began);
    story.expect("chart", 60);
}

/// The disks are slow, the budget is spent, and a writer of the chart waits for it.
fn holding_the_chart(writer: Txn) -> (Story, Ticket) {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(400)))));
    story.submit(member, txn().add("log", 1).padded_to(WINDOW));
    story.run_for(ms(20));
    let ticket = story.submit(member, writer);
    story.run_until("it waits", |story| story.reached(Rare::RecordWaitsForBudget) > 0);
    (story, ticket)
}

#[test]
fn a_writer_that_waits_with_its_objects_still_meets_its_deadline() {
    let (mut story, ticket) = holding_the_chart(large_write("chart").deadline_in(ms(50)));
    assert_eq!(story.wait_for(ticket).outcome, Outcome::Failed(Failure::DeadlineMissed));
    story.expect("chart", 0);
}

#[test]
fn a_writer_that_waits_with_its_objects_freezes_nobody_if_its_node_pauses() {
    let (mut story, ticket) = holding_the_chart(large_write("chart"));
    let (hub, member) = story.hub_and_member();
    story.pause(member);
    story.commit(hub, txn().add("chart", 10));
    story.resume(member);
    assert_eq!(story.expect_commit(ticket).body.saw("chart"), 10);
    story.expect("chart", 11);
}

#[test]
fn those_who_wait_with_their_objects_and_those_who_wait_without_starve_neither() {
    for is_declared in [false, true] {
        let mut story = Story::with(narrow());
        let (_, member) = story.hub_and_member();
        let write = |name: &str, is_declared| match is_declared {
            true => large_write(name),
            false => large_write(name).revocable(),
        };
        let crowd = (0..200).map(|n| write(&format!("chart {}", n % 5), !is_declared));
        let crowd = Vec::from_iter(crowd.map(|txn| story.submit(member, txn)));
        story.expect_commit(crowd[20]);
        let ended = |story: &Story| crowd.iter().filter(|&&ticket| story.outcome(ticket).is_some()).count();
        let before = ended(&story);
        story.commit(member, write("log", is_declared));
        assert!(ended(&story) - before < 20, "{} went first", ended(&story) - before);
    }
}

/// The world checks the size of every frame, queue and epoch.
#[test]
fn large_writes_to_cached_objects_wait_for_room_in_an_epoch() {
    let mut story = Story::with(narrow().with(|settings| settings.limits.epochs_in_flight = 1));
    let writers = story.nodes().into_iter().flat_map(|node| (0..5).map(move |client| (node, client)));
    let small: Vec<_> =
        writers.map(|(node, client)| (node, add_to_all(&format!("{node}/{client}"), 15))).collect();
    for _ in 0..3 {
        commit_all(&mut story, small.clone());
    }
    let large = small.iter().map(|(node, txn)| (*node, txn.clone().padded_to(WINDOW / 16)));
    assert_eq!(commit_all(&mut story, large), 0);
    assert!(story.reached(Rare::RecordOnCachedObjectsWaitsForRoomInEpoch) > 0);
    story.expect("8/4/14", 4);
}

#[test]
fn a_cached_object_goes_to_another_member_only_after_the_record_that_waits() {
    let mut story = Story::with(narrow());
    let (hub, member) = story.hub_and_member();
    for _ in 0..3 {
        story.commit(member, txn().add("chart", 1).add("log", 1));
    }
    // The first large record is not durable, so the second must wait.
    story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(50)))));
    story.submit(member, txn().add("log", 1).padded_to(WINDOW / 2));
    story.run_for(ms(10));
    let waits = story.reached(Rare::RecordOnCachedObjectsWaitsForRoomInEpoch);
    let write = story.submit(member, txn().add("chart", 1).padded_to(WINDOW / 2));
    story.run_until("the record waits", |story| {
        story.reached(Rare::RecordOnCachedObjectsWaitsForRoomInEpoch) > waits
    });
    assert_eq!(story.read_on(hub, "chart"), 4);
    story.expect_commit(write);
}

#[test]
fn nobody_gives_up_behind_an_epoch_that_takes_longer_than_they_would_wait() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    story.nodes().into_iter().for_each(|node| story.slow(node, ms(40)));
    let large = story.submit(member, add_to_all("chart", 128).padded_to(WINDOW));
    let mut longest = ms(0);
    while story.outcome(large).is_none() {
        let (began, nodes) = (story.now(), story.nodes());
        commit_all(&mut story, nodes.into_iter().filter(|&node| node != member).map(|node| (node, txn())));
        longest = longest.max(story.now() - began);
    }
    story.expect_commit(large);
    assert!(longest > ms(10_000), "the epoch took only {longest:?}");
}

/// A window crosses in 60 ms, so these take many times as long as a turn, a ping or a probe may.
#[test]
fn a_long_transfer_costs_no_retry_no_session_and_no_view() {
    let mut story = Story::with(narrow());
    let (_, member) = story.hub_and_member();
    story.nodes().into_iter().for_each(|node| story.slow(node, ms(15)));
    let all = add_to_all("chart", 64).padded_to(WINDOW);
    assert_eq!(commit_all(&mut story, [(member, add_to_all("chart", 64).padded_to(WINDOW / 4))]), 0);
    assert_eq!(commit_all(&mut story, [(member, all)]), 0);
}

#[test]
fn a_recovery_carries_an_epoch_that_takes_long_to_cross_the_links() {
    let mut story = Story::with(narrow());
    let (hub, member) = story.hub_and_member();
    let hubs: Vec<_> = story.view().cells.iter().map(|cell| cell.hub).collect();
    // The epoch reaches every disk, and no hub learns that.
    for (&from, &to) in hubs.iter().zip(hubs.iter().cycle().skip(1)) {
        story.hold_from(from, to, MessageKind::Counts);
        story.hold_from(to, from, MessageKind::Counts);
    }
    let write = story.submit(member, add_to_all("chart", 64).padded_to(WINDOW));
    story.run_for(ms(300));
    assert_eq!(story.outcome(write), None);
    let view = story.view().id;
    story.kill(hub);
    story.heal();
    story.nodes().into_iter().for_each(|node| story.slow(node, ms(15)));
    story.expect_commit(write);
    assert_eq!(story.view().id.0, view.0 + 1);
    story.expect("chart/63", 1);
}

/// A window takes 100 ms on this link, and all the large work that waits takes 340.
#[test]
fn small_work_passes_large_work_of_any_kind_and_the_link_stays_full() {
    const VALUE: usize = 56_000;
    let kinds: [fn(&str) -> Txn; 3] = [
        |name| reader().read(name),
        |name| txn().read(name).add(&format!("{name}/seen"), 1),
        |name| txn().add(name, 1),
    ];
    for (kind, large) in kinds.into_iter().enumerate() {
        let mut story = Story::with(Setup::new(5).with(|settings| {
            (settings.limits.window_bytes, settings.cache) = (1 << 20, kind == 2);
        }));
        let (hub, member) = story.hub_and_member();
        let names = Vec::from_iter((0..60).map(|number| format!("chart {number}")));
        commit_all(&mut story, names.iter().map(|name| (hub, txn().add(name, 1).padded_to(VALUE))));
        story.narrow_link(hub, member, 10_000_000);
        let large = |name: &String| large(name).padded_to(if kind == 2 { VALUE } else { 0 });
        let mut open = Vec::from_iter(names.iter().map(|name| story.submit(member, large(name))));
        let (began, mut done, mut waits) = (story.now(), 0, Vec::new());
        while story.now() - began < ms(3000) {
            // Every other one is too heavy to need no room.
            let small = txn().add(&format!("bell {}", waits.len() % 2), 1).padded_to(waits.len() % 2 * 1000);
            let (small, since) = (story.submit(member, small), story.now());
            while story.outcome(small).is_none() {
                story.run_for(ms(1));
                for (ticket, name) in open.iter_mut().zip(&names) {
                    if story.outcome(*ticket).is_some() {
                        story.expect_commit(*ticket);
                        (*ticket, done) = (story.submit(member, large(name)), done + 1);
                    }
                }
            }
            waits.push(story.now() - since);
        }
        let longest = waits[waits.len() / 2..].iter().max().unwrap();
        assert!(*longest < ms(80), "beside kind {kind}, small work waits {longest:?}");
        // A written value crosses the link twice, for it comes back to be cached.
        assert!(done * VALUE > if kind == 2 { 13_000_000 } else { 27_000_000 }, "only {done} of kind {kind}");
    }
}

/// They are granted while their objects are still small, and each body keeps a copy for as long as it runs.
#[test]
fn readers_behind_a_writer_of_large_values_keep_to_their_members_window() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.window_bytes = 1 << 20));
    let (writer, member) = story.hub_and_member();
    let write = story.submit(writer, add_to_all("manifest", 4).padded_to(1 << 17).work(ms(20)));
    story.run_for(ms(5));
    let body = (0..4).fold(txn(), |txn, number| txn.read(&format!("manifest/{number}")));
    let readers = Vec::from_iter((0..40).map(|_| story.submit(member, body.clone().work(ms(100)))));
    story.expect_commit(write);
    story.run_for(ms(50));
    // Two readers fill the window.
    let sent = story.counters().object_hops;
    assert!(sent <= 2 * 4, "{sent} large values have been sent");
    for reader in readers {
        assert_eq!(story.expect_commit(reader).body.saw("manifest/3"), 1);
    }
}

/// Each reads a window, and then gives its turn back for an object that a slow body holds in another cell.
#[test]
fn only_a_few_runs_keep_large_values_while_they_wait_for_another_object() {
    discover_after_large_values(narrow());
}

#[test]
#[should_panic(expected = "a member holds too much")]
fn the_world_notices_if_every_run_keeps_its_values() {
    discover_after_large_values(narrow().with(|settings| settings.planted = Some(Bug::KeepEveryRun)));
}

/// A run that has given its objects up, for want of a thread, has no use for their values.
#[test]
fn runs_that_find_no_thread_do_not_keep_large_values() {
    let mut story = Story::with(Setup { threads: 1, ..narrow() });
    let (hub, member) = story.hub_and_member();
    story.commit(hub, add_to_all("chart", 4).padded_to(WINDOW / 4));
    let slow = story.submit(member, txn().add("tide", 1).work(ms(4000)));
    story.run_for(ms(50));
    let body = add_to_all("chart", 4).padded_to(WINDOW / 4);
    let others = Vec::from_iter((0..40).map(|_| story.submit(member, body.clone())));
    others.into_iter().chain([slow]).for_each(|ticket| _ = story.expect_commit(ticket));
    assert!(story.reached(Rare::BodyWithNoThreadGivesUpObjects) > 30);
}

/// Such a body gives its objects back as it begins. The simulator weighs the node.
#[test]
fn optimistic_runs_do_not_keep_large_values_without_bound() {
    let mut story =
        Story::with(narrow().with(|settings| settings.scheduler = harbor_core::settings::Scheduler::Naive));
    let (hub, member) = story.hub_and_member();
    story.commit(hub, add_to_all("chart", 4).padded_to(WINDOW / 4));
    let charts = (0..4).fold(txn(), |txn, number| txn.read(&format!("chart/{number}")));
    let body = |number| charts.clone().add(&format!("tide/{number}"), 1).work(ms(500));
    let bodies = Vec::from_iter((0..30).map(|number| story.submit(member, body(number))));
    bodies.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

/// Under `backoff` it may sleep for a minute.
#[test]
fn a_run_that_has_lost_keeps_no_room_from_others() {
    let mut story =
        Story::with(narrow().with(|settings| settings.scheduler = harbor_core::settings::Scheduler::Backoff));
    let (hub, member) = story.hub_and_member();
    story.commit(hub, add_to_all("chart", 4).padded_to(WINDOW / 4));
    let charts = (0..4).fold(txn(), |txn, number| txn.read(&format!("chart/{number}")));
    (0..10).for_each(|_| _ = story.submit(member, charts.clone().add("berth", 1).work(ms(20))));
    // A rival makes them lose again and again, so that their sleeps grow.
    let have_backed_off = (0..2000).any(|_| {
        story.commit(hub, txn().add("berth", 1));
        story.node(member).unwrap().client().backing_off() >= 9
    });
    assert!(have_backed_off, "some found no room, and kept their turns");
    assert_eq!(story.commit(member, charts.discover().read("tide")).runs, 1);
}

fn discover_after_large_values(setup: Setup) {
    let mut story = Story::with(setup);
    let (hub, member) = story.hub_and_member();
    story.commit(hub, add_to_all("chart", 4).padded_to(WINDOW / 4));
    let elsewhere = story.nodes().into_iter().find(|&node| story.hub_of(node) != hub).unwrap();
    let slow = story.submit(elsewhere, txn().add("tide", 1).work(ms(190)));
    story.run_for(ms(60));
    let charts = (0..4).fold(txn(), |txn, number| txn.read(&format!("chart/{number}")));
    let readers =
        Vec::from_iter((0..30).map(|_| story.submit(member, charts.clone().discover().read("tide"))));
    story.expect_commit(slow);
    let runs = Vec::from_iter(readers.into_iter().map(|reader| story.expect_commit(reader).runs));
    let kept = runs.iter().filter(|&&runs| runs == 1).count();
    assert!((1..=8).contains(&kept) && runs.iter().all(|&runs| runs <= 2), "runs: {runs:?}");
}
