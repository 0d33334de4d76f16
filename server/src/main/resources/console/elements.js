// @ts-check
// Builds the DOM from nodes and strings only. No markup is ever parsed, so query text stays text.

/** @typedef {Node | string | null} Content */

const SITE_COLORS = ["#1f6feb", "#c2570c", "#15803d", "#9333ea", "#be185d", "#0e7490", "#a16207"];
const COORDINATOR_COLOR = "#64748b";
const NO_VALUE = "–";
const COMPACT_NUMBER = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {string[]} */
let siteNames = [];

/** @param {string[]} names the backends, whose order decides their colours */
export function setSiteNames(names) {
  siteNames = names;
}

/**
 * @param {string} selector a tag name, optionally followed by ".class"
 * @param {...Content} children
 */
export function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames);
  element.append(...children.filter((child) => child !== null));
  return element;
}

/**
 * @param {HTMLElement} element
 * @param {string} site
 */
export function applySiteColor(element, site) {
  const index = siteNames.indexOf(site);
  element.style.setProperty("--site", index < 0 ? COORDINATOR_COLOR : SITE_COLORS[index % SITE_COLORS.length]);
  return element;
}

/** @param {string} site */
export function createSiteLabel(site) {
  return applySiteColor(createElement("span.site", site), site);
}

/**
 * @param {string} route
 * @param {string} text
 */
export function createLink(route, text, selector = "a") {
  const link = createElement(selector, text);
  link.setAttribute("href", `#${route}`);
  return link;
}

/**
 * @param {string} title
 * @param {...Content} children
 */
export function createSection(title, ...children) {
  return createElement("section", createElement("h2", title), ...children);
}

/** @param {Record<string, string>} valuesByLabel */
export function createTiles(valuesByLabel) {
  const tiles = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("section", createElement("span.note", label), createElement("strong", value)),
  );
  return createElement("div.tiles", ...tiles);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {string} emptyText
 * @param {Record<string, (row: Row) => Content>} columns by heading; a leading "#" marks numbers
 * @param {(row: Row) => string} [getKey] identifies a row across refreshes
 */
export function createTable(rows, emptyText, columns, getKey) {
  if (rows.length === 0) {
    return createElement("p.note", emptyText);
  }
  const entries = Object.entries(columns);
  /** @param {string} heading */
  const getClass = (heading) => (heading.startsWith("#") ? ".number" : "");
  const headings = entries.map(([heading]) => createElement(`th${getClass(heading)}`, heading.replace(/^#/, "")));
  const lines = rows.map((row) =>
    createElement("tr", ...entries.map(([heading, getCell]) => createElement(`td${getClass(heading)}`, getCell(row)))),
  );
  lines.forEach((line, index) => (line.dataset.key = getKey?.(rows[index]) ?? ""));
  return createElement("table", createElement("thead", createElement("tr", ...headings)), createElement("tbody", ...lines));
}

/** @param {number | null | undefined} value */
export function formatNumber(value) {
  return typeof value === "number" ? COMPACT_NUMBER.format(value) : NO_VALUE;
}

/** @param {number | null | undefined} milliseconds */
export function formatDuration(milliseconds) {
  if (typeof milliseconds !== "number") {
    return NO_VALUE;
  }
  /** @type {[number, string][]} */
  const units = [[1000, "s"], [1, "ms"], [1e-3, "µs"], [1e-6, "ns"]];
  const [scale, unit] = units.find(([size]) => milliseconds >= size * 0.9995) ?? units[milliseconds > 0 ? 3 : 1];
  return `${Number((milliseconds / scale).toPrecision(3))} ${unit}`;
}

/** @param {number | null} ratio */
export function formatFactor(ratio) {
  return typeof ratio === "number" ? `${ratio.toFixed(2)}×` : NO_VALUE;
}

/** @param {string | number} time */
export function formatTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString("en-GB") : date.toLocaleString("en-GB");
}

/**
 * @template {string} Field
 * @param {Record<Field, number>[]} rows
 * @param {Field} field
 */
export function sumField(rows, field) {
  return rows.reduce((sum, row) => sum + row[field], 0);
}

/** A planner keeps this many UTF-16 code units of a query, or one less to avoid half a surrogate pair. */
const QUERY_TEXT_LIMIT = 2048;

/** @param {string} text */
export function formatQueryText(text) {
  return text.length < QUERY_TEXT_LIMIT - 1 ? text : `${text} … [at most ${QUERY_TEXT_LIMIT} characters are kept]`;
}
