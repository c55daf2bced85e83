// Fault controls. Only the server of `zephra demo` has the routes under /demo/.

import { describeError, requestRender, Resource, sendRequest } from "./api.js";
import { ACTIVATION_DELAY_MS } from "./clicks.js";
import { createHtml } from "./dom.js";
import { createButton, createGroup } from "./widgets.js";

/**
 * Returns a function that creates the controls, or nothing outside the demo.
 * @param {AbortSignal} signal
 * @returns {(status: FleetStatus | undefined) => Child}
 */
export function startDemoControls(signal) {
  /** @type {Resource<DemoFaults> | undefined} */
  let faults;
  let errorText = "";
  let isDisabled = false;
  sendRequest("GET", "/demo/faults").then(() => {
    faults = new Resource(() => "/demo/faults", { intervalMs: 2_000, signal });
  }, () => {});

  /** @param {string} label @param {string} method @param {string} path @returns {HTMLElement} */
  function createControl(label, method, path) {
    return createButton(label, async () => {
      isDisabled = true;
      requestRender();
      errorText = await sendRequest(method, path).then(() => "", (error) => describeError(error).reason);
      await faults?.refreshValue();
      await new Promise((resolve) => setTimeout(resolve, ACTIVATION_DELAY_MS));
      isDisabled = false;
      requestRender();
    }, { class: method === "DELETE" && "primary", disabled: isDisabled });
  }

  return (status) => {
    if (!faults?.value) return undefined;
    const { cut_regions: cutRegions, killed_node_ids: killedNodeIds } = faults.value;
    return createGroup("demo-bar", createHtml("strong", {}, "Demo faults"),
      ...(status?.regions ?? []).map(({ name }) => {
        const path = `/demo/cuts/${encodeURIComponent(name)}`;
        return cutRegions.includes(name)
          ? createControl(`Heal ${name}`, "DELETE", path) : createControl(`Cut off ${name}`, "PUT", path);
      }),
      createControl("Kill the leader", "POST", "/demo/kills"),
      killedNodeIds.length > 0 && createControl(`Restart node ${killedNodeIds.join(" and ")}`, "DELETE", "/demo/kills"),
      createHtml("span", { class: "critical", role: "alert" }, errorText));
  };
}
