//! Salvages of directories and stores from several moments, some of them damaged.

use super::*;
use fastrand::Rng;
use harbor_core::disk::{File, StoreFile};
use harbor_core::salvage::{Doubt, Salvaged};
use harbor_sim::{Files, ms, named};
use rayon::prelude::*;

const KEYS_A_ROUND: i64 = 30;
const ROUNDS: i64 = 4;

#[derive(Clone)]
struct Source {
    /// `None` for a store.
    node: Option<NodeId>,
    files: Files,
    /// So many keys had been written when it was copied.
    keys: i64,
}

fn with_stores(racks: usize, per_rack: usize, seed: u64) -> Story {
    let setup = small_log(Setup::new(racks * per_rack).seed(seed).spread(1, racks));
    let mut story = Story::with(Setup { stores: true, ..setup });
    story.commit(NodeId(0), txn().set("tide", 1));
    story.run_for(ms(600));
    story
}

/// Each key is written once, after the one before.
fn write_round(story: &mut Story, round: i64) {
    for key in round * KEYS_A_ROUND..(round + 1) * KEYS_A_ROUND {
        story.commit(NodeId(0), txn().set(&format!("stack{key}"), 1).add("tide", 1).padded_to(300));
    }
    story.run_for(ms(100));
}

fn change_view(story: &mut Story) {
    let view = story.view();
    story.restart(view.root);
    await_view_after(story, view.id);
    story.commit(NodeId(0), txn().add("tide", 1));
    story.run_for(ms(1500));
}

fn copy_all(story: &Story, keys: i64) -> Vec<Source> {
    let nodes = story.nodes().into_iter();
    let directories = nodes.clone().map(|id| Source { node: Some(id), files: story.save_disk(id), keys });
    let firsts = nodes.filter(|&id| story.sharers(id).iter().all(|&other| id <= other));
    directories.chain(firsts.map(|id| Source { node: None, files: story.save_store(id), keys })).collect()
}

fn salvage(story: &Story, sources: &[Source]) -> Option<Salvaged> {
    let disks = Vec::from_iter(sources.iter().filter_map(|it| Some((it.node?, it.files.clone()))));
    let stores = Vec::from_iter(sources.iter().filter(|it| it.node.is_none()).map(|it| &it.files));
    story.salvage_from(&disks, &stores, Vec::new())
}

fn keys_in(salvaged: &Salvaged) -> Vec<i64> {
    let has = |key: &i64| salvaged.objects.iter().any(|(id, _)| *id == named(&format!("stack{key}")));
    (0..ROUNDS * KEYS_A_ROUND).filter(has).collect()
}

#[test]
fn bug_3012_one_more_source_never_costs_a_key_and_the_verdict_is_true() {
    (0..24).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (mut story, mut sources) = (with_stores(3, 1 + seed as usize % 3, seed), Vec::new());
        for round in 0..ROUNDS {
            if rng.bool() {
                change_view(&mut story);
            }
            (0..rng.usize(..3) * 60)
                .for_each(|_| _ = story.commit(NodeId(0), txn().add("tide", 1).padded_to(300)));
            write_round(&mut story, round);
            sources.extend(copy_all(&story, (round + 1) * KEYS_A_ROUND));
        }
        for source in &mut sources {
            let is_segment =
                |file: &File| matches!(file, File::Segment(_) | File::Kept(StoreFile::Segment(..)));
            if let Some(lost) = rng.choice(Vec::from_iter(source.files.list().into_iter().filter(is_segment)))
                && rng.u8(..3) == 0
            {
                (source.files, source.keys) = (source.files.clone().without(lost), 0);
            }
        }
        for wreck in 0..6 {
            rng.shuffle(&mut sources);
            let mut earlier = Vec::new();
            for given in (1..=sources.len().min(7)).map(|count| &sources[..count]) {
                let Some(salvaged) = salvage(&story, given) else { continue };
                let (keys, findings) = (keys_in(&salvaged), &salvaged.findings);
                let case = format!("seed {seed}, wreck {wreck}, {} sources: {findings:?}", given.len());
                earlier.retain(|key| !keys.contains(key));
                let named = Vec::from_iter(given.iter().map(|it| (it.node, it.keys)));
                assert!(earlier.is_empty(), "the last of {named:?} has cost {earlier:?}; {case}");
                assert!(!findings.doubts.contains(&Doubt::OtherBranch), "{case}");
                assert!(!findings.gaps.is_empty() || keys.iter().copied().eq(0..keys.len() as i64), "{case}");
                assert!(
                    !findings.is_complete() || given.iter().all(|it| it.keys <= keys.len() as i64),
                    "{case}"
                );
                earlier = keys;
            }
        }
    });
}

#[test]
fn bug_3013_stores_give_their_later_views_alone_and_beside_older_directories() {
    for per_rack in [1, 3] {
        let mut story = with_stores(3, per_rack, 0);
        write_round(&mut story, 0);
        let mut old = copy_all(&story, 0);
        for round in 1..ROUNDS {
            change_view(&mut story);
            write_round(&mut story, round);
        }
        let mut stores = copy_all(&story, 0);
        old.retain(|source| source.node.is_some());
        stores.retain(|source| source.node.is_none());
        for given in [stores.clone(), [old, stores].concat()] {
            let salvaged = salvage(&story, &given).expect("the stores are refused");
            assert_eq!(keys_in(&salvaged).len() as i64, ROUNDS * KEYS_A_ROUND, "{:?}", salvaged.findings);
            assert!(!salvaged.findings.is_complete());
        }
    }
}

#[test]
fn a_store_of_another_branch_is_apart() {
    let mut story = with_stores(3, 1, 0);
    cut_all_power(&mut story);
    let copies = story.save_disks(&story.nodes());
    start_all(&mut story);
    write_round(&mut story, 1);
    let abandoned = Source { node: None, files: story.save_store(NodeId(0)), keys: 0 };
    cut_all_power(&mut story);
    story.roll_back(&copies);
    write_round(&mut story, 0);
    let salvaged = salvage(&story, &[copy_all(&story, 0), vec![abandoned]].concat()).unwrap();
    assert_eq!(keys_in(&salvaged), Vec::from_iter(0..KEYS_A_ROUND));
    assert_eq!(
        Vec::from_iter(salvaged.findings.stores.iter().map(|it| it.is_apart)),
        [false, false, false, true]
    );
    assert_eq!(salvaged.findings.doubts, [Doubt::OtherBranch]);
}
