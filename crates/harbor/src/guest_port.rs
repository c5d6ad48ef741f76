//! The guest port: it checks passwords, hands lines to the event loop, and pipes those that are for another member.

use crate::api::Harbor;
use crate::config::{Config, Role};
use crate::error::{Error, Result};
use crate::lines::hello::{self, GuestHello, MAX_HELLO, Rebuff, Reply, Welcome};
use crate::lines::passes::Passes;
use crate::lines::{Caller, FarEnd, Opened};
use crate::net::{Socket, Strangers};
use crate::os::Resolver;
use crate::runtime::Input;
use crate::users::Login;
use crate::{http, tls};
use harbor_core::NodeId;
use harbor_core::line::Rights;
use std::cell::LazyCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// How long callers are left in the kernel's queue when the process has no descriptor for them.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

struct GuestPort {
    harbor: Harbor,
    /// It may name members that have joined since this one started.
    config_file: Option<PathBuf>,
    tls: Option<(tls::Acceptor, TlsConnector)>,
    passes: Passes,
    most_strangers: usize,
    resolver: Resolver,
}

/// A connection, with or without TLS.
trait AnyStream: AsyncRead + AsyncWrite + Unpin + Send {
    fn tcp(&self) -> &TcpStream;
    fn into_parts(self: Box<Self>) -> (TcpStream, Option<rustls::Connection>);
}

impl Harbor {
    /// Listens on this node's `guest` address, if it has one, until the node stops.
    #[doc(hidden)]
    pub fn serve_guests(&self, config_file: Option<PathBuf>) -> Result<()> {
        let config = self.config();
        let Some(address) = &config.node(self.id())?.guest else { return Ok(()) };
        let tls = tls::acceptor(config, self.id())?.zip(tls::connector(config)?);
        let room = config.connection_limits().guest;
        let most_strangers = (room / 4).clamp(1, 4096);
        let port = GuestPort {
            harbor: Harbor::unowned(self.node().clone()),
            config_file,
            tls: tls.map(|(acceptor, connector)| (tls::Acceptor::new(acceptor), connector.into())),
            passes: Passes::new(room.saturating_sub(most_strangers).max(2)),
            most_strangers,
            resolver: Resolver::new(),
        };
        http::serve_until_stopped(self, "harbor-guests", address, |listener| Arc::new(port).serve(listener))
            .map_err(Error::io(format!(
                "cannot listen on {address}; free it, or choose another `guest` address"
            )))
    }
}

impl GuestPort {
    async fn serve(self: Arc<Self>, listener: std::net::TcpListener) -> anyhow::Result<Infallible> {
        listener.set_nonblocking(true)?;
        let (listener, mut strangers) = (TcpListener::from_std(listener)?, VecDeque::new());
        loop {
            let Ok((stream, from)) = crate::os::accept(&listener).await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            strangers
                .push_back((tokio::spawn(timeout(HELLO_TIMEOUT, self.clone().greet(stream, from))), from));
            // A newcomer always gets in, or idle connections could keep every guest out.
            strangers.retain(|(greeting, _)| !greeting.is_finished());
            if strangers.len() > self.most_strangers {
                let place = Strangers::choose(strangers.iter().map(|(_, from)| *from).enumerate());
                place.and_then(|place| strangers.remove(place)).inspect(|(greeting, _)| greeting.abort());
            }
            tokio::task::yield_now().await;
        }
    }

    async fn greet(self: Arc<Self>, stream: TcpStream, address: SocketAddr) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut stream: Box<dyn AnyStream> = match &self.tls {
            Some((acceptor, _)) => Box::new(tokio_rustls::TlsStream::from(acceptor.accept(stream).await?)),
            None => Box::new(stream),
        };
        let mut bytes = Vec::new();
        while let (had, more @ 1..) = (bytes.len(), hello::missing(&bytes, MAX_HELLO)?) {
            bytes.resize(had + more, 0);
            stream.read_exact(&mut bytes[had..]).await?;
        }
        // A guest of another release can read no more of the answer than its format.
        let Ok(hello) = hello::decode::<GuestHello>(&bytes) else { return say(&mut stream, &()).await };
        let (login, rights, pass) = match self.admit(&hello) {
            Ok(admitted) => admitted,
            Err(rebuff) => return say(&mut stream, &Reply::Err(rebuff)).await,
        };
        if let Some(hub) = hello.wants.filter(|&hub| hub != self.harbor.id()) {
            return match self.call(hub, hello).await {
                Ok(onward) => pipe(stream, onward, [pass.clone(), pass]),
                Err(rebuff) => say(&mut stream, &Reply::Err(rebuff)).await,
            };
        }
        say(&mut stream, &Reply::Ok(self.welcome(rights))).await?;
        let (stream, session) = stream.into_parts();
        let socket = Socket::adopt(stream.into_std()?.into(), session)?;
        let far_end = FarEnd::Guest(Caller { login, rights, address, since: Instant::now(), _pass: pass });
        self.harbor.runtime().inbox.post(Input::Line(Box::new(Ok(Opened { socket, far_end }))));
        Ok(())
    }

    fn admit(&self, hello: &GuestHello) -> Result<(Option<Login>, Rights, Arc<()>), Rebuff> {
        let roster = &self.harbor.runtime().roster;
        let login = roster.log_in(&hello.user, &hello.password);
        let rights = match login.as_ref().map(|login| login.user.role) {
            None if !self.harbor.config().users.is_empty() => return Err(Rebuff::WrongPassword),
            Some(Role::ReadOnly) => Rights::Read,
            None | Some(Role::ReadWrite | Role::Admin) => Rights::ReadWrite,
        };
        let pass = self.passes.issue(roster.has_other_than(&hello.user).then_some(&hello.user));
        Ok((login, rights, pass.ok_or(Rebuff::Full)?))
    }

    fn welcome(&self, rights: Rights) -> Welcome {
        let (runtime, config) = (self.harbor.runtime(), self.harbor.config());
        let hubs = Vec::from_iter(runtime.view().iter().flat_map(|view| view.hubs()));
        let others = runtime.driver.lock().some_guest_addresses();
        Welcome {
            cluster: config.cluster,
            member: runtime.id,
            address: self.addresses_of(&[runtime.id]).pop().unwrap_or_default().1,
            hubs: self.addresses_of(&hubs),
            others,
            rights,
            hash_keys: runtime.hasher.keys(),
            settings: config.settings.clone(),
        }
    }

    /// Of those that have one.
    fn addresses_of(&self, members: &[NodeId]) -> Vec<(NodeId, String)> {
        let on_disk = LazyCell::new(|| Config::load(self.config_file.as_ref()?).ok());
        let known = |id| self.harbor.runtime().driver.lock().guest_address_of(id);
        let find = |id| known(id).or_else(|| on_disk.as_ref()?.node(id).ok()?.address_for_guests());
        members.iter().filter_map(|&id| Some((id, find(id)?))).collect()
    }

    /// Says the guest's hello to that hub, whose answer is then for the guest.
    async fn call(&self, hub: NodeId, hello: GuestHello) -> Result<Box<dyn AnyStream>, Rebuff> {
        // Otherwise a wrong address could make a circle.
        if hello.is_piped {
            return Err(Rebuff::Unreachable(hub));
        }
        let (_, address) = self.addresses_of(&[hub]).pop().ok_or(Rebuff::NoAddress(hub))?;
        let call = async {
            let stream = crate::net::connect(&self.resolver, &address).await?;
            crate::os::withhold_socket(&stream);
            stream.set_nodelay(true)?;
            let mut stream: Box<dyn AnyStream> = match &self.tls {
                Some((_, tls)) => {
                    Box::new(tokio_rustls::TlsStream::from(tls.connect(tls::server_name(hub), stream).await?))
                }
                None => Box::new(stream),
            };
            say(&mut stream, &GuestHello { is_piped: true, ..hello }).await.map(|()| stream)
        };
        call.await.map_err(|_| Rebuff::Unreachable(hub))
    }
}

async fn say(stream: &mut Box<dyn AnyStream>, message: &impl serde::Serialize) -> io::Result<()> {
    stream.write_all(&hello::encode(message)?).await?;
    stream.flush().await
}

fn pipe(mut guest: Box<dyn AnyStream>, mut hub: Box<dyn AnyStream>, passes: [Arc<()>; 2]) -> io::Result<()> {
    for stream in [&guest, &hub] {
        crate::net::configure(&socket2::SockRef::from(stream.tcp()))?;
    }
    tokio::spawn(async move {
        _ = copy_bidirectional(&mut guest, &mut hub).await;
        drop(passes);
    });
    Ok(())
}

impl AnyStream for TcpStream {
    fn tcp(&self) -> &TcpStream {
        self
    }

    fn into_parts(self: Box<Self>) -> (TcpStream, Option<rustls::Connection>) {
        (*self, None)
    }
}

impl AnyStream for tokio_rustls::TlsStream<TcpStream> {
    fn tcp(&self) -> &TcpStream {
        self.get_ref().0
    }

    fn into_parts(self: Box<Self>) -> (TcpStream, Option<rustls::Connection>) {
        fn with(
            parts: (TcpStream, impl Into<rustls::Connection>),
        ) -> (TcpStream, Option<rustls::Connection>) {
            (parts.0, Some(parts.1.into()))
        }
        match *self {
            tokio_rustls::TlsStream::Client(stream) => with(stream.into_inner()),
            tokio_rustls::TlsStream::Server(stream) => with(stream.into_inner()),
        }
    }
}
