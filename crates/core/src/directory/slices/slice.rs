//! The root's arrows for one range of objects.

use super::convoy::{Part, Step};
use super::{Message, Place, ToVertex};
use crate::directory::fork::{Fork, Outlet};
use crate::directory::{Admission, Down, Link, Tree};
use crate::io::Io;
use crate::views::View;
use std::sync::Arc;

pub(crate) struct Slice {
    view: Arc<View>,
    fork: Fork<Numbered>,
    /// The first place of the next convoy, and what the sites have last been told of that.
    next: Place,
    announced: Place,
}

/// Gives each order the place of the decision that it follows from.
struct Numbered(Place);

impl Outlet for Numbered {
    fn send(&self, io: &mut Io, site: Link, order: Down) {
        io.send(site.node, Message::Vertex(ToVertex::Order(self.0, order)));
    }
}

impl Slice {
    /// This node's, if the view gives it one.
    pub fn new(io: &Io, view: &Arc<View>) -> Option<Slice> {
        view.slices.contains(&io.me).then_some(())?;
        let fork = Fork::new(view, Tree(view).root(), Numbered(0))?;
        Some(Slice { view: view.clone(), fork, next: 0, announced: 0 })
    }

    pub fn receive(&mut self, io: &mut Io, places: u32, part: &Part) {
        let steps = part.unpack(io);
        for (_, step) in &steps {
            if let Step::Turn(claim, ..) = step {
                self.fork.arrows.warm(claim.object);
            }
        }
        for (place, step) in steps {
            self.fork.outlet = Numbered(self.next + Place::from(place));
            match step {
                Step::Turn(claim, ticket, taker) => self.fork.turn(io, claim, ticket, taker),
                Step::SendHome(object, number) => self.fork.send_home(io, object, number),
                Step::Tell(ticket, order) => self.fork.tell(io, ticket, order),
                Step::Admit(request) => {
                    let (ticket, claims) = (request.ticket, request.claims);
                    let admission =
                        Admission { ticket, claims, counted_by: None, guarded: false, taker: None };
                    self.fork.tell(io, ticket, Down::Admit(admission));
                }
            }
        }
        self.next += Place::from(places);
    }

    /// Even a site that has had no order from this slice waits to hear that none is coming.
    pub fn tick(&mut self, io: &mut Io) {
        if std::mem::replace(&mut self.announced, self.next) != self.next {
            self.view
                .sites
                .iter()
                .for_each(|&site| io.send(site, Message::Vertex(ToVertex::Before(self.next))));
        }
    }
}
