//! Devices that the nodes of a rack share, and the segments that they lend each other there.

use super::disk::Disk;
use super::{Body, DiskTrouble, Event, Input, World};
use harbor_core::disk::{File, LentWrite, LoanId, Op, OpResult, YES};
use harbor_core::inspect::Holdings;
use harbor_core::planted::Bug;
use harbor_core::{Incarnation, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a paused hub's round looks whether it may go on.
const PAUSE_STEP: Duration = Duration::from_millis(5);

/// Each stays for as long as either end has it.
#[derive(Default)]
pub(super) struct Loans(BTreeMap<LoanId, Loan>);

struct Loan {
    lender: NodeId,
    /// `None` once it has let go of the segment.
    hub: Option<(NodeId, Incarnation)>,
    is_open: bool,
    receipts: Vec<u8>,
}

impl Loans {
    pub fn receipts_of(&self, lender: Incarnation) -> Vec<u8> {
        let loans = self.0.range(LoanId(lender, 0)..=LoanId(lender, u64::MAX));
        loans.flat_map(|(_, loan)| loan.receipts.iter().copied()).collect()
    }
}

impl<B: Body> World<B> {
    /// The nodes on this node's device, itself included; or none, if devices are not shared.
    fn sharers(&self, id: NodeId) -> Vec<NodeId> {
        let place = |id| (self.member(id).site, self.member(id).rack);
        let all = if self.setup.shared_devices && !self.is_guest(id) { self.nodes() } else { Vec::new() };
        all.into_iter().filter(|&other| place(other) == place(id) && !self.is_guest(other)).collect()
    }

    /// Tells a process that has just started, and those on its device, of each other.
    pub(super) fn introduce_sharers(&mut self, id: NodeId) {
        for other in self.sharers(id) {
            for (told, about) in [(id, other), (other, id)] {
                let incarnation = self.process_mut(about).map(|process| process.incarnation);
                if let Some((process, incarnation)) = self.process_mut(told).zip(incarnation) {
                    super::member(&mut process.node).shares_device(about, incarnation);
                }
            }
        }
    }

    /// Every node on this one's device loses power, and nothing in the device's cache is saved by luck.
    pub fn cut_power_and_cache_of_device(&mut self, id: NodeId) {
        for sharer in self.sharers(id) {
            self.machine_mut(sharer).disk.lose_cache();
            self.cut_power(sharer);
        }
    }

    /// What a running node's disk holds, whether or not the node has read the receipts for it.
    pub fn holdings(&self, id: NodeId) -> Option<Holdings> {
        let process = self.machine(id).process.as_ref()?;
        let mut receipts = self.loans.receipts_of(process.incarnation);
        // Those that it has collected may still wait for its loop to run.
        for input in process.event_loop.inbox.iter().chain(process.backlog.iter().flatten()) {
            if let Input::Disk(_, File::Lent, Ok(collected)) = input {
                receipts.extend(collected);
            }
        }
        Some(process.node.as_member()?.holdings(&receipts))
    }

    /// How many loans that node's process has made and not ended. Each holds descriptors at both ends.
    pub fn open_loans(&self, lender: NodeId) -> usize {
        self.loans.0.iter().filter(|&(&name, loan)| loan.lender == lender && self.is_open(name)).count()
    }

    /// Whether that hub has a round of writes for its lenders under way.
    pub fn writes_for_lenders(&self, hub: NodeId) -> bool {
        self.machine(hub).disk.under_way(File::Borrowed).is_some()
    }

    /// The writes of a hub's round reach the device's cache. Its flush then takes so long.
    pub(super) fn land_lent_writes(&mut self, hub: NodeId, flush: Duration) {
        if self.is_paused(hub) {
            return self.schedule(hub, self.now + PAUSE_STEP, Event::LentWritesLand(flush));
        }
        let Some(Op::WriteLent(writes)) = self.machine(hub).disk.under_way(File::Borrowed) else { return };
        for write in writes.clone() {
            self.on_lent_disk(write.loan, |disk| disk.write_lent(&write));
        }
        self.schedule(hub, self.now + flush, Event::DiskDone(File::Borrowed));
    }

    /// A round is the work of the hub's own thread, so it stands still with the hub.
    pub(super) fn holds_up_round(&mut self, hub: NodeId, file: File) -> bool {
        let is_held_up = file == File::Borrowed && self.is_paused(hub);
        if is_held_up {
            self.schedule(hub, self.now + PAUSE_STEP, Event::DiskDone(file));
        }
        is_held_up
    }

    /// Carries out an operation that has had its time. Those of loans concern other nodes too.
    pub(super) fn apply_disk_op(&mut self, id: NodeId, file: File, op: Op) -> OpResult {
        let answer = |is_so: bool| if is_so { YES } else { 0 };
        match op {
            Op::Lend { loan, hub, len } => {
                let hub = self.sharers(id).into_iter().map(|node| (node, hub)).find(|&hub| self.lives(hub));
                let is_lent = hub.is_some() && self.machine_mut(id).disk.lend(file, loan, len);
                self.loans.0.insert(loan, Loan { lender: id, hub, is_open: true, receipts: Vec::new() });
                Ok(vec![answer(is_lent)])
            }
            Op::Collect { loans, ends } => {
                let mut receipts = Vec::new();
                for loan in loans {
                    let Some(loan) = self.loans.0.get_mut(&loan) else { continue };
                    loan.is_open &= !ends;
                    receipts.append(&mut loan.receipts);
                }
                Ok(receipts)
            }
            Op::IsBorrowed => Ok(vec![answer(self.is_borrowed(id, file))]),
            Op::WriteLent(_) if self.machine(id).disk.trouble == Some(DiskTrouble::FailedSyncs) => {
                Err("input/output error".into())
            }
            Op::WriteLent(writes) => {
                Ok(writes.iter().map(|write| answer(self.finish_lent_write(write))).collect())
            }
            op => self.machines[usize::from(id.0)].disk.apply(file, op, &mut self.rng),
        }
    }

    pub(super) fn borrowed_segments(&mut self, id: NodeId) -> Vec<u32> {
        let files = self.machine(id).disk.files().list();
        let borrowed = |file| match file {
            File::Segment(segment) if self.is_borrowed(id, file) => Some(segment),
            _ => None,
        };
        files.into_iter().filter_map(borrowed).collect()
    }

    /// Hubs let go of segments here, where it shows. One that has died has; one that runs does once the loan has ended, and
    /// no round of its needs the segment.
    fn is_borrowed(&mut self, id: NodeId, file: File) -> bool {
        let mut held = self.machine_mut(id).disk.take_loans(file);
        held.retain(|&name| {
            let Some(hub) = self.loans.0.get(&name).and_then(|loan| loan.hub) else { return false };
            let is_written = match self.machine(hub.0).disk.under_way(File::Borrowed) {
                Some(Op::WriteLent(writes)) => writes.iter().any(|write| write.loan == name),
                _ => false,
            };
            let is_open = self.is_open(name);
            let is_held =
                self.lives(hub) && (is_open || is_written || !self.has_name(hub) || self.is_paused(hub.0));
            match self.loans.0.get_mut(&name).filter(|_| !is_held) {
                Some(loan) if is_open => loan.hub = None,
                Some(_) => _ = self.loans.0.remove(&name),
                None => {}
            }
            is_held
        });
        held.iter().for_each(|&loan| _ = self.machine_mut(id).disk.lend(file, loan, 0));
        !held.is_empty()
    }

    fn finish_lent_write(&mut self, write: &LentWrite) -> bool {
        let flushes = !self.setup.settings.has_planted(Bug::SkipFlushOfLoans);
        let is_taken = self.on_lent_disk(write.loan, |disk| disk.finish_lent(write, flushes))
            && self.is_open(write.loan);
        if let Some(loan) = self.loans.0.get_mut(&write.loan).filter(|_| is_taken) {
            loan.receipts.extend(&write.receipt);
        }
        is_taken
    }

    fn is_open(&self, name: LoanId) -> bool {
        let lasts = self.setup.settings.has_planted(Bug::LoanOutlivesLender);
        self.loans
            .0
            .get(&name)
            .is_some_and(|loan| loan.is_open && (lasts || self.lives((loan.lender, name.0))))
    }

    /// Returns whether the hub has the segment, and `change` has succeeded on a disk of the lender's.
    fn on_lent_disk(&mut self, loan: LoanId, mut change: impl FnMut(&mut Disk) -> bool) -> bool {
        let Some(loan) = self.loans.0.get(&loan).filter(|loan| loan.hub.is_some()) else { return false };
        let machine = self.machine_mut(loan.lender);
        change(&mut machine.disk) || machine.twin.as_mut().is_some_and(|twin| change(&mut twin.disk))
    }

    fn has_name(&self, (id, process): (NodeId, Incarnation)) -> bool {
        self.machine(id).process.as_ref().is_some_and(|running| running.incarnation == process)
    }

    fn lives(&self, (id, process): (NodeId, Incarnation)) -> bool {
        let frozen = self.machine(id).twin.as_ref().and_then(|twin| twin.process.as_ref());
        self.has_name((id, process)) || frozen.is_some_and(|frozen| frozen.incarnation == process)
    }
}
