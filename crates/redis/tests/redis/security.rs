//! Who gets in, and what each may do.

use crate::client::{Client, encode};
use crate::cluster::Cluster;
use harbor::NodeId;
use harbor::config::{Role, User};
use harbor::tls::rustls::{ClientConnection, StreamOwned};
use std::io::BufReader;
use std::net::TcpListener;

pub fn users() -> Vec<User> {
    let users = [("viewer", Role::ReadOnly), ("default", Role::ReadWrite), ("chief", Role::Admin)];
    users.map(|(name, role)| User::new(name, &format!("{name}-secret"), role)).into()
}

#[test]
fn the_slow_log_does_not_show_tokens() {
    let cluster = Cluster::start_with(1, |config, _| config.settings.slow_ms = Some(0.001));
    cluster.client(0).converse("ONCE 6f1c0a INCR fees -> :1");
    let slow = cluster.nodes[0].inspect().slow_transactions();
    let keys =
        Vec::from_iter(slow.iter().flat_map(|slow| &slow.keys).map(|key| String::from_utf8_lossy(key)));
    assert!(keys.contains(&"fees".into()) && !keys.concat().contains("6f1c0a"), "{keys:?}");
}

#[test]
fn a_client_without_a_password_is_refused() {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    cluster.client(0).converse(
        "GET berth                          -> -NOAUTH...
         PING                               -> -NOAUTH...
         MULTI                              -> -NOAUTH...
         EVAL return 0                      -> -NOAUTH...
         HELLO 3                            -> -NOAUTH...
         AUTH guess                         -> -WRONGPASS...
         AUTH chief viewer-secret           -> -WRONGPASS...
         HELLO 3 AUTH nobody chief-secret   -> -WRONGPASS...
         INFO                               -> -NOAUTH...
         AUTH default-secret                -> +OK
         GET berth                          -> $-1
         RESET                              -> +RESET
         GET berth                          -> -NOAUTH...
         HELLO 3 AUTH chief chief-secret    -> %[...
         GET berth                          -> _",
    );
    let mut stranger = cluster.client(0);
    stranger.send(b"*2\r\n$4\r\nAUTH\r\n$1000000\r\n");
    assert!(stranger.reply().contains("over the limit"));
    assert_eq!(stranger.reply(), "closed");
}

#[test]
fn a_client_that_never_logs_in_loses_its_connection() {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    let (mut known, mut stranger) = (cluster.client(0), cluster.client(0));
    known.converse("AUTH default-secret -> +OK");
    assert_eq!(stranger.reply(), "closed");
    known.converse("PING -> +PONG");
}

#[test]
fn each_role_may_do_only_its_share() {
    let cluster = Cluster::start_with(1, |config, _| config.users = users());
    let mut client = cluster.client(0);
    client.converse(
        "AUTH default-secret                        -> +OK
         SET berth 7                                -> +OK
         FLUSHALL                                   -> -NOPERM...
         SCRIPT FLUSH                               -> -NOPERM...
         ONCE token FLUSHALL                        -> -NOPERM...
         AUTH viewer viewer-secret                  -> +OK
         GET berth                                  -> \"7\"
         EVAL return(redis.call('get','berth')) 0   -> \"7\"
         EVAL redis.call('del','berth') 0           -> -ERR Write commands are not allowed...
         DEL berth                                  -> -NOPERM...
         GETEX berth EX 1                           -> -NOPERM...
         ONCE token GET berth                       -> -NOPERM...
         SCRIPT LOAD return                         -> -NOPERM...
         WATCH berth                                -> +OK",
    );
    assert_eq!(cluster.objects(), 1, "a read-only user leaves nothing behind");
    client.converse(
        "WATCH missing                              -> +OK
         MULTI                                      -> +OK
         DEL berth                                  -> -NOPERM...
         EXEC                                       -> -EXECABORT...",
    );
    assert_eq!(cluster.objects(), 2, "but for the placeholder of a missing key");
    client.converse("AUTH chief chief-secret -> +OK\nFLUSHALL -> +OK\nDBSIZE -> :0");
}

#[test]
fn a_node_listens_beyond_loopback_without_tls_only_when_told_to() {
    let listens = |cluster: Cluster| {
        harbor_redis::serve_on(&cluster.nodes[0], TcpListener::bind("0.0.0.0:0").unwrap()).is_ok()
    };
    assert!(!listens(Cluster::start(1)));
    assert!(!listens(Cluster::start_with(1, |config, _| config.users = users())));
    assert!(listens(Cluster::start_with(1, |config, _| config.insecure = true)));
}

#[test]
fn with_tls_only_clients_that_speak_it_are_served() {
    let cluster =
        Cluster::start_with(3, |config, dir| config.tls = Some(harbor::tls::generate(config, dir).unwrap()));
    let trust = harbor::tls::connector(cluster.nodes[0].config()).unwrap().unwrap();
    let tls = ClientConnection::new(trust, harbor::tls::server_name(NodeId(0))).unwrap();
    let mut client = Client(BufReader::new(StreamOwned::new(tls, cluster.client(0).0.into_inner())));
    let value = "x".repeat(500_000);
    assert_eq!(client.call(&["SET", "plan", &value]), "+OK");
    assert!(client.pipeline(&["GET plan"; 40]).iter().all(|reply| reply.len() == value.len() + 2));
    client.converse("QUIT -> +OK");
    assert_eq!(client.reply(), "closed");

    let mut plain = cluster.client(0);
    plain.send(&encode(&["GET", "plan"]));
    assert_eq!(plain.reply(), "closed");
}

#[test]
fn a_changed_password_shuts_its_user_out_with_no_restart() {
    let mut filed = None;
    let cluster = Cluster::start_with(1, |config, dir| {
        let file = dir.join("cluster.toml");
        config.users = users();
        harbor::Harbor::found(config, NodeId(0)).and_then(|()| config.save(&file)).unwrap();
        *config = harbor::Config::load(&file).unwrap();
        filed = Some((config.clone(), file));
    });
    let (mut config, file) = filed.unwrap();
    let [mut idle, mut blocked, mut chief] = [(); 3].map(|()| cluster.client(0));
    for client in [&mut idle, &mut blocked, &mut chief] {
        client.converse("AUTH default-secret -> +OK");
    }
    chief.converse("AUTH chief chief-secret -> +OK");
    blocked.send(&encode(&["BLPOP", "ships", "0"]));
    crate::cluster::eventually("it waits", || chief.ask("INFO clients").contains("blocked_clients:1"));

    config.users[1] = User::new("default", "new-secret", Role::ReadWrite);
    config.save(&file).unwrap();
    for mut client in [idle, blocked] {
        assert_eq!(std::io::Read::read(&mut client.0, &mut [0]).unwrap(), 0);
    }
    chief.converse("RPUSH ships Aurora -> :1");
    cluster.client(0).converse(
        "AUTH default-secret -> -WRONGPASS...
         AUTH new-secret     -> +OK
         LLEN ships          -> :1",
    );
}
