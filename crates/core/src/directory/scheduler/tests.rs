//! The root's scheduler under `shift-change` at its full size, with the rest of the cluster reduced to a delay.

use super::*;
use crate::types::Incarnation;

const CELLS: u16 = 24;
/// What the hubs let in at a time.
const WINDOWS: usize = 600 * CELLS as usize;
/// The root's time, in microseconds, as measured on a slow host. Each of the flat job's requests may have 6.7.
const REQUEST_US: u64 = 5;
const DONE_US: u64 = 6;
/// From an admission until the news of its turn's end is back.
const TURN: Duration = Duration::from_millis(40);

enum Message {
    Request,
    Done(Ticket),
}

struct Root {
    cx: Context,
    scheduler: TourScheduler,
    rng: fastrand::Rng,
    inbox: VecDeque<Message>,
    /// Each with its end, and whether it is counted.
    turns: VecDeque<(Time, Ticket, bool)>,
    let_in: u64,
    offered: u64,
    ended: u64,
}

impl Root {
    fn new() -> Root {
        let settings = Settings::new(NodeId(0), Vec::new());
        Root {
            scheduler: TourScheduler::new(
                &settings,
                &Vec::from_iter((0..CELLS).map(|cell| usize::from(cell / 8))),
                Level::Root,
                OwnerKind::Cell,
            ),
            cx: Context::new(Time(0), settings, Incarnation::default(), 0),
            rng: fastrand::Rng::with_seed(1),
            inbox: VecDeque::new(),
            turns: VecDeque::new(),
            let_in: 0,
            offered: 0,
            ended: 0,
        }
    }

    fn due(&self) -> u64 {
        self.cx.now.0 * 15 / 100
    }

    /// All its work takes `slowness` times as long. Returns the share of the requests that it counted.
    fn run_for(&mut self, seconds: u64, slowness: u64) -> f64 {
        let (end, offered, counted) =
            (self.cx.now + Duration::from_secs(seconds), self.offered, self.cx.counters.counted);
        while self.cx.now < end {
            self.receive();
            let work_us = match self.inbox.pop_front() {
                Some(Message::Request) => {
                    self.offer();
                    REQUEST_US
                }
                Some(Message::Done(ticket)) => {
                    self.scheduler.done(self.cx.now, ticket, Some(Duration::ZERO));
                    DONE_US
                }
                None => 1,
            };
            while let Some(Released { request, is_counted }) = self.scheduler.release(&mut self.cx) {
                self.turns.push_back((self.cx.now + TURN, request.ticket, is_counted));
            }
            self.cx.now.0 += work_us * slowness;
        }
        (self.cx.counters.counted - counted) as f64 / (self.offered - offered) as f64
    }

    fn receive(&mut self) {
        while let Some((_, ticket, is_counted)) = self.turns.pop_front_if(|turn| turn.0 <= self.cx.now) {
            self.inbox.extend(is_counted.then_some(Message::Done(ticket)));
            self.ended += 1;
        }
        while self.let_in < self.due().min(self.ended + WINDOWS as u64) {
            self.inbox.push_back(Message::Request);
            self.let_in += 1;
        }
    }

    fn offer(&mut self) {
        self.offered += 1;
        let (rng, mut claims) = (&mut self.rng, Vec::new());
        for _ in 0..rng.u32(2..=8) {
            let range = if rng.f32() < 0.4 { 0..50_000 } else { 50_000..5_000_000 };
            claims.push(Claim { object: ObjectId(rng.u64(range)), mode: Mode::Write, hot: false });
        }
        let ticket = Ticket { cell: rng.u16(0..CELLS), number: self.offered };
        let request = Box::new(Request::plain(ticket, NodeId(rng.u16(0..600)), claims));
        match self.scheduler.offer(&mut self.cx, request, false) {
            Offer::Admit(_) => self.turns.push_back((self.cx.now + TURN, ticket, true)),
            Offer::Uncounted(_) => self.turns.push_back((self.cx.now + TURN, ticket, false)),
            Offer::Parked => {}
        }
    }
}

impl Request {
    /// A first try, from a member on a quick link.
    pub(in crate::directory) fn plain(ticket: Ticket, member: NodeId, claims: Vec<Claim>) -> Request {
        Request {
            ticket,
            member,
            claims,
            priority: 0,
            age_us: 0,
            lag_us: 0,
            token_id: None,
            reserved: None,
            is_urgent: false,
        }
    }
}

#[test]
fn a_backlog_at_the_root_does_not_make_it_count_more_turns() {
    let mut root = Root::new();
    let (calm, behind) = (root.run_for(1, 1), root.run_for(3, 2));
    assert!(calm > 0.0 && behind <= calm, "it counted {calm} of the turns, and then {behind}");
}

#[test]
fn the_flat_job_comes_back_by_itself_after_the_root_has_fallen_behind() {
    let mut root = Root::new();
    for (seconds, slowness, is_behind) in [(1, 1, false), (2, 2, true), (5, 1, false)] {
        root.run_for(seconds, slowness);
        let waiting = root.due() - root.offered;
        assert_eq!(waiting > 1000, is_behind, "{waiting} requests wait at {:?}", root.cx.now);
    }
}

#[test]
fn rounds_go_on_while_the_tour_waits_for_its_legs() {
    let Root { mut cx, mut scheduler, .. } = Root::new();
    let mut number = 0;
    let mut offer = |scheduler: &mut TourScheduler, cx: &mut Context, member: u16, object| {
        number += 1;
        let claims = vec![Claim { object: ObjectId(object), mode: Mode::Write, hot: false }];
        let request = Request::plain(Ticket { cell: member / 25, number }, NodeId(member), claims);
        match scheduler.offer(cx, request.into(), false) {
            Offer::Admit(request) => scheduler.done(cx.now, request.ticket, Some(Duration::ZERO)),
            Offer::Uncounted(_) | Offer::Parked => {}
        }
    };
    (0..600).for_each(|member| offer(&mut scheduler, &mut cx, member, 1));
    while scheduler.release(&mut cx).is_some() {}
    let parked = |scheduler: &TourScheduler, object| scheduler.parked_for(Time(0), ObjectId(object)).count();
    let touring = parked(&scheduler, 1);
    (0..8).for_each(|cell| offer(&mut scheduler, &mut cx, cell * 25, 2));
    while scheduler.release(&mut cx).is_some() {}
    assert!(touring > 400, "only {touring} wait for the tour");
    assert_eq!([1, 2].map(|object| parked(&scheduler, object)), [touring, 0]);
}
