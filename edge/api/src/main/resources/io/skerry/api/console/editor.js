// The query's editor, on CodeMirror. Enter runs the query, and Shift-Enter starts a line.

import { acceptCompletion, autocompletion, closeBrackets, closeBracketsKeymap, closeCompletion } from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, insertNewline } from "@codemirror/commands";
import { HighlightStyle, StreamLanguage, bracketMatching, syntaxHighlighting } from "@codemirror/language";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { completeWithin, token } from "./completion.js";

const THEME = EditorView.theme({
  "&": { border: "1px solid var(--line)", borderRadius: "4px" },
  "&.cm-focused": { outline: "2px solid var(--accent)" },
  ".cm-content": { caretColor: "var(--text)" },
  ".cm-scroller": { fontFamily: "ui-monospace, monospace" },
  ".cm-tooltip-autocomplete-disabled": { opacity: 0.4, pointerEvents: "none" },
  ".cm-tooltip": { background: "var(--card)", border: "1px solid var(--line)" },
});

const COLORS = HighlightStyle.define([
  { tag: tags.keyword, color: "var(--accent)" },
  { tag: tags.string, color: "var(--good)" },
  { tag: tags.number, color: "var(--warn)" },
  { tag: tags.comment, color: "var(--faint)" },
]);

/** Fills the host element. Suggestions come from the series within range(). */
export function createEditor(host, range, onRun) {
  // In a shadow root CodeMirror needs no style element, which the page's policy would refuse.
  const root = host.attachShadow({ mode: "open", delegatesFocus: true });
  const view = new EditorView({
    root,
    parent: root,
    extensions: [
      THEME,
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": "PromQL" }),
      placeholder("PromQL, such as max by (zone) (feeder_voltage)"),
      StreamLanguage.define({ token }),
      syntaxHighlighting(COLORS),
      bracketMatching(),
      closeBrackets(),
      history(),
      // With nothing selected at first, Enter runs what was typed and takes no suggestion unasked.
      autocompletion({ override: [completeWithin(range)], selectOnOpen: false, icons: false }),
      keymap.of([
        { key: "Enter", run: () => { closeCompletion(view); onRun(); return true; }, shift: insertNewline },
        { key: "Tab", run: acceptCompletion },
        ...closeBracketsKeymap, ...defaultKeymap, ...historyKeymap,
      ]),
    ],
  });
  return {
    text: () => view.state.doc.toString().trim(),
    set: (insert) => view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert } }),
    /** Puts a metric in place of the selection, and of any name that touches it. After the last closing bracket, where none can follow, it replaces the query. */
    insert(text) {
      const { from, to } = view.state.selection.main;
      const before = view.state.sliceDoc(0, from).replace(/(?:(?<![\w:])\{"[^{}]*"\}|[\w:]*)$/, "");
      const finished = !view.state.sliceDoc(to).trim() && /[)\]}]\s*$/.test(before) && !/\b(?:(?<!\)\s*)(?:by|without)|on|ignoring|group_left|group_right)\s*\([^()]*\)\s*$/i.test(before);
      const start = finished ? 0 : before.length;
      const end = finished ? view.state.doc.length : to + /^[\w:]*/.exec(view.state.sliceDoc(to))[0].length;
      view.dispatch({ changes: { from: start, to: end, insert: text }, selection: { anchor: start + text.length } });
      view.focus();
    },
  };
}
