#!/usr/bin/env bash
# Times each feature through Rust, Python and the Redis protocol, beside a Redis that syncs every write, and prints the
# table of docs/features.md. It fails at a wrong answer. Under 4 minutes after its build; needs scripts/test-tools.sh.
# Both stores keep their data in TMPDIR, which should be on a disk. PROFILE=dev uses the tests' build.
# Arguments choose among the GROUPS of python/benchmarks/feature_table.py. With --build it only builds.
set -euo pipefail
cd "$(dirname "$0")/.."
profile=${PROFILE:-release}
built=${CARGO_TARGET_DIR:-target}/${profile/#dev/debug}
work=$(mktemp -d)
export PYTHONPATH=$work/site:$PWD/target/test-tools/python-package PYTHONDONTWRITEBYTECODE=1

clean_up() {
    [[ ! -v redis_pid ]] || { kill "$redis_pid" && wait "$redis_pid"; } || true
    [[ ! -d $work/cluster ]] || "$built/harbor" cluster down --dir "$work/cluster" --release-ports >/dev/null
    rm -rf "$work"
}
trap clean_up EXIT

if ! { hash redis-server redis-cli && python3 -c 'import greenlet, msgspec'; } 2>/dev/null; then
    echo "This needs redis-server, redis-cli, greenlet and msgspec. scripts/test-tools.sh installs them." >&2
    exit 1
fi
cargo build --quiet --locked --profile "$profile" --workspace --lib --bin harbor --example feature_times
[[ ${1:-} != --build ]] || exit 0
mkdir "$work/site"
cp -r python/harbor "$work/site"
cp "$built/libharbor_python.so" "$work/site/harbor/_native.abi3.so"

SECONDS=0
load_before=$(cut -d' ' -f1 /proc/loadavg)
port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
redis-server --bind 127.0.0.1 --port "$port" --dir "$work" --save '' --appendonly yes --appendfsync always >/dev/null &
redis_pid=$!
"$built/harbor" cluster up --nodes 5 --dir "$work/cluster" >/dev/null
# The benchmark empties this server, so it must be the one that was just started.
until [[ $(redis-cli -p "$port" info server 2>&1) == *process_id:$redis_pid$'\r'* ]]; do
    kill -0 "$redis_pid"
    sleep 0.1
done

python3 python/benchmarks/feature_table.py "$built/harbor" "$built/examples/feature_times" "$work/cluster/cluster.toml" "redis://127.0.0.1:$port" "$@"
echo
echo "Commit $(git describe --always --dirty), $profile build, $(python3 --version), Redis $(redis-server --version | grep -oP 'v=\K\S+')."
echo "$(nproc) cores, data on $(findmnt -no FSTYPE -T "$work" | tail -1). Load average $load_before before and $(cut -d' ' -f1 /proc/loadavg) after. It took $SECONDS s."
