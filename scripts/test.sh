#!/usr/bin/env bash
# Formatting, lints and every test. It needs a Rust toolchain and a C compiler.
#
# Some tests compare Harbor with outside programs, or drive it with them: Redis, redis-py, Jedis, Chromium and
# promtool; and the Python package needs maturin and pytest.
# Where one is missing, its tests say that they were skipped. Nothing is installed unless you ask:
#
#   --install-tools    also installs those programs (as root), and rustfmt and clippy
#   --quick            only the lints, the unit tests, crates/tidy, and the simulator with an eighth of its random seeds
#                      and without the hunts for planted bugs
#
# Each step's output is printed whole when it ends, and is kept in target/test-logs. test-lanes.sh has the steps.
set -euo pipefail
cd "$(dirname "$0")/.."

export INSTALL_TOOLS='' HARBOR_QUICK=''
for option; do
    case $option in
    --install-tools) INSTALL_TOOLS=1 ;;
    --quick) HARBOR_QUICK=1 ;;
    *)
        echo "usage: $0 [--install-tools] [--quick]" >&2
        exit 2
        ;;
    esac
done

if [ "$INSTALL_TOOLS" ] && command -v rustup >/dev/null && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
    rustup component add rustfmt clippy
fi

export BEGAN=$EPOCHSECONDS LOGS=$PWD/target/test-logs
rm -rf "$LOGS"
mkdir -p "$LOGS"
scripts/test-lanes.sh all </dev/null || echo "A lane broke off, so some steps may not have run." >"$LOGS/broken"

printf '\n%-44s %8s %8s %10s\n' Step 'Began, s' 'Took, s' 'Cores × s'
sort --numeric-sort --key 3 "$LOGS"/*.result |
    awk '{ printf "%-44s %8d %8d %9d  %s\n", $1, $3, $4, $5 + $6, $2; cores += $5 + $6 }
        END { printf "%-53s %8d %9d\n\n", "All", took, cores }' took=$((EPOCHSECONDS - BEGAN))

failed=$(awk '$2 != "passed" { print $1 }' "$LOGS"/*.result)
for name in $failed; do
    echo "FAILED: $name (target/test-logs/$name.log)"
    grep --text --max-count 20 -E '^(test .* FAILED$|FAILED |ERROR |error(\[|:)|timeout: )' "$LOGS/$name.log" | sed 's/^/    /' || true
done
if [ -e "$LOGS/broken" ]; then cat "$LOGS/broken" && exit 1; fi
[ -z "$failed" ] || exit 1
echo "Every step passed."
