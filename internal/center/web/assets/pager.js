// A list that the API filters and pages. The browser holds one page, whatever the length of the list.
// The URL holds the filter and the page, so that both survive a reload.

import { buildPath, Resource } from "./api.js";
import { createButton, createForm, createGroup, createInput, readFields } from "./widgets.js";

const PAGE_SIZE = 50;
const DAY_MS = 86_400_000;

/** @param {string} placeholder @returns {HTMLElement} */
export function createSearchField(placeholder) {
  return createInput("Search", { name: "search", type: "search", maxlength: 64, placeholder });
}

/** Returns the fields for the first and the last day of a period. @returns {HTMLElement[]} */
export function createPeriodFields() {
  return [["First day (UTC)", "from"], ["Last day (UTC)", "to"]]
    .map(([label, name]) => createInput(label, { name, type: "date", max: "9998-12-31" }));
}

/** @param {string | undefined} day @param {number} offsetMs @returns {string | undefined} */
function formatDayStart(day, offsetMs) {
  // A year below 1970 occurs while one is typed.
  return day && (new Date(Math.max(Date.parse(day) + offsetMs, 0)).toJSON() ?? day);
}

/** @template {{next_page_token?: string}} T */
export class Pager {
  /** The tokens of the pages after the first, up to the present one. @type {string[]} */
  #pageTokens;

  /**
   * @param {string} path
   * @param {Pick<PageContext, "signal" | "query">} context
   * @param {Child[]} fields Form fields whose names are query parameters of path.
   */
  constructor(path, { signal, query }, ...fields) {
    this.filter = createForm("filter", () => this.openPage([]), ...fields);
    this.filter.oninput = () => this.openPage([]);
    for (const field of [...this.filter.querySelectorAll("input"), ...this.filter.querySelectorAll("select")]) {
      field.value = query.get(field.name) ?? "";
    }
    this.#pageTokens = query.get("pages")?.split(".") ?? [];
    /** @type {Resource<T>} */
    this.page = new Resource(() => buildPath(path, this.#readParameters()), { intervalMs: 2_000, signal });
  }

  /** @returns {Record<string, string | undefined>} */
  #readParameters() {
    const fields = readFields(this.filter);
    const period = { from: formatDayStart(fields.from, 0), to: formatDayStart(fields.to, DAY_MS) };
    return { ...fields, ...period, limit: String(PAGE_SIZE), page_token: this.#pageTokens.at(-1) };
  }

  /** @param {string[]} pageTokens Empty for the first page. @returns {void} */
  openPage(pageTokens) {
    this.#pageTokens = pageTokens;
    const state = { ...readFields(this.filter), pages: pageTokens.join(".") };
    history.replaceState(null, "", buildPath(location.hash.split("?")[0], state));
    this.page.resetValue();
  }

  /** @returns {HTMLElement} */
  createControls() {
    const tokens = this.#pageTokens;
    const nextToken = this.page.value?.next_page_token ?? "";
    return createGroup("actions", `Page ${tokens.length + 1}`,
      createButton("Previous", () => this.openPage(tokens.slice(0, -1)),
        { class: "repeatable", disabled: tokens.length === 0 }),
      createButton("Next", () => this.openPage([...tokens, nextToken]),
        { class: "repeatable", disabled: !nextToken || tokens.includes(nextToken) }));
  }
}
