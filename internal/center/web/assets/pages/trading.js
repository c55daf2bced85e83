// Sold schedules, regulation signals, and what can still be sold.

import { Resource } from "../api.js";
import { createCapabilityCard } from "../capability.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatDateTime, formatExactQuantity, formatPower } from "../format.js";
import { createOfflineCard, watchOfflineDelivery } from "../offline.js";
import { listLimitWarnings } from "../order-form.js";
import { isPermitted } from "../permissions.js";
import { createPositionCard } from "../position.js";
import {
  createDirectionSelect, createQuantityForm, createQuantityInput, createSoldEnergySelect, parsePower,
} from "../quantities.js";
import {
  createAmendmentCard, createIntervalTable, createScheduleTable, createSubmissionCard, isOpen,
} from "../schedules.js";
import { createCard, createErrorBanner, createGroup, createNote, createRegionSelect, createTable } from "../widgets.js";

/** @param {Rows<Signal>} signals @returns {HTMLElement} */
function createSignalTable(signals) {
  return createTable(signals, "No signal is being sent", [
    ["Scope", (signal) => signal.region ?? "Whole fleet"],
    ["Power", (signal) => formatPower(signal.power_w), "number"],
    ["Received", (signal) => formatDateTime(signal.saved_at)],
    ["Returns to zero", (signal) => formatDateTime(signal.expires_at)],
    ["Started", (signal) => formatDateTime(signal.started_at)],
    ["Actor", (signal) => signal.actor],
  ]);
}

/** @param {Record<string, string>} fields @param {FleetStatus} status @returns {Promise<void>} */
async function proposeSignal({ signal_mw: power, direction, region, take_sold_energy: takesSold }, status) {
  const body = { power_w: await parsePower(power, direction), region, take_sold_energy: takesSold ? true : undefined };
  proposeChange({
    title: `Add ${formatExactQuantity(body.power_w, "W")} to the target of ${region || "the whole fleet"} for 10 s`,
    method: "POST", path: "/v1/signals", body,
    warnings: await listLimitWarnings({ ...body, duration_ms: 0 }, status),
  });
}

/** @param {PageContext["fleet"]} fleet @returns {HTMLElement} */
function createSignalCard(fleet) {
  return createCard("One signal value", createNote("A program sends a continuous signal through the API"),
    createQuantityForm("signal-form", (fields) => proposeSignal(fields, fleet.value),
      createDirectionSelect(),
      createQuantityInput("Power (MW)", { name: "signal_mw", placeholder: "0.5 or 500kW", required: true }),
      createRegionSelect(fleet.value), createSoldEnergySelect(), createHtml("button", {}, "Send value")));
}

/** @param {PageContext} context @returns {Page} */
export function createTradingPage({ fleet, signal, query }) {
  const selectedId = query.get("schedule");
  /** @type {Resource<{schedules: Schedule[]}>} */
  const list = new Resource(() => "/v1/schedules?ended_count=10", { intervalMs: 1_000, signal });
  /** @type {Resource<{signals: Signal[]}>} */
  const signals = new Resource(() => "/v1/signals", { intervalMs: 1_000, signal });
  /** @type {Resource<Schedule> | undefined} */
  const selected = selectedId
    ? new Resource(() => `/v1/schedules/${encodeURIComponent(selectedId)}`, { intervalMs: 1_000, signal }) : undefined;
  const offline = watchOfflineDelivery(signal);
  const tables = createGroup("stack");
  const amendmentCard = selected && isPermitted("amend-schedule") && createAmendmentCard(selected);
  const scheduleCard = selected ? amendmentCard : isPermitted("submit-schedule") && createSubmissionCard(fleet.value);
  return {
    title: "Trading",
    element: createGroup("stack",
      createGroup("heading", createHtml("h1", {}, "Trading", selected && `: schedule #${selectedId}`),
        createNote("Positive power is discharge"),
        selected && createHtml("a", { href: "#/trading" }, "Back to trading")),
      scheduleCard, tables, isPermitted("send-signal") && createSignalCard(fleet),
      createPositionCard(fleet.value, signal), createCapabilityCard(fleet.value, signal)),
    render() {
      if (amendmentCard) amendmentCard.hidden = !selected?.value || !isOpen(selected.value);
      const intervals = selected?.value && (selected.value.intervals ?? []);
      updateChildren(tables,
        createErrorBanner("the schedules and signals", list.error ?? signals.error ?? selected?.error),
        createCard("Schedules", undefined, createScheduleTable(list.selectRows((value) => value.schedules), list)),
        intervals && createCard(`Intervals of schedule #${selectedId}`, undefined, createIntervalTable(intervals)),
        createOfflineCard(offline),
        createCard("Regulation signals", undefined, createSignalTable(signals.selectRows((value) => value.signals))));
    },
  };
}
