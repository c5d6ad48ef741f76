//! The shapes of stored types: one line for each struct and alias, and one for each variant of an enum.
//!
//! Postcard writes no names and skips no field. So a struct must stay as it is, and an enum may only gain variants at
//! its end. A build can then read what is stored if it still has every line that the writer had.

use anyhow::{Context, Result, ensure};
use quote::ToTokens;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use syn::{Attribute, Fields, Item};

/// The lines of each type, by its name.
type Shapes = BTreeMap<String, Vec<String>>;

/// Of the types named `roots` in the source below `folder`, and of all that they contain.
pub fn read(folder: &Path, roots: &[&str]) -> Result<BTreeSet<String>> {
    let mut shapes = Shapes::new();
    for entry in ignore::Walk::new(folder) {
        let file = entry?.into_path();
        let name = file.strip_prefix(folder)?.to_string_lossy();
        if name.ends_with(".rs") && !name.contains("tests") {
            let source = syn::parse_file(&std::fs::read_to_string(&file)?).context(name.into_owned())?;
            describe(&source.items, &mut shapes);
        }
    }
    for root in roots {
        ensure!(shapes.contains_key(*root), "the stored type `{root}` is gone");
    }
    let (mut lines, mut names) = (BTreeSet::new(), Vec::from_iter(roots.iter().map(|&root| root.to_owned())));
    while let Some(name) = names.pop() {
        for line in shapes.remove(&name).into_iter().flatten() {
            let contents = line.split_once(['(', '=']).map_or("", |(_, contents)| contents);
            names.extend(contents.split(|c: char| !c.is_alphanumeric()).map(str::to_owned));
            lines.insert(line);
        }
    }
    Ok(lines)
}

fn describe(items: &[Item], shapes: &mut Shapes) {
    let is_serialized = |attributes| of_kind(attributes, "derive").to_lowercase().contains("serialize");
    for item in items {
        let (name, lines) = match item {
            Item::Struct(item) if is_serialized(&item.attrs) => {
                (&item.ident, vec![of_kind(&item.attrs, "serde") + &fields(&item.fields)])
            }
            Item::Enum(item) if is_serialized(&item.attrs) => {
                let lines = item.variants.iter().enumerate().map(|(place, variant)| {
                    let options = of_kind(&item.attrs, "serde") + &of_kind(&variant.attrs, "serde");
                    format!(" {place:02} {}{options}{}", variant.ident, fields(&variant.fields))
                });
                (&item.ident, lines.collect())
            }
            Item::Type(item) => (&item.ident, vec![format!(" = {}", text(&item.ty))]),
            Item::Macro(item) => {
                item.mac.parse_body::<syn::File>().iter().for_each(|body| describe(&body.items, shapes));
                continue;
            }
            _ => continue,
        };
        shapes.entry(name.to_string()).or_default().extend(lines.iter().map(|line| format!("{name}{line}")));
    }
}

fn fields(fields: &Fields) -> String {
    let written = fields.iter().filter(|field| !of_kind(&field.attrs, "serde").contains("(skip)"));
    let described = Vec::from_iter(written.map(|field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        format!("{name}{}{}", text(&field.ty), of_kind(&field.attrs, "serde"))
    }));
    if described.is_empty() { String::new() } else { format!("({})", described.join(", ")) }
}

fn of_kind(attributes: &[Attribute], kind: &str) -> String {
    let chosen = attributes.iter().filter(|attribute| attribute.path().is_ident(kind));
    chosen.map(|attribute| format!(" {}", text(attribute))).collect()
}

fn text(syntax: &impl ToTokens) -> String {
    syntax.to_token_stream().to_string().replace(' ', "")
}
