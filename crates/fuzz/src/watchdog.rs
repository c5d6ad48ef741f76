//! Notices panics on any thread, episodes that hang, and memory that runs away.

use parking_lot::Mutex;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const LONGEST_EPISODE: Duration = Duration::from_secs(120);
const LARGEST_ALLOCATION: usize = 512 << 20;
const MOST_RESIDENT: usize = 4 << 30;

/// Episodes under way, by seed.
static RUNNING: Mutex<BTreeMap<u64, Instant>> = Mutex::new(BTreeMap::new());
/// For each place that panicked: how often, and the first time's story.
static PANICS: Mutex<BTreeMap<String, (u64, String)>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// `None` on the threads of a real node.
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

pub fn start() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let seeds = SEED.get().map_or_else(|| RUNNING.lock().keys().copied().collect(), |seed| vec![seed]);
        let story = format!("{:.200} (seed {seeds:?})", panic.payload_as_str().unwrap_or_default());
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        let mut panics = PANICS.lock();
        let (count, _) = panics.entry(place).or_insert((0, story));
        *count += 1;
        if *count == 1 {
            print(panic);
        }
    }));
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(Duration::from_millis(200));
            let running = RUNNING.lock();
            if let Some((seed, _)) = running.iter().find(|(_, began)| began.elapsed() > LONGEST_EPISODE) {
                give_up(format_args!("seed {seed} hangs"));
            }
            if resident_bytes() > MOST_RESIDENT {
                give_up(format_args!("memory runs away in one of the seeds {:?}", running.keys()));
            }
        }
    });
}

/// A panic ends only its episode, so that one run finds many.
pub fn supervise(seed: u64, episode: impl FnOnce()) {
    SEED.set(Some(seed));
    RUNNING.lock().insert(seed, Instant::now());
    let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(episode));
    RUNNING.lock().remove(&seed);
}

/// Lists the panics, and returns how many there were.
pub fn report() -> u64 {
    let panics = std::mem::take(&mut *PANICS.lock());
    panics.iter().for_each(|(place, (count, story))| println!("{count:>6} × {place}: {story}"));
    panics.values().map(|(count, _)| count).sum()
}

fn give_up(why: std::fmt::Arguments) -> ! {
    eprintln!("{why}\n{}", std::backtrace::Backtrace::capture());
    std::process::abort()
}

fn resident_bytes() -> usize {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    pages.split(' ').nth(1).and_then(|resident| resident.parse().ok()).unwrap_or(0) * 4096
}

/// Catches a length that is believed, even if the memory is never touched.
struct Bounded;

#[global_allocator]
static ALLOCATOR: Bounded = Bounded;

fn check(size: usize) {
    if size > LARGEST_ALLOCATION {
        give_up(format_args!("seed {:?} asks for {size} bytes at once", SEED.get()));
    }
}

// SAFETY: every call is passed on, unchanged, to the system's allocator.
unsafe impl GlobalAlloc for Bounded {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        check(layout.size());
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        check(size);
        // SAFETY: as above.
        unsafe { System.realloc(old, layout, size) }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(old, layout) }
    }
}
