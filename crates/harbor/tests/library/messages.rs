//! Publishing in transactions, and subscribing.

use crate::{Cluster, TIMEOUT, add, eventually, one_node};
use harbor::{Error, Failure, MAX_OBJECT_BYTES, Subscriber, Tx};

fn next(subscriber: &mut Subscriber) -> (String, i64) {
    let message = subscriber.next_within(TIMEOUT).unwrap().unwrap();
    (String::from_utf8(message.channel).unwrap(), message.value.decode().unwrap())
}

#[test]
fn only_what_a_committed_run_has_not_taken_back_is_sent() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    node.atomically(|tx| tx.publish("tide", &0)).unwrap();
    let (mut named, mut all) =
        (node.subscribe(["tide", "time"]).unwrap(), node.subscribe_by_prefix("ti").unwrap());
    node.atomically(|tx| tx.publish("tide", &1).and(Err::<(), _>(Error::abort("no")))).unwrap_err();
    node.atomically(|tx| {
        tx.publish("tide", &2)?;
        tx.or_else(|tx| tx.publish("tide", &3).and_then(|()| tx.retry()), |tx| tx.publish("tip", &4))
    })
    .unwrap();
    (0..2).for_each(|_| node.transaction().token("once").run(|tx| tx.publish("time", &5)).unwrap());
    node.transaction()
        .reads(["gate"])
        .run(|tx| tx.get_raw("gate").and_then(|_| tx.publish("tide", &6)))
        .unwrap();
    let too_large = |count, bytes| {
        let flood = move |tx: &mut Tx| (0..count).try_for_each(|_| tx.publish_raw("tide", vec![0; bytes]));
        matches!(node.atomically(flood), Err(Error::Failed(Failure::TooLarge)))
    };
    assert!(too_large(1, MAX_OBJECT_BYTES) && too_large(17, 1_000_000));
    node.atomically(|tx| tx.publish("other", &0).and(tx.publish("tide", &7))).unwrap();
    assert_eq!([(); 4].map(|()| next(&mut named).1), [2, 5, 6, 7]);
    assert_eq!([(); 3].map(|()| next(&mut all)), [("tide".into(), 2), ("tip".into(), 4), ("time".into(), 5)]);
    assert!(node.subscribe([""; 0]).is_err());
}

#[test]
fn an_early_commit_sends_the_messages_so_far_whatever_follows() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let mut subscriber = node.subscribe(["tide"]).unwrap();
    let body = |tx: &mut Tx| {
        tx.publish("tide", &1).and_then(|()| tx.commit_retaining())?;
        tx.publish("tide", &2).and(Err::<(), _>(Error::abort("no")))
    };
    node.transaction().writes(["gate"]).run(body).unwrap_err();
    node.atomically(|tx| tx.publish("tide", &3)).unwrap();
    assert_eq!([(); 2].map(|()| next(&mut subscriber).1), [1, 3]);
}

#[test]
fn messages_from_all_cells_come_in_the_order_of_their_transactions_though_nothing_is_watched() {
    let cluster = Cluster::start(3, |config, _| config.settings.cell_size = Some(1));
    let mut subscribers = Vec::from_iter(cluster.nodes.iter().map(|node| node.subscribe(["count"]).unwrap()));
    let count = |tx: &mut Tx| add(tx, "count", 1).and_then(|count| tx.publish("count", &count));
    let open = Vec::from_iter((0..900).map(|nth| cluster.nodes[nth % 3].transaction().run_async(count)));
    open.into_iter().for_each(|pending| pending.wait().unwrap());
    for subscriber in &mut subscribers {
        (1..=900).for_each(|count| assert_eq!(next(subscriber).1, count));
    }
}

#[test]
fn a_subscriber_that_has_fallen_behind_is_told_so_and_goes_on() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let mut late = node.subscribe(["tide"]).unwrap();
    node.atomically(|tx| tx.publish("tide", &1)).unwrap();
    (0..40).for_each(|_| node.atomically(|tx| tx.publish_raw("chart", vec![0; 1_000_000])).unwrap());
    eventually(|| node.internal().status().log.feed.kept_bytes <= 32 << 20);
    assert!(matches!(late.next_within(TIMEOUT), Some(Err(Error::MissedMessages))));
    node.atomically(|tx| tx.publish("tide", &2)).unwrap();
    assert_eq!(next(&mut late).1, 2);
}
