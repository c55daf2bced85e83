// Orders and the standby commitment.

import { Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatEnergy } from "../format.js";
import { createOrderForm, createOrderTable } from "../orders.js";
import { createBadge, createButton, createCard, createErrorBanner, createForm, createGroup, createInput, createNote } from "../widgets.js";

/** @param {Record<string, string>} fields @returns {void} */
function proposeCommitment({ commitment_mwh: commitmentMwh }) {
  proposeChange(`Set the commitment to ${commitmentMwh} MWh`, "PATCH", "/v1/settings", { commitment_wh: Math.round(Number(commitmentMwh) * 1e6) });
}

/** @param {PageContext} context @returns {Page} */
export function createDispatchPage({ fleet, signal }) {
  /** @type {Resource<{orders: Order[]}>} */
  const orders = new Resource(() => "/v1/orders?ended_count=25", { intervalMs: 1_000, signal });
  const commitment = createNote();
  const table = createGroup("stack");
  const commitmentForm = createForm("commitment-form", proposeCommitment,
    createInput("Commitment (MWh)", { name: "commitment_mwh", type: "number", min: 0, max: 1e9, step: "any", required: true }),
    createHtml("button", { class: "primary" }, "Set"),
    createButton("Rebalance", () => proposeChange("Rebalance the shares of all sites", "POST", "/v1/rebalance", {})));
  return {
    title: "Dispatch",
    element: createGroup("stack", createGroup("heading", createHtml("h1", {}, "Dispatch"), createNote("Positive power is discharge")),
      createGroup("columns uneven",
        createCard("New order", createNote("Replaces the active order of the same scope"), createOrderForm(fleet.value)),
        createCard("Standby commitment", commitment, commitmentForm)),
      table),
    render() {
      updateChildren(commitment, `${formatEnergy(fleet.value.settings.commitment_wh)} `, createBadge(fleet.value.commitment_state));
      updateChildren(table, createErrorBanner("the orders", orders.error), createCard("Orders", undefined, createOrderTable(orders.value?.orders, orders)));
    },
  };
}
