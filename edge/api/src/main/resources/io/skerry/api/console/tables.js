// The problems, the summary, and the tables of regions, moves, topics and other nodes.

import { action, byId, bytes, count, element, fillTable, millis, note, state, sum, urgency, wait } from "./dom.js";
import { drainButton, fullness } from "./nodes.js";
import { aimedAt, patch } from "./patch.js";

const REGIONS_SHOWN = 200;
const REPLICAS = 3;

const running = (move) => move.phase !== "done" && move.phase !== "aborted";
const inSync = (topic) => topic.in_sync.length >= REPLICAS;

export function showProblems(problems) {
  patch(byId("problems"), problems.map(({ blocking, what, why, remedy }) =>
    element("li", { className: blocking ? "blocking" : "" },
      element("strong", {}, what), element("p", {}, why), element("p", {}, element("b", {}, "What to do: "), remedy))));
}

export function showSummary({ nodes, regions, topics, moves }) {
  const storage = nodes.filter((node) => node.role === "storage");
  const serving = storage.filter((node) => node.state === "up" || node.leads > 0);
  const writes = sum(storage, (node) => node.bytes_per_second);
  const busiest = Math.max(0, ...storage.map((node) => node.bytes_per_second));
  const fullest = Math.max(0, ...storage.map(fullness));
  const share = (name, items, well) => {
    const good = items.filter(well).length;
    return [name, `${count(good)} of ${count(items.length)}`, good < items.length];
  };
  const tiles = [
    share("Nodes running", nodes.filter((node) => node.state !== "drained and stopped"), (node) => node.state !== "down"),
    share("Regions served", regions, (region) => ["active", "moving", "splitting"].includes(region.state)),
    share("Topics in sync", topics.filter((topic) => !topic.starting), inSync),
    ["Writes", `${bytes(writes)}/s`],
    ["Busiest node to mean", writes ? `${((busiest * serving.length) / writes).toFixed(2)}×` : "idle"],
    ["Fullest buffer", `${Math.round(100 * fullest)}%`, fullest > 0.9],
    ["Moves under way", count(moves.filter(running).length)],
  ];
  patch(byId("summary"), tiles.map(([name, value, bad]) =>
    element("div", {}, element("dt", {}, name), element("dd", { className: bad ? "bad" : "" }, value))));
}

export function showRegions(regions) {
  const filter = byId("region-filter").value.trim();
  const rows = regions
    .filter((region) => [String(region.id), region.leader, region.state, ""].includes(filter))
    .sort((a, b) => urgency(b.state) - urgency(a.state) || b.bytes_per_second - a.bytes_per_second);
  note("region-note",
    rows.length > REGIONS_SHOWN ? `busiest ${REGIONS_SHOWN} of ${count(rows.length)}` : count(rows.length));
  // A row that made way for a busier one would shift those below it.
  const held = new Set(aimedAt(byId("regions")) ? [...byId("regions").rows].map((row) => Number(row.dataset.key)) : []);
  rows.sort((a, b) => held.has(b.id) - held.has(a.id));
  fillTable("regions", [
    ["Region", (region) => String(region.id), "number"],
    ["State", (region) => state(region.state, region.reason)],
    ["Leader", (region) => region.leader],
    ...(regions.some((region) => region.followers.length) ? [["Followers", (region) => region.followers.join(", ")]] : []),
    ["Epoch", (region) => String(region.epoch), "number"],
    ["Topic", (region) => String(region.topic), "number"],
    ["Writes", (region) => `${bytes(region.bytes_per_second)}/s`, "number"],
    ["Buffer", (region) => bytes(region.buffer_bytes), "number"],
    ["", (region) => action("move", region.id, "Move")],
  ], rows.slice(0, REGIONS_SHOWN), "No region has this id, leader or state");
}

export function showMoves(moves) {
  const paused = (move) => move.phase === "done" && !["failover", "split"].includes(move.reason);
  const pauses = moves.filter(paused).map((move) => move.pause_micros / 1000).sort((a, b) => a - b);
  note("move-note", pauses.length === 0 ? "" :
    `write pause of the last ${pauses.length}: median ${millis(pauses[pauses.length >> 1])}, worst ${millis(pauses.at(-1))}`);
  fillTable("moves", [
    ["Started", (move) => new Date(move.started_at_millis).toLocaleTimeString("en-GB")],
    ["Region", (move) => String(move.region), "number"],
    ["From", (move) => move.from],
    ["To", (move) => move.to],
    ["Reason", (move) => move.reason],
    ["Phase", (move) => state(move.phase)],
    ["Took", (move) => millis(move.duration_millis), "number"],
    ["Pause", (move) => (paused(move) ? millis(move.pause_micros / 1000) : ""), "number"],
    ["Cause", (move) => move.cause, "wrap"],
  ], moves, "None since this controller took over", (move) => `${move.region} ${move.started_at_millis} ${move.to}`);
}

export function showTopics(topics) {
  const replicas = (topic) => element("span", {}, ...topic.replicas.map((id) => topic.starting || topic.in_sync.includes(id)
    ? `${id} ` : element("s", { className: "bad", title: "not in sync" }, `${id} `)));
  fillTable("topics", [
    ["Topic", (topic) => String(topic.id), "number"],
    ["Leader", (topic) => topic.leader || (topic.starting ? "starting" : element("span", { className: "bad" }, "none"))],
    ["Replicas", replicas],
    ["Retained", (topic) => bytes(topic.retained_bytes), "number"],
    ["Wait", wait, "number"],
    ["Pinned by regions", (topic) => topic.pinned_by.join(", ")],
    ...(topics.some((topic) => topic.waiting) ? [["Waiting for", (topic) => topic.waiting, "wrap"]] : []),
  ], topics.toSorted((a, b) => inSync(a) - inSync(b) || b.retained_bytes - a.retained_bytes), "No topic");
}

export function showOthers(nodes) {
  fillTable("others", [
    ["Node", (node) => node.id],
    ["Role", (node) => node.role],
    ["State", (node) => state(node.state, node.reason)],
    ["Zone", (node) => node.zone],
    ["Address", (node) => node.address, "address"],
    ["Topics led", (node) => (node.role === "log" ? `${node.leads} of ${node.leads + node.follows}` : ""), "number"],
    ["Wait", wait, "number"],
    ["", drainButton],
  ], nodes.toSorted((a, b) => urgency(b.state) - urgency(a.state) || a.role.localeCompare(b.role)), "None");
}
