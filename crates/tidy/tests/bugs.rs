//! The list of bugs, the known issues and the README agree with the bugs' own files.

use std::fs;
use std::path::{Path, PathBuf};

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
fn exactly_the_open_bugs_are_known_issues() {
    let known_issues = read("docs/known-issues.md");
    for (name, status) in bugs() {
        let is_known = known_issues.contains(&format!("/{name}"));
        assert_eq!(is_known, status == "open", "{name} is {status}: see docs/known-issues.md");
    }
}

#[test]
fn the_readme_names_exactly_the_known_issues_that_lose_data_or_answer_wrongly() {
    let (readme, known_issues) = (read("README.md"), read("docs/known-issues.md"));
    let worst = known_issues.split("\n## ").find(|section| section.starts_with("Lost data")).unwrap_or("");
    for (name, _) in bugs() {
        let link = format!("/{name}");
        assert_eq!(readme.contains(&link), worst.contains(&link), "{name} must be in both or in neither");
    }
}

/// The check of links shows that the heading exists.
#[test]
fn a_limit_points_to_where_the_manual_states_it() {
    for (name, _) in bugs().iter().filter(|(_, status)| status == "limit") {
        let text = read(&format!("journal/bugs/{name}"));
        assert!(text.contains("(../../docs/limits.md#"), "{name} must link to its part of docs/limits.md");
    }
}
