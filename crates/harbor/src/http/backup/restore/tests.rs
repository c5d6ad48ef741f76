//! Restores whose steps are lost, late or repeated.

use super::*;
use crate::Format;
use std::cell::Cell;

const CONTENTS: Contents = Contents { format: Format::NEWEST, keys: 0, bytes: 0, overhead: 0, id: 7 };

fn take(node: &Harbor, request: &[u8]) -> StepOutcome {
    postcard::from_bytes(&take_step(node, request).unwrap()).unwrap()
}

/// What a command sends that is run now.
fn request(node: &Harbor, step: fn(RestoreOrder) -> RestoreStep) -> Bytes {
    let StepOutcome::LastOrder(last) = take(node, &encode(0, RestoreStep::AskLastOrder)) else { panic!() };
    encode(CONTENTS.id, step(RestoreOrder::new(Some(last))))
}

fn begin(order: RestoreOrder) -> RestoreStep {
    RestoreStep::BeginAttempt {
        mode: RestoreMode::Overwrite,
        contents: CONTENTS,
        subject: Default::default(),
        order,
    }
}

fn begun(node: &Harbor, request: &[u8]) -> Attempt {
    let StepOutcome::Begun(attempt) = take(node, request) else { panic!("it has not begun") };
    attempt
}

fn finish(node: &Harbor, attempt: Attempt) {
    let outcome = take(node, &encode(CONTENTS.id, RestoreStep::FinishAttempt(attempt)));
    assert!(matches!(outcome, StepOutcome::Taken));
}

#[test]
fn a_restore_is_to_be_run_again_only_if_clients_are_certainly_shut_out() {
    let dir = tempfile::tempdir().unwrap();
    let (node, file) = (&Harbor::open(dir.path().join("node")).unwrap(), dir.path().join("backup"));
    node.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
    let id = node.admin().save_backup(&file).unwrap().id;
    for loses_the_last_answer in [false, true] {
        let take_step = async |step| {
            let is_last = matches!(step, RestoreStep::FinishAttempt(_));
            take(node, &encode(id, step));
            anyhow::ensure!(is_last != loses_the_last_answer, "no answer");
            Ok(())
        };
        let loading =
            load_by(take_step, async |_| Ok(0), &file, id, begun(node, &request(node, begin)), drop);
        let advice = futures_util::FutureExt::now_or_never(loading).unwrap().unwrap_err().to_string();
        let is_unfinished = node.admin().unfinished_restore().unwrap().is_some();
        assert_eq!(advice, if is_unfinished { UNFINISHED } else { MAY_HAVE_ENDED });
        assert_ne!(is_unfinished, loses_the_last_answer);
    }
}

#[test]
fn wherever_a_restore_is_aborted_an_acknowledged_token_has_been_applied_once() {
    let dir = tempfile::tempdir().unwrap();
    let (old, file) = (Harbor::open(dir.path().join("old")).unwrap(), dir.path().join("backup"));
    let account = |n: u32| crate::Object::<u32>::new(format!("account {n}"));
    let pay_all = |node: &Harbor| {
        let pay = |n| {
            node.transaction().token(format!("invoice {n}")).run_async(move |tx| {
                let paid = tx.get_for_update(&account(n))?.unwrap_or(0);
                tx.set(&account(n), &(paid + 1))
            })
        };
        Vec::from_iter(
            (0..).zip(Vec::from_iter((0..700).map(pay))).filter_map(|(n, it)| it.wait().ok().map(|()| n)),
        )
    };
    assert_eq!(pay_all(&old).len(), 700);
    let id = old.admin().save_backup(&file).unwrap().id;
    for steps in 0.. {
        let (node, left) = (&Harbor::open(dir.path().join(steps.to_string())).unwrap(), &Cell::new(steps));
        let take_step = async |step| {
            anyhow::ensure!(left.replace(left.get() - 1) > 0, "interrupted");
            take(node, &encode(id, step));
            Ok(())
        };
        let loading =
            load_by(take_step, async |_| Ok(0), &file, id, begun(node, &request(node, begin)), drop);
        if crate::http::runtime().unwrap().block_on(loading).is_ok() {
            return assert_eq!(pay_all(node).len(), 700);
        }
        node.admin().abort_restore().unwrap();
        let acknowledged: Vec<u32> = pay_all(node);
        let read = move |tx: &mut crate::Tx| acknowledged.iter().map(|&n| tx.get(&account(n))).collect();
        let all = node.transaction().reads((0..700).map(|n| format!("account {n}")));
        let paid: Vec<_> = all.run(read).unwrap();
        assert!(paid.iter().all(|&paid| paid == Some(1)), "after {steps} steps: {paid:?}");
        node.admin().restore_backup(&file, true).unwrap();
        assert_eq!(pay_all(node).len(), 700, "a whole restore gives the results");
    }
}

/// A megabyte at 15 kB/s, with a millisecond for each second.
#[test]
fn a_write_is_given_the_time_that_a_slow_link_needs() {
    let ask = |patience| async move {
        tokio::time::sleep(patience).await;
        anyhow::ensure!(patience >= Duration::from_millis(67), "no answer");
        Ok(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let write = |bytes| runtime.block_on(persist(TIMEOUT / 1000, longest_wait(false, bytes) / 1000, ask));
    assert!(write(1_000_000).is_ok());
    assert!(write(1000).is_err());
}

/// The link carries a large write in 5 ms, and any number of small ones at once.
#[test]
fn writes_do_not_crowd_each_other_off_a_slow_link() {
    let most_at_once = |pace| {
        let (sending, most, link) = (&Cell::new(0), &Cell::new(0), &tokio::sync::Mutex::new(()));
        let write = |is_large: bool| async move {
            sending.set(sending.get() + usize::from(is_large));
            most.set(most.get().max(sending.get()));
            if is_large {
                let _link = link.lock().await;
                tokio::time::sleep(Duration::from_millis(5)).await;
                sending.set(sending.get() - 1);
            }
            Ok(())
        };
        let writes = (0..100).map(|n| Ok(if n < 40 { (1000, write(false)) } else { (1 << 20, write(true)) }));
        crate::http::runtime().unwrap().block_on(run_paced(writes, pace)).unwrap();
        most.get()
    };
    assert!(most_at_once(Duration::from_millis(4)) <= 1);
    assert_eq!(most_at_once(Duration::MAX), WRITES_AT_ONCE);
}

/// The first try fails after 100 s, of the 160 that it had.
#[test]
fn a_node_that_dies_late_in_a_slow_write_does_not_end_the_restore() {
    let has_died = &Cell::new(false);
    let ask = |patience: Duration| async move {
        let needed = Duration::from_millis(100);
        tokio::time::sleep(patience.min(needed)).await;
        anyhow::ensure!(patience >= needed && has_died.replace(true), "no answer");
        Ok(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(persist(TIMEOUT / 1000, longest_wait(false, 1_000_000) / 1000, ask)).unwrap();
}

#[test]
fn an_abort_whose_answer_was_lost_says_the_same_again() {
    let dir = tempfile::tempdir().unwrap();
    let node = &Harbor::open(dir.path()).unwrap();
    begun(node, &request(node, begin));
    let abort = request(node, RestoreStep::AbortAttempt);
    (0..2).for_each(|_| assert!(matches!(take(node, &abort), StepOutcome::Taken)));
    let another = request(node, RestoreStep::AbortAttempt);
    (0..2).for_each(|_| assert!(matches!(take(node, &another), StepOutcome::NothingToAbort)));
}

#[test]
fn a_late_abort_ends_no_restore_that_was_begun_or_resumed_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let node = &Harbor::open(dir.path()).unwrap();
    for a_copy_came_in_time in [true, false] {
        begun(node, &request(node, begin));
        let abort = request(node, RestoreStep::AbortAttempt);
        if a_copy_came_in_time {
            assert!(matches!(take(node, &abort), StepOutcome::Taken));
        }
        let attempt = begun(node, &request(node, begin));
        assert!(matches!(take(node, &abort), StepOutcome::Ended));
        finish(node, attempt);
    }
}

#[test]
fn a_late_beginning_shuts_nobody_out_after_a_restore_or_an_abort() {
    let dir = tempfile::tempdir().unwrap();
    let node = &Harbor::open(dir.path()).unwrap();
    type Meanwhile<'a> = &'a dyn Fn(&[u8]);
    let meanwhile: [Meanwhile; 4] = [
        &|copy| finish(node, [copy, copy].map(|copy| begun(node, copy))[0]),
        &|_| finish(node, begun(node, &request(node, begin))),
        &|_| _ = take(node, &request(node, RestoreStep::AbortAttempt)),
        &|_| _ = node.admin().abort_restore().unwrap(),
    ];
    for meanwhile in meanwhile {
        let late = request(node, begin);
        meanwhile(&late);
        assert!(matches!(take(node, &late), StepOutcome::Ended));
        assert_eq!(node.admin().unfinished_restore().unwrap(), None);
    }
}
