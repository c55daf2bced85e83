// Maintenance of one site: taking it out of service, and editing its registration.

import { proposeChange } from "./change.js";
import { createHtml, updateChildren } from "./dom.js";
import { formatExactQuantity, formatInteger } from "./format.js";
import { createQuantityForm, createQuantityInput, parseQuantity } from "./quantities.js";
import { createButton, createCard, createInput, createNote } from "./widgets.js";

/** The factor by which a rating may differ from the battery's own, or else the registered one, without a warning. */
const PLAUSIBLE_FACTOR = 1.1;

/**
 * @param {string} name
 * @param {number | undefined} newValue
 * @param {{installed?: number, registered: number}} ratings
 * @param {"W" | "Wh"} unit
 * @returns {Child}
 */
function describeDeviation(name, newValue, { installed, registered }, unit) {
  const known = installed ?? registered;
  if (!newValue || Math.max(newValue / known, known / newValue) <= PLAUSIBLE_FACTOR) return undefined;
  const source = installed ? "that the battery reports" : "that is registered";
  return `${formatExactQuantity(newValue, unit)} is ${formatInteger((100 * newValue) / known)}% of the ${name} `
    + `${source}, ${formatExactQuantity(known, unit)}.`;
}

/**
 * @param {Record<string, string>} fields @param {Site} site @param {string} path @param {string[]} regions
 * @returns {Promise<void>}
 */
async function proposeEdit(fields, site, path, regions) {
  const capacity = fields.capacity_kwh ? await parseQuantity(fields.capacity_kwh, "kWh") : undefined;
  const power = fields.power_kw ? await parseQuantity(fields.power_kw, "kW") : undefined;
  const group = fields.group === "-" ? "" : fields.group || undefined;
  /** @type {(name: string, oldValue: number, newValue: number | undefined, unit: "W" | "Wh") => Child} */
  const describeEdit = (name, oldValue, newValue, unit) => newValue !== undefined
    && `The ${name} changes from ${formatExactQuantity(oldValue, unit)} to ${formatExactQuantity(newValue, unit)}.`;
  proposeChange({
    title: `Edit ${site.id}`, method: "PATCH", path,
    body: { region: fields.region || undefined, group, capacity_wh: capacity, rated_power_w: power },
    details: [
      describeEdit("capacity", site.registered_capacity_wh, capacity, "Wh"),
      describeEdit("power", site.rated_power_w, power, "W"),
      fields.region && `The region changes from ${site.region} to ${fields.region}.`,
      group !== undefined && `The group changes from ${site.group ?? "none"} to ${group || "none"}.`,
      group === undefined && site.group && fields.region && fields.region !== site.region
        && `The site leaves its group ${site.group}.`,
    ],
    warnings: [
      describeDeviation("capacity", capacity,
        { installed: site.reading?.installed_capacity_wh, registered: site.registered_capacity_wh }, "Wh"),
      describeDeviation("power", power,
        { installed: site.reading?.installed_power_w, registered: site.rated_power_w }, "W"),
      fields.region && !regions.includes(fields.region)
        && `No region is named "${fields.region}". The existing regions are ${regions.join(", ")}.`,
    ],
  });
}

/** @type {Record<string, string>} */
const DRAIN_EXPLANATIONS = {
  holds_share: "Its share has yet to move.",
  no_contact: "It is out of contact, so its battery may be running.",
  old_release: "Its controller or a voter runs an earlier release, so its battery may start.",
  not_at_rest: "Its controller has not confirmed a measured rest.",
};

/** @param {Site} site @param {string} path @returns {void} */
function proposeService(site, path) {
  const isReturning = site.service !== "in_service";
  proposeChange({
    title: isReturning ? `Return ${site.id} to service` : `Take ${site.id} out of service`,
    method: "PUT", path: `${path}/service`, body: { in_service: isReturning },
    details: [!isReturning && "Its share moves to other sites first. Its battery then stops, and gives no backup.",
      !isReturning && "Start work on it only when it has changed from Draining to Out of service."],
  });
}

/**
 * @param {import("./api.js").Resource<Site>} site @param {string} path @param {PageContext["fleet"]} fleet
 * @returns {{element: HTMLElement, render: () => void}}
 */
export function createMaintenanceCard(site, path, fleet) {
  const service = createNote();
  const form = createQuantityForm("edit-form",
    async (fields) => site.value && proposeEdit(fields, site.value, path, fleet.value.regions.map(({ name }) => name)),
    createQuantityInput("Capacity (kWh)", { name: "capacity_kwh", placeholder: "Unchanged" }),
    createQuantityInput("Rated power (kW)", { name: "power_kw", placeholder: "Unchanged" }),
    createInput("Region", { name: "region", placeholder: "Unchanged", maxlength: 64 }),
    createInput("Group (- for none)", { name: "group", placeholder: "Unchanged", maxlength: 259 }),
    createHtml("button", { class: "primary" }, "Edit site"),
    createNote("A new region, a lower capacity or a lower power needs the site out of service."));
  return {
    element: createCard("Maintenance", service, form),
    render() {
      const label = site.value?.service === "in_service" ? "Take out of service" : "Return to service";
      const cause = site.value?.drain_cause;
      updateChildren(service, createButton(label, () => site.value && proposeService(site.value, path)),
        cause && createHtml("p", {}, `Do not start work. ${DRAIN_EXPLANATIONS[cause]}`));
    },
  };
}
