//! Operators whose commands are killed, freeze or overlap, and whose files are out of date.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::{FaultInjector, Harm, disk};
use crate::cluster::Cluster;
use crate::history::{NodeId, State};
use crate::process::Process;

/// Ample for a node to start, and for new clients to come to it.
const EXPOSURE: Duration = Duration::from_secs(4);
const RESUME: &str = "cluster add --old-copies-destroyed";

impl FaultInjector<'_> {
    pub(super) fn interrupted_change(&mut self) -> Result<()> {
        let (old, count) = (self.line_up(), self.rng.usize(1..=2));
        let mut add = self.begin(&format!("cluster add --nodes {count} --old-copies-destroyed"))?;
        // Not before its nodes have started: in a local cluster that is its job, and it holds a lock for it.
        add.step_until(|| self.cluster.status().is_ok_and(|status| status.running() == old.len() + count))?;
        add.step(self.rng.u32(0..40))?;
        drop(add);
        let again = [self.begin(RESUME)?, self.begin(RESUME)?];
        let harm = self.pick(&[Harm::Kill, Harm::Wipe]);
        self.harm(harm, &old[..1])?;
        self.wait_up_to(1000);
        self.start_the_dead()?;
        again.into_iter().try_for_each(|add| self.finish(add, "no node is waiting"))?;
        self.recover()?;
        self.expect_members(old.len() + count)?;

        let leavers = self.line_up()[..count].to_vec();
        let remove = self.removal(&leavers);
        self.begin(&remove)?.step(self.rng.u32(0..60))?;
        self.finish(self.begin(&remove)?, "has no node")?;
        self.expect_members(old.len())
    }

    /// The cluster grows until its old members are a minority. They come back by themselves, knowing too little.
    /// That takes the operator's word. One case breaks it, and then only the newest file can tell.
    pub(super) fn old_files(&mut self) -> Result<()> {
        let old = self.line_up();
        let (current, outdated) = (self.cluster.dir.join("cluster.toml"), self.cluster.dir.join("old.toml"));
        fs::copy(&current, &outdated)?;
        let earlier = Vec::from_iter(old.iter().map(|&node| (node, self.member(node).data_dir.clone())));
        earlier.iter().try_for_each(|(node, dir)| disk::copy(dir, &self.set_aside_dir("small", *node)))?;
        self.say(format!("the cluster grows by {}", old.len() + 1));
        self.cluster.run(&format!("cluster add --nodes {} --old-copies-destroyed", old.len() + 1))?;
        self.recover()?;
        let new = Vec::from_iter(self.line_up().into_iter().filter(|node| !old.contains(node)));
        earlier.iter().try_for_each(|(node, dir)| disk::copy(dir, &self.set_aside_dir("grown", *node)))?;

        // Nothing is set aside as "empty".
        for (disks, file) in [("empty", &outdated), ("grown", &outdated), ("small", &current)] {
            self.harm(Harm::Kill, &old)?;
            self.harm(Harm::Pause, &new)?;
            self.say(format!("{old:?} start on {disks} disks, with {}", file.display()));
            earlier.iter().try_for_each(|(node, dir)| disk::copy(&self.set_aside_dir(disks, *node), dir))?;
            old.iter().try_for_each(|&node| disk::wipe(&self.set_aside_dir(disks, node)))?;
            self.damaged.extend(&old);
            self.open.push((self.load.now(), State::CutOff(old.clone())));
            let processes =
                Result::<Vec<_>>::from_iter(old.iter().map(|&node| self.cluster.start_from(file, node)))?;
            sleep(EXPOSURE);
            self.heal()?;
            self.expect_commits(&new)?;
            drop(processes);
            self.recover()?;
        }
        let remove = self.removal(&new);
        self.cluster.run(&remove).map(drop)
    }

    /// Three backups to one file: one freezes midway, one is killed, and one meets a fault.
    pub(super) fn backups(&mut self) -> Result<()> {
        let dir = self.cluster.dir.join("backups");
        disk::wipe(&dir)?;
        fs::create_dir(&dir)?;
        let file = dir.join("backup");
        let backup = format!("backup {}", file.display());
        let mut frozen = self.begin(&backup)?;
        frozen.step_until(|| fs::read_dir(&dir).is_ok_and(|mut files| files.next().is_some()))?;
        frozen.step(self.rng.u32(0..4))?;
        self.begin(&backup)?.step(self.rng.u32(0..20))?;

        let (began, last) = (self.load.now(), self.begin(&backup)?);
        let (victims, harm) = (self.some_minority().0, self.pick(&[Harm::Kill, Harm::Wipe]));
        self.wait_up_to(50);
        self.harm(harm, &victims)?;
        last.finish(self.load.timeout)?.map_err(anyhow::Error::msg)?;
        // It may fail, as it has been overtaken.
        let _ = frozen.finish(self.load.timeout)?;
        let ended = self.load.now();

        self.on_spare_cluster(|spare| {
            spare.run(&format!("restore {}", file.display()))?;
            self.load.read_backup(&spare.status()?.nodes[0].server(), began..ended)
        })
    }

    /// The restore counts as one transaction, which makes many new lists. So no client may see a part of it.
    pub(super) fn restores(&mut self) -> Result<()> {
        let (nodes, file) = (self.line_up(), self.cluster.dir.join("restore"));
        let txn = self.on_spare_cluster(|spare| {
            let txn = self.load.make_new_lists(&spare.status()?.nodes[0].server())?;
            spare.run(&format!("backup {}", file.display())).map(|_| txn)
        })?;
        self.struck.extend(&nodes);
        let (restore, began) = (format!("restore --overwrite {}", file.display()), self.load.now());
        self.load.probe_among(&txn.appends);

        let office = self.cluster.dir.join("office");
        copy_file_without(&self.cluster.dir, &office, nodes[0])?;
        let mut first = self.begin(&format!("{restore} --dir {}", office.display()))?;
        first.step_until(|| !self.load.commits_on(&self.member(nodes[1]).server()))?;
        first.step(self.rng.u32(0..30))?;
        sleep(EXPOSURE / 2);
        let first = self.rng.bool().then_some(first);
        let (victims, harm) =
            if self.rng.bool() { (nodes, Harm::Kill) } else { (self.some_minority().0, Harm::Wipe) };
        self.harm(harm, &victims)?;
        self.start_the_dead()?;
        self.await_all_up()?;
        sleep(EXPOSURE / 2);

        // Of two that overlap, either may find that the other has ended the restore.
        let commands = [Some(self.begin(&restore)?), first].into_iter().flatten();
        let said =
            Result::<Vec<_>>::from_iter(commands.rev().map(|command| command.finish(self.load.timeout)))?;
        ensure!(said.iter().any(Result::is_ok), "running a restore again does not finish it: {said:?}");
        self.load.note_restored(txn, began);
        sleep(EXPOSURE / 4);
        self.load.probe_among(&[]);
        Ok(())
    }

    fn begin(&self, arguments: &str) -> Result<Process> {
        self.say(arguments.into());
        self.cluster.begin(arguments)
    }

    /// A command that is run again may find nothing left to do. It then fails, and says `nothing_left`.
    fn finish(&self, command: Process, nothing_left: &str) -> Result<()> {
        match command.finish(self.load.timeout)? {
            Err(said) if !said.contains(nothing_left) => bail!(said),
            _ => Ok(()),
        }
    }

    fn removal(&mut self, nodes: &[NodeId]) -> String {
        self.struck.extend(nodes);
        format!(
            "cluster remove --old-copies-destroyed --node {}",
            Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
        )
    }

    fn expect_members(&self, count: usize) -> Result<()> {
        let status = self.cluster.status()?;
        ensure!(status.nodes.len() == count, "there should be {count} nodes: {status}");
        Ok(())
    }

    /// A new one, of one node.
    pub(super) fn on_spare_cluster<T>(&self, work: impl FnOnce(&Cluster) -> Result<T>) -> Result<T> {
        let dir = self.cluster.dir.join("spare");
        disk::wipe(&dir)?;
        work(&Cluster::up(&self.cluster.program, &dir, "--nodes 1", None)?)
    }
}

/// The cluster's file, as it would be from before `node` was added.
fn copy_file_without(from: &Path, to: &Path, node: NodeId) -> Result<()> {
    let mut config: toml::Table = fs::read_to_string(from.join("cluster.toml"))?.parse()?;
    let entries = config["node"].as_array_mut().context("the file has no nodes")?;
    entries.retain(|entry| entry["id"].as_integer() != Some(node.into()));
    fs::create_dir_all(to)?;
    if config.contains_key("operator") {
        fs::copy(from.join("operator.key"), to.join("operator.key"))?;
    }
    Ok(fs::write(to.join("cluster.toml"), toml::to_string(&config)?)?)
}
