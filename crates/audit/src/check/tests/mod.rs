//! The checker accepts what Harbor may do, and names what it may not. Times are in seconds.

mod collections;
mod feed;
mod streams;
mod waiting;

use std::time::Duration;

use super::Promise::{self, *};
use super::check;
use crate::history::*;

const X: Key = 1;
const Y: Key = 2;

#[derive(Default)]
struct Story(History);

impl Story {
    /// An acknowledged transaction on node 0. Change the result to tell of anything else.
    fn txn(&mut self, id: TxnId, time: [u64; 2], reads: &[(Key, &[TxnId])], appends: &[Key]) -> &mut Request {
        let (reads, lists) = reads.iter().map(|&(key, list)| (key, list.to_vec())).unzip();
        let txn = Txn { id, reads, appends: appends.to_vec(), ..Txn::default() };
        let [sent, answered] = time.map(Duration::from_secs);
        self.0.requests.push(Request {
            txn,
            node: 0,
            connected: sent,
            sent,
            answered,
            answer: Answer::Lists(lists),
            retries: 0,
            moved: false,
        });
        self.0.requests.last_mut().unwrap()
    }

    fn period(&mut self, time: [u64; 2], state: State) {
        let [from, to] = time.map(Duration::from_secs);
        self.0.periods.push(Period { from, to, state });
    }

    fn call(&self, time: [u64; 2]) -> Call {
        let [sent, answered] = time.map(Duration::from_secs);
        let calls = self.0.queue_calls.len() + self.0.collection_calls.len();
        Call { id: 1000 + calls as TxnId, sent, answered, in_doubt: false }
    }

    /// What is broken, if the census finds these lists and empty accounts.
    fn ending_with(mut self, x: &[TxnId], y: &[TxnId]) -> Vec<Promise> {
        self.txn(100, [100, 101], &[(X, x), (Y, y)], &[]);
        self.txn(101, [102, 103], &[], &[]).answer = Answer::Balances(vec![0; ACCOUNTS]);
        self.period([100, 103], State::Census);
        check(&self.0, Duration::from_secs(12)).iter().map(|violation| violation.promise).collect()
    }
}

#[test]
fn overlapping_transactions_may_take_either_order() {
    let mut story = Story::default();
    story.txn(1, [0, 5], &[(X, &[2])], &[X, Y]);
    story.txn(2, [1, 4], &[(X, &[])], &[X]);
    story.txn(3, [3, 9], &[(X, &[]), (Y, &[])], &[]);
    assert_eq!(story.ending_with(&[2, 1], &[1]), []);
}

#[test]
fn a_write_in_doubt_may_land_late_or_never() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]).answer = Answer::Broken;
    story.txn(2, [0, 1], &[], &[Y]).answer = Answer::Unknown(String::new());
    story.txn(3, [2, 3], &[(X, &[])], &[X]);
    assert_eq!(story.ending_with(&[3, 1], &[]), []);
}

#[test]
fn a_chase_must_go_where_its_reads_led() {
    let chase = |second: &[TxnId], third: &[TxnId]| {
        let mut story = Story::default();
        story.txn(2, [0, 1], &[], &[X]);
        story.txn(3, [0, 1], &[], &[Y]);
        let chase = story.txn(4, [2, 3], &[(X, &[]), (Y, &[])], &[]);
        chase.txn.way = Way::Chasing;
        chase.answer = Answer::Lists(vec![vec![2], second.to_vec(), third.to_vec()]);
        story.ending_with(&[2], &[3])
    };
    assert_eq!(chase(&[3], &[3]), []);
    assert_eq!(chase(&[3], &[]), [StrictlySerializable]);
    assert!(chase(&[2], &[2]).contains(&OneVersion));
}

#[test]
fn a_lost_write_is_caught() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]);
    assert_eq!(story.ending_with(&[], &[]), [AcknowledgedWritesSurvive]);
}

#[test]
fn a_client_that_hung_up_may_have_written_only_if_it_sent_all() {
    let hang_up = |may_apply| {
        let mut story = Story::default();
        story.txn(1, [0, 1], &[], &[X]).answer = Answer::HungUp { may_apply };
        story.ending_with(&[1], &[])
    };
    assert_eq!(hang_up(true), []);
    assert_eq!(hang_up(false), [RefusedIsNotApplied]);
}

#[test]
fn a_backup_may_take_long_but_not_be_stale() {
    let backup = |x: &[TxnId]| {
        let mut story = Story::default();
        story.txn(1, [0, 1], &[], &[X]);
        story.txn(2, [2, 90], &[(X, x)], &[]).txn.way = Way::Backup;
        story.ending_with(&[1], &[])
    };
    assert_eq!(backup(&[1]), []);
    assert_eq!(backup(&[]), [StrictlySerializable]);
}

#[test]
fn a_stale_read_is_caught() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]);
    story.txn(2, [0, 2], &[], &[Y]);
    story.txn(3, [3, 4], &[(X, &[])], &[]);
    assert_eq!(story.ending_with(&[1], &[2]), [StrictlySerializable]);
}

#[test]
fn writes_against_the_order_of_real_time() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]);
    story.txn(2, [2, 3], &[], &[X]);
    assert_eq!(story.ending_with(&[2, 1], &[]), [StrictlySerializable]);
}

#[test]
fn a_read_of_the_future() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[(X, &[2])], &[]);
    story.txn(2, [2, 3], &[], &[X]);
    assert_eq!(story.ending_with(&[2], &[]), [StrictlySerializable]);
}

#[test]
fn a_transaction_that_reads_its_own_earlier_run() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[(X, &[1])], &[X]);
    assert_eq!(story.ending_with(&[1], &[]), [StrictlySerializable]);
}

#[test]
fn a_lost_update_is_caught() {
    let mut story = Story::default();
    story.txn(1, [0, 9], &[(X, &[])], &[X]);
    story.txn(2, [0, 9], &[(X, &[])], &[X]);
    assert_eq!(story.ending_with(&[1, 2], &[]), [StrictlySerializable]);
}

#[test]
fn write_skew_is_caught() {
    let mut story = Story::default();
    story.txn(1, [0, 9], &[(Y, &[])], &[X]);
    story.txn(2, [0, 9], &[(X, &[])], &[Y]);
    assert_eq!(story.ending_with(&[1], &[2]), [StrictlySerializable]);
}

#[test]
fn half_of_a_transaction_in_doubt() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X, Y]).answer = Answer::Broken;
    assert_eq!(story.ending_with(&[1], &[]), [StrictlySerializable]);
}

#[test]
fn a_read_of_what_was_later_rolled_back() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]).answer = Answer::Broken;
    story.txn(2, [2, 3], &[(X, &[1])], &[]);
    assert_eq!(story.ending_with(&[], &[]), [StrictlySerializable]);
}

#[test]
fn a_key_that_forks() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]).answer = Answer::Broken;
    story.txn(2, [0, 1], &[], &[X]).answer = Answer::Broken;
    story.txn(3, [2, 3], &[(X, &[1])], &[]);
    assert_eq!(story.ending_with(&[2], &[]), [OneVersion]);
}

#[test]
fn a_write_to_the_wrong_key() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]);
    assert_eq!(story.ending_with(&[1], &[1]), [OneVersion]);
}

#[test]
fn a_refused_write_that_is_applied() {
    for refusal in [Answer::TryAgain(String::new()), Answer::Conflict, Answer::DeadlineMissed] {
        let mut story = Story::default();
        let request = story.txn(1, [0, 1], &[], &[X]);
        (request.answer, request.txn.deadline_ms) = (refusal, Some(1000));
        assert_eq!(story.ending_with(&[1], &[]), [RefusedIsNotApplied]);
    }
}

#[test]
fn a_failed_script_that_is_applied() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]).txn.way = Way::Failing;
    assert_eq!(story.ending_with(&[1], &[]), [RefusedIsNotApplied]);
}

#[test]
fn a_token_that_is_applied_twice() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]).answer = Answer::Broken;
    story.txn(1, [2, 3], &[], &[X]);
    assert_eq!(story.ending_with(&[1, 1], &[]), [AppliedAtMostOnce]);
}

#[test]
fn a_token_with_two_results() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[(X, &[])], &[X]);
    story.txn(1, [2, 3], &[(X, &[1])], &[X]);
    assert_eq!(story.ending_with(&[1], &[]), [TokenGivesFirstResult]);
}

#[test]
fn a_transfer_that_is_lost_or_seen_half_done() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[X]).txn.transfer = Some(Transfer { from: 0, to: 1, amount: 1 });
    story.txn(2, [0, 1], &[], &[]).answer = Answer::Balances(vec![-1, 0]);
    assert_eq!(story.ending_with(&[1], &[]), [MoneyIsConserved, MoneyIsConserved]);
}

#[test]
fn an_answer_from_a_node_that_is_cut_off() {
    let mut story = Story::default();
    story.period([2, 8], State::CutOff(vec![0]));
    story.txn(1, [1, 3], &[(X, &[])], &[]);
    story.txn(2, [3, 4], &[(X, &[])], &[]);
    story.txn(3, [3, 4], &[(X, &[])], &[]).node = 1;
    assert_eq!(story.ending_with(&[], &[]), [CutOffNodesRefuse]);
}

#[test]
fn doubt_on_the_side_of_the_majority() {
    let mut story = Story::default();
    story.period([0, 9], State::Spared(vec![0]));
    story.txn(1, [1, 2], &[], &[X]).answer = Answer::Unknown(String::new());
    assert_eq!(story.ending_with(&[1], &[]), [MajorityHasNoDoubt]);
}

#[test]
fn a_late_answer_unless_the_node_was_paused() {
    for (paused, expected) in [(0, vec![]), (1, vec![AnswersInTime])] {
        let mut story = Story::default();
        story.period([2, 18], State::Paused(vec![paused]));
        story.txn(1, [0, 20], &[(X, &[])], &[]);
        assert_eq!(story.ending_with(&[], &[]), expected);
    }
}

#[test]
fn a_crawling_nodes_wait_counts_from_when_its_links_recover() {
    for (crawling, time, is_late) in [
        (0, [19, 41], false),
        (0, [19, 43], true),
        (0, [13, 37], true),
        (0, [7, 31], true),
        (1, [19, 32], true),
    ] {
        let mut story = Story::default();
        story.period([20, 30], State::Crawling(crawling));
        story.txn(1, time, &[(X, &[])], &[]);
        assert_eq!(story.ending_with(&[], &[]), Vec::from_iter(is_late.then_some(AnswersInTime)));
    }
}

#[test]
fn trouble_after_the_faults_have_stopped() {
    let mut story = Story::default();
    story.period([0, 9], State::Calm);
    story.txn(1, [1, 2], &[], &[X]).answer = Answer::TryAgain("no majority".into());
    story.txn(2, [1, 2], &[], &[X]).answer = Answer::Strange("ERR".into());
    let (began, ended) = (Duration::ZERO, Duration::from_secs(1));
    story.0.watch_loops.push(WatchLoop { began, ended, conflicts: 9, prompt: true });
    assert_eq!(
        story.ending_with(&[], &[]),
        [CommitsOnceFaultsStop, OnlyDocumentedAnswers, RetriesAreBounded]
    );
}

#[test]
fn only_a_fault_on_its_own_node_excuses_a_refusal() {
    for refusal in
        [Answer::TryAgain(String::new()), Answer::Unknown(String::new()), Answer::Broken, Answer::Overran]
    {
        for (struck, sent, is_excused) in [(0, 4, true), (1, 4, false), (0, 6, false)] {
            let mut story = Story::default();
            story.period([0, 99], State::Supervised);
            story.period([2, 5], State::Faulty(vec![struck]));
            story.txn(1, [sent, 14], &[], &[X]).answer = refusal.clone();
            assert_eq!(
                story.ending_with(&[], &[]),
                Vec::from_iter((!is_excused).then_some(MajorityRefusesNobody))
            );
        }
    }
}

#[test]
fn giving_up_too_soon_and_retrying_too_often() {
    let mut story = Story::default();
    story.period([0, 99], State::Supervised);
    story.period([0, 20], State::Faulty(vec![0]));
    story.period([0, 20], State::CutOff(vec![0]));
    story.txn(1, [1, 9], &[], &[X]).answer = Answer::TryAgain(String::new());
    story.txn(2, [10, 11], &[], &[X]).answer = Answer::TryAgain(String::new());
    story.txn(3, [30, 31], &[], &[X]).answer = Answer::DeadlineMissed;
    story.txn(4, [19, 21], &[], &[]).retries = 9;
    story.txn(5, [30, 31], &[], &[]).retries = 9;
    assert_eq!(
        story.ending_with(&[], &[]),
        [CutOffNodesHoldRequests, DeadlineIsTheCallers, RetriesAreBounded]
    );
}

#[test]
fn a_key_that_the_census_missed() {
    let mut story = Story::default();
    story.txn(1, [0, 1], &[], &[3]);
    assert_eq!(story.ending_with(&[], &[]), [CensusIsComplete]);
}
