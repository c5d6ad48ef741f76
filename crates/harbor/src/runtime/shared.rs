//! What all threads of a node have in common, and how other threads reach the driver.

use super::alarm::Alarm;
use super::driver::{Driver, Footing};
use super::inbox::Inbox;
use super::procedures::Procedures;
use super::watchdog::Watchdog;
use crate::config::Config;
use crate::disk::Directory;
use crate::encoding::keys::Hasher;
use crate::error::{Error, Result};
use crate::os::{Clock, Condvar, Epoll, Mutex};
use crate::troubles;
use crate::users::Roster;
use harbor_core::inspect::Status;
use harbor_core::settings::Timing;
use harbor_core::views::{Command, View};
use harbor_core::{NodeId, Settings, Time};
use std::sync::{Arc, OnceLock, Weak};

pub(crate) struct Runtime {
    pub id: NodeId,
    pub config: Arc<Config>,
    pub roster: Roster,
    /// As configured, before any stretching by the pacer.
    pub timing: Timing,
    pub hasher: Hasher,
    pub clock: Clock,
    pub driver: Mutex<Driver>,
    /// Signalled when the driver stops.
    pub stopped: Condvar,
    pub inbox: Arc<Inbox>,
    pub procedures: Arc<Procedures>,
    /// Alive for as long as anything may still touch the disk.
    pub directory: Weak<Directory>,
    pub epoll: Arc<Epoll>,
    pub(super) watchdog: Watchdog,
    /// What else a ticking member calls as it wakes.
    pub programs_prefetch: OnceLock<fn()>,
}

impl Runtime {
    /// It has no thread yet.
    pub(super) fn new(config: Config, settings: Settings, footing: Footing) -> Result<Runtime> {
        let config = Arc::new(config);
        let (hasher, directory) = match &footing {
            Footing::Member(directory) => (Hasher::new(&config.secret), Arc::downgrade(directory)),
            Footing::Guest(_, hasher) => (*hasher, Weak::new()),
        };
        let no_loop = || Error::io("cannot start the node's event loop");
        let epoll = Arc::new(Epoll::new().map_err(no_loop())?);
        let inbox = Arc::new(Inbox::new(&epoll).map_err(no_loop())?);
        let watchdog = Watchdog::new().map_err(no_loop())?;
        let alarm = Alarm::new(&watchdog.epoll).map_err(no_loop())?;
        let procedures = Arc::new(Procedures::new());
        let (id, timing) = (settings.id, settings.timing.clone());
        let driver = Driver::new(&config, settings, footing, &epoll, &inbox, &procedures, alarm)?;
        Ok(Runtime {
            id,
            timing,
            hasher,
            directory,
            clock: driver.clock,
            driver: Mutex::new(driver),
            stopped: Condvar::default(),
            watchdog,
            programs_prefetch: OnceLock::new(),
            roster: Roster::new(&config),
            config,
            inbox,
            procedures,
            epoll,
        })
    }

    /// Acts on a running node from any thread, and wakes the event loop to see to what follows.
    pub fn with_driver<T>(&self, action: impl FnOnce(&mut Driver, Time) -> T) -> Option<T> {
        let result = self.driver.lock().guarded(|driver| action(driver, self.clock.now()));
        self.inbox.wake_up();
        result
    }

    pub fn command(&self, command: Command) {
        self.with_driver(|driver, now| {
            driver.node_mut().as_member_mut().map(|node| node.command(now, command))
        });
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.driver.lock().node.view().cloned()
    }

    /// The protocol's status, with what only the runtime knows: that it stops, or has stopped.
    pub fn status(&self) -> Status {
        let driver = self.driver.lock();
        let mut status = driver.node.status();
        // A guest's seat changes.
        status.id = self.id;
        status.serving &= driver.resources.is_ok();
        // One of one or two hands nothing over, so the core is not told that it stops.
        status.views.retiring |= self.inbox.is_draining();
        status
    }

    /// What is wrong and what to do, in words. Only the runtime knows if a peer has refused this node.
    pub fn trouble(&self) -> Option<String> {
        let status = self.status();
        let trouble = status.views.trouble.or(status.log.trouble).as_ref().map(troubles::describe);
        let refusal = self.refusal().filter(|_| !status.serving);
        let store = self.config.node(status.id).ok().and_then(|node| node.store.as_deref());
        let lack =
            (status.log.lacks_store && !status.serving).then(|| troubles::describe_lack_of_store(store));
        refusal.into_iter().chain(lack).chain(trouble).reduce(|refusal, rest| format!("{refusal}; {rest}"))
    }

    /// Why this node and a peer last refused each other, if they have.
    pub fn refusal(&self) -> Option<String> {
        let driver = self.driver.lock();
        let resources = driver.resources.as_ref().ok()?;
        if let Some(dialling) = &resources.dialling {
            return dialling.trouble.clone();
        }
        let (peer, reason) = resources.net.refusal.as_ref()?;
        Some(format!("cannot talk to node {peer}: {reason}"))
    }
}
