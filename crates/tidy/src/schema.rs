//! The shapes of all that is serialized: one line for each struct, and one for each variant of an enum.
//!
//! Postcard writes no names and skips no field. So a struct must stay as it is, and an enum may only gain variants at
//! its end. A build can then read an older format if it still has every one of that format's lines.

use anyhow::{Context, Result};
use quote::ToTokens;
use std::collections::BTreeSet;
use std::path::Path;
use syn::{Attribute, Fields, Item};

/// Of the types that derive `Serialize` or `Deserialize` in the source below `folder`, and of the aliases that they use.
/// `is_format` gets the path of each file within `folder`.
pub fn read(folder: &Path, is_format: impl Fn(&str) -> bool) -> Result<BTreeSet<String>> {
    let (mut lines, mut aliases) = (BTreeSet::new(), Vec::new());
    for entry in ignore::Walk::new(folder) {
        let file = entry?.into_path();
        let name = file.strip_prefix(folder)?.to_string_lossy();
        if name.ends_with(".rs") && !name.contains("tests") && is_format(&name) {
            let source = syn::parse_file(&std::fs::read_to_string(&file)?).context(name.into_owned())?;
            describe(&source.items, &mut lines, &mut aliases);
        }
    }
    let is_used = |lines: &BTreeSet<String>, name: &str| {
        lines
            .iter()
            .flat_map(|line| line.split(|c: char| !c.is_alphanumeric()).skip(1))
            .any(|word| word == name)
    };
    while let Some(at) = aliases.iter().position(|(name, _)| is_used(&lines, name)) {
        let (name, meaning) = aliases.swap_remove(at);
        lines.insert(format!("{name} = {meaning}"));
    }
    Ok(lines)
}

fn describe(items: &[Item], lines: &mut BTreeSet<String>, aliases: &mut Vec<(String, String)>) {
    let is_serialized = |attributes| of_kind(attributes, "derive").to_lowercase().contains("serialize");
    for item in items {
        match item {
            Item::Struct(item) if is_serialized(&item.attrs) => {
                lines.insert(format!(
                    "{}{}{}",
                    item.ident,
                    of_kind(&item.attrs, "serde"),
                    fields(&item.fields)
                ));
            }
            Item::Enum(item) if is_serialized(&item.attrs) => {
                lines.extend(item.variants.iter().enumerate().map(|(place, variant)| {
                    let options = of_kind(&item.attrs, "serde") + &of_kind(&variant.attrs, "serde");
                    format!("{} {place:02} {}{options}{}", item.ident, variant.ident, fields(&variant.fields))
                }));
            }
            Item::Type(item) => aliases.push((item.ident.to_string(), text(&item.ty))),
            Item::Macro(item) => {
                if let Ok(body) = item.mac.parse_body::<syn::File>() {
                    describe(&body.items, lines, aliases);
                }
            }
            _ => {}
        }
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
