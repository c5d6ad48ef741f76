//! `PUBSUB`, where nodes are busy, silent or asked for much.

use crate::client::{Client, encode, strings};
use crate::cluster::{Cluster, eventually};
use crate::faults::isolate;
use harbor::internal::Fault;
use std::time::Duration;

fn listener(cluster: &Cluster, node: usize, command: &str, names: impl Iterator<Item = String>) -> Client {
    let mut client = cluster.client(node);
    let replies = client.pipeline(&Vec::from_iter(names.map(|name| format!("{command} {name}"))));
    assert!(replies.iter().all(|reply| reply.starts_with("*[")));
    client
}

#[test]
fn bug_3069_a_node_that_is_slow_to_answer_is_waited_for() {
    let cluster = Cluster::start_with(5, |config, _| config.settings.give_up_after_ms = Some(120_000.0));
    let has_no_role =
        |&id: &usize| !cluster.nodes[0].internal().view().unwrap().needs(harbor::NodeId(id as u16));
    let id = (0..5).rev().find(has_no_role).unwrap();
    let _listener = listener(&cluster, id, "SUBSCRIBE", ["news".into()].into_iter());
    let mut asker = cluster.client(id + 1);
    isolate(&cluster, id);
    asker.send(&encode(&["PUBSUB", "NUMSUB", "news"]));
    // Less than makes its own relay give up.
    std::thread::sleep(Duration::from_secs(3));
    cluster.nodes[id].internal().inject(Fault::Heal).unwrap();
    assert_eq!(asker.reply(), r#"*["news", :1]"#);
}

#[test]
fn subscribers_that_a_census_has_left_out_are_closed() {
    let cluster = Cluster::start(2);
    let mut left_out = listener(&cluster, 1, "SUBSCRIBE", ["news".into()].into_iter());
    let [listed, struck] = ["relays", "relays:struck"]
        .map(|name| harbor::Object::<Vec<u16>>::new([b"\xffharbor:census:", name.as_bytes()].concat()));
    let strike = move |tx: &mut harbor::Tx| tx.delete(&listed).and(tx.set(&struck, &vec![1]));
    cluster.nodes[0].atomically(strike).unwrap();
    assert_eq!(left_out.reply(), "closed");
    let _next = listener(&cluster, 1, "SUBSCRIBE", ["news".into()].into_iter());
    eventually("it is counted", || cluster.client(0).ask("PUBSUB NUMSUB news").ends_with(":1]"));
}

#[test]
fn bug_3103_a_census_of_any_size_publishes_nothing() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.cell_size = Some(1));
    let names = |range: std::ops::Range<u32>| range.map(|number| format!("tenant:{number:034}"));
    let _listeners = [
        listener(&cluster, 1, "SUBSCRIBE", names(0..30_000)),
        listener(&cluster, 2, "SUBSCRIBE", names(29_000..31_000)),
        listener(&cluster, 1, "PSUBSCRIBE", names(0..3000)),
        listener(&cluster, 1, "PSUBSCRIBE", names(2000..4000)),
        listener(&cluster, 0, "PSUBSCRIBE", names(3500..5000)),
    ];
    let node = &cluster.nodes[0];
    let (mut asker, mut all) =
        (cluster.client(0), harbor::Subscriber::after(node, b"", node.feed_position().unwrap()));
    assert_eq!(strings(&asker.ask("PUBSUB CHANNELS")), Vec::from_iter(names(0..31_000)));
    assert_eq!(asker.ask("PUBSUB NUMPAT"), ":5000");
    let counts = asker.ask(&format!("PUBSUB NUMSUB {}", Vec::from_iter(names(26_000..32_000)).join(" ")));
    assert_eq!(
        [":0", ":1", ":2"].map(|count| counts.matches(&format!(" {count}")).count()),
        [1000, 4000, 1000]
    );
    asker.ask("PUBLISH last one");
    assert_eq!(all.next().unwrap().unwrap().channel, b"last");
}

#[test]
fn bug_3113_a_library_neither_hears_nor_names_a_reserved_channel() {
    let cluster = Cluster::start(1);
    let (node, reserved) = (&cluster.nodes[0], b"\xffharbor:shard:news");
    let mut all = node.subscribe_by_prefix("").unwrap();
    cluster.client(0).pipeline(&["SPUBLISH news hidden", "PUBLISH news shown"]);
    assert_eq!(all.next().unwrap().unwrap().value.bytes, b"shown");
    node.subscribe([reserved]).unwrap_err();
    node.atomically(move |tx| tx.publish_raw(reserved, "forged")).unwrap_err();
}
