//! Places in the [feed](super::feed), and the history that each belongs to.
//!
//! A cluster whose disks are put back comes to the same epochs again, with other commits. That takes a cold start. So each cold
//! start draws a name, and a position has the name of the start in which the last epoch behind it was filled.

use super::ids::{Epoch, Incarnation, LARGEST_COUNT};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A position from before so many cold starts is too old to be judged.
const MOST_STARTS: usize = 256;
/// That of the epochs from before format 32, and from before the oldest start that is known.
const NAMELESS: u32 = 0;

/// A place in the feed, between two commits. Those of one cluster are in the order of the commits, and so are their texts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedPosition {
    pub(crate) era: Incarnation,
    /// All earlier epochs are behind it, and so many commits of this one.
    pub(crate) epoch: Epoch,
    pub(crate) commits: u32,
    /// A program may have stored a position from before it had one.
    #[serde(default)]
    pub(crate) start: u32,
}

/// As format 31 has stored it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FeedPosition31 {
    era: Incarnation,
    epoch: Epoch,
    commits: u32,
}

/// The founding and the cold starts of one history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Starts {
    /// The first epoch of each, and its name. Oldest first.
    opened: Vec<(Epoch, u32)>,
    /// That of the one which this view opens.
    opening: Option<u32>,
}

impl Starts {
    /// For the next view. `opened` is the first epoch of the view that ends, if that has had a recovery point. `drawn` differs
    /// between any two cold starts.
    pub fn continued(&self, opened: Option<Epoch>, is_cold: bool, drawn: u64) -> Starts {
        let mut all = Vec::from_iter(self.opened.iter().copied().chain(opened.zip(self.opening)));
        all.drain(..all.len().saturating_sub(MOST_STARTS));
        let opens_one = is_cold || self.opening.is_some() && opened.is_none();
        Starts { opened: all, opening: opens_one.then_some(((drawn >> 32 ^ drawn) as u32).max(NAMELESS + 1)) }
    }

    /// `opening` is the view's first epoch.
    pub fn name_of(&self, epoch: Epoch, opening: Epoch) -> u32 {
        let earlier = &self.opened[..self.opened.partition_point(|&(first, _)| first <= epoch)];
        self.opening
            .filter(|_| epoch >= opening)
            .or(earlier.last().map(|&(_, name)| name))
            .unwrap_or(NAMELESS)
    }

    pub fn first_epochs(&self, opening: Epoch) -> impl Iterator<Item = Epoch> {
        self.opened.iter().map(|&(first, _)| first).chain(self.opening.map(|_| opening))
    }

    /// Whether this history has been at a position that is not ahead of it. `None` if it no longer knows.
    pub fn has_been_at(&self, position: FeedPosition, opening: Epoch) -> Option<bool> {
        let last = Epoch(position.epoch.0.saturating_sub((position.commits == 0).into()));
        let name = self.name_of(last, opening);
        (name != NAMELESS || self.opened.len() < MOST_STARTS).then_some(name == position.start)
    }
}

impl FeedPosition {
    pub fn is_of_same_cluster(self, other: FeedPosition) -> bool {
        self.era == other.era
    }

    /// If it is, the earlier of the two lies in the history of the later.
    pub fn is_of_same_start(self, other: FeedPosition) -> bool {
        (self.era, self.start) == (other.era, other.start)
    }
}

impl From<FeedPosition31> for FeedPosition {
    fn from(FeedPosition31 { era, epoch, commits }: FeedPosition31) -> FeedPosition {
        FeedPosition { era, epoch, commits, start: NAMELESS }
    }
}

impl fmt::Display for FeedPosition {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}-{:012x}-{:06x}", self.era.0, self.epoch.0, self.commits)?;
        if self.start == NAMELESS { Ok(()) } else { write!(f, "-{:08x}", self.start) }
    }
}

impl std::str::FromStr for FeedPosition {
    type Err = String;

    /// Only the very text that it was shown as: one that was cut short would be another position.
    fn from_str(text: &str) -> Result<FeedPosition, String> {
        let parse = |text: &str| {
            let mut numbers = text.split('-').map(|part| u64::from_str_radix(part, 16).ok());
            let era = Incarnation(numbers.next()??);
            let epoch = Epoch(numbers.next()?.filter(|&epoch| epoch <= LARGEST_COUNT)?);
            let commits = numbers.next()??.try_into().ok()?;
            let start = numbers.next().map_or(Some(NAMELESS), |start| start?.try_into().ok())?;
            let position = FeedPosition { era, epoch, commits, start };
            Some(position).filter(|position| position.to_string().eq_ignore_ascii_case(text))
        };
        parse(text.trim_start_matches('\u{feff}').trim()).ok_or_else(|| {
            let (shown, example) =
                (String::from_iter(text.chars().take(60)), "5f0c3a9e7b21d486-00000001a2b3-000000-9d41c07e");
            format!("{shown:?} is no position in the feed, which looks like {example}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(epoch: u64, start: u32) -> FeedPosition {
        FeedPosition { era: Incarnation(u64::MAX - 5), epoch: Epoch(epoch + 1), commits: 0, start }
    }

    #[test]
    fn a_text_that_is_cut_short_is_no_position_of_its_history() {
        let (position, starts) = (after(0x1230, 70), Starts::default().continued(None, true, 70));
        let text = position.to_string();
        assert_eq!(format!("\u{feff}{}\r\n", text.to_uppercase()).parse(), Ok(position));
        let is_taken =
            |text: &str| text.parse().is_ok_and(|it| starts.has_been_at(it, Epoch(1)) == Some(true));
        assert!(is_taken(&text) && !is_taken(&format!("{text}-0")));
        assert!((0..text.len()).all(|len| !is_taken(&text[..len])));
    }

    #[test]
    fn a_start_begins_with_the_first_view_that_opens_and_lasts_until_the_next() {
        let failed = Starts::default().continued(Some(Epoch(5)), true, 1);
        let second = failed.continued(None, false, 2);
        let later = second.continued(Some(Epoch(20)), false, 3);
        let mut third = later.continued(Some(Epoch(30)), true, 4);
        let names = [19, 20, 39, 40].map(|epoch| third.name_of(Epoch(epoch), Epoch(40)));
        assert_eq!(names, [NAMELESS, 2, 2, 4]);
        let judge = |starts: &Starts, position| starts.has_been_at(position, Epoch(40));
        let asked =
            [after(19, NAMELESS), after(39, 2), after(40, 2), FeedPosition { commits: 1, ..after(39, 2) }];
        assert_eq!(asked.map(|it| judge(&third, it)), [true, true, false, false].map(Some));
        (0..MOST_STARTS as u64).for_each(|n| third = third.continued(Some(Epoch(40 + n)), true, 5 + n));
        assert_eq!(judge(&third, after(39, 2)), None);
    }
}
