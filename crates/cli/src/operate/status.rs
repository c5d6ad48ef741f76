//! `harbor status`

use super::{Dir, show, show_json, table};
use anyhow::Result;
use harbor::NodeId;
use harbor_admin::monitor::{ClusterStatus, FeedSummary, Health, NodeRole, NodeStatus, StoreStatus};
use harbor_admin::words::{self, count, thousands};
use indicatif::{HumanBytes, HumanDuration};
use std::collections::BTreeMap;
use std::time::Duration;

/// In a cluster larger than this, nodes with no role are listed only on request.
const FITS_A_SCREEN: usize = 30;

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    dir: Dir,
    #[arg(long)]
    json: bool,
    /// List every node, however many
    #[arg(long, conflicts_with = "json")]
    nodes: bool,
}

/// Succeeds whenever it can say how the cluster is, even if that is badly.
pub fn run(args: StatusArgs) -> Result<()> {
    let status = super::open(&args.dir)?.status();
    if args.json {
        return show_json(&status);
    }
    show(&status.diagnosis)?;
    if status.diagnosis.health != Health::Unavailable {
        let ClusterStatus { view, objects, object_bytes, .. } = status;
        show(format_args!("\nView {view}: {} in {}.", count(objects, "object"), HumanBytes(object_bytes)))?;
    }
    if status.guests > 0 {
        show(format_args!("Connected: {}. `harbor guests` lists them.", count(status.guests, "guest")))?;
    }
    if let Some(FeedSummary { kept_bytes, kept_ms, waiting_readers, lag_ms }) = status.feed {
        let (bytes, age) = (HumanBytes(kept_bytes), HumanDuration(Duration::from_millis(kept_ms)));
        let (readers, lag) = (count(waiting_readers, "reader"), words::milliseconds(lag_ms as f64));
        show(format_args!(
            "The feed keeps {bytes}, over {age}. Waiting for changes: {readers}. Furthest behind: {lag}."
        ))?;
    }
    show_builds(&status)?;
    show_preference(&status.nodes)?;
    let everyone = args.nodes || status.nodes.len() <= FITS_A_SCREEN;
    let listed = Vec::from_iter(
        status.nodes.iter().filter(|node| everyone || node.prefer_roles || !node.roles.is_empty()),
    );
    let headings =
        [">NODE", "STATE", ">SITE", ">RACK", "ROLES", ">HOLDS", ">PID", "REDIS", "HTTP", "GUESTS AT"];
    show(format_args!("\n{}", table(headings, listed.iter().map(|node| row(node)))))?;
    if !everyone {
        show(format_args!(" and {} with no role (--nodes lists them)", status.nodes.len() - listed.len()))?;
    }
    show_stores(&status.diagnosis.stores)
}

fn show_stores(stores: &[StoreStatus]) -> Result<()> {
    let row = |store: &StoreStatus| {
        [store.path.display().to_string(), store.up.to_string(), words::nodes(store.members.clone())]
    };
    if stores.is_empty() {
        return Ok(());
    }
    show(format_args!("\n{}", table(["STORE", ">UP", "MEMBERS"], stores.iter().map(row))))
}

fn show_builds(status: &ClusterStatus) -> Result<()> {
    let mut builds = BTreeMap::<&str, Vec<NodeId>>::new();
    for (build, id) in status.nodes.iter().filter_map(|node| Some((node.build.as_ref()?, node.id))) {
        builds.entry(build).or_default().push(id);
    }
    let builds = builds.into_iter().map(|(build, ids)| format!("Harbor {build} on {}.", words::nodes(ids)));
    let sentences = Vec::from_iter(builds.chain(status.format.map(|format| format!("Format {format}."))));
    if sentences.is_empty() { Ok(()) } else { show(sentences.join(" ")) }
}

fn show_preference(nodes: &[NodeStatus]) -> Result<()> {
    let preferred = nodes.iter().filter(|node| node.prefer_roles).count();
    let stands_in =
        |node: &&NodeStatus| !node.prefer_roles && node.roles.iter().any(|&role| role != NodeRole::Leader);
    match (preferred, nodes.iter().filter(stands_in).count()) {
        (0, _) => Ok(()),
        (_, 0) => {
            show(format_args!("Preferred for roles (*): {}. No other holds any.", count(preferred, "node")))
        }
        (_, others) => show(format_args!(
            "Preferred for roles (*): {}. Roles are also on {}.",
            count(preferred, "node"),
            count(others, "other")
        )),
    }
}

fn row(node: &NodeStatus) -> [String; 10] {
    let or_dash = |text: Option<String>| text.unwrap_or_else(|| "-".to_owned());
    [
        format!("{}{}", if node.prefer_roles { "*" } else { "" }, node.id),
        node.state.name().to_owned(),
        node.site.to_string(),
        node.rack.to_string(),
        Vec::from_iter(node.roles.iter().map(|role| role.name())).join(" "),
        thousands(node.objects_held as u64),
        or_dash(node.pid.map(|pid| pid.to_string())),
        or_dash(node.resp.clone()),
        or_dash(node.metrics.clone()),
        or_dash(node.guest.clone()),
    ]
}
