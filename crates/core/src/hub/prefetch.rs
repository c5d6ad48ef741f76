//! What a hub prefetches for a message that it is about to get.

use super::Hub;
use crate::types::ObjectId;
use crate::types::messages::{Down, ToHub};

impl Hub {
    /// Starts to fetch what a message will need.
    pub fn prefetch(&self, message: &ToHub) {
        match message {
            ToHub::Move { object, .. } => self.table.prefetch(*object),
            ToHub::Request(request) => {
                request.wants.iter().take(1).for_each(|want| self.table.prefetch(want.object))
            }
            ToHub::Report(report) => report.written().for_each(|object| self.table.prefetch(object)),
            _ => {}
        }
    }

    pub fn prefetch_order(&self, message: &Down) {
        match message {
            Down::Admit(admission) => {
                admission.claims.iter().for_each(|claim| self.table.prefetch(claim.object))
            }
            Down::Give(object, _) => self.table.prefetch(*object),
            _ => {}
        }
    }

    pub fn prefetch_value(&self, object: ObjectId) {
        self.table.prefetch_value(object);
    }
}
