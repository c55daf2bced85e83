// Sign-in, routing and the render loop.

import { describeCause, getToken, requestRender, Resource, setToken, updates } from "./api.js";
import { closeChangeDialog } from "./change.js";
import { ignoreRepeatedClicks } from "./clicks.js";
import { startDemoControls } from "./demo.js";
import { createHtml, getElement, updateChildren } from "./dom.js";
import { formatDateTime, formatDuration } from "./format.js";
import { createAlarmsPage } from "./pages/alarms.js";
import { createAuditPage } from "./pages/audit.js";
import { createAwardsPage } from "./pages/awards.js";
import { createCallsPage } from "./pages/calls.js";
import { createEarningsPage } from "./pages/earnings.js";
import { createRaisesPage } from "./pages/raises.js";
import { createDispatchPage } from "./pages/dispatch.js";
import { createFleetPage } from "./pages/fleet.js";
import { createLimitsPage } from "./pages/limits.js";
import { createOpenAdrPage } from "./pages/openadr.js";
import { createSettlementPage } from "./pages/settlement.js";
import { createSitePage } from "./pages/site.js";
import { createSitesPage } from "./pages/sites.js";
import { createStandbyPage } from "./pages/standby.js";
import { createTradingPage } from "./pages/trading.js";
import { isPermitted, setPermittedOperations } from "./permissions.js";
import { createContactKeeper, RENDER_INTERVAL_MS } from "./readings.js";
import { createBadge, createBanner, readFields } from "./widgets.js";

/** @type {Map<string, (context: PageContext) => Page>} */
const ROUTES = new Map([
  ["/sites", createSitesPage],
  ["/sites/detail", createSitePage],
  ["/dispatch", createDispatchPage],
  ["/trading", createTradingPage],
  ["/awards", createAwardsPage],
  ["/settlement", createSettlementPage],
  ["/earnings", createEarningsPage],
  ["/alarms", createAlarmsPage],
  ["/audit", createAuditPage],
  ["/openadr", createOpenAdrPage],
  ["/calls", createCallsPage],
  ["/raises", createRaisesPage],
  ["/limits", createLimitsPage],
  ["/standby", createStandbyPage],
]);

/** The time after an outage of the center in which every running site has reported again. */
const RECONNECTION_MS = 6_000;

let session = new AbortController();

/** @param {ErrorBody} error @param {Resource<ClusterStatus>} cluster @returns {string} */
function describeOutage(error, cluster) {
  const lacksQuorum = !cluster.error && cluster.value?.has_quorum === false;
  return describeCause(lacksQuorum ? { ...error, code: "no_quorum" } : error);
}

/**
 * @param {Resource<FleetStatus> | Resource<OwnToken>} clock
 * @param {FleetStatus | undefined} status
 * @param {Resource<ClusterStatus>} cluster
 * @param {Alarm[]} alarms
 * @param {number} outageAtMs The monotonic time of the newest failed request for status.
 */
function renderConditions(clock, status, cluster, alarms, outageAtMs) {
  const { value, error } = clock;
  const isReconnecting = !error && performance.now() - outageAtMs < RECONNECTION_MS && status?.split;
  const cutRegions = !isReconnecting && alarms.find((alarm) => alarm.name === "region_cut_off");
  updateChildren(getElement("connection"), createBadge(error ? "disconnected" : value ? "live" : "connecting"),
    value && `${formatDateTime(value.time)} UTC`);
  updateChildren(getElement("banners"),
    error && createBanner("critical", `No current data from the center: ${describeOutage(error, cluster)}`,
      value && `This page shows the state of ${formatDuration(clock.getElapsedMs() + RENDER_INTERVAL_MS)} ago. `,
      "Sites keep their floors without the center."),
    status?.awaits_commitment && createBanner("warning", "The cluster was restored from an older state",
      "Set the commitment again on the Dispatch page."),
    cutRegions && createBanner("warning", `No contact: ${cutRegions.message}`, "The sites there keep their floors."),
    isReconnecting && createBanner("warning", "The center has returned, and sites are reconnecting",
      "Until they have, they count as out of contact, also in alarms, and no reserve is lowered."),
    !isReconnecting && status?.split && createBanner("warning", `The fleet is split: ${status.split_reason}`,
      "Refused until contact returns: lowering a reserve, a share, the commitment or the contingency, ",
      "changing the accounting mode, ",
      "raising a split threshold, and retiring a leased site. ", !error && "Orders and raises are accepted."));
}

/** @param {Alarm[]} alarms Critical ones first. @returns {void} */
function renderAlarmCount(alarms) {
  updateChildren(getElement("alarm-count"),
    alarms.length > 0 && createHtml("span", { class: `badge ${alarms[0].severity}` }, String(alarms.length)));
}

/**
 * Hides the links to pages that the token cannot read, and leaves such a page for the first that it can.
 * @returns {void}
 */
function updateNavigation() {
  const [path] = location.hash.slice(1).split("?");
  const section = `#/${ROUTES.has(path) ? path.split("/")[1] : ""}`;
  const links = [...getElement("navigation").querySelectorAll("a")];
  for (const link of links) {
    link.hidden = !isPermitted(link.dataset.operation ?? "get-fleet-status");
    link.ariaCurrent = link.hash === section ? "page" : null;
  }
  const permittedLinks = links.filter((link) => !link.hidden);
  if (!permittedLinks.some((link) => link.ariaCurrent)) location.replace(permittedLinks[0].hash);
}

/**
 * Polls the fleet and shows the page that the URL names, until signal aborts.
 * @param {AbortSignal} signal
 * @returns {void}
 */
function runConsole(signal) {
  let outageAtMs = -Infinity;
  const fleetPolling = new AbortController();
  const fleetSignal = AbortSignal.any([signal, fleetPolling.signal]);
  /** @type {Resource<OwnToken>} */
  const token = new Resource(() => "/v1/token", {
    intervalMs: 2_000, signal, onValue: ({ operations }) => setPermittedOperations(operations),
  });
  /** @type {Resource<FleetStatus>} */
  const fleet = new Resource(() => "/v1/fleet", {
    intervalMs: 1_000, signal: fleetSignal, onValue: createContactKeeper(),
    onError: () => void (outageAtMs = performance.now()),
  });
  /** @type {PageContext["alarms"]} */
  const alarms = new Resource(() => "/v1/alarms", { intervalMs: 2_000, signal: fleetSignal });
  /** @type {Resource<ClusterStatus>} */
  const cluster = new Resource(() => "/v1/cluster", { intervalMs: 1_000, signal });
  const createDemoControls = startDemoControls(signal);
  /** @type {Page | undefined} */
  let page;
  let navigation = new AbortController();

  /** @param {Clock} clock @returns {Page} */
  function openPage(clock) {
    updateNavigation();
    const [path, query] = location.hash.slice(1).split("?");
    const opened = (ROUTES.get(path) ?? createFleetPage)({
      fleet: /** @type {PageContext["fleet"]} */ (fleet), alarms, cluster, clock,
      signal: AbortSignal.any([signal, navigation.signal]), query: new URLSearchParams(query),
    });
    document.title = `${opened.title} · Zephra`;
    getElement("page").replaceChildren(opened.element);
    return opened;
  }

  /** @returns {void} */
  function renderConsole() {
    const clock = isPermitted("get-fleet-status") ? fleet : token;
    if (token.value && clock === token) fleetPolling.abort();
    if (clock.error?.code === "unauthenticated") return restartSession("", clock.error.reason);
    renderConditions(clock, fleet.value, cluster, alarms.value?.alarms ?? [], outageAtMs);
    renderAlarmCount(alarms.value?.alarms ?? []);
    updateChildren(getElement("demo"), createDemoControls(fleet.value));
    if (token.value && clock.value) (page ??= openPage(/** @type {Clock} */ (clock))).render();
  }

  updates.addEventListener("update", () => {
    try {
      getElement("page").hidden = false;
      renderConsole();
    } catch (error) {
      // The content of an unfinished render would keep its ages, and look current (P5).
      getElement("page").hidden = true;
      updateChildren(getElement("banners"), createBanner("critical", "This page cannot be shown", String(error)));
      throw error;
    }
  }, { signal });
  addEventListener("hashchange", () => {
    closeChangeDialog();
    navigation.abort();
    navigation = new AbortController();
    page = undefined;
    scrollTo(0, 0);
    requestRender();
  }, { signal });
}

/** @param {string} token Empty to show the sign-in form. @param {string} [errorText] @returns {void} */
function restartSession(token, errorText = "") {
  session.abort();
  session = new AbortController();
  closeChangeDialog();
  setToken(token);
  setPermittedOperations([]);
  for (const id of ["alarm-count", "connection", "demo", "banners", "page"]) getElement(id).replaceChildren();
  getElement("sign-in").hidden = token !== "";
  getElement("sign-out").hidden = token === "";
  getElement("sign-in-error").textContent = errorText;
  if (token) runConsole(session.signal);
}

/** Removes a session token from the URL, and returns it. @returns {string | null} */
function extractUrlToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) history.replaceState(null, "", "#/");
  return token;
}

// A node serves the console over HTTPS. Only zephra console and zephra demo use HTTP, and they have their own token.
[getElement("token-name").textContent, getElement("token-source").textContent] = location.protocol === "https:"
  ? ["API token", "It is the value of token in your profile file."]
  : ["Session token", "It follows #token= in the address that zephra printed. An API token does not work here."];
const signInForm = /** @type {HTMLFormElement} */ (getElement("sign-in"));
signInForm.onsubmit = (event) => {
  event.preventDefault();
  restartSession(readFields(signInForm).token);
  signInForm.reset();
};
getElement("sign-out").onclick = () => restartSession("");
addEventListener("hashchange", () => {
  const token = extractUrlToken();
  if (token) restartSession(token);
});
ignoreRepeatedClicks();
addEventListener("resize", requestRender);
document.addEventListener("visibilitychange", requestRender);
setInterval(requestRender, RENDER_INTERVAL_MS);
restartSession(extractUrlToken() ?? getToken());
