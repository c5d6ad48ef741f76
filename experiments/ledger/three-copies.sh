#!/usr/bin/env bash
# The coded ledger against three plain copies, on the main job, in turn. Prints CSV. Needs git and python3.
#
# THE PATCHED BUILD BREAKS THE FIRST PROMISE, AND CANNOT RECOVER ITS DATA. It is made in a temporary folder, and removed.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
commit=a96c22f # the one that the patch fits
work=$(mktemp -d -p /var/tmp)
trap 'rm -rf "$work"' EXIT

git -C "$here/../.." archive "$commit" | tar -x -C "$work"
cd "$work"
build() { cargo build --quiet --release --bin harbor && cp target/release/harbor "$1"; }
build coded
patch --quiet -p1 <"$here/three-copies.patch"
build copies

# measure PROGRAM PACE [OPTIONS]
measure() {
    "./$1" bench workloads/shift-change.toml --duration 20 --dir data --json report.json "${@:3}" >&2
    python3 - "$1" "$2" <<'END'
import json, sys
report = json.load(open("report.json"))
plan, counters = report["streams"]["plan"], report["counters"]
assert report["verified"]
commits, ms = plan["committed"], plan["latency_ms"]
print(*sys.argv[1:], round(plan["per_s"]), plan["refused"], ms["p50"], ms["p99"], round(report["cpu_us_per_commit"]),
      round(counters["syncs"] / commits, 4), round(counters["bytes_written"] / commits),
      round(report["packets_per_commit"], 2), sep=",")
END
}

echo ledger,round_pace,commits_per_s,refused,p50_ms,p99_ms,cpu_us_per_commit,syncs_per_commit,disk_bytes_per_commit,packets_per_commit
for _ in 1 2 3; do
    measure coded default
    measure copies default
    # The default pace is set for 600 syncs a round. With 72, rounds can be closer together.
    measure copies 12ms --epoch-interval-us 12000
done
