//! Disks of two to four shares, under all that takes room: overwrites, new data, the feed, views, and changes of members.
//!
//! No node stops, and every write is taken or refused. With four shares and all members up, no overwrite is refused. In the
//! end the cluster starts from its disks with all that it took, takes deletions, and then takes writes again.

use super::dice::Dice;
use super::{Failed, Skew, catch_panic};
use crate::{Outcome, Setup, Story, ms, txn};
use fastrand::Rng;
use harbor_core::NodeId;
use harbor_core::client::Failure;
use harbor_core::feed::NoteSubject;
use harbor_core::views::Command;
use std::collections::BTreeMap;

/// Beside its shares. The runbook's 12 MiB are six.
const SEGMENTS_BESIDE: u64 = 12;

struct Crowding {
    story: Story,
    rng: Rng,
    value_bytes: u64,
    /// The first so many are the data that the disks were chosen for.
    keys: u64,
    /// Of each member's disk.
    capacity: u64,
    values: BTreeMap<u64, i64>,
    /// Whether the disks still have four shares, so that no overwrite may be refused.
    is_advised: bool,
    deeds: Vec<String>,
}

#[derive(Clone, Copy, Debug)]
enum Deed {
    Overwrite,
    Add,
    RestartInTurn,
    CutPower,
    LoseMinority,
    Remove,
    Watch,
}

pub fn crowd_disks(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<(), Failed> {
    let mut crowding = None;
    catch_panic(|| crowding.insert(Crowding::new(seed, adjust)).run()).map_err(|(place, message)| {
        let circumstances = crowding.map(|it| it.describe()).unwrap_or_default();
        Failed { seed, skew: Skew::None, place, message, circumstances }
    })
}

impl Crowding {
    fn new(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Crowding {
        let mut rng = Rng::with_seed(crate::object_id(seed).0);
        let nodes = rng.pick(&[1, 2, 3, 3, 3, 4, 5, 5, 7, 9]);
        let mut setup = Setup::new(nodes).seed(seed).spread(1, rng.usize(1..=3));
        let segment = rng.pick(&[256, 512]) << 10;
        setup.settings.limits.segment_bytes = segment;
        setup.settings.cell_size = rng.one_in(4).then(|| rng.usize(2..=3));
        (setup.stores, setup.thorough) = (rng.bool(), false);
        let (share, quarters) = (segment * rng.scale(2..=24), rng.pick(&[8, 10, 12, 16, 16]));
        setup.settings.appraiser.describe = |_, _, writes, notes| {
            writes.iter().for_each(|(_, value)| notes.add(NoteSubject::Name(b"stack"), value));
        };
        if rng.one_in(3) {
            setup.settings.spread_from = share / 2;
        }
        adjust(&mut setup);
        let (value_bytes, stores) = (rng.pick(&[segment / 64, segment / 16, segment / 4]), setup.stores);
        let mut story = Story::with(setup);
        let capacity = share * quarters / 4 + SEGMENTS_BESIDE * segment;
        story.nodes().into_iter().for_each(|node| story.set_disk_capacity(node, Some(capacity)));
        // Real disks have their size from the start.
        story.run_for(ms(2000));
        let keys = share * story.view().k as u64 / value_bytes;
        let deeds = vec![format!(
            "{nodes} nodes (stores: {stores}) with {capacity} bytes for shares of {share}, in values of {value_bytes}"
        )];
        let (values, is_advised) = (BTreeMap::new(), quarters == 16);
        Crowding { story, rng, value_bytes, keys, capacity, values, is_advised, deeds }
    }

    fn run(&mut self) {
        use Deed::*;
        self.write(0..self.keys);
        for _ in 0..self.rng.u32(2..=5) {
            let deed = self.rng.pick(&[Overwrite, Add, RestartInTurn, CutPower, LoseMinority, Remove, Watch]);
            self.deeds.push(format!("{deed:?} at {:?}", self.story.now()));
            match deed {
                Overwrite => {}
                Add => self.add(),
                RestartInTurn => self.restart_in_turn(),
                CutPower => (0..self.rng.u32(1..10)).for_each(|_| self.cut_power()),
                LoseMinority => self.lose_minority(),
                Remove => self.remove(),
                Watch => self.watch(),
            }
            self.overwrite();
        }
        self.deeds.push(format!("the end at {:?}", self.story.now()));
        self.cut_power();
        self.delete_all();
        self.story.run_for(ms(3000));
        self.is_advised = true;
        self.write(0..self.keys / 4);
    }

    fn describe(&self) -> String {
        let sizes = self.story.nodes().into_iter().map(|node| {
            let log = self.story.node(node).map(|it| it.log_bytes());
            format!(
                "{} ({} its own) for a log of {log:?}",
                self.story.bytes_on_volume(node),
                self.story.disk_bytes(node)
            )
        });
        format!("{}\nthe disks hold {}", self.deeds.join(", "), Vec::from_iter(sizes).join(", "))
    }

    fn members(&self) -> Vec<NodeId> {
        self.story.view().members.iter().map(|member| member.id).collect()
    }

    fn any_member(&mut self) -> NodeId {
        let mut up = self.members();
        up.retain(|&node| self.story.is_up(node));
        self.rng.pick(&up)
    }

    /// A few at a time, until the first refusals. Returns whether all were taken.
    fn write(&mut self, keys: impl Iterator<Item = u64>) -> bool {
        let (keys, mut refusals) = (Vec::from_iter(keys), 0);
        let at_once = self.rng.pick(&[4, 16, 64]);
        for keys in keys.chunks(at_once) {
            let mut writes = BTreeMap::new();
            for &key in keys {
                let (node, value) = (self.any_member(), self.rng.i64(1..));
                let write = txn().padded_to(self.value_bytes as usize).set(&format!("stack{key}"), value);
                writes.entry(key).or_insert_with(|| (self.story.submit(node, write), value));
            }
            for (key, (ticket, value)) in writes {
                match self.story.wait_for(ticket).outcome {
                    Outcome::Committed => _ = self.values.insert(key, value),
                    Outcome::Failed(Failure::OutOfMemory) if !self.is_advised => refusals += 1,
                    outcome => panic!("a write has ended as {outcome:?}\n{}", self.story.describe()),
                }
            }
            self.expect_no_stop();
            if refusals > 100 {
                break;
            }
        }
        refusals == 0
    }

    fn expect_no_stop(&self) {
        for node in self.members() {
            assert_eq!(self.story.why_stopped(node), None, "a node has stopped");
        }
    }

    /// Up to what a disk holds, beside data that rests.
    fn overwrite(&mut self) {
        let (hot, mut rng) = (self.keys.div_ceil(self.rng.pick(&[1, 4, 20])), self.rng.fork());
        let bytes = self.capacity * self.story.view().k as u64 / self.rng.pick(&[1, 1, 8]);
        self.write((0..bytes / self.value_bytes).map(|_| rng.u64(..hot)));
    }

    fn add(&mut self) {
        self.is_advised = false;
        assert!(!self.write(self.keys..30 * self.keys), "the disks have taken more than they hold");
    }

    fn restart_in_turn(&mut self) {
        // Meanwhile k may be lower, and so a share larger.
        for node in self.members().into_iter().cycle().take(self.rng.usize(1..12)) {
            self.story.restart(node);
            self.story.settle();
            self.write(0..1);
        }
    }

    fn cut_power(&mut self) {
        let members = self.members();
        members.iter().for_each(|&node| self.story.cut_power(node));
        members.iter().for_each(|&node| self.story.start(node));
        self.story.settle();
        self.write(0..1);
    }

    /// In the midst of writes, which a recovery then logs again.
    fn lose_minority(&mut self) {
        let members = self.members();
        let lost = self.rng.some(&members, (members.len() - 1) / 2);
        let stayer = members.into_iter().find(|node| !lost.contains(node)).expect("a majority stays");
        let large = txn().padded_to(self.capacity as usize / 32).set("bulk", 1);
        let large = self.story.submit(stayer, large);
        self.story.run_for(ms(1) * self.rng.u32(..4));
        lost.iter().for_each(|&node| self.story.kill(node));
        self.is_advised &= self.story.view().k == 1;
        self.story.wait_for(large);
        self.story.settle();
        self.overwrite();
        lost.iter().for_each(|&node| self.story.start(node));
        self.story.settle();
    }

    /// It is put off for as long as it has no room.
    fn remove(&mut self) {
        let members = self.members();
        let count = self.rng.usize(1..=2).min(members.len() - 1);
        let (leavers, old) = (self.rng.some(&members, count), self.story.view());
        let Some(leader) = self.story.leader().filter(|_| count > 0) else { return };
        self.is_advised &= old.k == 1;
        self.story.command(leader, Command::RemoveVouched(leavers.clone()));
        if self.story.happens_within(ms(5000), |story| story.view().members.len() < members.len()) {
            self.story.run_for(ms(2000));
        }
        if self.story.view().members.len() == members.len() {
            let stayers = old.members.iter().filter(|member| leavers.contains(&member.id)).cloned();
            let leader = self.story.leader().unwrap_or(leader);
            self.story.command(leader, Command::Add(stayers.collect()));
            self.story.run_for(ms(2000));
        }
        self.story.settle();
        let view = self.story.view();
        self.story.update_configs(&view.members);
    }

    /// The feed then keeps a copy of every write, and may keep more than the disks hold.
    fn watch(&mut self) {
        let (node, mut feed) = (self.any_member(), self.story.view().feed.clone());
        feed.policy.prefixes.insert(Vec::new());
        self.story.command(node, Command::Feed(feed.revision + 1, feed.policy));
        self.story.run_for(ms(2000));
        self.story.settle();
    }

    fn delete_all(&mut self) {
        let values = Vec::from_iter(std::mem::take(&mut self.values));
        for values in values.chunks(self.rng.pick(&[4, 32])) {
            let names = values.iter().map(|(key, value)| (format!("stack{key}"), *value));
            let deletion = names.clone().fold(txn(), |txn, (name, _)| txn.read(&name).set(&name, 0));
            let node = self.any_member();
            let body = &self.story.commit(node, deletion).body;
            names.for_each(|(name, value)| assert_eq!(body.saw(&name), value, "{name}"));
        }
        self.expect_no_stop();
    }
}
