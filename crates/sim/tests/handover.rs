//! Planned changes of view: they need no recovery, and any fault in their midst only makes them ordinary ones.

use harbor_core::planted::Bug;
use harbor_core::views::{Command, Reason, View};
use harbor_core::{Lane, MessageKind, NodeId, Rare, Time};
use harbor_sim::{Outcome, Setup, Story, Ticket, ms, txn};
use rayon::prelude::*;
use std::sync::Arc;
use std::time::Duration;

const NAMES: usize = 7;

fn port() -> Setup {
    Setup { stores: true, ..Setup::new(18).spread(3, 1).with(|settings| settings.cell_size = Some(6)) }
}

/// A cluster in which every running node adds to a counter now and then.
struct Port {
    story: Story,
    old: Arc<View>,
    sent: Vec<(Ticket, NodeId, Time)>,
    next_at: Time,
}

impl Port {
    fn new(setup: Setup) -> Port {
        let story = Story::with(setup);
        let mut port = Port { old: story.view(), next_at: story.now(), sent: Vec::new(), story };
        port.work_for(ms(300));
        port
    }

    fn works_until(&mut self, span: Duration, condition: impl Fn(&Story) -> bool) -> bool {
        let end = self.story.now() + span;
        while !self.story.happens_within(self.next_at - self.story.now(), &condition) {
            let (nodes, number) = (self.story.nodes(), self.sent.len());
            let node = nodes.iter().cycle().skip(number).find(|&&node| self.story.is_awake(node));
            let ticket =
                self.story.submit(*node.unwrap(), txn().add(&format!("berth {}", number % NAMES), 1));
            self.sent.push((ticket, *node.unwrap(), self.next_at));
            self.next_at = self.next_at + ms(2);
            if self.next_at > end {
                return false;
            }
        }
        true
    }

    fn work_until(&mut self, what: &str, condition: impl Fn(&Story) -> bool) {
        assert!(
            self.works_until(ms(5000), condition),
            "waited in vain until {what}\n{}",
            self.story.describe()
        );
    }

    fn work_for(&mut self, span: Duration) {
        self.works_until(span, |_| false);
    }

    /// Each transaction has taken effect once, but for some of a node that was killed. Returns the longest wait.
    fn check(&mut self, killed: Option<NodeId>) -> Duration {
        let (mut bounds, mut longest) = ([[0; 2]; NAMES], Duration::ZERO);
        for (number, &(ticket, node, sent_at)) in self.sent.iter().enumerate() {
            if Some(node) != killed {
                longest = longest.max(self.story.expect_commit(ticket).ended_at - sent_at);
            }
            bounds[number % NAMES][0] += i64::from(self.story.outcome(ticket) == Some(Outcome::Committed));
            bounds[number % NAMES][1] += 1;
        }
        self.story.settle();
        for (name, [least, most]) in bounds.into_iter().enumerate() {
            let value = self.story.read_on(self.story.view().root, &format!("berth {name}"));
            assert!((least..=most).contains(&value), "a counter has {value}, and not {least} to {most}");
        }
        longest
    }
}

fn has_opened(story: &Story, old: &View) -> bool {
    story.view().id > old.id && story.nodes().iter().all(|&node| story.serves_newest(node))
}

#[test]
fn a_role_holder_that_stops_hands_over_with_no_recovery() {
    let setups = [port(), Setup::new(3), Setup::new(5).spread(3, 1), Setup::new(60).spread(3, 2)];
    for (setup, is_root) in setups.into_iter().flat_map(|setup| [(setup.clone(), false), (setup, true)]) {
        let mut port = Port::new(setup);
        let (old, usual) = (port.old.clone(), port.check(None));
        port.next_at = port.story.now();
        let leaver = if is_root { old.root } else { old.shards[0].home };
        port.story.command(leaver, Command::StepDown);
        port.work_until("the next view serves", |story| has_opened(story, &old));
        port.work_for(ms(200));
        let (view, story) = (port.story.view(), &port.story);
        assert_eq!((view.id.0, view.reason, view.needs(leaver)), (old.id.0 + 1, Reason::HolderStops, false));
        assert_eq!(story.reached(Rare::HubEndsViewCleanly), old.cells.len() as u64);
        assert_eq!(story.reached(Rare::NothingToRecover), 1);
        let longest = port.check(None);
        assert!(longest < 3 * usual, "{longest:?} against {usual:?}, on {} nodes", old.members.len());
    }
}

#[test]
fn a_leader_that_stops_with_its_rack_hands_over_the_lead_and_the_roles() {
    let mut port = Port::new(Setup { stores: true, ..Setup::new(60).spread(3, 2) });
    let old = port.old.clone();
    let rack = port.story.sharers(port.story.leader().unwrap());
    assert!(rack.iter().any(|&node| old.is_hub(node)));
    rack.iter().for_each(|&node| port.story.command(node, Command::StepDown));
    port.work_until("the next view serves", |story| has_opened(story, &old));
    let (view, story) = (port.story.view(), &port.story);
    assert!(rack.iter().all(|&node| !view.needs(node) && story.leader() != Some(node)));
    assert_eq!((view.id.0, story.reached(Rare::NothingToRecover)), (old.id.0 + 1, 1));
    port.check(None);
}

#[test]
fn a_home_that_stops_serves_until_its_standby_is_warm() {
    let mut port = Port::new(port());
    let old = port.old.clone();
    let (home, standby) = (old.shards[0].home, old.shards[0].standby.unwrap());
    port.story.hold_from(standby, home, MessageKind::CopyRequest);
    port.story.restart(standby);
    port.work_until("the standby begins to copy", |story| story.is_holding(standby, home));
    port.story.command(home, Command::StepDown);
    assert!(!port.works_until(ms(300), |story| story.view().id > old.id));
    port.story.release(standby, home);
    port.work_until("the next view serves", |story| has_opened(story, &old));
    assert_eq!(port.story.reached(Rare::NothingToRecover), 1);
    port.check(Some(standby));
}

#[test]
fn a_handover_waits_a_little_for_a_slow_disk_so_that_it_lacks_no_epoch() {
    let mut port = Port::new(Setup { stores: false, ..port() });
    let (old, slow) = (port.old.clone(), port.story.plain_members()[0]);
    port.story.set_disk_trouble(slow, Some(harbor_sim::DiskTrouble::Slow(ms(11))));
    port.story.command(old.shards[0].home, Command::StepDown);
    port.work_until("the next view serves", |story| has_opened(story, &old));
    port.check(None);
    port.story.run_for(ms(100));
    let [held, all] = [slow, port.story.view().root].map(|node| port.story.holdings(node).unwrap().epochs);
    assert_eq!(held, all);
}

/// In a store a member writes only labels for itself, one at each trim. A view's first batch was charged with them all.
#[test]
fn a_new_view_does_not_lengthen_the_log() {
    let mut port = Port::new(port().with(|settings| settings.limits.segment_bytes = 16 << 10));
    port.work_for(ms(4000));
    let old = port.old.clone();
    let log_bytes = |story: &Story| story.node(old.cells[2].hub).unwrap().log_bytes();
    let before = log_bytes(&port.story);
    port.story.command(old.shards[0].home, Command::StepDown);
    assert!(!port.works_until(ms(300), |story| log_bytes(story) > before + (256 << 10)));
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Assigned,
    /// It is committed, and the old view still serves.
    KeptAside,
    Draining,
    FirstHubDone,
    Entered,
    Planned,
    ServingAhead,
    FirstLive,
}

fn run_to(port: &mut Port, step: Step) {
    let old = port.old.clone();
    let statuses =
        |story: &Story| Vec::from_iter(story.nodes().iter().map(|&id| story.node(id).unwrap().status()));
    port.work_until(&format!("{step:?}"), |story| match step {
        Step::Assigned => story.reached(Rare::AssignedForStoppingRoleHolder) > 0,
        Step::KeptAside | Step::Draining => !story.node(old.cells[1].hub).unwrap().status().views.live,
        Step::FirstHubDone => story.reached(Rare::HubEndsViewCleanly) > 0,
        Step::Entered => story.view().id > old.id,
        Step::Planned => story.reached(Rare::NothingToRecover) > 0,
        Step::ServingAhead => story.view().id > old.id && story.serves_newest(story.view().cells[0].hub),
        Step::FirstLive => statuses(story).iter().any(|it| it.views.view > old.id && it.views.live),
    });
    if let Step::Draining = step {
        port.work_for(ms(56));
    }
}

#[test]
fn any_role_may_die_or_freeze_at_any_step() {
    use Step::{Assigned, Draining, Entered, FirstHubDone, FirstLive, KeptAside, Planned, ServingAhead};
    let steps = [Assigned, KeptAside, Draining, FirstHubDone, Entered, Planned, ServingAhead, FirstLive];
    let cases = steps.into_iter().flat_map(|step| (0..12).map(move |case| (step, case / 2, case % 2 == 0)));
    cases.par_bridge().for_each(|(step, role, is_killed)| {
        let mut port = Port::new(port());
        let (old, story) = (port.old.clone(), &mut port.story);
        let (leaver, heir) = (old.shards[0].home, old.shards[0].standby.unwrap());
        let roles =
            [leaver, heir, old.cells[2].hub, old.root, story.leader().unwrap(), story.plain_members()[0]];
        let victim = roles[role];
        println!("{step:?}, role {role}, killed: {is_killed}");
        story.command(leaver, Command::StepDown);
        run_to(&mut port, step);
        if is_killed {
            port.story.kill(victim)
        } else {
            port.story.pause(victim)
        };
        let first = port.sent.len();
        port.work_for(ms(2000));
        let is_done = |&(ticket, ..): &(Ticket, NodeId, Time)| port.story.outcome(ticket).is_some();
        assert!(
            port.sent[first..first + 100].iter().all(is_done),
            "{step:?}, role {role}: the rest stand still"
        );
        if is_killed {
            port.story.start(victim)
        } else {
            port.story.resume(victim)
        };
        port.check(is_killed.then_some(victim));
    });
}

/// The new view serves ahead, and never goes live. Returns whether a write of that time is lost.
fn loses_a_write_that_was_made_ahead(stores: bool, planted: Option<Bug>) -> bool {
    let mut story = Story::with(Setup { stores, ..port() }.with(|settings| settings.planted = planted));
    let (old, leader, member) = (story.view(), story.leader().unwrap(), story.plain_members()[0]);
    story.hold_from(old.root, leader, MessageKind::RecoveryPoint);
    story.command(old.shards[0].home, Command::StepDown);
    story.run_until("the recovery point is on its way", |story| story.is_holding(old.root, leader));
    let ticket = story.submit(member, txn().add("berth", 1));
    story.run_for(ms(100));
    assert!(story.serves_newest(member), "the view serves ahead");
    let was_acknowledged = story.outcome(ticket).is_some();
    story.kill(old.root);
    story.run_until("another view is assigned", |story| story.view().id.0 > old.id.0 + 1);
    was_acknowledged
        || story.expect_commit(ticket).body.saw("berth") != 0
        || story.read_on(member, "berth") != 1
}

#[test]
fn a_view_that_serves_ahead_acknowledges_nothing() {
    assert!(!loses_a_write_that_was_made_ahead(true, None));
    assert!(!loses_a_write_that_was_made_ahead(false, None));
    // Members in stores wait for their keepers, so there the bug shows only as a recovery that refuses.
    assert!(loses_a_write_that_was_made_ahead(false, Some(Bug::AcknowledgeBeforeRecoveryPoint)));
}

/// Only the hub that stops learns that the last epoch is durable, and its word comes late. Returns the counter afterwards.
fn after_an_end_that_only_one_hub_saw(planted: Option<Bug>) -> i64 {
    let mut story = Story::with(port().with(|settings| settings.planted = planted));
    let old = story.view();
    let leaver = old.shards[0].home;
    story.commit(leaver, txn().read("berth").set("quay", 1));
    story.run_for(ms(500));
    story.command(leaver, Command::StepDown);
    story.run_until("the view is assigned", |story| story.reached(Rare::AssignedForStoppingRoleHolder) > 0);
    old.hubs().for_each(|hub| story.hold_from(leaver, hub, MessageKind::Counts));
    story.commit(leaver, txn().add("berth", 1));
    story.hold(leaver, old.root, Lane::Data);
    story.run_until("the next view is entered", |story| story.view().id > old.id);
    story.run_for(ms(300));
    story.heal();
    story.settle();
    story.read_on(old.root, "berth")
}

#[test]
fn an_epoch_that_is_under_way_at_the_end_is_recovered() {
    assert_eq!(after_an_end_that_only_one_hub_saw(None), 1);
    assert_eq!(after_an_end_that_only_one_hub_saw(Some(Bug::TakeAnyEndForClean)), 0);
}
