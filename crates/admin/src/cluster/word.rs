//! The operator's word that old copies are destroyed. It holds only while the command that gives it runs.

use super::Cluster;
use super::listener::{REPEAT_EVERY, listener};
use crate::monitor::ClusterPoll;
use anyhow::{Result, ensure};
use harbor::internal::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

static WAS_SUSPENDED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Call it as the command begins. An operator who has suspended it may take it for ended, and make copies again.
pub fn end_word_at_suspension() -> Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGCONT, WAS_SUSPENDED.clone())?;
    Ok(())
}

/// The stage that was last confirmed, and when.
#[derive(Default)]
pub(super) struct Confirmations(Option<(u64, Instant)>);

impl Confirmations {
    /// Gives the word for the stage that `poll` shows. It is true if the command has run until after that poll.
    pub fn give(&mut self, cluster: &Cluster, poll: &ClusterPoll) -> Result<()> {
        ensure!(
            !WAS_SUSPENDED.load(Ordering::SeqCst),
            "this command was suspended, which ends your word that old copies are destroyed. If that is still so, run \
             `harbor cluster add` or `remove` with --old-copies-destroyed to finish the change"
        );
        let growth = poll.leaders_views().map(|views| &views.growth).filter(|growth| !growth.is_confirmed);
        let is_due =
            |stage: &u64| self.0.is_none_or(|(last, at)| last != *stage || at.elapsed() > REPEAT_EVERY);
        if let Some(stage) = growth.map(|growth| growth.stage).filter(is_due)
            && let Some(node) = listener(poll, &poll.status(cluster.config()))
            && cluster.give(node, &Command::Confirm(stage))?
        {
            self.0 = Some((stage, Instant::now()));
        }
        Ok(())
    }
}

impl Cluster {
    /// Call it after the change. Only then do the memberships before it count no more.
    pub(super) fn confirm_word(&self) -> Result<()> {
        let (start, mut confirmations) = (Instant::now(), Confirmations::default());
        loop {
            let poll = self.block_on(ClusterPoll::take(&self.client));
            if poll.leaders_views().is_some_and(|views| views.growth.is_confirmed) {
                return Ok(());
            }
            confirmations.give(self, &poll)?;
            ensure!(
                start.elapsed() < Cluster::CHANGE_TIMEOUT,
                "the members have changed, but no leader has taken your word, so the next change may ask for it again"
            );
            std::thread::sleep(Duration::from_millis(50 + self.config().nodes.len() as u64));
        }
    }
}
