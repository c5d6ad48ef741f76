#!/usr/bin/env bash
# The steps of test.sh, and which of them run side by side. It runs the function that its arguments name.
# journal/side-by-side.md has the reasons and the times.
set -euo pipefail
lanes=$(realpath "$0")
target=${CARGO_TARGET_DIR:-$PWD/target}

# Programs are named package.program. These have no clock, so they may be kept waiting. All others run on real time.
deterministic='^harbor-(sim|stm-core|tidy|workload|directories)[.]'
# These start first, in this order: the longest deterministic programs, and those on real time that mostly wait.
first=(
    harbor-sim.stories harbor-stm-core.model harbor-sim.harbor_sim harbor-stm-core.harbor_core
    harbor-stm-cli.audit harbor-stm.library
)
# These come when the other lanes have ended. Redis's tests time their steps closely, and the demo's test forgives a
# busy machine.
last=(harbor-redis.redis harbor-stm-cli.bench)

all() {
    local gib name
    gib=$(awk '$1 == "MemAvailable:" { print int($2 / 2^20) }' /proc/meminfo)
    # How many lanes and deterministic programs run at once. On a small machine they take turns.
    export LANES=1 DETERMINISTIC=1
    if (($(nproc) >= 16 && gib >= 48)); then LANES=5 DETERMINISTIC=4; fi

    printf '%s\n' tools_lane lint_lane production_lane build_lane timed_lane | each "$LANES"
    programs | only_if 1 "${last[@]}" | in_order "${last[@]}" | scripts/on-memory-disk.sh "$lanes" each 1 timed
    # A mistake in this file must not pass for success.
    for name in $(programs); do
        [ -e "$LOGS/$name.result" ] || { echo "$name did not run." >&2 && return 1; }
    done
}

tools_lane() {
    if [ "$INSTALL_TOOLS" ]; then step tools scripts/test-tools.sh; fi
}

# Cargo locks a target folder while it builds, so each lane that builds has its own.
lint_lane() {
    export CARGO_TARGET_DIR=$target/lints
    step format cargo fmt --all --check
    step clippy nice -n 19 cargo clippy --workspace --all-targets --locked -- --deny warnings
    await_tools
    step python-lints nice -n 19 scripts/test-python.sh --lint
    [ -z "$HARBOR_QUICK" ] || return 0
    step production-lints nice -n 19 "$lanes" lint_production
    step skeleton-lints nice -n 19 "$lanes" lint_skeleton
    step packages nice -n 19 scripts/test-packages.sh
}

# The production program must hold nothing that is only for tests.
lint_production() {
    local tree
    cargo clippy --package harbor-stm-cli --no-default-features --all-targets --locked -- --deny warnings
    tree=$(cargo tree --package harbor-stm-cli --no-default-features --locked --edges normal --format '{p} [{f}]')
    if grep -E 'harbor-(bench|sim|workload) |harbor(-[a-z]+)* v.*\[.*(faults|simulation)' <<<"$tree"; then
        echo "error: the production program must not depend on the above" >&2
        return 1
    fi
}

# The skeleton has a workspace of its own, so that Harbor's profiles do not move the floor.
lint_skeleton() {
    cargo fmt --manifest-path experiments/skeleton/Cargo.toml --check
    cargo clippy --manifest-path experiments/skeleton/Cargo.toml --all-targets --locked -- --deny warnings
}

# What users get, without the features that the workspace's tests turn on.
production_lane() {
    [ -z "$HARBOR_QUICK" ] || return 0
    export CARGO_TARGET_DIR=$target/production
    await_tools
    step wheel nice -n 19 scripts/test-python.sh --build "$LOGS/wheel"
    step production-build nice -n 19 "$lanes" build production --package harbor-stm-cli --no-default-features
}

build_lane() {
    local only=() file
    if [ "$HARBOR_QUICK" ]; then
        only=(--lib --test stories --test poll_work)
        for file in crates/tidy/tests/*.rs; do only+=(--test "$(basename "$file" .rs)"); done
    fi
    step build "$lanes" build workspace --workspace "${only[@]}"
    programs | awk "/$deterministic/" | in_order "${first[@]}" | each "$DETERMINISTIC" deterministic
}

# One program at a time, each with a test for each core. Two could draw the same address.
timed_lane() {
    await_tools
    await build || return 0
    {
        programs | awk "!/$deterministic/" | only_if 0 "${last[@]}"
        [ "$HARBOR_QUICK" ] || printf '%s\n' examples-in-docs python production
    } | in_order "${first[@]}" | scripts/on-memory-disk.sh "$lanes" each 1 timed
}

deterministic() {
    step "$1" nice -n 19 "$lanes" run workspace "$1"
}

timed() {
    case $1 in
    python) if await wheel; then step "$1" scripts/test-python.sh --test "$LOGS/wheel"; fi ;;
    production) if await production-build; then step "$1" "$lanes" run production; fi ;;
    examples-in-docs) step "$1" limited 40 cargo test --workspace --doc --locked --no-fail-fast ;;
    *) step "$1" "$lanes" run workspace "$1" ;;
    esac
}

# build LIST OPTIONS...: builds programs of tests, and lists each one's name, folder and file, as cargo would run it.
build() {
    local list=$LOGS/$1.programs only=(--tests)
    shift
    cargo test --no-run --locked "$@"
    [ -z "$HARBOR_QUICK" ] || only=()
    cargo test --quiet --locked "$@" "${only[@]}" \
        --config "target.'cfg(all())'.runner = ['$lanes', 'describe']" >"$list.new"
    [ -s "$list.new" ]
    mv "$list.new" "$list"
}

describe() {
    local file=${1##*/}
    printf '%s\t%s\t%s\n' "$CARGO_PKG_NAME.${file%-*}" "$PWD" "$1"
}

programs() {
    if [ -e "$LOGS/workspace.programs" ]; then cut --fields 1 "$LOGS/workspace.programs" | sort --unique; fi
}

# run LIST [NAME]: runs the listed programs of that name (a library and a binary may share one), or all.
run() {
    local name folder file minutes=40 status=0 skip=()
    # The stories take hours of processor time.
    if [ "${2:-}" = harbor-sim.stories ] && (($(nproc) < 8)); then minutes=$((320 / $(nproc))); fi
    if [ "${2:-}" = harbor-sim.stories ] && [ "$HARBOR_QUICK" ]; then skip=(--skip planted::); fi
    while IFS=$'\t' read -r name folder file; do
        [ "$name" = "${2:-$name}" ] || continue
        (cd "$folder" && CARGO_MANIFEST_DIR=$folder limited $minutes "$file" "${skip[@]}" </dev/null) || status=1
    done <"$LOGS/$1.programs"
    return $status
}

# A program of tests that hangs is ended. By then it has named the test that "has been running for over 60 seconds".
limited() {
    timeout --verbose --foreground --kill-after 10s "$1m" "${@:2}"
}

# only_if 1|0 NAMES...: the lines of input that are, or are not, among the names.
only_if() {
    awk -v wanted="$1" -v names=" ${*:2} " '(index(names, " " $0 " ") > 0) == wanted'
}

# in_order NAMES...: the lines of input, with these first.
in_order() {
    awk -v names=" $* " '{ print index(names " " $0 " ", " " $0 " "), NR, $0 }' |
        sort --key 1,1n --key 2,2n | cut --delimiter ' ' --fields 3
}

# each WIDTH [FUNCTION]: one call for each line of input. Jobs of the shell would ignore Ctrl-C, and so would their tests.
each() {
    xargs --no-run-if-empty --max-args 1 --max-procs "$1" "$lanes" "${@:2}"
}

# step NAME COMMAND...: records the verdict, the start, and the wall, user and system times. A failure stops no other step.
step() {
    local name=$1 began=$((EPOCHSECONDS - BEGAN)) verdict=passed TIMEFORMAT='%0R %0U %0S' times
    shift
    flock "$LOGS" echo "==== $name begins at $began s"
    { time "$@" >"$LOGS/$name.log" 2>&1 || verdict=FAILED; } 2>"$LOGS/$name.time"
    times=$(tail --lines 1 "$LOGS/$name.time")
    echo "$name $verdict $began $times" >"$LOGS/$name.result"
    {
        flock 9
        printf '\n==== %s %s in %s s\n' "$name" $verdict "${times%% *}"
        cat "$LOGS/$name.log"
    } 9<"$LOGS"
}

# Waits for a step of an earlier lane, and fails if it did.
await() {
    until [ -s "$LOGS/$1.result" ]; do sleep 1; done
    grep --quiet "^$1 passed " "$LOGS/$1.result"
}

# If some tool could not be installed, the tests that do not need it still run.
await_tools() {
    [ -z "$INSTALL_TOOLS" ] || await tools || true
}

"$@"
