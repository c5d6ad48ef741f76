//! Starting a node, using it, and stopping it.

use super::local_node::LocalNode;
use super::transaction::Transaction;
use crate::body::{Tx, nesting};
use crate::config::Config;
use crate::disk::Directory;
use crate::error::{Error, Result};
use crate::runtime::{self, Footing, Runtime};
use harbor_core::NodeId;
use harbor_core::client::Failure;
use harbor_core::views::Command;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How long a graceful shutdown waits for others to take this node's roles.
const HANDOVER_LIMIT: Duration = Duration::from_secs(3);

/// A node of a cluster, or a guest of one, running in this process. Clones share it, and dropping the last one
/// [halts](Harbor::halt) it.
#[derive(Clone)]
pub struct Harbor(Arc<Owner>);

/// Counts the user's handles alone: the node's own callbacks hold the [`LocalNode`] too.
struct Owner {
    node: Arc<LocalNode>,
    halts_on_drop: bool,
}

impl Harbor {
    /// Opens or creates a durable cluster of one node, with no sockets, and returns once it serves.
    pub fn open(dir: impl AsRef<Path>) -> Result<Harbor> {
        let directory = Directory::lock(dir.as_ref())?;
        let harbor = Harbor::launch(directory.own_config()?, NodeId(0), directory)?;
        // Recovery takes as long as the data is large, so we give up only on trouble with no progress.
        loop {
            let read = harbor.inspect().usage().bytes_read;
            match harbor.wait_until_serving(Duration::from_secs(10)) {
                Err(Error::Failed(Failure::Unavailable)) => {}
                Err(Error::NotServing(_)) if harbor.inspect().usage().bytes_read > read => {}
                result => {
                    // Done now, so that the restore's marker does not count among the first transaction's objects.
                    _ = result.as_ref().map(|()| harbor.check_for_restore(Duration::MAX));
                    // The program may end before its sweeper has done so.
                    _ = result.as_ref().map(|()| harbor.sight_earlier_boots());
                    return result.map(|()| harbor);
                }
            }
        }
    }

    /// Makes node `id` one of the first members of a new cluster. Call it once for each node of the file, on that
    /// node's machine, before its first start. `harbor found` does the same.
    ///
    /// It leaves a mark in the empty data directory, which the cluster's first view uses up. Without the mark, a node
    /// takes an empty disk for a lost one, and waits for its cluster. **So never call this at every start.**
    pub fn found(config: &Config, id: NodeId) -> Result<()> {
        let path = &config.node(id)?.data_dir;
        if config.has_joiners() {
            return Err(Error::Config("this cluster exists already, since its file lists a `joiner`".into()));
        }
        let directory = Directory::lock(path)?;
        if directory.is_used()? {
            return Err(Error::DataDir(format!("{} holds a cluster's data already", path.display())));
        }
        directory.set_founder(true)
    }

    /// Like [`Harbor::start`], for a program that serves the HTTP port itself.
    #[doc(hidden)]
    pub fn start_without_http(config: Config, id: NodeId) -> Result<Harbor> {
        config.validate()?;
        config.check_exposure(config.node(id)?)?;
        let directory = Directory::lock(&config.node(id)?.data_dir)?;
        if config.novelty.take(config.cluster, id) && !config.has_joiners() && !directory.is_used()? {
            directory.set_founder(true)?;
        }
        Harbor::launch(config, id, directory)
    }

    fn launch(config: Config, id: NodeId, directory: Directory) -> Result<Harbor> {
        let mut settings = config.settings_for(id)?;
        settings.founder &= directory.is_founder();
        settings.appraiser =
            crate::body::appraisal::appraiser(&crate::encoding::keys::Hasher::new(&config.secret));
        settings.guest_writes = super::own_keys::guest_writes(&config.secret);
        let node = Arc::new(LocalNode::new(
            runtime::start(config, settings, Footing::Member(Arc::new(directory)))?,
            Harbor::begin_in_lull,
        ));
        let harbor = Harbor::owning(node);
        harbor.start_collector();
        harbor.start_sweeper();
        harbor.follow_users()?;
        Ok(harbor)
    }

    pub(super) fn owning(node: Arc<LocalNode>) -> Harbor {
        Harbor(Arc::new(Owner { node, halts_on_drop: true }))
    }

    /// A handle that does not keep the node running.
    pub(crate) fn unowned(node: Arc<LocalNode>) -> Harbor {
        Harbor(Arc::new(Owner { node, halts_on_drop: false }))
    }

    /// Blocks until this node can run transactions. After `timeout` it fails with [`Error::NotServing`] if the
    /// node knows what is wrong, and otherwise with [`Failure::Unavailable`].
    pub fn wait_until_serving(&self, timeout: Duration) -> Result<()> {
        nesting::may_block().and(self.node().check_process())?;
        self.await_condition(timeout, || self.runtime().status().serving);
        if let Err(why) = &self.runtime().driver.lock().resources {
            return Err(Error::Stopped(why.clone().err().unwrap_or("it was told to".into())));
        }
        match self.runtime().status() {
            status if status.serving => Ok(()),
            status if status.views.live && status.views.leader.is_some() && !status.log.caught_up => {
                Err(Error::NotServing("this node is still catching up".into()))
            }
            _ => Err(self.runtime().trouble().map_or(Failure::Unavailable.into(), Error::NotServing)),
        }
    }

    /// Which node of the cluster this is. All guests say [`NodeId::FIRST_SEAT`].
    pub fn id(&self) -> NodeId {
        self.runtime().id
    }

    /// The description of the cluster with which this node was started. A guest's has only the cluster's name and settings.
    pub fn config(&self) -> &Config {
        &self.runtime().config
    }

    /// Runs `body` as one transaction, and blocks until that is durable. The body discovers its objects as it
    /// goes; [`Harbor::transaction`] can declare them, which is faster.
    pub fn atomically<T: Send + 'static>(
        &self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.transaction().run(body)
    }

    /// Begins to describe a transaction: the keys that it declares, its deadline and its token.
    pub fn transaction(&self) -> Transaction<'_> {
        Transaction::new(self.node())
    }

    /// Stops gracefully: refuses new transactions, finishes the open ones and its flush, and gives this node's roles to
    /// others. Those that [wait for a change](Tx::retry) fail with [`Failure::Unavailable`].
    ///
    /// It waits for as long as bodies run, transactions end, or they wait their turn in a cluster that commits. It returns even
    /// if the rest of the cluster is gone. After 13 seconds of none of these
    /// (`body_limit_ms` and `give_up_after_ms`), it halts, and fails with [`Error::Unfinished`].
    pub fn shutdown(&self) -> Result<()> {
        nesting::may_block().and(self.node().check_process())?;
        let runtime = self.runtime();
        runtime.with_driver(|driver, now| driver.drain(now));
        // With fewer than three members, the rest are no majority.
        let hands_over = runtime.view().is_some_and(|view| view.members.len() >= 3);
        // Before its transactions end, or it might be given the roles of a neighbour that stops with it.
        if hands_over {
            runtime.command(Command::StepDown);
        }
        let finished = self.finish_open_transactions();
        if hands_over && runtime.status().views.leader.is_some() {
            self.await_condition(HANDOVER_LIMIT, || {
                let views = self.runtime().status().views;
                let is_needed = self.runtime().view().is_some_and(|view| view.needs(runtime.id));
                views.live && views.leader != Some(runtime.id) && !is_needed
            });
        }
        self.halt();
        self.wait().and(finished)
    }

    fn finish_open_transactions(&self) -> Result<()> {
        let (runtime, open) = (self.runtime(), || self.node().capacity.taken());
        let patience = runtime.timing.body_limit + runtime.timing.give_up_after;
        let (mut fewest, mut last_progress, mut left) = (open(), Instant::now(), 0);
        let mut last_epoch = None;
        self.await_condition(Duration::MAX, || {
            // A flush submits its last step before it is counted out, so this is asked first.
            let is_flushing = self.node().flushes.load(std::sync::atomic::Ordering::SeqCst) > 0;
            let state = runtime.with_driver(|driver, _| {
                (
                    driver.has_answered_all() && !is_flushing,
                    driver.runs_own_body(),
                    driver.awaits_cluster_at(),
                )
            });
            let Some((false, runs_body, epoch)) = state else { return true };
            // Transactions may be queued behind long bodies on other nodes.
            let others_commit = epoch > last_epoch;
            last_epoch = last_epoch.max(epoch);
            // A body has a time limit of its own, which its waits for a core do not count against.
            if runs_body || others_commit || open() < fewest {
                (fewest, last_progress) = (fewest.min(open()), Instant::now());
            }
            let gives_up = last_progress.elapsed() > patience;
            left = if gives_up { open() } else { 0 };
            gives_up
        });
        if left == 0 { Ok(()) } else { Err(Error::Unfinished(left)) }
    }

    /// Stops at once, as in a crash: all that was acknowledged is safe, and open transactions fail.
    /// Returns when the data directory is free.
    pub fn halt(&self) {
        self.0.halt();
    }

    /// Blocks until the node has stopped. An error says why it stopped itself.
    pub fn wait(&self) -> Result<()> {
        nesting::may_block().and(self.node().check_process())?;
        let mut driver = self.runtime().driver.lock();
        self.runtime().stopped.wait_while(&mut driver, |driver| driver.resources.is_ok());
        driver.resources.as_ref().err().expect("it has stopped").clone().map_err(Error::Stopped)
    }

    pub(crate) fn node(&self) -> &Arc<LocalNode> {
        &self.0.node
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        &self.node().runtime
    }

    /// Fails with [`Error::Restoring`] in a half-restored cluster. Blocks for a transaction if the node is not sure.
    pub(crate) fn check_for_restore(&self, timeout: Duration) -> Result<()> {
        if self.node().restore_check.has_passed() {
            return Ok(());
        }
        let (answer, answered) = std::sync::mpsc::sync_channel(1);
        let look = |tx: &mut crate::Tx| tx.walled.as_ref().map_or(Ok(()), |_| Err(crate::Error::Restoring));
        self.transaction().submit(look, move |verdict, _| _ = answer.send(verdict));
        answered.recv_timeout(timeout).unwrap_or(Err(Failure::Unavailable.into()))
    }

    /// Polls, at growing intervals. These waits are rare, and not worth a hook in the loop.
    fn await_condition(&self, limit: Duration, mut holds: impl FnMut() -> bool) {
        let start = Instant::now();
        while !holds() && start.elapsed() < limit && self.runtime().driver.lock().resources.is_ok() {
            std::thread::sleep(
                (start.elapsed() / 8).clamp(Duration::from_micros(500), Duration::from_millis(50)),
            );
        }
    }
}

impl Owner {
    fn halt(&self) {
        if self.node.check_process().is_err() {
            // Dropping it would close the parent's line.
            return std::mem::forget(self.node.clone());
        }
        self.node.is_halted.store(true, Relaxed);
        self.node.runtime.driver.lock().stop(Ok(()));
        while self.node.runtime.directory.strong_count() > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        if self.halts_on_drop {
            self.halt();
        }
    }
}

impl std::fmt::Debug for Harbor {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Harbor").field("cluster", &self.config().cluster).field("id", &self.id()).finish()
    }
}
