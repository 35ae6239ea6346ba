// Renders the registered gateways, one row for each pool.

import { createElement, createTable, getElement, updateChildren } from "./dom.js";

/**
 * @typedef {object} Gateway
 * @property {string} id
 * @property {string | null} zone
 * @property {number[]} shards ascending; empty for all
 */

/**
 * @param {Gateway[]} gateways
 * @returns {void}
 */
export function renderGateways(gateways) {
  /** @type {Map<string, Gateway[]>} */
  const gatewaysByPool = new Map();
  for (const gateway of gateways) {
    const key = `${gateway.shards.join()} ${gateway.zone}`;
    gatewaysByPool.set(key, [...(gatewaysByPool.get(key) ?? []), gateway]);
  }
  const rows = [...gatewaysByPool]
    .sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }))
    .map(([, pool]) => [
      formatShards(pool[0].shards),
      pool[0].zone ?? "–",
      String(pool.length),
      pool.map((gateway) => gateway.id).join(", "),
    ]);
  updateChildren(
    getElement("gateways"),
    rows.length === 0
      ? createElement("p", "muted", "None has registered.")
      : createTable(["Shards", "Zone", "Count", "Gateways"], rows),
  );
}

/**
 * @param {number[]} shards
 * @returns {string} such as 0–15, 32
 */
function formatShards(shards) {
  const firsts = shards.filter((shard, index) => shards[index - 1] !== shard - 1);
  const lasts = shards.filter((shard, index) => shards[index + 1] !== shard + 1);
  const ranges = firsts.map((first, index) =>
    first === lasts[index] ? String(first) : `${first}–${lasts[index]}`,
  );
  return ranges.join(", ") || "all";
}
