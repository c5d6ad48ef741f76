//! What is left of an attempt once its `WATCH` or its `EXEC` has been refused.
//!
//! A block must not run unguarded if it was sent before the client could know, or if a library sends it again by itself.
//! But a caller that gives up sends no `UNWATCH`, and its pool lends the connection to one who watches nothing.

use super::Watch;
use crate::commands::Request;
use crate::keyspace::reserved_key;
use crate::limits;
use crate::resp::{Arg, Reply, weight};
use crate::session::batch::Answer;
use harbor::internal::planted::Bug;
use std::hash::{DefaultHasher, Hash, Hasher};

const ABORTED: &str =
    "EXECABORT Transaction discarded because a WATCH of its keys was refused on this connection.";

impl Watch {
    /// Notes a `WATCH` that was refused before it could run.
    pub fn refuse(&mut self) {
        if self.interrupted {
            self.clear();
        }
        self.missed.insert(mistake());
    }

    /// What an `EXEC` gets if a `WATCH` was refused.
    pub fn refusal(&self) -> Option<Answer> {
        let refused = "TRYAGAIN the transaction was not run, because a WATCH before it was refused";
        (!self.missed.is_empty()).then(|| match self.interrupted && !self.is_held {
            false => Answer::Interrupted(Reply::Error(refused.into())),
            // Its sender may have watched nothing, and would take nil for no error.
            true if !self.doubted.is_empty() => Answer::Reply(Reply::Error(ABORTED.into())),
            // However often it is sent again, it cannot succeed. So fail it in the way that makes a loop start over.
            true => Answer::Reply(Reply::NilArray),
        })
    }

    /// Keeps the marks for a block that is sent again. A new `WATCH` begins a new attempt, as the client expects.
    pub fn interrupted(&mut self, is_refusing: bool) {
        (self.interrupted, self.turn, self.deferred) = (true, None, None);
        if Bug::ForgetRefusedWatch.is(self.service.host.planted()) {
            self.clear();
        }
        self.is_held = is_refusing;
    }

    /// The client will read `TRYAGAIN` before any later reply. If that was for its only `WATCH`, no attempt has begun,
    /// unless the next block names one of those keys.
    pub fn refusal_is_known(&mut self, is_in_block: bool) {
        self.is_held = false;
        if !is_in_block && !self.interrupted && !self.is_active() && !self.missed.contains(&mistake()) {
            let mut doubted = std::mem::take(&mut self.doubted);
            doubted.extend(self.missed.iter().cloned());
            // Beyond the limit on watched keys, the attempt stands, and bars any block.
            if doubted.iter().map(|key| weight(std::slice::from_ref(key))).sum::<usize>()
                <= limits::WATCH_BYTES
            {
                self.clear();
                self.deferred = None;
            }
            self.doubted = doubted;
        }
    }

    /// After an `EXEC` was refused, a different block that names none of the watched keys is somebody else's.
    pub fn meet_block(&mut self, block: &[Request]) {
        if self.is_held {
            return;
        }
        if block.iter().flat_map(Request::keys).any(|key| self.doubted.contains(key)) {
            self.missed.extend(self.doubted.iter().cloned());
        } else {
            self.doubted.clear();
        }
        if !self.is_in_attempt() {
            return;
        }
        let mut hasher = DefaultHasher::new();
        block.iter().for_each(|request| request.args.hash(&mut hasher));
        let is_same = std::mem::replace(&mut self.last_block, hasher.finish()) == self.last_block;
        let is_watched = |key: &[u8]| self.marks.contains_key(key) || self.missed.contains(key);
        if self.interrupted && !is_same && !block.iter().flat_map(Request::keys).any(is_watched) {
            self.clear();
        }
    }
}

/// Stands for the keys of a `WATCH` that was itself at fault. Nothing but the end of the attempt takes it away.
fn mistake() -> Arg {
    reserved_key("refused", b"")
}
