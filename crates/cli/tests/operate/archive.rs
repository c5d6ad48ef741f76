//! `harbor backup --follow`, and `harbor restore` to a moment.

use crate::support::{Cluster, Samples, connect, eventually, expect};
use std::fs;
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

pub struct Follower(Child);

impl Follower {
    pub fn start(cluster: &Cluster, archive: &str) -> Follower {
        Follower(
            cluster.command(&format!("backup {archive} --follow")).stdout(Stdio::null()).spawn().unwrap(),
        )
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// No commit has this millisecond.
pub fn now() -> u128 {
    std::thread::sleep(Duration::from_millis(2));
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis();
    std::thread::sleep(Duration::from_millis(2));
    now
}

pub fn await_state(cluster: &Cluster, archive: &str, to: &str) {
    eventually(|| {
        let output = cluster.command(&format!("restore {archive} --check --to {to}")).output().unwrap();
        expect(output.status.success(), || String::from_utf8_lossy(&output.stderr).into())
    })
}

#[test]
fn a_follower_outlasts_kills_and_a_bad_job_is_undone_for_one_prefix_or_for_all() {
    let cluster = Cluster::up("--nodes 3");
    let (archive, address) = (cluster.scratch("archive"), cluster.resp_address(0));
    let redis = |line: &str| eventually(|| cluster.redis::<redis::Value>(0, line));
    let get = |key: &str| eventually(|| cluster.redis::<Option<String>>(0, &format!("GET {key}")));
    let old = Samples::write(&address, "old");
    let follower = Follower::start(&cluster, &archive);
    await_state(&cluster, &archive, "latest");
    cluster.refuses(&format!("backup {archive} --follow"), "another backup is writing it");
    drop(follower);
    let yard = Samples::write(&address, "yard");
    yard.write_in_databases(&address);
    // The feed's readers are told only to read again after this, and the range's names stay behind.
    redis(&format!("ZADD moved {}", Vec::from_iter((0..3000).map(|n| format!("{n} ship{n}"))).join(" ")));
    redis("RENAME moved yard:ranks");
    redis("ZREMRANGEBYRANK yard:ranks 10 2900");
    let good = now();
    let follower = Follower::start(&cluster, &archive);
    cluster.run("cluster fault kill 2");
    for key in eventually(|| cluster.redis::<Vec<String>>(0, "KEYS yard:*")) {
        eventually(|| redis::cmd("SET").arg(&key).arg("spoilt").exec(&mut connect(&address)?));
    }
    redis("MSET yard:litter 1 gate later");
    await_state(&cluster, &archive, &good.to_string());

    let restore = format!("restore {archive} --to {good}");
    cluster.refuses(&format!("{restore} --prefix yard:"), "Add --exact to replace all keys with this prefix");
    cluster
        .refuses(&format!("restore {archive} --exact --to 2999-01-01T00:00:00Z"), "it has the states up to");
    cluster.refuses(&format!("restore {archive} --exact --to 2020-01-01T00:00:00"), "has no time zone");
    cluster.run(&format!("{restore} --prefix yard: --exact"));
    yard.check(&address);
    assert_eq!((get("yard:litter"), get("gate")), (None, Some("later".into())));
    assert_eq!(cluster.redis(0, "ZCARD yard:ranks"), Ok(109));

    let before_flush = now();
    redis("FLUSHALL");
    await_state(&cluster, &archive, &before_flush.to_string());
    let other = Cluster::up("--nodes 1");
    other.run(&format!("restore {archive} --to {before_flush}"));
    [&old, &yard].iter().for_each(|samples| samples.check(&other.resp_address(0)));
    yard.check_in_databases(&other.resp_address(0));
    assert_eq!(cluster.run(&format!("restore {archive} --check")).matches("  from ").count(), 1);

    assert!(cluster.run("feed").contains("all writes for a backup"));
    cluster.run("backup --stop-following");
    assert!(cluster.run("feed").contains("watches nothing"));
    drop(follower);
    let mut files = fs::read_dir(&archive).unwrap().map(|entry| entry.unwrap().path());
    let changes = files.find(|path| path.extension().unwrap() == "changes").unwrap();
    let whole = fs::read(&changes).unwrap();
    let damaged =
        [&whole[..whole.len() / 2], &[!whole[whole.len() / 2]], &whole[whole.len() / 2 + 1..]].concat();
    for (bytes, words) in [(&whole[..whole.len() / 2], "is cut short"), (&damaged, "is damaged")] {
        fs::write(&changes, bytes).unwrap();
        for line in ["restore {} --check", "restore {} --exact", "backup {} --follow"] {
            cluster.refuses(&line.replace("{}", &archive), words);
        }
    }
    assert!(cluster.run("feed").contains("watches nothing"));
}
