//! The numbered databases of Redis clients, and the names under which their keys are stored.
//!
//! Invariant: no two keys share a stored name. Those of database 0 are stored as they are, and may not begin with
//! [`REDIS_RESERVED`]. All others get a prefix that does. `journal/databases.md` has the reasons.

use std::fmt;

/// How the Redis layer's own keys begin, such as those of scripts.
pub const REDIS_RESERVED: &[u8] = b"\xffharbor:";
/// How the stored name of a key begins, unless it is of database 0. Two digits, a colon and the key follow.
const NUMBERED: &[u8] = b"\xffharbor:db:";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Database(u8);

impl Database {
    pub const COUNT: u8 = 16;
    /// The one that the libraries use.
    pub const SHARED: Database = Database(0);

    pub fn new(number: impl TryInto<u8>) -> Option<Database> {
        number.try_into().ok().filter(|&number| number < Database::COUNT).map(Database)
    }

    pub fn number(self) -> u8 {
        self.0
    }

    /// For database 0, the key must not be reserved.
    pub fn stored_name(self, key: Vec<u8>) -> Vec<u8> {
        match self {
            Database::SHARED => key,
            Database(number) => [NUMBERED, &[b'0' + number / 10, b'0' + number % 10, b':'], &key].concat(),
        }
    }

    /// The database and the key that have this stored name. `None` if it is no user's key.
    #[inline]
    pub fn locate(stored_name: &[u8]) -> Option<(Database, &[u8])> {
        if !stored_name.starts_with(REDIS_RESERVED) {
            return Some((Database::SHARED, stored_name));
        }
        let [tens @ b'0'..=b'9', ones @ b'0'..=b'9', b':', key @ ..] = stored_name.strip_prefix(NUMBERED)?
        else {
            return None;
        };
        let database = Database::new((tens - b'0') * 10 + (ones - b'0'))?;
        (database != Database::SHARED).then_some((database, key))
    }
}

impl fmt::Display for Database {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_name_leads_back_to_its_own_database_and_key() {
        for database in (0..Database::COUNT).filter_map(Database::new) {
            for key in [&b""[..], b"berth", b"01:berth", b"\xffharbor"] {
                assert_eq!(Database::locate(&database.stored_name(key.into())), Some((database, key)));
            }
        }
        assert_eq!(Database(1).stored_name(b"berth".into()), b"\xffharbor:db:01:berth");
    }

    #[test]
    fn no_key_has_a_second_stored_name() {
        for rest in ["db:00:a", "db:1:a", "db:001:a", "db:16:a", "db:99:a", "db:01", "db:", "script:a"] {
            assert_eq!(Database::locate(&[REDIS_RESERVED, rest.as_bytes()].concat()), None, "{rest}");
        }
    }
}
