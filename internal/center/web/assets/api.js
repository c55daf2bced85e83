// Requests to the operator API, and periodic reads that know their own age.

const TOKEN_KEY = "zephra.token";
const READ_TIMEOUT_MS = 5_000;
const CHANGE_TIMEOUT_MS = 20_000;

/** Emits "update" whenever the page has new data to render, and "change" when a change may have outdated its data. */
export const updates = new EventTarget();

/** @returns {void} */
export function requestRender() {
  updates.dispatchEvent(new Event("update"));
}

/** Makes every Resource repeat its request now. @returns {void} */
export function requestRefresh() {
  updates.dispatchEvent(new Event("change"));
}

/** @returns {string} */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token Empty to sign out. @returns {void} */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export class ApiError extends Error {
  /** @param {ErrorBody} body */
  constructor(body) {
    super(body.reason);
    this.body = body;
  }
}

/**
 * Returns the API's error body. Any other failure, such as a timeout, has an unknown outcome.
 * @param {unknown} error
 * @returns {ErrorBody}
 */
export function describeError(error) {
  return error instanceof ApiError
    ? error.body : { code: "unreachable", reason: `no valid response from ${location.host}`, outcome: "unknown" };
}

/** The reasons of these codes hold the text of a failed connection. @type {Record<string, string | undefined>} */
const OUTAGE_CAUSES = {
  no_quorum: "no quorum. Most replicas are down or cut off",
  unreachable: "the center does not answer",
  timeout: "the center does not answer in time",
};

/** Returns the cause of a failed read. @param {ErrorBody} error @returns {string} */
export function describeCause({ code, reason }) {
  return OUTAGE_CAUSES[code] ?? reason;
}

/**
 * Appends the parameters that are not empty to path.
 * @param {string} path
 * @param {Record<string, string | undefined>} parameters
 * @returns {string}
 */
export function buildPath(path, parameters) {
  const entries = Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : []));
  const query = new URLSearchParams(entries);
  return query.size > 0 ? `${path}?${query}` : path;
}

/**
 * Returns a successful response, and throws for any other.
 * @param {string} method
 * @param {string} path
 * @param {{body?: object, key?: string, fingerprint?: string}} [change] key and fingerprint identify a repetition.
 * @returns {Promise<Response>}
 */
export async function fetchResponse(method, path, { body, key, fingerprint } = {}) {
  const response = await fetch(path, {
    method,
    headers: {
      Authorization: `Bearer ${getToken()}`,
      ...(key && { "Idempotency-Key": key }),
      ...(fingerprint && { "Idempotency-Fingerprint": fingerprint }),
    },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(method === "GET" ? READ_TIMEOUT_MS : CHANGE_TIMEOUT_MS),
  });
  if (response.ok) return response;
  const content = await response.json();
  throw content.outcome ? new ApiError(content) : new Error(`HTTP status ${response.status}`);
}

/**
 * Decodes the result of fetchResponse.
 * @template T
 * @param {Parameters<typeof fetchResponse>} request
 * @returns {Promise<T>}
 */
export async function sendRequest(...request) {
  return (await fetchResponse(...request)).json();
}

/**
 * Returns the totals of the fleet, a region or a group. If a group cannot be read, it returns those of the fleet.
 * @param {FleetStatus} status @param {string} path @returns {Promise<FleetStatus | FleetStatus["regions"][0]>}
 */
export async function readScopeTotals(status, path) {
  if (!path.includes("/")) return status.regions.find(({ name }) => name === path) ?? status;
  return sendRequest("GET", buildPath("/v1/scope-status", { scope: path })).then(({ scope }) => scope, () => status);
}

/**
 * A periodic GET request. A failure sets error and keeps the last value.
 * @template T
 */
export class Resource {
  /** @type {T | undefined} */
  value;
  /** @type {ErrorBody | undefined} */
  error;
  #requestedAt = { monotonicMs: 0, wallMs: 0 };
  #requestCount = 0;
  #timer = 0;

  /**
   * @param {() => string} getPath
   * @param {{
   *   intervalMs: number, signal: AbortSignal, onValue?: (value: T) => void, onError?: (error: ErrorBody) => void,
   * }} options
   */
  constructor(getPath, options) {
    this.getPath = getPath;
    this.options = options;
    document.addEventListener("visibilitychange", () => document.hidden || this.refreshValue(),
      { signal: options.signal });
    updates.addEventListener("change", () => this.refreshValue(), { signal: options.signal });
    void this.refreshValue();
  }

  /** Forgets the value and error of another path, and requests the present one. @returns {void} */
  resetValue() {
    this.value = undefined;
    this.error = undefined;
    requestRender();
    void this.refreshValue();
  }

  /** Sends the request now, and discards the response to any earlier one. @returns {Promise<void>} */
  async refreshValue() {
    const { intervalMs, signal, onValue, onError } = this.options;
    clearTimeout(this.#timer);
    if (signal.aborted) return;
    const requestNumber = ++this.#requestCount;
    const requestedAt = { monotonicMs: performance.now(), wallMs: Date.now() };
    const [result] = await Promise.allSettled([/** @type {Promise<T>} */ (sendRequest("GET", this.getPath()))]);
    if (signal.aborted || requestNumber !== this.#requestCount) return;
    if (!document.hidden) this.#timer = setTimeout(() => this.refreshValue(), intervalMs);
    if (result.status === "fulfilled") {
      this.value = result.value;
      this.error = undefined;
      this.#requestedAt = requestedAt;
      onValue?.(result.value);
    } else {
      this.error = describeError(result.reason);
      onError?.(this.error);
    }
    requestRender();
  }

  /**
   * @template Row
   * @param {(value: T) => Row[]} getRows
   * @returns {Rows<Row>}
   */
  selectRows(getRows) {
    return this.value ? getRows(this.value) : this.error && null;
  }

  /**
   * Returns the time since the request for value was sent, which is at least the age of the response.
   * The monotonic clock can stop during suspend and the wall clock can step back, so the larger difference counts.
   * @returns {number}
   */
  getElapsedMs() {
    return Math.max(performance.now() - this.#requestedAt.monotonicMs, Date.now() - this.#requestedAt.wallMs);
  }
}
