//! What the feed's readers cost a hub. The world bounds what each poll examines for them.

use super::*;
use harbor_core::client::Objects;
use harbor_core::feed::{FeedPage, FeedPolicy, FeedPosition, FeedTopic, NoteSubject, Notes, Prefixes};
use harbor_core::scan::{Scan, ScanId};
use harbor_core::{ObjectId, Value};
use harbor_sim::ms;

const NOTES: usize = 40_000;
const COMMITS: usize = 10;
const READERS: usize = 200;

fn describe(_: &Prefixes, _: &Objects, _: &[(ObjectId, Value)], notes: &mut Notes) {
    (0..NOTES).for_each(|number| notes.add(NoteSubject::Name(format!("busy:{number:05}").as_bytes()), &[]));
}

/// Each record has so many notes, once all is watched.
pub(super) fn with_many_notes(setup: Setup) -> Setup {
    Setup { notes_bytes: |_| NOTES * 16, ..setup.with(|settings| settings.appraiser.describe = describe) }
}

pub(super) fn watch_all(story: &mut Story, node: NodeId, policy: FeedPolicy) {
    story.command(node, Command::Feed(1, FeedPolicy { prefixes: [Vec::new()].into(), ..policy }));
    story.run_until("the order is in force", |it| it.view().feed.revision == 1 && it.serves_newest(node));
}

pub(super) fn ask(story: &mut Story, node: NodeId, prefix: &str, after: Option<FeedPosition>) -> ScanId {
    story.scan(node, Scan::Changes { topic: FeedTopic::Names(prefix.as_bytes().into()), after }, 1000)
}

/// How many notes each commit has, and where the page ends.
pub(super) fn page(story: &mut Story, node: NodeId, id: ScanId) -> (Vec<usize>, FeedPosition) {
    let answer = (0..30_000).find_map(|_| story.take_page(node, id).ok_or_else(|| story.run_for(ms(1))).ok());
    match *answer.expect("it is answered").unwrap().feed.unwrap() {
        FeedPage::Commits { commits, next, .. } => {
            (commits.iter().map(|commit| Notes::read(&commit.notes).count()).collect(), next)
        }
        FeedPage::Refused(why) => panic!("the reader is refused: {why:?}"),
    }
}

pub(super) fn present(story: &mut Story, node: NodeId) -> FeedPosition {
    let id = ask(story, node, "", None);
    page(story, node, id).1
}

#[test]
fn bug_3100_readers_that_catch_up_cost_a_search_each_and_no_long_poll() {
    let mut story = Story::with(with_many_notes(Setup::new(3)));
    let (_, member) = story.hub_and_member();
    watch_all(&mut story, member, FeedPolicy::default());
    let start = present(&mut story, member);
    (0..COMMITS).for_each(|_| _ = story.commit(member, txn().add("moves", 1)));
    let end = present(&mut story, member);

    let prefixes = (0..READERS).map(|number| format!("{}:{number:03}0", ["quiet", "busy"][number % 2]));
    let asked = Vec::from_iter(prefixes.map(|prefix| ask(&mut story, member, &prefix, Some(start))));
    for (number, id) in asked.into_iter().enumerate() {
        match (page(&mut story, member, id), number % 2) {
            ((commits, next), 0) => assert!(commits.is_empty() && next >= end),
            ((commits, _), _) => assert_eq!(commits, [10; COMMITS]),
        }
    }
    let examined = story.counters().notes_examined as usize;
    assert!(examined < 4 * COMMITS * NOTES, "{examined} notes were examined");

    let whole = ask(&mut story, member, "busy:", Some(start));
    assert_eq!(page(&mut story, member, whole).0[0], NOTES);
}

#[test]
fn bug_4151_a_reader_that_is_behind_gets_no_empty_page() {
    let mut story = Story::with(with_many_notes(Setup::new(3)).with(|it| it.limits.window_bytes = 1 << 20));
    let (hub, member) = story.hub_and_member();
    watch_all(&mut story, member, FeedPolicy::default());
    let start = present(&mut story, member);
    story.commit(member, txn().add("moves", 1));
    story.narrow_link(hub, member, 2 << 20);
    let asked = Vec::from_iter((0..12).map(|_| ask(&mut story, member, "", Some(start))));
    asked.into_iter().for_each(|id| assert_eq!(page(&mut story, member, id).0, [NOTES]));
}
