//! Random requests, for `against_redis.rs`.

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
    "copy K K db J", "move K J", "expireat K T C? C?", "pexpireat K M C?", "expire K X C?", "pexpire K X", "persist K",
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
    "zunion 2 Z Z withscores?", "zunion 3 Z U Z weights d d d withscores", "zunion I Z Z aggregate min withscores",
    "zinter 2 Z Z withscores?", "zinter 2 Z U weights d d aggregate max withscores", "zinter 2 Z Z weights d d withscores",
    "zdiff 2 Z Z withscores?", "zdiff 2 U Z withscores aggregate? sum?", "zintercard 2 Z U", "zintercard I Z Z limit I",
    "zunionstore Z 2 Z U weights d d", "zinterstore Z 2 Z Z aggregate min withscores?", "zdiffstore Z 2 Z Z",
    "zadd Y 3 F 3 F 3 V", "zadd Y 3 F 3 F 3 F", "zlexcount Y Q Q", "zrangebylex Y Q Q withscores?", "zrangebylex Y Q Q limit I I",
    "zrevrangebylex Y Q Q", "zrange Y Q Q bylex rev? limit I I", "zrangestore Z Y Q Q bylex rev?", "zremrangebylex Y Q Q",
    "blpop L L? 0.001", "brpop L L? 0.001", "blmove L L E E 0.001", "brpoplpush L L 0.001", "blmpop 0.001 2 L L E",
    "blmpop 0.001 I L E count I", "bzpopmin Z Z? 0.001", "bzpopmax Z Z? 0.001", "bzmpop 0.001 2 Z Z W count I",
    "blpop L -1", "brpoplpush L L x", "bzmpop nan I Z W",
];

/// The order in their replies is not promised. They are kept out of blocks, whose replies are compared whole.
const UNORDERED: [&str; 8] =
    ["smembers", "sinter", "sunion", "sdiff", "spop", "srandmember", "sscan", "zrandmember"];

/// Of a large set these give a part, and not the one that Redis gives.
const PARTIAL: [&str; 5] = ["spop", "srandmember", "sscan", "zrandmember", "zscan"];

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

pub struct Requests {
    pub rng: Rng,
    /// Each episode has keys of its own.
    episode: usize,
    /// Whether the sets have so many members that they lie in many objects.
    is_large: bool,
}

pub type Request = Vec<Vec<u8>>;

pub fn words(line: &str) -> Request {
    line.split(' ').map(Vec::from).collect()
}

fn is_unordered(request: &Request) -> bool {
    request.iter().any(|word| UNORDERED.iter().any(|name| word.eq_ignore_ascii_case(name.as_bytes())))
}

/// Sorts the pieces of a reply, if its order is not promised.
pub fn in_order(request: &Request, reply: String) -> String {
    if !is_unordered(request) {
        return reply;
    }
    let mut pieces = Vec::from_iter(reply.split(", ").flat_map(|piece| piece.split(['[', ']'])));
    pieces.sort_unstable();
    pieces.join(" ")
}

impl Requests {
    pub fn new(seed: u64, episode: usize) -> Requests {
        Requests { rng: Rng::with_seed(seed), episode, is_large: episode % 20 == 4 }
    }

    /// Fills the sets of a large episode.
    pub fn filling(&mut self) -> Vec<Request> {
        let fillings =
            [("sadd U", "F"), ("sadd U", "F"), ("zadd Z", "D F"), ("zadd Z", "D F"), ("zadd Y", "3 F")];
        let mut requests = Vec::new();
        for (start, member) in fillings.into_iter().filter(|_| self.is_large).collect::<Vec<_>>() {
            let template = format!("{start}{}", format!(" {member}").repeat(self.rng.usize(100..900)));
            requests.push(template.split(' ').map(|word| self.word(word)).collect());
        }
        requests
    }

    pub fn pick(&mut self, choices: &str) -> String {
        self.rng.choice(choices.split(' ').collect::<Vec<_>>()).unwrap().into()
    }

    pub fn text(&mut self, pieces: &str, most: usize) -> String {
        (0..self.rng.usize(..=most)).map(|_| self.pick(pieces)).collect()
    }

    pub fn word(&mut self, template: &str) -> Vec<u8> {
        let rarely = self.rng.u8(..8) == 0;
        match template {
            "F" if self.is_large => format!("{:-<1$}", self.rng.u16(..1000), 1 + 40 * usize::from(rarely)),
            "I" if self.is_large && !rarely => (self.rng.i16(-700..700) >> self.rng.u8(..8)).to_string(),
            // A large sorted set in Redis keeps the sign of a zero, which a small one drops, as Harbor does.
            "d" if self.is_large => self.pick("1 2 0.1 3.5"),
            "d" => return self.word("D"),
            "D" if self.is_large => (f64::from(self.rng.i16(-300..300)) / 4.0).to_string(),
            "P" if self.is_large && !rarely => self.pick("( ") + &self.rng.i8(-80..80).to_string(),
            "Q" if self.is_large && !rarely => self.pick("( [") + &self.rng.u8(..100).to_string(),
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

    pub fn command(&mut self) -> Request {
        let mut request = Request::new();
        // Some episodes keep to the sets, which so have time to fill.
        let templates = if self.rng.usize(..4) < self.episode % 5 { SET_TEMPLATES } else { TEMPLATES };
        for template in self.rng.choice(templates).unwrap().split(' ') {
            if !template.ends_with('?') || self.rng.bool() {
                request.push(self.word(template.trim_end_matches('?')));
            }
        }
        match self.rng.u8(..40) {
            0 if request.len() > 1 && !SHORT_FORMS.iter().any(|name| request[0] == name.as_bytes()) => {
                drop(request.pop())
            }
            1 => request.push("extra".into()),
            2 => request[0].make_ascii_uppercase(),
            _ => {}
        }
        // `EX` and a random value could make a key expire in the middle of the test.
        if request
            .windows(2)
            .any(|pair| pair[0] == b"ex" && pair[1].iter().all(u8::is_ascii_digit) && pair[1].len() < 9)
            || self.is_large && PARTIAL.iter().any(|name| request[0].eq_ignore_ascii_case(name.as_bytes()))
        {
            return self.command();
        }
        request
    }

    pub fn command_or_script(&mut self) -> Request {
        let command = self.command();
        // Redis 7.0 refuses most blocking pops in a script. Harbor runs them, as 7.2 does.
        if self.rng.u8(..5) > 0 || command[0][0].eq_ignore_ascii_case(&b'b') {
            return command;
        }
        let script = *self.rng.choice(WRAPPERS).unwrap();
        [vec![self.pick("eval eval eval eval_ro").into(), script.into(), "1".into(), self.word("L")], command]
            .concat()
    }

    pub fn block(&mut self) -> Vec<Request> {
        let mut commands: Vec<_> = (0..self.rng.usize(..5)).map(|_| self.command_or_script()).collect();
        commands.retain(|request| !is_unordered(request));
        let end = self.pick("exec exec exec exec exec discard");
        [vec![words("multi")], commands, vec![words(&end)]].concat()
    }
}
