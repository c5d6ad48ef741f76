// The report's three kinds of chart, drawn with uPlot. A line is {label, colour, values}.
"use strict";

const theme = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

function number(value) {
  if (value > 0 && value < 0.001) return "<0.001";
  const digits = value >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 };
  return value.toLocaleString("en", digits);
}

// A latency of null fell on a transaction that was refused or never answered.
const duration = (ms) => (ms === null ? "never" : ms >= 1000 ? `${number(ms / 1000)} s` : `${number(ms)} ms`);

const axis = (options) => ({
  stroke: () => theme("faint"),
  grid: { stroke: () => theme("rule"), width: 1 },
  ticks: { show: false },
  ...options,
});

const LATENCY = {
  format: duration,
  scale: { distr: 3, range: (_, least, most) => (least === null ? [1, 10] : [least / 1.6, most * 2.2]) },
  axis: axis({ size: 60, splits: roundLatencies, filter: (_, all) => all, values: (_, all) => all.map(duration) }),
};
const RATE = {
  format: number,
  scale: { range: (_, least, most) => [0, (most || 1) * 1.2] },
  axis: axis({ size: 60, values: (_, all) => all.map(number) }),
};

function roundLatencies(_plot, _axis, least, most) {
  const steps = most / least > 500 ? [1] : [1, 2, 5];
  const all = [-3, -2, -1, 0, 1, 2, 3, 4, 5].flatMap((power) => steps.map((step) => step * 10 ** power));
  return all.filter((value) => value >= least && value <= most);
}

// A value between two gaps is on no line, and would not be seen.
function lonePoints(plot, line) {
  const missing = (index) => (plot.data[line][index] ?? null) === null;
  return [...plot.data[line].keys()].filter((index) => !missing(index) && missing(index - 1) && missing(index + 1));
}

// Follows its holder's width. Returns a function that removes the chart.
function chart(holder, x, y, lines, options) {
  const line = ({ label, colour }) => ({
    label,
    stroke: colour,
    width: 1.75,
    points: { show: false, size: 5, fill: colour, filter: lonePoints },
    value: (_, value) => (value === null || value === undefined ? "–" : y.format(value)),
  });
  const plot = new uPlot(
    {
      width: holder.clientWidth,
      height: 250,
      scales: { x: { time: false, ...x.scale }, y: y.scale },
      axes: [x.axis, y.axis],
      series: [{ label: x.label, value: (_, value) => (value === null ? "–" : x.format(value)) }, ...lines.map(line)],
      ...options,
    },
    [x.values, ...lines.map((line) => line.values)],
    holder,
  );
  const observer = new ResizeObserver(() => plot.setSize({ width: holder.clientWidth, height: 250 }));
  observer.observe(holder);
  return () => (observer.disconnect(), plot.destroy());
}

// One value for each second, drawn at that second's middle. `lost` lists seconds to be marked along the top.
function timeChart(holder, y, lines, faults, lost = []) {
  const seconds = Math.max(...lines.map((line) => line.values.length));
  const x = {
    label: "second",
    values: Array.from({ length: seconds }, (_, second) => second + 0.5),
    format: Math.floor,
    scale: { range: (_, from, to) => (from <= 0.5 && to >= seconds - 0.5 ? [0, seconds] : [from, to]) },
    axis: axis({ size: 30, incrs: [1, 2, 5, 10, 30, 60, 300, 600, 3600], values: (_, all) => all.map((second) => `${second} s`) }),
  };
  const padded = lines.map((line) => ({ ...line, values: x.values.map((_, second) => line.values[second] ?? null) }));
  const hooks = { drawAxes: [(plot) => mark(plot, faults, lost)] };
  return chart(holder, x, y, padded, { hooks, cursor: { sync: { key: "time" } } });
}

function mark(plot, faults, lost) {
  const { ctx, bbox } = plot;
  const [at, pixel] = [(second) => plot.valToPos(second, "x", true), uPlot.pxRatio];
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  Object.assign(ctx, { font: `${11 * pixel}px system-ui, sans-serif`, textAlign: "left", textBaseline: "top" });
  let [row, taken] = [0, 0];
  for (const fault of faults) {
    const [from, label] = [at(fault.at_s), `${fault.do} ${fault.target}`];
    ctx.fillStyle = theme("faint");
    ctx.globalAlpha = 0.12;
    ctx.fillRect(from, bbox.top, fault.for_s === null ? bbox.width : at(fault.at_s + fault.for_s) - from, bbox.height);
    ctx.globalAlpha = 1;
    ctx.fillRect(from, bbox.top, pixel, bbox.height);
    // Labels that would overlap step down.
    row = from < taken ? (row + 1) % 4 : 0;
    taken = from + ctx.measureText(label).width + 8 * pixel;
    ctx.fillStyle = theme("ink");
    ctx.fillText(label, from + 4 * pixel, bbox.top + (7 + 13 * row) * pixel);
  }
  ctx.fillStyle = theme("bad");
  lost.forEach((second) => ctx.fillRect(at(second), bbox.top, at(second + 1) - at(second), 4 * pixel));
  ctx.restore();
}

// The x axis counts nines, so that the tail gets most of the room. A line is {label, colour, stream}.
function distributionChart(holder, lines) {
  const counted = (stream) => stream.offered - stream.on_faulted_nodes;
  const most = Math.max(1, ...lines.map((line) => Math.log10(counted(line.stream))));
  const nines = Array.from({ length: Math.ceil(most * 20) + 1 }, (_, step) => step / 20);
  const percent = (nines) => `${+(100 - 10 ** (2 - nines)).toFixed(Math.max(0, Math.ceil(nines) - 1))}%`;
  const latencyAt = (stream, nines) => {
    let rank = Math.max(1, Math.ceil(counted(stream) * (1 - 10 ** -nines)));
    const bucket = stream.histogram.find((bucket) => (rank -= bucket.count) <= 0);
    if (!bucket || nines > Math.log10(counted(stream)) + 0.05) return null;
    // Buckets grow by a tenth. What is left of `rank` says how far below this one's top it lies.
    return Math.min(bucket.up_to_ms * 1.1 ** (rank / bucket.count), stream.latency_ms.max ?? Infinity);
  };
  const splits = () => [0, 1, 2, 3, 4, 5, 6, 7, 8].filter((nines) => nines <= most);
  const x = { label: "share", values: nines, format: percent, axis: axis({ size: 30, splits, values: (_, all) => all.map(percent) }) };
  const curves = lines.map((line) => ({ ...line, values: nines.map((nines) => latencyAt(line.stream, nines)) }));
  return chart(holder, x, LATENCY, curves, { padding: [10, 30, 0, 0] });
}
