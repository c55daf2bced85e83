// Standby calls: the form that places one, their progress, and the refill of the commitment.

import { Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import {
  formatDateTime, formatDuration, formatEnergy, formatExactDuration, formatExactQuantity, formatPower, HOUR_MS,
} from "../format.js";
import {
  createOfflineCard, createOfflineInput, createOfflineNote, describeOfflineRisk, parseOfflineDuration, watchOfflineDelivery,
} from "../offline.js";
import { isPermitted } from "../permissions.js";
import { createPriceInput, createQuantityForm, createQuantityInput, parseQuantity } from "../quantities.js";
import { createCoverage, getCurrentState } from "../readings.js";
import {
  createBadge, createBanner, createButton, createCard, createErrorBanner, createGroup, createInput, createNote,
  createTable,
} from "../widgets.js";

/** @param {{power_w: number, duration_ms: number}} call @returns {string} */
function describeCall({ power_w: power, duration_ms: durationMs }) {
  return `${formatExactQuantity(power, "W")} for ${formatExactDuration(durationMs)}`;
}

/** @param {Record<string, string>} fields @param {PageContext["fleet"]} fleet @returns {Promise<void>} */
async function proposeCall(fields, fleet) {
  const body = {
    power_w: await parseQuantity(fields.power_mw, "MW"),
    duration_ms: await parseQuantity(fields.minutes, "min"),
    refill_ms: await parseQuantity(fields.refill_minutes, "min"),
    offline_duration_ms: await parseOfflineDuration(fields),
    reference: fields.reference,
    price_per_mwh: fields.price ? Number(fields.price) : undefined,
  };
  const { active_commitment_wh: commitment, rated_power_w: ratedPower, split, settings } = fleet.value;
  const energy = Math.round((body.power_w * body.duration_ms) / HOUR_MS);
  const released = Math.min(energy, fleet.value.callable_wh);
  const freeEnergy = fleet.value.tradable_wh ?? 0;
  proposeChange({
    title: `Deliver standby energy at ${describeCall(body)}`, method: "POST", path: "/v1/standby-calls", body,
    details: [
      released > 0 ? `The commitment falls from ${formatEnergy(commitment)} to ${formatEnergy(commitment - released)}.`
        : "No share is released, and the commitment stays.",
      `It returns within ${formatExactDuration(body.refill_ms)} of the end. The call takes precedence over orders.`,
      fields.price && `Its price is ${fields.price} per MWh.`,
    ],
    warnings: [
      describeOfflineRisk(body.offline_duration_ms),
      energy > commitment && `The called ${formatEnergy(energy)} exceed the commitment. The rest needs free charge.`,
      body.power_w > ratedPower && `This exceeds the fleet's rated power of ${formatPower(ratedPower)}.`,
      split && !settings.standby_call_in_split && "The fleet is split, so the call gets only free charge.",
      energy > released + freeEnergy && `The call will lack ${formatEnergy(energy - released - freeEnergy)}: the sites in `
        + `contact can release ${formatEnergy(released)}, and have ${formatEnergy(freeEnergy)} of free charge.`,
    ],
  });
}

/** @param {StandbyCall} call @returns {void} */
function proposeEnd(call) {
  proposeChange({
    title: `End standby call #${call.id}`, method: "DELETE", path: `/v1/standby-calls/${call.id}`,
    details: [`It asks for ${describeCall(call)}, and has provisionally delivered ${formatEnergy(call.delivered_wh)}.`],
  });
}

/** @param {boolean} isAllowed @returns {void} */
function proposeCallInSplit(isAllowed) {
  proposeChange({
    title: `${isAllowed ? "Allow" : "Forbid"} calls to spend shares in a split`,
    method: "PATCH", path: "/v1/settings", body: { standby_call_in_split: isAllowed },
    warnings: [isAllowed && "A call then lowers the shares of the sites in contact although the fleet is split."],
  });
}

/** @param {StandbyCall} call @returns {boolean} */
function isOpen({ state }) {
  return state === "active" || state === "scheduled";
}

/** @param {StandbyCall} call @param {number} energy One of its results. @returns {Child} */
function createResultCell(call, energy) {
  if (call.state === "scheduled" || call.state === "cancelled") return formatEnergy(energy);
  return createHtml("div", {}, formatEnergy(energy), createNote(call.metered ? "Metered" : "Provisional"));
}

/** @param {StandbyCall} call @param {import("../readings.js").Source} source @returns {Child} */
function createDetailCell(call, source) {
  const uncertainty = call.uncertainty_wh ?? 0;
  const warnings = [
    call.obstacle && `No share can be released, because ${call.obstacle}`,
    call.suspends_orders && "Orders are suspended",
    call.unobserved_ms > 0 && `The center did not observe ${formatDuration(call.unobserved_ms)}`,
    uncertainty > 0 && `The delivered energy and the shortfall are uncertain by ${formatEnergy(uncertainty)}`,
  ];
  return createHtml("div", {}, createNote(call.reference),
    createNote(`Start ${formatDateTime(call.start)}`),
    createNote(`${isOpen(call) ? "Ends" : "Ended"} ${formatDateTime(call.end)}`),
    createOfflineNote(call),
    call.coverage && createNote(createCoverage(call.coverage, source)),
    ...warnings.filter(Boolean).map((warning) => createHtml("p", { class: "note warning" }, warning)));
}

/** @param {Refill} refill @param {string} now The fleet's calendar time. @returns {Child} */
function createRefillBanner({ missing_wh: missing, due_wh: due = 0, deadline, overrides_orders_at: overridesAt }, now) {
  const title = `${formatEnergy(missing)} of the commitment must be refilled`;
  if (!deadline || !overridesAt) return createBanner("warning", title, "The refill starts when the call ends.");
  const isOverdue = due > 0 && Date.parse(now) > Date.parse(deadline);
  return createBanner(isOverdue ? "critical" : "warning", title,
    `${formatEnergy(due)} ${isOverdue ? "is overdue since" : "is due by"} ${formatDateTime(deadline)}. `
      + `Orders yield to charging from ${formatDateTime(overridesAt)}.`);
}

/** @param {PageContext} context @returns {Page} */
export function createCallsPage({ fleet, signal }) {
  /** @type {Resource<{time: string, calls: StandbyCall[], refill?: Refill}>} */
  const list = new Resource(() => "/v1/standby-calls", { intervalMs: 1_000, signal });
  const offline = watchOfflineDelivery(signal);
  const form = createQuantityForm("call-form", (fields) => proposeCall(fields, fleet),
    createQuantityInput("Power (MW)", { name: "power_mw", placeholder: "150 or 500kW", required: true }),
    createQuantityInput("Duration (min)", { name: "minutes", placeholder: "30 or 4h", required: true }),
    createQuantityInput("Refill within (min)", { name: "refill_minutes", value: "12h", required: true }),
    createInput("Utility's reference", { name: "reference", maxlength: 128 }),
    createPriceInput(), createOfflineInput(),
    createHtml("button", { class: "primary" }, "Place call"));
  const setting = createNote();
  const progress = createGroup("stack");
  return {
    title: "Standby calls",
    element: createGroup("stack",
      createHtml("h1", {}, "Standby calls"),
      isPermitted("place-standby-call") ? createCard("New call", setting, form) : setting, progress),
    render() {
      const isAllowed = fleet.value.settings.standby_call_in_split;
      updateChildren(setting, `In a split, a call ${isAllowed ? "spends shares in contact" : "gets only free charge"} `,
        isPermitted("update-settings")
          && createButton("Change", () => proposeCallInSplit(!fleet.value.settings.standby_call_in_split)));
      updateChildren(progress, createErrorBanner("the standby calls", list.error),
        list.value?.refill && createRefillBanner(list.value.refill, list.value.time),
        createCard("Calls", undefined, createTable(list.selectRows(({ calls }) => calls), "No standby calls", [
          ["Call", (call) => `#${call.id}`],
          ["State", (call) => createBadge(isOpen(call) ? getCurrentState(call.state, list) : call.state)],
          ["Request", describeCall],
          ["Called", (call) => formatEnergy(call.called_wh), "number"],
          ["Released", (call) => formatEnergy(call.released_wh), "number"],
          ["Delivered", (call) => createResultCell(call, call.delivered_wh), "number"],
          ["Shortfall", (call) => createResultCell(call, call.shortfall_wh), "number"],
          ["Details", (call) => createDetailCell(call, list), "wrap"],
          ["", (call) => isOpen(call) && isPermitted("end-standby-call")
            && createButton("End", () => proposeEnd(call)), "number"],
        ])), createOfflineCard(offline));
    },
  };
}
