//! Keeps a running node's users and operator as its cluster file has them.
//!
//! Whether a node needs passwords at all is settled when it starts. So no edit can open a running node to strangers.

use super::handle::Harbor;
use crate::config::Config;
use crate::error::{Error, Result};
use crate::runtime::Runtime;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Harbor {
    /// Does nothing unless its users are those of a file.
    pub(super) fn follow_users(&self) -> Result<()> {
        let Some(file) = self.config().source.of_users(&self.config().users) else { return Ok(()) };
        let (runtime, mut stopped) =
            (Arc::downgrade(&self.node().runtime), self.runtime().driver.lock().on_stop());
        let follow = move || {
            let (mut last, mut taken, mut refused) = (None, None, None);
            while stopped.try_recv().is_ok() {
                std::thread::sleep(LOOK_EVERY);
                let now = stamp(&file);
                // An editor may be half-way through it.
                if std::mem::replace(&mut last, now) != now || taken == Some(now) {
                    continue;
                }
                let loaded = Config::load(&file);
                let Some(runtime) = runtime.upgrade().filter(|_| stamp(&file) == now) else { continue };
                match loaded.and_then(|config| take_users(&runtime, config)) {
                    Ok(()) => taken = Some(now),
                    Err(_) if refused.replace(now) == Some(now) => {}
                    Err(error) => tracing::warn!(%error, "the users stay as they were"),
                }
            }
        };
        let thread = std::thread::Builder::new().name("harbor-users".into()).spawn(follow);
        thread.map(drop).map_err(Error::io("cannot watch the cluster file"))
    }
}

/// It changes whenever the file does.
fn stamp(file: &Path) -> Option<(u64, u64, i64, i64)> {
    file.metadata().ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
}

fn take_users(runtime: &Runtime, config: Config) -> Result<()> {
    if config.cluster != runtime.config.cluster {
        return Err(Error::Config("the cluster file is now that of another cluster".into()));
    }
    // A file that names none takes none away.
    if config.operator.is_some_and(|operator| runtime.roster.replace_operator(operator)) {
        tracing::info!("the operator's key has changed");
    }
    if runtime.roster.replace(config.users) {
        runtime.with_driver(|driver, _| driver.drop_former_users());
        tracing::info!("the users have changed");
    }
    Ok(())
}
