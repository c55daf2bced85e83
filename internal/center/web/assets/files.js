// The fields that say how to read a CSV file, and the request that reads one.

import { describeCause, describeError, sendRequest } from "./api.js";
import { formatName } from "./format.js";
import { FieldError } from "./quantities.js";
import { createInput, createSelect } from "./widgets.js";

/** The labels of the fields that every file has, by their names in the API. @type {Record<string, string>} */
const FIELD_LABELS = {
  time_zone: "Time zone of the file", date_order: "Dates", unit: "Unit",
  decimal_separator: "Decimal separator", time_column: "Time column", interval_ending: "Times are ends",
};

/** @param {File} file @returns {Promise<string>} */
export async function encodeFile(file) {
  return btoa(Array.from(new Uint8Array(await file.arrayBuffer()), (byte) => String.fromCharCode(byte)).join(""));
}

/**
 * @template Parsed
 * @param {string} path @param {Record<string, string>} fields @param {File} file
 * @param {Record<string, string>} columnLabels The labels of the fields that select the columns with values.
 * @returns {Promise<Parsed>}
 */
export async function parseFile(path, fields, file, columnLabels) {
  const labels = { ...FIELD_LABELS, ...columnLabels };
  const options = Object.keys(labels).map((name) => [name, fields[name] || undefined]);
  const body = { csv_base64: await encodeFile(file), ...Object.fromEntries(options) };
  body.interval_ending &&= true;
  return /** @type {Promise<Parsed>} */ (sendRequest("POST", path, { body })).catch((error) => {
    throw new FieldError(describeCause(describeError(error)).replace(/the field (\w+)/g,
      (text, name) => (Object.hasOwn(labels, name) ? `"${labels[name]}"` : text)));
  });
}

/** @param {Record<string, string>} columnLabels As for parseFile. @param {string[]} units @returns {HTMLElement[]} */
export function createFileFields(columnLabels, units) {
  /** @type {(name: string, ...options: string[][]) => HTMLElement} */
  const createOptionSelect = (name, ...options) => createSelect(FIELD_LABELS[name], name, [["", "Detect"], ...options]);
  return [
    createInput(FIELD_LABELS.time_zone, { name: "time_zone", placeholder: "America/Chicago" }),
    createOptionSelect("date_order", ["mdy", "Month first (mdy)"], ["dmy", "Day first (dmy)"]),
    ...Object.entries({ ...columnLabels, time_column: FIELD_LABELS.time_column })
      .map(([name, label]) => createInput(label, { name, maxlength: 128, placeholder: "Detect" })),
    createOptionSelect("interval_ending", ["true", "Yes"]),
    createOptionSelect("unit", ...units.map((unit) => [unit, unit])),
    createOptionSelect("decimal_separator", ["point", "Point"], ["comma", "Comma"]),
  ];
}

/** @param {string[]} notes @returns {string[]} */
export function formatNotes(notes) {
  return notes.map((note) => `${formatName(note)}.`);
}
