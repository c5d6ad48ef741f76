//! What a node keeps for one lane to one peer, whichever connections carry it.

use super::frame::{self, BadFrame};
use super::greeting::Place;
use harbor_core::settings::Limits;
use harbor_core::{Batch, Incarnation, Lane, LinkPath, NodeId, Packet, Time, wire};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The largest packet. The core bounds those of the data lane; the control lane's grow with the number of members.
pub(super) const MAX_FRAME: usize = 8 * Limits::frame_bytes(Limits::USUAL_WINDOW_BYTES);
/// The most that may wait on one link in one direction. More breaks the link.
pub(super) const MAX_QUEUE: usize = Limits::queue_bytes(Limits::USUAL_WINDOW_BYTES);

/// Each is two pieces, and the kernel takes 1,024 in one write.
const FRAMES_AT_ONCE: usize = 256;
/// Room for all of a frame that goes before its messages.
const USUAL_HEAD: usize = 64;

/// How much room an emptied buffer may keep. What it gives back, the next large packet must fault in again page by
/// page, which took a tenth of a busy hub's time. Few links have large packets, and many have small ones.
pub(super) fn resting_capacity(connections: usize) -> usize {
    ((64 << 20) / connections.max(1)).clamp(256 << 10, 4 << 20)
}

pub(super) type LinkId = (NodeId, Lane);
/// Names a connection, to `epoll` too. Never reused.
pub(super) type Token = u64;

#[derive(Default)]
pub(super) struct Link {
    /// Where the peer stands. Only injected delay depends on these two.
    pub place: Place,
    pub same_machine: bool,
    pub address: Option<String>,
    pub route: Route,
    pub path: LinkPath,
    pub outbox: Outbox,
    /// Whether it is listed for the next flush.
    pub unflushed: bool,
    /// The connection over which the peer sends.
    pub receiving: Option<Token>,
    /// The peer's latest choice of connection. An earlier one that turns up late would reorder packets.
    pub newest_stream: Option<(Incarnation, u64)>,
    /// Breaks since the peer last greeted us.
    pub failures: u32,
    /// As the core has last been told.
    pub is_in_handshake: bool,
    /// A connection has waited for its greeting in vain, and none has had one since.
    pub missed_greeting: bool,
    /// It is dialled at a stored address on which the cluster file casts doubt: this disk may be a copy.
    pub may_lead_to_the_original: bool,
    pub no_dial_before: Time,
    /// It has waited once for the peer to dial first.
    pub gave_way: bool,
    #[cfg(feature = "faults")]
    pub held: Held,
}

/// What injected delay holds back. In each direction, no packet goes on before those ahead of it.
#[cfg(feature = "faults")]
#[derive(Default)]
pub(super) struct Held {
    /// When each frame at the end of the link's outbox is due, and its length.
    pub outgoing: VecDeque<(Time, usize)>,
    pub incoming: VecDeque<(Time, Packet, usize)>,
    pub incoming_bytes: usize,
    /// A fault has swallowed some of its packets, so the link must break when that ends.
    pub lossy: bool,
}

/// How packets leave.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Route {
    #[default]
    None,
    /// To be dialled at `no_dial_before`.
    Waiting,
    Resolving,
    Dialled(Token),
    Accepted(Token),
}

impl Route {
    pub fn connection(self) -> Option<Token> {
        match self {
            Route::Dialled(token) | Route::Accepted(token) => Some(token),
            Route::None | Route::Waiting | Route::Resolving => None,
        }
    }
}

impl Link {
    /// Short at first, for a peer that is only starting; never long, as a failed dial is how a death is noticed.
    pub fn redial_pause(&self) -> Duration {
        Duration::from_millis(4 << self.failures.min(6))
    }
}

/// Goes with each packet. It is set only by a sender that leaves an injected delay for the receiver to add, and is
/// then the time on the sender's machine.
pub(super) type SentAt = Option<Duration>;

/// A packet on the wire. Its messages come last, so that they can leave from the buffer in which the core wrote them,
/// and be read where they arrive.
pub(super) struct PacketFrame {
    pub head: SmallVec<[u8; USUAL_HEAD]>,
    messages: Batch,
    /// Whether its checksum is filled in. That is left until the kernel is about to read the same bytes.
    is_sealed: bool,
}

impl PacketFrame {
    pub fn new(mut packet: Packet, sent_at: SentAt) -> Result<PacketFrame, BadFrame> {
        let messages = packet.batch_mut().map(std::mem::take).unwrap_or_default();
        let mut head = Vec::with_capacity(USUAL_HEAD);
        head.extend_from_slice(&[0; frame::HEADER]);
        wire::append(&mut head, &(sent_at, &packet));
        frame::set_length(&mut head, &messages, MAX_FRAME)?;
        Ok(PacketFrame { head: head[..].into(), messages, is_sealed: false })
    }

    pub fn seal(&mut self) {
        if !std::mem::replace(&mut self.is_sealed, true) {
            frame::set_checksum(&mut self.head, &self.messages);
        }
    }

    /// The packet shares the buffer.
    pub fn read(buffer: &Arc<Vec<u8>>, payload: Range<usize>) -> Option<(SentAt, Packet)> {
        let (end, mut rest) = (payload.end, &buffer[payload]);
        let (sent_at, mut packet) = wire::take::<(SentAt, Packet)>(&mut rest).ok()?;
        if !rest.is_empty() {
            *packet.batch_mut()? = Batch::new(buffer.clone(), end - rest.len()..end);
        }
        Some((sent_at, packet))
    }

    fn len(&self) -> usize {
        self.head.len() + self.messages.len()
    }
}

/// Frames that wait for the socket.
#[derive(Default)]
pub(super) struct Outbox {
    frames: VecDeque<PacketFrame>,
    /// Of the first frame.
    written: usize,
    unwritten: usize,
    /// So many bytes at the end may not leave yet. They are whole frames, and only injected delay holds any.
    pub held: usize,
}

impl Outbox {
    /// Returns the frame's length.
    pub fn push(&mut self, packet: Packet, sent_at: SentAt) -> Result<usize, BadFrame> {
        let frame = PacketFrame::new(packet, sent_at)?;
        let length = frame.len();
        self.unwritten += length;
        self.frames.push_back(frame);
        Ok(length)
    }

    pub fn overflows(&self) -> bool {
        self.unwritten > MAX_QUEUE
    }

    pub fn is_between_frames(&self) -> bool {
        self.written == 0
    }

    pub fn has_ready(&self) -> bool {
        self.unwritten > self.held
    }

    /// Whether a hub may leave all that is here until its next look.
    pub fn can_wait(&self) -> bool {
        self.frames.iter().all(|frame| frame.messages.can_wait)
    }

    pub fn note_usual(&self, lines: &mut harbor_core::UsualLines) {
        let bytes = size_of::<PacketFrame>() * self.frames.capacity().min(4);
        lines.add_bytes(self.frames.as_slices().1, bytes);
    }

    /// What may leave, or as much of it as one write takes.
    pub fn ready(&mut self) -> SmallVec<[IoSlice<'_>; 4]> {
        self.frames.iter_mut().take(FRAMES_AT_ONCE).for_each(PacketFrame::seal);
        self.pieces()
    }

    /// The same, but the frames may lack their checksums.
    pub fn pieces(&self) -> SmallVec<[IoSlice<'_>; 4]> {
        let (mut slices, mut skip, mut left) = (SmallVec::new(), self.written, self.unwritten - self.held);
        for frame in self.frames.iter().take(FRAMES_AT_ONCE) {
            if left == 0 {
                break;
            }
            for piece in [&frame.head[..], &frame.messages] {
                if skip < piece.len() {
                    slices.push(IoSlice::new(&piece[skip..]));
                    left -= piece.len() - skip;
                }
                skip = skip.saturating_sub(piece.len());
            }
        }
        slices
    }

    /// Moves what may leave to one that is empty.
    pub fn move_ready_to(&mut self, other: &mut Outbox) {
        (other.written, other.unwritten) = (std::mem::take(&mut self.written), self.unwritten - self.held);
        let mut left = other.written + other.unwritten;
        while let Some(frame) = self.frames.pop_front_if(|_| left > 0) {
            left -= frame.len();
            other.frames.push_back(frame);
        }
        self.unwritten = self.held;
    }

    /// Undoes that for what the other has not written.
    pub fn put_back(&mut self, other: &mut Outbox) {
        if other.has_ready() {
            self.written = std::mem::take(&mut other.written);
            self.unwritten += std::mem::take(&mut other.unwritten);
            std::mem::take(&mut other.frames)
                .into_iter()
                .rev()
                .for_each(|frame| self.frames.push_front(frame));
        }
    }

    pub fn consume(&mut self, count: usize) {
        self.written += count;
        self.unwritten -= count;
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.len() <= self.written) {
            self.written -= frame.len();
        }
        if self.frames.is_empty() && self.frames.capacity() > FRAMES_AT_ONCE {
            self.frames = VecDeque::new();
        }
    }
}
