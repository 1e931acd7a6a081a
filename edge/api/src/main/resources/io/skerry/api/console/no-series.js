// Says why a query found nothing, when the cause is a metric that does not exist, or points between the steps.

import { call } from "./client.js";
import { selectorOf, valuesOf } from "./completion.js";

const MAX_CHECKED = 5;
const MAX_EDITS = 3;
const MAX_SUGGESTED = 3;
const USUAL_LOOKBACK_SECONDS = 300;

/** A sentence, or "" if neither is the cause. It is a help only, so a failure gives "". */
export const explainNothing = (query, steps) =>
  unknownMetric(query, steps).then((why) => why || betweenSteps(query, steps)).catch(() => "");

async function betweenSteps(query, { start, end, step }) {
  if (step <= USUAL_LOOKBACK_SECONDS) return "";
  const body = new URLSearchParams({ query, start, end, step, lookback_delta: step, limit: 1 });
  const { data: { result } } = await call("api/v1/query_range", { method: "POST", body });
  return result.length === 0 ? "" : `Its points lie between the graph's steps, which are ${Math.round(step / 60)} minutes apart. `
    + `Pick a shorter range, or use last_over_time(…[${step}s]).`;
}

async function unknownMetric(query, range) {
  const { data: tree } = await call("api/v1/parse_query", { method: "POST", body: new URLSearchParams({ query }) });
  for (const metric of [...new Set(metricsIn(tree))].slice(0, MAX_CHECKED)) {
    if ((await valuesOf("__name__", range, selectorOf(metric))).length === 0) {
      const near = (await valuesOf("__name__", range))
        .map((name) => ({ name, edits: editsBetween(metric.toLowerCase(), name.toLowerCase()) }))
        .filter(({ edits }) => edits <= MAX_EDITS)
        .sort((a, b) => a.edits - b.edits)
        .slice(0, MAX_SUGGESTED)
        .map(({ name }) => name);
      return `No metric named ${metric} has points in this range. ${near.length ? `Did you mean ${near.join(" or ")}?` : "Try Find a metric."}`;
    }
  }
  return "";
}

function metricsIn(node) {
  if (typeof node !== "object" || node === null) return [];
  return /Selector$/.test(node.type) && node.name ? [node.name] : Object.values(node).flatMap(metricsIn);
}

/** Levenshtein's distance. */
function editsBetween(left, right) {
  let above = Array.from({ length: right.length + 1 }, (_, index) => index);
  for (let row = 0; row < left.length; row++) {
    const next = [row + 1];
    for (let column = 0; column < right.length; column++) {
      next.push(Math.min(next[column] + 1, above[column + 1] + 1, above[column] + (left[row] === right[column] ? 0 : 1)));
    }
    above = next;
  }
  return above.at(-1);
}
