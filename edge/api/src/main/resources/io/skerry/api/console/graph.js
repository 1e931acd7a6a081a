// Runs a PromQL range query and draws it.

import { call } from "./client.js";
import { byId, count, element } from "./dom.js";

const SERIES_SHOWN = 50;
const POINTS = 300;
const HEIGHT = 220;
const MARGIN = { left: 64, right: 8, top: 8, bottom: 20 };
const TICKS = 4;

const color = (index) => `hsl(${(210 + index * 137.5) % 360} 62% 48%)`;
let running;

/** Shows the answer or the error. A query that is still running is given up. */
export async function runQuery(query, seconds) {
  running?.abort();
  running = new AbortController();
  const { signal } = running;
  const step = Math.max(1, Math.round(seconds / POINTS));
  const end = Math.ceil(Date.now() / 1000);
  const start = end - seconds;
  const began = performance.now();
  show("Running…", []);
  try {
    const body = new URLSearchParams({ query, start, end, step });
    const answer = await call("api/v1/query_range", { method: "POST", body, signal });
    const all = answer.data.result;
    const shown = all.length > SERIES_SHOWN ? `, the first ${SERIES_SHOWN} shown` : "";
    const summary = `${count(all.length)} series in ${Math.round(performance.now() - began)} ms${shown}`;
    show([summary, ...(answer.warnings ?? [])].join(". "), all.slice(0, SERIES_SHOWN), { start, end, step });
  } catch (error) {
    if (!signal.aborted) {
      show(error.message, []);
      byId("query-note").className = "bad";
    }
  }
}

function show(note, series, range) {
  Object.assign(byId("query-note"), { textContent: note, className: "" });
  byId("graph").replaceChildren(...(series.length ? [draw(series, range)] : []));
  byId("legend").replaceChildren(...series.map(({ metric, values }, index) => {
    const swatch = element("span", {});
    swatch.style.background = color(index);
    return element("li", { title: `last value ${values.at(-1)[1]}` }, swatch, name(metric));
  }));
}

function name({ __name__: metric = "", ...labels }) {
  const pairs = Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`);
  return pairs.length || !metric ? `${metric}{${pairs.join(", ")}}` : metric;
}

function svg(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([key, value]) => node.setAttribute(key, value));
  node.append(...children);
  return node;
}

function draw(series, { start, end, step }) {
  const width = byId("graph").clientWidth;
  const lines = series.map(({ values }) =>
    values.map(([time, value]) => [time, Number(value)]).filter(([, value]) => Number.isFinite(value)));
  const { low, high, marks } = axis(lines.flat().map(([, value]) => value));
  const x = (time) => MARGIN.left + ((time - start) / (end - start)) * (width - MARGIN.left - MARGIN.right);
  const y = (value) => MARGIN.top + ((high - value) / (high - low)) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const picture = svg("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": "Graph of the query" });
  for (const value of marks) {
    picture.append(
      svg("line", { x1: x(start), x2: x(end), y1: y(value), y2: y(value) }),
      svg("text", { x: MARGIN.left - 6, y: y(value) + 4, "text-anchor": "end" }, label(value)));
  }
  for (let tick = 0; tick <= TICKS; tick++) {
    const time = start + ((end - start) * tick) / TICKS;
    const date = new Date(time * 1000);
    const text = end - start > 86400 ? date.toLocaleDateString("en-CA") : date.toLocaleTimeString("en-GB");
    const anchor = tick === 0 ? "start" : tick === TICKS ? "end" : "middle";
    picture.append(svg("text", { x: x(time), y: HEIGHT - 4, "text-anchor": anchor }, text));
  }
  lines.forEach((points, index) => {
    // A missing step breaks the line, and "h0" makes a lone point visible.
    const d = points.map(([time, value], i) =>
      i > 0 && time - points[i - 1][0] < 1.5 * step ? `L${x(time)},${y(value)}` : `M${x(time)},${y(value)}h0`).join("");
    picture.append(svg("path", { d, stroke: color(index) }, svg("title", {}, name(series[index].metric))));
  });
  return picture;
}

/** Round bounds and marks around the values. */
function axis(values) {
  const least = values.length ? Math.min(...values) : 0;
  const most = values.length ? Math.max(...values) : 0;
  const span = Math.max(most - least, Math.abs(most) * 1e-5) || 1;
  const unit = 10 ** Math.floor(Math.log10(span / TICKS));
  const gap = [1, 2, 5, 10].map((factor) => factor * unit).find((size) => size * TICKS >= span) ?? 10 * unit;
  const first = Math.floor(least / gap);
  const steps = Math.max(1, Math.ceil(most / gap) - first);
  const marks = Array.from({ length: steps + 1 }, (_, i) => (first + i) * gap);
  return { low: marks[0], high: marks.at(-1), marks };
}

function label(value) {
  const tiny = value !== 0 && Math.abs(value) < 1e-3;
  const notation = tiny || Math.abs(value) >= 1e15 ? "scientific" : Math.abs(value) >= 1e5 ? "compact" : "standard";
  return value.toLocaleString("en", { notation, maximumSignificantDigits: 7 });
}
