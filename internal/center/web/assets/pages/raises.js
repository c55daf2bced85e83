// Temporary raises of client reserves: the form that starts one, and their progress.

import { readScopeTotals, Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatDateTime, formatEnergy, formatExactQuantity, formatInteger } from "../format.js";
import { isPermitted } from "../permissions.js";
import { createQuantityForm, createQuantityInput, parseQuantity } from "../quantities.js";
import { getCurrentState } from "../readings.js";
import {
  createBadge, createButton, createCard, createErrorBanner, createGroup, createInput, createRegionSelect, createTable,
} from "../widgets.js";

const PATH = "/v1/reserve-raises";
/** The API resolves a typed percentage of 100 times this capacity to an integer. */
const WH_PER_PERCENT = 10_000;

/** @typedef {Pick<ReserveRaise, "reserve_wh" | "reserve_percent">} RaiseAmount */

/** @param {string} text @returns {Promise<RaiseAmount>} */
async function parseAmount(text) {
  const energy = await parseQuantity(text, "kWh", 100 * WH_PER_PERCENT);
  return text.endsWith("%") ? { reserve_percent: energy / WH_PER_PERCENT } : { reserve_wh: energy };
}

/** @param {RaiseAmount} amount @returns {string} */
function formatAmount({ reserve_wh: energy = 0, reserve_percent: percent }) {
  return percent ? `${percent}%` : formatExactQuantity(energy, "Wh");
}

/** @param {RaiseAmount} amount @param {Totals} scope @returns {Child} */
function describeExcess({ reserve_wh: energy = 0 }, { capacity_wh: capacity, site_count: siteCount }) {
  return siteCount > 0 && energy > capacity / siteCount
    && `This exceeds the batteries' mean capacity of ${formatEnergy(capacity / siteCount)}. `
      + "A battery that is too small charges to 99%, and holds no share until the raise ends.";
}

/** @param {Record<string, string>} fields @param {FleetStatus} status @returns {Promise<void>} */
async function proposeRaise({ region, reserve, ready_by: readyBy, until }, status) {
  const body = {
    ...await parseAmount(reserve), region,
    ready_by: new Date(`${readyBy}Z`).toISOString(), until: new Date(`${until}Z`).toISOString(),
  };
  proposeChange({
    title: `Raise the client reserves of ${region || "the fleet"} to at least ${formatAmount(body)}`,
    method: "POST", path: PATH, body,
    details: [
      `The sites charge by ${formatDateTime(body.ready_by)}. A higher reserve stays as it is.`,
      `The regular reserves return from ${formatDateTime(body.until)}.`,
    ],
    warnings: [
      describeExcess(body, await readScopeTotals(status, region)),
      Date.parse(body.ready_by) <= Date.parse(status.time)
        && `"Ready by" has passed: it is ${formatDateTime(status.time)} UTC. The sites charge at once, at full power.`,
    ],
  });
}

/** @param {ReserveRaise} raise @returns {void} */
function proposeEnd({ id }) {
  proposeChange({
    title: `End raise #${id}`, method: "DELETE", path: `${PATH}/${id}`,
    warnings: ["This lowers each raised site to its regular reserve, as soon as the site is reached."],
  });
}

/** @param {PageContext} context @returns {Page} */
export function createRaisesPage({ fleet, signal }) {
  /** @type {Resource<{raises: ReserveRaise[]}>} */
  const list = new Resource(() => PATH, { intervalMs: 1_000, signal });
  const timeAttributes = { type: "datetime-local", max: "9999-12-31T23:59", required: true };
  const form = createQuantityForm("raise-form", (fields) => proposeRaise(fields, fleet.value),
    createRegionSelect(fleet.value),
    createQuantityInput("Client reserve (kWh)", { name: "reserve", placeholder: "400 or 80%", required: true }),
    createInput("Ready by (UTC)", { name: "ready_by", ...timeAttributes }),
    createInput("Until (UTC)", { name: "until", ...timeAttributes }),
    createHtml("button", { class: "primary" }, "Raise reserves"));
  const progress = createGroup("stack");
  return {
    title: "Reserve raises",
    element: createGroup("stack",
      createHtml("h1", {}, "Reserve raises"),
      isPermitted("start-reserve-raise") && createCard("New temporary raise", undefined, form), progress),
    render() {
      updateChildren(progress, createErrorBanner("the raises", list.error),
        createCard("Raises", undefined, createTable(list.selectRows(({ raises }) => raises), "No temporary raises", [
          ["Raise", (raise) => `#${raise.id}`],
          ["State", (raise) => createBadge(getCurrentState(raise.state, list))],
          ["Region", (raise) => raise.region ?? "–"],
          ["Reserve", formatAmount, "number"],
          ["Ready by", (raise) => formatDateTime(raise.ready_by)],
          ["Until", (raise) => formatDateTime(raise.until)],
          ["Sites", (raise) => formatInteger(raise.site_count), "number"],
          ["Pending", (raise) => formatInteger(raise.pending_count), "number"],
          ["", (raise) => raise.state !== "ending" && isPermitted("end-reserve-raise")
            && createButton("End", () => proposeEnd(raise)), "number"],
        ])));
    },
  };
}
