#!/usr/bin/env python3
"""Writes the variants of far-yards.toml into a folder: variants.py FOLDER"""
import pathlib
import sys

plain = (pathlib.Path(__file__).parents[2] / "workloads/far-yards.toml").read_text()
head, chain, gate = plain.split("[[stream]]")


def with_streams(*streams):
    return "[[stream]]".join([head, *streams, gate])


def with_far_picks(objects):
    return chain.replace("share = 1.0", "share = 0.95") + f"  [[stream.pick]]\n  share = 0.05\n  range = {objects}\n\n"


def on_one_site(name, when, nodes, objects):
    rate = f"rate = 8_333\n{when}\nfrom_nodes = {nodes}"
    return chain.replace('"chain"', f'"{name}"').replace("rate = 25_000", rate).replace("[0, 27_000]", objects)


files = {by: with_streams(chain.replace('"node"', f'"{by}"')) for by in ["node", "rack", "site"]}
# Beside chains with far picks, a few that have none, and a few of those that declare their objects.
near = chain.replace('"chain"', '"near"').replace("rate = 25_000", "rate = 1_000")
at_hand = near.replace('"near"', '"at-hand"').replace('"discovered"', '"declared"')
files["far"] = with_streams(with_far_picks("[100_000, 500_000]"), near, at_hand)
files["taken"] = with_streams(with_far_picks("[0, 27_000]"), near, at_hand)
for name in list(files):
    files[f"{name}-declared"] = files[name].replace('"discovered"', '"declared"')
    files[f"{name}-kill"] = files[name] + '\n[[fault]]\nat_s = 3\ndo = "kill"\ntarget = "role:root"\n'
files["move"] = with_streams(
    on_one_site("before", "stop_s = 3", "[0, 30]", "[9_000, 36_000]"),
    on_one_site("chain", "start_s = 3", "[30, 60]", "[0, 27_000]"),
)
for name, text in files.items():
    (pathlib.Path(sys.argv[1]) / f"{name}.toml").write_text(text)
