"""by_host.py FILE: for each second of a run with power cuts, what the hosts' nodes were told."""

import csv
import sys
from collections import defaultdict

seconds = defaultdict(list)
with open(sys.argv[1]) as file:
    for row in csv.DictReader(file):
        seconds[int(row["second"])].append({name: int(it) for name, it in row.items()})
print(
    "second: nodes that committed, thousands of those due that were committed, refused, unknown, open, longest wait"
)
for second, rows in sorted(seconds.items()):
    total = {name: sum(row[name] for row in rows) for name in rows[0]}
    lost = f" r{total['refused']} u{total['unknown']} o{total['open']}" * any(
        total[it] for it in ["refused", "unknown", "open"]
    )
    print(
        f"{second}: {total['nodes_committing']} {total['committed'] // 1000}k{lost} {max(row['longest_ms'] for row in rows)}",
        end=" | ",
    )
