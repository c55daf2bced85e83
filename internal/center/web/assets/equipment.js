// Components for a site's battery, inverter and meters, and for an island.

import { formatEnergy, formatName, formatPower } from "./format.js";
import { createFreshness, getMeasuredReading } from "./readings.js";
import { createBanner, createMetric } from "./widgets.js";

/** These flags have their own banner or metric. */
const EXPLAINED_FLAGS = ["islanded", "refilling", "load_unknown", "device_fault"];

/** @param {Site["reading"]} reading @returns {HTMLElement[]} */
export function createEquipmentBanners(reading) {
  const flags = reading?.flags ?? [];
  const faults = [
    ...(reading?.faults ?? []).map((fault) => `${formatName(fault.name)}: ${fault.cause}.`),
    ...flags.filter((flag) => !EXPLAINED_FLAGS.includes(flag)).map((flag) => `${formatName(flag)}.`),
  ];
  const banners = [];
  if (flags.includes("islanded")) {
    banners.push(createBanner("warning", "The site is islanded",
      "The grid has failed, and the battery supplies the building. It follows no setpoint and confirms no share."));
  }
  if (flags.includes("refilling")) {
    banners.push(createBanner("warning", "The site refills its reserve",
      "The grid is back. The battery recharges at a power that sets no demand peak."));
  }
  if (faults.length > 0) banners.push(createBanner("warning", "The site reports a fault", faults.join(" ")));
  return banners;
}

/** @param {Reading} reading @returns {number | undefined} */
export function getValidLoad(reading) {
  return reading.flags?.includes("load_unknown") ? undefined : getMeasuredReading(reading)?.load_w;
}

/** @param {Site} site @param {import("./readings.js").Source} source @returns {HTMLElement[]} */
export function createEquipmentMetrics(site, source) {
  const { reading } = site;
  if (!reading) return [];
  const { installed_capacity_wh: capacity = site.capacity_wh, installed_power_w: power = site.rated_power_w } = reading;
  /** @type {[title: string, value: string, note: string][]} */
  const metrics = [];
  if (reading.backup_hours !== undefined) {
    metrics.push(["Backup left", `${reading.backup_hours.toFixed(1)} h`, "At the building's present load"]);
  }
  if (reading.solar_w !== undefined) {
    metrics.push(["Solar", formatPower(reading.solar_w), "Already subtracted from the site load"]);
  }
  if (capacity !== site.registered_capacity_wh || power !== site.rated_power_w || reading.derating_w) {
    const dischargeLimit = formatPower(power - (reading.derating_w ?? 0));
    metrics.push(["Installed battery", formatEnergy(capacity), `Discharges at up to ${dischargeLimit}`]);
  }
  return metrics.map(([title, value, note]) =>
    createMetric(title, undefined, value, note, createFreshness(reading, source)));
}
