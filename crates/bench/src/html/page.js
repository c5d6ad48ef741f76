// Lays the report out. One run gets a line for each percentile; several get a line each.

const COLOURS = ["#2f7ed8", "#e07b1a", "#2e9e63", "#b8479b", "#8a8f99", "#d64550", "#12a5b5", "#a58a2d"];
const colour = (index) => COLOURS[index % COLOURS.length];
const STAGE_COLOURS = ["#9aa5b5", "#5b5fc7", "#e3b23c", "#4fb3bf", "#d9695f", "#35678f"];
const PERCENTILES = { p50: "p50_ms", p99: "p99_ms", slowest: "max_ms" };

const runs = JSON.parse(document.getElementById("runs").textContent).map(([label, report], index) => ({
  ...report,
  label,
  colour: colour(index),
}));
const alone = runs.length === 1;
const faults = [...new Map(runs.flatMap((run) => run.faults).map((f) => [`${f.at_s} ${f.do} ${f.target}`, f])).values()];
faults.sort((a, b) => a.at_s - b.at_s);

// "div.card" makes <div class="card">. Text is never parsed as HTML.
function h(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter((child) => child !== false));
  return element;
}

const styled = (element, style) => (Object.assign(element.style, style), element);
const named = (label, background) => h("span.name", styled(h("i.swatch"), { background }), label);
const alarming = (text, bad) => h(bad ? "span.bad" : "span", text);
const latency = (ms) => alarming(duration(ms), ms === null);
const card = (title, note, wide) => h(wide ? "div.card.wide" : "div.card", h("h3", title), h("p.note", note));

// Columns are [heading, function of a row].
function table(rows, columns) {
  const line = (row) => h("tr", columns.map(([, cell]) => h("td", cell(row))));
  return h("table", h("tr", columns.map(([heading]) => h("th", heading))), rows.map(line));
}

// For one run, large figures; for several, a table.
function figures(rows, columns) {
  const tile = ([heading, cell]) => h("div", h("span.note", heading), h("b", cell(rows[0])));
  return h("div.card.wide", alone ? h("div.tiles", columns.map(tile)) : table(rows, [RUN, ...columns]));
}

const RUN = ["run", (run) => named(run.label, run.colour)];
const withRun = (columns) => (alone ? columns : [RUN, ...columns]);

function setting(run) {
  const settings = Object.entries(run.settings).map(([name, value]) => (value === "true" ? name : `${name} ${value}`));
  const size = `${number(run.nodes)} nodes` + (run.cores ? ` on ${run.cores} cores` : "");
  return [size, `${run.duration_s} s`, `seed ${run.seed}`, ...settings].join(" · ");
}

function verdict(run) {
  if (!run.verified) return h("span.bad", `✗ Not verified: ${run.violation}`);
  const checked = number(run.checked.transactions);
  const text = alone ? `Verified: ${checked} transactions are strictly serializable, and no object was lost.` : "verified";
  return h("span.good", `✓ ${text}`);
}

const findings = (run) => h("div", h("div", verdict(run)), run.problems.map((problem) => h("div.bad.problem", `✗ ${problem}`)));

function heading(main) {
  const title = alone ? runs[0].label : `${runs.length} runs side by side`;
  document.title = `${title} · Harbor`;
  main.append(h("p.note", "Harbor report"), h("h1", title));
  if (alone) return main.append(h("p.note", setting(runs[0])), styled(findings(runs[0]), { margin: "1em 0" }));
  const columns = [RUN, ["workload", (run) => run.workload], ["setting", setting], ["answers", findings]];
  main.append(styled(h("div.card", table(runs, columns)), { marginTop: "12px" }));
}

// In this and what follows, `own` holds the runs that have the stream, each with it as `stream`.
function streamSection(main, name) {
  const own = runs.filter((run) => Object.hasOwn(run.streams, name)).map((run) => ({ ...run, stream: run.streams[name] }));
  const inBursts = own.every((run) => run.stream.bursts.length > 0);
  const cards = h("div.cards", streamFigures(own, inBursts));
  main.append(h("h2", `Stream “${name}”`), cards);
  if (inBursts) {
    bursts(cards, own);
  } else {
    latencyOverTime(cards, own);
    throughput(cards, own);
  }
  const holder = cards.appendChild(card("Distribution", "The latency within which this share of all were acknowledged."));
  distributionChart(holder.appendChild(h("div")), own);
  stages(cards, own);
}

function streamFigures(own, inBursts) {
  const percentile = (label, key) => [label, (run) => latency(run.stream.latency_ms[key])];
  const failed = (stream) => stream.refused + stream.unanswered;
  const apart = own.some((run) => run.stream.on_faulted_nodes > 0);
  return figures(own, [
    inBursts ? ["committed", (run) => number(run.stream.committed)] : ["commits a second", (run) => number(run.stream.per_s)],
    percentile("p50", "p50"),
    percentile("p99", "p99"),
    percentile("p99.9", "p999"),
    percentile("slowest", "max"),
    ["retries per commit", (run) => number(run.stream.retries.per_commit)],
    ["refused or unanswered", (run) => alarming(number(failed(run.stream)), failed(run.stream) > 0)],
    ...(apart ? [["left out: on nodes under a fault", (run) => number(run.stream.on_faulted_nodes)]] : []),
  ]);
}

function latencyOverTime(cards, own) {
  const lost = own.flatMap((run) => run.stream.seconds.flatMap((second, index) => (second.failed ? [index] : [])));
  const note = "From when a transaction was due until it was acknowledged. Drag to zoom, and double-click to return.";
  const holder = h("div");
  const frame = card("Latency over time", note + (lost.length ? " Red marks: some were refused or never answered." : ""), true);
  cards.appendChild(frame).append(holder);
  // A second with no transactions has latencies of 0, which a logarithmic axis cannot show.
  const values = (run, key) => run.stream.seconds.map((second) => second[key] || null);
  const draw = (lines) => timeChart(holder, LATENCY, lines, faults, lost);
  if (alone) {
    const line = ([label, key], index) => ({ label, colour: colour([2, 0, 4][index]), values: values(own[0], key) });
    return draw(Object.entries(PERCENTILES).map(line));
  }
  const choice = h("select", Object.keys(PERCENTILES).map((label) => h("option", label)));
  Object.assign(choice, { value: "p99", ariaLabel: "percentile" });
  frame.prepend(choice);
  const drawChoice = () => draw(own.map((run) => ({ ...run, values: values(run, PERCENTILES[choice.value]) })));
  let remove = drawChoice();
  choice.onchange = () => (remove(), (remove = drawChoice()));
}

function throughput(cards, own) {
  const holder = cards.appendChild(card("Commits a second", "By when they were acknowledged.")).appendChild(h("div"));
  const lines = own.map((run) => ({ ...run, values: run.stream.seconds.map((second) => second.acknowledged) }));
  timeChart(holder, RATE, lines, faults);
}

function bursts(cards, own) {
  const times = [...new Set(own.flatMap((run) => run.stream.bursts.map((burst) => burst.at_s)))].sort((a, b) => a - b);
  const column = (run) => [
    alone ? "done in" : named(run.label, run.colour),
    (time) => run.stream.bursts.filter((burst) => burst.at_s === time).map((burst) => latency(burst.done_ms)),
  ];
  const frame = card("Bursts", "Until the last transaction of each was acknowledged.");
  cards.appendChild(frame).append(table(times, [["due at", (time) => `${time} s`], ...own.map(column)]));
}

function stages(cards, own) {
  const total = (run) => run.stream.stages.reduce((sum, stage) => sum + stage.mean_ms, 0);
  const longest = Math.max(...own.map(total));
  const part = (stage, index) =>
    styled(h("div"), { width: `${(100 * stage.mean_ms) / longest}%`, background: STAGE_COLOURS[index] });
  const column = ({ name }, index) => [
    named(name, STAGE_COLOURS[index]),
    ({ stream }) => {
      const stage = stream.stages[index];
      return stage ? [duration(stage.mean_ms), h("div.note", duration(stage.p99_ms))] : "–";
    },
  ];
  const columns = [["", (run) => h("div.stack", run.stream.stages.map(part))], ...own[0].stream.stages.map(column)];
  const frame = card("Where the time went", "Each stage's mean, and below it its own p99.", true);
  cards.appendChild(frame).append(table(own, withRun(columns)));
}

function faultSection(main) {
  const rows = runs.flatMap((run) => run.faults.map((fault) => ({ ...run, fault })));
  const nodes = ({ fault }) => (fault.nodes.length > 6 ? `${fault.nodes.length} of them` : fault.nodes.join(", "));
  const seconds = (value, otherwise) => (value === null ? otherwise : `${number(value)} s`);
  const columns = [
    ["fault", ({ fault }) => `${fault.do} ${fault.target}`],
    ["at", ({ fault }) => seconds(fault.at_s)],
    ["for", ({ fault }) => seconds(fault.for_s, "the rest of the run")],
    ["nodes", nodes],
    ["roles", ({ fault }) => fault.roles.join(", ") || "none"],
    ["objects held", ({ fault }) => number(fault.objects_held)],
    ["committing again after", ({ fault }) => seconds(fault.back_after_s, "–")],
  ];
  if (rows.length) main.append(h("h2", "Faults"), h("div.card", table(rows, withRun(columns))));
}

function costSection(main) {
  const figure = (heading, key) => [heading, (run) => number(run[key])];
  const cards = h("div.cards", figures(runs, [
    figure("objects moved per commit", "moves_per_commit"),
    figure("links crossed per move", "hops_per_move"),
    figure("messages per commit", "messages_per_commit"),
    figure("packets per commit", "packets_per_commit"),
    ["processor time per commit", (run) => (run.cpu_us_per_commit ? `${number(run.cpu_us_per_commit)} µs` : "–")],
    figure("view changes (roles reassigned)", "view_changes"),
    figure("fencings (nodes shut out)", "fencings"),
  ]));
  // The simulator measures no processor time and no memory.
  const real = runs.filter((run) => run.cpu_us_per_commit > 0);
  const rows = real.flatMap((run) => Object.entries(run.cpu_by_role).map(([role, usage]) => ({ ...run, role, usage })));
  const usage = (heading, key) => [heading, (row) => number(row.usage[key])];
  const columns = [
    ["roles", (row) => row.role],
    usage("nodes", "nodes"),
    usage("cores in all", "cores"),
    usage("busiest node's cores", "busiest_cores"),
    usage("largest node's MB", "largest_rss_mb"),
  ];
  if (rows.length) cards.append(h("div.card.wide", table(rows, withRun(columns))));
  main.append(h("h2", "Costs"), cards);
}

const main = document.querySelector("main");
const offered = (name) => Math.max(...runs.map((run) => run.streams[name]?.offered ?? 0));
const streams = [...new Set(runs.flatMap((run) => Object.keys(run.streams)))].sort((a, b) => offered(b) - offered(a));
heading(main);
streams.forEach((name) => streamSection(main, name));
faultSection(main);
costSection(main);
