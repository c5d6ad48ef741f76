//! The tests of open bugs run with all the others, and are expected to fail. `journal/bugs/` has each bug.

use std::io::{Write, stderr};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Runs a test that asserts what is promised. While `bug` is open, it panics with `symptom` in its message.
///
/// Any other panic is a real failure. A pass is only reported, since a bug may hide by chance.
/// Whoever fixes the bug removes this call.
///
/// With `HARBOR_NO_EXCUSES=1` the test fails like any other. That gains only a sight of the failure, so set it while
/// you work on the bug. It is off so that CI passes. See `journal/bugs/README.md`.
pub fn expect_failure(bug: u32, symptom: &str, test: impl FnOnce()) {
    if std::env::var_os("HARBOR_NO_EXCUSES").is_some() {
        return test();
    }
    let verdict = match catch_unwind(AssertUnwindSafe(test)) {
        Ok(()) => "did not show this time",
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            if !message.or(panic.downcast_ref::<&str>().copied()).is_some_and(|text| text.contains(symptom)) {
                resume_unwind(panic);
            }
            "showed, as expected"
        }
    };
    // Unlike `eprintln!`, this is not hidden when the test passes.
    _ = writeln!(stderr(), "known bug {bug} {verdict}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "no cluster")]
    fn only_the_symptom_is_excused() {
        expect_failure(0, "starved", || panic!("no cluster"));
    }
}
