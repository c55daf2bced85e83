// Text forms of quantities and times. Times are shown in UTC.

export const HOUR_MS = 3_600_000;

const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0, signDisplay: "negative" });
const quantityFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 4, signDisplay: "negative" });
const moneyFormat = new Intl.NumberFormat("en-US", {
  minimumFractionDigits: 2, maximumFractionDigits: 2, signDisplay: "negative", useGrouping: false,
});
const exactFormat = new Intl.NumberFormat("en-US", {
  maximumFractionDigits: 6, signDisplay: "negative", useGrouping: false,
});

/** @param {number} value @returns {string} */
export function formatInteger(value) {
  return integerFormat.format(value);
}

/** @param {number | null} amount null if it is unknown. @returns {string} */
export function formatMoney(amount) {
  return amount === null ? "Unknown" : moneyFormat.format(amount);
}

/** @param {number} value @param {string} unit @param {Intl.NumberFormat} [format] @returns {string} */
function formatQuantity(value, unit, format = quantityFormat) {
  return Math.abs(value) >= 1e6 ? `${format.format(value / 1e6)} M${unit}` : `${format.format(value / 1e3)} k${unit}`;
}

/** Does not round, as a confirmation needs. @param {number} value @param {"W" | "Wh"} unit @returns {string} */
export function formatExactQuantity(value, unit) {
  return formatQuantity(value, unit, exactFormat);
}

/** Does not round, as an order needs. @param {number} durationMs Positive. @returns {string} */
export function formatExactDuration(durationMs) {
  const parts = {
    h: Math.floor(durationMs / HOUR_MS), min: Math.floor(durationMs / 60_000) % 60, s: (durationMs % 60_000) / 1000,
  };
  return Object.entries(parts).flatMap(([unit, count]) => (count > 0 ? `${count} ${unit}` : [])).join(" ");
}

/** @param {number} wattHours @returns {string} */
export function formatEnergy(wattHours) {
  return formatQuantity(wattHours, "Wh");
}

/** @param {number} watts @returns {string} */
export function formatPower(watts) {
  return formatQuantity(watts, "W");
}

/** Rounds up, so that an age is never understated. @param {number} durationMs @returns {string} */
export function formatDuration(durationMs) {
  const seconds = Math.ceil(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 3 * 3600 ? `${Math.ceil(seconds / 60)} min` : `${Math.ceil(seconds / 360) / 10} h`;
}

/** @param {string | number} time @returns {string} */
export function formatTime(time) {
  return new Date(time).toISOString().slice(11, 19);
}

/** @param {string | number} time @returns {string} */
export function formatDateTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {string} identifier A snake_case value of the API. @returns {string} */
export function formatName(identifier) {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}
