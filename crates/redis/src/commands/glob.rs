//! Patterns with `*`, `?`, `[a-z]`, `[^a]` and `\`, for keys, members and channels.
//!
//! A match takes time by the sum of the pattern's length and the text's, and not by their product.

use crate::error::Outcome;
use crate::limits;

/// It is read once, so a long class costs no more to try than a letter.
pub struct Glob {
    elements: Box<[Element]>,
    classes: Box<[Class]>,
    matches_empty: bool,
}

/// A byte, one of the next two, or from `FIRST_CLASS` on the number of a class.
type Element = u16;
const STAR: Element = 256;
const ANY: Element = 257;
const FIRST_CLASS: Element = 258;

/// A bit for each byte that it matches.
type Class = [u128; 2];

/// A stretch between two stars is tried at each place if it is no longer than the first, or the text than the second.
const SHORT: (usize, usize) = (16, 256);

impl Glob {
    pub fn new(mut pattern: &[u8]) -> Outcome<Glob> {
        (pattern.len() <= limits::GLOB_BYTES).then_some(()).ok_or("ERR the pattern is too long")?;
        // In Redis, though one star matches the empty text, two do not.
        let (mut elements, mut classes, matches_empty) =
            (Vec::new(), Vec::new(), matches!(pattern, [] | [b'*']));
        while let Some((element, rest)) = first_element(pattern, &mut classes) {
            elements.push(element);
            pattern = rest;
        }
        Ok(Glob { elements: elements.into(), classes: classes.into(), matches_empty })
    }

    /// With what every text that matches the pattern begins.
    pub fn prefix_of(pattern: &[u8]) -> &[u8] {
        pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        size_of_val(&*self.elements) + size_of_val(&*self.classes)
    }

    /// The work of a match, roughly.
    pub fn steps(&self, text: &[u8]) -> usize {
        self.elements.len() + text.len()
    }

    pub fn matches(&self, mut text: &[u8]) -> bool {
        if text.is_empty() {
            return self.matches_empty;
        }
        let mut stretches = self.elements.split(|&element| element == STAR);
        let first = stretches.next().unwrap_or_default();
        let Some(last) = stretches.next_back() else { return self.fits(first, text) };
        let Some(middle) = text.len().checked_sub(first.len() + last.len()) else { return false };
        self.fits(first, text.split_off(..first.len()).unwrap_or_default())
            && self.fits(last, text.split_off(middle..).unwrap_or_default())
            && stretches
                .try_fold(text, |text, stretch| Some(&text[self.find_end(stretch, text)?..]))
                .is_some()
    }

    fn admits(&self, element: Element, byte: u8) -> bool {
        match element.checked_sub(FIRST_CLASS) {
            Some(class) => self.classes[usize::from(class)][usize::from(byte / 128)] >> (byte % 128) & 1 == 1,
            None => element == ANY || element == Element::from(byte),
        }
    }

    fn fits(&self, stretch: &[Element], text: &[u8]) -> bool {
        stretch.len() == text.len() && std::iter::zip(stretch, text).all(|(&it, &byte)| self.admits(it, byte))
    }

    /// Where the stretch's first occurrence ends.
    fn find_end(&self, stretch: &[Element], text: &[u8]) -> Option<usize> {
        if stretch.len() <= SHORT.0 || text.len() <= SHORT.1 {
            return (stretch.len()..=text.len())
                .find(|&end| self.fits(stretch, &text[end - stretch.len()..end]));
        }
        // The shift-and algorithm. Bit i of `state` says that the text so far ends with the first i + 1 elements.
        let (words, last) = (stretch.len().div_ceil(64), stretch.len() - 1);
        let (mut masks, mut state) = (vec![0u64; 256 * words], vec![0u64; words]);
        for (mask, byte) in masks.chunks_mut(words).zip(0..=u8::MAX) {
            for (at, &element) in stretch.iter().enumerate() {
                mask[at / 64] |= u64::from(self.admits(element, byte)) << (at % 64);
            }
        }
        let ends_here = |&byte: &u8| {
            let mut carry = 1;
            for (word, mask) in state.iter_mut().zip(&masks[usize::from(byte) * words..]) {
                (*word, carry) = ((*word << 1 | carry) & mask, *word >> 63);
            }
            state[last / 64] >> (last % 64) & 1 == 1
        };
        text.iter().position(ends_here).map(|at| at + 1)
    }
}

/// With the rest of the pattern.
fn first_element<'a>(pattern: &'a [u8], classes: &mut Vec<Class>) -> Option<(Element, &'a [u8])> {
    let (negated, mut class) = match pattern {
        [] => return None,
        [b'*', rest @ ..] => return Some((STAR, rest)),
        [b'?', rest @ ..] => return Some((ANY, rest)),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [b'\\', one, rest @ ..] | [one, rest @ ..] => return Some(((*one).into(), rest)),
    };
    let mut bits = [0; 2];
    loop {
        let (low, high, rest) = match class {
            [b'\\', one, rest @ ..] => (one, one, rest),
            [b']', rest @ ..] | rest @ [] => {
                classes.push(bits.map(|half: u128| if negated { !half } else { half }));
                return Some((FIRST_CLASS + classes.len() as Element - 1, rest));
            }
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [one, rest @ ..] => (one, one, rest),
        };
        let more = range(*low, *high);
        (bits, class) = ([bits[0] | more[0], bits[1] | more[1]], rest);
    }
}

fn range(low: u8, high: u8) -> Class {
    let from = |byte: u32, half: u32| u128::MAX.unbounded_shl(byte.saturating_sub(half));
    [0, 128].map(|half| from(low.into(), half) & !from(u32::from(high) + 1, half))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// By which of the text's beginnings the elements so far match.
    fn plainly_matches(glob: &Glob, text: &[u8]) -> bool {
        let mut ends = Vec::from_iter((0..=text.len()).map(|end| end == 0));
        for &element in &glob.elements {
            ends = Vec::from_iter((0..=text.len()).map(|end| match element {
                STAR => ends[..=end].contains(&true),
                _ => end > 0 && ends[end - 1] && glob.admits(element, text[end - 1]),
            }));
        }
        ends[text.len()]
    }

    #[test]
    fn short_and_long_stretches_match_what_the_definition_says() {
        let (mut dice, mut matched) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..400 {
            let most = dice.choice([4, 30, 600]).unwrap();
            let text = Vec::from_iter((0..dice.usize(1..most)).map(|_| dice.choice(*b"aaab").unwrap()));
            let (mut pattern, mut rest) = (Vec::new(), &text[..]);
            while let Some(&byte) = rest.first() {
                let (element, covered): (&[u8], _) = match dice.usize(..most / 4 + 8) {
                    0 | 1 => (b"*", dice.usize(..=rest.len() / 3)),
                    2 => (b"?", 1),
                    3 => (b"[^b]", 1),
                    _ => (&[byte], 1),
                };
                pattern.extend(element);
                rest = &rest[covered..];
            }
            let glob = Glob::new(&pattern).unwrap();
            assert_eq!(glob.matches(&text), plainly_matches(&glob, &text), "{}", pattern.escape_ascii());
            matched += usize::from(glob.matches(&text));
        }
        assert!((100..380).contains(&matched), "{matched}");
    }
}
