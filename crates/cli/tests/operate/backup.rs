//! Backups taken under load, and restored elsewhere.

use crate::support::{Bank, Cluster, connect};
use std::os::unix::fs::PermissionsExt;

/// Enough for a backup to take many pages, with transfers going on between them.
const CONTAINERS: usize = 30_000;

fn containers() -> Vec<(String, String)> {
    (0..CONTAINERS)
        .map(|number| (format!("container:{number}"), number.to_string().repeat(number % 40)))
        .collect()
}

#[test]
fn a_backup_under_load_is_one_consistent_state_and_fits_a_cluster_of_another_size() {
    let source = Cluster::up("--nodes 9");
    let mut connection = connect(&source.resp_address(0)).unwrap();
    for batch in containers().chunks(1000) {
        redis::cmd("MSET").arg(batch).exec(&mut connection).unwrap();
    }
    source.redis::<()>(1, "RPUSH crane:1 lift shift drop").unwrap();

    let (mut bank, file) = (Bank::open(&source, 0..9), source.scratch("backup"));
    let before = bank.acknowledged();
    source.run(&format!("backup {file}"));
    let after = bank.acknowledged();
    bank.close_and_audit(&source, 0);
    assert!(after.iter().sum::<i64>() > before.iter().sum(), "the load stood still");
    assert_eq!(std::fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);

    let target = Cluster::up("--nodes 2");
    target.run(&format!("restore {file}"));
    for (teller, saved) in bank.census(&target, 1).into_iter().enumerate() {
        // All that was acknowledged before it began; at most one more than was acknowledged when it ended.
        assert!((before[teller]..=after[teller] + 1).contains(&saved), "teller {teller}: {saved}");
    }
    let mut connection = connect(&target.resp_address(0)).unwrap();
    for batch in containers().chunks(1000) {
        let (keys, values): (Vec<String>, Vec<String>) = batch.iter().cloned().unzip();
        assert_eq!(redis::cmd("MGET").arg(keys).query::<Vec<String>>(&mut connection).unwrap(), values);
    }
    assert_eq!(target.redis::<Vec<String>>(0, "LRANGE crane:1 0 -1").unwrap(), ["lift", "shift", "drop"]);
    target.refuses(&format!("restore {file}"), "already holds keys");
}

#[test]
fn a_damaged_backup_is_refused_before_anything_is_written() {
    let (source, target) = (Cluster::up("--nodes 1"), Cluster::up("--nodes 1"));
    let file = source.scratch("backup");
    redis::cmd("MSET")
        .arg(&containers()[..5000])
        .exec(&mut connect(&source.resp_address(0)).unwrap())
        .unwrap();
    assert!(source.run(&format!("backup {file}")).starts_with("Saved 5,000 keys"));
    let intact = std::fs::read(&file).unwrap();

    source.run("cluster down");
    source.refuses(&format!("backup {file}"), "no backup was taken");
    assert!(source.run(&format!("restore {file} --check")).contains("is intact"));

    let mut flipped = intact.clone();
    flipped[intact.len() - 100] ^= 1;
    for (contents, complaint) in
        [(&flipped[..], "damaged"), (&intact[..intact.len() - 9], "cut short"), (b"hello", "not a backup")]
    {
        std::fs::write(&file, contents).unwrap();
        target.refuses(&format!("restore {file}"), complaint);
    }
    assert_eq!(target.redis::<u64>(0, "DBSIZE").unwrap(), 0);
}
