//! The draws that random runs are made of.

use fastrand::Rng;
use std::ops::RangeInclusive;
use std::time::Duration;

pub(crate) trait Dice {
    fn one_in(&mut self, odds: u32) -> bool;
    /// Every order of magnitude is equally likely, so extremes are common.
    fn scale(&mut self, range: RangeInclusive<u64>) -> u64;
    fn span(&mut self, range: RangeInclusive<Duration>) -> Duration;
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T;
    /// Up to `count` of them, in random order.
    fn some<T: Clone>(&mut self, choices: &[T], count: usize) -> Vec<T>;
}

impl Dice for Rng {
    fn one_in(&mut self, odds: u32) -> bool {
        self.u32(..odds) == 0
    }

    fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        // In integers, since a seed must mean the same with every mathematics library.
        let (least, most) = (*range.start(), *range.end().max(range.start()));
        let bits = self.u32(least.max(1).ilog2()..=most.max(1).ilog2());
        self.u64(least.max(1 << bits).min(most)..=most.min((2 << bits) - 1))
    }

    fn span(&mut self, range: RangeInclusive<Duration>) -> Duration {
        Duration::from_micros(self.scale(range.start().as_micros() as u64..=range.end().as_micros() as u64))
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())].clone()
    }

    fn some<T: Clone>(&mut self, choices: &[T], count: usize) -> Vec<T> {
        let mut chosen = choices.to_vec();
        self.shuffle(&mut chosen);
        chosen.truncate(count);
        chosen
    }
}
