use super::{Story, X, Y};
use crate::check::Promise::FeedHasEveryCommit;
use crate::check::{check_lists, feed, messages};
use crate::history::{FedAppend, FedCommit, Hearing, Key, TxnId, Way};

/// Transaction 1 reads X and appends to Y. Then 2 appends to X, and 3 to both.
type Appends<'a> = &'a [(Key, usize, TxnId)];

fn passes(stretches: &[&[Appends]]) -> bool {
    let mut story = Story::default();
    story.txn(1, [0, 3], &[(X, &[])], &[Y]);
    story.txn(2, [0, 3], &[], &[X]);
    story.txn(3, [4, 5], &[], &[X, Y]);
    story.txn(4, [6, 7], &[(X, &[2, 3]), (Y, &[1, 3])], &[]);
    let commit = |appends: &&[(Key, usize, TxnId)]| FedCommit {
        appends: appends.iter().map(|&(key, length, last)| FedAppend { key, length, last }).collect(),
        balances: Vec::new(),
    };
    story.0.mirrors.push(stretches.iter().map(|stretch| stretch.iter().map(commit).collect()).collect());
    let mut found = Vec::new();
    feed::check(&story.0, &check_lists(&story.0, &mut found), &mut found);
    assert!(found.iter().all(|violation| violation.promise == FeedHasEveryCommit));
    found.is_empty()
}

#[test]
fn a_feed_must_have_each_commit_once_whole_and_in_an_order_that_explains_it() {
    let [one, two, three]: [&[_]; 3] = [&[(Y, 1, 1)], &[(X, 1, 2)], &[(X, 2, 3), (Y, 2, 3)]];
    assert!(passes(&[&[one, two, three]]));
    assert!(!passes(&[&[two, one, three]]), "a write has come before a read that missed it");
    assert!(!passes(&[&[one, three]]) && !passes(&[&[one, two]]), "one is missing");
    assert!(!passes(&[&[one, two, two, three]]), "one is repeated");
    assert!(!passes(&[&[one, two, &three[..1], &three[1..]]]), "one is torn");
    assert!(!passes(&[&[one], &[two, three]]), "a gap has no excuse");
}

#[test]
fn a_subscriber_must_hear_each_commit_since_it_began_once_and_in_order_and_nothing_else() {
    let passes = |ids: &[TxnId], reached_end| {
        let mut story = Story::default();
        for (id, span) in [(1, [0, 1]), (2, [10, 11]), (3, [12, 13])] {
            story.txn(id, span, &[], &[X]);
        }
        story.txn(4, [20, 21], &[(X, &[1, 2, 3])], &[]);
        story.0.requests.iter_mut().for_each(|request| request.txn.way = Way::Multi);
        let since = story.0.requests[0].answered;
        story.0.hearings.push(Hearing { since, ids: ids.into(), reached_end });
        let mut found = Vec::new();
        messages::check(&story.0, &check_lists(&story.0, &mut found), &mut found);
        found.is_empty()
    };
    assert!(passes(&[2, 3], true) && passes(&[1, 2, 3], true) && passes(&[2], false));
    assert!(!passes(&[2], true) && !passes(&[3], false) && !passes(&[1, 3], false), "one is missing");
    assert!(!passes(&[2, 2, 3], false) && !passes(&[3, 2], false) && !passes(&[2, 9], false));
}
