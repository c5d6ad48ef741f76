//! The root's arrows for one range of objects.

use super::decision_batch::BatchStep;
use crate::context::Context;
use crate::directory::fork::{Fork, Outlet};
use crate::directory::tree::{Tree, VertexAddress};
use crate::types::messages::{Admission, BatchPart, Down, RootShardMessage, Sequence, ToVertex};
use crate::types::view::View;
use std::sync::Arc;

pub(crate) struct RootShard {
    view: Arc<View>,
    fork: Fork<Numbered>,
    /// The first place of the next batch, and what the sites have last been told of that.
    next: Sequence,
    announced: Sequence,
}

/// Gives each order the place of the decision that it follows from.
struct Numbered(Sequence);

impl Outlet for Numbered {
    fn send(&self, cx: &mut Context, site: VertexAddress, order: Down) {
        cx.send(site.node, RootShardMessage::Vertex(ToVertex::Order(self.0, order)));
    }
}

impl RootShard {
    /// This node's, if the view gives it one.
    pub fn new(cx: &Context, view: &Arc<View>) -> Option<RootShard> {
        view.root_shards.contains(&cx.me).then_some(())?;
        let fork = Fork::new(view, Tree(view).root(), Numbered(0))?;
        Some(RootShard { view: view.clone(), fork, next: 0, announced: 0 })
    }

    pub fn receive(&mut self, cx: &mut Context, places: u32, part: &BatchPart) {
        let steps = part.unpack(cx);
        for (_, step) in &steps {
            if let BatchStep::Turn(claim, ..) = step {
                self.fork.arrows.prefetch(claim.object);
            }
        }
        for (place, step) in steps {
            self.fork.outlet = Numbered(self.next + Sequence::from(place));
            match step {
                BatchStep::Turn(claim, ticket, taker) => self.fork.turn(cx, claim, ticket, taker),
                BatchStep::SendHome(object, number) => self.fork.send_home(cx, object, number),
                BatchStep::Tell(ticket, order) => self.fork.tell(cx, ticket, order),
                BatchStep::Admit(request) => {
                    let (ticket, claims) = (request.ticket, request.claims);
                    let admission =
                        Admission { ticket, claims, counted_by: None, reserved: false, taker: None };
                    self.fork.tell(cx, ticket, Down::Admit(admission));
                }
            }
        }
        self.next += Sequence::from(places);
    }

    /// Even a site that has had no order from this root shard waits to hear that none is coming.
    pub fn tick(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.announced, self.next) != self.next {
            self.view
                .sites
                .iter()
                .for_each(|&site| cx.send(site, RootShardMessage::Vertex(ToVertex::Before(self.next))));
        }
    }
}
