use super::*;
use crate::types::client::Mode;
use crate::types::messages::Ticket;
use crate::types::prefetch::READ_AHEAD;
use crate::types::settings::Settings;
use crate::types::view::{Cell, Reason, Shard};
use crate::types::{Incarnation, NodeId, ViewId};
use std::time::Instant;

const OBJECTS: u64 = 5_000_000;
/// What the hubs of `shift-change` let in at a time.
const BACKLOG: usize = 14_400;

fn context() -> Context {
    Context::new(Time(0), Settings::new(NodeId(0), Vec::new()), Incarnation::default(), 0)
}

fn root_of_three_cells() -> Vertex {
    let hubs = [1, 2, 3].map(NodeId);
    let view = View {
        feed: Default::default(),
        id: ViewId(1),
        members: Vec::new(),
        cells: hubs.map(|hub| Cell { hub, site: 0, members: vec![hub] }).into(),
        sites: vec![NodeId(0)],
        root: NodeId(0),
        shards: hubs.map(|home| Shard { home, standby: None }).into(),
        holders: Default::default(),
        k: 1,
        previous: None,
        written_off: Default::default(),
        reason: Reason::ColdStart,
    };
    let mut root = Vertex::new(&context(), &Arc::new(view), Level::Root).unwrap();
    (0..OBJECTS).for_each(|id| _ = root.fork.arrows.turn_for_write(ObjectId(id), (id % 3) as u16));
    root
}

/// The time for each request of a backlog, which comes a few in each poll or all `at_once`.
fn cost(root: &mut Vertex, rng: &mut fastrand::Rng, at_once: bool) -> Duration {
    let mut request = || {
        let claims =
            [(); 5].map(|_| Claim { object: ObjectId(rng.u64(..OBJECTS)), mode: Mode::Write, hot: false });
        let ticket = Ticket { cell: rng.u16(..3), number: rng.u64(..) };
        DirectoryMessage::Up(
            Level::Root,
            Up::Request(Request::plain(ticket, NodeId(1), claims.into()).into()),
        )
    };
    let (mut cx, began) = (context(), Instant::now());
    root.quota = Quota::default();
    for _ in 0..BACKLOG / READ_AHEAD {
        let messages = [(); READ_AHEAD].map(|_| request());
        messages.iter().for_each(|message| root.prefetch(message));
        messages.into_iter().for_each(|message| root.receive(&mut cx, message));
        if !at_once {
            cx.end_poll();
        }
    }
    assert_eq!(root.put_off.is_empty(), !at_once);
    while !root.put_off.is_empty() {
        cx.end_poll();
        root.tick(&mut cx);
    }
    began.elapsed() / BACKLOG as u32
}

#[test]
#[ignore = "a measurement, for an idle machine"]
fn a_request_that_was_put_off_costs_the_root_little_more() {
    let (mut root, mut rng) = (root_of_three_cells(), fastrand::Rng::with_seed(1));
    let pairs = [(); 101].map(|_| [false, true].map(|at_once| cost(&mut root, &mut rng, at_once)));
    let [direct, put_off] = [0, 1].map(|way| *pairs.map(|pair| pair[way]).select_nth_unstable(50).1);
    println!("{direct:?} for each request, and {put_off:?} if it was put off");
    assert!(put_off < direct * 3 / 2);
}
