// The form that places an order, and what its confirmation says.

import { describeError, readScopeTotals, sendRequest } from "./api.js";
import { proposeChange } from "./change.js";
import { createHtml } from "./dom.js";
import { formatEnergy, formatPower, HOUR_MS } from "./format.js";
import { describeOrder } from "./orders.js";
import {
  createDirectionSelect, createPriceInput, createQuantityForm, createQuantityInput, createSoldEnergySelect, parsePower,
  parseQuantity,
} from "./quantities.js";
import { createInput, createRegionSelect } from "./widgets.js";

// Orders are numbered, so that a delayed one cannot replace a newer one from this tab.
const source = crypto.randomUUID();
let sequence = 0;

/**
 * @typedef {{power_w: number, region: string, start?: string, duration_ms: number, take_sold_energy?: boolean}}
 *   OrderRequest
 */

/** Compares a request with the present sites of its scope. @param {OrderRequest} order @param {FleetStatus} status */
export async function listLimitWarnings(order, status) {
  const { power_w: power, duration_ms: durationMs, region } = order;
  const scope = await readScopeTotals(status, region);
  if (scope.reachable_count === 0) return ["No site in this scope is in contact."];
  const neededWh = (Math.abs(power) * durationMs) / HOUR_MS;
  const availableWh = power < 0 ? scope.free_capacity_wh : scope.tradable_wh;
  const availableW = Math.max(power < 0 ? -scope.min_power_w : scope.max_power_w, 0);
  return [
    Math.abs(power) > availableW && `This exceeds the ${formatPower(availableW)} that the sites in contact offer now.`,
    availableWh !== null && neededWh > availableWh
      && `This needs ${formatEnergy(neededWh)}, and the sites in contact offer ${formatEnergy(availableWh)} now.`,
    order.take_sold_energy && "This may spend energy that is sold for later. Those schedules then fall short.",
  ];
}

/** Names the orders that overlap order. @param {OrderRequest} order @param {FleetStatus} status @returns {Child[]} */
function listTimeWarnings(order, status) {
  /** @type {(startMs: number, durationMs?: number) => number} */
  const getEndMs = (startMs, durationMs) => (durationMs ? startMs + durationMs : Infinity);
  const nowMs = Date.parse(status.time);
  const requestedStartMs = order.start ? Date.parse(order.start) : nowMs;
  const startMs = Math.max(requestedStartMs, nowMs);
  const others = status.orders.filter((other) => (other.region ?? "") === order.region);
  const earlier = others.findLast((other) => Date.parse(other.start) <= startMs);
  const later = others.find((other) => Date.parse(other.start) > startMs);
  return [
    requestedStartMs < nowMs && "The start has passed. The order starts now, and keeps its end.",
    earlier && getEndMs(Date.parse(earlier.start), earlier.duration_ms) > startMs
      && `This replaces order #${earlier.id}: ${describeOrder(earlier)}.`,
    later && Date.parse(later.start) < getEndMs(requestedStartMs, order.duration_ms)
      && `Order #${later.id} will cut this short: ${describeOrder(later)}.`,
  ];
}

/** Names the sales that order displaces. @param {OrderRequest} order @param {FleetStatus} status */
async function listDisplacementWarnings(order, status) {
  const startMs = Date.parse(order.start ?? status.time);
  const endMs = order.duration_ms ? startMs + order.duration_ms : Infinity;
  /** @type {(span: {start?: string, end?: string}) => number} */
  const getOverlapMs = ({ start = "", end = "" }) =>
    Math.max(Math.min(Date.parse(end), endMs) - Math.max(Date.parse(start), startMs, Date.parse(status.time)), 0);
  /** @param {Schedule} listed @returns {Promise<Child>} */
  async function describeDisplacement({ id, reference }) {
    /** @type {Schedule} */
    const { intervals = [] } = await sendRequest("GET", `/v1/schedules/${id}`);
    const energy = intervals.reduce((sum, interval) => sum + Math.abs(interval.power_w) * getOverlapMs(interval), 0);
    return energy > 0 && `This displaces ${formatEnergy(energy / HOUR_MS)} of schedule #${id} (${reference}), `
      + "which will not be delivered.";
  }
  try {
    /** @type {{schedules: Schedule[]}} */
    const { schedules } = await sendRequest("GET", "/v1/schedules");
    return await Promise.all(schedules.filter((schedule) => (schedule.region ?? "") === order.region
      && getOverlapMs(schedule) > 0).map(describeDisplacement));
  } catch (error) {
    return [`The schedules that this may displace could not be read: ${describeError(error).reason}.`];
  }
}

/** @param {Record<string, string>} fields @param {PageContext["fleet"]} fleet @returns {Promise<void>} */
async function proposeOrder(fields, fleet) {
  const { direction, power_mw: power, region, minutes, start, price } = fields;
  const body = {
    power_w: await parsePower(power, direction),
    duration_ms: minutes ? await parseQuantity(minutes, "min") : 0,
    start: start ? new Date(`${start}Z`).toISOString() : undefined,
    region, price_per_mwh: price ? Number(price) : undefined,
    take_sold_energy: fields.take_sold_energy ? true : undefined,
  };
  const displacements = await listDisplacementWarnings(body, fleet.value);
  const limits = await listLimitWarnings(body, fleet.value);
  sequence += 1;
  proposeChange({
    title: describeOrder({ ...body, requested_w: body.power_w }),
    method: "POST", path: "/v1/orders", body, numbering: { source, sequence },
    warnings: [...limits, ...listTimeWarnings(body, fleet.value), ...displacements],
  });
}

/** @param {PageContext["fleet"]} fleet @returns {HTMLElement} */
export function createOrderForm(fleet) {
  return createQuantityForm("order-form", (fields) => proposeOrder(fields, fleet),
    createDirectionSelect(),
    createQuantityInput("Power (MW)", { name: "power_mw", placeholder: "1.5 or 500kW", required: true }),
    createRegionSelect(fleet.value),
    createQuantityInput("Duration (min)", { name: "minutes", value: 15, placeholder: "Unlimited" }),
    createInput("Start (UTC; empty for now)", { name: "start", type: "datetime-local", max: "9999-12-31T23:59" }),
    createPriceInput(),
    createSoldEnergySelect(),
    createHtml("button", { class: "primary" }, "Place order"));
}
