// The sites that a stop has not reached, and the trades that it affects.

import { formatClaimName } from "./claims.js";
import { formatDateTime, formatInteger, formatName } from "./format.js";
import { createGroup, createNote, createSiteLink, createTable } from "./widgets.js";

const MAX_LISTED_SITE_COUNT = 100;

/** @param {StopReport} report @returns {HTMLElement} */
export function createStopReport({ id, time, site_count: siteCount, running_sites: sites, trades }) {
  if (siteCount === 0) return createNote(`Stop #${id} stops nothing, because its scope has no site`);
  return createGroup("stack", createNote(`Stop #${id} as of ${formatDateTime(time)} UTC`),
    createTable(trades, "No open trade uses these sites", [
      ["Trade", formatClaimName],
      ["Scope", (trade) => trade.region ?? "Whole fleet"],
      ["Effect", (trade) => formatName(trade.effect)],
    ]),
    createTable(sites.slice(0, MAX_LISTED_SITE_COUNT), "Every site has confirmed a rest", [
      ["Site", (site) => createSiteLink(site.site_id)],
      ["Cause", (site) => formatName(site.cause)],
      ["What it may still do", (site) => site.activity],
    ]),
    sites.length > MAX_LISTED_SITE_COUNT
      && createNote(`${formatInteger(sites.length)} sites may still run. "zephra stops show ${id}" lists all.`));
}
