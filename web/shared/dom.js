// Pages are built from these alone. A string only ever becomes a text node, never markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | false | undefined>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) element.setAttribute(name, String(value));
  }
  for (const child of children) if (child) element.append(child);
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/**
 * @template {Element} E
 * @param {string} id
 * @param {new () => E} kind
 */
export function byId(id, kind) {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new Error(`the page has no ${kind.name} #${id}`);
  return element;
}

/**
 * Gives `parent` these children, but keeps each node that is already right, so that a refresh takes away
 * no focus, selection or click. Nodes that are kept lose no listener and gain none: listen on an ancestor.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function show(parent, ...children) {
  patchChildren(parent, html("div", {}, ...children));
}

/** @type {(old: Node, fresh: Node) => void} */
function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild?.remove();
  wanted.forEach((child, i) => {
    const present = old.childNodes[i];
    if (!present) old.appendChild(child);
    else if (present.nodeName !== child.nodeName) present.replaceWith(child);
    else if (present instanceof Element && child instanceof Element) patchElement(present, child);
    else if (present.nodeValue !== child.nodeValue) present.nodeValue = child.nodeValue;
  });
}

/** @type {(old: Element, fresh: Element) => void} */
function patchElement(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes)
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  patchChildren(old, fresh);
}

/** @type {(tone: string, ...children: Child[]) => HTMLElement} */
export const toned = (tone, ...children) => html("span", { class: tone }, ...children);

export const unknown = () => toned("unknown", "unknown");

/** @type {(text: string) => HTMLElement} */
export const note = (text) => html("p", { class: "dim" }, text);

const formats = [0, 1, 2, 3].map((digits) => new Intl.NumberFormat("en", { maximumFractionDigits: digits }));

/** @type {(value: number, digits?: number) => string} */
export const decimal = (value, digits = 0) => formats[digits].format(value);

/** @type {(value: number | null | undefined, unit?: string, digits?: number) => Child} */
export const amount = (value, unit = "", digits = 0) =>
  typeof value === "number" && Number.isFinite(value) ? decimal(value, digits) + unit : unknown();

/** @type {(seconds: number) => string} */
export function span(seconds) {
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const card = (title, ...children) =>
  html("section", { class: "card", "aria-label": title }, html("h2", {}, title), ...children);

/** @type {(...cards: Child[]) => HTMLElement} */
export const columns = (...cards) => html("div", { class: "columns" }, ...cards);

/** @type {(values: Record<string, Child>) => HTMLElement} */
export const figures = (values) =>
  html(
    "div",
    { class: "figures" },
    ...Object.entries(values).map(([label, value]) =>
      html("div", { class: "card" }, toned("dim", label), html("b", { "data-figure": label }, value)),
    ),
  );

/** @type {(headings: string[], rows: Child[][], ifEmpty?: string) => HTMLElement} */
export function table(headings, rows, ifEmpty = "None.") {
  if (rows.length === 0) return note(ifEmpty);
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  return html(
    "table",
    {},
    html("thead", {}, row("th", headings)),
    html("tbody", {}, ...rows.map((cells) => row("td", cells))),
  );
}

/** @type {(tones: Record<string, string>) => HTMLElement} */
export const legend = (tones) =>
  html("p", { class: "row" }, ...Object.entries(tones).map(([label, tone]) => toned(`key ${tone}`, label)));

/** @type {(values: number[]) => number} */
export const sum = (values) => values.reduce((total, value) => total + value, 0);
