// What an operator does from the page: find a series, move a region, drain a node.

import { call } from "./client.js";
import { byId, count, element, millis, note } from "./dom.js";

const OUTCOME_MILLIS = 20000;
const LOOK_UP_MILLIS = 3000;

/** Asks before a change. Resolves to the chosen option, "" if there are none, or null on cancel. */
function confirmed(question, verb, options = []) {
  const dialog = byId("confirm");
  const choice = byId("confirm-choice");
  byId("confirm-question").textContent = question;
  byId("confirm-yes").textContent = verb;
  choice.replaceChildren(...options.map(([value, text]) => element("option", { value }, text)));
  choice.hidden = options.length === 0;
  byId("confirm-yes").onclick = () => dialog.close("yes");
  byId("confirm-no").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => { dialog.onclose = () => resolve(dialog.returnValue ? choice.value : null); });
}

// An outcome fades by itself, and an error stays until it is clicked.
byId("action-note").onclick = () => getSelection().isCollapsed && note("action-note", "");

/** The latest change's outcome, when it came, and whether a list of nodes bears it out. */
let outcome = null;

const withdraw = (text) => byId("action-note").textContent === text && note("action-note", "");

/** Takes down an outcome that the nodes, as listed after it, contradict. */
export function reviewOutcome(nodes, askedAt) {
  if (outcome && outcome.at < askedAt && !outcome.holds(nodes)) withdraw(outcome.text);
}

const inState = (id, test) => (nodes) => nodes.some((node) => node.id === id && test(node.state));

async function change(path, doing, done, holds = () => true) {
  note("action-note", `${doing}…`);
  try {
    const text = done(await call(`admin/${path}`, { method: "POST" }));
    outcome = { text, holds, at: performance.now() };
    note("action-note", text);
    setTimeout(withdraw, OUTCOME_MILLIS, text);
  } catch (error) {
    note("action-note", `${doing} failed: ${error.message}`, true);
  }
}

export async function move(id, { nodes, regions }) {
  const { leader } = regions.find((region) => String(region.id) === id);
  const targets = nodes
    .filter((node) => node.role === "storage" && node.state === "up" && node.id !== leader)
    .sort((a, b) => a.bytes_per_second - b.bytes_per_second)
    .map((node) => [node.id, `${node.id} (leads ${count(node.leads)})`]);
  if (targets.length === 0) {
    note("action-note", `Region ${id} cannot move: no other storage node is up. Start or undrain one.`, true);
    return;
  }
  const to = await confirmed(`Move region ${id} from ${leader || "no node"} to which node? The least busy is first.`, "Move", targets);
  if (to !== null) {
    await change(`regions/${id}/move?${new URLSearchParams({ to })}`, `Moving region ${id} to ${to}`,
      (moved) => `${to} leads region ${id}. Writes paused for ${millis(moved.pause_ms)}.`);
  }
}

export async function drain(id) {
  if (await confirmed(`Drain ${id}? All that it holds moves to other nodes, and it gets no work until it is undrained.`, "Drain") !== null) {
    await change(`nodes/${encodeURIComponent(id)}/drain`, `Draining ${id}`, () => `${id} is drained, and may be stopped.`,
      inState(id, (state) => state === "drained"));
  }
}

export const undrain = (id) =>
  change(`nodes/${encodeURIComponent(id)}/undrain`, `Undraining ${id}`, () => `${id} is undrained, and may take work whenever it is up.`,
    inState(id, (state) => !state.startsWith("drain")));

/** The answer to the last search, while it is shown. */
let located = null;
let locating;

/** Says where that region is now, since it may have moved or been split. */
export function showLocated({ regions }) {
  if (!located) return;
  const { region: id, warning } = located;
  const region = regions.find((each) => each.id === id);
  const place = region ? `, on ${region.leader || "no node"}, in topic ${region.topic}`
    : regions.length ? ", which is no longer listed. Find the series again" : "";
  note("locate-note", `Region ${id}${place}.${warning ? ` But ${warning}.` : ""}`, Boolean(warning));
}

/** False also if that cannot be told soon, since an operator asks most of all while a region is down. */
const isMissing = (series) =>
  call(`api/v1/series?${new URLSearchParams({ "match[]": series, start: 0, limit: 1 })}`, { signal: AbortSignal.timeout(LOOK_UP_MILLIS) })
    .then(({ data }) => data.length === 0, () => false);

/** Says where a series lives, and selects its region. A search that still waits is given up. */
export async function locate(series, cluster, select) {
  locating?.abort();
  locating = new AbortController();
  const { signal } = locating;
  located = null;
  select("");
  note("locate-note", "Looking…");
  try {
    const [place, missing] = await Promise.all([call(`admin/locate?${new URLSearchParams({ series })}`, { signal }), isMissing(series)]);
    signal.throwIfAborted();
    if (missing) {
      note("locate-note", `No such series is stored. It would go to region ${place.region}.`, true);
      return;
    }
    located = place;
    showLocated(cluster);
    select(located.region);
  } catch (error) {
    if (!signal.aborted) note("locate-note", error.message.replace('invalid parameter "series":', "Cannot place it:"), true);
  }
}
