//! Far more threads than may have heaps of their own. That number is the process's, so this test has one to itself.

use std::collections::BTreeSet;
use std::sync::Barrier;

#[global_allocator]
static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;

#[test]
fn a_thousand_threads_share_their_pages_and_their_blocks_can_be_grown_and_freed_elsewhere() {
    const THREADS: usize = 1000;
    let all_have_theirs = Barrier::new(THREADS);
    let allocate = || {
        let blocks = Vec::from_iter((1..=40).chain([200]).map(|steps| vec![7u8; steps * 16]));
        all_have_theirs.wait();
        blocks
    };
    let blocks: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|_| scope.spawn(allocate)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let pages = BTreeSet::from_iter(blocks.iter().map(|block| block.as_ptr().addr() / 4096));
    assert!(pages.len() < blocks.len() / 4, "{} blocks lie on {} pages", blocks.len(), pages.len());
    for mut block in blocks {
        block.resize(block.len() * 3, 7);
        assert!(block.iter().all(|&byte| byte == 7));
    }
}
