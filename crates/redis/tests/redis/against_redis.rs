//! The same requests go to a real Redis and to different nodes of a Harbor cluster. Every reply must be the
//! same, byte for byte.
//!
//! The requests avoid only what `docs/redis.md` lists as different, what is random, and what depends on the
//! moment: so keys expire long ago or in a far year. `HARBOR_SEED` and `HARBOR_EPISODES` make other runs.

use crate::client::{Client, encode, number, strings};
use crate::cluster::Cluster;
use crate::requests::{Request, Requests, in_order, words};
use crate::tools::RealRedis;

/// One connection to each.
pub struct Twins {
    redis: Client,
    harbor: Client,
}

impl Twins {
    pub fn connect(redis: &RealRedis, cluster: &Cluster, node: usize, protocol: u8) -> Twins {
        let mut twins = Twins { redis: Client::connect(redis.address), harbor: cluster.client(node) };
        for client in [&mut twins.redis, &mut twins.harbor] {
            assert!(client.ask(&format!("HELLO {protocol}")).contains(&format!("\"proto\", :{protocol}")));
        }
        twins
    }

    /// Sends the requests as one pipeline, and returns the last reply.
    #[track_caller]
    pub fn compare(&mut self, requests: &[Request]) -> String {
        self.compare_by(requests, in_order)
    }

    /// The same, with what may differ taken out of each reply.
    #[track_caller]
    pub fn compare_by(&mut self, requests: &[Request], essence: fn(&Request, String) -> String) -> String {
        let bytes: Vec<u8> = requests.iter().flat_map(|request| encode(request)).collect();
        self.redis.send(&bytes);
        self.harbor.send(&bytes);
        let mut reply = String::new();
        for request in requests {
            reply = essence(request, self.redis.reply());
            assert_eq!(
                essence(request, self.harbor.reply()),
                reply,
                "Harbor (left) and Redis differ on {}",
                request.join(&b' ').escape_ascii()
            );
        }
        reply
    }

    #[track_caller]
    pub fn compare_script(&mut self, script: &str, args: &[&str]) {
        self.compare(&[[&["eval", script, "0"], args].concat().into_iter().map(Vec::from).collect()]);
    }
}

pub fn setting(name: &str, default: u64) -> u64 {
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
    for (database, pattern) in
        [0, 1, 5].into_iter().flat_map(|it| ["*", "1?:[HL]*", "*[^0]"].map(|glob| (it, glob)))
    {
        twins.compare(&[words(&format!("select {database}")), words("dbsize")]);
        let [mut ours, mut theirs] =
            [&mut twins.harbor, &mut twins.redis].map(|client| strings(&client.call(&["KEYS", pattern])));
        ours.sort();
        theirs.sort();
        assert_eq!(ours, theirs);
    }
    twins.compare(&["flushall", "dbsize", "scan 0 count 1000", "flushall now"].map(words));
}

fn episode(redis: &RealRedis, cluster: &Cluster, number: usize) {
    let mut requests = Requests::new(setting("HARBOR_SEED", 1) << 32 | number as u64, number);
    let mut clients = [(0, 2), (1, 3), (2, 2)]
        .map(|(node, protocol)| Twins::connect(redis, cluster, number + node, protocol));
    // A client that has drawn a `SELECT` comes back after that pipeline, so that all work on the same keys.
    let home = [words(&format!("select {}", [0, 1, 5][number % 3]))];
    clients.iter_mut().for_each(|twins| drop(twins.compare(&home)));
    clients[0].compare(&requests.filling());
    for _ in 0..30 {
        let pipeline = match requests.rng.u8(..4) {
            0 if requests.rng.u8(..3) == 0 => requests.filling(),
            0 => vec![requests.command_or_script()],
            1 => requests.block(),
            _ => (0..requests.rng.usize(2..30)).map(|_| requests.command_or_script()).collect(),
        };
        clients[requests.rng.usize(..3)].compare(&[pipeline, home.to_vec()].concat());
    }
    // A rival gets in the way of a `WATCH` loop's first attempt. The second may run inside a turn.
    let [watcher, rival, _] = &mut clients;
    for rival_commands in [3, 0] {
        watcher.compare(&[vec!["watch".into(), requests.word("K"), requests.word("K"), requests.word("K")]]);
        watcher.compare(&[vec!["type".into(), requests.word("K")]]);
        rival.compare(&(0..rival_commands).map(|_| requests.command()).collect::<Vec<_>>());
        watcher.compare(&[requests.block(), home.to_vec()].concat());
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
    let mut random = Requests::new(setting("HARBOR_SEED", 1), 0);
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
    let mut random = Requests::new(setting("HARBOR_SEED", 1), 0);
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
fn databases_are_selected_listed_and_flushed_alike() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(3);
    let [mut twins, mut rival] = [0, 1].map(|node| Twins::connect(&redis, &cluster, node, 2));
    let lines = |text: &str| Vec::from_iter(text.split("; ").map(words));
    twins.compare(&lines(
        "set a zero; select 15; set a last; select 16; get a; select 1; get a; set a one pxat 4000000000000; \
         dbsize; keys *; keys ?; scan 0 count 1000 match a; move a 1; move a 0; move a 16; move a x; move b 2; move a 2; \
         select 2; pexpiretime a; copy a a; copy a a db 2; copy a a db 0; copy a a db 3 db 1; copy a b db 16; \
         multi; select 0; get a; select 16; get a; select 15; exec; get a; multi; select 1; discard; get a; \
         multi; select 1; nonsense; exec; get a; reset; get a; command getkeys move a 1; command getkeys copy a b db 1",
    ));
    twins.compare(&lines("select 1"));
    let script = "local before = redis.call('get', KEYS[1]) redis.call('select', 0) redis.pcall('select', 16) \
                  redis.call('set', 'b', KEYS[1]) return {KEYS[1], before, redis.call('get', KEYS[1])}";
    let eval = ["eval", script, "1", "a"].map(Vec::from).to_vec();
    twins.compare(&[eval.clone(), words("mget a b"), words("multi"), eval, words("mget a b"), words("exec")]);
    // A `WATCH` stays with the database in which it was given, and a block that fails selects nothing.
    for change in [
        "select 0; set a changed",
        "select 1; set a changed",
        "select 0; flushdb",
        "select 1; flushdb",
        "select 2; move a 1",
    ] {
        twins.compare(&lines("select 1; watch a; select 15"));
        rival.compare(&lines(change));
        twins.compare(&lines("multi; select 3; incr wins; exec; mget a wins"));
    }
    for flush in ["flushdb now", "flushdb async", "flushall"] {
        twins.compare(&lines(flush));
        (0..16)
            .for_each(|database| drop(rival.compare(&lines(&format!("select {database}; dbsize; get a")))));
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

#[test]
fn ranges_by_name_among_different_scores() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    let (mut twins, mut rng) = (Twins::connect(&redis, &cluster, 0, 2), fastrand::Rng::with_seed(1));
    for _ in 0..300 {
        let members = Vec::from_iter((0..6).map(|_| format!("{} {}", rng.u8(..3), rng.char('a'..='h'))));
        let [low, high] = [(); 2].map(|()| match rng.usize(..8) {
            end @ 0..2 => ["-", "+"][end].to_owned(),
            other => format!("{}{}", ["[", "("][other % 2], rng.char('a'..='h')),
        });
        let lines = format!(
            "del z;zadd z {};zrangebylex z {low} {high};zrevrangebylex z {high} {low} limit 1 3;\
             zlexcount z {low} {high};zremrangebylex z {low} {high};zrange z 0 -1",
            members.join(" ")
        );
        twins.compare(&Vec::from_iter(lines.split(';').map(words)));
    }
}

#[test]
fn the_corners_of_lua_s_library() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    for protocol in [2, 3] {
        let mut twins = Twins::connect(&redis, &cluster, 0, protocol);
        for script in [
            "return {big_number = '12\\r\\n3'}",
            "return {{verbatim_string = {format = 'md', string = 'hi'}}, {verbatim_string = {}}}",
            "local s = 0 table.foreach({1, a = 2}, function(_, v) s = s + v end) return s",
            "return table.foreachi({5, 6, 7}, function(i, v) if v > 5 then return i end end)",
            "for word in string.gfind('a b', '%a') do return word end",
            "return {collectgarbage('count') > 0, gcinfo() > 0, collectgarbage(), collectgarbage('restart')}",
            "cjson.encode_keep_buffer(false) return cjson.encode({1})",
            r"return {{err = 'E a\0b'}, redis.error_reply('a\0 b').err, redis.status_reply('a\0b')}",
            r"error('a\0b')",
            "return {xpcall(error, error)}",
            "return {{xpcall(error, nil)}, {xpcall(error, 5)}, {xpcall(function() return 1, 2 end, nil)}}",
            "return {xpcall(error, function() redis.call('nope') end)}",
            "local n = 0 return {xpcall(error, function(e) n = n + 1 if n < 3 then error(n, 0) end return e end)}",
        ] {
            twins.compare_script(script, &[]);
        }
    }
}

#[test]
fn cjson_has_the_same_settings() {
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    let mut twins = Twins::connect(&redis, &cluster, 0, 2);
    for setting in [
        "encode_number_precision()",
        "encode_number_precision(3)",
        "encode_number_precision(15)",
        "encode_max_depth(1)",
        "decode_max_depth('1')",
        "decode_max_depth({})",
        "encode_sparse_array()",
        "encode_sparse_array(true)",
        "encode_sparse_array('off', 0)",
        "encode_sparse_array(nil, 1, 2)",
        "encode_invalid_numbers(true)",
        "encode_invalid_numbers('null')",
        "encode_invalid_numbers('maybe')",
        "decode_invalid_numbers(false)",
        "encode_keep_buffer()",
    ] {
        for work in [
            "encode(12.3456)",
            "encode({1 / 0, -1 / 0})",
            "encode({{[1.2345] = 1}})",
            "encode({[20] = 1})",
            "encode({[3] = 1})",
            "decode('[[1]]')",
            "decode('0x10')",
            "decode('-012')",
            "decode('+1')",
            "decode('-inf') < 0",
        ] {
            let script = format!(
                "local json = cjson.new() local function try(work) local all = {{pcall(work)}} \
                    if not all[1] then all[2] = all[2]:gsub('^user_script:1: ', '') end return all end \
                return {{try(function() local a, b, c = json.{setting} return a, b, c end), \
                    try(function() return json.{work} end), cjson.encode(12.3456)}}"
            );
            twins.compare_script(&script, &[]);
        }
    }
}

#[test]
fn json_is_decoded_as_by_cjson() {
    const PROBE: &str = "local ok, value = pcall(cjson.decode, ARGV[1])
        if not ok then return value:match('Expected.*') end
        return type(value) == 'number' and tostring(value) or {pcall(function() return #cjson.encode(value) end) and value}";
    const PIECES: &str = "[ ] { } , : \" \"a\" \"a\": \t \\ \\n \\u00e9 \\ud83d\\ude00 \\ud83d \\u0 é 1 -0 01 +1 .5 1e3 0x1f - \
                          Infinity -inf true nul null false";
    let Some(redis) = RealRedis::start() else { return };
    let cluster = Cluster::start(1);
    let (mut twins, mut rng) = (Twins::connect(&redis, &cluster, 0, 2), fastrand::Rng::with_seed(1));
    let pieces = Vec::from_iter(PIECES.split(' '));
    let requests = (0..3000).map(|_| {
        let inner = String::from_iter((0..rng.usize(1..4)).map(|_| pieces[rng.usize(..pieces.len())]));
        let json = ["_", "\"_\"", "[_]", "{_}", "{\"k\": [1, _]}"][rng.usize(..5)].replace('_', &inner);
        Vec::from(["eval", PROBE, "0", &json].map(Vec::from))
    });
    Vec::from_iter(requests).chunks(100).for_each(|some| drop(twins.compare(some)));
}
