// Small line charts over time.

import { duration, svg } from "./common.js";

const MARGIN = { left: 54, right: 62, top: 8, bottom: 20 };
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600, 43200, 86400];

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((digit) => digit * power).find((step) => step >= least);
}

function multiples(step, low, high) {
  const first = Math.ceil(low / step - 1e-9);
  return Array.from({ length: Math.floor(high / step + 1e-9) - first + 1 }, (_, i) => (first + i) * step);
}

/** An axis that just holds the values: its ticks, and where from 0 to 1 a value lies. */
export function linear(values) {
  const [least, most] = [Math.min(...values), Math.max(...values)];
  const step = roundStep((most - least || Math.abs(most) || 1) / 3);
  const [low, high] = [Math.floor(least / step) * step, (Math.floor(most / step) + 1) * step];
  return { ticks: multiples(step, low, high), share: (value) => (value - low) / (high - low) };
}

/** The same in powers of ten, so that one straggler does not flatten the median. */
export function logarithmic(values) {
  const power = (value) => Math.log10(Math.max(1, value));
  const low = Math.floor(power(Math.min(...values)));
  const high = Math.floor(power(Math.max(...values))) + 1;
  const ticks = multiples(1, low, high).map((exponent) => 10 ** exponent);
  return { ticks, share: (value) => (power(value) - low) / (high - low) };
}

/**
 * Draws `series`, each { name, kind, points: [[seconds, value]] }, from `start` to `end`.
 * Negative seconds are before now.
 */
export function drawChart(parent, series, [start, end], axis, format) {
  const { width, height } = parent.getBoundingClientRect();
  const values = series.flatMap(({ points }) => points.map(([, value]) => value));
  if (!values.length) return parent.replaceChildren(svg("text", { y: 20 }, "Nothing yet."));

  const { ticks, share } = axis(values);
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (at) => MARGIN.left + ((right - MARGIN.left) * (at - start)) / (end - start);
  const y = (value) => bottom - (bottom - MARGIN.top) * share(value);

  const parts = ticks.flatMap((value) => [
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
