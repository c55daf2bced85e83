// Text forms of quantities and times. Times are shown in UTC.

const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0, signDisplay: "negative" });
const quantityFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 4, signDisplay: "negative" });

/** @param {number} value @returns {string} */
export function formatInteger(value) {
  return integerFormat.format(value);
}

/** @param {number} value @param {string} unit @returns {string} */
function formatQuantity(value, unit) {
  return Math.abs(value) >= 1e6 ? `${quantityFormat.format(value / 1e6)} M${unit}` : `${quantityFormat.format(value / 1e3)} k${unit}`;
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
