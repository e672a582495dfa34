// The live page. It asks its own station for the overview once a second, and nobody else for anything.

import { drawChart, linear, logarithmic } from "./chart.js";
import { SHAPES, ago, count, duration, html, icon, mark, svg, table, words } from "./common.js";
import { drawTree } from "./tree.js";

const CONDITIONS = Object.keys(SHAPES);
const MAX_ROWS = 100;
/** A run summary older than this is not shown as the present. */
const STALE_S = 60;
/** How many incomplete overviews in a row are passed over. */
const PATIENCE = 10;

const part = (id) => document.getElementById(id);
const milliseconds = (ms) => duration(ms / 1000);
const short = (value) => `${+value.toPrecision(3)}`;
const some = (ids) => ids.slice(0, 2).join(", ") + (ids.length > 2 ? ` +${ids.length - 2}` : "");
const lossOf = (source) => (source?.loss ? source.loss.toPrecision(3) : null);
const labelled = (condition, text) => html("span", {}, icon(mark(condition, 0, 0, 5.5)), text);
const tally = (stations, condition) => stations.filter((s) => s.condition === condition).length;

let shown;
let incomplete = 0;

function showTiles({ stations, updates, recent, curve, staleness_bound }) {
  const now = recent.findLast((summary) => summary.ago_s < STALE_S && summary.steps_per_s > 0);
  const others = CONDITIONS.slice(1).reverse().map((name) => [tally(stations, name), words(name)]);
  const unwell = others.filter(([number]) => number).map((pair) => pair.join("\u00a0")).join(", ");
  const sealed = updates.full + updates.down_weighted + updates.refused;
  const tiles = [
    ["Stations well", `${count(tally(stations, "well"))} of ${count(stations.length)}`, unwell || "none needs attention"],
    ["Training loss", lossOf(now), curve.length && `from ${curve[0][1].toPrecision(3)}`],
    ["Steps a second", now && count(now.steps_per_s), `${count(sealed)} updates sealed`],
    ["Staleness", now && `${now.staleness.p50} sweeps`, now && `worst ${now.staleness.max}, bound ${staleness_bound}`],
    ["Delivery", now && milliseconds(now.delivery_ms.p50), now && `worst ${milliseconds(now.delivery_ms.max)}`],
    ["Updates refused", count(updates.refused), `${count(updates.down_weighted)} down-weighted`],
  ];
  const tile = ([name, value, detail]) =>
    html("div", {}, html("small", {}, name), html("b", {}, value ?? "–"), html("small", {}, detail || ""));
  part("tiles").replaceChildren(...tiles.map(tile));
  part("tiles").firstChild.classList.toggle("bad", tally(stations, "silent") > 0);
}

function showCharts({ curve, validation_curve, recent, elapsed_s, staleness_bound }) {
  const loss = { name: curve.length && short(curve.at(-1)[1]), kind: "median", points: curve };
  const validation = { name: validation_curve.length && `val ${short(validation_curve.at(-1)[1])}`, kind: "worst", points: validation_curve };
  drawChart(part("loss"), [loss, validation], [0, Math.max(10, elapsed_s)], linear, short);

  const training = recent.filter((summary) => summary.delivery_ms.p50 > 0);
  const span = [-Math.max(30, training[0]?.ago_s ?? 0), 0];
  const lines = (key) =>
    [["median", "p50"], ["worst", "max"]].map(([name, statistic]) => {
      const points = training.map((summary) => [-summary.ago_s, summary[key][statistic]]);
      return { name, kind: name, points };
    });
  const bound = { name: "bound", kind: "bound", points: span.map((at) => [at, staleness_bound]) };
  const ages = lines("staleness").concat(staleness_bound ? [bound] : []);
  drawChart(part("staleness"), ages, span, logarithmic, count);
  drawChart(part("delivery"), lines("delivery_ms"), span, logarithmic, milliseconds);
}

function showLogged({ logged_curves, elapsed_s }) {
  const curves = Object.entries(logged_curves).map(([name, points]) => [name, points, svg("svg", {})]);
  const card = ([name, , chart]) => html("section", {}, html("h2", {}, `${name} `, html("small", {}, "whole run")), chart);
  part("logged").replaceChildren(...curves.map(card));
  for (const [, points, chart] of curves) {
    const line = { name: points.length && short(points.at(-1)[1]), kind: "median", points };
    drawChart(chart, [line], [0, Math.max(10, elapsed_s)], linear, short);
  }
}

function showEvents({ repairs, refusals }) {
  const when = ["when", (line) => ago(line.ago_s)];
  const repairColumns = [
    when,
    ["stations", (line) => some(line.stations)],
    ["lost parent", (line) => line.from],
    ["went to", (line) => some(line.to) || "lead"],
    ["no seals for", (line) => milliseconds(line.silence_ms), "number"],
    ["why", (line) => line.reason],
  ];
  table(part("repairs"), repairColumns, repairs.slice(0, MAX_ROWS), "No station has lost its parent.");
  const refusalColumns = [
    when,
    ["origin", (line) => line.origin, "number"],
    ["updates", (line) => line.count, "number"],
    ["the oldest", (line) => line.id],
    ["age", (line) => line.age, "number"],
    ["why", (line) => line.reason],
  ];
  table(part("refusals"), refusalColumns, refusals.slice(0, MAX_ROWS), "None since this station started.");
}

function matches(station, text) {
  if (/^\d+$/.test(text)) return station.id === +text;
  if (/^region \d+$/.test(text)) return text === `region ${station.region}`;
  return station.name.toLowerCase().includes(text) || words(station.condition).includes(text);
}

function showStations({ stations, leader }) {
  const text = part("filter").value.trim().toLowerCase();
  const rank = (station) => CONDITIONS.indexOf(station.condition);
  const rows = stations.filter((station) => matches(station, text)).sort((a, b) => rank(b) - rank(a));
  const role = (s) => (s.id === leader ? "leader" : s.council ? "council" : s.trusted ? "" : "partly trusted");
  const metric = (heading, of) => [heading, (s) => s.metrics && of(s.metrics), "number"];
  const columns = [
    ["id", (s) => s.id, "number"],
    ["name", (s) => s.name],
    ["condition", (s) => labelled(s.condition, words(s.condition))],
    ["heard", (s) => (s.metrics ? ago(s.heard_s) : "never")],
    ["role", role],
    ["region", (s) => s.region, "number"],
    metric("parent", (v) => v.parent),
    ["link Mbit", (s) => +s.link_mbit.toPrecision(3), "number"],
    metric("step", (v) => milliseconds(v.step_ms)),
    metric("loss", lossOf),
    metric("validation", (v) => v.validation_loss?.toPrecision(3)),
    metric("lag, rounds", (v) => v.lag_rounds),
    metric("staleness", (v) => v.staleness),
    metric("delivery", (v) => milliseconds(v.delivery_ms)),
    metric("waiting", (v) => v.waiting),
    ["down-weighted", (s) => count(s.updates.down_weighted), "number"],
    ["refused", (s) => count(s.updates.refused), "number"],
    metric("rejected", (v) => count(v.rejected)),
  ];
  table(part("stations"), columns, rows.slice(0, MAX_ROWS), "No station matches.");
  if (rows.length > MAX_ROWS) {
    part("stations").append(html("p", { class: "empty" }, `${rows.length - MAX_ROWS} more: use the filter.`));
  }
}

function showTree(overview) {
  drawTree(part("tree"), overview, (id) => {
    part("filter").value = id;
    showStations(shown);
    part("stations").scrollIntoView({ behavior: "smooth", block: "nearest" });
  });
  part("legend").replaceChildren(
    ...CONDITIONS.map((name) => labelled(name, words(name))),
    html("span", {}, icon(svg("circle", { class: "seat", r: 5.5 })), "council"),
    html("span", {}, icon(svg("path", { class: "detour", d: "M-7 0H7" })), "detour"),
  );
}

function show(overview) {
  const { run, station, round, round_ms, elapsed_s, planned_s, leader, ailment } = (shown = overview);
  document.title = `${run} · Relaywood`;
  part("run").textContent = run;
  part("subtitle").textContent = [
    `${duration(elapsed_s)} of ${duration(planned_s)}`,
    `round ${count(round)}, one every ${milliseconds(round_ms)}`,
    leader === null ? "no leader in reach" : `led by station ${leader}`,
    `as seen from station ${station}`,
  ].join(" · ");
  const trouble = overview.diverging ?? overview.overfitting;
  const warning = trouble ? `Warning: ${trouble}.` : "";
  part("banner").textContent = ailment ? `Station ${station} is not well: ${ailment}.` : warning;
  [showTiles, showTree, showLogged, showCharts, showEvents, showStations].forEach((draw) => draw(overview));
}

async function refresh() {
  // A tab that nobody is looking at lets the station's notes lapse.
  if (document.hidden) return setTimeout(refresh, 300);
  const overview = await fetch("overview.json", { signal: AbortSignal.timeout(5000) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(refresh, overview?.complete ? 1000 : 450);
  // Half a picture would be a false alarm, so it is shown only if the rest does not come.
  incomplete = overview && !overview.complete ? incomplete + 1 : 0;
  if (overview && (overview.complete || incomplete > PATIENCE)) show(overview);
  if (incomplete) {
    part("banner").textContent = "Gathering the other stations' notes. Until they come, those seem silent.";
  } else if (!overview) {
    part("banner").textContent = "This station does not answer, so the page is out of date. Ask any other.";
  }
}

part("filter").addEventListener("input", () => shown && showStations(shown));
refresh();
