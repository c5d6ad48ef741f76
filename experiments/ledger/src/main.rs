//! Two questions about the ledger, each answered as CSV: `coding` and `trimming`.

mod coding;
mod trimming;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    match std::env::args().nth(1).as_deref() {
        Some("coding") => coding::run()?,
        Some("trimming") => trimming::run(),
        _ => return Err("say `coding` or `trimming`".into()),
    }
    Ok(())
}
