//! Per object: the children that will hold it, once everything already sent down is done.

use crate::table::{Map, Table};
use crate::types::ObjectId;
use crate::types::client::Mode;
use crate::types::messages::Claim;
use smallvec::{SmallVec, smallvec};

/// An index into a vertex's children.
pub(super) type Child = u16;
pub(super) type Children = SmallVec<[Child; 8]>;

#[derive(Default)]
pub(super) struct Arrows {
    table: Table<Arrow>,
    /// Further holders, for the few objects that have copies.
    copies: Map<ObjectId, Children>,
}

#[derive(Clone, Copy)]
struct Arrow {
    child: Child,
    /// No copy lies outside this subtree.
    exclusive: bool,
    has_copies: bool,
}

/// Whom a new reader must borrow from.
pub(super) enum Lender {
    /// The object is not in this subtree.
    Outside,
    /// The reader's own branch has it.
    Nobody,
    Child(Child),
}

impl Arrows {
    pub fn covers(&self, claim: &Claim) -> bool {
        self.table.get(claim.object).is_some_and(|arrow| arrow.exclusive || claim.mode == Mode::Read)
    }

    pub fn knows(&self, object: ObjectId) -> bool {
        self.table.get(object).is_some()
    }

    pub fn prefetch(&self, object: ObjectId) {
        self.table.prefetch(object);
    }

    /// Makes `child` the only holder anywhere, and returns the former holders.
    pub fn turn_for_write(&mut self, object: ObjectId, child: Child) -> Children {
        let former = self.table.insert(object, Arrow { child, exclusive: true, has_copies: false });
        self.holders(object, former)
    }

    /// Adds `child` to the holders.
    pub fn turn_for_read(&mut self, object: ObjectId, child: Child) -> Lender {
        let Some(arrow) = self.table.get_mut(object) else {
            self.table.insert(object, Arrow { child, exclusive: false, has_copies: false });
            return Lender::Outside;
        };
        if arrow.child == child || (arrow.has_copies && self.copies[&object].contains(&child)) {
            return Lender::Nobody;
        }
        arrow.has_copies = true;
        self.copies.entry(object).or_default().push(child);
        Lender::Child(arrow.child)
    }

    /// Forgets the object, and returns its holders.
    pub fn give_up(&mut self, object: ObjectId) -> Children {
        let former = self.table.remove(object);
        self.holders(object, former)
    }

    /// Notes that a copy is leaving the subtree, and returns who should send it.
    pub fn lend(&mut self, object: ObjectId) -> Option<Child> {
        let arrow = self.table.get_mut(object)?;
        arrow.exclusive = false;
        Some(arrow.child)
    }

    fn holders(&mut self, object: ObjectId, former: Option<Arrow>) -> Children {
        let Some(arrow) = former else { return Children::new() };
        let mut holders = smallvec![arrow.child];
        if arrow.has_copies {
            holders.extend(self.copies.remove(&object).expect("the arrow says that there are copies"));
        }
        holders
    }
}
