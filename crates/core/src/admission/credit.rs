//! Whether extensions (`hub/extensions.rs`) have been worth it of late. Each member keeps this score, and so does each hub.

/// For one run. Those who wait for a turn hold their other objects meanwhile. Those who wait for a reservation hold
/// nothing, which suits a longer walk.
pub(crate) const MOST_EXTENSIONS: u8 = 2;
const PENALTY: i8 = 3;
const MOST_CREDIT: i8 = 16;
const MOST_DEBT: i8 = 2;
/// In debt, only one run in so many may try.
const TRIAL: u8 = 32;

#[derive(Default)]
pub(crate) struct Credit {
    balance: i8,
    passed_up: u8,
}

impl Credit {
    pub const FULL: Credit = Credit { balance: MOST_CREDIT, passed_up: 0 };

    /// Whether a run may have its first extension.
    pub fn allows_one(&mut self) -> bool {
        self.passed_up = if self.balance < 0 { (self.passed_up + 1) % TRIAL } else { 0 };
        self.passed_up == 0
    }

    pub fn earn(&mut self) {
        self.balance = MOST_CREDIT.min(self.balance + 1);
    }

    pub fn pay(&mut self) {
        self.balance = (self.balance - PENALTY).max(-MOST_DEBT);
    }

    pub fn forfeit(&mut self) {
        self.balance = -MOST_DEBT;
    }
}
