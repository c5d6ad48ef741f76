//! Which parts of a large collection a command is likely to touch, so that its transaction can declare them.
//!
//! A command that is not named here, or a wrong guess, costs only trips: the body discovers what it lacks.

use super::streams::reading::Reading;
use super::{Request, records, sorted_sets};
use crate::keyspace::fields::scan_key;
use crate::resp::Arg;
use harbor::collections::raw::End::{self, Back, Front};
use harbor::collections::raw::{Hints, PartId, Touch};
use harbor::{Kind, Mode};
use std::sync::Arc;

/// More fields are fetched by the command, in one trip.
const MOST_FIELDS: usize = 64;

/// Adds the parts of the collection under `key` to `wanted`. Returns whether the command will only read the key itself.
pub fn foresee(
    request: &Request,
    key: &[u8],
    hints: &Arc<Hints>,
    mode: Mode,
    wanted: &mut Vec<(PartId, Mode)>,
) -> bool {
    let Some(kind) = hints.large_kind(key) else { return false };
    let mut touch = |touch: Touch| hints.foresee(key, touch, wanted);
    let mut fields = |names: &[Arg], step| {
        for key in names.iter().step_by(step).take(MOST_FIELDS).map(|name| scan_key(name)) {
            touch(Touch::Key(&key, mode));
            if mode == Mode::Write {
                touch(Touch::Growth(&key));
            }
        }
    };
    let rest = request.args.get(2..).unwrap_or_default();
    let ends: &[(End, Mode)] = match (kind, request.command.name) {
        (Kind::Hash, "hget" | "hmget" | "hexists" | "hstrlen" | "hdel")
        | (Kind::Set, "sadd" | "srem" | "sismember" | "smismember") => {
            fields(rest, 1);
            &[]
        }
        (Kind::Hash, "hset" | "hmset" | "hsetnx" | "hincrby" | "hincrbyfloat") => {
            fields(rest, 2);
            &[]
        }
        (_, "hlen" | "llen" | "scard" | "zcard") => {
            touch(Touch::Length);
            &[]
        }
        (Kind::Stream, "xreadgroup") => {
            Reading::parse(&request.args)
                .ok()
                .and_then(|it| it.group)
                .inspect(|(name, _)| touch(Touch::Delivery(name)));
            return false;
        }
        (Kind::Table, command) => {
            return records::foresee(command, &request.args, hints, mode)
                .map(|it| wanted.extend(it))
                .is_some();
        }
        (Kind::SortedSet, command) => {
            let Some(places) = sorted_sets::places(command, &request.args) else { return false };
            places.iter().for_each(|place| touch(Touch::Key(place, mode)));
            return !command.starts_with("eval");
        }
        // A push answers with the length.
        (Kind::List, "lpush" | "lpushx") => &[(Front, mode), (Back, Mode::Read)],
        (Kind::List, "rpush" | "rpushx") => &[(Back, mode), (Front, Mode::Read)],
        (Kind::List, "lpop" | "blpop") => &[(Front, mode)],
        (Kind::List, "rpop" | "brpop") => &[(Back, mode)],
        (Kind::List, "del" | "unlink" | "move" | "rename" | "renamenx") => return false,
        // Whatever else it is, a script perhaps, it may well use the key itself too.
        (Kind::List, _) => {
            [Front, Back].into_iter().for_each(|end| touch(Touch::End(end, mode)));
            return false;
        }
        _ => return false,
    };
    ends.iter().for_each(|&(end, mode)| touch(Touch::End(end, mode)));
    true
}
