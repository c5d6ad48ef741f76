//! The kinds of trouble. Each begins with all nodes up, and leaves the mending to [`FaultInjector::recover`].

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};

use super::{FaultInjector, Harm, disk};
use crate::history::{NodeId, State};

/// Longer than a node holds transactions without a majority (`give_up_after_ms`), so that it must answer.
const LONG_OUTAGE: Duration = Duration::from_secs(10);
/// Long enough, too, for the leader to try to improve the view meanwhile.
const PARTIAL_OUTAGE: Duration = Duration::from_secs(15);
/// Long enough for the last writes to end.
const LULL: Duration = Duration::from_secs(2);
const ROLLED: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq, PartialOrd, clap::ValueEnum)]
pub enum Episode {
    /// Up to the largest minority is killed, wiped, rewound, corrupted, paused, isolated or slowed.
    Minority,
    /// The largest minority loses its disks, and straight after its recovery so does another.
    Relay,
    /// A minority is cut off for long enough to have to say so.
    Partition,
    /// Quick blows to any nodes, each during the recovery from the last.
    Flurry,
    /// Everything is killed, and a minority's disks are harmed. The cluster must start with all; and after
    /// more such blows, without some.
    Blackout,
    /// Members are added, removed or replaced, perhaps while one restarts.
    Membership,
    /// Beyond the budget: half the nodes or more are down. The rest must refuse.
    MajorityDown,
    /// Beyond the budget: more than a minority of the disks are empty for a while. All must refuse.
    MajorityWiped,
    /// Two halves reach the leader, but not each other.
    Halves,
    /// Two groups of any size reach some node between them, but not each other.
    Bridge,
    /// Two role holders cannot reach each other.
    DeadLink,
    /// The largest minority of plain members turns very slow, each by a delay of its own. Only if asked for;
    /// it is hardest several times over, with hundreds of clients.
    Crawl,
    /// A node freezes, another process runs under its name, and the first goes on. Only if asked for.
    StandIn,
    /// Nobody writes, so reads need no disk. Then a minority is cut off or frozen, and its clients go on reading
    /// while the others write again. Only if asked for.
    Lull,
    /// Up to five nodes in turn are asked to stop, and started again, as in an upgrade. Only if asked for.
    Rolling,
    /// Whole stores are erased, put back or damaged, whose members are a minority. Only with `--stores`.
    LostStores,
    /// The disks of a minority hang, while a hub dies. This one and all below are the hard ones.
    HungDisks,
    /// The disks of a minority hang for a moment, several times.
    StallingDisks,
    /// Every disk hangs, and then everything is killed.
    AllDisksHung,
    /// A minority's syncs take up to 1.5 s.
    SlowDisks,
    /// A minority restarts, and reads its logs very slowly, while a hub dies.
    LongLoad,
    /// All restart, and read their logs slowly.
    SlowStart,
    /// The disks of a minority fill up, or all do.
    FullDisks,
    /// Wall clocks jump by seconds, minutes or days, and stay so. Then as `minority`.
    WrongClocks,
    /// An `add` is killed, and run again twice at once while a node fails. Then a `remove` is killed, and run again.
    InterruptedChange,
    /// The cluster doubles, and its old members start alone, with old cluster files or old disks.
    OldFiles,
    /// Backups to one file freeze, are killed, and overlap, while nodes fail. The file is then restored and read.
    Backups,
    /// A restore from an old cluster file freezes, nodes fail, and it is run again.
    Restores,
}

impl Episode {
    /// One of the faults behind the known bugs (`journal/bugs`). No old seed draws those.
    pub fn is_hard(self) -> bool {
        self >= Episode::HungDisks
    }

    /// Those of `hardware.rs`.
    pub(crate) fn needs_shim(self) -> bool {
        (Episode::HungDisks..=Episode::WrongClocks).contains(&self)
    }
}

impl FaultInjector<'_> {
    pub fn play(&mut self, episode: Episode) -> Result<()> {
        self.copy_some_disks()?;
        self.wait_up_to(1000);
        self.say(format!("--- {episode:?}"));
        let (began, members) = (self.load.now(), self.line_up());
        self.struck.clear();
        match episode {
            Episode::Minority => self.minority(),
            Episode::Relay => self.relay(),
            Episode::Partition => self.partition(),
            Episode::Flurry => self.flurry(),
            Episode::Blackout => self.blackout(),
            Episode::Membership => self.membership(),
            Episode::MajorityDown => self.majority_down(),
            Episode::MajorityWiped => self.majority_wiped(),
            Episode::Halves => self.halves(),
            Episode::Bridge => self.bridge(),
            Episode::DeadLink => self.dead_link(),
            Episode::Crawl => self.crawl(),
            Episode::StandIn => self.stand_in(),
            Episode::Lull => self.lull(),
            Episode::Rolling => self.rolling(),
            Episode::LostStores => self.lost_stores(),
            Episode::HungDisks => self.hung_disks(),
            Episode::StallingDisks => self.stalling_disks(),
            Episode::AllDisksHung => self.all_disks_hung(),
            Episode::SlowDisks => self.slow_disks(),
            Episode::LongLoad => self.long_load(),
            Episode::SlowStart => self.slow_start(),
            Episode::FullDisks => self.full_disks(),
            Episode::WrongClocks => self.wrong_clocks(),
            Episode::InterruptedChange => self.interrupted_change(),
            Episode::OldFiles => self.old_files(),
            Episode::Backups => self.backups(),
            Episode::Restores => self.restores(),
        }
        .and_then(|()| self.recover())
        .with_context(|| format!("in a {episode:?} episode"))?;
        let spared = Vec::from_iter(members.iter().copied().filter(|node| !self.struck.contains(node)));
        // These strike many nodes, but never take the majority from the others.
        let keeps_majority =
            matches!(episode, Episode::Relay | Episode::Halves | Episode::Bridge | Episode::DeadLink);
        if episode == Episode::Rolling {
            // It has noted its own steps.
        } else if 2 * spared.len() > members.len() {
            self.load.note(began, State::Spared(spared));
        } else if !keeps_majority {
            self.struck.extend(self.load.and_guests(&members));
            self.struck.extend(self.members.iter().map(|node| node.id));
        }
        self.load.note_between(began, self.mended, State::Faulty(self.struck.iter().copied().collect()));
        // The next fault may wake every waiter, and so hide a wake-up that this one lost.
        self.load.await_deliveries();
        Ok(())
    }

    pub(super) fn minority(&mut self) -> Result<()> {
        use Harm::*;
        let nodes = self.line_up();
        let most = self.largest_minority();
        let count = if self.rng.bool() { most } else { self.rng.usize(1..=most) };
        let (victims, spared) = nodes.split_at(count);
        let split = if self.rng.bool() { 0 } else { self.rng.usize(0..count) };
        for group in [&victims[..split], &victims[split..]] {
            let harm = self.pick(&[Kill, Wipe, Rewind, Corrupt, Pause, Isolate, Slow]);
            self.harm(harm, group)?;
        }
        self.expect_commits(spared)?;
        self.wait_up_to(2000);
        Ok(())
    }

    /// Were a node called `up` before it had caught up, the second loss would take data with it.
    fn relay(&mut self) -> Result<()> {
        let nodes = self.line_up();
        for victims in nodes.chunks(self.largest_minority()).take(3) {
            self.start_the_dead()?;
            self.await_all_up()?;
            let harm = self.pick(&Harm::TO_DISKS);
            self.harm(harm, victims)?;
            self.expect_commits(&Vec::from_iter(
                nodes.iter().copied().filter(|node| !victims.contains(node)),
            ))?;
        }
        Ok(())
    }

    /// Each step has a period of its own, so that no other node may refuse anything.
    fn rolling(&mut self) -> Result<()> {
        for node in self.line_up().into_iter().take(ROLLED) {
            let began = self.load.now();
            self.say(format!("Stop [{node}]"));
            self.cluster.stop(self.member(node))?;
            self.dead.insert(node);
            self.recover()?;
            self.load.note_between(began, self.mended, State::Faulty(vec![node]));
        }
        Ok(())
    }

    fn partition(&mut self) -> Result<()> {
        let nodes = self.line_up();
        let (victims, spared) = nodes.split_at(self.largest_minority());
        self.harm(Harm::Isolate, victims)?;
        self.open.push((self.load.now(), State::CutOff(victims.to_vec())));
        self.expect_commits(spared)?;
        sleep(LONG_OUTAGE);
        Ok(())
    }

    fn lull(&mut self) -> Result<()> {
        let mut nodes = self.line_up();
        nodes.sort_by_key(|&node| !self.member(node).roles.iter().any(|role| role == "hub"));
        self.load.hush(&self.load.and_guests(&nodes));
        sleep(LULL);
        let (victims, spared) = nodes.split_at(self.rng.usize(1..=self.largest_minority()));
        let harm = self.pick(&[Harm::Isolate, Harm::Pause]);
        self.harm(harm, victims)?;
        if harm == Harm::Isolate {
            self.open.push((self.load.now(), State::CutOff(victims.to_vec())));
        }
        self.wait_up_to(1000);
        self.load.hush(&self.load.and_guests(victims));
        self.expect_commits(spared)?;
        sleep(LULL);
        self.heal()?;
        sleep(LULL / 4);
        self.load.hush(&[]);
        Ok(())
    }

    /// With no role among them, no new view takes them out of everybody's way.
    fn crawl(&mut self) -> Result<()> {
        let mut victims = self.line_up();
        victims.retain(|&node| self.member(node).roles.is_empty());
        victims.truncate(self.largest_minority());
        for node in victims {
            let delay_ms = self.rng.u32(60..400);
            self.say(format!("Slow [{node}] by {delay_ms} ms"));
            self.cluster.slow(delay_ms, &[node])?;
            self.open.push((self.load.now(), State::Crawling(node)));
            self.wait_up_to(400);
        }
        sleep(Duration::from_secs(6));
        self.wait_up_to(8000);
        Ok(())
    }

    fn halves(&mut self) -> Result<()> {
        let leader = self.members.iter().find(|node| node.roles.iter().any(|role| role == "leader"));
        let others = self.all_but(leader.context("nobody leads")?.id);
        let (these, those) = others.split_at(others.len() / 2);
        self.sever(these, those)
    }

    fn bridge(&mut self) -> Result<()> {
        let between = self.line_up()[0];
        let others = self.all_but(between);
        let (these, those) = others.split_at(self.rng.usize(1..others.len()));
        self.sever(these, those)
    }

    fn dead_link(&mut self) -> Result<()> {
        let mut nodes = self.line_up();
        nodes.sort_by_key(|&node| self.member(node).roles.iter().all(|role| role == "leader"));
        self.sever(&nodes[..1], &nodes[1..2])
    }

    /// In a ring, from any place in it.
    fn all_but(&mut self, node: NodeId) -> Vec<NodeId> {
        let mut others = Vec::from_iter(self.members.iter().map(|member| member.id).filter(|&id| id != node));
        let first = self.rng.usize(..others.len());
        others.rotate_left(first);
        others
    }

    /// Either side may be cut off, and must then say so in time. Those who reach everybody must carry on.
    fn sever(&mut self, these: &[NodeId], those: &[NodeId]) -> Result<()> {
        self.say(format!("Sever {these:?} from {those:?}"));
        self.struck.extend([these, those].concat());
        let began = self.load.now();
        self.cluster.sever(these, those)?;
        let mut spared = self.line_up();
        spared.retain(|node| !self.struck.contains(node));
        self.expect_commits(&spared)?;
        sleep(PARTIAL_OUTAGE);
        self.load.note(began, State::Spared(spared));
        self.open.push((began, State::Severed([these, those].concat())));
        Ok(())
    }

    fn flurry(&mut self) -> Result<()> {
        let mut fragile = self.line_up();
        fragile.truncate(self.largest_minority());
        for _ in 0..self.rng.u32(3..8) {
            let (harm, mut victims) = match self.rng.u32(0..3) {
                0 => (self.pick(&Harm::TO_DISKS), fragile.clone()),
                _ => (self.pick(&[Harm::Kill, Harm::Pause]), self.line_up()),
            };
            victims.truncate(self.rng.usize(1..=self.largest_minority()));
            if harm == Harm::Pause {
                victims.retain(|node| !self.damaged.contains(node));
            }
            self.harm(harm, &victims)?;
            self.wait_up_to(700);
            self.heal()?;
            self.start_the_dead()?;
            self.wait_up_to(300);
        }
        Ok(())
    }

    fn blackout(&mut self) -> Result<()> {
        let nodes = self.line_up();
        self.kill_all(&nodes)?;
        self.recover()?;
        self.kill_all(&nodes)?;
        self.start_without_some(&nodes)
    }

    /// Up to three times, each during the start after the last. It may also harm the disks of the first minority.
    fn kill_all(&mut self, nodes: &[NodeId]) -> Result<()> {
        for _ in 0..self.rng.u32(1..=3) {
            self.start_the_dead()?;
            self.wait_up_to(400);
            self.harm(Harm::Kill, nodes)?;
            let harm = self.pick(&[Harm::Kill, Harm::Wipe, Harm::Rewind, Harm::Corrupt]);
            if harm != Harm::Kill {
                self.harm(harm, &nodes[..self.largest_minority()])?;
            }
        }
        Ok(())
    }

    /// All are dead, and the first minority of `nodes` may have bad disks. An even cluster must start by itself
    /// without one of the others. Any cluster must start once some of that minority are written off.
    fn start_without_some(&mut self, nodes: &[NodeId]) -> Result<()> {
        let (fragile, sound) = nodes.split_at(self.largest_minority());
        let by_itself = nodes.len().is_multiple_of(2) && self.rng.bool();
        let absent = if by_itself { &sound[..1] } else { &fragile[..self.rng.usize(1..=fragile.len())] };
        self.say(format!("Start without {absent:?}"));
        self.dead.retain(|node| !absent.contains(node));
        self.start_the_dead()?;
        self.dead.extend(absent);
        self.replace_refused_disks(&self.cluster.status()?)?;
        if !by_itself {
            let names: Vec<_> = absent.iter().map(NodeId::to_string).collect();
            self.cluster.run(&format!("cluster write-off --node {}", names.join(",")))?;
        }
        self.expect_commits(&sound[1..])
    }

    fn membership(&mut self) -> Result<()> {
        let nodes = self.line_up();
        let count = self.rng.usize(1..=self.largest_minority());
        let leavers: Vec<_> = nodes[..count].iter().map(NodeId::to_string).collect();
        let command = match self.rng.u32(0..3) {
            0 => format!("cluster replace --old-copies-destroyed --node {}", nodes[0]),
            1 if nodes.len() - count >= 3 => {
                format!("cluster remove --old-copies-destroyed --node {}", leavers.join(","))
            }
            _ => format!("cluster add --nodes {} --old-copies-destroyed", count.min(4)),
        };
        if !command.contains("add") {
            self.struck.extend(&nodes[..count]);
        }
        self.say(command.clone());
        let cluster = self.cluster;
        thread::scope(|scope| {
            let change = scope.spawn(|| cluster.run(&command));
            if self.rng.bool() {
                self.wait_up_to(300);
                self.harm(Harm::Kill, &nodes[count..=count])?;
                self.wait_up_to(300);
                self.start_the_dead()?;
            }
            change.join().expect("running a command does not panic").map(drop)
        })
    }

    fn majority_down(&mut self) -> Result<()> {
        let nodes = self.line_up();
        let (spared, victims) = nodes.split_at(nodes.len() / 2);
        let harm = self.pick(&[Harm::Kill, Harm::Pause]);
        self.harm(harm, victims)?;
        self.open.push((self.load.now(), State::CutOff(self.load.and_guests(spared))));
        sleep(LONG_OUTAGE);
        Ok(())
    }

    /// The disks are only set aside, and are put back afterwards, when nothing may be missing.
    fn majority_wiped(&mut self) -> Result<()> {
        let nodes = self.line_up();
        let victims = &nodes[..self.rng.usize(self.largest_minority() + 1..nodes.len())];
        let killed = if self.rng.bool() { &nodes } else { victims };
        self.harm(Harm::Kill, killed)?;
        for &node in victims {
            disk::copy(&self.member(node).data_dir, &self.set_aside_dir("lost", node))?;
        }
        self.harm(Harm::Wipe, victims)?;
        self.start_the_dead()?;
        let emptied = self.load.now();
        sleep(LONG_OUTAGE);
        self.say(self.cluster.status()?.to_string());
        self.load.note(emptied, State::CutOff(self.load.and_guests(&nodes)));
        self.harm(Harm::Kill, victims)?;
        for &node in victims {
            disk::copy(&self.set_aside_dir("lost", node), &self.member(node).data_dir)?;
        }
        Ok(())
    }

    /// The majority must carry on while the fault lasts.
    pub(super) fn expect_commits(&mut self, spared: &[NodeId]) -> Result<()> {
        let began = self.load.now();
        let node = self.pick(spared);
        self.load.commit_on(&self.member(node).server())?;
        self.say(format!("the majority commits after {:.2?}", self.load.now() - began));
        Ok(())
    }
}
