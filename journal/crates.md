# The product and its test bench are separate crates

**Decision.** `crates/bench` holds the benchmark, its reports, the demo and the launcher of local clusters. The `harbor` program links it, and through it the
simulator and fault injection, only with its `bench` feature. That is on by default; production builds turn it off. `crates/tidy` fails the tests if sibling modules of any crate
form a cycle, or if a crate defines a type name twice.

## The problem
A review found that `crates/cli` was three programs in one. Every production node linked the benchmark's agent and the simulator, and one line of the cluster file
was all that kept injected faults from it. The review also found cycles of modules in three crates. The new test found more, in `admin` and `workload`.

## Options
| Option | |
|---|---|
| A second program for the benchmark | Its agent runs inside each node, so it would need its own `node` command, and we would measure a program that nobody deploys |
| The feature off by default | `cargo run -- demo` is the first thing that a newcomer tries |
| **The feature on by default** | One program and one `node` command. The price is a second build, which `scripts/test.sh` lints and runs |

Adding and removing members is the operator's work, so it went to `crates/admin`. The launcher wraps it, to start and stop the processes on its own machine.

## Packages
`harbor`, `harbor-core` and `harbor-cli` belong to other published crates, so ours are `harbor-stm`, `harbor-stm-core` and `harbor-stm-cli`. Their libraries and the program keep their names, and the other six packages were free.
`cargo package` verifies each package by building it alone. `scripts/test-packages.sh` unpacks all nine side by side and checks them once, with a program made from the README's dependency line and its first example.

## What the structure test does not see
It reads names with `syn`, and follows re-exports. It misses a method call on a value whose type is never written. It lets a parent and its children use each other, since
that is how Rust spreads one type over several files: so the Redis command table, its handlers and the scripts that call them all meet in `commands/mod.rs`.

## Libraries
The audit reads replies with `redis-protocol`. We kept two families of random numbers: workloads need `rand_distr`'s Zipf and exponential laws, and a change of generator,
there or in the simulator, would change what every recorded seed means. Only `crates/workload` uses `rand` directly.
