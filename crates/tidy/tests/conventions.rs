//! The conventions, applied to the project and to files that break them.

use harbor_tidy::conventions::{MOST_LINES, bug_numbers, dependent_test_names, long_files};
use std::fs;
use std::path::Path;
use tempfile::TempDir;

const MOST_README_WORDS: usize = 1000;

/// These wait to be split. Take one off when it is, and never add one.
const LONG_FILES: &[&str] = &["harbor/src/body/tx.rs"];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

#[test]
fn every_test_has_a_name_that_stands_alone() {
    let breaches = dependent_test_names(root()).unwrap();
    assert!(breaches.is_empty(), "name the rule that each checks:\n{}\n", breaches.join("\n"));
}

#[test]
fn only_the_journal_and_the_known_issues_cite_bugs() {
    let breaches = bug_numbers(root()).unwrap();
    assert!(breaches.is_empty(), "give the fact in place of the bug's number:\n{}\n", breaches.join("\n"));
}

#[test]
fn the_readme_is_short_but_for_its_known_issues() {
    let readme = fs::read_to_string(root().join("README.md")).unwrap();
    let words = readme.split_once("\n## Known issues\n").unwrap().0.split_whitespace().count();
    assert!(words <= MOST_README_WORDS, "it has {words} words: move some to a page in docs/");
}

#[test]
fn the_main_crates_have_no_long_file_but_those_that_wait_to_be_split() {
    let mut long = long_files(&root().join("crates")).unwrap();
    long.retain(|file| ["core/src/", "harbor/src/", "redis/src/"].iter().any(|main| file.starts_with(main)));
    for file in &long {
        assert!(LONG_FILES.contains(&&**file), "{file} has over {MOST_LINES} lines: give it one job");
    }
    for file in LONG_FILES {
        assert!(long.iter().any(|long| long == file), "{file} is short or gone: take it off LONG_FILES");
    }
}

fn folder_with(files: &[(&str, &str)]) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for (name, text) in files {
        fs::create_dir_all(dir.path().join(name).parent().unwrap()).unwrap();
        fs::write(dir.path().join(name), text).unwrap();
    }
    dir
}

#[test]
fn a_name_that_goes_on_from_another_is_found() {
    let rust = "fn and_then() {} #[test] fn orders_hold() {} #[test] fn or_else_waits() {}
        mod tests { #[test] #[should_panic] fn nor_does_it() {} #[tokio::test] async fn so_is_this() {} }";
    let python = "def and_then(): ...\ndef test_android(): ...\nasync def test_but_not_here(node): ...";
    let dir = folder_with(&[("a.rs", rust), ("b.py", python)]);
    let expected = ["a.rs: nor_does_it", "a.rs: so_is_this", "b.py: but_not_here"];
    assert_eq!(dependent_test_names(dir.path()).unwrap(), expected);
}

#[test]
fn a_bug_that_is_cited_outside_the_journal_and_the_known_issues_is_found() {
    let number = 7;
    let link = format!("[it](journal/bugs/{number}-slow.md)");
    let code =
        format!("// Bug {number}.\n// {link} debug 2\nexpect_failure({number}); // bugs {number} and 8");
    let files = [("README.md", &link), ("a.rs", &code), ("docs/a.md", &link), ("journal/a.md", &code)];
    let dir = folder_with(&files.map(|(name, text)| (name, text.as_str())));
    assert_eq!(bug_numbers(dir.path()).unwrap(), ["a.rs:1", "a.rs:3", "docs/a.md:1"]);
}

#[test]
fn a_file_that_is_one_line_too_long_is_found_unless_it_holds_only_tests() {
    let (full, over) = ("\n".repeat(MOST_LINES), "\n".repeat(MOST_LINES + 1));
    let dir = folder_with(&[("a.rs", &full), ("b.rs", &over), ("c/tests.rs", &over), ("tests/d.rs", &over)]);
    assert_eq!(long_files(dir.path()).unwrap(), ["b.rs"]);
}
