// The form that submits or amends a schedule, and the table of schedules.

import { describeError, sendRequest } from "./api.js";
import { proposeChange } from "./change.js";
import { createHtml } from "./dom.js";
import { formatDateTime, formatEnergy, formatName, formatPower } from "./format.js";
import { createPriceInput, createQuantityForm, FieldError } from "./quantities.js";
import { getCurrentState } from "./readings.js";
import { createBadge, createButton, createInput, createRegionSelect, createSelect, createTable } from "./widgets.js";

/** @param {File} file @returns {Promise<string>} */
async function encodeFile(file) {
  return btoa(Array.from(new Uint8Array(await file.arrayBuffer()), (byte) => String.fromCharCode(byte)).join(""));
}

/** @param {Record<string, string>} fields @param {File} file @param {Schedule[]} schedules @returns {Promise<void>} */
async function proposeSchedule({ reference, region, price, time_zone: zone, date_order: order }, file, schedules) {
  const upload = { csv_base64: await encodeFile(file), time_zone: zone, date_order: order || undefined };
  /** @type {{intervals: ScheduleInterval[], notes: string[]}} */
  const { intervals, notes } = await sendRequest("POST", "/v1/schedule-files", { body: upload }).catch((error) => {
    throw new FieldError(describeError(error).reason);
  });
  const amended = schedules.find((schedule) => isOpen(schedule) && schedule.reference === reference);
  proposeChange({
    ...(amended
      ? { title: `Replace the rest of schedule #${amended.id}`, method: "PUT", path: `/v1/schedules/${amended.id}` }
      : { title: `Sell a schedule in ${region || "the whole fleet"}`, method: "POST", path: "/v1/schedules" }),
    body: { reference, region, intervals, price_per_mwh: price ? Number(price) : undefined },
    details: [
      `Trade ${reference}${price && `, at ${price} per MWh`}.`, ...notes.map((note) => `${formatName(note)}.`),
    ],
  });
}

/** @param {Schedule} schedule @returns {boolean} */
function isOpen({ state }) {
  return state === "accepted" || state === "active";
}

/** @param {FleetStatus} status @param {() => Schedule[]} listSchedules @returns {HTMLElement} */
export function createScheduleForm(status, listSchedules) {
  const input = createHtml("input", { name: "file", type: "file", accept: ".csv,.tsv,.txt", required: true });
  return createQuantityForm("schedule-form",
    async (fields) => input.files?.[0] && proposeSchedule(fields, input.files[0], listSchedules()),
    createHtml("label", {}, "CSV file", input),
    createInput("Trade reference", { name: "reference", maxlength: 128, required: true }),
    createRegionSelect(status),
    createPriceInput(),
    createInput("Time zone of the file", { name: "time_zone", placeholder: "America/Chicago" }),
    createSelect("Dates", "date_order", [["", "Detect"], ["mdy", "Month first"], ["dmy", "Day first"]]),
    createHtml("button", { class: "primary" }, "Submit schedule"));
}

/** @param {Schedule} schedule @returns {void} */
function proposeWithdrawal(schedule) {
  proposeChange({
    title: `Withdraw schedule #${schedule.id}`, method: "DELETE", path: `/v1/schedules/${schedule.id}`,
    details: [`The rest of trade ${schedule.reference} will not be delivered, and its energy can be sold again.`],
  });
}

/** @param {Schedule} schedule @param {import("./readings.js").Source} source @returns {Child} */
function createStateCell(schedule, source) {
  const { state, risk } = schedule;
  return createHtml("div", {}, createBadge(isOpen(schedule) ? getCurrentState(state, source) : state),
    risk && createHtml("p", { class: "note critical" },
      `At risk: ${formatPower(risk.shortfall_w)} short from ${formatDateTime(risk.at)}`));
}

/** @param {Schedule[] | undefined} schedules @param {import("./readings.js").Source} source @returns {HTMLElement} */
export function createScheduleTable(schedules, source) {
  return createTable(schedules, "No schedules", [
    ["Schedule", ({ id }) => createHtml("a", { href: `#/trading?schedule=${id}` }, `#${id}`)],
    ["Reference", (schedule) => schedule.reference],
    ["State", (schedule) => createStateCell(schedule, source), "wrap"],
    ["Scope", (schedule) => schedule.region ?? "Whole fleet"],
    ["Start", ({ start }) => start && formatDateTime(start)],
    ["End", ({ end }) => end && formatDateTime(end)],
    ["Discharge", (schedule) => formatEnergy(schedule.discharge_wh), "number"],
    ["Charge", (schedule) => formatEnergy(schedule.charge_wh), "number"],
    ["Price per MWh", (schedule) => schedule.price_per_mwh?.toFixed(2), "number"],
    ["Actor", (schedule) => schedule.actor],
    ["", (schedule) => isOpen(schedule) && createButton("Withdraw", () => proposeWithdrawal(schedule)), "number"],
  ]);
}

/** @param {ScheduleInterval[] | undefined} intervals @returns {HTMLElement} */
export function createIntervalTable(intervals) {
  return createTable(intervals, "It was withdrawn before its start", [
    ["Start", (interval) => formatDateTime(interval.start)],
    ["End", (interval) => formatDateTime(interval.end)],
    ["Power", (interval) => formatPower(interval.power_w), "number"],
  ]);
}
