//! Finding a worker for each job, within two bounds.
//!
//! **Seats** bound the workers that are at work, or bodies would keep each other from the cores. One that sleeps has
//! none, and waits for one when its run can go on.
//!
//! **Threads** are bounded by [`MAX_KEPT_THREADS`], or by the system. The runs that keep them may all be waiting for
//! the objects of one that has none. So that run is *set aside*, and gives its objects up at once. The oldest such
//! transaction then *claims* the next free worker, which waits while it fetches them again. Nobody loses a run.

use super::{Demand, Letter, Mailbox, Worker, WorkerId, WorkerPool, WorkerState};
use harbor_core::client::{MAX_BUSY_BODIES, RunId, TxnId};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// About how many threads the paused Rust bodies of one process may keep. Further runs wait to start.
pub const MAX_KEPT_THREADS: usize = 4096;
/// A node may have so many, whatever the others in its process have.
const LEAST_KEPT_THREADS: usize = 2 * MAX_BUSY_BODIES;
/// A worker with paused runs makes a poor poller, as the next long job would hold them up too. So a new thread is
/// started instead, unless this many workers are idle already.
const MOST_IDLE: usize = 4;
/// Rationed runs take so many of the seats at most. Each further one adds a seat, up to [`MAX_BUSY_BODIES`] runs.
const RATIONED_SEATS: usize = MAX_BUSY_BODIES * 3 / 4;

static WORKERS_IN_PROCESS: AtomicUsize = AtomicUsize::new(0);

/// Starts a thread for a worker, which waits on this mailbox. Says whether it could.
type Spawn<'a> = &'a mut dyn FnMut(WorkerId, Arc<Mailbox>) -> bool;

impl WorkerPool {
    /// Gives workers the jobs that the poller may not do, and makes another thread the poller if its own next job
    /// needs that. Returns the runs that it has set aside. Only the poller calls this.
    pub(in crate::runtime) fn assign(&mut self, spawn: Spawn) -> Vec<RunId> {
        self.fill_seats();
        if self.held_back_until.is_none() && !(self.dedicated.is_empty() && self.set_aside.is_empty()) {
            self.place_waiting_runs(spawn);
        }
        let mut set_aside = Vec::new();
        while let Some((run, demand)) = self.next_unstarted() {
            let may_start = demand.shares || self.may_keep_another();
            if may_start && !self.is_handed_out(demand) {
                self.appoint_poller(spawn);
                // Threads that are merely busy come free by themselves.
                if self.poller.map_or_else(|| !self.keeps_any(), |id| self.suits(id, demand)) {
                    break;
                }
            }
            self.withdraw(run);
            match may_start.then(|| self.spare_worker(spawn)).flatten() {
                Some(id) => self.hand(id, run, false),
                None => set_aside.extend(self.set_aside.insert(run).then_some(run)),
            }
        }
        if !self.calls.is_empty() {
            self.appoint_poller(spawn);
        }
        set_aside
    }

    /// The holder of the token may have one seat more than there are.
    #[cold]
    fn place_waiting_runs(&mut self, spawn: Spawn) {
        while let Some(&run) = self.dedicated.first().filter(|_| self.seats_taken() <= self.seats())
            && let Some(id) = self.spare_worker(spawn).or(self.free_poller())
        {
            self.withdraw(run);
            self.hand(id, run, true);
        }
        while let Some(&run) = self.set_aside.first().filter(|_| self.has_seat() && self.may_keep_another()) {
            // One claim is enough that none starves. Where threads are that few, the poller does more with the last.
            let is_first = self.claims.is_empty();
            if !is_first {
                self.appoint_poller(spawn);
            }
            let Some(id) = self.spare_worker(spawn).or(self.free_poller().filter(|_| is_first)) else {
                return;
            };
            self.withdraw(run);
            self.hand(id, run, false);
        }
    }

    /// Runs that each took the poller with them would start one wake-up after another, and the loop would leave its
    /// allocations on every thread. One alone costs nothing, since its thread goes on polling.
    pub(super) fn is_handed_out(&self, demand: Demand) -> bool {
        (demand.will_keep || demand.may_keep && self.wariness > 0) && self.keeps_any()
    }

    /// Whether the worker may start such a run.
    pub(super) fn suits(&self, id: WorkerId, demand: Demand) -> bool {
        let worker = &self.slots[id];
        !worker.is_kept() && (demand.shares || worker.paused == 0 && self.may_keep_another())
    }

    /// Has a worker that is not kept be the poller, or else the watchdog.
    fn appoint_poller(&mut self, spawn: Spawn) {
        // A kept one passes its seat on.
        if self.poller.map_or_else(|| self.has_seat(), |id| self.slots[id].is_kept()) {
            self.replace_poller(spawn);
        }
    }

    #[inline(never)]
    fn replace_poller(&mut self, spawn: Spawn) {
        self.poller = match self.idle.first().copied() {
            Some((paused, id)) if paused == 0 || self.idle.len() >= MOST_IDLE => Some(id),
            best => self.add_worker(spawn).or(best.map(|(_, id)| id)),
        };
        self.poller.into_iter().for_each(|id| self.wake_up(id));
    }

    /// One that has no run. The lowest numbers are used again and again, so that the others can leave.
    fn spare_worker(&mut self, spawn: Spawn) -> Option<WorkerId> {
        let spare = self.idle.first().filter(|(paused, _)| *paused == 0).map(|&(_, id)| id);
        spare.or_else(|| self.add_worker(spawn))
    }

    fn free_poller(&self) -> Option<WorkerId> {
        self.poller.filter(|&id| self.slots[id].is_free())
    }

    #[cold]
    fn add_worker(&mut self, spawn: Spawn) -> Option<WorkerId> {
        let id = self.vacant.last().copied().unwrap_or(self.slots.len());
        let worker = Worker { state: WorkerState::Asleep, ..Worker::default() };
        if self.refused_until.is_some() || !spawn(id, worker.mailbox.clone()) {
            return None;
        }
        match self.vacant.pop() {
            Some(_) => self.slots[id] = worker,
            None => self.slots.push(worker),
        }
        WORKERS_IN_PROCESS.fetch_add(1, Relaxed);
        self.idle.insert((0, id));
        Some(id)
    }

    /// Gives a run to a worker that has no other, and keeps the worker for the run's transaction until a run begins.
    #[inline(never)]
    pub(super) fn hand(&mut self, id: WorkerId, run: RunId, has_token: bool) {
        self.claims.insert(run.txn, id);
        (self.slots[id].is_claimed, self.slots[id].has_token) = (true, has_token);
        self.resume(id, run);
    }

    /// The transaction's run has begun, or it has ended.
    pub(in crate::runtime) fn drop_claim(&mut self, txn: TxnId) {
        if !self.claims.is_empty() {
            self.drop_any_claim(txn);
        }
    }

    #[inline(never)]
    fn drop_any_claim(&mut self, txn: TxnId) {
        let Some(id) = self.claims.remove(&txn) else { return };
        self.slots[id].is_claimed = false;
        if self.slots[id].state == WorkerState::Asleep {
            self.slots[id].has_token = false;
            self.idle.insert((0, id));
        }
    }

    /// The watchdog included.
    pub fn threads(&self) -> usize {
        1 + self.workers()
    }

    fn workers(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }

    /// The idle workers of other nodes count, since they have their memory until they leave.
    fn may_keep_another(&self) -> bool {
        self.workers() - self.idle.len() < LEAST_KEPT_THREADS || self.process_may_keep_another()
    }

    /// Out of line, or the count's page would be read ahead of the test above.
    #[cold]
    #[inline(never)]
    fn process_may_keep_another(&self) -> bool {
        WORKERS_IN_PROCESS.load(Relaxed) - self.idle.len() < MAX_KEPT_THREADS
    }

    /// Whether a worker waits with a run of its own.
    pub(super) fn keeps_any(&self) -> bool {
        self.workers() > self.idle.len() + self.awake.len()
            || self.awake.iter().any(|&id| self.slots[id].is_kept())
    }
}

/// Seats, sleeping and waking.
impl WorkerPool {
    pub(in crate::runtime) fn resume(&mut self, id: WorkerId, run: RunId) {
        let worker = &mut self.slots[id];
        worker.ready.push_back(run);
        if worker.has_token {
            self.wake_up(id);
        } else if worker.state == WorkerState::Asleep {
            worker.state = WorkerState::Unseated;
            self.idle.remove(&(worker.paused, id));
            self.unseated.push_back(id);
            self.fill_seats();
        }
    }

    /// It waits on its mailbox from here on.
    pub(in crate::runtime) fn go_to_sleep(&mut self, id: WorkerId) {
        self.awake.retain(|&other| other != id);
        let worker = &mut self.slots[id];
        worker.state = WorkerState::Asleep;
        if !worker.is_kept() {
            self.idle.insert((worker.paused, id));
        }
        self.fill_seats();
    }

    /// The next worker that waits for an errand, and the run that it is to go on with.
    pub(in crate::runtime) fn next_seated(&mut self) -> Option<(WorkerId, RunId)> {
        self.seated.pop_front().map(|id| (id, self.slots[id].ready[0]))
    }

    pub(in crate::runtime) fn send(&self, id: WorkerId, letter: Letter) {
        self.slots[id].mailbox.send(letter);
    }

    pub(in crate::runtime) fn end_errand(&mut self, id: WorkerId, paused: usize) {
        self.end_job(id, paused);
        match self.slots[id].ready.is_empty() {
            _ if self.stopped => {}
            true => self.go_to_sleep(id),
            false => self.seated.push_back(id),
        }
    }

    /// Whether it sleeps, and nothing needs it.
    pub(in crate::runtime) fn is_spare(&self, id: WorkerId) -> bool {
        self.idle.contains(&(0, id))
    }

    /// Its thread ends.
    pub(in crate::runtime) fn remove(&mut self, id: WorkerId) {
        self.awake.retain(|&other| other != id);
        self.idle.remove(&(0, id));
        self.slots[id].state = WorkerState::Awake;
        self.vacant.push(id);
        WORKERS_IN_PROCESS.fetch_sub(1, Relaxed);
    }

    pub(in crate::runtime) fn stop(&mut self) {
        (self.stopped, self.poller) = (true, None);
        for id in 0..self.slots.len() {
            self.wake_up(id);
            self.send(id, Letter::Summons);
        }
        self.seated.clear();
    }

    fn fill_seats(&mut self) {
        while let Some(&id) = self.unseated.front().filter(|_| self.has_seat()) {
            self.wake_up(id);
        }
    }

    #[inline(never)]
    fn wake_up(&mut self, id: WorkerId) {
        let worker = &mut self.slots[id];
        match std::mem::replace(&mut worker.state, WorkerState::Awake) {
            WorkerState::Awake => return,
            WorkerState::Asleep => _ = self.idle.remove(&(worker.paused, id)),
            WorkerState::Unseated => {
                let place = self.unseated.iter().position(|&other| other == id);
                self.unseated.remove(place.expect("it waits for a seat"));
            }
        }
        self.awake.push(id);
        match worker.is_kept() && !self.stopped {
            true => self.seated.push_back(id),
            false => worker.mailbox.send(Letter::Summons),
        }
    }

    pub(super) fn has_seat(&self) -> bool {
        self.awake.len() < MAX_BUSY_BODIES || self.seats_taken() < self.seats()
    }

    /// The poller needs none between its jobs.
    fn seats_taken(&self) -> usize {
        let has_seat = |id: WorkerId| match &self.slots[id].job {
            Some(job) => !job.is_replaced,
            None => self.poller != Some(id),
        };
        self.awake.iter().filter(|&&id| has_seat(id)).count()
    }

    fn seats(&self) -> usize {
        MAX_BUSY_BODIES + self.rationed_on_threads().min(MAX_BUSY_BODIES).saturating_sub(RATIONED_SEATS)
    }
}
