// The audit log: who changed what, and what was refused.

import { createHtml, updateChildren } from "../dom.js";
import { formatDateTime } from "../format.js";
import { createPeriodFields, createSearchField, Pager } from "../pager.js";
import {
  createBadge, createCard, createErrorBanner, createGroup, createInput, createSiteLink, createStateSelect, createTable,
} from "../widgets.js";

/** @param {PageContext} context @returns {Page} */
export function createAuditPage(context) {
  /** @type {Pager<AuditPage>} */
  const pager = new Pager("/v1/audit", context, createSearchField("Any text"), ...createPeriodFields(),
    createInput("Actor", { name: "actor", maxlength: 64 }),
    createInput("Site ID", { name: "site_id", maxlength: 64 }),
    createStateSelect("Outcome", "outcome", ["saved", "refused", "unknown"]));
  const table = createGroup("stack");
  return {
    title: "Audit log",
    element: createGroup("stack", createHtml("h1", {}, "Audit log"), pager.filter, table),
    render() {
      updateChildren(table, createErrorBanner("the audit log", pager.page.error),
        createCard("Newest first", pager.createControls(),
          createTable(pager.page.selectRows((page) => page.records), "No record on this page matches", [
          ["Time", (record) => formatDateTime(record.time)],
          ["Actor", (record) => record.actor],
          ["Operation", (record) => record.operation],
          ["Site", (record) => record.site_id && createSiteLink(record.site_id)],
          ["Detail", (record) => record.detail, "wrap"],
          ["Previous", (record) => record.previous, "wrap"],
          ["Outcome", (record) => createBadge(record.outcome)],
          ["Reason", (record) => record.reason, "wrap"],
        ])));
    },
  };
}
