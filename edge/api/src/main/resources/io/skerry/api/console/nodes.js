// The storage nodes, each with a strip of its regions. A strip is one canvas, so that 12,000
// regions cost 150 elements.

import { byId, bytes, count, element, fillTable, state, sum, urgency } from "./dom.js";

const STRIP_PIXELS = 800;
const COLORS = { even: "#3b82c4", odd: "#86b4de", moving: "#e8a02e", hot: "#d64545" };

export const fullness = (node) => (node.buffer_limit ? node.buffer_bytes / node.buffer_limit : 0);

export function showStorage(nodes, regions, onSelect) {
  const filter = byId("node-filter").value.trim();
  const led = Map.groupBy(regions, (region) => region.leader);
  const idle = regions.every((region) => region.bytes_per_second === 0);
  const weight = idle ? () => 1 : (region) => region.bytes_per_second;
  const heaviest = Math.max(1, ...[...led.values()].map((own) => sum(own, weight)));
  const rows = nodes
    .filter((node) => [node.id, node.zone, node.state].some((text) => text.includes(filter)))
    .sort((a, b) => urgency(b.state) - urgency(a.state) || b.bytes_per_second - a.bytes_per_second);
  fillTable("storage", [
    ["Node", (node) => element("button", { title: node.address, onclick: () => onSelect(node.id) }, node.id)],
    ...(nodes.some((node) => node.zone) ? [["Zone", (node) => node.zone]] : []),
    ["State", (node) => state(node.state)],
    ["Leads", (node) => count(node.leads), "number"],
    ["Follows", (node) => count(node.follows), "number"],
    ["Writes", (node) => `${bytes(node.bytes_per_second)}/s`, "number"],
    ["Regions by load", (node) => strip(node, led.get(node.id) ?? [], weight, heaviest), "strip"],
    ["Write buffer", pressure],
  ], rows, "No storage node");
}

function pressure(node) {
  const title = `${bytes(node.buffer_bytes)} of ${bytes(node.buffer_limit)}`;
  const meter = element("meter", { low: 0.7, high: 0.9, optimum: 0, value: fullness(node) });
  return element("span", { title }, meter, `${Math.round(100 * fullness(node))}%`);
}

function strip(node, regions, weight, heaviest) {
  const canvas = element("canvas", { width: STRIP_PIXELS, height: 1 });
  const pen = canvas.getContext("2d");
  const blocks = [];
  let end = 0;
  for (const region of regions.toSorted((a, b) => weight(b) - weight(a))) {
    const start = end;
    end += (STRIP_PIXELS * weight(region)) / heaviest;
    const hot = node.buffer_limit > 0 && 2 * region.buffer_bytes > node.buffer_limit;
    pen.fillStyle = COLORS[hot ? "hot" : region.state !== "active" ? "moving" : blocks.length % 2 ? "odd" : "even"];
    pen.fillRect(start, 0, end - start, 1);
    blocks.push({ end, region });
  }
  canvas.onmousemove = (event) => {
    const x = (STRIP_PIXELS * event.offsetX) / canvas.clientWidth;
    const region = blocks.find((block) => x < block.end)?.region;
    canvas.title = region ? `Region ${region.id}: ${bytes(region.bytes_per_second)}/s, ${bytes(region.buffer_bytes)} buffered` : "";
  };
  return canvas;
}
