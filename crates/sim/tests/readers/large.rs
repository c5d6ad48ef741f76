//! Readers of many bytes or many keys.

use super::*;
use harbor_sim::Txn;

/// Returns a hub, a home, the names of more there than it sends for one snapshot, and a reader of them all.
fn charts() -> (Story, [NodeId; 2], Vec<String>, Txn) {
    let (mut story, [here, home, ..]) = five_cells(|settings| settings.limits.window_bytes = 64 << 10);
    let names = Vec::from_iter((0..20).map(|number| story.name_at(home, &format!("chart {number}/"))));
    names.iter().for_each(|name| _ = story.commit(home, txn().set(name, 1).padded_to(20_000)));
    let all = names.iter().fold(reader(), |all, name| all.read(name));
    (story, [here, home], names, all)
}

#[test]
fn a_reader_of_large_values_waits_for_no_writer() {
    let (mut story, [here, home], names, all) = charts();
    let writer = story.submit(home, txn().add(&names[0], 1).work(ms(4000)));
    story.run_for(ms(50));
    story.commit(here, all);
    assert_eq!(story.outcome(writer), None, "it waited");
}

#[test]
fn a_reader_of_large_values_reads_on_in_a_snapshot() {
    let (mut story, [here, _], _, all) = charts();
    let body = (0..100).fold(all.discover(), |body, number| body.read(&format!("note {number}")));
    story.commit(member_of(&story, here), body);
    let on_snapshots = story.counters().snapshot_commits;
    assert_eq!(on_snapshots, 1, "it took turns to the end");
}

#[test]
fn a_wide_reader_does_not_wait_behind_wide_writers_of_other_keys() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let (hub, member) = story.hub_and_member();
    let holder = story.submit(hub, txn().add("berth", 1).work(ms(4000)));
    story.run_for(ms(50));
    for ship in 0..40 {
        let stow = |plan: Txn, number| plan.set(&format!("crate {ship}/{number}"), 1);
        story.submit(member, (0..1000).fold(txn().add("berth", 1), stow));
    }
    story.run_for(ms(50));
    story.commit(member, (0..100).fold(reader(), |all, number| all.read(&format!("tide {number}"))));
    assert_eq!(story.outcome(holder), None, "it waited");
}

/// Each follow-up brings one chart, and a writer changes some meanwhile.
#[test]
fn a_reader_of_large_values_sees_one_state_of_them() {
    let (mut story, [here, home], names, all) = charts();
    let redraw =
        names[..2].iter().chain(&names[18..]).fold(txn().padded_to(20_000), |all, name| all.add(name, 1));
    let all = all.find_equal(&names[0], &names[19]).find_equal(&names[1], &names[18]);
    let readers = [here, member_of(&story, here)].map(|node| story.submit(node, all.clone()));
    for _ in 0..2 {
        story.run_for(ms(40));
        story.submit(home, redraw.clone());
    }
    readers.into_iter().for_each(|reader| assert_eq!(story.expect_commit(reader).runs, 1));
    assert!(story.counters().snapshot_commits >= 1);
}
