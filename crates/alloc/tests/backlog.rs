//! The dense page is the process's, so this test has one to itself.

use std::collections::VecDeque;

#[global_allocator]
static ALLOCATOR: harbor_alloc::Allocator = harbor_alloc::Allocator;

#[test]
fn after_a_backlog_that_has_spilled_all_blocks_come_from_the_dense_page_again() {
    let mut open = VecDeque::with_capacity(20_000);
    harbor_alloc::prefer_dense_page(true);
    let block = |number: usize| std::hint::black_box(vec![7u8; 100 + number % 3 * 200]);
    let page = |block: &Vec<u8>| block.as_ptr().addr() >> 21;
    let dense = page(&vec![7; 5000]);
    open.extend((0..20_000).map(block));
    assert!(open.iter().any(|block| page(block) != dense));

    for number in 0..40_000 {
        open.push_back(block(number));
        open.pop_front();
        if open.len() > 30 {
            open.pop_front();
        }
    }
    assert_eq!(open.iter().filter(|block| page(block) != dense).count(), 0);
}
