#!/usr/bin/env bash
# Installs the outside programs that some tests use: Redis, PostgreSQL, promtool and Chromium, from Debian's
# packages, and redis-py and Jedis, under target/test-tools. Without them those tests say that they skip.
set -euo pipefail
cd "$(dirname "$0")/.."
tools=$PWD/target/test-tools

missing=()
command -v redis-server >/dev/null || missing+=(redis-server)
command -v redis-benchmark >/dev/null || missing+=(redis-tools)
command -v javac >/dev/null || missing+=(default-jdk-headless)
command -v promtool >/dev/null || missing+=(prometheus)
command -v chromium >/dev/null || missing+=(chromium fonts-dejavu-core)
command -v pg_lsclusters >/dev/null || missing+=(postgresql)
command -v mvn >/dev/null || missing+=(maven)
python3 -m pip --version >/dev/null 2>&1 || missing+=(python3-pip)
if ((${#missing[@]})); then
    as_root=$( ((EUID == 0)) || echo sudo)
    $as_root apt-get update -qq
    $as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing[@]}"
fi

[ -d "$tools/python/redis" ] || python3 -m pip install --quiet --target "$tools/python" 'redis>=5,<9'
compgen -G "$tools/java/jedis-*.jar" >/dev/null ||
    mvn --quiet --batch-mode --file examples/java/pom.xml dependency:copy-dependencies -DoutputDirectory="$tools/java"
