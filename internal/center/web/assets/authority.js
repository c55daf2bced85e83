// The progress of a replacement of the certificate authority. Its steps need a key that the console lacks.

import { Resource } from "./api.js";
import { createHtml } from "./dom.js";
import { formatDateTime, formatInteger, formatName } from "./format.js";
import { isPermitted } from "./permissions.js";
import { createCard, createErrorBanner, createGroup, createNote, createSiteLink, createTable } from "./widgets.js";

/** @typedef {{generation: number, phase: string, sha256: string}} AuthorityProgress */
/** @typedef {{id: number, progress?: AuthorityProgress, failure?: string}} AuthorityNode */
/**
 * @typedef {AuthorityProgress & {expires_at: string, site_count: number, pending_site_count: number,
 *   pending_site_ids?: string[], nodes: AuthorityNode[]}} AuthorityStatus
 */

const MAX_SITE_LINK_COUNT = 20;

/** @type {Record<string, string>} */
const NEXT_STEPS = {
  original: "To replace it, run zephra authority replace.",
  preparing: "The nodes are getting new certificates. If this lasts, repeat zephra authority replace.",
  switching: "Sites are changing to it. Once all have confirmed it, run zephra authority finish.",
  finished: "The nodes refuse every earlier authority.",
};

/** @param {AuthorityStatus} status @returns {Child[]} */
function createProgress({ site_count: siteCount, pending_site_count: pendingCount, pending_site_ids: ids, nodes }) {
  const confirmedCount = siteCount - pendingCount;
  return [
    createHtml("p", {}, `${formatInteger(confirmedCount)} of ${formatInteger(siteCount)} sites have confirmed it.`),
    ids && createGroup("scope", createNote("Pending:"), ...ids.slice(0, MAX_SITE_LINK_COUNT).map(createSiteLink)),
    createTable(nodes, "No nodes", [
      ["Node", (node) => `Node ${node.id}`],
      ["Generation", (node) => node.progress && String(node.progress.generation), "number"],
      ["Phase", (node) => formatName(node.progress?.phase ?? "unknown")],
      ["Failure", (node) => node.failure],
    ]),
  ];
}

/** @param {AbortSignal} signal @returns {() => Child} */
export function createAuthorityRenderer(signal) {
  if (!isPermitted("get-authority")) return () => undefined;
  /** @type {Resource<AuthorityStatus>} */
  const authority = new Resource(() => "/v1/authority", { intervalMs: 10_000, signal });
  return () => {
    const { value: status, error } = authority;
    if (error || !status) return createErrorBanner("the certificate authority", error);
    return createCard("Certificate authority",
      createNote(`Generation ${status.generation} · ${formatName(status.phase)} · `
        + `expires ${formatDateTime(status.expires_at)}`),
      createNote(`SHA-256 ${status.sha256.slice(0, 16)}… ${NEXT_STEPS[status.phase]}`),
      ...status.phase === "original" ? [] : createProgress(status));
  };
}
