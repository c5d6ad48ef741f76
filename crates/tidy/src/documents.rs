//! What Markdown files point to must exist: the file and heading of each relative link, and each path in
//! backquotes.
//!
//! A path in backquotes is one that ends in `.rs`, `.md` or `/`. It may leave out leading folders, and may name
//! a function in the file, as in `hub/commit.rs::accept`. The journal tells of code as it was, so only its links
//! are checked.

use anyhow::Result;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use std::fs;
use std::path::{Path, PathBuf};

/// Describes each dead link and path in the Markdown files below `root`.
pub fn check(root: &Path) -> Result<Vec<String>> {
    let paths = paths_below(root)?;
    let mut breaches = Vec::new();
    for document in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "md")) {
        let name = document.strip_prefix(root)?;
        for event in parse(&fs::read_to_string(document)?) {
            let dead = match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. })
                    if !is_live_link(document, &dest_url) =>
                {
                    dest_url
                }
                Event::Code(code) if !name.starts_with("journal") && is_dead_path(&paths, &code) => code,
                _ => continue,
            };
            breaches.push(format!("{}: {dead}", name.display()));
        }
    }
    Ok(breaches)
}

/// Files and folders, sorted, without hidden ones and build output.
pub(crate) fn paths_below(root: &Path) -> Result<Vec<PathBuf>> {
    let walk =
        ignore::WalkBuilder::new(root).require_git(false).parents(false).sort_by_file_path(Ord::cmp).build();
    walk.map(|entry| Ok(entry?.into_path())).collect()
}

fn parse(text: &str) -> Parser<'_> {
    Parser::new_ext(text, Options::ENABLE_TABLES)
}

fn is_live_link(document: &Path, url: &str) -> bool {
    if url.contains(':') {
        return true;
    }
    let (file, anchor) = url.split_once('#').unwrap_or((url, ""));
    let target = if file.is_empty() { document.to_owned() } else { document.with_file_name(file) };
    match anchor {
        "" => target.exists(),
        _ => fs::read_to_string(target).is_ok_and(|text| anchors(&text).iter().any(|found| found == anchor)),
    }
}

/// Those of its headings, as GitHub makes them.
fn anchors(text: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), None);
    for event in parse(text) {
        match (event, &mut heading) {
            (Event::Start(Tag::Heading { .. }), _) => heading = Some(String::new()),
            (Event::Text(words) | Event::Code(words), Some(heading)) => {
                let words = words.to_lowercase().replace(' ', "-");
                heading.extend(words.chars().filter(|&c| c.is_alphanumeric() || c == '-' || c == '_'));
            }
            (Event::End(TagEnd::Heading(_)), _) => anchors.extend(heading.take()),
            _ => {}
        }
    }
    anchors
}

fn is_dead_path(paths: &[PathBuf], code: &str) -> bool {
    let (path, item) = code.split_once("::").unwrap_or((code, ""));
    let is_path = path.starts_with(char::is_alphabetic)
        && path.chars().all(|c| c.is_alphanumeric() || "/._-".contains(c))
        && [".rs", ".md", "/"].iter().any(|end| path.ends_with(end));
    let has_item = |file: &PathBuf| {
        item.is_empty()
            || fs::read_to_string(file).is_ok_and(|source| source.contains(&format!("fn {item}(")))
    };
    is_path && !paths.iter().filter(|file| file.ends_with(path)).any(has_item)
}
