#!/usr/bin/env bash
# The long audit: clusters of 3 to 60 real processes under load and random faults, checked against every
# promise (journal/audit.md). About 13 minutes. Flags are those of `harbor-audit local --help`.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo build --release -p harbor-stm-cli -p harbor-audit --bins --examples
exec "${CARGO_TARGET_DIR:-target}/release/harbor-audit" local "$@"
