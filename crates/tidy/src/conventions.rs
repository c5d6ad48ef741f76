//! What keeps the tests, the comments and the files readable by themselves.

use crate::documents::paths_below;
use anyhow::Result;
use std::fs;
use std::path::Path;
use syn::visit::{self, Visit};

/// A name that begins so goes on from the test above it, and says nothing when it fails alone.
const CONTINUATIONS: [&str; 12] =
    ["also", "and", "but", "even", "it", "its", "nor", "or", "so", "such", "they", "yet"];
/// The only document outside the journal that may link to a bug's file.
const LIST_OF_BUGS: &str = "README.md";
pub const MOST_LINES: usize = 500;

/// Each test in Rust or Python whose name does not stand alone.
pub fn dependent_test_names(root: &Path) -> Result<Vec<String>> {
    let mut breaches = Vec::new();
    for (file, text) in sources(root, &["rs", "py"])? {
        let mut names = TestNames::default();
        if file.ends_with(".rs") {
            names.visit_file(&syn::parse_file(&text)?);
        } else {
            let tests = text.split("def test_").skip(1);
            names.0.extend(tests.filter_map(|test| Some(test.split_once('(')?.0.to_owned())));
        }
        let is_dependent = |name: &&String| {
            // That is the name of a method.
            !name.starts_with("or_else_")
                && name.split_once('_').is_some_and(|(first, _)| CONTINUATIONS.contains(&first))
        };
        breaches.extend(names.0.iter().filter(is_dependent).map(|name| format!("{file}: {name}")));
    }
    Ok(breaches)
}

#[derive(Default)]
struct TestNames(Vec<String>);

impl Visit<'_> for TestNames {
    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        let mut marks = function.attrs.iter().filter_map(|attribute| attribute.path().segments.last());
        if marks.any(|mark| mark.ident == "test") {
            self.0.push(function.sig.ident.to_string());
        }
        visit::visit_item_fn(self, function);
    }
}

/// Each line outside the journal that cites a bug by its number, or in a document links to its file.
///
/// Code may give such a file's path, since a switch must name its entry in the journal.
pub fn bug_numbers(root: &Path) -> Result<Vec<String>> {
    let mut breaches = Vec::new();
    for (file, text) in sources(root, &["md", "py", "rs", "sh", "toml", "yml"])? {
        let may_link = !file.ends_with(".md") || file == LIST_OF_BUGS;
        let leads: &[&str] = if may_link { &["bug ", "bugs "] } else { &["bug ", "bugs ", "bugs/"] };
        for (number, line) in (1..).zip(text.to_lowercase().lines()) {
            if leads.iter().any(|lead| has_number_after(line, lead)) {
                breaches.push(format!("{file}:{number}"));
            }
        }
    }
    Ok(breaches)
}

fn has_number_after(line: &str, word: &str) -> bool {
    line.match_indices(word).any(|(at, _)| {
        !line[..at].ends_with(char::is_alphabetic) && line[at + word.len()..].starts_with(char::is_numeric)
    })
}

/// The Rust files with over [`MOST_LINES`], but for those that hold only tests.
pub fn long_files(root: &Path) -> Result<Vec<String>> {
    let is_of_tests = |file: &str| file.split('/').any(|part| part == "tests" || part == "tests.rs");
    let files = sources(root, &["rs"])?.into_iter();
    let long = files.filter(|(file, text)| !is_of_tests(file) && text.lines().count() > MOST_LINES);
    Ok(long.map(|(file, _)| file).collect())
}

/// The path from `root` and the text of each such file outside the journal.
fn sources(root: &Path, extensions: &[&str]) -> Result<Vec<(String, String)>> {
    let mut sources = Vec::new();
    for path in paths_below(root)? {
        let file = path.strip_prefix(root)?;
        if !file.starts_with("journal") && extensions.iter().any(|end| file.extension() == Some(end.as_ref()))
        {
            sources.push((file.display().to_string(), fs::read_to_string(&path)?));
        }
    }
    Ok(sources)
}
