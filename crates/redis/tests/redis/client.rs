//! A small client that hides nothing of what the server sent.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

pub struct Client<S = TcpStream>(pub BufReader<S>);

pub fn encode(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    bytes
}

impl Client {
    pub fn connect(address: SocketAddr) -> Client {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Client(BufReader::new(stream))
    }
}

impl<S: Read + Write> Client<S> {
    /// Sends a command whose words have no spaces, and returns its reply.
    pub fn ask(&mut self, line: &str) -> String {
        self.call(&line.split(' ').collect::<Vec<_>>())
    }

    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> String {
        self.send(&encode(words));
        self.reply()
    }

    /// Sends all commands in one write, and then reads the replies.
    pub fn pipeline(&mut self, lines: &[impl AsRef<str>]) -> Vec<String> {
        let requests = lines.iter().flat_map(|line| encode(&line.as_ref().split(' ').collect::<Vec<_>>()));
        self.send(&requests.collect::<Vec<_>>());
        lines.iter().map(|_| self.reply()).collect()
    }

    /// The reply to the `EXEC`.
    pub fn exec(&mut self, lines: &[&str]) -> String {
        self.pipeline(&[&["MULTI"], lines, &["EXEC"]].concat()).pop().unwrap()
    }

    /// Lines of `command -> reply`. A reply that ends in `...` need only begin so.
    #[track_caller]
    pub fn converse(&mut self, transcript: &str) {
        for line in transcript.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (command, expected) = line.split_once(" -> ").unwrap();
            let reply = self.ask(command.trim());
            let fits =
                expected.strip_suffix("...").map_or(reply == expected, |start| reply.starts_with(start));
            assert!(fits, "{line}, but got {reply}");
        }
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.0.get_mut().write_all(bytes).unwrap();
    }

    /// The next reply on one line: `+OK`, `:1`, `"text"`, `*-1`, `*[:1, "a"]`; or `closed`.
    pub fn reply(&mut self) -> String {
        let mut line = Vec::new();
        if self
            .0
            .read_until(b'\n', &mut line)
            .is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        {
            panic!("no reply came");
        }
        let Some(line) = line.strip_suffix(b"\r\n").map(String::from_utf8_lossy) else {
            return "closed".into();
        };
        match (&line[..1], line[1..].parse::<usize>()) {
            (kind @ ("$" | "="), Ok(length)) => {
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes).unwrap();
                format!("{}\"{}\"", kind.trim_matches('$'), bytes[..length].escape_ascii())
            }
            (kind @ ("*" | "%" | "~" | ">"), Ok(count)) => {
                let items = (0..count * if kind == "%" { 2 } else { 1 }).map(|_| self.reply());
                format!("{kind}[{}]", items.collect::<Vec<_>>().join(", "))
            }
            _ => line.into(),
        }
    }
}

/// The number in `:12` or `"12"`.
#[track_caller]
pub fn number(reply: &str) -> i64 {
    reply.trim_matches([':', '"']).parse().unwrap_or_else(|_| panic!("{reply} is no number"))
}

/// All the bulk strings in a reply, in order.
pub fn strings(reply: &str) -> Vec<String> {
    reply.split('"').skip(1).step_by(2).map(String::from).collect()
}
