//! A salvage gets out all that is left, and never claims more than it has.

use super::{
    await_members, cut_all_power, fill, grow, hub_and_others, power_cycle, small_log, start_all, three_cells,
};
use fastrand::Rng;
use harbor_core::NodeId;
use harbor_core::disk::File;
use harbor_core::salvage::{Doubt, Salvaged, SavedTables};
use harbor_core::views::Command;
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, Ticket, ms, named, txn};
use rayon::prelude::*;

fn number(salvaged: &Salvaged, name: &str) -> i64 {
    let found = salvaged.objects.iter().find(|(object, _)| *object == named(name));
    found.map_or(0, |(_, value)| i64::from_le_bytes(*value.first_chunk().unwrap()))
}

fn from_disks(story: &Story, nodes: &[NodeId]) -> Salvaged {
    story.salvage(&story.save_disks(nodes), Vec::new()).expect("some disk has the cluster's log")
}

fn from_all_disks(story: &Story) -> Salvaged {
    from_disks(story, &story.nodes())
}

#[track_caller]
fn expect_stacks(salvaged: &Salvaged, objects: i64) {
    assert!(salvaged.findings.gaps.is_empty(), "{:?}", salvaged.findings);
    (0..objects).for_each(|n| assert_eq!(number(salvaged, &format!("stack{n}")), n + 1, "stack{n}"));
}

/// Its log has been trimmed many times, and its blocks are coded.
fn filled_cells() -> Story {
    let mut story = Story::with(small_log(three_cells()));
    fill(&mut story, NodeId(0), 400);
    story.commit(NodeId(1), txn().set("scrapped", 1));
    (0..300).for_each(|_| _ = story.commit(NodeId(1), txn().add("berth", 1).padded_to(300)));
    story.commit(NodeId(1), txn().set("scrapped", 0));
    story.run_for(ms(100));
    story
}

#[test]
fn all_the_disks_give_a_complete_salvage() {
    let mut story = filled_cells();
    cut_all_power(&mut story);
    let salvaged = from_all_disks(&story);
    assert!(salvaged.findings.is_complete(), "{:?}", salvaged.findings);
    assert!(salvaged.findings.disks.iter().all(|disk| disk.epochs.unwrap().0 > 1), "nothing was trimmed");
    expect_stacks(&salvaged, 400);
    assert_eq!((number(&salvaged, "berth"), salvaged.objects.len()), (300, 401));
}

#[test]
fn any_k_disks_give_all_the_data_and_one_fewer_a_gap() {
    let mut story = filled_cells();
    let k = story.view().k;
    cut_all_power(&mut story);
    for nodes in story.nodes().windows(k) {
        let salvaged = from_disks(&story, nodes);
        expect_stacks(&salvaged, 400);
        assert!(matches!(salvaged.findings.doubts[..], [Doubt::MissingDisks { is_minority: false, .. }]));
        // Two copies of one disk are one disk.
        assert!(!from_disks(&story, &[&nodes[1..], &nodes[1..]].concat()).findings.gaps.is_empty());
    }
}

#[test]
fn the_one_disk_that_is_left_gives_its_data_though_the_others_have_started_empty() {
    for survivor in 0..3 {
        let mut story = Story::new(3);
        fill(&mut story, NodeId(0), 40);
        story.run_for(ms(100));
        cut_all_power(&mut story);
        (0..3).filter(|&node| node != survivor).for_each(|node| story.wipe(NodeId(node)));
        for _ in 0..3 {
            start_all(&mut story);
            assert!(!story.happens_within(ms(10_000), |story| story.is_serving(NodeId(survivor))));
            cut_all_power(&mut story);
            let salvaged = from_all_disks(&story);
            expect_stacks(&salvaged, 40);
            assert!(
                matches!(&salvaged.findings.doubts[..], [Doubt::MissingDisks { nodes, .. }] if nodes.len() == 2)
            );
        }
    }
}

#[test]
fn the_tables_of_running_nodes_give_all_the_data_when_no_disk_is_left() {
    let mut story = filled_cells();
    let view = story.view();
    story.plain_members().into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    story.run_for(ms(20_000));
    let homes = Vec::from_iter(view.shards.iter().map(|shard| shard.home));
    let standbys = Vec::from_iter(view.shards.iter().map(|shard| shard.standby.unwrap()));
    for nodes in [&homes, &standbys] {
        let salvaged = story.salvage(&[], story.save_tables(nodes)).unwrap();
        expect_stacks(&salvaged, 400);
        assert_eq!((number(&salvaged, "berth"), number(&salvaged, "scrapped")), (300, 0));
        assert!(!salvaged.findings.is_complete());
    }
}

#[test]
fn a_shard_whose_tables_are_gone_costs_no_other_its_keys() {
    let mut story = filled_cells();
    let view = story.view();
    let kept = [view.shards[0].home];
    let shards =
        Vec::from_iter(view.shards.iter().map(|it| it.home == kept[0] || it.standby == Some(kept[0])));
    story.nodes().into_iter().filter(|node| !kept.contains(node)).for_each(|node| story.wipe(node));
    let salvaged = story.salvage(&story.save_disks(&kept), story.save_tables(&kept)).unwrap();
    let lost = shards.iter().filter(|&&is_kept| !is_kept).count();
    assert!(lost > 0 && salvaged.findings.gaps.iter().any(|gap| gap.shards == (lost, shards.len())));
    for (n, name) in (0..400).map(|n| (n, format!("stack{n}"))) {
        assert!(!shards[view.shard_of(named(&name))] || number(&salvaged, &name) == n + 1, "{name}");
    }
}

#[test]
fn tables_that_were_saved_early_are_brought_up_to_date_from_the_disks() {
    let mut story = filled_cells();
    for more in [1, 400] {
        let early = story.save_tables(&story.nodes());
        story.commit(NodeId(0), txn().set(&format!("stack{more}"), 0).set("stack399", 0).set("tide", more));
        (0..more).for_each(|_| _ = story.commit(NodeId(1), txn().add("berth", 1).padded_to(300)));
        let salvaged = story.salvage(&story.save_disks(&story.nodes()), early).unwrap();
        assert!(salvaged.findings.is_complete() && salvaged.objects == from_all_disks(&story).objects);
        assert_eq!((number(&salvaged, "tide"), number(&salvaged, "stack399")), (more, 0));
        story.commit(NodeId(0), txn().set("stack399", 400));
    }
}

#[test]
fn a_log_with_holes_loses_whole_transactions_and_only_those() {
    let mut story = Story::new(1);
    for n in 1..=30 {
        let both = txn().set(&format!("ship{n}"), 0x5eed_0000 + n).set(&format!("cargo{n}"), n);
        story.commit(NodeId(0), both.padded_to(1500));
    }
    cut_all_power(&mut story);
    let lost = [4, 5, 17, 30];
    lost.iter().for_each(|n: &i64| story.rot_copies_of(NodeId(0), &(0x5eed_0000 + n).to_le_bytes()));
    let salvaged = from_all_disks(&story);
    assert_eq!(salvaged.findings.gaps.iter().map(|gap| gap.last + 1 - gap.first).sum::<u64>(), 4);
    for n in 1..=30 {
        let kept = ["ship", "cargo"].map(|name| number(&salvaged, &format!("{name}{n}")) != 0);
        assert_eq!(kept, [!lost.contains(&n); 2], "transaction {n}");
    }
}

#[test]
fn one_new_disk_among_old_copies_gives_the_later_views_writes() {
    let mut story = Story::new(5);
    story.commit(NodeId(0), txn().set("berth", 1));
    let old = story.save_disks(&story.nodes());
    power_cycle(&mut story);
    story.commit(NodeId(0), txn().set("berth", 7));
    story.run_for(ms(100));
    for new in 0..5 {
        let mut disks = old.clone();
        disks[new].1 = story.save_disk(NodeId(new as u16));
        let salvaged = story.salvage(&disks, Vec::new()).unwrap();
        assert_eq!(number(&salvaged, "berth"), 7);
        assert!(!salvaged.findings.is_complete(), "{:?}", salvaged.findings);
    }
}

#[test]
fn a_majority_of_the_disks_proves_nothing_since_one_may_be_an_older_copy() {
    let mut story = Story::new(3);
    let (hub, others) = hub_and_others(&story);
    let old = story.save_disks(&others[..1]);
    story.cut_power(others[1]);
    story.commit(hub, txn().set("berth", 7));
    let salvaged = story.salvage(&[old, story.save_disks(&others[1..])].concat(), Vec::new()).unwrap();
    assert_eq!(number(&salvaged, "berth"), 0);
    assert!(!salvaged.findings.is_complete());
}

/// Two of three disks are put back to older copies, and serve without the third. Each side writes so often to a key of its
/// own. The old side may have had a further view, and so may the new. Returns the old side's tables too.
fn forked(writes: [usize; 2], further_views: [bool; 2]) -> (Story, Vec<SavedTables>) {
    // This is beyond the promises, of which the thorough checks would complain.
    let mut story = Story::with(small_log(Setup { thorough: false, ..Setup::new(3) }));
    fill(&mut story, NodeId(0), 200);
    let copies = story.save_disks(&[NodeId(0), NodeId(1)]);
    let go_on = |story: &mut Story, side: usize| {
        for write in 0..writes[side] {
            if further_views[side] && write == 5 {
                story.nodes().into_iter().take(3 - side).for_each(|node| story.restart(node));
                if side == 1 {
                    story.run_for(ms(5_000));
                    story.command(NodeId(0), Command::WriteOff(vec![NodeId(2)]));
                }
                story.run_until("it serves", |story| story.is_serving(NodeId(0)));
            }
            story.commit(NodeId(0), txn().add(["old", "new"][side], 1).padded_to(300));
        }
        story.run_for(ms(100));
    };
    go_on(&mut story, 0);
    let tables = story.save_tables(&story.nodes());
    cut_all_power(&mut story);
    for (node, copy) in copies {
        story.rewind(node, copy);
        story.start(node);
    }
    story.run_for(ms(5_000));
    story.command(NodeId(0), Command::WriteOff(vec![NodeId(2)]));
    go_on(&mut story, 1);
    (story, tables)
}

#[test]
fn a_disk_or_table_that_old_copies_have_left_behind_is_apart_and_changes_nothing() {
    let sizes = [[600, 20], [20, 600], [300, 300]];
    for (writes, further_views) in
        sizes.into_iter().flat_map(|it| [(it, [false, false]), (it, [false, true])])
    {
        let (story, tables) = forked(writes, further_views);
        let with_tables = story.salvage(&story.save_disks(&[NodeId(0), NodeId(1)]), tables).unwrap();
        for salvaged in [from_all_disks(&story), with_tables] {
            let (case, findings) = (format!("{writes:?}, {further_views:?}"), &salvaged.findings);
            assert!(findings.doubts.contains(&Doubt::OtherBranch), "{case}: {findings:?}");
            expect_stacks(&salvaged, 200);
            assert_eq!([number(&salvaged, "old"), number(&salvaged, "new")], [0, writes[1] as i64], "{case}");
        }
        assert_eq!(number(&from_disks(&story, &[NodeId(2)]), "old"), writes[0] as i64);
    }
}

#[test]
fn a_table_of_a_short_branch_fills_no_hole_in_the_history_that_left_it() {
    let (mut story, tables) = forked([3, 8], [false, true]);
    cut_all_power(&mut story);
    // The value of the last stack, which was written just before the fork.
    story.rot_copies_of(NodeId(0), &200_i64.to_le_bytes());
    let alone = from_disks(&story, &[NodeId(0)]);
    assert!(!alone.findings.gaps.is_empty());
    let salvaged = story.salvage(&story.save_disks(&[NodeId(0)]), tables).unwrap();
    let findings = &salvaged.findings;
    assert_eq!([number(&salvaged, "old"), number(&salvaged, "new")], [0, 8], "{findings:?}");
    assert!(findings.gaps == alone.findings.gaps && findings.doubts.contains(&Doubt::OtherBranch));
}

#[test]
fn two_views_that_have_one_id_are_not_mixed() {
    for writes in [[600, 20], [20, 600]] {
        let (story, tables) = forked(writes, [true, false]);
        let with_tables = story.salvage(&story.save_disks(&[NodeId(0), NodeId(1)]), tables).unwrap();
        for salvaged in [from_all_disks(&story), with_tables] {
            assert!(salvaged.findings.doubts.contains(&Doubt::OtherBranch), "{:?}", salvaged.findings);
            expect_stacks(&salvaged, 200);
            let found = [number(&salvaged, "old"), number(&salvaged, "new")].map(|it| it as usize);
            assert!([[writes[0], 0], [0, writes[1]]].contains(&found), "{found:?}");
        }
    }
}

#[test]
fn a_disk_or_table_of_a_second_founding_is_apart() {
    let mut story = Story::new(4);
    story.command(NodeId(0), Command::Remove(vec![NodeId(3)]));
    await_members(&mut story, 3);
    fill(&mut story, NodeId(0), 200);
    let first = story.save_disks(&story.nodes()[..3]);
    let mut second = Story::with(Setup::new(3).seed(1));
    second.commit(NodeId(0), txn().set("berth", 7));
    let mixed = [&first[..2], &second.save_disks(&[NodeId(2)])].concat();
    for (disks, tables) in [(mixed, Vec::new()), (first, second.save_tables(&second.nodes()))] {
        let salvaged = story.salvage(&disks, tables).unwrap();
        assert!(salvaged.findings.doubts.contains(&Doubt::OtherBranch), "{:?}", salvaged.findings);
        expect_stacks(&salvaged, 200);
    }
}

#[test]
fn the_disks_from_before_a_cluster_grew_are_not_taken_for_all() {
    let mut story = Story::new(3);
    fill(&mut story, NodeId(0), 40);
    let old = story.save_disks(&story.nodes());
    grow(&mut story, 4);
    assert!(!story.salvage(&old, Vec::new()).unwrap().findings.is_complete());
    assert!(from_all_disks(&story).findings.is_complete());
}

#[test]
fn a_power_cut_at_any_moment_of_a_change_of_members_loses_nothing() {
    (0..60).into_par_iter().for_each(|step| {
        let mut story = Story::new(7);
        fill(&mut story, NodeId(0), 40);
        story.set_disk_trouble(NodeId(6), Some(DiskTrouble::Slow(ms(step % 3))));
        story.command(NodeId(0), Command::Remove(vec![NodeId(5), NodeId(6)]));
        story.run_for(ms(step / 2));
        cut_all_power(&mut story);
        expect_stacks(&from_all_disks(&story), 40);
        expect_stacks(&from_disks(&story, &story.nodes()[..4]), 40);
    });
}

#[test]
fn a_disk_without_its_record_of_the_cluster_gives_its_fragments_and_proves_nothing() {
    let mut story = filled_cells();
    cut_all_power(&mut story);
    for (node, file) in story.nodes().into_iter().skip(1).flat_map(|node| [(node, 0), (node, 1)]) {
        story.blank_start(node, File::Views(file), 512);
    }
    let salvaged = from_all_disks(&story);
    expect_stacks(&salvaged, 400);
    assert!(!salvaged.findings.is_complete());
}

#[test]
fn disks_that_never_held_a_cluster_give_nothing() {
    let mut story = Story::new(3);
    story.nodes().into_iter().for_each(|node| story.wipe(node));
    assert!(story.salvage(&story.save_disks(&story.nodes()), Vec::new()).is_none());
}

/// Transfers between accounts, each of which also leaves a receipt of its own.
struct Bank {
    story: Story,
    rng: Rng,
    tickets: Vec<Ticket>,
}

impl Bank {
    fn work(&mut self, steps: usize) {
        for _ in 0..steps {
            let nodes = self.story.nodes();
            let node = nodes[self.rng.usize(..nodes.len())];
            if self.story.is_up(node) {
                let [from, to] = [(); 2].map(|()| format!("account{}", self.rng.u8(..20)));
                let transfer =
                    txn().add(&from, -5).add(&to, 5).set(&format!("receipt{}", self.tickets.len()), 1);
                self.tickets.push(self.story.submit(node, transfer.padded_to(self.rng.usize(..300))));
            }
            self.story.run_for(std::time::Duration::from_micros(self.rng.u64(..3000)));
        }
    }

    #[track_caller]
    fn audit(&self, salvaged: &Salvaged, has_all: bool, seed: u64) {
        let findings = &salvaged.findings;
        assert!(!has_all || findings.gaps.is_empty(), "seed {seed}: {findings:?}");
        if findings.gaps.is_empty() {
            let sum: i64 = (0..20).map(|account| number(salvaged, &format!("account{account}"))).sum();
            assert_eq!(sum, 0, "seed {seed}: half a transfer, {findings:?}");
        }
        for (receipt, &ticket) in
            self.tickets.iter().enumerate().filter(|_| has_all || findings.is_complete())
        {
            let is_lost = number(salvaged, &format!("receipt{receipt}")) == 0;
            let was_acknowledged = self.story.outcome(ticket) == Some(Outcome::Committed);
            assert!(!(is_lost && was_acknowledged), "seed {seed}: transfer {receipt} is lost, {findings:?}");
        }
    }
}

#[test]
fn a_cluster_that_is_struck_under_load_is_salvaged_as_far_as_its_findings_say() {
    let complete = (0..300).into_par_iter().filter(|&seed| {
        let mut rng = Rng::with_seed(seed);
        let setup = [Setup::new(1), Setup::new(3), Setup::new(4), Setup::new(7), three_cells()];
        let story = Story::with(small_log(setup[rng.usize(..5)].clone()).seed(seed));
        let mut bank = Bank { story, rng: rng.fork(), tickets: Vec::new() };
        let mut nodes = bank.story.nodes();
        let minority = (nodes.len() - 1) / 2;
        bank.work(rng.usize(..200));
        let old = bank.story.save_disks(&nodes);
        // The end may come in the middle of the recovery from these.
        for _ in 0..rng.usize(..3) {
            bank.work(rng.usize(..200));
            bank.story.restart(nodes[rng.usize(..nodes.len())]);
        }
        bank.work(rng.usize(..100));
        let tables = |bank: &Bank| bank.story.save_tables(&bank.story.nodes());
        let (alone, beside_few, beside_all) = (tables(&bank), tables(&bank), tables(&bank));
        cut_all_power(&mut bank.story);
        rng.shuffle(&mut nodes);
        let disks = bank.story.save_disks(&nodes);
        let salvage = |disks: &[_], tables| bank.story.salvage(disks, tables);

        let whole = salvage(&disks, Vec::new()).unwrap();
        bank.audit(&whole, true, seed);
        bank.audit(&salvage(&disks, beside_all).unwrap(), true, seed);
        bank.audit(&salvage(&disks[minority..], Vec::new()).unwrap(), true, seed);
        let mut rewound = disks.clone();
        rewound[..minority].iter_mut().for_each(|(node, files)| *files = old[usize::from(node.0)].1.clone());
        bank.audit(&salvage(&rewound, Vec::new()).unwrap(), true, seed);
        let few = rng.usize(1..=nodes.len());
        let partial =
            [salvage(&rewound[..few], Vec::new()), salvage(&disks[..few], beside_few), salvage(&[], alone)];
        partial.iter().flatten().for_each(|salvaged| bank.audit(salvaged, false, seed));
        whole.findings.is_complete()
    });
    assert_eq!(complete.count(), 300, "all the disks did not prove enough");
}

#[test]
fn a_newer_disk_with_gaps_takes_nothing_away_from_what_older_sources_give() {
    let meanwhile: [fn(&mut Story); 3] = [
        |_| {},
        // The history no longer names the view of the copies.
        |story| {
            power_cycle(story);
            (0..600).for_each(|_| _ = story.commit(NodeId(1), txn().add("berth", 1).padded_to(300)));
            power_cycle(story);
        },
        |story| {
            let nodes = story.nodes();
            story.command(NodeId(0), Command::Remove(nodes[nodes.len() - 2..].to_vec()));
            await_members(story, nodes.len() - 2);
        },
    ];
    meanwhile.into_par_iter().enumerate().for_each(|(case, meanwhile)| {
        let mut story = filled_cells();
        let (copies, tables) = (story.save_disks(&story.nodes()), story.save_tables(&story.nodes()));
        meanwhile(&mut story);
        (0..600).for_each(|_| _ = story.commit(NodeId(1), txn().add("berth", 1).padded_to(300)));
        let survivor = story.save_disks(&[NodeId(3)]);
        for (disks, tables) in [([copies, survivor.clone()].concat(), Vec::new()), (survivor, tables)] {
            let salvaged = story.salvage(&disks, tables).unwrap();
            let findings = &salvaged.findings;
            assert!(!findings.gaps.is_empty(), "case {case}");
            let has_all = (0..400).all(|n| number(&salvaged, &format!("stack{n}")) == n + 1);
            assert!(has_all || findings.tables.iter().any(|it| it.is_apart), "case {case}: {findings:?}");
            assert_eq!(number(&salvaged, "scrapped"), 0);
        }
    });
}

#[test]
fn of_two_older_states_the_later_decides() {
    let mut story = filled_cells();
    let mut disks = Vec::new();
    for _ in 0..2 {
        disks.extend(story.save_disks(&story.nodes()));
        story.commit(NodeId(0), txn().set("stack0", 0).add("stack1", 5));
        (0..600).for_each(|_| _ = story.commit(NodeId(1), txn().add("berth", 1).padded_to(300)));
        story.run_for(ms(100));
    }
    disks.extend(story.save_disks(&[NodeId(3)]));
    let salvaged = story.salvage(&disks, Vec::new()).unwrap();
    assert_eq!(["stack0", "stack1", "stack2"].map(|name| number(&salvaged, name)), [0, 7, 3]);
}

#[test]
fn a_disk_of_a_short_branch_is_apart_though_later_views_have_followed() {
    let (story, _) = forked([3, 8], [false, true]);
    let findings = from_all_disks(&story).findings;
    assert_eq!(Vec::from_iter(findings.disks.iter().map(|disk| disk.is_apart)), [false, false, true]);
    assert!(!findings.is_complete());
}

#[test]
fn a_disk_of_a_short_branch_is_apart_though_the_history_has_been_trimmed() {
    let (mut story, _) = forked([3, 600], [false, true]);
    // The next view's history leaves out what has been trimmed.
    [NodeId(0), NodeId(1)].into_iter().for_each(|node| story.restart(node));
    story.run_for(ms(5_000));
    story.command(NodeId(0), Command::WriteOff(vec![NodeId(2)]));
    story.run_until("it serves", |story| story.is_serving(NodeId(0)));
    let findings = from_all_disks(&story).findings;
    assert!(findings.disks[2].is_apart, "it is missed: {findings:?}");
}

/// The next view logs those again, so in its history the copies' fragments of them are dead.
#[test]
fn the_last_writes_of_old_copies_are_salvaged_beside_a_newer_disk() {
    for (later_writes, has_tables) in [(3, false), (600, false), (3, true), (600, true)] {
        let mut story = Story::with(small_log(three_cells()));
        story.commit(NodeId(0), txn().set("tide", 1));
        story.run_for(ms(100));
        let tables = if has_tables { story.save_tables(&story.nodes()) } else { Vec::new() };
        story.commit(NodeId(0), txn().set("tide", 2).set("ship", 7));
        cut_all_power(&mut story);
        let mut disks = story.save_disks(&story.nodes());
        start_all(&mut story);
        story.settle();
        (0..later_writes).for_each(|_| _ = story.commit(NodeId(1), txn().add("berth", 1).padded_to(300)));
        disks.extend(story.save_disks(&[NodeId(3)]));
        let salvaged = story.salvage(&disks, tables).unwrap();
        assert_eq!(["tide", "ship"].map(|name| number(&salvaged, name)), [2, 7], "{:?}", salvaged.findings);
    }
}
