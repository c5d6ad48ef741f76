//! The line in which work waits for a window of bytes.
//!
//! It goes in the order in which it would be done, if all in the line shared the window evenly (fair queueing). So work of
//! one size goes oldest first, light work passes heavy work, and nothing is passed for ever.

use std::collections::BTreeMap;

pub(crate) struct FairLine<T> {
    /// By the `served` at which each would be done, and by its number. Each with its bytes.
    waiting: BTreeMap<(u64, u64), (usize, T)>,
    /// The bytes that one would have had, who had been in the line all along.
    served: u64,
    last_number: u64,
}

impl<T> FairLine<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, bytes: usize, work: T) {
        self.last_number += 1;
        self.waiting.insert((self.served + bytes as u64, self.last_number), (bytes, work));
    }

    pub fn pop(&mut self) -> Option<(usize, T)> {
        let (_, (bytes, work)) = self.waiting.pop_first()?;
        self.served += bytes.div_ceil(self.waiting.len() + 1) as u64;
        Some((bytes, work))
    }

    pub fn remove(&mut self, is_it: impl Fn(&T) -> bool) -> Option<(usize, T)> {
        self.waiting.extract_if(.., |_, (_, work)| is_it(work)).next().map(|(_, entry)| entry)
    }
}

impl<T> Default for FairLine<T> {
    fn default() -> FairLine<T> {
        FairLine { waiting: BTreeMap::new(), served: 0, last_number: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_work_passes_heavy_work_but_not_for_ever() {
        let mut line = FairLine::default();
        (0..10).for_each(|number| line.push(1000, Some(number)));
        let mut order = Vec::new();
        for _ in 0..2000 {
            line.push(10, None);
            order.extend(line.pop().map(|(_, work)| work));
        }
        assert!(order[..900].iter().all(Option::is_none));
        assert!(order.into_iter().flatten().eq(0..10));
    }
}
