//! Starting a node, using it, and stopping it.

use crate::disk::{Directory, OWN_CONFIG};
use crate::driver::{Input, Shared};
use crate::restore::Gate;
use crate::transaction::nesting;
use crate::{Command, Config, Error, Failure, Fault, NodeConfig, NodeId, Result, Transaction, Tx};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a graceful shutdown waits for others to take this node's roles.
const HANDOVER_LIMIT: Duration = Duration::from_secs(3);

/// A node of a cluster, running in this process. Clones share it, and dropping the last one
/// [halts](Harbor::halt) it.
#[derive(Clone)]
pub struct Harbor(Arc<Owner>);

/// The node's own threads hold [`Shared`] too, so the count of users needs a layer of its own.
struct Owner(Arc<Shared>);

impl Harbor {
    /// Opens or creates a durable cluster of one node, with no sockets, and returns once it serves.
    pub fn open(dir: impl AsRef<Path>) -> Result<Harbor> {
        let directory = Directory::lock(dir.as_ref())?;
        let file = directory.path().join(OWN_CONFIG);
        if !file.exists() {
            directory.must_be_empty()?;
            Config::new(vec![NodeConfig::new(NodeId(0), ".")]).save(&file)?;
        }
        let harbor = Harbor::launch(Config::load(&file)?, NodeId(0), directory)?;
        // Recovery takes as long as the data is large, so we give up only on trouble with no progress.
        loop {
            let read = harbor.usage().bytes_read;
            match harbor.wait_until_serving(Duration::from_secs(10)) {
                Err(Error::Failed(Failure::Unavailable)) => {}
                Err(Error::NotServing(_)) if harbor.usage().bytes_read > read => {}
                result => {
                    // Or the first transaction would count the mark of a restore among its objects.
                    _ = result.as_ref().map(|()| Gate::wait(harbor.shared(), Duration::MAX));
                    return result.map(|()| harbor);
                }
            }
        }
    }

    /// Starts node `id` of a cluster, and returns without waiting for the others.
    /// Of the node's addresses, it listens only on `peer`.
    pub fn start(config: Config, id: NodeId) -> Result<Harbor> {
        config.validate()?;
        config.check_exposure(config.node(id)?)?;
        let directory = Directory::lock(&config.node(id)?.data_dir)?;
        Harbor::launch(config, id, directory)
    }

    fn launch(config: Config, id: NodeId, directory: Directory) -> Result<Harbor> {
        let settings = config.settings_for(id)?;
        Ok(Harbor(Arc::new(Owner(Shared::start(config, settings, directory)?))))
    }

    /// Blocks until this node can run transactions. After `timeout` it fails with [`Error::NotServing`] if the
    /// node knows what is wrong, and otherwise with [`Failure::Unavailable`].
    pub fn wait_until_serving(&self, timeout: Duration) -> Result<()> {
        nesting::may_block()?;
        self.await_condition(timeout, || self.status().serving);
        if let Err(why) = &self.shared().driver.lock().world {
            return Err(Error::Stopped(why.clone().err().unwrap_or("it was told to".into())));
        }
        match self.status() {
            status if status.serving => Ok(()),
            status => Err(status
                .views
                .trouble
                .or(status.ledger.trouble)
                .map_or(Failure::Unavailable.into(), Error::NotServing)),
        }
    }

    pub fn id(&self) -> NodeId {
        self.shared().id
    }

    pub fn config(&self) -> &Config {
        &self.shared().config
    }

    /// Runs `body` as one transaction, and blocks until that is durable. The body discovers its objects as it
    /// goes; [`Harbor::transaction`] can declare them, which is faster.
    pub fn atomically<T: Send + 'static>(
        &self,
        body: impl Fn(&mut Tx) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.transaction().run(body)
    }

    pub fn transaction(&self) -> Transaction<'_> {
        Transaction::new(self.shared())
    }

    /// Calls `callback` on the node's own thread, the first time that it is awake from `when` on, and wakes it
    /// at `when + slack` if need be. If the node stops first, the callback is dropped.
    pub fn at(&self, when: Instant, slack: Duration, callback: impl FnOnce() + Send + 'static) {
        let from = self.shared().clock.time_of(when);
        self.shared().inbox.post(Input::Timer { from, until: from + slack, callback: Box::new(callback) });
    }

    /// How often a busy node wakes anyway, just now. A `slack` a little longer makes [`Harbor::at`] nearly free.
    pub fn link_pace(&self) -> Duration {
        Duration::from_micros(self.shared().link_pace_us.load(std::sync::atomic::Ordering::Relaxed))
    }

    /// Passes an operator's word to the cluster. Watch [`Harbor::status`] and [`Harbor::view`] for its effect.
    pub fn command(&self, command: Command) {
        self.shared().visit(|driver, now| driver.node_mut().command(now, command));
    }

    /// Only a cluster with `test_cluster = true` obeys.
    pub fn inject(&self, fault: Fault) -> Result<()> {
        if !self.config().test_cluster {
            return Err(Error::Config("faults can be injected only where `test_cluster = true`".into()));
        }
        self.shared()
            .visit(|driver, now| driver.world.as_mut().map(|world| world.net.inject(now, fault)).is_ok());
        Ok(())
    }

    /// Stops gracefully: refuses new transactions, finishes the open ones, and gives this node's roles to
    /// others. Each step has a time limit, so this returns even if the rest of the cluster is gone.
    pub fn shutdown(&self) -> Result<()> {
        nesting::may_block()?;
        let shared = self.shared();
        shared.inbox.drain();
        let limit = shared.timing.body_limit + shared.timing.give_up_after;
        self.await_condition(limit, || shared.visit(|driver, _| driver.has_answered_all()).unwrap_or(true));
        // With fewer than three members, the rest are no majority.
        if self.status().views.live && self.view().is_some_and(|view| view.members.len() >= 3) {
            self.command(Command::StepDown);
            self.await_condition(HANDOVER_LIMIT, || {
                let views = self.status().views;
                let holds_role = self.view().is_some_and(|view| view.holders.contains_key(&shared.id));
                views.live && views.leader != Some(shared.id) && !holds_role
            });
        }
        self.halt();
        self.wait()
    }

    /// Stops at once, as in a crash: all that was acknowledged is safe, and open transactions fail.
    /// Returns when the data directory is free.
    pub fn halt(&self) {
        self.0.halt();
    }

    /// Blocks until the node has stopped. An error says why it stopped itself.
    pub fn wait(&self) -> Result<()> {
        nesting::may_block()?;
        let mut driver = self.shared().driver.lock();
        loop {
            match &driver.world {
                Ok(_) => self.shared().stopped.wait(&mut driver),
                Err(why) => return why.clone().map_err(Error::Stopped),
            }
        }
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.0
    }

    /// Looks ever less often. These waits are rare, and not worth a hook in the loop.
    fn await_condition(&self, limit: Duration, holds: impl Fn() -> bool) {
        let start = Instant::now();
        while !holds() && start.elapsed() < limit && self.shared().driver.lock().world.is_ok() {
            std::thread::sleep(
                (start.elapsed() / 8).clamp(Duration::from_micros(500), Duration::from_millis(50)),
            );
        }
    }
}

impl Owner {
    fn halt(&self) {
        self.0.driver.lock().stop(Ok(()));
        while self.0.directory.strong_count() > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.halt();
    }
}

impl std::fmt::Debug for Harbor {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Harbor").field("cluster", &self.config().cluster).field("id", &self.id()).finish()
    }
}
