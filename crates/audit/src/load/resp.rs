//! Just enough of a Redis client. It never retries or reconnects, so the history misses nothing.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

pub struct Connection {
    stream: Box<dyn Stream>,
    /// Not yet decoded.
    received: Vec<u8>,
}

trait Stream: Read + Write + Send {
    fn close_output(&mut self) -> io::Result<()>;
}

impl Stream for TcpStream {
    fn close_output(&mut self) -> io::Result<()> {
        self.shutdown(Shutdown::Write)
    }
}

impl Stream for StreamOwned<ClientConnection, TcpStream> {
    fn close_output(&mut self) -> io::Result<()> {
        self.sock.close_output()
    }
}

pub type Command = Vec<String>;

#[derive(Debug, PartialEq)]
pub enum Reply {
    Nil,
    /// A status, an integer or a string.
    Text(String),
    Error(String),
    Array(Vec<Reply>),
}

/// What a cluster asks of its clients. A local one asks nothing.
#[derive(Default)]
pub struct Login {
    tls: Option<Arc<ClientConfig>>,
    auth: Option<Command>,
    select: Option<Command>,
}

impl Login {
    pub fn with_tls(self, ca: &Path) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(ca)?)?;
        #[allow(deprecated, reason = "the alternative to `ring` is a far larger build")]
        let provider = rustls::crypto::ring::default_provider();
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Login { tls: Some(Arc::new(config)), ..self })
    }

    pub fn with_password(self, user: &str, password: &str) -> Self {
        Login { auth: Some(vec!["AUTH".into(), user.into(), password.into()]), ..self }
    }

    pub fn with_database(self, number: u8) -> Self {
        Login { select: (number > 0).then(|| vec!["SELECT".into(), number.to_string()]), ..self }
    }
}

impl Connection {
    pub fn open(address: &str, login: &Login, timeout: Duration) -> io::Result<Self> {
        let resolved = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
        let socket = TcpStream::connect_timeout(&resolved, Duration::from_secs(2))?;
        // With nobody listening on a local port, TCP may connect a socket to itself.
        if socket.local_addr()? == resolved {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let stream: Box<dyn Stream> = match &login.tls {
            None => Box::new(socket),
            Some(config) => {
                let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
                let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
                let tls = ClientConnection::new(config.clone(), name).map_err(io::Error::other)?;
                Box::new(StreamOwned::new(tls, socket))
            }
        };
        let mut connection = Connection { stream, received: Vec::new() };
        for command in login.auth.iter().chain(&login.select) {
            if let Reply::Error(why) = connection.call(std::slice::from_ref(command))? {
                return Err(io::Error::other(why));
            }
        }
        Ok(connection)
    }

    /// Sends the commands together, and returns the last one's reply.
    pub fn call(&mut self, commands: &[Command]) -> io::Result<Reply> {
        self.write(&encode(commands))?;
        commands.iter().try_fold(Reply::Nil, |_, _| self.read())
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes)?;
        self.stream.flush()
    }

    /// Closes the sending half, and counts the bytes that come until the node closes its own.
    pub fn hang_up(&mut self) -> io::Result<u64> {
        self.stream.close_output()?;
        io::copy(&mut self.stream, &mut io::sink())
    }

    pub fn read(&mut self) -> io::Result<Reply> {
        loop {
            match decode(&self.received) {
                Ok(Some((frame, length))) => {
                    self.received.drain(..length);
                    return Ok(frame.into());
                }
                Ok(None) => self.receive()?,
                // An answer, so that the checker reports it.
                Err(_) => {
                    let garbage = std::mem::take(&mut self.received);
                    return Ok(Reply::Error(format!("not RESP: {}", garbage.escape_ascii())));
                }
            }
        }
    }

    fn receive(&mut self) -> io::Result<()> {
        let mut chunk = [0; 16 << 10];
        match self.stream.read(&mut chunk) {
            Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            length => self.received.write_all(&chunk[..length?]),
        }
    }
}

pub fn encode(commands: &[Command]) -> Vec<u8> {
    let mut text = String::new();
    for command in commands {
        text += &format!("*{}\r\n", command.len());
        text.extend(command.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())));
    }
    text.into_bytes()
}

impl Reply {
    /// All that it holds, however nested. `None` if there is an error in it.
    pub fn texts(&self) -> Option<Vec<&str>> {
        match self {
            Reply::Nil => Some(Vec::new()),
            Reply::Text(text) => Some(vec![text]),
            Reply::Error(_) => None,
            Reply::Array(items) => Some(items.iter().map(Reply::texts).collect::<Option<Vec<_>>>()?.concat()),
        }
    }
}

impl From<OwnedFrame> for Reply {
    fn from(frame: OwnedFrame) -> Reply {
        match frame {
            OwnedFrame::Null => Reply::Nil,
            OwnedFrame::SimpleString(bytes) | OwnedFrame::BulkString(bytes) => {
                Reply::Text(String::from_utf8_lossy(&bytes).into())
            }
            OwnedFrame::Integer(number) => Reply::Text(number.to_string()),
            OwnedFrame::Error(why) => Reply::Error(why),
            OwnedFrame::Array(items) => Reply::Array(items.into_iter().map(Reply::from).collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives its bytes one at a time.
    struct Trickle(&'static [u8]);

    impl Read for Trickle {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.read(&mut buffer[..1])
        }
    }

    impl Write for Trickle {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    impl Stream for Trickle {
        fn close_output(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn receiving(bytes: &'static [u8]) -> Connection {
        Connection { stream: Box::new(Trickle(bytes)), received: Vec::new() }
    }

    #[test]
    fn replies_are_read_however_they_are_split() {
        let mut connection =
            receiving(b"*4\r\n+OK\r\n:-7\r\n$0\r\n\r\n$-1\r\n*-1\r\n-TRYAGAIN soon\r\n$3\r\nab");
        let text = |text: &str| Reply::Text(text.into());
        assert_eq!(
            connection.read().unwrap(),
            Reply::Array(vec![text("OK"), text("-7"), text(""), Reply::Nil])
        );
        assert_eq!(connection.read().unwrap(), Reply::Nil);
        assert_eq!(connection.read().unwrap(), Reply::Error("TRYAGAIN soon".into()));
        assert_eq!(connection.read().unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[test]
    fn garbage_is_an_answer_and_not_a_broken_connection() {
        assert!(
            matches!(receiving(b"?what\r\n").read(), Ok(Reply::Error(why)) if why.starts_with("not RESP"))
        );
    }
}
