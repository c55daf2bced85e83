// The table of orders.

import { proposeChange } from "./change.js";
import { createHtml } from "./dom.js";
import {
  formatDateTime, formatDuration, formatEnergy, formatExactDuration, formatExactQuantity, formatPower,
} from "./format.js";
import { isPermitted } from "./permissions.js";
import { createCoverage, formatSiteCoverage, formatSum, getCurrentState } from "./readings.js";
import { createBadge, createButton, createNote, createPageLink, createTable } from "./widgets.js";

/**
 * @param {{requested_w: number, region?: string, start?: string, duration_ms?: number, price_per_mwh?: number}} order
 * @returns {string}
 */
export function describeOrder({ requested_w: power, region, start, duration_ms: durationMs, price_per_mwh: price }) {
  return [
    `${power < 0 ? "Charge" : "Discharge"} ${formatExactQuantity(Math.abs(power), "W")}`,
    `in ${region || "the whole fleet"}`,
    start && `from ${formatDateTime(start)} UTC`,
    durationMs ? `for ${formatExactDuration(durationMs)}` : "until cancelled",
    price !== undefined && `at ${price} per MWh`,
  ].filter(Boolean).join(" ");
}

/** Gives the range of the power that is missing from a sum of readings. @param {Order["delivery"]} delivery */
export function describeSilentPower(delivery) {
  if (!delivery?.unconfirmed_min_w && !delivery?.unconfirmed_max_w) return undefined;
  return `Silent sites add ${formatPower(delivery.unconfirmed_min_w)} to ${formatPower(delivery.unconfirmed_max_w)}`;
}

/** @param {Order} order @param {import("./readings.js").Source} source @returns {Child} */
function createStateCell(order, source) {
  const state = order.ended_at ? order.state : getCurrentState(order.state, source);
  const isMissed = state === "active" ? order.delivery?.missed : order.run?.missed;
  return createHtml("div", {}, createBadge(state), isMissed && createNote(createBadge("not_met")));
}

/** @param {Order} order @returns {boolean} */
function hasRun({ state, start, ended_at: endedAt }) {
  return endedAt ? Date.parse(endedAt) > Date.parse(start) : state === "active";
}

/** Only an order that has run has a settlement. @param {Order} order @returns {Child} */
function createIdCell(order) {
  const href = `#/settlement?month=${order.start.slice(0, 7)}&trade=order-${order.id}`;
  return hasRun(order) ? createPageLink("get-settlement", href, `#${order.id}`) : `#${order.id}`;
}

/** @param {Order} order @returns {Child} */
function createDeliveredCell(order) {
  const { delivery, run } = order;
  if (delivery) {
    return createHtml("div", {}, formatSum(formatPower, delivery.delivered_w, delivery.coverage.reporting_site_count),
      createNote(describeSilentPower(delivery)));
  }
  if (!run) return order.ended_at && hasRun(order) ? "Unknown" : undefined;
  return createHtml("div", {}, `${formatPower(run.mean_power_w)} mean`, createNote(formatEnergy(run.energy_wh)));
}

/** @param {Order} order @param {import("./readings.js").Source} source @returns {Child} */
function createDetailCell({ delivery, run, interruption, ended_at: endedAt }, source) {
  const warnings = [
    ...(delivery?.reasons ?? []), run?.cause,
    interruption && `Order #${interruption.order_id} replaces it early, at ${formatDateTime(interruption.at)}`,
    run && run.unobserved_ms > 0 && `Excludes ${formatDuration(run.unobserved_ms)} that the center did not observe`,
  ];
  return createHtml("div", {},
    delivery && createNote(createCoverage(delivery.coverage, source), ` · ${formatSiteCoverage(delivery.coverage)}`),
    endedAt && createNote(`Ended ${formatDateTime(endedAt)}`),
    ...warnings.map((warning) => warning && createHtml("p", { class: "note warning" }, warning)));
}

/** @param {Order} order @returns {void} */
function proposeCancellation(order) {
  proposeChange({
    title: `Cancel order #${order.id}`, method: "DELETE", path: `/v1/orders/${order.id}`,
    details: [`${describeOrder(order)}. It is ${order.state}, and was placed by ${order.actor}.`],
  });
}

/** @param {Rows<Order>} orders @param {import("./readings.js").Source} source @returns {HTMLElement} */
export function createOrderTable(orders, source) {
  return createTable(orders, "No orders", [
    ["Order", createIdCell],
    ["State", (order) => createStateCell(order, source)],
    ["Scope", (order) => order.region ?? "Whole fleet"],
    ["Ordered", (order) => formatPower(order.requested_w), "number"],
    ["Delivered", createDeliveredCell, "number"],
    ["Details", (order) => createDetailCell(order, source), "wrap"],
    ["Start", (order) => formatDateTime(order.start)],
    ["Duration", (order) => (order.duration_ms ? formatExactDuration(order.duration_ms) : "Unlimited")],
    ["Actor", (order) => order.actor],
    ["", (order) => !order.ended_at && isPermitted("cancel-order")
      && createButton("Cancel", () => proposeCancellation(order)), "number"],
  ]);
}
