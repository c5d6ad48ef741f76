//! Closes that come while a connection waits outside a transaction, or while its task cannot run.

use crate::abandoned::{NOTICE, hold};
use crate::client::encode;
use crate::cluster::{Cluster, eventually};
use futures_lite::future::{block_on, or, poll_once};
use harbor_redis::{Service, Session};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Instant;

/// Sends `line`, which must wait. The client waits, and closes. The session's task stands still from just before that
/// until `then` has let it go on. Returns the reply.
fn close_unnoticed(cluster: &Cluster, line: &str, then: impl FnOnce()) -> String {
    let (service, is_closed) = (Service::new(&cluster.nodes[0]), Arc::<AtomicBool>::default());
    let seen = is_closed.clone();
    let mut session = Session::over(&service, move || seen.load(SeqCst));
    let (request, mut reply) = (encode(&Vec::from_iter(line.split(' '))), Vec::new());
    let watch = async {
        service.watch_clients().await;
        unreachable!()
    };
    let mut task = Box::pin(or(session.receive(&request, &mut reply), watch));
    let mut step = || assert!(block_on(poll_once(&mut task)).is_none());
    let began = Instant::now();
    eventually("it has waited", || (step(), began.elapsed() > NOTICE).1);
    is_closed.store(true, SeqCst);
    then();
    _ = block_on(task).unwrap();
    String::from_utf8(reply).unwrap()
}

#[test]
fn bug_3070_a_write_does_not_run_after_a_close_that_its_task_has_yet_to_notice() {
    let cluster = Cluster::start(1);
    let mut witness = cluster.client(0);
    for line in ["INCR fees", "XADD fees * ship Aurora"] {
        let end = hold(&cluster.nodes[0], "fees");
        let reply = close_unnoticed(&cluster, line, || {
            end();
            // This takes its turn after the abandoned write.
            witness.converse("DEL fees -> :0");
        });
        assert!(reply.starts_with("-TRYAGAIN "), "{reply}");
        witness.converse("EXISTS fees -> :0");
    }
}

#[test]
fn a_pop_takes_nothing_after_a_close_that_its_task_has_yet_to_notice() {
    let cluster = Cluster::start(1);
    let mut witness = cluster.client(0);
    close_unnoticed(&cluster, "BLPOP jobs 0", || witness.converse("RPUSH jobs Aurora -> :1"));
    witness.converse("LLEN jobs -> :1");
}

const LISTS: &str = "redis.call('keys','*');return(redis.call('incr',ARGV[1]))";

/// The first has the turn to list, and waits for a key that is held.
fn scripts_in_line(cluster: &Cluster, count: usize) -> (Vec<crate::client::Client>, impl FnOnce() + use<>) {
    let (end, mut first) = (hold(&cluster.nodes[0], "held"), cluster.client(0));
    first.send(&encode(&["EVAL", LISTS, "0", "held"]));
    sleep(NOTICE / 4);
    let mut clients = Vec::from_iter((0..count).map(|_| cluster.client(0)));
    clients.iter_mut().for_each(|client| client.send(&encode(&["EVAL", LISTS, "0", "fees"])));
    clients.push(first);
    (clients, end)
}

#[test]
fn bug_3071_a_script_that_waits_its_turn_to_list_is_withdrawn_when_its_client_gives_up() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (mut clients, end) = scripts_in_line(&cluster, 2);
    sleep(NOTICE);
    clients[0].0.get_ref().shutdown(Shutdown::Write).unwrap();
    sleep(NOTICE / 4);
    end();
    assert!(clients[0].reply().starts_with("-TRYAGAIN "));
    assert_eq!([clients[1].reply(), cluster.client(0).ask("INCRBY fees 0")], [":1", ":1"]);
}

#[test]
fn bug_3139_a_cut_off_node_refuses_all_scripts_that_wait_to_list_together() {
    const PATIENCE_MS: u128 = 3000;
    let cluster =
        Cluster::start_with(3, |config, _| config.settings.give_up_after_ms = Some(PATIENCE_MS as f64));
    let (mut clients, end) = scripts_in_line(&cluster, 12);
    sleep(NOTICE / 2);
    cluster.nodes[1..].iter().for_each(harbor::Harbor::halt);
    let began = Instant::now();
    end();
    let replies = Vec::from_iter(clients.iter_mut().map(|client| client.reply()));
    assert!(
        replies.iter().all(|reply| reply.starts_with("-TRYAGAIN ") || reply.starts_with("-UNKNOWN ")),
        "{replies:?}"
    );
    assert!(began.elapsed().as_millis() < 6 * PATIENCE_MS, "{:?}", began.elapsed());
}

#[test]
fn bug_4083_a_write_behind_a_slow_reset_is_withdrawn_when_its_client_gives_up() {
    let cluster = Cluster::start(2);
    let (mut client, mut other) = (cluster.client(0), cluster.client(1));
    let patterns = (0..10_000).map(|number| format!("*:{number}:*"));
    client.send(&encode(&Vec::from_iter(["PSUBSCRIBE".into()].into_iter().chain(patterns))));
    (0..10_000).for_each(|_| _ = client.reply());
    // It takes seconds to try every pattern on these.
    other.pipeline(&vec![format!("PUBLISH {} 1", "c".repeat(60)); 9000]);
    client.send(b"RESET\r\nINCR fees\r\n");
    sleep(NOTICE);
    client.0.get_ref().shutdown(Shutdown::Write).unwrap();
    let replies = [client.reply(), client.reply()];
    assert!(replies[0] == "+RESET" && replies[1].starts_with("-TRYAGAIN "), "{replies:?}");
    assert_eq!(other.ask("EXISTS fees"), ":0");
}
