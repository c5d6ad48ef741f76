//! Three questions about the ledger, each answered as CSV: `coding`, `trimming` and `losses`.

mod coding;
mod losses;
mod trimming;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    match std::env::args().nth(1).as_deref() {
        Some("coding") => coding::run()?,
        Some("trimming") => trimming::run(),
        Some("losses") => losses::run(),
        _ => return Err("say `coding`, `trimming` or `losses`".into()),
    }
    Ok(())
}
