//! An input is a few Redis requests, mangled word by word or byte by byte, and cut in two at random.
//! Whatever comes back must be well-formed.

use super::{Counts, scratch};
use crate::mangle::mangle;
use fastrand::Rng;
use futures_lite::future::block_on;
use harbor::Harbor;
use harbor_redis::host::{Clock, Host, Output};
use harbor_redis::{Service, Session};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

const INPUTS: usize = 5000;
/// One request a line. A word's spaces are written `·`.
const REQUESTS: &str = include_str!("requests.txt");
const EXTREMES: &str = "0 1 -1 2 255 256 70000 2147483648 -2147483649 9223372036854775807 -9223372036854775808 \
                        18446744073709551615 4611686018427387904 1e4900 -1e-4940 0x1p3 inf nan -0 ";

/// Hangs up on a command that makes it wait, as a blocking pop may for ever.
struct Impatient(Vec<u8>, Arc<dyn Clock>);

impl Write for Impatient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Output for Impatient {
    async fn has_hung_up(&mut self) {
        self.1.sleep(Duration::from_millis(2)).await;
    }
}

pub fn episode(rng: &mut Rng, counts: &mut Counts) {
    let dir = scratch();
    let harbor = Harbor::open(dir.path()).expect("the node starts");
    let (service, clock) = (Service::new(&harbor), Host::clock(&harbor));
    let word = |word: &str| word.replace('·', " ").into_bytes();
    let samples: Vec<Vec<Vec<u8>>> =
        REQUESTS.lines().map(|line| line.split(' ').map(word).collect()).collect();
    let mut session = Session::new(&service);
    for _ in 0..INPUTS {
        let mut input: Vec<u8> = (0..rng.usize(1..4)).flat_map(|_| request(rng, &samples)).collect();
        let garbled = rng.u8(..3) == 0;
        if garbled {
            let other = request(rng, &samples);
            mangle(rng, &mut input, &other);
        }
        let (mut output, (early, late)) =
            (Impatient(Vec::new(), clock.clone()), input.split_at(rng.usize(..=input.len())));
        let mut goes_on = |bytes| {
            block_on(session.receive(bytes, &mut output)).expect("a vector takes any write").is_continue()
        };
        // Garbage may leave the parser waiting for megabytes, which would swallow the next inputs.
        if !(goes_on(early) && goes_on(late)) || garbled && rng.bool() {
            session = Session::new(&service);
        }
        let mut rest = &output.0[..];
        while !rest.is_empty() {
            rest =
                skip_reply(rest).unwrap_or_else(|| panic!("{} got a malformed reply", input.escape_ascii()));
        }
        counts.inputs += 1;
        counts.accepted += u64::from(output.0.first().is_some_and(|&kind| kind != b'-'));
    }
}

fn request(rng: &mut Rng, samples: &[Vec<Vec<u8>>]) -> Vec<u8> {
    let mut words = samples[rng.usize(..samples.len())].clone();
    for _ in 0..rng.usize(..3) {
        let other = &samples[rng.usize(..samples.len())];
        let (borrowed, at) = (other[rng.usize(..other.len())].clone(), rng.usize(1..=words.len()));
        let extreme = rng.choice(EXTREMES.split(' ').collect::<Vec<_>>()).unwrap_or_default().into();
        match (rng.u8(..8), words.get_mut(at)) {
            (0..=2, Some(word)) => *word = extreme,
            (3, Some(word)) => *word = borrowed,
            (4 | 5, Some(word)) => mangle(rng, word, &borrowed),
            (6, Some(_)) => drop(words.remove(at)),
            (7, _) => words.insert(at, borrowed),
            _ => {}
        }
    }
    if rng.u8(..10) == 0 {
        let quoted = words.iter().map(|word| format!("\"{}\"", word.escape_ascii()));
        return (quoted.collect::<Vec<_>>().join(" ") + "\r\n").into();
    }
    let bulks =
        words.iter().flat_map(|word| [format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    format!("*{}\r\n", words.len()).bytes().chain(bulks).collect()
}

/// What follows the first reply.
fn skip_reply(bytes: &[u8]) -> Option<&[u8]> {
    let (line, rest) = bytes.split_at(bytes.iter().position(|byte| b"\r\n".contains(byte))?);
    let (rest, (kind, text)) = (rest.strip_prefix(b"\r\n")?, line.split_first()?);
    let count = || str::from_utf8(text).ok()?.parse::<usize>().ok();
    match kind {
        b'$' | b'*' if text == b"-1" => Some(rest),
        b'$' | b'=' => rest.get(count()?..)?.strip_prefix(b"\r\n"),
        b'*' | b'~' | b'%' => {
            (0..count()? << u8::from(*kind == b'%')).try_fold(rest, |rest, _| skip_reply(rest))
        }
        _ => b"+-:_#,".contains(kind).then_some(rest),
    }
}
