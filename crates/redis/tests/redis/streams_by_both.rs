//! One stream, changed through the library and through the Redis port in turn.

use crate::client::{Client, number, strings};
use crate::cluster::Cluster;
use crate::nearly_full::{fill, limited};
use fastrand::Rng;
use harbor::{Harbor, Stream, StreamGroup, StreamId, Tx};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// Runs a body on the stream `s`, and its group `g`.
fn on<R: Send + 'static>(
    node: &Harbor,
    body: impl Fn(&mut Tx, Stream<String>, StreamGroup<String>) -> harbor::Result<R> + Send + Sync + 'static,
) -> R {
    node.atomically(move |tx| body(tx, Stream::new("s"), Stream::new("s").group("g"))).unwrap()
}

fn add(node: &Harbor, count: usize, bytes: usize) -> Vec<StreamId> {
    on(node, move |tx, stream, _| stream.extend(tx, vec!["x".repeat(bytes); count]))
}

fn ids_in(entries: Vec<(StreamId, String)>) -> Vec<StreamId> {
    entries.into_iter().map(|(id, _)| id).collect()
}

#[derive(Default)]
struct Model {
    entries: BTreeSet<StreamId>,
    pending: BTreeSet<StreamId>,
    delivered: StreamId,
}

impl Model {
    fn keep_last(&mut self, count: usize) -> usize {
        let trimmed = self.entries.len().saturating_sub(count);
        (0..trimmed).for_each(|_| _ = self.entries.pop_first());
        trimmed
    }

    /// Half of the removals find nothing to remove.
    fn step(&mut self, rng: &mut Rng, node: &Harbor, client: &mut Client) {
        let (by_redis, is_idle, count) = (rng.bool(), rng.bool(), rng.usize(1..300));
        let mut one_of =
            |ids: &BTreeSet<StreamId>| rng.choice(ids).copied().filter(|_| !is_idle).unwrap_or_default();
        let (entry, pending) = (one_of(&self.entries), one_of(&self.pending));
        let kept = if is_idle { self.entries.len() } else { self.entries.len().saturating_sub(count) };
        let mut either = |command: String, library: &dyn Fn() -> usize| match by_redis {
            true => number(&client.ask(&command)) as usize,
            false => library(),
        };
        match rng.u8(..16) {
            // This moves even the groups to the tree.
            0 => self.entries.extend(add(node, 22, 50_000)),
            1..4 => self.entries.extend(add(node, count, 60)),
            4..6 => {
                let id = strings(&client.ask(&format!("XADD s MAXLEN {} * value x", kept + 1))).remove(0);
                self.entries.insert(id.parse().unwrap());
                self.keep_last(kept + 1);
            }
            6..8 => {
                let trim = || on(node, move |tx, stream, _| stream.trim_to(tx, kept));
                assert_eq!(either(format!("XTRIM s MAXLEN {kept}"), &trim), self.keep_last(kept));
            }
            8..10 => {
                let trim = || on(node, move |tx, stream, _| stream.trim_before(tx, entry));
                let kept = self.entries.range(entry..).count();
                assert_eq!(either(format!("XTRIM s MINID {entry}"), &trim), self.keep_last(kept));
            }
            10 => {
                let remove = || on(node, move |tx, stream, _| stream.remove(tx, [entry]));
                assert_eq!(
                    either(format!("XDEL s {entry}"), &remove),
                    usize::from(self.entries.remove(&entry))
                );
            }
            11..13 => {
                let given = ids_in(on(node, move |tx, _, group| group.read(tx, format!("c{count}"), count)));
                assert!(given.iter().eq(self.entries.iter().filter(|&&id| id > self.delivered).take(count)));
                self.delivered = given.last().copied().unwrap_or(self.delivered);
                self.pending.extend(given);
            }
            _ => {
                let acknowledge = || on(node, move |tx, _, group| group.acknowledge(tx, [pending]));
                assert_eq!(
                    either(format!("XACK s g {pending}"), &acknowledge),
                    usize::from(self.pending.remove(&pending))
                );
            }
        }
    }

    fn check(&self, node: &Harbor, client: &mut Client) {
        let (entries, groups, pending) = on(node, |tx, stream, group| {
            Ok((stream.range(tx, .., usize::MAX)?, stream.groups(tx)?, group.pending(tx, .., usize::MAX)?))
        });
        assert!(ids_in(entries).iter().eq(&self.entries), "entries are lost");
        assert!(pending.iter().map(|it| &it.id).eq(&self.pending), "deliveries are lost");
        let groups = Vec::from_iter(groups.iter().map(|it| (it.last_delivered, it.pending as usize)));
        assert_eq!(groups, [(self.delivered, self.pending.len())]);
        assert_eq!(number(&client.ask("XLEN s")) as usize, self.entries.len());
    }
}

#[test]
fn random_operations_through_both_interfaces_lose_nothing() {
    let cluster = Cluster::start(1);
    let (node, mut client) = (&cluster.nodes[0], cluster.client(0));
    for seed in 0..4 {
        let (mut model, mut rng) = (Model::default(), Rng::with_seed(seed));
        client.exec(&["DEL s", "XGROUP CREATE s g 0 MKSTREAM"]);
        for _ in 0..120 {
            model.step(&mut rng, node, &mut client);
            model.check(node, &mut client);
        }
    }
}

#[test]
fn bug_3000_a_trim_that_removes_nothing_keeps_every_entry() {
    let cluster = Cluster::start(1);
    let node = &cluster.nodes[0];
    let ids = add(node, 1000, 50);
    assert_eq!(on(node, |tx, stream, _| stream.trim_to(tx, 800)), 200);
    assert_eq!(on(node, |tx, stream, _| stream.trim_before(tx, StreamId::ZERO)), 0);
    assert_eq!(ids_in(on(node, |tx, stream, _| stream.range(tx, .., 1000))), ids[200..]);
}

#[test]
fn bug_3001_an_acknowledgement_that_gives_0_keeps_its_group() {
    let cluster = Cluster::start(1);
    let node = &cluster.nodes[0];
    let id = add(node, 1, 10)[0];
    assert_eq!(
        on(node, move |tx, _, group| group.read(tx, "c", 1).and_then(|_| group.acknowledge(tx, [id]))),
        1
    );
    add(node, 1100, 1000);
    assert_eq!(on(node, move |tx, _, group| group.acknowledge(tx, [id])), 0);
    let (groups, first) = on(node, |tx, stream, _| Ok((stream.groups(tx)?, stream.range(tx, .., 1)?)));
    assert_eq!((groups.first().map(|it| it.last_delivered), first[0].0), (Some(id), id));
}

#[test]
fn a_missing_stream_stays_so_unless_something_is_put_in_it() {
    let cluster = Cluster::start(1);
    on(&cluster.nodes[0], |tx, stream, group| {
        assert_eq!(
            stream.trim_to(tx, 0)? + stream.remove(tx, [StreamId::MAX])? + group.remove_consumer(tx, "c")?,
            0
        );
        assert!(group.read(tx, "c", 1)?.is_empty() && group.claim(tx, "c", Duration::ZERO, 1)?.is_empty());
        group.remove(tx)
    });
    cluster.client(0).converse("XTRIM s MAXLEN 0 -> :0\n XDEL s 1 -> :0\n XACK s g 1 -> :0\n EXISTS s -> :0");
}

#[test]
fn bug_3060_a_payload_that_looks_like_json_is_read_as_its_bytes() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Lists {
        bytes: Vec<u8>,
        numbers: Vec<u32>,
    }
    let cluster = Cluster::start(1);
    let (node, mut client) = (&cluster.nodes[0], cluster.client(0));
    let payloads = ["[]", "[7,12,40]", r#"{"base64":"YQ=="}"#, "null", "Aurora"];
    payloads.iter().for_each(|payload| _ = client.call(&["XADD", "payloads", "*", "value", payload]));
    let read = node.atomically(|tx| Stream::<Vec<u8>>::new("payloads").range(tx, .., 9)).unwrap();
    assert!(read.iter().map(|(_, bytes)| &bytes[..]).eq(payloads.map(str::as_bytes)), "{read:?}");

    // Within a record the library shows both as JSON. Other text is no list of numbers.
    client.exec(&["XADD lists 1 bytes [1,2] numbers [3]", "XADD lists 2 bytes [] numbers abc"]);
    let get =
        |millis| node.atomically(move |tx| Stream::new("lists").get(tx, StreamId { millis, sequence: 0 }));
    assert_eq!(get(1).unwrap(), Some(Lists { bytes: vec![1, 2], numbers: vec![3] }));
    assert!(get(2).unwrap_err().to_string().contains("numbers"));
}

#[test]
fn bug_3138_a_claim_passes_over_trimmed_entries_and_forgets_a_few() {
    let cluster = Cluster::start(1);
    let node = &cluster.nodes[0];
    let mut ids = Vec::new();
    for _ in 0..4 {
        ids.extend(add(node, 5000, 1));
        on(node, |tx, _, group| group.read(tx, "dead", 5000));
    }
    on(node, |tx, stream, _| stream.trim_to(tx, 10));
    assert_eq!(ids_in(on(node, |tx, _, group| group.claim(tx, "c", Duration::ZERO, 2))), ids[19_990..19_992]);
    let pending = on(node, |tx, stream, _| stream.groups(tx))[0].pending;
    assert!((18_000..19_500).contains(&pending), "{pending} are pending");
}

#[test]
fn bug_3178_a_full_cluster_takes_an_xadd_that_trims() {
    let (_cluster, mut client) = limited(2);
    let item = "x".repeat(100);
    client.pipeline(&vec![format!("XADD events * value {item}"); 1000]);
    fill(&mut client);
    assert!(client.ask(&format!("XADD events * value {item}")).starts_with("-OOM"));
    for cap in [1000, 1000, 999, 100] {
        let reply = client.ask(&format!("XADD events MAXLEN {cap} * value {item}{item}"));
        assert!(reply.starts_with('"'), "{reply}");
    }
}

#[test]
fn bug_3179_xautoclaim_reads_no_entry_that_is_not_idle() {
    let cluster = Cluster::start(1);
    let (node, mut client) = (&cluster.nodes[0], cluster.client(0));
    let mut ids = Vec::new();
    for _ in 0..10 {
        ids.extend(add(node, 10, 800_000));
        on(node, |tx, _, group| group.read(tx, "busy", 10));
    }
    client.ask(&format!("XCLAIM s g busy 0 {} IDLE 9000000 JUSTID", ids[99]));
    assert_eq!(
        strings(&client.ask("XAUTOCLAIM s g c 3600000 0 JUSTID")),
        ["0-0".into(), ids[99].to_string()]
    );
}
