//! The list of bugs, the known issues and the README agree with the bugs' own files.

use std::fs;
use std::path::{Path, PathBuf};

const KNOWN_ISSUES: &str = "docs/known-issues.md";

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap().join(name)
}

fn read(name: &str) -> String {
    fs::read_to_string(path(name)).unwrap()
}

/// Each bug's file name, with its status.
fn bugs() -> Vec<(String, String)> {
    let files = fs::read_dir(path("journal/bugs")).unwrap();
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    let with_status = |name: String| {
        let text = read(&format!("journal/bugs/{name}"));
        let status = text.lines().find_map(|line| line.strip_prefix("**Status:** ")).unwrap_or_default();
        assert!(["open", "fixed", "limit"].contains(&status), "{name} must be open, fixed or a limit");
        (name, status.to_owned())
    };
    names.filter(|name| name != "README.md").map(with_status).collect()
}

#[test]
fn every_bug_is_listed_with_its_status() {
    let list = read("journal/bugs/README.md");
    for (name, status) in bugs() {
        let row = list.lines().find(|row| row.contains(&format!("({name})")));
        assert!(
            row.is_some_and(|row| row.ends_with(&format!("| {status} |"))),
            "the list must call {name} {status}"
        );
    }
}

fn links_to(text: &str, bug: &str) -> bool {
    text.contains(&format!("/{bug})"))
}

#[test]
fn the_known_issues_are_exactly_the_bugs_that_are_not_fixed() {
    let page = read(KNOWN_ISSUES);
    let (open, limits) = page.split_once("\n## What no design can mend\n").unwrap();
    for (name, status) in bugs() {
        let is_among = [open, limits].map(|lines| links_to(lines, &name));
        assert_eq!(is_among, [status == "open", status == "limit"], "{name} is {status}: see {KNOWN_ISSUES}");
    }
}

#[test]
fn the_readme_ends_with_exactly_the_grave_issues_and_counts_the_rest() {
    let (readme, page) = (read("README.md"), read(KNOWN_ISSUES));
    let (_, named) = readme.split_once("\n## Known issues\n").unwrap();
    assert!(!named.contains("\n## "), "the known issues come last");
    let grave: String = page.split("\n### ").filter(|part| part.starts_with("Wrong answers")).collect();
    assert!(!grave.is_empty(), "no heading of {KNOWN_ISSUES} begins with `Wrong answers`");
    let mut rest = 0;
    for (name, status) in bugs() {
        let is_grave = links_to(&grave, &name);
        assert_eq!(links_to(named, &name), is_grave, "README.md names {name} if and only if it is grave");
        rest += usize::from(status != "fixed" && !is_grave);
    }
    let count = format!("({KNOWN_ISSUES}) has {rest} more");
    assert!(named.contains(&count), "README.md must say `{count}`");
}

/// The check of links shows that the heading exists.
#[test]
fn a_limit_points_to_where_the_manual_states_it() {
    for (name, _) in bugs().iter().filter(|(_, status)| status == "limit") {
        let text = read(&format!("journal/bugs/{name}"));
        assert!(text.contains("(../../docs/limits.md#"), "{name} must link to its part of docs/limits.md");
    }
}
