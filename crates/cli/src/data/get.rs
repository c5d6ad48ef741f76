//! `harbor get`

use super::{Connection, cells};
use crate::operate::show;
use anyhow::{Context, Result, bail};
use harbor::Kind;
use harbor::collections::{AnyKey, Item};
use harbor::records::{Definition, Export, Trust, ValueType, key_of, to_json};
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
    let (harbor, name) = (args.connection.open()?, words::parse_key(&args.key));
    let key = name.clone();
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
            // With no type to go by, 7 is the number if there is such a key, and otherwise the text.
            let found =
                [&keys, &ValueType::Text].map(|of| key_of(&keys, &cells::read(of, &row, false), Trust::All));
            if let [Err(problem), Err(_)] = &found {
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
            let export = Export::take(&harbor, &name, true, || {})?;
            export
                .lines()
                .filter(|line| line.definition.is_none())
                .try_for_each(|line| show(serde_json::to_string(&line)?))
        }
        (_, None) => show(to_json(&item)),
    }
}
