//! What one command leaves for the next.

use super::attempt;
use crate::support::Cluster;
use harbor_known_bugs::expect_failure;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

#[test]
fn bug_1946_a_change_of_members_keeps_the_files_link_owner_and_group() {
    let cluster = Cluster::up("--nodes 3");
    let (link, file) = (cluster.dir().join("cluster.toml"), cluster.dir().join("real.toml"));
    fs::rename(&link, &file).unwrap();
    symlink("real.toml", &link).unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    // Only root may.
    _ = chown(&file, Some(65534), Some(65534));
    let rights = || fs::metadata(&link).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = rights();
    cluster.run("cluster remove --node 2");
    assert!(link.is_symlink());
    assert_eq!((cluster.config().nodes.len(), rights()), (2, before));
}

#[test]
fn a_local_replace_that_is_repeated_adds_one_node() {
    let cluster = Cluster::up("--nodes 3");
    // It ends as it tries to say "Added".
    let full = File::options().write(true).open("/dev/full").unwrap();
    let first = cluster.command("cluster replace --node 0").stdout(full).output().unwrap();
    assert!(!first.status.success());
    assert_eq!(cluster.config().nodes.len(), 4);
    attempt(&cluster, "cluster replace --node 0");
    let added = cluster.config().nodes.iter().filter(|node| node.id.0 > 2).count();
    expect_failure(1945, "were added", || assert!(added == 1, "{added} nodes were added"));
}

#[test]
fn bug_1944_a_flushed_cluster_that_has_had_no_token_takes_another_backup() {
    let cluster = Cluster::up("--nodes 1");
    let [first, second] = ["Aurora", "Borealis"].map(|ship| {
        cluster.redis::<()>(0, &format!("SET berth:1 {ship}")).unwrap();
        cluster.run(&format!("backup {}", cluster.scratch(ship)));
        cluster.scratch(ship)
    });
    cluster.redis::<()>(0, "FLUSHALL").unwrap();
    cluster.run(&format!("restore {first}"));
    cluster.wait_until_healthy();
    cluster.redis::<()>(0, "FLUSHALL").unwrap();
    let (is_done, said) = attempt(&cluster, &format!("restore {second}"));
    assert!(is_done, "{said}");
}
