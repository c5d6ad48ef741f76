//! Progress on stderr: a bar at a terminal, and otherwise a line now and then.

use indicatif::{ProgressBar, ProgressStyle};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const LINE_EVERY: Duration = Duration::from_secs(5);

pub struct Phase {
    bar: ProgressBar,
    last_line: Mutex<Instant>,
}

impl Phase {
    /// With no `steps`, it shows only that time passes.
    pub fn begin(name: String, steps: Option<u64>) -> Phase {
        let template = if steps.is_some() {
            "{prefix} {bar:24} {percent}% {msg}"
        } else {
            "{prefix} {spinner} {elapsed} {msg}"
        };
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar =
            steps.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style).with_prefix(name);
        if bar.is_hidden() {
            eprintln!("{} ...", bar.prefix());
        } else {
            bar.enable_steady_tick(Duration::from_millis(200));
        }
        Phase { bar, last_line: Mutex::new(Instant::now()) }
    }

    pub fn advance(&self, steps: u64) {
        self.bar.inc(steps);
        self.note(String::new());
    }

    pub fn show(&self, step: u64, message: String) {
        self.bar.set_position(step);
        self.note(message);
    }

    pub fn note(&self, message: String) {
        self.bar.set_message(message);
        self.log();
    }

    pub fn say(&self, line: &str) {
        self.bar.suspend(|| eprintln!("  {line}"));
    }

    pub fn end(self) {
        self.bar.finish_and_clear();
        eprintln!("{}: done in {:.1} s", self.bar.prefix(), self.bar.elapsed().as_secs_f64());
    }

    fn log(&self) {
        let mut last_line = self.last_line.lock().expect("no holder panics");
        if self.bar.is_hidden() && last_line.elapsed() >= LINE_EVERY {
            *last_line = Instant::now();
            let percent =
                self.bar.length().map(|steps| format!("{:>3}% ", 100 * self.bar.position() / steps.max(1)));
            eprintln!("  {}{}", percent.unwrap_or_default(), self.bar.message());
        }
    }
}
