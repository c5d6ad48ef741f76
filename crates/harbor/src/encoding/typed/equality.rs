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

/// On one line, with the entries between each pair of braces sorted, since a `HashMap` has another order each time.
fn debug_form(value: &dyn Debug) -> String {
    // The entries so far within each open bracket, the innermost last.
    let (mut outer, mut entries, mut entry) = (Vec::new(), Vec::<String>::new(), String::new());
    for line in format!("{value:#?}").lines().map(str::trim_start) {
        if line.starts_with(['}', ']', ')'])
            && let Some((earlier, begun)) = outer.pop()
        {
            if line.starts_with('}') {
                entries.sort_unstable();
            }
            entry = [begun, std::mem::replace(&mut entries, earlier).join(", "), entry].concat();
        }
        entry.push_str(line);
        if line.ends_with(['{', '[', '(']) {
            outer.push((std::mem::take(&mut entries), std::mem::take(&mut entry)));
        } else if line.ends_with(',') {
            entry.pop();
            entries.push(std::mem::take(&mut entry));
        }
    }
    // Only a `Debug` that is written by hand leaves a bracket open.
    outer.push((entries, entry));
    outer.into_iter().map(|(entries, entry)| entries.join(", ") + &entry).collect()
}
