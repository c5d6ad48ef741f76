//! A sound node, and clients that end their connections before they have their replies.

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

#[test]
fn replies_that_are_owed_at_quit_wait_for_a_late_reader() {
    let (cluster, item) = (Cluster::start(1), "x".repeat(1_000_000));
    // The kernel takes all the replies of the second. Neither has its last request read.
    let mut clients = [20, 1].map(|count| {
        let (mut client, key) = (cluster.client(0), format!("jobs{count}"));
        rustix::net::sockopt::set_socket_recv_buffer_size(client.0.get_ref(), 64 << 10).unwrap();
        (0..count).for_each(|_| _ = client.call(&["RPUSH", &key, &item]));
        client.send((format!("LPOP {key}\r\n").repeat(count) + "QUIT\r\n").as_bytes());
        (client, count)
    });
    std::thread::sleep(Duration::from_secs(12));
    for (client, count) in &mut clients {
        client.send(b"PING\r\n");
        (0..*count).for_each(|number| assert!(client.reply().len() > item.len(), "item {number} is lost"));
        assert_eq!([client.reply(), client.reply()], ["+OK", "closed"]);
    }
}

/// Has the kernel keep so many bytes of each packet that comes to this socket. With none, the packet is lost.
fn filter_packets(stream: &TcpStream, kept: u32) {
    let mut rule = libc::sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: kept };
    let program = libc::sock_fprog { len: 1, filter: &raw mut rule };
    let (value, size) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    // SAFETY: the kernel copies the program and its one rule.
    let result = unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, value, size)
    };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
}

#[test]
fn a_last_reply_whose_packet_is_lost_is_sent_again_though_the_client_sends_more() {
    let cluster = Cluster::start(1);
    let (mut witness, mut client) = (cluster.client(0), cluster.client(0));
    client.converse("RPUSH jobs Aurora -> :1");
    filter_packets(client.0.get_ref(), 0);
    client.send(b"LPOP jobs\r\nQUIT\r\n");
    eventually("it is popped", || witness.ask("LLEN jobs") == ":0");
    eventually("its session has ended", || witness.ask("INFO clients").contains(r"connected_clients:1\r"));
    client.send(b"PING\r\n");
    filter_packets(client.0.get_ref(), u32::MAX);
    assert_eq!([(); 3].map(|()| client.reply()), ["\"Aurora\"", "+OK", "closed"]);
}

#[test]
fn requests_run_though_their_replies_meet_a_closed_socket() {
    let cluster = Cluster::start(1);
    let mut witness = cluster.client(0);
    witness.call(&["SET", "large", &"x".repeat(200_000)]);
    let mut gone = cluster.client(0);
    gone.ask("PING");
    gone.send(("GET large\r\n".repeat(2) + &"INCR fees\r\n".repeat(2000)).as_bytes());
    drop(gone);
    eventually("it has gone", || witness.ask("INFO clients").contains(r"connected_clients:1\r"));
    assert_eq!(witness.ask("INCRBY fees 0"), ":2000");
}

#[test]
fn a_watched_block_gets_its_turn_after_a_half_close() {
    let cluster = Cluster::start(3);
    for _ in 0..20 {
        let (mut loser, mut client): (Client, Client) = (cluster.client(0), cluster.client(0));
        loser.pipeline(&["WATCH fees", "INCR fees"]);
        assert_eq!(loser.exec(&["INCR fees"]), "*-1");
        drop(loser);
        client.send(b"WATCH fees\r\nMULTI\r\nINCR fees\r\nEXEC\r\n");
        client.0.get_ref().shutdown(Shutdown::Write).unwrap();
        let replies = [(); 4].map(|()| client.reply());
        assert!(replies[3].starts_with("*[:"), "{replies:?}");
    }
}

#[test]
fn bug_3018_a_server_that_stops_sends_the_whole_reply_to_a_slow_reader() {
    let (cluster, item) = (Cluster::start(1), "x".repeat(1_000_000));
    let server = harbor_redis::serve(&cluster.nodes[0]).unwrap();
    // The kernel takes all of the second reply.
    let mut clients = [12, 1].map(|count| {
        let (mut client, key) = (Client::connect(server.address()), format!("jobs{count}"));
        rustix::net::sockopt::set_socket_recv_buffer_size(client.0.get_ref(), 64 << 10).unwrap();
        (0..count).for_each(|_| _ = client.call(&["RPUSH", &key, &item]));
        client.send(format!("RPOP {key} {count}\r\n").as_bytes());
        client.0.get_ref().peek(&mut [0]).unwrap();
        (client, count)
    });
    cluster.nodes[0].shutdown().unwrap();
    let stop = std::thread::spawn(|| drop(server));
    std::thread::sleep(Duration::from_secs(3));
    for (client, count) in &mut clients {
        client.send(b"ECHO ahoy\r\n");
        assert!(client.reply().len() > *count * item.len());
    }
    drop(clients);
    stop.join().unwrap();
}

#[test]
fn bug_3160_a_node_that_stops_gives_no_error_to_a_waiting_worker_or_to_one_that_connects_again() {
    let cluster = Cluster::start(1);
    let mut witness = cluster.client(0);
    let mut workers = ["BRPOP jobs 0", "XREAD BLOCK 0 STREAMS moves $"].map(|line| {
        let mut worker = cluster.client(0);
        worker.send(format!("{line}\r\n").as_bytes());
        worker
    });
    eventually("they wait", || witness.ask("INFO clients").contains("blocked_clients:2"));
    cluster.nodes[0].shutdown().unwrap();
    assert_eq!(workers.each_mut().map(Client::reply), ["closed"; 2]);
    assert_eq!(cluster.client(0).reply(), "closed");
}

#[test]
fn a_worker_that_waits_on_a_cut_off_node_gets_no_error() {
    let cluster = Cluster::start_with(3, |config, _| config.settings.give_up_after_ms = Some(2000.0));
    let mut worker = cluster.client(0);
    worker.send(b"BRPOP jobs 0\r\n");
    crate::blocking::await_waiters(&cluster, 1);
    cluster.nodes[1..].iter().for_each(harbor::Harbor::halt);
    let reply = worker.reply();
    harbor_known_bugs::expect_failure(4080, "-TRYAGAIN", || assert_eq!(reply, "closed"));
}

/// The client has popped a megabyte or more, and reads only after the stop. It must get all, though it sends more.
fn must_get_its_items_after_a_stop(before: &str, count: usize, behind: &str) {
    let (cluster, item) = (Cluster::start(1), "x".repeat(1_000_000));
    let server = harbor_redis::serve(&cluster.nodes[0]).unwrap();
    let (mut client, mut witness) = (Client::connect(server.address()), cluster.client(0));
    rustix::net::sockopt::set_socket_recv_buffer_size(client.0.get_ref(), 64 << 10).unwrap();
    (0..count).for_each(|_| _ = client.call(&["RPUSH", "jobs", &item]));
    before.lines().for_each(|line| _ = client.ask(line));
    client.send(format!("RPOP jobs {count}\r\n{behind}").as_bytes());
    eventually("it has popped", || witness.ask("EXISTS jobs") == ":0");
    client.0.get_ref().peek(&mut [0]).unwrap();
    cluster.nodes[0].shutdown().unwrap();
    // The connection begins to close before the server stops reading, and that before the client goes on.
    std::thread::sleep(Duration::from_millis(500));
    let stop = std::thread::spawn(|| drop(server));
    std::thread::sleep(Duration::from_millis(500));
    client.send(b"ECHO ahoy\r\n");
    assert!(client.reply().len() > count * item.len());
    drop(client);
    stop.join().unwrap();
}

#[test]
fn bug_4081_a_stop_sends_the_popped_items_that_a_waiting_pop_follows() {
    must_get_its_items_after_a_stop("", 1, "BLPOP more 0\r\n");
}

#[test]
fn bug_4082_a_stop_sends_the_popped_items_of_a_subscriber() {
    must_get_its_items_after_a_stop("HELLO 3\nSUBSCRIBE tides", 12, "");
}
