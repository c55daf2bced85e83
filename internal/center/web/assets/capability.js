// The card that asks what can be sold in a future window.

import { buildPath, Resource } from "./api.js";
import { formatClaimName } from "./claims.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatDateTime, formatExactDuration, formatInteger, formatName, formatPower } from "./format.js";
import { createDirectionSelect, createQuantityForm, createQuantityInput, parsePower } from "./quantities.js";
import { formatSiteCoverage } from "./readings.js";
import {
  createCard, createErrorBanner, createGroup, createInput, createNote, createRegionSelect, createSelect, createTable,
} from "./widgets.js";

const REFRESH_INTERVAL_MS = 10_000;

/** @param {FirmPower} power @returns {Child} */
export function createLimitCell({ limit, binding }) {
  return binding ? `${formatName(limit)}: ${formatClaimName(binding)}` : formatName(limit);
}

/**
 * @param {"up" | "down"} side
 * @returns {[string, (period: CapabilityPeriod) => Child, "number"?][]}
 */
function listColumns(side) {
  return [
    [formatName(side), (period) => formatPower(period[side].power_w), "number"],
    ["Peak-safe", (period) => formatPower(period[side].peak_safe_power_w), "number"],
    ["Cost", (period) => formatInteger(period[side].cost), "number"],
    ["Limit", (period) => createLimitCell(period[side])],
  ];
}

/** @param {Capability} capability @param {number} powerW @returns {Child[]} */
function createAnswer({ time, coverage, margin_percent: margin, block, intervals, longest_duration_ms: ms }, powerW) {
  const oldest = coverage.oldest_timestamp ? `, the oldest read at ${formatDateTime(coverage.oldest_timestamp)}` : "";
  return [
    createNote(`Computed at ${formatDateTime(time)} from ${formatSiteCoverage(coverage)}${oldest}. `,
      `A margin of ${margin}% is not sold. Each row is sold alone. `,
      "Beside other sales, only the row of the whole window is exact."),
    ms !== undefined
      && createHtml("p", {}, `${formatPower(powerW)} can be sold for ${formatExactDuration(ms) || "0 s"}.`),
    createTable([block, ...intervals], "", [
      ["Start", (period) => (period === block ? "Whole window" : formatDateTime(period.start))],
      ...listColumns("up"), ...listColumns("down"),
    ]),
  ];
}

/** Returns the query for the fields of createWindowFields. @param {Record<string, string>} fields */
export function readWindow({ region, from, to, interval_minutes: minutes }) {
  const [start, end] = [from, to].map((time) => time && new Date(`${time}Z`).toISOString());
  return { region, from: start, to: end, interval_minutes: minutes };
}

/** The answer to a form's query. It follows the fleet until a field of the form changes. */
export class Answer {
  element = createGroup("stack");
  #polling = new AbortController();

  /** @param {"capability" | "position"} resourceName @param {AbortSignal} signal */
  constructor(resourceName, signal) {
    this.resourceName = resourceName;
    this.signal = signal;
  }

  /** @returns {void} */
  clearResult() {
    this.#polling.abort();
    this.element.replaceChildren();
  }

  /**
   * @template T
   * @param {Record<string, string>} query
   * @param {(value: T) => Child[]} createContent
   * @returns {void}
   */
  showResult(query, createContent) {
    this.clearResult();
    this.#polling = new AbortController();
    this.element.append(createNote("Computing…"));
    new Resource(() => buildPath(`/v1/${this.resourceName}`, query), {
      intervalMs: REFRESH_INTERVAL_MS, signal: AbortSignal.any([this.signal, this.#polling.signal]),
      onValue: (/** @type {T} */ value) => updateChildren(this.element, ...createContent(value)),
      onError: (error) => updateChildren(this.element, createErrorBanner(`the ${this.resourceName}`, error)),
    });
  }
}

/** @param {Record<string, string>} fields @param {Answer} answer @returns {Promise<void>} */
async function showCapability(fields, answer) {
  const powerW = fields.power_mw ? await parsePower(fields.power_mw, fields.direction) : 0;
  answer.showResult({ ...readWindow(fields), power_w: String(powerW) },
    (/** @type {Capability} */ capability) => createAnswer(capability, powerW));
}

/** @param {FleetStatus} status @returns {HTMLElement[]} */
export function createWindowFields(status) {
  const time = { type: "datetime-local", max: "9999-12-31T23:59" };
  return [
    createRegionSelect(status),
    createInput("From (UTC; empty for the next interval)", { name: "from", ...time }),
    createInput("To (UTC; empty for 24 h)", { name: "to", ...time }),
    createSelect("Interval", "interval_minutes", [["60", "1 h"], ["30", "30 min"], ["15", "15 min"], ["5", "5 min"]]),
  ];
}

/** @param {FleetStatus} status @param {AbortSignal} signal @returns {HTMLElement} */
export function createCapabilityCard(status, signal) {
  const answer = new Answer("capability", signal);
  const form = createQuantityForm("capability-form", (fields) => showCapability(fields, answer),
    ...createWindowFields(status),
    createQuantityInput("Longest duration at (MW)", { name: "power_mw", placeholder: "Optional" }),
    createDirectionSelect(),
    createHtml("button", { class: "primary" }, "Show capability"));
  form.addEventListener("input", () => answer.clearResult());
  return createCard("Capability", createNote("The firm power that a new schedule can sell"),
    createGroup("stack", form, answer.element));
}
