//! Random stream commands go to a real Redis and to different nodes of a Harbor cluster, as in `against_redis.rs`.
//!
//! Ids are given, or follow one that lies in a far year. An entry is idle for no time or for weeks.

use crate::against_redis::{Twins, setting};
use crate::cluster::Cluster;
use crate::requests::{Request, words};
use crate::tools::RealRedis;
use fastrand::Rng;

/// Capital letters are filled in by [`Streams::word`]. A word before `?` is left out half the time.
#[rustfmt::skip]
const TEMPLATES: &[&str] = &[
    "xadd S N F V", "xadd S N F V", "xadd S N F V F V", "xadd S nomkstream N F V", "xadd S I F V", "xadd S maxlen W? L N F V",
    "xadd S minid W? O N F V", "xadd S maxlen W L limit C N F V", "xadd S limit C N F", "xadd S maxlen L minid I N F V",
    "xtrim S maxlen W? L", "xtrim S minid W? O", "xtrim S minid W O limit C", "xtrim S limit C", "xdel S I I? I?", "xdel S I",
    "xlen S", "xrange S B B", "xrange S B + count C", "xrevrange S B B count C", "xrevrange S + B count C", "xrange S - + count",
    "xsetid S N", "xsetid S I", "xsetid S N entriesadded A maxdeletedid I", "xsetid S N maxdeletedid I",
    "xread streams S R", "xread count C streams S S R R", "xread block T streams S R", "xread noack? streams S S R",
    "xread group G U streams S R", "xreadgroup count C noack streams S >",
    "xgroup create S G D mkstream?", "xgroup create S G D entriesread A mkstream?", "xgroup setid S G D",
    "xgroup setid S G D entriesread A", "xgroup destroy S G", "xgroup createconsumer S G U", "xgroup delconsumer S G U",
    "xreadgroup group G U count C streams S >", "xreadgroup group G U count C streams S >", "xreadgroup group G U streams S >",
    "xreadgroup group G U noack count C block T streams S S > >", "xreadgroup group G U count C streams S R",
    "xreadgroup group G U streams S S 0 >", "xack S G I I? I?", "xack S G I I I I I I", "xpending S G", "xpending S G B B C U?",
    "xpending S G - + C U?", "xpending S G idle M - + C U?", "xclaim S G U M I I? I? X? X?", "xclaim S G U M I I I idle Y X?",
    "xclaim S G U M I retrycount C X?", "xclaim S G U 0 I time 5 lastid I", "xautoclaim S G U M B justid?",
    "xautoclaim S G U M B count C justid?", "xinfo stream S", "xinfo stream S full", "xinfo stream S full count C", "xinfo groups S",
    "xinfo groups S", "xinfo consumers S G", "type S", "exists S",
];

/// These would keep a stream from growing.
const RARE_TEMPLATES: &[&str] =
    &["del S", "rename S S", "copy S S replace", "set S 1", "lpush S 1", "xtrim S maxlen 0", "pexpireat S 1"];

const WRAPPERS: [&str; 2] = ["return redis.call(unpack(ARGV))", "return {redis.pcall(unpack(ARGV))}"];

struct Streams {
    rng: Rng,
    episode: usize,
    /// The time in the last id that it has made up.
    clock: u64,
    /// About how many entries and consumers there are. Many lie in the tree.
    scale: u64,
}

impl Streams {
    fn pick(&mut self, choices: &str) -> String {
        self.rng.choice(Vec::from_iter(choices.split(' '))).unwrap().into()
    }

    fn word(&mut self, template: &str) -> Vec<u8> {
        let rarely = self.rng.u8(..25) == 0;
        match template {
            "S" => format!("{}:{}", self.episode, u8::from(self.rng.u8(..4) == 0)),
            "G" => self.pick(if rarely { "none g" } else { "g g g g2" }),
            "U" => {
                format!(
                    "c{:-<1$}",
                    self.rng.u64(..2 + self.scale / 4),
                    if self.scale > 500 { 200 } else { 1 }
                )
            }
            "I" | "N" | "B" | "O" if rarely => self.pick(
                "0 0-0 0-1 - + x 1- -1 1-2-3 (+ (0-0 ( 18446744073709551616 +5 05 5-* 1-18446744073709551615",
            ),
            "N" => {
                self.clock += self.rng.u64(..3);
                format!("{}-*", self.clock)
            }
            "I" => {
                let back = self.rng.u64(..=self.scale) >> self.rng.u8(..3);
                self.clock.saturating_sub(back).to_string() + &self.pick("  -0 -1")
            }
            "O" => self.clock.saturating_sub(self.scale / 2 + self.rng.u64(..=self.scale)).to_string(),
            "B" if self.rng.u8(..3) == 0 => self.pick("- +"),
            "B" => return [self.pick("(  ").into(), self.word("I")].concat(),
            "R" | "D" if self.rng.bool() => self.pick(if rarely { "> + -" } else { "$ 0 0" }),
            "R" | "D" => return self.word("I"),
            "T" if rarely => self.pick("-1 x"),
            "L" | "C" | "A" | "M" | "Y" if rarely => self.pick("-1 -2 x 9223372036854775807"),
            "L" => (self.scale / 2 + self.rng.u64(..self.scale)).to_string(),
            "C" => (self.rng.u64(..self.scale) >> self.rng.u8(..4)).to_string(),
            "A" => self.rng.u64(..self.scale * 3).to_string(),
            "M" => self.pick("0 0 1000000000"),
            "Y" => self.pick("0 2500000000"),
            "T" => "1".into(),
            "W" => self.pick("~ ~ ="),
            "X" => self.pick(if rarely { "idle nonsense" } else { "force justid" }),
            "F" => self.pick("a b a7 "),
            "V" if rarely => return (0..self.rng.usize(..9000)).map(|_| self.rng.u8(128..)).collect(),
            "V" => "v".repeat(self.rng.usize(..self.episode % 3 * 200 + 5)),
            literal => literal.into(),
        }
        .into()
    }

    fn fill_in(&mut self, template: &str) -> Request {
        let kept = Vec::from_iter(template.split(' ').filter(|word| !word.ends_with('?') || self.rng.bool()));
        kept.into_iter().map(|word| self.word(word.trim_end_matches('?'))).collect()
    }

    fn command(&mut self) -> Request {
        let templates = if self.rng.u8(..120) == 0 { RARE_TEMPLATES } else { TEMPLATES };
        let template = self.rng.choice(templates).unwrap();
        let mut request = self.fill_in(template);
        match self.rng.u8(..40) {
            0 if request.len() > 2 => drop(request.pop()),
            1 => request.push("extra".into()),
            2 => request[0].make_ascii_uppercase(),
            // Redis 7.0 refuses `BLOCK` in a script.
            3..8 if !template.contains("block") => {
                let script = *self.rng.choice(&WRAPPERS).unwrap();
                request.splice(..0, ["eval", script, "0"].map(Vec::from));
            }
            _ => {}
        }
        request
    }

    fn pipeline(&mut self) -> Vec<Request> {
        let count = self.rng.usize(1..12);
        match self.rng.u8(..10) {
            0 => (0..self.rng.u64(..self.scale)).map(|_| self.fill_in("xadd S N F V")).collect(),
            1 => (0..self.scale / 4)
                .map(|_| self.fill_in("xreadgroup group G U count 2 streams S >"))
                .collect(),
            2 => [vec![words("multi")], (0..count).map(|_| self.command()).collect(), vec![words("exec")]]
                .concat(),
            _ => (0..count).map(|_| self.command()).collect(),
        }
    }
}

/// Counts times and spans in units of 11 days, and hides what describes Redis's memory.
fn roughly(reply: String) -> String {
    let mut before = "";
    let pieces = reply.split(", ").map(|piece| {
        let (digits, is_time) =
            (piece.trim_end_matches(']'), before.starts_with("\"c") && before != "\"consumers\"");
        let is_rough = is_time || before == "\"idle\"" || before.starts_with("\"radix");
        before = piece;
        match digits.strip_prefix(':').and_then(|it| it.parse::<i64>().ok()) {
            Some(number) if is_rough || number >> 40 == 1 => {
                format!("{}{}", number / 1_000_000_000, &piece[digits.len()..])
            }
            _ => piece.into(),
        }
    });
    Vec::from_iter(pieces).join(", ")
}

/// With one entry in each of its nodes, Redis's `~` trims exactly, as Harbor's does.
fn exact_redis() -> Option<RealRedis> {
    let redis = RealRedis::start()?;
    let reply = crate::client::Client::connect(redis.address).ask("config set stream-node-max-entries 1");
    assert_eq!(reply, "+OK");
    Some(redis)
}

#[test]
fn random_stream_commands() {
    let Some(redis) = exact_redis() else { return };
    let cluster = Cluster::start(3);
    let (lanes, episodes) = (6, setting("HARBOR_EPISODES", 48) as usize);
    std::thread::scope(|scope| {
        for lane in 0..lanes {
            let (redis, cluster) = (&redis, &cluster);
            scope.spawn(move || {
                (lane..episodes).step_by(lanes).for_each(|number| episode(redis, cluster, number))
            });
        }
    });
}

fn episode(redis: &RealRedis, cluster: &Cluster, number: usize) {
    let rng = Rng::with_seed(setting("HARBOR_SEED", 1) << 32 | number as u64);
    let mut streams =
        Streams { rng, episode: number, clock: 1, scale: [6, 6, 6, 20, 6, 20, 150, 700][number % 8] };
    let mut clients =
        [(0, 2), (1, 3), (2, 2)].map(|(node, protocol)| Twins::connect(redis, cluster, node, protocol));
    let home = words(&format!("select {}", number % 5 / 4));
    clients.iter_mut().for_each(|twins| drop(twins.compare(std::slice::from_ref(&home))));
    for round in 0..60 {
        let mut pipeline = streams.pipeline();
        if round % 10 == 0 {
            pipeline.push(streams.fill_in("xgroup create S G 0 mkstream"));
        }
        // Redis's usual limit is 100 of its nodes.
        pipeline
            .retain(|it| streams.scale < 100 || !it.contains(&b"~".into()) || it.contains(&b"limit".into()));
        clients[streams.rng.usize(..3)].compare_by(&pipeline, |_, reply| roughly(reply));
    }
    let all = [0, 1].map(|key| words(&format!("xinfo stream {number}:{key} full count 0")));
    clients[0].compare_by(&all, |_, reply| roughly(reply));
}

#[test]
fn ids_at_the_ends_of_their_range_and_misuse() {
    let Some(redis) = exact_redis() else { return };
    let cluster = Cluster::start(1);
    let lines = "xadd s 0-* a 1; xadd s 4000000000000-5 a 1; xadd s * a 1; xadd s 4000000000000-18446744073709551615 a 1; \
        xadd s * a 1; xadd s 18446744073709551615-18446744073709551615 a 1; xadd s * a 1; \
        xrange s (18446744073709551615-18446744073709551615 +; xread streams s 18446744073709551615-18446744073709551615; \
        xgroup create s g 0; xreadgroup group g c streams s 18446744073709551615-18446744073709551615; xrevrange s + -; \
        xgroup; xgroup nonsense; xinfo; xinfo nonsense s; xinfo stream s nonsense; command getkeys xread streams a b 0 0; \
        command getkeys xreadgroup group streams c streams a 0; command getkeys xgroup create a g 0; xtrim s maxlen 0; \
        exists s; xadd t maxlen 1 a; xadd t maxlen ~ 1 *; xtrim s maxlen ~; get s";
    for protocol in [2, 3] {
        let mut twins = Twins::connect(&redis, &cluster, 0, protocol);
        twins.compare(&lines.split("; ").chain(["del s"]).map(words).collect::<Vec<_>>());
        twins.compare(&[words("xadd s 1 a 1")]);
        twins.compare_script("redis.setresp(3) return redis.call('xread', 'streams', 's', 0)", &[]);
        twins.compare(&[words("del s")]);
    }
}
