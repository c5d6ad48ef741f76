//! A hash table of objects that can be told which one will be wanted next.
//!
//! Role holders' tables are far larger than the cache, and a miss costs more than all else that a message
//! asks for. The standard table must read one place to learn of the next, and has no way to fetch either
//! ahead. Here an object lies at, or just after, a place that follows from its id. `journal/cache-misses.md`
//! has the measurements.
//!
//! Invariant: no cell is vacant between an object's first choice and its place, and some cell always is.

use crate::types::ObjectId;
use crate::types::prefetch;

const FEWEST_CELLS: usize = 8;

#[derive(Clone)]
pub(crate) struct ObjectMap<V> {
    cells: Box<[Option<(ObjectId, V)>]>,
    len: usize,
}

impl<V> Default for ObjectMap<V> {
    fn default() -> Self {
        ObjectMap { cells: Box::default(), len: 0 }
    }
}

impl<V> ObjectMap<V> {
    /// It takes so many objects, and some more, before it grows.
    pub fn with_room(len: usize) -> ObjectMap<V> {
        ObjectMap { cells: std::iter::repeat_with(|| None).take(len * 7 / 4).collect(), len: 0 }
    }

    #[cfg(test)]
    pub fn allocated_bytes(&self) -> usize {
        size_of_val(&*self.cells)
    }

    /// Starts to bring the object's cell and its neighbours into the cache, and does not wait for them.
    pub fn prefetch(&self, object: ObjectId) {
        let (first, stride) = (self.first_choice(object), 32usize.div_ceil(size_of::<(ObjectId, V)>()));
        (0..3).for_each(|step| prefetch::element(&self.cells, first + step * stride));
    }

    #[inline]
    pub fn prefetch_in(&self, object: ObjectId, burst: &mut prefetch::Burst) {
        let first = self.cells.as_ptr().wrapping_add(self.first_choice(object));
        burst.add(first, 3 * size_of::<(ObjectId, V)>());
    }

    pub fn get(&self, object: ObjectId) -> Option<&V> {
        self.cells.get(self.place_of(object))?.as_ref().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, object: ObjectId) -> Option<&mut V> {
        self.cells.get_mut(self.place_of(object))?.as_mut().map(|(_, value)| value)
    }

    pub fn get_or_insert_with(&mut self, object: ObjectId, value: impl FnOnce() -> V) -> &mut V {
        &mut self.cell_for(object).get_or_insert_with(|| (object, value())).1
    }

    pub fn insert(&mut self, object: ObjectId, value: V) -> Option<V> {
        self.cell_for(object).replace((object, value)).map(|(_, former)| former)
    }

    pub fn remove(&mut self, object: ObjectId) -> Option<V> {
        let place = self.place_of(object);
        let (_, value) = self.cells.get_mut(place)?.take()?;
        self.len -= 1;
        self.close_gap(place);
        if self.len * 16 < self.cells.len() && self.cells.len() > 8 * FEWEST_CELLS {
            self.resize(self.len * 4);
        }
        Some(value)
    }

    /// It keeps its cells for the next filling, or half of them if this one has used few.
    pub fn clear(&mut self) {
        let is_sparse = std::mem::take(&mut self.len) * 16 < self.cells.len();
        self.cells.fill_with(|| None);
        if is_sparse && self.cells.len() > 8 * FEWEST_CELLS {
            self.resize(self.cells.len() / 2);
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &V)> + Clone {
        self.cells.iter().flatten().map(|(object, value)| (*object, value))
    }

    /// It differs for each size of table, or one that is filled in another's order would fill from one end.
    fn first_choice(&self, object: ObjectId) -> usize {
        let size = self.cells.len() as u64;
        let hash = (object.0 ^ size.wrapping_mul(0xd6e8_feb8_6659_fd93)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(hash) * u128::from(size)) >> 64) as usize
    }

    fn after(&self, place: usize) -> usize {
        if place + 1 == self.cells.len() { 0 } else { place + 1 }
    }

    /// Where the object is, or would go.
    fn place_of(&self, object: ObjectId) -> usize {
        let mut place = self.first_choice(object);
        while matches!(self.cells.get(place), Some(Some((other, _))) if *other != object) {
            place = self.after(place);
        }
        place
    }

    /// The caller must leave it filled. At most two cells in three are.
    fn cell_for(&mut self, object: ObjectId) -> &mut Option<(ObjectId, V)> {
        if (self.len + 1) * 3 > self.cells.len() * 2 {
            // By about a half. If all the parts of a table grew alike, they would do so in the same poll.
            self.resize(self.cells.len() * (11 + (object.0 >> 32) as usize % 3) / 8);
        }
        let cell = &mut self.cells[self.place_of(object)];
        self.len += usize::from(cell.is_none());
        cell
    }

    /// Moves back the entries that had passed over a cell that is now vacant.
    fn close_gap(&mut self, mut gap: usize) {
        let mut place = self.after(gap);
        while let Some((object, _)) = self.cells[place] {
            if place.wrapping_sub(self.first_choice(object)) >= place.wrapping_sub(gap) {
                self.cells[gap] = self.cells[place].take();
                gap = place;
            }
            place = self.after(place);
        }
    }

    #[cold]
    fn resize(&mut self, size: usize) {
        let vacant = std::iter::repeat_with(|| None).take(size.max(FEWEST_CELLS)).collect();
        for (object, value) in std::mem::replace(&mut self.cells, vacant).into_iter().flatten() {
            self.cells[self.place_of(object)] = Some((object, value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn the_map_agrees_with_a_tree_as_it_grows_and_shrinks() {
        let mut rng = fastrand::Rng::with_seed(1);
        for ids in [1, 5, 40, 3000] {
            let (mut map, mut tree) = (ObjectMap::default(), BTreeMap::new());
            let ids = Vec::from_iter((0..ids).map(|small| if rng.bool() { small } else { rng.u64(..) }));
            for step in 0..200_000 {
                let (object, emptying) = (ObjectId(ids[rng.usize(..ids.len())]), step / 20_000 % 2 == 1);
                match rng.u8(..if emptying { 200 } else { 3 }) {
                    0 => assert_eq!(map.insert(object, step), tree.insert(object, step)),
                    1 => assert_eq!(
                        map.get_or_insert_with(object, || step),
                        tree.entry(object).or_insert(step)
                    ),
                    _ => assert_eq!(map.remove(object), tree.remove(&object)),
                }
                assert_eq!((map.get(object), map.len()), (tree.get(&object), tree.len()));
                assert!(map.cells.len() <= 64.max(16 * map.len()));
                if step % 1000 == 0 {
                    assert_eq!(BTreeMap::from_iter(map.iter().map(|(object, &value)| (object, value))), tree);
                }
            }
        }
    }

    #[test]
    fn filling_it_in_the_order_of_a_larger_one_makes_no_long_runs() {
        let (mut rng, mut large, mut small) =
            (fastrand::Rng::with_seed(1), ObjectMap::default(), ObjectMap::default());
        (0..100_000).for_each(|_| _ = large.insert(ObjectId(rng.u64(..)), ()));
        large.iter().take(20_000).for_each(|(object, _)| _ = small.insert(object, ()));
        let longest = small.cells.split(Option::is_none).map(<[_]>::len).max();
        assert!(longest < Some(300), "{longest:?}");
    }
}
