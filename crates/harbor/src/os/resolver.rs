//! Looking host names up. That of a dead host can take many seconds, and no other may wait behind it.

use super::BlockingPool;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::Duration;

type Asker = Box<dyn FnOnce(Vec<SocketAddr>) + Send>;
type Find = dyn Fn(&str) -> Vec<SocketAddr> + Send + Sync;

/// One thread for each name that is being looked up, however many ask for it. Nobody waits for them to end.
pub(crate) struct Resolver {
    threads: BlockingPool,
    askers: Arc<Mutex<BTreeMap<String, Vec<Asker>>>>,
    /// Each name's last answer that was not empty.
    known: Arc<Mutex<BTreeMap<String, Vec<SocketAddr>>>>,
    find: Arc<Find>,
}

impl Resolver {
    pub fn new() -> Resolver {
        Resolver::with(|address| address.to_socket_addrs().map(Iterator::collect).unwrap_or_default())
    }

    pub fn with(find: impl Fn(&str) -> Vec<SocketAddr> + Send + Sync + 'static) -> Resolver {
        let threads = BlockingPool::new("harbor-dns", usize::MAX);
        Resolver { threads, askers: Arc::default(), known: Arc::default(), find: Arc::new(find) }
    }

    /// `address` is `host:port`. The answer is empty if it does not resolve.
    pub fn look_up(&self, address: String, asker: impl FnOnce(Vec<SocketAddr>) + Send + 'static) {
        if let Ok(numeric) = address.parse() {
            return asker(vec![numeric]);
        }
        let mut askers = self.askers.lock();
        let waiting = askers.entry(address.clone()).or_default();
        waiting.push(Box::new(asker));
        if waiting.len() > 1 {
            return;
        }
        drop(askers);
        let (askers, known, find) = (self.askers.clone(), self.known.clone(), self.find.clone());
        self.threads.run(move || {
            let found = find(&address);
            if !found.is_empty() {
                known.lock().insert(address.clone(), found.clone());
            }
            let waiting = askers.lock().remove(&address);
            waiting.into_iter().flatten().for_each(|asker| asker(found.clone()));
        });
    }

    /// Blocks for `patience` at most. Past that it gives the name's last answer, if there has been one.
    pub fn look_up_within(&self, address: &str, patience: Duration) -> Option<Vec<SocketAddr>> {
        let (answer, found) = mpsc::channel();
        self.look_up(address.to_owned(), move |found| _ = answer.send(found));
        found.recv_timeout(patience).ok().or_else(|| self.known.lock().get(address).cloned())
    }

    /// For another wait on a host that may be dead.
    pub fn run(&self, task: impl FnOnce() + Send + 'static) {
        self.threads.run(task);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use parking_lot::RwLock;

    #[test]
    fn no_name_waits_behind_those_of_dead_hosts() {
        let name_server = Arc::new(RwLock::new(()));
        let (silence, asked) = (name_server.write(), name_server.clone());
        let resolver = Resolver::with(move |address| {
            drop(address.starts_with("dead").then(|| asked.read()));
            Vec::new()
        });
        let (answer, answers) = mpsc::channel();
        let dead = (0..40).map(|host| format!("dead-{}:1", host / 2));
        for address in dead.chain(["alive:1".to_owned()]) {
            let answer = answer.clone();
            resolver.look_up(address.clone(), move |_| answer.send(address).unwrap());
        }
        assert_eq!(answers.recv_timeout(Duration::from_secs(30)).as_deref(), Ok("alive:1"));
        drop((silence, answer));
        assert_eq!(answers.iter().count(), 40);
    }
}
