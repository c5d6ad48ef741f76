//! Connections whose shared buffers are small.

use super::*;
use std::io::Read;
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const MIB: usize = 1 << 20;

/// Serves so many connections, with `room` for their buffers, until `client` has returned for each.
fn converse(count: usize, room: usize, client: impl Fn(TcpStream, &Arc<Pool>) + Sync) {
    let dir = tempfile::tempdir().unwrap();
    let buffers = Pool::new(limits::OWN_BUFFER_BYTES, room);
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
            scope.spawn(|| client(theirs, &shared.buffers));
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
    harbor_known_bugs::expect_failure(52, "were reset", || {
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
    });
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
        let mut socket = socket::Socket::new(&ours, Some(acceptor), &Pool::new(MIB, MIB)).unwrap();
        let mut input = Vec::new();
        while input != b"PING" {
            assert!(socket.receive(&mut input).await.unwrap());
        }
    });
    client.join().unwrap().unwrap();
    let threads = threads.0.lock().unwrap();
    assert!(!threads.is_empty() && !threads.contains(&thread::current().id()));
}
