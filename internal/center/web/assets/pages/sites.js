// The site table. The API filters it.

import { createHtml, updateChildren } from "../dom.js";
import { formatEnergy, formatInteger, formatName, formatPower } from "../format.js";
import { Pager } from "../pager.js";
import { createFreshness, getCurrentState, getMeasuredReading, getValidCharge } from "../readings.js";
import {
  createBadge, createBar, createCard, createErrorBanner, createGroup, createInput, createRegionSelect, createSiteLink, createStateSelect, createTable,
} from "../widgets.js";

const LEASE_STATES = ["live", "silent", "expired", "none", "retired"];

/** @param {Site} site @returns {Child} */
function createChargeCell({ reading, floor_wh: floor, capacity_wh: capacity }) {
  const charge = getValidCharge(reading);
  if (charge === undefined) return undefined;
  return createHtml("span", {}, createBar(charge / capacity, charge < floor ? "warning" : "good", floor / capacity), formatEnergy(charge));
}

/** @param {PageContext} context @returns {Page} */
export function createSitesPage({ fleet, signal, query }) {
  /** @type {Pager<SitePage>} */
  const pager = new Pager("/v1/sites", signal,
    createInput("Search", { name: "search", type: "search", maxlength: 64, placeholder: "Part of a site ID", value: query.get("search") ?? "" }),
    createRegionSelect(fleet.value, query.get("region")),
    createStateSelect("Lease", "lease", LEASE_STATES, query.get("lease")));
  const table = createGroup("stack");
  return {
    title: "Sites",
    element: createGroup("stack", createHtml("h1", {}, "Sites"), pager.filter, table),
    render() {
      const { value, error } = pager.page;
      updateChildren(table, createErrorBanner("the sites", error),
        createCard(value ? `${formatInteger(value.match_count)} matching` : "Sites", pager.createControls(), createTable(value?.sites, "No site matches", [
          ["Site", (site) => createSiteLink(site.id)],
          ["Region", (site) => site.region],
          ["Lease", (site) => createBadge(getCurrentState(site.lease, pager.page))],
          ["Charge", createChargeCell],
          ["Floor", (site) => formatEnergy(site.floor_wh), "number"],
          ["Share", (site) => formatEnergy(site.confirmed_share_wh), "number"],
          ["Capacity", (site) => formatEnergy(site.capacity_wh), "number"],
          ["Power", ({ reading }) => reading && getMeasuredReading(reading) && formatPower(reading.power_w), "number"],
          ["Limit", ({ reading }) => reading && formatName(reading.limit)],
          ["Reading", (site) => createFreshness(site.reading, pager.page)],
        ])));
    },
  };
}
