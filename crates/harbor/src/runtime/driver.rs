//! The driver: feeds events to the protocol's [`Node`] or [`Guest`], and carries out its effects.

use super::alarm::Alarm;
use super::dialling::Dialling;
use super::inbox::{Inbox, Input};
use super::procedures::Procedures;
use super::pulse::{BEAT_EVERY, Pulse};
use super::runs::Runs;
use super::scans::OpenScans;
use super::state_log::StateLog;
use super::stats::TransactionStats;
use super::timers::Timers;
use super::watchers::Watchers;
use super::workers::WorkerPool;
use crate::config::{Config, NodeConfig, random_bytes};
use crate::disk::{self, Directory, Disk, Space, Store};
use crate::encoding::keys::Hasher;
use crate::error::{Result, panic_message};
use crate::lines::{self, Lines};
use crate::net::{self, Net};
use crate::os::{BlockingPool, Clock, CpuLoad, Epoll, Events};
use crate::troubles::describe_halt;
use futures_channel::oneshot;
use harbor_core::client::Failure;
use harbor_core::disk::File;
use harbor_core::pacer::Pacer;
use harbor_core::{
    Boot, Client, Effect, Format, Guest, Incarnation, Node, NodeId, Packet, Party, Settings, Time, ViewId,
};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub(crate) struct Driver {
    pub node: Party,
    /// `Err` once the node has stopped: `Ok` inside if it was told to, or else its reason.
    pub resources: Result<Resources, Result<(), String>>,
    pub runs: Runs,
    pub workers: WorkerPool,
    pub stats: TransactionStats,
    /// Who waits for each page of a scan.
    pub scans: OpenScans,
    pub(super) config: Arc<Config>,
    /// What the data directory says of itself.
    pub(super) disk_format: Format,
    /// Until it serves, after a start on a log that must be written afresh.
    pub(super) holds_room: bool,
    pub(super) clock: Clock,
    pub(super) pulse: Arc<Pulse>,
    pub(super) alarm: Alarm,
    pub(super) turn_deadline: Duration,
    pub(super) inbox: Arc<Inbox>,
    pub(super) procedures: Arc<Procedures>,
    pub(super) timers: Timers,
    /// The last view, and whether this node was its leader.
    view_noted: (ViewId, bool),
    /// Counts the views that a restore may have asked for. It rises before any body runs in such a view.
    pub restore_alerts: Arc<AtomicU64>,
    pub watchers: Watchers,
    state_log: StateLog,
    /// Dropped when the node stops.
    on_stop: Vec<oneshot::Sender<()>>,
    /// When the node wants its next `poll`. Every input makes that now.
    poll_at: Time,
    scrub_every: Duration,
    identity_written_at: Time,
    path_checked_at: Time,
    pacer: Pacer,
    cpu_load: CpuLoad,
    pub(super) effects: Vec<Effect>,
    pub(super) inputs: Vec<Input>,
}

/// What a running node holds, and a stopped one has let go of.
pub(crate) struct Resources {
    /// In a guest it has no address and no links, as in a node that is alone.
    pub net: Net,
    pub lines: Lines,
    /// A member has the first, and a guest the second.
    pub disk: Option<Disk>,
    pub dialling: Option<Box<Dialling>>,
    /// For chores that would stall the event loop, such as freeing large values.
    chore_thread: BlockingPool,
}

/// What a driver is started on.
pub(crate) enum Footing {
    Member(Arc<Directory>),
    Guest(Box<Dialling>, Hasher),
}

impl Driver {
    pub(super) fn new(
        config: &Arc<Config>,
        settings: Settings,
        footing: Footing,
        epoll: &Arc<Epoll>,
        inbox: &Arc<Inbox>,
        procedures: &Arc<Procedures>,
        alarm: Alarm,
    ) -> Result<Driver> {
        let clock = Clock::start();
        let (id, timing, scrub_every) = (settings.id, settings.timing.clone(), settings.scrub_every);
        let [incarnation, seed] = [random_bytes(), random_bytes()].map(u64::from_le_bytes);
        let incarnation = Incarnation(incarnation);
        let (for_net, for_disk) = (inbox.clone(), inbox.clone());
        let (node, me, format, disk, dialling) = match footing {
            Footing::Member(directory) => {
                let (format, files) = directory.claim(config, id)?;
                if files.is_empty() {
                    directory.begin_empty(|marks| harbor_core::has_marks(settings.disk_salt, id, marks))?;
                }
                let space = Space { directory: directory.clone(), config: config.clone() };
                space.check_upgrade(format, &files, settings.limits.segment_bytes)?;
                let on_finished = move |batch| for_disk.post(Input::Disk(batch));
                let me = config.node(id)?;
                let store = me.store.as_ref().map(|path| Store::open(path, config, me)).transpose()?;
                let boot = Boot { incarnation, seed, files, store: store.as_ref().map(|store| store.id) };
                let disk = Disk::new(directory, store, epoll, on_finished);
                let mut node = Node::new(clock.now(), settings, boot);
                let file_system = space.file_system();
                node.measure_free_space_with(space.into_gauge(), file_system);
                if let Some(tls) = &config.tls {
                    node.sign_with(Box::new(crate::tls::Signatures::load(tls, config.cluster, id)?));
                }
                (Party::Member(node), me, format, Some(disk), None)
            }
            Footing::Guest(dialling, _) => {
                let guest = Guest::new(clock.now(), settings, u128::from_le_bytes(random_bytes()), seed);
                (Party::Guest(guest), &NodeConfig::new(id, ""), Format::NEWEST, None, Some(dialling))
            }
        };
        let resources = Resources {
            net: Net::new(config.clone(), me, incarnation, epoll.clone(), clock, move |answer| {
                for_net.post(Input::Resolved(answer));
            })?,
            lines: Lines::new(epoll.clone()),
            disk,
            dialling,
            chore_thread: BlockingPool::new("harbor-free", 1),
        };
        Ok(Driver {
            node,
            config: config.clone(),
            disk_format: format,
            holds_room: format.has_older_log(),
            resources: Ok(resources),
            runs: Runs::default(),
            workers: WorkerPool::default(),
            stats: TransactionStats::new(config.settings.slow_after()),
            scans: OpenScans::default(),
            clock,
            pulse: Pulse::new(clock).into(),
            alarm,
            turn_deadline: timing.turn_deadline,
            inbox: inbox.clone(),
            procedures: procedures.clone(),
            timers: Timers::default(),
            view_noted: (ViewId(0), false),
            restore_alerts: Arc::default(),
            watchers: Watchers::default(),
            state_log: StateLog::default(),
            on_stop: Vec::new(),
            poll_at: Time(0),
            scrub_every,
            identity_written_at: clock.now(),
            path_checked_at: clock.now(),
            pacer: Pacer::new(&timing, config.settings.fixes_intervals()),
            cpu_load: CpuLoad::new(),
            effects: Vec::new(),
            inputs: Vec::new(),
        })
    }

    /// Does nothing once the node has stopped, and stops it if one of its own assertions fails.
    pub fn guarded<T>(&mut self, action: impl FnOnce(&mut Driver) -> T) -> Option<T> {
        self.resources.as_ref().ok()?;
        let result = catch_unwind(AssertUnwindSafe(|| action(self)));
        result.map_err(|panic| self.stop_for_bug(panic)).ok()
    }

    #[cold]
    fn stop_for_bug(&mut self, panic: Box<dyn std::any::Any + Send>) {
        self.stop(Err(format!("a bug in Harbor: {}", panic_message(&*panic))));
    }

    /// The node, for giving it an input.
    pub fn node_mut(&mut self) -> &mut Party {
        self.poll_at = Time(0);
        &mut self.node
    }

    /// The same for its transactions and scans.
    pub fn client_mut(&mut self) -> &mut Client {
        self.node_mut().client_mut()
    }

    /// It beats only while somebody else has it, so that an idle node can sleep.
    pub fn share_pulse(&mut self) -> Arc<Pulse> {
        if let Some(unheard) = Arc::get_mut(&mut self.pulse) {
            *unheard = Pulse::new(self.clock);
            self.poll_at = Time(0);
            self.inbox.wake_up();
        }
        self.pulse.clone()
    }

    /// Whether every transaction submitted so far has had its callback.
    pub fn has_answered_all(&mut self) -> bool {
        // Taking the inputs marks the poller as awake, and then no later call would wake it. So wake it first.
        self.inbox.wake_up();
        self.gather_inputs(self.clock.now());
        self.runs.is_empty() && !self.workers.has_job()
    }

    pub(super) fn handle_events(&mut self, now: Time, events: &mut Events) {
        self.resources.iter_mut().for_each(|resources| resources.net.expect(events));
        for (token, readiness) in events.iter() {
            let Ok(resources) = &mut self.resources else { return };
            match token {
                disk::COMPLETIONS => resources.disk.iter_mut().for_each(Disk::reap),
                lines::FIRST_TOKEN.. => resources.lines.ready(token, readiness),
                net::LISTENER.. => resources.net.ready(now, token, readiness),
                _ => {}
            }
            // Packets are fed while they are still in the cache.
            self.feed(now);
        }
    }

    /// Gives the node all that is in the inbox or is due, and queues the jobs that follow at once. It does not poll.
    pub(super) fn gather_inputs(&mut self, now: Time) {
        let mut inputs = std::mem::take(&mut self.inputs);
        self.inbox.take(&mut inputs);
        if !inputs.is_empty() {
            self.take_inputs(now, &mut inputs);
        }
        self.inputs = inputs;
        if let Ok(resources) = &mut self.resources {
            resources.net.tick(now);
        }
        self.feed(now);
        self.node.take_effects(&mut self.effects);
        if !self.effects.is_empty() {
            self.carry_out_effects(now);
        }
        // After the answers, so that what a timer submits gets their memory, while that is in the cache.
        while let Some(callback) = self.timers.pop_due(now) {
            self.workers.call(callback);
        }
    }

    /// Gives the node what the network and the disk have finished.
    fn feed(&mut self, now: Time) {
        let Ok(Resources { net, disk, lines, dialling, .. }) = &mut self.resources else { return };
        for (line, frame) in lines.events.drain(..) {
            self.poll_at = Time(0);
            match frame {
                Some(frame) if dialling.as_mut().is_some_and(|it| it.takes_addresses(&frame)) => {}
                Some(frame) => self.node.receive_frame(now, line, frame),
                None => self.node.line_closed(now, line),
            }
        }
        let (Party::Member(node), Some(disk)) = (&mut self.node, disk) else { return };
        if !net.events.is_empty() || !disk.done.is_empty() {
            self.poll_at = Time(0);
        }
        for event in net.events.drain(..) {
            match event {
                net::Event::Packet(from, packet) => node.receive(now, from, packet),
                net::Event::Unfinished(from) => node.receive_unfinished(now, from),
                net::Event::Broken(peer, lane) => node.link_broken(now, peer, lane),
                net::Event::Handshake(peer, lane, goes_on) => node.note_handshake(peer, lane, goes_on),
            }
        }
        for (op, file, result) in disk.done.drain(..) {
            node.disk_done(now, op, file, result);
        }
    }

    /// Asks the node what follows from its inputs, and queues all of it.
    pub(super) fn poll(&mut self) {
        let now = self.clock.now();
        if now < self.poll_at {
            return;
        }
        self.charge_running_bodies(now);
        self.poll_at = self.node.poll(now, &mut self.effects);
        if let Some(node) = self.node.as_member() {
            self.state_log.note(node);
        }
        if Arc::strong_count(&self.pulse) > 1 {
            self.poll_at = self.poll_at.min(now + BEAT_EVERY);
        }
        self.carry_out_effects(now);
        self.workers.replace_stuck(now, |run| self.runs.is_wanted(run));
    }

    fn carry_out_effects(&mut self, now: Time) {
        let mut effects = std::mem::take(&mut self.effects);
        if Arc::strong_count(&self.pulse) > 1 {
            let is_alone = self.node.view().is_some_and(|view| view.members.len() == 1);
            self.pulse.beat(now, self.node.as_member().map_or(0, Node::absences), is_alone);
        }
        self.note_view();
        self.mark_directory(&effects);
        self.end_upgrade();
        self.runs.prefetch(&effects);
        for effect in effects.drain(..) {
            let Ok(resources) = &mut self.resources else { break };
            match effect {
                Effect::Send(to, packet) => self.send(now, to, packet),
                Effect::EndTrial(peer, end) => resources.net.end_trial(now, peer, end),
                Effect::Line(line, op) => self.operate_line(line, op),
                Effect::Disk(id, file, op) => {
                    resources.disk.as_mut().expect("a guest stores nothing").push(id, file, op);
                    if matches!(file, File::Kept(_)) {
                        self.watchers.note_keeping(&self.node, &mut self.workers);
                    }
                }
                Effect::Client(call) => self.handle_call(now, call),
                Effect::Page(id, page) => self.scans.answer(id, page, &mut self.workers),
                Effect::Letter(from, body) => self.watchers.deliver(from, body),
                Effect::Discard(garbage) => resources.chore_thread.run(|| drop(garbage)),
                Effect::Stop(halt) => self.stop(Err(describe_halt(&halt))),
            }
        }
        self.effects = effects;
    }

    fn send(&mut self, now: Time, to: NodeId, packet: Packet) {
        if let Ok(resources) = &mut self.resources {
            resources.net.send(now, to, packet, |id| self.node.as_member()?.member(id));
        }
    }

    /// A restore may have begun. Whatever commits from now on must have looked for its marker.
    #[cold]
    fn raise_restore_alert(&mut self) {
        self.restore_alerts.fetch_add(1, Ordering::SeqCst);
        self.node.client_mut().outdate_runs();
    }

    fn note_view(&mut self) {
        if self.node.as_guest_mut().is_some_and(Guest::take_restore_alert) {
            self.raise_restore_alert();
        }
        let is_leader = self.node.as_member().is_some_and(Node::is_leader);
        if let Some(view) = self.node.view().filter(|view| (view.id, is_leader) != self.view_noted) {
            self.note_new_view(view.clone(), is_leader);
        }
    }

    #[cold]
    #[inline(never)]
    fn note_new_view(&mut self, view: Arc<harbor_core::views::View>, is_leader: bool) {
        let (ViewId(last), _) = std::mem::replace(&mut self.view_noted, (view.id, is_leader));
        // A view that this node has missed may have had any reason.
        if last > 0 && view.id.0 > last && (view.reason.may_be_restore() || view.id.0 > last + 1) {
            self.raise_restore_alert();
        }
        if let Ok(resources) = &mut self.resources {
            resources.net.enter_view(&view);
            resources.disk.iter_mut().for_each(|disk| disk.set_holds_role(resources.net.holds_role));
            // A standby is a failover's next hub, and a new hub has until its view is live.
            if view.holders.contains_key(&resources.net.me.id) && view.k > 1 {
                resources.chore_thread.run(harbor_core::prepare_coding);
            }
        }
        self.watchers.view_changed(&self.node, &mut self.workers);
        if last == 0 {
            self.end_founding();
        }
    }

    /// Hands what is queued to the kernel.
    pub(super) fn flush(&mut self) {
        let now = self.clock.now();
        // A hub's packets take a millisecond to send, and its pack need not wait for that.
        self.start_disk_work(now);
        if let Ok(Resources { net, lines, .. }) = &mut self.resources {
            net.flush(now);
            lines.flush();
        }
    }

    fn start_disk_work(&mut self, now: Time) {
        let Ok(Resources { disk: Some(disk), .. }) = &mut self.resources else { return };
        if let Err(error) = disk.directory.must_be_in_place() {
            return self.stop(Err(error.to_string()));
        }
        // Each sync checks it too. But a node may be idle, or have a keeper write for it.
        if now >= self.path_checked_at + Duration::from_secs(1) {
            self.path_checked_at = now;
            let directory = disk.directory.clone();
            self.workers.call_first(Box::new(move || directory.check_path()));
        }
        // The node wakes this often for its `views` files.
        if now >= self.identity_written_at + self.scrub_every / 2 {
            self.identity_written_at = now;
            disk.scrub_directory();
        }
        // Submitting a write seldom blocks, so a plain member does it on this thread, and saves waking another.
        disk.start(|task| self.workers.call_first(task));
    }

    pub(super) fn holds_role(&self) -> bool {
        self.resources.as_ref().is_ok_and(|resources| resources.net.holds_role)
    }

    /// Adapts the batch intervals to the load on the machine. A plain member keeps to its hub's.
    pub(super) fn review_intervals(&mut self, now: Time) {
        if !self.holds_role() {
            return;
        }
        let busy = || self.cpu_load.read(now);
        let has_backlog = || self.node.as_member().is_some_and(|node| node.has_backlog());
        if let Some(timing) = self.pacer.review(now, self.workers.wakeups, busy, has_backlog) {
            self.node.as_member_mut().expect("it holds a role").set_timing(timing);
        }
    }

    /// A role holder lets packets gather between two waits on its sockets, so as to wake less often. It does not if
    /// it has put work off.
    pub(super) fn earliest_next_wait(&self, last_wait: Time) -> Time {
        let gathers = self.holds_role() && !self.workers.has_job() && self.clock.now() < self.poll_at;
        if gathers { self.node.next_look(last_wait) } else { Time(0) }
    }

    /// Tells peers whether to ring, for a wait that ends at `deadline`. Returns false if there must be no wait.
    pub(super) fn may_wait(&mut self, now: Time, deadline: Time) -> bool {
        let Ok(Resources { net, .. }) = &mut self.resources else { return now < deadline };
        let look = self.node.as_member().filter(|_| net.holds_role).map(Node::planned_look);
        let is_soon = look.is_some_and(|look| look != Time(0) && deadline <= look.max(now));
        net.promise_to_look(is_soon) && now < deadline
    }

    /// When the poller must next be awake.
    pub(super) fn deadline(&self) -> Time {
        let timers = self.timers.next_due().max(self.node.client().tick_by());
        match &self.resources {
            Ok(resources)
                if !self.workers.has_job()
                    && resources.net.events.is_empty()
                    && resources.lines.events.is_empty() =>
            {
                self.poll_at.min(resources.net.next_tick()).min(timers)
            }
            _ => Time(0),
        }
    }

    /// A future that ends when the node has stopped.
    pub fn on_stop(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.on_stop.extend(self.resources.is_ok().then_some(sender));
        receiver
    }

    /// Lets go of sockets and disk, and fails all that is open. The poller then runs the callbacks, and leaves.
    #[cold]
    pub fn stop(&mut self, why: Result<(), String>) {
        if self.resources.is_err() {
            return;
        }
        if let Err(reason) = &why {
            // The program's own subscriber may be what has panicked.
            _ = catch_unwind(|| tracing::error!("the node stops: {reason}"));
        }
        if why.is_ok() {
            self.say_goodbye();
        }
        if let Ok(Resources { disk: Some(disk), .. }) = &self.resources {
            disk.close(why.is_ok());
        }
        self.resources = Err(why);
        self.workers.drop_own_calls();
        self.scans.fail_all(&mut self.workers);
        self.on_stop.clear();
        self.fail_open_transactions();
        for input in self.inbox.close() {
            match input {
                Input::Report(report) => self.take_report(self.clock.now(), report),
                Input::Submit(open) => self.refuse(open, Failure::Unavailable),
                Input::Timer(_, callback) => self.workers.dispose(callback),
                Input::Withdraw(_)
                | Input::Cancel(_)
                | Input::Wake(_)
                | Input::Disk(_)
                | Input::Line(_)
                | Input::Resolved(_) => {}
            }
        }
        self.workers.dispose((std::mem::take(&mut self.timers), std::mem::take(&mut self.watchers)));
        self.workers.dispose(self.procedures.forget_all());
    }
}
