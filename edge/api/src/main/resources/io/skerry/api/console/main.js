// Refreshes the cluster's state and wires up the page.

import { Refused, call, hasToken, setToken } from "./client.js";
import { byId } from "./dom.js";
import { runQuery } from "./graph.js";
import { showStorage } from "./nodes.js";
import { showMoves, showOthers, showRegions, showSummary, showTopics } from "./tables.js";

const REFRESH_MILLIS = 2000;
const TIMEOUT_MILLIS = 15000;

// Listing regions asks every storage node, so a large cluster is asked less often.
const MILLIS_PER_REGION = 0.5;

const cluster = { nodes: [], regions: [], topics: [], moves: [] };
let regionsDue = 0;

function render() {
  showSummary(cluster);
  showStorage(cluster.nodes.filter((node) => node.role === "storage"), cluster.regions, select);
  showRegions(cluster.regions);
  showMoves(cluster.moves);
  showTopics(cluster.topics);
  showOthers(cluster.nodes.filter((node) => node.role !== "storage"));
}

function select(node) {
  byId("region-filter").value = node;
  showRegions(cluster.regions);
}

async function refresh() {
  const names = ["nodes", "topics", "moves", ...(performance.now() >= regionsDue ? ["regions"] : [])];
  try {
    const signal = AbortSignal.timeout(TIMEOUT_MILLIS);
    const answers = await Promise.all(names.map((name) => call(`admin/${name}`, { signal })));
    names.forEach((name, i) => { cluster[name] = answers[i]; });
    if (names.includes("regions")) {
      regionsDue = performance.now() + MILLIS_PER_REGION * cluster.regions.length;
    }
    report("");
    render();
  } catch (error) {
    if (error instanceof Refused) {
      byId("token-form").hidden = false;
      report(`The cluster's state needs an admin token, and queries a read token: ${error.message}`);
    } else {
      report(`Cannot refresh: ${error.message}`);
    }
  }
}

function report(problem) {
  byId("problem").textContent = problem;
  document.body.classList.toggle("stale", problem !== "");
}

async function keepRefreshing() {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(keepRefreshing, REFRESH_MILLIS);
}

function submitQuery() {
  const query = byId("query").value.trim();
  if (query) {
    // In the address, so that a graph can be passed on as a link.
    history.replaceState(null, "", `#${new URLSearchParams({ query, range: byId("range").value })}`);
    runQuery(query, Number(byId("range").value));
  }
}

function onSubmit(id, action) {
  byId(id).onsubmit = (event) => {
    event.preventDefault();
    action();
  };
}

onSubmit("query-form", submitQuery);
onSubmit("token-form", () => {
  setToken(byId("token").value.trim());
  byId("token").value = "";
  refresh();
  submitQuery();
});
byId("range").onchange = submitQuery;
byId("node-filter").oninput = render;
byId("region-filter").oninput = () => showRegions(cluster.regions);
byId("token-form").hidden = !hasToken();

const linked = new URLSearchParams(location.hash.slice(1));
byId("query").value = linked.get("query") ?? "";
if ([...byId("range").options].some((option) => option.value === linked.get("range"))) {
  byId("range").value = linked.get("range");
}
submitQuery();
keepRefreshing();
