//! The index of a large log has millions of batches. What a change of view asks of them is asked once for each *stretch*: the
//! batches of one tag between two given epochs.

use super::record::Key;
use crate::types::Epoch;
use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

/// Each of the `cuts`, which rise, begins a stretch. A range starts with a key that is there, and none is empty.
pub(super) fn stretches<V>(
    index: &BTreeMap<Key, V>,
    cuts: &[Epoch],
) -> impl Iterator<Item = RangeInclusive<Key>> {
    let mut after = Bound::Unbounded;
    std::iter::from_fn(move || {
        let (&(tag, first), _) = index.range((after, Bound::Unbounded)).next()?;
        let next_cut = cuts.get(cuts.partition_point(|&cut| cut <= first));
        let last = (tag, Epoch(next_cut.map_or(u64::MAX, |cut| cut.0 - 1)));
        after = Bound::Excluded(last);
        Some((tag, first)..=last)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::ViewId;
    use crate::types::recovery_point::ViewTag;

    #[test]
    fn a_few_stretches_have_every_batch_once_and_none_crosses_a_cut() {
        let tag = |view| ViewTag { view: ViewId(view), ..ViewTag::default() };
        let epochs = [(1, 0..500), (2, 490..800), (4, 790..2000), (5, u64::MAX - 1..u64::MAX)];
        let keys = epochs.into_iter().flat_map(|(view, epochs)| epochs.map(move |it| (tag(view), Epoch(it))));
        let index = BTreeMap::from_iter(keys.map(|key| (key, ())));
        let found = stretches(&index, &[0, 100, 490, 490, 790, 3000].map(Epoch))
            .map(|range| (range.start().0.view.0, range.start().1.0, index.range(range).count()))
            .collect::<Vec<_>>();
        let last = (5, u64::MAX - 1, 1);
        assert_eq!(
            found,
            [(1, 0, 100), (1, 100, 390), (1, 490, 10), (2, 490, 300), (2, 790, 10), (4, 790, 1210), last]
        );
    }
}
