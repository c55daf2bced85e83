// Saving a CSV response of the API as a file.

import { describeError, fetchResponse, requestRender } from "./api.js";
import { createHtml } from "./dom.js";

const OUTAGE_CODES = ["unreachable", "no_quorum"];

/** @param {string} path @param {string} fileName @returns {Promise<void>} */
async function downloadCsv(path, fileName) {
  const response = await fetchResponse("GET", path);
  const href = URL.createObjectURL(new Blob([await response.text()], { type: "text/csv" }));
  createHtml("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/** Keeps the error of a page's newest download. */
export class Download {
  /** @type {ErrorBody | undefined} */
  #error;
  #endedAtMs = 0;

  /**
   * An error that says that the center does not answer ends once source has had a later answer.
   * @param {{value: unknown, getElapsedMs: () => number}} source
   * @returns {ErrorBody | undefined}
   */
  getError(source) {
    const hasAnswered = source.value !== undefined && source.getElapsedMs() < performance.now() - this.#endedAtMs;
    if (hasAnswered && OUTAGE_CODES.includes(this.#error?.code ?? "")) this.#error = undefined;
    return this.#error;
  }

  /** @param {string} path @param {string} fileName @returns {Promise<void>} */
  async saveFile(path, fileName) {
    this.#error = await downloadCsv(path, fileName).then(() => undefined, describeError);
    this.#endedAtMs = performance.now();
    requestRender();
  }
}
