//! One random run, from the founding of its cluster to the check of its history.

use super::Passed;
use super::chaos::Chaos;
use super::claims::Claims;
use super::dice::Dice;
use super::isolated::Isolated;
use super::judge::Judge;
use super::memory::Memory;
use super::mirrors::Mirrors;
use super::plan::{self, Severity, Skew};
use super::redis::Redis;
use super::redis::large::LARGEST_PART;
use super::redundancy;
use super::salvage;
use super::snapshots::Snapshots;
use super::space::Space;
use super::standstill::Standstill;
use super::traffic::Traffic;
use super::waiting::Waiting;
use crate::clients::{Clients, Job};
use crate::{Outcome, Setup, World, ms};
use fastrand::Rng;
use harbor_core::client::Failure;
use harbor_core::scan::Scan;
use harbor_core::{NodeId, Settings, Time};
use harbor_workload::Anomaly;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// Under `naive`, n rivals for one object take n²/2 runs, which for thousands is hours of simulating. More than these,
/// once they have been seen to get fewer over a whole deadline, are left to finish under `window`.
const NAIVE_BACKLOG: usize = 200;
/// No window excuses scans for more than so many deadlines.
const LONGEST_SCAN: u32 = 20;

pub(super) struct Trial {
    rng: Rng,
    settings: Settings,
    severity: Severity,
    world: World<Job>,
    clients: Clients,
    traffic: Traffic,
    chaos: Chaos,
    isolated: Isolated,
    claims: Claims,
    standstill: Standstill,
    space: Space,
    snapshots: Snapshots,
    memory: Option<Memory>,
    redis: Option<Redis>,
    waiting: Option<Waiting>,
    mirrors: Option<Mirrors>,
    is_loaded: bool,
    has_handovers: bool,
    watcher: Watcher,
    /// What is submitted from this moment on must commit, within the bound on retries.
    calm_since: Time,
    is_called_off: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Watcher {
    Off,
    Watching,
    Saw(NodeId),
}

impl Trial {
    pub fn new(seed: u64, skew: Skew, adjust: impl FnOnce(&mut Setup)) -> Trial {
        let has_handovers = skew == Skew::Handovers;
        let has_mirrors = skew == Skew::Feed || has_handovers && seed.is_multiple_of(5);
        let skew = skew.of_faults(seed);
        let mut rng = Rng::with_seed(crate::object_id(seed).0);
        let (mut setup, severity) = plan::draw(seed, skew, &mut rng);
        adjust(&mut setup);
        let mut traffic = Traffic::draw(&setup, rng.fork());
        let memory = plan::fit_to(
            &mut traffic,
            &mut setup,
            severity != Severity::Beyond && !matches!(skew, Skew::Waiting | Skew::Collections),
        );
        if skew == Skew::Collections {
            let window = &mut setup.settings.limits.window_bytes;
            *window = (*window).max(16 * LARGEST_PART);
        }
        plan::draw_machines(&traffic, &mut setup);
        let chaos = Chaos::new(&setup, severity, skew, seed, rng.fork());
        if setup.trace {
            eprintln!("{severity:?} {:?}\n{setup:?}\n{:?}", chaos.kinds, traffic.workload);
        }
        Trial {
            settings: setup.settings.clone(),
            severity,
            isolated: Isolated::new(&setup.settings.timing),
            claims: Claims::new(&setup.settings.timing),
            standstill: Standstill::new(&setup.settings.timing),
            space: Space::new(&setup.settings, 0),
            clients: Clients::new(&traffic.workload, seed),
            snapshots: Snapshots::new(rng.fork(), traffic.workload.objects, traffic.shadowed),
            // What the Redis clients write would blur the point at which the memory is full.
            redis: Redis::draw(&setup, skew == Skew::Collections).filter(|_| memory.is_none()),
            // So would large values of the waiters.
            waiting: skew.has_waiters(seed).then(|| {
                let value_bytes = if memory.is_some() { 0 } else { traffic.workload.value_bytes[1] };
                Waiting::new(rng.fork(), value_bytes, plan::has_more_waiters(seed))
            }),
            mirrors: has_mirrors.then(|| Mirrors::new(&mut setup)),
            is_called_off: setup.is_called_off.clone(),
            world: World::new(setup),
            traffic,
            chaos,
            memory,
            rng,
            is_loaded: false,
            has_handovers,
            watcher: Watcher::Off,
            calm_since: Time::NEVER,
        }
    }

    /// Panics at the first promise that is broken.
    pub fn run(&mut self) -> Passed {
        self.found();
        for _ in 0..self.rng.scale(1..=8) {
            self.episode();
            self.check_standbys();
            // Later faults would wake a waiter that these had left behind.
            if self.waiting.is_some() && self.rng.one_in(3) {
                self.settle("an episode");
                self.check_waiters();
            }
        }
        if self.rng.one_in(4) {
            self.restart_a_reader();
        }
        if self.severity != Severity::Beyond {
            self.work_as_faults_stop();
        }
        self.settle("the faults stop");
        self.check_standbys();
        self.world.set_give_up_after(self.settings.timing.give_up_after);
        if self.severity == Severity::Beyond {
            self.overstep();
        } else {
            self.check_waiters();
            self.fill_and_free_memory();
            self.work_in_peace();
            self.check_waiters();
            if self.severity == Severity::Rough && self.rng.bool() {
                if self.waiting.is_some() {
                    // Those who still wait are about to lose their nodes.
                    self.calm_since = self.world.now() + Duration::from_micros(1);
                }
                self.chaos.last_blow(&mut self.world);
                self.settle("the last power cut");
            }
            self.satisfy_waiters();
            self.count_everything();
            self.finish_mirrors();
        }
        self.salvage();
        let rare_for_clients = self.redis.as_ref().map(Redis::check);
        let (views, transactions) = (self.world.view().map_or(0, |view| view.id.0), self.check_history());
        Passed {
            nodes: self.settings.members.len(),
            simulated: self.world.now() - Time(0),
            transactions,
            views,
            fingerprint: self.world.fingerprint(),
            faults: self.chaos.struck.clone(),
            rare: self
                .world
                .counters()
                .rare
                .into_iter()
                .chain(rare_for_clients.into_iter().flatten())
                .collect(),
        }
    }

    pub fn describe(&self) -> String {
        let (nodes, now) = (self.settings.members.len(), self.world.now().0 as f64 / 1e6);
        let (scheduler, struck) = (self.settings.scheduler, &self.chaos.struck);
        format!("at {now:.6} s; {nodes} founders, {scheduler:?}, {:?}, after {struck:?}", self.severity)
    }

    /// The first faults may strike while the cluster is being founded, when it has nothing to lose.
    fn found(&mut self) {
        if self.severity == Severity::Rough && self.rng.one_in(6) {
            let span = self.rng.span(ms(1)..=self.settings.timing.suspect_after);
            self.run_for(span);
            self.chaos.strike(&mut self.world, None);
        }
        self.settle("the start");
        self.watch_changes();
        let batch = self.rng.scale(4..=64) as u32;
        self.clients.load(&mut self.world, &self.chaos.living(), batch, |_| {});
        self.world.forget_largest_record();
        self.is_loaded = true;
    }

    /// A wave of traffic with a fault in its midst, and perhaps more while the cluster recovers.
    fn episode(&mut self) {
        let timing = self.settings.timing.clone();
        let span = self.rng.span(ms(1)..=timing.suspect_after);
        self.add_wave(span, 200);
        self.add_wave(4 * timing.suspect_after, 40);
        if let Some(memory) = &mut self.memory {
            let bytes = self.rng.pick(&[0, memory.limit + 1]);
            memory.resize(&mut self.world, self.rng.pick(&self.chaos.living()), bytes);
        }
        let lead = span.mul_f64(self.rng.f64()) + self.rng.span(ms(0)..=4 * timing.widest_rtt);
        self.run_for(lead);
        self.mirrors.iter_mut().for_each(|mirrors| mirrors.stir(&mut self.world, &self.chaos.living()));
        let victim = self.stir_redis();
        self.begin_scans();
        if self.has_handovers && self.chaos.ask_a_holder_to_stop(&mut self.world) {
            self.run_into_handover();
        }
        self.chaos.strike(&mut self.world, victim);
        if self.chaos.is_fading() {
            // Nobody falls behind unless something commits.
            self.add_wave(timing.suspect_after / 8, 40);
        }
        while self.rng.u32(..5) < 2 {
            self.ambush();
        }
        let rest = self.rng.span(ms(4)..=8 * timing.suspect_after);
        self.run_for(rest);
        self.begin_scans();
    }

    /// Returns in a burst of Redis actions, just as a block is under way, with a victim: its node, or that
    /// node's hub. Such a write may be lost after others have seen it.
    fn stir_redis(&mut self) -> Option<NodeId> {
        let blocks_sent = |trial: &Trial| trial.redis.as_ref().map(Redis::blocks_sent);
        let enough = blocks_sent(self)?.0 + self.rng.u64(2..16);
        self.add_actions(40);
        let step = self.settings.timing.widest_rtt / 2 + Duration::from_micros(100);
        self.run_until(self.world.now() + 400 * step, step, |trial| {
            blocks_sent(trial).is_some_and(|sent| sent.0 >= enough)
        });
        let delay = self.rng.span(Duration::ZERO..=step);
        self.run_for(delay);
        let (node, view) = (blocks_sent(self)?.1?, self.world.view()?);
        Some(if self.rng.one_in(3) { node } else { view.cells[view.cell_of(node)?].hub })
    }

    /// Until some moment in it, or soon after, with traffic throughout.
    fn run_into_handover(&mut self) {
        let (timing, old) = (self.settings.timing.clone(), self.world.view().map(|view| view.id));
        let span = timing.suspect_after / 4 + 8 * timing.widest_rtt;
        self.add_wave(span + ms(20), 100);
        self.add_actions(20);
        let end = self.world.now() + if self.rng.one_in(4) { span.mul_f64(self.rng.f64()) } else { 4 * span };
        self.run_until(end, ms(1), |trial| trial.world.view().map(|view| view.id) != old);
        let delay = self.rng.span(ms(0)..=6 * timing.widest_rtt + ms(10));
        self.add_wave(delay + ms(1), 20);
        self.run_for(delay);
    }

    fn add_actions(&mut self, most: u32) {
        let is_calm = self.calm_since != Time::NEVER;
        self.redis.iter_mut().for_each(|redis| redis.add_actions(most, is_calm));
    }

    /// Strikes just after some node has entered a view or taken a rare path. Those windows are too short to
    /// be hit often by chance.
    fn ambush(&mut self) {
        let (mut victim, end) = (None, self.world.now() + 6 * self.settings.timing.suspect_after);
        for _ in 0..self.rng.scale(1..=2 * self.chaos.living().len().min(20) as u64) {
            self.world.take_novelty();
            self.watcher = Watcher::Watching;
            self.run_until(end, ms(10), |trial| trial.watcher != Watcher::Watching);
            if let Watcher::Saw(node) = std::mem::replace(&mut self.watcher, Watcher::Off) {
                victim = Some(node);
            }
        }
        let delay = self.rng.span(ms(0)..=8 * self.settings.timing.widest_rtt + ms(10));
        self.run_for(delay);
        self.chaos.strike(&mut self.world, victim.filter(|_| self.rng.bool()));
    }

    /// Restarts a member while its hub owes it snapshots, and has it ask again before those come. It is restarted
    /// beforehand too, so that both incarnations give their requests the same numbers.
    fn restart_a_reader(&mut self) {
        let Some(view) = self.world.view().cloned() else { return };
        let cell = self.rng.pick(&view.cells);
        let (member, suspect_after) = (self.rng.pick(&cell.members), self.settings.timing.suspect_after);
        for is_first in [true, false] {
            if view.holders.contains_key(&member) || !self.chaos.restart(&mut self.world, member) {
                return;
            }
            let end = self.world.now() + 4 * suspect_after;
            self.run_until(end, ms(1), |trial| trial.world.serves_newest(member));
            if is_first {
                self.chaos.deafen(&mut self.world, cell.hub, member, suspect_after);
            }
            self.traffic.add_readers(self.world.now(), Duration::ZERO, 4, &[member]);
            self.run_for(
                self.settings.timing.widest_rtt + self.settings.timing.longest_epoch_interval + ms(1),
            );
        }
    }

    /// Waits until every member serves and is caught up, and every transaction has had its answer.
    fn settle(&mut self, after: &str) {
        self.run_until(Time::NEVER, ms(50), |trial| trial.chaos.next_undo() == Time::NEVER);
        // A hot object on a slow network may need longer, but then its wait queue gets shorter meanwhile.
        // Redis clients send more as they are answered, so there it is their actions that get fewer.
        let (mut open, mut actions) = (usize::MAX, self.actions_left());
        while !self.run_until(self.deadline(), ms(10), Trial::is_settled) {
            let still_open = self.chaos.living().into_iter().map(|id| self.world.open_txns(id).len()).sum();
            let gets_on = self.actions_left() < actions || (1..open).contains(&still_open);
            assert!(gets_on, "stuck after {after}\n{}", self.world.describe());
            if open != usize::MAX && still_open > NAIVE_BACKLOG {
                self.world.stop_being_naive();
            }
            (open, actions) = (still_open, self.actions_left());
        }
        let durable = redundancy::durable(&self.world);
        self.world.follow_stores();
        let has_followed = |trial: &Trial| {
            let mut nodes = trial.world.nodes().into_iter().filter_map(|id| trial.world.node(id));
            nodes.all(|node| !node.is_following_store())
        };
        assert!(
            has_followed(self) || self.run_until(self.deadline(), ms(1), has_followed),
            "a store is never read"
        );
        redundancy::check(&self.world, durable);
        self.space.check_trimmed(&self.world);
        // Free segments are removed one at a time, with a pause.
        let pages = self.settings.limits.segment_bytes / harbor_core::disk::ALIGN as u64;
        let (pause, mut excess) = (self.settings.timing.epoch_interval * 4 * pages as u32 + ms(50), u64::MAX);
        while (1..excess).contains(&self.space.excess(&self.world)) {
            excess = self.space.excess(&self.world);
            self.run_for(pause);
        }
        self.space.check(&self.world);
    }

    fn actions_left(&self) -> usize {
        self.redis.as_ref().map_or(0, Redis::actions_left)
    }

    /// No client would see a wrong standby until its home failed.
    fn check_standbys(&self) {
        let Some(view) = self.world.view() else { return };
        for (number, shard) in view.shards.iter().enumerate() {
            let table_at = |id| self.world.node(id).filter(|node| node.view() == Some(view))?.table(number);
            if let (Some(home), Some(standby)) = (table_at(shard.home), shard.standby.and_then(table_at)) {
                assert!(
                    home.0 != standby.0 || home.1 == standby.1,
                    "the standby of shard {number} differs from its home"
                );
            }
        }
    }

    /// By when the cluster must have done what it has promised, now that the faults have stopped.
    fn deadline(&self) -> Time {
        self.world.now() + Duration::from_secs(120).max(300 * self.settings.timing.suspect_after)
    }

    fn is_settled(&self) -> bool {
        let world = &self.world;
        let is_patient = |ticket| self.waiting.as_ref().is_some_and(|waiting| waiting.is_patient(ticket));
        let is_idle = |id| {
            let is_at_rest = world.node(id).is_some_and(|node| node.status().open_txns == 0);
            world.open_txns(id).into_iter().all(|ticket| is_patient(ticket) && is_at_rest)
        };
        let is_recoded = |id| world.node(id).is_some_and(|node| node.status().log.earlier_members.is_empty());
        let is_ready =
            |id: NodeId| world.serves_newest(id) && world.is_caught_up(id) && is_idle(id) && is_recoded(id);
        self.next_due() == Time::NEVER
            && self.chaos.is_over()
            && self.redis.as_ref().is_none_or(Redis::is_idle)
            && self.chaos.living().into_iter().all(is_ready)
    }

    fn next_due(&self) -> Time {
        self.traffic.next_due().min(self.waiting.as_ref().map_or(Time::NEVER, Waiting::next_due))
    }

    /// A wake-up may still be on its way, so this looks again and again, for as long as the cluster may take to settle.
    fn check_waiters(&mut self) {
        let (end, mut pause) = (self.deadline(), ms(10));
        while let Some(waiting) = &mut self.waiting {
            waiting.begin_survey(&mut self.world, &self.chaos.living());
            self.settle("a survey of what waiters wait for");
            let Some(wrong) = self.waiting.as_ref().and_then(Waiting::overslept) else { return };
            assert!(self.world.now() < end, "{wrong}\n{}", self.world.describe());
            pause *= 2;
            self.run_for(pause);
        }
    }

    fn satisfy_waiters(&mut self) {
        let Some(waiting) = &mut self.waiting else { return };
        waiting.satisfy_all(&mut self.world, &self.chaos.living());
        self.settle("every waiter's condition has come true");
        self.check_waiters();
    }

    /// Data can be added exactly while the ballast is away, whatever the faults have done with it.
    fn fill_and_free_memory(&mut self) {
        let Some(limit) = self.memory.as_ref().map(|memory| memory.limit) else { return };
        let (for_the_news, refused) =
            (2 * self.settings.timing.suspect_after, Outcome::Failed(Failure::OutOfMemory));
        self.run_for(for_the_news);
        let full = match self.resize_ballast(limit + 2) {
            (Outcome::Committed, 0) => limit + 2,
            answer if answer == (refused, limit + 1) => limit + 1,
            (outcome, found) => panic!("{outcome:?}, with a ballast of {found} bytes and a limit of {limit}"),
        };
        self.run_for(for_the_news);
        for _ in 0..4 {
            assert_eq!(self.resize_ballast(full + 1), (refused, full), "the memory limit does not hold");
        }
        assert_eq!(self.resize_ballast(0), (Outcome::Committed, full), "the memory could not be freed");
        self.run_for(for_the_news);
        self.memory.iter_mut().for_each(|memory| memory.relieved_at = self.world.now());
    }

    /// On any node. Returns the answer, and the size that it had.
    fn resize_ballast(&mut self, bytes: usize) -> (Outcome, usize) {
        let answer = |trial: &Trial| trial.memory.as_ref()?.answer();
        let node = self.rng.pick(&self.chaos.living());
        self.memory.iter_mut().for_each(|memory| memory.resize(&mut self.world, node, bytes));
        self.run_until(self.deadline(), ms(2), |trial| answer(trial).is_some());
        answer(self).unwrap_or_else(|| panic!("stuck: the ballast got no answer\n{}", self.world.describe()))
    }

    /// The promise holds from the moment at which the last fault ends, long before the cluster has recovered.
    fn work_as_faults_stop(&mut self) {
        self.run_until(Time::NEVER, ms(1), |trial| trial.chaos.next_undo() == Time::NEVER);
        if !self.run_until(self.deadline(), ms(1), |trial| trial.chaos.is_over()) {
            self.settle("the faults stop");
        }
        self.world.say(format_args!("!! from here on, everything must commit"));
        // A short time is drawn to make refusals common, and may not outlast a healthy recovery.
        self.world.set_give_up_after(plan::ample_wait(self.settings.timing.suspect_after));
        self.calm_since = self.world.now() + Duration::from_micros(1);
        self.add_wave(ms(100), 100);
        self.begin_scans();
    }

    fn work_in_peace(&mut self) {
        let span = self.rng.span(ms(1)..=ms(100));
        self.add_wave(span, 300);
        self.add_actions(30);
        self.settle("a wave of traffic with no faults");
    }

    fn count_everything(&mut self) {
        if let Some(redis) = &mut self.redis {
            redis.begin_census();
            self.settle("a census of the Redis keys");
        }
        assert!(self.take_census(), "stuck: the census got no answer\n{}", self.world.describe());
        self.finish_scans();
        (self.snapshots.parts_seen, self.snapshots.walks_to_the_end) = (0, true);
        let (before, node) = (self.snapshots.completed, self.rng.pick(&self.chaos.living()));
        let (scan, end) = (self.rng.pick(&[Scan::Snapshot, Scan::Live { cursor: 0 }]), self.deadline());
        while self.snapshots.completed == before {
            assert!(self.world.now() < end, "stuck: {scan:?} never ends\n{}", self.world.describe());
            self.snapshots.begin(&mut self.world, &self.clients, node, scan.clone());
            self.run_for(ms(2));
            self.finish_scans();
        }
        assert_eq!(self.snapshots.parts_seen, 0, "parts of collections are left, though all were deleted");
    }

    /// All scans have one deadline together. Time beyond it must be accounted for twice over: links were waiting for
    /// credit, and the window needs that long for the objects that the walks have got.
    fn finish_scans(&mut self) {
        let waits = |trial: &Trial| trial.world.counters().times(harbor_core::Rare::LinkWaitsForCredit);
        let (began, end, bytes) = (self.world.now(), self.deadline(), self.snapshots.bytes_seen);
        let mut waited = Duration::ZERO;
        while self.snapshots.is_walking() {
            let (now, before) = (self.world.now(), waits(self));
            let limit = end + waited.min((end - began) * LONGEST_SCAN);
            assert!(now < limit, "stuck: a scan got no answer\n{}", self.world.describe());
            self.run_until(limit.min(now + ms(500)), ms(2), |trial| !trial.snapshots.is_walking());
            if waits(self) > before {
                waited += self.world.now() - now;
            }
        }
        // A link carries a window in a round trip. A page goes from home to home, to the hub, and to the asker.
        let hops = self.world.view().map_or(0, |view| view.shards.len() + 1);
        let windows = (self.snapshots.bytes_seen - bytes) * hops / self.settings.limits.window_bytes;
        let (took, needed) = (self.world.now() - began, self.settings.timing.widest_rtt * windows as u32);
        assert!(self.world.now() <= end + needed, "stuck: scans took {took:?}, and their bytes {needed:?}");
    }

    fn watch_changes(&mut self) {
        let (end, mirrors) = (self.deadline(), self.mirrors.take());
        let Some(mut mirrors) = mirrors else { return };
        while !mirrors.watch(&mut self.world, &self.chaos.living()) {
            assert!(self.world.now() < end, "stuck: no view watches the prefix\n{}", self.world.describe());
            self.run_for(self.settings.timing.suspect_after);
        }
        self.settle("a change to the feed");
        mirrors.begin();
        self.clients.may_publish = mirrors.have_subscriber();
        self.mirrors = Some(mirrors);
    }

    /// They may take long over a tiny window, but must get on.
    fn finish_mirrors(&mut self) {
        self.watch_changes();
        self.mirrors.iter_mut().for_each(Mirrors::end);
        let commits = |trial: &Trial| trial.mirrors.as_ref().map(Mirrors::commits);
        let mut before = commits(self);
        while !self
            .run_until(self.deadline(), ms(2), |it| it.mirrors.as_ref().is_none_or(Mirrors::have_ended))
        {
            assert!(commits(self) > before, "stuck: a mirror gets no further\n{}", self.world.describe());
            before = commits(self);
        }
        self.mirrors.iter().for_each(|mirrors| mirrors.check_messages(&self.clients));
    }

    fn take_census(&mut self) -> bool {
        let sizes = (self.rng.scale(8..=300) as u32, self.traffic.shadowed);
        let nodes = self.rng.some(&self.chaos.living(), 8);
        self.clients.census(&mut self.world, &nodes, sizes, |_| {})
    }

    /// Whatever is answered after too many disks were lost goes into the history like anything else.
    fn overstep(&mut self) {
        let timing = self.settings.timing.clone();
        self.add_wave(ms(20), 100);
        self.run_for(ms(10));
        self.chaos.overstep(&mut self.world);
        let span = 5 * timing.suspect_after + timing.give_up_after;
        self.add_wave(span, 200);
        self.run_for(span + timing.give_up_after);
    }

    /// Stops every node, and returns how many transactions took effect.
    fn check_history(&mut self) -> u64 {
        self.clients.close(&mut self.world);
        match self.clients.check(&self.traffic.workload) {
            Ok(verified) => verified.transactions,
            Err(wrong) if wrong.anomaly == Anomaly::IncompleteCensus && self.severity == Severity::Beyond => {
                0
            }
            Err(wrong) => panic!("{wrong}"),
        }
    }

    fn salvage(&mut self) {
        let (living, objects) = (self.chaos.living(), self.traffic.workload.objects);
        if self.severity == Severity::Beyond {
            salvage::check_partial(&self.world, &mut self.clients, &living, objects, &mut self.rng);
        } else {
            salvage::check_whole(&self.world, &mut self.clients, &living, objects);
        }
    }

    fn add_wave(&mut self, span: Duration, most: u64) {
        if self.is_loaded {
            self.traffic.add_wave(self.world.now(), span, most, &self.chaos.living());
            if let Some(waiting) = &mut self.waiting {
                waiting.add_wave(self.world.now(), span, most / 3, &self.chaos.living());
            }
            if self.rng.one_in(3) {
                self.traffic.add_readers(self.world.now(), span, most / 4, &self.chaos.living());
            }
        }
    }

    fn begin_scans(&mut self) {
        self.snapshots.begin_some(&mut self.world, &self.clients, &self.chaos.living());
    }

    fn run_for(&mut self, span: Duration) {
        self.run_until(self.world.now() + span, ms(10), |_| false);
    }

    /// Runs traffic and faults until `end`, or until `done`, which is asked once in each `interval`.
    fn run_until(&mut self, end: Time, interval: Duration, done: impl Fn(&Trial) -> bool) -> bool {
        while !done(self) {
            if self.world.now() >= end {
                return false;
            }
            assert!(!self.is_called_off.load(Ordering::Relaxed), "the run was called off");
            let pause_at = end.min(self.world.now() + interval).min(self.chaos.next_undo());
            if let Some(redis) = &mut self.redis {
                redis.set_nodes(&self.world, &self.chaos.living());
            }
            self.send_traffic_until(pause_at);
            if self.chaos.next_undo() == self.world.now() && self.rng.bool() {
                // A node that comes back is most likely to be wrong in its first moments.
                self.add_wave(2 * self.settings.timing.widest_rtt + ms(5), 30);
            }
            self.isolated.look(&self.world);
            self.claims.look(&self.world);
            self.space.look(&self.world);
            self.standstill.look(&mut self.world, &self.chaos);
            self.chaos.tend(&mut self.world);
            let memory = self.memory.as_ref();
            let judge =
                Judge { settings: &self.settings, chaos: &self.chaos, memory, calm_since: self.calm_since };
            self.clients.collect(&mut self.world, |ended| {
                judge.examine(ended);
                memory.inspect(|memory| memory.note(ended));
                self.waiting.iter_mut().for_each(|waiting| waiting.note(ended));
            });
            self.snapshots.tend(&mut self.world, &mut self.clients, &judge);
            self.mirrors.iter_mut().for_each(|mirrors| mirrors.tend(&mut self.world, &self.chaos.living()));
        }
        true
    }

    fn step_before(&mut self, end: Time) -> bool {
        match &mut self.redis {
            Some(redis) => redis.step_before(&mut self.world, end),
            None => self.world.step_before(end),
        }
    }

    /// Stops early if the watcher sees something.
    fn send_traffic_until(&mut self, end: Time) {
        while self.world.now() < end {
            while self.step_before(end.min(self.next_due())) {
                if self.watcher == Watcher::Watching
                    && let Some(node) = self.world.take_novelty()
                {
                    self.watcher = Watcher::Saw(node);
                    return;
                }
            }
            self.traffic.submit_due(&mut self.world, &mut self.clients);
            self.waiting.iter_mut().for_each(|waiting| waiting.submit_due(&mut self.world));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::story::txn;
    use harbor_core::settings::Scheduler;

    #[test]
    fn a_storm_under_the_naive_scheduler_gets_a_verdict() {
        let mut trial = Trial::new(1, Skew::None, |setup| {
            *setup = Setup::new(5).spread(3, 1).with(|settings| settings.scheduler = Scheduler::Naive);
        });
        trial.found();
        let span = trial.deadline() - trial.world.now();
        let (second, third) = (trial.deadline() + span, trial.deadline() + 2 * span);
        for node in trial.chaos.living().into_iter().cycle().take(600) {
            trial.world.submit(node, Job::Story(Box::new(txn().add("berth", 1).work(ms(2)))));
        }
        trial.settle("a storm");
        assert!((second..third).contains(&trial.world.now()), "it ended {}", trial.describe());
    }

    #[test]
    fn redis_clients_that_get_on_slowly_are_not_stuck() {
        let mut trial = Trial::new(5, Skew::Waiting, |setup| *setup = Setup::new(5).seed(5).spread(3, 1));
        trial.found();
        let (began, span) = (trial.world.now(), trial.deadline() - trial.world.now());
        trial.add_actions(3000);
        trial.settle("many actions");
        assert!(trial.world.now() - began > 3 * span, "it ended {}", trial.describe());
    }

    fn found_with_a_tiny_window() -> Trial {
        let mut trial = Trial::new(1, Skew::None, |setup| {
            *setup = Setup::new(3).spread(3, 1).with(|settings| settings.limits.window_bytes = 2 << 10);
            (setup.network.wide_rtt, setup.settings.timing.widest_rtt) = (ms(80), ms(80));
        });
        trial.found();
        trial
    }

    fn begin_scan_through_a_tiny_window() -> Trial {
        let mut trial = found_with_a_tiny_window();
        let home = trial.world.view().unwrap().shards[0].home;
        for name in ["tugs", "pilots", "cranes", "trucks", "tide", "shift"] {
            trial.world.submit(home, Job::Story(Box::new(txn().set(name, 1).padded_to(1_000_000))));
        }
        while !trial.world.open_txns(home).is_empty() {
            trial.world.run_for(ms(1000));
        }
        trial.settle("large writes");
        let far = trial.chaos.living().into_iter().find(|&id| id != home).unwrap();
        trial.snapshots.begin(&mut trial.world, &trial.clients, far, Scan::Live { cursor: 0 });
        trial
    }

    #[test]
    fn a_scan_of_megabytes_through_a_tiny_window_is_not_stuck() {
        begin_scan_through_a_tiny_window().finish_scans();
    }

    /// Only the check is told of a larger window.
    #[test]
    #[should_panic(expected = "stuck: scans took")]
    fn a_scan_that_is_slower_than_its_window_is_stuck() {
        let mut trial = begin_scan_through_a_tiny_window();
        trial.settings.limits.window_bytes *= 16;
        trial.finish_scans();
    }

    #[test]
    #[should_panic(expected = "stuck: a scan")]
    fn a_scan_that_gets_no_page_is_stuck() {
        let mut trial = Trial::new(1, Skew::None, |setup| *setup = Setup::new(3));
        trial.found();
        let node = trial.chaos.living()[0];
        trial.snapshots.begin(&mut trial.world, &trial.clients, node, Scan::Live { cursor: 0 });
        trial.world.pause(node);
        trial.finish_scans();
    }

    #[test]
    fn a_node_whose_only_thread_is_stuck_in_a_body_is_no_standstill() {
        let mut trial = Trial::new(1, Skew::None, |setup| {
            *setup = Setup::new(3);
            setup.threads = 1;
        });
        trial.found();
        let (node, endless) = (trial.chaos.living()[0], 2 * trial.settings.timing.body_limit);
        assert!(endless > plan::ample_wait(trial.settings.timing.suspect_after));
        for name in ["berth", "crane"] {
            trial.world.submit(node, Job::Story(Box::new(txn().add(name, 1).work(endless))));
        }
        for _ in 0..2 * endless.as_millis() / 10 {
            trial.world.run_for(ms(10));
            trial.standstill.look(&mut trial.world, &trial.chaos);
        }
        assert_eq!(trial.world.counters().failed, 2);
    }

    fn begin_write_through_a_tiny_window() -> (Trial, NodeId) {
        let mut trial = found_with_a_tiny_window();
        let node = trial.world.view().unwrap().shards[0].home;
        trial.world.submit(node, Job::Story(Box::new(txn().set("tugs", 1).padded_to(500_000))));
        (trial, node)
    }

    /// Returns how long it took.
    fn watch_until_answered(trial: &mut Trial, node: NodeId) -> Duration {
        let began = trial.world.now();
        while !trial.world.open_txns(node).is_empty() {
            trial.world.run_for(ms(10));
            trial.standstill.look(&mut trial.world, &trial.chaos);
        }
        trial.world.now() - began
    }

    #[test]
    fn a_large_record_on_its_way_through_a_tiny_window_is_no_standstill() {
        let (mut trial, node) = begin_write_through_a_tiny_window();
        let took = watch_until_answered(&mut trial, node);
        assert!(took > plan::ample_wait(trial.settings.timing.suspect_after));
        assert_eq!(trial.world.counters().failed, 0);
    }

    /// Of records that are each smaller than a window. Returns the shard's home.
    fn fill_tables_through_a_tiny_window() -> (Trial, NodeId) {
        let mut trial = found_with_a_tiny_window();
        let node = trial.world.view().unwrap().shards[0].home;
        for n in 0..400 {
            trial
                .world
                .submit(node, Job::Story(Box::new(txn().set(&format!("crate{n}"), 1).padded_to(1000))));
            watch_until_answered(&mut trial, node);
        }
        assert_eq!(trial.world.windows_in_a_record(), 0);
        (trial, node)
    }

    #[test]
    fn no_commit_waits_for_the_tables_to_cross_a_tiny_window_when_a_member_is_removed() {
        let (mut trial, node) = fill_tables_through_a_tiny_window();
        let leaver = trial.world.nodes().into_iter().rfind(|&id| id != node).unwrap();
        trial.world.command(node, harbor_core::views::Command::Remove(vec![leaver]));
        let began = trial.world.now();
        while trial.world.view().unwrap().cell_of(leaver).is_some() {
            assert!(trial.world.now() - began < ms(60_000), "the member is not removed");
            trial.standstill.look(&mut trial.world, &trial.chaos);
            trial.world.run_for(ms(10));
        }
        trial.world.submit(node, Job::Story(Box::new(txn().set("tugs", 1))));
        let took = watch_until_answered(&mut trial, node);
        assert!(took < plan::ample_wait(trial.settings.timing.suspect_after));
        assert_eq!(trial.world.counters().failed, 0);
    }

    #[test]
    #[should_panic(expected = "the majority stands still")]
    fn tables_explain_no_busy_link() {
        let (mut trial, node) = fill_tables_through_a_tiny_window();
        trial.world.submit(node, Job::Story(Box::new(txn().set("tugs", 1).padded_to(500_000))));
        watch_without_knowing_of_the_record(&mut trial, node);
    }

    /// Only the check is told of a shorter round trip.
    #[test]
    #[should_panic(expected = "the majority stands still")]
    fn a_record_that_is_slower_than_its_window_is_a_standstill() {
        let (mut trial, node) = begin_write_through_a_tiny_window();
        trial.settings.timing.widest_rtt /= 8;
        trial.standstill = Standstill::new(&trial.settings.timing);
        watch_until_answered(&mut trial, node);
    }

    #[test]
    #[should_panic(expected = "the majority stands still")]
    fn busy_links_that_no_record_explains_are_a_standstill() {
        let (mut trial, node) = begin_write_through_a_tiny_window();
        watch_without_knowing_of_the_record(&mut trial, node);
    }

    fn watch_without_knowing_of_the_record(trial: &mut Trial, node: NodeId) {
        while trial.world.windows_in_a_record() == 0 {
            trial.world.run_for(ms(10));
        }
        trial.world.forget_largest_record();
        watch_until_answered(trial, node);
    }
}
