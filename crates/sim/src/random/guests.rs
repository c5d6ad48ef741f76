//! Runs in which guests come, freeze and vanish, while a minority of the members fails.
//!
//! Half of them have so few seats that each is soon lent again. Only then may a guest that is up and linked say `Unknown`.

use super::Passed;
use super::dice::Dice;
use super::plan::{self, Skew};
use super::traffic::Traffic;
use super::waiting::Waiting;
use crate::clients::{Clients, Job};
use crate::{CutId, Outcome, Setup, World, ms};
use fastrand::Rng;
use harbor_core::client::{Failure, MAX_RETRIES};
use harbor_core::line::Rights;
use harbor_core::settings::Scheduler;
use harbor_core::{Lane, NodeId, Rare, Settings, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) struct GuestRun {
    rng: Rng,
    settings: Settings,
    world: World<Job>,
    clients: Clients,
    traffic: Traffic,
    waiting: Waiting,
    members: Vec<NodeId>,
    guests: Vec<NodeId>,
    /// Faults of guests, which may outlast several views.
    frozen: Vec<NodeId>,
    cut_off: Vec<(NodeId, CutId)>,
    /// A transaction that was submitted there by this time may be refused, or be left in doubt.
    excused: BTreeMap<NodeId, Time>,
    calm_since: Time,
    has_handovers: bool,
}

impl GuestRun {
    pub fn new(seed: u64, adjust: impl FnOnce(&mut Setup)) -> GuestRun {
        let mut rng = Rng::with_seed(crate::object_id(seed).0);
        let (mut setup, _) = plan::draw(seed, Skew::Guests, &mut rng);
        let (guests, members) = (rng.usize(1..=4), setup.settings.members.clone());
        if rng.bool() {
            // Any one hub has room for all, and no more.
            let cells =
                if setup.settings.cell_size.is_some() || members.len() > 8 { members.len() } else { 1 };
            setup.settings.limits.seats = (guests * cells).next_power_of_two();
        }
        adjust(&mut setup);
        let mut traffic = Traffic::draw(&setup, rng.fork());
        plan::fit_to(&mut traffic, &mut setup, false);
        plan::draw_machines(&traffic, &mut setup);
        let (settings, mut world) = (setup.settings.clone(), World::new(setup));
        let beside = Vec::from_iter((0..guests).map(|_| rng.pick(&members)));
        GuestRun {
            guests: beside
                .iter()
                .map(|member| world.start_guest(member.site, member.rack, Rights::ReadWrite))
                .collect(),
            members: members.iter().map(|member| member.id).collect(),
            clients: Clients::new(&traffic.workload, seed),
            waiting: Waiting::new(rng.fork(), 0, false),
            frozen: Vec::new(),
            cut_off: Vec::new(),
            excused: BTreeMap::new(),
            calm_since: Time::NEVER,
            // The other seeds draw what they did before there were any.
            has_handovers: seed % 600 >= 300,
            rng,
            settings,
            world,
            traffic,
        }
    }

    /// Panics at the first promise that is broken.
    pub fn run(&mut self) -> Passed {
        self.settle("the start");
        self.clients.load(&mut self.world, &self.guests, 32, |_| {});
        self.world.forget_largest_record();
        for _ in 0..self.rng.usize(2..=8) {
            self.episode();
        }
        self.release_guests(1);
        self.settle("the faults stop");
        self.calm_since = self.world.now();
        self.add_wave(ms(50), 100);
        self.settle("a wave of traffic with no faults");
        self.waiting.satisfy_all(&mut self.world, &self.members);
        self.settle("every waiter's condition has come true");
        self.check_waiters();
        let is_counted =
            self.clients.census(&mut self.world, &self.guests, (50, self.traffic.shadowed), |_| {});
        assert!(is_counted, "stuck: the census got no answer\n{}", self.world.describe());
        let views = self.world.view().map_or(0, |view| view.id.0);
        self.clients.close(&mut self.world);
        let verified = self.clients.check(&self.traffic.workload).unwrap_or_else(|wrong| panic!("{wrong}"));
        Passed {
            nodes: self.members.len(),
            simulated: self.world.now() - Time(0),
            transactions: verified.transactions,
            views,
            fingerprint: self.world.fingerprint(),
            faults: BTreeMap::new(),
            rare: self.world.counters().rare,
        }
    }

    pub fn describe(&self) -> String {
        let (now, members, seats) =
            (self.world.now().0 as f64 / 1e6, self.members.len(), self.settings.limits.seats);
        format!("at {now:.6} s; {members} members, {} guests, {seats} seats", self.guests.len())
    }

    /// A wave of traffic with faults of guests in its midst, and perhaps one of a hub.
    fn episode(&mut self) {
        let suspect_after = self.settings.timing.suspect_after;
        let span = self.rng.span(ms(1)..=suspect_after);
        self.add_wave(span, 150);
        self.add_wave(4 * suspect_after, 30);
        for _ in 0..self.rng.usize(1..=3) {
            let lead = span.mul_f64(self.rng.f64() / 2.0);
            self.run_for(lead);
            self.strike_guest();
        }
        let leaver = self.has_handovers.then(|| self.begin_handover());
        let guest = self.world.guest(self.rng.pick(&self.guests));
        let victim = guest.and_then(|guest| guest.hub()).unwrap_or(self.rng.pick(&self.members));
        let mut cut = None;
        match self.rng.u32(..6) {
            0 | 1 => self.world.kill(victim),
            2 => self.world.cut_power(victim),
            3 => self.world.pause(victim),
            // Its guests may stay with it.
            4 => {
                let others = Vec::from_iter(self.members.iter().copied().filter(|&id| id != victim));
                cut = Some(self.world.partition(&[victim], &others));
            }
            _ => {}
        }
        self.excused.insert(victim, Time::NEVER);
        let rest = self.rng.span(ms(4)..=8 * suspect_after);
        self.run_for(rest);
        cut.into_iter().for_each(|cut| self.world.mend(cut));
        self.world.start(victim);
        self.world.resume(victim);
        self.run_for(2 * suspect_after);
        self.wait_until("a member's fault", GuestRun::members_are_sound);
        self.excused.insert(victim, self.world.now());
        if let Some(leaver) = leaver {
            self.excused.insert(leaver, Time::NEVER);
            self.world.restart(leaver);
            self.run_for(2 * suspect_after);
            self.wait_until("a restart", GuestRun::members_are_sound);
            self.excused.insert(leaver, self.world.now());
        }
        self.release_guests(2);
    }

    /// Has a hub step down, and runs until about when the next view serves ahead.
    fn begin_handover(&mut self) -> NodeId {
        let (old, timing) =
            (self.world.view().expect("it has settled").clone(), self.settings.timing.clone());
        let leaver = self.rng.pick(&old.cells).hub;
        self.world.command(leaver, harbor_core::views::Command::StepDown);
        self.add_wave(timing.suspect_after / 2, 100);
        let end = self.world.now() + timing.suspect_after;
        while self.world.now() < end && self.world.view().is_some_and(|view| view.id == old.id) {
            self.run_for(ms(1));
        }
        let delay = self.rng.span(ms(0)..=6 * timing.widest_rtt + ms(10));
        self.run_for(delay);
        leaver
    }

    fn strike_guest(&mut self) {
        let guest = self.rng.pick(&self.guests);
        let hub = self.world.guest(guest).and_then(|guest| guest.hub());
        match (self.rng.u32(..6), hub) {
            (0, _) => self.world.restart(guest),
            (1, _) => {
                self.world.cut_power(guest);
                self.world.start(guest);
                // As TCP's keep-alive would, in the end.
                self.members.iter().for_each(|&member| self.world.expire_connection(member, guest));
            }
            (2, Some(hub)) => self.world.break_link(guest, hub, Lane::Data),
            (3, _) => {
                self.excused.insert(guest, Time::NEVER);
                self.cut_off.push((guest, self.world.isolate(&[guest])));
            }
            _ => {
                self.world.pause(guest);
                self.frozen.push(guest);
            }
        }
    }

    /// Ends one in so many of the guests' faults.
    fn release_guests(&mut self, odds: u32) {
        let chosen = Vec::from_iter(self.guests.iter().copied().filter(|_| self.rng.one_in(odds)));
        self.frozen.extract_if(.., |guest| chosen.contains(guest)).for_each(|guest| self.world.resume(guest));
        for (guest, cut) in self.cut_off.extract_if(.., |(guest, _)| chosen.contains(guest)) {
            self.world.mend(cut);
            self.excused.insert(guest, self.world.now());
        }
    }

    fn add_wave(&mut self, span: Duration, most: u64) {
        let mut senders = self.guests.clone();
        senders.push(self.rng.pick(&self.members));
        self.traffic.add_wave(self.world.now(), span, most, &senders);
        self.traffic.add_readers(self.world.now(), span, most / 10, &senders);
        self.waiting.add_wave(self.world.now(), span, most / 5, &senders);
    }

    fn members_are_sound(&self) -> bool {
        self.members.iter().all(|&id| self.world.serves_newest(id) && self.world.is_caught_up(id))
    }

    fn settle(&mut self, after: &str) {
        self.wait_until(after, |run| {
            let is_idle = |id| {
                let status = run.world.party(id).expect("all are up").status();
                let mut open = run.world.open_txns(id).into_iter();
                status.serving && status.open_txns == 0 && open.all(|ticket| run.waiting.is_patient(ticket))
            };
            run.next_due() == Time::NEVER
                && run.members_are_sound()
                && run.world.nodes().into_iter().all(is_idle)
        });
    }

    /// A wake-up may still be on its way, so this looks again and again.
    fn check_waiters(&mut self) {
        for pause in (0..14).map(|doublings| ms(10 << doublings)) {
            self.waiting.begin_survey(&mut self.world, &self.members);
            self.settle("a survey of what waiters wait for");
            if self.waiting.overslept().is_none() {
                return;
            }
            self.run_for(pause);
        }
        self.waiting.overslept().inspect(|wrong| panic!("{wrong}\n{}", self.world.describe()));
    }

    /// A hot object on a slow network may need long, but then the open transactions get fewer meanwhile.
    fn wait_until(&mut self, after: &str, done: impl Fn(&GuestRun) -> bool) {
        let (mut fewest, mut end) = (usize::MAX, self.world.now());
        while !done(self) {
            if self.world.now() >= end {
                let open = self.world.nodes().into_iter().map(|id| self.world.open_txns(id).len()).sum();
                assert!(open < fewest, "stuck after {after}\n{}", self.world.describe());
                (fewest, end) = (
                    if self.next_due() == Time::NEVER { open } else { fewest },
                    end + Duration::from_secs(120),
                );
            }
            self.run_for(ms(10));
        }
    }

    fn next_due(&self) -> Time {
        self.traffic.next_due().min(self.waiting.next_due())
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.world.run_to(end.min(self.next_due()));
            self.traffic.submit_due(&mut self.world, &mut self.clients);
            self.waiting.submit_due(&mut self.world);
        }
        self.judge_answers();
    }

    fn judge_answers(&mut self) {
        let has_lost_seat = |&guest: &NodeId| {
            self.world
                .guest(guest)
                .is_some_and(|guest| guest.counters().times(Rare::GuestFindsItsSeatLentAgain) > 0)
        };
        let unseated = Vec::from_iter(self.guests.iter().copied().filter(has_lost_seat));
        assert!(
            unseated.is_empty() || self.settings.limits.seats < 1 << 14,
            "a seat was lent again, of thousands"
        );
        let has_bound = matches!(self.settings.scheduler, Scheduler::Rounds | Scheduler::Fifo);
        self.clients.collect(&mut self.world, |ended| {
            self.waiting.note(ended);
            let (ticket, node, outcome) = (ended.ticket, ended.node, ended.outcome);
            let is_excused = self.excused.get(&node).is_some_and(|&until| ended.submitted_at <= until);
            let allowed = match outcome {
                Outcome::Failed(Failure::Unknown) => {
                    is_excused || unseated.contains(&node) && ended.submitted_at < self.calm_since
                }
                Outcome::Failed(Failure::Unavailable) => is_excused,
                Outcome::Failed(Failure::TooLarge | Failure::OutOfMemory) => false,
                _ => true,
            };
            assert!(allowed, "{outcome:?} with no excuse, for {ticket:?} on node {node}");
            let is_bounded = has_bound && ended.submitted_at >= self.calm_since;
            assert!(
                !is_bounded || ended.trace.retries <= MAX_RETRIES,
                "too many retries, for {ticket:?} on node {node}"
            );
        });
    }
}
