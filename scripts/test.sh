#!/usr/bin/env bash
# Formatting, lints and every test. It needs a Rust toolchain and a C compiler.
#
# Some tests compare Harbor with outside programs, or drive it with them: Redis, redis-py, Jedis, Chromium and
# promtool. They are installed where that is possible; otherwise those tests say that they were skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

if command -v rustup >/dev/null && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
    rustup component add rustfmt clippy
fi
scripts/test-tools.sh || [ -z "${CI:-}" ]

cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- --deny warnings
cargo test --workspace --locked --no-fail-fast
