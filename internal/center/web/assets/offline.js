// Offline delivery: the field for a trade's offline duration, and the card with its coverage and its unreachable sites.

import { Resource } from "./api.js";
import { createHtml } from "./dom.js";
import { formatDateTime, formatEnergy, formatExactDuration, formatPower } from "./format.js";
import { createQuantityInput, parseQuantity } from "./quantities.js";
import { createCard, createErrorBanner, createNote, createTable } from "./widgets.js";

const MAX_ROW_COUNT = 100;

/**
 * @typedef {object} OfflineSite
 * @property {string} site_id
 * @property {number} min_power_w
 * @property {number} max_power_w
 * @property {string} latest_end
 * @property {number} unconfirmed_wh
 * @property {number} remaining_wh
 */

/**
 * @typedef {object} OfflineDelivery
 * @property {number} due_wh
 * @property {number} covered_wh
 * @property {number} site_count
 * @property {Omit<OfflineSite, "site_id">} [unreachable]
 * @property {OfflineSite[]} sites
 * @property {number} [unknown_count]
 * @property {string} [unknown_until]
 */

/** @returns {HTMLElement} */
export function createOfflineInput() {
  return createQuantityInput("Offline duration (min)", { name: "offline_minutes", placeholder: "Optional, up to 4h" });
}

/** @param {Record<string, string>} fields @returns {Promise<number | undefined>} */
export async function parseOfflineDuration({ offline_minutes: text }) {
  if (text.trim() === "0") return 0;
  return text ? parseQuantity(text, "min") : undefined;
}

/** @param {number | undefined} durationMs @returns {Child} */
export function describeOfflineRisk(durationMs) {
  return durationMs
    ? `A site without contact continues for up to ${formatExactDuration(durationMs)}, and cannot be stopped.` : undefined;
}

/** @param {{offline_duration_ms?: number}} trade @returns {Child} */
export function createOfflineNote({ offline_duration_ms: durationMs }) {
  return durationMs ? createNote(`Continues for ${formatExactDuration(durationMs)} without contact`) : undefined;
}

/** @param {AbortSignal} signal @returns {Resource<OfflineDelivery>} */
export function watchOfflineDelivery(signal) {
  return new Resource(() => "/v1/offline-delivery", { intervalMs: 2_000, signal });
}

/** Returns no card while nothing is due offline. @param {Resource<OfflineDelivery>} resource @returns {Child} */
export function createOfflineCard({ value, error }) {
  if (!value || (value.due_wh === 0 && value.site_count === 0 && !value.unknown_until)) return undefined;
  const { due_wh: due, covered_wh: covered, site_count: siteCount, unreachable, sites } = value;
  const rows = unreachable ? [{ ...unreachable, site_id: `All ${siteCount}` }, ...sites.slice(0, MAX_ROW_COUNT)] : [];
  return createCard("Offline delivery", undefined, createErrorBanner("offline delivery", error),
    createHtml("p", {}, `Without contact, the sites would deliver ${formatEnergy(covered)} of ${formatEnergy(due)}.`),
    value.unknown_until && createNote(`${value.unknown_count} sites have not been reached since a restore, `
      + `and may follow any timetable until ${formatDateTime(value.unknown_until)} UTC.`),
    createTable(rows, "Every site with a known offline timetable is in contact", [
      ["Unreachable site", (site) => site.site_id],
      ["Lowest power", (site) => formatPower(site.min_power_w), "number"],
      ["Highest power", (site) => formatPower(site.max_power_w), "number"],
      ["Latest end", (site) => formatDateTime(site.latest_end)],
      ["Unconfirmed", (site) => formatEnergy(site.unconfirmed_wh), "number"],
      ["Remaining", (site) => formatEnergy(site.remaining_wh), "number"],
    ]));
}
