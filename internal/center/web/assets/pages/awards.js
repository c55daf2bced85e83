// Capacity awards, and the report of one.

import { Resource } from "../api.js";
import {
  createAwardAmendmentCard, createAwardCard, createAwardTable, createBaseTable, createReportTable,
} from "../awards.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { Download } from "../download.js";
import { formatExactQuantity } from "../format.js";
import { isPermitted } from "../permissions.js";
import { createDirectionSelect, createQuantityForm, createQuantityInput, parsePower } from "../quantities.js";
import { isOpen } from "../schedules.js";
import { createButton, createCard, createErrorBanner, createGroup, createNote } from "../widgets.js";

const SHOWN_BASE_COUNT = 6;

/** @param {string} award @returns {HTMLElement} */
function createSignalCard(award) {
  /** @type {(fields: Record<string, string>) => Promise<void>} */
  const proposeSignal = async ({ signal_mw: power, direction }) => {
    const body = { award, power_w: await parsePower(power, direction) };
    proposeChange({
      title: `Add ${formatExactQuantity(body.power_w, "W")} to the base of award ${award} for 10 s`,
      method: "POST", path: "/v1/signals", body,
    });
  };
  return createCard("One signal value", createNote("A program sends a continuous signal through the API"),
    createQuantityForm("signal-form", proposeSignal, createDirectionSelect(),
      createQuantityInput("Power (MW)", { name: "signal_mw", placeholder: "0.5 or 500kW", required: true }),
      createHtml("button", {}, "Send value")));
}

/** @param {PageContext} context @returns {Page} */
export function createAwardsPage({ fleet, signal, query }) {
  const name = query.get("name") ?? "";
  const path = `/v1/awards/${encodeURIComponent(name)}`;
  /** @type {Resource<{awards: Award[]}>} */
  const list = new Resource(() => "/v1/awards?ended_count=10", { intervalMs: 1_000, signal });
  /** @type {Resource<Award> | undefined} */
  const selected = name ? new Resource(() => path, { intervalMs: 1_000, signal }) : undefined;
  const download = new Download();
  const tables = createGroup("stack");
  const changeCards = createGroup("stack",
    selected && isPermitted("amend-award") && createAwardAmendmentCard(selected),
    selected && isPermitted("send-signal") && createSignalCard(name));
  return {
    title: "Awards",
    element: createGroup("stack",
      createGroup("heading", createHtml("h1", {}, "Capacity awards", selected && `: ${name}`),
        createNote("The precision is no market's official score"),
        selected && createHtml("a", { href: "#/awards" }, "Back to awards")),
      !selected && isPermitted("submit-award") && createAwardCard(fleet.value), tables, changeCards),
    render() {
      const award = selected?.value;
      changeCards.hidden = !award || !isOpen(award);
      updateChildren(tables,
        createErrorBanner("the awards", list.error ?? selected?.error ?? download.getError(list)),
        createCard("Awards", undefined, createAwardTable(list.selectRows((value) => value.awards), list)),
        award && createCard("Report",
          createButton("Download CSV", () => download.saveFile(`${path}/report.csv`, `award-${name}.csv`)),
          createReportTable(award.rows ?? [])),
        award && isOpen(award) && createCard("Base", createNote("The signal adds to it, beside the other trades"),
          createBaseTable((award.bases ?? []).slice(-SHOWN_BASE_COUNT))));
    },
  };
}
