//! The HTML report, from a simulated run to what a real browser shows.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output};

/// The stream's name would end the page's data early, and run, if it were not escaped.
const WORKLOAD: &str = r#"
    name = "drawn"
    nodes = 5
    objects = 1000
    value_bytes = [16, 32]
    duration_s = 3
    stream = [
        { name = "</script><b>plan", rate = 200, writes = [1, 3], pick = [{ share = 1, range = [0, 1000] }] },
        { name = "storm", burst = 20, start_s = 1, writes = [1, 1], always = [0], pick = [{ share = 1, range = [0, 1000] }] },
    ]
    fault = [{ at_s = 2, do = "pause", target = "nodes:4-5", for_s = 0.1 }]"#;

fn harbor(dir: &Path, args: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_harbor")).current_dir(dir).args(args.split(' ')).output().unwrap()
}

/// The page's `<main>` once its scripts have run, or `None` without a browser.
fn shown(dir: &Path, page: &str) -> Option<String> {
    let mut browser = Command::new("chromium");
    browser.args([
        "--headless",
        "--disable-gpu",
        "--disable-background-networking",
        "--disable-component-update",
    ]);
    browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(format!("--user-data-dir={}", dir.join("browser").display()));
    let Ok(output) = browser.args(["--enable-logging=stderr", "--dump-dom"]).arg(dir.join(page)).output()
    else {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "Chromium is not installed");
        // Past the test runner's capture, so that it shows though the test passes.
        let _ = writeln!(
            std::io::stderr(),
            "SKIPPED: Chromium is not installed; scripts/test-tools.sh installs it"
        );
        return None;
    };
    let (dom, log) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(!log.contains(":CONSOLE"), "the page threw an error, or reached for the network: {log}");
    Some(dom[dom.find("<main>").unwrap()..dom.find("</main>").unwrap()].to_owned())
}

#[test]
fn a_run_is_drawn_alone_and_beside_another() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    std::fs::write(dir.join("drawn.toml"), WORKLOAD).unwrap();
    for args in [
        "sim drawn.toml --json first.json --html alone.html",
        "sim drawn.toml --json second.json --scheduler fifo",
        "report first.json second.json --html both.html",
    ] {
        let output = harbor(dir, args);
        assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
    }
    for (page, own) in [("alone.html", "strictly serializable"), ("both.html", "scheduler fifo")] {
        let Some(shown) = shown(dir, page) else { return };
        for text in [own, "&lt;/script&gt;&lt;b&gt;plan", "Bursts", "log", "pause nodes:4-5", "view changes"]
        {
            assert!(shown.contains(text), "{page} lacks {text:?}: {shown}");
        }
        assert_eq!(shown.matches("<canvas").count(), 4, "three charts for the plan, and one for the storm");
        assert!(!shown.contains("NaN") && !shown.contains("undefined"), "{shown}");
    }
}

#[test]
fn failed_transactions_are_named_with_their_reason_and_a_healthy_run_has_no_warning() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    // A body of six seconds is over the time limit.
    let failing = WORKLOAD.replace("burst = 20,", "burst = 1, from_nodes = [0, 1], work_us = 6e6,");
    for (workload, is_failing) in [(WORKLOAD, false), (&failing, true)] {
        std::fs::write(dir.join("drawn.toml"), workload).unwrap();
        let output = harbor(dir, "sim drawn.toml --html page.html");
        assert!(output.status.success(), "no answer was wrong");
        let text = String::from_utf8_lossy(&output.stdout).into_owned();
        for said in [Some(text), shown(dir, "page.html")].into_iter().flatten() {
            assert_eq!(said.contains("PROBLEM") || said.contains('✗'), is_failing, "{said}");
            assert_eq!(
                said.contains("of `storm` failed: the transaction's body ran past"),
                is_failing,
                "{said}"
            );
        }
    }
}

#[test]
fn a_file_that_is_no_report_is_refused_by_name() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("status.json"), r#"{"view": 3}"#).unwrap();
    let output = harbor(folder.path(), "report status.json --html out.html");
    assert!(!output.status.success() && !folder.path().join("out.html").exists());
    assert!(String::from_utf8_lossy(&output.stderr).contains("status.json is not a report"));
}
