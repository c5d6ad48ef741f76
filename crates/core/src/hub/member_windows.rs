//! The bytes of large values that a hub has out with each member, and the work that waits to send more.
//!
//! There is room while the member has less than a window, and its link is no deeper than it need be (`link/depth.rs`).
//! A member that has nothing always has room, since the log alone may keep a slow link deep.

use super::flow_control::ByteWindow;
use super::sessions::SessionTable;
use crate::context::Context;
use crate::table::Map;
use crate::types::{MemberIndex, NodeId};

pub(super) struct MemberWindows<T> {
    windows: Map<MemberIndex, ByteWindow<T>>,
    /// Those for whom something waits.
    with_lines: Vec<MemberIndex>,
}

impl<T> MemberWindows<T> {
    pub fn of(&mut self, member_index: MemberIndex) -> &mut ByteWindow<T> {
        self.windows.entry(member_index).or_default()
    }

    pub fn bytes(&self, member_index: MemberIndex) -> usize {
        self.windows.get(&member_index).map_or(0, |window| window.bytes)
    }

    pub fn has_room(&self, cx: &Context, member_index: MemberIndex, member: NodeId) -> bool {
        let window = self.windows.get(&member_index).filter(|window| window.bytes > 0);
        window.is_none_or(|window| {
            window.has_room(cx) && !cx.outbox.is_deep(cx.settings.limits.window_bytes, member)
        })
    }

    pub fn has_line(&self, member_index: MemberIndex) -> bool {
        self.with_lines.contains(&member_index)
    }

    pub fn wait(&mut self, member_index: MemberIndex, bytes: usize, work: T) {
        self.with_lines.extend((!self.has_line(member_index)).then_some(member_index));
        self.of(member_index).waiting.push(bytes, work);
    }

    /// The next work for which there is room, with its member and its bytes.
    #[inline]
    pub fn next(&mut self, cx: &Context, sessions: &SessionTable) -> Option<(MemberIndex, usize, T)> {
        let place = self.with_lines.iter().position(|&index| self.has_room(cx, index, sessions.id(index)))?;
        let member_index = self.with_lines[place];
        let line = &mut self.of(member_index).waiting;
        let (bytes, work) = line.pop().expect("it has a line");
        if line.is_empty() {
            self.with_lines.remove(place);
        }
        Some((member_index, bytes, work))
    }

    pub fn remove(&mut self, member_index: MemberIndex) {
        self.windows.remove(&member_index);
        self.with_lines.retain(|&other| other != member_index);
    }
}

impl<T> Default for MemberWindows<T> {
    fn default() -> MemberWindows<T> {
        MemberWindows { windows: Map::default(), with_lines: Vec::new() }
    }
}
