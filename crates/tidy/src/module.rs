//! Reads a crate's source into the names that each module defines, imports and mentions.

use anyhow::{Context, Result};
use proc_macro2::{TokenStream, TokenTree};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use syn::visit::{self, Visit};
use syn::{Attribute, Item, Meta, UseTree};

/// From the crate's root, which is the empty path.
pub type ModulePath = Vec<String>;
/// As it is written in the source, such as `super::store::Record`.
pub type SourcePath = Vec<String>;
pub type Modules = BTreeMap<ModulePath, Module>;

#[derive(Default)]
pub struct Module {
    pub types: BTreeSet<String>,
    /// Functions, constants and statics.
    pub values: BTreeSet<String>,
    /// By the name that each goes by here.
    pub imports: BTreeMap<String, SourcePath>,
    pub glob_imports: Vec<SourcePath>,
    pub mentions: BTreeSet<SourcePath>,
}

pub fn read_crate(root: &Path) -> Result<Modules> {
    let mut modules = Modules::new();
    let folder = root.parent().context("the root is in no folder")?;
    read_module(&parse(root)?, Vec::new(), folder, &mut modules)?;
    Ok(modules)
}

fn parse(file: &Path) -> Result<Vec<Item>> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(syn::parse_file(&text).with_context(|| format!("cannot parse {}", file.display()))?.items)
}

/// `folder` holds the files of the module's children.
fn read_module(items: &[Item], path: ModulePath, folder: &Path, modules: &mut Modules) -> Result<()> {
    let mut module = Module::default();
    for item in items.iter().filter(|item| !is_for_tests(item)) {
        let Item::Mod(child) = item else {
            module.define(item);
            module.visit_item(item);
            continue;
        };
        let name = child.ident.to_string();
        let (file, folder) = (folder.join(format!("{name}.rs")), folder.join(&name));
        let items = match &child.content {
            Some((_, items)) => items,
            None => &parse(&if file.exists() { file } else { folder.join("mod.rs") })?,
        };
        read_module(items, [&path[..], &[name]].concat(), &folder, modules)?;
    }
    modules.insert(path, module);
    Ok(())
}

fn is_for_tests(item: &Item) -> bool {
    let attributes: &[Attribute] = match item {
        Item::Mod(item) => &item.attrs,
        Item::Use(item) => &item.attrs,
        Item::Fn(item) => &item.attrs,
        Item::Impl(item) => &item.attrs,
        Item::Struct(item) => &item.attrs,
        _ => &[],
    };
    attributes.iter().any(|attribute| {
        matches!(&attribute.meta, Meta::List(list) if list.path.is_ident("cfg") && list.tokens.to_string() == "test")
    })
}

impl Module {
    fn define(&mut self, item: &Item) {
        let (names, name) = match item {
            Item::Struct(item) => (&mut self.types, &item.ident),
            Item::Enum(item) => (&mut self.types, &item.ident),
            Item::Union(item) => (&mut self.types, &item.ident),
            Item::Trait(item) => (&mut self.types, &item.ident),
            Item::Type(item) => (&mut self.types, &item.ident),
            Item::Fn(item) => (&mut self.values, &item.sig.ident),
            Item::Const(item) => (&mut self.values, &item.ident),
            Item::Static(item) => (&mut self.values, &item.ident),
            _ => return,
        };
        names.insert(name.to_string());
    }

    fn import(&mut self, mut path: SourcePath, tree: &UseTree) {
        let (last, alias) = match tree {
            UseTree::Name(leaf) => (&leaf.ident, None),
            UseTree::Rename(leaf) => (&leaf.ident, Some(leaf.rename.to_string())),
            UseTree::Path(branch) => {
                path.push(branch.ident.to_string());
                return self.import(path, &branch.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.import(path.clone(), tree));
            }
            UseTree::Glob(_) => {
                self.glob_imports.push(path.clone());
                self.mentions.insert(path);
                return;
            }
        };
        if last != "self" {
            path.push(last.to_string());
        }
        self.imports.extend(alias.or(path.last().cloned()).map(|name| (name, path.clone())));
        self.mentions.insert(path);
    }

    /// A single word in lower case is left out: it is most likely a variable.
    fn mention(&mut self, path: SourcePath) {
        if path.len() > 1 || path.iter().any(|word| word.starts_with(char::is_uppercase)) {
            self.mentions.insert(path);
        }
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.import(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mention(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    /// `pub(in crate::x)` uses nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    /// A macro's arguments have no known grammar, so any words that `::` joins count as a path.
    fn visit_token_stream(&mut self, tokens: &TokenStream) {
        let (mut path, mut colons) = (Vec::new(), 0);
        for token in tokens.clone() {
            if matches!(&token, TokenTree::Punct(mark) if mark.as_char() == ':') {
                colons += 1;
                continue;
            }
            if std::mem::take(&mut colons) != 2 {
                self.mention(std::mem::take(&mut path));
            }
            match token {
                TokenTree::Ident(word) => path.push(word.to_string()),
                TokenTree::Group(group) => self.visit_token_stream(&group.stream()),
                _ => {}
            }
        }
        self.mention(path);
    }
}
