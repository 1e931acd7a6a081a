// Brings the page up to date in place, so that a refresh keeps focus, selected text and clicks.

/** Rows keep their places for this long after the pointer moved over them, and while it rests on a button. */
const AIMING_MILLIS = 2500;

let pointer = { target: null, at: 0 };
addEventListener("pointermove", (event) => { pointer = { target: event.target, at: performance.now() }; });

export const aimedAt = (node) => node.querySelector("button:hover") !== null
  || (node.contains(pointer.target) && performance.now() - pointer.at < AIMING_MILLIS);

function selected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

/** A figure that has just been selected stands still, so that it can be copied. Nothing else ever does. */
const COPYING_MILLIS = 10000;

let selectedAt = 0;
document.addEventListener("selectionchange", () => { selectedAt = performance.now(); });

const beingCopied = (text) =>
  text.parentElement.matches("td.number") && selected(text) && performance.now() - selectedAt < COPYING_MILLIS;

const keyOf = (node, index) => node.dataset?.key ?? `at ${index}`;

/** Makes the parent's children like the fresh ones. Those with a data-key are matched by it. */
export function patch(parent, fresh) {
  const old = new Map([...parent.childNodes].map((node, index) => [keyOf(node, index), node]));
  const wanted = fresh.map((node, index) => update(old.get(keyOf(node, index)), node));
  const kept = new Set(wanted);
  [...parent.childNodes].filter((node) => !kept.has(node)).forEach((node) => node.remove());
  const holdOrder = fresh[0]?.dataset?.key !== undefined && aimedAt(parent);
  let cursor = parent.firstChild;
  for (const node of wanted) {
    const present = node.parentNode === parent;
    if (holdOrder) {
      if (!present) parent.append(node);
    } else if (node === cursor || (present && (node.contains(document.activeElement) || selected(node)))) {
      // Moving a node would drop its focus or selection, so the others move around it.
      cursor = node.nextSibling;
    } else {
      parent.insertBefore(node, cursor);
    }
  }
}

function update(node, fresh) {
  if (node?.nodeName !== fresh.nodeName) {
    return fresh;
  }
  if (node.isEqualNode(fresh)) {
    return node;
  }
  if (node.nodeType === Node.TEXT_NODE) {
    if (!beingCopied(node)) node.data = fresh.data;
    return node;
  }
  node.getAttributeNames().filter((name) => !fresh.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  [...fresh.attributes].filter(({ name, value }) => node.getAttribute(name) !== value)
    .forEach(({ name, value }) => node.setAttribute(name, value));
  patch(node, [...fresh.childNodes]);
  return node;
}
