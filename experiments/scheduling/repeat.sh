#!/usr/bin/env bash
# Writes results/scheduling-model.csv again, in about a minute. The figures depend on the seed alone.
set -euo pipefail
cd "$(dirname "$0")/../.."
model=${MODEL:-"cargo run --quiet --release -p harbor-scheduling --"}

# Names the conditions in a first column.
run() { $model "${@:2}" | sed "1s/^/conditions,/; 2,\$s/^/$1,/"; }
machines="--wake 0.15 --noise 0.12 --pace 3"

{
    echo "# Waits for objects under the real scheduler, in a timing model of 600 nodes at 150,000 transactions a second."
    echo "# Seed 7. Command: experiments/scheduling/repeat.sh"
    {
        run quiet flat peak drift zipf80 zipf99 storm peak-storm overload flood readers
        run no-relay peak storm zipf80 --no-handoff
        run 80-ms flat peak --wide 80 --span 5000
        run slow-member peak --slow-member 50
        run machines flat peak zipf80 zipf99 storm peak-storm overload $machines
        run machines-no-leaps peak zipf80 storm $machines --no-leaps
        run stall-300-ms flat peak $machines --stall 300 --span 4000
        run stall-1-s flat peak $machines --stall 1000 --span 5000
        run view-change-1-s flat peak $machines --stall 1000 --stalled view --span 5000
        run crowded flat peak --wake 0.5 --noise 1 --pace 4 --span 5000
    } | awk 'NR == 1 || !/^conditions,/'
} > results/scheduling-model.csv
