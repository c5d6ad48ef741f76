//! A backup follows the feed through all episodes, and is killed after each. The states that are restored from its archive count
//! as reads of every list.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use super::{Episode, FaultInjector};

/// So many states are restored: each needs a new cluster.
const RESTORED: usize = 2;

impl FaultInjector<'_> {
    pub fn play_beside_a_backup(&mut self, episodes: &[Episode]) -> Result<()> {
        let archive = self.cluster.dir.join("archive").display().to_string();
        let (cluster, load) = (self.cluster, self.load);
        let follow = || cluster.begin(&format!("backup {archive} --follow"));
        let await_state = |point: &str| {
            let deadline = load.now() + load.timeout;
            loop {
                match cluster.run(&format!("restore {archive} --check --to {point}")) {
                    Err(_) if load.now() < deadline => sleep(Duration::from_millis(200)),
                    checked => return checked.map(drop),
                }
            }
        };
        let (mut follower, mut moments) = (follow()?, Vec::new());
        await_state("latest")?;
        for &episode in episodes {
            self.play(episode)?;
            drop(follower);
            let (began, position) = (load.now(), load.present_position()?);
            moments.push((position, began..load.now()));
            follower = follow()?;
        }
        self.rng.shuffle(&mut moments[..episodes.len().saturating_sub(1)]);
        for (position, during) in moments.into_iter().rev().take(RESTORED) {
            await_state(&position)?;
            self.on_spare_cluster(|spare| {
                spare.run(&format!("restore {archive} --to {position}"))?;
                load.read_backup(&spare.status()?.nodes[0].server(), during)
            })?;
        }
        Ok(())
    }
}
