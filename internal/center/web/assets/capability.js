// The card that asks what can be sold in a future window.

import { buildPath, describeError, sendRequest } from "./api.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatDateTime, formatExactDuration, formatInteger, formatName, formatPower } from "./format.js";
import { createDirectionSelect, createQuantityForm, createQuantityInput, parsePower } from "./quantities.js";
import { formatSiteCoverage } from "./readings.js";
import {
  createCard, createErrorBanner, createGroup, createInput, createNote, createRegionSelect, createSelect, createTable,
} from "./widgets.js";

/**
 * @param {"up" | "down"} side
 * @returns {[string, (period: CapabilityPeriod) => Child, "number"?][]}
 */
function listColumns(side) {
  return [
    [formatName(side), (period) => formatPower(period[side].power_w), "number"],
    ["Peak-safe", (period) => formatPower(period[side].peak_safe_power_w), "number"],
    ["Cost", (period) => formatInteger(period[side].cost), "number"],
    ["Limit", (period) => formatName(period[side].limit)],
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

/** @param {Record<string, string>} fields @param {HTMLElement} answer @returns {Promise<void>} */
async function showCapability({ region, from, to, interval_minutes: minutes, direction, power_mw: power }, answer) {
  const powerW = power ? await parsePower(power, direction) : 0;
  const [start, end] = [from, to].map((time) => time && new Date(`${time}Z`).toISOString());
  const query = { region, from: start, to: end, interval_minutes: minutes, power_w: String(powerW) };
  updateChildren(answer, createNote("Computing…"));
  try {
    updateChildren(answer, ...createAnswer(await sendRequest("GET", buildPath("/v1/capability", query)), powerW));
  } catch (error) {
    updateChildren(answer, createErrorBanner("the capability", describeError(error)));
  }
}

/** @param {FleetStatus} status @returns {HTMLElement} */
export function createCapabilityCard(status) {
  const answer = createGroup("stack");
  const time = { type: "datetime-local", max: "9999-12-31T23:59" };
  const form = createQuantityForm("capability-form", (fields) => showCapability(fields, answer),
    createRegionSelect(status),
    createInput("From (UTC; empty for now)", { name: "from", ...time }),
    createInput("To (UTC; empty for 24 h)", { name: "to", ...time }),
    createSelect("Interval", "interval_minutes", [["60", "1 h"], ["30", "30 min"], ["15", "15 min"], ["5", "5 min"]]),
    createQuantityInput("Longest duration at (MW)", { name: "power_mw", placeholder: "Optional" }),
    createDirectionSelect(),
    createHtml("button", { class: "primary" }, "Show capability"));
  return createCard("Capability", createNote("The firm power that a new schedule can sell"),
    createGroup("stack", form, answer));
}
