//! Noticing a [crowd](crate::member) of undeclared bodies that is spread so thinly that no member sees it.

use crate::context::Context;
use crate::table::Map;
use crate::types::client::{Mode, Want};
use crate::types::messages::{Allowance, ToMember, TurnRequest};
use crate::types::{NodeId, ObjectId, Time};
use smallvec::SmallVec;

/// So many bodies that begin at one object, each soon after the last, are a crowd.
const CROWD: usize = 3;
/// Beyond this many, all are forgotten.
const MOST_NOTED: usize = 1024;

#[derive(Default)]
pub(super) struct CrowdWatch(Map<ObjectId, Arrivals>);

#[derive(Default)]
struct Arrivals {
    last: Time,
    count: usize,
    untold: SmallVec<[NodeId; CROWD]>,
}

impl CrowdWatch {
    pub fn note(&mut self, cx: &mut Context, member: NodeId, request: &TurnRequest) {
        let has_just_strayed = request.allowance == Allowance::Short && request.retries == 0;
        let (true, &[Want { object, mode: Mode::Write }]) = (has_just_strayed, &request.wants[..]) else {
            return;
        };
        if self.0.len() >= MOST_NOTED {
            self.0.clear();
        }
        let arrivals = self.0.entry(object).or_default();
        if cx.now - arrivals.last > cx.settings.timing.turn_deadline / 8 {
            *arrivals = Arrivals::default();
        }
        (arrivals.last, arrivals.count) = (cx.now, arrivals.count + 1);
        arrivals.untold.push(member);
        if arrivals.count >= CROWD {
            arrivals.untold.drain(..).for_each(|member| cx.send(member, ToMember::Crowd(object)));
        }
    }
}
