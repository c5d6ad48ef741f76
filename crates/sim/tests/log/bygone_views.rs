//! A salvage places a disk by the views that the history still names.

use super::*;
use harbor_core::salvage::Doubt;

#[test]
fn an_old_copy_raises_no_doubt_until_the_history_no_longer_names_its_view() {
    let mut story = Story::with(small_log(Setup::new(5)));
    story.commit(NodeId(0), txn().set("berth", 1));
    let copy = story.save_disks(&[NodeId(0)]);
    // That takes a rewrite.
    story.command(NodeId(0), Command::Remove(vec![NodeId(3), NodeId(4)]));
    await_members(&mut story, 3);
    for (views, is_too_old) in [(3, false), (35, true)] {
        for _ in 0..views {
            (0..60).for_each(|_| _ = story.commit(NodeId(0), txn().add("berth", 1)));
            let view = story.view();
            story.restart(view.root);
            await_view_after(&mut story, view.id);
        }
        let disks = [copy.clone(), story.save_disks(&[0, 1, 2].map(NodeId))].concat();
        let findings = story.salvage(&disks, Vec::new()).unwrap().findings;
        assert_eq!((findings.disks[0].is_apart, findings.disks[0].is_too_old), (false, is_too_old));
        assert_eq!(findings.doubts.contains(&Doubt::OtherBranch), is_too_old, "{findings:?}");
    }
}
