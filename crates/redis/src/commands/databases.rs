//! The one place where a request's keys get the names under which their database stores them.
//!
//! From here on no command, `WATCH` or hint knows of databases. Only a reply that names a key, and a script's `KEYS`,
//! turn it [back](crate::keyspace::client_name).

use super::{Request, args, keys};
use crate::keyspace::Database;
use harbor::config::Role;

impl Request {
    /// A `MOVE` gets its target as a further argument. One with a bad database fails when it runs, as a `COPY` does.
    pub(super) fn within(mut self, database: Database) -> Request {
        let target = match self.command.name {
            "copy" => keys::copy_options(&self.args).ok().and_then(|(target, _)| Some((2, target?))),
            "move" => {
                self.args.push(self.args[1].clone());
                args::database(&self.args[2]).ok().map(|target| (3, target))
            }
            _ => None,
        };
        for place in self.key_places() {
            let home = target.filter(|&(at, _)| at == place).map_or(database, |(_, target)| target);
            self.args[place] = home.stored_name(std::mem::take(&mut self.args[place]));
        }
        Request { database, ..self }
    }

    /// The least that may give it. A cache is cleared by its own application, but database 0 has everybody's objects.
    pub fn role(&self) -> Role {
        let clears_a_cache = self.database != Database::SHARED && self.command.name == "flushdb";
        if clears_a_cache { Role::ReadWrite } else { self.command.role }
    }

    /// The database for what follows, if this is a `SELECT` that succeeds.
    pub fn selects(&self) -> Option<Database> {
        (self.command.name == "select").then(|| args::database(&self.args[1]).ok()).flatten()
    }
}
