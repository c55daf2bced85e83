// Saving a CSV response of the API as a file.

import { describeError, fetchResponse, requestRender } from "./api.js";
import { createHtml } from "./dom.js";

/** @param {string} path @param {string} fileName @returns {Promise<void>} */
export async function downloadCsv(path, fileName) {
  const response = await fetchResponse("GET", path);
  const href = URL.createObjectURL(new Blob([await response.text()], { type: "text/csv" }));
  createHtml("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/** Keeps the error of a page's newest download. */
export class Download {
  /** @type {ErrorBody | undefined} */
  error;

  /** @param {string} path @param {string} fileName @returns {Promise<void>} */
  async saveFile(path, fileName) {
    this.error = await downloadCsv(path, fileName).then(() => undefined, describeError);
    requestRender();
  }
}
