// The query's half of the page: its time range, its link, the metric finder and the run itself.

import { call } from "./client.js";
import { cut, selectorOf, valuesOf } from "./completion.js";
import { byId, count, element, note, onSubmit } from "./dom.js";
import { createEditor } from "./editor.js";
import { clearGraph, drawGraph, undrawn } from "./graph.js";
import { explainNothing } from "./no-series.js";
import { LOCAL_ZONE, ZONES, formatTime, parseTime } from "./times.js";

const SERIES_SHOWN = 50;
const METRICS_SHOWN = 200;
const POINTS = 300;
const DEFAULT_RANGE_SECONDS = 3600;

const editor = createEditor(byId("query"), range, run);
let zone = LOCAL_ZONE;
let running;

/** The chosen times, in whole seconds. Throws a sentence if they make no range. */
function range() {
  const now = Math.ceil(Date.now() / 1000);
  const [start, end] = ["from", "to"].map((id) => Math.round(parseTime(byId(id).value.trim(), zone, now)));
  if (start >= end) {
    throw new Error("The start of the range must come before its end.");
  }
  return { start, end };
}

function setTime(id, time) {
  // In the hour that a change of clocks repeats, only UTC names every moment.
  const local = formatTime(time, zone);
  byId(id).value = parseTime(local, zone) === time ? local : `${formatTime(time, "UTC")}Z`;
}

function setRange(start, end) {
  setTime("from", Math.floor(start));
  setTime("to", Math.ceil(end));
  byId("range").value = "";
}

/** Shows the answer or the error. A query that is still running is given up. */
async function run() {
  running?.abort();
  running = new AbortController();
  const { signal } = running;
  const query = editor.text();
  if (!query) {
    clearGraph();
    note("query-note", "");
    return;
  }
  try {
    const { start, end } = range();
    // The address shows this very graph to whoever opens it later. This tab keeps the times as they were typed.
    history.replaceState({ from: byId("from").value, to: byId("to").value }, "", `#${new URLSearchParams({ query, range: end - start, end, zone })}`);
    note("query-note", "Running…");
    // Steps are counted back from the end, so that the newest value is among them.
    const step = Math.max(1, Math.round((end - start) / POINTS));
    const steps = { start: start + ((end - start) % step), end, step };
    const began = performance.now();
    const body = new URLSearchParams({ query, ...steps });
    const { data: { result }, warnings = [], infos = [] } = await call("api/v1/query_range", { method: "POST", body, signal });
    const shown = result.length > SERIES_SHOWN ? `, the first ${SERIES_SHOWN} shown` : "";
    const drawn = result.slice(0, SERIES_SHOWN);
    const took = `${count(result.length)} series in ${Math.round(performance.now() - began)} ms${shown}`;
    note("query-note", [took, ...undrawn(drawn), ...warnings, ...infos].join(". "));
    drawGraph(drawn, { ...steps, zone }, (from, to) => { setRange(from, to); run(); });
    const why = result.length ? "" : await explainNothing(query, { start, end, step });
    if (why && !signal.aborted) note("query-note", ["0 series", ...warnings, ...infos, why].join(". "), true);
  } catch (error) {
    if (!signal.aborted) {
      clearGraph();
      note("query-note", error.message, true);
    }
  }
}

function openLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  const positive = (name) => (Number(link.get(name)) > 0 && Number(link.get(name)) < 1e11 ? Number(link.get(name)) : null);
  const seconds = positive("range") ?? DEFAULT_RANGE_SECONDS;
  byId("zone").value = zone = ZONES.includes(link.get("zone")) ? link.get("zone") : LOCAL_ZONE;
  editor.set(link.get("query") ?? "");
  if (history.state) {
    setTyped(history.state);
  } else if (positive("end")) {
    setRange(positive("end") - seconds, positive("end"));
  } else {
    setLast(seconds % 3600 ? `${seconds}s` : `${seconds / 3600}h`);
  }
  if (!history.state && link.has("query")) keepGraphInView();
  run();
}

/** The tables above the graph fill in later and push it down, so this goes on until the reader takes over. */
function keepGraphInView() {
  const growth = new ResizeObserver(() => byId("query-section").scrollIntoView());
  growth.observe(document.body);
  for (const name of ["wheel", "pointerdown", "keydown"]) addEventListener(name, () => growth.disconnect(), { once: true });
}

function setTyped({ from, to }) {
  byId("from").value = from;
  byId("to").value = to;
  byId("range").value = to === "now" ? from.replace("now-", "") : "";
  if (byId("range").selectedIndex < 0) byId("range").value = "";
}

const setLast = (span) => setTyped({ from: `now-${span}`, to: "now" });

/** The same moments, written in another zone. */
function changeZone() {
  const before = zone;
  zone = byId("zone").value;
  for (const id of ["from", "to"].filter((each) => !/now/i.test(byId(each).value))) {
    try {
      setTime(id, Math.round(parseTime(byId(id).value.trim(), before)));
    } catch {
      // The run below names what is wrong with it.
    }
  }
  run();
}

async function findMetric() {
  const filter = byId("metric-filter");
  byId("metrics").replaceChildren();
  byId("finder").showModal();
  note("metric-note", "Looking…");
  const fail = (error) => note("metric-note", error.message, true);
  try {
    const all = await valuesOf("__name__", range());
    filter.oninput = () => filterMetrics(all).catch(fail);
    filter.oninput();
  } catch (error) {
    fail(error);
  }
}

/** Searches the list here if it is whole, and otherwise asks the gateway. */
async function filterMetrics(all) {
  const typed = byId("metric-filter").value;
  const words = typed.toLowerCase().split(/\s+/);
  const found = cut(all) && typed ? await valuesOf("__name__", range(), "", words)
    : all.filter((name) => words.every((word) => name.toLowerCase().includes(word)));
  if (byId("metric-filter").value !== typed) return;
  const many = (list) => `${count(list.length)}${cut(list) ? " or more" : ""}`;
  note("metric-note", `${many(found)} of ${many(all)} metrics with points in the time range`);
  byId("metrics").replaceChildren(...found.slice(0, METRICS_SHOWN).map((name) =>
    element("button", { onclick: () => pickMetric(name) }, name)));
}

function pickMetric(name) {
  byId("finder").close();
  editor.insert(selectorOf(name));
  if (editor.text() === selectorOf(name)) run();
}

byId("zone").append(...ZONES.map((name) => element("option", {}, name)));
byId("zone").onchange = changeZone;
byId("range").onchange = ({ target }) => { if (target.value) { setLast(target.value); run(); } };
byId("from").oninput = byId("to").oninput = () => { byId("range").value = ""; };
byId("find-metric").onclick = findMetric;
byId("finder-close").onclick = () => byId("finder").close();
onSubmit("query-form", run);
addEventListener("hashchange", openLink);
addEventListener("token", run);
openLink();
