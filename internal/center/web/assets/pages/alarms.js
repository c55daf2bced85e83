// The active alarms, their acknowledgement and their history.

import { Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createClockStepCard } from "../clock-step.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatDateTime, formatInteger, formatName } from "../format.js";
import { createPeriodFields, createSearchField, Pager } from "../pager.js";
import { isPermitted } from "../permissions.js";
import { createCoverage, formatSiteCoverage } from "../readings.js";
import {
  createBadge, createButton, createCard, createErrorBanner, createForm, createGroup, createInput, createNote,
  createSiteLink, createTable, readFields,
} from "../widgets.js";

/** @param {Alarm} alarm @returns {Child} */
function createScope({ regions, node_ids: nodeIds, site_ids: siteIds = [], site_count: siteCount = 0 }) {
  if (!regions && !nodeIds) return "Whole fleet";
  return createGroup("scope", ...siteIds.map(createSiteLink),
    ...[
      siteCount > siteIds.length && `and ${formatInteger(siteCount - siteIds.length)} more`,
      regions && `in ${regions.join(", ")}`, nodeIds && `Node ${nodeIds.join(", ")}`,
    ].map((text) => text && createHtml("span", {}, text)));
}

/** @param {Alarm} alarm @returns {Child} */
function createMessageCell({ message, revisions = [] }) {
  return createHtml("div", {}, message,
    ...revisions.map((revision) => createNote(`${formatDateTime(revision.time)}: ${revision.message}`)));
}

/** @param {Alarm} alarm @returns {Child} */
function describeAcknowledgement({ acknowledgement }) {
  if (!acknowledgement) return undefined;
  const { actor, time, note } = acknowledgement;
  return createHtml("div", {}, note ? `${actor}: ${note}` : actor, createNote(formatDateTime(time)));
}

/** @param {Alarm} alarm @param {HTMLFormElement} noteForm @returns {HTMLElement} */
function createAcknowledgeButton(alarm, noteForm) {
  return createButton("Acknowledge", () => {
    const { note } = readFields(noteForm);
    proposeChange({
      title: `Acknowledge alarm #${alarm.id}: ${formatName(alarm.name)}`,
      method: "POST", path: `/v1/alarms/${alarm.id}/acknowledgement`, body: { note },
      details: ["The alarm stays active. If it spreads, it needs a new acknowledgement.", note && `Note: ${note}`],
      onSaved: () => noteForm.reset(),
    });
  }, { disabled: !alarm.id });
}

/** @type {import("../widgets.js").Column<Alarm>[]} */
const COLUMNS = [
  ["Severity", (alarm) => createBadge(alarm.severity)],
  ["Alarm", (alarm) => formatName(alarm.name)],
  ["Message", createMessageCell, "wrap"],
  ["Scope", createScope, "wrap"],
  ["ID", ({ id }) => (id ? `#${id}` : undefined)],
  ["Start", ({ start }) => start && formatDateTime(start)],
];

/** @param {PageContext} context @returns {Omit<Page, "title">} */
function createHistory(context) {
  /** @type {Pager<AlarmPage>} */
  const pager = new Pager("/v1/alarm-history", context,
    createSearchField("Alarm, site, message or note"), ...createPeriodFields());
  const table = createGroup("stack");
  return {
    element: createGroup("stack", pager.filter, table),
    render() {
      const rows = pager.page.selectRows((page) => page.alarms);
      updateChildren(table, createErrorBanner("the alarm history", pager.page.error),
        createCard("History", pager.createControls(), createTable(rows, "No alarm on this page matches", [
          ...COLUMNS,
          ["End", ({ end }) => (end ? formatDateTime(end) : "Open")],
          ["Acknowledged", describeAcknowledgement, "wrap"],
        ])));
    },
  };
}

/** @param {PageContext} context @returns {Page} */
export function createAlarmsPage(context) {
  const { alarms, signal } = context;
  /** @type {Resource<CalendarClock>} */
  const clock = new Resource(() => "/v1/clock", { intervalMs: 2_000, signal });
  const active = createGroup("stack");
  const noteForm = createForm("note-form", () => {},
    createInput("Note for an acknowledgement", { name: "note", maxlength: 200, size: 40 }));
  const history = isPermitted("list-alarm-history") ? createHistory(context) : undefined;
  const canAcknowledge = isPermitted("acknowledge-alarm");
  return {
    title: "Alarms",
    element: createGroup("stack", createHtml("h1", {}, "Alarms"), noteForm, active, history?.element),
    render() {
      const { value, error } = alarms;
      noteForm.hidden = !canAcknowledge || !value?.alarms.some((alarm) => !alarm.acknowledgement);
      const coverage = value
        && createNote(`Readings of ${formatSiteCoverage(value.coverage)} · `, createCoverage(value.coverage, alarms));
      updateChildren(active, createErrorBanner("the alarms", error), createClockStepCard(clock.value), createCard(
        "Active alarms", coverage,
        createTable(alarms.selectRows((list) => list.alarms), error ? "The alarms are unknown" : "No active alarms", [
          ...COLUMNS,
          ["Acknowledged", (alarm) => describeAcknowledgement(alarm)
            ?? (canAcknowledge ? createAcknowledgeButton(alarm, noteForm) : undefined), "wrap"],
        ])));
      history?.render();
    },
  };
}
