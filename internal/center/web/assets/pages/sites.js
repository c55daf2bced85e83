// The site table. The API filters and sorts it.

import { createHtml, updateChildren } from "../dom.js";
import { formatEnergy, formatInteger, formatName, formatPower } from "../format.js";
import { createSearchField, Pager } from "../pager.js";
import { isPermitted } from "../permissions.js";
import { createFreshness, getCurrentState, getMeasuredReading, getValidCharge } from "../readings.js";
import {
  createBadge, createBar, createCard, createErrorBanner, createGroup, createInput, createRegionSelect, createSelect,
  createSiteLink, createStateSelect, createTable,
} from "../widgets.js";

const LEASE_STATES = ["live", "silent", "expired", "none", "retired"];
const CONDITIONS = [
  "below_floor", "pending_floor", "out_of_contact", "fallback", "device_fault", "battery_mismatch", "islanded",
  "draining",  "out_of_service",
];
const MARGINS_WH = [0, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000];
const SORT_OPTIONS = [
  ["", "Oldest site"], ["charge", "Lowest charge"], ["-charge", "Highest charge"],
  ["margin", "Lowest margin"], ["-margin", "Highest margin"],
];

/** @param {Site} site @returns {Child} */
function createChargeCell({ reading, floor_wh: floor, capacity_wh: usableCapacity }) {
  const charge = getValidCharge(reading);
  const capacity = reading?.installed_capacity_wh ?? usableCapacity;
  if (charge === undefined) return undefined;
  return createHtml("span", {}, createBar(charge / capacity, charge < floor ? "warning" : "good", floor / capacity),
    formatEnergy(charge));
}

/** @param {PageContext} context @returns {Page} */
export function createSitesPage(context) {
  /** @type {Pager<SitePage>} */
  const pager = new Pager("/v1/sites", context, createSearchField("Part of a site ID"),
    isPermitted("get-fleet-status") && createRegionSelect(context.fleet.value, context.query.get("region")),
    createStateSelect("Lease", "lease", LEASE_STATES),
    createSelect("Condition", "condition",
      [["", "All sites"], ["any", "Needs attention"], ...CONDITIONS.map((name) => [name, formatName(name)])]),
    createInput("Charge at most (%)", { name: "max_charge_percent", type: "number", min: 0, max: 100 }),
    createSelect("Margin at most", "max_margin_wh",
      [["", "Any"], ...MARGINS_WH.map((margin) => [String(margin), formatEnergy(margin)])]),
    createSelect("Sort by", "sort", SORT_OPTIONS));
  const table = createGroup("stack");
  return {
    title: "Sites",
    element: createGroup("stack", createHtml("h1", {}, "Sites"), pager.filter, table),
    render() {
      const { value, error } = pager.page;
      updateChildren(table, createErrorBanner("the sites", error),
        createCard(value ? `${formatInteger(value.match_count)} matching` : "Sites", pager.createControls(),
          createTable(pager.page.selectRows((page) => page.sites), "No site matches", [
          ["Site", (site) => createSiteLink(site.id)],
          ["Region", (site) => site.group ?? site.region],
          ["Lease", (site) => createBadge(getCurrentState(site.lease, pager.page))],
          ["Charge", createChargeCell],
          ["Level", ({ reading }) => reading?.level && `${reading.level.charge_percent.toFixed(1)}%`, "number"],
          ["Margin", ({ reading }) => reading?.level && formatEnergy(reading.level.margin_wh), "number"],
          ["Floor", (site) => formatEnergy(site.floor_wh), "number secondary"],
          ["Share", (site) => formatEnergy(site.confirmed_share_wh), "number secondary"],
          ["Capacity", (site) => formatEnergy(site.reading?.installed_capacity_wh ?? site.capacity_wh),
            "number secondary"],
          ["Power", ({ reading }) => reading && getMeasuredReading(reading) && formatPower(reading.power_w), "number"],
          ["Limit", ({ reading }) => reading && formatName(reading.limit), "secondary"],
          ["Conditions", ({ conditions }) => conditions && createGroup("scope", ...conditions.map(createBadge))],
          ["Reading", (site) => createFreshness(site.reading, pager.page)],
          ["Software", ({ controller }) => controller?.software_version ?? "Unknown", "secondary"],
        ])));
    },
  };
}
