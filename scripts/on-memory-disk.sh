#!/usr/bin/env bash
# Runs a command with TMPDIR on an ext4 of its own, in memory, which goes away with it.
#
# The tests write tens of gigabytes, so on the host's disk they would test that disk's speed: Harbor rightly takes a disk
# that stalls for a failed one. `journal/steady-tests.md` has the figures.
# It needs root, a loop device and 16 GiB of free memory. Without them the command runs on the usual disk.
set -euo pipefail

place=$(mktemp -d /tmp/harbor.XXX)
trap 'while umount --lazy "$place" 2>/dev/null; do :; done; rmdir "$place" || true' EXIT

make_disk() {
    ((EUID == 0 && $(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo) >= 16 << 20)) &&
        mount -t tmpfs -o size=64g tmpfs "$place" &&
        truncate --size 64G "$place/image" &&
        mkfs.ext4 -q -b 4096 -N 262144 -J size=128 "$place/image" &&
        mount -o loop,discard "$place/image" "$place" &&
        chmod 1777 "$place"
}

if make_disk; then
    export TMPDIR=$place
else
    echo "No disk could be made in memory, so the data goes to ${TMPDIR:-/tmp}." >&2
fi
"$@"
