// Limits on the summed power of a scope: the form that sets one, their states, and the sites that keep one pending.

import { Resource, sendRequest } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatDateTime, formatEnergy, formatExactQuantity, formatInteger, formatName, formatPower } from "../format.js";
import { createFileFields, formatNotes, parseFile } from "../files.js";
import { isPermitted } from "../permissions.js";
import { createQuantityForm, createQuantityInput, FieldError, parseQuantity } from "../quantities.js";
import { getCurrentState } from "../readings.js";
import {
  createBadge, createButton, createCard, createErrorBanner, createGroup, createInput, createNote, createSiteLink,
  createTable,
} from "../widgets.js";

const PATH = "/v1/limits";
const COLUMN_LABELS = { discharge_column: "Discharge column", charge_column: "Charge column" };

/** @param {LimitPowers} powers @param {(watts: number) => string} [format] @returns {string} */
function formatPowers({ discharge_w: discharge, charge_w: charge }, format = formatPower) {
  return [discharge, charge].map((power) => (power === undefined ? "–" : format(power))).join(" / ");
}

/** @param {string} discharge @param {string} charge @returns {Promise<LimitPowers>} */
async function parsePowers(discharge, charge) {
  return {
    discharge_w: discharge ? await parseQuantity(discharge, "kW") : undefined,
    charge_w: charge ? await parseQuantity(charge, "kW") : undefined,
  };
}

/** Replaces `site:ID` with that site's group or region. @param {string} scope @returns {Promise<string>} */
async function readScopePath(scope) {
  if (!scope.startsWith("site:")) return scope;
  /** @type {Site} */
  const site = await sendRequest("GET", `/v1/sites/${encodeURIComponent(scope.slice("site:".length))}`);
  return site.group || site.region;
}

/** @param {Record<string, string>} fields @param {File | undefined} file @param {Limit[]} limits @returns {Promise<void>} */
async function proposeLimit(fields, file, limits) {
  /** @type {{steps?: LimitStep[], scope?: string, notes: string[]}} */
  const { steps, scope, notes } = file ? await parseFile("/v1/limit-files", fields, file, COLUMN_LABELS) : { notes: [] };
  if (scope && scope !== fields.scope && !`${await readScopePath(fields.scope)}/`.startsWith(`${scope}/`)) {
    throw new FieldError(`The file names the scope ${scope}. Select that scope, or remove that column.`);
  }
  const body = {
    scope: fields.scope, steps, ...await parsePowers(fields.discharge, fields.charge),
    default: await parsePowers(fields.default_discharge, fields.default_charge),
  };
  const previous = limits.find(({ name }) => name === fields.name);
  /** @type {(powers: LimitPowers) => string} */
  const formatExactly = (powers) => formatPowers(powers, (power) => formatExactQuantity(power, "W"));
  proposeChange({
    title: `Limit the power of ${body.scope}`, method: "PUT", path: `${PATH}/${encodeURIComponent(fields.name)}`, body,
    details: [
      `Constant discharge / charge: ${formatExactly(body)}.`, `Default: ${formatExactly(body.default)}.`, ...formatNotes(notes),
    ],
    warnings: [
      previous && `This replaces the limit ${previous.name} on ${previous.scope}, with all of its steps. It is now `
        + `${formatExactly(previous.present)}, and its default is ${formatExactly(previous.default ?? {})}.`,
      "A limit outranks peak shaving, recharges, trades and standby calls.",
    ],
  });
}

/** @param {Limit} limit @returns {void} */
function proposeRemoval({ name, scope }) {
  proposeChange({
    title: `Remove the limit ${name}`, method: "DELETE", path: `${PATH}/${name}`,
    warnings: [`The sites of ${scope} may then use all the power that other limits leave them, at once.`],
  });
}

/** @param {string} siteId @returns {void} */
function proposeRelease(siteId) {
  proposeChange({
    title: `Release the allowance of ${siteId}`, method: "DELETE", path: `/v1/sites/${siteId}/allowance`,
    warnings: ["Confirm only if this battery is disconnected from the grid. Otherwise its limits can be exceeded."],
  });
}

/** @param {Limit} limit @returns {string} */
function describeDeadline({ state, deadline }) {
  if (deadline) return formatDateTime(deadline);
  return state === "pending" ? "None" : "–";
}

/** @param {Limit} limit @returns {string} */
function describePower({ power_w: power, site_count: siteCount, unmeasured_count: count, unmeasured_since: since }) {
  if (!count) return formatPower(power);
  const text = count < siteCount || power ? `${formatPower(power)}, and unknown at ${formatInteger(count)} sites` : "Unknown";
  return since ? `${text} since ${formatDateTime(since)}` : text;
}

/** @param {LimitReport} report @returns {HTMLElement} */
function createReportCard({ name, time, held_sites: heldSites, steps = [] }) {
  return createCard(`Limit ${name}`, createNote(`as of ${formatDateTime(time)}`),
    createTable(heldSites, "The center can move the allowance of every site", [
      ["Held site", (site) => createSiteLink(site.site_id)],
      ["Cause", (site) => formatName(site.cause)],
      ["Discharge / charge", (site) => formatPowers(site.counted), "number"],
      ["After its lease", (site) => formatPowers(site.fallback), "number"],
      ["", (site) => ["no_contact", "retired", "lost"].includes(site.cause) && isPermitted("release-allowance")
        && createButton("Release", () => proposeRelease(site.site_id)), "number"],
    ]),
    steps.length > 0 && createTable(steps.filter(({ end }) => Date.parse(end) > Date.parse(time)), "All steps have ended", [
      ["Start", (step) => formatDateTime(step.start)],
      ["End", (step) => formatDateTime(step.end)],
      ["Discharge / charge", (step) => formatPowers(step), "number"],
    ]));
}

/** @param {PageContext} context @returns {Page} */
export function createLimitsPage({ signal }) {
  /** @type {Resource<{limits: Limit[]}>} */
  const list = new Resource(() => PATH, { intervalMs: 2_000, signal });
  /** @type {{name: string, report: Resource<LimitReport>, closed: AbortController} | undefined} */
  let shown;
  /** Opens the report of a limit, or closes the open one. @param {string} [name] @returns {void} */
  function selectReport(name) {
    shown?.closed.abort();
    const closed = new AbortController();
    const options = { intervalMs: 2_000, signal: AbortSignal.any([signal, closed.signal]) };
    shown = name === undefined ? undefined : { name, closed, report: new Resource(() => `${PATH}/${name}`, options) };
  }

  const fileInput = createHtml("input", { name: "file", type: "file", accept: ".csv,.tsv,.txt" });
  const form = createQuantityForm("limit-form",
    (fields) => proposeLimit(fields, fileInput.files?.[0], list.value?.limits ?? []),
    createInput("Name", { name: "name", maxlength: 64, pattern: "[A-Za-z0-9][\\w.\\-]*", required: true }),
    createInput("Scope: fleet, a region, a group or site:ID", { name: "scope", required: true }),
    createQuantityInput("Discharge (kW)", { name: "discharge", placeholder: "No limit" }),
    createQuantityInput("Charge (kW)", { name: "charge", placeholder: "No limit" }),
    createQuantityInput("Default discharge (kW)", { name: "default_discharge", placeholder: "The constant" }),
    createQuantityInput("Default charge (kW)", { name: "default_charge", placeholder: "The constant" }),
    createHtml("label", {}, "CSV file with steps", fileInput), ...createFileFields(COLUMN_LABELS, ["MW", "kW"]),
    createHtml("button", { class: "primary" }, "Set limit"));
  const states = createGroup("stack");
  return {
    title: "Limits",
    element: createGroup("stack", createHtml("h1", {}, "Limits"), states,
      isPermitted("set-limit") && createCard("New or changed limit",
        createNote("The default applies to sites without contact, and outside the steps"), form)),
    render() {
      if (list.value && !list.value.limits.some(({ name }) => name === shown?.name)) selectReport();
      updateChildren(states, createErrorBanner("the limits", list.error), createErrorBanner("the limit", shown?.report.error),
        shown?.report.value && createReportCard(shown.report.value),
        createCard("Limits in force", undefined, createTable(list.selectRows(({ limits }) => limits), "No limits", [
          ["Limit", (limit) => limit.name],
          ["Scope", (limit) => limit.scope],
          ["State", (limit) => createBadge(getCurrentState(limit.state, list))],
          ["Discharge / charge", (limit) => formatPowers(limit.present), "number"],
          ["Excess", (limit) => formatPowers(limit.excess), "number"],
          ["Deadline", describeDeadline],
          ["Power", describePower, "number"],
          ["Held sites", (limit) => `${formatInteger(limit.held_count)} of ${formatInteger(limit.site_count)}`, "number"],
          ["Undeliverable", (limit) => formatEnergy(limit.undeliverable_reserve_wh), "number"],
          ["", ({ name }) => isPermitted("get-limit")
            && createButton("Details", () => selectReport(name === shown?.name ? undefined : name)), "number"],
          ["", (limit) => isPermitted("remove-limit") && createButton("Remove", () => proposeRemoval(limit)), "number"],
        ])));
    },
  };
}
