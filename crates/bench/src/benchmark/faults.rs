//! Carries out a workload's faults, and remembers what really happened.

use super::agent::{self, Progress, Request};
use super::clock::Clock;
use super::hosts::{Activity, Hosts, Order};
use crate::launcher::LocalCluster;
use anyhow::Result;
use harbor::NodeId;
use harbor_admin::monitor::{ClusterStatus, NodeStatus};
use harbor_admin::words;
use harbor_workload::report::{Death, Injected};
use harbor_workload::{Action, Micros, Observer, Step, Target, Workload, timeline};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// Roles and holdings are polled this long before a fault, so that the fault itself is on time. A poll
/// waits for paused nodes, and so must begin earlier while there are any.
const POLL_LEAD: Micros = 200_000;
const POLL_LEAD_WITH_PAUSED: Micros = 1_400_000;
/// A fault that comes this soon after a poll does without another, unless roles decide its victims.
const POLL_LASTS: Micros = 2_000_000;

pub struct Faults {
    workload: Workload,
    seed: u64,
    clock: Clock,
    cluster: Arc<LocalCluster>,
    steps: VecDeque<Step>,
    /// The victims of rewinds that could be chosen at second 0. `None` until the disks are saved.
    chosen_early: Option<BTreeMap<usize, Vec<usize>>>,
    /// The latest, and when it was taken.
    poll: Option<(Micros, ClusterStatus)>,
    /// Whether that was for the next step.
    polled: bool,
    pub injected: Vec<Injected>,
    /// The final counters of each process that we killed.
    pub killed_progress: Vec<Progress>,
    pub deaths: Vec<Death>,
}

impl Faults {
    pub fn new(workload: &Workload, seed: u64, clock: Clock, cluster: Arc<LocalCluster>) -> Faults {
        // A fault that would outlast the run ends with it, for the census.
        let steps = timeline(&workload.faults)
            .into_iter()
            .map(|step| Step { at: step.at.min(workload.end()), ..step });
        Faults {
            steps: steps.collect(),
            workload: workload.clone(),
            chosen_early: None,
            poll: None,
            polled: false,
            injected: Vec::new(),
            killed_progress: Vec::new(),
            deaths: Vec::new(),
            seed,
            clock,
            cluster,
        }
    }

    /// When to call [`Faults::act`] next.
    pub fn next_time(&self) -> Option<Micros> {
        let step = self.steps.front()?;
        if self.chosen_early.is_none() {
            return Some(0);
        }
        if !self.needs_poll(step) {
            return Some(step.at);
        }
        let none_paused = self.under(|action| action == Action::Pause).is_empty();
        Some(step.at - if none_paused { POLL_LEAD } else { POLL_LEAD_WITH_PAUSED })
    }

    /// Does the next thing, and says what, if it is worth saying.
    pub fn act(&mut self, hosts: &mut Hosts) -> Result<Option<String>> {
        let Some(&step) = self.steps.front() else { return Ok(None) };
        if self.chosen_early.is_none() {
            self.save_disks(hosts)?;
            return Ok(None);
        }
        if self.needs_poll(&step) {
            (self.poll, self.polled) = (Some((self.clock.now(), self.cluster.status())), true);
            return Ok(None);
        }
        self.steps.pop_front();
        self.polled = false;
        if step.undo { self.undo(hosts, step.fault) } else { self.apply_fault(hosts, step.fault) }.map(Some)
    }

    fn needs_poll(&self, step: &Step) -> bool {
        let by_role = matches!(self.workload.faults[step.fault].target, Target::Role(_) | Target::Holder(_));
        let recent = self.poll.as_ref().is_some_and(|(taken, _)| step.at < taken + POLL_LASTS);
        !step.undo && !self.polled && (by_role || !recent)
    }

    /// The nodes that are now under a fault of some kinds.
    pub fn under(&self, kinds: impl Fn(Action) -> bool) -> BTreeSet<usize> {
        let active = self.injected.iter().filter(|injected| injected.undone.is_none());
        let active = active.filter(|injected| kinds(self.workload.faults[injected.fault].action));
        active.flat_map(|injected| injected.nodes.iter().copied()).collect()
    }

    /// Those of these nodes that have no process, though no fault wants that.
    pub fn find_deaths(&self, hosts: &mut Hosts, nodes: impl Iterator<Item = usize>) -> Result<Vec<Death>> {
        let killed = self.under(Action::kills);
        hosts.find_dead(ids(nodes.filter(|node| !killed.contains(node))))
    }

    /// Faults that last for good stay through the census, unless they leave no majority to take it.
    pub fn allow_census(&mut self, hosts: &mut Hosts) -> Result<Vec<String>> {
        let lost = self.under(|action| action != Action::Slow).len();
        if lost <= self.workload.topology().minority() || self.workload.evict_after_s.is_some() {
            return Ok(Vec::new());
        }
        let active = self.injected.iter().filter(|injected| injected.undone.is_none());
        let active: Vec<usize> = active.map(|injected| injected.fault).collect();
        active.into_iter().map(|fault| self.undo(hosts, fault)).collect()
    }

    /// Copying every disk would disturb the run, so victims are chosen now where their target allows it.
    fn save_disks(&mut self, hosts: &mut Hosts) -> Result<()> {
        let (mut chosen, mut saved) = (BTreeMap::new(), BTreeSet::new());
        for (index, fault) in
            self.workload.faults.iter().enumerate().filter(|(_, fault)| fault.action == Action::Rewind)
        {
            if matches!(fault.target, Target::Holder(_) | Target::Busiest(_) | Target::Role(_)) {
                saved.extend(0..self.workload.nodes);
            } else {
                saved.extend(
                    chosen.entry(index).or_insert(self.choose(index, &RunObserver::default())).iter(),
                );
            }
        }
        self.chosen_early = Some(chosen);
        hosts.order::<()>(Order::SaveDisks(ids(saved))).map(drop)
    }

    fn choose(&self, index: usize, observer: &RunObserver) -> Vec<usize> {
        let seed = self.seed.wrapping_add((index as u64) << 32);
        self.workload.faults[index].target.resolve(&self.workload.topology(), observer, seed)
    }

    fn apply_fault(&mut self, hosts: &mut Hosts, index: usize) -> Result<String> {
        let (_, poll) = self.poll.as_ref().expect("a poll comes before the first fault");
        let fault = &self.workload.faults[index];
        let mut observer = RunObserver {
            statuses: poll.nodes.iter().map(|status| (status.id.0.into(), status)).collect(),
            down: self.under(|action| action != Action::Slow),
            activity: Vec::new(),
        };
        if matches!(fault.target, Target::Holder(_) | Target::Busiest(_)) {
            observer.activity = hosts.order::<Vec<Activity>>(Order::Observe { fault: index })?.concat();
        }
        let early = self.chosen_early.as_ref().and_then(|chosen| chosen.get(&index).cloned());
        let nodes = early.unwrap_or_else(|| self.choose(index, &observer));
        if fault.action.kills() {
            // The fault's end would start them again, and hide that.
            self.deaths.extend(self.find_deaths(hosts, nodes.iter().copied())?);
            let reachable = ids(nodes.iter().copied().filter(|node| !observer.down.contains(node)));
            let answers =
                agent::ask_all(&self.cluster, &reachable, |_| Request::Progress, Duration::from_millis(200));
            self.killed_progress.extend(answers.into_iter().flatten());
        }
        let begun = self.clock.now();
        hosts.order::<()>(Order::Strike {
            action: fault.action,
            nodes: ids(nodes.clone()),
            delay: fault.delay(),
        })?;

        let statuses = nodes.iter().filter_map(|node| observer.statuses.get(node));
        let objects_held = statuses.map(|status| status.objects_held as u64).sum();
        let roles: BTreeSet<String> = nodes.iter().flat_map(|&node| observer.roles(node)).collect();
        let said = format!(
            "{:.1} s: {} {}",
            begun as f64 / 1e6,
            fault.action.name(),
            victims(&nodes, &fault.target)
        );
        let roles = roles.into_iter().collect();
        self.injected.push(Injected { fault: index, nodes, begun, undone: None, objects_held, roles });
        Ok(said)
    }

    fn undo(&mut self, hosts: &mut Hosts, index: usize) -> Result<String> {
        let (fault, now) = (&self.workload.faults[index], self.clock.now());
        let injected = self.injected.iter_mut().find(|injected| injected.fault == index);
        let injected = injected.expect("a fault begins before it ends");
        injected.undone = Some(now);
        let mut nodes = injected.nodes.clone();
        // A node stays dead, or paused, for as long as any fault wants it so.
        let (verb, still_held) = match fault.action {
            Action::Kill | Action::Wipe | Action::Rewind | Action::WipeStore | Action::Stop => {
                ("restart", self.under(Action::kills))
            }
            Action::Pause => ("resume", self.under(|action| action == Action::Pause)),
            Action::Isolate | Action::Slow => ("heal", BTreeSet::new()),
        };
        nodes.retain(|node| !still_held.contains(node));
        let said = format!("{:.1} s: {verb} {}", now as f64 / 1e6, victims(&nodes, &fault.target));
        hosts.order::<()>(Order::Undo { action: fault.action, nodes: ids(nodes), delay: fault.delay() })?;
        Ok(said)
    }
}

#[derive(Default)]
struct RunObserver<'a> {
    statuses: BTreeMap<usize, &'a NodeStatus>,
    down: BTreeSet<usize>,
    /// Only for the targets that need it.
    activity: Vec<Activity>,
}

impl Observer for RunObserver<'_> {
    fn is_up(&self, node: usize) -> bool {
        !self.down.contains(&node)
    }

    fn roles(&self, node: usize) -> Vec<String> {
        self.statuses.get(&node).map(|status| roles_of(status)).unwrap_or_default()
    }

    fn work_done(&self, node: usize) -> u64 {
        self.activity[node].cpu.as_micros() as u64
    }

    fn last_ran(&self, node: usize, _: u32) -> Option<Micros> {
        self.activity[node].last_ran
    }
}

pub fn roles_of(status: &NodeStatus) -> Vec<String> {
    status.roles.iter().map(|role| role.name().to_owned()).collect()
}

pub fn ids(nodes: impl IntoIterator<Item = usize>) -> Vec<NodeId> {
    nodes.into_iter().map(|node| NodeId(node as u16)).collect()
}

fn victims(nodes: &[usize], target: &Target) -> String {
    if nodes.is_empty() { format!("nobody ({target})") } else { words::nodes(ids(nodes.iter().copied())) }
}
