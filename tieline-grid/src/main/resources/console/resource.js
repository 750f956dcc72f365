import { formatDuration, splitViewName } from "./format.js";
import { client, requestJson } from "./session.js";

const POLL_INTERVAL_MS = 2000;

/** The longest interval after a reply that lacks a site or spans a topology change. */
const INCOMPLETE_INTERVAL_MS = 3000;

/** How long a reply counts as current while the node's WebSocket is silent. */
const DISCONNECTED_MAX_AGE_MS = 800;

/** During a split, a query can take two timeouts of 1.2 s. */
const MAX_REQUEST_DURATION_MS = 2500;

/** @param {string} resource @param {string} name */
export function createPath(resource, name) {
  const { type, id } = splitViewName(name);
  // The browser removes the path segments "." and "..".
  const separator = /^\.\.?$/.test(id) ? "%2F" : "/";
  return `/v1/${resource}/${encodeURIComponent(type)}${separator}${encodeURIComponent(id)}`;
}

/**
 * A reply that is requested periodically for as long as `refresh` is called. A failure keeps the last reply.
 * @template T
 */
export class Resource {
  /** @type {T | null} */
  reply = null;
  /** The path that `reply` answers, which lags behind `setPath`. */
  replyPath = "";
  #error = "";
  #path;
  #intervalMs;
  #load;
  /** @type {Promise<T> | null} */
  #pendingRequest = null;
  #requestTimeMs = -Infinity;
  /** When the request of `reply` was sent, by the wall clock, which includes the time that the machine slept. */
  #replyUnixMs = 0;

  /** @param {string} path @param {(path: string) => Promise<T>} load */
  constructor(path, intervalMs = POLL_INTERVAL_MS, load = requestJson) {
    this.#path = path;
    this.#intervalMs = intervalMs;
    this.#load = load;
  }

  /** Requests `path` immediately and from now on. @param {string} path */
  setPath(path) {
    this.#path = path;
    this.#sendRequest();
  }

  refresh() {
    if (!this.#pendingRequest && performance.now() - this.#requestTimeMs >= this.#getIntervalMs()) this.#sendRequest();
  }

  #getIntervalMs() {
    if (this.#error) return Math.min(this.#intervalMs, POLL_INTERVAL_MS);
    return this.describeGaps() ? Math.min(this.#intervalMs, INCOMPLETE_INTERVAL_MS) : this.#intervalMs;
  }

  isStale() {
    const maxAgeMs = client.isConnected() ? this.#intervalMs + 1.5 * MAX_REQUEST_DURATION_MS : DISCONNECTED_MAX_AGE_MS;
    return this.hasFailed() || this.getAgeMs() > maxAgeMs;
  }

  /** Returns the time since the request of `reply` was sent. */
  getAgeMs() {
    return Date.now() - this.#replyUnixMs;
  }

  hasFailed() {
    return this.#error !== "";
  }

  isLoading() {
    return this.reply === null && this.#error === "";
  }

  /** Returns why `reply` is absent or old; otherwise an empty string. */
  describeProblem() {
    if (this.reply === null) return this.isLoading() ? "Loading…" : `■ NO DATA: ${this.#error}`;
    const age = formatDuration(this.getAgeMs());
    return this.isStale() ? `■ STALE ${age}: ${this.#error || "waiting for the server"}` : "";
  }

  /** Returns what `reply` may lack; otherwise an empty string. */
  describeGaps() {
    const reply = /** @type {{ unreachable_sites?: string[], topology_changing?: boolean } | null} */ (this.reply);
    if (reply?.unreachable_sites?.length) return `■ INCOMPLETE: no answer from ${reply.unreachable_sites.join(", ")}`;
    return reply?.topology_changing ? "▲ The topology is changing, so this list may be incomplete" : "";
  }

  async #sendRequest() {
    const requestUnixMs = Date.now();
    const request = this.#load(this.#path);
    this.#requestTimeMs = performance.now();
    this.#pendingRequest = request;
    const [outcome] = await Promise.allSettled([request]);
    if (this.#pendingRequest !== request) return;
    this.#pendingRequest = null;
    this.#error = outcome.status === "rejected" ? outcome.reason.message : "";
    if (outcome.status === "fulfilled") {
      this.reply = outcome.value;
      this.replyPath = this.#path;
      this.#replyUnixMs = requestUnixMs;
    }
  }
}
