//! The connection from the first host to another, and the offset between their clocks.

use crate::benchmark::clock::uptime;
use anyhow::{Context, Result, bail, ensure};
use harbor_admin::cluster::ports::FIRST_HOST_PORT as PORT;
use harbor_workload::Micros;
use serde::{Serialize, de::DeserializeOwned};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// How long hosts wait for each other to be started.
const GATHERING: Duration = Duration::from_secs(300);
const MAX_MESSAGE_BYTES: u32 = 64 << 20;
const GREETING: &str = concat!("harbor bench ", env!("CARGO_PKG_VERSION"));

pub struct Link(TcpStream);

impl Link {
    /// The first host's side. Returns the links to hosts 1, 2, ...
    pub fn gather(hosts: &[String]) -> Result<Vec<Link>> {
        // Any name stands for every interface.
        let listener = harbor::listen(&format!("first-host:{PORT}"))
            .with_context(|| format!("cannot listen on port {PORT}; is another benchmark running?"))?;
        listener.set_nonblocking(true)?;
        let mut links: Vec<Option<Link>> = hosts[1..].iter().map(|_| None).collect();
        let deadline = Instant::now() + GATHERING;
        while let Some(absent) = links.iter().position(Option::is_none) {
            ensure!(
                Instant::now() < deadline,
                "{} never came; run the same command there, with --host-index {}",
                hosts[absent + 1],
                absent + 1
            );
            match listener.accept().map(|(stream, _)| Link::greeted(stream)) {
                Ok(Ok((index, link))) => match index.checked_sub(1).and_then(|index| links.get_mut(index)) {
                    Some(place @ None) => *place = Some(link),
                    _ => bail!("a host came with --host-index {index}, which is taken or out of range"),
                },
                Ok(Err(error)) => eprintln!("ignoring a stranger on port {PORT}: {error:#}"),
                Err(_) => std::thread::sleep(Duration::from_millis(20)),
            }
        }
        Ok(links.into_iter().flatten().collect())
    }

    /// Any other host's side.
    pub fn join(first: &str, index: usize) -> Result<Link> {
        let deadline = Instant::now() + GATHERING;
        loop {
            match TcpStream::connect((first, PORT)) {
                Ok(stream) => {
                    let mut link = Link::new(stream)?;
                    link.send(&(GREETING, index))?;
                    return Ok(link);
                }
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(200)),
                Err(error) => bail!("cannot reach the first host at {first}:{PORT}: {error}"),
            }
        }
    }

    /// Keep-alives find a machine that has vanished, within a minute or so.
    fn new(stream: TcpStream) -> Result<Link> {
        use rustix::net::sockopt;
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, Duration::from_secs(10))?;
        sockopt::set_tcp_keepintvl(&stream, Duration::from_secs(6))?;
        sockopt::set_tcp_user_timeout(&stream, 120_000)?;
        Ok(Link(stream))
    }

    fn greeted(stream: TcpStream) -> Result<(usize, Link)> {
        let mut link = Link::new(stream)?;
        link.0.set_read_timeout(Some(Duration::from_secs(5)))?;
        let (greeting, index): (String, usize) = link.receive()?;
        ensure!(greeting == GREETING, "it is not {GREETING}");
        link.0.set_read_timeout(None)?;
        Ok((index, link))
    }

    pub fn send<T: Serialize>(&mut self, message: &T) -> Result<()> {
        let body = postcard::to_stdvec(message)?;
        Ok(self.0.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat())?)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length).context("the connection closed")?;
        let length = u32::from_le_bytes(length);
        ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
        let mut body = vec![0; length as usize];
        self.0.read_exact(&mut body).context("the connection closed")?;
        Ok(postcard::from_bytes(&body)?)
    }

    pub fn send_file(&mut self, mut file: &File) -> Result<()> {
        self.send(&file.metadata()?.len())?;
        file.rewind()?;
        io::copy(&mut file, &mut self.0)?;
        Ok(())
    }

    pub fn receive_file(&mut self, mut file: &File) -> Result<()> {
        let length: u64 = self.receive()?;
        let copied = io::copy(&mut io::BufReader::with_capacity(1 << 20, (&self.0).take(length)), &mut file)?;
        ensure!(copied == length, "the connection closed");
        Ok(())
    }
}

/// Bounds on how far another machine's uptime is ahead of ours. They assume nothing about the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offset {
    least: Micros,
    most: Micros,
}

impl Offset {
    pub const NONE: Offset = Offset { least: 0, most: 0 };

    /// The other clock is read between two readings of ours, so each exchange gives bounds that are certain.
    pub fn measure(mut their_uptime: impl FnMut() -> Result<Micros>) -> Result<Offset> {
        let mut best = Offset { least: Micros::MIN / 2, most: Micros::MAX / 2 - 1 };
        let begun = Instant::now();
        for _ in (0..100).take_while(|&exchange| exchange < 3 || begun.elapsed() < Duration::from_millis(300))
        {
            let (before, theirs, after) = (uptime(), their_uptime()?, uptime());
            // Readings are rounded down to a microsecond.
            let bounds = Offset { least: theirs - after - 1, most: theirs - before + 1 };
            if bounds.most - bounds.least < best.most - best.least {
                best = bounds;
            }
        }
        Ok(best)
    }

    pub fn estimate(self) -> Micros {
        self.least.midpoint(self.most)
    }

    /// The most by which [`Offset::estimate`] was ever wrong until the `later` measurement, given that the
    /// clocks drifted one way.
    pub fn error_until(self, later: Offset) -> Micros {
        [self.least, self.most, later.least, later.most]
            .map(|bound| (bound - self.estimate()).abs())
            .into_iter()
            .fold(0, Micros::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_covers_a_lopsided_network_and_drift() {
        let clock_ahead_by = |ahead: Micros| {
            Offset::measure(|| {
                std::thread::sleep(Duration::from_millis(1));
                Ok(uptime() + ahead)
            })
        };
        let (before, after) = (clock_ahead_by(50_000).unwrap(), clock_ahead_by(47_000).unwrap());
        assert!((before.least..=before.most).contains(&50_000));
        assert!(before.estimate() >= 50_400, "all the delay is on the way out");
        assert!(before.error_until(after) >= before.estimate() - 47_000);
    }
}
