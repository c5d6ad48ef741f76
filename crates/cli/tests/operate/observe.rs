//! Metrics, logs, `why`, `top` and the slow log.

use crate::support::{Cluster, Storm, connect, eventually, expect, in_repository, is_installed};
use serde_json::Value;
use std::process::Command;

#[track_caller]
fn promtool(arguments: &str, configure: impl FnOnce(&mut Command) -> &mut Command) {
    let output = configure(Command::new("promtool").args(arguments.split(' '))).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

#[test]
fn metrics_count_what_happened_and_logs_are_json() {
    let cluster = Cluster::up("--nodes 3");
    let series = ["harbor_commits_total", "harbor_commit_duration_seconds_bucket{le=\"+Inf\"}"];
    // Each write follows an empty transaction of the node's own. The collector's looks are snapshots.
    let writes = || {
        series.map(|series| cluster.metric(0, series) - cluster.metric(0, "harbor_snapshot_commits_total"))
    };
    let before = writes();
    (0..25).for_each(|_| cluster.redis::<()>(0, "INCR moves").unwrap());
    assert_eq!(writes(), before.map(|count| count + 2.0 * 25.0));
    assert_eq!(cluster.metric(0, "harbor_members"), 3.0);

    let lines =
        Vec::from_iter(cluster.log(0).lines().map(|line| serde_json::from_str::<Value>(line).expect(line)));
    assert!(lines.iter().any(|line| line["message"] == "started" && line["node"] == 0));
}

#[test]
fn promtool_accepts_the_metrics_and_the_alerts_that_use_them() {
    if !is_installed("promtool", "prometheus") {
        return;
    }
    let cluster = Cluster::up_with("--nodes 1", |settings| settings.memory_limit_mb = Some(100));
    let (page, file) = (cluster.http(0, "GET /metrics", None).1, cluster.scratch("metrics"));
    assert!(page.lines().all(|line| line.starts_with("# ") || line.starts_with("harbor_")));
    std::fs::write(&file, &page).unwrap();
    promtool("check metrics", |command| command.stdin(std::fs::File::open(file).unwrap()));
    promtool("test rules alerts.test.yml", |command| command.current_dir(in_repository("deploy")));

    let rules = std::fs::read_to_string(in_repository("deploy/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("harbor_")) {
        assert!(page.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "no node has {name}");
    }
}

#[test]
fn why_and_top_name_a_contended_key_and_who_waits_for_it() {
    let cluster = Cluster::up("--nodes 6");
    assert!(cluster.run("why berth:7").contains("Nobody waits for it."));

    let storm = Storm::on(&cluster, "berth:7");
    eventually(|| {
        let why = cluster.json("why berth:7");
        let waiting = why["waiting"].as_array().unwrap();
        let from_several_nodes = waiting.iter().any(|waiter| waiter["node"] != waiting[0]["node"]);
        expect(from_several_nodes && waiting.iter().any(|waiter| waiter["running"] == true), || {
            why.to_string()
        })
    });
    eventually(|| {
        let top = cluster.json("top");
        let is_busy = top["history"]
            .as_array()
            .unwrap()
            .iter()
            .any(|sample| sample["commits_per_s"].as_f64() > Some(0.0));
        expect(top["hot"][0]["key"] == "berth:7" && is_busy, || top.to_string())
    });
    drop(storm);

    cluster.redis::<()>(4, "INCR berth:7").unwrap();
    assert_eq!(cluster.json("why berth:7")["place"]["member"], 4);
}

#[test]
fn the_slow_log_says_where_the_time_went() {
    let cluster = Cluster::up("--nodes 1");
    let (mut connection, mut turns) = (connect(&cluster.resp_address(0)).unwrap(), 4_000_000u64);
    // However fast the machine, a loop that keeps doubling gets slow.
    let slow = eventually(|| {
        turns *= 2;
        let script = format!("for i = 1, {turns} do end return redis.call('INCR', KEYS[1])");
        redis::cmd("EVAL").arg(script).arg(1).arg("crane:2").exec(&mut connection).unwrap();
        let log = cluster.json("slow");
        let blames_the_body = |slow: &&Value| slow["body_ms"].as_f64() > Some(100.0);
        log.as_array().unwrap().iter().find(blames_the_body).cloned().ok_or(log)
    });
    assert_eq!(slow["keys"][0], "crane:2");
    let ms = |stage: &str| slow[format!("{stage}_ms")].as_f64().unwrap();
    let sum: f64 = ["directory", "queue", "travel", "body", "log"].map(ms).iter().sum();
    assert!((sum - ms("total")).abs() < 0.2 * ms("total"), "{slow}");
    assert!(cluster.run("slow").contains("crane:2"));
}
