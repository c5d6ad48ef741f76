"""path.py FOLDER: reads a trace. For each span of it: the stages by an object's rate, and the chains behind slow turns."""
import collections, glob, random, struct, sys
turns, at_member, batches = [], {}, []
for file in glob.glob(sys.argv[1] + "/*.bin"):
    for w in struct.iter_unpack("20I", open(file, "rb").read()):
        if w[0] == 1: turns.append(w)
        elif w[0] == 2: at_member[w[1], w[2]] = w[3:6]
        elif w[0] == 3: batches.append(w)
NUMBER, MEMBER, HOT, AGE, OPENED, ADMITTED, ARRIVED, GRANTED, REPORTED, DONE, COUNT = range(1, 12)
objects = lambda t: t[12:12 + t[COUNT]]
turns.sort(key=lambda t: t[DONE])
spans = []
for t in turns:
    if not spans or t[DONE] - spans[-1][-1][DONE] > 400_000: spans.append([])
    spans[-1].append(t)
q = lambda xs, p: sorted(xs)[int(len(xs) * p)] / 1000 if xs else 0
mean = lambda xs: sum(xs) / max(len(xs), 1) / 1000
for span in spans:
    seconds = (span[-1][DONE] - span[0][DONE]) / 1e6
    if len(span) < 20000: continue
    seconds = max(seconds - 0.25, 0.2)
    counts = collections.Counter(o for t in span for o in objects(t))
    rank = {o: r for r, (o, _) in enumerate(counts.most_common(3000))}
    own = [b for b in batches if span[0][DONE] <= b[1] <= span[-1][DONE]]
    print(f"\n== {len(span)} turns in {seconds:.2f} s, hot {sum(t[HOT] & 1 for t in span) / len(span):.2f} touring {sum(t[HOT] >> 1 for t in span) / len(span):.2f}")
    if len(own) > 1:
        took = (own[-1][1] - own[0][1]) / 1e6
        print(f"batches/s {len(own) / took:.0f}, size {1000 * mean([b[2] for b in own]):.0f}, hot {1000 * mean([b[3] for b in own]):.0f}, counted under way {1000 * mean([b[4] for b in own]):.0f}, parked/s {(own[-1][5] - own[0][5]) / took:.0f}, counted/s {(own[-1][6] - own[0][6]) / took:.0f}, tick {own[-1][7]}, late {own[-1][8] - own[0][8]}")
    classes = collections.defaultdict(list)
    for t in span:
        r = min(rank.get(o, 9999) for o in objects(t))
        classes[next(c for c in [1, 4, 30, 300, 2000, 10000] if r < c)].append(t)
    print("rank<  share hot | mean/p95: hub's queue, to admit, to arrive, to grant, to report, to finish | all")
    for c, ts in sorted(classes.items()):
        stages = [[t[AGE] for t in ts]] + [[max(0, t[b] - t[a]) for t in ts] for a, b in [(OPENED, ADMITTED), (ADMITTED, ARRIVED), (ARRIVED, GRANTED), (GRANTED, REPORTED), (REPORTED, DONE), (OPENED, DONE)]]
        print(f"{c:5} {len(ts) / len(span):.3f} {sum(t[HOT] & 1 for t in ts) / len(ts):.2f} |", *[f"{mean(s):5.1f}/{q(s, .95):<5.1f}" for s in stages])
    last, ahead = {}, {}
    for t in span:
        ahead[t] = [(last[o], o) for o in objects(t) if o in last]
        for o in objects(t): last[o] = t
    # Walk back from turns on the hottest objects, along the latest cause.
    steps = collections.defaultdict(list)
    ran = lambda t: at_member.get((t[NUMBER], t[MEMBER]), (0, 0, t[REPORTED]))[2]
    starts = classes[1] + classes[4]
    for t in random.sample(starts, min(600, len(starts))):
        while True:
            cell = t[MEMBER] // 50
            cause = max(ahead[t], key=lambda a: ran(a[0]) if a[0][MEMBER] // 50 == cell else a[0][DONE], default=None)
            mine = at_member.get((t[NUMBER], t[MEMBER]))
            if mine and mine[1] > mine[0] + 20 and (near := [a for a in ahead[t] if a[0][MEMBER] // 50 == cell]):
                p, o = max(near, key=lambda a: ran(a[0]))
                steps["handoff" if p[MEMBER] != t[MEMBER] else "same member", ""].append(ran(t) - ran(p)); t = p; continue
            # Its grant came last. What let the hub grant?
            if not ahead[t]: break
            p, o = max(ahead[t], key=lambda a: a[0][GRANTED] if a[0][MEMBER] // 50 == cell else a[0][DONE] + (2000 if a[0][MEMBER] // 200 != t[MEMBER] // 200 else 250))
            first = t
            while p[MEMBER] // 50 == cell and p[GRANTED] >= first[ARRIVED] and p[GRANTED] + 200 > first[GRANTED] and ahead[p]:
                first = p
                p, o = max(ahead[first], key=lambda a: a[0][GRANTED] if a[0][MEMBER] // 50 == cell else a[0][DONE] + (2000 if a[0][MEMBER] // 200 != t[MEMBER] // 200 else 250))
            kind = "hot" if t[HOT] & 1 else "cold"
            steps["grant to run", kind].append(ran(t) - t[GRANTED])
            if p[DONE] + 2000 < first[ADMITTED] or first[ARRIVED] == first[ADMITTED] and p[DONE] < first[ADMITTED]:
                steps["admit to grant", ""].append(t[GRANTED] - first[ADMITTED]); break
            r = rank.get(o, 9999)
            where = "own" if p[MEMBER] // 50 == cell else "cell" if p[MEMBER] // 200 == t[MEMBER] // 200 else "site"
            steps["move " + where, "<30" if r < 30 else "<300" if r < 300 else "cold"].append(t[GRANTED] - p[DONE])
            steps["run to finish", "hot" if p[HOT] & 1 else "cold"].append(p[DONE] - ran(p))
            t = p
    total = sum(map(sum, steps.values()))
    print(f"path {total / 600e3:.0f} ms:", "; ".join(f"{k} {d} {100 * sum(s) / total:.0f}% {mean(s):.2f}" for (k, d), s in sorted(steps.items(), key=lambda i: -sum(i[1])) if sum(s) > total / 100))
    parts = collections.defaultdict(list)
    for t in classes[1] + classes[4]:
        mine = at_member.get((t[NUMBER], t[MEMBER]))
        near = [p for p, _ in ahead[t] if p[MEMBER] // 50 == t[MEMBER] // 50]
        if mine and near:
            p = max(near, key=ran)
            parts["grant's way"].append(mine[0] - t[GRANTED])
            parts["report's way"].append(t[REPORTED] - mine[2])
            if p[MEMBER] != t[MEMBER] and mine[0] < ran(p) < mine[1]:
                parts["handoff's way"].append(mine[1] - ran(p)); parts["body"].append(mine[2] - mine[1])
    for part, took in parts.items(): print(f" {part}: {len(took)}, mean {mean(took):.2f}, p10 25 50 75 90 99", *[f"{q(took, p):.2f}" for p in (.1, .25, .5, .75, .9, .99)])
    for o in [o for o, r in rank.items() if r in (0, 3, 20, 150)]:
        visits = [t[MEMBER] for t in span if o in objects(t)]
        pairs = list(zip(visits, visits[1:]))
        print(f" rank {rank[o]}: {len(visits) / seconds:.0f}/s, moves/s: member {sum(a != b for a, b in pairs) / seconds:.0f} cell {sum(a // 50 != b // 50 for a, b in pairs) / seconds:.0f} site {sum(a // 200 != b // 200 for a, b in pairs) / seconds:.0f}")
