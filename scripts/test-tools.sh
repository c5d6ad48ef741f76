#!/usr/bin/env bash
# Installs the outside programs that some tests use: Redis, PostgreSQL, promtool and Chromium, from Debian's
# packages, and under target/test-tools redis-py, Jedis, six job queues, and what builds and tests the Python package.
# Without them those tests say that they skip.
#
# It asks for no password, starts no service, installs what it can, and fails if anything is still missing.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
tools=$PWD/target/test-tools

as_root() {
    if ((EUID == 0)); then "$@"; else sudo --non-interactive "$@"; fi
}

# Debian starts a server as it installs it, and again at every boot. The tests start their own.
install_packages() {
    local policy=/usr/sbin/policy-rc.d package
    command -v apt-get >/dev/null && as_root true 2>/dev/null || return
    if [ ! -e $policy ]; then
        # shellcheck disable=SC2064
        trap "as_root rm -f $policy" EXIT
        printf '#!/bin/sh\nexit 101\n' | as_root install -m 755 /dev/stdin $policy || return
    fi
    as_root apt-get update -qq
    as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" || return
    for package; do
        case $package in
        redis-server | prometheus | postgresql) as_root systemctl disable --quiet "$package" 2>/dev/null || true ;;
        esac
    done
}

missing=()
command -v redis-server >/dev/null || missing+=(redis-server)
command -v redis-benchmark >/dev/null || missing+=(redis-tools)
command -v javac >/dev/null || missing+=(default-jdk-headless)
command -v promtool >/dev/null || missing+=(prometheus)
command -v chromium >/dev/null || missing+=(chromium fonts-dejavu-core)
command -v pg_lsclusters >/dev/null || missing+=(postgresql)
command -v curl >/dev/null || missing+=(curl)
command -v mvn >/dev/null || missing+=(maven)
python3 -m pip --version >/dev/null 2>&1 || missing+=(python3-pip)

failed=()
((${#missing[@]} == 0)) || install_packages "${missing[@]}" || failed+=("${missing[@]}")
[ -d "$tools/python/redis" ] || python3 -m pip install --quiet --target "$tools/python" 'redis>=5,<9' ||
    failed+=(redis-py)
cmp --silent python/requirements-test.txt "$tools/python-package/requirements-test.txt" || {
    rm -rf "$tools/python-package" &&
        python3 -m pip install --quiet --target "$tools/python-package" --requirement python/requirements-test.txt &&
        cp python/requirements-test.txt "$tools/python-package"
} || failed+=(maturin)
[ -d "$tools/applications/celery" ] ||
    python3 -m pip install --quiet --target "$tools/applications" huey==3.6.1 celery==5.7.0 kombu==5.7.0 redis==8.2.1 ||
    failed+=(huey Celery)
[ -d "$tools/queues/taskiq" ] ||
    python3 -m pip install --quiet --target "$tools/queues" rq==3.1.0 dramatiq==2.2.1 taskiq==0.13.0 taskiq-redis==1.2.4 redis==8.2.1 ||
    failed+=(RQ Dramatiq Taskiq)
# It wants an older redis-py than Celery does.
[ -d "$tools/arq/arq" ] || python3 -m pip install --quiet --target "$tools/arq" arq==0.28.0 || failed+=(arq)
compgen -G "$tools/java/jedis-*.jar" >/dev/null ||
    mvn --quiet --batch-mode --file examples/java/pom.xml dependency:copy-dependencies -DoutputDirectory="$tools/java" ||
    failed+=(Jedis)

if ((${#failed[@]})); then
    echo "Could not install: ${failed[*]}. Debian's packages need root." >&2
    exit 1
fi
