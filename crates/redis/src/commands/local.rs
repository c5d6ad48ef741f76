//! Commands whose replies depend on no state, and so need no transaction.

use super::args::is;
use super::glob::Glob;
use crate::error::{Error, Outcome, SYNTAX, quoted};
use crate::resp::{Arg, Reply};
use std::time::{Duration, SystemTime};

/// What clients ask about on connecting, in Redis's words.
const SETTINGS: [(&str, &str); 8] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("cluster-enabled", "no"),
    ("databases", "16"),
    ("maxmemory-policy", "noeviction"),
    ("notify-keyspace-events", ""),
    ("save", ""),
    ("timeout", "0"),
];

/// These choose how Redis lays out its memory. They change no reply that Harbor gives.
const LAYOUT_SETTINGS: [&str; 5] =
    ["hash-max-*", "list-max-*", "list-compress-depth", "set-max-*", "zset-max-*"];

/// Also `ECHO`.
pub fn ping(args: &[Arg]) -> Outcome {
    match args {
        [_] => Ok(Reply::Status("PONG".into())),
        [_, message] => Ok(Reply::bulk(message)),
        _ => Err(Error::arity("ping")),
    }
}

pub fn time(_: &[Arg]) -> Outcome {
    time_reply(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub fn time_reply(now: Duration) -> Outcome {
    Ok(Reply::bulks([now.as_secs().to_string(), now.subsec_micros().to_string()]))
}

pub fn config_get(args: &[Arg]) -> Outcome {
    let mut settings = SETTINGS.map(|setting| (setting, false));
    for pattern in &args[2..] {
        let glob = Glob::new(&pattern.to_ascii_lowercase())?;
        settings
            .iter_mut()
            .for_each(|((name, _), is_wanted)| *is_wanted = *is_wanted || glob.matches(name.as_bytes()));
    }
    let wanted = settings.into_iter().filter_map(|(setting, is_wanted)| is_wanted.then_some(setting));
    Ok(Reply::Map(wanted.flat_map(<[_; 2]>::from).map(Reply::bulk).collect()))
}

/// Succeeds only if there is nothing to change.
pub fn config_set(args: &[Arg]) -> Outcome {
    let (settings, []) = args[2..].as_chunks() else { return Err(SYNTAX.into()) };
    for [name, value] in settings {
        let name = name.to_ascii_lowercase();
        let is_so = SETTINGS.iter().any(|setting| is(&name, setting.0) && is(value, setting.1));
        let is_layout = |pattern: &str| Glob::new(pattern.as_bytes()).is_ok_and(|glob| glob.matches(&name));
        if !is_so && !LAYOUT_SETTINGS.into_iter().any(is_layout) {
            let name = quoted(&name);
            return Err(
                format!("ERR CONFIG SET cannot change '{name}': Harbor's settings are in its file").into()
            );
        }
    }
    Ok(Reply::OK)
}

/// For a command that has nothing to do, and takes at most one of these words.
pub fn accept(options: &[Arg], words: [&str; 2]) -> Outcome {
    match options {
        [] => Ok(Reply::OK),
        [option] if words.iter().any(|word| is(option, word)) => Ok(Reply::OK),
        _ => Err(SYNTAX.into()),
    }
}
