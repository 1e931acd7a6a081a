// Draws a range query's answer with uPlot.

import uPlot from "uplot";
import { byId, element } from "./dom.js";
import { formatTime } from "./times.js";

const HEIGHT = 260;
const FONT = "11px system-ui, sans-serif";
const [MINUTE, HOUR, DAY] = [60, 3600, 86400];

/** For ticks at least this far apart: the label, and what it adds on a new year, month, day. */
const TIME_LABELS = [
  [365 * DAY, "{YYYY}", null, null, null, null, null, null, 1],
  [28 * DAY, "{MMM}", "\n{YYYY}", null, null, null, null, null, 1],
  [DAY, "{D} {MMM}", "\n{YYYY}", null, null, null, null, null, 1],
  [HOUR, "{HH}:{mm}", "\n{D} {MMM} {YYYY}", null, "\n{D} {MMM}", null, null, null, 1],
  [MINUTE, "{HH}:{mm}", "\n{D} {MMM} {YYYY}", null, "\n{D} {MMM}", null, null, null, 1],
  [0.001, "{HH}:{mm}:{ss}", "\n{D} {MMM} {YYYY}", null, "\n{D} {MMM}", null, null, null, 1],
];

const color = (index) => `hsl(${(210 + index * 137.5) % 360} 62% 48%)`;
let plot = null;

new ResizeObserver(() => plot?.setSize({ width: byId("graph").clientWidth, height: HEIGHT })).observe(byId("graph"));

export function clearGraph() {
  plot?.destroy();
  plot = null;
  byId("tip").hidden = true;
}

/** A sentence for each value that the series have and that no line can show. */
export const undrawn = (series) => ["+Inf", "-Inf", "NaN"]
  .map((odd) => [odd, series.filter(({ values }) => values.some(([, value]) => value === odd)).length])
  .filter(([, having]) => having > 0)
  .map(([odd, having]) => `${odd} in ${having} series is drawn as a gap, and shown in the legend`);

/** Draws the series. Dragging across them calls onZoom(start, end). */
export function drawGraph(series, { start, end, step, zone }, onZoom) {
  clearGraph();
  const times = Array.from({ length: Math.floor((end - start) / step) + 1 }, (_, i) => start + i * step);
  const texts = series.map(({ values }) => new Map(values.map(([time, value]) => [Math.round((time - start) / step), value])));
  const columns = texts.map((text) => times.map((_, at) => Number(text.get(at))).map((value) => (Number.isFinite(value) ? value : null)));
  const faint = () => getComputedStyle(byId("query-help")).color;
  const lines = { stroke: "#8884", width: 1 };
  const axis = { font: FONT, stroke: faint, grid: lines, ticks: lines };
  let nearest = null;
  plot = new uPlot({
    width: byId("graph").clientWidth,
    height: HEIGHT,
    padding: [10, 36, 0, 0],
    tzDate: (time) => uPlot.tzDate(new Date(time * 1000), zone),
    scales: { x: { range: [start, end] } },
    axes: [{ ...axis, space: 90, values: TIME_LABELS }, { ...axis, values: valueLabels, size: widthOfLabels }],
    series: [
      { label: zone, value: (_, time) => (time === null ? "" : formatTime(time, zone)) },
      ...series.map(({ metric }, i) => ({
        label: name(metric),
        stroke: color(i),
        width: 1.5,
        value: (_, value, __, at) => value ?? texts[i].get(at) ?? "",
        points: { size: 4, fill: color(i), filter: () => lonePoints(columns[i]) },
      })),
    ],
    focus: { alpha: series.length > 1 ? 0.35 : 1 },
    cursor: { focus: { prox: HEIGHT }, drag: { setScale: false } },
    hooks: {
      setSeries: [(_, index, { focus }) => { if (focus) nearest = index; }],
      setCursor: [(self) => showTip(self, nearest, zone)],
      setSelect: [(self) => {
        const { left, width } = self.select;
        if (width > 2) onZoom(self.posToVal(left, "x"), self.posToVal(left + width, "x"));
      }],
    },
  }, [times, ...columns], byId("graph"));
}

/** A value between two gaps has no line to show it. */
const lonePoints = (column) =>
  [...column.keys()].filter((i) => column[i] !== null && (column[i - 1] ?? column[i + 1] ?? null) === null);

function showTip(self, index, zone) {
  const { idx, left, top } = self.cursor;
  const value = index && idx !== null ? self.data[index][idx] : null;
  const tip = byId("tip");
  tip.hidden = value === null;
  if (value !== null) {
    tip.replaceChildren(element("strong", {}, String(value)), ` at ${formatTime(self.data[0][idx], zone)}`,
      element("div", {}, self.series[index].label));
    const box = self.over.getBoundingClientRect();
    tip.style.left = `${Math.max(0, box.left + left + (left > box.width / 2 ? -tip.offsetWidth - 12 : 12))}px`;
    tip.style.top = `${box.top + top + 12}px`;
  }
}

/** Short labels such as 1.5M, or else every digit. */
function valueLabels(_, ticks) {
  const largest = Math.max(...ticks.map(Math.abs));
  const extreme = largest >= 1e15 || (largest > 0 && largest < 1e-3);
  const write = (notation, maximumSignificantDigits) =>
    ticks.map((tick) => tick.toLocaleString("en", { notation: extreme ? "scientific" : notation, maximumSignificantDigits }));
  const short = write(largest >= 1e5 ? "compact" : "standard", 15);
  return short.every((label) => label.length <= 8) ? short : write("standard", 15);
}

function widthOfLabels(self, labels) {
  const pen = new OffscreenCanvas(1, 1).getContext("2d");
  pen.font = FONT;
  return 20 + Math.ceil(Math.max(20, ...(labels ?? []).map((label) => pen.measureText(label).width)));
}

function name({ __name__: metric = "", ...labels }) {
  const pairs = Object.entries(labels).map(([label, value]) => `${label}=${JSON.stringify(value)}`);
  return pairs.length || !metric ? `${metric}{${pairs.join(", ")}}` : metric;
}
