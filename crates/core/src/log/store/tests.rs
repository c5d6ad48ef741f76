//! One store and its hubs' pens, through loan after loan. Links break, the member restarts and the power fails far more
//! often than in a simulated cluster, and a hub's write may land at any later time.

use super::*;
use crate::types::disk::{LentWrite, LoanId};
use crate::types::messages::ToFanout;
use crate::types::settings::Settings;
use crate::types::{Incarnation, NodeId};

/// The first seed in which each shows. Some take too long to search for in every run.
const CATCHES: [(Bug, u64); 6] = [
    (Bug::ReuseBorrowedSegment, 13),
    (Bug::LendOverLateRecord, 1),
    (Bug::WriteBehindLateListing, 4088),
    (Bug::ListOlderCopy, 177_046),
    (Bug::LendOverStray, 0),
    (Bug::LendRestOverStray, 227),
];
/// These showed one each in an earlier form of the walk.
const OLD_CATCHES: [u64; 4] = [4848, 11_889, 12_219, 38_095];
const SEEDS: u64 = 2000;
const STEPS: usize = 1500;

struct Walk {
    rng: fastrand::Rng,
    cx: Context,
    store: FragmentStore,
    files: BTreeMap<File, Vec<u8>>,
    ops: Vec<(OpId, File, Op)>,
    /// The file of each loan, while that has its name; and the receipts of those that have not ended.
    lent: BTreeMap<LoanId, File>,
    receipts: BTreeMap<LoanId, Vec<u8>>,
    pen: Option<Pen>,
    /// The hubs' writes that are under way, and whether each has landed.
    rounds: Vec<(LentWrite, bool)>,
    next: u64,
    progress: Progress,
    counted: Vec<Key>,
    /// For so many more steps a restarted member catches up, and lends nothing.
    catching_up: u32,
}

fn walk(seed: u64, plant: impl Fn(&mut Settings)) {
    let mut settings = Settings::new(NodeId(0), Vec::new());
    settings.limits.segment_bytes = (4 + seed % 5) * ALIGN as u64;
    plant(&mut settings);
    let mut walk = Walk {
        rng: fastrand::Rng::with_seed(seed),
        cx: Context::new(Time(0), settings, Incarnation::default(), seed),
        store: FragmentStore::default(),
        files: BTreeMap::new(),
        ops: Vec::new(),
        lent: BTreeMap::new(),
        receipts: BTreeMap::new(),
        pen: None,
        rounds: Vec::new(),
        next: 1,
        progress: Progress::default(),
        counted: Vec::new(),
        catching_up: 0,
    };
    for _ in 0..STEPS {
        walk.step();
        walk.poll();
    }
}

impl Walk {
    fn step(&mut self) {
        match self.rng.u8(..100) {
            0..50 => self.finish_op(),
            50..65 => self.deal(),
            65..85 => self.advance_round(),
            85..95 => self.store.collect(&mut self.cx),
            95..98 => {
                self.forget_member();
                self.store.recall(&mut self.cx);
            }
            _ => self.restart(),
        }
    }

    fn poll(&mut self) {
        self.store.marks.take_for_whole();
        if self.store.is_loaded() {
            match self.catching_up {
                0 => self.store.lend(&mut self.cx, Incarnation::default()),
                _ => self.catching_up -= 1,
            }
            self.store.write(&mut self.cx);
            self.counted.retain(|&(_, epoch)| epoch >= self.progress.log_start);
            let unread =
                Vec::from_iter(self.receipts.values().flat_map(|bytes| FragmentStore::receipted(bytes)));
            let is_kept = |key| self.store.index.contains_key(key) || unread.contains(key);
            assert!(self.counted.iter().all(is_kept), "a counted batch is lost");
        }
        for effect in self.cx.effects.drain(..) {
            let Effect::Disk(id, file, op) = effect else { panic!("the store has stopped") };
            self.ops.push((id, file, op));
        }
    }

    fn deal(&mut self) {
        let is_busy = |pen: &Pen| self.rounds.iter().any(|(write, _)| write.loan == pen.loan);
        if !self.store.is_loaded() || self.pen.as_ref().is_some_and(is_busy) {
            return;
        }
        if let Some(pen) = self.pen.as_ref().filter(|_| self.rng.u8(..8) == 0) {
            let mark = pen.mark(self.cx.settings.disk_salt, (ViewTag::default(), Epoch(0)));
            self.check_lent_pages(&mark);
            return self.rounds.push((mark, false));
        }
        let log_start = Epoch(self.next.saturating_sub(self.rng.u64(..8)));
        self.progress.log_start = self.progress.log_start.max(log_start);
        let epochs = self.next..self.next + self.rng.u64(1..=6);
        let batch = Arc::new(ByteBuf::from(vec![7; self.rng.usize(..ALIGN / 2)]));
        let batches = Vec::from_iter(epochs.map(|epoch| ((ViewTag::default(), Epoch(epoch)), batch.clone())));
        if let Some(pen) = &mut self.pen {
            match pen.write(self.cx.settings.disk_salt, Some(self.progress), &batches) {
                Some(write) => {
                    self.check_lent_pages(&write);
                    self.rounds.push((write, false));
                }
                None => {
                    self.store.take_back(&mut self.cx, pen.loan);
                    (self.pen, self.cx.now) = (None, self.cx.now + self.cx.settings.timing.suspect_after);
                }
            }
        } else if !self.store.is_lent() {
            let (tag, epoch) = batches[0].0;
            self.store.progress_mut().merge(self.progress);
            match self.store.holds(tag, epoch) {
                true => self.count(vec![(tag, epoch)]),
                false => _ = self.store.push(tag, epoch, batch),
            }
        }
    }

    fn count(&mut self, keys: Vec<Key>) {
        self.next = keys.iter().map(|(_, epoch)| epoch.0 + 1).fold(self.next, u64::max);
        self.counted.extend(keys);
    }

    fn advance_round(&mut self) {
        let Some(place) = self.rng.choice(0..self.rounds.len()) else { return };
        // A write that is late is often very late.
        if !self.receipts.contains_key(&self.rounds[place].0.loan)
            && !self.rounds[place].1
            && self.rng.u8(..4) > 0
        {
            return;
        }
        let (write, has_landed) = self.rounds.remove(place);
        if !has_landed {
            if let Some(&file) = self.lent.get(&write.loan) {
                self.land(file, write.offset, &write.data);
            }
            self.rounds.push((write, true));
        } else if let Some(receipts) = self.receipts.get_mut(&write.loan) {
            receipts.extend(&write.receipt);
            self.count(FragmentStore::receipted(&write.receipt).collect());
        }
    }

    fn land(&mut self, file: File, offset: u64, data: &[u8]) {
        let (bytes, end) = (self.files.entry(file).or_default(), offset as usize + data.len());
        bytes.resize(bytes.len().max(end), 0);
        bytes[offset as usize..end].copy_from_slice(data);
        self.check_index();
    }

    fn check_index(&self) {
        for (key, place) in &self.store.index {
            let pages =
                &self.files[&File::Segment(place.segment)][place.offset as usize..place.end() as usize];
            let start = Address { node: self.cx.me, segment: place.segment, offset: place.offset };
            let records = record::read_all(self.cx.settings.disk_salt, start, pages).unwrap();
            let mut found = records.iter().flat_map(|record| &record.batches);
            assert!(found.any(|(found, _)| found == key), "a listed batch has been written over");
        }
    }

    /// If its segment's opening rots, a start lists any intact record. So none that is needed may lie ahead of a pen.
    fn check_lent_pages(&self, write: &LentWrite) {
        let Some(file @ &File::Segment(segment)) = self.lent.get(&write.loan) else { return };
        let pages = &self.files[file][write.offset as usize..];
        let start = Address { node: self.cx.me, segment, offset: write.offset };
        let records = record::read_all(self.cx.settings.disk_salt, start, pages).unwrap();
        let mut batches = records.iter().flat_map(|record| &record.batches);
        assert!(batches.all(|&((_, epoch), _)| epoch < self.progress.log_start), "a stray has been lent");
    }

    /// The hub will send again whatever is not yet durable.
    fn forget_member(&mut self) {
        self.pen = None;
        self.next = self.next.saturating_sub(self.rng.u64(..4)).max(self.progress.log_start.0);
    }

    fn is_borrowed(&self, file: File) -> bool {
        self.rounds.iter().any(|(write, _)| self.lent.get(&write.loan) == Some(&file))
    }

    fn restart(&mut self) {
        self.forget_member();
        self.receipts.clear();
        if self.rng.u8(..5) == 0 {
            self.cut_power();
        }
        self.ops.clear();
        let files = Vec::from_iter(self.files.iter().map(|(&file, bytes)| (file, bytes.len() as u64)));
        let borrowed = Vec::from_iter(files.iter().filter_map(|&(file, _)| match file {
            File::Segment(segment) if self.is_borrowed(file) => Some(segment),
            _ => None,
        }));
        self.cx.incarnation.0 += 1;
        self.catching_up = self.rng.u32(..120).saturating_sub(80);
        self.store = FragmentStore::new(&mut self.cx, &files, &borrowed);
    }

    /// Any page of a write that is under way may land.
    fn cut_power(&mut self) {
        let own = self.ops.drain(..).filter_map(|(_, file, op)| match op {
            Op::Write { offset, data, .. } => Some((file, offset, data)),
            _ => None,
        });
        let lent = self.rounds.drain(..);
        let lent =
            lent.filter_map(|(write, _)| Some((*self.lent.get(&write.loan)?, write.offset, write.data)));
        for (file, offset, data) in Vec::from_iter(own.chain(lent)) {
            for (offset, page) in (offset..).step_by(ALIGN).zip(data.chunks(ALIGN)) {
                if self.rng.bool() {
                    self.land(file, offset, page);
                }
            }
        }
    }

    fn finish_op(&mut self) {
        let Some(&(_, file, _)) = self.rng.choice(&self.ops) else { return };
        let (id, _, op) = self.ops.remove(self.ops.iter().position(|op| op.1 == file).unwrap());
        let (answer, was_loaded) = (self.apply(file, op), self.store.is_loaded());
        let stored = self.store.disk_done(&mut self.cx, id, &answer);
        self.count(stored);
        if !was_loaded {
            self.check_index();
        }
        match (self.store.lending_done(&mut self.cx, id, &answer, &[]), &mut self.pen) {
            (Some(ToFanout::Lend(bytes)), pen) => *pen = Pen::decode(&bytes),
            (Some(ToFanout::LendNext { loan, segment, .. }), Some(pen)) => pen.next = Some((loan, segment)),
            _ => {}
        }
    }

    fn apply(&mut self, file: File, op: Op) -> Vec<u8> {
        let mut answer = Vec::new();
        match op {
            Op::Write { offset, data, .. } => self.land(file, offset, &data),
            Op::Allocate { len } => self.land(file, len, &[]),
            Op::Read { offset, len } => {
                let rest =
                    self.files.get(&file).and_then(|bytes| bytes.get(offset as usize..)).unwrap_or(&[]);
                answer.extend(&rest[..len.min(rest.len())]);
            }
            Op::Remove => {
                self.files.remove(&file);
                self.lent.retain(|_, lent| *lent != file);
            }
            Op::Lend { loan, .. } => {
                self.lent.insert(loan, file);
                self.receipts.insert(loan, Vec::new());
                answer.push(true.into());
            }
            Op::Collect { loans, ends } => {
                for loan in loans {
                    answer.extend(self.receipts.get_mut(&loan).map(std::mem::take).unwrap_or_default());
                    self.receipts.retain(|&open, _| open != loan || !ends);
                }
            }
            Op::IsBorrowed => answer.push(self.is_borrowed(file).into()),
            Op::WriteLent(_) => unreachable!("a store borrows nothing"),
        }
        answer
    }
}

#[test]
fn trap_79_nobody_writes_over_a_batch_that_a_member_lists() {
    (0..SEEDS).chain(OLD_CATCHES).chain(CATCHES.map(|(_, seed)| seed)).for_each(|seed| walk(seed, |_| {}));
}

#[test]
#[cfg(feature = "planted-bugs")]
fn the_walk_catches_each_weakened_rule() {
    for (bug, seed) in CATCHES {
        let outcome = std::panic::catch_unwind(|| walk(seed, |settings| settings.planted = Some(bug)));
        assert!(outcome.is_err(), "{bug:?} went unnoticed");
    }
}
