//! One connection that never blocks, with or without TLS.

use super::greeting::MAX_GREETING;
use super::transport;
use crate::os::{Mutex, SpareTask};
use crate::tls;
use harbor_core::NodeId;
use rustix::buffer::spare_capacity;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

/// The rest of a frame this long is read straight into place. A greeting is shorter, so
/// an unidentified caller cannot make us allocate.
const LARGE_BACKLOG: usize = 4 * MAX_GREETING;
/// What a caller may send over TLS before its greeting is whole: a chain of certificates, and one full record.
const MAX_HANDSHAKE: usize = 28 << 10;
/// Each small segment takes a system call, and other links must have their turn.
const SEGMENTS_AT_ONCE: usize = 256;
/// With its headers it fits the 576 bytes that every host of IPv4 must take.
const HANDSHAKE_SEGMENT: usize = 512;

pub(crate) struct Socket {
    stream: Arc<socket2::Socket>,
    tls: Option<Box<rustls::Connection>>,
    /// Has the session in place of `tls`, while another thread works on it.
    loan: Option<Arc<Mutex<Option<HandshakeStep>>>>,
    /// The step of a caller's hello, which goes with the socket.
    pub(super) queued: Option<SpareTask>,
    /// Bytes that have come off the wire for TLS, which holds on to them until a message is whole.
    tls_received: usize,
    /// The most bytes in a segment, unless that is left to the kernel.
    pub segment_bytes: Option<usize>,
    pub(super) passed: Passed,
}

/// Files that the other end has sent along with some bytes.
pub(super) enum Passed {
    /// The kernel closes any that come.
    Unwanted,
    Awaited,
    Files([OwnedFd; 2]),
}

/// By which another thread writes to a socket that has no TLS.
pub(super) struct PlainWriter(Arc<socket2::Socket>);

impl PlainWriter {
    /// Returns how many bytes it took, and whether that was less than all.
    pub fn write(&self, pieces: &[IoSlice]) -> io::Result<(usize, bool)> {
        let taken = unless_blocked(Quiet(&self.0).write_vectored(pieces))?.unwrap_or(0);
        Ok((taken, taken < pieces.iter().map(|piece| piece.len()).sum()))
    }

    /// Passes two files with a few bytes, which a Unix socket takes whole or not at all.
    pub fn pass(&self, bytes: &[u8], files: &[BorrowedFd; 2]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(files));
        let taken =
            rustix::net::sendmsg(&*self.0, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?;
        assert_eq!(taken, bytes.len(), "a Unix socket has split a few bytes");
        Ok(())
    }
}

/// One step of a handshake.
struct HandshakeStep {
    session: Box<rustls::Connection>,
    received: Vec<u8>,
    plain: io::Result<Vec<u8>>,
}

impl Socket {
    pub fn new(
        stream: socket2::Socket,
        tls: Option<&tls::Mutual>,
        calling: Option<NodeId>,
    ) -> io::Result<Socket> {
        let session = tls.map(|tls| tls.session(calling)).transpose().map_err(io::Error::other)?;
        // Certificates may fill several segments, and nobody knows yet what this path carries.
        let segment_bytes = session.is_some().then_some(HANDSHAKE_SEGMENT);
        Ok(Socket { segment_bytes, ..Socket::adopt(stream, session)? })
    }

    /// The session's handshake may be over already.
    pub fn adopt(stream: socket2::Socket, tls: Option<rustls::Connection>) -> io::Result<Socket> {
        transport::configure(&stream)?;
        let (stream, tls) = (Arc::new(stream), tls.map(Box::new));
        Ok(Socket {
            stream,
            tls,
            loan: None,
            queued: None,
            tls_received: 0,
            segment_bytes: None,
            passed: Passed::Unwanted,
        })
    }

    /// Whether it has no TLS.
    pub fn is_plain(&self) -> bool {
        self.tls.is_none() && self.loan.is_none()
    }

    pub(super) fn plain_writer(&self) -> Option<PlainWriter> {
        self.is_plain().then(|| PlainWriter(self.stream.clone()))
    }

    /// Whether a certificate, or the kernel, says who is at the other end.
    pub fn is_authenticated(&self) -> bool {
        self.tls.is_some() || self.is_local()
    }

    /// Whether this is a Unix socket, to a process of the same user.
    pub fn is_local(&self) -> bool {
        transport::is_own_user(&self.stream)
    }

    pub fn handshake_is_too_long(&self) -> bool {
        self.tls_received > MAX_HANDSHAKE
    }

    /// Whether the other end may call itself node `id`.
    pub fn may_be(&self, id: NodeId) -> bool {
        self.tls
            .as_ref()
            .is_none_or(|session| tls::belongs_to(session.peer_certificates().unwrap_or_default(), id))
    }

    /// Reads once. With no `backlog` and no TLS the bytes stay in `scratch`, uncopied, and their number is returned.
    /// Otherwise they are added to `backlog`.
    pub fn read(&mut self, scratch: &mut [u8], backlog: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let awaits_files = matches!(self.passed, Passed::Awaited);
        if self.tls.is_none() && backlog.len() >= LARGE_BACKLOG && !awaits_files {
            backlog.reserve(scratch.len());
            count_read(rustix::io::read(&self.stream, spare_capacity(backlog)).map_err(io::Error::from))?;
            return Ok(None);
        }
        // The C library's wrappers lie on pages of their own, which a node that has slept must find again.
        let received = match awaits_files {
            true => self.receive_with_files(scratch),
            false => {
                rustix::net::recv(&self.stream, &mut *scratch, RecvFlags::empty()).map(|(count, _)| count)
            }
        };
        let count = count_read(received.map_err(io::Error::from))?;
        let bytes = &scratch[..count];
        let Some(session) = &mut self.tls else {
            if backlog.is_empty() {
                return Ok(Some(count));
            }
            backlog.extend_from_slice(bytes);
            return Ok(None);
        };
        self.tls_received += count;
        decrypt(session, bytes, backlog).inspect_err(|_| send_alert(session, &self.stream))?;
        Ok(None)
    }

    #[inline(never)]
    fn receive_with_files(&mut self, scratch: &mut [u8]) -> rustix::io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let (mut control, pieces) = (RecvAncillaryBuffer::new(&mut space), &mut [IoSliceMut::new(scratch)]);
        let received = rustix::net::recvmsg(&self.stream, pieces, &mut control, RecvFlags::CMSG_CLOEXEC)?;
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = message {
                // A process that is out of descriptors gets fewer.
                self.passed = Vec::from_iter(files).try_into().map_or(Passed::Unwanted, Passed::Files);
            }
        }
        Ok(received.bytes)
    }

    /// While this holds, use [`Socket::lend`] in place of [`Socket::read`].
    pub fn is_handshaking(&self) -> bool {
        self.loan.is_some() || self.tls.as_ref().is_some_and(|session| session.is_handshaking())
    }

    pub fn awaits_hello(&self) -> bool {
        matches!(self.tls.as_deref(), Some(rustls::Connection::Server(session)) if tls::awaits_hello(session))
    }

    pub fn is_connected(&self) -> bool {
        self.stream.peer_addr().is_ok()
    }

    /// Reads once, and returns the step of the handshake that follows. When that has run, call [`Socket::take_back`].
    pub fn lend(&mut self, scratch: &mut [u8]) -> io::Result<Option<impl FnOnce() + Send + use<>>> {
        if self.loan.is_some() {
            return Ok(None);
        }
        let (is_hello, stream) = (self.awaits_hello(), Arc::downgrade(&self.stream));
        let room = &mut scratch[..=MAX_HANDSHAKE.saturating_sub(self.tls_received)];
        let count = count_read((&*self.stream).read(room))?;
        let Some(session) = self.tls.take_if(|_| count > 0) else { return Ok(None) };
        self.tls_received += count;
        let step = HandshakeStep { session, received: room[..count].to_vec(), plain: Ok(Vec::new()) };
        let step = Arc::downgrade(self.loan.insert(Arc::new(Mutex::new(Some(step)))));
        Ok(Some(move || {
            // The loop then finds the close.
            let has_left = || stream.upgrade().is_none_or(|stream| tls::has_left(&*stream));
            if let Some(step) = step.upgrade().filter(|_| !(is_hello && has_left())) {
                step.lock().iter_mut().for_each(HandshakeStep::run);
            }
        }))
    }

    /// Adds to `backlog` what came behind the handshake.
    pub fn take_back(&mut self, backlog: &mut Vec<u8>) -> io::Result<()> {
        let step = self.loan.take().and_then(|step| step.lock().take()).expect("the session was lent");
        let session = self.tls.insert(step.session);
        backlog.extend(step.plain.inspect_err(|_| send_alert(session, &self.stream))?);
        Ok(())
    }

    /// Returns how many bytes it took, and whether it waits for the socket to become writable.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<(usize, bool)> {
        self.write_pieces(&mut [IoSlice::new(bytes)])
    }

    pub fn write_pieces(&mut self, mut pieces: &mut [IoSlice]) -> io::Result<(usize, bool)> {
        if self.loan.is_some() {
            return Ok((0, false));
        }
        let stream: &mut dyn Write = match self.segment_bytes {
            Some(bytes) => &mut SmallSegments(&self.stream, bytes),
            None => &mut Quiet(&self.stream),
        };
        let Some(session) = &mut self.tls else {
            let length = pieces.iter().map(|piece| piece.len()).sum();
            let taken = match length {
                0 => 0,
                _ => unless_blocked(stream.write_vectored(pieces))?.unwrap_or(0),
            };
            return Ok((taken, taken < length));
        };
        let mut taken = 0;
        loop {
            if !session.is_handshaking() {
                let count = session.writer().write_vectored(pieces)?;
                IoSlice::advance_slices(&mut pieces, count);
                taken += count;
            }
            if !session.wants_write() {
                return Ok((taken, false));
            }
            if unless_blocked(session.write_tls(stream))?.is_none() {
                return Ok((taken, true));
            }
        }
    }

    pub fn is_within_this_machine(&self) -> bool {
        let here = self.stream.local_addr().ok();
        let (is_unix, here) = here.map_or((false, None), |here| (here.is_unix(), here.as_socket()));
        let here = here.map(|here| here.ip().to_canonical());
        let same = |there: SocketAddr| there.ip().is_loopback() || here == Some(there.ip());
        is_unix || self.remote().is_some_and(same)
    }

    /// A listener for both families shows an IPv4 caller as `::ffff:a.b.c.d`. This does not.
    pub fn remote(&self) -> Option<SocketAddr> {
        let remote = self.stream.peer_addr().ok()?.as_socket()?;
        Some(SocketAddr::new(remote.ip().to_canonical(), remote.port()))
    }
}

impl HandshakeStep {
    fn run(&mut self) {
        let mut plain = Vec::new();
        self.plain = decrypt(&mut self.session, &self.received, &mut plain).map(|()| plain);
    }
}

#[inline(never)]
fn decrypt(session: &mut rustls::Connection, mut bytes: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
    while !bytes.is_empty() {
        if session.read_tls(&mut bytes)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let state = session.process_new_packets();
        let state = state.map_err(|error| io::Error::new(ErrorKind::InvalidData, format!("TLS: {error}")))?;
        let start = plain.len();
        plain.resize(start + state.plaintext_bytes_to_read(), 0);
        session.reader().read_exact(&mut plain[start..])?;
    }
    Ok(())
}

/// Tells the other end why the session has failed.
fn send_alert(session: &mut rustls::Connection, stream: &socket2::Socket) {
    let _ = session.write_tls(&mut Quiet(stream));
}

/// A write to a closed connection is an error, and no signal to a program that embeds us.
struct Quiet<'a>(&'a socket2::Socket);

impl Write for Quiet<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send_with_flags(bytes, libc::MSG_NOSIGNAL)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(self.0, slices, &mut Default::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

/// As quiet. With `MSG_EOR` the kernel joins no write to the next, and unlike a small `TCP_MAXSEG` that can be undone.
struct SmallSegments<'a>(&'a socket2::Socket, usize);

impl Write for SmallSegments<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let segment = &bytes[..bytes.len().min(self.1)];
        self.0.send_with_flags(segment, libc::MSG_NOSIGNAL | libc::MSG_EOR)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let (mut taken, most) = (0, self.1);
        for segment in slices.iter().flat_map(|slice| slice.chunks(most)).take(SEGMENTS_AT_ONCE) {
            match self.write(segment) {
                Ok(count) if count == segment.len() => taken += count,
                Err(error) if taken == 0 => return Err(error),
                short => return Ok(taken + short.unwrap_or(0)),
            }
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn count_read(result: io::Result<usize>) -> io::Result<usize> {
    match unless_blocked(result)? {
        Some(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end")),
        count => Ok(count.unwrap_or(0)),
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    crate::os::count_system_call();
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{Config, NodeConfig};
    use harbor_core::LinkPath;
    use std::os::unix::net::UnixStream;

    #[test]
    fn small_segments_carry_every_byte_once_though_the_socket_fills() {
        // Such a pair keeps each write apart.
        let (near, mut far) =
            socket2::Socket::pair(socket2::Domain::UNIX, socket2::Type::SEQPACKET, None).unwrap();
        let mut socket =
            Socket { segment_bytes: Some(LinkPath::SMALL_SEGMENT), ..Socket::new(near, None, None).unwrap() };
        socket.stream.set_send_buffer_size(8 << 10).unwrap();
        let sent = Vec::from_iter((0..100_000u32).flat_map(u32::to_le_bytes));
        let (mut received, mut segment) = (Vec::new(), [0; 4096]);
        while received.len() < sent.len() {
            let end = received.len() + socket.write(&sent[received.len()..]).unwrap().0;
            while received.len() < end {
                let count = far.read(&mut segment).unwrap();
                assert!(count <= LinkPath::SMALL_SEGMENT);
                received.extend_from_slice(&segment[..count]);
            }
        }
        assert!(received == sent);
    }

    /// The sizes of the segments with which a node that has a chain of certificates answers a caller's first words.
    fn answer_in_a_handshake() -> Vec<usize> {
        let (config, dir) = (Config::new(vec![NodeConfig::new(NodeId(0), "")]), tempfile::tempdir().unwrap());
        let files = tls::generate(&config, dir.path()).unwrap();
        let [own, authority] = ["node-0.pem", "ca.pem"].map(|name| dir.path().join(name));
        let chain = [&own, &authority].map(|path| std::fs::read(path).unwrap()).concat();
        std::fs::write(own, chain).unwrap();
        let tls = tls::Mutual::load(&files, NodeId(0)).unwrap();
        let (near, mut far) =
            socket2::Socket::pair(socket2::Domain::UNIX, socket2::Type::SEQPACKET, None).unwrap();
        let (mut socket, mut scratch) = (Socket::new(near, Some(&tls), None).unwrap(), vec![0; 256 << 10]);
        tls.session(Some(NodeId(0))).unwrap().write_tls(&mut far).unwrap();
        socket.lend(&mut scratch).unwrap().unwrap()();
        socket.take_back(&mut Vec::new()).unwrap();
        socket.write(&[]).unwrap();
        far.set_nonblocking(true).unwrap();
        std::iter::from_fn(|| far.read(&mut scratch).ok()).collect()
    }

    #[test]
    fn a_handshake_goes_in_small_segments() {
        let segments = answer_in_a_handshake();
        assert!(segments.iter().sum::<usize>() > LinkPath::SMALL_SEGMENT);
        assert!(segments.iter().all(|&bytes| bytes <= LinkPath::SMALL_SEGMENT), "{segments:?}");
    }

    #[test]
    fn a_handshake_passes_the_least_mtu_of_ipv4() {
        const HEADERS: usize = 52;
        let segments = answer_in_a_handshake();
        assert!(segments.iter().all(|&bytes| bytes + HEADERS <= 576), "{segments:?}");
    }

    #[test]
    fn a_handshake_passes_where_only_pieces_do() {
        let joined: usize = answer_in_a_handshake().iter().sum();
        harbor_known_bugs::expect_failure(1772, "at once", || {
            assert!(joined <= LinkPath::SMALL_SEGMENT, "it sends {joined} bytes at once")
        });
    }

    #[test]
    fn a_greeting_that_trickles_in_takes_little_room() {
        let (mut caller, stream) = UnixStream::pair().unwrap();
        let mut socket = Socket::new(stream.into(), None, None).unwrap();
        let (mut scratch, mut backlog) = (vec![0; 256 << 10], vec![0]);
        caller.write_all(&[1]).unwrap();
        assert!(socket.read(&mut scratch, &mut backlog).unwrap().is_none());
        assert!(backlog == [0, 1] && backlog.capacity() <= MAX_GREETING);
    }
}
