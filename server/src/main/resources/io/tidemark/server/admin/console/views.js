// Renders the summary, the shard grid and the selected shard.

import { createChart } from "./chart.js";
import { createElement, createTable, formatNumber, getElement } from "./dom.js";
import { computeSum, findMaximum } from "./model.js";

/** @typedef {import("./model.js").ShardSample} ShardSample */

/**
 * @typedef {object} GroupStatus
 * @property {string} group
 * @property {string | null} owner
 * @property {number} member_count
 * @property {number | null} lag_transactions
 * @property {number | null} lag_ms
 */

/** @typedef {{groups: GroupStatus[], unavailable_shards: number[]}} GroupList */

const ROLE_SYMBOLS = { primary: "P", replica: "R", recovering: "…", down: "×" };

/**
 * @param {ShardSample[]} shards
 * @returns {void}
 */
export function renderSummary(shards) {
  const nodes = shards.flatMap((shard) => shard.nodes);
  const writableCount = shards.filter((shard) => shard.health !== "unavailable").length;
  const servingCount = nodes.filter((node) =>
    ["primary", "replica"].includes(node.status.role),
  ).length;
  /** @type {(label: string, value: string, isFailing?: boolean) => HTMLElement} */
  const createItem = (label, value, isFailing = false) =>
    createElement(
      "div",
      "panel",
      createElement("dt", "", label),
      createElement("dd", isFailing ? "error" : "", value),
    );
  /** @type {(label: string, field: "gap" | "readP99Ms", unit: string) => HTMLElement} */
  const createMaximumItem = (label, field, unit) => {
    const maximum = findMaximum(nodes.map((node) => node[field]));
    const nodeId = nodes.find((node) => node[field] === maximum)?.status.id;
    return createItem(maximum ? `${label}: ${nodeId}` : label, formatNumber(maximum, unit));
  };
  getElement("summary").replaceChildren(
    createItem(
      "Shards with a primary",
      `${writableCount} of ${shards.length}`,
      writableCount < shards.length,
    ),
    createItem("Nodes serving", `${servingCount} of ${nodes.length}`, servingCount < nodes.length),
    createItem(
      "Transactions per second",
      formatNumber(computeSum(shards.map((shard) => shard.transactionRate))),
    ),
    createItem("Reads per second", formatNumber(computeSum(nodes.map((node) => node.readRate)))),
    createMaximumItem("Largest gap", "gap", " tx"),
    createMaximumItem("Highest read p99", "readP99Ms", " ms"),
  );
}

/**
 * @param {ShardSample[]} shards
 * @param {number} selectedShard
 * @param {(shard: number) => void} onSelect
 * @returns {void}
 */
export function renderShardGrid(shards, selectedShard, onSelect) {
  const grid = getElement("shards");
  shards.forEach((sample, shard) => {
    // Buttons are reused, so that a refresh keeps the keyboard focus.
    if (shard >= grid.children.length) {
      grid
        .appendChild(createElement("button", ""))
        .addEventListener("click", () => onSelect(shard));
    }
    const button = grid.children[shard];
    button.className = `shard ${sample.health}`;
    button.setAttribute("aria-pressed", String(shard === selectedShard));
    button.setAttribute("aria-label", `Shard ${shard}, ${sample.health}`);
    button.replaceChildren(
      createElement("strong", "", String(shard)),
      ...sample.nodes.map(({ status, isLagging }) =>
        createElement(
          "span",
          `badge ${isLagging ? "lagging" : status.role}`,
          ROLE_SYMBOLS[status.role],
        ),
      ),
      createElement("span", "muted", formatNumber(sample.transactionRate, " tx/s")),
      createElement("span", "muted", `gap ${formatNumber(sample.gap)}`),
    );
  });
}

/**
 * @param {number} shard
 * @param {ShardSample[]} samples the shard's history, oldest first
 * @returns {void}
 */
export function renderShard(shard, samples) {
  const { nodes } = samples[samples.length - 1];
  getElement("shard-title").textContent = `Shard ${shard}`;
  getElement("nodes").replaceChildren(
    createTable(
      [
        "Node",
        "Role",
        "Term",
        "Durable",
        "Primary visible",
        "Visible",
        "Reads/s",
        "Read p99",
        "Subscriptions",
        "MySQL",
        "Detail",
      ],
      nodes.map(({ status, readRate, readP99Ms, subscriptionCount }) => [
        status.id,
        createElement("span", `badge ${status.role}`, status.role),
        formatNumber(status.term),
        formatNumber(status.durable_position),
        formatNumber(status.primary_visible_position),
        formatNumber(status.visible_position),
        formatNumber(readRate),
        formatNumber(readP99Ms, " ms"),
        formatNumber(subscriptionCount),
        status.mysql_address,
        status.detail,
      ]),
    ),
  );

  const timesMs = samples.map((sample) => sample.timeMs);
  /** @type {(field: "gap" | "readP99Ms") => Element[]} */
  const createNodeChart = (field) =>
    createChart(
      timesMs,
      nodes.map((node, index) => ({
        label: node.status.id,
        values: samples.map((sample) => sample.nodes[index][field]),
      })),
    );
  const rates = samples.map((sample) => sample.transactionRate);
  getElement("rate-chart").replaceChildren(
    ...createChart(timesMs, [{ label: `shard ${shard}`, values: rates }]),
  );
  getElement("gap-chart").replaceChildren(...createNodeChart("gap"));
  getElement("latency-chart").replaceChildren(...createNodeChart("readP99Ms"));
}

/**
 * @param {GroupList | string} list or the error message of a failed request
 * @returns {void}
 */
export function renderGroups(list) {
  const container = getElement("groups");
  if (typeof list === "string") {
    container.replaceChildren(createElement("p", "error", list));
  } else if (list.unavailable_shards.length > 0) {
    container.replaceChildren(createElement("p", "error", "The shard did not answer."));
  } else if (list.groups.length === 0) {
    container.replaceChildren(createElement("p", "muted", "None."));
  } else {
    const rows = [...list.groups]
      .sort((first, second) => (second.lag_transactions ?? 0) - (first.lag_transactions ?? 0))
      .map((group) => [
        group.group,
        formatNumber(group.lag_transactions),
        formatNumber(group.lag_ms === null ? null : group.lag_ms / 1000, " s"),
        formatNumber(group.member_count),
        group.owner || "none",
      ]);
    container.replaceChildren(
      createTable(["Group", "Lag in transactions", "Lag in time", "Members", "Owner"], rows),
    );
  }
}
