//! Under a load that lasts, everybody gets on.

use super::ask_for_view;
use harbor_sim::{Outcome, Setup, Story, ms, txn};

/// A body that has confirmed keeps its thread, whether or not there is a permit for it.
#[test]
fn bug_3130_an_undeclared_body_begins_while_others_keep_coming() {
    let mut story = Story::with(Setup { kept_threads: Some(4096), thorough: false, ..Setup::new(3) });
    let (_, member) = story.hub_and_member();
    let booking = || txn().read("rate").reveal("rate").discover().add("berth", 1).work(ms(2));
    let mut callers = [(); 200].map(|()| story.submit(member, booking()));
    let mut plain = None;
    for step in 0..600 {
        story.run_for(ms(5));
        for caller in &mut callers {
            if story.outcome(*caller).is_some() {
                *caller = story.submit(member, booking());
            }
        }
        if step == 100 {
            plain = Some(story.submit(member, txn().discover().add("crane", 1)));
        }
    }
    let outcome = story.outcome(plain.unwrap());
    assert_eq!(outcome, Some(Outcome::Committed), "it starves");
}

/// A narrow window lets a small load be several times too much.
#[test]
fn bug_3200_an_overloaded_cluster_goes_on_committing_after_a_change_of_view() {
    let setup = Setup { thorough: false, ..Setup::new(9).spread(3, 1) };
    let mut story =
        Story::with(setup.with(|settings| (settings.cell_size, settings.limits.window) = (Some(3), 1)));
    let (nodes, mut names) = (story.nodes(), (0..).map(|number| format!("crate {number}")));
    let mut commits_in = |story: &mut Story, seconds: u32| {
        let before = story.counters().committed;
        for _ in 0..200 * seconds {
            for &node in &nodes {
                let stow = names.by_ref().take(4).fold(txn(), |stow, name| stow.add(&name, 1));
                story.submit(node, stow.deadline_in(ms(3000)));
            }
            story.run_for(ms(5));
        }
        story.counters().committed - before
    };
    commits_in(&mut story, 5);
    let before = commits_in(&mut story, 2);
    assert!(story.counters().failed > before, "it is not overloaded: {before}");
    ask_for_view(&mut story);
    commits_in(&mut story, 1);
    let after = commits_in(&mut story, 2);
    assert!(after > before / 2, "commits fall from {before} to {after}");
}
