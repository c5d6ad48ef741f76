//! The same requests go to a real Redis and to different nodes of a Harbor cluster. Every reply must be the
//! same, byte for byte.
//!
//! The requests avoid only what `docs/redis.md` lists as different, what is random, and what depends on the
//! moment: so keys expire long ago or in a far year. `HARBOR_SEED` and `HARBOR_EPISODES` make other runs.

use crate::client::{Client, encode, number, strings};
use crate::cluster::Cluster;
use crate::tools::RealRedis;
use fastrand::Rng;

/// Capital letters are filled in by [`Requests::word`]. A word before `?` is left out half the time.
#[rustfmt::skip]
const TEMPLATES: &[&str] = &[
    "set S V", "set S N", "set S V O? O? O?", "set S V exat T O?", "set S V O? pxat M", "set S V ex X", "set S V px X",
    "setex S X V", "psetex S X V", "setnx S V", "get S", "getset S V", "getdel S", "getex S O?", "getex S exat T",
    "getex S pxat M O?", "getex S ex X", "append S V", "strlen S", "getrange S I I", "substr S I I", "setrange S J V",
    "incr S", "decr S", "incrby S I", "decrby S I", "incrbyfloat S N", "mget S S? K?", "mset S V K V", "msetnx S V K V",
    "lcs S S", "lcs S S len idx?", "lcs S S idx withmatchlen?", "lcs S S idx minmatchlen I",
    "lpush L F F? V?", "rpush L F F F? F?", "lpushx L F", "rpushx L F V?", "lpop L I?", "rpop L I?", "llen L",
    "lrange L I I", "lrange L 0 -1", "lindex L I", "lset L I V", "ltrim L I I", "lrem L I F", "linsert L B F V",
    "lmove L L E E", "rpoplpush L L", "lmpop 2 L L E", "lmpop 1 L E count I", "lmpop I L L E", "lpos L F",
    "lpos L F rank R", "lpos L F count I maxlen I", "lpos L F rank R count I",
    "hset H F V", "hset H F N F V", "hmset H F V F N", "hsetnx H F V", "hget H F", "hmget H F F F?", "hdel H F F?",
    "hgetall H", "hkeys H", "hvals H", "hlen H", "hexists H F", "hstrlen H F", "hincrby H F I", "hincrbyfloat H F N",
    "hrandfield H 100 withvalues?", "hrandfield H 0", "hscan H 0", "hscan H 0 match G count I",
    "del K K?", "unlink K", "exists K K K?", "touch K K", "type K", "rename K K", "renamenx K K", "copy K K replace?",
    "copy K K db J", "expireat K T C? C?", "pexpireat K M C?", "expire K X C?", "pexpire K X", "persist K",
    "expiretime K", "pexpiretime K", "ping V?", "echo V", "select J", "nonsense V V?",
];

/// Sets are `U`, and sorted sets `Z`. All members of a `Y` have one score, as ranges of names require. No command
/// here waits, for outside `MULTI` and scripts a blocking pop has a millisecond.
#[rustfmt::skip]
const SET_TEMPLATES: &[&str] = &[
    "sadd U F F? F? V?", "sadd U F F F", "srem U F F?", "scard U", "sismember U F", "smismember U F F?", "smove U U F",
    "smembers U", "sinter U U? U?", "sunion U U? U?", "sdiff U U? U?", "sinterstore U U U?", "sunionstore U U U?",
    "sdiffstore U U U?", "sintercard 2 U U", "sintercard I U U limit I", "spop U 100", "spop U X", "srandmember U 100",
    "srandmember U 0", "sscan U 0 count 1000", "sscan U 0 match G count 1000",
    "zadd Z D F", "zadd Z D F D F D V", "zadd Z D F D F D F", "zadd Z A A? A? D F", "zadd Z A A? D F D F", "zincrby Z D F",
    "zrem Z F F?", "zcard Z", "zscore Z F", "zmscore Z F F?", "zrank Z F", "zrevrank Z F", "zcount Z P P",
    "zrange Z 0 -1 withscores", "zrange Z I I rev? withscores?", "zrange Z I I limit I I", "zrevrange Z I I withscores? rev?",
    "zrange Z P P byscore rev? withscores?", "zrange Z P P rev? limit I I byscore", "zrangebyscore Z P P withscores?",
    "zrangebyscore Z P P limit I I", "zrevrangebyscore Z P P withscores? limit I I", "zrangestore Z Z I I rev? withscores?",
    "zrangestore Z Z P P byscore rev? limit I I", "zremrangebyrank Z I I", "zremrangebyscore Z P P", "zpopmin Z I?",
    "zpopmax Z I?", "zmpop 2 Z Z W", "zmpop I Z W count I", "zmpop 1 Z W count I", "zrandmember Z 100 withscores?",
    "zrandmember Z 0", "zscan Z 0 count 1000", "zscan Z 0 match G count 1000",
    "zunion 2 Z Z withscores?", "zunion 3 Z U Z weights D D D withscores", "zunion I Z Z aggregate min withscores",
    "zinter 2 Z Z withscores?", "zinter 2 Z U weights D D aggregate max withscores", "zinter 2 Z Z weights D D withscores",
    "zdiff 2 Z Z withscores?", "zdiff 2 U Z withscores aggregate? sum?", "zintercard 2 Z U", "zintercard I Z Z limit I",
    "zunionstore Z 2 Z U weights D D", "zinterstore Z 2 Z Z aggregate min withscores?", "zdiffstore Z 2 Z Z",
    "zadd Y 3 F 3 F 3 V", "zadd Y 3 F 3 F 3 F", "zlexcount Y Q Q", "zrangebylex Y Q Q withscores?", "zrangebylex Y Q Q limit I I",
    "zrevrangebylex Y Q Q", "zrange Y Q Q bylex rev? limit I I", "zrangestore Z Y Q Q bylex rev?", "zremrangebylex Y Q Q",
    "blpop L L? 0.001", "brpop L L? 0.001", "blmove L L E E 0.001", "brpoplpush L L 0.001", "blmpop 0.001 2 L L E",
    "blmpop 0.001 I L E count I", "bzpopmin Z Z? 0.001", "bzpopmax Z Z? 0.001", "bzmpop 0.001 2 Z Z W count I",
    "blpop L -1", "brpoplpush L L x", "bzmpop nan I Z W",
];

/// The order in their replies is not promised. They are kept out of blocks, whose replies are compared whole.
const UNORDERED: [&str; 8] =
    ["smembers", "sinter", "sunion", "sdiff", "spop", "srandmember", "sscan", "zrandmember"];

/// Without their last word these are random.
const SHORT_FORMS: [&str; 4] = ["hrandfield", "spop", "srandmember", "zrandmember"];

/// Whatever the command does, none of these fails after a write: that Redis would keep, and Harbor not.
const WRAPPERS: &[&str] = &[
    "return redis.call(unpack(ARGV))",
    "return redis.pcall(unpack(ARGV))",
    "redis.setresp(3) return {redis.pcall(unpack(ARGV))}",
    "local ok, reply = pcall(redis.call, unpack(ARGV))\nreturn {ok, type(reply), reply, redis.pcall('type', KEYS[1])}",
    "local reply = redis.pcall(unpack(ARGV)) redis.pcall('rpush', KEYS[1], type(reply), #ARGV / 3) return reply",
];

struct Requests {
    rng: Rng,
    /// Each episode has keys of its own.
    episode: usize,
}

type Request = Vec<Vec<u8>>;

fn words(line: &str) -> Request {
    line.split(' ').map(Vec::from).collect()
}

fn is_unordered(request: &Request) -> bool {
    request.iter().any(|word| UNORDERED.iter().any(|name| word.eq_ignore_ascii_case(name.as_bytes())))
}

/// Sorts the pieces of a reply, if its order is not promised.
fn in_order(request: &Request, reply: String) -> String {
    if !is_unordered(request) {
        return reply;
    }
    let mut pieces = Vec::from_iter(reply.split(", ").flat_map(|piece| piece.split(['[', ']'])));
    pieces.sort_unstable();
    pieces.join(" ")
}

impl Requests {
    fn pick(&mut self, choices: &str) -> String {
        self.rng.choice(choices.split(' ').collect::<Vec<_>>()).unwrap().into()
    }

    fn text(&mut self, pieces: &str, most: usize) -> String {
        (0..self.rng.usize(..=most)).map(|_| self.pick(pieces)).collect()
    }

    fn word(&mut self, template: &str) -> Vec<u8> {
        let rarely = self.rng.u8(..8) == 0;
        match template {
            "Y" => format!("{}:Y", self.episode),
            "S" | "L" | "H" | "U" | "Z" if !rarely => format!("{}:{template}{}", self.episode, self.rng.u8(..2)),
            "S" | "L" | "H" | "U" | "Z" | "K" => {
                format!("{1}:{0}", self.pick("S0 S1 L0 L1 H0 H1 U0 U1 Z0 Z1"), self.episode)
            }
            "D" if rarely => self.pick("inf -inf +inf 1e308 1e400 1e-400 5e-324 1e30 1234567890123456789012345678901 4294967297 nan x "),
            "D" => self.pick("0 1 1 2 3 -1 -2 0.1 0.2 2.5 1e-7"),
            "P" if rarely => self.pick("( x nan (( 1e400 -0 (-0 [1 "),
            "P" => self.pick("( ") + &self.pick("-inf -inf +inf inf 0 1 2 3 -1 0.1"),
            "Q" if rarely => self.pick("a +a -a "),
            "Q" => self.pick("- - + + [a (a [ab (ab [b (b [c (7 [ ("),
            "A" => self.pick("nx xx gt lt ch ch incr incr NX"),
            "W" => self.pick("min max MIN MAX mid"),
            "V" if rarely => {
                return (0..self.rng.usize(..300))
                    .map(|_| self.rng.u8(128..) ^ self.rng.u8(..2) << 7)
                    .collect();
            }
            "V" => self.text("a b c 1 2", 9),
            "F" => self.pick("a b c ab 7 "),
            "I" | "N" if rarely => {
                self.pick("9223372036854775807 -9223372036854775808 9223372036854775808 01 +1 -0 x ")
            }
            // Redis overflows on the least integer as a rank.
            "I" | "R" => self.rng.i8(-6..7).to_string(),
            "J" => self.pick("0 0 1 5 20 -1 x"),
            "N" => self
                .pick("0.1 0.2 -0.3 1 17 -5 1e3 2.5e-7 1e30 .5 5. 123456.789 inf -inf nan 1e5000 1e-30 1e"),
            "T" => self.pick("4000000000 4000000001 5000000000 1 0 -1 9223372036854775807"),
            "M" => self.pick("4000000000000 4000000000499 4000000000500 1 0 x"),
            "X" => self.pick("0 -1 -100000 x 9223372036854775807"),
            "O" => self.pick("nx xx get keepttl persist NX ex"),
            "C" => self.pick("nx xx gt lt GT"),
            "E" => self.pick("left right LEFT RIGHT up"),
            "B" => self.pick("before after AFTER under"),
            "G" => self.text("* * ? a b [ab] [^a] [a-c] [c-a \\a \\ [ ]", 4),
            literal => literal.into(),
        }
        .into()
    }

    fn command(&mut self) -> Request {
        let mut request = Request::new();
        // Some episodes keep to the sets, which so have time to fill.
        let templates = if self.rng.usize(..4) < self.episode % 5 { SET_TEMPLATES } else { TEMPLATES };
        for template in self.rng.choice(templates).unwrap().split(' ') {
            if !template.ends_with('?') || self.rng.bool() {
                request.push(self.word(template.trim_end_matches('?')));
            }
        }
        match self.rng.u8(..40) {
            0 if request.len() > 1 && !SHORT_FORMS.iter().any(|name| request[0] == name.as_bytes()) => drop(request.pop()),
            1 => request.push("extra".into()),
            2 => request[0].make_ascii_uppercase(),
            _ => {}
        }
        // `EX` and a random value could make a key expire in the middle of the test.
        if request
            .windows(2)
            .any(|pair| pair[0] == b"ex" && pair[1].iter().all(u8::is_ascii_digit) && pair[1].len() < 9)
        {
            return self.command();
        }
        request
    }

    fn command_or_script(&mut self) -> Request {
        let command = self.command();
        // Redis 7.0 refuses most blocking pops in a script. Harbor runs them, as 7.2 does.
        if self.rng.u8(..5) > 0 || command[0][0].eq_ignore_ascii_case(&b'b') {
            return command;
        }
        let script = *self.rng.choice(WRAPPERS).unwrap();
        [
            vec![self.pick("eval eval eval eval_ro").into(), script.into(), "1".into(), self.word("L")],
            command,
        ]
        .concat()
    }

    fn block(&mut self) -> Vec<Request> {
        let mut commands: Vec<_> = (0..self.rng.usize(..5)).map(|_| self.command_or_script()).collect();
        commands.retain(|request| !is_unordered(request));
        let end = self.pick("exec exec exec exec exec discard");
        [vec![words("multi")], commands, vec![words(&end)]].concat()
    }
}

/// One connection to each.
struct Twins {
    redis: Client,
    harbor: Client,
}

impl Twins {
    fn connect(redis: &RealRedis, cluster: &Cluster, node: usize, protocol: u8) -> Twins {
        let mut twins = Twins { redis: Client::connect(redis.address), harbor: cluster.client(node) };
        for client in [&mut twins.redis, &mut twins.harbor] {
            assert!(client.ask(&format!("HELLO {protocol}")).contains(&format!("\"proto\", :{protocol}")));
        }
        twins
    }

    /// Sends the requests as one pipeline, and returns the last reply.
    #[track_caller]
    fn compare(&mut self, requests: &[Request]) -> String {
        let bytes: Vec<u8> = requests.iter().flat_map(|request| encode(request)).collect();
        self.redis.send(&bytes);
        self.harbor.send(&bytes);
        let mut reply = String::new();
        for request in requests {
            reply = in_order(request, self.redis.reply());
            assert_eq!(
                in_order(request, self.harbor.reply()),
                reply,
                "Harbor (left) and Redis differ on {}",
                request.join(&b' ').escape_ascii()
            );
        }
        reply
    }

    #[track_caller]
    fn compare_script(&mut self, script: &str, args: &[&str]) {
        self.compare(&[[&["eval", script, "0"], args].concat().into_iter().map(Vec::from).collect()]);
    }
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

#[test]
fn random_commands_pipelines_blocks_and_scripts() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(5);
    let (lanes, episodes) = (8, setting("HARBOR_EPISODES", 160) as usize);
    std::thread::scope(|scope| {
        for lane in 0..lanes {
            let (redis, cluster) = (&redis, &cluster);
            scope.spawn(move || {
                (lane..episodes).step_by(lanes).for_each(|number| episode(redis, cluster, number))
            });
        }
    });

    let mut twins = Twins::connect(&redis, &cluster, 1, 2);
    for pattern in ["*", "1?:[HL]*", "*[^0]"] {
        let [mut ours, mut theirs] =
            [&mut twins.harbor, &mut twins.redis].map(|client| strings(&client.call(&["KEYS", pattern])));
        ours.sort();
        theirs.sort();
        assert_eq!(ours, theirs);
    }
    twins.compare(&["flushall", "dbsize", "scan 0 count 1000", "flushall now"].map(words));
}

fn episode(redis: &RealRedis, cluster: &Cluster, number: usize) {
    let mut requests =
        Requests { rng: Rng::with_seed(setting("HARBOR_SEED", 1) << 32 | number as u64), episode: number };
    let mut clients = [(0, 2), (1, 3), (2, 2)]
        .map(|(node, protocol)| Twins::connect(redis, cluster, number + node, protocol));
    for _ in 0..30 {
        let pipeline = match requests.rng.u8(..4) {
            0 => vec![requests.command_or_script()],
            1 => requests.block(),
            _ => (0..requests.rng.usize(2..30)).map(|_| requests.command_or_script()).collect(),
        };
        clients[requests.rng.usize(..3)].compare(&pipeline);
    }
    // A rival gets in the way of a `WATCH` loop's first attempt. The second may run inside a turn.
    let [watcher, rival, _] = &mut clients;
    for rival_commands in [3, 0] {
        watcher.compare(&[vec!["watch".into(), requests.word("K"), requests.word("K"), requests.word("K")]]);
        watcher.compare(&[vec!["type".into(), requests.word("K")]]);
        rival.compare(&(0..rival_commands).map(|_| requests.command()).collect::<Vec<_>>());
        watcher.compare(&requests.block());
    }
}

#[test]
fn patterns_mean_what_they_do_in_lua() {
    const PROBE: &str = "local text, pattern, with = unpack(ARGV)
        local function try(...) local result = {pcall(...)} return result[1] and result or 'error' end
        local function all() local found = {} for a, b in text:gmatch(pattern) do found[#found + 1] = {a, b} end return found end
        return {try(string.find, text, pattern), try(string.find, text, pattern, -3), try(string.find, text, pattern, 2, true),
            try(string.match, text, pattern, 9), try(all), try(string.gsub, text, pattern, with),
            try(string.gsub, text, pattern, {a = 1, b = false}, 2), try(string.gsub, text, pattern, string.upper)}";
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    let mut twins = Twins::connect(&redis, &cluster, 0, 2);
    let mut random = Requests { rng: Rng::with_seed(setting("HARBOR_SEED", 1)), episode: 0 };
    for _ in 0..setting("HARBOR_EPISODES", 160) {
        let probes = (0..20).map(|_| {
            let pattern = random.text(
                "a b . %a %d %W %. [ab] [^a] [%d-] [a-c] []] * + - ? (a*) (.) (a(b?)) () ^ $ %1 %b() %f[%a] % [",
                5,
            );
            let (text, with) = (random.text("a a b c 1 . ( ) - ] ^", 10), random.text("x %0 %1 %2 %%", 3));
            ["eval", PROBE, "0", &text, &pattern, &with].map(Vec::from).to_vec()
        });
        twins.compare(&probes.collect::<Vec<_>>());
    }
}

#[test]
fn bit_and_cmsgpack_give_what_they_do_in_redis() {
    const BITS: &str = "local a, b, found = ARGV[1], ARGV[2], {}
        for name in ('tobit bnot bswap band bor bxor lshift rshift arshift rol ror tohex'):gmatch('%a+') do
            found[#found + 1] = bit[name](a + 0, b, 7)
        end
        return found";
    // The bytes are taken apart, and what they held is put together again.
    const BYTES: &str = "local function again(ok, ...) return ok and cmsgpack.pack(0, ...) or 'error' end
        return {again(pcall(cmsgpack.unpack, ARGV[1])), again(pcall(cmsgpack.unpack_one, ARGV[1], ARGV[2])),
            again(pcall(cmsgpack.unpack_limit, ARGV[1], ARGV[2], 1))}";
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    let mut twins = Twins::connect(&redis, &cluster, 0, 2);
    let mut random = Requests { rng: Rng::with_seed(setting("HARBOR_SEED", 1)), episode: 0 };
    for _ in 0..setting("HARBOR_EPISODES", 160) {
        let probes = (0..20).flat_map(|_| {
            let [a, b] = [(); 2].map(|()| match random.rng.u8(..3) {
                0 => random.pick("0 1 -1 2.5 3.5 -0.5 31 32 -8 2147483648 4294967295 1e15 1e300 0xff"),
                _ => (random.rng.i64(..) >> random.rng.u8(20..64)).to_string(),
            });
            let bytes = (0..random.rng.usize(..12)).map(|_| {
                let markers = b"\x81\x90\x91\x92\xa1\xc0\xc2\xc3\xc4\xca\xcb\xcc\xcd\xce\xcf\xd0\xd1\xd2\xd3\xd9\xda\xdc\xde\xff";
                if random.rng.bool() { random.rng.u8(..3) } else { *random.rng.choice(markers).unwrap() }
            });
            let (bytes, number) = (bytes.collect(), random.rng.i8(-1..4).to_string().into());
            let eval = |script, args: [_; 2]| [["eval", script, "0"].map(Vec::from).into(), Vec::from(args)].concat();
            [eval(BITS, [a.into(), b.into()]), eval(BYTES, [bytes, number])]
        });
        twins.compare(&probes.collect::<Vec<_>>());
    }
}

#[test]
fn scripts_convert_values_and_report_errors_alike() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    for protocol in [2, 3] {
        let mut twins = Twins::connect(&redis, &cluster, 0, protocol);
        for script in include_str!("scripts.lua").lines().filter(|line| !line.starts_with("--")) {
            twins.compare_script(&script.replace(" NEWLINE ", "\n"), &["7", "a b"]);
        }
    }
}

#[test]
fn connection_commands_and_misuse_are_answered_alike() {
    const DIGEST: &str = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db";
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(3);
    let mut twins = Twins::connect(&redis, &cluster, 0, 2);
    let lines = "exec; discard; multi; multi; watch a; unwatch; ping; exec; multi; get; exec; multi; reset; exec; \
        auth a; auth a b; auth default b; auth a b c; hello 4; hello x; hello 2 nonsense; hello 2 auth a b; client getname; \
        client setname berth; client getname; client setname a\tb; client; client nonsense; config get; config get databases; \
        config get nothing; select 0; script; script load; script nonsense; script flush now; script kill; eval x -1; eval x 2; \
        eval x y; evalsha x 0; scan x; scan 0 count 0; scan 0 match; keys; command getkeys mset a 1 b 2; command info nonsense; \
        function flush; function flush async; function list; config resetstat; config set save ; config set save; \
        config set list-max-ziplist-size 5 set-max-intset-entries 512; slowlog reset; latency reset; memory purge; \
        client no-evict on; client no-evict maybe; client unpause";
    twins.compare(&lines.split("; ").map(words).collect::<Vec<_>>());

    let uses = [format!("script exists {DIGEST} x"), format!("evalsha {} 0", DIGEST.to_uppercase())]
        .map(|line| words(&line));
    let mut elsewhere = Twins::connect(&redis, &cluster, 1, 2);
    for change in
        [&["script", "load", "return 1"][..], &["script", "flush"], &["eval", "return 1", "0"], &["flushall"]]
    {
        twins.compare(&[change.iter().map(|&word| word.into()).collect()]);
        elsewhere.compare(&uses);
    }
}

#[test]
fn times_to_live_agree() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    let mut twins = Twins::connect(&redis, &cluster, 0, 2);
    let lines = "set a 1; set a 1 ex 1000; incr a; set a 1 px 2000000; setex a 3000 1; psetex a 4000000 1; getex a ex 5000; \
        getex a px 6000000; expire a 7000; pexpire a 8000000 gt; expire a 9000 lt; set a 2 keepttl; getset a 3; del a";
    for line in lines.split("; ") {
        twins.compare(&[words(line)]);
        for (command, slack) in [("ttl a", 60), ("pttl a", 60_000)] {
            let (ours, theirs) = (number(&twins.harbor.ask(command)), number(&twins.redis.ask(command)));
            assert!(
                (ours - theirs).abs() <= if theirs < 0 { 0 } else { slack },
                "after {line}: {ours} and {theirs}"
            );
        }
    }
}
