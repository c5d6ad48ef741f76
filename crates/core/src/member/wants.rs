//! What a transaction asks for: what it has declared, until its body needs something else.

use super::read_ahead::ReadAhead;
use super::run::Run;
use super::txn::Txn;
use crate::admission::Need;
use crate::context::Context;
use crate::types::Rare;
use crate::types::client::{MAX_WANTS, Mode, Want, Wants};
use std::cmp::Reverse;

impl Txn {
    /// What it has asked for, or will. Sorted, each object once.
    pub fn wants(&self) -> &[Want] {
        self.rare.other_wants.as_deref().unwrap_or(&self.place.declared)
    }

    pub fn need(&self) -> Need {
        Need { objects: self.wants().len(), takes_snapshot: self.takes_snapshot() }
    }

    pub fn want_also(&mut self, more: &[Want]) {
        self.rare.edit().other_wants = Some(tidied(self.wants().iter().chain(more).copied()));
    }

    pub fn want_all_as(&mut self, mode: Mode) {
        self.rare.edit().other_wants = Some(self.wants().iter().map(|&want| Want { mode, ..want }).collect());
    }

    /// In a kept snapshot it has wanted only to read, whatever it declared.
    pub fn take_turns(&mut self) {
        if std::mem::take(&mut self.place.takes_snapshot) && self.rare.strayed {
            self.want_also(&self.place.declared.clone());
        }
    }

    pub fn wants_to_write(&self) -> bool {
        self.wants().iter().any(|want| want.mode == Mode::Write)
    }

    pub fn has(&self, want: Want) -> bool {
        let wants = self.wants();
        let place = wants.binary_search_by_key(&want.object, |want| want.object);
        place.is_ok_and(|place| wants[place].mode >= want.mode)
    }

    pub fn want_what_its_run_needs(&mut self) {
        self.rare.edit().other_wants = Some(self.what_its_run_needs());
        self.rare.edit().strayed = true;
    }

    /// It has not strayed by that.
    pub fn upgrade_wants(&mut self) {
        let needed = self.run.iter().flat_map(Run::needs);
        self.want_also(&Wants::from_iter(needed));
    }

    pub fn needs_too_many(&self) -> bool {
        let more = self.run.as_ref().map_or(0, |run| run.needs().count());
        self.wants().len() + more > MAX_WANTS && self.what_its_run_needs().len() > MAX_WANTS
    }

    /// What it declared, and what its run has read or needs. The rest of what it wants is of an older run.
    fn what_its_run_needs(&self) -> Vec<Want> {
        let more = self.run.iter().flat_map(Run::needs);
        let read = self.run.iter().flat_map(|run| &run.read).map(|&object| {
            let write = Want { object, mode: Mode::Write };
            if self.has(write) { write } else { Want { object, mode: Mode::Read } }
        });
        tidied(self.place.declared.iter().copied().chain(read).chain(more))
    }

    /// Adds to what it wants whatever its body, which has `read` so many, is likely to discover next.
    #[inline(never)]
    pub fn read_ahead(&mut self, cx: &mut Context, read_ahead: &ReadAhead, read: usize, room: usize) {
        let Some(walk) = &mut self.rare.edit().walk else { return };
        let guesses = read_ahead.guess(walk, read, room).to_vec();
        if !guesses.is_empty() {
            cx.reached(Rare::ObjectsFetchedAhead);
            self.want_also(&guesses);
        }
    }
}

/// Sorts, and leaves each object once, in its stronger mode.
pub(super) fn tidy(wants: &mut Wants) {
    wants.sort_unstable_by_key(|want| (want.object, Reverse(want.mode)));
    wants.dedup_by_key(|want| want.object);
}

pub(super) fn tidied(wants: impl Iterator<Item = Want>) -> Vec<Want> {
    let mut wants = wants.collect();
    tidy(&mut wants);
    wants.into_vec()
}
