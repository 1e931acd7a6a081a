// Refreshes the cluster's state and wires up its half of the page.

import { drain, locate, move, reviewOutcome, showLocated, undrain } from "./actions.js";
import { Refused, call, hasToken, setToken } from "./client.js";
import { byId, note, onSubmit } from "./dom.js";
import { showStorage, withStopsNamed } from "./nodes.js";
import { showMoves, showOthers, showProblems, showRegions, showSummary, showTopics } from "./tables.js";

const REFRESH_MILLIS = 2000;
const LATE_MILLIS = 4000;
const TIMEOUT_MILLIS = 15000;

// Listing regions asks every storage node, so a large cluster is asked less often.
const MILLIS_PER_REGION = 0.5;

const cluster = { problems: [], nodes: [], regions: [], topics: [], moves: [] };
let regionsAt = -Infinity;
let regionsAsOf = "";
let freshAt = null;
let pressing = false;

function render() {
  // Whatever shifted between a press and its release would swallow the click.
  if (pressing) return;
  showProblems(cluster.problems);
  if (!freshAt) return;
  showSummary(cluster);
  showStorage(cluster.nodes.filter((node) => node.role === "storage"), cluster.regions);
  showRegions(cluster.regions);
  showLocated(cluster);
  showMoves(cluster.moves);
  showTopics(cluster.topics);
  showOthers(cluster.nodes.filter((node) => node.role !== "storage"));
}

function select(filter) {
  byId("region-filter").value = filter;
  showRegions(cluster.regions);
}

const shown = () =>
  (freshAt ? `Showing the cluster as of ${freshAt.toLocaleTimeString("en-GB")}.` : "The cluster cannot be shown.");

async function refresh() {
  const askedAt = performance.now();
  const late = setTimeout(() => byId("problem").textContent || report(`${shown()} The gateway has not answered yet.`), LATE_MILLIS);
  const signal = AbortSignal.timeout(TIMEOUT_MILLIS);
  const list = (name) => call(`admin/${name}`, { signal });
  let problems = [];
  try {
    // This is answered even without a controller, and then says why the rest will not be.
    cluster.problems = problems = await list("problems");
    if (problems.some((problem) => problem.blocking)) showProblems(problems);
    const [nodes, topics, moves] = await Promise.all(["nodes", "topics", "moves"].map(list));
    // A change of health is worth a listing at once, or the tables would contradict the problems.
    const asOf = JSON.stringify(problems.map((each) => each.what));
    const due = performance.now() - regionsAt >= MILLIS_PER_REGION * cluster.regions.length;
    if (due || asOf !== regionsAsOf) {
      cluster.regions = await list("regions");
      [regionsAt, regionsAsOf] = [performance.now(), asOf];
    }
    Object.assign(cluster, { nodes: nodes.map(withStopsNamed), topics, moves });
    freshAt = new Date();
    reviewOutcome(nodes, askedAt);
    report("");
  } catch (error) {
    if (error instanceof Refused) {
      byId("token-form").hidden = false;
      report(`The cluster's state needs an admin token, and queries a read token: ${error.message}`);
    } else {
      // A blocking problem is on show, and says better why the lists are missing.
      report(problems.some((problem) => problem.blocking) ? shown() : `${shown()} ${error.message}`);
    }
  }
  clearTimeout(late);
  render();
}

function report(problem) {
  note("problem", problem, true);
  document.body.classList.toggle("stale", problem !== "");
}

async function keepRefreshing() {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(keepRefreshing, REFRESH_MILLIS);
}

const ACTIONS = { select, move, drain, undrain };
addEventListener("click", ({ target }) => {
  const { action, subject } = target.closest("[data-action]")?.dataset ?? {};
  ACTIONS[action]?.(subject, cluster);
});
addEventListener("pointerdown", () => { pressing = true; });
for (const name of ["pointerup", "pointercancel", "pointermove", "blur"]) {
  addEventListener(name, (event) => { pressing &&= Boolean(event.buttons); });
}

onSubmit("token-form", () => {
  setToken(byId("token").value.trim());
  byId("token").value = "";
  refresh();
});
onSubmit("locate-form", () => locate(byId("locate").value.trim(), cluster, select));
byId("node-filter").oninput = render;
byId("region-filter").oninput = render;
byId("token-form").hidden = !hasToken();
keepRefreshing();
