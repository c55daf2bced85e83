// Maintenance of one site: taking it out of service, and editing its registration.

import { proposeChange } from "./change.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatExactQuantity } from "./format.js";
import { createQuantityForm, createQuantityInput, parseQuantity } from "./quantities.js";
import { createButton, createCard, createInput, createNote } from "./widgets.js";

/** @param {Record<string, string>} fields @param {Site} site @param {string} path @returns {Promise<void>} */
async function proposeEdit(fields, site, path) {
  const capacity = fields.capacity_kwh ? await parseQuantity(fields.capacity_kwh, "kWh") : undefined;
  const power = fields.power_mw ? await parseQuantity(fields.power_mw, "MW") : undefined;
  /** @type {(name: string, oldValue: number, newValue: number | undefined, unit: "W" | "Wh") => Child} */
  const describeEdit = (name, oldValue, newValue, unit) => newValue !== undefined
    && `The ${name} changes from ${formatExactQuantity(oldValue, unit)} to ${formatExactQuantity(newValue, unit)}.`;
  proposeChange({
    title: `Edit ${site.id}`, method: "PATCH", path,
    body: { region: fields.region || undefined, capacity_wh: capacity, rated_power_w: power },
    details: [
      describeEdit("capacity", site.registered_capacity_wh, capacity, "Wh"),
      describeEdit("power", site.rated_power_w, power, "W"),
      fields.region && `The region changes from ${site.region} to ${fields.region}.`,
    ],
  });
}

/** @param {Site} site @param {string} path @returns {void} */
function proposeService(site, path) {
  const isReturning = site.service !== "in_service";
  proposeChange({
    title: isReturning ? `Return ${site.id} to service` : `Take ${site.id} out of service`,
    method: "PUT", path: `${path}/service`, body: { in_service: isReturning },
    details: [!isReturning && "Its share moves to other sites first. It keeps its floors and then follows no order."],
  });
}

/**
 * @param {import("./api.js").Resource<Site>} site @param {string} path
 * @returns {{element: HTMLElement, render: () => void}}
 */
export function createMaintenanceCard(site, path) {
  const service = createNote();
  const form = createQuantityForm("edit-form", async (fields) => site.value && proposeEdit(fields, site.value, path),
    createQuantityInput("Capacity (kWh)", { name: "capacity_kwh", placeholder: "Unchanged" }),
    createQuantityInput("Rated power (MW)", { name: "power_mw", placeholder: "Unchanged" }),
    createInput("Region", { name: "region", placeholder: "Unchanged", maxlength: 64 }),
    createHtml("button", { class: "primary" }, "Edit site"),
    createNote("A new region, a lower capacity or a lower power needs the site out of service."));
  return {
    element: createCard("Maintenance", service, form),
    render() {
      const label = site.value?.service === "in_service" ? "Take out of service" : "Return to service";
      updateChildren(service, createButton(label, () => site.value && proposeService(site.value, path)));
    },
  };
}
