//! `CLIENT LIST`: one line for each connection of this node, and for each of another's that has a name.
//!
//! Job queues find their workers by those names, whichever nodes they use. So a node takes part in a
//! [census](crate::census) for as long as it has such a connection. One with none asks nothing of the cluster.

use super::{Service, Session};
use crate::census::{Cursor, Page, Roll};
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
    pub(super) fn lines(&self, only_named: bool, after: Option<Cursor>) -> Page {
        let (cards, node) = (self.cards.by_session.lock(), self.host.id());
        let rest = cards.range(after.map_or(0, |Cursor(_, id)| id + 1)..);
        let (examined, has_more) = Page::take(rest, |(_, card)| card.line.len());
        let shown = examined.iter().filter(|(_, card)| card.is_named || !only_named);
        Page {
            counts: shown.map(|(_, card)| (format!("{} node={node}\n", card.line).into_bytes(), 1)).collect(),
            next: examined.last().filter(|_| has_more).map(|(id, _)| Cursor(Vec::new(), **id)),
        }
    }

    /// Has other nodes ask this one for as long as it has named connections. It never ends.
    pub(super) async fn stay_listed_for_names(&self, harbor: &Harbor) {
        loop {
            while !self.cards.has_named() {
                self.cards.has_name.notified().await;
            }
            let all_have_left = async {
                while self.cards.has_named() {
                    Delay::new(LINGER).await;
                }
            };
            or(all_have_left, Roll::Named.stay_on(harbor, || {})).await;
            Roll::Named.leave(harbor).await;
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
