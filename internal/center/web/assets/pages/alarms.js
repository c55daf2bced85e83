// The active alarms.

import { createHtml, updateChildren } from "../dom.js";
import { formatInteger, formatName } from "../format.js";
import { createCoverage, formatSiteCoverage } from "../readings.js";
import { createBadge, createCard, createErrorBanner, createGroup, createNote, createSiteLink, createTable } from "../widgets.js";

/** @param {Alarm} alarm @returns {Child} */
function createSiteList({ site_ids: siteIds, site_count: siteCount = 0 }) {
  return siteIds && createGroup("fields", ...siteIds.map(createSiteLink), siteCount > siteIds.length && `and ${formatInteger(siteCount - siteIds.length)} more`);
}

/** @param {PageContext} context @returns {Page} */
export function createAlarmsPage({ alarms }) {
  const element = createGroup("stack");
  return {
    title: "Alarms",
    element,
    render() {
      const { value, error } = alarms;
      updateChildren(element, createHtml("h1", {}, "Alarms"), createErrorBanner("the alarms", error),
        createCard("Active alarms", value && createNote(`Readings of ${formatSiteCoverage(value.coverage)} · `, createCoverage(value.coverage, alarms)),
          createTable(value?.alarms, error ? "The alarms are unknown" : "No active alarms", [
            ["Severity", (alarm) => createBadge(alarm.severity)],
            ["Alarm", (alarm) => formatName(alarm.name)],
            ["Message", (alarm) => alarm.message, "wrap"],
            ["Sites", createSiteList, "wrap"],
          ])));
    },
  };
}
