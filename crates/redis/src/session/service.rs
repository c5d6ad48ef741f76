//! What all sessions of one node share.

use super::contention::Contention;
use super::host::{Clock, Host};
use super::presence::Clients;
use super::{cards, convoy};
use crate::channels::Channels;
use crate::limits;
use crate::quota::{Quota, TurnQuota};
use futures_lite::future::or;
use harbor::collections::raw::Hints;
use harbor::internal::Roster;
use harbor::{Harbor, config::Role};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use tokio::sync::Semaphore;

/// What all sessions of one node share.
pub struct Service {
    pub(super) host: Box<dyn Host>,
    pub(super) clock: Arc<dyn Clock>,
    pub(super) roster: Roster,
    pub(super) clients: Clients,
    pub(super) cards: cards::Cards,
    pub(super) convoys: convoy::Convoys,
    pub(super) contention: Contention,
    pub(super) budget: Arc<Semaphore>,
    pub(super) quota: Arc<Quota>,
    pub(super) script_quota: Quota,
    pub(super) turn_quota: Arc<TurnQuota>,
    pub(super) hints: Arc<Hints>,
    pub(super) channels: Arc<Channels>,
    /// Held by the session whose script is to run alone.
    pub(super) listing_turn: Arc<tokio::sync::Mutex<()>>,
    pub(super) sessions_begun: AtomicUsize,
    /// Those begun since `CONFIG RESETSTAT`.
    pub(super) sessions_counted: AtomicUsize,
    pub(super) sessions_open: AtomicUsize,
    pub(super) sessions_blocked: AtomicUsize,
    /// By the clock, in milliseconds: until when the node is taken not to be cut off.
    pub(super) sound_until: AtomicU64,
}

impl Service {
    pub fn new(harbor: &Harbor) -> Arc<Service> {
        Service::on(harbor.clone())
    }

    pub fn on(host: impl Host + 'static) -> Arc<Service> {
        let roster = host.library().map(|harbor| harbor.internal().roster());
        Arc::new(Service {
            roster: roster.unwrap_or_else(|| Roster::new(host.config())),
            clock: host.clock(),
            host: Box::new(host),
            clients: Clients::default(),
            cards: Default::default(),
            convoys: Default::default(),
            contention: Contention::default(),
            budget: Semaphore::new(limits::SHARED_BODY_BYTES).into(),
            quota: Quota::new(limits::READ_ONLY_PLACEHOLDER_BYTES, limits::PLACEHOLDER_LEASE).into(),
            script_quota: Quota::new(limits::FULL_CLUSTER_SCRIPT_BYTES, limits::SCRIPT_RETENTION),
            turn_quota: TurnQuota::new().into(),
            hints: Arc::default(),
            channels: Arc::default(),
            listing_turn: Default::default(),
            sessions_begun: 0.into(),
            sessions_counted: 0.into(),
            sessions_open: 0.into(),
            sessions_blocked: 0.into(),
            sound_until: 0.into(),
        })
    }

    /// Brings the subscribers their messages, and answers other nodes. It never ends. Without it, sessions refuse to subscribe.
    pub async fn relay_messages(&self) {
        match self.host.library() {
            Some(harbor) => or(self.channels.relay(harbor), self.answer_for_clients(harbor)).await,
            None => std::future::pending().await,
        }
    }

    /// Whether its node has begun to stop, and so runs nothing new.
    pub(crate) fn is_stopping(&self) -> bool {
        self.host.library().is_some_and(|harbor| harbor.internal().is_stopping())
    }

    /// Who a client is before it says anything.
    pub(super) fn anonymous(&self) -> Option<(String, Role)> {
        self.host.config().users.is_empty().then(|| ("default".into(), Role::Admin))
    }
}
