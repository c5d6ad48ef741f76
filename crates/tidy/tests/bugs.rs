//! The list of bugs and the README's known issues agree with the bugs' own files.

use std::fs;
use std::path::Path;

#[test]
fn every_bug_is_listed_and_exactly_the_open_ones_are_known_issues() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let read = |path: &str| fs::read_to_string(root.join(path)).unwrap();
    let (readme, list) = (read("README.md"), read("journal/bugs/README.md"));
    let known_issues = readme.split("\n## ").find(|section| section.starts_with("Known issues")).unwrap();
    let files = fs::read_dir(root.join("journal/bugs")).unwrap();
    for name in
        files.map(|file| file.unwrap().file_name().into_string().unwrap()).filter(|name| name != "README.md")
    {
        let text = read(&format!("journal/bugs/{name}"));
        let status = text.lines().find_map(|line| line.strip_prefix("**Status:** ")).unwrap_or_default();
        assert!(["open", "fixed"].contains(&status), "{name} must be open or fixed");
        let row = list.lines().find(|row| row.contains(&format!("({name})")));
        assert!(
            row.is_some_and(|row| row.ends_with(&format!("| {status} |"))),
            "the list must call {name} {status}"
        );
        assert_eq!(
            known_issues.contains(&name),
            status == "open",
            "{name} is {status}: see the README's known issues"
        );
    }
}
