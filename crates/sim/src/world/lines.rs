//! Guests, and their lines. All lines between one guest and one member share the data lane between those two machines.

use super::network::Ends;
use super::{Body, Event, Input, World};
use harbor_core::line::{Frame, LineId, LineOp, Rights, UserId};
use harbor_core::views::Member;
use harbor_core::{Guest, Lane, MessageKind, NodeId, Packet, Party, Time, wire};
use std::collections::BTreeMap;
use std::hash::Hash;

/// What the network carries.
#[derive(Clone, Debug)]
pub(super) enum Cargo {
    Packet(Packet),
    /// With the world's own number for the line, which the member uses too.
    Line(LineId, Box<LineWord>),
}

#[derive(Clone, Debug)]
pub(super) enum LineWord {
    Hello(Rights),
    Welcome,
    /// With its number. The network may lose one, and then carry the next before the sender has heard of that.
    Frame(u64, Frame),
    /// Nobody sends this. More of the next word has come.
    Unfinished,
    Close,
}

/// One process's open lines, by the world's number.
#[derive(Default)]
pub(super) struct Lines {
    open: BTreeMap<LineId, LineEnd>,
    /// Counts a guest's dials of any member.
    turn: usize,
    mangle: Option<Mangler>,
}

type Mangler = Box<dyn FnMut(&mut Frame) + Send>;

struct LineEnd {
    peer: NodeId,
    /// What this end's core calls it.
    name: LineId,
    is_welcomed: bool,
    sent: u64,
    received: u64,
}

impl LineEnd {
    fn new(peer: NodeId, name: LineId, is_welcomed: bool) -> LineEnd {
        LineEnd { peer, name, is_welcomed, sent: 0, received: 0 }
    }
}

impl LineWord {
    fn packet(&self) -> Option<&Packet> {
        if let LineWord::Frame(_, frame) = self { frame.packet() } else { None }
    }

    pub fn bytes(&self) -> usize {
        if let LineWord::Frame(_, frame) = self { wire::size(frame) } else { 0 }
    }
}

impl Cargo {
    pub fn packet(&self) -> Option<&Packet> {
        match self {
            Cargo::Packet(packet) => Some(packet),
            Cargo::Line(_, word) => word.packet(),
        }
    }

    pub fn lane(&self) -> Lane {
        if let Cargo::Packet(packet) = self { packet.lane() } else { Lane::Data }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Cargo::Packet(packet) => wire::size(packet),
            Cargo::Line(_, word) => word.bytes(),
        }
    }

    pub fn carries(&self, kind: MessageKind) -> bool {
        self.packet().is_some_and(|packet| packet.carries(kind))
    }

    pub fn is_awaited(&self) -> bool {
        self.packet().is_some_and(Packet::is_awaited)
    }

    pub fn into_input<B>(self, from: NodeId) -> Input<B> {
        match self {
            Cargo::Packet(packet) => Input::Packet(from, packet),
            Cargo::Line(line, word) => Input::Line(from, line, word),
        }
    }
}

impl Lines {
    pub fn is_hostile(&self) -> bool {
        self.mangle.is_some()
    }

    /// The connection between the two machines is gone.
    pub fn lose(&mut self, party: &mut Party, clock: Time, peer: NodeId) {
        self.open
            .extract_if(.., |_, end| end.peer == peer)
            .for_each(|(_, end)| party.line_closed(clock, end.name));
    }
}

impl<B: Body> World<B> {
    /// Starts a new machine, whose process is a guest. Each start of it is another guest.
    pub fn start_guest(&mut self, site: u16, rack: u16, rights: Rights) -> NodeId {
        self.start_guest_of(Vec::new(), site, rack, rights)
    }

    /// The same, with these members in its URL, in this order. With none it has all, those of its own rack first.
    pub fn start_guest_of(&mut self, url: Vec<NodeId>, site: u16, rack: u16, rights: Rights) -> NodeId {
        let id = NodeId(self.machines.len() as u16);
        self.add_machine(Member { id, site, rack, address: String::new() }, None);
        self.machine_mut(id).guest = Some((rights, url));
        self.start(id);
        id
    }

    pub fn is_guest(&self, id: NodeId) -> bool {
        self.machine(id).guest.is_some()
    }

    /// `None` if it is down.
    pub fn guest(&self, id: NodeId) -> Option<&Guest> {
        self.party(id)?.as_guest()
    }

    /// A member finds out, as by TCP's keep-alive, that the lines which it has to that machine lead nowhere.
    pub fn expire_connection(&mut self, member: NodeId, guest: NodeId) {
        let open = self.process_mut(member).into_iter().flat_map(|process| &process.lines.open);
        for line in Vec::from_iter(open.filter(|(_, end)| end.peer == guest).map(|(&line, _)| line)) {
            self.schedule(
                member,
                self.now + 4 * self.setup.settings.timing.suspect_after,
                Event::LineExpires(guest, line),
            );
        }
    }

    /// Lets `mangle` change each frame that this guest's present process sends.
    pub fn make_hostile(&mut self, id: NodeId, mangle: impl FnMut(&mut Frame) + Send + 'static) {
        self.process_mut(id).expect("the guest is up").lines.mangle = Some(Box::new(mangle));
    }

    pub(super) fn operate_line(&mut self, id: NodeId, name: LineId, op: LineOp) {
        let is_guest = self.is_guest(id);
        let Lines { open, mangle, .. } = &mut self.process_mut(id).expect("the node is up").lines;
        let line = if is_guest {
            open.iter().find(|(_, end)| end.name == name).map(|(&line, _)| line)
        } else {
            Some(name)
        };
        match (op, line.and_then(|line| Some((line, open.get_mut(&line)?)))) {
            (LineOp::Dial(member), _) => self.dial(id, name, member),
            (LineOp::Send(mut frame), Some((line, end))) => {
                let (peer, number) = (end.peer, end.sent);
                end.sent += 1;
                mangle.iter_mut().for_each(|mangle| mangle(&mut frame));
                if self.setup.thorough {
                    let mut bytes = Vec::new();
                    wire::append(&mut bytes, &frame);
                    bytes.hash(&mut self.fingerprint);
                    *frame = wire::read(&bytes).expect("a frame can be read back");
                }
                self.say_on_line(id, peer, line, LineWord::Frame(number, *frame));
            }
            (LineOp::Close, Some((line, &mut LineEnd { peer, .. }))) => {
                open.remove(&line);
                self.say_on_line(id, peer, line, LineWord::Close);
            }
            (_, None) => {}
        }
    }

    fn dial(&mut self, id: NodeId, name: LineId, member: Option<NodeId>) {
        let peer = member.unwrap_or_else(|| self.next_in_url(id));
        self.lines_dialled += 1;
        let line = LineId(self.lines_dialled);
        self.process_mut(id)
            .expect("the guest is up")
            .lines
            .open
            .insert(line, LineEnd::new(peer, name, false));
        self.say_on_line(
            id,
            peer,
            line,
            LineWord::Hello(self.machine(id).guest.as_ref().expect("it dials").0),
        );
        self.schedule(id, self.now + 2 * self.setup.settings.timing.suspect_after, Event::DialOverdue(line));
    }

    fn next_in_url(&mut self, id: NodeId) -> NodeId {
        let mut url = self.machine(id).guest.as_ref().expect("only a guest dials").1.clone();
        if url.is_empty() {
            let place = |id| (self.member(id).site, self.member(id).rack);
            let members = self.nodes().into_iter().filter(|&other| !self.is_guest(other));
            let (near, far): (Vec<_>, Vec<_>) = members.partition(|&other| place(other) == place(id));
            for members in [near, far] {
                url.extend(members.iter().cycle().skip(id.0.into()).take(members.len()));
            }
        }
        let turn = &mut self.process_mut(id).expect("the guest is up").lines.turn;
        *turn += 1;
        url[(*turn - 1) % url.len()]
    }

    pub(super) fn end_dial_if_overdue(&mut self, id: NodeId, line: LineId) {
        let open = &self.process_mut(id).expect("the guest is up").lines.open;
        if let Some(&LineEnd { peer, is_welcomed: false, .. }) = open.get(&line) {
            self.give(id, Input::Line(peer, line, Box::new(LineWord::Close)));
        }
    }

    pub(super) fn hear_on_line(&mut self, id: NodeId, from: NodeId, line: LineId, word: LineWord) {
        let clock = self.clock(id);
        let process = self.process_mut(id).expect("the node is up");
        let (party, open) = (&mut process.node, &mut process.lines.open);
        match (word, open.get_mut(&line)) {
            (LineWord::Hello(rights), _) => {
                open.insert(line, LineEnd::new(from, line, true));
                // There is one user for each kind of rights.
                let user = UserId(rights as u64);
                party.as_member_mut().expect("only a member is dialled").line_opened(line, user, rights);
                self.say_on_line(id, from, line, LineWord::Welcome);
            }
            (LineWord::Welcome, Some(end)) => {
                end.is_welcomed = true;
                party.as_guest_mut().expect("only a guest dials").line_opened(clock, end.name, from);
            }
            (LineWord::Frame(number, frame), Some(end)) if end.is_welcomed && number == end.received => {
                end.received += 1;
                party.receive_frame(clock, end.name, frame);
            }
            (LineWord::Unfinished, Some(end)) => party.receive_frame(clock, end.name, Frame::unfinished()),
            (LineWord::Close | LineWord::Unfinished, None) => {}
            // As TCP does, it answers with a reset.
            _ => {
                open.remove(&line).inspect(|end| party.line_closed(clock, end.name));
                self.say_on_line(id, from, line, LineWord::Close);
            }
        }
    }

    fn say_on_line(&mut self, from: NodeId, to: NodeId, line: LineId, word: LineWord) {
        let cargo = Cargo::Line(line, Box::new(word));
        if self.hosts.are_modelled() && !self.is_off_core(from) {
            return self.queue_packet(to, cargo);
        }
        self.network.send(self.now, Ends { from, to, lane: Lane::Data }, cargo);
    }
}
