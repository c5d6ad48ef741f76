//! Clients that hang up, that send their tokens again long after the answer, and that keep coming.

use std::thread::{self, sleep};
use std::time::Duration;

use super::client::Client;
use super::codec::command;
use super::queues::Queue;
use super::resp::encode;
use crate::history::{Answer, Txn, Way};

const REST: Duration = Duration::from_millis(100);
/// Well within the published ten minutes.
const REPEAT_FOR: Duration = Duration::from_secs(300);

pub fn keep_hanging_up(mut client: Client, number: usize) {
    let (load, queue) = (client.load, Queue::private(number));
    for item in (0..).take_while(|_| !load.is_stopping()) {
        sleep(REST);
        if client.may_write() {
            hang_up_in_a_block(&mut client);
            if hang_up_behind_a_pop(&mut client, &queue) && !queue.pass_through(&mut client, item) {
                return;
            }
        }
        client.move_on();
    }
}

/// A whole block is applied wholly or not at all. One that is cut short is not applied.
fn hang_up_in_a_block(client: &mut Client) {
    let txn = client.load.mix.two_writes(&mut client.rng);
    let bytes = encode(&client.load.codec.commands(&txn));
    let is_whole = client.rng.bool();
    let length = if is_whole { bytes.len() } else { client.rng.usize(..bytes.len() - 2) };
    let linger = Duration::from_micros(client.rng.u64(..10_000));
    client.hang_up(&txn, |connection| {
        let _ = connection.write(&bytes[..length]);
        sleep(linger);
        Answer::HungUp { may_apply: is_whole }
    });
}

/// True if the node closed the connection too, with no reply. It has then noticed, so the pop takes no item, and
/// the write behind it does not run.
fn hang_up_behind_a_pop(client: &mut Client, queue: &Queue) -> bool {
    let load = client.load;
    let txn = load.mix.write(&mut client.rng);
    let mut commands = vec![command("BLPOP", [queue.key(load), "0".into()])];
    commands.extend(load.codec.commands(&txn));
    // More than the sockets hold, now and then: the end arrives only if the node reads on.
    commands.push(command("ECHO", ["x".repeat(if client.rng.u32(0..4) == 0 { 900_000 } else { 1 })]));
    let answer = client.hang_up(&txn, |connection| {
        let replies = connection.write(&encode(&commands)).and_then(|()| connection.hang_up());
        Answer::HungUp { may_apply: !matches!(replies, Ok(0)) }
    });
    answer.is_some_and(|answer| answer.is_refusal())
}

/// Sends each token to two nodes at once, and then an old one to a third.
pub fn keep_repeating(mut client: Client) {
    let load = client.load;
    let mut sent = Vec::new();
    while !load.is_stopping() {
        sleep(REST);
        let (txn, mut twin) =
            (Txn { way: Way::Script, token: true, ..load.mix.two_writes(&mut client.rng) }, client.twin());
        if client.may_write() && twin.may_write() {
            let began = load.now();
            thread::scope(|scope| {
                scope.spawn(|| twin.send(&txn));
                client.send(&txn);
            });
            sent.push((began, txn));
            sent.retain(|(began, _)| load.now() - *began < REPEAT_FOR);
        }
        client.move_on();
        if let Some((_, old)) = client.rng.choice(&sent).filter(|_| client.may_write()) {
            client.send(old);
        }
    }
}

/// Other clients send less when the cluster slows down, and so hide a backlog that never drains.
pub fn keep_coming(mut first: Client, each_second: u32) {
    let load = first.load;
    let mut due = load.now();
    thread::scope(|scope| {
        while !load.is_stopping() {
            let mut client = first.twin();
            scope.spawn(move || client.transact());
            due += Duration::from_secs(1) / each_second;
            sleep(due.saturating_sub(load.now()));
        }
    });
}
