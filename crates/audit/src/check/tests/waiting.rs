//! Stories of one queue.

use super::*;

impl Story {
    fn on_queue(&mut self, time: [u64; 2], op: QueueOp) -> &mut Call {
        self.0.queue_calls.push(QueueCall { call: self.call(time), queue: 0, op });
        &mut self.0.queue_calls.last_mut().unwrap().call
    }

    fn pop(&mut self, time: [u64; 2], timeout: Option<u64>, item: Option<u32>) -> &mut Call {
        self.txn(self.call(time).id, time, &[], &[]).txn.way = Way::BlockingPop;
        self.on_queue(time, QueueOp::Pop { timeout: timeout.map(Duration::from_secs), item })
    }
}

/// What is broken, if an item is pushed between seconds 20 and 21.
fn after_a_push(tell: impl FnOnce(&mut Story)) -> Vec<Promise> {
    let mut story = Story::default();
    story.on_queue([20, 21], QueueOp::Push(0..1));
    tell(&mut story);
    story.ending_with(&[], &[])
}

#[test]
fn a_pop_may_wait_for_ever_for_an_item_but_not_beside_one() {
    assert_eq!(after_a_push(|story| _ = story.pop([0, 22], None, Some(0))), []);
    assert_eq!(after_a_push(|story| _ = story.pop([0, 40], None, Some(0))), [NoWakeUpIsLost]);
}

#[test]
fn a_newcomer_does_not_hide_a_lost_wake_up() {
    let with_newcomer_at = |second| {
        after_a_push(|story| {
            story.pop([0, 90], None, None).in_doubt = true;
            story.pop([second, second + 1], None, Some(0));
        })
    };
    assert_eq!(with_newcomer_at(22), []);
    assert_eq!(with_newcomer_at(40), [NoWakeUpIsLost]);
}

#[test]
fn only_a_fault_on_its_own_node_excuses_a_sleeper() {
    let during = |time, state| {
        after_a_push(|story| {
            story.period(time, state);
            story.pop([0, 50], None, Some(0));
        })
    };
    assert_eq!(during([10, 45], State::Paused(vec![0])), []);
    assert_eq!(during([10, 45], State::Severed(vec![0])), []);
    assert_eq!(during([10, 30], State::Severed(vec![0])), [NoWakeUpIsLost]);
    assert_eq!(during([10, 15], State::Paused(vec![0])), [NoWakeUpIsLost]);
    assert_eq!(during([10, 45], State::Severed(vec![1])), [NoWakeUpIsLost]);
}

#[test]
fn an_item_is_delivered_once_and_only_after_its_push() {
    let twice = after_a_push(|story| (0..2).for_each(|_| _ = story.pop([0, 22], None, Some(0))));
    assert_eq!(twice, [ItemIsDeliveredOnce]);
    assert_eq!(after_a_push(|story| _ = story.pop([0, 19], None, Some(0))), [ItemIsDeliveredOnce; 2]);
}

#[test]
fn only_a_pop_in_doubt_that_was_open_then_excuses_a_lost_item() {
    let with_doubt = |time| {
        after_a_push(|story| {
            story.pop(time, None, None).in_doubt = true;
            story.on_queue([25, 26], QueueOp::FindEmpty);
        })
    };
    assert_eq!(with_doubt([0, 22]), []);
    assert_eq!(with_doubt([0, 19]), [ItemIsDeliveredOnce]);
    assert_eq!(with_doubt([27, 28]), [ItemIsDeliveredOnce]);
    let two_lost = after_a_push(|story| {
        story.on_queue([21, 22], QueueOp::Push(1..2));
        story.pop([0, 23], None, None).in_doubt = true;
    });
    assert_eq!(two_lost, [ItemIsDeliveredOnce]);
}

#[test]
fn a_nil_comes_soon_after_its_timeout_and_only_if_the_queue_is_empty() {
    let with_nil = |time, timeout| {
        after_a_push(|story| {
            story.pop(time, Some(timeout), None);
            story.pop([25, 26], None, Some(0));
        })
    };
    assert_eq!(with_nil([18, 23], 2), []);
    assert_eq!(with_nil([18, 26], 4), []);
    assert_eq!(with_nil([18, 23], 4), [PopSeesTheQueue]);
    assert_eq!(with_nil([0, 3], 4), [PopSeesTheQueue]);
    assert_eq!(with_nil([0, 18], 4), [NoWakeUpIsLost]);
}

#[test]
fn items_come_in_order() {
    let with_first_at = |time| {
        after_a_push(|story| {
            story.on_queue([21, 22], QueueOp::Push(1..2));
            story.pop([22, 24], None, Some(1));
            story.pop(time, None, Some(0));
        })
    };
    assert_eq!(with_first_at([23, 26]), []);
    assert_eq!(with_first_at([25, 26]), [PopSeesTheQueue]);
}
