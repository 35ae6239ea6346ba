// The live event tail of one shard.

import { ApiError, describeError, streamLines, waitMilliseconds } from "./api.js";
import { createTable, formatNumber, getElement } from "./dom.js";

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
const MAX_CELL_LENGTH = 400;
const RENDER_INTERVAL_MS = 250;
const RETRY_DELAY_MS = 1000;

/** Shows the newest events of a subscription from its construction until {@link stop}. */
export class EventTail {
  #controller = new AbortController();
  /** @type {string[][]} */
  #rows = [];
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
    }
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
    this.#status = "Streaming";
    this.#query.set("from", line.token);
    if (line.op !== "heartbeat") {
      this.#eventCount++;
      this.#rows = [formatEvent(line), ...this.#rows.slice(0, MAX_ROW_COUNT - 1)];
    }
  }

  /** @returns {void} */
  #renderEvents() {
    getElement("tail-toggle").textContent = this.isRunning() ? "Stop" : "Start";
    getElement("tail-status").textContent =
      `${this.#status}. Events received from shard ${this.#query.get("shard")}: ${formatNumber(this.#eventCount)}`;
    getElement("events").replaceChildren(
      createTable(["Time (UTC)", "Op", "Table", "Key", "Row"], this.#rows),
    );
  }
}

/**
 * @param {StreamLine} event
 * @returns {string[]}
 */
function formatEvent(event) {
  return [
    new Date(event.source.ts_ms).toISOString().slice(11, 23),
    event.op,
    [event.source.db, event.source.table].filter(Boolean).join("."),
    JSON.stringify(event.key),
    event.ddl ?? JSON.stringify(event.after ?? event.before),
  ].map((text) => (text.length > MAX_CELL_LENGTH ? `${text.slice(0, MAX_CELL_LENGTH)}…` : text));
}
