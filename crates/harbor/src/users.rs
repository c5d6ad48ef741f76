//! A running node's users and operator, which may change. A connection lasts only as long as its user's entry.

use crate::config::{Config, Operator, User};
use tokio::sync::watch;

/// Clones share it.
#[derive(Clone)]
pub struct Roster {
    users: watch::Sender<Vec<User>>,
    operator: watch::Sender<Option<Operator>>,
}

/// The entry whose password a client has shown.
#[derive(Clone)]
pub struct Login {
    pub user: User,
    roster: Roster,
}

impl Roster {
    pub fn new(config: &Config) -> Roster {
        Roster {
            users: watch::Sender::new(config.users.clone()),
            operator: watch::Sender::new(config.operator),
        }
    }

    pub(crate) fn operator(&self) -> Option<Operator> {
        *self.operator.borrow()
    }

    /// Returns whether it differs from the one that it had.
    pub(crate) fn replace_operator(&self, operator: Operator) -> bool {
        self.operator.send_replace(Some(operator)) != Some(operator)
    }

    pub fn log_in(&self, name: &str, password: &[u8]) -> Option<Login> {
        let user = User::find(&self.users.borrow(), name, password)?.clone();
        Some(Login { user, roster: self.clone() })
    }

    /// Returns whether they differ from those that it had.
    pub(crate) fn replace(&self, users: Vec<User>) -> bool {
        self.users.send_if_modified(|own| std::mem::replace(own, users) != *own)
    }

    pub(crate) fn has_other_than(&self, name: &str) -> bool {
        self.users.borrow().iter().any(|user| user.name != name)
    }

    /// Waits until the login that `current` gives has ended. It asks only when the users change.
    pub async fn shuts_out(&self, current: impl Fn() -> Option<Login>) {
        let mut changes = self.users.subscribe();
        while current().is_none_or(|login| login.holds()) && changes.changed().await.is_ok() {}
    }
}

impl Login {
    /// Whether its user is still there, with the same password and role.
    pub fn holds(&self) -> bool {
        self.roster.users.borrow().contains(&self.user)
    }
}
