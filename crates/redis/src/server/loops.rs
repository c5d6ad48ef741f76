//! The few threads that serve connections, each with an event loop.

use super::connection::Connection;
use std::io;
use std::thread::{self, JoinHandle};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// The listener's own loop included. One node's transactions all pass through one thread, which more could not feed faster.
const LOOPS: usize = 4;
/// Another loop starts for each so many connections.
const CONNECTIONS_PER_LOOP: usize = 64;

/// The loops beside the listener's. Dropping this closes their connections.
#[derive(Default)]
pub struct Loops {
    others: Vec<(UnboundedSender<Connection>, JoinHandle<()>)>,
    turn: usize,
}

pub fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_io().enable_time().build()
}

impl Loops {
    /// Gives a connection to the next loop in turn. Call it on the listener's.
    pub fn assign(&mut self, connection: Connection, open: usize) {
        let wanted = open.div_ceil(CONNECTIONS_PER_LOOP).clamp(1, LOOPS);
        if self.others.len() + 1 < wanted {
            self.start_another();
        }
        self.turn = (self.turn + 1) % wanted;
        // The listener's loop also stands in for one that could not start.
        let ours = match self.turn.checked_sub(1).and_then(|other| self.others.get(other)) {
            Some((inbox, _)) => inbox.send(connection).err().map(|unsent| unsent.0),
            None => Some(connection),
        };
        if let Some(connection) = ours {
            tokio::spawn(connection.serve());
        }
    }

    fn start_another(&mut self) {
        let (inbox, mut arrivals) = unbounded_channel::<Connection>();
        let thread = thread::Builder::new().name("redis".into()).spawn(move || {
            let Ok(runtime) = runtime() else { return };
            runtime.block_on(async {
                while let Some(connection) = arrivals.recv().await {
                    tokio::spawn(connection.serve());
                }
            });
        });
        self.others.extend(thread.map(|thread| (inbox, thread)));
    }
}

impl Drop for Loops {
    fn drop(&mut self) {
        for (inbox, thread) in self.others.drain(..) {
            drop(inbox);
            let _ = thread.join();
        }
    }
}
