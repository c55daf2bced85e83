// A site's plan for the next 24 hours.

import { describeCause, Resource } from "./api.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatDateTime, formatEnergy, formatPower } from "./format.js";
import { createGroup, createNote, createTable } from "./widgets.js";

/** @param {SitePlan | undefined} plan @returns {Child[]} */
function createPlanTable(plan) {
  return [
    plan && createNote(`Planned at ${formatDateTime(plan.planned_at)}`),
    createTable(plan?.intervals, "", [
      ["Start", (interval) => formatDateTime(interval.start)],
      ["Forecast load", (interval) => formatPower(interval.load_w), "number"],
      ["Power", (interval) => `${formatPower(interval.power_w)}${interval.sold ? " (sold)" : ""}`, "number"],
      ["Charge at end", (interval) => formatEnergy(interval.charge_wh), "number"],
      ["Needed for sales", ({ min_charge_wh: energy }) => (energy ? formatEnergy(energy) : undefined), "number"],
      ["Demand limit", ({ demand_limit_w: limit }) => (limit === undefined ? limit : formatPower(limit)), "number"],
    ]),
  ];
}

/**
 * Returns a card that requests the plan once it is opened.
 * @param {string} sitePath
 * @param {AbortSignal} signal
 * @returns {{element: HTMLElement, render(): void}}
 */
export function createPlanCard(sitePath, signal) {
  /** @type {Resource<SitePlan> | undefined} */
  let plan;
  const content = createGroup("stack");
  const element = createHtml("details", { class: "card" }, createHtml("summary", {}, "Plan for 24 hours"), content);
  element.ontoggle = () => {
    plan ??= new Resource(() => `${sitePath}/plan`, { intervalMs: 10_000, signal });
  };
  return {
    element,
    render() {
      const error = plan?.error;
      updateChildren(content, ...(error ? [createNote(describeCause(error))] : createPlanTable(plan?.value)));
    },
  };
}
