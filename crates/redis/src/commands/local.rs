//! Commands whose replies depend on no state, and so need no transaction.

use super::filter::Glob;
use crate::error::{Error, Outcome};
use crate::resp::{Arg, Reply};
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
