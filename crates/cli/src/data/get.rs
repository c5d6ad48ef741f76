//! `harbor get`

use super::{Connection, cells, without_controls};
use crate::operate::show;
use anyhow::{Context, Result, bail};
use harbor::Kind;
use harbor::collections::{AnyKey, Item};
use harbor::records::{Definition, Export, Scope, Trust, Value, key_of, to_json, to_text, users_key};
use harbor::{Map, Table};
use harbor_admin::words;

#[derive(clap::Args)]
pub struct GetArgs {
    /// An object's key, or the name of a table, a map, a queue or a stream. \xNN is a byte
    key: String,
    /// The key of one row of that table, or of one entry of that map. A tuple is a JSON list
    #[arg(allow_negative_numbers = true)]
    row: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: GetArgs) -> Result<()> {
    let name = users_key(words::parse_key(&args.key)).map_err(anyhow::Error::msg)?;
    let (harbor, key) = (args.connection.open()?, name.clone());
    let show = |json: String| show(without_controls(&json));
    let stored = harbor.transaction().reads([&name]).run(move |tx| {
        let stored = tx
            .get_stored(&key)?
            .filter(|(it, _)| it.kind != Kind::Placeholder && !it.has_expired(tx.unix_millis()));
        Ok(stored.map(|(envelope, bytes)| Item { kind: envelope.kind, bytes: bytes.to_vec() }))
    });
    let item = stored?
        .with_context(|| format!("there is no key {:?}. `harbor export PREFIX` lists keys", args.key))?;
    match (item.kind, args.row) {
        (Kind::Hash | Kind::Set | Kind::SortedSet, _) => {
            bail!("{:?} is a {}, which only a Redis client can read", args.key, item.kind.name())
        }
        (kind @ (Kind::Table | Kind::Map), Some(row)) => {
            let definition = if kind == Kind::Table { Definition::read(&harbor, &name)? } else { None };
            let keys = definition.unwrap_or_default().types.keys;
            let found = Vec::from_iter(readings(&row).iter().map(|it| key_of(&keys, it, Trust::All)));
            if let Some(Err(problem)) = found.first().filter(|_| found.iter().all(Result::is_err)) {
                bail!("{problem}");
            }
            let (table, map) = (Table::<AnyKey, Item>::new(&name), Map::<AnyKey, Item>::new(&name));
            let found = harbor.transaction().reads([&name]).run(move |tx| {
                let mut get = |key| if kind == Kind::Table { table.get(tx, key) } else { map.get(tx, key) };
                found.iter().flatten().find_map(|key| get(key).transpose()).transpose()
            });
            show(to_json(
                &found?.with_context(|| format!("the {} {:?} has no key {row}", kind.name(), args.key))?,
            ))
        }
        (kind, Some(_)) => bail!("the {} {:?} has no rows by key", kind.name(), args.key),
        (kind, None) if kind.is_collection() => {
            let export = Export::take(&harbor, &name, Scope::Key, || {})?;
            export
                .lines()
                .filter(|line| line.has_item())
                .try_for_each(|line| show(serde_json::to_string(&line)?))
        }
        (_, None) => show(to_json(&item)),
    }
}

/// The keys that an argument may stand for, the likeliest first. So 7 is the number if there is such a key, and otherwise
/// the text, which `"7"` finds too. No other text stands for anything but itself.
fn readings(typed: &str) -> Vec<Value> {
    let other = |text: &str| cells::json(text).filter(|it| !it.is_text() && text.trim() == text);
    match (other(typed), cells::json(typed).filter(|it| it.as_text().and_then(other).is_some())) {
        (Some(value), _) if to_text(&value) == typed => vec![value, typed.into()],
        (value, quoted) => [typed.into()].into_iter().chain(value).chain(quoted).collect(),
    }
}
