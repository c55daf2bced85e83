// The savings and the trading revenue of a month, open or closed, for each site that the token may read.

import { buildPath, Resource } from "../api.js";
import { createHtml, updateChildren } from "../dom.js";
import { Download } from "../download.js";
import { formatEnergy, formatMoney } from "../format.js";
import { createMonthForm, describeClosure } from "../month.js";
import { createCoverage, formatSiteCoverage, STALE_EARNINGS_AGE_MS } from "../readings.js";
import { createRowCard, REFRESH_INTERVAL_MS } from "../trade-details.js";
import { createBadge, createButton, createErrorBanner, createGroup, createMetric, createSiteLink } from "../widgets.js";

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
      coverage.reporting_site_count > 0 && `${formatEnergy(report.sold_wh)} sold`));
}

/** @param {PageContext} context @returns {Page} */
export function createEarningsPage({ clock, signal, query }) {
  const month = query.get("month") ?? clock.value.time.slice(0, 7);
  /** @type {Resource<Earnings>} */
  const report = new Resource(() => buildPath("/v1/earnings", { month, include_sites: "true" }),
    { intervalMs: REFRESH_INTERVAL_MS, signal });
  const download = new Download();
  const saveCsv = () => void download.saveFile(buildPath("/v1/earnings.csv", { month }), `earnings-${month}.csv`);
  const content = createGroup("stack");
  return {
    title: "Earnings",
    element: createGroup("stack", createHtml("h1", {}, "Earnings"),
      createMonthForm("#/earnings", { month }, "Month (in each site's time zone)"), content),
    render() {
      const { value, error } = report;
      updateChildren(content, createErrorBanner("the earnings", error ?? download.error),
        value && createTotals(value, report),
        createRowCard("Sites", createButton("Download CSV", saveCsv), report.selectRows(({ sites }) => sites ?? []), [
          ["Site", (site) => createSiteLink(site.site_id)],
          ["Region", (site) => site.region],
          ["Tariff", (site) => site.tariff],
          ["Savings", (site) => formatMoney(site.savings), "number"],
          ["Trading revenue", (site) => formatMoney(site.revenue), "number"],
          ["Sold", (site) => (site.revenue === null ? "Unknown" : formatEnergy(site.sold_wh)), "number"],
          ["Readings", (site) => createBadge(site.complete ? "complete" : "incomplete")],
        ]));
    },
  };
}
