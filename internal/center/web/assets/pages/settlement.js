// The trades of a month against their metered energy, and the closing of months.

import { buildPath, Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { Download } from "../download.js";
import { formatDateTime, formatEnergy, formatMoney } from "../format.js";
import { createMonthForm, describeClosure } from "../month.js";
import { isPermitted } from "../permissions.js";
import { createQuantityForm, FieldError } from "../quantities.js";
import {
  createRowCard, createTradeDetails, INTERVAL_MINUTES, REFRESH_INTERVAL_MS, SETTLEMENT_COLUMNS,
} from "../trade-details.js";
import { createButton, createErrorBanner, createGroup, createMetric, createSelect, readFields } from "../widgets.js";

/** @param {HTMLFormElement} monthForm @param {boolean} allowsIncomplete @returns {void} */
function proposeClosure(monthForm, allowsIncomplete) {
  const { month } = readFields(monthForm);
  if (!monthForm.checkValidity()) throw new FieldError(`"${month}" is not a month of the form 2027-07`);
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
    createMetric("Revenue", closure ? "closed" : "open", formatMoney(revenue), describeClosure(closure)));
}

/** @param {PageContext} context @returns {Page} */
export function createSettlementPage({ fleet, signal, query }) {
  const month = query.get("month") ?? fleet.value.time.slice(0, 7);
  const trade = query.get("trade") ?? undefined;
  const options = { intervalMs: REFRESH_INTERVAL_MS, signal };
  /** @type {Resource<SettlementReport>} */
  const report = new Resource(() => buildPath("/v1/settlement", { month, trade }), options);
  const download = new Download();
  /** @param {string} by @returns {HTMLElement} */
  const createDownloadButton = (by) => createButton(`CSV by ${by}`, () => void download.saveFile(
    buildPath("/v1/settlement.csv", { month, trade, by, interval_minutes: INTERVAL_MINUTES }),
    `${trade ?? "trades"}-${month}-by-${by}.csv`));
  const details = trade ? createTradeDetails({ month, trade }, options, createDownloadButton) : undefined;
  const monthForm = createMonthForm("#/settlement", { month, trade }, "Month (UTC)");
  const closingForm = createQuantityForm("closing-form", ({ gaps }) => proposeClosure(monthForm, gaps === "allow"),
    createSelect("If readings or prices are missing", "gaps", [["refuse", "Do not close"], ["allow", "Close anyway"]]),
    createHtml("button", {}, "Close month"));
  const forms = createGroup("fields", monthForm, closingForm,
    isPermitted("get-earnings") && createHtml("a", { href: `#/earnings?month=${month}` }, "Earnings of this month"));
  const tables = createGroup("stack");
  /** @param {SettlementRow} row @returns {HTMLElement} */
  const createTradeLink = (row) =>
    createHtml("a", { href: buildPath("#/settlement", { month, trade: row.trade }) }, row.trade);
  return {
    title: "Settlement",
    element: createGroup("stack", createHtml("h1", {}, "Settlement", trade && ` of ${trade}`), forms, tables,
      details?.element),
    render() {
      closingForm.hidden = !isPermitted("close-month") || trade !== undefined || report.value?.closure !== undefined;
      const rows = report.selectRows((value) => value.rows.toReversed());
      if (details) details.element.hidden = rows === null;
      updateChildren(tables, createErrorBanner("the settlement", report.error ?? download.getError(report)),
        report.value && createTotals(report.value),
        createRowCard("Trades, newest first", createDownloadButton("trade"), rows, [
          ["Trade", createTradeLink],
          ["Reference", (row) => row.reference],
          ["Scope", (row) => row.region ?? "Whole fleet"],
          ...SETTLEMENT_COLUMNS,
        ]));
      details?.render();
    },
  };
}
