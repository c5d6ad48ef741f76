//! Sets `HARBOR_BUILD` to the version and the commit, such as `0.1.0+1a2b3c4d`, and orders the program's code.
//!
//! Where the source has no git history, the builder may name the commit in `HARBOR_COMMIT`.

use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=HARBOR_COMMIT");
    let commit = env::var("HARBOR_COMMIT").ok().filter(|commit| !commit.is_empty()).or_else(ask_git);
    let suffix = commit.map(|commit| format!("+{commit}")).unwrap_or_default();
    println!("cargo::rustc-env=HARBOR_BUILD={}{suffix}", env!("CARGO_PKG_VERSION"));
    order_code();
}

/// A node that has slept pays for each page of code that it touches, so `hot.ld` puts the busy functions side by side.
/// `journal/short-path.md` has the measurements. Rust's default linkers read such a script, but gold and mold do not.
fn order_code() {
    println!("cargo::rerun-if-changed=hot.ld");
    let variable = |name| env::var(name).unwrap_or_default();
    let flags = variable("CARGO_ENCODED_RUSTFLAGS") + &variable("RUSTC_LINKER") + &variable("MOLD_PATH");
    let has_other_linker = ["gold", "mold", "wild", "ld-path"].iter().any(|name| flags.contains(name));
    if variable("PROFILE") == "release" && !has_other_linker {
        println!("cargo::rustc-link-arg-bins=-T{}/hot.ld", variable("CARGO_MANIFEST_DIR"));
    }
}

fn ask_git() -> Option<String> {
    // A published crate may have been unpacked inside somebody else's repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    println!("cargo::rerun-if-changed=..");
    let log = git(&["rev-parse", "--git-path", "logs/HEAD"]).filter(|log| std::path::Path::new(log).exists());
    log.inspect(|log| println!("cargo::rerun-if-changed={log}"));
    git(&["describe", "--always", "--abbrev=8", "--exclude=*", "--dirty=.modified"])
}

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}
