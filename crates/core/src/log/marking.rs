//! When a member may acknowledge an epoch that it has synced. See `journal/marks.md`.
//!
//! Damage to a disk's last record looks like a torn write. So in a live view a member acknowledges an epoch only once its
//! marks say that it was whole.
//!
//! In a pair, one mark is taken for proof that the epoch may have been durable, since the other disk may have been put
//! back. So there a member marks only what its partner has synced too.

use super::store::FragmentStore;
use crate::context::Context;
use crate::types::messages::ToLogServer;
use crate::types::quorum::{marks_only_what_all_hold, write_quorum};
use crate::types::recovery_point::ViewTag;
use crate::types::view::View;
use crate::types::{Epoch, NodeId};
use smallvec::SmallVec;

/// It lasts for one view.
pub(super) struct Marking {
    tag: ViewTag,
    is_alone: bool,
    /// So many marks show that an epoch was durable.
    pub quorum: u16,
    partner: Option<Partner>,
    /// The newest epoch that this process has synced, and those that it has not acknowledged.
    newest: Epoch,
    unacknowledged: Vec<Epoch>,
}

struct Partner {
    id: NodeId,
    holds: Epoch,
    /// What it has said may have been lost, or have gone to an earlier process.
    must_be_asked: bool,
}

impl Marking {
    pub fn new(view: &View, me: NodeId) -> Marking {
        let other = view.members.iter().map(|member| member.id).find(|&id| id != me);
        let partner = other.filter(|_| marks_only_what_all_hold(view.members.len()));
        Marking {
            tag: ViewTag::of(view),
            is_alone: other.is_none(),
            quorum: if partner.is_some() { 1 } else { write_quorum(view.members.len(), view.k) as u16 },
            partner: partner.map(|id| Partner { id, holds: Epoch(0), must_be_asked: true }),
            newest: Epoch(0),
            unacknowledged: Vec::new(),
        }
    }

    pub fn go_live(&self, store: &mut FragmentStore) {
        store.marks.set_alone(self.is_alone);
    }

    /// The hub then sends again all that is not durable.
    pub fn note_greeting(&mut self) {
        self.partner.iter_mut().for_each(|partner| partner.must_be_asked = true);
    }

    pub fn hear(&mut self, cx: &mut Context, from: NodeId, holds: Epoch, asks: bool) {
        let Some(partner) = self.partner.as_mut().filter(|partner| partner.id == from) else { return };
        partner.holds = partner.holds.max(holds);
        if asks {
            cx.send_now(from, ToLogServer::PartnerHolds { epoch: self.newest, asks: false });
        }
    }

    /// Takes the epochs that have just been `synced`, and returns those that may be acknowledged now.
    pub fn pass(
        &mut self,
        cx: &mut Context,
        store: &mut FragmentStore,
        synced: SmallVec<[Epoch; 2]>,
    ) -> SmallVec<[Epoch; 2]> {
        self.newest = synced.iter().copied().fold(self.newest, Epoch::max);
        if let Some(partner) = self.partner.as_mut().filter(|_| !synced.is_empty()) {
            let asks = std::mem::take(&mut partner.must_be_asked);
            cx.send_now(partner.id, ToLogServer::PartnerHolds { epoch: self.newest, asks });
        }
        // A batch of a live view comes with that view's progress, perhaps before the member hears that it is live.
        if store.progress().view < self.tag.view {
            return synced;
        }
        self.go_live(store);
        self.unacknowledged.extend(synced);
        let limit = self.partner.as_ref().map_or(self.newest, |partner| partner.holds);
        if let Some(&epoch) = self.unacknowledged.iter().filter(|&&epoch| epoch <= limit).max() {
            store.marks.note_held((self.tag, epoch), self.quorum);
        }
        let held = store.marks.synced.held;
        self.unacknowledged.extract_if(.., |epoch| Some((self.tag, *epoch)) <= held).collect()
    }
}
