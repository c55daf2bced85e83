// Forms with quantities. The center reads each with the parser of the command line, so both accept the same units.

import { buildPath, describeCause, describeError, sendRequest } from "./api.js";
import { createHtml } from "./dom.js";
import { createForm, createInput, createSelect } from "./widgets.js";

/** The time after which a form says that it still waits. */
const NOTICE_DELAY_MS = 500;

/** The reason why a form cannot be sent. */
export class FieldError extends Error {}

/**
 * Returns a text field, because a number field silently drops the characters that it does not understand.
 * @param {string} label
 * @param {import("./dom.js").Attributes} attributes
 * @returns {HTMLElement}
 */
export function createQuantityInput(label, attributes) {
  return createInput(label, { class: "quantity", spellcheck: "false", ...attributes });
}

/**
 * Returns the watts, watt-hours or milliseconds of text, which must not be negative. It throws a FieldError.
 * @param {string} text
 * @param {"kW" | "MW" | "kWh" | "MWh" | "min"} unit The unit of a bare number, which the field's label states.
 * @param {number} [capacityWh] If given, text may be a percentage of it.
 * @returns {Promise<number>}
 */
export async function parseQuantity(text, unit, capacityWh) {
  const path = buildPath("/v1/quantity", { text, unit, capacity_wh: capacityWh?.toString() });
  const { value } = await /** @type {Promise<{value: number}>} */ (sendRequest("GET", path)).catch((error) => {
    throw new FieldError(describeCause(describeError(error)));
  });
  if (value < 0) throw new FieldError(`"${text}" must not be negative`);
  return value;
}

/**
 * Returns a form that shows the FieldError of onSubmit until a field changes.
 * @param {string} id
 * @param {(fields: Record<string, string>) => Promise<void> | void} onSubmit
 * @param {Child[]} children
 * @returns {HTMLFormElement}
 */
export function createQuantityForm(id, onSubmit, ...children) {
  const message = createHtml("p", { class: "note critical", role: "alert" });
  const form = createForm(id, async (fields) => {
    message.textContent = "";
    const timer = setTimeout(() => message.replaceChildren("Not sent yet: waiting for the center."), NOTICE_DELAY_MS);
    try {
      await onSubmit(fields);
      message.textContent = "";
    } catch (error) {
      if (!(error instanceof FieldError)) throw error;
      message.textContent = `Not sent: ${error.message}`;
    } finally {
      clearTimeout(timer);
    }
  }, ...children, message);
  form.oninput = () => message.replaceChildren();
  return form;
}

/** @returns {HTMLElement} */
export function createPriceInput() {
  return createInput("Price per MWh",
    { name: "price", pattern: "-?\\d+(\\.\\d+)?", placeholder: "Optional, as 85.50" });
}

/** @returns {HTMLElement} */
export function createSoldEnergySelect() {
  return createSelect("Energy sold for later", "take_sold_energy", [["", "Keep it"], ["true", "Take it if needed"]]);
}

/** @returns {HTMLElement} */
export function createDirectionSelect() {
  return createSelect("Direction", "direction", [["discharge", "Discharge"], ["charge", "Charge"]]);
}

/** Returns watts, negative for a charge. @param {string} text @param {string} direction @returns {Promise<number>} */
export async function parsePower(text, direction) {
  return (await parseQuantity(text, "MW")) * (direction === "charge" ? -1 : 1);
}
