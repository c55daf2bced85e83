// The card that lists what a scope owes in each interval, and which claim limits a further sale.

import { Answer, createLimitCell, createWindowFields, readWindow } from "./capability.js";
import { createClaimTable, formatHeldPower } from "./claims.js";
import { createHtml } from "./dom.js";
import { formatDateTime, formatPower } from "./format.js";
import { formatSiteCoverage } from "./readings.js";
import { createCard, createForm, createGroup, createNote, createTable } from "./widgets.js";

/** @param {Position} position @returns {Child[]} */
function createAnswer({ time, coverage, claims, intervals }) {
  /** @type {(power: number) => Child} */
  const formatClaimed = (power) => (power === 0 ? undefined : formatPower(power));
  /** @type {[string, (interval: Position["intervals"][number]) => Child, "number"][]} */
  const awardColumns = claims.some(({ kind }) => kind === "award")
    ? [["Awarded", (interval) => formatHeldPower(interval.awarded_up_w, interval.awarded_down_w), "number"]] : [];
  return [
    createNote(`Computed at ${formatDateTime(time)} from ${formatSiteCoverage(coverage)}. `,
      "Powers are means of the interval. Up and Down can still be sold, each row alone."),
    createTable(intervals, "", [
      ["Start", (interval) => formatDateTime(interval.start)],
      ["Called", (interval) => formatClaimed(interval.called_w), "number"],
      ["Scheduled", (interval) => formatClaimed(interval.scheduled_w), "number"],
      ["Ordered", (interval) => formatClaimed(interval.ordered_w), "number"],
      ["Displaced", (interval) => formatClaimed(interval.displaced_w), "number"],
      ["Raises", (interval) => interval.raise_ids?.map((id) => `#${id}`).join(", ")],
      ["Up", ({ up }) => formatPower(up.power_w), "number"],
      ["Limit", ({ up }) => createLimitCell(up)],
      ["Down", ({ down }) => formatPower(down.power_w), "number"],
      ["Limit", ({ down }) => createLimitCell(down)],
      ...awardColumns,
    ]),
    createClaimTable(claims, "No claim in this window"),
  ];
}

/** @param {FleetStatus} status @param {AbortSignal} signal @returns {HTMLElement} */
export function createPositionCard(status, signal) {
  const answer = new Answer("position", signal);
  const form = createForm("position-form", (fields) => answer.showResult(readWindow(fields), createAnswer),
    ...createWindowFields(status), createHtml("button", { class: "primary" }, "Show position"));
  form.oninput = () => answer.clearResult();
  return createCard("Position", createNote("What is called, sold and ordered, and what binds a further sale"),
    createGroup("stack", form, answer.element));
}
