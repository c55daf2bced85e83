// A list that the API filters and pages. The browser holds one page, whatever the length of the list.

import { buildPath, Resource } from "./api.js";
import { createButton, createForm, createGroup, readFields } from "./widgets.js";

const PAGE_SIZE = 50;

/** @template {{next_page_token?: string}} T */
export class Pager {
  /** The tokens of the pages after the first, up to the present one. @type {string[]} */
  #pageTokens = [];

  /** @param {string} path @param {AbortSignal} signal @param {Child[]} fields Form fields whose names are query parameters of path. */
  constructor(path, signal, ...fields) {
    this.filter = createForm("filter", () => this.#applyFilter(), ...fields);
    this.filter.oninput = () => this.#applyFilter();
    /** @type {Resource<T>} */
    this.page = new Resource(
      () => buildPath(path, { ...readFields(this.filter), limit: String(PAGE_SIZE), page_token: this.#pageTokens.at(-1) }), { intervalMs: 2_000, signal });
  }

  /** Keeps the filter in the URL, so that it survives a reload. @returns {void} */
  #applyFilter() {
    history.replaceState(null, "", buildPath(location.hash.split("?")[0], readFields(this.filter)));
    this.openPage([]);
  }

  /** @param {string[]} pageTokens Empty for the first page. @returns {void} */
  openPage(pageTokens) {
    this.#pageTokens = pageTokens;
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
