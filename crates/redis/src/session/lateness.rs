//! How often a `WATCH` loop has lost for want of time.
//!
//! A client that is late in a turn may only be waiting for a writer that the turn keeps out, such as its own other
//! connection. A longer turn would not help that one. So it takes several such losses to earn one, but a single slow attempt that had none.

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lateness(u8);

impl Lateness {
    pub const SLOW: Lateness = Lateness(3);

    /// Whether its turns are long.
    pub fn is_slow(self) -> bool {
        self >= Lateness::SLOW
    }

    pub fn has_overrun_a_long_turn(self) -> bool {
        self > Lateness::SLOW
    }

    pub fn once_more_if(self, is_late: bool) -> Lateness {
        Lateness(self.0.saturating_add(is_late.into()))
    }

    /// What is lent to a loop that is probably not the same.
    pub fn for_another_loop(self) -> Lateness {
        if self.is_slow() { Lateness::SLOW } else { Lateness::default() }
    }
}
