//! One audit from start to verdict.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use crate::check::{Promise, Violation, check, longest_wait, longest_waking, most_conflicts};
use crate::cluster::{Cluster, HANDOFFS, Node, PACKS, ROUNDS, TICKS};
use crate::faults::{Episode, FaultInjector};
use crate::guests;
use crate::history::{Answer, FIRST_GUEST, History, Request, State, Way};
use crate::load::{Clients, Load, Login, Server};
use crate::shim::Shim;

/// Only a cluster that is stuck takes this long, even on a crowded machine.
const TIMEOUT: Duration = Duration::from_secs(120);
const CALM: Duration = Duration::from_secs(3);

pub struct Plan {
    /// The `harbor` program.
    pub program: PathBuf,
    /// Must not exist. It is removed afterwards, unless it holds evidence.
    pub dir: PathBuf,
    /// At least three, so that there is a minority.
    pub nodes: usize,
    pub clients: Clients,
    /// Decides the faults. Which nodes hold roles, and all timing, differ from run to run.
    pub seed: u64,
    pub episodes: Vec<Episode>,
    pub answer_within: Duration,
    /// Gives busy cells a tick of so many milliseconds. The load must then be enough to make them tick.
    pub tick_ms: Option<u16>,
    /// Gives the nodes of each rack a store.
    pub stores: bool,
    /// Members to a hub, if not the default.
    pub cell_size: Option<u16>,
    /// The program of each guest.
    pub guests: Vec<PathBuf>,
}

pub struct Verdict {
    pub history: History,
    pub violations: Vec<Violation>,
}

/// Starts a local cluster, and plays the plan's episodes against it under load.
pub fn audit(plan: &Plan) -> Result<Verdict> {
    ensure!(plan.stores || !plan.episodes.contains(&Episode::LostStores), "`lost-stores` needs --stores");
    fs::create_dir(&plan.dir).with_context(|| format!("cannot make {}", plan.dir.display()))?;
    let mut rng = Rng::with_seed(plan.seed);
    let shim = plan.episodes.iter().any(|episode| episode.needs_shim()).then(|| Shim::build(&plan.dir));
    // One store for all could never be lost.
    let sites = if rng.bool() || plan.episodes.contains(&Episode::LostStores) { 3 } else { 1 };
    let layout =
        format!("--nodes {} --sites {sites} --{}stores", plan.nodes, if plan.stores { "" } else { "no-" });
    let cluster = Cluster::up(&plan.program, &plan.dir, &layout, shim.transpose()?)?;
    // The counters that show at work what the plan asks for.
    let expected =
        Vec::from_iter(plan.tick_ms.map(|_| TICKS).into_iter().chain(plan.stores.then_some(PACKS)));
    let mut settings = String::from_iter(plan.tick_ms.map(|ms| format!("link_interval_ms = {ms}\n")));
    settings.extend(plan.cell_size.map(|size| format!("cell_size = {size}\n")));
    if !settings.is_empty() {
        cluster.set(&settings)?;
    }
    if plan.clients.mirrors > 0 {
        cluster.run("feed --watch audit: --keep-mb 4096")?;
    }
    let members = cluster.status()?.nodes;
    let mut guests = guests::start(&plan.guests, &members, &plan.dir)?;
    let load = Load::new(members.iter().map(Node::server).collect(), Login::default(), TIMEOUT)
        .with_guests(guests.iter().map(|guest| guest.server.clone()).collect());
    let mut injector = FaultInjector::new(&cluster, &load, rng.fork());
    let mut unmet = Vec::new();
    let play = || {
        injector.recover()?;
        guests::harm_during(&mut guests, &load, Rng::with_seed(!plan.seed), || {
            if plan.clients.mirrors > 0 {
                return injector.play_beside_a_backup(&plan.episodes);
            }
            plan.episodes.iter().try_for_each(|&episode| injector.play(episode))
        })?;
        // Time for each client to find out that its connection is to a node's earlier life.
        sleep(CALM / 3);
        let calm_from = load.now();
        sleep(CALM);
        for counter in [TICKS, PACKS, ROUNDS, HANDOFFS] {
            let times = cluster.times(counter)?;
            eprintln!("The running nodes have counted {times} of {counter}.");
            unmet.extend((times == 0 && expected.contains(&counter)).then_some(counter));
        }
        Ok(calm_from)
    };
    let played = load.with_mirrors(plan.clients.mirrors, || load.during(plan.clients, rng, play));
    let finished = played.and_then(|calm_from| {
        load.note(calm_from, State::Calm);
        load.note(Duration::ZERO, State::Supervised);
        load.take_census()
    });
    let mut verdict = Verdict::of(&load, finished, plan.answer_within);
    verdict.violations.extend(cluster.panics()?.into_iter().map(|line| Promise::NoNodePanics.broken(line)));
    drop((guests, cluster));
    let by_library = |r: &Request| matches!(r.txn.way, Way::Library { .. }) && r.answer.is_acknowledgement();
    if plan.clients.library > 0 && !verdict.history.requests.iter().any(by_library) {
        verdict
            .violations
            .push(Promise::CommitsOnceFaultsStop.broken("the library committed nothing".into()));
    }
    if plan.clients.loaders > 0 {
        let loads = load.bulk_loads.into_inner();
        eprintln!("{loads} tables were loaded, and read whole.");
        verdict
            .violations
            .extend((loads == 0).then(|| Promise::CommitsOnceFaultsStop.broken("no load has ended".into())));
    }
    for counter in unmet {
        verdict
            .violations
            .push(Promise::CommitsOnceFaultsStop.broken(format!("no node has counted {counter}")));
    }
    if verdict.violations.is_empty() {
        fs::remove_dir_all(&plan.dir)?;
    } else {
        verdict.save_history(&plan.dir.join("history.json"))?;
    }
    Ok(verdict)
}

/// Loads a running cluster until `wait` returns, while somebody else harms it. By then all must be mended.
pub fn observe(servers: Vec<Server>, login: Login, clients: Clients, wait: impl FnOnce()) -> Result<Verdict> {
    // A machine that loses power closes no connection, so a silent node has broken no promise here.
    let load = Load::new(servers, login, Duration::from_secs(20));
    load.with_mirrors(clients.mirrors, || {
        load.commit_on(&load.servers()[0])
            .context("check the addresses, the certificate and the password")?;
        load.during(clients, Rng::new(), wait);
        Ok(())
    })?;
    Ok(Verdict::of(&load, load.take_census(), Duration::MAX))
}

impl Verdict {
    fn of(load: &Load, finished: Result<()>, answer_within: Duration) -> Self {
        let history = std::mem::take(&mut *load.history());
        let mut violations = check(&history, answer_within);
        violations
            .extend(finished.err().map(|why| Promise::CommitsOnceFaultsStop.broken(format!("{why:#}"))));
        Verdict { history, violations }
    }

    pub fn acknowledged(&self) -> usize {
        self.count(Answer::is_acknowledgement)
    }

    fn acknowledged_by_guests(&self) -> usize {
        self.history
            .requests
            .iter()
            .filter(|r| r.node >= FIRST_GUEST && r.answer.is_acknowledgement())
            .count()
    }

    pub fn save_history(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer(&mut file, &self.history)?;
        Ok(file.flush()?)
    }

    fn count(&self, is: impl Fn(&Answer) -> bool) -> usize {
        self.history.requests.iter().filter(|request| is(&request.answer)).count()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{} acknowledged, {} TRYAGAIN, {} UNKNOWN, {} broken, {} past a deadline; longest wait {:.1?}",
            self.acknowledged(),
            self.count(|answer| matches!(answer, Answer::TryAgain(_))),
            self.count(|answer| matches!(answer, Answer::Unknown(_))),
            self.count(|answer| *answer == Answer::Broken),
            self.count(|answer| *answer == Answer::DeadlineMissed),
            longest_wait(&self.history).map_or(Duration::ZERO, |(wait, _)| wait),
        )?;
        if let Some((wait, _)) = longest_waking(&self.history) {
            let pops = self.history.requests.iter().filter(|request| request.txn.way == Way::BlockingPop);
            write!(f, "; {} blocking pops, at most {wait:.1?} late", pops.count())?;
        }
        if !self.history.collection_calls.is_empty() {
            write!(f, "; {} calls on collections", self.history.collection_calls.len())?;
        }
        if !self.history.stream_calls.is_empty() {
            write!(f, "; {} calls on streams", self.history.stream_calls.len())?;
        }
        if let Some(stretches) = self.history.mirrors.first() {
            let commits: usize = stretches.iter().map(Vec::len).sum();
            write!(f, "; a mirror took {commits} commits, with {} gaps", stretches.len() - 1)?;
        }
        let hang_ups = self.count(|answer| matches!(answer, Answer::HungUp { .. }));
        if hang_ups > 0 {
            write!(f, "; {hang_ups} hang-ups")?;
        }
        let by_guests = self.acknowledged_by_guests();
        if by_guests > 0 {
            write!(f, "; guests acknowledged {by_guests}")?;
        }
        let moved = self.history.requests.iter().filter(|request| request.moved).count();
        if moved > 0 {
            write!(f, "; hubs ran {moved} calls")?;
        }
        if let Some(conflicts) = most_conflicts(&self.history) {
            write!(f, "; a calm WATCH loop failed at most {conflicts} times")?;
        }
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        for violation in &self.violations {
            by_promise.entry(violation.promise).or_default().push(&violation.evidence);
        }
        by_promise.iter().try_for_each(|(promise, evidence)| {
            write!(f, "\nBROKEN: {promise:?}, {} times. The first: {:.4000}", evidence.len(), evidence[0])
        })
    }
}
