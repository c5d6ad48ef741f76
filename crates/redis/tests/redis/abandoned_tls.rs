//! Clients that hang up under TLS, where a close is bytes too.

use crate::abandoned::{NOTICE, hold, long_turn};
use crate::client::{Client, encode};
use crate::cluster::{Cluster, eventually};
use crate::faults::isolate;
use harbor::NodeId;
use harbor::internal::Fault;
use harbor::tls::rustls::{ClientConnection, StreamOwned};
use std::io::{BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::thread::sleep;

/// As `docs/redis.md` states it.
const DECRYPTED_AHEAD_BYTES: usize = 8 << 20;

type SecureClient = Client<StreamOwned<ClientConnection, TcpStream>>;

fn secure_client(cluster: &Cluster, id: usize) -> SecureClient {
    let trust = harbor::tls::connector(cluster.nodes[id].config()).unwrap().unwrap();
    let tls = ClientConnection::new(trust, harbor::tls::server_name(NodeId(id as u16))).unwrap();
    Client(BufReader::new(StreamOwned::new(tls, cluster.client(id).0.into_inner())))
}

#[test]
fn a_close_is_seen_under_tls() {
    let cluster = Cluster::start_with(3, |config, dir| {
        config.settings.give_up_after_ms = Some(120_000.0);
        config.tls = Some(harbor::tls::generate(config, dir).unwrap());
    });
    let connect = || {
        let mut client = secure_client(&cluster, 2);
        assert_eq!(client.ask("ECHO ahoy"), "\"ahoy\"");
        client
    };
    let mut stayer = connect();
    connect().send(&encode(&["INCR", "fees"]));
    eventually("it is served", || stayer.ask("INCRBY fees 0") == ":1");
    isolate(&cluster, 2);
    sleep(NOTICE);
    connect().send(&encode(&["INCR", "fees"]));
    sleep(NOTICE);
    cluster.nodes[2].internal().inject(Fault::Heal).unwrap();
    eventually("the others have gone", || stayer.ask("INFO clients").contains(r"connected_clients:1\r"));
    assert_eq!(stayer.ask("INCRBY fees 0"), ":1");
}

#[test]
fn a_closing_alert_is_not_taken_for_a_further_request() {
    let cluster =
        Cluster::start_with(1, |config, dir| config.tls = Some(harbor::tls::generate(config, dir).unwrap()));
    let connect = || secure_client(&cluster, 0);
    let (mut slow, mut clients) = (long_turn(connect()), [connect(), connect()]);
    clients[0].send(b"INCRBY fees 100\r\n");
    clients[1].send(b"INCR fees\r\n");
    // The overhead of this record is longer than the last request.
    sleep(NOTICE / 10);
    clients[1].send(b"\r\n");
    sleep(NOTICE);
    clients[1].send(b"INCR fees\r\n");
    for stream in clients.iter_mut().map(|client| client.0.get_mut()) {
        stream.conn.send_close_notify();
        stream.flush().unwrap();
        stream.sock.shutdown(Shutdown::Write).unwrap();
    }
    let reply = clients[0].reply();
    assert!(reply.starts_with("-TRYAGAIN "), "it got {reply}");
    slow.exec(&["INCRBY fees 0"]);
    assert_eq!([clients[1].reply(), clients[1].reply(), slow.ask("INCRBY fees 0")], [":1", ":2", ":2"]);
}

/// Java closes with two padded alerts. Changes of keys stand in for those, as they too hold no request.
#[test]
fn a_close_that_is_longer_than_a_request_is_not_taken_for_one() {
    let cluster =
        Cluster::start_with(1, |config, dir| config.tls = Some(harbor::tls::generate(config, dir).unwrap()));
    let end = hold(&cluster.nodes[0], "fees");
    let mut clients = [(); 4].map(|()| secure_client(&cluster, 0));
    clients.iter_mut().for_each(|client| client.send(b"INCR fees\r\n"));
    let [_, slow_to_close, with_pipeline, sender] = &mut clients;
    sleep(NOTICE / 10);
    with_pipeline.send(&encode(&["SET", "dues", &"x".repeat(500_000)]));
    sleep(NOTICE);
    let send_no_request = |client: &mut SecureClient| {
        (0..4).for_each(|_| client.0.get_mut().conn.refresh_traffic_keys().unwrap());
        client.0.get_mut().flush().unwrap();
    };
    send_no_request(slow_to_close);
    sleep(NOTICE / 10);
    sender.send(b"PING\n");
    for client in &mut clients {
        send_no_request(client);
        let stream = client.0.get_mut();
        stream.conn.send_close_notify();
        stream.flush().unwrap();
        stream.sock.shutdown(Shutdown::Write).unwrap();
    }
    let [impatient @ .., sender] = &mut clients;
    let replies = impatient.each_mut().map(Client::reply);
    assert!(replies.iter().all(|reply| reply.starts_with("-TRYAGAIN ")), "they got {replies:?}");
    end();
    assert_eq!([sender.reply(), sender.reply()], [":1", "+PONG"]);
    secure_client(&cluster, 0).converse("INCRBY fees 0 -> :1 \n EXISTS dues -> :0");
}

/// The node holds such a client back, so the end of its pipeline lies undecrypted when its close begins.
#[test]
fn a_close_is_told_from_a_request_behind_more_than_the_node_decrypts() {
    let cluster =
        Cluster::start_with(1, |config, dir| config.tls = Some(harbor::tls::generate(config, dir).unwrap()));
    let mut clients = [(); 2].map(|()| secure_client(&cluster, 0));
    let end = hold(&cluster.nodes[0], "fees");
    clients.iter_mut().for_each(|client| client.send(b"INCR fees\r\n"));
    sleep(NOTICE / 10);
    let padding = encode(&["EXISTS", &"x".repeat(8000)]);
    let pipeline = padding.repeat((DECRYPTED_AHEAD_BYTES + (40 << 10)) / padding.len());
    // A burst may leave the kernel's window too narrow for the end, and no node can see a close that waits behind that.
    let (start, end_of_pipeline) = pipeline.split_at(DECRYPTED_AHEAD_BYTES - (64 << 10));
    std::thread::scope(|scope| {
        clients.iter_mut().for_each(|client| _ = scope.spawn(|| client.send(start)));
    });
    sleep(NOTICE / 4);
    for piece in end_of_pipeline.chunks(32 << 10) {
        clients.iter_mut().for_each(|client| client.send(piece));
        sleep(NOTICE / 10);
    }
    sleep(NOTICE);
    let [impatient, sender] = clients.each_mut().map(|client| client.0.get_mut());
    impatient.conn.send_close_notify();
    impatient.flush().unwrap();
    sleep(NOTICE / 10);
    impatient.sock.shutdown(Shutdown::Write).unwrap();
    // This is shorter than the overhead of the records before it.
    sender.write_all(b"PING\n").unwrap();
    sender.flush().unwrap();
    sender.sock.shutdown(Shutdown::Write).unwrap();
    sleep(NOTICE / 2);
    end();
    let replies = clients.each_mut().map(Client::reply);
    assert!(replies[0].starts_with("-TRYAGAIN ") && replies[1] == ":1", "they got {replies:?}");
}

/// The first write is held up, and the connection then waits for its client to read. So no transaction sees the last request come.
#[test]
fn bug_2022_a_short_request_between_two_transactions_is_not_taken_for_a_close() {
    let cluster =
        Cluster::start_with(1, |config, dir| config.tls = Some(harbor::tls::generate(config, dir).unwrap()));
    let (mut sender, mut witness) = (secure_client(&cluster, 0), secure_client(&cluster, 0));
    witness.call(&["SET", "large", &"x".repeat(1_000_000)]);
    let end = hold(&cluster.nodes[0], "fees");
    sender.send(format!("INCR fees\r\n{}CLIENT ID\r\nINCR dues\r\n", "GET large\r\n".repeat(100)).as_bytes());
    sleep(NOTICE);
    end();
    eventually("the first has run", || witness.ask("EXISTS fees") == ":1");
    sleep(NOTICE / 2);
    sender.send(b"PING\n");
    let stream = sender.0.get_mut();
    stream.conn.send_close_notify();
    stream.flush().unwrap();
    stream.sock.shutdown(Shutdown::Write).unwrap();
    let replies = Vec::from_iter((0..104).map(|_| sender.reply()).skip(102));
    assert_eq!(replies, [":1", "+PONG"]);
}
