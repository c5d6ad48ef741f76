//! The rule for writing: whether a value has read back equal.
//!
//! `==` is the judge. It can say nothing of a value that is not equal even to itself, as with a NaN. What such a value tells
//! serde would be a poor judge, since that is the same for two untagged variants, and leaves out skipped fields. Its `Debug`
//! form has both, so that is compared.

use super::Checked;
use std::fmt::Debug;

/// How many bytes an error quotes on each side of a difference.
const CONTEXT: usize = 40;

#[expect(clippy::eq_op, reason = "that is how a NaN shows")]
pub fn check<T: PartialEq + Debug>(value: &T, back: &T) -> Checked<()> {
    if value == back {
        return Ok(());
    }
    let forms = [debug_form(value), debug_form(back)];
    if forms[0] == forms[1] && value != value {
        return Ok(());
    }
    let same = forms[0].bytes().zip(forms[1].bytes()).take_while(|(one, other)| one == other).count();
    let [value, back] = forms.each_ref().map(|form| {
        let near = &form.as_bytes()[same.saturating_sub(CONTEXT)..form.len().min(same + CONTEXT)];
        String::from_utf8_lossy(near)
    });
    Err(format!(
        "it would read back as another value, with `{back}` for `{value}`. Give an untagged enum a tag, use an enum \
         for `Some(None)`, and leave a field that is not stored out of `==` (and beside a NaN, out of `Debug`)"
    ))
}

/// With the entries between each pair of braces sorted, since a `HashMap` has another order each time.
///
/// The form with a line for each entry would be simpler to take apart, but costs the square of the depth for each.
fn debug_form(value: &dyn Debug) -> String {
    // The entries so far within each open bracket, the innermost last.
    let (mut outer, mut entries, mut entry) = (Vec::new(), Vec::<String>::new(), String::new());
    let form = format!("{value:?}");
    let mut rest = form.as_str();
    while let Some(letter) = rest.chars().next() {
        let (token, after) = rest.split_at(quoted_length(rest).unwrap_or(letter.len_utf8()));
        rest = after;
        if matches!(letter, '}' | ']' | ')')
            && let Some((earlier, begun)) = outer.pop()
        {
            entries.push(entry.trim().into());
            if letter == '}' {
                entries.sort_unstable();
            }
            entry = [begun, std::mem::replace(&mut entries, earlier).join(", ")].concat();
        }
        match letter {
            ',' => entries.push(std::mem::take(&mut entry).trim().into()),
            '{' | '[' | '(' => outer.push((std::mem::take(&mut entries), std::mem::take(&mut entry) + token)),
            _ => entry.push_str(token),
        }
    }
    // Only a `Debug` that is written by hand leaves a bracket open.
    outer.push((entries, entry));
    outer.into_iter().map(|(entries, entry)| [entries, vec![entry]].concat().join(", ")).collect()
}

/// Of the string or the letter in quotes with which this begins. One that never ends takes all the rest.
fn quoted_length(form: &str) -> Option<usize> {
    match form.as_bytes() {
        [b'\'', _, b'\'', ..] => Some(3),
        [b'"', inner @ ..] => {
            let mut is_escaped = false;
            let end = inner.iter().position(|&byte| {
                let is_end = byte == b'"' && !is_escaped;
                is_escaped = byte == b'\\' && !is_escaped;
                is_end
            });
            Some(end.map_or(form.len(), |end| end + 2))
        }
        _ => None,
    }
}
