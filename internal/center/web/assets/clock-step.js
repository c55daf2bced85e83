// The card that shows a held step of the voters' clocks, and accepts it.

import { proposeChange } from "./change.js";
import { formatDateTime, formatExactDuration } from "./format.js";
import { isPermitted } from "./permissions.js";
import { createButton, createCard, createNote } from "./widgets.js";

/** @param {number} stepMs @param {string} times @returns {void} */
function proposeAcceptance(stepMs, times) {
  proposeChange({
    title: `Move calendar time ${stepMs > 0 ? "forward" : "back"} by ${formatExactDuration(Math.abs(stepMs))}`,
    method: "POST", path: "/v1/clock/acceptance", body: { step_ms: stepMs }, details: [times],
    warnings: [stepMs > 0
      ? "Orders, schedules and raises whose time has then passed end at once."
      : "Schedules pause until calendar time reaches what they have not delivered."],
  });
}

/** @param {CalendarClock | undefined} clock @returns {Child} Nothing unless a step is held. */
export function createClockStepCard(clock) {
  if (!clock?.held_step_ms) return undefined;
  const { time, held_step_ms: stepMs } = clock;
  const times = `Calendar time is ${formatDateTime(time)} UTC, and the clocks of most voters show `
    + `${formatDateTime(Date.parse(time) + stepMs)} UTC.`;
  return createCard("Held clock step",
    isPermitted("accept-clock-step") && createButton("Accept the step", () => proposeAcceptance(stepMs, times)),
    createNote(times, " If those clocks are wrong, correct them. Accept the step only if they are right."));
}
