//! Disks that hang, crawl or fill up under running nodes, and clocks that are wrong.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{FaultInjector, Harm, disk};
use crate::history::{NodeId, State};
use crate::shim::Knob;

/// Long enough for a request that waits all the while to be late.
const TROUBLE: Duration = Duration::from_secs(14);
/// Some are more than a token's ten minutes.
const CLOCK_ERRORS_S: [i64; 6] = [0, 3, 660, -660, 200_000, -200_000];

impl FaultInjector<'_> {
    pub(super) fn hung_disks(&mut self) -> Result<()> {
        let (hub, victims, spared) = self.hub_and_heirs()?;
        self.spoil(Knob::Hung, 1, &victims)?;
        self.wait_up_to(1000);
        self.harm(Harm::Kill, hub.as_slice())?;
        sleep(TROUBLE);
        self.expect_commits(&spared)
    }

    /// For about as long as a node takes to notice, so that some come back while they are being replaced.
    pub(super) fn stalling_disks(&mut self) -> Result<()> {
        let (victims, _) = self.some_minority();
        for _ in 0..3 {
            self.spoil(Knob::Hung, 1, &victims)?;
            sleep(Duration::from_millis(self.rng.u64(1500..3500)));
            self.heal()?;
            self.wait_up_to(1000);
        }
        Ok(())
    }

    /// Whatever is acknowledged meanwhile is on no disk, and the census would miss it.
    pub(super) fn all_disks_hung(&mut self) -> Result<()> {
        let nodes = self.line_up();
        self.spoil(Knob::Hung, 1, &nodes)?;
        self.wait_up_to(5000);
        self.harm(Harm::Kill, &nodes)?;
        self.harm(Harm::Wipe, &nodes[..self.largest_minority()])
    }

    pub(super) fn slow_disks(&mut self) -> Result<()> {
        let (victims, spared) = self.some_minority();
        let ms = self.pick(&[80, 400, 1500]);
        self.spoil(Knob::SyncMs, ms, &victims)?;
        sleep(TROUBLE);
        self.expect_commits(&spared)
    }

    /// Nobody needs the nodes that load, so nobody may wait for them.
    pub(super) fn long_load(&mut self) -> Result<()> {
        let (hub, victims, spared) = self.hub_and_heirs()?;
        self.harm(Harm::Kill, &victims)?;
        self.slow_reads(&victims, 4 * TROUBLE)?;
        self.start_the_dead()?;
        self.wait_up_to(3000);
        self.harm(Harm::Kill, hub.as_slice())?;
        sleep(TROUBLE);
        self.expect_commits(&spared)
    }

    /// The cluster must start though its disks stay slow.
    pub(super) fn slow_start(&mut self) -> Result<()> {
        let nodes = self.line_up();
        self.harm(Harm::Kill, &nodes)?;
        self.slow_reads(&nodes, TROUBLE)?;
        let harm = self.pick(&[Harm::Kill, Harm::Wipe]);
        self.harm(harm, &nodes[..self.largest_minority()])?;
        self.start_the_dead()?;
        self.expect_commits(&nodes)
    }

    /// A node must stop at its first failed write. Once more than a minority has, the rest have nothing to write.
    pub(super) fn full_disks(&mut self) -> Result<()> {
        let victims = if self.rng.bool() { self.line_up() } else { self.some_minority().0 };
        self.spoil(Knob::Full, 1, &victims)?;
        let (due, deadline) =
            (victims.len().min(self.largest_minority() + 1), self.load.now() + self.load.timeout);
        while self.cluster.status()?.running() + due > self.members.len() {
            ensure!(self.load.now() < deadline, "nodes go on with full disks");
            sleep(Duration::from_millis(100));
        }
        self.harm(Harm::Kill, &victims)
    }

    /// They stay wrong through the episodes that follow.
    pub(super) fn wrong_clocks(&mut self) -> Result<()> {
        let mut errors = CLOCK_ERRORS_S;
        self.rng.shuffle(&mut errors);
        for (node, error) in self.line_up().into_iter().zip(errors.into_iter().cycle()) {
            self.say(format!("the clock of {node} is {error} s out"));
            self.cluster.shim()?.turn(node, Knob::ClockS, error)?;
        }
        sleep(Duration::from_secs(4));
        self.minority()
    }

    /// So slow that reading a whole disk takes this long, whatever it holds.
    fn slow_reads(&mut self, nodes: &[NodeId], whole: Duration) -> Result<()> {
        nodes.iter().try_for_each(|&node| {
            let bytes = disk::size(&self.member(node).data_dir)?.max(1);
            self.spoil(Knob::ReadNsEachByte, (whole.as_nanos() as u64 / bytes).cast_signed(), &[node])
        })
    }

    /// Until the next healing.
    fn spoil(&mut self, knob: Knob, to: i64, nodes: &[NodeId]) -> Result<()> {
        self.say(format!("{knob:?} = {to} on {nodes:?}"));
        self.struck.extend(nodes);
        for &node in nodes {
            self.open.push((self.load.now(), State::Crawling(node)));
            self.spoilt.push((node, knob));
            self.cluster.shim()?.turn(node, knob, to)?;
        }
        Ok(())
    }

    /// The largest minority, and the rest. It has a hub if there is room, and those that would take over from it.
    fn hub_and_heirs(&mut self) -> Result<(Option<NodeId>, Vec<NodeId>, Vec<NodeId>)> {
        let mut nodes = self.line_up();
        nodes.sort_by_key(|&node| !self.holds(node, "deputy"));
        let hub = nodes.iter().position(|&node| self.holds(node, "hub")).context("there is no hub")?;
        let hub = (self.largest_minority() > 1).then(|| nodes.remove(hub));
        let rest = nodes.split_off(self.largest_minority() - usize::from(hub.is_some()));
        Ok((hub, nodes, rest))
    }

    fn holds(&self, node: NodeId, role: &str) -> bool {
        self.member(node).roles.iter().any(|held| held == role)
    }
}
