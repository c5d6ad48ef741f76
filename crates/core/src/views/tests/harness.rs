//! The control plane alone, on a lossy network and tearing disks, with a stand-in log that recovers every
//! view at once.
//!
//! It checks at every event that all nodes agree on each view and each recovery point, and that no view or
//! recovery point is lost.

use crate::context::Context;
use crate::types::Rare;
use crate::types::disk::{File, Op, OpId};
use crate::types::inspect::ViewStatus;
use crate::types::membership::{Command, Member};
use crate::types::messages::{Complaint, ControlMessage};
use crate::types::packet::Body;
use crate::types::recovery_point::{History, RecoveryPoint, ViewTag};
use crate::types::settings::Settings;
use crate::types::trouble::{Halt, Trouble};
use crate::types::view::View;
use crate::types::{Effect, Epoch, Format, Incarnation, NodeId, Time, ViewId};
use crate::views::{LogCondition, ViewEvent, Views};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub type Disk = BTreeMap<File, Vec<u8>>;

pub struct Cluster {
    pub now: Time,
    pub rng: fastrand::Rng,
    pub machines: Vec<Machine>,
    /// Directed links that silently lose everything.
    pub cut_links: BTreeSet<(usize, usize)>,
    pub loss: f64,
    /// The share of messages that arrive with a byte changed. Peers then lie, so agreement is not checked.
    pub garbling: f64,
    pub views: BTreeMap<ViewId, Arc<View>>,
    pub recovery_points: BTreeMap<ViewId, RecoveryPoint>,
    /// Why nodes have asked to stop, if a test expects any to. They run on all the same.
    pub stops: Option<Vec<Halt>>,
    pub messages: u64,
    pub bytes: u64,
    pub links: BTreeSet<(usize, usize)>,
    agenda: BTreeMap<(Time, u64), (usize, Happening)>,
    sequence: u64,
    last_arrival: BTreeMap<(usize, usize), Time>,
}

pub struct Machine {
    pub settings: Settings,
    pub disk: Disk,
    pub paused_until: Time,
    /// Real time spent in the control plane.
    pub busy: Duration,
    /// Of the recovery points that its next process proposes.
    pub format: Format,
    process: Option<Process>,
}

struct Process {
    node_cx: Context,
    views: Views,
    wake: Time,
    view: Option<Arc<View>>,
    writing: Option<(File, Vec<u8>)>,
    /// The newest view that anybody had entered when this process started.
    floor: ViewId,
    format: Format,
}

enum Happening {
    Wake,
    Packet(usize, Incarnation, Vec<u8>),
    Broken(usize),
    Disk(Incarnation, OpId, File, Op),
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Assigned evenly and in order to sites, then racks.
pub fn members(nodes: usize, sites: usize, racks_per_site: usize) -> Vec<Member> {
    let member = |node: usize| {
        let rack = node * sites * racks_per_site / nodes;
        let (site, rack) = ((rack / racks_per_site) as u16, (rack % racks_per_site) as u16);
        Member { id: NodeId(node as u16), site, rack, address: format!("127.0.0.1:{}", 20_000 + node) }
    };
    (0..nodes).map(member).collect()
}

impl Cluster {
    /// The first `founders` are started. The rest may be started and added later.
    pub fn new(seed: u64, all: &[Member], founders: usize, tune: impl Fn(&mut Settings)) -> Cluster {
        let machine = |(index, member): (usize, &Member)| {
            let known = all[..founders].iter().chain((index >= founders).then_some(member));
            let mut settings = Settings::new(member.id, known.cloned().collect());
            settings.founder = index < founders;
            tune(&mut settings);
            Machine {
                settings,
                disk: Disk::new(),
                paused_until: Time(0),
                busy: Duration::ZERO,
                format: Format::NEWEST,
                process: None,
            }
        };
        let mut cluster = Cluster {
            now: Time(0),
            rng: fastrand::Rng::with_seed(seed),
            machines: all.iter().enumerate().map(machine).collect(),
            cut_links: BTreeSet::new(),
            loss: 0.0,
            garbling: 0.0,
            views: BTreeMap::new(),
            recovery_points: BTreeMap::new(),
            stops: None,
            messages: 0,
            bytes: 0,
            links: BTreeSet::new(),
            agenda: BTreeMap::new(),
            sequence: 0,
            last_arrival: BTreeMap::new(),
        };
        (0..founders).for_each(|node| cluster.start(node));
        cluster
    }

    pub fn serving(nodes: usize, sites: usize, racks_per_site: usize) -> Cluster {
        let mut cluster = Cluster::new(1, &members(nodes, sites, racks_per_site), nodes, |_| {});
        cluster.settle(ms(1000));
        cluster.run(ms(1000));
        cluster
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.machines[node].process.is_some()
    }

    pub fn start(&mut self, node: usize) {
        let (incarnation, seed) = (Incarnation(self.rng.u64(..)), self.rng.u64(..));
        let floor = self.views.keys().next_back().copied().unwrap_or_default();
        let machine = &mut self.machines[node];
        let files: Vec<_> = machine.disk.iter().map(|(&file, data)| (file, data.len() as u64)).collect();
        let mut node_cx = Context::new(self.now, machine.settings.clone(), incarnation, seed);
        let views = Views::new(&mut node_cx, &files);
        machine.process = Some(Process {
            node_cx,
            views,
            wake: Time::NEVER,
            view: None,
            writing: None,
            floor,
            format: machine.format,
        });
        machine.paused_until = self.now;
        self.poll(node);
    }

    /// A write that is under way is torn.
    pub fn kill(&mut self, node: usize) {
        let Some(process) = self.machines[node].process.take() else { return };
        if let Some((file, data)) = process.writing {
            let written = self.rng.usize(..=data.len());
            overwrite(self.machines[node].disk.entry(file).or_default(), &data[..written]);
        }
        for peer in 0..self.machines.len() {
            if self.links.contains(&(peer, node)) && !self.cut_links.contains(&(node, peer)) {
                self.schedule(self.now + ms(1), peer, Happening::Broken(node));
            }
        }
    }

    pub fn restart(&mut self, node: usize, disk: Option<Disk>) {
        self.kill(node);
        if let Some(disk) = disk {
            self.machines[node].disk = disk;
        }
        self.start(node);
    }

    pub fn pause(&mut self, node: usize, span: Duration) {
        self.machines[node].paused_until = self.now + span;
    }

    /// Tells `node` that its control link to `peer` has broken, though `peer` runs on.
    pub fn break_link(&mut self, node: usize, peer: usize) {
        self.schedule(self.now, node, Happening::Broken(peer));
    }

    pub fn sever(&mut self, these: &[usize], those: &[usize]) {
        self.cut_links.extend(these.iter().flat_map(|&a| those.iter().flat_map(move |&b| [(a, b), (b, a)])));
    }

    pub fn command(&mut self, node: usize, command: Command) {
        if let Some(process) = &mut self.machines[node].process {
            process.node_cx.now = self.now;
            process.views.command(&mut process.node_cx, command);
            self.poll(node);
        }
    }

    pub fn deliver(&mut self, from: usize, to: usize, message: &ControlMessage) {
        let bytes = postcard::to_stdvec(message).expect("a message can be encoded");
        self.schedule(self.now, to, Happening::Packet(from, Incarnation(0), bytes));
    }

    pub fn status(&self, node: usize) -> ViewStatus {
        self.machines[node]
            .process
            .as_ref()
            .map_or(ViewStatus::default(), |process| process.views.status(true))
    }

    /// Whom that node says that the cluster waits for.
    pub fn awaited(&self, node: usize) -> Vec<u16> {
        match self.status(node).trouble {
            Some(Trouble::Waits { missing, .. }) => missing.iter().map(|node| node.0).collect(),
            other => panic!("node {node} waits for nobody: {other:?}"),
        }
    }

    pub fn reached(&self, rare: Rare) -> u64 {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.map(|process| process.node_cx.counters.times(rare)).sum()
    }

    pub fn view(&self) -> Arc<View> {
        self.views.values().next_back().expect("there has been a view").clone()
    }

    pub fn leader(&self) -> usize {
        let leads = |&node: &usize| self.status(node).leader == Some(NodeId(node as u16));
        (0..self.machines.len()).find(leads).expect("there is a leader")
    }

    fn is_active(&self, node: usize) -> bool {
        self.is_running(node) && self.machines[node].paused_until <= self.now
    }

    /// Whether the newest view is live on all its members that run, and its role holders can work together.
    pub fn is_settled(&self, except: &[usize]) -> bool {
        let Some(view) = self.views.values().next_back() else { return false };
        let counts = |node: usize| self.is_active(node) && !except.contains(&node);
        let holds = |(node, incarnation): (&NodeId, &Incarnation)| {
            let process = self.machines[node.0 as usize].process.as_ref();
            counts(node.0 as usize)
                && process.is_some_and(|process| process.node_cx.incarnation == *incarnation)
                && self.unreachable_holder(view, node.0 as usize).is_none()
        };
        let up = || view.members.iter().map(|member| member.id.0 as usize).filter(|&node| counts(node));
        view.holders.iter().filter(|&(&node, _)| view.needs(node)).all(holds)
            && up().count() >= view.write_quorum()
            && up().map(|node| self.status(node)).all(|s| s.live && s.view == view.id && s.trouble.is_none())
    }

    fn unreachable_holder(&self, view: &View, from: usize) -> Option<NodeId> {
        view.holders
            .keys()
            .copied()
            .find(|&peer| self.cut_links.contains(&(peer.0 as usize, from)) && view.needs(peer))
    }

    pub fn settle(&mut self, within: Duration) -> Duration {
        self.run_until(within, |cluster| cluster.is_settled(&[]))
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, within: Duration, done: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            let statuses = || (0..self.machines.len().min(12)).map(|node| format!("{:?}", self.status(node)));
            assert!(
                self.now - start < within,
                "not within {within:?}:\n{}",
                statuses().collect::<Vec<_>>().join("\n")
            );
            self.run(ms(5));
        }
        self.now - start
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) {
            let ((time, sequence), (node, happening)) = next.remove_entry();
            self.now = time;
            match self.machines[node].paused_until {
                resume if resume > time => _ = self.agenda.insert((resume, sequence), (node, happening)),
                _ => self.happen(node, happening),
            }
        }
        self.now = end;
    }

    fn schedule(&mut self, time: Time, node: usize, happening: Happening) {
        self.sequence += 1;
        self.agenda.insert((time, self.sequence), (node, happening));
    }

    fn happen(&mut self, node: usize, happening: Happening) {
        let machine = &mut self.machines[node];
        let Some(Process { node_cx, views, wake, writing, .. }) = &mut machine.process else {
            if let Happening::Packet(from, ..) = happening {
                self.schedule(self.now + ms(1), from, Happening::Broken(node));
            }
            return;
        };
        let started = Instant::now();
        node_cx.now = self.now;
        match happening {
            Happening::Wake if *wake > self.now => return,
            Happening::Wake => *wake = Time::NEVER,
            Happening::Packet(from, sender, bytes) => {
                if let Ok(message) = postcard::from_bytes::<ControlMessage>(&bytes) {
                    views.receive(node_cx, NodeId(from as u16), sender, message);
                }
            }
            Happening::Broken(peer) => views.link_broken(node_cx, NodeId(peer as u16), crate::Lane::Control),
            Happening::Disk(incarnation, ..) if incarnation != node_cx.incarnation => return,
            Happening::Disk(_, op, file, Op::Write { data, .. }) => {
                overwrite(machine.disk.entry(file).or_default(), &data);
                *writing = None;
                views.disk_done(node_cx, op, Vec::new());
            }
            Happening::Disk(_, op, file, _) => views.disk_done(node_cx, op, machine.disk[&file].clone()),
        }
        machine.busy += started.elapsed();
        self.poll(node);
    }

    fn poll(&mut self, node: usize) {
        let mut process = self.machines[node].process.take().expect("it runs");
        let started = Instant::now();
        let wake = loop {
            let wake = process.views.tick(&mut process.node_cx);
            let Some(event) = process.views.next_event() else { break wake };
            if self.garbling == 0.0 {
                self.check(node, &process, &event);
            }
            match event {
                ViewEvent::Planned(_) => process.views.enter_next(),
                ViewEvent::Entered(view) => process.enter(view),
                // There is no data here, so a live view is all that it takes.
                ViewEvent::Live(point) => {
                    let warm_in = point.history.tag().view;
                    process.views.note_log(LogCondition {
                        is_caught_up: true,
                        warm_in,
                        ..LogCondition::default()
                    });
                }
            }
        };
        // As a role holder would that misses another.
        if let Some(view) = process.view.as_ref().filter(|view| view.needs(process.node_cx.me))
            && let Some(peer) = self.unreachable_holder(view, node)
        {
            process.views.complain(&mut process.node_cx, view.id, Complaint::Link(peer));
        }
        self.machines[node].busy += started.elapsed();
        if wake < process.wake {
            process.wake = wake;
            self.schedule(wake, node, Happening::Wake);
        }
        for effect in std::mem::take(&mut process.node_cx.effects) {
            self.carry_out(node, &mut process, effect);
        }
        self.machines[node].process = Some(process);
    }

    fn check(&mut self, node: usize, process: &Process, event: &ViewEvent) {
        match event {
            ViewEvent::Planned(_) => {}
            ViewEvent::Entered(view) => {
                assert!(process.view.as_ref().is_none_or(|old| old.id < view.id), "node {node} went back");
                assert_eq!(
                    **self.views.entry(view.id).or_insert(view.clone()),
                    **view,
                    "two views with one id"
                );
                assert!(view.id >= process.floor, "node {node} entered a view that it may have sealed");
                let recovery_point_before = self
                    .recovery_points
                    .range(..view.id)
                    .next_back()
                    .map(|(_, recovery_point)| recovery_point.first_epoch);
                assert!(
                    view.previous.as_ref().map(|recovery_point| recovery_point.first_epoch)
                        >= recovery_point_before,
                    "a recovery point was lost"
                );
            }
            ViewEvent::Live(recovery_point) => {
                let view = process.view.as_ref().expect("a view is entered before it is live");
                assert_eq!(
                    (recovery_point.first_epoch.0, &recovery_point.members),
                    (view.id.0, &view.members)
                );
                for later in self.views.range(ViewId(view.id.0 + 1)..) {
                    let known = later.1.previous.as_ref().map(|recovery_point| recovery_point.first_epoch);
                    assert!(
                        known >= Some(recovery_point.first_epoch),
                        "a recovery point committed behind a later view's back"
                    );
                }
                self.recovery_points.insert(view.id, recovery_point.clone());
            }
        }
    }

    fn carry_out(&mut self, node: usize, process: &mut Process, effect: Effect) {
        match effect {
            Effect::Send(to, packet) => {
                let Body::Control(message) = packet.body else { unreachable!("views sends no data") };
                let mut bytes = postcard::to_stdvec(&message).expect("a message can be encoded");
                if self.garbling > 0.0 && self.rng.f64() < self.garbling {
                    let at = self.rng.usize(..bytes.len());
                    bytes[at] = [0, 1, bytes[at].wrapping_add(1), bytes[at].wrapping_sub(1), self.rng.u8(..)]
                        [self.rng.usize(..5)];
                }
                (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes.len() as u64);
                let link = (node, to.0 as usize);
                self.links.insert(link);
                let lost = self.cut_links.contains(&link) || self.rng.f64() < self.loss;
                if !lost && process.views.member(to).is_some() && link.1 < self.machines.len() {
                    let last = self.last_arrival.entry(link).or_default();
                    *last = (self.now + Duration::from_micros(self.rng.u64(100..2000))).max(*last);
                    let arrival = *last;
                    self.schedule(arrival, link.1, Happening::Packet(node, packet.sender, bytes));
                }
            }
            Effect::Disk(id, file, op) => {
                if let Op::Write { data, .. } = &op {
                    process.writing = Some((file, data.clone()));
                }
                let done = self.now + Duration::from_micros(self.rng.u64(200..5000));
                self.schedule(done, node, Happening::Disk(process.node_cx.incarnation, id, file, op));
            }
            // A peer that lies can tell a node that it has been replaced.
            Effect::Stop(Halt::Replaced | Halt::Outgrown) if self.garbling > 0.0 => {}
            Effect::Stop(reason) if self.stops.is_some() => {
                self.stops.iter_mut().for_each(|all| all.push(reason.clone()))
            }
            other => panic!("node {node}: {other:?}"),
        }
    }
}

impl Process {
    fn enter(&mut self, view: Arc<View>) {
        if view.root == self.node_cx.me && view.holders[&view.root] == self.node_cx.incarnation {
            let recovery_point = RecoveryPoint {
                members: view.members.clone(),
                first_epoch: Epoch(view.id.0),
                history: History {
                    format: self.format,
                    ..History::begun_by(ViewTag::of(&view), view.shards.len(), view.k)
                },
            };
            self.views.propose_recovery_point(&mut self.node_cx, view.id, recovery_point);
        }
        self.view = Some(view);
    }
}

fn overwrite(file: &mut Vec<u8>, data: &[u8]) {
    file.resize(file.len().max(data.len()), 0);
    file[..data.len()].copy_from_slice(data);
}
