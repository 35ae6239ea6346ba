// Renders the summary, the shard grid and the selected shard.

import { createChart } from "./chart.js";
import {
  createElement,
  createTable,
  formatNumber,
  formatTime,
  getElement,
  updateChildren,
} from "./dom.js";
import { computeSum, findMaximum, findProblem } from "./model.js";

/** @typedef {import("./model.js").ShardSample} ShardSample */

/** @typedef {import("./model.js").NodeSample} NodeSample */
/** @typedef {import("./model.js").NodeStatus} NodeStatus */
/** @typedef {{time_ms: number, term: number, from: string | null, to: string, reason: string}} PrimaryChange */

const STATE_SYMBOLS = { primary: "P", replica: "R", lagging: "L", recovering: "…", down: "×" };
const MAX_LINK_COUNT = 4;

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
  updateChildren(
    getElement("summary"),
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
      ...sample.nodes
        .map(getNodeState)
        .map((state) => createElement("span", `badge ${state}`, STATE_SYMBOLS[state])),
      createElement("span", "muted", formatNumber(sample.transactionRate, " tx/s")),
      createElement("span", "muted", `gap ${formatNumber(sample.gap)}`),
      ...sample.nodes
        .filter(findProblem)
        .map((node) => createElement("span", "problem", `${node.status.id} ${findProblem(node)}`)),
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
  updateChildren(
    getElement("nodes"),
    createTable(
      [
        "Node",
        "Role",
        "Lag",
        "Term",
        "Durable",
        "Primary visible",
        "Visible",
        "Reads/s",
        "Read p99",
        "Subscriptions",
        "Detail",
      ],
      nodes.map(createNodeRow),
    ),
  );
  updateChildren(
    getElement("machines"),
    createTable(
      ["Node", "Disk use", "Retained log", "MySQL", "Zone", "Version", "MySQL version"],
      nodes.map(createMachineRow),
    ),
  );
  renderComparison(nodes.map((node) => node.status));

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
 * @param {NodeSample} node
 * @returns {import("./dom.js").Content[]}
 */
function createNodeRow(node) {
  const { status } = node;
  return [
    status.id,
    createElement("span", `badge ${getNodeState(node)}`, getNodeState(node)),
    formatLag(node),
    formatNumber(status.term),
    formatNumber(status.durable_position),
    formatNumber(status.primary_visible_position),
    formatNumber(status.visible_position),
    formatNumber(node.readRate),
    formatNumber(node.readP99Ms, " ms"),
    formatNumber(node.subscriptionCount),
    status.detail,
  ];
}

/**
 * @param {NodeSample} node
 * @returns {import("./dom.js").Content[]}
 */
function createMachineRow({ status, diskUsePercent, retainedHours }) {
  return [
    status.id,
    formatNumber(diskUsePercent, "%"),
    formatNumber(retainedHours, " h"),
    status.mysql_address,
    status.zone ?? "",
    status.version ?? "",
    status.mysql_version ?? "",
  ];
}

/**
 * @param {NodeSample} node
 * @returns {keyof typeof STATE_SYMBOLS}
 */
function getNodeState(node) {
  return node.isLagging && node.status.role === "replica" ? "lagging" : node.status.role;
}

/**
 * @param {NodeSample} node
 * @returns {string}
 */
function formatLag({ gap, isLagging, lagSeconds }) {
  return formatNumber(gap, " tx") + (isLagging ? `, ≥ ${formatNumber(lagSeconds, " s")}` : "");
}

/**
 * @param {NodeStatus[]} statuses the nodes of one shard
 * @returns {void}
 */
function renderComparison(statuses) {
  const comparison = statuses.find((status) => status.comparison)?.comparison;
  let time = comparison ? "not completed by this primary yet" : "unknown";
  if (comparison?.compared_at) {
    time = formatTime(comparison.compared_at);
  }
  /** @type {(label: string, tables: string[]) => HTMLElement[]} */
  const createTableList = (label, tables) =>
    tables.length === 0 ? [] : [createElement("p", "error", `${label}: ${tables.join(", ")}`)];
  updateChildren(
    getElement("comparison"),
    createElement("p", "", `Last comparison of all copies: ${time}`),
    ...createTableList(
      "Tables that differ and need tidemark repair",
      comparison?.undecided_tables ?? [],
    ),
    ...statuses.flatMap((status) =>
      createTableList(`Quarantined on ${status.id}`, status.quarantined_tables),
    ),
  );
}

/**
 * @param {string} lostNodeId the node that serves the page
 * @param {NodeSample[]} nodes the last known state of all nodes
 * @returns {void}
 */
export function renderLostNode(lostNodeId, nodes) {
  const links = nodes
    .filter(({ status }) => status.role !== "down" && /^https?:/.test(status.http_url))
    .slice(0, MAX_LINK_COUNT)
    .flatMap(({ status }) => {
      const link = createElement("a", "", status.id);
      link.setAttribute("href", `${status.http_url}/${location.hash}`);
      return [" ", link];
    });
  updateChildren(
    getElement("lost-node"),
    `Node ${lostNodeId}, which serves this page, does not respond.`,
    ...(links.length > 0 ? [" The data below is outdated. Continue on:", ...links] : []),
  );
}

/**
 * @param {PrimaryChange[]} changes newest first
 * @returns {void}
 */
export function renderFailovers(changes) {
  const rows = changes.map((change) => [
    formatTime(change.time_ms),
    formatNumber(change.term),
    change.from ?? "–",
    change.to,
    change.reason,
  ]);
  updateChildren(
    getElement("failovers"),
    rows.length === 0
      ? createElement("p", "muted", "No reachable node has recorded one.")
      : createTable(["Time", "Term", "From", "To", "Reason"], rows),
  );
}
