#!/usr/bin/env bash
# Prints the path of the `harbor` program of the commit in formats/previous-build, which the upgrade test runs beside
# this one. It is built from the git history once, and kept under target/. Exit code 3: the history lacks that commit.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=$(<formats/previous-build)
cache=$PWD/target/previous-build
mkdir -p "$cache"
exec 9>"$cache/lock"
flock 9

if [ ! -x "$cache/harbor-$commit" ]; then
    git cat-file -e "$commit^{commit}" 2>/dev/null || exit 3
    rm -rf "$cache"/harbor-* "$cache/source"
    mkdir "$cache/source"
    trap 'rm -rf "$cache/source"' EXIT
    git archive "$commit" | tar --extract --directory "$cache/source"
    # Little optimized, since it takes longer to build than to run.
    HARBOR_COMMIT=${commit:0:8} CARGO_PROFILE_DEV_OPT_LEVEL=1 CARGO_PROFILE_DEV_DEBUG=0 CARGO_INCREMENTAL=0 \
        cargo build --quiet --locked --manifest-path "$cache/source/Cargo.toml" --target-dir "$cache/source/target" \
        --package harbor-stm-cli --no-default-features 9>&-
    mv "$cache/source/target/debug/harbor" "$cache/harbor-$commit"
fi
echo "$cache/harbor-$commit"
