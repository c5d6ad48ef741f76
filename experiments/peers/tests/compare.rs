//! The whole comparison, in small, on real servers.

use std::io::Write;
use std::process::Command;

const WORKLOAD: &str = r#"
    name = "small"
    nodes = 3
    objects = 50_000
    value_bytes = [16, 32]
    duration_s = 1
    stream = [
        { name = "plan", rate = 1, writes = [2, 8], pick = [{ share = 1, range = [0, 50_000] }] },
        { name = "storm", burst = 50, writes = [2, 8], always = [0], pick = [{ share = 1, range = [0, 50_000] }] },
    ]"#;

fn compare(store: &str, program: Option<&str>, contenders: &[&str]) {
    if program.is_some_and(|program| Command::new(program).arg("--version").output().is_err()) {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{store} is not installed");
        // Past the test runner's capture, so that it shows though the test passes.
        return drop(writeln!(std::io::stderr(), "SKIPPED: {store} is not installed"));
    }
    let workload = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&workload, WORKLOAD).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbor-peers"));
    let output =
        command.args([store, "--seconds", "0.2", "--workload"]).arg(workload.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows = String::from_utf8(output.stdout).unwrap();
    for contender in contenders {
        assert!(
            rows.contains(&format!("{contender},mix,")) && rows.contains(&format!("{contender},storm,")),
            "{rows}"
        );
    }
}

#[test]
fn harbor_runs_and_verifies() {
    compare("harbor", None, &["Harbor library", "Harbor Lua", "Harbor WATCH"]);
}

#[test]
fn postgres_runs_and_verifies() {
    compare("postgres", Some("pg_lsclusters"), &["PostgreSQL FOR UPDATE", "PostgreSQL one statement"]);
}

#[test]
fn redis_runs_and_verifies() {
    compare("redis", Some("redis-server"), &["Redis WATCH", "Redis Lua"]);
}
