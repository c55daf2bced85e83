// The table of orders, and the form that places one.

import { proposeChange } from "./change.js";
import { createHtml } from "./dom.js";
import { formatDateTime, formatDuration, formatName, formatPower } from "./format.js";
import { createCoverage, formatSiteCoverage } from "./readings.js";
import { createBadge, createButton, createForm, createInput, createNote, createRegionSelect, createSelect, createTable } from "./widgets.js";

// Orders are numbered, so that a delayed one cannot replace a newer one from this tab.
const source = crypto.randomUUID();
let sequence = 0;

/** @param {Order[] | undefined} orders @param {import("./readings.js").Source} resource @returns {HTMLElement} */
export function createOrderTable(orders, resource) {
  return createTable(orders, "No orders", [
    ["Order", (order) => `#${order.id}`],
    ["State", (order) => createBadge(order.state)],
    ["Scope", (order) => order.region ?? "Whole fleet"],
    ["Ordered", (order) => formatPower(order.requested_w), "number"],
    ["Delivered", ({ delivery }) => delivery && formatPower(delivery.delivered_w), "number"],
    ["Oldest reading", ({ delivery }) => delivery && createHtml("div", {},
      createNote(createCoverage(delivery.coverage, resource), ` · ${formatSiteCoverage(delivery.coverage)}`),
      ...(delivery.reasons ?? []).map((reason) => createHtml("p", { class: "note warning" }, reason))), "wrap"],
    ["Start", (order) => formatDateTime(order.start)],
    ["Duration", (order) => (order.duration_ms ? formatDuration(order.duration_ms) : "Unlimited")],
    ["Actor", (order) => order.actor],
    ["", ({ id, state }) => ["active", "scheduled"].includes(state)
      && createButton("Cancel", () => proposeChange(`Cancel order #${id}`, "DELETE", `/v1/orders/${id}`)), "number"],
  ]);
}

/** @param {Record<string, string>} fields @returns {void} */
function proposeOrder({ direction, power_mw: powerMw, region, minutes, start }) {
  const description = `${formatName(direction)} ${powerMw} MW in ${region || "the whole fleet"}${start && ` from ${formatDateTime(`${start}Z`)} UTC`}`;
  proposeChange(`${description} ${minutes ? `for ${minutes} min` : "until cancelled"}`, "POST", "/v1/orders", {
    power_w: Math.round(Number(powerMw) * (direction === "charge" ? -1e6 : 1e6)),
    duration_ms: Number(minutes) * 60_000,
    start: start ? new Date(`${start}Z`).toISOString() : undefined,
    region, source, sequence: ++sequence,
  });
}

/** @param {FleetStatus} status @returns {HTMLElement} */
export function createOrderForm(status) {
  return createForm("order-form", proposeOrder,
    createSelect("Direction", "direction", [["discharge", "Discharge"], ["charge", "Charge"]]),
    createInput("Power (MW)", { name: "power_mw", type: "number", min: 0, max: 1e6, step: "any", required: true }),
    createRegionSelect(status),
    createInput("Duration (min)", { name: "minutes", type: "number", min: 1, max: 525_600, value: 15, placeholder: "Unlimited" }),
    createInput("Start (UTC; empty for now)", { name: "start", type: "datetime-local", max: "9999-12-31T23:59" }),
    createHtml("button", { class: "primary" }, "Place order"));
}
