// Elements, symbols and numbers. Text from stations only ever goes into text nodes.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const DISC = "M-1 0a1 1 0 1 0 2 0a1 1 0 1 0-2 0";

/** Each condition's symbol, about one unit in radius, from best to worst. */
export const SHAPES = {
  well: DISC,
  idle: DISC + "M-.5 0a.5 .5 0 1 1 1 0a.5 .5 0 1 1-1 0",
  slow: "M0-1.15L1.15 .9H-1.15z",
  catching_up: "M0-1.2L1.2 0L0 1.2L-1.2 0z",
  cut_off: "M0 1.15L1.15-.9H-1.15z",
  quarantined: "M-.9-.9H.9V.9H-.9z",
  silent: "M-1.1-.6L-.6-1.1L0-.5L.6-1.1L1.1-.6L.5 0L1.1 .6L.6 1.1L0 .5L-.6 1.1L-1.1 .6L-.5 0z",
};

export function mark(condition, x, y, radius) {
  const transform = `translate(${x} ${y}) scale(${radius})`;
  return svg("path", { d: SHAPES[condition], class: `mark ${condition}`, transform });
}

export const icon = (shape) => svg("svg", { class: "icon", viewBox: "-7 -7 14 14" }, shape);
export const words = (condition) => condition.replace("_", " ");
export const count = (number) => Math.round(number).toLocaleString("en");

export function duration(seconds) {
  const units = [[2 * 86400, 86400, "d"], [2 * 3600, 3600, "h"], [120, 60, "min"], [1, 1, "s"]];
  const [, size, unit] = units.find(([least]) => seconds >= least) ?? [0, 0.001, "ms"];
  const amount = seconds / size;
  return seconds ? `${+amount.toFixed(amount < 10 ? 1 : 0)} ${unit}` : "0";
}

export const ago = (seconds) => (seconds < 1.5 ? "just now" : `${duration(Math.round(seconds))} ago`);

/** Fills `parent` with a table. A column is [heading, row => cell, class]. */
export function table(parent, columns, rows, ifEmpty) {
  const cell = (tag, content, kind = "") => html(tag, { class: kind }, content ?? "–");
  const head = html("tr", {}, ...columns.map(([heading, , kind]) => cell("th", heading, kind)));
  const line = (row) => html("tr", {}, ...columns.map(([, of, kind]) => cell("td", of(row), kind)));
  const full = html("table", {}, html("thead", {}, head), html("tbody", {}, ...rows.map(line)));
  parent.replaceChildren(rows.length ? full : html("p", { class: "empty" }, ifEmpty));
}
