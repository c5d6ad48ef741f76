#!/usr/bin/env bash
# Formatting, lints and every test. It needs a Rust toolchain and a C compiler.
#
# Some tests compare Harbor with outside programs, or drive it with them: Redis, redis-py, Jedis, Chromium and
# promtool; and the Python package needs maturin and pytest.
# Where one is missing, its tests say that they were skipped. Nothing is installed unless you ask:
#
#   scripts/test.sh --install-tools    first installs those programs (as root), and rustfmt and clippy
set -euo pipefail
cd "$(dirname "$0")/.."

case "$*" in
"") ;;
--install-tools)
    if command -v rustup >/dev/null && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
        rustup component add rustfmt clippy
    fi
    scripts/test-tools.sh
    ;;
*)
    echo "usage: $0 [--install-tools]" >&2
    exit 2
    ;;
esac

cargo fmt --all --check
cargo clippy --workspace --all-targets --locked -- --deny warnings
# The skeleton has a workspace of its own, so that Harbor's profiles do not move the floor.
cargo fmt --manifest-path experiments/skeleton/Cargo.toml --check
cargo clippy --manifest-path experiments/skeleton/Cargo.toml --target-dir target --locked -- --deny warnings
scripts/test-packages.sh
# The production program: it must work, and hold nothing that is only for tests.
cargo clippy --package harbor-stm-cli --no-default-features --all-targets --locked -- --deny warnings
production=$(cargo tree --package harbor-stm-cli --no-default-features --locked --edges normal --format '{p} [{f}]')
if grep -E 'harbor-(bench|sim|workload) |harbor(-[a-z]+)* v.*\[.*(faults|simulation)' <<<"$production"; then
    echo "The production program must not depend on the above." >&2
    exit 1
fi

# A program of tests that hangs is ended. By then it has named the test that "has been running for over 60 seconds".
limited=(--config 'target."cfg(all())".runner = "timeout --verbose --foreground --kill-after 10s 40m"')
scripts/on-memory-disk.sh cargo test "${limited[@]}" --package harbor-stm-cli --no-default-features --locked
scripts/on-memory-disk.sh cargo test "${limited[@]}" --workspace --locked --no-fail-fast
scripts/on-memory-disk.sh scripts/test-python.sh
