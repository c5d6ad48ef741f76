"""Writes a new file of 12 GB and then overwrites it, and prints each half second's MiB/s. See journal/log-bytes.md."""

import mmap
import os
import time
from collections import Counter

page = mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
page.madvise(mmap.MADV_HUGEPAGE)
file = os.open("throttle.data", os.O_RDWR | os.O_CREAT | os.O_EXCL | os.O_DIRECT)
os.unlink("throttle.data")
for name, page[:] in (("zeros", bytes(len(page))), ("overwrites", os.urandom(len(page)))):
    began, rates = time.monotonic(), Counter[int]()
    for mib in range(12_000):
        os.pwrite(file, memoryview(page)[: 1 << 20], mib << 20)
        rates[int(2 * (time.monotonic() - began))] += 2
    print(name, *rates.values())
