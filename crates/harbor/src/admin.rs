//! Changing the cluster: its members, its backups and its restores.

use crate::api::scan::Listing;
use crate::api::{Harbor, Snapshot};
use crate::backup::archive::{follower, instalments};
use crate::backup::order::RestoreOrder;
use crate::backup::{
    Contents, Excerpt, Following, FollowingNews, Restore, RestoreMode, Restored, attempt, restore, save,
    tables,
};
use crate::config::NodeConfig;
use crate::error::{Error, Result};
use crate::feed::{Policy, policy};
use crate::http::monitor::{refusal_to_grow, refusal_to_remove};
use harbor_core::NodeId;
use harbor_core::inspect::ViewStatus;
use harbor_core::views::Command;
use std::path::Path;
use std::time::Duration;

/// An operator's actions, from [`Harbor::admin`]. Any node may take them for the whole cluster. A guest can
/// take backups, but it cannot restore one, and its changes of members have no effect.
///
/// A change of members is passed on to the cluster's leader, and may be lost on the way. Watch
/// [`Inspect::membership`](crate::Inspect::membership) for its effect, and repeat it if it has none.
#[derive(Clone, Copy)]
pub struct Admin<'a>(&'a Harbor);

impl Harbor {
    /// For changing the cluster's members, and for backups.
    pub fn admin(&self) -> Admin<'_> {
        Admin(self)
    }
}

impl<'a> Admin<'a> {
    /// Asks for these nodes to become members. Each must run as a [`joiner`](NodeConfig::joiner), under a new id:
    /// that of a removed node is ignored. They join once every member has stored the order, so remove any that is dead.
    /// If several join at once, or soon after another change, commits may pause while all the data is written again.
    ///
    /// It fails with [`Error::Config`], and orders nothing, if the cluster would grow past twice the fewest of its members that
    /// could start an earlier membership: see [`Admin::add_nodes_with_old_copies_destroyed`]. So it does if a node has no `peer` address,
    /// as that of [`Harbor::open`] has none.
    pub fn add_nodes(self, nodes: &[NodeConfig]) -> Result<()> {
        self.order(Command::Add(nodes.iter().map(NodeConfig::member).collect()))
    }

    /// As [`Admin::add_nodes`], to any size. **You give your word that no snapshot or copy of a data directory from before
    /// these nodes have joined will ever be started.** A minority on such copies could start a second cluster.
    /// The word holds until they have joined, or [`Admin::add_nodes`] is accepted for them.
    pub fn add_nodes_with_old_copies_destroyed(self, nodes: &[NodeConfig]) -> Result<()> {
        self.order(Command::AddVouched(nodes.iter().map(NodeConfig::member).collect()))
    }

    /// Judges the order and gives it in one step, so that two calls cannot both pass.
    fn order(self, command: Command) -> Result<()> {
        self.check_addresses(&command)?;
        let outcome = self.0.runtime().with_driver(|driver, now| {
            let Some(node) = driver.node_mut().as_member_mut() else { return Ok(()) };
            check_bound(&node.forecast(), &command)?;
            node.command(now, command);
            Ok(())
        });
        outcome.unwrap_or(Ok(()))
    }

    /// Joiners that can never come would still be waited for.
    pub(crate) fn check_addresses(self, command: &Command) -> Result<()> {
        let joiners @ [_, ..] = command.joiners() else { return Ok(()) };
        let mut nodes = self.0.config().nodes.iter().map(NodeConfig::member).chain(joiners.iter().cloned());
        nodes.find(|node| node.address.is_empty()).map_or(Ok(()), |node| {
            Err(Error::Config(format!(
                "node {} has no `peer` address, so no other node can reach it. Start it with one, by `Harbor::start`",
                node.id
            )))
        })
    }

    /// Asks for these members to be removed. As in [`Admin::add_nodes`], several at once may pause commits.
    /// Stop and erase them only once they are [`removed`](crate::inspect::Membership::removed).
    ///
    /// It fails with [`Error::Config`], and orders nothing, if a minority of those who stay could then start an earlier
    /// membership. See [`Admin::remove_nodes_with_old_copies_destroyed`].
    pub fn remove_nodes(self, nodes: &[NodeId]) -> Result<()> {
        self.order(Command::Remove(nodes.to_vec()))
    }

    /// As [`Admin::remove_nodes`], however few stay. **You give your word that no snapshot or copy of a data directory from
    /// before these nodes are removed will ever be started.**
    pub fn remove_nodes_with_old_copies_destroyed(self, nodes: &[NodeId]) -> Result<()> {
        self.order(Command::RemoveVouched(nodes.to_vec()))
    }

    /// Lets a cluster that waits for these members start without them. Their disks count as lost, among the
    /// minority that may be. It does nothing to a cluster that serves. Call it on a node that is to stay.
    /// It holds for one start, so call it again if the cluster waits again.
    pub fn write_off(self, nodes: &[NodeId]) {
        self.0.runtime().command(Command::WriteOff(nodes.to_vec()));
    }

    /// Has the [feed](crate::feed) keep the changes to all keys with this prefix, from the call's return on. That lasts until
    /// [`Admin::unwatch`], across restarts. It does nothing if the prefix is watched already. Otherwise it takes a change of
    /// view, which pauses commits for a moment. A guest cannot do this.
    pub fn watch(self, prefix: impl AsRef<[u8]>) -> Result<()> {
        policy::change(self.0, |policy| _ = policy.prefixes.insert(prefix.as_ref().into())).map(drop)
    }

    /// Undoes [`Admin::watch`] of just this prefix.
    pub fn unwatch(self, prefix: impl AsRef<[u8]>) -> Result<()> {
        policy::change(self.0, |policy| _ = policy.prefixes.remove(prefix.as_ref())).map(drop)
    }

    /// Has the feed drop a change once it is so old, or once the newer ones take so many bytes in the whole cluster. At first
    /// that is a day, and 256 MiB. Changes are kept as data is, in memory and in the log, but beside any memory limit.
    pub fn keep_changes(self, age: Duration, bytes: u64) -> Result<()> {
        let millis = age.as_millis().try_into().unwrap_or(u64::MAX);
        policy::change(self.0, |policy| (policy.keep_ms, policy.keep_bytes) = (millis, bytes)).map(drop)
    }

    /// What the feed watches and keeps.
    pub fn feed_policy(self) -> Result<Policy> {
        policy::change(self.0, |_| {})
    }

    /// Closes the connection of the guest that has that [seat](crate::inspect::GuestInfo::seat) at this node, which frees
    /// all that it holds. Returns whether there was one. It can connect again, for as long as its password is good.
    pub fn drop_guest(self, seat: NodeId) -> bool {
        self.0.runtime().with_driver(|driver, _| driver.drop_guest(seat)).unwrap_or(false)
    }

    /// Deletes from every object what Harbor cannot have written, and returns how many had any. Only a hostile guest could
    /// store such things. Every key that can be listed stays as it is.
    pub fn mend(self) -> Result<u64> {
        let (mut count, mut next) = (0, Some(0));
        while let Some(cursor) = next {
            let (more, cursor) = self.0.mend_page(cursor)?;
            (count, next) = (count + more, cursor);
        }
        Ok(count + if self.0.node().guest.is_none() { self.0.delete_strays()? } else { 0 })
    }

    /// Takes a [backup](crate::backup) of the running cluster. `file` is replaced only by one that is complete, on
    /// the disk, and has been read back.
    pub fn save_backup(self, file: impl AsRef<Path>) -> Result<Contents> {
        instalments::save(self.0, file.as_ref(), |_| {})
    }

    /// Keeps an [`Archive`](crate::backup::Archive) in `dir`, with every state that the cluster has from now on. It blocks until
    /// `tell` returns false, or this node stops. A later call goes on with no gap, if the feed still has the changes since.
    ///
    /// From the first call the cluster keeps a patch of each write, until [`Admin::stop_following`]. A guest cannot do this.
    ///
    /// ```
    /// use harbor::backup::{Archive, Excerpt, Following, FollowingNews, RestoreMode, RestorePoint};
    ///
    /// # let dir = tempfile::tempdir().unwrap();
    /// # let (harbor, dir) = (harbor::Harbor::open(dir.path().join("node"))?, &dir.path().join("archive"));
    /// let admin = harbor.admin();
    /// admin.follow_backup(dir, Following::default(), |it| !matches!(it, FollowingNews::Saved(..)))?;
    /// harbor.atomically(|tx| tx.set_raw("berth:1", "Aurora"))?;
    /// let good = harbor.feed_position()?;
    /// harbor.atomically(|tx| tx.set_raw("berth:1", "a mistake"))?;
    /// admin.follow_backup(dir, Following::default(), |it| !matches!(it, FollowingNews::Followed(at) if at >= good))?;
    ///
    /// let berths = Excerpt::of_archive(&Archive::open(dir)?, RestorePoint::Position(good))?.only("berth:")?;
    /// admin.restore_excerpt(&berths, RestoreMode::Exact)?;
    /// assert_eq!(harbor.atomically(|tx| tx.get_raw("berth:1"))?.as_deref(), Some(&b"Aurora"[..]));
    /// # Ok::<(), harbor::Error>(())
    /// ```
    pub fn follow_backup(
        self,
        dir: impl AsRef<Path>,
        how: Following,
        tell: impl FnMut(FollowingNews) -> bool,
    ) -> Result<()> {
        crate::body::nesting::may_block()?;
        follower::follow(self.0, dir.as_ref(), how, tell)
    }

    /// Has the cluster keep no more changes for [`Admin::follow_backup`]. One that still runs fails.
    pub fn stop_following(self) -> Result<()> {
        let stop = |policy: &mut Policy| {
            policy.keeps_patches = false;
            policy.interrupted_backups.clear();
        };
        policy::change(self.0, stop).map(drop)
    }

    /// Saves the tables that this node has in memory to a new file, for a [`salvage`](crate::salvage). It needs no other
    /// node, and changes nothing. When too many disks are gone they are the only copy, so call it on every node that
    /// still runs, before any is stopped. Most nodes have none: it then returns false, and makes no file.
    pub fn save_tables(self, file: impl AsRef<Path>) -> Result<bool> {
        tables::save(self.0, file.as_ref())
    }

    /// Loads a backup into the cluster. Every node refuses clients meanwhile.
    ///
    /// The cluster must be empty, unless `overwrite` is set. Then keys that are not in the backup stay.
    /// [`Admin::restore_backup_as`] says how many, and can delete them instead.
    pub fn restore_backup(self, file: impl AsRef<Path>, overwrite: bool) -> Result<Contents> {
        Ok(self.restore_backup_as(file, RestoreMode::overwriting(overwrite))?.contents)
    }

    /// Loads a backup, and says how many other keys the cluster has kept. [`RestoreMode::Exact`] keeps none.
    /// If it is interrupted, clients stay shut out until it is called again, or [aborted](Admin::abort_restore).
    pub fn restore_backup_as(self, file: impl AsRef<Path>, mode: RestoreMode) -> Result<Restored> {
        restore::restore_file(self.0, file.as_ref(), mode)
    }

    /// The same for a moment in an archive, or for one prefix. Transactions that keep to other keys than the prefix's go on meanwhile.
    pub fn restore_excerpt(self, excerpt: &Excerpt, mode: RestoreMode) -> Result<Restored> {
        restore::restore_excerpt(self.0, excerpt, mode)
    }

    /// Hands the bytes of a backup file to `sink`, as fast as it takes them, and stops if it fails. If the cluster
    /// fails instead, the last bytes say why, and a reader gets
    /// [`Error::BackupInterrupted`](crate::Error::BackupInterrupted).
    pub fn write_backup(self, sink: impl FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        save::write(self.0, harbor_core::ObjectId(0), sink)
    }

    /// The entries of a backup: a [snapshot](Harbor::snapshot) that includes Harbor's own hidden keys.
    pub fn backup(self) -> Snapshot {
        Snapshot::new(self.0, Listing::Backup)
    }

    /// The steps of a restore. `id` is any number that tells this backup from others.
    pub fn restore(self, id: u64) -> Restore<'a> {
        Restore::new(self.0, id)
    }

    /// The id of the restore that has begun and not finished, if there is one. Blocks for a transaction.
    pub fn unfinished_restore(self) -> Result<Option<u64>> {
        attempt::unfinished(self.0)
    }

    /// Gives up an unfinished restore, and returns whether there was one. Clients then see part of the backup: each key
    /// is whole, and either as it was or as the backup has it. An exact restore may have deleted any.
    /// This walks over all keys.
    pub fn abort_restore(self) -> Result<bool> {
        attempt::abort(self.0, RestoreOrder::new(None))
    }
}

fn check_bound(views: &ViewStatus, command: &Command) -> Result<()> {
    let members = &views.membership.members;
    let (refusal, call) = match command {
        Command::Add(joiners) => {
            (refusal_to_grow(views, members, &Vec::from_iter(joiners.iter().map(|joiner| joiner.id))), "add")
        }
        Command::Remove(leavers) => (refusal_to_remove(views, members, leavers), "remove"),
        _ => return Ok(()),
    };
    refusal.map_or(Ok(()), |refusal| {
        Err(Error::Config(format!("{refusal}. Then call `{call}_nodes_with_old_copies_destroyed`")))
    })
}
