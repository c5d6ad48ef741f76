//! The driver's part in lines, whether it drives a guest or a member that guests call.

use super::driver::Driver;
use crate::error::Result;
use crate::lines::{FarEnd, Opened};
use harbor_core::line::{Frame, LineId, LineOp, UserId};
use harbor_core::{NodeId, Party, Time};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;

/// So many members that a guest all but surely knows one of any working majority.
const MOST_NAMED: usize = 32;

/// A guest, as its hub sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestInfo {
    /// The id that it has been lent for this view.
    pub seat: NodeId,
    pub hub: NodeId,
    /// Empty in a cluster that has no users.
    pub user: String,
    /// Where its connection comes from, which may be a load balancer, or a member that pipes it.
    pub address: SocketAddr,
    pub connected_s: u64,
    /// The commits that it has asked for in this view.
    pub records: u64,
    /// The memory that its open requests take at the hub, roughly.
    pub held_bytes: usize,
}

impl Driver {
    #[inline(never)]
    pub(super) fn operate_line(&mut self, line: LineId, op: LineOp) {
        // Each view brings a knock, so this keeps up with the members.
        let addresses = if let LineOp::Send(frame) = &op { self.addresses_for(frame) } else { None };
        let Ok(resources) = &mut self.resources else { return };
        match op {
            LineOp::Send(frame) => {
                addresses.iter().chain([&*frame]).for_each(|frame| resources.lines.send(line, frame))
            }
            LineOp::Close => resources.lines.close(line),
            LineOp::Dial(member) => resources.dialling.as_mut().expect("only a guest dials").dial(
                line,
                member,
                self.inbox.clone(),
            ),
        }
    }

    /// What goes before the answer to a knock.
    fn addresses_for(&self, frame: &Frame) -> Option<Frame> {
        let hub = frame.hub_named_by(self.resources.as_ref().ok()?.net.me.id)?;
        let mut members = self.some_guest_addresses();
        members.retain(|&(member, _)| member != hub);
        members.extend(self.guest_address_of(hub).map(|address| (hub, address)));
        Some(Frame::addresses(members))
    }

    /// Of the view's members, at random. A guest forgets all others. So a node that has stopped, and has lost what the members
    /// told it, names none: its port may still greet a guest.
    pub fn some_guest_addresses(&self) -> Vec<(NodeId, String)> {
        let ids = self.node.view().filter(|_| self.resources.is_ok()).map_or(Vec::new(), |view| {
            fastrand::choose_multiple(view.members.iter().map(|member| member.id), MOST_NAMED)
        });
        ids.into_iter().filter_map(|id| Some((id, self.guest_address_of(id)?))).collect()
    }

    /// As the file had it when this node started, or else as that member has said.
    pub fn guest_address_of(&self, member: NodeId) -> Option<String> {
        let filed = self.config.node(member).ok().and_then(|node| node.address_for_guests());
        filed.or_else(|| self.resources.as_ref().ok()?.net.guest_addresses.get(&member).cloned())
    }

    pub(super) fn take_line(&mut self, now: Time, opened: Result<Opened>) {
        let Ok(resources) = &mut self.resources else { return };
        let id = match &mut resources.dialling {
            Some(dialling) => {
                dialling.trouble = opened.as_ref().err().map(ToString::to_string);
                // A run keeps the rights with which it began, and its writes would close every line.
                if dialling.has_become_read_only() {
                    self.node.client_mut().outdate_runs();
                }
                dialling.line
            }
            None => resources.lines.next_id(),
        };
        let Ok(opened) = opened else { return self.node_mut().line_closed(now, id) };
        match (&mut self.node, &opened.far_end) {
            (Party::Member(node), FarEnd::Guest(caller)) => {
                let user = UserId(BuildHasherDefault::<DefaultHasher>::new().hash_one(caller.user()));
                node.line_opened(id, user, caller.rights)
            }
            (Party::Guest(guest), &FarEnd::Member(member)) => guest.line_opened(now, id, member),
            _ => unreachable!("a line joins a guest and a member"),
        }
        resources.lines.adopt(id, opened);
        self.node_mut();
    }

    pub(super) fn say_goodbye(&mut self) {
        if let (Ok(resources), Party::Guest(guest)) = (&mut self.resources, &self.node)
            && let Some((line, frame)) = guest.goodbye()
        {
            resources.lines.send(line, &frame);
        }
    }

    /// Those that have a seat at this node.
    pub fn guests(&self) -> Vec<(LineId, GuestInfo)> {
        let (Ok(resources), Party::Member(node)) = (&self.resources, &self.node) else { return Vec::new() };
        let hub = node.status().id;
        let described = node.guests().filter_map(|guest| {
            let caller = resources.lines.caller(guest.line)?;
            let (seat, records, held_bytes) = (guest.seat, guest.records, guest.held_bytes);
            let (user, address, connected_s) =
                (caller.user().into(), caller.address, caller.since.elapsed().as_secs());
            Some((guest.line, GuestInfo { seat, hub, user, address, connected_s, records, held_bytes }))
        });
        described.collect()
    }

    pub fn drop_former_users(&mut self) {
        self.resources.iter_mut().for_each(|resources| resources.lines.cut_former_users());
    }

    /// Closes the line of whoever has that seat here. Returns whether anybody has.
    pub fn drop_guest(&mut self, seat: NodeId) -> bool {
        let line = self.guests().into_iter().find(|(_, guest)| guest.seat == seat);
        line.zip(self.resources.as_mut().ok())
            .map(|((line, _), resources)| resources.lines.cut(line))
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Config, Harbor, NodeConfig, NodeId};
    use std::time::Duration;

    #[test]
    fn a_node_that_has_stopped_names_no_members_to_a_guest() {
        let dir = tempfile::tempdir().unwrap();
        let guest = Some(format!("127.{}.{}.200:8100", fastrand::u8(1..), fastrand::u8(..)));
        let config = Config::new(vec![NodeConfig { guest, ..NodeConfig::new(NodeId(0), dir.path()) }]);
        let node = Harbor::start(config, NodeId(0)).unwrap();
        node.wait_until_serving(Duration::from_secs(60)).unwrap();
        let named = || node.runtime().driver.lock().some_guest_addresses().len();
        assert_eq!(named(), 1);
        node.halt();
        assert_eq!(named(), 0);
    }
}
