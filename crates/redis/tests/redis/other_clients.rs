//! Clients that know nothing of Harbor, and the examples written for them.

use crate::cluster::Cluster;
use crate::tools::{java_with_jedis, output, program, python_with, python_with_redis, repository};
use crate::{security, watch};

fn port(cluster: &Cluster, node: usize) -> String {
    cluster.address(node).port().to_string()
}

#[test]
fn redis_cli_with_tls_and_a_password() {
    let cluster = Cluster::start_with(3, |config, dir| {
        config.users = security::users();
        config.tls = Some(harbor::tls::generate(config, dir).unwrap());
    });
    let cli = |node, line: &str| {
        let mut cli = program("redis-cli")?;
        cli.args(["--tls", "--cacert"]).arg(&cluster.nodes[0].config().tls.as_ref().unwrap().ca);
        cli.env("REDISCLI_AUTH", "default-secret").args(["-p", &port(&cluster, node)]);
        Some(output(cli.args(line.split(' '))))
    };
    let Some(first) = cli(0, "HSET berth:7 ship Aurora") else { return };
    assert_eq!(first, "1\n");
    assert_eq!(cli(1, "-3 --no-raw HGETALL berth:7").unwrap(), "1# \"ship\" => \"Aurora\"\n");
    assert_eq!(cli(2, "--scan").unwrap(), "berth:7\n");
}

#[test]
fn redis_benchmark() {
    let Some(mut benchmark) = program("redis-benchmark") else { return };
    let cluster = Cluster::start(3);
    benchmark.args(["-p", &port(&cluster, 0), "-n", "2000", "-c", "20", "-P", "10", "--csv"]);
    let report =
        output(benchmark.args([
            "-t",
            "ping,set,get,incr,lpush,rpush,lpop,rpop,sadd,spop,zadd,zpopmin,hset,lrange_100,mset",
        ]));
    assert!(report.contains("MSET") && !report.contains("WARNING") && !report.contains("ERR"), "{report}");
    assert!(crate::client::number(&cluster.client(1).ask("GET counter:__rand_int__")) >= 2000);
}

#[test]
fn the_redis_py_example() {
    let Some(mut python) = python_with_redis() else { return };
    let cluster = Cluster::start(3);
    let printed = output(python.arg(repository("examples/python/plan_berths.py")).arg(port(&cluster, 0)));
    assert!(printed.contains("3 of 8 ships got a berth"), "{printed}");
    assert_eq!(cluster.client(1).ask("LLEN crane:1:queue"), ":2");
}

#[test]
fn the_example_of_the_guide() {
    let Some(mut python) = python_with_redis() else { return };
    let cluster = Cluster::start(1);
    let guide = std::fs::read_to_string(repository("docs/redis.md")).unwrap();
    let example = guide.split_once("```python\n").unwrap().1.split_once("```").unwrap().0;
    output(python.arg("-c").arg(example.replace("6379", &port(&cluster, 0))));
    assert_eq!(cluster.client(0).ask("HLEN berth:7"), ":1");
}

#[test]
fn the_jedis_example() {
    let Some(mut java) = java_with_jedis() else { return };
    let cluster = Cluster::start(3);
    let printed = output(java.arg(repository("examples/java/MoveContainers.java")).arg(port(&cluster, 0)));
    assert!(printed.contains("stack A holds 0, stack B holds 40, in 40 moves"), "{printed}");
    assert_eq!(cluster.client(1).ask("LLEN stack:B"), ":40");
}

/// A job queue whose producer and workers use different nodes. Its script checks every result.
fn run_application(folder: &str, package: &str, success: &str) {
    let Some(mut python) = python_with(folder, package) else { return };
    let cluster = Cluster::start(3);
    python.arg(repository(&format!("crates/redis/tests/redis/applications/{package}_port.py")));
    let printed = output(python.args([port(&cluster, 0), port(&cluster, 1)]));
    assert!(printed.contains(success) && !printed.contains("ResponseError"), "{printed}");
}

#[test]
fn huey() {
    run_application("applications", "huey", "huey ran 55 tasks");
}

#[test]
fn celery() {
    run_application("applications", "celery", "Celery ran 55 tasks");
}

#[test]
fn rq() {
    run_application("queues", "rq", "RQ ran 10 jobs");
}

#[test]
fn dramatiq() {
    run_application("queues", "dramatiq", "Dramatiq ran 5 tasks");
}

#[test]
fn taskiq() {
    run_application("queues", "taskiq", "Taskiq ran 20 tasks");
}

#[test]
fn arq() {
    run_application("arq", "arq", "arq ran 52 tasks");
}

#[test]
fn three_hundred_watch_loops_on_one_key_stay_within_the_bound() {
    let Some(mut python) = python_with_redis() else { return };
    let cluster = Cluster::start(9);
    let addresses = (0..9).map(|node| cluster.address(node).to_string());
    let line = output(python.arg(repository("examples/python/watch_storm.py")).args(addresses));
    let figures: serde_json::Value = serde_json::from_str(&line).unwrap();
    assert_eq!(figures["total"], 3000);
    assert!(figures["most_retries"].as_u64().unwrap() as usize <= watch::BOUND, "{line}");
}
