// The standby report of one UTC day.

import { buildPath, Resource } from "../api.js";
import { createHtml, updateChildren } from "../dom.js";
import { Download } from "../download.js";
import { formatDateTime, formatDuration, formatEnergy, formatTime } from "../format.js";
import {
  createBadge, createCard, createErrorBanner, createForm, createGroup, createInput, createNote, createTable, readFields,
} from "../widgets.js";

const DAY_MS = 86_400_000;
const EXPLANATION = "Each moment is compared with its own commitment. Unobserved time may hide a lower reserve.";

/** @param {StandbyReserve} reserve @returns {string} */
function formatCommitment({ min_commitment_wh: minimum, max_commitment_wh: maximum }) {
  return minimum < maximum ? `${formatEnergy(minimum)} to ${formatEnergy(maximum)}` : formatEnergy(maximum);
}

/** Lists intervals newest first, with one row for all before the records. @param {StandbyInterval[]} intervals */
function listRows(intervals) {
  const firstIndex = intervals.findLastIndex(({ status }) => status === "before_records");
  if (firstIndex < 0) return intervals.toReversed();
  return [{ ...intervals[firstIndex], start: intervals[0].start }, ...intervals.slice(firstIndex + 1)].reverse();
}

/** @param {string} path @param {string} day As YYYY-MM-DD. @returns {string} */
function buildDayPath(path, day) {
  return buildPath(path, { from: new Date(day).toISOString(), to: new Date(Date.parse(day) + DAY_MS).toISOString() });
}

/** @param {PageContext} context @returns {Page} */
export function createStandbyPage({ fleet, signal }) {
  let day = fleet.value.time.slice(0, 10);
  let download = new Download();
  /** @type {Resource<{intervals: StandbyInterval[], note?: string}>} */
  const report = new Resource(() => buildDayPath("/v1/standby-report", day), { intervalMs: 5_000, signal });
  const form = createForm("standby-form", () => download.saveFile(
    buildDayPath("/v1/standby-report.csv", day), `standby-${day}.csv`,
  ), createInput("Day (UTC)",
    { name: "day", type: "date", min: "2000-01-01", max: "9998-12-31", value: day, required: true }),
  createHtml("button", {}, "Download CSV"));
  form.oninput = () => {
    if (form.checkValidity()) day = readFields(form).day;
    download = new Download();
    report.resetValue();
  };
  const table = createGroup("stack");
  return {
    title: "Standby report",
    element: createGroup("stack", createHtml("h1", {}, "Standby report"), form, table),
    render() {
      if (!form.checkValidity()) return updateChildren(table, createNote("Choose a day from the year 2000 on."));
      const { note = "" } = report.value ?? {};
      const intervals = note ? [] : report.selectRows((value) => listRows(value.intervals));
      updateChildren(table, createErrorBanner("the report", report.error ?? download.getError(report)),
        createCard("Newest first", createNote(EXPLANATION), createTable(intervals, note, [
          ["Interval", ({ start, end }) => `${formatDateTime(start)} to ${formatTime(end)}`],
          ["Status", (interval) => createBadge(interval.status)],
          ["Commitment", ({ reserve }) => reserve && formatCommitment(reserve), "number"],
          ["Lowest enforced", ({ reserve }) => reserve && formatEnergy(reserve.min_enforced_wh), "number"],
          ["Lowest leased", ({ reserve }) => reserve && formatEnergy(reserve.min_leased_wh), "number"],
          ["Largest deficit", ({ reserve }) => reserve
            && createHtml("span", { class: reserve.max_deficit_wh > 0 && "critical" },
              formatEnergy(reserve.max_deficit_wh)), "number"],
          ["Unobserved",
            (row) => (row.status === "before_records" ? "–" : formatDuration(row.unobserved_ms)), "number"],
          ["Called", ({ reserve }) => reserve && formatEnergy(reserve.max_called_wh), "number"],
          ["Undeliverable", ({ reserve }) => reserve && formatEnergy(reserve.max_undeliverable_wh ?? 0), "number"],
        ])));
    },
  };
}
