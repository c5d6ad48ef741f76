#!/usr/bin/env bash
# Builds the Python wheel, installs it in a temporary folder, and tests it there. Arguments go to pytest.
# It needs python/requirements-test.txt, which scripts/test-tools.sh installs. Without that it skips, unless CI=true.
#
# One part can be run alone: --lint, --build FOLDER, or --test FOLDER after that and `cargo build --workspace --examples`.
set -euo pipefail
cd "$(dirname "$0")/.."
tools=$PWD/target/test-tools/python-package
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export PATH=$tools/bin:$PATH PYTHONPATH=$work/site:$tools PYTHONDONTWRITEBYTECODE=1 PIP_ROOT_USER_ACTION=ignore

if ! { maturin --version && ruff --version && python3 -c 'import greenlet, gunicorn, msgspec, mypy, pip, pytest_timeout, xdist'; } \
    >/dev/null 2>&1; then
    echo "SKIPPED the Python package: maturin or another of its tools is missing. scripts/test-tools.sh installs them." >&2
    [ "${CI:-}" != true ]
    exit
fi

lint() {
    local file
    ruff format --no-cache --check python
    ruff check --no-cache
    # python/tests/test_types.py checks the types in python/. These are the other programs, but for tests.
    for file in $(ruff check --show-files | sed "s|^$PWD/||" | awk '/\.py$/ && !/^python\/|(^|\/)tests\//'); do
        MYPYPATH=python python3 -m mypy --strict --ignore-missing-imports --follow-imports silent --cache-dir "$work/mypy" "$file"
    done
}

build() {
    maturin build --manifest-path python/Cargo.toml --profile dev --strip --locked --out "$1"
}

run() {
    python3 -m pip install --quiet --no-index --no-deps --target "$work/site" "$1"/harbor_stm-*.whl
    python3 -m pytest python -p no:cacheprovider --basetemp "$work/tests" --quiet \
        --numprocesses "$(($(nproc) > 16 ? 8 : ($(nproc) + 1) / 2))" "${@:2}"
}

case ${1:-} in
--lint) lint ;;
--build) build "$2" ;;
--test) run "${@:2}" ;;
*)
    lint
    # The tests run two Rust programs. Built like this, they are those that `cargo test --workspace` has built already.
    cargo build --workspace --examples --locked
    build "$work"
    run "$work" "$@"
    ;;
esac
