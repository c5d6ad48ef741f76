//! How far ahead of the clock the time of a [pass](super::passes) is.

use crate::limits;
use std::time::Duration;

/// A job keeps it from run to run, and from transaction to transaction.
#[derive(Clone, Copy)]
pub struct Lead {
    pub span: Duration,
    longest: Duration,
}

impl Lead {
    pub fn first(first_pass: Duration, last_pass: Duration) -> Lead {
        // The shorter, so that one long wait does not make for a longer sleep.
        let span = 2 * first_pass.min(last_pass).max(Duration::from_millis(1));
        Lead { span, longest: limits::LEAD.max(limits::LEAD_PASSES * first_pass) }
    }

    /// `None` if this was the longest.
    pub fn next(self) -> Option<Lead> {
        (self.span < self.longest).then(|| Lead { span: self.longest.min(2 * self.span), ..self })
    }
}
