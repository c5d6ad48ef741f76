#!/usr/bin/env bash
# Writes results/directories*.csv again. About ten minutes on eight cores; the figures depend on the seed alone.
set -euo pipefail
cd "$(dirname "$0")/../.."
cargo build --release -p harbor-directories

model() { target/release/harbor-directories "workloads/$1.toml" "${@:2}"; }
# Puts a title on top, and keeps only the first line of column names.
save() { { printf '# %s\n# Simulated, seed 1. Command: experiments/directories/repeat.sh\n' "$2"; awk 'NR == 1 || !/^workload,/'; } > "results/$1.csv"; }

{
    model shift-change --nodes 100,300,600,1000 --duration-s 2
    model own-yard --warmup-s 8
    model one-berth --duration-s 2
} | save directories "Each directory on the main job at four sizes, on a job with locality, and in a storm."

for scale in 0.1 0.2 0.3 0.4 0.5 0.6 0.8 1; do
    model shift-peak --duration-s 3 --rate-scale $scale --directories tree,tree-no-hubs,home-greedy,arrow-greedy,arrow-ordered,ivy-greedy
done | save directories-peak "The peaked job as its rate rises. The busiest object takes about 1% of the transactions."

for patience in 0 2 8; do
    for workload in shift-change one-berth; do
        model $workload --duration-s 2 --patience-ms $patience --directories home-greedy,arrow-greedy,ivy-greedy
    done
done | save directories-patience "How long the greedy manager should wait before it takes an object away."
