//! A node's lines to guests: answering their knocks, and passing their packets through the hub's filter.

use super::Node;
use crate::hub::{Breach, Hub, Seating, hub_for};
use crate::link::Received;
use crate::roles::Roles;
use crate::table::Map;
use crate::types::line::{Content, Frame, Knock, LineId, LineOp, News, Rights, SeatedGuest, UserId};
use crate::types::membership::Member;
use crate::types::messages::ControlMessage;
use crate::types::packet::{Body, Packet};
use crate::types::{Effect, NodeId, Rare, Time};

#[derive(Default)]
pub(super) struct Lobby {
    lines: Map<LineId, OpenLine>,
    /// Until then a poll spends nothing on them.
    has_had_guests: bool,
    /// See [`News::headway`].
    pub headway: u64,
    next_look_at_memory: Time,
}

struct OpenLine {
    user: UserId,
    rights: Rights,
    stage: LineStage,
}

#[derive(Clone, Copy)]
enum LineStage {
    /// It has yet to knock. Packets that it sent before it heard of the view's end are dropped.
    Standing,
    /// It is answered once the view is live.
    Knocked(Knock),
    Seated(NodeId),
}

impl Node {
    /// A guest has shown a password that gives it these rights.
    pub fn line_opened(&mut self, line: LineId, user: UserId, rights: Rights) {
        self.lobby.has_had_guests = true;
        self.lobby.lines.insert(line, OpenLine { user, rights, stage: LineStage::Standing });
    }

    pub fn line_closed(&mut self, now: Time, line: LineId) {
        self.client.cx.advance(now);
        self.forget_line(line, true);
    }

    pub fn receive_frame(&mut self, now: Time, id: LineId, Frame(content): Frame) {
        self.client.cx.advance(now);
        let Some(line) = self.lobby.lines.get_mut(&id) else { return };
        match (content, line.stage) {
            (Content::Packet(packet), LineStage::Seated(seat)) => {
                if let Err(breach) = self.hear_guest(seat, packet) {
                    self.expel(id, breach);
                }
            }
            (Content::Unfinished, LineStage::Seated(seat)) => self.client.receive_unfinished(seat),
            (Content::Packet(_), LineStage::Standing) | (Content::Unfinished, _) => {}
            (Content::Knock(knock), LineStage::Standing) => {
                line.stage = LineStage::Knocked(knock);
                self.answer_knock(id);
            }
            (Content::AskForNews, _) => {
                let (view, headway) = (self.client.cx.outbox.view(), self.lobby.headway);
                let is_led = self.views.is_led() && self.views.can_work();
                self.on_line(id, Content::News(News { view, is_led, headway }));
            }
            (Content::Goodbye, _) => {
                self.forget_line(id, false);
                self.on_line(id, LineOp::Close);
            }
            _ => self.expel(id, Breach::NOT_FOR_GUESTS),
        }
    }

    /// Those that have a seat at this node.
    pub fn guests(&self) -> impl Iterator<Item = SeatedGuest> {
        self.roles.as_ref().and_then(Roles::hub).into_iter().flat_map(Hub::guests)
    }

    fn hear_guest(&mut self, seat: NodeId, packet: Packet) -> Result<(), Breach> {
        match packet.body {
            Body::Data { view, .. } if view == self.client.cx.outbox.view() => {}
            Body::Control(ref message) if matches!(**message, ControlMessage::PingHub) => {}
            Body::Flow(signal) => {
                let cx = &mut self.client.cx;
                cx.outbox.take_signal(cx.now, seat, packet.sender, signal, &mut cx.effects);
                return Ok(());
            }
            _ => return Err(Breach::NOT_FOR_GUESTS),
        }
        match self.client.links.receive(&mut self.client.cx.for_links(), seat, packet) {
            Some(Received::Data { after_gap: true, .. }) => return Err(Breach::GARBLED),
            Some(Received::Data { messages, .. }) => {
                let mut messages = messages.read();
                for message in messages.by_ref() {
                    let hub = self.roles.as_mut().and_then(Roles::hub_mut).expect("only a hub has seats");
                    if let Some(message) = hub.screen(&self.client.cx, seat, message)? {
                        self.deliver(seat, message);
                    }
                }
                if messages.is_garbled {
                    return Err(Breach::GARBLED);
                }
            }
            Some(Received::Control(..)) => self.answer_ping(seat),
            None => {}
        }
        Ok(())
    }

    fn answer_knock(&mut self, id: LineId) {
        let Some(&OpenLine { user, rights, stage: LineStage::Knocked(knock) }) = self.lobby.lines.get(&id)
        else {
            return;
        };
        let (Some(view), Some(roles), false) = (&self.view, &mut self.roles, self.halted) else { return };
        let (cx, cluster_id) = (&mut self.client.cx, self.views.lineage().cluster_id);
        let knock = knock.at(cluster_id);
        let has_seats = view.members.last().is_some_and(|member| !member.id.is_seat());
        let wanted = hub_for(cx, view, &knock).filter(|_| has_seats);
        let hub = roles.hub_mut().filter(|_| wanted == Some(cx.me));
        let Some(Seating { tenancy, is_resumed, displaced }) =
            hub.and_then(|hub| hub.seat(cx, id, user, rights, &knock))
        else {
            cx.reached(if wanted == Some(cx.me) { Rare::GuestFindsNoSeat } else { Rare::GuestSentElsewhere });
            let other = wanted.filter(|&hub| hub != cx.me);
            self.on_line(id, Content::Elsewhere(other));
            return self.close_line(id);
        };
        let may_be_restore = view.reason.may_be_restore();
        if let Some(line) = displaced {
            self.lobby.lines.remove(&line);
            self.on_line(line, LineOp::Close);
        }
        self.end_link(tenancy.seat);
        self.lobby.lines.insert(id, OpenLine { user, rights, stage: LineStage::Seated(tenancy.seat) });
        self.on_line(id, Content::Seated { tenancy, cluster_id, is_resumed, may_be_restore });
    }

    /// The view is live.
    pub(super) fn answer_knocks(&mut self) {
        let mut lines = Vec::from_iter(self.lobby.lines.keys().copied());
        lines.sort_unstable();
        lines.into_iter().for_each(|line| self.answer_knock(line));
    }

    /// The view is over.
    pub(super) fn unseat_guests(&mut self) {
        for (&id, line) in &mut self.lobby.lines {
            if let LineStage::Seated(seat) = line.stage {
                line.stage = LineStage::Standing;
                self.client.cx.outbox.forget(seat);
                self.client.cx.effects.push(Effect::Line(id, Content::Unseated.into()));
            }
        }
    }

    /// For the memory that cannot be charged to a guest's message as that arrives.
    #[inline]
    pub(super) fn watch_guests_memory(&mut self) {
        if self.lobby.has_had_guests && self.client.cx.now >= self.lobby.next_look_at_memory {
            self.lobby.next_look_at_memory =
                self.client.cx.now + self.client.cx.settings.timing.turn_deadline;
            self.expel_the_deaf();
            self.expel_the_greedy();
            self.erase_long_lists();
        }
    }

    /// A small request may have a large answer, and the windows that hold those back rest on the guest's word.
    fn expel_the_deaf(&mut self) {
        let (cx, hub) = (&self.client.cx, self.roles.as_ref().and_then(Roles::hub));
        let unread =
            cx.outbox.peers.backlogs().filter_map(|(bytes, seat)| Some((bytes, hub?.line_to(seat)?)));
        for line in worst_offenders(unread, 4 * cx.settings.limits.guest_bytes) {
            self.expel(line, Breach::DEAF);
        }
    }

    /// The filter leaves each guest an even share, but shares shrink as guests come, and the first keep theirs.
    fn expel_the_greedy(&mut self) {
        let held = self.guests().map(|guest| (guest.held_bytes, guest.line));
        for line in worst_offenders(held, 4 * self.client.cx.settings.limits.guest_bytes) {
            self.expel(line, Breach::GREEDY);
        }
    }

    /// A list of refused records outlasts its guest's line, so to close that would free nothing.
    fn erase_long_lists(&mut self) {
        let Some(hub) = self.roles.as_mut().and_then(Roles::hub_mut) else { return };
        let worst = worst_offenders(hub.weigh_refusals(), self.client.cx.settings.limits.guest_bytes / 4);
        for line in Vec::from_iter(worst.iter().filter_map(|&seat| hub.line_to(seat))) {
            self.expel(line, Breach::OFTEN_REFUSED);
        }
        let hub = self.roles.as_mut().and_then(Roles::hub_mut).expect("only a hub has seats");
        worst.into_iter().for_each(|seat| hub.erase_tenancy(&self.client.cx, seat));
    }

    /// Puts the packets for seats on their lines, among the effects `from` that place on.
    #[inline]
    pub(crate) fn put_on_lines(&self, effects: &mut Vec<Effect>, from: usize) {
        if self.lobby.has_had_guests {
            self.address_guests(effects, from);
        }
    }

    fn address_guests(&self, effects: &mut Vec<Effect>, from: usize) {
        let hub = self.roles.as_ref().and_then(Roles::hub);
        let for_seats = effects.extract_if(
            from..,
            |effect| matches!(effect, Effect::Send(to, packet) if self.is_for_guest(*to, packet)),
        );
        let mut frames = Vec::from_iter(for_seats.filter_map(|effect| {
            let Effect::Send(seat, packet) = effect else { return None };
            Some(Effect::Line(hub?.line_to(seat)?, Content::Packet(packet).into()))
        }));
        effects.append(&mut frames);
    }

    /// A node whose cluster file has no guests may have an id among the seats. Until it is in the view, only the views
    /// speak to it, and they never speak to a guest.
    fn is_for_guest(&self, to: NodeId, packet: &Packet) -> bool {
        to.is_seat()
            && self.view.as_ref().is_none_or(|view| Member::find(&view.members, to).is_none())
            && match &packet.body {
                Body::Control(message) => matches!(**message, ControlMessage::IsAttached(_)),
                _ => true,
            }
    }

    fn expel(&mut self, line: LineId, Breach(what): Breach) {
        self.client.cx.reached(Rare::GuestExpelled);
        *self.client.cx.counters.rare.entry(what).or_default() += 1;
        self.close_line(line);
    }

    fn close_line(&mut self, line: LineId) {
        self.forget_line(line, true);
        self.on_line(line, LineOp::Close);
    }

    fn forget_line(&mut self, line: LineId, may_be_back: bool) {
        if let Some(OpenLine { stage: LineStage::Seated(seat), .. }) = self.lobby.lines.remove(&line) {
            let hub = self.roles.as_mut().and_then(Roles::hub_mut).expect("only a hub has seats");
            hub.vacate(&mut self.client.cx, seat, may_be_back);
            self.end_link(seat);
        }
    }

    /// Each line numbers its packets afresh.
    fn end_link(&mut self, seat: NodeId) {
        let cx = &mut self.client.cx;
        self.log.link_broken(cx, seat);
        cx.outbox.forget(seat);
        cx.effects.retain(|effect| !matches!(effect, Effect::Send(to, _) if *to == seat));
    }

    fn on_line(&mut self, line: LineId, op: impl Into<LineOp>) {
        self.client.cx.effects.push(Effect::Line(line, op.into()));
    }
}

/// If all together hold more than `most` bytes, the fewest without whom they hold half of that. Otherwise what one
/// offender left behind would have sound guests shut out again and again.
fn worst_offenders<T: Ord>(held: impl Iterator<Item = (usize, T)>, most: usize) -> Vec<T> {
    let mut held = Vec::from_iter(held.filter(|&(bytes, _)| bytes > 0));
    let mut total: usize = held.iter().map(|(bytes, _)| bytes).sum();
    let mut worst = Vec::new();
    if total > most {
        held.sort_unstable();
        while let Some((bytes, holder)) = held.pop_if(|_| total > most / 2) {
            total -= bytes;
            worst.push(holder);
        }
    }
    worst
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::Boot;
    use crate::types::packet::Signal;
    use crate::types::settings::Settings;
    use crate::types::view::{Reason, View};
    use crate::types::{Incarnation, ViewId};
    use std::sync::Arc;

    const HIGH: NodeId = NodeId(40_000);
    const NOW: Time = Time(1000);

    fn node_with_a_line() -> Node {
        let members = [NodeId(0), HIGH].map(|id| Member { id, site: 0, rack: 0, address: String::new() });
        let boot = Boot { incarnation: Incarnation(1), seed: 0, files: Vec::new(), store: None };
        let mut node = Node::new(NOW, Settings::new(NodeId(0), members.into()), boot);
        node.line_opened(LineId(1), UserId(0), Rights::Read);
        node
    }

    fn mark() -> Packet {
        let body = Body::Flow(Signal::Mark { sent: 1, has_more: true });
        Packet { sender: Incarnation(2), generation: Default::default(), body }
    }

    #[test]
    fn a_busy_link_excuses_a_node_if_it_is_to_a_member_of_any_id_and_not_if_to_a_guest() {
        let (mut with_member, mut with_guest) = (node_with_a_line(), node_with_a_line());
        with_member.receive(NOW, HIGH, mark());
        with_guest.hear_guest(HIGH, mark()).unwrap();
        assert!(with_member.client.cx.outbox.any_busy_at() > Time(0));
        assert!(with_guest.client.cx.outbox.busy_at(HIGH) > Time(0));
        assert_eq!(with_guest.client.cx.outbox.any_busy_at(), Time(0));
    }

    #[test]
    fn a_node_that_has_had_a_guest_still_reaches_one_whose_id_is_among_the_seats() {
        let mut node = node_with_a_line();
        let is_sent = |node: &Node, packet| {
            let mut effects = vec![Effect::Send(HIGH, packet)];
            node.put_on_lines(&mut effects, 0);
            matches!(effects[..], [Effect::Send(HIGH, _)])
        };
        assert!(is_sent(&node, node.client.cx.outbox.control(ControlMessage::LinkWorks)));
        assert!(!is_sent(&node, mark()));
        node.view = Some(Arc::new(View {
            feed: Default::default(),
            id: ViewId(1),
            members: node.client.cx.settings.members.clone(),
            cells: Vec::new(),
            sites: Vec::new(),
            root: NodeId(0),
            shards: Vec::new(),
            holders: Default::default(),
            k: 1,
            previous: None,
            written_off: Default::default(),
            reason: Reason::Membership,
        }));
        assert!(is_sent(&node, mark()));
    }
}
