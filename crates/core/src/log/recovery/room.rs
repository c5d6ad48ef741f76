//! Whether the members' disks can take a rewrite. Nothing old is freed until it is over, so it must fit whole.

use super::reports::Reports;
use crate::context::Context;
use crate::types::disk::{ALIGN, room_for_copy};
use crate::types::quorum::write_quorum;
use crate::types::trouble::Trouble;
use crate::types::view::View;

/// For a rewrite of so many bytes, in so many epochs. Returns the room that it takes. The hubs leave out any member
/// that is not known to have that.
pub(super) fn check(
    cx: &Context,
    view: &View,
    reports: &Reports,
    bytes: u64,
    epochs: u64,
) -> Result<u64, Trouble> {
    let share = (bytes / view.k as u64).saturating_add(epochs.saturating_mul(ALIGN as u64));
    let needed = room_for_copy(share, cx.settings.limits.segment_bytes);
    let rooms = view.members.iter().filter_map(|member| Some((member.id, reports.room_of(member.id)?)));
    let (short, ample): (Vec<_>, Vec<_>) = rooms.partition(|&(_, room)| room < needed);
    // Any other rewrite can be put off while the cluster serves. An upgrade cannot, so it waits for no minority.
    let is_upgrade = view.previous.as_ref().is_some_and(|previous| previous.history.format.has_older_log());
    if short.is_empty() || is_upgrade && ample.len() >= write_quorum(view.members.len(), view.k) {
        return Ok(needed);
    }
    Err(Trouble::NoRoom { short: short.into_iter().map(|(id, _)| id).collect(), needed })
}
