//! Carrying packets over the links that [trickle](super::trickle).

use super::context::LinkContext;
use super::trickle::{LEAST_PIECE_BYTES, PIECE_BYTES};
use crate::types::messages::{MessagePart, PathWord};
use crate::types::packet::{Body, Lane, Packet};
use crate::types::settings::Limits;
use crate::types::{Effect, Incarnation, NodeId, Rare, Time, wire};

/// Control messages are sent again until they are answered, so a long queue would only hold copies.
const CONTROL_QUEUE_BYTES: usize = 32 << 10;

/// Takes the packets for links that trickle out of the effects, and sends the pieces that are due. Returns when it next
/// needs a call.
#[inline]
pub(super) fn divert(cx: &mut LinkContext) -> Time {
    if cx.outbox.trickles.senders.is_empty() { Time::NEVER } else { divert_some(cx) }
}

#[cold]
fn divert_some(cx: &mut LinkContext) -> Time {
    let (mut senders, limits) = (std::mem::take(&mut cx.outbox.trickles.senders), &cx.settings.limits);
    cx.effects.retain(|effect| {
        let Effect::Send(to, packet) = effect else { return true };
        let sender = senders.get_mut(&(*to, packet.lane()));
        let Some(sender) = sender.filter(|_| !matches!(packet.body, Body::Path { .. })) else { return true };
        let is_data = packet.lane() == Lane::Data;
        sender.push(
            packet,
            if is_data { Limits::queue_bytes(limits.window_bytes) } else { CONTROL_QUEUE_BYTES },
        );
        false
    });
    let (mut wake, interval) = (Time::NEVER, cx.settings.timing.longest_round_trip());
    let room = if cx.outbox.trickles.is_narrowest { LEAST_PIECE_BYTES } else { PIECE_BYTES };
    senders.retain(|&(to, lane), sender| {
        if !cx.outbox.paths.must_trickle(to) {
            while !sender.queue.is_empty() {
                let parts = sender.cut(limits.packet_bytes());
                cx.send_on_path(to, lane, sender.number(cx.now, parts));
            }
            cx.outbox.trickles.highest_count = sender.count.max(cx.outbox.trickles.highest_count);
            return false;
        }
        if let Some(piece) = sender.next_piece(cx.now, room, interval) {
            cx.reached(Rare::PieceTrickled);
            cx.send_on_path(to, lane, piece);
        }
        if !sender.queue.is_empty() {
            wake = wake.min(sender.sent_at + interval);
        }
        true
    });
    cx.outbox.trickles.senders = senders;
    wake
}

/// Returns the packets that this piece ends.
pub(super) fn receive(
    cx: &mut LinkContext,
    (from, sender): (NodeId, Incarnation),
    lane: Lane,
    number: u64,
    parts: Vec<MessagePart>,
) -> Vec<Packet> {
    cx.send_on_path(from, lane, PathWord::Receipt { to: sender, number });
    let receiver = cx.outbox.trickles.receivers.entry((from, lane)).or_default();
    receiver.heard = cx.now;
    if receiver.expected.replace((sender, number.wrapping_add(1))) != Some((sender, number)) {
        receiver.begun = None;
    }
    let is_unfinished = parts.last().is_some_and(|part| !part.is_last);
    let whole =
        parts.into_iter().filter_map(|part| wire::read::<Packet>(&part.join(&mut receiver.begun)?).ok());
    let packets =
        whole.filter(|packet| packet.lane() == lane && !matches!(packet.body, Body::Path { .. })).collect();
    if is_unfinished && lane == Lane::Data {
        cx.outbox.take_unfinished(cx.now, &cx.settings.timing, from, cx.effects);
    }
    packets
}
