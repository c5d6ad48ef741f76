//! The list of bugs and the README's known issues agree with the bugs' own files.

use std::fs;
use std::path::{Path, PathBuf};

/// What ends the line of a bug whose file proves that.
const BEYOND_MENDING: &str = "*No design can mend this.*";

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

#[test]
fn the_readme_ends_with_one_line_for_each_bug_that_is_not_fixed() {
    let readme = read("README.md");
    let (_, issues) = readme.split_once("\n## Known issues\n").unwrap();
    assert!(!issues.contains("\n## "), "the known issues come last");
    for (name, status) in bugs() {
        let lines = issues.lines().filter(|line| line.contains(&format!("](journal/bugs/{name})")));
        let said =
            Vec::from_iter(lines.map(|line| if line.ends_with(BEYOND_MENDING) { "limit" } else { "open" }));
        assert_eq!(said, Vec::from_iter((status != "fixed").then_some(&status)), "see README.md for {name}");
    }
    let (_, folded) = issues.split_once("<details>").unwrap();
    let count = format!("<summary>{} more", folded.lines().filter(|line| line.starts_with("- [")).count());
    assert!(folded.contains(&count), "README.md must say `{count}`");
}

/// The check of links shows that the heading exists.
#[test]
fn a_limit_points_to_where_the_manual_states_it() {
    for (name, _) in bugs().iter().filter(|(_, status)| status == "limit") {
        let text = read(&format!("journal/bugs/{name}"));
        assert!(text.contains("(../../docs/limits.md#"), "{name} must link to its part of docs/limits.md");
    }
}
