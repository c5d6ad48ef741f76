//! Stops a script for good. Lua can catch any error, so the reason is kept out of its reach, and every
//! way of catching one asks here first.

use crate::error::Error;
use crate::limits;
use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

pub const OUT_OF_TIME: &str = "ERR the script ran past its time limit of 1 s, and changed nothing";
pub const OUT_OF_MEMORY: &str = "ERR the script ran past its memory limit of 64 MiB, and changed nothing";

pub struct Guard {
    deadline: Cell<Instant>,
    reason: RefCell<Option<Error>>,
}

impl Default for Guard {
    fn default() -> Guard {
        Guard { deadline: Cell::new(Instant::now() + limits::SCRIPT_TIME), reason: RefCell::new(None) }
    }
}

impl Guard {
    pub fn restart(&self) {
        self.deadline.set(Instant::now() + limits::SCRIPT_TIME);
    }

    /// Leaves the script no more than `span` from now.
    pub fn cut_short(&self, span: Duration) {
        self.deadline.set(self.deadline.get().min(Instant::now() + span));
    }

    /// Fails from the moment the script must stop.
    pub fn check(&self) -> mlua::Result<()> {
        if self.reason.borrow().is_some() || Instant::now() > self.deadline.get() {
            return Err(self.stop(OUT_OF_TIME.into()));
        }
        Ok(())
    }

    /// Returns an error to unwind the script with. The first reason is the one that counts.
    pub fn stop(&self, reason: Error) -> mlua::Error {
        self.reason.borrow_mut().get_or_insert(reason);
        mlua::Error::runtime("the script was stopped")
    }

    /// Why the script was stopped, if it was. This readies the guard for the next.
    pub fn take_reason(&self) -> Option<Error> {
        self.reason.take()
    }

    /// Does not charge the script for `wait`.
    pub fn excuse<T>(&self, wait: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = wait();
        self.deadline.set(self.deadline.get() + began.elapsed());
        result
    }
}
