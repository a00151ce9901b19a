// Building and updating the document, and wording numbers. Text from the operator is only ever a text node.

const shapes = new Set(["svg", "rect", "line", "text"]);

// el makes an element from "tag.class.class", optional attributes, and children, of which false and null are left out.
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = shapes.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (classes.length) node.setAttribute("class", classes.join(" "));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter(child => child || child === 0));
  return node;
}

export const byId = id => document.getElementById(id);

// show changes only what differs, so that focus, a selection and a click under way outlive an update.
export function show(id, ...children) {
  patch(byId(id), el("div", children));
}

function patch(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((want, i) => {
    const have = old.childNodes[i];
    if (!have) {
      old.append(want);
    } else if (have.isEqualNode(want)) {
      return;
    } else if (have.nodeName !== want.nodeName || want.nodeType === Node.TEXT_NODE) {
      have.replaceWith(want);
    } else {
      for (const name of have.getAttributeNames()) if (!want.hasAttribute(name)) have.removeAttribute(name);
      for (const { name, value } of want.attributes) have.setAttribute(name, value);
      patch(have, want);
    }
  });
}

export const tag = (tone, ...text) => el(`span.tag.${tone}`, text);

// table takes its headings as [selector, text], and its rows as lists of cells.
export const table = (selector, headings, rows) =>
  el(selector, el("thead", el("tr", headings.map(([cell, text]) => el(cell, text)))), el("tbody", rows.map(cells => el("tr", cells))));

export const rowHead = (...text) => el("th", { scope: "row" }, text);

const grouped = new Intl.NumberFormat("en");

export const count = n => grouped.format(n);
export const plural = (n, one, many = one + "s") => `${count(n)} ${n === 1 ? one : many}`;
export const ms = time => `${time < 10 ? time.toFixed(1) : count(Math.round(time))}\u00a0ms`;
export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);

// prose sets `quoted` words as code.
export const prose = text => text.split("`").map((part, i) => (i % 2 ? el("code", part) : part));

// fraction rounds down, so that 100% means all, but never to nothing.
export const fraction = (part, whole) => (part > 0 && part < whole / 1000 ? "<0.1%" : `${Math.floor(1000 * part / whole) / 10}%`);

// percent is a length in a chart.
export const percent = (part, whole) => `${Math.min(Math.max(100 * part / whole || 0, 0), 100).toFixed(2)}%`;
