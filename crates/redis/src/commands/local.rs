//! Commands whose replies depend on no state, and so need no transaction.

use super::filter::Glob;
use super::{COMMANDS, Command, Keys, Request};
use crate::error::{Error, Outcome, quoted};
use crate::resp::{Arg, Reply};
use harbor::config::Role;
use std::time::SystemTime;

/// What clients ask about on connecting, in Redis's words.
const SETTINGS: [(&str, &str); 8] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("cluster-enabled", "no"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("notify-keyspace-events", ""),
    ("save", ""),
    ("timeout", "0"),
];

/// Also `ECHO`.
pub fn ping(args: &[Arg]) -> Outcome {
    match args {
        [_] => Ok(Reply::Status("PONG".into())),
        [_, message] => Ok(Reply::bulk(message)),
        _ => Err(Error::arity("ping")),
    }
}

pub fn time(_: &[Arg]) -> Outcome {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(Reply::bulks([now.as_secs().to_string(), now.subsec_micros().to_string()]))
}

pub fn config_get(args: &[Arg]) -> Outcome {
    let patterns: Vec<Arg> = args[2..].iter().map(|pattern| pattern.to_ascii_lowercase()).collect();
    let globs = patterns.iter().map(|pattern| Glob::new(pattern)).collect::<Outcome<Vec<_>>>()?;
    let wanted =
        SETTINGS.into_iter().filter(|(name, _)| globs.iter().any(|glob| glob.matches(name.as_bytes())));
    Ok(Reply::Map(wanted.flat_map(<[_; 2]>::from).map(Reply::bulk).collect()))
}

pub fn command(args: &[Arg]) -> Outcome {
    let all = || COMMANDS.iter().filter(|command| !command.name.contains('|'));
    let subcommand = args.get(1).map(|word| word.to_ascii_lowercase());
    match (subcommand.as_deref(), args.get(2..).unwrap_or_default()) {
        (None | Some(b"info"), []) => Ok(Reply::Array(all().map(describe).collect())),
        (Some(b"info"), names) => {
            let named = names.iter().take(COMMANDS.len()).map(|name| Command::named(&[name]));
            Ok(Reply::Array(named.map(|command| command.map_or(Reply::Nil, describe)).collect()))
        }
        (Some(b"count"), []) => Ok(Reply::count(all().count())),
        (Some(b"list"), []) => Ok(Reply::bulks(COMMANDS.iter().map(|command| command.name))),
        (Some(b"help"), _) => Ok(Reply::bulks(["COUNT", "DOCS", "GETKEYS", "INFO", "LIST"])),
        (Some(b"docs"), _) => Ok(Reply::Map(Vec::new())),
        (Some(b"getkeys"), request @ [_, ..]) => Ok(Reply::bulks(Request::parse(request.to_vec())?.keys())),
        _ => Err(format!("ERR unknown subcommand '{}'. Try COMMAND HELP.", quoted(&args[1])).into()),
    }
}

fn describe(command: &Command) -> Reply {
    let access = if command.role == Role::ReadOnly { "readonly" } else { "write" };
    let (flags, places): (&[&'static str], _) = match command.keys {
        Keys::None => (&[], [0, 0, 0]),
        Keys::First(count) => (&[access], [1, count as i64, 1]),
        Keys::Every(step) => (&[access], [1, -1, step as i64]),
        Keys::CountedAt(_) => (&["movablekeys"], [0, 0, 0]),
    };
    let flags = Reply::Set(flags.iter().map(|&flag| Reply::Status(flag.into())).collect());
    let mut fields = vec![Reply::bulk(command.name), Reply::Integer(command.arity.into()), flags];
    fields.extend(places.map(Reply::Integer));
    // Categories, tips, key specifications and subcommands.
    fields.resize(10, Reply::Set(Vec::new()));
    Reply::Array(fields)
}
