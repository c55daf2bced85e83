// The dialog that confirms a change, sends it, and follows its outcome: saved, refused or unknown (R3).

import { describeError, requestRefresh, Resource, sendRequest } from "./api.js";
import { ACTIVATION_DELAY_MS } from "./clicks.js";
import { createHtml, getElement, updateChildren } from "./dom.js";
import { formatExactQuantity } from "./format.js";
import { createStopReport } from "./stop-report.js";
import { createBadge, createButton, createGroup } from "./widgets.js";

const EXPLANATIONS = {
  saved: "A majority of replicas has the change. Sites have yet to apply it.",
  pending: "The change is saved. Batteries must still charge or stop, or shares or sites must still move.",
  enforced: "The change is in effect.",
  partly_superseded: "Later changes overwrote a part of the change. The rest is in effect.",
  superseded: "The change is no longer in effect. A later change replaced it.",
  cancelled: "The order, schedule or call was cancelled.",
  completed: "The order, schedule, signal, call or raise has reached its end.",
};

/** The states of a saved change that a repetition of its request would not put back into effect. */
const ENDED_STATES = ["partly_superseded", "superseded", "cancelled", "completed"];

/** Marks the refusal of a change that would end a stop or a limit for sites. */
const FREE_SITES_HINT = "with free_sites";

/**
 * @typedef {object} Proposal
 * @property {string} title
 * @property {string} method
 * @property {string} path
 * @property {object} [body]
 * @property {object} [numbering] Fields of the body that differ between otherwise equal changes.
 * @property {Child[]} [details] What the change does, such as its old and new values.
 * @property {Child[]} [warnings] What the operator may not intend.
 * @property {() => void} [onSaved]
 */

/**
 * Returns the details and warnings of a change of a reserve.
 * @param {string} name
 * @param {number} oldWh
 * @param {number} newWh
 * @param {Child[]} warnings
 * @returns {Pick<Proposal, "details" | "warnings">}
 */
export function describeReserveChange(name, oldWh, newWh, ...warnings) {
  const lowering = newWh < oldWh && `This lowers the ${name} by ${formatExactQuantity(oldWh - newWh, "Wh")}.`;
  return {
    details: [`From ${formatExactQuantity(oldWh, "Wh")} to ${formatExactQuantity(newWh, "Wh")}.`],
    warnings: [lowering, ...warnings],
  };
}

/** @param {Child[]} texts @param {string} [className] @returns {HTMLElement[]} */
function createParagraphs(texts, className) {
  return texts.filter(Boolean).map((text) => createHtml("p", { class: className }, text));
}

/** @returns {HTMLDialogElement} */
function getDialog() {
  return /** @type {HTMLDialogElement} */ (getElement("change"));
}

/** Closes the dialog, unless it awaits the outcome of its request. @returns {void} */
export function closeChangeDialog() {
  const dialog = getDialog();
  if (dialog.dispatchEvent(new Event("cancel", { cancelable: true }))) dialog.close();
}

/** @param {Proposal} proposal @returns {void} */
export function proposeChange({ title, method, path, body, numbering, details = [], warnings = [], onSaved }) {
  const dialog = getDialog();
  if (dialog.open) return;
  // The tab keeps a request until its outcome is known. An equal change repeats it, even after a reload.
  const storageKey = `zephra.unresolved ${method} ${path} ${JSON.stringify(body)}`;
  const unresolved = sessionStorage.getItem(storageKey);
  const newestStorageKey = `zephra.newest ${path}`;
  /** @type {{key: string, body?: object}} */
  const newRequest = { key: crypto.randomUUID(), body: body && { ...body, ...numbering } };
  /** @type {typeof newRequest} */
  let request = unresolved ? JSON.parse(unresolved) : newRequest;
  const closed = new AbortController();
  let mayBeSaved = unresolved !== null;
  let activationTimer = 0;
  /** Those of an order's estimate are only in the first response. @type {string[] | undefined} */
  let savedWarnings;
  let versionText = "";
  let shownState = "";
  const content = createGroup("stack");
  const actions = createHtml("fieldset", { class: "actions" });

  /** Disables the buttons until enableButtons. @returns {void} */
  function disableButtons() {
    clearTimeout(activationTimer);
    actions.disabled = true;
  }

  /**
   * Shows the buttons, and enables them after a delay.
   * @param {string} closeLabel @param {string} [sendLabel] @returns {void}
   */
  function enableButtons(closeLabel, sendLabel) {
    updateChildren(actions, createButton(closeLabel, () => dialog.close(), { id: "close-change" }),
      sendLabel && createButton(sendLabel, sendChange, { id: "send-change", class: "primary" }));
    activationTimer = setTimeout(() => actions.removeAttribute("disabled"), ACTIVATION_DELAY_MS);
  }

  /**
   * @param {string} state @param {string} text @param {string[]} [stateWarnings] @param {StopReport} [stop]
   * @returns {void}
   */
  function showState(state, text, stateWarnings = [], stop = undefined) {
    if (closed.signal.aborted) return;
    dialog.oncancel = state === "sending" ? (event) => event.preventDefault() : null;
    updateChildren(content, createHtml("p", {}, createBadge(state), " ", text),
      ...createParagraphs(stateWarnings.map((warning) => `Warning: ${warning}.`), "banner warning"),
      stop && createStopReport(stop));
  }

  /** @param {Change} change @returns {void} */
  function showProgress(change) {
    const { state, version } = change;
    savedWarnings ??= change.warnings ?? [];
    const texts = [...savedWarnings, ...(change.warnings ?? [])];
    versionText = `Version ${version.epoch}.${version.index}.`;
    showState(state, `${EXPLANATIONS[state]} ${versionText}`, [...new Set(texts)], change.stop);
    if (state === shownState) return;
    shownState = state;
    requestRefresh();
  }

  /** A signal's value has no state once the next has replaced it. @param {ErrorBody} error @returns {void} */
  function showLostProgress({ code }) {
    if (code !== "not_found") return;
    showState("saved", `${versionText} The center reports no further state of this change.`, savedWarnings);
  }

  /** @returns {Promise<void>} */
  async function sendChange() {
    disableButtons();
    showState("sending", "Waiting for the center.");
    sessionStorage.setItem(storageKey, JSON.stringify(request));
    sessionStorage.setItem(newestStorageKey, request.key);
    try {
      // With the fingerprint, an attempt with another numbering is still a repetition.
      showProgress(await sendRequest(method, path, { ...request, fingerprint: numbering && request.key }));
      mayBeSaved = false;
      onSaved?.();
      new Resource(() => `/v1/changes/${request.key}`,
        { intervalMs: 500, signal: closed.signal, onValue: showProgress, onError: showLostProgress });
    } catch (error) {
      const { code, reason, outcome, final } = describeError(error);
      // A refusal that is not final does not cover an earlier attempt.
      mayBeSaved = !final && (mayBeSaved || outcome === "unknown");
      if (!mayBeSaved && code === "conflict" && reason.includes(FREE_SITES_HINT)) return proposeFreeingSites(reason);
      const advice = mayBeSaved ? ". The change may be saved. A retry cannot apply it twice." : "";
      showState(mayBeSaved ? "unknown" : "refused", `${code}: ${reason}${advice}`);
    }
    if (!mayBeSaved) sessionStorage.removeItem(storageKey);
    enableButtons("Close", mayBeSaved ? "Retry" : undefined);
  }

  /** Asks for the intent that the center's refusal requires. @param {string} reason @returns {void} */
  function proposeFreeingSites(reason) {
    sessionStorage.removeItem(storageKey);
    request = { key: crypto.randomUUID(), body: { ...request.body, free_sites: true } };
    showState("refused", "Nothing was changed. The freed batteries could start at once.", [reason.split(";")[0]]);
    enableButtons("Back", "Free the sites");
  }

  /** @param {Child} [repetition] What Confirm does about an equal change. @returns {void} */
  function showProposal(repetition) {
    updateChildren(content, ...createParagraphs(details),
      ...createParagraphs([repetition, ...warnings], "banner warning"));
    enableButtons("Back", "Confirm");
  }

  /** Repeats the unresolved request, unless its change was saved and has ended since. @returns {Promise<void>} */
  async function proposeRepetition() {
    updateChildren(content, ...createParagraphs(["Reading the outcome of an equal change."]));
    const hasLaterRequest = sessionStorage.getItem(newestStorageKey) !== request.key;
    /** @type {Change | undefined} */
    let earlier;
    try {
      earlier = await sendRequest("GET", `/v1/changes/${request.key}`);
    } catch (error) {
      const { code, reason, final } = describeError(error);
      // If the first attempt was saved, a repetition would return its result even if that is no longer in effect.
      if (code !== "not_found" && !final) {
        showState("unknown", `${code}: ${reason}. Nothing was sent, because the outcome of an equal change `
          + "could not be read. Make the change again.");
        return enableButtons("Close");
      }
    }
    // The old numbering would lose to the requests that were sent since.
    if (!earlier && numbering && hasLaterRequest) request = { ...newRequest, key: request.key };
    if (!earlier || !ENDED_STATES.includes(earlier.state)) {
      return showProposal("This change was sent before, with an unknown outcome. "
        + "Confirm repeats that request, and cannot apply it twice.");
    }
    sessionStorage.removeItem(storageKey);
    [request, mayBeSaved] = [newRequest, false];
    showProposal(`An equal change was saved before, and is now ${earlier.state.replace("_", " ")}. `
      + "Confirm makes the change again.");
  }

  dialog.replaceChildren(createHtml("h2", {}, title), content, actions);
  dialog.oncancel = null;
  dialog.onclose = () => {
    if (dialog.open) return;
    closed.abort();
    if (shownState || mayBeSaved) requestRefresh();
  };
  disableButtons();
  if (unresolved) void proposeRepetition();
  else showProposal();
  dialog.showModal();
}
