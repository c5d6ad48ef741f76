//! Just enough of a Redis client. It never retries or reconnects, so the history misses nothing.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

pub struct Connection(BufReader<Box<dyn Stream>>);

trait Stream: Read + Write + Send {}
impl<S: Read + Write + Send> Stream for S {}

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
}

impl Connection {
    pub fn open(address: &str, login: &Login, patience: Duration) -> io::Result<Self> {
        let resolved = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
        let socket = TcpStream::connect_timeout(&resolved, Duration::from_secs(2))?;
        // With nobody listening on a local port, TCP may connect a socket to itself.
        if socket.local_addr()? == resolved {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(patience))?;
        socket.set_write_timeout(Some(patience))?;
        let stream: Box<dyn Stream> = match &login.tls {
            None => Box::new(socket),
            Some(config) => {
                let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
                let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
                let tls = ClientConnection::new(config.clone(), name).map_err(io::Error::other)?;
                Box::new(StreamOwned::new(tls, socket))
            }
        };
        let mut connection = Connection(BufReader::new(stream));
        if let Some(auth) = &login.auth
            && let Reply::Error(why) = connection.call(std::slice::from_ref(auth))?
        {
            return Err(io::Error::other(why));
        }
        Ok(connection)
    }

    /// Sends the commands together, and returns the last one's reply.
    pub fn call(&mut self, commands: &[Command]) -> io::Result<Reply> {
        let mut bytes = Vec::new();
        for command in commands {
            write!(bytes, "*{}\r\n", command.len())?;
            for word in command {
                write!(bytes, "${}\r\n{word}\r\n", word.len())?;
            }
        }
        self.0.get_mut().write_all(&bytes)?;
        self.0.get_mut().flush()?;
        commands.iter().try_fold(Reply::Nil, |_, _| self.read())
    }

    fn read(&mut self) -> io::Result<Reply> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let length = |digits: &str| digits.parse::<usize>().map_err(io::Error::other);
        Ok(match line.split_at_checked(1) {
            Some(("+" | ":", text)) => Reply::Text(text.into()),
            Some(("-", text)) => Reply::Error(text.into()),
            Some(("$" | "*", "-1")) => Reply::Nil,
            Some(("$", digits)) => {
                let mut bytes = vec![0; length(digits)? + 2];
                self.0.read_exact(&mut bytes)?;
                Reply::Text(String::from_utf8_lossy(&bytes[..bytes.len() - 2]).into())
            }
            Some(("*", digits)) => {
                Reply::Array((0..length(digits)?).map(|_| self.read()).collect::<io::Result<_>>()?)
            }
            _ => Reply::Error(format!("not RESP: {line}")),
        })
    }
}
