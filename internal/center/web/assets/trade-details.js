// The settlement of one trade: its target and delivered power, its intervals and its sites.

import { buildPath, Resource } from "./api.js";
import { createChart } from "./chart.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatDateTime, formatEnergy, formatInteger, formatMoney, formatPower, HOUR_MS } from "./format.js";
import {
  createBadge, createCard, createErrorBanner, createGroup, createNote, createTable,
} from "./widgets.js";

export const REFRESH_INTERVAL_MS = 30_000;
const MAX_ROW_COUNT = 100;
/** The length of an interval in the table, the chart and the CSV file. */
export const INTERVAL_MINUTES = "5";

/** @param {SettlementRow} row @returns {HTMLElement} */
function createStatusCell(row) {
  const { status, missing_site_count: missingCount, lacks_price: lacksPrice, uncertainty_wh: uncertainty = 0 } = row;
  return createHtml("div", {}, createBadge(status),
    missingCount > 0 && createNote(`Sites without readings: ${formatInteger(missingCount)}`),
    status === "estimated" && createNote(`Within ${formatEnergy(uncertainty)}`),
    lacksPrice && createNote("Lacks a price"));
}

/** @param {MeteredEnergy} row @returns {HTMLElement} */
function createMeteredCell({ metered_wh: metered, metered_low_wh: low, metered_high_wh: high }) {
  return createHtml("div", {}, formatEnergy(metered),
    low !== undefined && high !== undefined && createNote(`${formatEnergy(low)} to ${formatEnergy(high)}`));
}

/** @type {import("./widgets.js").Column<SettlementRow>[]} */
export const SETTLEMENT_COLUMNS = [
  ["Start", (row) => formatDateTime(row.start)],
  ["End", (row) => formatDateTime(row.end)],
  ["Requested", (row) => formatEnergy(row.requested_wh), "number"],
  ["Metered", createMeteredCell, "number"],
  ["Displaced", (row) => formatEnergy(row.displaced_wh), "number"],
  ["Revenue", (row) => formatMoney(row.revenue), "number"],
  ["Status", createStatusCell],
];

/**
 * Returns a card with the first MAX_ROW_COUNT of rows.
 * @template {object} Row
 * @param {string} title
 * @param {HTMLElement} downloadButton
 * @param {Rows<Row>} rows
 * @param {import("./widgets.js").Column<Row>[]} columns
 * @returns {HTMLElement}
 */
export function createRowCard(title, downloadButton, rows, columns) {
  const rowCount = rows?.length ?? 0;
  return createCard(title, downloadButton,
    createTable(rows && rows.slice(0, MAX_ROW_COUNT), "None in this month", columns),
    rowCount > MAX_ROW_COUNT && createNote(`${MAX_ROW_COUNT} of ${formatInteger(rowCount)} rows. The CSV has all.`));
}

/** @typedef {{time: string, targetW?: number, deliveredW?: number}} PowerSample */

/** Returns each row's mean powers as a step, with a gap between rows that are apart. @param {SettlementRow[]} rows */
function listPowerSamples(rows) {
  return rows.flatMap(/** @returns {PowerSample[]} */ (row, index) => {
    const hours = (Date.parse(row.end) - Date.parse(row.start)) / HOUR_MS;
    const powers = { targetW: row.requested_wh / hours, deliveredW: row.metered_wh / hours };
    const gap = (rows[index + 1]?.start ?? row.end) === row.end ? [] : [{ time: row.end }];
    return [{ time: row.start, ...powers }, { time: row.end, ...powers }, ...gap];
  });
}

/**
 * @param {{month: string, trade: string}} query
 * @param {{intervalMs: number, signal: AbortSignal}} options
 * @param {(by: string) => HTMLElement} createDownloadButton
 * @returns {{element: HTMLElement, render(): void}}
 */
export function createTradeDetails(query, options, createDownloadButton) {
  /** @type {Resource<SettlementReport>} */
  const intervals = new Resource(
    () => buildPath("/v1/settlement", { ...query, by: "interval", interval_minutes: INTERVAL_MINUTES }), options);
  /** @type {Resource<SettlementReport>} */
  const sites = new Resource(() => buildPath("/v1/settlement", { ...query, by: "site" }), {
    ...options,
    onValue: (report) => report.sites?.sort(
      (first, second) => Number(second.status === "incomplete") - Number(first.status === "incomplete")),
  });
  const chart = createChart("Mean power", formatPower, (/** @type {PowerSample} */ sample) => sample.time, [
    { label: "Target", className: "series-reference dashed", getValue: (sample) => sample.targetW },
    { label: "Delivered", className: "series-1", getValue: (sample) => sample.deliveredW },
  ]);
  const tables = createGroup("stack");
  return {
    element: createGroup("stack", chart.element, tables),
    render() {
      const rows = intervals.value?.rows;
      if (rows?.length) {
        const [startMs, endMs] = [rows[0].start, rows[rows.length - 1].end].map(Date.parse);
        chart.render(listPowerSamples(rows), { startMs, endMs, maxGapMs: Infinity });
      }
      updateChildren(tables, createErrorBanner("the intervals and sites", intervals.error ?? sites.error),
        createRowCard("Intervals, newest first", createDownloadButton("interval"),
          intervals.selectRows((report) => report.rows.toReversed()), SETTLEMENT_COLUMNS),
        createRowCard("Sites, incomplete first", createDownloadButton("site"),
          sites.selectRows((report) => report.sites ?? []), [
            ["Site", (site) => site.site_id],
            ["Region", (site) => site.region],
            ["Battery", (site) => formatEnergy(site.battery_wh), "number"],
            ["For this trade", createMeteredCell, "number"],
            ["Status", (site) => createBadge(site.status)],
          ]));
    },
  };
}
