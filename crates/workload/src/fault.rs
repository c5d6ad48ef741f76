//! What goes wrong, when, and to whom.

use crate::{Micros, Random, Topology, micros, mix};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range, str::FromStr, time::Duration};

const ROLES: [&str; 6] = ["hub", "site", "root", "home", "deputy", "leader"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub target: Target,
    /// When to restart, resume or heal. `None`: never.
    pub for_s: Option<f64>,
    /// What [`Action::Slow`] adds to each of the targets' links.
    pub delay_ms: Option<f64>,
}

impl Fault {
    pub fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay_ms.unwrap_or(0.0) / 1e3)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Kill,
    /// Kill, and erase the disk.
    Wipe,
    /// Kill, and put back the disk as it was at second 0.
    Rewind,
    /// Kill all members of the targets' stores, and erase those stores. The data directories stay.
    #[serde(rename = "wipe-store")]
    WipeStore,
    /// Asked to end, a node first finishes its open transactions and hands over its roles.
    Stop,
    Pause,
    /// The targets reach each other, and nobody else.
    Isolate,
    Slow,
}

impl Action {
    const ALL: [Action; 8] = [
        Action::Kill,
        Action::Wipe,
        Action::Rewind,
        Action::WipeStore,
        Action::Stop,
        Action::Pause,
        Action::Isolate,
        Action::Slow,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Action::Kill => "kill",
            Action::Wipe => "wipe",
            Action::Rewind => "rewind",
            Action::WipeStore => "wipe-store",
            Action::Stop => "stop",
            Action::Pause => "pause",
            Action::Isolate => "isolate",
            Action::Slow => "slow",
        }
    }

    /// Whether the process ends, be it gracefully.
    pub fn kills(self) -> bool {
        matches!(self, Action::Kill | Action::Wipe | Action::Rewind | Action::WipeStore | Action::Stop)
    }
}

impl FromStr for Action {
    type Err = String;
    fn from_str(text: &str) -> Result<Action, String> {
        let action = Action::ALL.into_iter().find(|action| action.name() == text);
        action.ok_or_else(|| {
            format!("`{text}` is no fault; use one of {}", Action::ALL.map(Action::name).join(", "))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    Nodes(Range<usize>),
    Rack(usize),
    Site(usize),
    Random(usize),
    /// The largest minority, at random.
    Minority,
    All,
    /// The node with no role that last ran on this object.
    Holder(u32),
    /// By processor time so far.
    Busiest(usize),
    Role(String),
}

/// What a driver knows of its cluster at the moment of a fault.
pub trait Observer {
    /// Whether the node's process exists, and no fault keeps it from the others.
    fn is_up(&self, node: usize) -> bool;
    /// As `harbor status` lists them.
    fn roles(&self, node: usize) -> Vec<String>;
    /// Any measure of the work that the node has done so far.
    fn work_done(&self, node: usize) -> u64;
    /// When a body last used the object on this node.
    fn last_ran(&self, node: usize, object: u32) -> Option<Micros>;
}

impl Target {
    /// The nodes that this names now, in order. Targets that choose prefer nodes that are up.
    ///
    /// A holder falls back on a node with a role if every node that ran on the object has one. The result
    /// is empty only if nobody has the role, or nobody is up.
    pub fn resolve(&self, topology: &Topology, cluster: &impl Observer, seed: u64) -> Vec<usize> {
        let mut shuffled: Vec<usize> = (0..topology.nodes).collect();
        shuffled.shuffle(&mut Random::seed_from_u64(mix(seed, 0xfa17)));
        shuffled.sort_by_key(|&node| !cluster.is_up(node));
        let up = shuffled.iter().copied().filter(|&node| cluster.is_up(node));
        let mut nodes: Vec<usize> = match self {
            Target::Nodes(range) => range.clone().filter(|&node| node < topology.nodes).collect(),
            Target::Rack(rack) => topology.nodes_of_rack(*rack).collect(),
            Target::Site(site) => topology.nodes_of_site(*site).collect(),
            Target::All => (0..topology.nodes).collect(),
            Target::Random(count) => shuffled.iter().copied().take(*count).collect(),
            Target::Minority => shuffled[..topology.minority()].to_vec(),
            Target::Role(role) => up.filter(|&node| cluster.roles(node).contains(role)).take(1).collect(),
            Target::Holder(object) => {
                let claim = |&node: &usize| {
                    let ran = cluster.last_ran(node, *object);
                    (ran.is_some(), cluster.roles(node).is_empty(), ran)
                };
                up.max_by_key(claim).into_iter().collect()
            }
            Target::Busiest(count) => {
                let mut up: Vec<usize> = up.collect();
                up.sort_by_cached_key(|&node| std::cmp::Reverse(cluster.work_done(node)));
                up.into_iter().take(*count).collect()
            }
        };
        nodes.sort_unstable();
        nodes
    }

    /// Whether the target can name any node of such a cluster, and no more nodes than it has.
    pub fn fits(&self, topology: &Topology) -> bool {
        match self {
            Target::Nodes(range) => !range.is_empty() && range.end <= topology.nodes,
            Target::Rack(rack) => !topology.nodes_of_rack(*rack).is_empty(),
            Target::Site(site) => !topology.nodes_of_site(*site).is_empty(),
            Target::Random(count) | Target::Busiest(count) => (1..=topology.nodes).contains(count),
            Target::Minority => topology.minority() > 0,
            Target::All | Target::Holder(_) | Target::Role(_) => true,
        }
    }
}

impl FromStr for Target {
    type Err = String;
    fn from_str(text: &str) -> Result<Target, String> {
        let one_node =
            |node: &str| node.parse::<u16>().ok().map(usize::from).map(|node| Target::Nodes(node..node + 1));
        let parse = || match text.split_once(':') {
            None if text == "minority" => Some(Target::Minority),
            None if text == "all" => Some(Target::All),
            None => one_node(text),
            Some(("nodes", node)) if !node.contains('-') => one_node(node),
            Some(("nodes", range)) => {
                let (from, to) = range.split_once('-')?;
                Some(Target::Nodes(from.parse().ok()?..to.parse().ok()?))
            }
            Some(("rack", rack)) => rack.parse().ok().map(Target::Rack),
            Some(("site", site)) => site.parse().ok().map(Target::Site),
            Some(("random", count)) => count.parse().ok().map(Target::Random),
            Some(("holder", object)) => object.parse().ok().map(Target::Holder),
            Some(("busiest", count)) => count.parse().ok().map(Target::Busiest),
            Some(("role", role)) if ROLES.contains(&role) => Some(Target::Role(role.to_owned())),
            _ => None,
        };
        parse().ok_or_else(|| {
            format!(
                "`{text}` is no target; use a node's number, nodes:A-B, rack:N, site:N, random:COUNT, minority, all, \
                 holder:OBJECT, busiest:COUNT or role:{}",
                ROLES.join("|")
            )
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Target::Nodes(range) => write!(f, "nodes:{}-{}", range.start, range.end),
            Target::Rack(rack) => write!(f, "rack:{rack}"),
            Target::Site(site) => write!(f, "site:{site}"),
            Target::Random(count) => write!(f, "random:{count}"),
            Target::Minority => write!(f, "minority"),
            Target::All => write!(f, "all"),
            Target::Holder(object) => write!(f, "holder:{object}"),
            Target::Busiest(count) => write!(f, "busiest:{count}"),
            Target::Role(role) => write!(f, "role:{role}"),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;
    fn try_from(text: String) -> Result<Target, String> {
        text.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> String {
        target.to_string()
    }
}

/// The beginning or the end of one fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    pub at: Micros,
    /// An index into the workload's faults.
    pub fault: usize,
    pub undo: bool,
}

/// Every step of these faults, in the order in which to take them.
pub fn timeline(faults: &[Fault]) -> Vec<Step> {
    let mut steps = Vec::new();
    for (index, fault) in faults.iter().enumerate() {
        steps.push(Step { at: micros(fault.at_s), fault: index, undo: false });
        steps.extend(fault.for_s.map(|for_s| Step {
            at: micros(fault.at_s + for_s),
            fault: index,
            undo: true,
        }));
    }
    steps.sort();
    steps
}
