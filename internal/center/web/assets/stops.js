// Stops: the form that starts one, the list of those in force, and the sites that one has not reached.

import { Resource } from "./api.js";
import { proposeChange } from "./change.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatDateTime, formatEnergy, formatInteger } from "./format.js";
import { isPermitted } from "./permissions.js";
import { getCurrentState } from "./readings.js";
import { createStopReport } from "./stop-report.js";
import {
  appendGroupOptions, createBadge, createButton, createCard, createErrorBanner, createForm, createGroup, createInput, createTable,
} from "./widgets.js";

const PATH = "/v1/stops";

/** @param {Record<string, string>} fields @returns {void} */
function proposeStop({ stop_scope: scope, stop_reason: reason }) {
  proposeChange({
    title: `Stop ${scope === "fleet" ? "the whole fleet" : scope}`, method: "POST", path: PATH, body: { scope, reason },
    details: ["Every battery of this scope goes to 0 W until an operator resumes it. No reserve is lowered."],
    warnings: ["Peak shaving, trades and standby calls get no power from these sites. Missed energy is a shortfall."],
  });
}

/** @param {Stop} stop @returns {void} */
function proposeResumption({ id, scope, actor, reason }) {
  proposeChange({
    title: `Resume ${scope}`, method: "DELETE", path: `${PATH}/${id}`,
    details: [`This ends stop #${id} by ${actor}: ${reason}`],
    warnings: ["Open trades, standby calls and pending charging continue at once, at full power, "
      + "except at the sites that another stop contains."],
  });
}

/** @param {Pick<PageContext, "fleet" | "signal">} context @returns {{element: HTMLElement, render: () => void}} */
export function createStopPanel({ fleet, signal }) {
  /** @type {{id: number, report: Resource<StopReport>, closed: AbortController} | undefined} */
  let shown;
  /** Opens the report of a stop, or closes the open one. @param {number} [id] @returns {void} */
  function selectReport(id) {
    shown?.closed.abort();
    const closed = new AbortController();
    shown = id === undefined ? undefined : {
      id, closed,
      report: new Resource(() => `${PATH}/${id}`,
        { intervalMs: 2_000, signal: AbortSignal.any([signal, closed.signal]) }),
    };
  }

  const scopes = createHtml("datalist", { id: "stop-scopes" },
    ...["fleet", ...fleet.value.regions.map(({ name }) => name)].map((value) => createHtml("option", { value })));
  appendGroupOptions(scopes, fleet.value);
  const form = createForm("stop-form", proposeStop,
    createInput("Scope: fleet, a region, a group or site:ID",
      { name: "stop_scope", value: "fleet", list: "stop-scopes", required: true }), scopes,
    createInput("Reason", { name: "stop_reason", maxlength: 500, required: true }),
    createHtml("button", { class: "primary" }, "Stop batteries"));
  const list = createGroup("stack");
  return {
    element: createGroup("stack", list, isPermitted("stop") && form),
    render() {
      const { stops = [] } = fleet.value;
      if (!stops.some(({ id }) => id === shown?.id)) selectReport();
      updateChildren(list, stops.length > 0 && createCard("Stops in force", undefined, createTable(stops, "", [
        ["Stop", (stop) => `#${stop.id}`],
        ["Scope", (stop) => stop.scope],
        ["State", (stop) => createBadge(getCurrentState(stop.running_count > 0 ? "pending" : "enforced", fleet))],
        ["Since", (stop) => formatDateTime(stop.saved_at)],
        ["Reason", (stop) => `${stop.reason} (${stop.actor})`],
        ["May still run", (stop) => `${formatInteger(stop.running_count)} of ${formatInteger(stop.site_count)}`, "number"],
        ["Undeliverable", (stop) => formatEnergy(stop.undeliverable_reserve_wh), "number"],
        ["", ({ id }) => isPermitted("get-stop")
          && createButton("Details", () => selectReport(id === shown?.id ? undefined : id)), "number"],
        ["", (stop) => isPermitted("resume") && createButton("Resume", () => proposeResumption(stop)), "number"],
      ]), createErrorBanner("the stop", shown?.report.error),
      shown?.report.value && createStopReport(shown.report.value)));
    },
  };
}
