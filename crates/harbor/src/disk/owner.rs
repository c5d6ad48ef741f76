//! The files that say whose a data directory or a store is, and in which format.

use crate::config::{ClusterId, Config, NodeConfig};
use crate::troubles::KEEP_THE_DISK;
use harbor_core::{Format, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(super) const IDENTITY: &str = "identity.toml";
const OTHER_SECRET: &str =
    "it was written under another `secret`, without which no key can be found; put that back";

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct DirectoryOwner {
    cluster: ClusterId,
    pub node: NodeId,
    #[serde(with = "hex")]
    secret_fingerprint: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct StoreOwner {
    cluster: ClusterId,
    site: u16,
    rack: u16,
    #[serde(with = "hex")]
    secret_fingerprint: [u8; 8],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Version {
    /// No file in the directory has a newer one.
    disk_version: Format,
}

impl DirectoryOwner {
    fn new(config: &Config, node: NodeId) -> DirectoryOwner {
        DirectoryOwner { cluster: config.cluster, node, secret_fingerprint: config.secret.fingerprint() }
    }
}

pub(super) fn of_directory(config: &Config, node: NodeId) -> String {
    in_this_format(&DirectoryOwner::new(config, node))
}

pub(super) fn of_store(config: &Config, &NodeConfig { site, rack, .. }: &NodeConfig) -> String {
    in_this_format(&StoreOwner {
        cluster: config.cluster,
        site,
        rack,
        secret_fingerprint: config.secret.fingerprint(),
    })
}

pub(super) fn check_directory(bytes: &[u8], config: &Config, node: NodeId) -> Result<Format, String> {
    let mine = DirectoryOwner::new(config, node);
    let damaged = format!("its {IDENTITY} is damaged; restore it if you can. {KEEP_THE_DISK}");
    let (format, found) = read::<DirectoryOwner>(bytes, &damaged)?;
    if (found.cluster, found.node) != (mine.cluster, mine.node) {
        return Err(format!(
            "it belongs to node {} of cluster {}, not to node {} of cluster {}; check `data_dir`",
            found.node, found.cluster, mine.node, mine.cluster
        ));
    }
    if found == mine { Ok(format) } else { Err(OTHER_SECRET.into()) }
}

pub(super) fn check_store(bytes: &[u8], config: &Config, node: Option<&NodeConfig>) -> Result<(), String> {
    let (_, found) =
        read::<StoreOwner>(bytes, "its store.toml is damaged; delete that file, and it is written afresh")?;
    if found.cluster != config.cluster {
        return Err(format!(
            "it belongs to cluster {}, not to {}; check `store`",
            found.cluster, config.cluster
        ));
    }
    if let Some(node) = node.filter(|node| (node.site, node.rack) != (found.site, found.rack)) {
        return Err(format!(
            "it is for rack {} of site {}, and node {} is in rack {} of site {}; give each rack a store of its own",
            found.rack, found.site, node.id, node.rack, node.site
        ));
    }
    if found.secret_fingerprint == config.secret.fingerprint() { Ok(()) } else { Err(OTHER_SECRET.into()) }
}

fn in_this_format(owner: &impl Serialize) -> String {
    let parts = [toml::to_string(&Version { disk_version: Format::NEWEST }), toml::to_string(owner)];
    parts.map(|part| part.expect("both are tables")).concat()
}

fn read<T: DeserializeOwned>(bytes: &[u8], damaged: &str) -> Result<(Format, T), String> {
    let Version { disk_version } = toml::from_slice(bytes).map_err(|_| damaged)?;
    disk_version.check_readable()?;
    Ok((disk_version, toml::from_slice(bytes).map_err(|_| damaged)?))
}
