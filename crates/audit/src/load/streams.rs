//! Streams with producers, a follower, and workers in one group. A worker now and then drops an entry, which another then claims.

use std::collections::BTreeSet;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};

use super::Load;
use super::client::Client;
use super::resp::Reply;
use crate::history::streams::{EntryId, StreamCall, StreamEntry, StreamOp};
use crate::history::{Call, Way};

const PRODUCERS: usize = 3;
const WORKERS: usize = 3;
/// So the root spills every twenty entries.
const JOB_BYTES: usize = 200;
const MOST_REST_MS: u64 = 30;
const CENSUS_PAGE: usize = 2000;

pub fn serve(mut client: Client, stream: usize) {
    let key = &key(client.load, stream);
    if ask(&mut client, true, format!("XGROUP CREATE {key} workers 0 MKSTREAM"))
        .is_none_or(|it| it.0.in_doubt)
    {
        return;
    }
    thread::scope(|scope| {
        for producer in 0..PRODUCERS {
            let client = client.twin();
            scope.spawn(move || produce(client, stream, producer));
        }
        for worker in 0..WORKERS {
            let client = client.twin();
            scope.spawn(move || work(client, stream, worker));
        }
        follow(client, stream);
    });
}

fn produce(mut client: Client, stream: usize, producer: usize) {
    let (load, key) = (client.load, key(client.load, stream));
    for number in (0..).take_while(|_| !load.is_stopping()) {
        let (token, job) = (client.rng.bool(), format!("{:.>JOB_BYTES$}", format!("{producer}/{number}")));
        if let Some((call, reply)) = ask(&mut client, token, format!("XADD {key} * job {job}")) {
            record(
                load,
                call,
                stream,
                StreamOp::Add((producer, number), words(&reply).first().and_then(|it| id(it))),
            );
        }
        sleep(Duration::from_millis(client.rng.u64(..MOST_REST_MS)));
    }
}

/// Each call has a token, so that hardly any is left in doubt, and could excuse a loss.
fn work(mut client: Client, stream: usize, worker: usize) {
    let (load, key) = (client.load, key(client.load, stream));
    while !load.is_stopping() {
        let (claims, count) = (client.rng.u8(..10) == 0, client.rng.u8(1..10));
        let line = match claims {
            true => format!("XAUTOCLAIM {key} workers {worker} 300 0 COUNT {count}"),
            false => format!("XREADGROUP GROUP workers {worker} COUNT {count} BLOCK 200 STREAMS {key} >"),
        };
        let Some((call, reply)) = ask(&mut client, true, line) else { continue };
        let entries = entries(&reply);
        record(load, call, stream, if claims { StreamOp::Claim } else { StreamOp::Deliver }(entries.clone()));
        for (id @ (millis, sequence), _) in entries {
            if client.rng.u8(..20) > 0
                && let Some((call, reply)) =
                    ask(&mut client, true, format!("XACK {key} workers {millis}-{sequence}"))
            {
                record(load, call, stream, StreamOp::Acknowledge(id, words(&reply) == ["1"]));
            }
        }
    }
}

fn follow(mut client: Client, stream: usize) {
    let (load, key, mut after) = (client.load, key(client.load, stream), (0, 0));
    while !load.is_stopping() {
        let limit = 1 << client.rng.u8(..8);
        let line = format!("XREAD COUNT {limit} BLOCK 200 STREAMS {key} {}-{}", after.0, after.1);
        if let Some((call, reply @ Some(_))) = ask(&mut client, false, line) {
            let entries = entries(&reply);
            let last = entries.last().map_or(after, |&(id, _)| id);
            record(load, call, stream, StreamOp::Follow { after, limit, entries });
            after = last;
        }
        sleep(Duration::from_millis(client.rng.u64(..MOST_REST_MS * 4)));
    }
}

pub fn take_census(mut client: Client) -> Result<()> {
    let load = client.load;
    let streams = BTreeSet::from_iter(load.history().stream_calls.iter().map(|call| call.stream));
    let mut insist = |line: String| {
        let began = load.now();
        let mut tries = (0..).take_while(|_| load.now() - began < load.timeout);
        let found =
            tries.find_map(|_| ask(&mut client, false, line.clone()).filter(|(call, _)| !call.in_doubt));
        found.context("the streams could not be read")
    };
    for stream in streams {
        let (key, mut all) = (key(load, stream), Vec::<StreamEntry>::new());
        // What was left in doubt may still be applied. So what rests on an entry is read before the entries are.
        let (call, group) = insist(format!("XINFO GROUPS {key}"))?;
        let last_delivered = words(&group).iter().find_map(|word| id(word)).unwrap_or_default();
        let (_, pending) = insist(format!("XPENDING {key} workers - + 1000000"))?;
        let pending = words(&pending).iter().filter_map(|word| id(word)).collect();
        for known in (0..).map(|pages| pages * CENSUS_PAGE) {
            let (millis, sequence) = all.last().map_or((0, 0), |&(id, _)| id);
            all.extend(entries(
                &insist(format!("XRANGE {key} ({millis}-{sequence} + COUNT {CENSUS_PAGE}"))?.1,
            ));
            if all.len() < known + CENSUS_PAGE {
                break;
            }
        }
        record(load, call, stream, StreamOp::Census { entries: all, last_delivered, pending });
    }
    Ok(())
}

fn key(load: &Load, stream: usize) -> String {
    format!("{}:stream:{stream}", load.codec.prefix)
}

fn ask(client: &mut Client, token: bool, line: String) -> Option<(Call, Option<Reply>)> {
    client.call(Way::Collection, token, &[line.split(' ').map(String::from).collect()])
}

fn record(load: &Load, call: Call, stream: usize, op: StreamOp) {
    load.history().stream_calls.push(StreamCall { call, stream, op });
}

/// All the strings and numbers in a reply, however it is nested.
fn words(reply: &Option<Reply>) -> Vec<&str> {
    fn of(reply: &Reply) -> Vec<&str> {
        match reply {
            Reply::Text(text) => vec![text],
            Reply::Array(items) => items.iter().flat_map(of).collect(),
            Reply::Nil | Reply::Error(_) => Vec::new(),
        }
    }
    reply.iter().flat_map(of).collect()
}

fn id(text: &str) -> Option<EntryId> {
    let (millis, sequence) = text.split_once('-')?;
    millis.parse().ok().zip(sequence.parse().ok())
}

/// One that is garbled counts as one that nobody added.
fn entries(reply: &Option<Reply>) -> Vec<StreamEntry> {
    let job = |text: &str| {
        let (producer, number) =
            text.trim_start_matches('.').split_once('/').filter(|_| text.len() == JOB_BYTES)?;
        producer.parse().ok().zip(number.parse().ok())
    };
    let words = words(reply);
    let found = words.windows(3).filter(|words| words[1] == "job");
    found.map(|words| (id(words[0]).unwrap_or_default(), job(words[2]).unwrap_or((usize::MAX, 0)))).collect()
}
