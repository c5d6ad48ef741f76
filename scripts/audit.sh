#!/usr/bin/env bash
# The long audit: clusters of 3 to 60 real processes under load and random faults, checked against every
# promise (journal/audit.md). Then the faults and the clients behind the known bugs, on 3 to 9,
# and last with cells that tick, stores, and guests. About half an hour.
# With flags, which are those of `harbor-audit local --help`, it makes only the run that they ask for.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo build --release -p harbor-stm-cli -p harbor-audit --bins --examples
built=${CARGO_TARGET_DIR:-target}/release
[ $# = 0 ] || exec "$built/harbor-audit" local "$@"

status=0
"$built/harbor-audit" local || status=$?
"$built/harbor-audit" local --hard --nodes 3,4,5,9 --harbor "$built/examples/library_node" \
    --clients 8 --library 2 --loaders 1 --queues 2 --wide 1 --long 1 --quitters 2 --repeaters 2 --arrivals 30 || status=$?
"$built/harbor-audit" local --nodes 5,24 --tick-ms 5 --clients 120 --queues 2 || status=$?
"$built/harbor-audit" local --nodes 5,24 --tick-ms 5 --clients 120 --stores || status=$?
"$built/harbor-audit" local --nodes 5 --streams 2 || status=$?
"$built/harbor-audit" local --hard --nodes 5 --stores || status=$?
"$built/harbor-audit" local --nodes 5,12 --cell-size 4 --tick-ms 5 --clients 120 --stores --guests 6 || status=$?
exit $status
