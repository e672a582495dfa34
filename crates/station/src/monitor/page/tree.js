// The tree: the leader in the middle, and a sector for each region.
//
// Stations are placed by the plan and joined as they really are. So they stay where they are through
// a fault, and a repair shows as a detour.

import { SHAPES, mark, svg, words } from "./common.js";

/** The radius of the whole, and of the room that is kept for the leader. */
const [RIM, HUB] = [345, 36];
/** With more stations than this, only the council and those in most trouble are named. */
const FEW = 48;
const MAX_NAMED = 20;
const CONDITIONS = Object.keys(SHAPES);

const polar = (angle, radius) => [radius * Math.sin(angle), -radius * Math.cos(angle)];

function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) groups.get(keyOf(item))?.push(item) ?? groups.set(keyOf(item), [item]);
  return groups;
}

/** Gives each station its `depth` in the plan, and its planned `children`. */
function plant(stations, centre) {
  const nodes = new Map(stations.map((station) => [station.id, { ...station, children: [] }]));
  const heads = [];
  for (const node of nodes.values()) (nodes.get(node.planned_parent)?.children ?? heads).push(node);
  const descend = (node, depth) => {
    node.depth = node.id === centre ? 0 : depth;
    node.children.forEach((child) => descend(child, node.depth + 1));
  };
  heads.forEach((head) => descend(head, 1));
  return nodes;
}

/** A region's stations with each family together, and each relay in the middle of its children. */
function inFamilies(members, nodes) {
  const visit = (node) => {
    const near = node.children.filter((child) => child.region === node.region).flatMap(visit);
    return near.toSpliced(near.length >> 1, 0, node);
  };
  const isTop = (node) => nodes.get(node.planned_parent)?.region !== node.region;
  return members.filter(isTop).flatMap(visit);
}

/** Gives each station an `angle` and a `radius`, and returns the regions' sectors. */
function place(nodes, size) {
  const all = [...nodes.values()];
  const regions = [...groupBy(all, (node) => node.region)].sort(([a], [b]) => a - b);
  const gap = 1 + all.length / 300;
  const slot = (2 * Math.PI) / (all.length + gap * regions.length);
  const pitch = 2.7 * size;
  // Leaves that would touch on one ring take turns on several.
  const rings = Math.ceil(pitch / (slot * (RIM - 50)));
  const inner = RIM - 22 - rings * pitch;
  const deepest = Math.max(...all.map((node) => (node.children.length ? node.depth : 0)));
  let angle = 0;
  return regions.map(([region, members]) => {
    const start = angle;
    let relays = 0;
    inFamilies(members, nodes).forEach((node, i) => {
      node.angle = start + (gap / 2 + i + 0.5) * slot;
      const ring = inner + (1 + (i % rings)) * pitch;
      const stagger = rings > 1 && node.children.length ? (relays++ % 3) / 10 : 0;
      const relay = HUB + ((inner - HUB) * (node.depth - 0.2 + stagger)) / (deepest + 0.6);
      node.radius = node.depth === 0 ? 0 : node.children.length ? relay : ring;
    });
    angle += (members.length + gap) * slot;
    return { region, start, end: angle };
  });
}

function drawSector({ region, start, end }, count) {
  const middle = (start + end) / 2;
  const arc = (to) => `A${RIM} ${RIM} 0 0 1 ${polar(to, RIM)}`;
  const [x, y] = polar(middle, RIM + 14);
  const degrees = (middle * 180) / Math.PI + (y > 0 ? 180 : 0);
  const transform = `translate(${x} ${y}) rotate(${degrees})`;
  return [
    svg("path", { class: "sector", d: `M0 0L${polar(start, RIM)}${arc(middle)}${arc(end)}z` }),
    svg("text", { class: "region", transform }, count > 24 ? region : `region ${region}`),
  ];
}

function drawEdges(nodes, centre, width) {
  const paths = { edge: "", detour: "" };
  for (const node of nodes.values()) {
    const parent = node.condition !== "silent" && nodes.get(node.metrics?.parent);
    if (!parent) continue;
    const kind = parent.id === (node.planned_parent ?? centre) ? "edge" : "detour";
    const bend = polar(node.angle, (node.radius + parent.radius) / 2);
    paths[kind] += `M${polar(node.angle, node.radius)}Q${bend} ${polar(parent.angle, parent.radius)}`;
  }
  return Object.entries(paths).map(([kind, d]) =>
    svg("path", { class: kind, d, "stroke-width": kind === "edge" ? width : Math.max(1, 1.3 * width) }),
  );
}

function drawStation(node, size, onPick) {
  const [x, y] = polar(node.angle, node.radius);
  const least = node.standsOut ? 7 : node.children.length || node.council ? 4 : 0;
  const radius = Math.max(size, least);
  const shape = mark(node.condition, x, y, radius);
  shape.dataset.station = node.id;
  shape.append(svg("title", {}, `${node.id} ${node.name}: ${words(node.condition)}`));
  shape.addEventListener("pointerdown", () => onPick(node.id));
  return node.council ? [shape, svg("circle", { class: "seat", cx: x, cy: y, r: radius + 3.5 })] : [shape];
}

/** Names the stations in order, leaving out any name that would cover an earlier one. */
function drawNames(nodes, size) {
  const taken = [];
  return nodes.flatMap((node) => {
    const [x, y] = polar(node.angle, node.radius);
    if (taken.some(([u, v]) => Math.abs(u - x) < 28 && Math.abs(v - y) < 14)) return [];
    taken.push([x, y]);
    return svg("text", { class: "id", x, y: y - Math.max(size, 6) - 11 }, node.id);
  });
}

export function drawTree(parent, { stations, leader }, onPick) {
  const size = Math.max(2.9, Math.min(9, 75 / Math.sqrt(stations.length)));
  const nodes = plant(stations, leader);
  const sectors = place(nodes, size);
  const rank = (node) => CONDITIONS.indexOf(node.condition);
  const worstFirst = [...nodes.values()].sort((a, b) => rank(b) - rank(a) || b.children.length - a.children.length);
  const troubled = worstFirst.slice(0, MAX_NAMED).filter((node) => rank(node) > CONDITIONS.indexOf("idle"));
  troubled.forEach((node) => (node.standsOut = true));
  parent.replaceChildren(
    ...sectors.flatMap((sector) => drawSector(sector, sectors.length)),
    ...drawEdges(nodes, leader, size / 6),
    ...worstFirst.toReversed().flatMap((node) => drawStation(node, size, onPick)),
    ...drawNames(worstFirst.filter((node) => nodes.size <= FEW || node.standsOut || node.council), size),
  );
}
