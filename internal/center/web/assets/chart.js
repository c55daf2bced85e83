// Time-series line charts in SVG, with a legend that shows the values under the pointer.

import { createHtml, createSvg, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { createButton, createCard, createGroup } from "./widgets.js";

const HEIGHT = 220;
const MARGIN = { left: 72, right: 10, top: 10, bottom: 24 };
/** Samples arrive every 2 s. A line is interrupted where they are further apart than this. */
const MAX_GAP_MS = 7_000;
const WINDOWS_MS = [300_000, 900_000, 3_600_000];
export const MAX_WINDOW_MS = Math.max(...WINDOWS_MS);

let windowMs = WINDOWS_MS[0];

/** @typedef {{startMs: number, endMs: number, maxGapMs?: number}} TimeWindow */
/**
 * @template Sample
 * @typedef {{label: string, className: string, getValue: (sample: Sample) => number | undefined}} Line
 */

/** Returns the selected window, which ends at the present time. @param {Clock} clock @returns {TimeWindow} */
export function getTimeWindow(clock) {
  const endMs = Date.parse(clock.value.time) + clock.getElapsedMs();
  return { startMs: endMs - windowMs, endMs };
}

/** @param {() => void} onChange @returns {HTMLElement} */
export function createWindowSelector(onChange) {
  return createGroup("segmented", ...WINDOWS_MS.map((optionMs) => createButton(`${optionMs / 60_000} min`, () => {
    windowMs = optionMs;
    onChange();
  }, { "aria-pressed": String(optionMs === windowMs) })));
}

/**
 * Returns multiples of 1, 2 or 5 times a power of ten that span zero and values.
 * @param {number[]} values
 * @returns {number[]}
 */
function computeValueTicks(values) {
  const minimum = Math.min(0, ...values);
  const maximum = Math.max(1_000, ...values);
  const minimumStep = (maximum - minimum) / 5;
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
  const first = Math.floor(minimum / step);
  return Array.from({ length: Math.ceil((1.02 * maximum) / step) - first + 1 }, (_, index) => (first + index) * step);
}

/**
 * @template Sample
 * @param {string} title
 * @param {(value: number) => string} formatValue
 * @param {(sample: Sample) => string} getTimestamp
 * @param {Line<Sample>[]} lines
 * @returns {{element: HTMLElement, render(samples: Sample[], timeWindow: TimeWindow): void}}
 */
export function createChart(title, formatValue, getTimestamp, lines) {
  const plot = createGroup("plot");
  const legend = createGroup("legend");
  const caption = createHtml("span", { class: "note" });
  /** @type {number | undefined} */
  let pointerX;
  let repeatRender = () => {};
  plot.onpointermove = plot.onpointerleave = (event) => {
    pointerX = event.type === "pointermove" ? event.clientX - plot.getBoundingClientRect().left : undefined;
    repeatRender();
  };

  /** @param {Sample[]} samples @param {TimeWindow} timeWindow @returns {void} */
  function render(samples, timeWindow) {
    repeatRender = () => render(samples, timeWindow);
    const { startMs, endMs, maxGapMs = MAX_GAP_MS } = timeWindow;
    const right = plot.clientWidth - MARGIN.right;
    const bottom = HEIGHT - MARGIN.bottom;
    /** @type {(timeMs: number) => number} */
    const scaleTime = (timeMs) => MARGIN.left + ((timeMs - startMs) / (endMs - startMs)) * (right - MARGIN.left);
    const points = samples.flatMap((sample) => {
      const timeMs = Date.parse(getTimestamp(sample));
      return timeMs < startMs
        ? [] : { timeMs, x: scaleTime(timeMs), values: lines.map((line) => line.getValue(sample)) };
    });
    const ticks = computeValueTicks(points.flatMap((point) => point.values.map((value) => value ?? 0)));
    /** @type {(value: number) => number} */
    const scaleValue = (value) =>
      bottom - ((value - ticks[0]) / (ticks[ticks.length - 1] - ticks[0])) * (bottom - MARGIN.top);
    /** @type {(lineIndex: number) => string} */
    const buildPathData = (lineIndex) => points.map(({ timeMs, x, values }, index) => {
      const value = values[lineIndex];
      const previous = points[index - 1];
      const isConnected = previous?.values[lineIndex] !== undefined && timeMs - previous.timeMs <= maxGapMs;
      return value === undefined
        ? "" : `${isConnected ? "L" : "M"}${x.toFixed(1)} ${scaleValue(value).toFixed(1)}${isConnected ? "" : "h0"}`;
    }).join("");
    const timeStepMs = (endMs - startMs) / 5;
    const timeTicks = [0, 1, 2, 3, 4].map((index) => (Math.ceil(startMs / timeStepMs) + index) * timeStepMs);
    const selected = points.findLast((point) => point.x <= (pointerX ?? Infinity)) ?? points.at(0);

    updateChildren(plot, createSvg("svg", { height: HEIGHT, role: "img", "aria-label": `${title} over time` },
      ...ticks.map((tick) => createSvg("g", { transform: `translate(0 ${Math.round(scaleValue(tick)) + 0.5})` },
        createSvg("line", { x1: MARGIN.left, x2: right }),
        createSvg("text", { x: MARGIN.left - 8, y: 4, "text-anchor": "end" }, tick === 0 ? "0" : formatValue(tick)))),
      ...timeTicks.map((tick) => createSvg("text", { x: scaleTime(tick), y: HEIGHT - 5, "text-anchor": "middle" },
        formatTime(tick).slice(0, 5))),
      ...lines.map((line, index) => createSvg("path", { class: line.className, d: buildPathData(index) })).reverse(),
      pointerX !== undefined && selected
        && createSvg("line", { class: "cursor", x1: selected.x, x2: selected.x, y1: MARGIN.top, y2: bottom })));
    updateChildren(caption, selected ? `Values at ${formatTime(selected.timeMs)}` : "No samples in this window");
    updateChildren(legend, ...lines.map((line, index) => {
      const value = selected?.values[index];
      return createHtml("span", {}, createHtml("i", { class: line.className }), line.label,
        createHtml("b", {}, value === undefined ? "–" : formatValue(value)));
    }));
  }

  return { element: createCard(title, caption, legend, plot), render };
}
