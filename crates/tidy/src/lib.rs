//! Two rules for the source of every crate, which `cargo test -p harbor-tidy` enforces.
//!
//! 1. **No cycle among sibling modules**, at any level. A module uses another if anything inside it names an item
//!    that is defined inside the other; re-exports are followed. A parent and its children may use each other.
//! 2. **No type name is defined twice** in a crate.
//!
//! Code under `#[cfg(test)]` is exempt. Only names are seen: a method call on a value whose type is never
//! written is not.
//!
//! [`documents`] checks the Markdown files, and [`conventions`] the names of tests, the length of files and mentions
//! of bugs. [`schema`] lists the shapes of stored types.

pub mod conventions;
pub mod documents;
mod module;
mod resolve;
pub mod schema;

use anyhow::Result;
use module::{ModulePath, Modules};
use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;
use std::collections::BTreeMap;
use std::path::Path;

/// Describes each breach of the rules in the crate whose `lib.rs` or `main.rs` is `root`.
pub fn check(root: &Path) -> Result<Vec<String>> {
    let modules = module::read_crate(root)?;
    Ok([cycles(&modules), duplicate_types(&modules)].concat())
}

fn cycles(modules: &Modules) -> Vec<String> {
    let uses = uses_between_siblings(modules);
    let graph = DiGraphMap::<_, ()>::from_edges(uses.keys().map(|(from, to)| (from.as_str(), to.as_str())));
    let describe = |mut cycle: Vec<&str>| {
        cycle.sort();
        let inside = uses.iter().filter(|((from, to), _)| cycle.contains(&&**from) && cycle.contains(&&**to));
        let edges = inside.map(|((from, to), example)| format!("\n    {from} -> {to}: {example}"));
        format!("cycle among {}{}", cycle.join(", "), String::from_iter(edges))
    };
    tarjan_scc(&graph).into_iter().filter(|component| component.len() > 1).map(describe).collect()
}

/// For each module that uses a sibling, one example.
fn uses_between_siblings(modules: &Modules) -> BTreeMap<(String, String), String> {
    let mut uses = BTreeMap::new();
    for (user, module) in modules {
        for path in &module.mentions {
            let Some(owner) = resolve::owner(modules, user, path) else { continue };
            if let Some(fork) = user.iter().zip(&owner).position(|(ours, theirs)| ours != theirs) {
                uses.entry((user[..=fork].join("::"), owner[..=fork].join("::")))
                    .or_insert_with(|| format!("{} names {}", name(user), path.join("::")));
            }
        }
    }
    uses
}

fn duplicate_types(modules: &Modules) -> Vec<String> {
    let mut owners = BTreeMap::<&str, Vec<String>>::new();
    for (path, module) in modules {
        module.types.iter().for_each(|type_name| owners.entry(type_name).or_default().push(name(path)));
    }
    let repeated = owners.into_iter().filter(|(_, owners)| owners.len() > 1);
    repeated.map(|(type_name, owners)| format!("`{type_name}` is defined in {}", owners.join(", "))).collect()
}

fn name(module: &ModulePath) -> String {
    if module.is_empty() { "the root".to_owned() } else { module.join("::") }
}
