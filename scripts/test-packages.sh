#!/usr/bin/env bash
# Packages the crates that can be published, and checks that the packages alone make the program, and a user's own.
#
# `cargo package` would build every package from scratch. Checking them together, in the same target folder, takes seconds.
set -euo pipefail
cd "$(dirname "$0")/.."
target=${CARGO_TARGET_DIR:-$PWD/target}
packages=(harbor-{admin,alloc,bench,redis,sim,stm,stm-cli,stm-core,workload})

rm -rf "$target"/package/*.crate
cargo package --quiet --locked --no-verify --allow-dirty "${packages[@]/#/--package=}"

unpacked=$target/package/unpacked
rm -rf "$unpacked"
mkdir -p "$unpacked/user/src"
{
    printf '[workspace]\nresolver = "3"\nmembers = ["*"]\n'
    sed -n '/^\[profile.dev\]/,/^$/p' Cargo.toml
    echo '[patch.crates-io]'
    for package in "${packages[@]}"; do
        mkdir "$unpacked/$package"
        tar --extract --touch --strip-components 1 --directory "$unpacked/$package" --file "$target/package/$package"-[0-9]*.crate
        cmp README.md "$unpacked/$package/README.md" >&2
        cmp LICENSE "$unpacked/$package/LICENSE" >&2
        echo "$package = { path = \"$package\" }"
    done
} >"$unpacked/Cargo.toml"
cp Cargo.lock "$unpacked"

# The user's program has the README's dependency line, and its first example.
{
    printf '[package]\nname = "user"\nedition = "2024"\n[dependencies]\n'
    grep '^harbor-stm = ' README.md | sed 's|path = "[^"]*"|path = "../harbor-stm"|'
} >"$unpacked/user/Cargo.toml"
awk '/^```rust/ { inside = 1; next } inside && /^```/ { exit } inside' README.md >"$unpacked/user/src/main.rs"
cargo check --quiet --offline --workspace --manifest-path "$unpacked/Cargo.toml" --target-dir "$target"
echo "${#packages[@]} packages are complete."
