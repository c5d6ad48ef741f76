//! A node enters a view, takes up its roles, and goes live. The last two come together, but in a [handover](super::handover).

use super::Node;
use crate::member::Posting;
use crate::roles::Roles;
use crate::types::recovery_point::RecoveryPoint;
use crate::types::view::View;
use crate::types::{Effect, Epoch};
use std::sync::Arc;

impl Node {
    #[cold]
    pub(super) fn enter(&mut self, view: Arc<View>) {
        let early = self.client.enter(Posting::of(&view, self.client.cx.me), self.views.generation());
        self.client.links.learn_roles(&mut self.client.cx.for_links(), &view);
        self.unseat_guests();
        self.complaints.clear();
        self.before_live.clear();
        (self.handover, self.proposed) = Default::default();
        if let Some(hub) = self.roles.as_mut().and_then(Roles::hub_mut) {
            hub.abandon_hosted_runs(&mut self.client.cx);
        }
        if let Some(roles) = self.roles.take().filter(|roles| !roles.is_empty()) {
            self.client.cx.effects.push(Effect::Discard(Box::new(roles)));
        }
        // A role belongs to an incarnation: one that restarted has lost what the role must remember.
        self.halted = view.needs(self.client.cx.me)
            && view.holders.get(&self.client.cx.me) != Some(&self.client.cx.incarnation);
        if !self.halted {
            self.log.enter(&mut self.client.cx, &view, self.views.disk_is_new());
        }
        self.view = Some(view);
        early.into_iter().for_each(|(from, packet)| self.open(from, packet));
    }

    #[cold]
    pub(super) fn go_live(&mut self, recovery_point: &RecoveryPoint) {
        let Some(view) = self.view.clone().filter(|_| !self.halted && !self.log.is_live()) else { return };
        if !self.log.serve(&mut self.client.cx, recovery_point) {
            self.client.cx.protocol_violation("a recovery point does not belong to its view");
            return self.take_notices();
        }
        self.log.go_live(&mut self.client.cx, recovery_point);
        self.proposed = None;
        if self.roles.is_none() {
            self.take_up_roles(&view, recovery_point.first_epoch);
        }
    }

    pub(super) fn take_up_roles(&mut self, view: &Arc<View>, first_epoch: Epoch) {
        self.roles = Some(Roles::new(&mut self.client.cx, view, first_epoch));
        self.client.member.go_live(&self.client.cx);
        self.answer_knocks();
        for (from, message) in std::mem::take(&mut self.before_live) {
            self.deliver(from, message);
        }
    }
}
