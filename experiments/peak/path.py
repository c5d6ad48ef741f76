"""Walks back along the latest cause of each turn, in the traces that TRACE=1 leaves: path.py FOLDER"""
import collections, pathlib, struct, sys

OPENED, ADMITTED, ARRIVED, GRANTED, ENDED, HELD, MEMBER, KIND = range(8)
turns = []
for file in pathlib.Path(sys.argv[1]).iterdir():
    data = file.read_bytes()
    turns += struct.iter_unpack("16Q", data[: len(data) // 128 * 128])
turns.sort(key=lambda turn: turn[ENDED])
rank = {key: at for at, (key, _) in enumerate(collections.Counter(key for turn in turns for key in turn[8:] if key).most_common(322))}
last, causes = {}, []
for at, turn in enumerate(turns):
    ready = lambda other: other[GRANTED] + other[HELD] if other[ENDED] > turn[GRANTED] else other[ENDED] + 2000 * (other[MEMBER] // 200 != turn[MEMBER] // 200)
    causes.append(max(((ready(turns[last[key]]), last[key], key) for key in turn[8:] if key in last), default=None))
    last.update((key, at) for key in turn[8:] if key)
kind = lambda turn: "tour" if turn[KIND] == 2 else "follower" if turn[ADMITTED] - turn[OPENED] > 17000 else "cold"
ends = [at for at in range(len(turns)) if at + 1 == len(turns) or turns[at + 1][ENDED] - turns[at][ENDED] > 700_000]
for begin, at in zip([0] + ends, ends):
    steps = collections.defaultdict(list)
    while turns[at][KIND] != 2:
        at -= 1
    while at > begin + 20000:
        turn, cause = turns[at], causes[at]
        if cause is None or cause[0] < turn[ADMITTED] + 2000:
            while at > begin and (turns[at][ENDED] > turn[ADMITTED] - 2500 or turns[at][KIND] != 2 or turn[KIND] == 2 and turns[at][MEMBER] // 200 != turn[MEMBER] // 200):
                at -= 1
            name = "admission of " + kind(turn)
        else:
            _, at, key = cause
            hop = next(hop for hop, size in [("member", 1), ("cell", 50), ("site", 200), ("world", 999)] if turns[at][MEMBER] // size == turn[MEMBER] // size)
            heat = "top3" if rank.get(key, 999) < 3 else "top30" if rank.get(key, 999) < 30 else "hot" if key in rank else "warm"
            name = f"{kind(turn)} {heat} within {hop}"
        steps[name].append((turn[ENDED] - turns[at][ENDED], max(0, turn[GRANTED] - turns[at][ENDED])))
    whole = sum(took for step in steps.values() for took, _ in step)
    print(whole // 1000, "ms")
    for total, name in sorted(((sum(took for took, _ in step), name) for name, step in steps.items()), reverse=True)[:14]:
        count = len(steps[name])
        print(f"  {total / whole:4.0%} {name}: {count} x {total // count} us, {sum(step[1] for step in steps[name]) // count} until the grant")
