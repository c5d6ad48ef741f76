use super::*;
use crate::Harbor;
use harbor_core::NodeId;
use std::time::Duration;

const TERM: Duration = Duration::from_millis(1);
/// The node's own, in which its sweeper runs.
const THIS_BOOT: u16 = 0;
const OTHER_BOOT: u16 = 1;

/// The same store, as a program finds it that starts in that boot, over a term from now.
fn start_in(boot: u16, store: &Harbor) -> Harbor {
    std::thread::sleep(TERM * 5);
    let node = LocalNode::new(store.node().runtime.clone(), Harbor::begin_in_lull);
    Harbor::unowned(Arc::new(LocalNode {
        stamper: Stamper::new(NodeId(boot)).forgetting_after(TERM),
        ..node
    }))
}

fn once(harbor: &Harbor, token: &str, result: u8) -> u8 {
    harbor.transaction().token(token).run(move |_| Ok(result)).unwrap()
}

#[test]
fn a_token_of_an_earlier_boot_is_forgotten_a_term_after_the_repeat_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let store = Harbor::open(dir.path()).unwrap();
    let earlier = start_in(OTHER_BOOT, &store);
    assert_eq!(["nightly", "weekly"].map(|token| once(&earlier, token, 1)), [1, 1]);
    once(&start_in(THIS_BOOT, &store), "nightly", 2);
    let later = start_in(THIS_BOOT, &store);
    assert_eq!(once(&later, "weekly", 3), 3, "it did not run");
    assert_eq!(once(&later, "weekly", 4), 3, "it ran twice");
    assert_eq!(once(&start_in(THIS_BOOT, &store), "weekly", 5), 5, "its new receipt was not sighted");
}

#[test]
fn a_token_of_an_earlier_boot_is_forgotten_a_term_after_a_run_that_used_none() {
    let dir = tempfile::tempdir().unwrap();
    let store = Harbor::open(dir.path()).unwrap();
    once(&start_in(OTHER_BOOT, &store), "weekly", 1);
    drop(store);
    drop(Harbor::open(dir.path()).unwrap());
    std::thread::sleep(TERM * 5);
    // It starts before the store is opened again, so only the run between can have counted.
    let stamper = Stamper::new(NodeId(THIS_BOOT)).forgetting_after(TERM);
    let store = Harbor::open(dir.path()).unwrap();
    let node = LocalNode { stamper, ..LocalNode::new(store.node().runtime.clone(), Harbor::begin_in_lull) };
    assert_eq!(once(&Harbor::unowned(Arc::new(node)), "weekly", 2), 2, "it did not run");
}

#[test]
fn a_token_is_remembered_though_the_disk_comes_back_to_a_boot_that_sighted_it_long_ago() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (source, file) = (Harbor::open(dirs[0].path()).unwrap(), dirs[1].path().join("backup"));
    once(&source, "restored", 1);
    source.admin().save_backup(&file).unwrap();
    let store = Harbor::open(dirs[2].path()).unwrap();
    for token in ["used", "restored"] {
        once(&start_in(THIS_BOOT, &store), &format!("before it is {token}"), 0);
        // It has started before the token's commit, so it may not forget that.
        let back = start_in(THIS_BOOT, &store);
        let away = start_in(OTHER_BOOT, &store);
        match token {
            "used" => _ = once(&away, token, 1),
            _ => _ = away.admin().restore_backup(&file, true).unwrap(),
        }
        assert_eq!([2, 3].map(|result| once(&back, token, result)), [1, 1], "the {token} token ran twice");
    }
}

#[test]
fn repeats_that_race_run_a_token_of_an_earlier_boot_once() {
    let dir = tempfile::tempdir().unwrap();
    let store = Harbor::open(dir.path()).unwrap();
    let count = |tx: &mut Tx| {
        let runs = crate::Object::<u32>::new("runs");
        let next = tx.get_for_update(&runs)?.unwrap_or(0) + 1;
        tx.set(&runs, &next).map(|()| next)
    };
    start_in(OTHER_BOOT, &store).transaction().token("weekly").run(count).unwrap();
    start_in(THIS_BOOT, &store).sight_earlier_boots();
    let later = start_in(THIS_BOOT, &store);
    let repeats = Vec::from_iter((0..50).map(|_| later.transaction().token("weekly").run_async(count)));
    repeats.into_iter().for_each(|repeat| _ = repeat.wait().unwrap());
    assert_eq!(store.atomically(count).unwrap(), 3);
}
