//! Workload files: what is accepted, and that every error names its key.

use harbor_workload::{Micros, Observer, Target, Topology, Workload};

const FILE: &str = r#"
name = "example"
nodes = 12
objects = 1000
value_bytes = [64, 192]
warmup_s = 0.5
duration_s = 60
evict_after_s = 5

[network]
sites = 3
racks_per_site = 2
rtt_ms = { rack = 0.2, site = 0.5, wide = 4 }
jitter = 0.1

[[stream]]
name = "plan"
rate = 1500
start_s = 0
stop_s = 50
from_nodes = [0, 12]
writes = [2, 8]
reads = [0, 1]
always = [0]
access = "discovered"
work_us = 3

  [[stream.pick]]
  share = 0.4
  range = [0, 500]
  zipf = 1.2
  affinity = "node"
  drift_per_s = 7

[[stream]]
name = "hoard"
rate = 40
from_nodes = [7, 8]
writes = [1, 1]
always = [1]

[[fault]]
at_s = 20
do = "slow"
delay_ms = 30
target = "nodes:7-8"
for_s = 10
"#;

#[test]
fn every_shipped_file_parses_and_survives_being_written_out() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    let paths =
        folder.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref()));
    let texts: Vec<String> = paths.map(|path| std::fs::read_to_string(path).unwrap()).collect();
    assert!(texts.len() >= 12);
    for text in texts.iter().map(String::as_str).chain([FILE]) {
        let workload = Workload::parse(text).unwrap();
        assert_eq!(Workload::parse(&workload.to_toml()).unwrap(), workload);
    }
}

#[test]
fn errors_name_the_key() {
    for (good, bad, key) in [
        ("nodes = 12", "nodes = 0", "`nodes`"),
        ("nodes = 12", "nodes = -1", "nodes"),
        ("nodes = 12", "knots = 12", "knots"),
        ("objects = 1000", "", "objects"),
        ("[64, 192]", "[192, 64]", "`value_bytes`"),
        ("[64, 192]", "[64, 2_000_000]", "`value_bytes`"),
        ("warmup_s = 0.5", "warmup_s = nan", "`warmup_s`"),
        ("duration_s = 60", "duration_s = 0", "`duration_s`"),
        ("sites = 3", "sites = 13", "`network.sites`"),
        ("wide = 4", "wide = -4", "`network.rtt_ms.wide`"),
        ("wide = 4", "far = 4", "far"),
        ("\"hoard\"", "\"plan\"", "`stream[1].name`"),
        ("rate = 1500", "rate = 1500\nburst = 3", "`stream[0].rate` or `burst`"),
        ("rate = 1500", "rate = -5", "`stream[0].rate`"),
        ("rate = 1500", "rate = 1500\nevery_s = 3", "`stream[0].every_s`"),
        ("start_s = 0", "start_s = 60", "`stream[0].start_s`"),
        ("stop_s = 50", "stop_s = 61", "`stream[0].stop_s`"),
        ("[0, 12]", "[0, 13]", "`stream[0].from_nodes`"),
        ("[0, 12]", "[5, 3]", "`stream[0].from_nodes`"),
        ("[2, 8]", "[8, 2]", "`stream[0].writes`"),
        ("[2, 8]", "[2, 80]", "`stream[0].pick.range`"),
        ("[1, 1]", "[1, 2]", "`stream[1].pick`"),
        ("always = [0]", "always = [1000]", "`stream[0].always`"),
        ("\"discovered\"", "\"guessed\"", "access"),
        ("share = 0.4", "share = -0.4", "`stream[0].pick[0].share`"),
        ("\"slow\"\ndelay_ms = 30", "\"wipe-store\"", "`fault[0].target`"),
        ("[0, 500]", "[0, 1001]", "`stream[0].pick[0].range`"),
        ("[0, 500]", "[0, 11]", "`stream[0].pick[0].affinity`"),
        ("zipf = 1.2", "zipf = -1", "`stream[0].pick[0].zipf`"),
        ("at_s = 20", "at_s = 61", "`fault[0].at_s`"),
        ("\"slow\"", "\"melt\"", "do ="),
        ("delay_ms = 30", "", "`fault[0].delay_ms`"),
        ("nodes:7-8", "nodes:7-13", "`fault[0].target`"),
        ("nodes:7-8", "rack:6", "`fault[0].target`"),
        ("nodes:7-8", "holder:1000", "`fault[0].target`"),
        ("nodes:7-8", "role:captain", "target"),
    ] {
        assert!(FILE.contains(good), "{good}");
        let error = Workload::parse(&FILE.replacen(good, bad, 1)).expect_err(bad).to_string();
        assert!(error.contains(key), "{bad}: {error}");
    }
}

#[test]
fn scaling_spares_a_single_node_and_resizing_keeps_it_the_faults_target() {
    let mut workload = Workload::parse(FILE).unwrap();
    workload.scale_rates(0.1);
    workload.resize(6);
    workload.validate().unwrap();
    let [plan, hoard] = &workload.streams[..] else { panic!() };
    assert_eq!((plan.rate, plan.from_nodes), (Some(150.0), Some([0, 6])));
    assert_eq!((hoard.rate, hoard.from_nodes), (Some(40.0), Some([3, 4])));
    assert_eq!(workload.faults[0].target, Target::Nodes(3..4));
}

/// Node 9 is down. Nodes 0 and 9 are hubs. Higher nodes have worked harder, and ran on object 5 earlier.
struct Cluster;

impl Observer for Cluster {
    fn is_up(&self, node: usize) -> bool {
        node != 9
    }
    fn roles(&self, node: usize) -> Vec<String> {
        if [0, 9].contains(&node) { vec!["hub".into()] } else { Vec::new() }
    }
    fn work_done(&self, node: usize) -> u64 {
        node as u64
    }
    fn last_ran(&self, node: usize, object: u32) -> Option<Micros> {
        (object == 5).then_some(100 - node as Micros)
    }
}

#[test]
fn targets_name_the_right_nodes() {
    let topology = Topology { nodes: 10, sites: 2, racks_per_site: 2 };
    let resolve = |text: &str, seed| text.parse::<Target>().unwrap().resolve(&topology, &Cluster, seed);
    for seed in 0..20 {
        assert_eq!(resolve("nodes:2-4", seed), [2, 3]);
        assert_eq!([resolve("nodes:2", seed), resolve("2", seed)], [[2], [2]]);
        assert_eq!(resolve("site:1", seed), [5, 6, 7, 8, 9]);
        assert_eq!(resolve("rack:2", seed), [5, 6, 7]);
        assert_eq!(resolve("all", seed).len(), 10);
        assert_eq!(resolve("role:hub", seed), [0]);
        assert_eq!(resolve("holder:5", seed), [1]);
        assert_eq!(resolve("busiest:2", seed), [7, 8]);
        assert_eq!(resolve("random:9", seed), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
        assert_eq!(resolve("minority", seed).len(), 4);
    }
    assert_ne!(resolve("minority", 1), resolve("minority", 2));
}
