//! `CLIENT LIST`: one line for each connection of this node, and for each of another's that has a name.
//!
//! Job queues find their workers by those names, whichever nodes they use. So a node takes part in a
//! [census](crate::census) for as long as it has such a connection. One with none asks nothing of the cluster.

use super::{Service, Session};
use crate::census::{self, Counts, Roll};
use futures_lite::future::or;
use futures_timer::Delay;
use harbor::Harbor;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::Notify;

/// How often a node looks whether its last named connection has gone. Pools close and open them again and again.
const LINGER: Duration = Duration::from_secs(5);

/// What each session has last said of itself.
#[derive(Default)]
pub(super) struct Cards {
    by_session: Mutex<BTreeMap<usize, Card>>,
    has_name: Notify,
}

struct Card {
    line: String,
    is_named: bool,
}

impl Cards {
    pub fn remove(&self, id: usize) {
        self.by_session.lock().remove(&id);
    }

    fn has_named(&self) -> bool {
        self.by_session.lock().values().any(|card| card.is_named)
    }
}

impl Service {
    /// The lines of all of its connections, or of those with names.
    pub(super) fn lines(&self, only_named: bool) -> Counts {
        let (cards, node) = (self.cards.by_session.lock(), self.host.id());
        let shown = cards.values().filter(|card| card.is_named || !only_named);
        shown.map(|card| (format!("{} node={node}\n", card.line).into_bytes(), 1)).collect()
    }

    /// Tells other nodes of its named connections. It never ends.
    pub(super) async fn answer_for_clients(&self, harbor: &Harbor) {
        loop {
            while !self.cards.has_named() {
                self.cards.has_name.notified().await;
            }
            let all_have_left = async {
                while self.cards.has_named() {
                    Delay::new(LINGER).await;
                }
            };
            or(all_have_left, census::attend(harbor, Roll::Named, |_| self.lines(true))).await;
            census::leave_list(harbor, Roll::Named).await;
        }
    }
}

impl Session {
    pub fn set_address(&mut self, address: Option<std::net::SocketAddr>) {
        self.address = address;
        self.post_card();
    }

    /// As `CLIENT INFO` gives it.
    pub(super) fn line(&self) -> String {
        let (id, name, resp) = (self.id, self.name.escape_ascii(), super::handshake::version(self.protocol));
        let user = self.user.as_ref().map_or("", |(user, _)| user);
        let addr = self.address.map(|address| address.to_string()).unwrap_or_default();
        format!("id={id} addr={addr} name={name} db={} user={user} resp={resp}", self.database)
    }

    /// For after any change of its line.
    pub(super) fn post_card(&self) {
        let (cards, is_named) = (&self.service.cards, !self.name.is_empty());
        cards.by_session.lock().insert(self.id, Card { line: self.line(), is_named });
        if is_named {
            cards.has_name.notify_one();
        }
    }

    pub(super) fn select(&mut self, database: crate::keyspace::Database) {
        self.database = database;
        self.post_card();
    }
}
