//! A guest: a process that runs transactions, and has no disk, no id of its own and no vote.
//!
//! It is a [`Client`] with one [line](crate::types::line) to a hub, which lends it a [seat](crate::types::seats) for one
//! view. It finds another hub by itself, and nobody else notices its coming or going.
//!
//! Invariant: a record is run again only on the word of the hub that took it, or of a later view's log. If the guest can
//! have neither, its transaction fails as `Unknown`.

mod watch;

use crate::client_side::Client;
use crate::context::Context;
use crate::link::{Links, Outbox, Received};
use crate::member::{NodeHealth, Posting};
use crate::types::inspect::{Counters, Status};
use crate::types::line::{Content, Frame, Knock, LineId, LineOp, News};
use crate::types::messages::Message;
use crate::types::packet::Packet;
use crate::types::planted::Bug;
use crate::types::seats::{Tenancy, Tenant};
use crate::types::settings::Settings;
use crate::types::{Effect, Incarnation, NodeId, Rare, Time, ViewId};
use std::time::Duration;
use watch::{HubWatch, Verdict};

/// It doubles with each line that brings no seat, up to a turn's deadline. The first two are followed by none.
const FIRST_PAUSE: Duration = Duration::from_millis(10);

/// Give it any number of inputs, then call [`Guest::poll`] and carry out the effects.
pub struct Guest {
    client: Client,
    key: u128,
    tenant: Tenant,
    /// The last that it has dialled.
    line: LineId,
    stage: Whereabouts,
    /// The lines that it has dialled since it last served.
    tries: u32,
    watch: HubWatch,
    /// The line and the view of its last seat, and the cluster.
    seated_in: Option<(LineId, ViewId)>,
    cluster_id: Option<Incarnation>,
    may_have_missed_restore: bool,
    to_self: Vec<Message>,
}

#[derive(Clone, Copy)]
enum Whereabouts {
    /// Until it dials that member, or any.
    Resting(Time, Option<NodeId>),
    Dialling,
    /// At that member.
    Knocking(NodeId, Knock),
    Seated(NodeId),
}

impl Guest {
    /// Nobody else must be able to guess the `key`, and no other guest may have the same `seed`.
    pub fn new(now: Time, settings: Settings, key: u128, seed: u64) -> Guest {
        let mut client = Client::new(Context::new(now, settings, Incarnation::default(), seed));
        let tenant = Tenant(seed);
        client.member.begin_as_guest(tenant);
        Guest {
            client,
            key,
            tenant,
            line: LineId(0),
            stage: Whereabouts::Resting(now, None),
            tries: 0,
            watch: HubWatch::default(),
            seated_in: None,
            cluster_id: None,
            may_have_missed_restore: false,
            to_self: Vec::new(),
        }
    }

    /// For transactions and scans. Poll the guest after any input to it.
    pub fn client_mut(&mut self) -> &mut Client {
        &mut self.client
    }

    /// That `member` has answered, and has taken the password.
    pub fn line_opened(&mut self, now: Time, line: LineId, member: NodeId) {
        self.client.cx.advance(now);
        if line == self.line && matches!(self.stage, Whereabouts::Dialling) {
            self.watch.begin();
            self.knock(member);
        }
    }

    pub fn line_closed(&mut self, now: Time, line: LineId) {
        self.client.cx.advance(now);
        match self.stage {
            Whereabouts::Resting(..) => {}
            _ if line != self.line => {}
            // Only that hub can answer for its records, if it still lives.
            Whereabouts::Seated(hub) => self.hang_up(Some(hub)),
            Whereabouts::Dialling | Whereabouts::Knocking(..) => self.hang_up(None),
        }
    }

    pub fn receive_frame(&mut self, now: Time, line: LineId, Frame(content): Frame) {
        self.client.cx.advance(now);
        match (content, self.stage) {
            (_, Whereabouts::Resting(..)) => {}
            _ if line != self.line => {}
            (Content::Packet(packet), Whereabouts::Seated(hub)) => {
                if self.open(hub, packet).is_none() {
                    self.hang_up(None);
                }
            }
            (
                Content::Seated { tenancy, cluster_id, is_resumed, may_be_restore },
                Whereabouts::Knocking(hub, knock),
            ) => {
                self.note_cluster(cluster_id);
                self.note_view(tenancy.view(), may_be_restore);
                self.sit_down(hub, tenancy, is_resumed, &knock.at(cluster_id));
            }
            (Content::Unseated, Whereabouts::Seated(member)) => {
                self.stand_up(self.client.cx.outbox.view());
                self.knock(member);
            }
            (Content::Unfinished, Whereabouts::Seated(hub)) => self.client.receive_unfinished(hub),
            (Content::Unfinished, _) => {}
            (Content::News(news), _) => self.take_news(news),
            (Content::Elsewhere(hub), _) => self.hang_up(hub),
            _ => self.hang_up(None),
        }
    }

    /// For a guest that is about to stop. With these last words, its seat can be lent again at once.
    pub fn goodbye(&self) -> Option<(LineId, Frame)> {
        matches!(self.stage, Whereabouts::Seated(_)).then_some((self.line, Frame(Content::Goodbye)))
    }

    /// Whether a restore may have begun since the last call. Ask before carrying out a poll's effects.
    pub fn take_restore_alert(&mut self) -> bool {
        std::mem::take(&mut self.may_have_missed_restore)
    }

    /// Finishes what the inputs began, appends the effects, and returns when to call again at the latest.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Time {
        self.client.cx.advance(now);
        let mut messages = std::mem::take(&mut self.to_self);
        let wake = loop {
            let line = self.tend_line();
            let health = NodeHealth { is_led: self.watch.is_led, has_caught_up: true, disk_hangs: false };
            let Client { cx, member, .. } = &mut self.client;
            let wake = line.min(member.tick(cx, health)).min(member.return_idle_objects(cx));
            // It has no leader to complain to. Its watch does as much.
            cx.take_notices().for_each(drop);
            if !cx.outbox.take_to_self(&mut messages) {
                break wake;
            }
            let me = cx.me;
            messages.drain(..).for_each(|message| _ = self.client.receive(me, message));
        };
        self.to_self = messages;
        let from = effects.len();
        let wake = self.client.end_poll(wake, effects);
        self.put_on_lines(effects, from);
        wake
    }

    /// For the packets among the effects `from` that place on.
    pub(crate) fn put_on_lines(&self, effects: &mut Vec<Effect>, from: usize) {
        for effect in effects.split_off(from) {
            effects.push(match effect {
                Effect::Send(_, packet) => Effect::Line(self.line, Content::Packet(packet).into()),
                other => other,
            });
        }
    }

    /// Returns when it next needs a call.
    fn tend_line(&mut self) -> Time {
        let Client { cx, member, .. } = &self.client;
        let verdict = match self.stage {
            Whereabouts::Resting(until, _) if cx.now < until => return until,
            Whereabouts::Resting(_, member) => {
                (self.line.0, self.tries) = (self.line.0 + 1, self.tries.saturating_add(1));
                self.stage = Whereabouts::Dialling;
                self.on_line(LineOp::Dial(member));
                return Time::NEVER;
            }
            Whereabouts::Dialling => return Time::NEVER,
            Whereabouts::Knocking(peer, _) => self.watch.look(cx, peer, true, false),
            Whereabouts::Seated(hub) => {
                if member.is_serving() {
                    self.tries = 0;
                }
                self.watch.look(cx, hub, member.awaits_hub(), member.suspended_count() > 0)
            }
        };
        match verdict {
            Verdict::Wait => {}
            Verdict::Ask => self.on_line(Content::AskForNews),
            Verdict::Leave => {
                self.client.cx.reached(Rare::GuestLeavesSilentHub);
                self.hang_up(None);
                return self.tend_line();
            }
        }
        self.watch.next_look()
    }

    fn knock(&mut self, member: NodeId) {
        let (ticket, is_in_doubt) = (self.client.member.ticket(), self.client.member.is_in_doubt());
        let knock =
            Knock { key: self.key, tenant: self.tenant, ticket, cluster_id: self.cluster_id, is_in_doubt };
        self.stage = Whereabouts::Knocking(member, knock);
        self.on_line(Content::Knock(knock));
    }

    /// Its ticket means nothing in a cluster that was founded again.
    fn note_cluster(&mut self, cluster_id: Option<Incarnation>) {
        if std::mem::replace(&mut self.cluster_id, cluster_id) != cluster_id && self.seated_in.is_some() {
            self.client.member.forget_ticket();
        }
    }

    /// A view that it has missed may have had any reason. And only one line shows that two views' ids are of one history:
    /// between two lines all disks may have been put back, to the midst of a restore, and the ids be used again.
    fn note_view(&mut self, view: ViewId, may_be_restore: bool) {
        if let Some((line, last)) = self.seated_in.replace((self.line, view)) {
            self.may_have_missed_restore |= may_be_restore || line != self.line || view.0 != last.0 + 1;
        }
    }

    fn sit_down(&mut self, hub: NodeId, tenancy: Tenancy, is_resumed: bool, knock: &Knock) {
        let Client { cx, member, .. } = &mut self.client;
        let is_over = |old: Tenancy| old.view() < tenancy.view() || cx.planted(Bug::SettleAtSecondHub);
        let is_in_log = knock.is_in_doubt && knock.ticket.is_some_and(is_over);
        if !is_resumed && !is_in_log {
            member.forsake_records(cx);
        }
        (cx.me, cx.settings.id, cx.incarnation) = (tenancy.seat, tenancy.seat, tenancy.incarnation);
        cx.outbox = Outbox::new(&cx.settings, cx.incarnation);
        self.client.enter(
            Posting { view: tenancy.view(), hub: Some(hub), ways: Vec::new(), has_lone_hub: false },
            Default::default(),
        );
        self.client.member.go_live(&self.client.cx);
        (self.stage, self.watch.is_led) = (Whereabouts::Seated(hub), true);
    }

    /// Whatever it has yet to send was meant for the seat that it leaves.
    fn stand_up(&mut self, view: ViewId) {
        self.client
            .enter(Posting { view, hub: None, ways: Vec::new(), has_lone_hub: false }, Default::default());
        self.client.cx.effects.retain(|effect| !matches!(effect, Effect::Send(..)));
    }

    /// It will dial that member next, or any.
    fn hang_up(&mut self, next: Option<NodeId>) {
        self.stand_up(self.client.cx.outbox.view());
        self.on_line(LineOp::Close);
        let cx = &mut self.client.cx;
        let pause = match self
            .tries
            .checked_sub(2)
            .filter(|_| next.is_none() || matches!(self.stage, Whereabouts::Seated(_)))
        {
            Some(doublings) => (FIRST_PAUSE * (1 << doublings.min(8))).min(cx.settings.timing.turn_deadline),
            None => Duration::ZERO,
        };
        // A hub's guests all lose it at once, and should not come back all at once.
        self.stage = Whereabouts::Resting(cx.now + pause.mul_f64(0.5 + cx.rng.f64() / 2.0), next);
        self.watch.is_led = false;
    }

    fn take_news(&mut self, news: News) {
        if matches!(self.stage, Whereabouts::Knocking(..)) && news.view != self.client.cx.outbox.view() {
            self.stand_up(news.view);
        }
        if self.watch.take_news(news) {
            self.client.member.hear_of_recovery(&self.client.cx);
        }
    }

    /// `None` if it makes no sense.
    fn open(&mut self, hub: NodeId, packet: Packet) -> Option<()> {
        match self.client.links.receive(&mut self.client.cx.for_links(), hub, packet) {
            Some(Received::Data { after_gap: true, .. }) => return None,
            Some(Received::Data { messages, .. }) => {
                let mut messages = messages.read();
                messages.try_for_each(|message| self.deliver(hub, message))?;
                return (!messages.is_garbled).then_some(());
            }
            Some(Received::Control(_, message)) => _ = self.client.receive_control(hub, message),
            None => {}
        }
        Some(())
    }

    fn deliver(&mut self, hub: NodeId, message: Message) -> Option<()> {
        self.client.cx.counters.messages_handled += 1;
        match message {
            Message::Probe(probe) => self.client.receive_probe(hub, &probe, self.watch.is_led),
            Message::Part(part) => {
                if let Some(whole) = Links::receive_part(&mut self.client.cx.for_links(), hub, part) {
                    self.deliver(hub, whole.ok()?)?;
                }
            }
            message => _ = self.client.receive(hub, message),
        }
        Some(())
    }

    fn on_line(&mut self, op: impl Into<LineOp>) {
        self.client.cx.effects.push(Effect::Line(self.line, op.into()));
    }
}

/// Read-only inspection.
impl Guest {
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn counters(&self) -> &Counters {
        &self.client.cx.counters
    }

    /// The hub at which it has a seat.
    pub fn hub(&self) -> Option<NodeId> {
        if let Whereabouts::Seated(hub) = self.stage { Some(hub) } else { None }
    }

    /// Whether it can run transactions now, for all that it knows.
    /// Whether its lease has run out. The loss of one hub is not that, since it finds another.
    pub fn is_cut_off(&self) -> bool {
        self.client.member.has_given_up()
    }

    pub fn is_serving(&self) -> bool {
        let member = &self.client.member;
        member.is_serving() && !member.waits_in_vain(&self.client.cx) && self.watch.is_led
    }

    /// Its id is its last seat. It knows nothing of views or of the log.
    pub fn status(&self) -> Status {
        Status {
            id: self.client.cx.me,
            serving: self.is_serving(),
            open_txns: self.client.member.open_count(),
            waiting_txns: self.client.member.suspended_count(),
            objects_held: self.client.member.objects_cached(),
            ..Status::default()
        }
    }
}
