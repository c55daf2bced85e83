// Protection against a second click that lands on a control which the first click has just shown.

/** The time for which a new or changed control is disabled. It exceeds the usual double-click interval of 500 ms. */
export const ACTIVATION_DELAY_MS = 600;

/** Makes a double click on a button count once, whatever the system's double-click interval. @returns {void} */
export function ignoreRepeatedClicks() {
  document.addEventListener("click", (event) => {
    if (event.detail > 1 && event.target instanceof Element && event.target.closest("button:not(.repeatable)")) {
      event.preventDefault();
      event.stopPropagation();
    }
  }, { capture: true });
}
