// What an operator does from the page: find a series, move a region, drain a node.

import { call } from "./client.js";
import { byId, count, element, millis, note } from "./dom.js";

const OUTCOME_MILLIS = 20000;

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

async function change(path, doing, done) {
  note("action-note", `${doing}…`);
  try {
    const outcome = done(await call(`admin/${path}`, { method: "POST" }));
    note("action-note", outcome);
    setTimeout(() => byId("action-note").textContent === outcome && note("action-note", ""), OUTCOME_MILLIS);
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
    await change(`nodes/${encodeURIComponent(id)}/drain`, `Draining ${id}`, () => `${id} is drained, and may be stopped.`);
  }
}

export const undrain = (id) =>
  change(`nodes/${encodeURIComponent(id)}/undrain`, `Undraining ${id}`, () => `${id} takes work again.`);

/** The answer to the last search, while it is shown. */
let located = null;

/** Says where that region is now, since it may have moved or been split. */
export function showLocated({ regions }) {
  if (!located) return;
  const { region: id, warning } = located;
  const region = regions.find((each) => each.id === id);
  const place = region ? `, on ${region.leader || "no node"}, in topic ${region.topic}`
    : regions.length ? ", which is no longer listed. Find the series again" : "";
  note("locate-note", `Region ${id}${place}.${warning ? ` But ${warning}.` : ""}`, Boolean(warning));
}

/** Says where a series lives, and returns its region's id if that is known. */
export async function locate(series, cluster) {
  located = null;
  note("locate-note", "Looking…");
  try {
    located = await call(`admin/locate?${new URLSearchParams({ series })}`);
    showLocated(cluster);
    return located.region;
  } catch (error) {
    note("locate-note", error.message.replace('invalid parameter "series":', "Cannot place it:"), true);
  }
}
