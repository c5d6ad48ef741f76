//! Connections whose shared buffers are small.

use super::*;
use parking_lot::{Condvar, Mutex};
use std::io::Read;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const MIB: usize = 1 << 20;

/// Serves so many connections, with `room` for their buffers, until `client` has returned for each.
fn converse(count: usize, room: usize, client: impl Fn(TcpStream, &Arc<Pool>) + Sync) {
    let dir = tempfile::tempdir().unwrap();
    let buffers = Buffers::new(limits::OWN_BUFFER_BYTES, room);
    let service = Service::new(&Harbor::open(dir.path()).unwrap());
    let shared = Arc::new(Shared { service, tls: None, buffers, strangers_buffers: Pool::new(0, 0) });
    let (listener, slots) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Slots>::default());
    thread::scope(|scope| {
        for _ in 0..count {
            let theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            theirs.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
            let stream = Arc::new(listener.accept().unwrap().0);
            stream.set_nonblocking(true).unwrap();
            let connection = Connection { shared: shared.clone(), slot: slots.take(stream.clone()), stream };
            scope.spawn(|| loops::runtime().unwrap().block_on(connection.serve()));
            scope.spawn(|| client(theirs, &shared.buffers.pool));
        }
    });
}

fn bulk(bytes: usize) -> Vec<u8> {
    format!("${bytes}\r\n{}\r\n", "x".repeat(bytes)).into()
}

fn echo(stream: &mut TcpStream, bytes: usize) {
    stream
        .write_all(&[b"*2\r\n$4\r\nECHO\r\n", &bulk(bytes)[..]].concat())
        .expect("the connection was reset");
}

#[test]
fn requests_and_replies_that_find_no_room_wait_for_it() {
    let all = Barrier::new(8);
    converse(8, 4 * MIB, |mut stream, _| {
        all.wait();
        echo(&mut stream, 12 * MIB);
        let mut reply = vec![0; bulk(12 * MIB).len()];
        stream.read_exact(&mut reply).expect("the connection was reset");
        assert!(reply == bulk(12 * MIB));
    });
}

#[test]
fn clients_that_send_all_before_they_read_do_not_wait_for_each_other() {
    let (all, resets) = (Barrier::new(3), AtomicUsize::new(0));
    let request = [b"*2\r\n$4\r\nECHO\r\n", &bulk(MIB)[..]].concat();
    // There is room for the replies of any one.
    converse(3, 80 * MIB, |mut stream, _| {
        all.wait();
        let sent = (0..60).try_for_each(|_| stream.write_all(&request));
        let read = sent.and_then(|()| stream.read_exact(&mut vec![0; 60 * bulk(MIB).len()]));
        resets.fetch_add(read.is_err().into(), SeqCst);
    });
    assert_eq!(resets.into_inner(), 0, "connections were reset");
}

/// A barrier that fails those who wait at it, if one who should come has failed.
#[derive(Default)]
struct Meeting {
    size: usize,
    /// How many have ever come, and whether one has failed.
    state: Mutex<(usize, bool)>,
    changed: Condvar,
}

impl Meeting {
    fn wait(&self) {
        let mut state = self.state.lock();
        state.0 += 1;
        let all = state.0.next_multiple_of(self.size);
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |&mut (come, has_failed)| come < all && !has_failed);
        assert!(state.0 >= all, "another client has failed");
    }

    fn leave(&self) {
        self.state.lock().1 |= thread::panicking();
        self.changed.notify_all();
    }
}

type Part<'a> = &'a (dyn Fn(&mut TcpStream, &Arc<Pool>, &Meeting) + Sync);

/// Each client plays its own part.
fn play(room: usize, parts: &[Part]) {
    let (next, all) = (AtomicUsize::new(0), Meeting { size: parts.len(), ..Meeting::default() });
    converse(parts.len(), room, |mut stream, pool| {
        scopeguard::defer!(all.leave());
        parts[next.fetch_add(1, SeqCst)](&mut stream, pool, &all)
    });
}

#[test]
#[should_panic(expected = "a scoped thread panicked")]
fn a_part_that_fails_ends_the_play() {
    play(0, &[&|_, _, all| all.wait(), &|_, _, _| panic!("it fails")]);
}

fn expect(stream: &mut TcpStream, reply: &[u8]) {
    let mut got = vec![0; reply.len()];
    stream.read_exact(&mut got).expect("the connection was reset");
    assert!(got == reply, "{}", got[..got.len().min(80)].escape_ascii());
}

/// A request of 3 MiB has the pass, and then comes a byte at a time, until another as large has been answered.
/// Returns whether it was answered too.
fn trickle(room: usize) -> bool {
    let (served, answered) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let trickler = |stream: &mut TcpStream, pool: &Arc<Pool>, all: &Meeting| {
        let mut others = pool.allowance();
        others.resize(limits::OWN_BUFFER_BYTES + room).unwrap();
        let request = [b"*2\r\n$4\r\nECHO\r\n", &bulk(3 * MIB)[..]].concat();
        let (most, mut rest) = request.split_at(request.len() - 1000);
        stream.write_all(most).unwrap();
        thread::sleep(Duration::from_millis(500));
        all.wait();
        while served.load(SeqCst) == 0 && rest.len() > 400 {
            _ = stream.write_all(rest.split_off(..1).unwrap());
            thread::sleep(Duration::from_millis(100));
        }
        assert!(rest.len() > 400, "it has kept the pass for a minute");
        let reply = stream.write_all(rest).and_then(|()| stream.read_exact(&mut bulk(3 * MIB)));
        answered.store(reply.is_ok().into(), SeqCst);
    };
    let other = |stream: &mut TcpStream, _: &Arc<Pool>, all: &Meeting| {
        all.wait();
        echo(stream, 3 * MIB);
        expect(stream, &bulk(3 * MIB));
        served.store(1, SeqCst);
    };
    play(room, &[&trickler, &other]);
    answered.into_inner() == 1
}

#[test]
fn a_client_that_trickles_gives_the_pass_up_and_is_answered() {
    assert!(trickle(64 * MIB));
}

#[test]
fn a_client_that_trickles_does_not_keep_the_pass_if_the_reserve_is_empty() {
    trickle(0);
}

#[test]
fn clients_that_never_read_keep_no_pipeline_out() {
    let hoarder = |stream: &mut TcpStream, _: &Arc<Pool>, all: &Meeting| {
        rustix::net::sockopt::set_socket_recv_buffer_size(&stream, 64 << 10).unwrap();
        echo(stream, 20 * MIB);
        stream.read_exact(&mut [0]).unwrap();
        all.wait();
        all.wait();
    };
    let other = |stream: &mut TcpStream, pool: &Arc<Pool>, all: &Meeting| {
        all.wait();
        let mut rest = pool.allowance();
        (1..).map(|step| step * limits::OWN_BUFFER_BYTES).find(|&bytes| rest.resize(bytes).is_err());
        let request = [b"*2\r\n$4\r\nECHO\r\n", &bulk(MIB)[..]].concat();
        let sent = stream.write_all(&request.repeat(40));
        let read = sent.and_then(|()| stream.read_exact(&mut bulk(MIB).repeat(40)));
        all.wait();
        read.expect("the connection was reset");
    };
    play(256 * MIB, &[&hoarder, &hoarder, &other]);
}

/// It reads all the time, but always has more replies to come than the sockets hold.
#[test]
fn a_pipeline_that_never_ends_does_not_keep_the_pass() {
    let (served, reply) = (AtomicUsize::new(0), bulk(MIB));
    let streamer = |stream: &mut TcpStream, _: &Arc<Pool>, all: &Meeting| {
        rustix::net::sockopt::set_socket_recv_buffer_size(&stream, 256 << 10).unwrap();
        let value = "x".repeat(MIB - 1000);
        write!(stream, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n{value}\r\n", value.len()).unwrap();
        expect(stream, b"+OK\r\n");
        stream.write_all(&b"GET k\r\n".repeat(40)).unwrap();
        stream.read_exact(&mut bulk(value.len())).unwrap();
        all.wait();
        for _ in 0..1000 {
            stream.write_all(b"GET k\r\n").unwrap();
            expect(stream, &bulk(value.len()));
            if served.load(SeqCst) == 1 {
                return;
            }
            thread::sleep(Duration::from_millis(50));
        }
        panic!("it has kept the pass for most of a minute");
    };
    let other = |stream: &mut TcpStream, _: &Arc<Pool>, all: &Meeting| {
        all.wait();
        echo(stream, MIB);
        expect(stream, &reply);
        served.store(1, SeqCst);
    };
    play(0, &[&streamer, &other]);
}

/// Sends a pop, and so many requests of 100 kB behind it. An item comes once the sender is held back, and the sender
/// closes before that or not. Returns whether the item is gone.
fn send_behind_a_pop(room: usize, count: usize, closes: bool) -> bool {
    let (request, is_gone) = ([b"*2\r\n$6\r\nEXISTS\r\n", &bulk(100_000)[..]].concat(), AtomicUsize::new(0));
    let worker = |stream: &mut TcpStream, _: &Arc<Pool>, all: &Meeting| {
        stream.write_all(b"LLEN jobs\r\n").unwrap();
        expect(stream, b":0\r\n");
        let bytes = [b"BLPOP jobs 0\r\n", &request.repeat(count)[..]].concat();
        let mut rest = &bytes[..];
        stream.set_write_timeout(Some(Duration::from_secs(2))).unwrap();
        while let Ok(sent @ 1..) = stream.write(rest) {
            rest = &rest[sent..];
        }
        stream.set_write_timeout(None).unwrap();
        if closes {
            _ = stream.shutdown(std::net::Shutdown::Write);
            all.wait();
            _ = stream.read_to_end(&mut Vec::new());
            all.wait();
        } else {
            all.wait();
            let replies = ["*2\r\n$4\r\njobs\r\n$1\r\na\r\n", &":0\r\n".repeat(count)].concat();
            let mut got = vec![0; replies.len()];
            let read = stream.write_all(rest).and_then(|()| stream.read_exact(&mut got));
            all.wait();
            read.expect("the connection was reset");
            assert!(got == replies.as_bytes());
        }
    };
    let producer = |stream: &mut TcpStream, _: &Arc<Pool>, all: &Meeting| {
        all.wait();
        stream.write_all(b"RPUSH jobs a\r\n").unwrap();
        expect(stream, b":1\r\n");
        all.wait();
        stream.write_all(b"LLEN jobs\r\n").unwrap();
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        is_gone.store((&length == b":0\r\n").into(), SeqCst);
    };
    play(room, &[&worker, &producer]);
    is_gone.into_inner() == 1
}

#[test]
fn a_client_that_sends_more_behind_a_pop_than_there_is_room_for_is_held_back() {
    assert!(send_behind_a_pop(0, 200, false));
    assert!(send_behind_a_pop(512 * MIB, 2500, false));
}

#[test]
fn a_client_that_is_held_back_behind_a_pop_takes_nothing_if_it_has_closed_meanwhile() {
    assert!(!send_behind_a_pop(0, 200, true));
}

#[test]
fn a_connection_that_falls_silent_with_the_pass_is_closed() {
    converse(1, 0, |mut stream, _| {
        stream.write_all(&[b"*2\r\n", &bulk(MIB)[..]].concat()).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    });
}

#[test]
fn a_reply_that_is_partly_read_is_charged_for_all_its_buffer() {
    converse(1, 256 * MIB, |mut stream, pool| {
        // The sockets hold far less than the rest.
        rustix::net::sockopt::set_socket_recv_buffer_size(&stream, 64 << 10).unwrap();
        echo(&mut stream, 30 * MIB);
        stream.read_exact(&mut vec![0; 10 * MIB]).unwrap();
        assert!(pool.allowance().resize(230 * MIB).is_err(), "only what is unsent is charged for");
    });
}

#[test]
fn no_handshake_is_worked_out_on_a_loop() {
    use harbor::config::{Config, NodeConfig};
    use harbor::tls::{self, rustls};
    /// The threads on which keys were derived.
    #[derive(Debug, Default)]
    struct Threads(std::sync::Mutex<Vec<thread::ThreadId>>);
    impl rustls::KeyLog for Threads {
        fn log(&self, _: &str, _: &[u8], _: &[u8]) {
            self.0.lock().unwrap().push(thread::current().id());
        }
    }
    let (dir, id, threads) = (tempfile::tempdir().unwrap(), harbor::NodeId(0), Arc::new(Threads::default()));
    let mut config = Config::new(vec![NodeConfig::new(id, "")]);
    config.tls = Some(tls::generate(&config, dir.path()).unwrap());
    let mut acceptor = tls::acceptor(&config, id).unwrap().unwrap();
    Arc::make_mut(&mut acceptor).key_log = threads.clone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let ours = listener.accept().unwrap().0;
    ours.set_nonblocking(true).unwrap();
    let session =
        rustls::ClientConnection::new(tls::connector(&config).unwrap().unwrap(), tls::server_name(id));
    let mut client = rustls::StreamOwned::new(session.unwrap(), theirs);
    let client =
        thread::spawn(move || client.write_all(b"PING").and_then(|()| client.flush()).map(|()| client));
    loops::runtime().unwrap().block_on(async {
        let tls = (acceptor, tls::HandshakeThreads::new(1));
        let mut socket = socket::Socket::new(&ours, Some(&tls), &Buffers::new(MIB, MIB)).unwrap();
        let mut input = Vec::new();
        while input != b"PING" {
            assert!(socket.receive(&mut input).await.unwrap());
        }
    });
    client.join().unwrap().unwrap();
    let threads = threads.0.lock().unwrap();
    assert!(!threads.is_empty() && !threads.contains(&thread::current().id()));
}

/// The end of its pipeline finds no room to be decrypted, and its close lies behind that.
#[test]
fn a_close_under_tls_is_told_from_a_request_though_the_buffers_are_full() {
    a_write_is_withdrawn_behind(limits::OWN_BUFFER_BYTES / 5, 0, |_| {});
}

/// Its pipeline waits in its own kernel, and its close behind that.
#[test]
fn a_close_under_tls_is_seen_behind_many_times_what_the_nodes_socket_holds() {
    let narrow = |listener: &TcpListener| {
        rustix::net::sockopt::set_socket_recv_buffer_size(listener, 48 << 10).unwrap()
    };
    a_write_is_withdrawn_behind(MIB / 2, 64 * MIB, narrow);
}

/// A client under TLS sends a write that must wait, and so many pings. Two seconds later it gives up.
fn a_write_is_withdrawn_behind(pings: usize, room: usize, adjust: impl Fn(&TcpListener)) {
    use harbor::tls::rustls::{ClientConnection, StreamOwned};
    let dir = tempfile::tempdir().unwrap();
    let harbor = Harbor::open(dir.path().join("node")).unwrap();
    let mut config = harbor.config().clone();
    config.tls = Some(harbor::tls::generate(&config, dir.path()).unwrap());
    let (service, tls) = (Service::new(&harbor), harbor::tls::acceptor(&config, harbor.id()).unwrap());
    let (buffers, strangers_buffers) = (Buffers::new(limits::OWN_BUFFER_BYTES, room), Pool::new(MIB, 0));
    let tls = tls.map(|tls| (tls, HandshakeThreads::new(1)));
    let shared = Arc::new(Shared { service, tls, buffers, strangers_buffers });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    adjust(&listener);
    let theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let stream = Arc::new(listener.accept().unwrap().0);
    stream.set_nonblocking(true).unwrap();
    let slots = Arc::<Slots>::default();
    let connection = Connection { shared: shared.clone(), slot: slots.take(stream.clone()), stream };
    thread::spawn(move || {
        let serves = futures_lite::future::or(connection.serve(), shared.service.watch_clients());
        loops::runtime().unwrap().block_on(serves)
    });

    let trust = harbor::tls::connector(&config).unwrap().unwrap();
    let tls = ClientConnection::new(trust, harbor::tls::server_name(harbor.id())).unwrap();
    let (mut client, mut reply) = (StreamOwned::new(tls, theirs), [0; 7]);
    client.write_all(b"PING\r\n").and_then(|()| client.read_exact(&mut reply)).unwrap();
    let ((began, has_begun), (end, has_ended)) =
        (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let has_ended = Mutex::new(has_ended);
    let holder = harbor.transaction().writes(["fees"]).run_async(move |_| {
        _ = (began.send(()), has_ended.lock().recv());
        Ok(())
    });
    has_begun.recv().unwrap();
    client.write_all(b"INCR fees\r\n").unwrap();
    thread::sleep(Duration::from_millis(200));
    client.write_all(&b"PING\r\n".repeat(pings)).unwrap();
    thread::sleep(Duration::from_secs(2));
    client.conn.send_close_notify();
    client.flush().and_then(|()| client.sock.shutdown(std::net::Shutdown::Write)).unwrap();
    thread::sleep(Duration::from_secs(1));
    drop(end);
    _ = holder.wait();
    client.read_exact(&mut reply[..4]).unwrap();
    assert_eq!(String::from_utf8_lossy(&reply[..4]), "-TRY");
}
