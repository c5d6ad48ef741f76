#!/bin/bash
# With settings (see src/config.rs), runs that variant. With none, runs the main ones, in two minutes.
# It wants an idle x86-64 Linux machine of 32 cores, and 2 GB under $TMPDIR, which should be on ext4.
set -eu
cd "$(dirname "$0")"
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-${TMPDIR:-/var/tmp}/harbor-skeleton}
cargo build --release --quiet
ulimit -n 16384
scratch=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
trap 'rm -r "$scratch"' EXIT
program=$(realpath "$CARGO_TARGET_DIR/release/skeleton")
cd "$scratch"

if [ $# -gt 0 ]; then
    "$program" "$@"
    exit
fi
"$program"
"$program" zipf=0.6
plain="cell=25 disk=0 pin=cell"
by_cell="disk=2 disk_wake=2"
for job in zipf=0 zipf=0.6; do
    for variant in "" "$by_cell" "$by_cell cell=50 pin=trio" "disk=1 epoch=3 disk_wake=2" "disk=3 epoch=2 pin=trio" eager=1 urgent=all lanes=1 pin=none; do
        "$program" $plain $job $variant
    done
done
for variant in load=1.5 load=2 "stall=all run_ms=2500"; do
    "$program" zipf=0.6 $by_cell cell=50 pin=trio $variant
done
