//! Backup files, saved and restored by a program that embeds Harbor.

use crate::{Cluster, add, one_node, read};
use harbor::Error;
use harbor::backup::{Draft, verify};

#[test]
fn a_backup_of_three_nodes_is_restored_into_one_only_if_that_is_empty_or_may_be_overwritten() {
    let (old, new) = (Cluster::start(3, |_, _| {}), one_node());
    let (file, node) = (old.dir.path().join("backup"), &new.nodes[0]);
    // More than one frame holds.
    for part in 0..3 {
        let fill = move |tx: &mut harbor::Tx| {
            (0..500).try_for_each(|n| add(tx, &format!("{part}/{n}"), n).map(drop))
        };
        old.nodes[0].transaction().writes((0..500).map(|n| format!("{part}/{n}"))).run(fill).unwrap();
    }
    let saved = old.nodes[1].admin().save_backup(&file).unwrap();
    assert_eq!((saved.keys, verify(&file).unwrap()), (1500, saved));

    node.atomically(|tx| add(tx, "crane", 7)).unwrap();
    let refusal = node.admin().restore_backup(&file, false).unwrap_err();
    assert!(refusal.to_string().contains("already holds keys"), "{refusal}");
    assert_eq!(read(node, "2/499"), None);

    assert_eq!(node.admin().restore_backup(&file, true).unwrap(), saved);
    assert_eq!(["0/1", "2/499", "crane"].map(|key| read(node, key)), [Some(1), Some(499), Some(7)]);

    let refusal = old.nodes[0].admin().restore_backup(&file, true).unwrap_err();
    assert!(refusal.to_string().contains("other nodes"), "{refusal}");
}

#[test]
fn a_backup_that_fails_leaves_the_last_one_and_nothing_else() {
    let (cluster, dir) = (one_node(), tempfile::tempdir().unwrap());
    let (file, node) = (dir.path().join("backup"), &cluster.nodes[0]);
    node.atomically(|tx| add(tx, "crane", 7)).unwrap();
    let saved = node.admin().save_backup(&file).unwrap();

    node.halt();
    assert!(node.admin().save_backup(&file).is_err());
    let mut draft = Draft::create(&file).unwrap();
    assert!(node.admin().write_backup(|bytes| draft.append(&bytes)).is_err());
    assert!(matches!(draft.commit(), Err(Error::BackupInterrupted(_))));

    assert_eq!(verify(&file).unwrap(), saved);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}
