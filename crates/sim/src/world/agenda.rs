//! What is yet to happen, in order of time. Ties keep the order in which they were added.

use harbor_core::Time;
use std::cmp::Ordering;
use std::collections::BinaryHeap;

pub(crate) struct Agenda<T> {
    heap: BinaryHeap<Entry<T>>,
    added: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { heap: BinaryHeap::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Time, item: T) {
        self.added += 1;
        self.heap.push(Entry { at, number: self.added, item });
    }

    pub fn next_at(&self) -> Time {
        self.heap.peek().map_or(Time::NEVER, |entry| entry.at)
    }

    pub fn pop(&mut self) -> Option<(Time, T)> {
        self.heap.pop().map(|entry| (entry.at, entry.item))
    }

    /// Takes out the chosen items, in order.
    pub fn extract(&mut self, chosen: impl Fn(&T) -> bool) -> Vec<(Time, T)> {
        let (taken, kept) = std::mem::take(&mut self.heap).into_iter().partition(|entry| chosen(&entry.item));
        self.heap = kept;
        taken.into_sorted_vec().into_iter().rev().map(|entry| (entry.at, entry.item)).collect()
    }
}

struct Entry<T> {
    at: Time,
    number: u64,
    item: T,
}

impl<T> Ord for Entry<T> {
    /// Reversed, because the heap yields its greatest entry.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.number).cmp(&(self.at, self.number))
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl<T> Eq for Entry<T> {}
