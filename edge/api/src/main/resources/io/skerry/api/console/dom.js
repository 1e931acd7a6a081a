// Builds elements and formats numbers. Strings only ever become text nodes, never markup.

import { patch } from "./patch.js";

export const byId = (id) => document.getElementById(id);

export function element(tag, { data = {}, ...properties }, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  Object.assign(node.dataset, data);
  node.append(...children);
  return node;
}

/** A button whose click is handled by the page as a whole, so it works across refreshes. */
export const action = (name, subject, text, title = "") =>
  element("button", { title, data: { action: name, subject } }, text);

export function onSubmit(id, handler) {
  byId(id).onsubmit = (event) => {
    event.preventDefault();
    handler();
  };
}

export function note(id, text, bad = false) {
  patch(byId(id), [document.createTextNode(text)]);
  byId(id).classList.toggle("bad", bad);
}

/** Fills a table. A column is [heading, row => text or element, class]. */
export function fillTable(id, columns, rows, whenEmpty, key = (row) => row.id) {
  const head = columns.map(([name, , className = ""]) => element("th", { className }, name));
  const body = rows.map((row) => element("tr", { data: { key: key(row) } },
    ...columns.map(([, value, className = ""]) => cell(value(row), className))));
  if (rows.length === 0) {
    body.push(element("tr", {}, element("td", { colSpan: columns.length }, whenEmpty)));
  }
  patch(byId(id), [element("thead", {}, element("tr", {}, ...head)), element("tbody", {}, ...body)]);
}

function cell(content, className) {
  return element("td", typeof content === "string" ? { className, title: content } : { className }, content);
}

const GOOD = new Set(["up", "standby", "active", "done"]);
const BAD = new Set(["down", "unassigned", "blocked", "held", "logging", "sick", "slow", "aborted"]);

export function state(name, reason = "") {
  const className = GOOD.has(name) ? "good" : BAD.has(name) ? "bad" : "warn";
  return element("span", { className, title: reason }, name.replace("_", " "));
}

/** Sorts what is wrong before what is changing, and that before what is well. */
export function urgency(name) {
  return BAD.has(name) ? 2 : GOOD.has(name) || name.startsWith("drained") ? 0 : 1;
}

export function bytes(amount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = amount < 1024 ? 0 : Math.min(units.length - 1, Math.floor(Math.log2(amount) / 10));
  const scaled = amount / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 100 ? 1 : 0)} ${units[power]}`;
}

export const count = (number) => number.toLocaleString("en");

export const millis = (amount) =>
  amount >= 10000 ? `${Math.round(amount / 1000)} s` : `${amount.toFixed(amount < 100 ? 1 : 0)} ms`;

/** The mean wait of the writes that go through a node or topic; empty if there are none. */
export const wait = ({ wait_micros }) => (wait_micros ? millis(wait_micros / 1000) : "");

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
