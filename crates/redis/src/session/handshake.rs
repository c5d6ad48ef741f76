//! What clients say on connecting: who they are, and what they want to know about the server.

use super::Session;
use crate::commands::SessionCommand;
use crate::commands::args::{Options, is};
use crate::error::{Outcome, SYNTAX, quoted};
use crate::resp::{Arg, Protocol, Reply, parse_integer};
use std::sync::atomic::Ordering::Relaxed;

pub fn run(session: &mut Session, command: SessionCommand, args: &[Arg]) -> Outcome {
    match command {
        SessionCommand::Auth => auth(session, args),
        SessionCommand::ClientGetname => client_getname(session, args),
        SessionCommand::ClientId => client_id(session, args),
        SessionCommand::ClientInfo => client_info(session, args),
        SessionCommand::Role => Ok(session.service.role()),
        SessionCommand::ClientSetname => client_setname(session, args),
        SessionCommand::ConfigResetstat => config_resetstat(session),
        SessionCommand::Hello => hello(session, args),
        SessionCommand::Info => info(session, args),
    }
}

/// The Redis whose answers we give. Clients choose their commands by it.
const REDIS_VERSION: &str = "7.0.15";

fn auth(session: &mut Session, args: &[Arg]) -> Outcome {
    match args {
        [_, _] if session.service.anonymous().is_some() => {
            Err("ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?"
                .into())
        }
        [_, password] => log_in(session, b"default", password),
        [_, name, password] => log_in(session, name, password),
        _ => Err(SYNTAX.into()),
    }
}

fn log_in(session: &mut Session, name: &[u8], password: &[u8]) -> Outcome {
    let name = String::from_utf8_lossy(name).into_owned();
    let user = match session.service.anonymous() {
        Some(anonymous) => Some(anonymous).filter(|(default, _)| *default == name),
        None => session
            .service
            .roster
            .log_in(&name, password)
            .map(|login| (name, session.presence.login.lock().insert(login).user.role)),
    };
    session.user = Some(user.ok_or("WRONGPASS invalid username-password pair or user is disabled.")?);
    session.post_card();
    Ok(Reply::OK)
}

fn hello(session: &mut Session, args: &[Arg]) -> Outcome {
    let protocol = match args.get(1).map(|version| parse_integer(version)) {
        None => session.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err("NOPROTO unsupported protocol version".into()),
        Some(None) => return Err("ERR Protocol version is not an integer or out of range".into()),
    };
    let (mut options, mut name) = (Options(args.get(2..).unwrap_or_default()), None);
    while let [word, rest @ ..] = options.0 {
        match (&options.word().unwrap_or_default()[..], rest.len()) {
            (b"auth", 2..) => drop(log_in(session, options.value()?, options.value()?)?),
            (b"setname", 1..) => name = Some(checked_name(options.value()?)?),
            _ => return Err(format!("ERR Syntax error in HELLO option '{}'", quoted(word)).into()),
        }
    }
    if !session.is_logged_in() {
        return Err(
            "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO AUTH \
                    <user> <pass> option can be used to authenticate the client and select the RESP protocol \
                    version at the same time"
                .into(),
        );
    }
    session.protocol = protocol;
    if let Some(name) = name {
        session.name = name;
    }
    session.post_card();
    Ok(Reply::fields([
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::count(version(protocol))),
        ("id", Reply::count(session.id)),
        ("mode", Reply::bulk("standalone")),
        ("role", Reply::bulk(session.service.role_name())),
        ("modules", Reply::Array(Vec::new())),
    ]))
}

pub(super) fn version(protocol: Protocol) -> usize {
    if protocol == Protocol::Resp3 { 3 } else { 2 }
}

fn checked_name(name: &[u8]) -> Outcome<Vec<u8>> {
    match name.len() <= 1024 && name.iter().all(u8::is_ascii_graphic) {
        true => Ok(name.to_vec()),
        false => Err("ERR Client names cannot contain spaces, newlines or special characters.".into()),
    }
}

fn client_setname(session: &mut Session, args: &[Arg]) -> Outcome {
    session.name = checked_name(&args[2])?;
    session.post_card();
    Ok(Reply::OK)
}

fn client_getname(session: &mut Session, _: &[Arg]) -> Outcome {
    Ok(Reply::bulk_or_nil(Some(&session.name).filter(|name| !name.is_empty())))
}

fn client_id(session: &mut Session, _: &[Arg]) -> Outcome {
    Ok(Reply::count(session.id))
}

fn client_info(session: &mut Session, _: &[Arg]) -> Outcome {
    Ok(Reply::Text(session.line() + "\n"))
}

/// `INFO` has only one statistic.
fn config_resetstat(session: &mut Session) -> Outcome {
    session.service.sessions_counted.store(0, Relaxed);
    Ok(Reply::OK)
}

fn info(session: &mut Session, args: &[Arg]) -> Outcome {
    let service = &session.service;
    let server = format!(
        "redis_version:{REDIS_VERSION} redis_mode:standalone harbor_version:{} harbor_node:{} process_id:{} \
         uptime_in_seconds:{}",
        env!("CARGO_PKG_VERSION"),
        service.host.id(),
        std::process::id(),
        service.clock.now().as_secs(),
    );
    let [open, blocked] =
        [&service.sessions_open, &service.sessions_blocked].map(|count| count.load(Relaxed));
    let sections = [
        ("Server", server),
        ("Clients", format!("connected_clients:{open} blocked_clients:{blocked}")),
        ("Persistence", "loading:0 aof_enabled:1".into()),
        ("Stats", format!("total_connections_received:{}", service.sessions_counted.load(Relaxed))),
        ("Replication", service.replication().into()),
        ("Cluster", "cluster_enabled:0".into()),
    ];
    let asked = |title: &str| args[1..].iter().any(|arg| is(arg, title));
    let everything = args.len() == 1 || ["all", "default", "everything"].into_iter().any(asked);
    let wanted = sections.iter().filter(|(title, _)| everything || asked(title));
    let texts = wanted.map(|(title, fields)| format!("# {title}\r\n{}\r\n", fields.replace(' ', "\r\n")));
    Ok(Reply::Text(texts.collect::<Vec<_>>().join("\r\n")))
}
