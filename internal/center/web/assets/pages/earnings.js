// The savings and the trading revenue of a month, open or closed, for each site that the token may read.

import { buildPath, Resource } from "../api.js";
import { createHtml, updateChildren } from "../dom.js";
import { Download } from "../download.js";
import { formatEnergy, formatMoney } from "../format.js";
import { createMonthForm, describeClosure } from "../month.js";
import { createCoverage, formatSiteCoverage, STALE_EARNINGS_AGE_MS } from "../readings.js";
import { createRowCard, REFRESH_INTERVAL_MS } from "../trade-details.js";
import {
  createBadge, createButton, createErrorBanner, createGroup, createMetric, createNote, createSiteLink,
} from "../widgets.js";

/** Says where the discharge that was not sold is counted. @param {EarningsFigures} figures @returns {HTMLElement[]} */
function createUnsoldNotes({ billed_wh: billed = 0, netted_wh: netted = 0 }) {
  return [
    ...(billed > 0 ? [createNote(`${formatEnergy(billed)} counted in savings`)] : []),
    ...(netted > 0 ? [createNote(`${formatEnergy(netted)} offset by charging in the same 5 minutes`)] : []),
  ];
}

/** @param {EarningsFigures} figures @returns {HTMLElement | false} */
function createUncertaintyNote({ uncertainty_wh: uncertainty = 0 }) {
  return uncertainty > 0 && createNote(`Up to ${formatEnergy(uncertainty)} uncertain`);
}

/** @param {Earnings} report @param {import("../readings.js").Source} source @returns {HTMLElement} */
function createTotals(report, source) {
  const { coverage, closure } = report;
  /** @type {(amount: number | null) => string} */
  const formatTotal = (amount) => formatMoney(coverage.reporting_site_count > 0 ? amount : null);
  return createGroup("metrics",
    createMetric("Savings", closure ? "closed" : "open", formatTotal(report.savings),
      coverage.site_count > 0 ? formatSiteCoverage(coverage) : "No tariff or prices",
      describeClosure(closure) ?? createCoverage(coverage, source, STALE_EARNINGS_AGE_MS)),
    createMetric("Bills without batteries", undefined, formatTotal(report.bill_without_battery)),
    createMetric("Bills with batteries", undefined, formatTotal(report.bill_with_battery)),
    createMetric("Trading revenue", undefined, formatTotal(report.revenue),
      coverage.reporting_site_count > 0 && `${formatEnergy(report.sold_wh)} sold`, ...createUnsoldNotes(report),
      createUncertaintyNote(report)));
}

/** @param {PageContext} context @returns {Page} */
export function createEarningsPage({ signal, query }) {
  // By default the center selects the month that is running in the sites' time zones.
  const month = query.get("month") ?? "";
  /** @type {Resource<Earnings>} */
  const report = new Resource(() => buildPath("/v1/earnings", { month, include_sites: "true" }),
    { intervalMs: REFRESH_INTERVAL_MS, signal });
  const download = new Download();
  const getMonth = () => report.value?.month ?? month;
  const saveCsv = () => void download.saveFile(buildPath("/v1/earnings.csv", { month: getMonth() }),
    `earnings-${getMonth()}.csv`);
  const form = createMonthForm("#/earnings", { month }, "Month (in each site's time zone)");
  const content = createGroup("stack");
  return {
    title: "Earnings",
    element: createGroup("stack", createHtml("h1", {}, "Earnings"), form, content),
    render() {
      const { value, error } = report;
      form.querySelector("input")?.setAttribute("value", getMonth());
      updateChildren(content, createErrorBanner("the earnings", error ?? download.getError(report)),
        value && createTotals(value, report),
        createRowCard("Sites", createButton("Download CSV", saveCsv), report.selectRows(({ sites }) => sites ?? []), [
          ["Site", (site) => createSiteLink(site.site_id)],
          ["Region", (site) => site.region],
          ["Tariff", (site) => site.tariff],
          ["Savings", (site) => formatMoney(site.savings), "number"],
          ["Trading revenue", (site) => formatMoney(site.revenue), "number"],
          ["Sold", (site) => (site.revenue === null ? "Unknown"
            : createHtml("div", {}, formatEnergy(site.sold_wh), ...createUnsoldNotes(site))), "number"],
          ["Readings", (site) => createHtml("div", {},
            createBadge(site.estimated ? "estimated" : site.complete ? "complete" : "incomplete"),
            createUncertaintyNote(site))],
        ]));
    },
  };
}
