// The cluster as sites, cells and nodes, and one object's tour drawn over it.

import { byId, colour, element, whole } from "./common.js";

// A node with several roles shows the first of these, and whether it is a hub.
const LETTERS = { root: "R", site: "S", hub: "H", leader: "L", deputy: "D" };
// In a larger cluster, the squares have no room for their numbers.
const MOST_NUMBERED = 100;
const TRAIL_STOPS = 9;
// Width over height, roughly.
const MAP_SHAPE = 1.7;
const CELL_SHAPE = 1.4;

let layout = "";
let squares = new Map();
let descriptions = new Map();
let trail = [];

export function showNodes(nodes, rates) {
  const wanted = JSON.stringify(nodes.map(node => [node.id, node.site, node.hub]));
  if (wanted !== layout) layOut(nodes);
  layout = wanted;

  const busiest = Math.max(1, ...Object.values(rates));
  for (const node of nodes) {
    const square = squares.get(node.id), rate = rates[node.id] ?? 0;
    for (const state of ["up", "catching-up", "down"]) square.classList.toggle(state, node.state === state);
    const roles = Object.keys(LETTERS).filter(role => node.roles.includes(role));
    square.textContent = roles.filter((role, index) => index === 0 || role === "hub").map(role => LETTERS[role]).join("");
    square.style.setProperty("--busy", (0.2 + 0.8 * rate / busiest).toFixed(2));
    const facts = [`Node ${node.id}`, node.state, `rack ${node.rack}`, ...node.roles, `${whole(rate)} commits/s`];
    descriptions.set(square, [...facts, `holds ${whole(node.objects_held)}`, node.resp ?? "no Redis port"].join(" · "));
  }
}

function layOut(nodes) {
  squares = new Map(nodes.map(node => [node.id, element("div", "node")]));
  if (nodes.length <= MOST_NUMBERED) squares.forEach((square, id) => (square.dataset.number = id));
  descriptions = new Map();
  const sites = groups(nodes, node => node.site);
  const siteShape = MAP_SHAPE / Math.min(sites.length, 3);
  byId("sites").replaceChildren(...sites.map(([id, members]) => site(id, members, siteShape)));
}

// Chooses how many cells and nodes stand side by side. The style sheet then scales them to fit.
function site(id, members, shape) {
  const cells = groups(members, node => node.hub).map(([, members]) => members);
  const largest = Math.max(...cells.map(cell => cell.length));
  const across = Math.min(cells.length, Math.max(1, Math.round(Math.sqrt(cells.length * shape / CELL_SHAPE))));
  const rows = Math.max(1, Math.round(Math.sqrt(largest / CELL_SHAPE)));
  const grid = element("div", "cells", ...cells.map(cell => element("div", "cell", ...cell.map(node => squares.get(node.id)))));
  grid.style.setProperty("--across", across);
  grid.style.setProperty("--columns", Math.ceil(largest / rows));
  const size = members.length === 1 ? "1 node" : `${members.length} nodes`;
  return element("div", "site", element("h3", "", element("span", "", `Site ${id}`), size), grid);
}

function groups(items, keyOf) {
  const found = new Map();
  for (const item of items) found.set(keyOf(item), [...found.get(keyOf(item)) ?? [], item]);
  return [...found];
}

byId("sites").addEventListener("pointerover", event => {
  byId("pointed").textContent = descriptions.get(event.target) ?? "";
});

export function forgetTour() {
  trail = [];
}

// `why` is one answer of /api/why. A hot object moves far more often than we look, so the trail is a sample.
export function showTour(why) {
  const running = why.waiting.find(waiter => waiter.running && waiter.writes);
  const unwanted = why.waiting.length === 0;
  const holder = running?.node ?? why.place?.member ?? why.place?.hub ?? (unwanted ? why.home : trail.at(-1));
  if (holder !== trail.at(-1)) trail = [...trail, holder].slice(-TRAIL_STOPS);
  else if (unwanted && trail.length > 1) trail.shift();

  const waiters = parked => new Set(why.waiting.filter(waiter => waiter.parked === parked).map(waiter => waiter.node));
  const [queued, parked] = [waiters(false), waiters(true)];
  for (const [id, square] of squares) {
    square.classList.toggle("holds", id === holder);
    square.classList.toggle("queued", queued.has(id));
    square.classList.toggle("parked", parked.has(id));
  }
  drawTrail();
}

function drawTrail() {
  const canvas = byId("trail"), frame = canvas.getBoundingClientRect(), pen = canvas.getContext("2d");
  [canvas.width, canvas.height] = [frame.width * devicePixelRatio, frame.height * devicePixelRatio];
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.strokeStyle = pen.fillStyle = colour("amber");
  const stops = trail.filter(id => squares.has(id)).map(id => {
    const box = squares.get(id).getBoundingClientRect();
    return { x: box.x + box.width / 2 - frame.x, y: box.y + box.height / 2 - frame.y };
  });
  stops.slice(1).forEach((to, index) => {
    const from = stops[index], freshness = (index + 1) / (stops.length - 1);
    [pen.globalAlpha, pen.lineWidth] = [0.2 + 0.8 * freshness ** 2, 1 + 1.5 * freshness];
    pen.beginPath();
    pen.moveTo(from.x, from.y);
    pen.quadraticCurveTo((from.x + to.x) / 2 + (to.y - from.y) / 6, (from.y + to.y) / 2 - (to.x - from.x) / 6, to.x, to.y);
    pen.stroke();
    pen.beginPath();
    pen.arc(from.x, from.y, 3, 0, 2 * Math.PI);
    pen.fill();
  });
}
