//! Splits a byte stream into requests: flat arrays of bulk strings, or inline lines.
//!
//! Requests cannot nest, so nothing here recurses. Memory follows the bytes that have arrived, never a
//! length that the client merely announces.

use super::{Arg, parse_integer};
use crate::limits;

/// What an argument costs beyond its bytes.
const ARG_OVERHEAD: usize = 32;
/// The shortest argument is `$0` and two ends of lines.
const FRAMING_BYTES: usize = 6;
/// No honest `*count` or `$length` line is longer.
const HEADER_BYTES: usize = 32;

#[derive(Default)]
pub struct Parser {
    input: Vec<u8>,
    /// How much of `input` is used up.
    at: usize,
    /// The array being read, its weight, its bytes as they were sent, and how many arguments it still lacks.
    args: Vec<Arg>,
    weight: usize,
    sent: usize,
    missing: usize,
}

/// The memory that a request takes, roughly.
pub fn weight(args: &[Arg]) -> usize {
    args.iter().map(|arg| arg.len() + ARG_OVERHEAD).sum()
}

/// The bytes that these arguments take in an array, as it is sent. Limits count those.
pub fn sent_bytes(args: &[Arg]) -> usize {
    args.iter().map(|arg| framed(arg.len())).sum()
}

fn framed(length: usize) -> usize {
    length.saturating_add(FRAMING_BYTES + length.checked_ilog10().unwrap_or(0) as usize)
}

impl Parser {
    pub fn push(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    /// The next whole request, which is never empty and has at most `limit` [bytes](sent_bytes).
    /// After an error the stream makes no more sense, and the connection must be closed.
    pub fn next(&mut self, limit: usize) -> Result<Option<Vec<Arg>>, String> {
        let request = self.parse(limit).map_err(|problem| format!("ERR Protocol error: {problem}"))?;
        // A large request is not kept while it runs, nor while a pop behind it waits.
        if request.is_none() && self.at > 0 || self.at > limits::LINE_BYTES.max(self.input.len() / 2) {
            self.input.drain(..std::mem::take(&mut self.at));
            self.input.shrink_to(limits::LINE_BYTES);
        }
        Ok(request)
    }

    /// Whether it has no part of a request.
    pub fn is_empty(&self) -> bool {
        self.at == self.input.len() && self.missing == 0
    }

    pub fn buffered(&self) -> usize {
        self.input.len() + self.weight
    }

    fn parse(&mut self, limit: usize) -> Result<Option<Vec<Arg>>, String> {
        while self.missing == 0 {
            match self.input.get(self.at) {
                None => return Ok(None),
                Some(b'*') => {
                    const INVALID: &str = "invalid multibulk length";
                    let Some((count, end)) = self.header(INVALID)? else { return Ok(None) };
                    let count = usize::try_from(count).unwrap_or(0);
                    if count > limit / FRAMING_BYTES {
                        return Err(INVALID.into());
                    }
                    (self.missing, self.at) = (count, end);
                }
                Some(_) => match self.inline(limit)? {
                    Some(words) if words.is_empty() => {}
                    other => return Ok(other),
                },
            }
        }
        while self.missing > 0 {
            let Some(arg) = self.bulk(limit)? else { return Ok(None) };
            self.weight += arg.len() + ARG_OVERHEAD;
            self.sent += framed(arg.len());
            self.args.push(arg);
            self.missing -= 1;
        }
        (self.weight, self.sent) = (0, 0);
        Ok(Some(std::mem::take(&mut self.args)))
    }

    /// The number on a `*` or `$` line, and where the line ends.
    fn header(&self, invalid: &'static str) -> Result<Option<(i64, usize)>, &'static str> {
        let rest = &self.input[self.at..];
        match rest.windows(2).take(HEADER_BYTES).position(|pair| pair == b"\r\n") {
            Some(end) => Ok(Some((parse_integer(&rest[1..end]).ok_or(invalid)?, self.at + end + 2))),
            None if rest.len() > HEADER_BYTES => Err(invalid),
            None => Ok(None),
        }
    }

    fn bulk(&mut self, limit: usize) -> Result<Option<Arg>, String> {
        const INVALID: &str = "invalid bulk length";
        match self.input.get(self.at) {
            None => return Ok(None),
            Some(b'$') => {}
            Some(other) => return Err(format!("expected '$', got '{}'", other.escape_ascii())),
        }
        let Some((length, start)) = self.header(INVALID)? else { return Ok(None) };
        let length = usize::try_from(length).map_err(|_| INVALID)?;
        if framed(length).saturating_add(self.sent) > limit {
            return Err(format!("{INVALID}: the request is over the limit of {limit} bytes"));
        }
        let Some(bytes) = self.input.get(start..start + length + 2) else { return Ok(None) };
        self.at = start + length + 2;
        Ok(Some(bytes.strip_suffix(b"\r\n").ok_or(INVALID)?.to_vec()))
    }

    fn inline(&mut self, limit: usize) -> Result<Option<Vec<Arg>>, &'static str> {
        let rest = &self.input[self.at..];
        let end = memchr::memchr(b'\n', rest);
        if end.unwrap_or(rest.len()) > limit.min(limits::LINE_BYTES) {
            return Err("too big inline request");
        }
        let Some(end) = end else { return Ok(None) };
        self.at += end + 1;
        split_words(&rest[..end]).map(Some).ok_or("unbalanced quotes in request")
    }
}

/// Splits a line as a shell would. `None` if a quote is left open, or closed in the middle of a word.
fn split_words(mut line: &[u8]) -> Option<Vec<Arg>> {
    let mut words = Vec::new();
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Some(words);
        }
        let plain = line.iter().take_while(|byte| !byte.is_ascii_whitespace() && !b"\"'".contains(byte));
        let mut word: Arg = plain.copied().collect();
        line = &line[word.len()..];
        if let [quote @ (b'"' | b'\''), rest @ ..] = line {
            line = unquote(*quote, rest, &mut word)?;
            line.first().is_none_or(u8::is_ascii_whitespace).then_some(())?;
        }
        words.push(word);
    }
}

/// Appends what is between the quotes to `word`, and returns what follows the closing one.
fn unquote<'a>(quote: u8, mut text: &'a [u8], word: &mut Arg) -> Option<&'a [u8]> {
    let digit = |byte: u8| char::from(byte).to_digit(16).unwrap_or(0) as u8;
    loop {
        let (byte, rest) = match (quote, text) {
            (_, []) => return None,
            (_, [first, rest @ ..]) if *first == quote => return Some(rest),
            (b'"', [b'\\', b'x', high, low, rest @ ..])
                if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() =>
            {
                (digit(*high) << 4 | digit(*low), rest)
            }
            (b'"', [b'\\', escaped, rest @ ..]) => {
                let known = b"nrtba".iter().position(|letter| letter == escaped);
                (known.map_or(*escaped, |index| b"\n\r\t\x08\x07"[index]), rest)
            }
            (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [first, rest @ ..]) => (*first, rest),
        };
        word.push(byte);
        text = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds `input` a byte at a time, and returns each request's words, or the error.
    fn parse(input: &[u8]) -> Result<Vec<String>, String> {
        let (mut parser, mut requests) = (Parser::default(), Vec::new());
        for byte in input {
            parser.push(&[*byte]);
            while let Some(words) = parser.next(1000)? {
                requests.push(words.join(&b'|').escape_ascii().to_string());
            }
        }
        Ok(requests)
    }

    #[test]
    fn arrays_and_inline_lines_may_be_mixed_and_split_anywhere() {
        let input =
            b"*2\r\n$3\r\nGET\r\n$2\r\n\r\n\r\n\r\n*0\r\nset  a\"\\x41\\n b\" 'it\\'s'\n*-1\r\nping\r\n";
        assert_eq!(parse(input).unwrap(), [r"GET|\r\n", r"set|aA\n b|it\'s", "ping"]);
    }

    #[test]
    fn the_limit_counts_the_bytes_that_were_sent() {
        let request = |count: usize| format!("*{count}\r\n{}", "$4\r\nship\r\n".repeat(count));
        assert_eq!(parse(request(100).repeat(2).as_bytes()).unwrap().len(), 2);
        assert!(parse(request(101).as_bytes()).unwrap_err().contains("over the limit"));
    }

    #[test]
    fn malformed_and_oversized_requests_are_errors() {
        for (input, problem) in [
            (&b"*1\r\n*1\r\n"[..], "expected '$', got '*'"),
            (b"*x\r\n", "invalid multibulk length"),
            (b"*999\r\n", "invalid multibulk length"),
            (b"*1\r\n$-1\r\n", "invalid bulk length"),
            (b"*1\r\n$1\r\nabc", "invalid bulk length"),
            (b"*1\r\n$9223372036854775807\r\n", "over the limit"),
            (b"get \"a\"b\n", "unbalanced quotes"),
            (&[b'a'; 1001], "too big inline request"),
        ] {
            assert!(parse(input).unwrap_err().contains(problem), "{}", input.escape_ascii());
        }
    }
}
