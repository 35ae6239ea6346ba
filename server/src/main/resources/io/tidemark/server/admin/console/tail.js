// The live event tail of one shard.

import { ApiError, describeError, streamLines, waitMilliseconds } from "./api.js";
import { createElement, formatNumber, getElement } from "./dom.js";

/**
 * @typedef {object} StreamLine
 * @property {string} token
 * @property {string} op
 * @property {object | null} key
 * @property {object | null} before
 * @property {object | null} after
 * @property {string} [ddl]
 * @property {{db: string | null, table: string | null, ts_ms: number}} source
 * @property {import("./api.js").ErrorBody} [error]
 */

const MAX_ROW_COUNT = 50;
/** Longer rows start collapsed, because their layout would block the page. */
const MAX_EXPANDED_LENGTH = 10_000;
const RENDER_INTERVAL_MS = 250;
const RETRY_DELAY_MS = 1000;

/** Shows the newest events of a subscription from its construction until {@link stop}. */
export class EventTail {
  #controller = new AbortController();
  /** @type {StreamLine[]} received but not yet rendered, newest first */
  #pendingEvents = [];
  #eventCount = 0;
  #status = "Connecting";
  #query;
  #timer;

  /**
   * @param {number} shard
   * @param {string} table empty for all tables
   */
  constructor(shard, table) {
    this.#query = new URLSearchParams({ shard: String(shard), from: "latest", int64: "string" });
    if (table !== "") {
      this.#query.set("table", table);
      this.#query.set("require_tables", "true");
    }
    getElement("events").replaceChildren();
    this.#timer = setInterval(() => this.#renderEvents(), RENDER_INTERVAL_MS);
    this.#renderEvents();
    void this.#followStream();
  }

  /** @returns {boolean} */
  isRunning() {
    return !this.#controller.signal.aborted;
  }

  /**
   * @param {string} reason
   * @returns {void}
   */
  stop(reason = "Stopped") {
    if (!this.isRunning()) {
      return;
    }
    this.#controller.abort();
    clearInterval(this.#timer);
    this.#status = reason;
    this.#renderEvents();
  }

  /** @returns {Promise<void>} */
  async #followStream() {
    while (this.isRunning()) {
      try {
        for await (const lines of streamLines(
          `/v1/events?${this.#query}`,
          this.#controller.signal,
        )) {
          for (const line of lines) {
            this.#addLine(JSON.parse(line));
          }
        }
      } catch (error) {
        this.#status = describeError(error);
        if (error instanceof ApiError && !error.isRetryable) {
          this.stop(this.#status);
        }
      }
      await waitMilliseconds(RETRY_DELAY_MS);
    }
  }

  /**
   * @param {StreamLine} line
   * @returns {void}
   */
  #addLine(line) {
    if (line.error) {
      throw new ApiError(line.error);
    }
    const table = this.#query.get("table") ?? "all tables";
    const isUnconfirmed = table.endsWith(".*") && this.#eventCount === 0;
    this.#status = `Streaming ${table}${isUnconfirmed ? ", if that database exists" : ""}`;
    this.#query.set("from", line.token);
    if (line.op !== "heartbeat") {
      this.#eventCount++;
      this.#pendingEvents = [line, ...this.#pendingEvents.slice(0, MAX_ROW_COUNT - 1)];
    }
  }

  /** @returns {void} */
  #renderEvents() {
    getElement("tail-toggle").textContent = this.isRunning() ? "Stop" : "Start";
    const list = getElement("events");
    const selection = getSelection();
    const isPaused =
      selection?.type === "Range" &&
      selection.getRangeAt(0).intersectsNode(list) &&
      list.hasChildNodes();
    getElement("tail-status").textContent =
      `${this.#status}. Events received from shard ${this.#query.get("shard")}: ${formatNumber(this.#eventCount)}` +
      (isPaused && this.isRunning() ? ". The list is paused while text is selected." : "");
    if (!isPaused) {
      list.prepend(...this.#pendingEvents.splice(0).map(createEventElement));
      for (const element of [...list.children].slice(MAX_ROW_COUNT)) {
        element.remove();
      }
    }
  }
}

/**
 * @param {StreamLine} event
 * @returns {HTMLElement}
 */
function createEventElement(event) {
  const title = [
    `${new Date(event.source.ts_ms).toISOString().slice(11, 23)} UTC`,
    event.op,
    [event.source.db, event.source.table].filter(Boolean).join("."),
    event.key ? JSON.stringify(event.key) : "",
  ].join("  ");
  const row = event.ddl ?? JSON.stringify(event.after ?? event.before ?? null);
  const element = createElement(
    "details",
    "",
    createElement("summary", "muted", title),
    createElement("pre", "", row),
  );
  element.toggleAttribute("open", row.length <= MAX_EXPANDED_LENGTH);
  return element;
}
