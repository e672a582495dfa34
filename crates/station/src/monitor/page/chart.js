// Small line charts over time.

import { duration, svg } from "./common.js";

const MARGIN = { left: 46, right: 54, top: 8, bottom: 20 };
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600, 43200, 86400];

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((digit) => digit * power).find((step) => step >= least);
}

function multiples(step, low, high) {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step + 1e-9) - first + 1 }, (_, i) => (first + i) * step);
}

/**
 * Draws `series`, each { name, kind, points: [[seconds, value]] }, from `start` to `end`.
 * Negative seconds are before now.
 */
export function drawChart(parent, series, [start, end], format) {
  const { width, height } = parent.getBoundingClientRect();
  const values = series.flatMap(({ points }) => points.map(([, value]) => value));
  if (!values.length) return parent.replaceChildren(svg("text", { y: 20 }, "Nothing yet."));

  const [least, most] = [Math.min(0, ...values), Math.max(0, ...values)];
  const step = roundStep((most - least || 1) / 4);
  const [low, high] = [Math.floor(least / step) * step, Math.ceil(most / step) * step || step];
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (at) => MARGIN.left + ((right - MARGIN.left) * (at - start)) / (end - start);
  const y = (value) => bottom - ((bottom - MARGIN.top) * (value - low)) / (high - low);

  const parts = multiples(step, low, high).flatMap((value) => [
    svg("path", { class: "grid", d: `M${MARGIN.left} ${y(value)}H${right}` }),
    svg("text", { x: MARGIN.left - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const room = ((end - start) * 70) / (right - MARGIN.left);
  const timeStep = TIME_STEPS.find((span) => span >= room) ?? 86400 * roundStep(room / 86400);
  for (const at of multiples(timeStep, start, end)) {
    const label = at < 0 ? `−${duration(-at)}` : start < 0 ? "now" : duration(at);
    parts.push(svg("text", { x: x(at), y: height - 3, "text-anchor": "middle" }, label));
  }

  // Each line is named at its end. The names are kept apart, from the lowest up.
  let free = bottom + 4;
  const lines = series.filter(({ points }) => points.length);
  for (const { name, kind, points } of lines.sort((a, b) => a.points.at(-1)[1] - b.points.at(-1)[1])) {
    const d = "M" + points.map(([at, value]) => `${x(at)} ${y(value)}`).join("L");
    const nameY = Math.min(free, y(points.at(-1)[1]) + 4);
    free = nameY - 13;
    parts.push(svg("path", { class: `line ${kind}`, d }));
    parts.push(svg("text", { class: `key ${kind}`, x: x(points.at(-1)[0]) + 6, y: nameY }, name));
  }
  parent.replaceChildren(...parts);
}
