// The floors of one site over time. Readings hold no floors, so a chart draws only those that the page has seen.

import { MAX_WINDOW_MS } from "./chart.js";

/** The longest time for which one observation stands. A hidden page makes none. */
const MAX_OBSERVATION_AGE_MS = 5_000;

export class FloorHistory {
  /** The periods of equal floors, oldest first. @type {{startMs: number, endMs: number, floors: Floors}[]} */
  #periods = [];

  /** @param {Floors} site @param {number} timeMs The fleet's time. @returns {void} */
  addFloors({ floor_wh, client_reserve_wh, maker_minimum_wh }, timeMs) {
    const floors = { floor_wh, client_reserve_wh, maker_minimum_wh };
    const endMs = timeMs + MAX_OBSERVATION_AGE_MS;
    const last = this.#periods.at(-1);
    if (last && timeMs <= last.endMs && JSON.stringify(last.floors) === JSON.stringify(floors)) last.endMs = endMs;
    else this.#periods.push({ startMs: timeMs, endMs, floors });
    this.#periods = this.#periods.filter((period) => period.endMs > timeMs - MAX_WINDOW_MS);
  }

  /**
   * @param {string} label
   * @param {string} className
   * @param {keyof Floors} field
   * @returns {import("./chart.js").Line<Reading>}
   */
  createLine(label, className, field) {
    return {
      label, className,
      getValue: (reading) => {
        const timeMs = Date.parse(reading.timestamp);
        return this.#periods.findLast(({ startMs, endMs }) => startMs <= timeMs && timeMs <= endMs)?.floors[field];
      },
    };
  }
}
