//! Starting on the Raft files of formats 26 to 28, which could force a start.
//!
//! The code of 7147bca1 wrote `old_logs.txt`, in this harness. Each line has a story, a node, and its file. The stories
//! that begin with a format are those of one cluster of three:
//!
//! | | |
//! |---|---|
//! | `unforced` | After three cold starts |
//! | `forcing`, `forced`, `forced-later` | A start is forced from node 0's first disk and two empty ones; it serves; it starts cold |
//! | `twin` | Another is forced from node 1's `unforced` disk, and starts cold twice |
//! | `alone` | Node 0 is forced to start by itself |
//!
//! `growing-0` to `growing-2` are moments at which a cluster, just raised from format 26 to 28, takes in a fourth node.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::disk::File;
use crate::types::membership::Command;
use crate::types::trouble::Trouble;
use crate::types::{Format, NodeId};
use crate::views::consensus::decode;

const FORMATS: [u32; 2] = [27, 28];
/// No two of these have one history. In format 27 the first outranks the second, whose view ids the third has too.
const SIDES: [&str; 3] = ["unforced", "forced-later", "twin"];

fn file(story: &str, node: usize) -> Vec<u8> {
    let start = format!("{story} {node} ");
    let hex = include_str!("old_logs.txt").lines().find_map(|line| line.strip_prefix(&start)).unwrap();
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

fn disk(story: &str, node: usize) -> Disk {
    Disk::from([(File::Views(0), file(story, node))])
}

fn on_disks(disks: impl IntoIterator<Item = Disk>) -> Cluster {
    let disks = Vec::from_iter(disks);
    let mut cluster = Cluster::new(1, &members(disks.len(), 1, 1), disks.len(), |s| s.founder = false);
    disks.into_iter().enumerate().for_each(|(node, disk)| cluster.restart(node, Some(disk)));
    cluster
}

fn on_disks_of(format: u32, stories: [&str; 3]) -> Cluster {
    on_disks((0..3).map(|node| disk(&format!("{format}-{}", stories[node]), node)))
}

fn disks(cluster: &Cluster) -> Vec<Disk> {
    cluster.machines.iter().map(|machine| machine.disk.clone()).collect()
}

fn start_without(cluster: &mut Cluster, missing: usize) {
    cluster.kill(missing);
    cluster.run(ms(1000));
    cluster.command((missing + 1) % 3, Command::WriteOff(vec![NodeId(missing as u16)]));
    cluster.settle(ms(9000));
    cluster.run(ms(1000));
}

/// Nothing is written either, so a salvage finds the disks as they were.
fn expect_refusal(cluster: &mut Cluster) {
    let (views, before) = (cluster.views.len(), disks(cluster));
    cluster.run(ms(60_000));
    assert!(cluster.views.len() == views && disks(cluster) == before);
    for node in 0..3 {
        let trouble = cluster.status(node).trouble.unwrap();
        assert!(matches!(trouble, Trouble::UnfinishedForcedStart | Trouble::TwoClusters(_)), "{trouble:?}");
    }
}

/// Each pair of sides, with each node as the odd one.
fn mixtures() -> impl Iterator<Item = (u32, &'static str, &'static str, usize)> {
    let pairs = SIDES.into_iter().flat_map(|kept| SIDES.map(|lost| (kept, lost))).filter(|(a, b)| a != b);
    pairs.flat_map(|(kept, lost)| {
        FORMATS.into_iter().flat_map(move |f| (0..3).map(move |odd| (f, kept, lost, odd)))
    })
}

#[test]
fn disks_of_one_history_start_from_its_last_recovery_point() {
    let whole = ["unforced", "forced", "forced-later", "twin"].map(|story| [story; 3]);
    for stories in whole.into_iter().chain([["forced", "forced-later", "forced-later"]]) {
        for format in FORMATS {
            let mut cluster = on_disks_of(format, stories);
            cluster.settle(ms(3000));
            let old = decode(NodeId(2), &file(&format!("{format}-{}", stories[2]), 2)).unwrap().unwrap();
            let previous = cluster.view().previous.clone().unwrap();
            assert_eq!(previous.history.format, Format(format));
            assert_eq!(Some(previous), old.log.state.recovery_point());
            (0..3).for_each(|node| cluster.restart(node, None));
            cluster.settle(ms(3000));
        }
    }
}

#[test]
fn records_that_an_old_log_has_yet_to_apply_count() {
    let mut pending = 0;
    for story in ["growing-0", "growing-1", "growing-2"] {
        let logs = (0..4).map(|node| decode(NodeId(node), &file(story, node.into())).unwrap().unwrap().log);
        let mut best = logs.max_by_key(|log| log.end()).unwrap();
        while best.apply_next() {
            pending += 1;
        }
        let mut cluster = on_disks((0..4).map(|node| disk(story, node)));
        cluster.run_until(ms(9000), |cluster| cluster.is_settled(&[]) && cluster.view().members.len() == 4);
        assert_eq!(cluster.views.keys().next(), Some(&best.state.next_view()));
    }
    assert!(pending > 0);
}

#[test]
fn an_old_cluster_may_grow_by_the_members_that_it_has_always_had() {
    let fewest =
        |story: &str| decode(NodeId(0), &file(story, 0)).unwrap().unwrap().log.state.growth.veterans.fewest();
    assert_eq!(["27-unforced", "28-unforced", "28-alone", "growing-2"].map(fewest), [3, 3, 0, 3]);
}

#[test]
fn a_forced_start_that_is_under_way_is_refused() {
    for format in FORMATS {
        for stories in [["forcing"; 3], ["unforced", "forcing", "unforced"], ["forced", "forced", "forcing"]]
        {
            expect_refusal(&mut on_disks_of(format, stories));
        }
    }
}

#[test]
fn disks_from_two_sides_of_a_forced_start_are_refused() {
    for (format, kept, lost, odd) in mixtures() {
        expect_refusal(&mut on_disks_of(format, [0, 1, 2].map(|node| if node == odd { lost } else { kept })));
    }
}

#[test]
fn a_disk_of_the_other_side_that_comes_back_later_neither_joins_nor_wins() {
    for (format, kept, lost, odd) in mixtures() {
        let mut cluster = on_disks_of(format, [kept; 3]);
        start_without(&mut cluster, odd);
        let (view, foreign) = (cluster.view().id, disk(&format!("{format}-{lost}"), odd));
        cluster.restart(odd, Some(foreign.clone()));
        cluster.run(ms(60_000));
        assert!(cluster.is_settled(&[odd]) && cluster.view().id == view);
        assert!(!cluster.status(odd).admitted && cluster.machines[odd].disk == foreign);

        (0..3).for_each(|node| cluster.restart(node, None));
        expect_refusal(&mut cluster);
        cluster.restart(odd, Some(Disk::new()));
        cluster.settle(ms(9000));
        assert_eq!(cluster.view().previous.as_ref().unwrap().history.tag().view, view);
    }
}

#[test]
fn a_log_of_this_format_outranks_an_old_one() {
    for format in FORMATS {
        // The disk that is missing has seen more cold starts than the others.
        let mut cluster = on_disks_of(format, ["forced"; 3]);
        start_without(&mut cluster, 0);
        let view = cluster.view().id;
        cluster.restart(0, Some(disk(&format!("{format}-forced-later"), 0)));
        (1..3).for_each(|node| cluster.restart(node, None));
        cluster.settle(ms(3000));
        assert_eq!(cluster.view().previous.as_ref().unwrap().history.format, Format::NEWEST);
        assert!(cluster.view().id > view);
    }
}

#[test]
fn a_node_that_was_forced_to_start_alone_lends_the_rest_no_vote() {
    for format in FORMATS {
        let mut cluster = on_disks_of(format, ["alone", "unforced", "unforced"]);
        let before = disks(&cluster);
        cluster.run(ms(60_000));
        assert!(cluster.views.values().all(|view| view.members.len() == 1));
        assert!(disks(&cluster)[1..] == before[1..]);
    }
}

#[test]
fn bug_1036_an_even_cluster_upgrades_without_a_member_only_if_that_is_written_off() {
    let mut cluster = Cluster::serving(6, 1, 1);
    let start_in = |cluster: &mut Cluster, format, nodes| {
        (0..6).for_each(|node| cluster.kill(node));
        cluster.machines.iter_mut().for_each(|machine| machine.format = format);
        (0..nodes).for_each(|node| cluster.start(node));
    };
    start_in(&mut cluster, Format(29), 6);
    cluster.settle(ms(3000));
    cluster.run(ms(1000));
    start_in(&mut cluster, Format::NEWEST, 5);
    let before = disks(&cluster);
    cluster.run(ms(60_000));
    assert!(disks(&cluster) == before, "the way back is shut");
    assert_eq!(cluster.awaited(2), [5]);
    cluster.command(0, Command::WriteOff(vec![NodeId(5)]));
    cluster.settle(ms(9000));
}
