// The trades of a month against their metered energy, and the closing of months.

import { buildPath, Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { Download } from "../download.js";
import { formatDateTime, formatEnergy } from "../format.js";
import { createRowCard, createTradeDetails, REFRESH_INTERVAL_MS, SETTLEMENT_COLUMNS } from "../trade-details.js";
import {
  createButton, createErrorBanner, createForm, createGroup, createInput, createMetric, createSelect, readFields,
} from "../widgets.js";

/** @param {Record<string, string>} fields @returns {void} */
function proposeClosure({ month, gaps }) {
  const allowsIncomplete = gaps === "allow";
  proposeChange({
    title: `Close the month ${month}`, method: "POST", path: "/v1/closed-months",
    body: { month, allow_incomplete: allowsIncomplete },
    details: ["Later prices, tariffs and readings no longer change its settlement or its earnings."],
    warnings: ["This cannot be undone.", allowsIncomplete && "Readings and prices that are missing now stay missing."],
  });
}

/** @param {SettlementReport} report @returns {HTMLElement} */
function createTotals({ requested_wh: requested, metered_wh: metered, revenue, metered_until: until, closure }) {
  return createGroup("metrics",
    createMetric("Requested", undefined, formatEnergy(requested), "Discharge less charge"),
    createMetric("Metered", undefined, formatEnergy(metered), `Until ${formatDateTime(until)} UTC`),
    createMetric("Revenue", closure ? "closed" : "open", revenue.toFixed(2),
      closure && `Closed ${formatDateTime(closure.closed_at)} UTC by ${closure.actor}`));
}

/** @param {PageContext} context @returns {Page} */
export function createSettlementPage({ fleet, signal, query, isPermitted }) {
  const month = query.get("month") ?? fleet.value.time.slice(0, 7);
  const trade = query.get("trade") ?? undefined;
  const options = { intervalMs: REFRESH_INTERVAL_MS, signal };
  /** @type {Resource<SettlementReport>} */
  const report = new Resource(() => buildPath("/v1/settlement", { month, trade }), options);
  const download = new Download();
  /** @param {string} by @returns {HTMLElement} */
  const createDownloadButton = (by) => createButton(`CSV by ${by}`, () => void download.saveFile(
    buildPath("/v1/settlement.csv", { month, trade, by }), `${trade ?? "trades"}-${month}-by-${by}.csv`));
  const details = trade ? createTradeDetails({ month, trade }, options, createDownloadButton) : undefined;
  const monthInput = createInput("Month (UTC)",
    { name: "month", value: month, pattern: "2[01]\\d\\d-(0[1-9]|1[0-2])", placeholder: "2027-07", required: true });
  const closingFields = isPermitted("close-month") && !trade ? [
    createSelect("If readings or prices are missing", "gaps", [["refuse", "Do not close"], ["allow", "Close anyway"]]),
    createHtml("button", {}, "Close month"),
  ] : [];
  const form = createForm("settlement-form", () => proposeClosure(readFields(form)), monthInput, ...closingFields);
  monthInput.oninput = () => {
    if (form.checkValidity()) location.hash = buildPath("#/settlement", { month: readFields(form).month, trade });
  };
  const tables = createGroup("stack");
  /** @param {SettlementRow} row @returns {HTMLElement} */
  const createTradeLink = (row) =>
    createHtml("a", { href: buildPath("#/settlement", { month, trade: row.trade }) }, row.trade);
  return {
    title: "Settlement",
    element: createGroup("stack", createHtml("h1", {}, "Settlement", trade && ` of ${trade}`), form, tables,
      details?.element),
    render() {
      updateChildren(tables, createErrorBanner("the settlement", report.error ?? download.error),
        report.value && createTotals(report.value),
        createRowCard("Trades, newest first", createDownloadButton("trade"), report.value?.rows.toReversed(), [
          ["Trade", createTradeLink],
          ["Reference", (row) => row.reference],
          ["Scope", (row) => row.region ?? "Whole fleet"],
          ...SETTLEMENT_COLUMNS,
        ]));
      details?.render();
    },
  };
}
