//! The check of links and paths, applied to the project and to documents that fail it.

use harbor_tidy::documents::check;
use std::fs;
use std::path::Path;

#[test]
fn all_that_the_documents_point_to_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    assert!(root.join("ARCHITECTURE.md").exists());
    let breaches = check(root).unwrap();
    assert!(breaches.is_empty(), "\n{}\n", breaches.join("\n"));
}

#[test]
fn dead_links_headings_paths_and_functions_are_found() {
    let dir = tempfile::tempdir().unwrap();
    let live =
        "[a](journal/old.md#a-head-ing) [b](#top) [c](https://example.org) `hub/commit.rs::accept` `hub/`";
    let dead = "[a](gone.md) ![b](gone.png) [c](journal/old.md#top) `ub/commit.rs` `commit.rs::acc` `log/`";
    for (name, text) in [
        ("README.md", format!("# Top\n{live}\n\n{dead}").as_str()),
        ("journal/old.md", "# A `head`, ing\n`gone.rs` [a](../README.md) [b](README.md)"),
        ("src/hub/commit.rs", "fn accept() {}"),
    ] {
        fs::create_dir_all(dir.path().join(name).parent().unwrap()).unwrap();
        fs::write(dir.path().join(name), text).unwrap();
    }
    let expected = [
        "README.md: gone.md",
        "README.md: gone.png",
        "README.md: journal/old.md#top",
        "README.md: ub/commit.rs",
        "README.md: commit.rs::acc",
        "README.md: log/",
        "journal/old.md: README.md",
    ];
    assert_eq!(check(dir.path()).unwrap(), expected);
}

/// Its commands are run in the checkout, and these hold the cluster's secrets or its data.
#[test]
fn what_the_guide_to_deploying_makes_is_ignored_by_git_and_docker() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let read = |name| fs::read_to_string(root.join(name)).unwrap();
    let guide = read("docs/deploy.md");
    let word_after = |start: &str| guide.split_once(start).unwrap().1.split_whitespace().next().unwrap();
    let folder = word_after("harbor init --dir ");
    // A backup that is killed leaves a draft, with a longer name.
    let backups = format!("{}*", word_after(&format!("harbor backup --dir {folder} ")));
    for made in [folder, &backups] {
        for list in [".gitignore", ".dockerignore"] {
            assert!(
                read(list).lines().any(|line| line.trim_start_matches('/') == made),
                "{list} lacks {made}"
            );
        }
    }
}
