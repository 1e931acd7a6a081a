// Offers what may come next in a PromQL query: metrics, functions, label names and label values.

import { insertCompletionText } from "@codemirror/autocomplete";
import { call } from "./client.js";

const MAX_NAMES = 10000;
const KEYWORDS = "by without on ignoring group_left group_right and or unless offset bool".split(" ");
const FUNCTIONS = `abs absent absent_over_time acos acosh asin asinh atan atanh avg avg_over_time bottomk ceil changes
  clamp clamp_max clamp_min consumption cos cosh count count_over_time count_values day_of_month day_of_week
  day_of_year days_in_month default_rollup deg delta deriv double_exponential_smoothing exp first_over_time floor
  group histogram_fraction histogram_quantile hour idelta increase irate label_join label_replace
  last_over_time limitk ln log10 log2 mad_over_time max max_over_time min min_over_time minute month
  pi predict_linear present_over_time quantile quantile_over_time rad rate resets round scalar sgn sin
  sinh sort sort_desc sqrt stddev stddev_over_time stdvar stdvar_over_time sum sum_over_time tan tanh
  time timestamp topk ts_of_first_over_time ts_of_last_over_time ts_of_max_over_time
  ts_of_min_over_time vector year`.split(/\s+/);
const NAME = /[\w:]*$/;
const STRING = String.raw`"(?:[^"\\]|\\.)*"`;
const OPEN_SELECTOR = new RegExp(String.raw`([\w:]*)\s*\{((?:${STRING}|[^{}"])*)("(?:[^"\\]|\\.)*)?$`);
const OPEN_MATCHER = new RegExp(String.raw`(?:^|,)\s*(${STRING}|\w+)\s*(=~?|![=~])\s*$`);
const REST_OF_VALUE = /^(?:[^"\\]|\\.)*(?="\s*(?:[,}]|$))/;
const REST_OF_ALTERNATIVE = /^(?:[^"\\|()]|\\\\(?:\\\\|[^"])|\\.)*/;

/** A name as a query writes it: one with other characters goes in quotes. */
const plain = (name) => /^[A-Za-z_:][\w:]*$/.test(name);
export const selectorOf = (metric) => (plain(metric) ? metric : `{${JSON.stringify(metric)}}`);

/** The regular expression that matches just this text. */
const literal = (text) => text.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&");

/** Lists label names or values, among the series of a time range that match the selectors that are given. */
async function names(path, { start, end }, selector, filter) {
  const parameters = new URLSearchParams({
    start, end, limit: MAX_NAMES, ...(selector && { "match[]": selector }), ...(filter && { "extra_filters[]": filter }),
  });
  return (await call(`api/v1/${path}?${parameters}`)).data;
}

/** Whether a list has reached the limit, so that the gateway may know of more. */
export const cut = (list) => list.length >= MAX_NAMES;

/** Lists a label's values that have each of the words, in any case. */
export function valuesOf(label, range, selector, words = []) {
  const escaped = label.replace(/[^A-Za-z]/gu, (each) => (each === "_" ? "__" : `_${each.codePointAt(0).toString(16)}_`));
  const matchers = words.filter(Boolean).map((word) => `${JSON.stringify(label)}=~${JSON.stringify(`(?i).*${literal(word)}.*`)}`);
  return names(`label/U__${escaped}/values`, range, selector, matchers.length > 0 && `{${matchers}}`);
}

/** Puts a value in place of the one around the cursor, or in an expression of that alternative. */
const replacing = (value, inExpression) => (view, _, from, to) => {
  const rest = REST_OF_VALUE.exec(view.state.sliceDoc(to))?.[0] ?? "";
  const tail = inExpression ? REST_OF_ALTERNATIVE.exec(rest)[0] : rest;
  view.dispatch({ changes: { from: to, to: to + tail.length } });
  view.dispatch(insertCompletionText(view.state, JSON.stringify(inExpression ? literal(value) : value).slice(1, -1), from, to));
};

/** Puts a metric or a label in place of the whole name around the cursor. */
const renaming = (text) => (view, _, from, to) => {
  view.dispatch({ changes: { from: to, to: to + /^[\w:]*/.exec(view.state.sliceDoc(to))[0].length } });
  view.dispatch(insertCompletionText(view.state, text, from, to));
};

/** A CodeMirror completion source. Suggestions are a help only, so a failure just gives none. */
export const completeWithin = (range) => (context) => complete(context, range).catch(() => null);

async function complete(context, range) {
  const before = context.state.sliceDoc(0, context.pos);
  const word = NAME.exec(before)[0];
  const inWord = (text) => (word ? renaming(text) : text);
  let whole = true;
  const offer = (options, typed = word, validFor = /^[\w:]*$/) =>
    ({ from: context.pos - typed.length, options, ...(whole && { validFor }) });
  const candidates = async (label, typed, metric) => {
    const values = await valuesOf(label, range(), metric);
    whole = !cut(values);
    return whole || !typed ? values : valuesOf(label, range(), metric, [typed]);
  };
  const labelsOf = async (metric) => (await names("labels", range(), metric))
    .filter((label) => label !== "__name__")
    .map((label) => ({ label, type: "property", apply: inWord(plain(label) ? label : JSON.stringify(label)) }));

  const [, metric, matchers, openString] = OPEN_SELECTOR.exec(before) ?? [];
  if (openString) {
    const [, label, operator] = OPEN_MATCHER.exec(matchers) ?? [];
    if (!label) return null;
    const typed = openString.slice(1);
    const values = await candidates(label.startsWith('"') ? JSON.parse(label) : label, typed, metric);
    return offer(values.map((value) => ({ label: value, type: "text", apply: replacing(value, operator.endsWith("~")) })), typed, /^[^"]*$/);
  } else if (matchers !== undefined) {
    return /(^|,)\s*\w*$/.test(matchers) ? offer(await labelsOf(metric)) : null;
  } else if (/\b(by|without|on|ignoring)\s*\([\w\s,]*$/.test(before)) {
    return offer(await labelsOf(""));
  } else if (/\[[^\]]*$/.test(before) || /^\d/.test(word) || (!word && !context.explicit)) {
    return null;
  }
  const metrics = await candidates("__name__", word);
  return offer([
    ...metrics.map((label) => ({ label, type: "variable", apply: inWord(selectorOf(label)), boost: 1 })),
    ...FUNCTIONS.map((label) => ({ label, type: "function" })),
    ...KEYWORDS.map((label) => ({ label, type: "keyword" })),
  ]);
}

/** Tells CodeMirror what the next token is, for colours and matching brackets. */
export function token(stream) {
  if (stream.eatSpace()) return null;
  if (stream.match(/^#.*/)) return "comment";
  if (stream.match(/^(?:"(?:[^"\\]|\\.)*"?|'(?:[^'\\]|\\.)*'?|`[^`]*`?)/)) return "string";
  if (stream.match(/^\.?\d[\w.]*/)) return "number";
  if (stream.match(/^[A-Za-z_][\w:]*/)) {
    return KEYWORDS.includes(stream.current()) || stream.match(/^\s*(\(|by\b|without\b)/, false) ? "keyword" : "variableName";
  }
  stream.next();
  return null;
}
