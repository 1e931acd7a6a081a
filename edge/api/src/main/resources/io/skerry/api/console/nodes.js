// The storage nodes, each with a strip of its regions. A strip is one canvas, so that 12,000
// regions cost 150 elements.

import { action, byId, bytes, count, element, fillTable, state, sum, urgency, wait } from "./dom.js";

const STRIP_PIXELS = 800;
const COLORS = { active: "#3b82c4", changing: "#e8a02e", blocked: "#7d8793", hot: "#d64545" };

export const fullness = (node) => (node.buffer_limit ? node.buffer_bytes / node.buffer_limit : 0);

/** Tells a node that was stopped after its drain from one that has crashed. */
export const withStopsNamed = (node) => (node.state === "down" && node.reason === "drained" ? { ...node, state: "drained and stopped" } : node);

/** Drains a storage or log node, or takes the drain back. */
export function drainButton({ id, role, state }) {
  if (role !== "storage" && role !== "log") return "";
  return state.startsWith("drain") ? action("undrain", id, "Undrain") : action("drain", id, "Drain");
}

export function showStorage(nodes, regions) {
  const filter = byId("node-filter").value.trim();
  const led = Map.groupBy(regions, (region) => region.leader);
  const idle = regions.every((region) => region.bytes_per_second === 0);
  const weight = idle ? () => 1 : (region) => region.bytes_per_second;
  const heaviest = Math.max(1, ...[...led.values()].map((own) => sum(own, weight)));
  const rows = nodes
    .filter((node) => [node.id, node.zone, node.state].some((text) => text.includes(filter)))
    .sort((a, b) => urgency(b.state) - urgency(a.state) || b.bytes_per_second - a.bytes_per_second);
  fillTable("storage", [
    ["Node", (node) => action("select", node.id, node.id, node.address)],
    ...(nodes.some((node) => node.zone) ? [["Zone", (node) => node.zone]] : []),
    ["State", (node) => state(node.state, node.reason)],
    ["Leads", (node) => count(node.leads), "number"],
    ["Follows", (node) => count(node.follows), "number"],
    ["Writes", (node) => `${bytes(node.bytes_per_second)}/s`, "number"],
    ["Wait", wait, "number"],
    ["Regions by load", () => element("canvas", { width: STRIP_PIXELS, height: 1 }), "strip"],
    ["Write buffer", pressure],
    ["", drainButton],
  ], rows, "No storage node");
  const nodesById = new Map(rows.map((node) => [node.id, node]));
  for (const canvas of byId("storage").querySelectorAll("canvas")) {
    const node = nodesById.get(canvas.closest("tr").dataset.key);
    paint(canvas, node, led.get(node.id) ?? [], weight, heaviest);
  }
}

function pressure(node) {
  const title = `${bytes(node.buffer_bytes)} of ${bytes(node.buffer_limit)}`;
  const meter = element("meter", { low: 0.7, high: 0.9, optimum: 0, value: fullness(node) });
  return element("span", { title }, meter, `${Math.round(100 * fullness(node))}%`);
}

function paint(canvas, node, regions, weight, heaviest) {
  const pen = canvas.getContext("2d");
  pen.clearRect(0, 0, STRIP_PIXELS, 1);
  const blocks = [];
  let end = 0;
  for (const region of regions.toSorted((a, b) => weight(b) - weight(a))) {
    const start = end;
    end += (STRIP_PIXELS * weight(region)) / heaviest;
    const hot = node.buffer_limit > 0 && 2 * region.buffer_bytes > node.buffer_limit;
    pen.fillStyle = COLORS[hot ? "hot" : region.state === "active" ? "active" : region.state === "blocked" ? "blocked" : "changing"];
    pen.globalAlpha = hot || blocks.length % 2 === 0 ? 1 : 0.6;
    pen.fillRect(start, 0, end - start, 1);
    blocks.push({ end, region });
  }
  canvas.onmousemove = (event) => {
    const x = (STRIP_PIXELS * event.offsetX) / canvas.clientWidth;
    const region = blocks.find((block) => x < block.end)?.region;
    canvas.title = region ? `Region ${region.id}: ${bytes(region.bytes_per_second)}/s, ${bytes(region.buffer_bytes)} buffered` : "";
  };
}
