//! Where a time lies among the commits: before the first that is dated after it.
//!
//! But a commit that is dated well before an earlier one shows that a clock was wrong. Then the follower's clock decides which,
//! and if it cannot, the time is refused.

use super::{Archive, CHANGES, changes};
use crate::backup::format::Milestone;
use crate::error::Result;
use crate::feed::Position;

/// Dates that differ by no more than so many milliseconds agree.
const SKEW: i64 = 5000;

#[derive(Clone, Copy)]
struct DatedCommit {
    logged: Milestone,
    /// By the follower's clock.
    fetched: i64,
    previous: Option<Position>,
}

/// What the commits so far say of a time.
#[derive(Default)]
struct TimeSearch {
    time: i64,
    last: Option<Position>,
    /// The first that is dated after the time, and has not been shown wrong.
    first_after: Option<DatedCommit>,
    /// The first that was fetched after the time as well.
    surely_after: Option<DatedCommit>,
    /// The last that contradicts `first_after`, and is dated before the time.
    rival: Option<Milestone>,
}

impl DatedCommit {
    fn is_well_after(self, date: i64) -> bool {
        self.logged.unix_millis > date.saturating_add(SKEW)
    }
}

impl TimeSearch {
    fn take(&mut self, logged: Milestone, fetched: i64) {
        let commit = DatedCommit { logged, fetched, previous: self.last.replace(logged.position) };
        self.correct_by(logged);
        if logged.unix_millis > self.time {
            self.first_after.get_or_insert(commit);
            self.surely_after = self.surely_after.or((fetched > self.time).then_some(commit));
        } else if let Some(first) = self.first_after.filter(|it| it.is_well_after(logged.unix_millis)) {
            let is_confirmed = first.fetched.abs_diff(first.logged.unix_millis) <= SKEW.unsigned_abs();
            if !is_confirmed || fetched < first.fetched {
                self.rival = Some(logged);
            }
        }
    }

    /// A date is wrong if both the follower's clock and the date of a later state say so.
    fn correct_by(&mut self, state: Milestone) {
        if self
            .first_after
            .is_some_and(|it| it.logged.position <= state.position && it.is_well_after(state.unix_millis))
        {
            self.first_after = self.surely_after;
        }
    }
}

/// The last commit before the time, and the first after it. It passes over all that cannot be read: a state that needs it is refused later.
pub(super) fn commits_around(archive: &Archive, time: i64) -> Result<(Option<Position>, Option<Position>)> {
    let mut search = TimeSearch { time, ..TimeSearch::default() };
    for head in archive.changes.iter().flat_map(|&from| archive.head(from)) {
        let tells_nothing = match search.first_after {
            None => head.first_format.is_none() && head.newest.is_none_or(|it| it.unix_millis <= time),
            Some(first) => search.surely_after.is_some() && !first.is_well_after(head.earliest_date),
        };
        if tells_nothing {
            search.last = head.newest.map(|newest| newest.position).or(search.last);
            continue;
        }
        for page in changes::pages(&archive.path(head.from, CHANGES), &head).into_iter().flatten().flatten() {
            for commit in &page.commits {
                search.take(Milestone { position: commit.position, unix_millis: commit.date }, page.fetched);
            }
        }
    }
    if search.first_after.is_some_and(|first| first.fetched <= time) {
        archive
            .fulls
            .iter()
            .flat_map(|&full| archive.milestone(full))
            .for_each(|full| search.correct_by(full));
    }
    match (search.first_after, search.rival) {
        (None, _) => Ok((search.last, None)),
        (Some(first), None) => Ok((first.previous, Some(first.logged.position))),
        (Some(DatedCommit { logged, previous, .. }), Some(rival)) => {
            let earlier = previous.or(archive.fulls.first().copied()).unwrap_or(logged.position);
            Err(archive.unusable(format!(
                "a clock was wrong, for the commit of {logged} came before that of {rival}. So that time may mean {earlier} or {}; give a position",
                rival.position
            )))
        }
    }
}
