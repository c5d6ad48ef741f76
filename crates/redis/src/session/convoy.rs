//! Clients that append to one stream share a transaction: whoever comes while that waits for its turn joins it.
//!
//! They would have taken turns anyway, so nobody waits longer, and each is spared a grant and a record. It runs as a
//! pipeline does. Only plain `XADD`s join, since the feed shows what a transaction leaves, and they hide nothing of each other.
//!
//! Invariant: nobody joins once the body has begun, and it is withdrawn if any of its clients is gone.

use super::batch::{Answer, Batch, Job};
use super::host::Host;
use super::presence::Presence;
use crate::budget::Budget;
use crate::commands::Request;
use crate::error::is_interruption;
use crate::keyspace::KeySet;
use crate::resp::{Arg, weight};
use futures_channel::oneshot;
use harbor::internal::Reads;
use harbor::{Cancel, Error, Failure, Tx};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use tokio::sync::Semaphore;

const MOST_CLIENTS: usize = 128;
/// A larger request costs more by its bytes than by its turn.
const LARGEST_REQUEST: usize = 2 << 10;

/// Those of one node that can still be joined, by their keys.
#[derive(Clone, Default)]
pub(super) struct Convoys(Arc<Mutex<BTreeMap<Arg, Weak<Convoy>>>>);

struct Convoy {
    key: Arg,
    convoys: Convoys,
    /// Until the body takes them. They are in the order of `clients`.
    jobs: Mutex<Vec<Job>>,
    clients: Mutex<Vec<(Arc<Presence>, oneshot::Sender<Fate>)>>,
    cancel: Cancel,
}

/// `None` if the batch has changed nothing, and is to run by itself.
type Fate = Option<harbor::Result<Vec<Answer>>>;

impl Convoys {
    /// Commits the batch, if it is fit for a convoy.
    pub async fn join(&self, host: &(dyn Host + 'static), batch: &Batch, keys: &KeySet) -> Fate {
        let [Job::Command(request, None)] = batch.jobs() else { return None };
        let is_plain = request.command.name == "xadd" && request.args[2] == b"*";
        if !is_plain || weight(&request.args) > LARGEST_REQUEST || !batch.may_guess || batch.is_full {
            return None;
        }
        let (tell, told) = oneshot::channel();
        if let Some(convoy) = self.add(request, &batch.presence, tell) {
            convoy.submit(host, batch, keys);
        }
        told.await.unwrap_or(Some(Err(Failure::Unknown.into())))
    }

    /// Returns the convoy if it is new.
    fn add(
        &self,
        request: &Request,
        client: &Arc<Presence>,
        tell: oneshot::Sender<Fate>,
    ) -> Option<Arc<Convoy>> {
        let (key, job) =
            (&request.args[1], Job::Command(Request { args: request.args.clone(), ..*request }, None));
        let mut open = self.0.lock();
        let found = open.get(key).and_then(Weak::upgrade).filter(|it| it.clients.lock().len() < MOST_CLIENTS);
        let is_new = found.is_none();
        let convoy = found.unwrap_or_else(|| {
            let (jobs, clients, cancel) = Default::default();
            let convoy = Arc::new(Convoy { key: key.clone(), convoys: self.clone(), jobs, clients, cancel });
            open.insert(key.clone(), Arc::downgrade(&convoy));
            convoy
        });
        client.use_convoy(convoy.cancel.clone());
        convoy.jobs.lock().push(job);
        convoy.clients.lock().push((client.clone(), tell));
        is_new.then_some(convoy)
    }
}

impl Convoy {
    fn submit(self: Arc<Convoy>, host: &(dyn Host + 'static), first: &Batch, keys: &KeySet) {
        // Ids need no room beyond a body's own, and what one connection has been granted is not the others'.
        let budget = Budget::new(&Semaphore::new(0).into()).into();
        let first = Batch { findings: Arc::default(), budget, ..first.clone() };
        let (convoy, all, replay) = (self.clone(), OnceLock::new(), Mutex::new(None));
        let body = move |tx: &mut Tx| {
            let all = all.get_or_init(|| {
                convoy.close();
                let jobs = Arc::<[Job]>::from(std::mem::take(&mut *convoy.jobs.lock()));
                Batch { range: 0..jobs.len(), jobs, ..first.clone() }
            });
            all.begin_run(tx)?;
            let (answers, _) = all.run(tx, &replay, None)?;
            let clients = Vec::from_iter(convoy.clients.lock().iter().map(|(client, _)| client.clone()));
            clients.iter().try_for_each(|client| client.check_last()).map(|()| answers)
        };
        host.begin(keys, Reads::Snapshot, Some(self.cancel.clone()), body, move |outcome, _| {
            self.end(outcome)
        });
    }

    fn close(&self) {
        let mut open = self.convoys.0.lock();
        if open.get(&self.key).is_some_and(|it| std::ptr::eq(it.as_ptr(), self)) {
            open.remove(&self.key);
        }
    }

    /// An outage is everybody's. Any other failure may be one client's, and a run may leave its last jobs.
    fn end(&self, outcome: harbor::Result<Vec<Answer>>) {
        self.close();
        let outage = match &outcome {
            Err(error) if error.is_unknown() => Some(Failure::Unknown),
            Err(error @ Error::Failed(failure)) if is_interruption(error) => Some(*failure),
            _ => None,
        };
        let (mut answers, clients) =
            (outcome.into_iter().flatten(), std::mem::take(&mut *self.clients.lock()));
        for (_, tell) in clients {
            _ = tell.send(outage.map(|it| Err(it.into())).or_else(|| answers.next().map(|it| Ok(vec![it]))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::host::{Body, Clock, Declared, Done};
    use super::super::{Service, Session};
    use super::*;
    use futures_lite::future::{block_on, poll_once};
    use harbor::{Config, Harbor, Mode, NodeId};
    use std::time::{Duration, Instant};

    type Held = Arc<Mutex<Option<(Option<Cancel>, Body, Done)>>>;

    /// It holds back the first transaction that has a key.
    struct Holding(Harbor, Held, std::sync::Once);

    impl Host for Holding {
        fn submit(
            &self,
            keys: &mut dyn Iterator<Item = (Declared, Mode)>,
            reads: Reads,
            cancel: Option<Cancel>,
            body: Body,
            done: Done,
        ) {
            if reads == Reads::ForProof || self.2.is_completed() {
                return self.0.submit(keys, reads, cancel, body, done);
            }
            self.2.call_once(|| *self.1.lock() = Some((cancel, body, done)));
        }

        fn id(&self) -> NodeId {
            self.0.id()
        }

        fn is_serving(&self) -> bool {
            true
        }

        fn config(&self) -> &Config {
            self.0.config()
        }

        fn clock(&self) -> Arc<dyn Clock> {
            self.0.clock()
        }

        fn library(&self) -> Option<&Harbor> {
            Some(&self.0)
        }
    }

    /// Three clients join one convoy, and `then` is given it. Returns each one's reply, and the stream.
    fn three_appends(
        then: impl FnOnce(&Harbor, &[Arc<Presence>], Cancel, Body, Done),
    ) -> ([String; 3], String) {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, held) = (Harbor::open(dir.path()).unwrap(), Held::default());
        let service = Service::on(Holding(harbor.clone(), held.clone(), std::sync::Once::new()));
        let say = async |mut session: Session, line: String| {
            let mut reply = Vec::new();
            _ = session.receive(line.as_bytes(), &mut reply).await.unwrap();
            String::from_utf8(reply).unwrap().replace("\r\n", " ")
        };
        let joined = || {
            service
                .convoys
                .0
                .lock()
                .values()
                .flat_map(Weak::upgrade)
                .map(|it| it.clients.lock().len())
                .sum::<usize>()
        };
        let mut clients = Vec::new();
        let appends = ["Aurora", "Borealis", "Cygnus"].map(|ship| {
            let (session, began) = (Session::new(&service), Instant::now());
            clients.push(session.presence.clone());
            let mut append = Box::pin(say(session, format!("XADD moves * ship {ship}\r\n")));
            while joined() < clients.len() {
                assert!(
                    block_on(poll_once(&mut append)).is_none() && began.elapsed() < Duration::from_secs(60)
                );
                std::thread::yield_now();
            }
            append
        });
        let (cancel, body, done) = held.lock().take().unwrap();
        then(&harbor, &clients, cancel.unwrap(), body, done);
        let replies = appends.map(block_on);
        assert!(service.convoys.0.lock().is_empty());
        (replies, block_on(say(Session::new(&service), "XRANGE moves - +\r\n".into())))
    }

    fn has_entry(stream: &str, id: &str, ship: &str) -> bool {
        stream.contains(&format!("{id}*2 $4 ship ${} {ship} ", ship.len()))
    }

    #[test]
    fn each_client_of_one_transaction_gets_the_id_of_its_own_entry() {
        let (ids, stream) = three_appends(|harbor, _, _, body, done| harbor.transaction().submit(body, done));
        assert!(stream.starts_with("*3 "), "{stream}");
        assert!(
            ids.iter().zip(["Aurora", "Borealis", "Cygnus"]).all(|(id, ship)| has_entry(&stream, id, ship))
        );
    }

    #[test]
    fn a_client_that_is_gone_adds_nothing_and_costs_the_others_nothing() {
        let ([first, gone, last], stream) = three_appends(|harbor, clients, cancel, body, done| {
            clients[1].give_up();
            assert!(cancel.is_cancelled(), "a record that a fault has undone would be sent again");
            harbor.transaction().submit(body, done);
        });
        assert!(gone.starts_with("-TRYAGAIN ") && stream.starts_with("*2 "), "{gone} {stream}");
        assert!(has_entry(&stream, &first, "Aurora") && has_entry(&stream, &last, "Cygnus"));
    }

    #[test]
    fn none_runs_again_if_the_fate_of_all_is_unknown() {
        let (replies, stream) = three_appends(|harbor, _, _, body, done| {
            harbor.transaction().submit(body, move |_, trace| done(Err(Failure::Unknown.into()), trace))
        });
        assert!(replies.iter().all(|reply| reply.starts_with("-UNKNOWN ")) && stream.starts_with("*3 "));
    }
}
