//! Submits a workload's transactions to a world, and keeps the history that the checker reads.

mod job;

pub(crate) use job::{Job, Quirks, ballast, check_shadow, id_of, publishes, shadow_of};

use crate::{Ended, Outcome, World, ms};
use harbor_core::client::{Failure, Trace};
use harbor_core::{NodeId, Time, Value};
use harbor_workload::{Arrival, Generator, Micros, Record, Seen, Transaction, Verified, Violation, Workload};
use job::Work;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// How long a load or a census may go without any of its transactions committing.
const TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Clients {
    objects: u32,
    generators: Vec<Generator>,
    /// One for each node. An open transaction's entry is as it was when submitted.
    pub logs: Vec<Vec<Record>>,
    /// Reads that were answered outside any transaction's result. Each counts as a reader of its own.
    revealed: Vec<Record>,
    /// What hubs read when they ran calls, which a caller that gets no answer never learns.
    pub hosted_runs: Vec<Record>,
    /// The world's time at the workload's second 0.
    pub epoch: Time,
    pub may_publish: bool,
}

impl Clients {
    pub fn new(workload: &Workload, seed: u64) -> Clients {
        let generators = (0..workload.nodes).map(|node| Generator::new(workload, seed, node)).collect();
        Clients {
            objects: workload.objects,
            generators,
            logs: vec![Vec::new(); workload.nodes],
            revealed: Vec::new(),
            hosted_runs: Vec::new(),
            epoch: Time(0),
            may_publish: false,
        }
    }

    pub fn micros(&self, time: Time) -> Micros {
        time.0 as Micros - self.epoch.0 as Micros
    }

    pub fn time(&self, micros: Micros) -> Time {
        Time(self.epoch.0.saturating_add_signed(micros))
    }

    /// Nodes beyond the workload's share its generators, so their arrivals need numbers of their own.
    pub fn generator(&self, node: NodeId) -> &Generator {
        &self.generators[usize::from(node.0) % self.generators.len()]
    }

    pub fn submit(&mut self, world: &mut World<Job>, node: NodeId, arrival: Arrival, quirks: Quirks) {
        let job = self.job(world.now(), node, self.generator(node).transaction(arrival), quirks);
        world.submit(node, job);
    }

    fn job(&mut self, now: Time, node: NodeId, transaction: Transaction, quirks: Quirks) -> Job {
        let record = transaction.record(self.micros(now));
        self.logs.resize(self.logs.len().max(usize::from(node.0) + 1), Vec::new());
        let log = &mut self.logs[usize::from(node.0)];
        log.push(record.clone());
        let index = log.len() - 1;
        Job::Work(Box::new(Work {
            generator: self.generator(node).clone(),
            transaction,
            quirks: Quirks { may_publish: self.may_publish, ..quirks },
            record,
            index,
            confirming_since: None,
            revealed: Vec::new(),
        }))
    }

    /// Enters what has ended in the history, and shows each to `inspect`.
    pub fn collect(&mut self, world: &mut World<Job>, mut inspect: impl FnMut(&Ended<Job>)) {
        for job in world.take_hosted_runs() {
            if let Job::Work(work) = job {
                self.hosted_runs.push(work.record);
            }
        }
        for ended in world.take_ended() {
            inspect(&ended);
            let Job::Work(mut work) = ended.body else { continue };
            for (asked, answered, seen) in std::mem::take(&mut work.revealed) {
                self.note_revealed(self.micros(asked), self.micros(answered), &seen);
            }
            work.record.submitted = self.micros(ended.taken_at);
            let answered = self.micros(ended.ended_at);
            match ended.outcome {
                Outcome::Committed => work.record.answer(answered, Ok(()), &ended.trace),
                Outcome::Failed(failure) => work.record.answer(answered, Err(failure), &ended.trace),
                Outcome::Lost => {}
            }
            self.logs[usize::from(ended.node.0)][work.index] = work.record;
        }
    }

    /// What a census of these objects would see in their values.
    pub fn read_all(
        &self,
        node: NodeId,
        objects: Range<u32>,
        at: Micros,
        mut value_of: impl FnMut(u32) -> Value,
    ) -> Vec<Seen> {
        let generator = self.generator(node);
        let census = generator.census(objects, at);
        let mut run = generator.run(&census);
        while let Some(access) = run.next_access() {
            run.read(&value_of(access.object));
        }
        run.seen().to_vec()
    }

    /// Enters in the history that `seen` was the state at some moment between these two.
    pub fn note_revealed(&mut self, asked: Micros, answered: Micros, seen: &[Seen]) {
        let mut record = self.generators[0].census(0..0, asked).record(asked);
        record.seed = crate::object_id(self.revealed.len() as u64).0;
        // It is not part of the census, which must be complete by itself.
        record.arrival.stream -= 1;
        record.finish_run(seen);
        record.answer(answered, Ok(()), &Trace::default());
        self.revealed.push(record);
    }

    /// Kills every node, so that the history shows what the transactions still open have read and written.
    pub fn close(&mut self, world: &mut World<Job>) {
        world.nodes().into_iter().for_each(|node| world.kill(node));
        self.collect(world, |_| {});
        // A frozen process comes to its transactions after its stand-in has taken later ones.
        self.logs.iter_mut().for_each(|log| log.sort_by_key(|record| record.submitted));
        if !self.revealed.is_empty() {
            self.revealed.sort_by_key(|record| record.submitted);
            self.logs.push(std::mem::take(&mut self.revealed));
        }
    }

    pub fn check(&self, workload: &Workload) -> Result<Verified, Violation> {
        harbor_workload::check_with_calls(workload, &self.logs, self.hosted_runs.iter().cloned())
    }

    /// Each node loads an even share, `batch` objects at a time. `progress` hears how many are done.
    pub fn load(&mut self, world: &mut World<Job>, nodes: &[NodeId], batch: u32, progress: impl FnMut(u32)) {
        let load =
            |clients: &mut Clients, _, node, objects| Job::Load(clients.generator(node).clone(), objects);
        let done = self.cover(world, nodes, batch, progress, load);
        assert!(done, "the objects could not be loaded\n{}", world.describe());
    }

    /// Reads every object through these nodes, in turns, which show that the directory has lost none. Returns false if the cluster would not answer.
    pub fn census(
        &mut self,
        world: &mut World<Job>,
        nodes: &[NodeId],
        (batch, shadowed): (u32, u32),
        progress: impl FnMut(u32),
    ) -> bool {
        let quirks = Quirks {
            shadowed,
            locks_reads: true,
            reads_shadows: true,
            declares_shadows: true,
            ..Quirks::default()
        };
        self.cover(world, nodes, batch, progress, |clients, now, node, objects| {
            let transaction = clients.generator(node).census(objects, clients.micros(now));
            clients.job(now, node, transaction, quirks)
        })
    }

    /// Commits one job for each batch of objects, one at a time on each node, and repeats those that fail.
    fn cover(
        &mut self,
        world: &mut World<Job>,
        nodes: &[NodeId],
        batch: u32,
        mut progress: impl FnMut(u32),
        job: impl Fn(&mut Clients, Time, NodeId, Range<u32>) -> Job,
    ) -> bool {
        let edge = |share: usize| (u64::from(self.objects) * share as u64 / nodes.len() as u64) as u32;
        let shares = nodes.iter().enumerate().map(|(index, &node)| (node, edge(index)..edge(index + 1)));
        let mut idle: Vec<(NodeId, Range<u32>)> = shares.collect();
        let (mut busy, mut done, mut deadline) = (BTreeMap::new(), 0, world.now() + TIMEOUT);
        while done < self.objects && world.now() < deadline {
            for (node, left) in idle.drain(..).filter(|(_, left)| !left.is_empty()) {
                let next = left.start..left.end.min(left.start.saturating_add(batch));
                let job = job(self, world.now(), node, next.clone());
                busy.insert(world.submit(node, job), (next, left));
            }
            world.run_for(ms(5));
            self.collect(world, |ended| {
                let Some((next, mut left)) = busy.remove(&ended.ticket) else { return };
                let doubtful = matches!(ended.outcome, Outcome::Lost | Outcome::Failed(Failure::Unknown));
                assert!(
                    !(doubtful && matches!(ended.body, Job::Load(..))),
                    "a load is in doubt, with no fault"
                );
                if ended.outcome == Outcome::Committed {
                    (left.start, done, deadline) =
                        (next.end, done + next.len() as u32, ended.ended_at + TIMEOUT);
                }
                idle.push((ended.node, left));
            });
            progress(done);
        }
        done == self.objects
    }
}
