//! A ticking member wakes to find that its core has forgotten it. So it first prefetches its [`UsualLines`].

use super::driver::Driver;
use super::shared::Runtime;
use crate::body::stack::Stack;
use harbor_core::{Time, UsualLines};
use std::ops::Range;

/// The list is made anew after so many waits, since buffers move.
const WAITS_FOR_A_LIST: u32 = 32;
/// One cache line of a page table covers so many bytes.
const PAGE_TABLE_LINE: usize = 32 << 10;
/// The busy code around the event loop's, in those. `crates/cli/hot.ld` puts it there.
const BUSY_CODE: Range<isize> = -3..10;

#[derive(Default)]
pub(super) struct Warming {
    waits: u32,
    lines: Option<UsualLines>,
    programs_own: Option<fn()>,
}

impl Warming {
    /// Call it before each wait. `stack` is the next run's.
    #[inline]
    pub fn prepare(&mut self, now: Time, runtime: &Runtime, driver: &Driver, stack: Option<&Stack>) {
        if self.waits.is_multiple_of(WAITS_FOR_A_LIST) {
            self.make_list(now, runtime, driver, stack);
        }
        self.waits = self.waits.wrapping_add(1);
    }

    #[inline]
    pub fn prefetch(&self) {
        if let Some(lines) = &self.lines {
            lines.prefetch();
            self.programs_own.inspect(|prefetch| prefetch());
        }
    }

    /// About in the order of their use.
    #[inline(never)]
    fn make_list(&mut self, now: Time, runtime: &Runtime, driver: &Driver, stack: Option<&Stack>) {
        self.lines = None;
        if now >= driver.node.client().tick_by() || driver.holds_role() {
            return;
        }
        self.programs_own = runtime.programs_prefetch.get().copied();
        let lines = self.lines.insert(UsualLines::default());
        note_code(lines);
        lines.add(&runtime.clock);
        lines.add(&runtime.inbox);
        lines.add(&*runtime.inbox);
        driver.note_usual(lines);
        stack.into_iter().for_each(|stack| stack.note_usual(lines));
        crate::os::note_count_of_system_calls(lines);
    }
}

/// Code is shared, and mostly in the cache. But each process has page tables of its own for it, and this fetches those.
fn note_code(lines: &mut UsualLines) {
    // SAFETY: it only reads what the kernel has passed to the process.
    let kernels_clock = unsafe { libc::getauxval(libc::AT_SYSINFO_EHDR) } as *const u8;
    let of_libc = [libc::clock_gettime as *const u8, libc::memcpy as *const u8, libc::memset as *const u8];
    let anchor = Driver::gather_inputs as *const u8;
    let own = BUSY_CODE.map(|number| anchor.wrapping_offset(number * PAGE_TABLE_LINE as isize));
    of_libc.into_iter().chain([kernels_clock]).chain(own).for_each(|code| lines.add_bytes(code, 1));
}

impl Driver {
    fn note_usual(&self, lines: &mut UsualLines) {
        // Most of the node is for the views and the log.
        let (whole, node) = (range_of(self), range_of(&self.node));
        lines.add_range(whole.start - 1..node.start);
        lines.add_range(node.end..whole.end);
        if let (Ok(resources), Some(hub)) = (&self.resources, self.node.client().hub()) {
            resources.net.note_usual(hub, lines);
            resources.disk.iter().for_each(|disk| disk.directory.note_usual(lines));
        }
        self.node.client().note_usual(lines);
        self.node.as_member().into_iter().for_each(|node| node.note_usual(lines));
        // Its counts lie before it.
        lines.add_bytes(std::sync::Arc::as_ptr(&self.pulse).wrapping_byte_sub(2 * size_of::<usize>()), 1);
        lines.add_buffer(&self.effects, 2);
        lines.add_buffer(&self.inputs, 1);
        self.timers.note_usual(lines);
        self.workers.note_usual(lines);
    }
}

fn range_of<T>(item: &T) -> Range<usize> {
    let start = std::ptr::from_ref(item).addr();
    start..start + size_of::<T>()
}
