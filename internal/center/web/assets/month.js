// What the reports of a month share.

import { buildPath } from "./api.js";
import { formatDateTime } from "./format.js";
import { createForm, createInput, readFields } from "./widgets.js";

/**
 * Returns the form that opens another month of a page.
 * @param {string} page Such as "#/settlement".
 * @param {{month: string, trade?: string}} query
 * @param {string} label
 * @returns {HTMLFormElement}
 */
export function createMonthForm(page, query, label) {
  const form = createForm("month-form", () => {}, createInput(label, {
    name: "month", value: query.month, pattern: "2[01]\\d\\d-(0[1-9]|1[0-2])", placeholder: "2027-07", required: true,
  }));
  form.oninput = () => {
    if (form.checkValidity()) location.hash = buildPath(page, { ...query, month: readFields(form).month });
  };
  return form;
}

/** @param {Closure | undefined} closure @returns {string | undefined} */
export function describeClosure(closure) {
  return closure && `Closed ${formatDateTime(closure.closed_at)} UTC by ${closure.actor}`;
}
