//! Choosing members or fields at random.

use super::args::{is, symmetric};
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::Keyspace;
use crate::keyspace::fields::Entries;
use crate::resp::{Arg, Reply};
use harbor::Bytes;
use harbor::collections::raw::Parts;

/// What follows the key in `HRANDFIELD`, `SRANDMEMBER` and `ZRANDMEMBER`.
pub struct Sample {
    /// A negative count allows repeats.
    count: Option<i64>,
    with_values: bool,
}

impl Sample {
    /// `with` is the option that asks for each member's value too, if there is one.
    pub fn parse(args: &[Arg], with: Option<&str>) -> Outcome<Sample> {
        if with.is_none() && args.len() > 1 {
            return Err(SYNTAX.into());
        }
        let count = args.first().map(|count| symmetric(count)).transpose()?;
        let with_values = match args.get(1..).unwrap_or_default() {
            [] => false,
            [word] if with.is_some_and(|with| is(word, with)) => true,
            _ => return Err(SYNTAX.into()),
        };
        if with_values && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
            return Err("ERR value is out of range".into());
        }
        Ok(Sample { count, with_values })
    }

    /// How many different entries it may need.
    pub fn size(&self) -> usize {
        self.count.map_or(1, |count| count.unsigned_abs() as usize)
    }

    /// Whether it asks for each of so many entries once.
    pub fn takes_all_of(&self, len: usize) -> bool {
        self.count.is_some_and(|count| count >= len as i64)
    }

    /// `drawn` are [`Sample::size`] different entries of a collection, or all. `len` counts it, which only repeats need.
    pub fn reply(
        self,
        keyspace: &mut Keyspace,
        drawn: &Entries,
        len: impl FnOnce(&mut Keyspace) -> harbor::Result<usize>,
        show: impl Fn(&(Bytes, Bytes)) -> [Reply; 2],
    ) -> Outcome {
        let Some(count) = self.count else {
            return Ok(drawn.first().map(show).map_or(Reply::Nil, |[member, _]| member));
        };
        let repeats_among = if count < 0 && !drawn.is_empty() { Some(len(keyspace)?) } else { None };
        if repeats_among.is_some() {
            keyspace.expect_reply(self.size() * (1 + usize::from(self.with_values)))?;
        }
        let (mut dice, mut shown) = (fastrand::Rng::with_seed(keyspace.draw()), 0);
        // One that has been shown comes again as often as it would in a draw from the whole collection.
        let picked = (0..self.size()).map_while(|_| {
            let at = repeats_among.map_or(shown, |len| dice.usize(..len.max(1)).min(shown));
            shown = shown.max(at + 1);
            drawn.get(at)
        });
        let items = picked.flat_map(|entry| show(entry).into_iter().take(1 + usize::from(self.with_values)));
        keyspace.reply(items).map(if self.with_values { Reply::Pairs } else { Reply::Array })
    }
}
