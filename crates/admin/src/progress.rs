//! Signs of life during long work. They show only on a terminal, and vanish when dropped.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::time::Duration;

pub fn bar(what: &'static str, length: u64) -> ProgressBar {
    show(ProgressBar::new(length), "{spinner} {msg} {bar:30} {pos}/{len}", what)
}

pub fn bytes(what: &'static str, length: Option<u64>) -> ProgressBar {
    match length {
        Some(length) => {
            show(ProgressBar::new(length), "{spinner} {msg} {bar:30} {bytes}/{total_bytes}", what)
        }
        None => show(ProgressBar::no_length(), "{spinner} {msg} {bytes}", what),
    }
}

pub fn spinner(what: &'static str) -> ProgressBar {
    show(ProgressBar::no_length(), "{spinner} {wide_msg}", what)
}

fn show(bar: ProgressBar, template: &str, what: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates above are valid");
    let bar = bar.with_style(style).with_message(what).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(120));
    bar
}
