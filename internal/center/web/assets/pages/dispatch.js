// Orders and the standby commitment.

import { Resource } from "../api.js";
import { describeReserveChange, proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatEnergy, formatExactQuantity } from "../format.js";
import { createOrderForm } from "../order-form.js";
import { createOrderTable } from "../orders.js";
import { isPermitted } from "../permissions.js";
import { createQuantityForm, createQuantityInput, parseQuantity } from "../quantities.js";
import { getCurrentState } from "../readings.js";
import { createBadge, createButton, createCard, createErrorBanner, createGroup, createNote } from "../widgets.js";

/** @param {string} text @param {PageContext["fleet"]} fleet @returns {Promise<void>} */
async function proposeCommitment(text, fleet) {
  const commitment = await parseQuantity(text, "MWh");
  const { settings, share_capacity_wh: capacity } = fleet.value;
  proposeChange({
    title: `Set the commitment to ${formatExactQuantity(commitment, "Wh")}`,
    method: "PATCH", path: "/v1/settings", body: { commitment_wh: commitment },
    numbering: { expected_commitment_wh: settings.commitment_wh },
    ...describeReserveChange("commitment", settings.commitment_wh, commitment,
      commitment > capacity && `This exceeds the ${formatEnergy(capacity)} that the sites can hold.`),
  });
}

/** @returns {void} */
function proposeRebalance() {
  proposeChange({
    title: "Rebalance the shares of all sites", method: "POST", path: "/v1/rebalance", body: {},
    details: ["Shares move between sites. The commitment does not change."],
  });
}

/** @param {PageContext} context @returns {Page} */
export function createDispatchPage({ fleet, signal }) {
  /** @type {Resource<{orders: Order[]}>} */
  const orders = new Resource(() => "/v1/orders?ended_count=25", { intervalMs: 1_000, signal });
  const commitment = createNote();
  const table = createGroup("stack");
  const commitmentForm = createQuantityForm("commitment-form",
    (fields) => proposeCommitment(fields.commitment_mwh, fleet),
    createQuantityInput("Commitment (MWh)", { name: "commitment_mwh", placeholder: "600 or 0.6GWh", required: true }),
    createHtml("button", { class: "primary" }, "Set"),
    createButton("Rebalance", proposeRebalance));
  return {
    title: "Dispatch",
    element: createGroup("stack",
      createGroup("heading", createHtml("h1", {}, "Dispatch"), createNote("Positive power is discharge")),
      createGroup("columns uneven",
        isPermitted("place-order")
          && createCard("New order", createNote("Replaces the active order of the same scope"), createOrderForm(fleet)),
        createCard("Standby commitment", commitment, isPermitted("update-settings") && commitmentForm)),
      table),
    render() {
      updateChildren(commitment, `${formatEnergy(fleet.value.settings.commitment_wh)} `,
        createBadge(getCurrentState(fleet.value.commitment_state, fleet)));
      updateChildren(table, createErrorBanner("the orders", orders.error),
        createCard("Orders", undefined, createOrderTable(orders.selectRows((list) => list.orders), orders)));
    },
  };
}
