// One site: its charge against its floors, its lease and its binding limit.

import { buildPath, Resource } from "../api.js";
import { describeReserveChange, proposeChange } from "../change.js";
import { createChart, createWindowSelector, getTimeWindow } from "../chart.js";
import { createHtml, updateChildren } from "../dom.js";
import { createEquipmentBanners, createEquipmentMetrics, getValidLoad } from "../equipment.js";
import { FloorHistory } from "../floor-history.js";
import { formatDateTime, formatEnergy, formatExactQuantity, formatName, formatPower } from "../format.js";
import { createMaintenanceCard } from "../maintenance.js";
import { isPermitted } from "../permissions.js";
import { createQuantityForm, createQuantityInput, parseQuantity } from "../quantities.js";
import {
  createEarningsMetric, createFreshness, getCurrentState, getMeasuredReading, getValidCharge,
} from "../readings.js";
import { createPlanCard } from "../site-plan.js";
import {
  createBadge, createCard, createErrorBanner, createGroup, createMetric, createNote, createTable,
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
  no_contact: "Newest step has lapsed",
  no_lease: "No setpoint without a lease",
  import: "At the import limit",
  export: "At the export limit",
  demand: "Holding the demand limit",
  device: "The inverter's settings or a fault limit the power",
  unknown_load: "Without its meter the site cannot hold a limit",
  island: "No setpoint without the grid",
  stopping: "Commands no power, but has not confirmed a rest",
  stopped: "Held at rest until it returns to service",
};

/** @param {Site} site @param {import("../readings.js").Source} source @returns {HTMLElement[]} */
function createMetrics(site, source) {
  const { reading } = site;
  const charge = getValidCharge(reading);
  const power = getMeasuredReading(reading)?.power_w;
  const lease = getCurrentState(site.lease, source);
  return [
    createMetric("Charge", undefined, charge === undefined ? "Unknown" : formatEnergy(charge),
      `Floor ${formatEnergy(site.floor_wh)}`, createFreshness(reading, source)),
    createMetric("Power", undefined, power === undefined ? "Unknown" : formatPower(power),
      `Setpoint ${formatPower(site.setpoint_w)}`, createFreshness(reading, source)),
    createMetric("Binding limit", undefined, formatName(reading?.limit ?? "–"),
      reading && LIMIT_EXPLANATIONS[reading.limit], createFreshness(reading, source)),
    createMetric("Lease", undefined, formatName(lease), LEASE_EXPLANATIONS[lease],
      reading && `Last reported mode: ${reading.mode}`),
  ];
}

/** @param {Site} site @returns {HTMLElement} */
function createControllerNote({ controller }) {
  return createNote(`Software: ${controller?.software_version ?? "unknown"} · Certificate expiry: `
    + (controller ? formatDateTime(controller.certificate_expires_at) : "unknown"));
}

/** @param {Site} site @param {import("../readings.js").Source} source @returns {HTMLElement} */
function createFloorTable(site, source) {
  return createTable([
    { name: "Maker minimum", energy: site.maker_minimum_wh },
    { name: "Client reserve", energy: site.client_reserve_wh, state: site.reserve_state },
    ...site.regular_reserve_wh < site.client_reserve_wh
      ? [{ name: "After the temporary raise", energy: site.regular_reserve_wh }] : [],
    { name: "Fleet share", energy: site.granted_share_wh,
      state: site.confirmed_share_wh < site.granted_share_wh ? "pending" : "enforced" },
    { name: "Total floor", energy: site.floor_wh },
  ], "", [
    ["Floor", (floor) => floor.name],
    ["State", (floor) => floor.state && createBadge(getCurrentState(floor.state, source))],
    ["Energy", (floor) => formatEnergy(floor.energy), "number"],
    ["Of capacity", (floor) => `${((100 * floor.energy) / site.capacity_wh).toFixed(1)}%`, "number"],
  ]);
}

/** @param {string} text @param {Site} site @returns {Promise<void>} */
async function proposeReserve(text, site) {
  const reserve = await parseQuantity(text, "kWh", site.capacity_wh);
  const charge = getValidCharge(site.reading) ?? Infinity;
  const excess = reserve > site.capacity_wh
    ? `This exceeds the battery's capacity of ${formatEnergy(site.capacity_wh)}.`
    : reserve > charge && `This exceeds the charge of ${formatEnergy(charge)}, so the battery must charge first.`;
  proposeChange({
    title: `Set the client reserve of ${site.id} to ${formatExactQuantity(reserve, "Wh")}`,
    method: "POST", path: "/v1/client-reserves", body: { reserves: [{ site_id: site.id, client_reserve_wh: reserve }] },
    numbering: {
      reserves: [{ site_id: site.id, client_reserve_wh: reserve, expected_reserve_wh: site.regular_reserve_wh }],
    },
    ...describeReserveChange("client reserve", site.regular_reserve_wh, reserve, excess,
      reserve < site.client_reserve_wh && site.regular_reserve_wh < site.client_reserve_wh
        && `It applies later: a temporary raise keeps ${formatEnergy(site.client_reserve_wh)} until it ends.`),
  });
}

/** @param {Resource<Site>} site @returns {HTMLElement} */
function createReserveForm(site) {
  return createQuantityForm("reserve-form",
    async (fields) => site.value && proposeReserve(fields.reserve_kwh, site.value),
    createQuantityInput("Client reserve (kWh)", { name: "reserve_kwh", placeholder: "150 or 20%", required: true }),
    createHtml("button", { class: "primary" }, "Set reserve"),
    createNote("A reserve above the charge is pending until the battery has charged. "
      + "A lowering needs contact with the site, and no split."));
}

/** @param {PageContext} context @returns {Page} */
export function createSitePage({ clock, fleet, signal, query }) {
  const siteId = query.get("id") ?? "";
  const path = `/v1/sites/${encodeURIComponent(siteId)}`;
  const floorHistory = new FloorHistory();
  const plan = createPlanCard(path, signal);
  /** @type {Resource<Site>} */
  const site = new Resource(() => path, {
    intervalMs: 1_000, signal, onValue: (value) => floorHistory.addFloors(value, getTimeWindow(clock).endMs),
  });
  /** @type {Resource<{readings: Reading[]}>} */
  const readings = new Resource(
    () => buildPath(`${path}/readings`, { from: new Date(getTimeWindow(clock).startMs).toISOString(), limit: "10000" }),
    { intervalMs: 4_000, signal });
  /** @type {Resource<Earnings>} */
  const earnings = new Resource(() => buildPath("/v1/earnings", { site_id: siteId }), { intervalMs: 10_000, signal });

  const maintenance = createMaintenanceCard(site, path, fleet);
  const charts = [
    createChart("Charge and floors", formatEnergy, (/** @type {Reading} */ reading) => reading.timestamp, [
      { label: "Charge", className: "series-1", getValue: getValidCharge },
      floorHistory.createLine("Total", "series-limit dashed", "floor_wh"),
      floorHistory.createLine("Client", "series-3 dashed", "client_reserve_wh"),
      floorHistory.createLine("Maker", "series-reference dashed", "maker_minimum_wh"),
    ]),
    createChart("Power", formatPower, (/** @type {Reading} */ reading) => reading.timestamp, [
      { label: "Battery", className: "series-1", getValue: (reading) => getMeasuredReading(reading)?.power_w },
      { label: "Site load", className: "series-2", getValue: getValidLoad },
    ]),
  ];
  const [heading, banners, metrics, floors, controller] = ["heading", "stack", "metrics", "stack", "stack"]
    .map((className) => createGroup(className));
  const details = createGroup("stack", metrics, createGroup("columns", ...charts.map((chart) => chart.element)),
    createGroup("columns", createCard("Floors", undefined, floors),
      isPermitted("set-client-reserves")
        && createCard("Change the client reserve", undefined, createReserveForm(site))),
    createCard("Controller", undefined, controller),
    isPermitted("get-site-plan") && plan.element, isPermitted("edit-site") && maintenance.element);
  return {
    title: siteId,
    element: createGroup("stack", heading, banners, details),
    render() {
      const { value } = site;
      details.hidden = !value;
      updateChildren(heading, createHtml("h1", {}, siteId), value && createBadge(getCurrentState(value.lease, site)),
        value && value.service !== "in_service" && createBadge(getCurrentState(value.service, site)),
        createNote(value
          && `Region ${value.region} · ${formatEnergy(value.capacity_wh)} · ${formatPower(value.rated_power_w)}`),
        value?.group && createNote(`Group ${value.group}`),
        value?.next_group !== undefined && createNote(`Moving to ${value.next_group || "no group"}`),
        value && createWindowSelector(() => readings.refreshValue()));
      updateChildren(banners,
        createErrorBanner("the site", site.error) ?? createErrorBanner("the stored readings", readings.error),
        ...createEquipmentBanners(value?.reading));
      if (!value) return;
      if (isPermitted("get-site-plan")) plan.render();
      maintenance.render();
      for (const chart of charts) chart.render(readings.value?.readings ?? [], getTimeWindow(clock));
      updateChildren(metrics, ...createMetrics(value, site), ...createEquipmentMetrics(value, site),
        createEarningsMetric(earnings));
      updateChildren(floors, createFloorTable(value, site));
      updateChildren(controller, createControllerNote(value));
    },
  };
}
