//! The log and its recovery, story by story.

mod belief;
mod branches;
mod by_origin;
mod bygone_views;
mod credit;
mod damage;
mod feed;
mod full_disks;
#[allow(clippy::module_inception, reason = "the log itself, as apart from its recovery")]
mod log;
mod rebuilding;
mod recovery;
mod repair;
mod resizing;
mod room;
mod salvage;
mod scans;
mod scrub;
mod spreading;
mod standbys;
mod stores;
mod traps;
mod wrecks;

use harbor_core::disk::ALIGN;
use harbor_core::views::Command;
use harbor_core::{NodeId, ViewId};
use harbor_sim::{Setup, Story, txn};

/// Segments of a few pages, so that a few hundred epochs trim the log many times.
fn small_log(setup: Setup) -> Setup {
    setup.with(|settings| settings.limits.segment_bytes = 8 * ALIGN as u64)
}

/// Three sites of one cell each. With five nodes to a cell k is 4, so blocks are really coded.
fn three_cells() -> Setup {
    Setup::new(15).spread(3, 1).with(|settings| settings.cell_size = Some(5))
}

fn status(story: &Story, node: NodeId) -> harbor_core::inspect::LogStatus {
    story.node(node).expect("the node is up").status().log
}

/// The hub of a cluster of one cell, and all the other nodes.
fn hub_and_others(story: &Story) -> (NodeId, Vec<NodeId>) {
    let hub = story.view().cells[0].hub;
    (hub, story.nodes().into_iter().filter(|&node| node != hub).collect())
}

/// Writes `stack0`, `stack1`, ..., each holding its number plus one.
fn fill(story: &mut Story, node: NodeId, objects: i64) {
    for first in (0..objects).step_by(20) {
        let numbers = first..objects.min(first + 20);
        story.commit(node, numbers.fold(txn().padded_to(200), |txn, n| txn.set(&format!("stack{n}"), n + 1)));
    }
}

#[track_caller]
fn expect_filled(story: &mut Story, objects: i64) {
    story.settle();
    let node = story.view().root;
    let all = (0..objects).fold(txn(), |txn, n| txn.read(&format!("stack{n}")));
    let reader = &story.commit(node, all).body;
    (0..objects).for_each(|n| assert_eq!(reader.saw(&format!("stack{n}")), n + 1, "stack{n}"));
}

fn cut_all_power(story: &mut Story) {
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
}

fn start_all(story: &mut Story) {
    story.nodes().into_iter().for_each(|node| story.start(node));
}

/// Afterwards every table has been rebuilt from fragments.
fn power_cycle(story: &mut Story) {
    cut_all_power(story);
    start_all(story);
    story.settle();
}

/// Runs until a view newer than `old` serves.
fn await_view_after(story: &mut Story, old: ViewId) {
    story.run_until("there is a new view", |story| story.view().id > old);
    story.settle();
}

/// Asks to add this many members, in racks of five.
fn add(story: &mut Story, more: u16) {
    let newcomers = (0..more).map(|number| story.start_newcomer(0, 1 + number / 5)).collect();
    let leader = story.leader().expect("there is a leader");
    story.command(leader, Command::AddVouched(newcomers));
}

fn grow(story: &mut Story, more: u16) {
    let members = story.view().members.len() + usize::from(more);
    add(story, more);
    await_members(story, members);
}

fn await_members(story: &mut Story, members: usize) {
    story.run_until("the membership has changed", |story| story.view().members.len() == members);
    story.settle();
    let view = story.view();
    story.update_configs(&view.members);
}

/// Runs until `harbor status` would count a minority among the present members alone.
fn await_recoding(story: &mut Story) {
    story.run_until("the whole log is coded for the members", |story| {
        let mut members = story.view().members.clone().into_iter().filter(|member| story.is_up(member.id));
        members.all(|member| {
            story.serves_newest(member.id) && status(story, member.id).earlier_members.is_empty()
        })
    });
}
