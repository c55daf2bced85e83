// The forms that submit and amend a schedule, and the table of schedules.

import { proposeChange } from "./change.js";
import { formatClaimName } from "./claims.js";
import { createHtml } from "./dom.js";
import { createFileFields, formatNotes, parseFile } from "./files.js";
import { formatDateTime, formatEnergy, formatPower, HOUR_MS } from "./format.js";
import { createOfflineInput, createOfflineNote, describeOfflineRisk, parseOfflineDuration } from "./offline.js";
import { isPermitted } from "./permissions.js";
import { createPriceInput, createQuantityForm, FieldError } from "./quantities.js";
import { getCurrentState } from "./readings.js";
import {
  createBadge, createButton, createCard, createInput, createNote, createRegionSelect, createTable,
} from "./widgets.js";

const COLUMN_LABELS = { column: "Power column" };

/** @typedef {{intervals: ScheduleInterval[], region?: string, notes: string[]}} ParsedSchedule */

/**
 * @param {(fields: Record<string, string>, file: ParsedSchedule, offlineMs?: number) => void} onSubmit
 * @param {string} buttonLabel
 * @param {Child[]} tradeFields
 * @returns {HTMLElement}
 */
function createFileForm(onSubmit, buttonLabel, ...tradeFields) {
  const input = createHtml("input", { name: "file", type: "file", accept: ".csv,.tsv,.txt", required: true });
  return createQuantityForm("schedule-form",
    async (fields) => input.files?.[0]
      && onSubmit(fields, await parseFile("/v1/schedule-files", fields, input.files[0], COLUMN_LABELS),
        await parseOfflineDuration(fields)),
    createHtml("label", {}, "CSV file", input), ...tradeFields, createPriceInput(), createOfflineInput(),
    ...createFileFields(COLUMN_LABELS, ["MW", "kW", "MWh", "kWh"]),
    createHtml("button", { class: "primary" }, buttonLabel));
}

/** @param {string | undefined} fileRegion @param {string | undefined} region @returns {void} */
function checkRegion(fileRegion, region) {
  if (fileRegion && fileRegion !== region) {
    throw new FieldError(`The file names the region ${fileRegion}, but the sale is for ${region || "the whole fleet"}.`);
  }
}

/** @param {Record<string, string>} fields @param {ParsedSchedule} file @param {number} [offlineMs] @returns {void} */
function proposeSubmission({ reference, region, price }, { intervals, region: fileRegion, notes }, offlineMs) {
  checkRegion(fileRegion, region);
  proposeChange({
    title: `Sell a schedule in ${region || "the whole fleet"}`, method: "POST", path: "/v1/schedules",
    body: { reference, region, intervals, price_per_mwh: price ? Number(price) : undefined, offline_duration_ms: offlineMs },
    details: [`Trade ${reference}${price && `, at ${price} per MWh`}.`, ...formatNotes(notes)],
    warnings: [describeOfflineRisk(offlineMs)],
  });
}

/** @param {ScheduleInterval[]} intervals @returns {string} */
function describeIntervals(intervals) {
  /** @type {(sign: number) => string} */
  const formatSum = (sign) => formatEnergy(intervals.reduce((sum, { start, end, power_w: power }) =>
    sum + (Math.max(sign * power, 0) * (Date.parse(end) - Date.parse(start))) / HOUR_MS, 0));
  return `${formatDateTime(intervals[0].start)} to ${formatDateTime(intervals[intervals.length - 1].end)} UTC, `
    + `${formatSum(1)} of discharge and ${formatSum(-1)} of charge`;
}

/**
 * @param {Schedule} schedule Open. @param {string} price @param {ParsedSchedule} file @param {number} [offlineMs]
 * @returns {void}
 */
function proposeAmendment(schedule, price, { intervals, region: fileRegion, notes }, offlineMs) {
  const { id, reference, region, price_per_mwh: oldPrice, intervals: oldIntervals = [] } = schedule;
  checkRegion(fileRegion, region);
  proposeChange({
    title: `Replace the rest of schedule #${id}`, method: "PUT", path: `/v1/schedules/${id}`,
    body: {
      intervals, price_per_mwh: price ? Number(price) : undefined, offline_duration_ms: offlineMs,
      replaces_version: schedule.version,
    },
    details: [
      `Trade ${reference} in ${region ?? "the whole fleet"}.`,
      `Sold so far: ${describeIntervals(oldIntervals)}.`, `New file: ${describeIntervals(intervals)}.`,
      price && `The price per MWh changes from ${oldPrice ?? "none"} to ${price}.`, ...formatNotes(notes),
    ],
    warnings: [
      "Whatever was sold for the future and is not in this file will not be delivered.", describeOfflineRisk(offlineMs),
    ],
  });
}

/** @param {Schedule | Award} trade @returns {boolean} */
export function isOpen({ state }) {
  return state === "accepted" || state === "active";
}

/** @param {FleetStatus} status @returns {HTMLElement} */
export function createSubmissionCard(status) {
  return createCard("New schedule", createNote("To amend a schedule, open it in the table"),
    createFileForm(proposeSubmission, "Submit schedule",
      createInput("Trade reference", { name: "reference", maxlength: 128, required: true }),
      createRegionSelect(status)));
}

/** @param {import("./api.js").Resource<Schedule>} schedule @returns {HTMLElement} */
export function createAmendmentCard(schedule) {
  return createCard("Amend this schedule", createNote("The file replaces all of the rest"),
    createFileForm(({ price }, file, offlineMs) =>
      schedule.value && proposeAmendment(schedule.value, price, file, offlineMs), "Amend schedule"));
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
  const { state, risk, displaced_wh: displaced = 0, displacements = [], withdrawn } = schedule;
  const displacers = [...new Set(displacements.map(formatClaimName))].join(", ");
  return createHtml("div", {}, createBadge(isOpen(schedule) ? getCurrentState(state, source) : state),
    createOfflineNote(schedule),
    withdrawn && createNote(`Had sold ${formatEnergy(withdrawn.discharge_wh)} of discharge and `
      + `${formatEnergy(withdrawn.charge_wh)} of charge, ${formatDateTime(withdrawn.start)} to ${formatDateTime(withdrawn.end)}`),
    risk && createHtml("p", { class: "note critical" },
      `At risk: ${formatPower(risk.shortfall_w)} short from ${formatDateTime(risk.at)}`,
      risk.withheld_for_call_id ? `, withheld for standby call ${risk.withheld_for_call_id}` : ""),
    displacers && createHtml("p", { class: "note warning" }, `${formatEnergy(displaced)} displaced by ${displacers}`));
}

/** @param {Rows<Schedule>} schedules @param {import("./readings.js").Source} source @returns {HTMLElement} */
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
    ["", (schedule) => isOpen(schedule) && isPermitted("withdraw-schedule")
      && createButton("Withdraw", () => proposeWithdrawal(schedule)), "number"],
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
