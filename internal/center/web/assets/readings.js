// Components for measured values. Each shows a timestamp, and an age that grows without new responses (P5).

import { describeCause } from "./api.js";
import { createHtml } from "./dom.js";
import { formatDateTime, formatDuration, formatInteger, formatTime } from "./format.js";
import { createMetric } from "./widgets.js";

/** The longest time between two renders. Ages include it, so they remain upper bounds until the next render. */
export const RENDER_INTERVAL_MS = 1_000;
const STALE_AGE_MS = 10_000;
/** Earnings come from 5-minute intervals. */
export const STALE_EARNINGS_AGE_MS = 15 * 60_000;
/** The staleness that the API reports for a reading whose age it cannot bound. */
const UNKNOWN_STALENESS_MS = 3_153_600_000_000;
/** Beyond this age a timestamp includes its date. */
const DATED_AGE_MS = 3_600_000;

/** @typedef {{getElapsedMs(): number, error?: ErrorBody}} Source The resource whose response holds the reading. */

/**
 * @param {{timestamp: string, staleness_ms: number} | undefined} reading
 * @param {Source} source
 * @param {number} [staleAgeMs]
 * @returns {HTMLElement}
 */
export function createFreshness(reading, source, staleAgeMs = STALE_AGE_MS) {
  if (!reading) return createHtml("span", { class: "freshness" }, "No reading");
  const ageMs = reading.staleness_ms + source.getElapsedMs() + RENDER_INTERVAL_MS;
  const ageText = ageMs >= UNKNOWN_STALENESS_MS ? "age unknown" : `≤ ${formatDuration(ageMs)} old`;
  const className = ageMs > staleAgeMs ? "freshness stale" : "freshness";
  return createHtml("time", { class: className, datetime: reading.timestamp, title: reading.timestamp },
    `${(ageMs > DATED_AGE_MS ? formatDateTime : formatTime)(reading.timestamp)} · ${ageText}`);
}

/**
 * Returns state, or "unknown" if it may have changed unnoticed since source last answered.
 * @param {string} state
 * @param {Source} source
 * @returns {string}
 */
export function getCurrentState(state, source) {
  return source.error || source.getElapsedMs() > STALE_AGE_MS ? "unknown" : state;
}

/** Describes the age of the center's own figures. @param {PageContext["fleet"]} fleet @returns {HTMLElement} */
export function createStatusAge(fleet) {
  return createFreshness({ timestamp: fleet.value.time, staleness_ms: 0 }, fleet);
}

/** Describes a scope's oldest reading, or else its last contact. @param {Totals} totals @param {Source} source */
export function createTotalsAge({ coverage, last_contact: lastContact }, source) {
  if (!lastContact) return createCoverage(coverage, source);
  return createHtml("span", { class: "freshness stale" }, "Last contact ", createFreshness(lastContact, source, 0));
}

/**
 * Returns a function that keeps each status from dating a scope's last contact before that of the previous status.
 * The API gives the earliest possible time, which each transfer between nodes makes earlier by their possible drift.
 * @returns {(status: FleetStatus) => void}
 */
export function createContactKeeper() {
  /** @type {Map<string, Totals["last_contact"]>} */
  const contactsByScope = new Map();
  return (status) => {
    for (const scope of [status, ...status.regions]) {
      const name = "name" in scope ? scope.name : "";
      const knownMs = Date.parse(contactsByScope.get(name)?.timestamp ?? "");
      const contact = scope.last_contact;
      // A known time in the future is from before a backward step of calendar time.
      if (contact && Date.parse(contact.timestamp) < knownMs && knownMs <= Date.parse(status.time)) {
        contact.timestamp = new Date(knownMs).toISOString();
      }
      contactsByScope.set(name, contact);
    }
  };
}

/**
 * Formats a sum over the readings of siteCount sites. Without readings it is unknown, not zero.
 * @param {(value: number) => string} formatValue
 * @param {number} sum
 * @param {number} siteCount
 * @returns {string}
 */
export function formatSum(formatValue, sum, siteCount) {
  return siteCount > 0 ? formatValue(sum) : "Unknown";
}

/**
 * Describes the oldest input of a sum.
 * @param {Coverage} coverage
 * @param {Source} source
 * @param {number} [staleAgeMs]
 * @returns {HTMLElement}
 */
export function createCoverage({ oldest_timestamp: timestamp, staleness_ms }, source, staleAgeMs) {
  return createFreshness(timestamp ? { timestamp, staleness_ms } : undefined, source, staleAgeMs);
}

/** @param {Coverage} coverage @returns {string} */
export function formatSiteCoverage(coverage) {
  return `${formatInteger(coverage.reporting_site_count)} of ${formatInteger(coverage.site_count)} sites`;
}

/** @param {Reading | undefined} reading @returns {number | undefined} */
export function getValidCharge(reading) {
  return reading?.flags?.includes("charge_invalid") ? undefined : reading?.charge_wh;
}

/**
 * Returns reading, unless its device gave neither a charge nor a meter value. Its power and load are then unknown.
 * @param {Reading | undefined} reading
 * @returns {Reading | undefined}
 */
export function getMeasuredReading(reading) {
  return ["charge_invalid", "meter_invalid"].every((flag) => reading?.flags?.includes(flag)) ? undefined : reading;
}

/** @param {import("./api.js").Resource<Earnings>} earnings @returns {HTMLElement} */
export function createEarningsMetric(earnings) {
  const { value, error } = earnings;
  const title = "Savings this month";
  if (!value?.coverage.site_count) {
    const cause = error ? describeCause(error) : "Loading…";
    return createMetric(title, undefined, "–", value ? "No tariff or prices" : cause);
  }
  if (!value.coverage.reporting_site_count || value.savings === null || value.revenue === null) {
    return createMetric(title, undefined, "Unknown", "No readings this month");
  }
  return createMetric(title, undefined, formatInteger(value.savings), `Trading revenue ${formatInteger(value.revenue)}`,
    formatSiteCoverage(value.coverage), createCoverage(value.coverage, earnings, STALE_EARNINGS_AGE_MS));
}
