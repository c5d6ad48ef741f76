//! The machines of a run. The first gives orders to itself and to the others alike.

mod host;
mod link;
mod meter;
mod needs;
mod workspace;

pub use host::{Activity, Order};
pub use meter::Usage;
pub use workspace::Place;

use super::Plan;
use super::clock::{Clock, uptime};
use super::history::{History, HistoryFile};
use super::phase::Phase;
use crate::launcher::LocalCluster;
use anyhow::{Context, Result, anyhow};
use harbor::NodeId;
use harbor_workload::report::Death;
use host::{Certificates, Host};
use link::{Link, Offset};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

pub struct Hosts {
    local: Host,
    remotes: Vec<Remote>,
}

struct Remote {
    name: String,
    nodes: Range<usize>,
    link: Link,
    /// As measured just before the traffic.
    offset: Offset,
}

/// What the first host sends to another. Each gets an [`Answer`].
#[derive(Serialize, Deserialize)]
enum Message {
    Join(Box<Plan>, Certificates),
    Uptime,
    Order(Order),
    /// The histories follow the answer.
    Finish,
}

type Answer = Result<Vec<u8>, String>;

impl Hosts {
    /// Lays the cluster out on every machine, and starts no node yet.
    pub fn start(plan: &Plan, place: &Place) -> Result<Hosts> {
        let local = Host::new(plan, 0, place, Certificates::new())?;
        let mut remotes = Vec::new();
        if plan.hosts.len() > 1 {
            let phase = Phase::begin(format!("Waiting for {} more hosts", plan.hosts.len() - 1), None);
            for (link, index) in Link::gather(&plan.hosts)?.into_iter().zip(1..) {
                let nodes = plan.workload.topology().share(index, plan.hosts.len());
                let mut remote =
                    Remote { name: plan.hosts[index].clone(), nodes, link, offset: Offset::NONE };
                remote.ask::<()>(&Message::Join(Box::new(plan.clone()), local.certificates()?))?;
                remotes.push(remote);
            }
            phase.end();
        }
        Ok(Hosts { local, remotes })
    }

    /// It can ask any node, on any host.
    pub fn cluster(&self) -> Arc<LocalCluster> {
        self.local.cluster.clone()
    }

    /// All hosts obey at once. The answers are in their order, and so in that of their nodes.
    pub fn order<T: DeserializeOwned>(&mut self, order: Order) -> Result<Vec<T>> {
        self.order_each(|_| order.clone())
    }

    /// Starts the traffic, with second 0 at nearly the same moment everywhere.
    pub fn generate(&mut self, zero_in: i64) -> Result<Clock> {
        self.measure_offsets()?
            .into_iter()
            .zip(&mut self.remotes)
            .for_each(|(offset, remote)| remote.offset = offset);
        let zero = uptime() + zero_in;
        self.order_each::<()>(|offset| Order::Generate(Clock { zero: zero + offset.estimate() }))?;
        Ok(Clock { zero })
    }

    /// Stops every node, and returns their histories.
    pub fn finish(&mut self) -> Result<Vec<History>> {
        self.order::<()>(Order::Stop)?;
        let histories = self.local.take_histories().into_iter().map(|file| file.finish(0));
        let mut histories = histories.collect::<Result<Vec<_>>>()?;
        for (later, remote) in self.measure_offsets()?.into_iter().zip(&mut self.remotes) {
            remote.ask::<()>(&Message::Finish)?;
            for _ in remote.nodes.clone() {
                let file = HistoryFile::create()?;
                remote.link.receive_file(&file.0).with_context(|| format!("host {}", remote.name))?;
                histories.push(file.finish(remote.offset.error_until(later))?);
            }
        }
        Ok(histories)
    }

    /// Those of these nodes that have no process. Their machines keep the logs.
    pub fn find_dead(&mut self, nodes: Vec<NodeId>) -> Result<Vec<Death>> {
        Ok(self.order::<Vec<Death>>(Order::FindDead(nodes))?.concat())
    }

    /// Nobody will want this machine's logs.
    pub fn all_went_well(&mut self) {
        self.local.workspace.forget_logs();
    }

    fn order_each<T: DeserializeOwned>(&mut self, order: impl Fn(Offset) -> Order) -> Result<Vec<T>> {
        for remote in &mut self.remotes {
            remote.send(&Message::Order(order(remote.offset)))?;
        }
        let own = postcard::from_bytes(&self.local.obey(order(Offset::NONE))?)?;
        [Ok(own)].into_iter().chain(self.remotes.iter_mut().map(Remote::receive)).collect()
    }

    fn measure_offsets(&mut self) -> Result<Vec<Offset>> {
        self.remotes.iter_mut().map(|remote| Offset::measure(|| remote.ask(&Message::Uptime))).collect()
    }
}

impl Remote {
    fn ask<T: DeserializeOwned>(&mut self, message: &Message) -> Result<T> {
        self.send(message)?;
        self.receive()
    }

    fn send(&mut self, message: &Message) -> Result<()> {
        self.link.send(message).with_context(|| format!("host {}", self.name))
    }

    fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let answer =
            self.link.receive::<Answer>().and_then(|answer| answer.map_err(|problem| anyhow!(problem)));
        Ok(postcard::from_bytes(&answer.with_context(|| format!("host {}", self.name))?)?)
    }
}

/// The whole life of a host other than the first. If the first goes, so does this one, with its nodes.
pub fn follow(own_plan: &Plan, index: usize, place: &Place) -> Result<()> {
    let first = &own_plan.hosts[0];
    let phase = Phase::begin(format!("Taking orders from {first}"), None);
    let mut link = Link::join(first, index)?;
    let lost = || format!("lost the first host, {first}, which should say why");
    let Message::Join(plan, certificates) = link.receive().with_context(lost)? else {
        return Err(anyhow!("{first} is not a benchmark's first host"));
    };
    let mut host = reply(&mut link, Host::new(&plan, index, place, certificates), |_| Vec::new())?;
    loop {
        let answer = match link.receive().with_context(lost)? {
            Message::Join(..) => Err(anyhow!("this host has joined already")),
            Message::Uptime => Ok(postcard::to_stdvec(&uptime())?),
            Message::Order(order) => host.obey(order),
            Message::Finish => break,
        };
        reply(&mut link, answer, Vec::clone)?;
    }
    link.send(&Answer::Ok(Vec::new()))?;
    host.take_histories().iter().try_for_each(|history| link.send_file(&history.0))?;
    host.workspace.forget_logs();
    phase.end();
    Ok(())
}

/// Tells the first host how something went, and passes it on.
fn reply<T>(link: &mut Link, result: Result<T>, encode: impl Fn(&T) -> Vec<u8>) -> Result<T> {
    link.send::<Answer>(&result.as_ref().map(encode).map_err(|error| format!("{error:#}")))?;
    result
}
