//! Whole stores that are lost, put back or damaged. Each counts for all its members.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::{FaultInjector, Harm, disk};
use crate::history::NodeId;

impl FaultInjector<'_> {
    /// What is left of the minority loses its directories. Then the rest must carry on, or all lose power.
    pub(super) fn lost_stores(&mut self) -> Result<()> {
        let (mut room, mut victims, mut lost) = (self.largest_minority(), Vec::new(), Vec::new());
        let mut stores = Vec::from_iter(self.stores());
        self.rng.shuffle(&mut stores);
        for (store, members) in stores {
            if members.len() <= room {
                room -= members.len();
                victims.extend(members);
                lost.push(store);
            }
        }
        let mut spared = self.line_up();
        spared.retain(|node| !victims.contains(node));
        let others = spared.split_off(spared.len() - room);

        let is_blackout = self.rng.bool();
        self.harm(Harm::Kill, &[&victims[..], if is_blackout { &spared } else { &[] }].concat())?;
        let harm = self.pick(&Harm::TO_DISKS);
        self.harm(harm, &others)?;
        for store in lost {
            let harm = self.pick(&Harm::TO_DISKS);
            self.say(format!("{harm:?} {}", store.display()));
            match harm {
                Harm::Wipe => disk::wipe(&store),
                Harm::Rewind => disk::copy(&self.old_copy_of(&store), &store),
                // Nodes refuse a store whose `store.toml` is damaged, and say to delete that.
                _ => ["segments", "marks"]
                    .iter()
                    .try_for_each(|it| disk::corrupt(&store.join(it), &mut self.rng.fork())),
            }
            .with_context(|| format!("cannot harm {}", store.display()))?;
        }
        if is_blackout { Ok(()) } else { self.expect_commits(&spared) }
    }

    /// So that there are copies of all ages to rewind to. It draws nothing that would change a seed's faults.
    pub(super) fn copy_some_stores(&self) -> Result<()> {
        let mut rng = self.rng.clone();
        for store in self.stores().into_keys() {
            let copy = self.old_copy_of(&store);
            if !copy.exists() || rng.bool() {
                disk::copy(&store, &copy)?;
            }
        }
        Ok(())
    }

    fn stores(&self) -> BTreeMap<PathBuf, Vec<NodeId>> {
        let mut stores = BTreeMap::<_, Vec<_>>::new();
        for (store, id) in self.members.iter().filter_map(|node| Some((node.store.clone()?, node.id))) {
            stores.entry(store).or_default().push(id);
        }
        stores
    }

    fn old_copy_of(&self, store: &Path) -> PathBuf {
        self.cluster.dir.join("old-stores").join(store.file_name().unwrap_or_default())
    }
}
