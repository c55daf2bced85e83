// The claims of the position: calls, awards, schedules, orders, signals, raises and the reserve.

import { formatDateTime, formatEnergy, formatName, formatPower } from "./format.js";
import { createTable } from "./widgets.js";

/** @param {Pick<Claim, "kind" | "id">} claim @returns {string} */
export function formatClaimName({ kind, id }) {
  return id ? `${formatName(kind)} #${id}` : formatName(kind);
}

/** @param {number} [up] @param {number} [down] @returns {string | undefined} */
export function formatHeldPower(up = 0, down = 0) {
  return up + down > 0 ? `${formatPower(up)} up, ${formatPower(down)} down` : undefined;
}

/** @param {Claim[]} claims @param {string} emptyText @returns {HTMLElement} */
export function createClaimTable(claims, emptyText) {
  return createTable(claims, emptyText, [
    ["Claim", formatClaimName],
    ["Scope", ({ kind, region }) => region ?? (kind === "reserve_raise" ? "Its sites" : "Whole fleet")],
    ["Start", ({ start }) => start && formatDateTime(start)],
    ["End", ({ end }) => end && formatDateTime(end)],
    ["Power", (claim) => (claim.power_w ? formatPower(claim.power_w) : formatHeldPower(claim.up_w, claim.down_w)), "number"],
    ["Energy", ({ energy_wh: energy }) => (energy ? formatEnergy(energy) : undefined), "number"],
  ]);
}
