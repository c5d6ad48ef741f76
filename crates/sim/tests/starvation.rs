//! Nobody is overtaken for ever. Starvation needs clients that keep coming, so these do. No transaction has a deadline.

use harbor_core::client::MAX_RETRIES;
use harbor_core::{NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, World, ms, named, txn};
use std::collections::{HashMap, HashSet};
use std::time::Duration;

/// Clients that each submit their next transaction when their last has committed.
struct Crowd<F> {
    story: Story,
    /// Given the client's number.
    body: F,
    open: HashMap<Ticket, usize>,
    commits: usize,
}

impl<F: FnMut(usize) -> Txn> Crowd<F> {
    fn new(story: Story, body: F) -> Crowd<F> {
        Crowd { story, body, open: HashMap::new(), commits: 0 }
    }

    fn join(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.submit(node, self.open.len()));
    }

    /// One client in each `gap`.
    fn trickle(&mut self, gap: Duration, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            self.join([node]);
            self.run_for(gap);
        }
    }

    fn run_for(&mut self, span: Duration) {
        (0..span.as_millis()).for_each(|_| _ = self.step());
    }

    #[track_caller]
    fn lets_commit(&mut self, within: Duration, bodies: impl IntoIterator<Item = (NodeId, Txn)>) {
        let mut left: HashSet<_> =
            bodies.into_iter().map(|(node, body)| self.story.submit(node, body)).collect();
        let (end, before) = (self.story.now() + within, self.commits);
        while !left.is_empty() {
            let others = self.commits - before;
            assert!(
                self.story.now() < end,
                "{} starved for {within:?}, while {others} others committed",
                left.len()
            );
            self.step().iter().for_each(|ticket| _ = left.remove(ticket));
        }
    }

    /// A millisecond. Returns what has committed, apart from the crowd's own.
    fn step(&mut self) -> Vec<Ticket> {
        let world: &mut World<Txn> = &mut self.story;
        world.run_for(ms(1));
        let mut others = Vec::new();
        for ended in world.take_ended() {
            assert_eq!(ended.outcome, Outcome::Committed);
            assert!(ended.trace.retries <= MAX_RETRIES, "one had {} retries", ended.trace.retries);
            match self.open.remove(&ended.ticket) {
                Some(client) => {
                    self.commits += 1;
                    self.submit(ended.node, client);
                }
                None => others.push(ended.ticket),
            }
        }
        others
    }

    fn submit(&mut self, node: NodeId, client: usize) {
        self.open.insert(self.story.submit(node, (self.body)(client)), client);
    }
}

fn setup(nodes: usize) -> Setup {
    Setup { thorough: false, ..Setup::new(nodes) }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The crowd is parked under its berths, and keeps the ledger's wait queue full from there.
#[test]
fn writers_are_not_starved_by_backlogs_on_other_objects() {
    let mut submitted = 0;
    let mut crowd = Crowd::new(Story::with(setup(3)), |client| {
        let booking = txn().add(&format!("berth {}", client % 3), 1);
        submitted += 1;
        if submitted < 1200 { booking } else { booking.add("ledger", 1) }.work(ms(5))
    });
    crowd.join((0..180).map(|client| NodeId(client / 3 % 3)));
    crowd.run_for(seconds(20));
    crowd.lets_commit(seconds(10), [(NodeId(0), txn().add("ledger", 1))]);
    crowd.lets_commit(seconds(20), (0..400).map(|n| (NodeId(n % 3), txn().add("ledger", 1).work(ms(5)))));
}

#[test]
fn a_quick_member_is_not_starved_by_long_bodies_on_slow_ones() {
    let mut story = Story::with(setup(9));
    let plain = story.plain_members();
    plain[..4].iter().for_each(|&node| story.slow(node, ms(20)));
    let mut crowd = Crowd::new(story, |_| txn().add("ledger", 1).work(ms(400)));
    crowd.join(plain[..4].repeat(3));
    crowd.run_for(seconds(20));
    crowd.lets_commit(seconds(5), [(plain[4], txn().add("ledger", 1))]);
    crowd.lets_commit(seconds(20), (0..400).map(|_| (plain[4], txn().add("ledger", 1))));
}

/// They write too much for the hub to run them.
#[test]
fn a_quick_member_is_not_starved_by_the_calls_of_a_slow_one() {
    let mut story = Story::with(setup(9));
    let plain = story.plain_members();
    story.slow(plain[0], ms(80));
    let mut crowd = Crowd::new(story, |_| txn().add("ledger", 1).work(ms(1)).padded_to(5000).calling("book"));
    crowd.join([plain[0]; 100]);
    crowd.run_for(seconds(20));
    (0..20).for_each(|_| crowd.lets_commit(seconds(2), [(plain[1], txn().add("ledger", 1).padded_to(5000))]));
}

/// Their requests rest in the directory, and take all of the hub's room for wide ones.
#[test]
fn a_wide_transaction_does_not_wait_for_the_whole_backlog_of_slow_members() {
    let wide =
        |first, ship: usize, width| (0..width).fold(first, |all: Txn, n| all.add(&format!("{ship}/{n}"), 1));
    let mut story = Story::with(setup(15));
    let plain = story.plain_members();
    plain[..6].iter().for_each(|&node| story.slow(node, ms(80)));
    let mut crowd = Crowd::new(story, |client| wide(txn().add("berth", 1), client, 300).work(ms(100)));
    crowd.join(plain[..6].repeat(120));
    crowd.run_for(seconds(10));
    (0..3).for_each(|_| crowd.lets_commit(seconds(8), [(plain[6], wide(txn(), usize::MAX, 65))]));
}

/// Six cranes have backlogs too, and the hub never has room for all whose shares have.
#[test]
fn a_storm_on_one_berth_ends_though_its_hub_stays_full() {
    // Distant sites and long epochs only make the story cheap to run.
    let mut setup = setup(48).spread(3, 8).with(|settings| {
        settings.cell_size = Some(2);
        settings.timing.widest_rtt = ms(16);
        (settings.timing.epoch_interval, settings.timing.longest_epoch_interval) = (ms(20), ms(20));
    });
    setup.network.wide_rtt = ms(16);
    let story = Story::with(setup);
    let view = story.view();
    let site_of_root = view.cells[view.cell_of(view.root).unwrap()].site;
    let members = &view.cells.iter().find(|cell| cell.site != site_of_root).unwrap().members;
    let mut boxes = 0;
    let mut crowd = Crowd::new(story, |client| {
        boxes += 1;
        let crane =
            if client < 2000 { txn() } else { txn().add(&format!("crane {}", (client - 2000) % 6), 1) };
        crane.add(&format!("box {boxes}"), 1)
    });
    crowd.join([members[0]; 2000]);
    crowd.join((0..3600).map(|n| members[n / 6 % 2]));
    crowd.run_for(seconds(1));
    crowd.lets_commit(seconds(14), (0..3000).map(|n| (members[n % 2], txn().add("berth", 1).work(ms(1)))));
}

/// Each client reads ten objects of its own, and then adds to the berth, with nothing declared. So it asks for
/// reservations, and skips its hub's admission queue.
#[test]
fn requests_that_skip_the_hubs_queue_do_not_keep_an_objects_share() {
    let plan = |client| (0..10).map(move |step| format!("plan {client}.{step}"));
    let mut story = Story::with(setup(3));
    let writes = (0..400).map(|client| plan(client).fold(txn(), |all, step| all.set(&step, 1)));
    let writes = Vec::from_iter(writes.map(|write| story.submit(NodeId(0), write)));
    writes.into_iter().for_each(|write| _ = story.expect_commit(write));
    story.run_for(seconds(1));
    let mut crowd = Crowd::new(story, |client| {
        plan(client).fold(txn().discover(), |walk, step| walk.read(&step)).add("berth", 1).work(ms(2))
    });
    crowd.trickle(ms(1), (0..400).map(|client| NodeId(client % 3)));
    crowd.run_for(seconds(8));
    crowd.lets_commit(seconds(20), [(NodeId(0), txn().add("berth", 1))]);
}

/// A body that has confirmed may not step back from the backlog that it then discovers.
#[test]
fn requests_that_cannot_step_back_do_not_keep_an_objects_share() {
    let mut crowd = Crowd::new(Story::with(setup(3)), |client| {
        let ship = format!("ship {client}");
        txn().read(&ship).reveal(&ship).discover().add("berth", 1).work(ms(1))
    });
    crowd.trickle(ms(1), [NodeId(0); 3000]);
    crowd.run_for(seconds(5));
    crowd.lets_commit(seconds(20), [(NodeId(0), txn().add("berth", 1))]);
}

#[test]
fn light_turns_do_not_keep_a_members_window_from_a_larger_one() {
    const BOXES: usize = 40_000;
    let mut story = Story::with(setup(3));
    let (hub, member) = story.hub_and_member();
    for first in (0..BOXES).step_by(500) {
        let boxes = (first..first + 500).fold(txn(), |all, n| all.set(&format!("box {n}"), 1));
        story.commit(hub, boxes.padded_to(4000));
    }
    story.commit(hub, txn().set("chart", 1).padded_to(5000));
    let mut boxes = (0..BOXES).cycle();
    let mut crowd = Crowd::new(story, |_| {
        txn().read(&format!("box {}", boxes.next().unwrap())).work(Duration::from_micros(800))
    });
    crowd.join([member; 6000]);
    crowd.run_for(seconds(1));
    crowd.lets_commit(seconds(5), [(member, txn().add("chart", 1))]);
}

/// Its node's threads are busy with bodies of 4 s. It waits for one after each confirmation, which outlasts any turn.
fn confirm_on_a_busy_node(times: usize, has_rival: bool) {
    let story = Story::with(setup(3));
    let (other, member) = story.hub_and_member();
    let mut crowd =
        Crowd::new(story, |client| if client < 40 { txn().work(ms(4000)) } else { txn().add("berth", 1) });
    crowd.trickle(ms(100), [member; 40]);
    crowd.join(has_rival.then_some(other));
    let body = (0..times).fold(txn().add("berth", 1), |body, _| body.reveal("berth"));
    crowd.lets_commit(seconds(200), [(member, body)]);
}

#[test]
fn a_body_that_confirms_on_a_busy_node_keeps_the_bound_on_retries() {
    confirm_on_a_busy_node(5, true);
}

#[test]
fn a_body_that_is_only_ever_revoked_keeps_the_bound_on_retries() {
    confirm_on_a_busy_node(60, false);
}

/// The waiters are woken faster than their node runs them.
#[test]
fn old_waiters_do_not_starve_a_newer_transaction() {
    let mut story = Story::with(setup(3).with(|settings| settings.limits.open_txns = 64));
    let (hub, member) = story.hub_and_member();
    (0..2000).for_each(|_| {
        _ = story.submit(member, txn().work(ms(1)).await_value("tide", -1..=-1).waking_after(ms(10)))
    });
    story.run_for(seconds(5));
    let mut crowd = Crowd::new(story, |_| txn().add("tide", 1));
    crowd.join([hub]);
    crowd.run_for(seconds(3));
    (0..5).for_each(|_| crowd.lets_commit(seconds(10), [(member, txn().read("tide").add("logbook", 1))]));
}

/// There are places for all, but the waiters' alarms ring faster than the threads run them.
#[test]
fn old_waiters_do_not_keep_every_thread_from_a_newer_transaction() {
    let mut story = Story::with(Setup { threads: 2, ..setup(3) });
    let (_, member) = story.hub_and_member();
    let waiter = || txn().work(ms(10)).await_value("tide", 1..=1).waking_after(ms(10));
    (0..20).for_each(|_| _ = story.submit(member, waiter()));
    story.run_for(seconds(1));
    Crowd::new(story, |_| txn()).lets_commit(seconds(5), [(member, txn().add("logbook", 1))]);
}

#[test]
fn a_storm_of_undeclared_bodies_has_no_more_aborts_than_commits() {
    let mut story = Story::with(setup(5));
    let (_, member) = story.hub_and_member();
    let moor = |n: usize| {
        txn().discover().add("berth", 1).add(&format!("crane {}", n % 50), 1).work(Duration::from_micros(50))
    };
    let storm = Vec::from_iter((0..3000).map(|n| story.submit(member, moor(n))));
    let aborts: u32 = storm.into_iter().map(|ticket| story.expect_commit(ticket).runs - 1).sum();
    // Real nodes lose a few hundred more, so the promise needs this margin.
    assert!(aborts <= 2200, "3000 commits had {aborts} aborts");
}

/// Each meets a storm at its member, and so asks for reservations with its very first request.
#[test]
fn a_storm_of_undeclared_bodies_does_not_keep_every_place_at_its_hub() {
    let mut crowd = Crowd::new(Story::with(setup(5)), |_| txn().discover().add("berth", 1).work(ms(1)));
    crowd.trickle(ms(1), (0..2000).map(|client| NodeId(client % 5)));
    crowd.join((0..8000).map(|client| NodeId(client % 5)));
    crowd.run_for(seconds(12));
    crowd.lets_commit(seconds(30), [(NodeId(0), txn().add("logbook", 1))]);
}

/// Nodes 1 and 5 keep the berth busy, so that each lap is long.
fn busy_berth(setup: Setup) -> Crowd<impl FnMut(usize) -> Txn> {
    let mut crowd = Crowd::new(Story::with(setup), |_| txn().add("berth", 1).work(ms(1)));
    crowd.join([NodeId(1), NodeId(5)].repeat(50));
    crowd.run_for(seconds(1));
    crowd
}

fn undeclared_write() -> Txn {
    txn().discover().add("berth", 1).work(ms(1))
}

/// A declared and an undeclared one from each node that has no steady load.
fn lone_writes() -> impl Iterator<Item = (NodeId, Txn)> {
    let both = |node| [(NodeId(node), txn().add("berth", 1)), (NodeId(node), undeclared_write())];
    [0, 2, 3, 4].into_iter().flat_map(both)
}

fn one_cell_and_three_and_three_sites() -> [Setup; 3] {
    [setup(6), setup(6).with(|settings| settings.cell_size = Some(2)), setup(9).spread(3, 1)]
}

/// It has 1.5 s of work. At one body in each lap it would take a minute or two.
fn a_storm_passes_on_a_busy_object(body: fn(usize) -> Txn) {
    for setup in one_cell_and_three_and_three_sites() {
        let storm = (0..1500).map(|n| (NodeId(3), body(n)));
        busy_berth(setup).lets_commit(seconds(12), storm.chain(lone_writes()));
    }
}

#[test]
fn a_storm_of_undeclared_bodies_on_a_busy_object_does_not_take_a_lap_for_each() {
    a_storm_passes_on_a_busy_object(|_| undeclared_write());
}

#[test]
fn a_storm_whose_bodies_go_on_to_a_second_object_does_not_take_a_lap_for_each() {
    a_storm_passes_on_a_busy_object(|n| undeclared_write().add(&format!("crane {}", n % 50), 1));
}

/// Holders go one at a time, so each of these would take a trip to hand its turn back.
#[test]
fn requests_that_were_given_up_do_not_wait_for_reservations() {
    let mut story = Story::with(setup(6));
    let (_, member) = story.hub_and_member();
    story.slow(member, ms(2));
    let hasty = || undeclared_write().add("crane", 1).work(ms(50)).deadline_in(ms(300));
    (0..1000).for_each(|_| _ = story.submit(member, hasty()));
    story.run_for(ms(1000));
    story.take_ended();
    let waited = story.reached(Rare::WriterWaitsForReservation);
    assert!(waited > 500);
    story.run_for(ms(1000));
    assert_eq!(story.reached(Rare::WriterWaitsForReservation), waited, "requests still wait");
    Crowd::new(story, |_| txn()).lets_commit(ms(100), [(member, undeclared_write())]);
}

/// They have stepped back, and so take no handoffs. Each would have a visit to itself, long after it has given up.
#[test]
fn a_slow_member_does_not_wait_for_visits_of_transactions_that_have_given_up() {
    let mut story = Story::with(setup(7).with(|settings| settings.limits.open_txns = 128));
    let [hasty, member, ..] = story.plain_members()[..] else { panic!("seven nodes have plain members") };
    for node in [hasty, member] {
        story.slow(node, ms(100));
        (0..3).for_each(|_| _ = story.commit(node, txn().add("logbook", 1)));
    }
    (0..128).for_each(|_| _ = story.submit(hasty, txn().discover().add("berth", 1).deadline_in(seconds(8))));
    story.run_for(seconds(9));
    Crowd::new(story, |_| txn()).lets_commit(seconds(8), [(member, txn().add("berth", 1))]);
}

/// Its hub knows only the deadlines of first requests, and lets in one request for each trip.
#[test]
fn nobody_waits_at_a_hub_behind_requests_that_were_given_up() {
    let mut story = Story::with(setup(9).spread(3, 1).with(|settings| settings.limits.window = 1));
    let (_, member) = story.hub_and_member();
    let hasty = |n| txn().discover().add(&format!("box {n}"), 1).deadline_in(ms(30));
    (0..5000).for_each(|n| _ = story.submit(member, hasty(n)));
    story.run_for(ms(500));
    Crowd::new(story, |_| txn()).lets_commit(seconds(1), [(member, txn().add("logbook", 1))]);
}

/// Where bodies are long, the ring lets one of each cell's requests go in a lap.
#[test]
fn requests_that_were_given_up_do_not_stay_parked() {
    let mut story = Story::with(setup(6).with(|settings| settings.cell_size = Some(3)));
    let view = story.view();
    let (hasty, other) = (view.cells[0].members[0], view.cells[1].members[0]);
    (0..30).for_each(|_| _ = story.submit(other, txn().add("berth", 1).work(ms(1000))));
    story.run_for(ms(2500));
    (0..50).for_each(|_| _ = story.submit(hasty, txn().add("berth", 1).deadline_in(ms(50))));
    let parked = |story: &Story| {
        let sightings = story.nodes().into_iter().map(|id| story.node(id).unwrap().sighting(named("berth")));
        sightings.flat_map(|sighting| sighting.parked).filter(|waiter| waiter.node == hasty).count()
    };
    story.run_for(ms(40));
    assert!(parked(&story) > 40);
    story.run_for(ms(500));
    assert_eq!(parked(&story), 0);
    story.commit(hasty, txn().add("berth", 1));
}

/// Whoever has waited for the token's holder goes before the next one. If it starved, so would the token.
#[test]
fn a_request_that_has_waited_for_the_token_does_not_keep_it_from_everybody() {
    let mut story = Story::with(setup(9).with(|settings| settings.reservations = false));
    let plain = story.plain_members();
    plain[..3].iter().for_each(|&node| story.slow(node, ms(20)));
    let mut crowd = Crowd::new(story, |client| match client {
        ..9 => txn().add("ledger", 1).work(ms(400)),
        _ => txn().add("ledger", 1).work(ms(1)),
    });
    crowd.join(plain[..3].repeat(3));
    crowd.join([plain[3]; 20]);
    let chase = || txn().add("ledger", 1).discover();
    let chase = || (0..8).fold(chase(), |chase, link| chase.add(&format!("link {link}"), 1).work(ms(1)));
    crowd.lets_commit(seconds(200), (0..4).map(|_| (plain[4], chase())));
    assert!(crowd.story.reached(Rare::RequestWaitsForTokenHolder) > 0);
    assert!(crowd.story.reached(Rare::BodyResortsToPriorityToken) > 1);
}
