// Throughput and latency over time.

import { byId, colour, coloured, compact, element, milliseconds, whole } from "./common.js";

const HEIGHT = 118;
const SHORTEST_SPAN_S = 30;

const charts = [
  chart("throughput", whole, compact, [["commits_per_s", "committed", "teal"], ["failures_per_s", "refused", "red"]]),
  chart("latency", milliseconds, ms => ms < 1000 ? `${ms} ms` : `${ms / 1000} s`, [["p99_ms", "p99", "violet"], ["p50_ms", "p50", "blue"]]),
];

export function showHistory(samples) {
  for (const show of charts) show(samples);
}

// `lines` are [field of a sample, label, colour]. Returns the function that shows samples.
function chart(id, formatValue, formatTick, lines) {
  const box = byId(id), size = () => ({ width: box.clientWidth, height: HEIGHT });
  const axis = { stroke: colour("quiet"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  const clock = seconds => new Date(1000 * seconds).toLocaleTimeString("en-GB");

  // The heading is the legend: it shows the values under the pointer, or else the latest.
  const showValues = plot => byId(`${id}-now`).replaceChildren(...lines.map(([, label, name], line) => {
    const value = plot.data[line + 1]?.at(plot.cursor.idx ?? -1);
    return coloured(element("span", "swatch", `${label} `, element("b", "", value == null ? "–" : formatValue(value))), name);
  }));

  const plot = new uPlot({
    ...size(),
    legend: { show: false },
    cursor: { y: false, drag: { x: false } },
    padding: [6, 24, 0, 0],
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - SHORTEST_SPAN_S), last] },
      y: { range: (_, least, most) => [0, 1.15 * (most || 1)] },
    },
    axes: [
      { ...axis, size: 22, space: 110, grid: { show: false }, values: (_, ticks) => ticks.map(clock) },
      { ...axis, size: 52, space: 26, grid: { stroke: colour("line"), width: 1 }, values: (_, ticks) => ticks.map(formatTick) },
    ],
    series: [{}, ...lines.map(([, , name]) => ({ stroke: colour(name), fill: `${colour(name)}22`, width: 2, points: { show: false } }))],
    hooks: { setCursor: [showValues], setData: [showValues] },
  }, [[], ...lines.map(() => [])], box);
  new ResizeObserver(() => plot.setSize(size())).observe(box);

  return samples => plot.setData(["at", ...lines.map(([field]) => field)].map(field => samples.map(sample => sample[field] ?? null)));
}
