// One site: its charge against its floors, its lease and its binding limit.

import { buildPath, Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createChart, createWindowSelector, getTimeWindow } from "../chart.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatEnergy, formatName, formatPower } from "../format.js";
import { createEarningsMetric, createFreshness, getValidCharge } from "../readings.js";
import {
  createBadge, createBanner, createCard, createErrorBanner, createForm, createGroup, createInput, createMetric, createNote, createTable,
} from "../widgets.js";

/** @type {Record<string, string>} */
const LEASE_EXPLANATIONS = {
  none: "The site has never connected",
  live: "In contact, and renewed",
  silent: "No contact; its share counts until the lease has surely expired",
  expired: "In fallback: it keeps every floor and drops its setpoint",
  retired: "Excluded from every total",
};

/** @type {Record<string, string>} */
const LIMIT_EXPLANATIONS = {
  none: "The battery follows its setpoint",
  floor: "The floor limits discharge",
  recharge: "Charging up to the floor",
  full: "The battery is full",
  power: "At the power limit",
  unknown_charge: "No discharge while the charge is unknown",
  no_contact: "No setpoint without contact",
  no_lease: "No setpoint without a lease",
  import: "At the import limit",
  export: "At the export limit",
  demand: "Holding the demand limit",
};

/** @param {Site} site @param {import("../readings.js").Source} source @returns {HTMLElement[]} */
function createMetrics(site, source) {
  const { reading } = site;
  const charge = getValidCharge(reading);
  return [
    createMetric("Charge", undefined, charge === undefined ? "–" : formatEnergy(charge), `Floor ${formatEnergy(site.floor_wh)}`, createFreshness(reading, source)),
    createMetric("Power", undefined, reading ? formatPower(reading.power_w) : "–", `Setpoint ${formatPower(site.setpoint_w)}`, createFreshness(reading, source)),
    createMetric("Binding limit", undefined, formatName(reading?.limit ?? "–"), reading && LIMIT_EXPLANATIONS[reading.limit], createFreshness(reading, source)),
    createMetric("Lease", undefined, formatName(site.lease), LEASE_EXPLANATIONS[site.lease], reading && `Last reported mode: ${reading.mode}`),
  ];
}

/** @param {Site} site @returns {HTMLElement} */
function createFloorTable(site) {
  return createTable([
    { name: "Maker minimum", energy: site.maker_minimum_wh },
    { name: "Client reserve", energy: site.client_reserve_wh, state: site.reserve_state },
    { name: "Fleet share", energy: site.granted_share_wh, state: site.confirmed_share_wh < site.granted_share_wh ? "pending" : "enforced" },
    { name: "Total floor", energy: site.floor_wh },
  ], "", [
    ["Floor", (floor) => floor.name],
    ["State", (floor) => floor.state && createBadge(floor.state)],
    ["Energy", (floor) => formatEnergy(floor.energy), "number"],
    ["Of capacity", (floor) => `${((100 * floor.energy) / site.capacity_wh).toFixed(1)}%`, "number"],
  ]);
}

/** @param {string} siteId @returns {HTMLElement} */
function createReserveForm(siteId) {
  /** @type {(fields: Record<string, string>) => void} */
  const proposeReserve = ({ reserve_kwh: reserveKwh }) => proposeChange(`Set the client reserve of ${siteId} to ${reserveKwh} kWh`,
    "POST", "/v1/client-reserves", { reserves: [{ site_id: siteId, client_reserve_wh: Math.round(Number(reserveKwh) * 1e3) }] });
  return createForm("reserve-form", proposeReserve,
    createInput("Client reserve (kWh)", { name: "reserve_kwh", type: "number", min: 0, max: 1e9, step: "any", required: true }),
    createHtml("button", { class: "primary" }, "Set reserve"),
    createNote("A reserve above the charge is pending until the battery has charged. A lowering needs contact with the site, and no split."));
}

/** @param {PageContext} context @returns {Page} */
export function createSitePage({ fleet, signal, query }) {
  const siteId = query.get("id") ?? "";
  const path = `/v1/sites/${encodeURIComponent(siteId)}`;
  /** @type {Resource<Site>} */
  const site = new Resource(() => path, { intervalMs: 1_000, signal });
  /** @type {Resource<{readings: Reading[]}>} */
  const readings = new Resource(
    () => buildPath(`${path}/readings`, { from: new Date(getTimeWindow(fleet).startMs).toISOString(), limit: "10000" }), { intervalMs: 4_000, signal });
  /** @type {Resource<Earnings>} */
  const earnings = new Resource(() => buildPath("/v1/earnings", { site_id: siteId }), { intervalMs: 10_000, signal });

  const charts = [
    createChart("Charge and present floors", formatEnergy, (/** @type {Reading} */ reading) => reading.timestamp, [
      { label: "Charge", className: "series-1", getValue: getValidCharge },
      { label: "Total", className: "series-limit dashed", getValue: () => site.value?.floor_wh },
      { label: "Client", className: "series-3 dashed", getValue: () => site.value?.client_reserve_wh },
      { label: "Maker", className: "series-reference dashed", getValue: () => site.value?.maker_minimum_wh },
    ]),
    createChart("Power", formatPower, (/** @type {Reading} */ reading) => reading.timestamp, [
      { label: "Battery", className: "series-1", getValue: (reading) => reading.power_w },
      { label: "Site load", className: "series-2", getValue: (reading) => reading.load_w },
    ]),
  ];
  const [heading, banners, metrics, floors] = ["heading", "stack", "metrics", "stack"].map((className) => createGroup(className));
  const details = createGroup("stack", metrics, createGroup("columns", ...charts.map((chart) => chart.element)),
    createGroup("columns", createCard("Floors", undefined, floors), createCard("Change the client reserve", undefined, createReserveForm(siteId))));
  return {
    title: siteId,
    element: createGroup("stack", heading, banners, details),
    render() {
      const { value } = site;
      const flags = value?.reading?.flags;
      details.hidden = !value;
      updateChildren(heading, createHtml("h1", {}, siteId), value && createBadge(value.lease),
        createNote(value && `Region ${value.region} · ${formatEnergy(value.capacity_wh)} · ${formatPower(value.rated_power_w)}`),
        value && createWindowSelector(() => readings.refreshValue()));
      updateChildren(banners, createErrorBanner("the site", site.error) ?? createErrorBanner("the stored readings", readings.error),
        flags && createBanner("warning", "The site reports a fault", flags.map(formatName).join(", ")));
      if (!value) return;
      for (const chart of charts) chart.render(readings.value?.readings ?? [], getTimeWindow(fleet));
      updateChildren(metrics, ...createMetrics(value, site), createEarningsMetric(earnings));
      updateChildren(floors, createFloorTable(value));
    },
  };
}
