//! The state of a log server's exchange with its hub, in one view.

use super::hub_of;
use super::marking::Marking;
use super::recovery::rewrite;
use super::space::Meter;
use super::store::FragmentStore;
use crate::context::Context;
use crate::types::recovery_point::ViewTag;
use crate::types::view::View;
use crate::types::{Epoch, Incarnation, NodeId, Time};

pub(super) struct HubLink {
    pub tag: ViewTag,
    pub hub: NodeId,
    pub live: bool,
    pub greeted: bool,
    /// The hub's process, if it can write this member's segments.
    pub borrower: Option<Incarnation>,
    /// When to say hello or report again.
    pub repeat_at: Time,
    /// What the hub was last told that this member needs.
    pub needs: Option<Epoch>,
    pub heard_from_hub: bool,
    /// Whether the hub is known to have the root's plan, so that nobody reads this member's report any more.
    pub has_plan: bool,
    pub may_rewrite: bool,
    /// Whether it has freed the dead fragments, as it does before it stores the first of this view.
    pub has_made_room: bool,
    /// How many members there are.
    pub members: usize,
    pub marking: Marking,
    pub meter: Meter,
}

impl HubLink {
    pub fn new(cx: &Context, view: &View) -> HubLink {
        let (tag, hub) = (ViewTag::of(view), hub_of(view, cx.me));
        HubLink {
            tag,
            hub,
            live: false,
            greeted: false,
            borrower: None,
            repeat_at: cx.now,
            needs: None,
            heard_from_hub: false,
            has_plan: false,
            may_rewrite: rewrite::is_possible(view),
            has_made_room: false,
            members: view.members.len(),
            marking: Marking::new(view, cx.me),
            meter: Meter::default(),
        }
    }

    pub fn tell_room(&mut self, cx: &mut Context, store: &mut FragmentStore) {
        if self.greeted
            && self.live
            && let Some(room) = self.meter.news(cx, store)
        {
            cx.send(self.hub, room);
        }
    }
}
