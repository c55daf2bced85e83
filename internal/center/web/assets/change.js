// The dialog that confirms a change, sends it, and shows it as saved, pending, enforced, refused or unknown (R3).

import { describeError, Resource, sendRequest } from "./api.js";
import { createHtml, getElement, updateChildren } from "./dom.js";
import { createBadge, createButton, createGroup } from "./widgets.js";

const EXPLANATIONS = {
  saved: "A majority of replicas has the change. Sites have yet to apply it.",
  pending: "The change is saved. Batteries must still charge, or shares must still move.",
  enforced: "The change is in effect.",
};

/**
 * @param {string} description
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {void}
 */
export function proposeChange(description, method, path, body) {
  const dialog = /** @type {HTMLDialogElement} */ (getElement("change"));
  const key = crypto.randomUUID();
  const closed = new AbortController();
  let mayBeSaved = false;

  /** @param {string | undefined} state @param {string} text @param {string} [sendLabel] @returns {void} */
  function showState(state, text, sendLabel) {
    if (closed.signal.aborted) return;
    const isSending = state === "sending";
    dialog.oncancel = (event) => void (isSending && event.preventDefault());
    updateChildren(dialog, createHtml("h2", {}, description), createHtml("p", {}, state && createBadge(state), " ", text),
      createGroup("actions",
        createButton(state ? "Close" : "Back", () => dialog.close(), { id: "close-change", disabled: isSending }),
        sendLabel && createButton(sendLabel, sendChange, { id: "send-change", class: "primary" })));
  }

  /** @param {Change} change @returns {void} */
  function showProgress({ state, version }) {
    showState(state, `${EXPLANATIONS[state]} Version ${version.epoch}.${version.index}.`);
  }

  /** @returns {Promise<void>} */
  async function sendChange() {
    showState("sending", "Waiting for the center.");
    try {
      showProgress(await sendRequest(method, path, { body, key }));
      new Resource(() => `/v1/changes/${key}`, { intervalMs: 500, signal: closed.signal, onValue: showProgress });
    } catch (error) {
      const { code, reason, outcome, final } = describeError(error);
      // A refusal that is not final does not cover an earlier attempt.
      mayBeSaved = !final && (mayBeSaved || outcome === "unknown");
      if (mayBeSaved) showState("unknown", `${code}: ${reason}. The change may be saved. A retry cannot apply it twice.`, "Retry");
      else showState("refused", `${code}: ${reason}`);
    }
  }

  dialog.onclose = () => void (dialog.open || closed.abort());
  showState(undefined, "Send this change to the fleet?", "Confirm");
  dialog.showModal();
}
