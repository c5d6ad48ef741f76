#!/usr/bin/env python3
"""Draws every plot that plots.toml describes, into plots/. Needs Python 3.11 and matplotlib."""
import csv
import statistics
import tomllib
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib import ticker

HERE = Path(__file__).parent
COLOURS = ["#0b6bcb", "#d9730d", "#2e8b57", "#b03a8c", "#6b7280", "#c43d3d", "#00a3b4", "#8a6d1d"]
MARKERS = "osD^vPX*"
plt.rcParams.update({
    "font.size": 9, "axes.titlesize": 10, "axes.titlelocation": "left", "axes.axisbelow": True,
    "axes.spines.top": False, "axes.spines.right": False, "grid.color": "#e5e7eb", "legend.frameon": False,
    "svg.fonttype": "none", "svg.hashsalt": "harbor",  # Small files, which change only when the data does.
})


def read(plot):
    with open(HERE / plot["data"]) as file:
        rows = csv.DictReader(line for line in file if not line.startswith("#"))
        return [row for row in rows if matches(row, plot.get("where", {}))]


def matches(row, where):
    return all(row[column] in map(str, wanted if isinstance(wanted, list) else [wanted]) for column, wanted in where.items())


def distinct(plot, rows, column):
    """A column's values: in the order that `where` lists them, if it does, and else in the file's."""
    listed = plot.get("where", {}).get(column)
    return list(dict.fromkeys(map(str, listed) if isinstance(listed, list) else (row.get(column) for row in rows)))


def best(rows, plot, panel):
    """Of each bar's rows, those whose value in the column that `best` names gives the best median."""
    (goal, column), = panel["best"].items()
    kept = []
    for label in distinct(plot, rows, plot["x"]):
        own = [row for row in rows if row[plot["x"]] == label]
        choices, medians, _ = summarize(own, column, panel["y"])
        choice = choices[medians.index({"highest": max, "lowest": min}[goal](medians))]
        kept += [row for row in own if row[column] == choice]
    return kept


def summarize(rows, x, y):
    """For each x: the median of its samples, and how far the least and the greatest lie from it."""
    samples = {}
    for row in rows:
        if row[y]:
            samples.setdefault(row[x], []).append(float(row[y]))
    medians = [statistics.median(values) for values in samples.values()]
    below = [median - min(values) for median, values in zip(medians, samples.values())]
    above = [max(values) - median for median, values in zip(medians, samples.values())]
    return list(samples), medians, [below, above]


def number(value, _=None):
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def scale(axis, set_scale, log):
    if log:
        set_scale("log")
        axis.set_minor_formatter(ticker.NullFormatter())
    axis.set_major_formatter(number)


def draw_lines(axes, plot, panel, rows, series):
    for index, name in enumerate(series):
        own = sorted((row for row in rows if row.get(plot.get("series")) == name), key=lambda row: float(row[plot["x"]]))
        xs, ys, spread = summarize(own, plot["x"], panel["y"])
        axes.errorbar([float(x) for x in xs], ys, spread, label=name, color=COLOURS[index % 8],
                      marker=MARKERS[index % 8] if len(xs) < 20 else None, markersize=4, linewidth=1.4, elinewidth=0.7)
    scale(axes.xaxis, axes.set_xscale, plot.get("log_x"))
    if not plot.get("log_x"):
        axes.xaxis.set_major_locator(ticker.MaxNLocator(4, steps=[1, 2, 2.5, 5, 10]))
    scale(axes.yaxis, axes.set_yscale, panel.get("log"))
    if not panel.get("log"):
        axes.set_ylim(bottom=0)
    if "target" in panel:
        axes.axhline(panel["target"], color="#9ca3af", linestyle="--", linewidth=1)
    axes.set_xlabel(plot.get("x_label", plot["x"]))
    axes.grid(axis="y")


def draw_bars(axes, plot, panel, rows, series, labels):
    thickness = 0.75 / len(series)
    for index, name in enumerate(series):
        xs, ys, spread = summarize([row for row in rows if row.get(plot.get("series")) == name], plot["x"], panel["y"])
        places = [labels.index(x) + (index - (len(series) - 1) / 2) * thickness for x in xs]
        muted = [not x.startswith(plot.get("highlight", "")) for x in xs]
        bars = axes.barh(places, ys, thickness, xerr=spread, label=name, error_kw={"linewidth": 0.7},
                         color=["#9ca3af" if mute else COLOURS[index % 8] for mute in muted])
        axes.bar_label(bars, [number(y) for y in ys], padding=3, fontsize=8)
    scale(axes.xaxis, axes.set_xscale, panel.get("log"))
    axes.xaxis.set_major_locator(ticker.LogLocator(numticks=5) if panel.get("log") else ticker.MaxNLocator(3))
    if "target" in panel:
        axes.axvline(panel["target"], color="#9ca3af", linestyle="--", linewidth=1)
    axes.set_yticks(range(len(labels)), labels)
    axes.set_ylim(len(labels) - 0.5, -0.5)
    axes.margins(x=0.25)
    axes.grid(axis="x")


def draw(name, plot):
    rows, panels, bars = read(plot), plot["panel"], plot["kind"] == "bars"
    series, labels = distinct(plot, rows, plot.get("series")), distinct(plot, rows, plot["x"])
    height = 1.1 + len(labels) * (0.12 + 0.18 * len(series)) if bars else 3.5
    figure, grid = plt.subplots(1, len(panels), figsize=(min(10, 3 + 2.6 * len(panels)), height),
                                sharey=bars, squeeze=False, layout="constrained")
    for axes, panel in zip(grid[0], panels):
        own = [row for row in rows if matches(row, panel.get("where", {}))]
        if bars:
            draw_bars(axes, plot, panel, best(own, plot, panel) if "best" in panel else own, series, labels)
        else:
            draw_lines(axes, plot, panel, own, series)
        axes.set_title(panel["title"])
    if "series" in plot:
        figure.legend(*grid[0][0].get_legend_handles_labels(), loc="outside lower center", ncols=min(4, len(series)))
    figure.suptitle(plot["title"], x=0.005, ha="left", weight="bold")
    figure.savefig(HERE / "plots" / f"{name}.svg", metadata={"Date": None})
    plt.close(figure)


if __name__ == "__main__":
    (HERE / "plots").mkdir(exist_ok=True)
    for name, plot in tomllib.loads((HERE / "plots.toml").read_text()).items():
        draw(name, plot)
