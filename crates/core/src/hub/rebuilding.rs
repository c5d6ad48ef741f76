//! Requests for objects of a shard that is still being rebuilt.
//!
//! In the directory they would hold their other objects, and soon stop everybody. So they wait here, where they
//! claim nothing. That is only for speed: a home hands out nothing of such a shard in any case.

use crate::admission::Waiting;
use crate::types::MemberIndex;
use crate::types::messages::TurnRequest;
use crate::types::view::View;
use std::sync::Arc;

pub(super) struct AwaitingRebuild {
    view: Arc<View>,
    shards: Vec<usize>,
    requests: Vec<Waiting>,
}

impl AwaitingRebuild {
    pub fn new(view: Arc<View>) -> AwaitingRebuild {
        AwaitingRebuild { view, shards: Vec::new(), requests: Vec::new() }
    }

    pub fn must_wait(&self, request: &TurnRequest) -> bool {
        !self.shards.is_empty()
            && request.wants.iter().any(|want| self.shards.contains(&self.view.shard_of(want.object)))
    }

    pub fn add(&mut self, waiting: Waiting) {
        self.requests.push(waiting);
    }

    /// Notes which shards are being rebuilt, and returns the requests that need wait no longer.
    pub fn follow(&mut self, shards: &[usize]) -> Vec<Waiting> {
        if self.shards == shards {
            return Vec::new();
        }
        self.shards = shards.to_vec();
        let all = std::mem::take(&mut self.requests).into_iter();
        let (waiting, free) = all.partition(|waiting| self.must_wait(&waiting.request));
        self.requests = waiting;
        free
    }

    /// Takes out the requests that are `unwanted`. It looks at each.
    pub fn remove_all(&mut self, unwanted: impl Fn(MemberIndex, &TurnRequest) -> bool) -> Vec<Waiting> {
        self.requests.extract_if(.., |waiting| unwanted(waiting.member_index, &waiting.request)).collect()
    }
}
