// The OpenADR client: its connection, its saved events and its settings.

import { Resource } from "../api.js";
import { proposeChange } from "../change.js";
import { createHtml, updateChildren } from "../dom.js";
import { formatDateTime, formatExactDuration } from "../format.js";
import { describeOfflineRisk } from "../offline.js";
import { isPermitted } from "../permissions.js";
import { getCurrentState } from "../readings.js";
import {
  createBanner, createButton, createCard, createErrorBanner, createForm, createGroup, createInput, createNote,
  createTable,
} from "../widgets.js";

/**
 * @typedef {object} OpenAdrSettings
 * @property {string} url
 * @property {string} program_id
 * @property {string} client_name
 * @property {string} client_id
 * @property {string[]} [targets]
 * @property {string} [ca_certificate]
 * @property {number} poll_seconds
 * @property {OpenAdrMapping[]} mappings
 */

/**
 * @typedef {{payload_type: string, action: string, scale: number, offline_duration_ms?: number, scope?: string,
 *   default_w?: number}} OpenAdrMapping
 */
/** @typedef {{id: string, received_at: string, reported: boolean, problem?: string}} OpenAdrEvent */

const PATH = "/v1/openadr";
const MINUTE_MS = 60_000;
const ACTIONS = [
  ["standby_call", "Standby call", "W of discharge"],
  ["day_ahead_price", "Day-ahead price", "per MWh"],
  ["real_time_price", "Real-time price", "per MWh"],
  ["discharge_limit", "Discharge limit", "W"],
  ["charge_limit", "Charge limit", "W"],
  ["energy_report", "Energy report", "Wh delivered"],
];

/** @param {string} text @returns {string[]} */
function splitList(text) {
  return text.split(",").map((item) => item.trim()).filter(Boolean);
}

/**
 * The form has fields for the first mapping of each action.
 * @param {OpenAdrMapping} mapping @param {number} index @param {OpenAdrMapping[]} mappings @returns {boolean}
 */
function isEditable(mapping, index, mappings) {
  return mapping.action === "ignore" || mappings.findIndex(({ action }) => action === mapping.action) === index;
}

/**
 * Shows the saved settings in each field that the user has not edited, so that one change keeps the others.
 * @param {HTMLFormElement} form @param {OpenAdrSettings} settings @returns {void}
 */
function fillForm(form, { url, program_id, client_name, client_id, targets = [], mappings }) {
  const ignored = mappings.filter(({ action }) => action === "ignore").map((mapping) => mapping.payload_type);
  const offlineMs = mappings.find(({ action }) => action === "standby_call")?.offline_duration_ms;
  /** @type {Record<string, string>} */
  const values = {
    offline_minutes: offlineMs ? String(offlineMs / MINUTE_MS) : "",
    ...Object.fromEntries(mappings.filter(isEditable).flatMap(({ action, payload_type: type, scale, scope, default_w }) => [
      [action, type], [`${action}_scale`, String(scale)], [`${action}_scope`, scope], [`${action}_default`, default_w?.toString()],
    ])),
    url, program_id, client_name, client_id, targets: targets.join(", "), ignore: ignored.join(", "),
  };
  for (const input of form.querySelectorAll("input")) input.defaultValue = values[input.name] ?? "";
}

/** @param {Record<string, string>} fields @param {OpenAdrSettings} [saved] @returns {void} */
function proposeSettings(fields, saved) {
  const { url, program_id, client_name, client_id, client_secret } = fields;
  const offlineMs = Math.round(Number(fields.offline_minutes) * MINUTE_MS) || undefined;
  const mappings = ACTIONS.filter(([action]) => fields[action])
    .map(/** @returns {OpenAdrMapping} */ ([action]) => ({
      action, payload_type: fields[action], scale: Number(fields[`${action}_scale`]),
      offline_duration_ms: action === "standby_call" ? offlineMs : undefined,
      scope: fields[`${action}_scope`],
      default_w: fields[`${action}_default`] ? Number(fields[`${action}_default`]) : undefined,
    }))
    .concat(saved?.mappings.filter((mapping, index, all) => !isEditable(mapping, index, all)) ?? [])
    .concat(splitList(fields.ignore).map((type) => ({ action: "ignore", payload_type: type, scale: 0 })));
  proposeChange({
    title: `Follow program ${program_id} at ${url}`, method: "PUT", path: PATH,
    body: {
      url, program_id, client_name, client_id, client_secret, mappings,
      targets: splitList(fields.targets),
      poll_seconds: saved?.poll_seconds, ca_certificate: saved?.ca_certificate,
    },
    details: mappings.map((mapping) => [
      `${mapping.payload_type}: ${mapping.action}`, mapping.scale && `scale ${mapping.scale}`,
      mapping.scope && `scope ${mapping.scope}`, mapping.default_w !== undefined && `default ${mapping.default_w} W`,
    ].filter(Boolean).join(", ")),
    warnings: [
      "The fleet follows this server's events without confirmation.",
      fields.standby_call && describeOfflineRisk(offlineMs),
      saved?.ca_certificate && saved.url !== url
        && "The saved ca_certificate also applies to the new URL. Change it with `zephra openadr set`.",
    ],
  });
}

/** @returns {void} */
function proposeDisabling() {
  proposeChange({
    title: "Disable OpenADR", method: "DELETE", path: PATH,
    warnings: ["This removes the settings and unsent reports, and ends a call that the utility placed."],
  });
}

/** @param {PageContext} context @returns {Page} */
export function createOpenAdrPage({ signal }) {
  /** @type {Resource<{state: string, failure?: string, settings?: OpenAdrSettings, events?: OpenAdrEvent[]}>} */
  const status = new Resource(() => PATH, { intervalMs: 1_000, signal });
  const form = createForm("openadr-form", (fields) => proposeSettings(fields, status.value?.settings),
    createInput("Server URL", { name: "url", type: "url", required: true }),
    createInput("Program ID", { name: "program_id", required: true }),
    createInput("Client name", { name: "client_name", required: true }),
    createInput("Client ID", { name: "client_id", required: true }),
    createInput("Client secret", { name: "client_secret", type: "password", autocomplete: "off", required: true }),
    createInput("Targets, separated by commas", { name: "targets" }),
    ...ACTIONS.flatMap(([action, label, unit]) => [
      createInput(`${label}: payload type`, { name: action }),
      createInput(`${label}: scale (${unit})`, { name: `${action}_scale`, type: "number", step: "any" }),
      ...action.endsWith("_limit") ? [
        createInput(`${label}: scope`, { name: `${action}_scope` }),
        createInput(`${label}: default (W)`, { name: `${action}_default`, type: "number", min: 0, placeholder: "No limit" }),
      ] : [],
    ]),
    createInput("Standby call: offline duration (min)",
      { name: "offline_minutes", type: "number", min: 0, max: 240, step: "any" }),
    createInput("Ignored payload types, separated by commas", { name: "ignore" }),
    createHtml("button", { class: "primary" }, "Save settings"));
  const summary = createGroup("stack");
  return {
    title: "OpenADR",
    element: createGroup("stack",
      createHtml("h1", {}, "OpenADR"), summary,
      isPermitted("set-openadr") && createCard("New settings", undefined, form)),
    render() {
      const { state, failure, settings, events } = status.value ?? {};
      const isCurrent = getCurrentState("live", status) !== "unknown";
      if (settings) fillForm(form, settings);
      updateChildren(summary, createErrorBanner("the OpenADR status", status.error),
        failure && createBanner("critical", "The utility's server is not usable", failure),
        state && createNote(isCurrent ? `The client is ${state}.` : "The client's state is unknown."),
        settings && createCard(`Program ${settings.program_id} at ${settings.url}`,
          isPermitted("disable-openadr") && createButton("Disable", proposeDisabling),
          createTable(settings.mappings, "No mappings", [
            ["Payload type", (mapping) => mapping.payload_type],
            ["Action", (mapping) => mapping.action],
            ["Scale", ({ scale }) => (scale ? String(scale) : undefined), "number"],
            ["Scope", (mapping) => mapping.scope],
            ["Default (W)", (mapping) => mapping.default_w?.toString(), "number"],
            ["Offline duration", ({ offline_duration_ms: duration }) => (duration ? formatExactDuration(duration) : undefined)],
          ])),
        settings && createCard("Events", undefined, createTable(events ?? [], "No events", [
          ["Event", (event) => event.id],
          ["Received", (event) => formatDateTime(event.received_at)],
          ["Reported", (event) => event.reported ? "Yes" : "No"],
          ["Problem", (event) => event.problem, "wrap"],
        ])));
    },
  };
}
