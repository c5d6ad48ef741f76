//! Which members share a store, how many stores may be lost, and which are.

use super::{ClusterPoll, NodeStatus, Problem, State};
use crate::http::words::{self, count};
use crate::troubles::SALVAGE;
use crate::{Config, NodeId};
use harbor_core::disk::StoreId;
use harbor_core::quorum::largest_minority;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Of the stores that are lost, how many are worth naming.
const MOST_NAMED: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    /// On the machine of its first member.
    pub path: PathBuf,
    pub members: Vec<NodeId>,
    /// How many of them are up.
    pub up: usize,
    /// Those that have written more to it than it has, and have not caught up since.
    pub lacking: Vec<NodeId>,
}

pub(super) struct Stores {
    pub all: Vec<StoreStatus>,
    /// They have written to a store, and were started without any.
    unnamed: Vec<NodeId>,
    members: usize,
}

/// Containers with names of their own may share one directory, and only their nodes can tell.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum StoreKey<'a> {
    Reported(StoreId),
    Written(Option<&'a str>, &'a Path),
}

impl Stores {
    pub fn of(poll: &ClusterPoll, config: &Config, nodes: &[NodeStatus]) -> Stores {
        let members = nodes.iter().filter(|node| node.member);
        let log = |node: &NodeStatus| poll.reports.get(&node.id).map(|report| &report.status.log);
        let lacks = |node: &&NodeStatus| log(node).is_some_and(|log| log.lacks_store);
        let hosts = BTreeMap::from_iter(config.nodes.iter().map(|node| (node.id, node.host())));
        let sharers = members.clone().filter_map(|node| {
            Some((node, (hosts.get(&node.id).copied().flatten(), node.store.as_deref()?)))
        });
        let ids = sharers.clone().filter_map(|(node, place)| Some((place, log(node)?.store?)));
        let ids = BTreeMap::from_iter(ids);

        let mut stores = BTreeMap::new();
        for (node, (host, path)) in sharers {
            let identity =
                ids.get(&(host, path)).map_or(StoreKey::Written(host, path), |&id| StoreKey::Reported(id));
            let store = stores.entry(identity).or_insert_with(|| StoreStatus {
                path: path.to_owned(),
                members: Vec::new(),
                up: 0,
                lacking: Vec::new(),
            });
            store.members.push(node.id);
            store.up += usize::from(node.state == State::Up);
            store.lacking.extend(lacks(&node).then_some(node.id));
        }
        let mut all = Vec::from_iter(stores.into_values());
        all.sort_by_key(|store| store.members[0]);
        let unnamed = members.clone().filter(|node| node.store.is_none()).filter(lacks);
        Stores { all, unnamed: unnamed.map(|node| node.id).collect(), members: members.count() }
    }

    /// How many, whichever they are, if so many nodes may be lost.
    pub fn can_lose(&self, mut nodes: usize) -> usize {
        let mut sizes = Vec::from_iter(self.all.iter().map(|store| store.up));
        sizes.sort_by_key(|&up| std::cmp::Reverse(up));
        sizes.into_iter().take_while(|&up| nodes.checked_sub(up).map(|left| nodes = left).is_some()).count()
    }

    /// The sentence that follows how many nodes may be lost.
    pub fn margin(&self, nodes: usize) -> Option<String> {
        match (self.all.len(), self.can_lose(nodes)) {
            _ if nodes == 0 => None,
            (0, _) => None,
            (1, 0) => Some("It cannot lose its store.".into()),
            (_, 0) => Some("It cannot lose its largest store.".into()),
            (1, _) => Some("Its store counts for all its members, and may be lost instead.".into()),
            (all, some) => Some(format!("Or it can lose any {some} of its {all} stores.")),
        }
    }

    pub fn problems(&self, serving: bool) -> Vec<Problem> {
        let cure = |how: &str| match serving {
            true => "They catch up by themselves. Until then each counts as a lost disk.".to_owned(),
            false => format!(
                "If the cluster refuses to serve, stop those nodes, {how}, and start them. {SALVAGE}."
            ),
        };
        let lost = self.all.iter().filter(|store| !store.lacking.is_empty()).take(MOST_NAMED);
        let mut problems = Vec::from_iter(lost.map(|store| Problem {
            what: format!(
                "The store {} lacks the log of {}: it was lost, emptied or put back.",
                store.path.display(),
                words::nodes(store.lacking.clone())
            ),
            advice: Some(cure("put the store that they last ran with in that place")),
        }));
        problems.extend((!self.unnamed.is_empty()).then(|| Problem {
            what: format!(
                "Started without the store that holds their log: {}.",
                words::nodes(self.unnamed.clone())
            ),
            advice: Some(cure("name their `store` in the cluster file again")),
        }));
        problems.extend(self.too_large());
        problems
    }

    /// One or two nodes can spare no disk anyway, and write to no store.
    fn too_large(&self) -> Option<Problem> {
        let is_too_large = |store: &&StoreStatus| store.members.len() > largest_minority(self.members);
        let store = self.all.iter().filter(|_| self.members > 2).find(is_too_large)?;
        Some(Problem {
            what: format!(
                "The store {} has {} of the {}, so losing it would lose acknowledged writes.",
                store.path.display(),
                store.members.len(),
                count(self.members, "member")
            ),
            advice: Some(
                "So would losing the disk that they share. Spread the nodes over three disks or more, each with a \
                 store of its own."
                    .into(),
            ),
        })
    }
}
