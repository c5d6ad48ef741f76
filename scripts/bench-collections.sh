#!/usr/bin/env bash
# What collections cost (journal/collections.md). About 4 minutes; needs redis-benchmark.
#   scripts/bench-collections.sh [library | redis]
# ROUNDS, PIPELINES, COMMANDS and VALUE_BYTES change the second part.
set -euo pipefail
cd "$(dirname "$0")/.."
release=${CARGO_TARGET_DIR:-target}/release

if [[ ${1:-library} == library ]]; then
    cargo run --quiet --release -p harbor-stm --example collection_costs
fi
[[ ${1:-redis} == redis ]] || exit 0

harbor=${HARBOR:-$release/harbor}
[[ -v HARBOR ]] || cargo build --quiet --release -p harbor-stm-cli
dir=$(mktemp -d)
trap '"$harbor" cluster down --dir "$dir" --release-ports >/dev/null; rm -rf "$dir"' EXIT
"$harbor" cluster up --nodes 5 --dir "$dir" >/dev/null
mapfile -t ports < <(sed -n 's/^resp = ".*:\([0-9]*\)"$/\1/p' "$dir/cluster.toml")
items=100000
value=$(printf "%0${VALUE_BYTES:-16}d" 0)

# Ten connections to each node send so many commands in all. Prints their rate.
rate() {
    local count=$1 pipeline=$2 began=$EPOCHREALTIME clients=()
    for port in "${ports[@]}"; do
        redis-benchmark -p "$port" -c 10 -P "$pipeline" -n $((count / 5)) -r $items -q "${@:3}" >/dev/null &
        clients+=($!)
    done
    for client in "${clients[@]}"; do wait "$client" || exit 1; done
    awk "BEGIN { printf \"%d\", $count / ($EPOCHREALTIME - $began) }"
}

ask() { redis-cli -p "${ports[0]}" "$@"; }

for first in $(seq 0 1000 $((items - 1))); do
    ask rpush list $(yes "$value" | head -1000) >/dev/null
    ask hset hash $(seq -f "field:%012.0f $value" "$first" $((first + 999))) >/dev/null
    ask sadd set $(seq -f "member:%012.0f" "$first" $((first + 999))) >/dev/null
    ask zadd sorted $(seq -f "$first member:%012.0f" "$first" $((first + 999))) >/dev/null
done

echo "Commands a second, on five nodes. Each collection has $items items."
for pipeline in ${PIPELINES:-1 16}; do
    count=$((pipeline == 1 ? 50000 : 200000))
    for round in $(seq "${ROUNDS:-3}"); do
        line="pipeline $pipeline, round $round:"
        for command in ${COMMANDS:-SET LPUSH RPOP HSET HSET-new GET HGET}; do
            case $command in
                SET) words=(set key:__rand_int__ "$value") ;;
                GET) words=(get key:__rand_int__) ;;
                LPUSH) words=(lpush list "$value") ;;
                RPOP) words=(rpop list) ;;
                # Each gives its field a new value: to write the same again would cost no log.
                HSET) words=(hset hash field:__rand_int__ "${value:12}__rand_int__") ;;
                HSET-new) words=(hset growing __rand_int__:__rand_int__ "$value") ;;
                SADD) words=(sadd set __rand_int__:__rand_int__) ;;
                SPOP) words=(spop set) ;;
                ZADD) words=(zadd sorted __rand_int__ __rand_int__:__rand_int__) ;;
                ZPOPMIN) words=(zpopmin sorted) ;;
                ZSCORE) words=(zscore sorted member:__rand_int__) ;;
                ZRANGE) words=(zrange sorted 0 9) ;;
                BRPOP) words=(brpop list 1) ;;
                HGET) words=(hget hash field:__rand_int__) ;;
            esac
            if [[ $command == HSET-new ]]; then
                ask copy hash growing replace >/dev/null
            fi
            line+=" $command $(rate $count "$pipeline" "${words[@]}")"
        done
        echo "$line"
        [[ $(ask hlen hash) == "$items" && $(ask llen list) -ge $items ]] || { echo "wrong lengths" >&2; exit 1; }
    done
done
