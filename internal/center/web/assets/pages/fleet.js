// The fleet overview.

import { buildPath, describeCause, requestRender, Resource } from "../api.js";
import { createAuthorityRenderer } from "../authority.js";
import { createChart, createWindowSelector, getTimeWindow, MAX_WINDOW_MS } from "../chart.js";
import { createClaimTable, formatClaimName } from "../claims.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatEnergy, formatInteger, formatPower } from "../format.js";
import { createOrderTable, describeSilentPower } from "../orders.js";
import { isPermitted } from "../permissions.js";
import {
  createEarningsMetric, createStatusAge, createTotalsAge, formatSiteCoverage, formatSum, getCurrentState,
} from "../readings.js";
import { createStopPanel } from "../stops.js";
import {
  createBadge, createBar, createCard, createGroup, createMetric, createNote, createPageLink, createTable,
} from "../widgets.js";

const LEASE_DURATION_MS = 30_000;
const MAX_NAMED_CLAIM_COUNT = 2;

/** @param {Totals} totals @returns {number} */
function countKnownCharges(totals) {
  return totals.reachable_count - totals.unknown_charge_count;
}

/** @param {number} energy @param {Totals} totals @returns {string} */
function formatChargeSum(energy, totals) {
  return formatSum(formatEnergy, energy, countKnownCharges(totals));
}

/** @param {FleetStatus} status @returns {string} */
function describeTarget({ target_w: target, claims = [] }) {
  if (target === undefined) return "No target";
  return `Target ${formatPower(target)} for ${claims.length > MAX_NAMED_CLAIM_COUNT
    ? `${claims.length} claims` : claims.map(formatClaimName).join(", ").toLowerCase()}`;
}

/** @param {PageContext["fleet"]} fleet @returns {HTMLElement[]} */
function createMetrics(fleet) {
  const status = fleet.value;
  const { contingency, settings } = status;
  const fleetOrder = status.orders.find((order) => order.state === "active" && !order.region);
  const isCalled = status.claims?.some((claim) => claim.kind === "standby_call");
  const leasedSurplus = status.leased_reserve_wh - status.active_commitment_wh;
  const coveredState = status.confirmed_reserve_wh < status.active_commitment_wh ? "uncertain"
    : status.commitment_state === "pending" ? "pending" : "met";
  const enforcedState = status.deficit_wh > 0 ? "deficit"
    : status.undeliverable_commitment_wh ? "undeliverable" : coveredState;
  /** @type {(title: string, state: string, energy: number, ...notes: Child[]) => HTMLElement} */
  const createReserveMetric = (title, state, energy, ...notes) =>
    createMetric(title, getCurrentState(state, fleet), formatEnergy(energy), ...notes, createStatusAge(fleet));
  const unconfirmedCommitment = contingency.shortfall_wh - (contingency.required_wh - contingency.held_wh);
  return [
    createReserveMetric("Enforced reserve", enforcedState, status.enforced_reserve_wh,
      `Commitment ${formatEnergy(settings.commitment_wh)}`,
      settings.commitment_wh !== status.active_commitment_wh
        && `Active commitment ${formatEnergy(status.active_commitment_wh)}`,
      status.undeliverable_reserve_wh !== undefined
        && `${formatEnergy(status.undeliverable_reserve_wh)} undeliverable at stopped or limited sites`,
      status.deficit_wh > 0 ? `Deficit ${formatEnergy(status.deficit_wh)}` : "Includes sites in fallback"),
    fleet.getElapsedMs() > LEASE_DURATION_MS
      ? createMetric("Leased reserve", "unknown", "Unknown", "Every known lease has run out", createStatusAge(fleet))
      : createReserveMetric("Leased reserve", leasedSurplus < 0 ? "unmet" : "met", status.leased_reserve_wh,
        `${formatEnergy(Math.abs(leasedSurplus))} ${leasedSurplus < 0 ? "below" : "above"} active commitment`,
        `${formatInteger(status.leased_count)} leased, ${formatInteger(status.expired_count)} expired`),
    createReserveMetric("Contingency", contingency.met ? "met" : "unmet", contingency.held_wh,
      `Required ${formatEnergy(contingency.required_wh)}`,
      contingency.met ? "Held beyond the commitment" : `Short by ${formatEnergy(contingency.shortfall_wh)}`,
      !contingency.met && unconfirmedCommitment > 0 && `${formatEnergy(unconfirmedCommitment)} of it is commitment`),
    createMetric("Fleet power", undefined,
      formatSum(formatPower, status.power_w, status.coverage.reporting_site_count),
      describeTarget(status),
      describeSilentPower(fleetOrder?.delivery),
      formatSiteCoverage(status.coverage), createTotalsAge(status, fleet)),
    createMetric("Tradable energy", undefined, formatChargeSum(status.tradable_wh, status),
      countKnownCharges(status) > 0 && `Of ${formatEnergy(status.charge_wh)} stored`,
      isCalled && "Excludes what the standby call is owed",
      formatSiteCoverage({ ...status.coverage, reporting_site_count: countKnownCharges(status) }),
      createTotalsAge(status, fleet)),
  ];
}

/** @param {Totals} totals @param {PageContext["fleet"]} fleet @returns {HTMLElement} */
function createReachableCell({ reachable_count: count, site_count: total }, fleet) {
  if (getCurrentState("live", fleet) === "unknown") return createBadge("unknown");
  return createHtml("span", { class: count < total / 2 && "critical" },
    createBar(count / total, count < 0.9 * total ? "warning" : "good"),
    `${formatInteger(count)} / ${formatInteger(total)}`);
}

/** @param {PageContext["fleet"]} fleet @returns {HTMLElement} */
function createRegionCard(fleet) {
  const { active, saved_change_count: savedCount, total_change_count: totalCount } = fleet.value.rebalance;
  const progress = active
    ? createNote(createBar(savedCount / totalCount, "good"),
      `Rebalancing: ${formatInteger(savedCount)} of ${formatInteger(totalCount)} share changes saved`)
    : createNote("No rebalance in progress");
  return createCard("Regions", progress, createTable(fleet.value.regions, "No sites yet", [
    ["Region", ({ name }) => createPageLink("list-sites", buildPath("#/sites", { region: name }), name)],
    ["Reachable sites", (region) => createReachableCell(region, fleet)],
    ["Enforced", (region) => formatEnergy(region.enforced_reserve_wh), "number"],
    ["Leased", (region) => formatEnergy(region.leased_reserve_wh), "number"],
    ["Tradable", (region) => formatChargeSum(region.tradable_wh, region), "number"],
    ["Power", (region) => formatSum(formatPower, region.power_w, region.coverage.reporting_site_count), "number"],
    ["Oldest reading", (region) => createTotalsAge(region, fleet)],
  ]));
}

/** @param {Resource<ClusterStatus>} cluster @returns {HTMLElement} */
function createReplicaCard({ value: status, error }) {
  if (error || !status) {
    return createCard("Replicas", undefined, createNote(error ? describeCause(error) : "Loading…"));
  }
  // Only the leader knows the state of the other replicas.
  const isFromLeader = status.node_id === status.leader_id;
  /** @type {(member: ClusterStatus["members"][number]) => string} */
  const getRole = ({ id, active, state }) => {
    if (id === status.leader_id) return "leader";
    if (state !== "voter") return state;
    if (active || id === status.node_id) return "follower";
    return isFromLeader ? "unreachable" : "not_reported";
  };
  return createCard("Replicas",
    createNote(`${status.has_quorum ? "Quorum" : "No quorum"} · term ${status.term} · from node ${status.node_id}`),
    createTable(status.members, "No replicas", [
      ["Node", (member) => createHtml("div", {}, `Node ${member.id}`, createNote(member.api_address))],
      ["Role", (member) => createBadge(getRole(member))],
      ["Log index", (member) => (isFromLeader ? formatInteger(member.match_index) : undefined), "number"],
    ]));
}

/** @param {PageContext} context @returns {Page} */
export function createFleetPage({ fleet, cluster, signal }) {
  /** @type {FleetSample[]} */
  let samples = [];
  /** @param {{samples: FleetSample[]}} series @returns {void} */
  function appendSamples(series) {
    // Samples far ahead of the present are from before a backward step of calendar time.
    const { endMs } = getTimeWindow(fleet);
    samples = samples
      .filter(({ time }) => Date.parse(time) > endMs - MAX_WINDOW_MS && Date.parse(time) < endMs + 5_000)
      .concat(series.samples);
  }
  new Resource(() => buildPath("/v1/fleet/series", { after: samples.at(-1)?.time }),
    { intervalMs: 1_000, signal, onValue: appendSamples });
  /** @type {Resource<Earnings> | undefined} */
  const earnings = isPermitted("get-earnings")
    ? new Resource(() => "/v1/earnings", { intervalMs: 10_000, signal }) : undefined;

  const charts = [
    createChart("Standby reserve", formatEnergy, (/** @type {FleetSample} */ sample) => sample.time, [
      { label: "Leased", className: "series-1", getValue: (sample) => sample.leased_reserve_wh },
      { label: "Enforced", className: "series-2", getValue: (sample) => sample.enforced_reserve_wh },
      { label: "Active commitment", className: "series-limit dashed",
        getValue: (sample) => sample.active_commitment_wh },
    ]),
    createChart("Power", formatPower, (/** @type {FleetSample} */ sample) => sample.time, [
      { label: "Target", className: "series-reference dashed", getValue: (sample) => sample.ordered_w },
      {
        label: "Delivered", className: "series-1",
        getValue: (sample) => (sample.coverage.reporting_site_count > 0 ? sample.delivered_w : undefined),
      },
      { label: "With unreachable (as stated)", className: "series-3",
        getValue: (sample) => sample.delivered_w + sample.unconfirmed_w },
    ]),
  ];
  const [heading, metrics, tables] = ["heading", "metrics", "stack"].map((className) => createGroup(className));
  const stops = createStopPanel({ fleet, signal });
  const renderAuthority = createAuthorityRenderer(signal);
  return {
    title: "Fleet",
    element: createGroup("stack", heading, stops.element, metrics,
      createGroup("columns", ...charts.map((chart) => chart.element)), tables),
    render() {
      stops.render();
      const status = fleet.value;
      for (const chart of charts) chart.render(samples, getTimeWindow(fleet));
      updateChildren(heading, createHtml("h1", {}, "Fleet"),
        createNote(`${formatInteger(status.site_count)} sites · ${formatEnergy(status.capacity_wh)} of capacity`),
        createWindowSelector(requestRender));
      updateChildren(metrics, ...createMetrics(fleet), earnings && createEarningsMetric(earnings));
      updateChildren(tables, createGroup("columns uneven", createRegionCard(fleet), createReplicaCard(cluster)),
        createCard("Claims on power now", createHtml("a", { href: "#/trading" }, "Position"),
          createClaimTable(status.claims ?? [], "No call, schedule, order or signal")),
        createCard("Active orders", createHtml("a", { href: "#/dispatch" }, "All orders"),
          createOrderTable(status.orders.filter((order) => order.state === "active"), fleet)),
        renderAuthority());
    },
  };
}
