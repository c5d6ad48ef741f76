//! All that can be done to a world's processes, disks, clocks and links.

use super::keys::NodeKey;
use super::legacy::Legacy;
use super::lines::Cargo;
use super::network::Ends;
use super::threads;
use super::{Body, CutId, DiskTrouble, EventLoop, Files, Input, Outcome, Process, World, look};
use harbor_core::MessageKind;
use harbor_core::client::Trace;
use harbor_core::disk::File;
use harbor_core::pacer::Pacer;
use harbor_core::settings::Timing;
use harbor_core::views::Member;
use harbor_core::{Boot, Guest, Incarnation, Lane, Node, NodeId, Packet, Party, Time};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;

/// Processes and machines.
impl<B: Body> World<B> {
    /// Changes how long every node waits for a majority.
    pub fn set_give_up_after(&mut self, span: Duration) {
        let timing = &mut self.setup.settings.timing;
        timing.give_up_after = span;
        for process in self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()) {
            process.node.as_member_mut().into_iter().for_each(|node| node.set_timing(timing.clone()));
        }
    }

    /// Gives one running process another timing than the rest have, as its pacer might.
    pub fn change_timing(&mut self, id: NodeId, change: impl FnOnce(&mut Timing)) {
        let mut timing = self.setup.settings.timing.clone();
        change(&mut timing);
        super::member(&mut self.process_mut(id).expect("the node is up").node).set_timing(timing);
    }

    /// See [`Node::stop_being_naive`]. It holds for the processes that run now.
    pub fn stop_being_naive(&mut self) {
        for process in self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()) {
            process.node.as_member_mut().into_iter().for_each(Node::stop_being_naive);
        }
    }

    /// From its next start on, the node says that it should hold roles.
    pub fn prefer_roles_on(&mut self, id: NodeId) {
        self.setup.prefer_roles.insert(id);
    }

    /// Each node has this setting from its next start on.
    pub fn set_widest_rtt(&mut self, span: Duration) {
        self.setup.settings.timing.widest_rtt = span;
    }

    /// Starts a node on whatever its disk holds, unless it is up.
    pub fn start(&mut self, id: NodeId) {
        if self.is_up(id) {
            return;
        }
        self.note(id, format_args!("!! starts"));
        let (now, clock, mut settings) = (self.now, self.clock(id), self.setup.settings.clone());
        let (incarnation, seed) = (Incarnation(self.rng.u64(..)), self.rng.u64(..));
        let threads = threads::for_setup(&self.setup);
        let event_loop = EventLoop::new(Pacer::new(&settings.timing, self.setup.fixed_intervals));
        settings.prefers_roles = self.setup.prefer_roles.contains(&id);
        let key = self.setup.key_of.map(|key_of| NodeKey(key_of(id)));
        let store = self.store_of(id);
        let gauge = self.gauge_of(id);
        let machine = self.machine_mut(id);
        settings.id = id;
        if let Some(members) = &machine.joins {
            (settings.founder, settings.members) = (false, members.clone());
        }
        machine.life += 1;
        machine.stopped = None;
        let node = if machine.guest.is_some() {
            Party::Guest(Guest::new(clock, settings, incarnation.0.into(), seed))
        } else {
            let mut node =
                Node::new(clock, settings, Boot { incarnation, seed, files: machine.disk.mount(), store });
            node.measure_free_space_with(gauge, None);
            if let Some(key) = key {
                node.sign_with(Box::new(key));
            }
            Party::Member(node)
        };
        machine.process = Some(Process {
            node,
            lines: Default::default(),
            started_at: now,
            hosted: Default::default(),
            threads,
            event_loop,
            txns: FxHashMap::default(),
            pages: FxHashMap::default(),
            backlog: None,
            poll_at: Time::NEVER,
            alarm: Time::NEVER,
            busy_until: Time(0),
            idle_polls: 0,
            objects_handled: 0,
            notes_examined: 0,
            experience: (0, None),
        });
        let life = machine.life;
        self.network.process_started(self.now, id, life);
        self.poll_soon(id);
    }

    /// Starts a new machine that waits to be added, by `Command::Add` of the member returned.
    pub fn start_newcomer(&mut self, site: u16, rack: u16) -> Member {
        let member = Member { id: NodeId(self.machines.len() as u16), site, rack, address: String::new() };
        let known = self.view().map_or(&self.setup.settings.members, |view| &view.members);
        self.add_machine(member.clone(), Some(known.iter().cloned().chain([member.clone()]).collect()));
        self.start(member.id);
        member
    }

    /// Does what an operator must once the membership has changed: gives every node's next start the new
    /// list, so that one with an empty disk finds the others and never founds a cluster of its own.
    pub fn update_configs(&mut self, members: &[Member]) {
        for machine in &mut self.machines {
            let others = members.iter().filter(|member| member.id != machine.member.id);
            machine.joins = Some(others.chain([&machine.member]).cloned().collect());
        }
    }

    /// SIGKILL: its connections are reset, and what it wrote stays in the page cache.
    pub fn kill(&mut self, id: NodeId) {
        self.end_process(id, true);
    }

    /// Its peers hear nothing, and each sector that it had not synced is left old or new.
    pub fn cut_power(&mut self, id: NodeId) {
        self.end_process(id, false);
        self.machines[usize::from(id.0)].disk.lose_power(&mut self.rng);
        self.cut_power_of_store(id);
    }

    pub fn restart(&mut self, id: NodeId) {
        self.kill(id);
        self.start(id);
    }

    fn end_process(&mut self, id: NodeId, has_power: bool) {
        let Some(process) = self.machine_mut(id).process.take() else { return };
        self.note(id, format_args!("!! {}", if has_power { "is killed" } else { "loses power" }));
        self.machines[usize::from(id.0)].disk.interrupt(&mut self.rng);
        self.network.process_died(self.now, id, has_power);
        self.writable.forget(id);
        self.bytes.forget(id);
        let legacy = process.node.as_member().filter(|_| self.setup.thorough).and_then(Legacy::of);
        let machine = self.machine_mut(id);
        (machine.last_started_at, machine.legacy) = (process.started_at, legacy.or(machine.legacy.take()));
        self.bury(id, process);
    }

    pub(super) fn bury(&mut self, id: NodeId, process: Process<B>) {
        let found_damage = process.node.status().log.damaged_batches > 0;
        assert!(!found_damage || self.machine(id).was_spoiled, "node {id} found damage where none was done");
        look::add_counters(&mut self.past_counters, process.node.counters());
        let unseen =
            process.backlog.into_iter().flatten().chain(process.event_loop.inbox).filter_map(|input| {
                match input {
                    Input::Submit(open) => Some(open),
                    _ => None,
                }
            });
        for open in process.txns.into_values().chain(unseen) {
            self.end(id, open, Outcome::Lost, Trace::default());
        }
    }

    /// SIGSTOP: its clock, its disk and its kernel go on.
    pub fn pause(&mut self, id: NodeId) {
        self.note(id, format_args!("!! is paused"));
        if let Some(process) = self.process_mut(id) {
            process.backlog.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, id: NodeId) {
        let Some(backlog) = self.process_mut(id).and_then(|process| process.backlog.take()) else { return };
        self.note(id, format_args!("!! resumes"));
        // A real process may look at its timers before its sockets, or after.
        if self.rng.bool() {
            self.poll_soon(id);
        }
        backlog.into_iter().for_each(|input| self.feed(id, input));
        self.poll_soon(id);
    }

    pub fn jump_clock(&mut self, id: NodeId, micros: i64) {
        self.note(id, format_args!("!! its clock jumps by {micros} µs"));
        let offset = &mut self.machine_mut(id).clock_offset;
        *offset = offset.saturating_add_signed(micros);
        self.poll_soon(id);
    }
}

/// Disks.
impl<B: Body> World<B> {
    /// Kills the node, and erases its disk.
    pub fn wipe(&mut self, id: NodeId) {
        self.rewind(id, Files::default());
    }

    /// Erases all members' disks, and starts them as a new cluster, which owes nothing to the old.
    pub fn found_again(&mut self) {
        let members = Vec::from_iter(self.nodes().into_iter().filter(|&id| !self.is_guest(id)));
        for &id in &members {
            self.wipe(id);
            self.wipe_store(id);
            self.machine_mut(id).legacy = None;
        }
        members.into_iter().for_each(|id| self.start(id));
    }

    /// Puts back these disks, which are all that the cluster has, and starts their nodes. Guests live on. Each store is
    /// as most of its members' disks were saved with it.
    pub fn roll_back(&mut self, disks: &[(NodeId, Files)]) {
        for (id, files) in disks {
            let sharers = disks.iter().filter(|(other, _)| self.store_of(*other) == self.store_of(*id));
            let stores = Vec::from_iter(sharers.filter_map(|(_, files)| files.1.as_ref()));
            let votes = |one: &&&Arc<Files>| stores.iter().filter(|other| Arc::ptr_eq(one, other)).count();
            stores
                .iter()
                .max_by_key(votes)
                .into_iter()
                .for_each(|&store| self.rewind_store(*id, Files::clone(store)));
            self.rewind(*id, files.clone());
            self.machine_mut(*id).legacy = None;
        }
        disks.iter().for_each(|&(id, _)| self.start(id));
    }

    /// A copy of the node's disk as it is now, for [`World::rewind`].
    pub fn save_disk(&self, id: NodeId) -> Files {
        self.machine(id).disk.files().clone()
    }

    /// Kills the node, and puts back an older disk.
    pub fn rewind(&mut self, id: NodeId, files: Files) {
        self.kill(id);
        self.note(id, format_args!("!! gets an old disk of {} bytes", files.bytes()));
        self.machine_mut(id).disk.replace(files);
    }

    /// Kills the node, and spoils one spot that it had written.
    pub fn corrupt(&mut self, id: NodeId) {
        self.kill(id);
        self.note(id, format_args!("!! its disk is corrupted"));
        self.machine_mut(id).was_spoiled = true;
        self.machines[usize::from(id.0)].disk.corrupt(&mut self.rng);
    }

    /// Spoils one record of the log, behind the back of a node that may be running.
    pub fn rot(&mut self, id: NodeId) {
        self.note(id, format_args!("!! a fragment rots on its disk"));
        self.machine_mut(id).was_spoiled = true;
        self.machines[usize::from(id.0)].disk.spoil(&mut self.rng, |file| matches!(file, File::Segment(_)));
    }

    /// Spoils every record that has these bytes in it.
    pub fn rot_copies_of(&mut self, id: NodeId, bytes: &[u8]) {
        let machine = self.machine_mut(id);
        machine.was_spoiled = true;
        assert!(machine.disk.spoil_copies_of(bytes), "node {id} has no such bytes on its disk");
    }

    /// Turns the first `len` bytes of a file to zeros.
    pub fn blank_start(&mut self, id: NodeId, file: File, len: usize) {
        self.misdirect_write(id, file, 0, vec![0; len]);
    }

    /// Puts these bytes in a file, behind the node's back.
    pub fn misdirect_write(&mut self, id: NodeId, file: File, offset: u64, bytes: Vec<u8>) {
        let machine = self.machine_mut(id);
        machine.was_spoiled = true;
        machine.disk.overwrite(file, offset, bytes);
    }

    pub fn set_disk_trouble(&mut self, id: NodeId, trouble: Option<DiskTrouble>) {
        self.note(id, format_args!("!! disk trouble: {trouble:?}"));
        self.machine_mut(id).disk.trouble = trouble;
    }
}

/// Links.
impl<B: Body> World<B> {
    /// These nodes reach each other and nobody else. The partition is silent.
    pub fn isolate(&mut self, nodes: &[NodeId]) -> CutId {
        let others: Vec<_> = self.nodes().into_iter().filter(|node| !nodes.contains(node)).collect();
        self.partition(nodes, &others)
    }

    /// Nodes on neither side still reach both.
    pub fn partition(&mut self, one_side: &[NodeId], other_side: &[NodeId]) -> CutId {
        self.say(format_args!("!! partition between {one_side:?} and {other_side:?}"));
        self.network.cut(one_side, other_side, true)
    }

    pub fn partition_one_way(&mut self, from: &[NodeId], to: &[NodeId]) -> CutId {
        self.say(format_args!("!! nothing passes from {from:?} to {to:?}"));
        self.network.cut(from, to, false)
    }

    pub fn mend(&mut self, cut: CutId) {
        self.say(format_args!("!! {cut:?} is mended"));
        self.network.mend(self.now, |other| other == cut);
    }

    /// Mends every partition, releases every link, and makes none slow.
    pub fn heal(&mut self) {
        self.say(format_args!("!! the network heals"));
        self.network.mend(self.now, |_| true);
        self.network.release(self.now, |_| true);
        self.nodes().into_iter().for_each(|node| self.network.set_slowness(node, Duration::ZERO));
    }

    /// Adds this delay to all that the node sends or receives.
    pub fn slow(&mut self, id: NodeId, delay: Duration) {
        self.note(id, format_args!("!! its links are slower by {delay:?}"));
        self.network.set_slowness(id, delay);
    }

    /// Resets a connection: what is in flight or held is lost, and both ends are told.
    pub fn break_link(&mut self, a: NodeId, b: NodeId, lane: Lane) {
        self.say(format_args!("!! the {lane:?} link between n{a} and n{b} is reset"));
        self.network.reset(self.now, Ends { from: a, to: b, lane });
        self.network
            .release(self.now, |ends| ends.lane == lane && [(a, b), (b, a)].contains(&(ends.from, ends.to)));
    }

    /// Every direction in which a connection is in use.
    pub fn connections(&self) -> Vec<(NodeId, NodeId, Lane)> {
        self.network.connections().map(|ends| (ends.from, ends.to, ends.lane)).collect()
    }

    /// Keeps back all that goes one way on one lane, with no time-out, until [`World::release`].
    pub fn hold(&mut self, from: NodeId, to: NodeId, lane: Lane) {
        self.network.hold(Ends { from, to, lane }, None);
    }

    /// Holds each lane from its first packet with a message of that kind.
    pub fn hold_from(&mut self, from: NodeId, to: NodeId, kind: MessageKind) {
        for ends in Ends::all_lanes(from, to) {
            self.network.hold(ends, Some(Box::new(move |packet| packet.carries(kind))));
        }
    }

    /// That link loses every packet that would not fit an Ethernet frame, until [`World::carry_large_packets`].
    pub fn lose_large_packets(&mut self, from: NodeId, to: NodeId) {
        self.lose_packets_over(from, to, 1400);
    }

    pub fn lose_packets_over(&mut self, from: NodeId, to: NodeId, bytes: usize) {
        for ends in Ends::all_lanes(from, to) {
            self.network.stick_at(ends, Box::new(move |packet| packet.bytes() > bytes));
        }
    }

    /// Like [`World::lose_large_packets`], but no connection times out: a proxy has acknowledged the packet.
    pub fn lose_large_packets_unseen(&mut self, from: NodeId, to: NodeId) {
        self.lose_large_packets(from, to);
        Ends::all_lanes(from, to).for_each(|ends| self.network.hide_timeouts(ends));
    }

    /// Like [`World::lose_large_packets`], but large data does not pass in pieces either.
    pub fn lose_large_packets_however_cut(&mut self, from: NodeId, to: NodeId) {
        let is_lost =
            |cargo: &Cargo| cargo.bytes() > 1400 || cargo.packet().is_some_and(|it| it.is_unfinished_piece());
        Ends::all_lanes(from, to).for_each(|ends| self.network.stick_at(ends, Box::new(is_lost)));
    }

    /// For good, that link's MTU is less than its ends believe. Small segments get past this, and not past
    /// [`World::lose_large_packets`], which is like such a fault beyond a proxy.
    pub fn lose_large_segments(&mut self, from: NodeId, to: NodeId) {
        for ends in Ends::all_lanes(from, to) {
            self.network.limit_mtu(ends, Box::new(|packet| packet.bytes() > 1400));
        }
    }

    /// From now on, each new connection takes that much longer to open.
    pub fn slow_handshakes(&mut self, each: Duration) {
        self.network.handshake = each;
    }

    pub fn carry_large_packets(&mut self) {
        self.network.unstick(self.now);
    }

    /// For good, each connection between the two carries only so much, each way.
    pub fn narrow_link(&mut self, a: NodeId, b: NodeId, bytes_a_second: u32) {
        let takes = move |packet: &Cargo| Duration::from_secs(packet.bytes() as u64) / bytes_a_second;
        for ends in Ends::all_lanes(a, b).chain(Ends::all_lanes(b, a)) {
            self.network.narrow(ends, Box::new(takes));
        }
    }

    /// That link loses this share of its packets, each way. They are sent again, as by TCP.
    pub fn lose_packets(&mut self, a: NodeId, b: NodeId, share: f64) {
        for ends in Ends::all_lanes(a, b).chain(Ends::all_lanes(b, a)) {
            self.network.set_loss(ends, share);
        }
    }

    /// Whether a hold is keeping something back now.
    pub fn is_holding(&self, from: NodeId, to: NodeId) -> bool {
        Ends::all_lanes(from, to).any(|ends| self.network.holds_packets(ends))
    }

    /// The first packet that a hold keeps back, for [`World::deliver`].
    pub fn copy_held(&self, from: NodeId, to: NodeId, lane: Lane) -> Packet {
        self.network
            .first_in_flight(Ends { from, to, lane })
            .and_then(Cargo::packet)
            .expect("a packet is held")
            .clone()
    }

    /// Loses that packet with no word to either end, as a node that dies while it relays does.
    pub fn lose_held(&mut self, from: NodeId, to: NodeId, lane: Lane) {
        self.network.lose_first(Ends { from, to, lane });
    }

    /// Hands over a packet out of turn, as a dead process's connection may after its successor's.
    pub fn deliver(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        self.give(to, Input::Packet(from, packet));
    }

    pub fn release(&mut self, from: NodeId, to: NodeId) {
        self.network.release(self.now, |ends| (ends.from, ends.to) == (from, to));
    }
}
