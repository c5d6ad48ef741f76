//! The connections that are open, and who must go when there is no room for another.

use harbor::internal::Strangers;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Slots {
    table: Mutex<Table>,
    /// Only the listener waits for this.
    freed: Notify,
}

/// Connections are numbered in the order of their coming.
#[derive(Default)]
struct Table {
    last_number: u64,
    open: BTreeMap<u64, Arc<TcpStream>>,
    /// Those that have never logged in.
    anonymous: Strangers,
    /// Those that only send what they owe. If such a socket were shut both ways, any input would reset it.
    closing: BTreeSet<u64>,
}

/// One connection's. It is given up however the connection ends.
pub struct Slot {
    slots: Arc<Slots>,
    number: u64,
}

impl Slots {
    pub fn taken(&self) -> usize {
        self.table.lock().open.len()
    }

    /// The new connection counts as anonymous until [`Slot::keep`].
    pub fn take(self: &Arc<Self>, stream: Arc<TcpStream>) -> Slot {
        let mut table = self.table.lock();
        table.last_number += 1;
        let number = table.last_number;
        table.anonymous.insert(number, stream.peer_addr().ok());
        table.open.insert(number, stream);
        Slot { slots: self.clone(), number }
    }

    /// Hangs up on an anonymous connection, if there is one. Its slot comes free a moment later.
    pub fn evict_a_stranger(&self) -> bool {
        let mut table = self.table.lock();
        let next = table.anonymous.next_to_go().filter(|&number| table.anonymous.remove(number));
        next.inspect(|number| drop(table.open[number].shutdown(Shutdown::Both))).is_some()
    }

    /// Lets each connection answer what it has read, and then end.
    pub fn stop_reading(&self) {
        let table = self.table.lock();
        let reading = table.open.iter().filter(|(number, _)| !table.closing.contains(number));
        reading.for_each(|(_, stream)| drop(stream.shutdown(Shutdown::Read)));
    }

    /// How long ago any connection last put data on the wire.
    pub fn quiet_time(&self) -> Duration {
        let open = Vec::from_iter(self.table.lock().open.values().cloned());
        let millis = open.iter().map(|stream| super::socket::tcp_info(stream).tcpi_last_data_sent).min();
        Duration::from_millis(millis.unwrap_or(u32::MAX).into())
    }

    pub async fn fewer_than(&self, count: usize) {
        while self.taken() >= count {
            self.freed.notified().await;
        }
    }
}

impl Slot {
    /// The client has logged in. False if it was evicted first.
    pub fn keep(&self) -> bool {
        self.slots.table.lock().anonymous.remove(self.number)
    }

    /// From now on only its connection shuts its socket.
    pub fn begin_closing(&self) {
        self.slots.table.lock().closing.insert(self.number);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut table = self.slots.table.lock();
        table.open.remove(&self.number);
        table.closing.remove(&self.number);
        table.anonymous.remove(self.number);
        self.slots.freed.notify_one();
    }
}
