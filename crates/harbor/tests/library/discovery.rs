//! Bodies that discover thousands of keys, one by one.

use crate::{Cluster, TIMEOUT, add, read};
use harbor::{Envelope, Error, Failure, MAX_OBJECTS, Object, Result, Tx};
use std::ops::Range;
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

fn patient_cluster(size: u16) -> Cluster {
    Cluster::start(size, |config, _| config.settings.body_limit_ms = Some(60_000.0))
}

fn account(number: usize) -> String {
    format!("account:{number}")
}

fn sum(tx: &mut Tx, numbers: Range<usize>) -> Result<i64> {
    numbers.map(|number| Ok(tx.get(&Object::<i64>::new(account(number)))?.unwrap_or(0))).sum()
}

#[test]
fn ten_times_the_undeclared_keys_take_ten_times_the_work() {
    let cluster = patient_cluster(1);
    let node = &cluster.nodes[0];
    let [few, many] = [0..1000, 1000..1000 + MAX_OBJECTS].map(|numbers| {
        let (before, to_fill) = (node.internal().counters().objects_handled, numbers.clone());
        node.atomically(move |tx| {
            to_fill.clone().try_for_each(|number| add(tx, &account(number), 1).map(drop))
        })
        .unwrap();
        assert_eq!(numbers.len() as i64, node.atomically(move |tx| sum(tx, numbers.clone())).unwrap());
        node.internal().counters().objects_handled - before
    });
    assert!(many <= 12 * few, "{few}, and then {many}");
    let too_many = node.atomically(|tx| tx.set_raw("sum", "").and(sum(tx, 0..2 * MAX_OBJECTS)));
    assert!(matches!(too_many, Err(Error::Failed(Failure::TooLarge))), "{too_many:?}");
}

#[test]
fn a_transaction_that_writes_nothing_may_read_more_keys() {
    let cluster = patient_cluster(1);
    let node = &cluster.nodes[0];
    let expired = harbor::Envelope { expires: Some(1), ..harbor::Envelope::default() };
    node.atomically(move |tx| {
        tx.set_stored(account(3), Some((expired, b"9"))).and(add(tx, &account(49_999), 7))
    })
    .unwrap();
    let query = |keys: usize, writes: bool| {
        node.transaction().reads([account(0)]).run(move |tx| {
            tx.get_raw(account(3))?;
            tx.prefetch((0..keys).map(account), harbor::Mode::Read)?;
            let sum = sum(tx, 0..keys)?;
            if writes { add(tx, "sum", sum) } else { Ok(sum) }
        })
    };
    assert_eq!(query(MAX_OBJECTS + harbor::MAX_PARTS, false).unwrap(), 7);
    assert_eq!(query(3 * harbor::MAX_PARTS, false).unwrap(), 7);
    for too_many in [query(MAX_OBJECTS + 1, true), query(MAX_OBJECTS + harbor::MAX_PARTS + 100, true)] {
        assert!(matches!(too_many, Err(Error::Failed(Failure::TooLarge))), "{too_many:?}");
    }
}

/// Halfway through it, the last account gains 5 from the first. Returns the sums of both halves.
fn sum_beside_a_transfer(writes: bool) -> [i64; 2] {
    let cluster = patient_cluster(3);
    let gate = Arc::new(RwLock::new(()));
    let (closed, for_sum, (halfway, is_halfway)) = (gate.write().unwrap(), gate.clone(), mpsc::channel());
    let sums = cluster.nodes[1].transaction().run_async(move |tx| {
        let first = sum(tx, 0..100)?;
        _ = halfway.send(());
        drop(for_sum.read());
        let second = sum(tx, 100..200)?;
        if writes {
            add(tx, "second half", second)?;
        }
        let savepoint = tx.savepoint();
        add(tx, &account(150), 1)?;
        tx.rollback_to(savepoint);
        Ok([first, second])
    });
    is_halfway.recv_timeout(TIMEOUT).unwrap();
    cluster.nodes[2].atomically(|tx| add(tx, &account(0), -5).and(add(tx, &account(199), 5))).unwrap();
    drop(closed);
    let sums = sums.wait().unwrap();
    assert_eq!(
        ["second half", "account:150"].map(|key| read(&cluster.nodes[0], key).unwrap_or(0)),
        [5 * i64::from(writes), 0]
    );
    sums
}

#[test]
fn a_long_sum_lets_a_writer_by_and_sees_one_state() {
    let [first, second] = sum_beside_a_transfer(false);
    assert_eq!(first + second, 0);
}

#[test]
fn a_long_sum_that_is_written_down_is_of_the_latest_state() {
    assert_eq!(sum_beside_a_transfer(true), [-5, 5]);
}

#[test]
fn a_long_reader_judges_expiries_by_the_time_of_its_snapshot() {
    let cluster = patient_cluster(1);
    let (node, (tell, told)) = (&cluster.nodes[0], mpsc::channel());
    let lease = |tx: &mut Tx| {
        let expires = tx.unix_millis() + 1000;
        let envelope = Envelope { expires: Some(expires), ..Envelope::default() };
        tx.set_stored("lease", Some((envelope, b"mine"))).map(|()| expires)
    };
    let expires = node.atomically(lease).unwrap();
    node.atomically(move |tx| {
        sum(tx, 0..40)?;
        let was_in_time = tx.unix_millis() <= expires;
        while tx.unix_millis() <= expires {
            std::thread::sleep(Duration::from_millis(10));
        }
        _ = tell.send((was_in_time, tx.get_raw("lease")?.is_some()));
        Ok(())
    })
    .unwrap();
    assert_ne!(told.try_recv().unwrap(), (true, false), "for all it knows, the lease has been renewed");
}
