//! Runs as one HTML file that needs no network: `--html`, and `harbor report` for saved runs side by side.
//!
//! The file carries the reports as JSON, and `page.js` draws them.

use anyhow::{Context, Result, ensure};
use harbor_admin::{UPLOT_CSS, UPLOT_JS};
use harbor_workload::Report;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct ReportArgs {
    /// Reports saved by `bench --json` or `sim --json`. Each is labelled with its file's name
    #[arg(required = true, value_name = "JSON")]
    runs: Vec<PathBuf>,
    /// The file to write
    #[arg(long, value_name = "OUT")]
    html: PathBuf,
}

pub fn run(args: ReportArgs) -> Result<()> {
    let reports: Vec<Report> = args.runs.iter().map(|path| read(path)).collect::<Result<_>>()?;
    let labels =
        args.runs.iter().map(|path| path.file_stem().unwrap_or_default().to_string_lossy().into_owned());
    save(&args.html, &labels.zip(&reports).collect::<Vec<_>>())
}

/// Writes the page for one run, or for several seeds of one workload.
pub fn write(path: &Path, reports: &[Report]) -> Result<()> {
    let label = |report: &Report| match reports {
        [_] => report.workload.clone(),
        _ => format!("seed {}", report.seed),
    };
    save(path, &reports.iter().map(|report| (label(report), report)).collect::<Vec<_>>())
}

fn read(path: &Path) -> Result<Report> {
    let not_a_report = || {
        format!("{} is not a report from `harbor bench --json` or `harbor sim FILE --json`", path.display())
    };
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let report: Report = serde_json::from_slice(&bytes).with_context(not_a_report)?;
    ensure!(!report.streams.is_empty(), not_a_report());
    Ok(report)
}

fn save(path: &Path, runs: &[(String, &Report)]) -> Result<()> {
    // A name in a report must not be able to close the element that holds it.
    let runs = serde_json::to_string(runs)?.replace('<', "\\u003c");
    let page = format!(
        include_str!("page.html"),
        styles = [UPLOT_CSS, include_str!("page.css")].join("\n"),
        scripts = [UPLOT_JS, include_str!("charts.js"), include_str!("page.js")].join("\n"),
        runs = runs,
    );
    std::fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))
}
