//! The file that a [`Config`](super::Config) was read from.

use super::User;
use std::path::{Path, PathBuf};

/// With the users that it had then.
#[derive(Clone, Debug, Default)]
pub struct Source(pub(super) Option<(PathBuf, Vec<User>)>);

impl Source {
    pub(super) fn file(&self) -> Option<&Path> {
        self.0.as_ref().map(|(file, _)| file.as_path())
    }

    /// The file, if there are `users`, and they are not ones that a program has put in their place.
    pub(crate) fn of_users(&self, users: &[User]) -> Option<PathBuf> {
        self.0.as_ref().filter(|(_, filed)| !users.is_empty() && filed == users).map(|(file, _)| file.clone())
    }
}

/// It is no part of a cluster's description.
impl PartialEq for Source {
    fn eq(&self, _: &Source) -> bool {
        true
    }
}
