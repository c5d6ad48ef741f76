//! Every command: its name, how many words it takes, what it may do, where its keys are, and its code.

use super::Listening::{Join, Leave};
use super::SessionCommand::{
    Auth, ClientGetname, ClientId, ClientInfo, ClientSetname, ConfigResetstat, Hello, Info,
};
use super::expiry::Unit::{Ex, ExAt, Px, PxAt};
use super::lists::End::{Left, Right};
use super::publishing::ChannelKind::{Pattern, Plain, Shard};
use super::sets::Algebra::{Difference, Intersection, Union};
use super::sorted_sets::Extreme::{Max, Min};
use super::sorted_sets::combine::{self, Use};
use super::sorted_sets::ranges::{self, By};
use super::streams::{self, groups, info, reading};
use super::{
    Command, Control, Handler, Keys, Request, blocking, expiry, hashes, keys, lcs, lists, local, publishing,
    records, script, sets, sorted_sets, strings, walks,
};
use crate::error::{Outcome, quoted};
use crate::resp::{Arg, Reply};
use Handler::{Blocking, Census, Data, Listening, Local, Script, Session, Walk};
use harbor::collections::raw::Direction::{Backward, Forward};
use harbor::config::Role::{self, Admin, ReadOnly, ReadWrite};

const NONE: Keys = Keys::None;
const ONE: Keys = Keys::First(1);
const TWO: Keys = Keys::First(2);
const ALL: Keys = Keys::Every(1);

const fn command(name: &'static str, arity: i8, role: Role, keys: Keys, handler: Handler) -> Command {
    Command { name, arity, role, keys, handler, removes: false }
}

impl Command {
    const fn removing(self) -> Command {
        Command { removes: true, ..self }
    }
}

#[rustfmt::skip]
pub static COMMANDS: &[Command] = &[
    // Strings
    command("append",        3, ReadWrite, ONE, Data(strings::append)),
    command("decr",          2, ReadWrite, ONE, Data(|space, args| strings::increase(space, &args[1], -1))),
    command("decrby",        3, ReadWrite, ONE, Data(strings::decrby)),
    command("get",           2, ReadOnly,  ONE, Data(strings::get)),
    command("getdel",        2, ReadWrite, ONE, Data(strings::getdel)).removing(),
    command("getex",        -2, ReadWrite, ONE, Data(strings::getex)),
    command("getrange",      4, ReadOnly,  ONE, Data(strings::getrange)),
    command("getset",        3, ReadWrite, ONE, Data(strings::getset)),
    command("incr",          2, ReadWrite, ONE, Data(|space, args| strings::increase(space, &args[1], 1))),
    command("incrby",        3, ReadWrite, ONE, Data(strings::incrby)),
    command("incrbyfloat",   3, ReadWrite, ONE, Data(strings::incrbyfloat)),
    command("lcs",          -3, ReadOnly,  TWO, Data(lcs::lcs)),
    command("mget",         -2, ReadOnly,  ALL, Data(strings::mget)),
    command("mset",         -3, ReadWrite, Keys::Every(2), Data(strings::mset)),
    command("msetnx",       -3, ReadWrite, Keys::Every(2), Data(strings::msetnx)),
    command("psetex",        4, ReadWrite, ONE, Data(|space, args| strings::setex(space, args, Px))),
    command("set",          -3, ReadWrite, ONE, Data(strings::set)),
    command("setex",         4, ReadWrite, ONE, Data(|space, args| strings::setex(space, args, Ex))),
    command("setnx",         3, ReadWrite, ONE, Data(strings::msetnx)),
    command("setrange",      4, ReadWrite, ONE, Data(strings::setrange)),
    command("strlen",        2, ReadOnly,  ONE, Data(strings::strlen)),
    command("substr",        4, ReadOnly,  ONE, Data(strings::getrange)),
    // The libraries' records and tables
    command("json.get",     -2, ReadOnly,  ONE, Data(records::json_get)),
    command("json.set",      4, ReadWrite, ONE, Data(records::json_set)),
    command("table.del",     3, ReadWrite, ONE, Data(records::table_del)).removing(),
    command("table.get",     3, ReadOnly,  ONE, Data(records::table_get)),
    command("table.range",  -2, ReadOnly,  ONE, Data(records::table_range)),
    command("table.set",     4, ReadWrite, ONE, Data(records::table_set)),
    // Lists
    command("lindex",        3, ReadOnly,  ONE, Data(lists::lindex)),
    command("linsert",       5, ReadWrite, ONE, Data(lists::linsert)),
    command("llen",          2, ReadOnly,  ONE, Data(lists::llen)),
    command("lmove",         5, ReadWrite, TWO, Data(lists::lmove)).removing(),
    command("lmpop",        -4, ReadWrite, Keys::CountedAt(1), Data(lists::lmpop)).removing(),
    command("lpop",         -2, ReadWrite, ONE, Data(|space, args| lists::pop(space, args, Left))).removing(),
    command("lpos",         -3, ReadOnly,  ONE, Data(lists::lpos)),
    command("lpush",        -3, ReadWrite, ONE, Data(|space, args| lists::push(space, args, Left))),
    command("lpushx",       -3, ReadWrite, ONE, Data(|space, args| lists::pushx(space, args, Left))),
    command("lrange",        4, ReadOnly,  ONE, Data(lists::lrange)),
    command("lrem",          4, ReadWrite, ONE, Data(lists::lrem)).removing(),
    command("lset",          4, ReadWrite, ONE, Data(lists::lset)),
    command("ltrim",         4, ReadWrite, ONE, Data(lists::ltrim)),
    command("rpop",         -2, ReadWrite, ONE, Data(|space, args| lists::pop(space, args, Right))).removing(),
    command("rpoplpush",     3, ReadWrite, TWO, Data(|space, args| lists::transfer(space, args, Right, Left))).removing(),
    command("rpush",        -3, ReadWrite, ONE, Data(|space, args| lists::push(space, args, Right))),
    command("rpushx",       -3, ReadWrite, ONE, Data(|space, args| lists::pushx(space, args, Right))),
    // Hashes
    command("hdel",         -3, ReadWrite, ONE, Data(hashes::hdel)).removing(),
    command("hexists",       3, ReadOnly,  ONE, Data(hashes::hexists)),
    command("hget",          3, ReadOnly,  ONE, Data(hashes::hget)),
    command("hgetall",       2, ReadOnly,  ONE, Data(hashes::hgetall)),
    command("hincrby",       4, ReadWrite, ONE, Data(hashes::hincrby)),
    command("hincrbyfloat",  4, ReadWrite, ONE, Data(hashes::hincrbyfloat)),
    command("hkeys",         2, ReadOnly,  ONE, Data(hashes::hkeys)),
    command("hlen",          2, ReadOnly,  ONE, Data(hashes::hlen)),
    command("hmget",        -3, ReadOnly,  ONE, Data(hashes::hmget)),
    command("hmset",        -4, ReadWrite, ONE, Data(|space, args| hashes::hset(space, args).map(|_| Reply::OK))),
    command("hrandfield",   -2, ReadOnly,  ONE, Data(hashes::hrandfield)),
    command("hscan",        -3, ReadOnly,  ONE, Data(hashes::hscan)),
    command("hset",         -4, ReadWrite, ONE, Data(hashes::hset)),
    command("hsetnx",        4, ReadWrite, ONE, Data(hashes::hsetnx)),
    command("hstrlen",       3, ReadOnly,  ONE, Data(hashes::hstrlen)),
    command("hvals",         2, ReadOnly,  ONE, Data(hashes::hvals)),
    // Sets
    command("sadd",         -3, ReadWrite, ONE, Data(sets::sadd)),
    command("scard",         2, ReadOnly,  ONE, Data(sets::scard)),
    command("sdiff",        -2, ReadOnly,  ALL, Data(|space, args| sets::list(space, args, Difference))),
    command("sdiffstore",   -3, ReadWrite, ALL, Data(|space, args| sets::store(space, args, Difference))),
    command("sinter",       -2, ReadOnly,  ALL, Data(|space, args| sets::list(space, args, Intersection))),
    command("sintercard",   -3, ReadOnly,  Keys::CountedAt(1), Data(sets::sintercard)),
    command("sinterstore",  -3, ReadWrite, ALL, Data(|space, args| sets::store(space, args, Intersection))),
    command("sismember",     3, ReadOnly,  ONE, Data(sets::sismember)),
    command("smembers",      2, ReadOnly,  ONE, Data(|space, args| sets::list(space, args, Intersection))),
    command("smismember",   -3, ReadOnly,  ONE, Data(sets::smismember)),
    command("smove",         4, ReadWrite, TWO, Data(sets::smove)).removing(),
    command("spop",         -2, ReadWrite, ONE, Data(sets::spop)).removing(),
    command("srandmember",  -2, ReadOnly,  ONE, Data(sets::srandmember)),
    command("srem",         -3, ReadWrite, ONE, Data(sets::srem)).removing(),
    command("sscan",        -3, ReadOnly,  ONE, Data(sets::sscan)),
    command("sunion",       -2, ReadOnly,  ALL, Data(|space, args| sets::list(space, args, Union))),
    command("sunionstore",  -3, ReadWrite, ALL, Data(|space, args| sets::store(space, args, Union))),
    // Sorted sets
    command("zadd",         -4, ReadWrite, ONE, Data(|space, args| sorted_sets::zadd(space, args, false))),
    command("zcard",         2, ReadOnly,  ONE, Data(sorted_sets::zcard)),
    command("zcount",        4, ReadOnly,  ONE, Data(|space, args| ranges::count(space, args, By::Score))),
    command("zdiff",        -3, ReadOnly,  Keys::CountedAt(1), Data(|space, args| combine::run(space, args, Difference, Use::List))),
    command("zdiffstore",   -4, ReadWrite, Keys::FirstAndCounted, Data(|space, args| combine::run(space, args, Difference, Use::Store))),
    command("zincrby",       4, ReadWrite, ONE, Data(|space, args| sorted_sets::zadd(space, args, true))),
    command("zinter",       -3, ReadOnly,  Keys::CountedAt(1), Data(|space, args| combine::run(space, args, Intersection, Use::List))),
    command("zintercard",   -3, ReadOnly,  Keys::CountedAt(1), Data(|space, args| combine::run(space, args, Intersection, Use::Count))),
    command("zinterstore",  -4, ReadWrite, Keys::FirstAndCounted, Data(|space, args| combine::run(space, args, Intersection, Use::Store))),
    command("zlexcount",     4, ReadOnly,  ONE, Data(|space, args| ranges::count(space, args, By::Lex))),
    command("zmpop",        -4, ReadWrite, Keys::CountedAt(1), Data(sorted_sets::zmpop)).removing(),
    command("zmscore",      -3, ReadOnly,  ONE, Data(sorted_sets::zmscore)),
    command("zpopmax",      -2, ReadWrite, ONE, Data(|space, args| sorted_sets::zpop(space, args, Max))).removing(),
    command("zpopmin",      -2, ReadWrite, ONE, Data(|space, args| sorted_sets::zpop(space, args, Min))).removing(),
    command("zrandmember",  -2, ReadOnly,  ONE, Data(sorted_sets::zrandmember)),
    command("zrange",       -4, ReadOnly,  ONE, Data(|space, args| ranges::zrange(space, args, None))),
    command("zrangebylex",  -4, ReadOnly,  ONE, Data(|space, args| ranges::zrange(space, args, Some((By::Lex, false))))),
    command("zrangebyscore", -4, ReadOnly,  ONE, Data(|space, args| ranges::zrange(space, args, Some((By::Score, false))))),
    command("zrangestore",  -5, ReadWrite, TWO, Data(ranges::zrangestore)),
    command("zrank",         3, ReadOnly,  ONE, Data(|space, args| sorted_sets::zrank(space, args, Min))),
    command("zrem",         -3, ReadWrite, ONE, Data(sorted_sets::zrem)).removing(),
    command("zremrangebylex", 4, ReadWrite, ONE, Data(|space, args| ranges::remove(space, args, By::Lex))).removing(),
    command("zremrangebyrank", 4, ReadWrite, ONE, Data(|space, args| ranges::remove(space, args, By::Rank))).removing(),
    command("zremrangebyscore", 4, ReadWrite, ONE, Data(|space, args| ranges::remove(space, args, By::Score))).removing(),
    command("zrevrange",    -4, ReadOnly,  ONE, Data(|space, args| ranges::zrange(space, args, Some((By::Rank, true))))),
    command("zrevrangebylex", -4, ReadOnly,  ONE, Data(|space, args| ranges::zrange(space, args, Some((By::Lex, true))))),
    command("zrevrangebyscore", -4, ReadOnly,  ONE, Data(|space, args| ranges::zrange(space, args, Some((By::Score, true))))),
    command("zrevrank",      3, ReadOnly,  ONE, Data(|space, args| sorted_sets::zrank(space, args, Max))),
    command("zscan",        -3, ReadOnly,  ONE, Data(sorted_sets::zscan)),
    command("zscore",        3, ReadOnly,  ONE, Data(sorted_sets::zscore)),
    command("zunion",       -3, ReadOnly,  Keys::CountedAt(1), Data(|space, args| combine::run(space, args, Union, Use::List))),
    command("zunionstore",  -4, ReadWrite, Keys::FirstAndCounted, Data(|space, args| combine::run(space, args, Union, Use::Store))),
    // Streams. A full cluster must still be drained, so delivering counts as removing.
    command("xack",         -4, ReadWrite, ONE, Data(groups::xack)).removing(),
    command("xadd",         -5, ReadWrite, ONE, Data(streams::xadd)),
    command("xautoclaim",   -6, ReadWrite, ONE, Data(groups::xautoclaim)).removing(),
    command("xclaim",       -6, ReadWrite, ONE, Data(groups::xclaim)).removing(),
    command("xdel",         -3, ReadWrite, ONE, Data(streams::xdel)).removing(),
    command("xgroup|create", -5, ReadWrite, Keys::Second, Data(groups::xgroup)),
    command("xgroup|createconsumer", 5, ReadWrite, Keys::Second, Data(groups::xgroup)),
    command("xgroup|delconsumer", 5, ReadWrite, Keys::Second, Data(groups::xgroup)).removing(),
    command("xgroup|destroy", 4, ReadWrite, Keys::Second, Data(groups::xgroup)).removing(),
    command("xgroup|setid", -5, ReadWrite, Keys::Second, Data(groups::xgroup)),
    command("xinfo|consumers", 4, ReadOnly, Keys::Second, Data(info::consumers)),
    command("xinfo|groups",  3, ReadOnly,  Keys::Second, Data(info::groups)),
    command("xinfo|stream", -3, ReadOnly,  Keys::Second, Data(info::stream)),
    command("xlen",          2, ReadOnly,  ONE, Data(streams::xlen)),
    command("xpending",     -3, ReadOnly,  ONE, Data(groups::xpending)),
    command("xrange",       -4, ReadOnly,  ONE, Data(|space, args| streams::xrange(space, args, Forward))),
    command("xread",        -4, ReadOnly,  Keys::Streams, Blocking(reading::xread)),
    command("xreadgroup",   -7, ReadWrite, Keys::Streams, Blocking(reading::xread)).removing(),
    command("xrevrange",    -4, ReadOnly,  ONE, Data(|space, args| streams::xrange(space, args, Backward))),
    command("xsetid",       -3, ReadWrite, ONE, Data(streams::xsetid)),
    command("xtrim",        -4, ReadWrite, ONE, Data(streams::xtrim)).removing(),
    // Blocking pops
    command("blmove",        6, ReadWrite, TWO, Blocking(blocking::blmove)).removing(),
    command("blmpop",       -5, ReadWrite, Keys::CountedAt(2), Blocking(blocking::blmpop)).removing(),
    command("blpop",        -3, ReadWrite, Keys::AllButLast, Blocking(|space, args| blocking::bpop(space, args, Left))).removing(),
    command("brpop",        -3, ReadWrite, Keys::AllButLast, Blocking(|space, args| blocking::bpop(space, args, Right))).removing(),
    command("brpoplpush",    4, ReadWrite, TWO, Blocking(|space, args| blocking::transfer(space, args, Right, Left))).removing(),
    command("bzmpop",       -5, ReadWrite, Keys::CountedAt(2), Blocking(blocking::bzmpop)).removing(),
    command("bzpopmax",     -3, ReadWrite, Keys::AllButLast, Blocking(|space, args| blocking::bzpop(space, args, Max))).removing(),
    command("bzpopmin",     -3, ReadWrite, Keys::AllButLast, Blocking(|space, args| blocking::bzpop(space, args, Min))).removing(),
    // Keys of any type
    command("copy",         -3, ReadWrite, TWO, Data(keys::copy)),
    command("del",          -2, ReadWrite, ALL, Data(keys::del)).removing(),
    command("exists",       -2, ReadOnly,  ALL, Data(keys::exists)),
    command("move",          3, ReadWrite, Keys::Moved, Data(keys::move_key)),
    command("rename",        3, ReadWrite, TWO, Data(keys::rename)),
    command("renamenx",      3, ReadWrite, TWO, Data(keys::renamenx)),
    command("touch",        -2, ReadOnly,  ALL, Data(keys::exists)),
    command("type",          2, ReadOnly,  ONE, Data(keys::type_of)),
    command("unlink",       -2, ReadWrite, ALL, Data(keys::del)).removing(),
    // Expiry
    command("expire",       -3, ReadWrite, ONE, Data(|space, args| expiry::expire(space, args, Ex))),
    command("expireat",     -3, ReadWrite, ONE, Data(|space, args| expiry::expire(space, args, ExAt))),
    command("expiretime",    2, ReadOnly,  ONE, Data(|space, args| expiry::ttl(space, args, ExAt))),
    command("persist",       2, ReadWrite, ONE, Data(expiry::persist)),
    command("pexpire",      -3, ReadWrite, ONE, Data(|space, args| expiry::expire(space, args, Px))),
    command("pexpireat",    -3, ReadWrite, ONE, Data(|space, args| expiry::expire(space, args, PxAt))),
    command("pexpiretime",   2, ReadOnly,  ONE, Data(|space, args| expiry::ttl(space, args, PxAt))),
    command("pttl",          2, ReadOnly,  ONE, Data(|space, args| expiry::ttl(space, args, Px))),
    command("ttl",           2, ReadOnly,  ONE, Data(|space, args| expiry::ttl(space, args, Ex))),
    // All keys
    command("changes",      -3, ReadOnly,  NONE, Handler::Feed),
    command("dbsize",        1, ReadOnly,  NONE, Walk(walks::dbsize)),
    command("flushall",     -1, Admin,     NONE, Walk(walks::flushall)),
    command("flushdb",      -1, Admin,     NONE, Walk(walks::flushdb)),
    command("keys",          2, ReadOnly,  NONE, Walk(walks::keys)),
    command("scan",         -2, ReadOnly,  NONE, Walk(walks::scan)),
    // Channels
    command("psubscribe",   -2, ReadOnly,  NONE, Listening(Join(Pattern))),
    command("publish",       3, ReadWrite, NONE, Data(|space, args| publishing::publish(space, args, Plain))),
    command("pubsub|channels", -2, ReadOnly, NONE, Census),
    command("pubsub|numpat", 2, ReadOnly,  NONE, Census),
    command("pubsub|numsub", -2, ReadOnly, NONE, Census),
    command("pubsub|shardchannels", -2, ReadOnly, NONE, Census),
    command("pubsub|shardnumsub", -2, ReadOnly, NONE, Census),
    command("punsubscribe", -1, ReadOnly,  NONE, Listening(Leave(Pattern))),
    command("spublish",      3, ReadWrite, NONE, Data(|space, args| publishing::publish(space, args, Shard))),
    command("ssubscribe",   -2, ReadOnly,  NONE, Listening(Join(Shard))),
    command("subscribe",    -2, ReadOnly,  NONE, Listening(Join(Plain))),
    command("sunsubscribe", -1, ReadOnly,  NONE, Listening(Leave(Shard))),
    command("unsubscribe",  -1, ReadOnly,  NONE, Listening(Leave(Plain))),
    // Transactions
    command("discard",       1, ReadOnly,  NONE, Handler::Control(Control::Discard)),
    command("exec",          1, ReadOnly,  NONE, Handler::Control(Control::Exec)),
    command("multi",         1, ReadOnly,  NONE, Handler::Control(Control::Multi)),
    command("once",         -2, ReadWrite, NONE, Handler::Control(Control::Once)),
    command("unwatch",       1, ReadOnly,  NONE, Handler::Control(Control::Unwatch)),
    command("watch",        -2, ReadOnly,  ALL,  Handler::Control(Control::Watch)),
    // Scripts. What a script may do is checked as it runs.
    command("eval",         -3, ReadOnly,  Keys::CountedAt(2), Script(script::eval)),
    command("eval_ro",      -3, ReadOnly,  Keys::CountedAt(2), Script(script::eval)),
    command("evalsha",      -3, ReadOnly,  Keys::CountedAt(2), Script(script::eval)),
    command("evalsha_ro",   -3, ReadOnly,  Keys::CountedAt(2), Script(script::eval)),
    command("script|exists", -3, ReadOnly,  NONE, Script(script::exists)),
    command("script|flush", -2, Admin,     NONE, Walk(walks::flush_scripts)),
    command("script|kill",   2, ReadOnly,  NONE, Local(|_| Err("NOTBUSY No scripts in execution right now.".into()))),
    command("script|load",   3, ReadWrite, NONE, Script(script::load)),
    // The connection
    command("auth",         -2, ReadOnly,  NONE, Session(Auth)),
    command("client|getname", 2, ReadOnly, NONE, Session(ClientGetname)),
    command("client|id",     2, ReadOnly,  NONE, Session(ClientId)),
    command("client|info",   2, ReadOnly,  NONE, Session(ClientInfo)),
    command("client|list",   2, ReadWrite, NONE, Census),
    command("client|setinfo", 4, ReadOnly, NONE, Local(|_| Ok(Reply::OK))),
    command("client|setname", 3, ReadOnly, NONE, Session(ClientSetname)),
    command("command",      -1, ReadOnly,  NONE, Local(introspect)),
    command("config|get",   -3, ReadOnly,  NONE, Local(local::config_get)),
    command("echo",          2, ReadOnly,  NONE, Local(local::ping)),
    command("hello",        -1, ReadOnly,  NONE, Session(Hello)),
    command("info",         -1, ReadOnly,  NONE, Session(Info)),
    command("ping",         -1, ReadOnly,  NONE, Local(local::ping)),
    command("role",          1, ReadOnly,  NONE, Session(super::SessionCommand::Role)),
    command("quit",         -1, ReadOnly,  NONE, Handler::Control(Control::Quit)),
    command("reset",         1, ReadOnly,  NONE, Handler::Control(Control::Reset)),
    command("select",        2, ReadOnly,  NONE, Local(|args| super::args::database(&args[1]).map(|_| Reply::OK))),
    command("time",          1, ReadOnly,  NONE, Local(local::time)),
    // Housekeeping that finds nothing to do
    command("client|no-evict", 3, ReadOnly, NONE, Local(|args| local::accept(&args[2..], ["on", "off"]))),
    command("client|unpause", 2, ReadOnly, NONE, Local(|_| Ok(Reply::OK))),
    command("config|resetstat", 2, ReadWrite, NONE, Session(ConfigResetstat)),
    command("config|set",   -4, ReadOnly,  NONE, Local(local::config_set)),
    command("function|flush", -2, ReadOnly, NONE, Local(|args| local::accept(&args[2..], ["async", "sync"]))),
    command("function|list", -2, ReadOnly, NONE, Local(|_| Ok(Reply::Array(Vec::new())))),
    command("latency|reset", -2, ReadOnly, NONE, Local(|_| Ok(Reply::count(0)))),
    command("memory|purge",  2, ReadOnly,  NONE, Local(|_| Ok(Reply::OK))),
    command("slowlog|reset", 2, ReadOnly,  NONE, Local(|_| Ok(Reply::OK))),
];

#[test]
fn the_manual_lists_every_command() {
    let manual = include_str!("../../../../docs/redis.md");
    let table: String = manual.lines().filter(|line| line.starts_with('|')).collect();
    for word in COMMANDS.iter().flat_map(|command| command.name.split('|')) {
        assert!(table.contains(&format!("`{}`", word.to_uppercase())), "{word} is not in docs/redis.md");
    }
}

/// `COMMAND`, which describes this table.
fn introspect(args: &[Arg]) -> Outcome {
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
        (Some(b"getkeys"), request @ [_, ..]) => Ok(Reply::bulks(Request::as_sent(request.to_vec())?.keys())),
        _ => Err(format!("ERR unknown subcommand '{}'. Try COMMAND HELP.", quoted(&args[1])).into()),
    }
}

fn describe(command: &Command) -> Reply {
    let access = if command.role == Role::ReadOnly { "readonly" } else { "write" };
    let (flags, places): (&[&'static str], _) = match command.keys {
        Keys::None => (&[], [0, 0, 0]),
        Keys::First(count) => (&[access], [1, count as i64, 1]),
        Keys::Moved => (&[access], [1, 1, 1]),
        Keys::Every(step) => (&[access], [1, -1, step as i64]),
        Keys::AllButLast => (&[access], [1, -2, 1]),
        Keys::Second => (&[access], [2, 2, 1]),
        Keys::CountedAt(_) | Keys::FirstAndCounted | Keys::Streams => (&["movablekeys"], [0, 0, 0]),
    };
    let flags = Reply::Set(flags.iter().map(|&flag| Reply::Status(flag.into())).collect());
    let mut fields = vec![Reply::bulk(command.name), Reply::Integer(command.arity.into()), flags];
    fields.extend(places.map(Reply::Integer));
    // Categories, tips, key specifications and subcommands.
    fields.resize(10, Reply::Set(Vec::new()));
    Reply::Array(fields)
}
