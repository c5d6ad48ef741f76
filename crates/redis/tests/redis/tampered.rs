//! Sessions on a node whose faults the test decides.

use crate::cluster::Cluster;
use futures_lite::future::block_on;
use harbor::internal::Reads;
use harbor::{Cancel, Config, Harbor, Mode, NodeId};
use harbor_redis::host::{Body, Clock, Declared, Done, Host};
use harbor_redis::{Service, Session};
use std::sync::Arc;

type Tamper = dyn Fn(Body, Done) -> Option<(Body, Done)> + Send + Sync;

struct Tampered(Harbor, Box<Tamper>);

impl Host for Tampered {
    fn submit(
        &self,
        keys: &mut dyn Iterator<Item = (Declared, Mode)>,
        reads: Reads,
        cancel: Option<Cancel>,
        body: Body,
        done: Done,
    ) {
        if let Some((body, done)) = self.1(body, done) {
            Host::submit(&self.0, keys, reads, cancel, body, done);
        }
    }

    fn id(&self) -> NodeId {
        self.0.id()
    }

    fn is_serving(&self) -> bool {
        true
    }

    fn config(&self) -> &Config {
        self.0.config()
    }

    fn clock(&self) -> Arc<dyn Clock> {
        Host::clock(&self.0)
    }

    fn library(&self) -> Option<&Harbor> {
        Some(&self.0)
    }
}

/// Each transaction passes through `tamper`, and is submitted only if that returns it.
pub fn session(
    cluster: &Cluster,
    tamper: impl Fn(Body, Done) -> Option<(Body, Done)> + Send + Sync + 'static,
) -> Session {
    Session::new(&Service::on(Tampered(cluster.nodes[0].clone(), Box::new(tamper))))
}

/// The replies, and then `closed` if the session hangs up.
pub fn say(session: &mut Session, commands: &str) -> String {
    let (bytes, mut replies) = (commands.replace("; ", "\r\n") + "\r\n", Vec::new());
    let flow = block_on(session.receive(bytes.as_bytes(), &mut replies)).unwrap();
    String::from_utf8(replies).unwrap().replace("\r\n", " ") + if flow.is_break() { "closed" } else { "" }
}
