// Stateless components that the pages share.

import { describeCause, sendRequest } from "./api.js";
import { createHtml, createSvg } from "./dom.js";
import { formatName } from "./format.js";
import { isPermitted } from "./permissions.js";

/** @typedef {"good" | "warning" | "critical" | "neutral"} Severity */

/** @type {Record<string, Severity>} */
const SEVERITY_BY_STATE = {
  live: "good", enforced: "good", active: "good", leader: "good", met: "good", saved: "good",
  silent: "warning", pending: "warning", unknown: "warning", unmet: "warning", warning: "warning",
  unobserved: "warning", met_while_observed: "warning", uncertain: "warning", partly_superseded: "warning",
  pending_floor: "warning", out_of_contact: "warning", fallback: "warning", islanded: "warning",
  battery_mismatch: "warning", partly_observed: "warning",
  draining: "warning", late: "warning", complete: "good", incomplete: "warning", not_met: "critical",
  below_floor: "critical", device_fault: "critical",
  expired: "critical", refused: "critical", unreachable: "critical", deficit: "critical", critical: "critical",
  disconnected: "critical", undeliverable: "critical",
};

/** @param {string} state @returns {HTMLElement} */
export function createBadge(state) {
  return createHtml("span", { class: `badge ${SEVERITY_BY_STATE[state] ?? "neutral"}` }, formatName(state));
}

/** @param {Child[]} children @returns {HTMLElement} */
export function createNote(...children) {
  return createHtml("p", { class: "note" }, ...children);
}

/** @param {string} className @param {Child[]} children @returns {HTMLElement} */
export function createGroup(className, ...children) {
  return createHtml("div", { class: className }, ...children);
}

/**
 * @param {string} label
 * @param {() => void} onClick
 * @param {import("./dom.js").Attributes} [attributes]
 * @returns {HTMLElement}
 */
export function createButton(label, onClick, attributes = {}) {
  return Object.assign(createHtml("button", { type: "button", ...attributes }, label), { onclick: onClick });
}

/** @param {string} title @param {Child} headerDetail @param {Child[]} children @returns {HTMLElement} */
export function createCard(title, headerDetail, ...children) {
  return createHtml("section", { class: "card" }, createHtml("header", {}, createHtml("h2", {}, title), headerDetail),
    ...children);
}

/**
 * @param {string} title
 * @param {string | undefined} state
 * @param {string} value
 * @param {Child[]} notes
 * @returns {HTMLElement}
 */
export function createMetric(title, state, value, ...notes) {
  return createCard(title, state && createBadge(state), createHtml("p", { class: "metric" }, value),
    ...notes.map((note) => note && createNote(note)));
}

/** @param {Severity} severity @param {string} title @param {Child[]} details @returns {HTMLElement} */
export function createBanner(severity, title, ...details) {
  return createGroup(`banner ${severity}`, createHtml("strong", { role: "alert" }, title),
    createHtml("p", {}, ...details));
}

/** @param {string} subject @param {ErrorBody | undefined} error @returns {Child} */
export function createErrorBanner(subject, error) {
  return error && createBanner("warning", `Cannot read ${subject}`, describeCause(error));
}

/** @param {number} fraction @param {Severity} severity @param {number} [markerFraction] @returns {SVGElement} */
export function createBar(fraction, severity, markerFraction) {
  return createSvg("svg", { class: `bar ${severity}`, "aria-hidden": "true" },
    createSvg("rect", { width: `${Math.max(100 * fraction, 0) || 0}%`, height: "100%" }),
    markerFraction !== undefined
      && createSvg("rect", { class: "marker", x: `${100 * markerFraction}%`, width: 2, height: "100%" }));
}

/**
 * A narrow screen omits the columns with the class secondary.
 * @template Row
 * @typedef {[heading: string, getCell: (row: Row) => Child, className?: ColumnClass]} Column
 */

/** @typedef {"number" | "wrap" | "secondary" | "number secondary"} ColumnClass */

/**
 * @template {object} Row
 * @param {Rows<Row>} rows A row with an id keeps its element, and so its focus, when other rows come and go.
 * @param {string} emptyText
 * @param {Column<Row>[]} columns
 * @returns {HTMLElement}
 */
export function createTable(rows, emptyText, columns) {
  if (rows === null) return createHtml("p", { class: "empty" }, "Unknown");
  if (!rows?.length) return createHtml("p", { class: "empty" }, rows ? emptyText : "Loading…");
  return createGroup("table", createHtml("table", {},
    createHtml("thead", {}, createHtml("tr", {},
      ...columns.map(([heading, , className]) => createHtml("th", { class: className }, heading)))),
    createHtml("tbody", {}, ...rows.map((row) =>
      createHtml("tr", { "data-key": "id" in row && String(row.id) },
        ...columns.map(([heading, getCell, className]) =>
          createHtml("td", { class: className, "data-heading": heading }, getCell(row) ?? "–")))))));
}

/**
 * Returns a link to a page that needs operationId, or plain text if that is not permitted.
 * @param {string} operationId @param {string} href @param {string} text @returns {HTMLElement}
 */
export function createPageLink(operationId, href, text) {
  return isPermitted(operationId) ? createHtml("a", { href }, text) : createHtml("span", {}, text);
}

/** @param {string} siteId @returns {HTMLElement} */
export function createSiteLink(siteId) {
  return createPageLink("get-site", `#/sites/detail?${new URLSearchParams({ id: siteId })}`, siteId);
}

/** @param {string} label @param {import("./dom.js").Attributes} attributes @returns {HTMLElement} */
export function createInput(label, attributes) {
  return createHtml("label", {}, label, createHtml("input", { autocomplete: "off", ...attributes }));
}

/**
 * @param {string} label
 * @param {string} name
 * @param {string[][]} options Pairs of value and text.
 * @param {string | null} [selected]
 * @returns {HTMLElement}
 */
export function createSelect(label, name, options, selected) {
  return createHtml("label", {}, label, createHtml("select", { name },
    ...options.map(([value, text]) => createHtml("option", { value, selected: value === selected }, text))));
}

/** @param {string} label @param {string} name @param {string[]} states @returns {HTMLElement} */
export function createStateSelect(label, name, states) {
  return createSelect(label, name, [["", "Any"], ...states.map((state) => [state, formatName(state)])]);
}

/**
 * Appends an option for each group to list, once they are read. After a failure the list has no groups.
 * @param {Element | null} list @param {FleetStatus} status @returns {Promise<void>}
 */
export async function appendGroupOptions(list, status) {
  if (!status.group_count) return;
  /** @type {{groups: {path: string}[]} | undefined} */
  const response = await sendRequest("GET", "/v1/groups").catch(() => undefined);
  const listed = new Set([...list?.querySelectorAll("option") ?? []].map(({ value }) => value));
  for (const { path } of response?.groups ?? []) {
    if (!listed.has(path)) list?.append(createHtml("option", { value: path }, path));
  }
}

/** @param {FleetStatus} status @param {string | null} [selected] @returns {HTMLElement} */
export function createRegionSelect(status, selected) {
  const paths = [...status.regions.map(({ name }) => name), ...selected?.includes("/") ? [selected] : []];
  const field = createSelect(status.group_count ? "Region or group" : "Region", "region",
    [["", "Whole fleet"], ...paths.map((path) => [path, path])], selected);
  appendGroupOptions(field.querySelector("select"), status);
  return field;
}

/** @param {HTMLFormElement} form @returns {Record<string, string>} */
export function readFields(form) {
  return Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value).trim()]));
}

/**
 * @param {string} id
 * @param {(fields: Record<string, string>) => void} onSubmit
 * @param {Child[]} children
 * @returns {HTMLFormElement}
 */
export function createForm(id, onSubmit, ...children) {
  const form = createHtml("form", { id, class: "fields" }, ...children);
  form.onsubmit = (event) => {
    event.preventDefault();
    onSubmit(readFields(form));
  };
  return form;
}
