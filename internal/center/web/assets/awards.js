// The forms that submit and amend a capacity award, the table of awards, and the report of one.

import { describeCause, describeError, sendRequest } from "./api.js";
import { proposeChange } from "./change.js";
import { createHtml } from "./dom.js";
import { encodeFile } from "./files.js";
import { formatDateTime, formatDuration, formatExactDuration, formatMoney, formatPower } from "./format.js";
import { isPermitted } from "./permissions.js";
import { createQuantityForm, createQuantityInput, FieldError, parseQuantity } from "./quantities.js";
import { getCurrentState } from "./readings.js";
import { isOpen } from "./schedules.js";
import {
  createBadge, createButton, createCard, createInput, createNote, createRegionSelect, createTable,
} from "./widgets.js";

const MINUTE_MS = 60_000;

/** @param {string} path @param {object} body @returns {Promise<any>} */
function sendQuery(path, body) {
  return sendRequest("POST", path, { body }).catch((error) => {
    throw new FieldError(describeCause(describeError(error)));
  });
}

/**
 * @param {Record<string, string>} fields @param {File | undefined} file @param {number} defaultStartMs
 * @returns {Promise<AwardInterval[]>}
 */
async function readIntervals({ up, down, start, minutes, price, time_zone: timeZone }, file, defaultStartMs) {
  const defaultPrice = price ? Number(price) : undefined;
  if (file && (up || down || start || minutes)) {
    throw new FieldError("A file replaces the powers and the times. Give one or the other.");
  }
  if (file) {
    /** @type {{intervals: AwardInterval[]}} */
    const parsed = await sendQuery("/v1/award-files",
      { csv_base64: await encodeFile(file), time_zone: timeZone || undefined });
    return parsed.intervals.map((interval) => ({ price_per_mwh: defaultPrice, ...interval }));
  }
  if (!minutes || !(up || down)) throw new FieldError("Give the minutes and at least one power, or a file.");
  const startMs = start ? Date.parse(`${start}Z`) : defaultStartMs;
  return [{
    start: new Date(startMs).toISOString(), end: new Date(startMs + Number(minutes) * MINUTE_MS).toISOString(),
    up_w: up ? await parseQuantity(up, "MW") : 0, down_w: down ? await parseQuantity(down, "MW") : 0,
    price_per_mwh: defaultPrice,
  }];
}

/**
 * Shows the reason in the form if the award does not fit, and otherwise asks for confirmation.
 * @param {Record<string, string>} fields @param {File | undefined} file @param {Award} [amended]
 * @returns {Promise<void>}
 */
async function proposeAward(fields, file, amended) {
  const intervals = await readIntervals(fields, file,
    amended?.state === "accepted" ? Date.parse(amended.total.start) : Date.now());
  const name = amended?.name ?? fields.name;
  const scope = amended ? amended.scope : fields.region || undefined;
  const durationMs = fields.duration ? Math.round(Number(fields.duration) * MINUTE_MS) : amended?.duration_ms ?? 0;
  const body = { name, scope, duration_ms: durationMs, intervals };
  /** @type {{fits: boolean, reason?: string, warnings?: string[]}} */
  const check = await sendQuery(`/v1/award-checks?amend=${Boolean(amended)}`, body);
  if (!check.fits) throw new FieldError(`It does not fit: ${check.reason}.`);
  /** @type {(field: "up_w" | "down_w") => string} */
  const formatHighest = (field) => formatPower(Math.max(...intervals.map((interval) => interval[field] ?? 0)));
  proposeChange({
    title: amended ? `Replace the rest of award ${name}` : `Sell capacity in ${scope ?? "the whole fleet"}`,
    method: amended ? "PUT" : "POST", path: amended ? `/v1/awards/${encodeURIComponent(name)}` : "/v1/awards", body,
    details: [
      `Award ${name}, ${formatDateTime(intervals[0].start)} to ${formatDateTime(intervals[intervals.length - 1].end)} UTC.`,
      `It holds up to ${formatHighest("up_w")} up and ${formatHighest("down_w")} down, `
        + `with the energy for ${formatExactDuration(durationMs)}.`,
    ],
    warnings: check.warnings ?? [],
  });
}

/** @param {() => Award | undefined} getAmended @param {string} buttonLabel @param {Child[]} awardFields @returns {HTMLElement} */
function createAwardForm(getAmended, buttonLabel, ...awardFields) {
  const input = createHtml("input", { name: "award_file", type: "file", accept: ".csv,.tsv,.txt" });
  return createQuantityForm("award-form", (fields) => proposeAward(fields, input.files?.[0], getAmended()),
    ...awardFields,
    createInput("Energy for (minutes)", { name: "duration", type: "number", min: 0.1, max: 1440, step: "any", required: awardFields.length > 0 }),
    createQuantityInput("Up (MW)", { name: "up", placeholder: "0.5 or 500kW" }),
    createQuantityInput("Down (MW)", { name: "down", placeholder: "0.5 or 500kW" }),
    createInput("Start (UTC)", { name: "start", type: "datetime-local" }),
    createInput("For (minutes)", { name: "minutes", type: "number", min: 1, step: "any" }),
    createInput("Price per MW and hour", { name: "price", type: "number", min: 0, step: "any" }),
    createHtml("label", {}, "Or a CSV file", input),
    createInput("Time zone of the file", { name: "time_zone", placeholder: "America/Chicago" }),
    createHtml("button", { class: "primary" }, buttonLabel));
}

/** @param {FleetStatus} status @returns {HTMLElement} */
export function createAwardCard(status) {
  return createCard("New award", createNote("A file has the columns start, end, up_mw, down_mw and price"),
    createAwardForm(() => undefined, "Submit award",
      createInput("Name", { name: "name", maxlength: 64, required: true }), createRegionSelect(status)));
}

/** @param {import("./api.js").Resource<Award>} award @returns {HTMLElement} */
export function createAwardAmendmentCard(award) {
  return createCard("Amend this award", createNote("It replaces all of the rest"),
    createAwardForm(() => award.value, "Amend award"));
}

/** @param {Award} award @returns {void} */
function proposeWithdrawal({ name }) {
  proposeChange({
    title: `Withdraw award ${name}`, method: "DELETE", path: `/v1/awards/${encodeURIComponent(name)}`,
    details: ["Its signal will be refused, and its capacity can be sold again."],
  });
}

/** @param {Award} award @param {import("./readings.js").Source} source @returns {Child} */
function createStateCell(award, source) {
  const { state, risk } = award;
  return createHtml("div", {}, createBadge(isOpen(award) ? getCurrentState(state, source) : state),
    risk && createHtml("p", { class: "note critical" },
      `At risk: ${formatPower(risk.missing_up_w)} up and ${formatPower(risk.missing_down_w)} down are missing from `,
      formatDateTime(risk.at), risk.call_id ? `, beside standby call ${risk.call_id}` : ""));
}

/** The link of an ended award has its ID, because a later award may reuse its name. @param {Award} award @returns {Child} */
function createAwardLink(award) {
  const reference = isOpen(award) ? award.name : `${award.name}@${award.id}`;
  return createHtml("a", { href: `#/awards?name=${encodeURIComponent(reference)}` }, `#${award.id} ${award.name}`);
}

/** @param {Rows<Award>} awards @param {import("./readings.js").Source} source @returns {HTMLElement} */
export function createAwardTable(awards, source) {
  /** @type {(award: Award, time: string) => Child} */
  const formatHeldTime = ({ total }, time) => (total.up_w || total.down_w ? formatDateTime(time) : undefined);
  return createTable(awards, "No awards", [
    ["Award", createAwardLink],
    ["State", (award) => createStateCell(award, source), "wrap"],
    ["Scope", (award) => award.scope ?? "Whole fleet"],
    ["Start", (award) => formatHeldTime(award, award.total.start)],
    ["End", (award) => formatHeldTime(award, award.total.end)],
    ["Up", ({ total }) => formatPower(total.up_w ?? 0), "number"],
    ["Down", ({ total }) => formatPower(total.down_w ?? 0), "number"],
    ["Precision", ({ total }) => total.precision?.toFixed(3), "number"],
    ["Payment", ({ total }) => (total.payment === undefined ? undefined : formatMoney(total.payment)), "number"],
    ["", (award) => isOpen(award) && isPermitted("withdraw-award")
      && createButton("Withdraw", () => proposeWithdrawal(award)), "number"],
  ]);
}

/** @param {AwardRow[]} rows @returns {HTMLElement} */
export function createReportTable(rows) {
  /** @type {(row: AwardRow, power: number) => Child} */
  const formatObserved = (row, power) => (row.observed_ms > 0 ? formatPower(power) : undefined);
  return createTable(rows, "It was withdrawn before its start", [
    ["Start", (row) => formatDateTime(row.start)],
    ["End", (row) => formatDateTime(row.end)],
    ["Status", (row) => createBadge(row.status)],
    ["Up", (row) => formatPower(row.up_w ?? 0), "number"],
    ["Available up", (row) => formatObserved(row, row.available_up_w), "number"],
    ["Down", (row) => formatPower(row.down_w ?? 0), "number"],
    ["Available down", (row) => formatObserved(row, row.available_down_w), "number"],
    ["Precision", (row) => row.precision?.toFixed(3), "number"],
    ["Lowest possible", (row) => row.precision_low?.toFixed(3), "number"],
    ["Highest possible", (row) => row.precision_high?.toFixed(3), "number"],
    ["Mileage", (row) => formatObserved(row, row.mileage_w), "number"],
    ["Payment", (row) => (row.payment === undefined ? undefined : formatMoney(row.payment)), "number"],
    ["Unobserved", (row) => (row.unobserved_ms > 0 ? formatDuration(row.unobserved_ms) : undefined), "number"],
  ]);
}

/** @param {AwardBase[]} bases @returns {HTMLElement} */
export function createBaseTable(bases) {
  return createTable(bases, "No base is fixed yet", [
    ["Start", (base) => formatDateTime(base.start)],
    ["End", (base) => formatDateTime(base.end)],
    ["Power", (base) => formatPower(base.power_w), "number"],
    ["Of which restoration", (base) => formatPower(base.restoration_w), "number"],
  ]);
}
