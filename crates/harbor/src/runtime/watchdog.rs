//! What the watchdog thread waits on while a worker polls: a job that runs too long, or the end of the node.

use crate::os::{EACH_SIGNAL, Epoll, EventFd, TimerFd};
use std::io;

pub(super) struct Watchdog {
    pub epoll: Epoll,
    pub alarm: TimerFd,
    pub stop: EventFd,
}

impl Watchdog {
    pub fn new() -> io::Result<Watchdog> {
        let watchdog = Watchdog { epoll: Epoll::new()?, alarm: TimerFd::new()?, stop: EventFd::new()? };
        watchdog.epoll.add(&watchdog.alarm, 0, EACH_SIGNAL)?;
        watchdog.epoll.add(&watchdog.stop, 0, EACH_SIGNAL)?;
        Ok(watchdog)
    }
}
